"""A restart puts modes and groups back (FLS4), and no mode stands in its way (FLS3)."""

import ctypes
import os
import secrets
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from jobs.launching import failure, python, restartable

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2
OTHER_GROUP = 4242 if os.geteuid() == 0 else max([os.getgid(), *os.getgroups()])
# The step dies at its end. When it runs again, it must find what it found the first time.
PROGRAM = """
import shutil
team.declare_restartable(); os.chdir(sys.argv[1])
def add(name):
    with open(name, "a") as f: f.write("more")
def tree():
    # What is set aside on another file system stays beside its old name.
    found = [(it, it.stat()) for it in sorted(Path().rglob("*")) if ".saltpan-" not in str(it)]
    return [(str(p), oct(s.st_mode), s.st_gid, p.is_file() and p.read_text()) for p, s in found]
for step in team.once():
    assert not os.access("sealed", os.W_OK), "modes must bind this process"
    print("found", tree(), flush=True)
    {body}
    os.environ["DIE"] and os.kill(os.getpid(), 9)
"""
BODIES = {
    "FLS3, a new folder sealed": "os.mkdir('y'); add('y/f'); os.chmod('y', 0o555)",
    "FLS3, sealed, then published": "os.makedirs('t/u'); add('t/u/f'); "
    "os.system('chmod -R a-w t'); os.rename('t', 'y')",
    "FLS3, made read-only, then published": "os.mkdir('t', 0o555); os.rename('t', 'y')",
    "FLS3, an old folder closed": "add('open/f'); add('open/new'); os.chmod('open/f', 0); "
    "os.chmod('open', 0)",
    "FLS3, opened, changed and sealed again": "os.system('chmod -R u+w sealed'); add('sealed/f'); "
    "add('sealed/new'); os.system('chmod -R a-w sealed')",
    "FLS3, opened and removed": "os.system('chmod -R u+w sealed'); shutil.rmtree('sealed')",
    "FLS4, a mode": "os.chmod('a', os.stat('a').st_mode ^ 0o100); os.chmod('open', 0o700)",
    "FLS4, by a descriptor": "f = open('a'); os.fchmod(f.fileno(), 0o600); f.close()",
    "FLS4, twice": "os.chmod('a', 0o600); os.chmod('a', 0o400)",
    "FLS4, a group": f"os.chown('a', -1, {OTHER_GROUP})",
    "FLS4, before a move": "os.chmod('a', 0o600); os.rename('a', 'b')",
    "FLS4, after a move": "os.rename('a', 'b'); os.chmod('b', 0o600)",
    "FLS4, before it is replaced": "os.chmod('a', 0o600); os.remove('a'); add('a'); "
    "os.chmod('a', 0o666)",
    "FLS4, through links": "os.link('a', 'b'); os.symlink('b', 'c'); os.chmod('c', 0o600); "
    "os.remove('b')",
    "FLS4, copied over": "os.system('cp -p sealed/f a')",
}


@pytest.fixture(params=["here", "on another file system"])
def folder(request, tmp_path, monkeypatch) -> Iterator[Path]:
    monkeypatch.chdir(tmp_path)
    with tempfile.TemporaryDirectory(dir=tmp_path if request.param == "here" else "/dev/shm") as it:
        made = "mkdir open sealed; for f in a open/f sealed/f; do echo $f >$f; done"
        subprocess.run(f"umask 022; {made}; chmod -R a-w sealed", shell=True, cwd=it, check=True)
        yield Path(it)
        subprocess.run(["chmod", "-R", "u+rwX", it, tmp_path], check=True)


def run(stand_ins, name: str, folder: Path, body: str, dies: bool) -> tuple[int, str]:
    """Runs the job with no leave to ignore modes. Gives its status and what its step found."""

    def in_own_thread() -> tuple[int, str]:
        for capability in CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH:
            ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(capability), 0, 0, 0)
        command = [*python(PROGRAM.format(body=body)), folder]
        with restartable(stand_ins, 1, command, "--name", name, DIE="1" * dies) as job:
            found = job.stdout.read()
            return failure(job)[0], found

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(in_own_thread).result()


@pytest.mark.parametrize("case", BODIES)
def test_a_step_that_runs_again_finds_the_same_rights(stand_ins, folder, case):
    name = secrets.token_hex(4)
    status, found = run(stand_ins, name, folder, BODIES[case], dies=True)
    assert (status, "sealed/f" in found) == (137, True)
    assert run(stand_ins, name, folder, BODIES[case], dies=False) == (0, found)


def test_a_file_that_only_got_a_mode_keeps_a_later_edit(stand_ins, folder):
    name, body = secrets.token_hex(4), "os.chmod('a', 0o600)"
    assert run(stand_ins, name, folder, body, dies=True)[0] == 137
    (folder / "a").write_text("edited since")
    assert run(stand_ins, name, folder, body, dies=False)[0] == 0
    assert (folder / "a").read_text() == "edited since"


def test_what_is_set_aside_on_another_file_system_stays_private(stand_ins, tmp_path, monkeypatch):
    """GRD2."""
    monkeypatch.chdir(tmp_path)
    code = """
        import tempfile
        for step in team.once():
            if os.environ["DIE"]:
                os.umask(0o022)
                Path(tempfile.mkdtemp(dir=sys.argv[1]), "work").write_text("private")
                os.kill(os.getpid(), 9)
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        command, name = [*python(code), other], secrets.token_hex(4)
        for die, status in ("1", 137), ("", 0):
            with restartable(stand_ins, 1, command, "--name", name, DIE=die) as job:
                assert failure(job)[0] == status
        assert [it.read_text() for it in Path(other).rglob("*") if it.is_file()] == ["private"]
        assert [it.stat().st_mode & 0o77 for it in Path(other).iterdir()] == [0]
