"""Types and attributes as other libraries give them."""

import ml_dtypes
import numpy as np
import pytest
import xarray as xr


@pytest.mark.parametrize(
    "dtype",
    [
        ml_dtypes.bfloat16,
        ml_dtypes.float8_e5m2,
        [("weight", ml_dtypes.bfloat16)],
        ("i4", [("low", "i2"), ("high", "i2")]),
    ],
    ids=["bfloat16", "float8", "field", "fields over a number"],
)
def test_a_type_that_would_be_read_back_as_another_is_refused(pool, dtype):
    """CNN1."""
    with pytest.raises(TypeError, match="read back as"):
        pool.create("a", 3, np.dtype(dtype))
    assert pool.list() == []


def test_attributes_as_h5py_gives_them_decode_a_variable(pool):
    """CNN2."""
    packing = {"_Unsigned": np.bytes_(b"true"), "scale_factor": np.array([0.5], "f4")}
    pool.create("d/v", 2, "i1", dims=["time"], attrs=packing)[:] = [1, -56]
    units = {"units": np.bytes_(b"days since 2000-01-01"), "calendar": np.bytes_(b"standard")}
    pool.create("d/time", 2, "i4", dims=["time"], attrs=units)[:] = [0, 1]
    dataset = xr.open_dataset("d", engine="saltpan", pool=pool)
    assert (dataset.v.dtype, dataset.v.values.tolist()) == (np.float32, [0.5, 100])
    assert dataset.time.values[1] == np.datetime64("2000-01-02")
