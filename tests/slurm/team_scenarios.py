"""Teams under Slurm. Only tests/operations/test_slurm.py collects these."""

import os
import shlex
import signal

import pytest

import standins
from jobs.launching import python, report, wait_until_gone
from slurm import cluster
from standins import wait_until

MACHINES = 5
COUNTING = """
    counts = pool.create(sys.argv[1], team.size, "i8")
    for step in team.steps(4):
        with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
            y += team.allreduce(1)
        if step.number == 2:
            print("waits", team.rank, pool.node, os.getpid(), os.getppid())
            wait_for(sys.argv[1])
"""


@pytest.fixture(scope="module")
def stand_ins():
    with standins.running(MACHINES) as stand_ins:
        yield stand_ins


@pytest.fixture(scope="module")
def slurm(stand_ins):
    with cluster.running(stand_ins, MACHINES) as slurm:
        yield slurm


def submit(slurm, name, code=COUNTING):
    options = "--parsable", "--nodes=4", "--output=%j.out", *cluster.RESTARTABLE_TEAM
    return slurm.run("sbatch", *options, 4, *python(code), name).strip()


def waiting(slurm, job, attempt):
    """The node, pid and launcher of each rank, once all wait for that many times."""

    def lines():
        return [it.split()[1:] for it in slurm.output(job).splitlines() if it.startswith("waits")]

    wait_until(lambda: len(lines()) == 4 * attempt, "the ranks to wait")
    return sorted(tuple(map(int, line)) for line in lines()[-4:])


def test_the_tasks_of_srun_are_a_team(slurm):
    code = "print(team.allgather((team.rank, pool.node)))"
    options = "--nodelist=m1,m2", "--ntasks=4", "--distribution=cyclic"
    printed = slurm.run("srun", *options, "saltpan", "exec", "--", *python(code))
    assert printed == "[(0, 1), (1, 2), (2, 1), (3, 2)]\n" * 4


def test_a_job_outlives_its_first_launcher_and_another_machines_node(stand_ins, slurm):
    job = submit(slurm, "crashed")
    (_, _, first, launcher), (_, node, second, _), *_ = waiting(slurm, job, 1)
    os.kill(launcher, signal.SIGKILL)
    stand_ins.kill(node)
    assert len({node for _, node, *_ in waiting(slurm, job, 2)}) == 2
    wait_until_gone([first, second])
    (slurm.dir / "crashed").touch()
    wait_until(lambda: slurm.show("job", job, "JobState") == "COMPLETED", "the job to finish")
    stand_ins.up()
    assert stand_ins.connect().open("crashed")[:].tolist() == [16] * 4
    assert "committed 4 steps, with 1 restart." in slurm.output(job)


def test_a_team_leaves_a_machine_after_its_step_once_slurm_says_drain(stand_ins, slurm):
    code = """
        counts, is_first = pool.create(sys.argv[1], team.size, "i8"), True
        team.transient("is_first")
        for step in team.steps(10**6):
            with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += 1
            if is_first:
                print("waits", team.rank, pool.node, os.getpid(), os.getppid())
            is_first = False
            print("made a step")
            time.sleep(0.2)
            if Path(sys.argv[1]).exists():
                step.finish()
    """
    job = submit(slurm, "drained", code)
    node = waiting(slurm, job, 1)[0][1]
    machine = f"m{node}"
    slurm.run("scontrol", "update", f"NodeName={machine}", "State=DRAIN", "Reason=bad fan")
    assert node not in {node for _, node, *_ in waiting(slurm, job, 2)}
    (slurm.dir / "drained").touch()
    wait_until(lambda: slurm.show("job", job, "JobState") == "COMPLETED", "the job to finish")
    told = report(stand_ins, job)
    assert [it["why"] for it in told["latest_restarts"]] == [f"node {node} was drained"]
    assert slurm.output(job).count("made a step\n") == 4 * told["steps"]
    wait_until(lambda: "switched off" in slurm.show("node", machine, "Comment"), "the drain to end")
    slurm.run("scontrol", "update", f"NodeName={machine}", "State=RESUME")
    wait_until(lambda: stand_ins.counters("state")[node] == "up", "the hook to resume it")
    assert stand_ins.connect().open("drained")[:].tolist() == [told["steps"]] * 4


