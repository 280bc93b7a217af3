"""`write_dataset` takes a `DataArray`."""

import pytest
import xarray as xr

from saltpan.xarray import write_dataset

TEMP = xr.DataArray([1.0, 2.0], {"time": [0, 1]}, name="temp", attrs={"units": "K"})


def test_it_is_written_and_appended_with_its_coordinates(pool):
    write_dataset(TEMP[:1], "ocean", pool=pool)
    write_dataset(TEMP[1:], "ocean", pool=pool, append_dim="time")
    xr.testing.assert_identical(xr.open_dataarray("ocean", engine="saltpan", pool=pool), TEMP)


@pytest.mark.parametrize("name", [None, "time"])
def test_one_without_a_name_of_its_own_is_refused(pool, name):
    with pytest.raises(ValueError, match="name"):
        write_dataset(TEMP.rename(name), "ocean", pool=pool)
    assert pool.list() == []
