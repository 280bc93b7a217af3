"""A rank that fails for a fault of the pool is started again."""

import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import pytest

from history.network import isolating_command
from jobs import cut_links
from jobs.launching import failure, python, report, restartable, wait_until_gone
from standins import wait_until

READING = """
    u = pool.create("u", (team.size, 20, 1 << 17), "f8")
    for step in team.once():
        with step.transaction(u.write(team.rank)) as (y,):
            y[:] = np.random.default_rng(team.rank).random(y.shape)
    other = (team.rank + 1) % team.size
    for step in team.steps(1):
        Path(f"reached{team.rank}").touch()
        wait_for("go")
        assert (u[other] == np.random.default_rng(other).random(u.shape[1:])).all()
"""
SPILLING = """
    for step in team.steps(2):
        if step.number:
            temporary = np.random.default_rng(1).random(40 << 20)
            Path(f"reached{team.rank}").touch()
            wait_for("go")
            assert abs(temporary.mean() - 0.5) < 0.001
            del temporary
"""


def test_a_rank_that_cannot_connect_to_a_stopping_node_is_started_again(start_pool, tmp_path):
    code = """
import os, sys, time, saltpan
print("started")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
team, counts = saltpan.team(), saltpan.connect().open("counts")
for step in team.steps(3):
    with step.transaction(counts.update(slice(team.rank, team.rank + 1))) as (y,):
        y += 1
"""
    stand_ins = start_pool(4)
    node, pool = int(stand_ins.leader() == 0), stand_ins.connect(3)
    counts, held = pool.create("counts", 2, "i8"), pool.create("held", 1 << 18, "i8")
    command = [sys.executable, "-c", code, tmp_path / "go"]

    def refuses_connections() -> bool:
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(f"{stand_ins.dir}/run/node-{node}.sock") != 0

    with restartable(stand_ins, 2, command) as job, held.update(slice(0, 1)):
        assert [job.hear(), job.hear()] == ["started"] * 2
        # A commit that is under way keeps the node running after it has stopped listening.
        stand_ins.start(node, "a = pool.open('held'); a[1] = a[2]; a[:1] = 1")
        wait_until(lambda: "waits" in stand_ins.command("locks").stdout, "the write to wait")
        with stand_ins.dying(node, cleanly=True):
            wait_until(refuses_connections, "the node to stop listening")
            (tmp_path / "go").touch()
        stand_ins.up()
        job.finish()
    assert counts[:].tolist() == [3, 3]


def test_a_job_is_restarted_whose_launcher_had_not_heard_of_its_steps(start_pool, tmp_path):
    code = """
        is_first = not Path(sys.argv[1]).exists()
        team.transient("is_first")
        if is_first:
            os.kill(os.getppid(), signal.SIGSTOP)
        counts = pool.create("counts", 1, "i8")
        for step in team.steps(4):
            if is_first and step.number == 2:
                with team.repeatable():
                    Path(sys.argv[1]).touch()
                time.sleep(600)
            with step.transaction(counts.update()) as (y,):
                y += 1
    """
    stand_ins = start_pool(4)
    with restartable(stand_ins, 1, [*python(code), tmp_path / "reached"], "--name", "early") as job:
        wait_until((tmp_path / "reached").exists, "the third step")
        stand_ins.kill(0)
        os.kill(job.pid, signal.SIGCONT)
        job.finish()
    assert stand_ins.connect(1).open("counts")[:].tolist() == [4]
    assert report(stand_ins, "early")["latest_restarts"][0]["after_steps"] == 2


