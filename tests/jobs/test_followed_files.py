"""A restart follows a file by its bytes, whoever in the job has touched it."""

import os
import secrets
import shutil
import struct
import subprocess
import textwrap
from pathlib import Path

import pytest

from jobs.launching import failure, python, restartable
from standins import COMMAND

DIES = "os.environ['DIE'] and os.kill(os.getpid(), 9)"


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def stopped(stand_ins, command, ranks=1):
    """Runs a job that kills itself. Gives what carries it on, with its status and last words."""
    name = secrets.token_hex(4)

    def run(die: str = "") -> tuple[int, str]:
        with restartable(stand_ins, ranks, command, "--name", name, DIE=die) as job:
            return failure(job)

    assert run("1")[0] == 137
    return run


def stepping(body: str, before: str = "", steps: int = 4, dies_in: int = 2) -> list[str]:
    body = textwrap.indent(f"n = step.number\n{body}\nn == {dies_in} and {DIES}", "    ")
    return python(f"import subprocess\n{before}\nfor step in team.steps({steps}):\n{body}")


def build(name: str, source: str, *flags: str) -> None:
    Path(name).write_text(source)
    subprocess.run(["cc" if name.endswith(".c") else "gfortran", name, *flags], check=True)


APPENDS = {
    "python": "with open('rows', 'a') as f: f.write(str(n))",
    "shell": "os.system(f'printf {n} >> rows')",
    "stream": "os.system(f'awk \\'BEGIN {{ printf {n} >> \"rows\" }}\\'')",
}


@pytest.mark.parametrize("dies_in", [0, 2], ids=["new", "old"])
@pytest.mark.parametrize("how", APPENDS)
def test_a_rollback_takes_no_other_writers_bytes(stand_ins, how, dies_in):
    """K107."""
    carry_on = stopped(stand_ins, stepping(APPENDS[how], dies_in=dies_in))
    own = Path("rows").read_text()
    Path("rows").write_text(own + "B")
    assert "another writer has appended" in carry_on()[1]
    assert Path("rows").read_text() == own + "B"
    Path("rows").write_text(own)
    assert (carry_on()[0], Path("rows").read_text()) == (0, "0123")


def test_many_writers_of_a_step_are_all_its_own(stand_ins):
    body = """with open('rows', 'ab', buffering=0) as f:
    for _ in range(100 * team.rank + 1): f.write(b'x')
with open('few', 'a') as f: f.write('x')
team.barrier()"""
    assert stopped(stand_ins, stepping(body), ranks=3)()[0] == 0
    assert (os.path.getsize("rows"), os.path.getsize("few")) == (4 * 303, 12)


@pytest.mark.open_bug("K107", raises=AssertionError)
def test_another_writers_bytes_stay_in_a_file_that_is_open_to_read_too(stand_ins):
    carry_on = stopped(stand_ins, stepping("with open('rows', 'a+') as f: f.write(str(n))"))
    Path("rows").write_text("012B")
    carry_on()
    assert "B" in Path("rows").read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_a_rollback_on_a_full_disk_cuts_nothing_that_it_cannot_keep(stand_ins, monkeypatch):
    """K107b. The mount is the job's own, so it goes with the job's shell."""
    body = f"with open('rows', 'a') as f: [f.write('x' * 9000) for _ in range(100)]\n{DIES}"
    Path("job.py").write_text(stepping(body, steps=1)[2])
    run = f"{COMMAND} run --restartable --name {secrets.token_hex(4)} --ranks 1 -- {python('')[0]}"
    script = f"""
        mkdir disk && mount -t tmpfs -o size=2m disk disk && cd disk && : >rows || exit
        DIE=1 {run} ../job.py; cat /dev/zero >filler
        DIE= {run} ../job.py; wc -c <rows
        rm filler; DIE= {run} ../job.py; echo $?
    """
    words = ["unshare", "--mount", "sh", "-c", script]
    done = subprocess.run(words, env=stand_ins.env, capture_output=True, text=True, timeout=120)
    assert done.stdout.split() == ["900000", "0"], done.stderr
    assert "could not be undone" in done.stderr


def replace(path: str) -> None:
    Path("new").write_text("?" * os.path.getsize(path))
    os.replace("new", path)


MANY = stepping("Path(f'{n}.txt').write_text(f'{n:3}')", steps=133, dies_in=132)


