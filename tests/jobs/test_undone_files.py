"""After a restart, files are as the last commit left them (RUN25, RUN30, RUN31, RUN33)."""

import os
import secrets
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from jobs.launching import failure, python, restartable
from jobs.restarting import trials
from standins import COMMAND

PROGRAM = """import shutil
from pathlib import Path
team.declare_restartable()
os.makedirs(home, exist_ok=True); os.chdir(home)
def add(name, text):
    with open(name, 'a') as f: f.write(str(text))
for step in team.once():
    Path('d').mkdir(); add('a', 'head'); add('d/b', 'b'); [add(f'{{n}}.in', n) for n in range(4)]
    moment()
for step in team.steps(3):
    n = step.number
    {body}
    moment()
{end}
with team.repeatable():
    result([(str(it), it.is_file() and it.read_bytes()) for it in sorted(Path().rglob('*'))])
"""
BODIES = {
    "appended to": "add('a', n)",
    "appended to by a child": "os.system(f'echo {n} >>a')",
    "FLS2, appended to by a spawn": "os.waitpid(os.posix_spawn('/bin/echo', ['echo', str(n)], "
    "os.environ, file_actions=[(os.POSIX_SPAWN_OPEN, 1, 'a', os.O_WRONLY | os.O_APPEND, 0)]), 0)",
    "new, and appended to": "add(f'new{n}', n)",
    "rewritten": "old = open('a').read(); f = open('a', 'w'); moment(); "
    "f.write(old + str(n)); f.close()",
    "cut while open": "f = open('a', 'a'); old = open('a').read(); f.truncate(0); moment(); "
    "f.write(old + str(n)); f.close()",
    "counted in place": "m = np.memmap('a', 'u1', 'r+'); m[0] += 1; del m",
    "replaced": "add('t', open('a').read() + str(n)); moment(); os.replace('t', 'a')",
    "appended to, and replaced": "add('a', n); moment(); shutil.copy('a', 't'); "
    "os.replace('t', 'a'); moment(); Path('a').write_text(open('a').read() + '.')",
    "moved, and rewritten": "os.rename('a', 't'); Path('t').write_text(open('t').read() + '.'); "
    "moment(); os.rename('t', 'a')",
    "an input moved away": "name = min(Path().glob('*.in')); add('a', name); "
    "name.rename(f'{name}.done')",
    "removed": "add('a', open(f'{n}.in').read()); os.remove(f'{n}.in')",
    "a new folder": "os.mkdir(f'e{n}'); add(f'e{n}/f', n)",
    "a folder published": "os.mkdir('t'); add('t/b', open('d/b').read() + '.'); add(f't/{n}', n); "
    "shutil.rmtree('d'); moment(); os.rename('t', 'd')",
    "links": "os.link('a', f'hard{n}'); os.symlink(f'{n}.in', 't'); "
    "moment(); os.replace('t', 'latest')",
    "through a link": "os.symlink('a', f'to{n}'); add(f'to{n}', n); add('a', n)",
    "UND2, rewritten through a new hard link": "os.link('a', 'w'); old = open('a').read(); "
    "f = open('w', 'w'); moment(); f.write(old + str(n)); f.close(); os.remove('w')",
    "UND2, appended to through a link to a link": "os.system('ln a v && ln v w && rm v'); "
    "add('w', n); os.remove('w')",
    "UND2, written by two old names": "n or os.link('a', 'w'); add('a', n); "
    "Path('w').write_text(open('a').read() + '.'); moment(); add('a', n)",
    "UND3, made through dangling links": "os.symlink(f'o{n + 1}', f'd/to{n + 1}'); "
    "os.symlink(f'd/to{n + 1}', f'out{n + 1}'); add(f'out{n}', n)",
    "UND4, a folder published, then tidied": "os.mkdir('t'); add('t/f', n); add('t/lock', ''); "
    "os.rename('t', f'e{n}'); os.remove(f'e{n}/lock')",
    "UND4, published over an old one, then written": "add('a', sorted(os.listdir('d'))); "
    "os.mkdir('t'); add(f't/{n}', n); shutil.rmtree('d'); os.rename('t', 'd'); "
    "Path(f'd/{n}').write_text('x')",
    "UND4, published with the old one's inode": "add('a', sorted(os.listdir('d'))); "
    "shutil.rmtree('d'); os.mkdir('t'); add(f't/{n}', n); os.rename('t', 'd')",
    "UND8, a folder cleared, made again and moved": "shutil.rmtree('d', True); os.mkdir('d'); "
    "add('d/f', n); moment(); os.rename('d', f'e{n}')",
}
MERGE = """parts = sorted(Path().glob('*.in'))
Path('all').write_text(''.join(map(Path.read_text, parts))); add('a', 'end'); moment()
[it.unlink() for it in parts]; moment()"""


