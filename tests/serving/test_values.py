"""What zarr-python, xarray and tensorstore read from a server is what the pool has."""

import json
import warnings

import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan.xarray
from serving.servers import FORMATS, get, readers, served, with_tensorstore, with_zarr
from standins import noise

pytestmark = pytest.mark.filterwarnings("ignore:.*specification")

NUMBERS = [
    "?",
    "i1",
    "u1",
    "<i2",
    ">i2",
    ">u4",
    "<u8",
    ">i8",
    "f2",
    "<f4",
    ">f4",
    ">f8",
    ">c8",
    "c16",
]
OTHERS = ["S5", "<U3", ">U3", "<M8[ns]", ">M8[D]", "<m8[10ms]", "V6", [("a", "<f4"), ("b)", "S2")]]


def store(pool, name, values, **options):
    array = pool.create(name, values.shape, values.dtype, **options)
    array[...] = values
    return array


def sample(dtype, shape=(7, 5, 61)):
    counts = np.random.default_rng(1).integers(0, 100, shape)
    if np.dtype(dtype).kind == "V":
        return noise(1, counts.size * np.dtype(dtype).itemsize).view(dtype).reshape(shape)
    return counts.astype(dtype)


def same(got, wanted):
    got = np.asarray(got)
    return got.shape == wanted.shape and got.astype(wanted.dtype).tobytes() == wanted.tobytes()


def test_the_printed_url_opens_as_the_dataset(stand_ins, pool):
    sst = np.random.default_rng(0).normal(280, 5, (40, 30, 50)).astype("f4")
    sst[:, :3] = np.nan
    given = xr.Dataset(
        {
            "sst": (("time", "y", "x"), sst, {"units": "K"}),
            "packed": (("y", "x"), sst[0].round()),
            "wet": (("y", "x"), ~np.isnan(sst[0])),
            "ship": ("x", [f"Ægir {n}" for n in range(50)]),
            "depth": ((), 4.5),
        },
        {"time": xr.date_range("2031-01-01", periods=40), "x": np.arange(50.0)},
        {"title": "Küste 海"},
    )
    given.packed.encoding = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -999}
    saltpan.xarray.write_dataset(given, "ocean", pool=pool)
    wanted = xr.open_dataset("ocean", engine="saltpan", pool=pool).load()
    with served(stand_ins, "ocean", "--listen", "127.0.0.1:0", "--chunk-size", "16KiB") as server:
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Both zarr.json")
            xr.testing.assert_identical(xr.open_zarr(server.url).load(), wanted)
        for format in FORMATS:
            for consolidated in (True, False):
                got = xr.open_zarr(server.url, zarr_format=format, consolidated=consolidated)
                xr.testing.assert_identical(got.load(), wanted)
    for format in FORMATS:
        with (
            served(stand_ins, "ocean", "--zarr-format", format) as server,
            warnings.catch_warnings(action="error", category=UserWarning),
        ):
            assert zarr.open_group(server.url, mode="r").metadata.zarr_format == format


@pytest.mark.parametrize("format", FORMATS)
def test_every_type_has_its_values(stand_ins, pool, format):
    arrays = {f"t{n}": sample(dtype) for n, dtype in enumerate(NUMBERS + OTHERS)}
    for name, values in arrays.items():
        store(pool, f"types/{name}", values, dims=("z", "y", "x"))
    with served(stand_ins, "types", "--chunk-size", "1KiB") as server:
        dataset = xr.open_zarr(server.url, zarr_format=format, chunks=None)
        for n, (name, values) in enumerate(arrays.items()):
            got = with_zarr(server.url, name, format)()
            assert got.dtype.newbyteorder("<") == values.dtype.newbyteorder("<")
            assert same(got, values), values.dtype
            assert same(dataset[name], values), values.dtype
            if n < len(NUMBERS):
                assert same(with_tensorstore(server.url, name, format)(), values), values.dtype


@pytest.mark.parametrize("format", FORMATS)
def test_what_zarr_has_no_type_for_is_raw_bytes_and_says_so(stand_ins, pool, format):
    types = [
        np.dtype("g"),
        np.dtype([("a", "u1"), ("b", "f8")], align=True),
        np.dtype([("v", "f4", 3)]),
    ]
    for n, dtype in enumerate(types):
        store(pool, f"raw/t{n}", noise(n, 9 * dtype.itemsize).view(dtype))
    with served(stand_ins, "raw") as server:
        for name, array in zarr.open_group(server.url, mode="r", zarr_format=format).arrays():
            with pool.open(f"raw/{name}").read() as stored:
                assert array[:].tobytes() == bytes(stored.view("u1"))
            assert array.dtype == f"V{stored.itemsize}"
            assert array.attrs["saltpan_dtype"]


