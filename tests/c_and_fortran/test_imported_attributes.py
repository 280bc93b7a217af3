"""C and Fortran read the attributes of an imported file as plain JSON."""

import subprocess

import netCDF4
import numpy as np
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


_COPIER = r"""
#include <assert.h>
#include <saltpan.h>
#include <stdio.h>
int main(int count, char **keys) {
    saltpan_pool *pool;
    char json[200];
    assert(!saltpan_connect(&pool));
    while (*++keys) {
        assert(!saltpan_get_attr(pool, "a", *keys, json, sizeof json, NULL));
        assert(!saltpan_set_attr(pool, "b", *keys, json));
        puts(json);
    }
}
"""


def test_c_gets_plain_values_and_can_set_them_again(stand_ins, pool, public_dir):
    expected = {
        "-7": np.int16(-7),
        "18446744073709551615": np.uint64(2**64 - 1),
        "0.009999999776482582": np.float32(0.01),
        "NaN": np.float32("nan"),
        "[0.5, -Infinity]": np.array([0.5, -np.inf], ">f4"),
        "[3]": np.array([3], "i1"),
        "[1, 2, Infinity]": [1, np.int8(2), np.inf],
        '["é", "a, NaN, \\"b"]': ["é", 'a, NaN, "b'],
        '"°C"': np.str_("°C"),
        '{"b": 1, "a": 100000000000000000000001}': {"b": 1, "a": 10**23 + 1},
    }
    attrs = {f"key{nth}": value for nth, value in enumerate(expected.values())}
    pool.create("a", 1, "u1", attrs=attrs)
    pool.create("b", 1, "u1")
    (public_dir / "job.c").write_text(_COPIER)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["cc", "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    printed = stand_ins.command("exec", "--node", 0, "--", public_dir / "job", *attrs).stdout
    assert printed.splitlines() == list(expected)
    np.testing.assert_equal(dict(pool.open("b").attrs), attrs)