def test_a_requeued_job_carries_on(stand_ins, slurm):
    job = submit(slurm, "requeued")
    waiting(slurm, job, 1)
    slurm.run("scontrol", "requeue", job)
    wait_until(lambda: slurm.show("job", job, "JobState") == "PENDING", "the job to be requeued")
    # Slurm revokes a launch in the second of the requeue.
    slurm.run("scontrol", "update", f"JobId={job}", "StartTime=now+2")
    waiting(slurm, job, 2)
    (slurm.dir / "requeued").touch()
    wait_until(lambda: slurm.show("job", job, "JobState") == "COMPLETED", "the job to finish")
    assert stand_ins.connect().open("requeued")[:].tolist() == [16] * 4


def test_a_job_without_the_flag_is_not_requeued(slurm):
    options = "--parsable", "--nodes=4", "--output=%j.out", cluster.DEPLOY / "team.sbatch"
    job = slurm.run("sbatch", *options, 4, *python(COUNTING), "plain").strip()
    waiting(slurm, job, 1)
    assert slurm.show("job", job, "Requeue") == "0"
    (slurm.dir / "plain").touch()
    wait_until(lambda: slurm.show("job", job, "JobState") == "COMPLETED", "the job to finish")


def ending(slurm, job):
    open_states = "PENDING", "CONFIGURING", "RUNNING", "COMPLETING"
    wait_until(lambda: slurm.show("job", job, "JobState") not in open_states, "the job to end")
    return slurm.show("job", job, "JobState")


# What `sbatch` passes on from rank 1 of 3, by what has started that.
OF_A_RANK = {
    "srun": "SLURM_STEP_ID=0,SLURM_STEP_NUM_TASKS=3,SLURM_NTASKS=1,SLURM_PROCID=1",
    "open_mpi": "OMPI_COMM_WORLD_RANK=1,OMPI_COMM_WORLD_SIZE=3,PMIX_NAMESPACE=7",
    "mpich": "PMI_RANK=1,PMI_SIZE=3,PMI_FD=6,PMI_JOBID=1.0",
}


@pytest.mark.parametrize("parent", OF_A_RANK)
def test_a_job_that_a_rank_submits_has_its_own_teams(slurm, parent):
    """EXT9 and EXT11."""
    code = "print('is', team.rank, team.size, len(set(team.allgather(pool.node))))"
    program = shlex.join(python(code))
    (slurm.dir / "teams.sh").write_text(
        f"#!/bin/sh -e\nsaltpan exec -- {program}\n"
        f"srun --ntasks=2 --ntasks-per-node=1 saltpan exec -- {program}\n"
        f"sh {cluster.DEPLOY}/team.sbatch 4 {program}\n"
    )
    options = "--parsable", "--nodes=2", "--output=%j.out", f"--export=ALL,{OF_A_RANK[parent]}"
    job = slurm.run("sbatch", *options, "teams.sh").strip()
    assert ending(slurm, job) == "COMPLETED"
    said = sorted(it[3:] for it in slurm.output(job).splitlines() if it.startswith("is "))
    assert said == ["0 1 1", "0 2 2", "0 4 2", "1 2 2", "1 4 2", "2 4 2", "3 4 2"]


def test_a_second_team_that_is_refused_fails_its_script(slurm):
    """EXT3."""
    team = f"sh {cluster.DEPLOY}/team.sbatch 2 echo"
    options = "--parsable", "--nodes=2", "--output=%j.out"
    job = slurm.run("sbatch", *options, f"--wrap={team} first && {team} second").strip()
    assert ending(slurm, job) == "FAILED"
    assert slurm.output(job).count("first\n") == 2
