"""A wait for a receive whose transaction has ended does not kill the rank in silence."""

import sys

import pytest

from mpi_jobs import MPICH

_PROGRAM = """
import sys
import numpy as np, saltpan
from mpi4py import MPI
world, array = MPI.COMM_WORLD, saltpan.connect().create("a", 1 << 17, "f8")
try:
    with array.write() as x:
        request = world.Irecv(x, 0)
        world.Send(np.ones(len(x)), 0)
        if sys.argv[1] == "control":
            request.Wait()
        if sys.argv[1] != "refused":
            raise ArithmeticError
except (saltpan.Refused, ArithmeticError):
    request.Wait()
print("alive")
"""


@pytest.mark.open_bug("CNX2")
@pytest.mark.parametrize("case", ["refused", "aborted", "control"])
def test_a_late_wait_returns_or_gives_advice(stand_ins, public_dir, case):
    job = MPICH.run(stand_ins, public_dir, sys.executable, "-c", _PROGRAM, case, ranks=1)
    assert "alive" in job.stdout or "saltpan: " in job.stdout, job.stdout
