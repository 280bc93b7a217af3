"""xarray decodes a served variable to the very values that it gives in the pool (SRV2)."""

import itertools

import numpy as np
import pytest
import xarray as xr
import zarr

from serving.servers import FORMATS, get, readers, served
from standins import noise

pytestmark = [
    pytest.mark.filterwarnings("ignore:.*specification"),
    pytest.mark.filterwarnings("ignore::xarray.SerializationWarning", "ignore::RuntimeWarning"),
]

SCALE, OFFSET = np.float32(0.0013), np.float32(273.15)
PACKINGS = [
    {"scale_factor": SCALE},
    {"scale_factor": SCALE, "add_offset": OFFSET},
    {"scale_factor": SCALE, "add_offset": 273.15},
    {"scale_factor": np.array([SCALE]), "add_offset": np.array([OFFSET])},
    {"add_offset": OFFSET},
    {"scale_factor": 0.0013},
    {},
]
NUMBERS = ["i1", "u1", "<i2", ">i2", ">u2", "<i4", "<u4", "<i8", ">u8", "f2", ">f4", "<f8"]
TEXTS = {
    "bytes": ("S3", {"missing_value": b"NA"}),
    "bytes_filled": ("S3", {"_FillValue": b""}),
    "bytes_twice": ("S3", {"_FillValue": b"NA", "missing_value": np.array([b"NA", b"never"])}),
    "bytes_by_text": ("S3", {"_FillValue": "NA"}),
    "encoded": ("S3", {"_Encoding": "utf-8", "_FillValue": "NA"}),
    "encoded_by_bytes": ("S3", {"_Encoding": "utf-8", "missing_value": b"NA"}),
    "text": ("U3", {"_FillValue": "NA", "missing_value": "ab"}),
    "text_by_bytes": ("U3", {"missing_value": b"NA"}),
}


def markings(values):
    first, second = values[:2]
    yield {}
    yield {"_FillValue": first, "missing_value": values[1:3]}
    yield {"missing_value": second.item()}
    yield {"_FillValue": values[:2]}
    if values.dtype.kind in "iu":
        yield {"_FillValue": first, "_Unsigned": str(values.dtype.kind == "i").lower()}


def add(pool, name, values, attrs):
    dims = [f"n{length}" for length in values.shape]
    pool.create(f"d/{name}", values.shape, values.dtype, dims=dims, attrs=attrs)[...] = values


def assert_decoded_alike(got, wanted):
    assert {*got} == {*wanted}
    for name in wanted:
        assert repr(got[name].to_numpy().tolist()) == repr(wanted[name].to_numpy().tolist()), (
            wanted[name].encoding
        )
        assert got[name].dtype.kind != "f" or got[name].dtype.name == wanted[name].dtype.name


@pytest.mark.parametrize("dtype", NUMBERS)
def test_numbers(stand_ins, pool, dtype):
    values = noise(1, 300 * np.dtype(dtype).itemsize).view(dtype).copy()
    if values.dtype.kind in "iu":
        values[0] = -100 if values.dtype.kind == "i" else np.iinfo(dtype).max - 1
    for n, (packing, marks) in enumerate(itertools.product(PACKINGS, markings(values))):
        add(pool, f"v{n}", values, packing | marks)
    wanted = xr.open_dataset("d", engine="saltpan", pool=pool).load()
    with served(stand_ins, "d", "--chunk-size", "1KiB") as server:
        for format in FORMATS:
            assert_decoded_alike(xr.open_zarr(server.url, zarr_format=format, chunks=None), wanted)


def test_text_and_complex_numbers(stand_ins, pool):
    for name, (dtype, attrs) in TEXTS.items():
        add(pool, name, np.array(["ab", "NA", "", "xyz"], dtype), attrs)
    add(pool, "complex", np.array([1j, 2, 3], "c8"), {"missing_value": np.complex64(1j)})
    wanted = xr.open_dataset("d", engine="saltpan", pool=pool).load()
    with served(stand_ins, "d") as server:
        assert_decoded_alike(got := xr.open_zarr(server.url, zarr_format=2), wanted)
        assert "saltpan_left_out" not in got.attrs
        lacked = ["bytes", "bytes_filled", "bytes_twice"]
        got = xr.open_zarr(server.url, zarr_format=3)
        assert_decoded_alike(got, wanted.drop_vars(lacked))
        for name in lacked:
            why = f"{name} (format 3 cannot mask byte strings; open the store with zarr_format=2)"
            assert why in got.saltpan_left_out
            assert why in server.log()
            assert get(f"{server.url}/{name}/zarr.json")[0] == 404


