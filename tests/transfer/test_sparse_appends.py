"""The search for a repeat does not read a sparse series once for each of its steps."""

import numpy as np
import pytest
import xarray as xr


@pytest.mark.parametrize("value", [0, 2], ids=["empty", "control"])
def test_an_append_does_not_read_a_series_for_each_step(start_pool, tmp_path, value):
    stand_ins, steps = start_pool(3), 200
    for name, data in {"old": np.eye(steps), "new": np.full((1, steps), float(value))}.items():
        xr.Dataset({"v": (("time", "x"), data)}).to_netcdf(tmp_path / f"{name}.nc")
    stand_ins.command("import", tmp_path / "old.nc", "d", "--along=time")
    before = stand_ins.total("begins")
    stand_ins.command("import", tmp_path / "new.nc", "d", "--along=time", "--append")
    assert stand_ins.total("begins") - before < steps
