"""Dates can be appended to a time that counts from the year 1, and names no calendar."""

import pytest
import xarray as xr

from saltpan.xarray import write_dataset


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("attrs", [{"calendar": "standard"}, {}], ids=["control", "none"])
def test_a_reanalysis_is_appended_to(stand_ins, pool, tmp_path, attrs):
    for step in (0, 1):
        time = ("time", [17522904.0 + 6 * step], {"units": "hours since 1-1-1 00:00:0.0"} | attrs)
        xr.Dataset({"air": ("time", [280.0])}, {"time": time}).to_netcdf(tmp_path / f"{step}.nc")
    stand_ins.command("import", tmp_path / "0.nc", "ncep")
    write_dataset(xr.load_dataset(tmp_path / "1.nc"), "ncep", append_dim="time", pool=pool)
    assert pool.open("ncep/time")[:].tolist() == [17522904, 17522910]
