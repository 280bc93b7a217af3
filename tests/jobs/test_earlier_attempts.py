"""Nothing of an earlier attempt runs, or changes a file, once the next has begun."""

import contextlib
import fcntl
import os
import secrets
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

import pytest

from jobs.launching import failure, launched, python, restartable, wait_until_gone
from standins import wait_until

# Each prints its process id from outside the rank's group, and stays.
STRAYS = {
    "timeout": "timeout 600 sh -c 'echo $$; exec sleep 600' &",
    "orphan": "(env -i setsid sh -c 'echo $$; exec sleep 600' &)",
}
STRAYING = """
    import subprocess
    def start():
        shell = subprocess.Popen(sys.argv[1], shell=True, stdout=subprocess.PIPE, text=True)
        print(shell.stdout.readline(), end="")
"""


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("stray", STRAYS)
def test_a_restart_kills_all_that_a_rank_has_started(stand_ins, stray):
    """ADT4. The second attempt makes step 1 again, and waits there."""
    code = f"""{STRAYING}
    team.declare_restartable()
    for step in team.steps(2):
        if step.number == 0:
            os.environ["IS_FIRST"] = "1"
        elif os.environ.get("IS_FIRST"):
            start()
        else:
            print("restarted")
            wait_for("go")
    """
    with restartable(stand_ins, 1, [*python(code), STRAYS[stray]], "--restart-every", 1) as job:
        pid = int(job.hear())
        assert job.hear() == "restarted"
        wait_until_gone([pid])


@pytest.mark.parametrize("stray", STRAYS)
def test_a_launchers_death_kills_all_that_its_ranks_have_started(stand_ins, stray):
    """ADT4."""
    command = [*python(f"{STRAYING}\n    start(); time.sleep(600)"), STRAYS[stray]]
    with launched(stand_ins, 1, command) as job:
        pid = int(job.hear())
        job.kill()
        wait_until_gone([pid])


def test_a_finished_job_leaves_its_daemon_running(stand_ins):
    command = [*python(f"{STRAYING}\n    start()"), f"exec 2>&-; {STRAYS['orphan']}"]
    with launched(stand_ins, 1, command) as job:
        pid = int(job.hear())
        job.finish()
    state = subprocess.check_output(["ps", "-o", "state=", str(pid)], text=True)
    os.kill(pid, signal.SIGKILL)
    assert "Z" not in state


@contextlib.contextmanager
def frozen(launcher: int, rank: int) -> Iterator[None]:
    """Only the rank wakes afterwards, so its launcher cannot kill it."""
    for pid in launcher, rank:
        os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: ") T " in Path(f"/proc/{rank}/stat").read_text(), "the rank to stop")
        yield
    finally:
        os.kill(rank, signal.SIGCONT)


@contextlib.contextmanager
def leased(path: str) -> Iterator[TextIO]:
    """Until it is closed, whoever opens the file to write waits inside that call."""
    usual = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with open(path) as held:
            fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            yield held
    finally:
        signal.signal(signal.SIGIO, usual)


def wait_for_writer(held: TextIO) -> None:
    wait_until(lambda: fcntl.fcntl(held, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "a writer")


LATE = {
    "write": "file.write(b'late')",
    "child": "os.system('echo late >> lines')",
    "open": "open('lines', 'w').close()",
    "remove": "os.remove('lines')",
    "repeatable": "with team.repeatable(): open('lines', 'w').close()",
    "mapping": "mapped[0] = 120",
}


@pytest.mark.parametrize("late", LATE)
def test_a_paused_rank_changes_no_file_after_its_job_has_gone_on(stand_ins, late):
    """K115."""
    code = f"""
        import mmap
        team.declare_restartable()
        for step in team.steps(3):
            with open("lines", "a+b", buffering=0) as file:
                file.write(b"%d" % step.number)
                if step.number == 1 and os.environ["IS_OLD"]:
                    mapped = mmap.mmap(file.fileno(), 1)
                    print(os.getpid())
                    wait_for("go")
                    try:
                        {LATE[late]}
                    finally:
                        os._exit(1)
    """
    options = "--name", secrets.token_hex(4)
    with restartable(stand_ins, 1, python(code), *options, IS_OLD="1") as old:
        with frozen(old.pid, rank := int(old.hear())):
            with restartable(stand_ins, 1, python(code), *options, IS_OLD="") as new:
                new.finish()
            Path("go").touch()
        wait_until_gone([rank])
    assert Path("lines").read_text() == "012"


def test_a_paused_rollback_cuts_nothing_that_a_later_attempt_has_committed(stand_ins):
    """ADT3."""
    code = """
        for step in team.steps(3):
            with open("lines", "a") as file:
                file.write(str(step.number))
            step.number == 1 and os.environ["DIE"] and os.kill(os.getpid(), 9)
    """
    options = "--name", secrets.token_hex(4)
    with restartable(stand_ins, 1, python(code), *options, DIE="1") as first:
        assert failure(first)[0] == 137
    with leased("lines") as held, restartable(stand_ins, 1, python(code), *options, DIE="") as old:
        # The rollback waits in its open of the file, when it has judged what to cut.
        wait_for_writer(held)
        found = subprocess.check_output(["pgrep", "-P", str(old.pid), "-f", "rank-files"])
        with frozen(old.pid, rank := int(found)):
            held.close()
            with restartable(stand_ins, 1, python(code), *options, DIE="") as new:
                new.finish()
        wait_until_gone([rank])
    assert Path("lines").read_text() == "012"


@pytest.mark.open_bug("K115", raises=AssertionError)
def test_a_rank_that_is_paused_inside_a_call_does_not_complete_it(stand_ins):
    code = """
        for step in team.once():
            print(os.getpid())
            Path("lines").write_text("new")
    """
    Path("lines").write_text("old")
    options = "--name", secrets.token_hex(4)
    with leased("lines") as held, restartable(stand_ins, 1, python(code), *options) as old:
        wait_for_writer(held)
        with frozen(old.pid, rank := int(old.hear())):
            held.close()
            with restartable(stand_ins, 1, python(code), *options) as new:
                new.finish()
        wait_until_gone([rank])
    assert Path("lines").read_text() == "new"