@pytest.mark.parametrize(
    ("change", "name"),
    [(replace, "131.txt"), (replace, "0.txt"), (os.remove, "0.txt")],
    ids=["latest replaced", "oldest replaced", "oldest removed"],
)
def test_an_output_that_is_not_what_steps_left_is_refused(stand_ins, change, name):
    """K108."""
    carry_on = stopped(stand_ins, MANY)
    shutil.copy(name, "kept")
    change(name)
    status, refusal = carry_on()
    assert (status, name in refusal) == (1, True)
    if change is replace:
        shutil.copy("kept", name)
    else:
        os.remove(refusal.partition('delete "')[2].partition('"')[0])
    assert carry_on()[0] == 0
    assert not list(Path().glob(".saltpan-undo-*"))


def test_all_the_files_of_one_step_are_followed(stand_ins):
    body = "n or [Path(f'{it}.txt').write_text('a') for it in range(300)]"
    carry_on = stopped(stand_ins, stepping(body))
    os.remove("99.txt")
    assert "99.txt" in carry_on()[1]


@pytest.mark.parametrize(
    "body",
    [
        "n or Path('a').write_text('first')\nwith team.repeatable(): n == 2 and replace('a')",
        "Path(f'{n}').write_text('a'); n and os.remove(f'{n - 1}')",
        "Path('a').write_text(str(n))",
        "Path(f'{n}').write_text('a'); n == 1 and os.system('SALTPAN_REPEATABLE=1 rm 0')",
        "Path(f'{n}').write_text('a'); n == 1 and __import__('ctypes').CDLL(None).syscall("
        "{'x86_64': 263, 'aarch64': 35}[os.uname().machine], -100, b'0', 0)",
    ],
    ids=["repeatable", "removed", "rewritten", "by a child", "by an archiver"],
)
def test_what_changes_while_the_job_runs_is_no_reason_to_refuse(stand_ins, body):
    before = "def replace(path): Path(path).write_text('later')"
    carry_on = stopped(stand_ins, stepping(body, before))
    assert [carry_on("1")[0], carry_on()[0]] == [137, 0]


@pytest.mark.open_bug("K108", raises=AssertionError)
def test_a_change_between_the_samples_of_a_large_output_is_refused(stand_ins):
    carry_on = stopped(stand_ins, stepping("n or Path('a').write_bytes(bytes(1 << 20))"))
    Path("a").write_bytes(bytes(10_000) + b"x" + bytes((1 << 20) - 10_001))
    assert carry_on()[0] == 1


@pytest.mark.parametrize(
    "start",
    [
        "subprocess.run(['/bin/sh', '-c', line], env={})",
        "subprocess.run(['env', '-i', 'sh', '-c', line])",
        "os.waitpid(os.posix_spawnp('sh', ['sh', '-c', line], {'LD_PRELOAD': 'libm.so.6'}), 0)",
    ],
    ids=["execve", "execvp", "spawn"],
)
def test_a_child_with_its_own_environment_is_undone(stand_ins, start):
    """K116."""
    carry_on = stopped(stand_ins, stepping(f"line = f'printf {{n}} >> rows'\n{start}"))
    assert (carry_on()[0], Path("rows").read_text()) == (0, "0123")


STATIC = """#include <stdio.h>
int main(int n, char **v) { return fputs(v[1], n > 2 ? fopen(v[2], "a") : stdout) < 0; }"""
MAKES_ROWS = "for step in team.once(): Path('rows').write_text('')"
UNSEEN = {
    "static": "subprocess.run(['./a.out', str(n), 'rows'])",
    "bare": "with open('rows', 'r+b') as f: f.seek(0, 2); __import__('ctypes').CDLL(None).syscall("
    "{'x86_64': 1, 'aarch64': 64}[os.uname().machine], f.fileno(), b'%d' % n, 1)",
}


@pytest.mark.parametrize("how", UNSEEN)
def test_an_output_that_a_step_has_grown_unseen_is_refused(stand_ins, how):
    """K116."""
    build("tool.c", STATIC, "-static")
    carry_on = stopped(stand_ins, stepping(UNSEEN[how], MAKES_ROWS))
    assert "is not undone; cut it back" in carry_on()[1]
    os.truncate("rows", 2)
    assert (carry_on()[0], Path("rows").read_text()) == (0, "0123")


def test_what_a_static_program_prints_is_undone(stand_ins):
    build("tool.c", STATIC, "-static")
    carry_on = stopped(stand_ins, stepping("os.system(f'./a.out {n} >> rows')"))
    assert (carry_on()[0], Path("rows").read_text()) == (0, "0123")


