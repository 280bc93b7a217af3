"""A call of the Fortran module keeps nothing from the one before it, however it was compiled."""

import subprocess

import pytest

from standins import COMMAND

_PROGRAM = """
use saltpan
type(saltpan_pool) :: pool
type(saltpan_array) :: a
type(saltpan_txn) :: first, txn
integer(4), pointer :: x(:)
call saltpan_connect(pool)
call saltpan_create(pool, "a", "i4", [1_8], a)
call saltpan_assign(pool, saltpan_write(a), [1], 4_8)
call saltpan_begin(pool, [saltpan_read(a)], first)
call saltpan_begin(pool, [saltpan_read(a)], txn, version=saltpan_version(first))
call saltpan_end(txn)
call saltpan_assign(pool, saltpan_write(a), [2], 4_8)
call saltpan_begin(pool, [saltpan_read(a)], txn)
call saltpan_view(txn, 1, x)
print *, x
end
"""


@pytest.mark.parametrize("flag", ["-fno-automatic", "-O2"], ids=["static", "control"])
def test_a_plain_begin_sees_the_newest_version(stand_ins, public_dir, flag):
    (public_dir / "job.f90").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", flag, *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)
    assert int(stand_ins.command("exec", "--node", 0, "--", public_dir / "job").stdout) == 2
