"""`--overlap` replaces no ragged array's index for values that stay (LBL11)."""

import pytest
import xarray as xr


def observations(path, names, stations):
    variables = dict.fromkeys(names, ("time", stations))
    variables["index"] = "time", stations, {"instance_dimension": "station"}
    xr.Dataset(variables, {"time": [0, 1], "station": [5, 6]}).to_netcdf(path)
    return path


@pytest.mark.parametrize("stations", [[0, 1], [1, 0]], ids=["control", "others"])
def test_untouched_values_keep_their_stations(stand_ins, pool, tmp_path, stations):
    stand_ins.command("import", observations(tmp_path / "a.nc", "vw", [0, 1]), "d")
    flags = ["--append", "--along", "time", "--overlap", "last"]
    more = observations(tmp_path / "b.nc", "v", stations)
    stand_ins.command("import", more, "d", *flags, check=False)
    assert pool.open("d/index")[:].tolist() == pool.open("d/w")[:].tolist()