@pytest.mark.parametrize("case", BODIES)
def test_what_an_uncommitted_step_did_is_undone(stand_ins, pool, case):
    [trial] = trials(stand_ins, PROGRAM.format(body=BODIES[case], end=""))
    assert trial.refusals() == []


def test_what_the_code_after_the_last_loop_did_is_undone(stand_ins, pool):
    [trial] = trials(stand_ins, PROGRAM.format(body="", end=MERGE))
    assert trial.refusals() == []
    assert "0123" in trial.answer


@pytest.fixture
def here(tmp_path, monkeypatch) -> Path:
    monkeypatch.chdir(tmp_path)
    return tmp_path


def run(stand_ins, name: str, command: list[str], ranks: int = 1, **variables: str) -> int:
    with restartable(stand_ins, ranks, command, "--name", name, **variables) as job:
        return failure(job)[0]


KILLER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t len, off_t at) {
    static int count;
    if (getenv("ARMED") && ++count == atoi(getenv("ARMED"))) raise(SIGKILL);
    return ((typeof(pwrite) *)dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, len, at);
}
ssize_t pwrite(int file, const void *bytes, size_t len, off_t at) {
    return pwrite64(file, bytes, len, at);
}
"""


@pytest.mark.parametrize("write", [2, 3, 4, 5])
def test_a_netcdf_file_outlives_a_kill_between_two_writes(stand_ins, here, write):
    (here / "killer.c").write_text(KILLER)
    subprocess.run(["cc", "-shared", "-fPIC", "killer.c", "-o", "killer.so"], check=True)
    code = """
        import netCDF4
        team.declare_restartable()
        rows = np.random.default_rng(0).random((6, 5000))
        for step in team.once():
            with netCDF4.Dataset("o.nc", "w") as nc:
                dims = nc.createDimension("t"), nc.createDimension("x", 5000)
                nc.createVariable("v", "f8", dims, zlib=True, chunksizes=(8, 5000))
        for step in team.steps(6):
            if step.number == 3:
                os.environ["ARMED"] = os.environ["WRITE"]
            with netCDF4.Dataset("o.nc", "a") as nc:
                nc["v"][step.number] = rows[step.number]
        assert (netCDF4.Dataset("o.nc")["v"][:] == rows).all()
    """
    command = ["sh", "-c", 'LD_PRELOAD=./killer.so:$LD_PRELOAD exec "$@"', "-", *python(code)]
    name = secrets.token_hex(4)
    assert run(stand_ins, name, command, WRITE=str(write)) == 137
    assert run(stand_ins, name, command, WRITE="0") == 0


SPAWNER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    posix_spawn_file_actions_t it;
    posix_spawn_file_actions_init(&it);
    posix_spawn_file_actions_addopen(&it, 1, "rows", O_WRONLY | O_APPEND | O_CREAT, 0666);
    posix_spawn_file_actions_addchdir_np(&it, "d");
    posix_spawn_file_actions_addopen(&it, 3, "rows", O_RDWR | O_APPEND | O_CREAT, 0666);
    posix_spawn_file_actions_addopen(&it, 4, "e", O_RDONLY, 0);
    posix_spawn_file_actions_adddup2(&it, 4, 5);
    posix_spawn_file_actions_addclose(&it, 4);
    posix_spawn_file_actions_addfchdir_np(&it, 5);
    posix_spawn_file_actions_addopen(&it, 4, "rows", O_WRONLY | O_APPEND | O_CREAT, 0666);
    char *words[] = {"sh", "-c", "echo row; echo row >&3; echo row >&4", 0};
    pid_t child;
    if (posix_spawnp(&child, "sh", &it, 0, words, environ) || waitpid(child, 0, 0) < 0) return 1;
    /* This one fails, but only after it has made its file. */
    posix_spawn_file_actions_init(&it);
    posix_spawn_file_actions_addopen(&it, 1, "once", O_WRONLY | O_CREAT | O_EXCL, 0666);
    return posix_spawn(&child, "missing", &it, 0, words, environ) != 2 || access("once", F_OK);
}
"""


