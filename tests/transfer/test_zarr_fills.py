"""A Zarr 2 store's gaps stay gaps, whatever the type of its `_FillValue` attribute."""

import numpy as np
import pytest
import xarray as xr
import zarr


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("dtype", "fill", "attr", "gap"),
    [("i2", 0, np.nan, 0), ("u1", 0, -999, 0), ("f4", -1, 1e20, 1e20), ("f8", -1, 1e20, 1e20)],
    ids=["nan", "negative", "float32", "control"],
)
def test_gaps_stay_gaps(stand_ins, pool, tmp_path, dtype, fill, attr, gap):
    group = zarr.open_group(path := tmp_path / "a.zarr", mode="w", zarr_format=2)
    array = group.create_array("v", shape=(2,), dtype=dtype, fill_value=fill)
    array[:] = [1, gap]
    array.attrs.update(_ARRAY_DIMENSIONS=["x"], _FillValue=attr)
    if gap == fill:
        assert xr.open_zarr(path).v.isnull().values.tolist() == [False, True]
    stand_ins.command("import", path, "d")
    found = xr.open_dataset("d", engine="saltpan", pool=pool)
    assert found.v.isnull().values.tolist() == [False, True]