@pytest.mark.parametrize(("failing", "restarts"), [(0, 1), (1, 0)], ids=["same", "later"])
def test_a_failed_call_excuses_a_rank_only_in_its_own_step(
    stand_ins, start_pool, tmp_path, failing, restarts
):
    """The call is to a second pool, so that the job's own nodes show no fault."""
    code = """
        def meet_a_fault():
            other = saltpan.connect(sys.argv[1])
            print("connected")
            wait_for(sys.argv[2])
            try:
                other.list()
            except saltpan.Unavailable:
                print("failed")
        for step in team.steps(2):
            if step.number == 0 and not Path(sys.argv[2]).exists():
                meet_a_fault()
                sys.argv[3] == "0" or wait_for(sys.argv[2] + "-on")
            if step.number == int(sys.argv[3]):
                os._exit(7)
    """
    other, go = start_pool(3), tmp_path / "go"
    command = ["env", "SALTPAN_RESTART_WAIT=0", *python(code), other.dir, go, failing]
    with restartable(stand_ins, 1, command, "--name", f"excused-{failing}") as job:
        assert job.hear() == "connected"
        other.kill(0, 1, 2)
        go.touch()
        assert job.hear() == "failed"
        time.sleep(2)  # The launcher takes a complaint for one of the step in which it hears it.
        (tmp_path / "go-on").touch()
        assert failure(job)[0] == 7
    assert report(stand_ins, f"excused-{failing}")["restarts"] == restarts


@pytest.mark.waits
def test_a_job_is_restarted_if_its_ranks_gave_up_on_a_frozen_pool(start_pool, tmp_path):
    code = """
        for step in team.steps(3):
            if step.number == 1 and not Path(sys.argv[1]).exists():
                print(os.getpid())
                wait_for(sys.argv[1])
            team.barrier()
    """
    stand_ins = start_pool(3)
    with restartable(stand_ins, 2, [*python(code), tmp_path / "go"], "--name", "frozen") as job:
        pids = [int(job.hear()), int(job.hear())]
        stand_ins.signal(signal.SIGSTOP, 0, 1, 2)
        (tmp_path / "go").touch()
        wait_until_gone(pids)
        stand_ins.signal(signal.SIGCONT, 0, 1, 2)
        job.finish()
    assert report(stand_ins, "frozen")["steps"] == 3


@pytest.mark.waits
@pytest.mark.parametrize("fault", ["links", "slow exit", "disk"])
def test_a_job_leaves_a_node_whose_reads_fail(public_dir, fault):
    if not (isolating := isolating_command()):
        pytest.skip("needs network namespaces and nftables")
    command = [*isolating, sys.executable, "-m", "jobs.test_missed_restarts", fault, public_dir]
    assert subprocess.run(command, cwd=Path(__file__).parents[1]).returncode == 0


def _cut_off_from_holders(dir: Path, code: str = READING) -> None:
    with cut_links.running(dir, 10) as cluster:
        nodes = sorted(cluster.status(0)["nodes"], key=lambda it: (it["leader"], it["voter"]))
        ids = [it["id"] for it in nodes]
        with cut_links.launched(cluster, 7, ids[:3], code) as launchers:
            wait_until((dir / "reached2").exists, "the step", 120)
            cut_links.cut(cluster, ids[2], ids[3:7])
            (dir / "go").touch()
            assert all(launcher.wait(120) == 0 for launcher in launchers)


def _cut_off_and_slow_to_exit(dir: Path) -> None:
    """The other ranks exit first, and the job must still leave the node at once."""
    slow = """
    import atexit
    with team.repeatable():
        Path(f"start-{team.rank}-{os.getpid()}").touch()
    team.rank == 2 and atexit.register(time.sleep, 5)"""
    _cut_off_from_holders(dir, slow + READING)
    assert len([*dir.glob("start-2-*")]) == 2


def _garble_spilled_memory(dir: Path) -> None:
    capped = ["env", "SALTPAN_HEAP=64MiB", *python(SPILLING)]  # These nodes have no cgroup.
    with (
        mock.patch.object(cut_links, "python", return_value=capped),
        cut_links.running(dir, 6) as cluster,
        cut_links.launched(cluster, 7, [4, 5], SPILLING) as launchers,
    ):
        wait_until((dir / "reached1").exists, "the step", 120)
        cluster.turn(5, "garbles_reads", 5)
        (dir / "go").touch()
        assert all(launcher.wait(120) == 0 for launcher in launchers)


if __name__ == "__main__":
    os.chdir(sys.argv[2])
    scenarios = {"links": _cut_off_from_holders, "slow exit": _cut_off_and_slow_to_exit}
    (scenarios | {"disk": _garble_spilled_memory})[sys.argv[1]](Path.cwd())
