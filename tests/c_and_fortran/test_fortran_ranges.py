"""A Fortran range declares no more than was asked for."""

import subprocess

import numpy as np
import pytest

from standins import COMMAND

_PROGRAM = """
program narrow
  use saltpan
  use iso_fortran_env
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: a
  type(saltpan_range) :: r
  type(saltpan_txn) :: txn
  real(real64), pointer :: x(:, :)
  call saltpan_connect(pool)
  call saltpan_open(pool, "a", a)
  r = saltpan_write(a, 3_int64, 8_int64)
  {cuts}
  call saltpan_begin(pool, [r], txn)
  call saltpan_view(txn, 1, x)
  x = 1
  call saltpan_end(txn)
end program
"""
_CASES = {
    "step": (["2, step=2_8"], np.s_[2:8:2]),
    "first": (["2, first=5_8"], np.s_[4:8]),
    "wider": (["2, 0_8, 20_8, 4_8"], np.s_[3:8:4]),
    "step then first": (["2, step=2_8", "2, first=4_8"], np.s_[4:8:2]),
    "twice": (["1, first=2_8", "1, last=3_8"], np.s_[2:8, 1:3]),
    "outside": (["2, first=10_8"], np.s_[0:0]),
    "two steps": (["2, step=2_8", "2, step=3_8"], None),
    "no step": (["1, last=0_8, step=0_8"], None),
    "control": (["1, step=2_8"], np.s_[2:8, ::2]),
}


@pytest.mark.parametrize(("cuts", "written"), _CASES.values(), ids=_CASES)
def test_a_narrowed_range_never_grows(stand_ins, pool, public_dir, cuts, written):
    array = pool.create("a", (12, 4), "f8")
    array[:] = expected = np.full((12, 4), 7.0)
    cuts = "; ".join(f"r = saltpan_narrow(r, {cut})" for cut in cuts)
    (public_dir / "narrow.f90").write_text(_PROGRAM.format(cuts=cuts))
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", *flags, "narrow.f90", "-o", "narrow"], cwd=public_dir, check=True)
    status = subprocess.run([public_dir / "narrow"], env=stand_ins.env).returncode
    if written:
        expected[written] = 1
    assert (status != 0, array[:].tolist()) == (written is None, expected.tolist())
