"""Without `saltpan exec`, Fortran reads a whole record into a view, or fails."""

import subprocess

import numpy as np
import pytest

from standins import COMMAND

_PROGRAM = """
use saltpan
type(saltpan_pool) :: pool
type(saltpan_array) :: a
type(saltpan_txn) :: txn
real(8), pointer :: x(:)
call saltpan_connect(pool)
call saltpan_create(pool, "a", "f8", [4000000_8], a)
call saltpan_begin(pool, [saltpan_write(a)], txn)
call saltpan_view(txn, 1, x)
call load(x, size(x))
call saltpan_end(txn)
contains
  subroutine load(field, n)
    real(8) :: field(n)
    field(1) = 0
    open (10, file="field.bin", access="direct", recl=8*n, action="read")
    read (10, rec=1) field
  end subroutine
end
"""


@pytest.mark.parametrize("launcher", [[], [COMMAND, "exec", "--"]], ids=["plain", "control"])
def test_a_record_is_read_whole_or_fails(stand_ins, pool, public_dir, unprivileged, launcher):
    np.ones(4_000_000).tofile(public_dir / "field.bin")
    (public_dir / "job.f90").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)
    become = ["setpriv", f"--reuid={unprivileged}", f"--regid={unprivileged}", "--clear-groups"]
    become += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    command = [*(become if unprivileged else []), "env", *launcher, "./job"]
    job = subprocess.run(command, cwd=public_dir, env=stand_ins.env, capture_output=True, text=True)
    if launcher or "Bad address" not in job.stderr:
        job.check_returncode()
        assert np.count_nonzero(pool.open("a")[:] != 1) == 0
