"""Days that only their names tell apart are all kept, or the join is refused."""

import pytest
import xarray as xr


@pytest.mark.parametrize("append", [False, True], ids=["join", "append"])
@pytest.mark.parametrize("units", ["days since 2000-01-01", "days"], ids=["dated", "control"])
def test_days_with_different_names_are_kept_or_refused(stand_ins, pool, tmp_path, units, append):
    def load(day, *flags):
        how = "--along=time", "--along=x", r"--from-name=time=day(\d)_", "--overlap=last"
        files = tmp_path / f"day{day}_*.nc"
        return stand_ins.command("import", files, "d", *how, *flags, check=False).returncode

    for day in (1, 2):
        for tile in (0, 1):
            labels = {"time": ("time", [0.0], {"units": units}), "x": [tile, tile + 1]}
            data = xr.Dataset({"v": (("time", "x"), [[day, day + 0.5]])}, labels)
            data.to_netcdf(tmp_path / f"day{day}_{tile}.nc")
    flags = "--append", *["--allow-repeats", "--start=1"] * (units == "days")
    is_refused = (load(1) or load(2, *flags)) if append else load("?", *flags[1:2])
    if not is_refused or units == "days":
        assert pool.open("d/v")[:, 0].tolist() == [1, 2]