def test_what_a_spawn_opens_is_undone_in_the_childs_folder(stand_ins, here):
    """FLS2."""
    (here / "d/e").mkdir(parents=True)
    (here / "spawner.c").write_text(SPAWNER)
    subprocess.run(["cc", "spawner.c", "-o", "spawner"], check=True)
    assert stopped(stand_ins, here, "assert os.system('./spawner') == 0")() == 0
    assert [(here / it / "rows").read_text() for it in (".", "d", "d/e")] == ["row\n"] * 3


def test_ranks_that_share_files_and_their_output_get_each_step_once(stand_ins, here):
    (here / "counts").write_bytes(bytes(3))
    code = """
        team.declare_restartable()
        for step in team.steps(3):
            os.write(1, b"%d " % step.number)
            with open("rows", "a") as f:
                f.write(f"{step.number} ")
            counts = np.memmap("counts", "u1", "r+")
            counts[team.rank] += 1
            del counts
        team.rank or Path("counts").rename("done")
    """
    command = ["sh", "-c", '"$@" >>printed', "-", *python(code)]
    with restartable(stand_ins, 3, command, "--restart-every", 1) as job:
        assert failure(job)[0] == 0
    assert (here / "rows").read_text().split() == [*"000111222"]
    assert (here / "printed").read_text().split() == [*"000111222"]
    assert (here / "done").read_bytes() == b"\3\3\3"
    assert not list(here.glob(".saltpan-undo-*"))


def test_what_someone_else_wrote_is_left(stand_ins, here):
    """K107."""
    code = """
        for step in team.steps(2):
            for name in ["rows", "first"][: 2 - step.number]:
                with open(name, "a") as f:
                    f.write("row ")
            step.number and os.environ["DIE"] and os.kill(os.getpid(), 9)
    """
    name = secrets.token_hex(4)
    assert run(stand_ins, name, python(code), DIE="1") == 137
    for it in "rows", "first":
        with open(it, "a") as f:
            f.write("other ")
    with restartable(stand_ins, 1, python(code), "--name", name, DIE="") as job:
        status, refusal = failure(job)
    assert (status, (here / "rows").read_text()) == (1, "row row other ")
    assert "appended 4 bytes" in refusal
    (here / "rows").write_text("row other ")
    os.remove(refusal.partition('delete "')[2].partition('"')[0])
    assert run(stand_ins, name, python(code), DIE="") == 0
    assert (here / "first").read_text() == "row other "
    assert (here / "rows").read_text() == "row other row "


def test_files_on_another_file_system_are_put_back(stand_ins, here):
    code = """
        os.chdir(sys.argv[1])
        for step in team.once():
            with open("new", "a") as f:
                f.write(Path("old").read_text())
            os.remove("old")
            os.environ["DIE"] and os.kill(os.getpid(), 9)
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        Path(other, "old").write_text("row")
        command, name = [*python(code), other], secrets.token_hex(4)
        assert [run(stand_ins, name, command, DIE=it) for it in ("1", "")] == [137, 0]
        assert Path(other, "new").read_text() == "row"


def test_a_move_that_could_not_be_undone_fails_before_it_is_made(stand_ins, here):
    (here / "results").mkdir()
    code = "for step in team.once(): os.rename('results', 'old')"
    with restartable(stand_ins, 1, python(code)) as job:
        assert "a restart could not undo its move" in job.communicate(timeout=120)[1]
    assert job.returncode == 1
    assert [it for it in os.listdir() if not it.startswith(".")] == ["results"]


@pytest.fixture(params=["here", "on another file system"])
def folder(request, here) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=here if request.param == "here" else "/dev/shm") as it:
        yield Path(it)


def stopped(stand_ins, folder: Path, body: str, status: int = 137):
    """Runs one step in a folder, and kills it at its end. Gives what carries the job on."""
    code = f"""
        team.declare_restartable(); os.chdir(sys.argv[1])
        for step in team.once():
            {body}
            os.environ["DIE"] and os.kill(os.getpid(), 9)
    """
    command, name = [*python(code), str(folder)], secrets.token_hex(4)
    if run(stand_ins, name, command, DIE="1") != status:
        pytest.fail("the first run did not end as planned")
    return lambda: run(stand_ins, name, command, DIE="")


def test_an_input_that_was_missing_can_be_supplied(stand_ins, here):
    """UND1. Fortran's `status='old'` opens a file in this way."""
    carry_on = stopped(stand_ins, here, "open('input', 'r+').read()", status=1)
    (here / "input").write_text("supplied")
    assert carry_on() == 0
    assert (here / "input").read_text() == "supplied"


