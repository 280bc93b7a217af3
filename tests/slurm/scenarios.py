"""What an operator and a scientist do. Only tests/operations/test_slurm.py collects these."""

import sys
import time

import numpy as np
import pytest

import standins
from slurm import cluster
from standins import MIB, noise, wait_until

MACHINES = 6
# Counts to 6 in a row of its own, resuming from its last commit, and pauses at 3 until told.
COUNTER = """
import os, time, saltpan
rank, counts = int(os.environ["SLURM_PROCID"]), saltpan.connect().open("counts")
print("starts at", counts[rank], flush=True)
while counts[rank] < 6:
    with counts.update(rank) as count:
        while count == 3 and not os.path.exists("go-on"):
            time.sleep(0.05)
        count[...] += 1
"""


@pytest.fixture(scope="module")
def stand_ins():
    with standins.running(MACHINES) as stand_ins:
        yield stand_ins


@pytest.fixture(scope="module")
def slurm(stand_ins):
    with cluster.running(stand_ins, MACHINES) as slurm:
        yield slurm


def test_a_program_that_fails_by_itself_is_not_requeued(slurm):
    job = slurm.submit(2, "sh", "-c", "exit 7")
    wait_until(lambda: slurm.show("job", job, "JobState") == "FAILED", "the job to fail")
    assert slurm.show("job", job, "Restarts") == "0"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_job_whose_node_dies_is_requeued_and_resumes(stand_ins, slurm, is_restarted):
    pool = stand_ins.connect(MACHINES - 1)
    counts = pool.create("counts", 4, "i8")
    (slurm.dir / "count.py").write_text(COUNTER)
    job = slurm.submit(2, sys.executable, "count.py")
    wait_until(lambda: (counts[:] == 3).all(), "the ranks to pause")
    wait_until(lambda: stand_ins.command("locks").stdout.count(" count.py") == 4, "their locks")
    assert {row.split()[7] for row in stand_ins.command("locks").stdout.splitlines()[1:]} == {job}

    machine = slurm.run(
        "scontrol", "show", "hostnames", slurm.show("job", job, "NodeList")
    ).split()[-1]
    stand_ins.kill(int(machine[1:]))
    if is_restarted:
        stand_ins.up()
    else:
        wait_until(lambda: "not answer" in slurm.show("node", machine, "Reason"), "a drain")
    (slurm.dir / "go-on").touch()
    wait_until(lambda: slurm.show("job", job, "JobState") == "PENDING", "the job to be requeued")
    # Or it waits two minutes. Not at once: Slurm revokes a launch in the second of the requeue.
    slurm.run("scontrol", "update", f"JobId={job}", "StartTime=now+2")
    wait_until(lambda: slurm.show("job", job, "JobState") == "COMPLETED", "the job to end")
    assert (counts[:] == 6).all()
    assert slurm.output(job).count("starts at 0") == 4
    assert f"Job {job} of root: python" in slurm.output(job)

    stand_ins.up()
    wait_until(lambda: slurm.show("node", machine, "State") == "IDLE", "the machine to resume")
    assert stand_ins.counters("state") == ["up"] * MACHINES
    pool.delete("counts")
    (slurm.dir / "go-on").unlink()


def test_a_drain_keeps_the_operators_words_waits_for_nothing_and_is_undone(stand_ins, slurm):
    array = stand_ins.connect(2).create("field", 16 * MIB, "u1")
    array[:] = noise(1, 16 * MIB)
    slurm.run("scontrol", "update", "NodeName=m2", "Comment=rack 7")
    # A drain cannot end while a transaction is open, however long that is.
    with array.update(np.s_[:1]):
        slurm.run("scontrol", "update", "NodeName=m2", "State=DRAIN", "Reason=bad fan")
        wait_until(lambda: "KEEP ON" in slurm.show("node", "m2", "Comment"), "the hook to report")
        assert stand_ins.counters("state")[2] == "draining"
    wait_until(lambda: "switched off" in slurm.show("node", "m2", "Comment"), "the drain to end")
    assert stand_ins.counters("state")[2] == "drained"
    assert slurm.show("node", "m2", "Reason").startswith("bad fan [")
    assert slurm.show("node", "m2", "Comment").startswith("rack 7 saltpan: node 2 is drained")
    slurm.run("scontrol", "update", "NodeName=m2", "State=RESUME")
    wait_until(lambda: slurm.show("node", "m2", "Comment") == "rack 7", "the hook to resume it")
    stand_ins.wait_for_health()
    assert np.array_equal(array[:], noise(1, 16 * MIB))


def test_a_resume_that_replaces_the_comment_ends_the_drain_too(stand_ins, slurm):
    slurm.run("scontrol", "update", "NodeName=m3", "State=DRAIN", "Reason=bad fan")
    wait_until(lambda: "switched off" in slurm.show("node", "m3", "Comment"), "the drain to end")
    slurm.run("scontrol", "update", "NodeName=m3", "State=RESUME", "Comment=new fan")
    wait_until(lambda: stand_ins.counters("state")[3] == "up", "the hook to resume it")
    assert slurm.show("node", "m3", "Comment") == "new fan"
    wait_until(lambda: not any((slurm.dir / "drains").iterdir()), "the hook to forget the drain")


@pytest.mark.parametrize("has_prolog", [True, False], ids=["prolog", "no prolog"])
def test_a_job_that_starts_as_its_machine_is_resumed_can_write(stand_ins, slurm, has_prolog):
    slurm.run("scontrol", "update", "NodeName=m1", "State=DRAIN", "Reason=bad fan")
    wait_until(lambda: "switched off" in slurm.show("node", "m1", "Comment"), "the drain to end")
    skips = [slurm.dir / f"skip-{it}" for it in ("check", "prolog_slurmd")[: 2 - has_prolog]]
    for each in skips:
        each.touch()
    slurm.run("scontrol", "update", "NodeName=m1", "State=RESUME")
    array = stand_ins.connect().create(f"resumed-{has_prolog}", 1)
    write = f"import saltpan; saltpan.connect().open('{array.name}')[:] = 1"
    options = ["--parsable", "--nodes=1", "--nodelist=m1", "--output=%j.out"]
    script = cluster.DEPLOY / "job.sbatch"
    job = slurm.run("sbatch", *options, script, sys.executable, "-c", write).strip()

    def has_ended() -> bool:
        return slurm.show("job", job, "JobState") in ("COMPLETED", "FAILED")

    if has_prolog:
        wait_until(has_ended, "the job to end")
    else:
        wait_until(lambda: slurm.show("job", job, "JobState") != "PENDING", "the job to start")
        time.sleep(3)
    for each in skips:
        each.unlink()
    wait_until(has_ended, "the job to end")
    assert [slurm.show("job", job, it) for it in ("JobState", "Restarts")] == ["COMPLETED", "0"]


def test_no_job_starts_beside_a_node_that_was_drained_by_hand(stand_ins, slurm):
    stand_ins.command("drain", 3)
    wait_until(lambda: "no writes" in slurm.show("node", "m3", "Reason"), "the machine's drain")
    stand_ins.command("drain", "--cancel", 3)
    wait_until(lambda: slurm.show("node", "m3", "State") == "IDLE", "the machine to resume")
