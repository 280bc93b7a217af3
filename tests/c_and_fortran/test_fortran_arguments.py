"""Values that the compiler has not packed are never taken for their neighbours in memory."""

import subprocess

import pytest

from standins import COMMAND

_PROGRAM = """
use saltpan
type(saltpan_pool) :: pool
type(saltpan_array) :: a
type(saltpan_team) :: team
real(8) :: m(3, 4), all(4), n(5, 2) = 0
m = reshape([(i, i=1, 12)], [3, 4])
n(:4, 2) = m(2, :)
call saltpan_connect(pool)
call saltpan_team_join(pool, team)
call saltpan_create(pool, "a", "f8", [4_8], a)
associate (row => m(2, :))
  if ("{values}" == "all") call saltpan_allgather(team, row, all)
  call saltpan_assign(pool, saltpan_write(a), {values}, 32_8)
end associate
end
"""


@pytest.mark.parametrize(
    "values",
    ["row", "all", "m(2, :)", "n(:4, 2:2)"],
    ids=["assign", "team", "control", "one column"],
)
def test_an_associated_row_is_saved_or_refused(stand_ins, pool, public_dir, values):
    (public_dir / "job.f90").write_text(_PROGRAM.format(values=values))
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", "-O2", *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)
    job = stand_ins.command("exec", "--node", 0, "--", public_dir / "job", check=False)
    if not (values in ("row", "all") and job.returncode and "contiguous" in job.stderr):
        assert pool.open("a")[:].tolist() == [2, 5, 8, 11]


@pytest.mark.parametrize("lenient", ["-O2", "-fallow-argument-mismatch"])
def test_default_integers_of_eight_bytes_never_reach_the_library(tmp_path, lenient):
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    command = ["gfortran", "-fsyntax-only", "-fdefault-integer-8", lenient, *flags]
    build = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert build.returncode != 0
    assert "Type mismatch" in build.stderr
