"""Outside a mesh, `location` is free text, and may differ between joined files (PYX18)."""

import pytest
import xarray as xr


@pytest.mark.parametrize("key", ["site", "location"], ids=["control", "location"])
def test_stations_are_joined(stand_ins, tmp_path, key):
    files = [tmp_path / "Bergen.nc", tmp_path / "Oslo.nc"]
    for number, file in enumerate(files):
        xr.Dataset({"temp": ("time", [1.0], {key: file.stem})}, {"station": number}).to_netcdf(file)
    done = stand_ins.command("import", *files, "land", "--along", "station", check=False)
    assert done.returncode == 0, done.stderr
