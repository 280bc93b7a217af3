"""Slurm as sites set it up and use it. Only tests/operations/test_slurm.py collects these."""

import contextlib
import shlex
import time

import pytest

import standins
from jobs.launching import python
from mpi_jobs import DEBIAN_MPICH, worlds
from slurm import cluster
from slurm.mpi_scenarios import SETTINGS
from standins import COMMAND, wait_until

WAITING = """
    signal.signal(signal.SIGUSR1, lambda *_: None)
    for step in team.steps(2):
        print("waits", flush=True)
        wait_for("go")
"""


@contextlib.contextmanager
def site(machines, settings=""):
    with standins.running(7) as pool, cluster.running(pool, machines, settings) as slurm:
        yield pool, slurm


def submit(slurm, machines, *program):
    options = "--parsable", f"--nodes={machines}", "--output=%j.out"
    return slurm.run("sbatch", *options, *program).strip()


def ending(slurm, job):
    """Its last state, or REQUEUED."""

    def state():
        is_requeued = slurm.show("job", job, "Restarts") != "0"
        return "REQUEUED" if is_requeued else slurm.show("job", job, "JobState")

    wait_until(lambda: state() in ("COMPLETED", "FAILED", "REQUEUED"), "the job to end", 120)
    return state()


def run_model(machines, settings=""):
    with site(machines, settings) as (_, slurm):
        slurm.env |= SETTINGS | {"SALTPAN_MPI": "1", "SALTPAN_MPIEXEC": "srun --mpi=pmi2"}
        model = worlds.build(DEBIAN_MPICH, slurm.dir)
        worlds.let_pass(slurm.dir, worlds.DAYS)
        return ending(slurm, submit(slurm, machines, *cluster.RESTARTABLE_TEAM, 2, *model))


@pytest.mark.open_bug("EXT1")
def test_an_mpi_team_starts_where_memory_goes_by_the_cpu():
    assert run_model(2, "SelectTypeParameters=CR_Core_Memory\nDefMemPerCPU=1500\n") == "COMPLETED"


@pytest.mark.open_bug("EXT2")
@pytest.mark.parametrize("machines", [1, 2], ids=["one", "control"])
def test_srun_starts_an_mpi_team_on_any_number_of_machines(machines):
    assert run_model(machines) == "COMPLETED"


@pytest.mark.open_bug("EXT7")
def test_a_team_outlives_a_warning_signal_that_its_program_handles():
    with site(2) as (_, slurm):
        job = submit(slurm, 2, *cluster.RESTARTABLE_TEAM, 2, *python(WAITING))
        wait_until(lambda: slurm.output(job).count("waits") == 2, "the ranks to wait")
        slurm.run("scancel", "--signal=USR1", job)
        time.sleep(2)
        (slurm.dir / "go").touch()
        assert ending(slurm, job) == "COMPLETED"


@pytest.mark.open_bug("EXT10")
def test_the_tasks_of_a_heterogeneous_srun_are_a_team():
    with site(3) as (_, slurm):
        task = shlex.join(["saltpan", "exec", "--", *python("team.barrier()")])
        job = submit(slurm, 3, "--exclusive", "--wrap", f"srun -n1 {task} : -n2 {task}")
        assert ending(slurm, job) == "COMPLETED"


@pytest.mark.open_bug("EXT6")
def test_a_team_with_no_node_left_is_requeued_although_one_has_come_back():
    with site(2) as (stand_ins, slurm):
        # Through a link a program cannot tell that its node is a stand-in, and reaches no other.
        (links := slurm.dir / "run").mkdir()
        for name in ("node-0.sock", "node-1.sock"):
            (links / name).symlink_to(stand_ins.dir / "run" / name)
        wrapper = cluster.WRAPPER.format(pool=slurm.dir, command=COMMAND)
        (slurm.dir / "bin/saltpan").write_text(wrapper)
        del slurm.env["SALTPAN_RESTART_WAIT"]
        job = submit(slurm, 2, *cluster.RESTARTABLE_TEAM, 2, *python(WAITING))
        wait_until(lambda: slurm.output(job).count("waits") == 2, "the ranks to wait")
        stand_ins.kill(0)
        time.sleep(20)
        stand_ins.kill(1)
        wait_until(lambda: "has lost the pool" in slurm.output(job), "a launcher to give up", 90)
        stand_ins.up("--node", 0)
        assert ending(slurm, job) == "REQUEUED"