def test_every_shape_has_its_values(stand_ins, pool):
    shapes = [(), (1,), (0,), (0, 3), (3, 0), (257,), (2, 1000), (5, 3, 67), (3, 1, 2, 1, 130)]
    arrays = {f"s{n}": sample("f4", shape) for n, shape in enumerate(shapes)}
    for name, values in arrays.items():
        store(pool, f"shapes/{name}", values)
    pool.create("shapes/unwritten", (9, 100), "i2", fill_value=-7)[4] = 1
    arrays["unwritten"] = pool.open("shapes/unwritten")[:]
    with served(stand_ins, "shapes", "--chunk-size", "1KiB") as server:
        for name, values in arrays.items():
            assert all(same(read(), values) for read in readers(server.url, name)), name


@pytest.mark.parametrize("format", FORMATS)
def test_an_appended_axis_has_its_length_at_each_version(stand_ins, pool, format):
    for name in ("time", "flow"):
        pool.create(f"log/{name}", (0,), "f8", dims=("time",))
    with served(stand_ins, "log", "--chunk-size", "1KiB") as server:
        urls = [server.url]
        for name in ("time", "flow"):
            with pool.open(f"log/{name}").append(300) as rows:
                rows[:] = np.arange(300)
            urls.append(server.newest())
            wanted = xr.open_dataset("log", engine="saltpan", pool=pool)
            xr.testing.assert_identical(xr.open_zarr(urls[-1], zarr_format=format), wanted)
        sizes = [dict(xr.open_zarr(url, zarr_format=format).sizes) for url in urls]
    assert sizes == [{"time": 0}, {"time": 300, "time_0": 0}, {"time": 300}]


@pytest.mark.parametrize("format", FORMATS)
def test_attributes_arrive_as_plain_values(stand_ins, pool, format):
    attrs = {
        "nan": (np.nan, np.nan),
        "range": (np.array([-np.inf, np.inf], ">f4"), [-np.inf, np.inf]),
        'näme "海"\n': ("<b>é\\ 🌊", "<b>é\\ 🌊"),
        "table": (np.arange(4, dtype="u1").reshape(2, 2), [[0, 1], [2, 3]]),
        "flags": (np.array([True, False]), [True, False]),
        "words": (np.array(["á", "bc"]), ["á", "bc"]),
        "bytes": (b"a\xff", "a\\xff"),
        "tenth": (np.float32(0.1), float(np.float32(0.1))),
        "large": (10**30, 10**30),
        "date": (np.datetime64("1931-01-05T14:30"), "1931-01-05T14:30:00"),
        "nested": ({"a": [None, np.int8(-3), np.nan]}, {"a": [None, -3, np.nan]}),
    }
    given, wanted = ({name: pair[n] for name, pair in attrs.items()} for n in (0, 1))
    store(pool, "odd/sub/v", values := np.arange(3.0), attrs=given)
    for name in ("odd", "odd/sub"):
        pool.open_group(name).attrs.update(given)
    with served(stand_ins, "odd") as server:
        tree = xr.open_datatree(server.url, engine="zarr", zarr_format=format)
        for node in (tree, tree["sub"], tree["sub/v"]):
            np.testing.assert_equal(dict(node.attrs), wanted)
        assert same(with_tensorstore(server.url, "sub/v", format)(), values)
        document = get(f"{server.url}/sub/v/{'.zarray' if format == 2 else 'zarr.json'}")[1]
        json.loads(document, parse_constant=pytest.fail)


