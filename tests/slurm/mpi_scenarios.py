"""`saltpan run --mpi` under Slurm. Only tests/operations/test_slurm.py collects these."""

import os
import signal
import subprocess

import pytest

import standins
from mpi_jobs import DEBIAN_MPICH, OPEN_MPI, worlds
from slurm import cluster
from standins import wait_until

MACHINES = 6
# All the machines have one host name, by which MPI would name their shared memory.
SETTINGS = worlds.AS_ROOT | {"OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"}
SETTINGS |= {"OMPI_MCA_pml": "ob1", "OMPI_MCA_oob_tcp_if_include": "lo"}
SETTINGS |= {"OMPI_MCA_hwloc_base_binding_policy": "none", "MPIR_CVAR_NOLOCAL": "1"}


def kill_machine(stand_ins, slurm, node: int) -> None:
    """Its node, and all that Slurm has started there, with no time to say anything."""
    found, marks = [], {f"SLURMD_NODENAME=m{node}", f"SLURM_SUBMIT_DIR={slurm.dir}"}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        shown = subprocess.run(["cat", f"/proc/{pid}/environ"], capture_output=True, check=False)
        found += [int(pid)] * marks.issubset(os.fsdecode(shown.stdout).split("\0"))
    subprocess.run(["kill", f"-{signal.SIGKILL:d}", *map(str, found)], check=False)
    stand_ins.kill(node)


@pytest.mark.parametrize(
    ("library", "launcher"),
    [
        (DEBIAN_MPICH, "srun --mpi=pmi2"),
        (OPEN_MPI, "srun --mpi=pmix"),
        (DEBIAN_MPICH, "mpiexec.mpich"),
        (OPEN_MPI, "mpiexec.openmpi"),
    ],
    ids=["mpich-srun", "openmpi-srun", "mpich-mpiexec", "openmpi-mpiexec"],
)
def test_a_model_outlives_a_drain_and_two_dead_machines_to_the_bit(library, launcher):
    with standins.running(MACHINES) as stand_ins, cluster.running(stand_ins, MACHINES) as slurm:
        slurm.env |= SETTINGS | {"SALTPAN_MPI": "1", "SALTPAN_MPIEXEC": launcher}
        model = worlds.build(library, slurm.dir)
        options = "--parsable", f"--nodes={MACHINES}", "--output=%j.out", *cluster.RESTARTABLE_TEAM
        job = slurm.run("sbatch", *options, worlds.RANKS, *model).strip()

        def hold_at(day: int) -> None:
            worlds.let_pass(slurm.dir, day - 1)

            def has_come() -> bool:
                assert slurm.show("job", job, "JobState") != "FAILED"
                return f"day {day}\n" in slurm.output(job)

            wait_until(has_come, f"day {day}", 180)

        hold_at(2)
        slurm.run("scontrol", "update", "NodeName=m0", "State=DRAIN", "Reason=bad fan")
        worlds.await_drain(stand_ins, job, slurm.dir, 0)
        # The first has rank 0, and so the MPI launcher.
        for node, day in (1, worlds.DAYS - 3), (3, worlds.DAYS - 1):
            hold_at(day)
            kill_machine(stand_ins, slurm, node)
            worlds.await_loss(stand_ins, job, node)
        worlds.let_pass(slurm.dir, worlds.DAYS)
        wait_until(lambda: slurm.show("job", job, "JobState") == "COMPLETED", "the job to finish")
        worlds.assert_is_right(stand_ins.connect(2))