def test_what_no_client_could_decode_is_left_out_by_name(stand_ins, pool):
    add(pool, "two", np.array([b"a", b"bb"]), {"_FillValue": b"a", "missing_value": b"bb"})
    add(pool, "word", np.array([[b"N", b"A"]]), {"missing_value": b"NA"})
    add(pool, "half", np.arange(3, dtype="i2"), {"scale_factor": np.float16(0.1)})
    with served(stand_ins, "d") as server:
        for format in FORMATS:
            got = xr.open_zarr(server.url, zarr_format=format)
            assert not got
            assert all(f"{name} (Zarr " in got.saltpan_left_out for name in ("two", "word", "half"))


@pytest.mark.parametrize(("dtype", "chunk_size"), [("i2", "2MiB"), ("f8", "8MiB")])
def test_every_client_gets_an_unpacked_array_that_says_how_it_is_stored(
    stand_ins, pool, dtype, chunk_size
):
    packing = {"scale_factor": SCALE, "_FillValue": -9, "valid_max": 30000}
    array = pool.create("d/v", (3, 350_001), dtype, attrs=packing | {"units": "K"})
    array[:2] = noise(2, 4 * 350_001).view("i2").reshape(2, -1)
    wanted = xr.open_dataset("d", engine="saltpan", pool=pool).v.to_numpy()
    assert np.isnan(wanted[2]).all()
    with served(stand_ins, "d", "--chunk-size", chunk_size) as server:
        for read in readers(server.url, "v"):
            np.testing.assert_array_equal(read(), wanted, strict=True)
        got = zarr.open_group(server.url, mode="r", zarr_format=3)["v"]
        assert got.attrs == {"units": "K", "saltpan_packing": packing | {"dtype": f"<{dtype}"}}
        assert np.isnan(got.fill_value)


def test_values_that_xarray_would_spoil_are_exact_served_and_in_the_pool(stand_ins, pool):
    """SVT5 and K126."""
    add(pool, "tens", np.array([30000], "i2"), {"scale_factor": np.int16(10)})
    packing = {"scale_factor": np.float32(1), "add_offset": np.float32(0), "_FillValue": -1}
    add(pool, "when", np.array([2**29 + 1], "i4"), packing | {"units": "seconds since 1970-01-01"})
    with served(stand_ins, "d") as server:
        got = xr.open_zarr(server.url, zarr_format=2, chunks=None).load()
    assert got["tens"][0] == 300000
    assert got["when"][0] == np.datetime64(2**29 + 1, "s")
    assert_decoded_alike(got, own := xr.open_dataset("d", engine="saltpan", pool=pool).load())
    assert own["tens"].encoding["scale_factor"].dtype == "i2"
    raw = xr.open_dataset("d", engine="saltpan", pool=pool, decode_cf=False)
    assert raw["when"].scale_factor.dtype == "f4"


@pytest.mark.parametrize("fill", [None, np.nan, -9.5, -np.inf])
def test_rep9_an_arrays_own_document_masks_an_infinite_missing_value(stand_ins, pool, fill):
    values, marks = np.array([1, -np.inf, -9.5, np.inf], "f4"), {"missing_value": -np.inf}
    add(pool, "sub/v", values, marks | ({} if fill is None else {"_FillValue": np.float32(fill)}))
    add(pool, "sub/both", values, {"missing_value": np.array([np.inf, -np.inf], "f4")})
    wanted = xr.open_dataset("d/sub", engine="saltpan", pool=pool).load()
    with served(stand_ins, "d") as server:
        assert_decoded_alike(xr.open_zarr(f"{server.url}/sub", zarr_format=2), wanted)
        got = xr.open_zarr(f"{server.url}/sub", zarr_format=3)
        assert_decoded_alike(got, wanted.drop_vars("both"))
        assert "sub/both (format 3 can mask only one infinity" in server.log()


def test_cnn2_attributes_as_h5py_gives_them_decode_as_from_a_file(stand_ins, pool):
    packing = {"scale_factor": np.array([0.5], "f4"), "_Unsigned": np.bytes_(b"true")}
    add(pool, "sst", np.array([-56, 2], "i1"), packing | {"_FillValue": np.array([2], "i1")})
    add(pool, "when", np.array([0, 1], "i4"), {"units": np.bytes_(b"days since 2000-01-01")})
    own = xr.open_dataset("d", engine="saltpan", pool=pool).load()
    np.testing.assert_array_equal(own["sst"], np.array([100, np.nan], "f4"), strict=True)
    assert own["when"][1] == np.datetime64("2000-01-02")
    with served(stand_ins, "d") as server:
        assert_decoded_alike(xr.open_zarr(server.url, zarr_format=2, chunks=None), own)
