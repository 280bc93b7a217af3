"""`--overlap` replaces no coordinate of values that stay (PYX13)."""

import pytest
import xarray as xr


def track(names, lon):
    time = ("time", [0.0, 1.0], {"units": "days since 2000-01-01"})
    return xr.Dataset(dict.fromkeys(names, ("time", lon)), {"time": time, "lon": ("time", lon)})


@pytest.mark.parametrize("names", [["temp", "salt"], ["temp"]], ids=["control", "one-variable"])
def test_values_that_stay_keep_their_positions(stand_ins, pool, tmp_path, names):
    track(["temp", "salt"], [1.0, 2.0]).to_netcdf(first := tmp_path / "first.nc")
    track(names, [50.0, 60.0]).to_netcdf(again := tmp_path / "again.nc")
    stand_ins.command("import", first, "ship")
    flags = "--along", "time", "--append", "--overlap", "last"
    stand_ins.command("import", again, "ship", *flags, check=False)
    assert pool.open("ship/salt")[:].tolist() == pool.open("ship/lon")[:].tolist()