@pytest.mark.parametrize("format", FORMATS)
def test_xarray_masks_what_it_masks_in_the_pool(stand_ins, pool, format):
    cases = [
        ("f4", 1e20, {"_FillValue": 1e20}),
        (">f8", -9, {"_FillValue": np.int16(-9)}),
        ("f4", np.nan, {"_FillValue": np.nan, "missing_value": np.nan}),
        ("f2", 0.1, {"_FillValue": np.float16(0.1)}),
        ("i2", -1, {"_FillValue": -1, "_Unsigned": "true"}),
        ("u8", 2**64 - 2, {"_FillValue": 2**64 - 2}),
        ("i4", 7, {"missing_value": np.int32(7)}),
        ("i4", 0, {}),
        ("c8", 1j, {"_FillValue": np.complex64(1j)}),
        ("?", False, {"_FillValue": False}),
        ("U2", "-", {"_FillValue": "-"}),
    ]
    for n, (dtype, first, attrs) in enumerate(cases):
        store(pool, f"masks/m{n}", np.array([first, 1], dtype), attrs=attrs, dims=("x",))
    store(pool, "masks/bytes", np.array([b"--", b"ab"]), attrs={"_FillValue": b"--"}, dims=("x",))
    wanted = xr.open_dataset("masks", engine="saltpan", pool=pool).load()
    with served(stand_ins, "masks") as server:
        got = xr.open_zarr(server.url, zarr_format=format).load()
    if format == 3:
        assert got.saltpan_left_out.startswith("bytes (format 3 cannot mask byte strings")
        wanted = wanted.drop_vars("bytes")
    xr.testing.assert_equal(got, wanted)


def test_each_awkward_name_has_its_own_values(stand_ins, pool):
    kept = [
        "é 海",
        "50%",
        "a+b",
        "a&b=c;d",
        "it's",
        '"><i>',
        "c",
        "0",
        "http",
        "*[",
        "aA",
        "a",
        " ",
    ]
    changed = {"a?b": "a_b", "a#c": "a_c", "a%41": "a_41", "a\\d": "a_d", "zarr.json": "zarr.json_"}
    names = {name: name for name in kept} | changed | {"g#/.zarray": "g_/.zarray_"}
    for n, name in enumerate(names):
        store(pool, f"names/{name}", np.full(300, n + 1, "i4"))
    with served(stand_ins, "names", "--chunk-size", "1KiB") as server:
        for n, (name, path) in enumerate(names.items()):
            clients = [(it, format) for it in (with_zarr, with_tensorstore) for format in FORMATS]
            assert all((it(server.url, path, format)() == n + 1).all() for it, format in clients), (
                name
            )
        dataset = xr.open_zarr(server.url, zarr_format=3)
        assert {dataset[path].attrs["saltpan_name"]: path for path in changed.values()} == changed
        assert '"names/a?b" is served as "a_b"' in server.log()
        assert b"<i>" not in get(server.url)[1]
        listed = zarr.open_group(server.url, mode="r", zarr_format=2, use_consolidated=False)
        assert len([*listed.members()]) == len(names)


@pytest.mark.parametrize("format", FORMATS)
def test_a_subgroup_has_the_coordinates_above_it_and_an_array_is_served_alone(
    stand_ins, pool, format
):
    store(pool, "top/x", np.arange(4.0), dims=("x",))
    store(pool, "top/secret", np.arange(4.0), dims=("x",))
    store(pool, "top/run/u", np.ones(4), dims=("x",))
    store(pool, "top/running", np.ones(4), dims=("x",))
    pool.create_group("top/run/empty")
    with served(stand_ins, "top/run") as server:
        tree = xr.open_datatree(server.url, engine="zarr", zarr_format=format)
        assert ({*tree.variables}, {*tree.children}) == ({"x", "u"}, {"empty"})
        for key in ("secret/0", "../secret/0", "..%2Fsecret/0", "ning/0"):
            assert get(f"{server.url}/{key}")[0] == 400
    with served(stand_ins, "top/run/u") as server:
        assert [*xr.open_zarr(server.url, zarr_format=format).variables] == ["u"]


def test_an_element_that_no_chunk_holds_is_left_out_and_named(stand_ins, pool):
    pool.create("wide/text", 3, "S2000")
    with served(stand_ins, "wide", "--chunk-size", "1KiB") as server:
        assert "text (one element" in xr.open_zarr(server.url, zarr_format=3).saltpan_left_out
        assert "left out: text" in server.log()


@pytest.mark.parametrize("names", [("depth_2", "temp"), ("temp", "depth_2")])
def test_a_second_length_takes_no_other_dimensions_labels(stand_ins, pool, names):
    """SRV3."""
    pool.create("d/depth", 3, dims=["depth"])[:] = 0, 10, 20
    for name in names:
        pool.create(f"d/{name}", 2, dims=["depth" if name == "temp" else name])[:] = 3000, 4000
    with served(stand_ins, "d") as server:
        assert xr.open_zarr(server.url, zarr_format=3).temp.dims == ("depth_2_",)
    assert xr.open_dataset("d", engine="saltpan", pool=pool).temp.dims == ("depth_2_",)
