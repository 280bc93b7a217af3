"""Steps are told apart by their labels as `--lossy` stores them (PYX14)."""

import numpy as np
import pytest
import xarray as xr


def save(path, count, unit, dtype="f4"):
    time = ("time", np.array([count], dtype), {"units": f"{unit} since 2000-01-01"})
    xr.Dataset({"rain": ("time", [float(count)])}, {"time": time}).to_netcdf(path)
    return path


@pytest.mark.parametrize("hour", [6, 5], ids=["control", "rounded"])
def test_a_repeated_append_adds_nothing(stand_ins, pool, tmp_path, hour):
    stand_ins.command("import", save(tmp_path / "0.nc", 0, "days"), "gauge")
    file = save(tmp_path / "1.nc", hour, "hours")
    flags = "--along", "time", "--append", "--overlap", "first", "--lossy", "time"
    for _ in range(3):
        print(stand_ins.command("import", file, "gauge", *flags).stderr)
    assert pool.open("gauge/rain")[:].tolist() == [0, hour]


def test_a_new_step_is_not_dropped_because_its_time_rounds_to_a_stored_one(
    stand_ins, pool, tmp_path
):
    stand_ins.command("import", save(tmp_path / "0.nc", 2**20, "days"), "gauge")
    file = save(tmp_path / "1.nc", 24 * 2**20 + 1, "hours", "f8")
    flags = "--along", "time", "--append", "--overlap", "first", "--lossy", "time"
    assert (
        "`--recode time`" in stand_ins.command("import", file, "gauge", *flags, check=False).stderr
    )
