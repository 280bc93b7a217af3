"""No job hangs, or gives up, on a pool that could run it."""

import contextlib
import os
import pty
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from history.network import isolating_command
from jobs.cut_links import ENDED, UNNAMED
from jobs.launching import as_by_srun, launched, python, report, restartable
from standins import COMMAND, wait_until


@pytest.mark.waits
@pytest.mark.parametrize("case", ["inside", "control"])
def test_two_jobs_that_sum_inside_their_transactions_end(start_pool, case: str) -> None:
    stand_ins = start_pool(5, memory="512MiB")
    stand_ins.connect().create("density", (4, 1000))
    code = """
        import random
        density = pool.open("density")
        for step in team.steps(100):
            time.sleep(random.uniform(0, 0.05))
            with step.transaction(density.update(team.rank)) as (y,):
                y += 1
                if sys.argv[1] == "inside":
                    team.allreduce(y.max(), op="max")
            team.barrier()
    """
    command = [*python(code), case]
    with launched(stand_ins, 4, command) as first, launched(stand_ins, 4, command) as second:
        for job in first, second:
            errors = job.communicate(timeout=60)[1]
            assert job.returncode == 0 or "Deadlock" in errors


@pytest.mark.waits
@pytest.mark.parametrize("pause_s", [65, 20], ids=["over a minute", "control"])
def test_a_suspended_job_goes_on(start_pool, public_dir: Path, pause_s: int) -> None:
    stand_ins = start_pool(5, memory="512MiB")
    counts = stand_ins.connect().create("counts", (4, 1), "i8")
    code = """
        counts = pool.open("counts")
        for step in team.steps(30):
            if step.number == 10:
                print(os.getpid(), flush=True)
                wait_for(sys.argv[1])
            with step.transaction(counts.update(team.rank)) as (y,):
                y += 1
            time.sleep(0.1)
    """
    with restartable(stand_ins, 4, [*python(code), public_dir / "go"]) as job:
        pids = [job.pid, *(int(job.hear()) for _ in range(4))]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(pause_s)
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)
        (public_dir / "go").touch()
        job.finish()
    assert counts[:, 0].tolist() == [30] * 4


@pytest.mark.waits
@pytest.mark.parametrize("keys", [b"\x13", b""], ids=["Ctrl-S", "control"])
def test_a_stalled_terminal_loses_no_node(start_pool, public_dir: Path, keys: bytes) -> None:
    stand_ins = start_pool(5, memory="512MiB")
    code = """
        for step in team.steps(10_000):
            time.sleep(0.2)
            Path("running").touch()
            if Path("enough").exists():
                step.finish()
    """
    terminal, line = pty.openpty()

    def display() -> None:
        with contextlib.suppress(OSError):
            while os.read(terminal, 4096):
                pass
        os.close(terminal)

    command = [COMMAND, "run", "--restartable", "--ranks", "5", "--name", "quiet", "--"]
    command += python(code)
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], line)
    env = stand_ins.env | {"TERM": "xterm"}
    with subprocess.Popen(command, env=env, cwd=public_dir, **streams) as job:
        try:
            os.close(line)
            threading.Thread(target=display, daemon=True).start()
            wait_until((public_dir / "running").exists, "the first step")
            time.sleep(1)
            os.write(terminal, keys)
            time.sleep(30 if keys else 10)
            os.write(terminal, b"\x11")
            time.sleep(8)
            (public_dir / "enough").touch()
            assert (job.wait(60), report(stand_ins, "quiet")["restarts"]) == (0, 0)
        finally:
            job.kill()


@pytest.mark.parametrize("rows", [135, 8], ids=["whole", "control"])
def test_a_sum_of_half_a_nodes_memory_spills(start_pool, rows: int) -> None:
    code = """
        grid, rows = np.ones((135, 2**17)), int(sys.argv[1])
        sums = [team.allreduce(grid[at : at + rows]) for at in range(0, len(grid), rows)]
        print(all((each == team.size).all() for each in sums))
    """
    with launched(start_pool(5), 4, [*python(code), rows]) as job:
        assert job.finish().split() == ["True"] * 4


