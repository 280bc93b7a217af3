"""What xarray makes of the Zarr stores that `archive` and `export` write (SRV2)."""

import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import archive, export_dataset, import_dataset

pytestmark = pytest.mark.filterwarnings(
    "ignore:.*(specification|Consolidated metadata)", "ignore::xarray.SerializationWarning"
)

MARKED = {
    "signed": ("u1", [255, 200], {"_Unsigned": "false", "_FillValue": np.uint8(255)}),
    "unsigned": ("i2", [-1, -2], {"_Unsigned": "true", "_FillValue": np.uint16(65535)}),
    "complex": ("c8", [1j, 2], {"missing_value": np.complex64(1j)}),
    "text": ("U2", ["NA", "ab"], {"_FillValue": "NA"}),
}


def opened(pool, name):
    return xr.open_dataset(name, engine="saltpan", pool=pool).load()


def stored(pool, how, folder, dtype, values, attrs):
    pool.create("d/v", 2, dtype, dims=["x"], attrs=attrs)[:] = values
    if how == "archive":
        return archive(pool, "d", to="files").url
    export_dataset(pool, "d", folder / "d.zarr")
    return folder / "d.zarr"


@pytest.mark.parametrize("how", ["archive", "export"])
@pytest.mark.parametrize("case", MARKED)
def test_a_store_masks_what_the_pool_does(pool, folder, how, case):
    store = stored(pool, how, folder, *MARKED[case])
    assert opened(pool, "d").v.isnull().to_numpy().tolist() == [True, False]
    xr.testing.assert_equal(xr.open_zarr(store).load(), opened(pool, "d"))
    import_dataset(pool, store, "back")
    xr.testing.assert_equal(opened(pool, "back"), opened(pool, "d"))


def test_an_export_masks_one_byte_string_and_refuses_two(pool, folder):
    store = stored(pool, "export", folder, "S2", [b"NA", b"ab"], {"missing_value": b"NA"})
    xr.testing.assert_equal(xr.open_zarr(store).load(), opened(pool, "d"))
    pool.open("d/v").attrs["_FillValue"] = b"ab"
    with pytest.raises(ValueError, match="only one missing value of the type of 'v'"):
        export_dataset(pool, "d", folder / "again.zarr")


@pytest.mark.parametrize("how", ["archive", "export"])
def test_a_store_keeps_a_packing_as_xarrays_own_does_and_an_import_has_its_types(pool, folder, how):
    packing = {"scale_factor": np.float32(0.0013), "add_offset": np.float32(273.15)}
    store = stored(pool, how, folder, "i2", [1, 30001], packing)
    xr.Dataset({"v": ("x", np.array([1, 30001], "i2"), packing)}).to_zarr(folder / "own.zarr")
    xr.testing.assert_identical(xr.open_zarr(store).v, xr.open_zarr(folder / "own.zarr").v)
    import_dataset(pool, store, "back")
    assert opened(pool, "back").v.to_numpy().tobytes() == opened(pool, "d").v.to_numpy().tobytes()


@pytest.mark.open_bug("K126", cases=["scale", "archive-bytes"])
@pytest.mark.parametrize("case", ["scale", "bytes"])
@pytest.mark.parametrize("how", ["archive", "export"])
def test_xarray_gives_the_pools_values_for_a_store(pool, folder, how, case):
    packing = {"scale_factor": np.float32(0.0013), "add_offset": np.float32(273.15)}
    cases = {
        "scale": ("i2", [1, 30001], packing),
        "bytes": ("S2", [b"NA", b"ab"], {"missing_value": b"NA"}),
    }
    store = stored(pool, how, folder, *cases[case])
    xr.testing.assert_equal(xr.open_zarr(store).load(), opened(pool, "d"))


def test_an_integer_scale_may_have_a_fill_value(pool):
    """FLT11."""
    attrs = {"scale_factor": np.int16(10), "_FillValue": np.int16(-1)}
    pool.create("d/v", 2, "i2", dims=["x"], attrs=attrs)[:] = [30000, -1]
    values = xr.load_dataset("d", engine="saltpan", pool=pool).v.values
    np.testing.assert_array_equal(values, [300000, np.nan])


def test_times_with_a_scale_and_no_offset_are_not_rounded(pool):
    """FLT12."""
    attrs = {"scale_factor": np.float32(1), "units": "seconds since 1970-01-01"}
    pool.create("d/t", 3, "i4", dims=["x"], attrs=attrs)[:] = 1_700_000_001 + np.arange(3)
    times = xr.load_dataset("d", engine="saltpan", pool=pool).t.values
    assert times.astype("M8[s]").astype(int).tolist() == [*range(1_700_000_001, 1_700_000_004)]
