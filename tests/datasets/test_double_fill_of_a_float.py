"""A float32 variable whose `_FillValue` is given as a double can be appended to."""

import numpy as np
import pytest
import xarray as xr

from saltpan.xarray import write_dataset


@pytest.mark.parametrize("fill", [np.float32(1e20), 1e20], ids=["control", "double"])
def test_a_step_can_follow_itself(pool, fill):
    step = xr.Dataset({"sst": ("time", np.ones(1, "f4"), {"_FillValue": fill})})
    write_dataset(step, "sea", pool=pool)
    write_dataset(step, "sea", pool=pool, append_dim="time")
    assert len(pool.open("sea/sst")) == 2