@pytest.mark.parametrize("call", ["team.broadcast(grid)", "team.allgather({0: grid[:40]})[1][0]"])
def test_other_collective_calls_of_large_arrays_spill(start_pool, call: str) -> None:
    code = f"grid = np.ones((135, 2**17)); print(({call} == 1).all())"
    with launched(start_pool(5), 4, python(code)) as job:
        assert job.finish().split() == ["True"] * 4


@pytest.mark.parametrize("kind", ["np.ma.masked_array", "np.asarray"], ids=["masked", "control"])
def test_a_broadcast_of_any_large_value_spills(start_pool, kind: str) -> None:
    code = f"team.broadcast(None if team.rank else {kind}(np.ones((135, 2**17))))"
    with launched(start_pool(5), 4, python(code)) as job:
        job.finish()


@pytest.mark.open_bug("LNC8", shows="often")
def test_a_broadcast_of_very_many_tiny_arrays_spills(start_pool) -> None:
    code = "team.broadcast(None if team.rank else [*np.ones((135 * 2**7, 2**10))])"
    with launched(start_pool(5), 4, python(code)) as job:
        job.finish()


def test_large_arrays_of_any_layout_arrive_whole(stand_ins, pool) -> None:
    code = """
        def arrays(rank):
            a = np.arange(rank * 300_000.0).reshape(-1, 500)
            a.flags.writeable = False
            return [a, a, a.T, a[:, ::2], a.T[::-1], a.astype(">i4"),
                    a.astype("M8[s]"), a.view("f4,i4"), np.ma.masked_less(a, 7)]
        got = [*team.allgather(arrays(team.rank)), team.broadcast(arrays(team.rank), root=1)]
        for rank, given in zip([0, 1, 2, 1], got):
            assert given[0] is given[1]
            for a, b in zip(given, arrays(rank)):
                assert a.flags.writeable and np.array_equal(a, b)
                assert np.array_equal(np.ma.getmask(a), np.ma.getmask(b))
    """
    with launched(stand_ins, 3, python(code)) as job:
        job.finish()


def _run_beside_cut_links(scenario: str, folder: Path, links: int) -> int:
    if not (isolating := isolating_command()):
        pytest.skip("needs network namespaces and nftables")
    command = [*isolating, sys.executable, "-m", "jobs.cut_links", scenario, folder, str(links)]
    return subprocess.run(command, cwd=Path(__file__).parents[1]).returncode


@pytest.mark.waits
@pytest.mark.parametrize("links", [2, 1], ids=["two", "control"])
def test_jobs_start_while_a_node_is_cut_off_from_some(public_dir: Path, links: int) -> None:
    assert _run_beside_cut_links("starting", public_dir, links) == 0


@pytest.mark.waits
@pytest.mark.parametrize("links", [2, 1], ids=["two", "control"])
def test_a_job_leaves_the_node_that_is_cut_off_from_some(public_dir: Path, links: int) -> None:
    assert _run_beside_cut_links("running", public_dir, links) == 0


@pytest.mark.waits
@pytest.mark.parametrize(
    "scenario",
    [
        pytest.param("halos", marks=pytest.mark.open_bug("STP12", shows="often")),
        pytest.param("counter", marks=pytest.mark.open_bug("STP13", shows="rarely")),
        pytest.param("two sides", marks=pytest.mark.open_bug("RKD10", shows="rarely")),
    ],
)
def test_a_job_with_unsaved_steps_outlives_cut_links(public_dir: Path, scenario: str) -> None:
    if (status := _run_beside_cut_links(scenario, public_dir, 1)) not in (0, ENDED):
        pytest.fail("the job did not reach the cut")
    assert status == 0


@pytest.mark.waits
def test_launchers_that_cannot_reach_each_other_do_not_take_turns(public_dir: Path) -> None:
    assert _run_beside_cut_links("split", public_dir, 2) == 0


@pytest.mark.waits
def test_status_tells_of_a_node_that_is_cut_off_from_some(public_dir: Path) -> None:
    status = _run_beside_cut_links("status", public_dir, 2)
    if status not in (0, UNNAMED):
        pytest.fail("the pool did not start")
    assert status == 0