@pytest.mark.parametrize("then", ["pass", "os.symlink('new', 'latest')"])
def test_a_symbolic_link_is_put_back(stand_ins, folder, then):
    """UND5."""
    (folder / "latest").symlink_to("old")
    body = f"assert os.readlink('latest') == 'old'; os.remove('latest'); {then}"
    assert stopped(stand_ins, folder, body)() == 0


def test_a_file_comes_back_with_its_group_and_mode(stand_ins, folder):
    """UND9."""
    others = [4242] if os.getuid() == 0 else [it for it in os.getgroups() if it != os.getgid()]
    secret, group = folder / "secret", [*others, os.getgid()][0]
    secret.write_text("x")
    os.chown(secret, -1, group)
    secret.chmod(0o660)
    body = "os.environ['DIE'] and (open('secret', 'r+').close(), os.remove('secret'))"
    assert stopped(stand_ins, folder, body)() == 0
    assert secret.read_text() == "x"
    assert (secret.stat().st_gid, secret.stat().st_mode & 0o777) == (group, 0o660)


def test_a_file_that_the_step_made_read_only_is_cut_back(stand_ins, here):
    """UND10. Root may write to it in any case."""
    (here / "rows").write_text("head ")
    body = "f = open('rows', 'a'); f.write('row'); f.close(); os.chmod('rows', 0o444)"
    assert stopped(stand_ins, here, body)() == 0
    assert (here / "rows").read_text() == "head row"


C = "import ctypes; c = ctypes.CDLL(None); c.fopen.restype = ctypes.POINTER(ctypes.c_char); "
UNCHANGED = {
    "control": "open('table', 'r').read()",
    "writable": "open('table', 'r+').read()",
    "still open": "f = open('table', 'r+'); os.environ['DIE'] or f.close()",
    "a stream": C + "f = c.fopen(b'table', b'r+'); c.fgetc(f); os.environ['DIE'] or c.fclose(f)",
    "by a child": "os.system('cat <>table')",
    "a failed rename onto it": C + "assert c.rename(b'missing', b'table')",
    "a failed rename of it": C + "assert c.rename(b'table', b'missing/table')",
    "not replaced": C + "open('t', 'w').close(); assert c.renameat2(-100, b't', -100, b'table', 1)",
}


@pytest.mark.parametrize("is_replaced", [False, True], ids=["edited", "replaced"])
@pytest.mark.parametrize("case", UNCHANGED)
def test_a_file_that_the_step_did_not_change_keeps_a_later_change(
    stand_ins, here, case, is_replaced
):
    """UND7."""
    (here / "table").write_text("old")
    carry_on = stopped(stand_ins, here, UNCHANGED[case])
    if is_replaced:
        (here / "table").rename(here / "table~")
    (here / "table").write_text("corrected")
    assert carry_on() == 0
    assert (here / "table").read_text() == "corrected"


WRITES = {
    "write": "os.write(f, b'new')",
    "pwrite": "os.pwrite(f, b'new', 0)",
    "writev": "os.writev(f, [b'new'])",
    "pwritev": "os.pwritev(f, [b'new'], 0)",
    "sendfile": "os.sendfile(f, os.open('other', 0), 0, 3)",
    "copy_file_range": "os.copy_file_range(os.open('other', 0), f, 3)",
    "splice": "r, w = os.pipe(); os.write(w, b'new'); os.splice(r, f, 3)",
    "fallocate": "os.posix_fallocate(f, 0, 99)",
    "ftruncate": "os.ftruncate(f, 1)",
    "mapping": "import mmap; m = mmap.mmap(f, 0); m[0] = 0; m.close()",
    "dprintf": "assert c.dprintf(f, b'%s%.1f', b'a', ctypes.c_double(2)) == 4; "
    "assert os.pread(f, 4, 0) == b'a2.0'",
    "stream": "s = c.fopen(b'table', b'r+'); c.fputs(b'new', s); c.fclose(s)",
    "a child's stream": "os.system('/bin/echo new 1<>table')",
    "removed first": "os.remove('table'); os.write(f, b'new')",
    "moved first": "os.rename('table', 'moved'); os.write(f, b'new')",
    "after a failed call": "c.rename(b'missing', b'table'); os.write(f, b'new')",
    "before a failed call": "os.write(f, b'new'); c.rename(b'missing', b'table')",
    "under a lock": "import fcntl; fcntl.lockf(f, fcntl.LOCK_EX); os.write(f, b'new'); "
    "assert subprocess.run([sys.executable, '-c', 'import fcntl; "
    'fcntl.lockf(open("table"), fcntl.LOCK_SH | fcntl.LOCK_NB)\']).returncode',
}


