"""The coordinate of the dimension of bounds is not itself taken for bounds."""

import pytest
import xarray as xr


@pytest.mark.parametrize("dim", ["bnds", "nv"], ids=["bnds", "control"])
def test_the_numbers_of_vertices_are_not_taken_for_bounds(stand_ins, pool, tmp_path, dim):
    for year in (2000, 2001):
        time = "time", [15.0], {"units": f"days since {year}-01-01", "bounds": "time_bnds"}
        data = {"v": ("time", [year]), "time_bnds": (("time", dim), [[0, 31.0]])}
        xr.Dataset(data, {dim: [1.0, 2], "time": time}).to_netcdf(tmp_path / f"{year}.nc")
    done = stand_ins.command("import", tmp_path / "*.nc", "d", "--along=time", check=False)
    assert done.returncode == 0, done.stderr
    assert pool.open("d/time_bnds")[:].tolist() == [[0, 31], [366, 397]]
