"""`saltpan run`: how a job ends, how it is carried on, and what its user sees."""

import contextlib
import os
import pty
import signal
import subprocess
import termios
import time

import pytest

from jobs.launching import failure, launched, python, report, restartable, wait_until_gone
from standins import COMMAND, wait_until


@pytest.mark.parametrize(
    ("how", "status", "said"),
    [
        ("print('no such file', file=sys.stderr); sys.exit(7)", 7, "exited with status 7: no such"),
        ("1 / 0", 1, "exited with status 1: ZeroDivisionError"),
        ("os.kill(os.getpid(), 9)", 137, "was killed"),
    ],
    ids=["exit", "exception", "signal"],
)
def test_a_rank_that_fails_by_itself_ends_the_job(stand_ins, how, status, said):
    code = f"""
        for step in team.steps(3):
            if (team.rank, step.number) == (2, 1):
                {how}
    """
    with launched(stand_ins, 3, python(code), "--name", f"fails-{status}") as job:
        ended, line = failure(job)
    assert ended == status
    assert line.startswith(f"saltpan: rank 2 {said}")
    told = report(stand_ins, f"fails-{status}")
    assert (told["steps"], told["restarts"]) == (1, 0)
    assert stand_ins.command("job", "--check", f"fails-{status}", check=False).returncode == status


def test_nobody_waits_for_a_rank_that_exits_before_it_joins(stand_ins):
    script = '[ "$SALTPAN_RANK" = 1 ] || exec "$@"'
    with launched(stand_ins, 3, ["sh", "-c", script, "-", *python("team.barrier()")]) as job:
        assert "rank 1 has exited" in failure(job)[1]


@pytest.mark.parametrize(
    ("options", "said"),
    [
        (["--ranks", 0, "--", "true"], "--ranks"),
        (["--ranks", 1, "--name", "a/b", "--", "true"], "--name"),
        (["--ranks", 2, "--", "no-such-program"], "check its name and PATH"),
    ],
)
def test_bad_arguments_get_a_clear_error(stand_ins, options, said):
    done = stand_ins.command("run", *options, check=False)
    assert done.returncode != 0
    assert said in done.stderr.splitlines()[-1]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=lambda it: it.name)
def test_no_rank_and_no_child_of_one_outlives_the_launcher(stand_ins, number):
    stubborn = "trap '' INT TERM; sleep 300 & echo $$ $!; wait"
    with launched(stand_ins, 4, ["sh", "-c", stubborn]) as job:
        pids = [int(pid) for _ in range(4) for pid in job.hear().split()]
        job.send_signal(number)
        assert job.wait(60) == (130 if number == signal.SIGINT else -number)
        wait_until_gone(pids)


def test_a_name_carries_a_job_on_and_refuses_any_other(stand_ins, tmp_path):
    code = """
        for step in team.steps(4):
            team.state["seen"] = [*team.state.get("seen", []), step.number]
            if team.rank == 1:
                print(team.state["seen"])
            if step.number == 2:
                wait_for(sys.argv[1])
    """
    command = [*python(code), tmp_path / "go"]

    def again(ranks=2, extra=()):
        words = "run", "--restartable", "--ranks", ranks, "--name", "long", "--", *command, *extra
        return stand_ins.command(*words, check=False)

    with restartable(stand_ins, 2, command, "--name", "long") as job:
        assert [job.hear() for _ in range(3)][-1] == "[0, 1, 2]"
        assert "job long is running" in again().stderr
    (tmp_path / "go").touch()
    assert "job long had 2 ranks" in again(ranks=3).stderr
    assert "job long had another command" in again(extra=["x"]).stderr
    assert again().stdout == "[0, 1, 2]\n[0, 1, 2, 3]\n"
    refusal = again()
    assert refusal.returncode == 1
    assert "job long has finished" in refusal.stderr
    stand_ins.command(*refusal.stderr.split("`")[1].split()[1:])
    assert again().stdout.startswith("[0]\n")


def test_a_job_starts_although_the_node_that_was_admitting_it_dies(start_pool, tmp_path):
    stand_ins = start_pool(5)
    code = """
        for step in team.steps(2):
            if team.rank == 0:
                print(step.number)
            wait_for(sys.argv[1])
    """
    command = [*python(code), tmp_path / "go"]
    with restartable(stand_ins, 2, command, "--name", "long") as job:
        assert job.hear() == "0"
    # The next launcher watches for 3 s, through the first node, whether that one still posts.
    with restartable(stand_ins, 2, command, "--name", "long") as job:
        time.sleep(1)
        stand_ins.kill(0)
        (tmp_path / "go").touch()
        assert job.finish().split()[-2:] == ["0", "1"]


def test_lines_of_different_ranks_are_not_mixed(stand_ins):
    code = "for _ in range(200): print(*[team.rank] * 50)"
    with launched(stand_ins, 3, python(f"team.barrier()\n{code}")) as job:
        lines = sorted(job.finish().splitlines())
    assert lines == [" ".join(str(rank) * 50) for rank in range(3) for _ in range(200)]


def test_a_terminal_gets_a_progress_bar(stand_ins, tmp_path):
    code = "for step in team.steps(7): step.number == 3 and wait_for(sys.argv[1])"
    command = [COMMAND, "run", "--ranks", "2", "--", *python(code), tmp_path / "go"]
    screen, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 80))
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, screen)
        env = stand_ins.env | {"TERM": "xterm"}
        job = stack.enter_context(subprocess.Popen(command, env=env, stderr=terminal))
        stack.callback((tmp_path / "go").touch)
        os.close(terminal)
        shown = b""
        while b"step 3/7" not in shown:
            shown += os.read(screen, 4096)
    assert job.returncode == 0


def test_a_launcher_on_a_node_that_does_not_exist_fails_at_once(stand_ins):
    task = {"SLURM_JOB_ID": "5", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2", "SLURM_PROCID": "0"}
    with launched(stand_ins, 2, ["true"], SALTPAN_NODE="99", **task) as job:
        assert job.wait(30) == 1
        assert "has no stand-in that runs programs" in failure(job)[1]


@pytest.mark.waits
def test_a_spare_launcher_that_loses_the_pool_does_not_report_success(start_pool):
    stand_ins = start_pool(3)
    task = {"SLURM_JOB_ID": "5", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "4", "SLURM_PROCID": "3"}
    with launched(stand_ins, 2, ["true"], **task) as job:
        wait_until(lambda: stand_ins.command("job", 5, check=False).stdout.count("not ended"), "it")
        stand_ins.kill(0, 1, 2)
        with contextlib.suppress(subprocess.TimeoutExpired):
            assert job.wait(8) != 0