@pytest.mark.parametrize("case", WRITES)
def test_a_file_is_saved_at_its_first_write(stand_ins, here, case):
    (here / "table").write_text("old")
    (here / "other").write_text("new")
    body = f"{C}import subprocess; assert open('table').read() == 'old'; "
    body += f"f = os.open('table', os.O_RDWR); {WRITES[case]}; os.close(f)"
    assert stopped(stand_ins, here, body)() == 0


@pytest.mark.parametrize("first", ["true", "cat input"], ids=["control", "read"])
def test_a_script_finds_the_input_that_its_last_attempt_moved(stand_ins, here, first):
    """UND6."""
    (here / "input").write_text("x")
    script = f'{first} && "$@" && mv input done && [ -z "$DIE" ]'
    code = "for step in team.once(): open('input').read()"
    command, name = ["bash", "-c", script, "-", *python(code)], secrets.token_hex(4)
    assert [run(stand_ins, name, command, DIE=it) for it in ("1", "")] == [1, 0]


def test_a_folder_from_mkdtemp_can_be_moved(stand_ins, here):
    """UND8."""
    code = """
        import ctypes
        team.declare_restartable()
        for step in team.once():
            name = ctypes.create_string_buffer(b"tXXXXXX")
            ctypes.CDLL(None).mkdtemp(name)
            os.rename(name.value, b"results")
    """
    assert run(stand_ins, secrets.token_hex(4), python(code)) == 0


def bytes_taken(files: Iterator[Path]) -> int:
    return sum(it.lstat().st_blocks * 512 for it in files)


def test_the_copy_of_a_sparse_file_is_sparse(stand_ins, here):
    """UND11."""
    with open("big", "w") as f:
        f.truncate(16 << 20)
        os.pwrite(f.fileno(), b"old", 5 << 20)
    before = (here / "big").read_bytes()
    body = "os.environ['DIE'] and open('big', 'r+b', 0).write(b'x')"
    carry_on = stopped(stand_ins, here, body)
    assert bytes_taken(here.glob(".saltpan-undo-*/*")) < 1 << 20
    assert carry_on() == 0
    assert (here / "big").read_bytes() == before
    assert bytes_taken(it for it in here.rglob("*") if it.is_file()) < 1 << 20


def kill_and_carry_on_with_small_files(stand_ins, code: str) -> None:
    script = 'trap "" XFSZ; ulimit -f 4096; exec "$@"'
    command, name = python(code), secrets.token_hex(4)
    assert run(stand_ins, name, command, DIE="1") == 137
    words = [COMMAND, "run", "--ranks", "1", "--restartable", "--name", name, "--", *command]
    subprocess.run(["bash", "-c", script, "-", *words], env=stand_ins.env | {"DIE": ""}, check=True)


def test_a_rollback_needs_no_room_for_a_further_copy(stand_ins, here):
    """UND12. A limit on the size of new files stands for a disk that the step has filled."""
    (here / "rows").write_text("head")
    code = """
        for step in team.once():
            if os.environ["DIE"]:
                with open("rows", "ab") as f:
                    f.write(bytes(8 << 20))
                os.kill(os.getpid(), 9)
    """
    kill_and_carry_on_with_small_files(stand_ins, code)
    assert (here / "rows").read_text() == "head"
    assert sum(it.stat().st_size for it in here.glob(".saltpan-undone-*/*/rows.*")) == 8 << 20


