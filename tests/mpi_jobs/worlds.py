"""The Fortran model of the examples, for the tests of `saltpan run --mpi`."""

import subprocess
import time
from pathlib import Path

import numpy as np

import saltpan
from jobs.launching import report
from mpi_jobs import Library
from standins import COMMAND, StandIns, wait_until

SOURCE = Path(__file__).parents[2] / "examples/halos_mpi.F90"
SIDE, DAYS, RANKS = 96, 64, 4
AS_ROOT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
# In the middle of the day, between two exchanges, rank 0 waits for a file that names the day. The
# others then spin in MPI.
HOLD = """
      if (rank == 0 .and. sweep == 5) then
        print "(a, i0)", "day ", day
        write (word, "(a, i0)") "pass-", day
        do while (access(trim(word), " ") /= 0)
          call execute_command_line("sleep 0.05")
        end do
      end if
      call exchange_halos()
"""


def build(library: Library, folder: Path) -> list[object]:
    """The command of a model that waits in each day until `let_pass` names it."""
    text = SOURCE.read_text().replace("      call exchange_halos()\n", HOLD)
    (folder / "held.F90").write_text(text)
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    command = [str(library.fc), "-DSALTPAN", *flags, "held.F90", "-o", "held"]
    subprocess.run(command, cwd=folder, check=True)
    return [folder / "held", SIDE, DAYS]


def let_pass(folder: Path, last_day: int) -> None:
    for day in range(1, last_day + 1):
        (folder / f"pass-{day}").touch()


def whys(stand_ins: StandIns, job: str) -> list[str]:
    return [it["why"] for it in report(stand_ins, job)["latest_restarts"]]


def await_drain(stand_ins: StandIns, job: str, folder: Path, drained: int) -> None:
    """A job leaves a node between two days, so they pass one by one until it has heard of that."""
    for day in range(2, DAYS - 4):
        let_pass(folder, day)
        if f"node {drained} was drained" in whys(stand_ins, job):
            return
        time.sleep(1)
    raise AssertionError("the job has not left the node")


def await_loss(stand_ins: StandIns, job: str, node: int) -> None:
    wait_until(lambda: f"node {node} was lost" in whys(stand_ins, job), "the restart", 120)


def assert_is_right(pool: saltpan.Pool) -> None:
    """The plate is to the bit what one process computes with no MPI."""
    t = np.zeros((SIDE + 2, SIDE))
    t[1:-1, 1:-1] = (7 * np.arange(1, SIDE + 1) % 11)[:, None]
    for _ in range(10 * DAYS):
        sums = t[1:-1, 1:-1] + t[1:-1, :-2] + t[1:-1, 2:] + t[:-2, 1:-1] + t[2:, 1:-1]
        t[1:-1, 1:-1] = 0.2 * sums
    assert pool.open("halos/plate")[:].tobytes() == t[1:-1].tobytes()
