"""Scattered reads of a mounted `.nc` file do not fetch the same bytes again and again."""

import netCDF4
import numpy as np
import pytest

from transfer.mounts import mounted


@pytest.mark.parametrize("steps", [100, 150, 300])
def test_point_series_do_not_fetch_the_file_once_each(start_pool, tmp_path, steps):
    """MNT3. The mount of a stand-in keeps 256 windows. The control is 100 steps."""
    stand_ins, values = start_pool(3), np.random.default_rng(0).random((steps, 256, 256), "f4")
    array = stand_ins.connect(0).create("bay/sst", values.shape, "f4", dims=("time", "y", "x"))
    array[:] = values
    with (
        mounted(stand_ins, tmp_path / "mount", node=1) as mount,
        netCDF4.Dataset(mount / "bay.nc") as file,
    ):
        for x in range(20):
            np.testing.assert_array_equal(file["sst"][:, 5, x], values[:, 5, x])
        assert stand_ins.counters("begins")[1] < 3 * steps
