"""Fortran can send a section of a read view."""

import subprocess

import pytest

from mpi_jobs import DEBIAN_MPICH, OPEN_MPI
from standins import COMMAND

_PROGRAM = """
use saltpan
include "mpif.h"
type(saltpan_pool) :: pool
type(saltpan_array) :: a
type(saltpan_txn) :: txn
real(8), pointer :: x(:, :)
real(8) :: halo(1000)
call MPI_Init(ie)
call saltpan_connect(pool)
call saltpan_create(pool, "a", "f8", [1000_8, 1000_8], a, fill_value=7d0)
call saltpan_begin(pool, [saltpan_{intent}(a)], txn)
call saltpan_view(txn, 1, x)
call MPI_Sendrecv({section}, 1000, MPI_REAL8, 0, 0, halo, 1000, MPI_REAL8, 0, 0, &
                  MPI_COMM_WORLD, MPI_STATUS_IGNORE, ie)
if (all(halo == 7)) print *, "the halo is right"
call saltpan_end(txn)
call MPI_Finalize(ie)
end
"""


@pytest.mark.parametrize("library", [DEBIAN_MPICH, OPEN_MPI], ids=str)
@pytest.mark.parametrize(
    ("intent", "section"),
    [("read", "x(2, :)"), ("read", "(x(2, :))"), ("update", "x(2, :)")],
    ids=["read", "advised", "control"],
)
def test_a_column_is_sent_or_advice_is_given(stand_ins, public_dir, library, intent, section):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    (public_dir / "job.f90").write_text(_PROGRAM.format(intent=intent, section=section))
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run([library.fc, *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)
    printed = library.run(stand_ins, public_dir, public_dir / "job", ranks=1).stdout
    may_stop = (intent, section) == ("read", "x(2, :)")
    assert "the halo is right" in printed or (may_stop and "Pass a copy" in printed), printed