def test_a_file_is_put_back_with_no_room_to_copy_what_replaced_it(stand_ins, here):
    (here / "rows").write_text("head")
    code = """
        for step in team.once():
            if os.environ["DIE"]:
                Path("rows").write_bytes(b"x" * (8 << 20))
                os.kill(os.getpid(), 9)
    """
    kill_and_carry_on_with_small_files(stand_ins, code)
    assert (here / "rows").read_text() == "head"
    assert [it.stat().st_size for it in here.glob(".saltpan-undone-*/*/rows")] == [8 << 20]


def test_a_temporary_file_that_replaced_another_does_not_come_back(stand_ins, here):
    (here / "rows").write_text("a")
    assert stopped(stand_ins, here, "assert not os.system('sed -i s/a/aa/ rows')")() == 0
    assert {it.name: it.read_text() for it in here.glob("[!.]*")} == {"rows": "aa"}


def test_every_ranks_script_finds_the_files_put_back(stand_ins, here):
    (here / "input").write_text("x")
    code = """
        for step in team.once(): pass
        team.rank or os.rename("input", "done")
        team.barrier()
        sys.exit(bool(os.environ["DIE"]))
    """
    command, name = ["sh", "-c", 'cat input && exec "$@"', "-", *python(code)], secrets.token_hex(4)
    assert [run(stand_ins, name, command, 3, DIE=it) for it in ("1", "")] == [1, 0]


def test_no_rank_passes_the_last_loop_before_all_have_checked_their_files(stand_ins, here):
    code = """
        team.rank and time.sleep(0.5)
        for step in team.once():
            team.rank and Path("part").write_text("row")
        team.rank or os.rename("part", "done")
        team.barrier()
        sys.exit(bool(os.environ["DIE"]))
    """
    name = secrets.token_hex(4)
    assert [run(stand_ins, name, python(code), 2, DIE=it) for it in ("1", "")] == [1, 0]
    assert (here / "done").read_text() == "row"


def test_a_script_may_work_in_a_folder_that_has_been_put_back(stand_ins, here):
    (here / "work").mkdir()
    script = 'cd work && "$@" && cd .. && mv work/out . && rmdir work && [ -z "$DIE" ]'
    code = """
        for step in team.once(): pass
        Path("out").write_text("x")
    """
    command, name = ["sh", "-c", script, "-", *python(code)], secrets.token_hex(4)
    assert [run(stand_ins, name, command, DIE=it) for it in ("1", "")] == [1, 0]
    assert (here / "out").read_text() == "x"


def requeued(stand_ins, command: list[str], times: int) -> list[subprocess.CompletedProcess[str]]:
    """Runs a job as Slurm would, with no launcher. `DIE` is set in its first run."""
    job = {"SLURM_JOB_ID": str(secrets.randbits(31)), "SALTPAN_RESTARTABLE": "1"}
    return [
        subprocess.run(
            [COMMAND, "exec", "--node", "0", "--", *command],
            env=stand_ins.env | job | {"SLURM_RESTART_COUNT": str(n), "DIE": "" if n else "1"},
            capture_output=True,
            text=True,
        )
        for n in range(times)
    ]


def test_a_look_that_a_rollback_overtakes_is_refused(stand_ins, here):
    """RUN21."""
    code = """
        for step in team.once(): pass
        Path("done").touch()
        os.environ["DIE"] and os.kill(os.getpid(), 9)
    """
    script = '[ -e done ] && echo again; "$@"'
    runs = requeued(stand_ins, ["sh", "-c", script, "-", *python(code)], 3)
    assert [it.returncode for it in runs] == [137, 1, 0], runs[2].stderr
    assert "before its team had formed" in runs[1].stderr
    assert not runs[2].stdout


@pytest.mark.open_bug("UND6")
@pytest.mark.parametrize("first", ["true", "cat input"], ids=["control", "read"])
def test_a_requeued_script_finds_the_input_that_its_last_attempt_moved(stand_ins, here, first):
    (here / "input").write_text("x")
    code = """
        for step in team.once(): pass
        os.rename("input", "done")
        os.environ["DIE"] and os.kill(os.getpid(), 9)
    """
    runs = requeued(stand_ins, ["sh", "-c", f'{first} && "$@"; exit', "-", *python(code)], 2)
    assert [it.returncode for it in runs] == [137, 0], runs[1].stderr