def test_a_bare_append_is_not_left_as_another_writers(stand_ins):
    carry_on = stopped(stand_ins, stepping(UNSEEN["bare"].replace("r+b", "ab")))
    assert "take the step's bytes out" in carry_on()[1]


@pytest.mark.open_bug("K116", raises=AssertionError)
def test_a_file_that_only_a_static_program_writes_gets_each_step_once(stand_ins):
    build("tool.c", STATIC, "-static")
    assert stopped(stand_ins, stepping(UNSEEN["static"]))()[0] or Path("rows").read_text() == "0123"


DECLARED = "team.declare_restartable(); import codecs, gzip\n"
K118 = pytest.mark.open_bug("K118", raises=AssertionError)
READERS = {
    "raw": ("f = open('in', 'rb', buffering=0)", "f.read(2)"),
    "buffered": ("f = open('in', 'rb')", "f.read(2)"),
    "text": ("f = open('in')", "f.readline()"),
    "gzip": ("f = gzip.open('in.gz', 'rt')", "f.readline()"),
    "iterated": ("f = open('in')", "next(f)"),
    "descriptor": ("f = os.open('in', 0)", "os.read(f, 2)"),
    "codecs": ("f = codecs.open('in', encoding='latin1')", "f.readline()"),
    "opened in a step": ("f = None", "(f := f or open('in')).readline()"),
}
SEEKERS = {
    "seeking": ("f = open('in')", "f.seek(2 * n) * '' + next(f)"),
    "counting": (
        "f, taken = open('in'), []",
        "[taken.append(f.readline()) for _ in range(len(taken), n + 1)] and taken[n]",
    ),
    "relative": (
        "f, at = open('in', 'rb'), 0",
        "(f.seek(2 * n - at, 1), at := 2 * n + 2) and f.read(2)",
    ),
}


def reading(stand_ins, opens: str, read: str) -> tuple[int, str]:
    Path("in").write_text("1\n2\n3\n4\n5\n6\n")
    subprocess.run(["gzip", "-k", "in"], check=True)
    body = f"with open('out', 'a') as out: out.write(str(int({read})))"
    return stopped(stand_ins, stepping(body, DECLARED + opens))()


@K118
@pytest.mark.parametrize("how", READERS)
def test_an_input_that_stays_open_is_read_on_from_its_place_or_refused(stand_ins, how):
    """PRV4 is the last two."""
    status, words = reading(stand_ins, *READERS[how])
    assert "cannot be restarted" in words if status else Path("out").read_text() == "1234"
    assert not status or how not in ("raw", "buffered", "text", "gzip"), words


@K118
def test_a_descriptor_that_only_one_step_has_read_is_not_read_again(stand_ins):
    Path("in").write_text("12345")
    body = "with open('out', 'ab') as out: out.write(os.read(f, 1))"
    carry_on = stopped(stand_ins, stepping(body, DECLARED + "f = os.open('in', 0)", dies_in=1))
    assert carry_on()[0] or Path("out").read_text() == "1234"


@pytest.mark.parametrize("how", SEEKERS)
def test_a_step_that_finds_its_own_record_gets_it(stand_ins, how):
    """PRV1."""
    assert reading(stand_ins, *SEEKERS[how])[0] == 0
    assert Path("out").read_text() == "1234"


def test_an_input_that_no_step_has_read_is_left_in_its_place(stand_ins):
    """PRV2."""
    Path("in").write_text("header\nrow\n")
    *command, code = stepping("pass", DECLARED + "f = open('in'); next(f)")
    code += "\nwith open('out', 'w') as out: out.write(f.readline())"
    assert stopped(stand_ins, [*command, code])()[0] == 0
    assert Path("out").read_text() == "row\n"


def test_steps_may_seek_to_records_that_wrap_round(stand_ins):
    """PRV3."""
    Path("in").write_text("12345")
    body = "os.lseek(f, n % 3, 0)\nwith open('out', 'ab') as out: out.write(os.read(f, 1))"
    program = stepping(body, DECLARED + "f = os.open('in', 0)", steps=5, dies_in=3)
    assert stopped(stand_ins, program)()[0] == 0
    assert Path("out").read_text() == "12312"