@pytest.mark.parametrize("case", ["restarted", "control"])
def test_a_team_that_is_forming_outlives_a_restart(
    start_pool, usual_restart_wait: None, case: str
) -> None:
    stand_ins, code = start_pool(5), "print(team.allreduce(1))"
    (first,) = as_by_srun(stand_ins, [1, None], code, SLURM_JOB_ID=7)
    time.sleep(5)
    if case == "restarted":
        stand_ins.stop(1)
        stand_ins.up()
    (second,) = as_by_srun(stand_ins, [None, 2], code, SLURM_JOB_ID=7)
    assert [first.finish(), second.finish()] == ["2", "2"]


def test_a_team_outlives_a_restart_while_one_of_a_nodes_ranks_has_made_no_call(
    start_pool, usual_restart_wait: None, public_dir: Path
) -> None:
    stand_ins, go = start_pool(5), public_dir / "go"
    code = f"""
        import os, time
        print("joined", flush=True)
        while team.rank == 1 and not os.path.exists({str(go)!r}):
            time.sleep(0.01)
        print(team.allreduce(1))
    """
    ranks = as_by_srun(stand_ins, [1, 1, 2], code, SLURM_JOB_ID=7)
    assert [rank.hear() for rank in ranks] == ["joined"] * 3
    time.sleep(1)
    stand_ins.stop(1)
    stand_ins.up()
    go.touch()
    assert [rank.finish() for rank in ranks] == ["3"] * 3


@pytest.mark.parametrize(
    "pause",
    ["brief", pytest.param("long", marks=pytest.mark.open_bug("KN14"))],
)
def test_a_team_outlives_a_restart_while_only_some_ranks_have_their_shared_memory(
    start_pool, usual_restart_wait: None, pause: str
) -> None:
    stand_ins = start_pool(3)
    code = """
        import os
        print(os.getpid(), flush=True)
        team.rank or input()
        print(team.allreduce(1))
    """
    first, second = as_by_srun(stand_ins, [1, 1], code)
    pids = [int(first.hear()), int(second.hear())]
    time.sleep(1)  # For the second rank to make its call.
    os.kill(pids[1], signal.SIGSTOP)
    first.tell()
    wait_until(lambda: "saltpan-team" in Path(f"/proc/{pids[0]}/maps").read_text(), "its memory")
    with stand_ins.dying(1, cleanly=True):
        if pause == "brief":
            time.sleep(0.3)
            os.kill(pids[1], signal.SIGCONT)
    os.kill(pids[1], signal.SIGCONT)
    stand_ins.up()
    assert [first.finish(), second.finish()] == ["2"] * 2


@pytest.mark.parametrize("name", [".jobs-0", "other"], ids=["taken", "control"])
def test_a_stranger_cannot_keep_a_user_from_running_jobs(
    start_pool, second_user: int, name: str
) -> None:
    stand_ins = start_pool(3)
    code = f"""
        import contextlib
        pool.create("mine", 1)
        for take in (
            pool.create_group,
            lambda name: pool.create(name, 1),
            lambda name: pool.create(name + "/below", 1),
            lambda name: pool.move("mine", name),
        ):
            with contextlib.suppress(saltpan.PermissionDenied, saltpan.AlreadyExists):
                take({name!r})
    """
    stand_ins.run(0, code, uid=second_user)
    with launched(stand_ins, 1, python("for step in team.steps(1): print('made')")) as job:
        assert job.finish() == "made"


def test_a_reduction_of_masked_or_unlike_values_gives_no_wrong_answer(stand_ins) -> None:
    """APP5."""
    code = """
        row = np.ma.masked_less([1.0, -999], 0)
        for value in [row, row], row * 1j, np.ones((2 + team.rank, 3 - team.rank)):
            try:
                team.allreduce(value)
            except (TypeError, saltpan.TeamBroken) as error:
                team.rank or print(type(error).__name__)
        assert team.allreduce(5 if team.rank else False, "max") == 5
    """
    with launched(stand_ins, 2, python(code)) as job:
        assert job.finish().split() == ["TypeError", "TypeError", "TeamBroken"]


@pytest.mark.parametrize("op", ["max", "min"])
def test_no_rank_gets_a_result_if_their_types_differ(stand_ins, op: str) -> None:
    code = f"""
        try:
            print(team.allreduce(np.array([1, 2], "i8" if team.rank else "i2"), {op!r}))
        except saltpan.TeamBroken:
            print("refused")
    """
    with launched(stand_ins, 2, python(code)) as job:
        assert job.communicate(timeout=60)[0].split() == ["refused"] * 2
