"""A classic or mounted file keeps a `_FillValue` that the pool's other readers honour (PYX10)."""

import numpy as np
import pytest
import xarray as xr


@pytest.mark.parametrize("format", ["netcdf4", "classic"], ids=["control", "classic"])
def test_unsigned_gaps_stay_missing(stand_ins, pool, tmp_path, format):
    attrs = {"_Unsigned": "true", "_FillValue": np.int16(255)}
    pool.create("ice/cover", 2, "i1", attrs=attrs)[:] = [3, -1]
    stand_ins.command("export", "ice", file := tmp_path / "ice.nc", "--format", format)
    np.testing.assert_equal(xr.load_dataarray("ice", engine="saltpan", pool=pool).data, [3, np.nan])
    np.testing.assert_equal(xr.load_dataarray(file).data, [3, np.nan])
