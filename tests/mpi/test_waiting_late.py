"""A receive whose transaction has failed can still be completed, and changes no other memory."""

import sys

import pytest

from mpi_jobs import MPICH

_PROGRAM = """
import sys
import numpy as np, saltpan
from mpi4py import MPI
world, pool = MPI.COMM_WORLD, saltpan.connect()
for length, is_kept in [(1 << 17, True), (1 << 18, False), (100, True), (101, False)]:
    array = pool.create(f"a{length}", length, "f8")
    try:
        with array.write() as x:
            request = world.Irecv(MPI.buffer.fromaddress(x.ctypes.data, x.nbytes), 0)
            if sys.argv[1] == "control":
                world.Send(np.ones(length).view("u1"), 0)
                request.Wait()
            if sys.argv[1] != "refused":
                raise ArithmeticError
        sys.exit("committed")
    except (saltpan.Refused, ArithmeticError):
        pass
    if not is_kept:
        del x  # The next view may get its addresses.
    with array.write() as again:
        if request:
            world.Send(np.ones(length).view("u1"), 0)
        request.Wait()
    assert not array[:].any()
print("alive")
"""


@pytest.mark.parametrize("case", ["refused", "aborted", "control"])
def test_a_late_wait_returns(stand_ins, public_dir, case):
    job = MPICH.run(stand_ins, public_dir, sys.executable, "-c", _PROGRAM, case, ranks=1)
    assert "alive" in job.stdout.splitlines(), job.stdout