C = """#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#define CHECK(call) ((call) ? fprintf(stderr, "%s\\n", saltpan_last_error()), exit(1) : (void)0)
int main(void) {
    saltpan_pool *pool; saltpan_team *team; int64_t step, record, taken = 0;
    FILE *in = fopen("in", "rb"), *out;
    CHECK(saltpan_connect(&pool));
    CHECK(saltpan_team_join(pool, &team));
    CHECK(saltpan_declare_restartable(team));
    CHECK(saltpan_steps(team, 4));
    while (CHECK(saltpan_next_step(team, &step)), step >= 0) {
        do if (fread(&record, 8, 1, in) != 1) return 1;
        while (COUNTS && ++taken <= step);
        fprintf(out = fopen("out", "a"), "%d", (int)record);
        fclose(out);
    }
}"""


@pytest.mark.parametrize("counts", [pytest.param(0, marks=K118), 1], ids=["in order", "counting"])
def test_a_stream_of_c_gives_each_step_its_record(stand_ins, counts):
    """PRV1 is the one that counts."""
    Path("in").write_bytes(struct.pack("<4q", 1, 2, 3, 4))
    build("job.c", C, f"-DCOUNTS={counts}", *stand_ins.command("flags").stdout.split())
    with restartable(stand_ins, 1, ["./a.out"], "--restart-every", 1) as job:
        job.finish()
    assert Path("out").read_text() == "1234"


FORTRAN = """program job
  use saltpan
  type(saltpan_pool) :: pool
  type(saltpan_team) :: team
  integer :: in, record, step
  open(newunit=in, file='in', action='read'{opens})
  call saltpan_connect(pool)
  call saltpan_team_join(pool, team)
  call saltpan_declare_restartable(team)
  call saltpan_steps(team, 5)
  do while (saltpan_next_step(team, step))
    {read} record
    open(20, file='out', position='append'); write(20, '(i1)') record; close(20)
  end do
end program
"""


@pytest.mark.parametrize(
    ("opens", "read", "lines"),
    [
        pytest.param("", "read(in, *)", None, marks=K118),
        ("", "rewind(in); read(in, *)", "11111"),
        (", access='direct', recl=2, form='formatted'", "read(in, '(i1)', rec=step)", "12345"),
        (", access='stream', form='formatted'", "read(in, *, pos=2 * step - 1)", "12345"),
    ],
    ids=["in order", "rewound", "direct", "stream"],
)
def test_a_unit_of_fortran_is_not_read_from_its_start_again(stand_ins, opens, read, lines):
    Path("in").write_text("1\n2\n3\n4\n5\n6\n")
    Path("job.f90").write_text(FORTRAN.format(opens=opens, read=read))
    flags = stand_ins.command("flags", "--fortran").stdout.split()
    subprocess.run(["gfortran", *flags, "job.f90"], check=True)
    with restartable(stand_ins, 1, ["./a.out"], "--restart-every", 3) as job:
        errors = job.communicate(timeout=120)[1]
    assert "".join(Path("out").read_text().split()) == lines or "seek to its own" in errors
    assert job.returncode == 0 or not lines, errors


@pytest.mark.parametrize(
    ("look", "is_refused"),
    [
        ("os.path.getsize('rows')", True),
        ("Path('rows').stat().st_mtime", True),
        ("os.path.isfile('rows'), os.stat('rows')", False),
    ],
)
def test_a_size_or_date_that_steps_change_is_an_input(stand_ins, look, is_refused):
    """K117."""
    Path("rows").write_text("")
    os.utime("rows", (0, 0))
    status, words = stopped(stand_ins, stepping(APPENDS["python"], look))()
    assert (bool(status), "of the file" in words) == (is_refused, is_refused)


@pytest.mark.open_bug("K117", raises=AssertionError)
def test_a_size_that_a_child_has_taken_is_an_input(stand_ins):
    Path("rows").write_text("")
    look = "subprocess.check_output(['stat', '--format=%s', 'rows'])"
    assert stopped(stand_ins, stepping(APPENDS["python"], look))()[0]


def test_a_mapped_output_keeps_its_extended_attributes(stand_ins):
    """TRY11."""
    Path("a").write_bytes(bytes(1))
    try:
        os.setxattr("a", "user.run", b"7")
    except OSError:
        pytest.skip("needs extended attributes")
    assert stopped(stand_ins, stepping("np.memmap('a')[0] += 1"))()[0] == 0
    assert (Path("a").read_bytes(), os.getxattr("a", "user.run")) == (b"\4", b"7")
