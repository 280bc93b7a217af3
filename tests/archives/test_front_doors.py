"""C, Fortran and the mount need no change for arrays that are in place or archived."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from archives.sources import field, write_steps
from saltpan.transfer import archive, import_files

NATIVE = Path(__file__).parents[1] / "native"


@pytest.fixture(params=["in place", "archived"])
def values(request, pool, folder):
    """Those of "d/temp"."""
    paths = write_steps(folder, values := field(shape=(8, 512, 512)), 3, complevel=1)
    import_files(pool, paths, "d", along="time", in_place=request.param == "in place")
    if request.param == "archived":
        archive(pool, "d", to="files")
    assert pool.open("d/temp").external_bytes == values.nbytes
    return values


@pytest.mark.parametrize(
    "command",
    ["cc {}/outside.c $(saltpan flags)", "gfortran $(saltpan flags --fortran) {}/outside.f90"],
    ids=["c", "fortran"],
)
def test_a_compiled_program_reads_and_updates_them(stand_ins, pool, values, tmp_path, command):
    subprocess.run(command.format(NATIVE), shell=True, env=stand_ins.env, cwd=tmp_path, check=True)
    said = stand_ins.command("exec", "--node", 1, "--", tmp_path / "a.out").stdout
    assert int(said) == values.sum(dtype="f8")
    values[-1] += values[0]
    np.testing.assert_array_equal((array := pool.open("d/temp"))[:], values)
    assert 0 < array.external_bytes < values.nbytes


def test_the_mount_shows_them(stand_ins, values, tmp_path):
    code = """
import sys, numpy, xarray
dataset = xarray.open_dataset(sys.argv[1] + "/d.nc")
numpy.save(sys.argv[2], [dataset.temp.values, numpy.load(sys.argv[1] + "/d/temp.npy")])
"""
    mount, out = tmp_path / "mnt", tmp_path / "out.npy"
    stand_ins.command("mount", mount, "--", sys.executable, "-c", code, mount, out)
    np.testing.assert_array_equal(np.load(out), [values, values])
