"""C and Fortran read the attributes of an imported file as plain JSON."""

import subprocess

import netCDF4
import pytest

from standins import COMMAND

_PROGRAM = """
use saltpan
type(saltpan_pool) :: pool
character(200) :: json, units
real(8) :: scale_factor
call saltpan_connect(pool)
call saltpan_get_attr(pool, "ocean/temp", "{key}", json)
read (json, *) {key}
print *, {key}
end
"""


@pytest.mark.open_bug("CNX6")
@pytest.mark.parametrize(
    ("key", "value"),
    [("scale_factor", 0.01), ("units", "°C"), ("units", "degC")],
    ids=["number", "text", "control"],
)
def test_fortran_reads_an_imported_attribute(stand_ins, public_dir, key, value):
    with netCDF4.Dataset(public_dir / "ocean.nc", "w") as file:
        file.createDimension("x", 3)
        file.createVariable("temp", "i2", ("x",)).setncattr(key, value)
    stand_ins.command("import", public_dir / "ocean.nc", "ocean")
    (public_dir / "job.f90").write_text(_PROGRAM.format(key=key))
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)
    printed = stand_ins.command("exec", "--node", 0, "--", public_dir / "job").stdout
    assert type(value)(printed.strip()) == value
