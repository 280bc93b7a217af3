"""Jobs whose machines fail or are drained. tests/operations/test_slurm_faults.py runs these."""

import sys
from collections.abc import Iterator

import pytest

from history import cluster as clusters
from jobs.launching import python, report
from slurm import cluster
from slurm.cluster import Slurm
from standins import StandIns, wait_until

COUNTING = """
    u = pool.open("u")
    for step in team.steps(4):
        if step.number == 2:
            Path("reached").touch()
            wait_for("go")
        with step.transaction(u.update(np.s_[team.rank : team.rank + 1])) as (x,):
            x += 1
"""
TWO_WRITES = """
import os, time, saltpan
u = saltpan.connect().open("u")
u[0] = 1
open("reached", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
u[1] = 1
"""


@pytest.fixture
def stand_ins(start_pool, usual_restart_wait: None) -> StandIns:
    stand_ins = start_pool(6, memory="512MiB")
    stand_ins.connect().create("u", 3, "i8")
    return stand_ins


@pytest.fixture
def slurm(stand_ins: StandIns) -> Iterator[Slurm]:
    with cluster.running(stand_ins, 3) as slurm:
        yield slurm


def ending(slurm: Slurm, job: str) -> str:
    (slurm.dir / "go").touch()
    ends = "COMPLETED", "FAILED"
    wait_until(lambda: slurm.show("job", job, "JobState") in ends, "the job to end", 120)
    return slurm.show("job", job, "JobState")


@pytest.mark.parametrize("node", [0, 1], ids=["trigger", "control"])
def test_first_machine(stand_ins: StandIns, slurm: Slurm, node: int) -> None:
    options = "--parsable", "--nodes=3", "--output=%j.out", *cluster.RESTARTABLE_TEAM
    job = slurm.run("sbatch", *options, 3, *python(COUNTING)).strip()
    wait_until((slurm.dir / "reached").exists, "the third step")
    stand_ins.kill(node)
    state = ending(slurm, job)
    assert stand_ins.connect(4).open("u")[:].tolist() == [4] * 3
    assert state == "COMPLETED"


@pytest.mark.parametrize("case", ["trigger", "control"])
def test_last_machine(stand_ins: StandIns, slurm: Slurm, case: str) -> None:
    """In the control the program fails by itself."""
    code = """
        u = pool.open("u")
        for step in team.steps(10**6):
            with step.transaction(u.update(np.s_[team.rank : team.rank + 1])) as (x,):
                x += 1
            if step.number == 2 and sys.argv[1] == "control":
                os._exit(7)
            time.sleep(0.1)
            if Path("go").exists():
                step.finish()
    """
    options = "--parsable", "--nodes=1", "--output=%j.out", *cluster.RESTARTABLE_TEAM
    job = slurm.run("sbatch", *options, 3, *python(code), case).strip()
    u = stand_ins.connect(4).open("u")
    wait_until(lambda: u[0] > 1, "two steps")
    if case == "trigger":
        machine = slurm.show("job", job, "BatchHost")
        slurm.run("scontrol", "update", f"NodeName={machine}", "State=DRAIN", "Reason=fan")
    wait_until(lambda: slurm.show("job", job, "JobState") in ("PENDING", "FAILED"), "its end")
    assert slurm.show("job", job, "Restarts") == str(int(case == "trigger"))
    if case == "trigger":
        # Slurm revokes a launch in the second of the requeue.
        slurm.run("scontrol", "update", f"JobId={job}", "StartTime=now+2")
        assert ending(slurm, job) == "COMPLETED"
        assert u[:].tolist() == [report(stand_ins, job)["steps"]] * 3


@pytest.mark.parametrize("case", ["trigger", "control"])
def test_suspension(slurm: Slurm, case: str) -> None:
    job = slurm.submit(1, sys.executable, "-c", TWO_WRITES)
    wait_until((slurm.dir / "reached").exists, "the first write")
    machine = slurm.show("job", job, "NodeList")

    def is_kept_on() -> bool:
        return "KEEP ON" in slurm.show("node", machine, "Comment")

    slurm.run("scontrol", "update", f"NodeName={machine}", "State=DRAIN", "Reason=fan")
    wait_until(is_kept_on, "the hook to report")
    if case == "trigger":
        slurm.run("scontrol", "suspend", job)
    assert not clusters.wait_until(lambda: not is_kept_on(), 20)
    if case == "trigger":
        slurm.run("scontrol", "resume", job)
    assert ending(slurm, job) == "COMPLETED"
