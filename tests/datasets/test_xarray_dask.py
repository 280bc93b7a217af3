"""The xarray backend, and Dask workers on several nodes."""

import contextlib
import gc
import pickle
import time
import weakref

import dask.array as da
import distributed
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import saltpan
from saltpan.transfer import export_dataset, import_dataset
from saltpan.xarray import write_dataset, write_datatree


def sample():
    temp = np.random.default_rng(0).normal(10, 3, (6, 5, 7))
    temp[1, 2] = np.nan
    dataset = xr.Dataset(
        {
            "temp": (("time", "y", "x"), temp, {"units": "K"}),
            "count": (("time", "y"), np.arange(30.0).reshape(6, 5) / 2),
            "name": ("y", list("abcde")),
        },
        {"time": xr.date_range("2001-01-01", periods=6, freq="D"), "x": np.arange(7) * 1.5},
        {"title": "sample"},
    )
    dataset["count"].encoding |= {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}
    return dataset


def open_ocean(pool, **options):
    return xr.open_dataset("ocean", engine="saltpan", pool=pool, **options)


@pytest.mark.parametrize("chunks", [None, {}, "auto", {"time": 4, "x": 3}], ids=str)
def test_a_written_dataset_reads_back_however_it_is_indexed(pool, chunks):
    expected = sample()
    write_dataset(expected if chunks is None else expected.chunk(chunks), "ocean", pool=pool)
    opened = open_ocean(pool, chunks=chunks, cache=False)
    assert (opened.temp.chunks is None) == (chunks is None)
    for picks in [
        {},
        {"time": -1, "y": 2, "x": 0},
        {"time": slice(None, None, -2), "x": slice(3, 3)},
        {"time": [4, 0, 1, 1], "y": 1, "x": [6, 2]},
        {"y": xr.DataArray([0, 4], dims="p"), "x": xr.DataArray([3, 1], dims="p")},
    ]:
        xr.testing.assert_identical(opened.isel(picks).compute(), expected.isel(picks))


def test_a_dataset_is_lazy_and_stays_at_one_version(stand_ins, pool):
    huge = pool.create("ocean/huge", (15_000, 1000, 1000, 1000), "f4", dims=["t", "z", "y", "x"])
    log = pool.create("ocean/log", 0, "i4")
    huge[7, 0, 0, 0] = 1
    old, old_chunked = open_ocean(pool), open_ocean(pool, chunks={"t": 100, "z": -1, "y": -1})
    huge[7, 0, 0, 0] = 2
    with log.append(3):
        pass
    time.sleep(3)  # Long enough for anything unpinned to be collected.

    assert old.huge[[7, 14_000], 0, 0, 0].values.tolist() == [1, 0]
    assert old.log.size == 0
    assert pickle.loads(pickle.dumps(old)).huge[7, 0, 0, 0] == 1
    assert old_chunked.huge.chunks[0][0] == 100
    code = "import xarray; print(xarray.open_dataset('ocean', engine='saltpan').log.size)"
    assert stand_ins.run(1, code) == "3"
    with pytest.raises(saltpan.NotFound):
        xr.open_dataset("sea", engine="saltpan", pool=pool)


def test_dask_never_takes_two_versions_for_one(pool):
    array = pool.create("ocean/a", 4, "i4")
    pool.create_snapshot("start", "ocean")
    old = open_ocean(pool, chunks=2)
    array[:] = 5
    assert (open_ocean(pool, chunks=2) - old).a.values.tolist() == [5] * 4
    assert not open_ocean(pool, snapshot="start").a.any()


@pytest.mark.filterwarnings("ignore:Times can't be serialized")
def test_a_region_is_encoded_like_the_rest(pool):
    expected = sample()
    write_dataset(expected, "ocean", pool=pool)
    part = (expected[["temp", "count"]].isel(time=slice(1, 3)) + 1).transpose("x", "y", "time")
    part["count"][0, 0] = np.nan
    write_dataset(part, "ocean", region={"time": slice(1, 3)}, pool=pool)
    for name in ("temp", "count"):
        expected[name][1:3] = part[name].transpose(*expected[name].dims)
    xr.testing.assert_identical(open_ocean(pool).load(), expected)

    off_the_day = part.assign_coords(time=part.time + np.timedelta64(1, "h"))
    for bad, region in [(part, slice(0, 5)), (off_the_day, slice(1, 3))]:
        with pytest.raises(ValueError, match=r"shape|coordinate"):
            write_dataset(bad, "ocean", region={"time": region}, pool=pool)
    with pytest.raises(saltpan.AlreadyExists):
        write_dataset(part, "ocean", pool=pool)
    xr.testing.assert_identical(open_ocean(pool).load(), expected)


@contextlib.contextmanager
def workers_on(stand_ins, nodes, threads=2):
    """A Dask client with a worker attached to each node."""
    worker = "os.execv(sys.executable, [sys.executable, *sys.argv[1:]])"
    options = ["--no-nanny", "--no-dashboard", f"--nthreads={threads}", "--host=127.0.0.1"]
    with (
        distributed.LocalCluster(n_workers=0, dashboard_address=":0", host="127.0.0.1") as cluster,
        distributed.Client(cluster) as client,
    ):
        for node in nodes:
            address = cluster.scheduler_address
            stand_ins.start(node, worker, "-m", "distributed.cli.dask_worker", address, *options)
        client.wait_for_workers(len(nodes), timeout=120)
        yield client


def test_concurrent_unaligned_region_writes_lose_nothing(start_pool):
    """With Zarr, writers that share a chunk overwrite each other (pydata/xarray 8371, 5883)."""
    stand_ins = start_pool(4, memory="512MiB")
    pool = stand_ins.connect(0)
    expected = xr.Dataset({"v": (("t", "x"), np.arange(101 * 997.0).reshape(101, 997))})
    write_dataset(xr.zeros_like(expected), "ocean", pool=pool)
    array = pool.open("ocean/v")

    with workers_on(stand_ins, [1, 2, 3]) as client:
        nodes = client.run(lambda pickled: pickle.loads(pickled).pool.node, pickle.dumps(array))
        assert sorted(nodes.values()) == [1, 2, 3]

        regions = [
            {"t": slice(t, t + 13), "x": slice(x, x + 331)}
            for t in range(0, 52, 13)
            for x in range(0, 997, 331)
        ]
        writes = [
            client.submit(write_dataset, expected.isel(region), "ocean", region=region)
            for region in regions
        ]
        rest = {"t": slice(52, None)}
        write_dataset(expected.isel(rest).chunk(t=7, x=111), "ocean", region=rest, pool=pool)
        client.gather(writes)
        assert_array_equal(array[:], expected.v)
        assert open_ocean(pool, chunks={"t": 9}).v.sum().compute() == expected.v.sum()


@pytest.mark.parametrize("scheduler", ["threads", "distributed"])
@pytest.mark.parametrize("compute", [True, False])
def test_a_chunked_region_write_appears_whole_or_not_at_all(stand_ins, pool, scheduler, compute):
    write_dataset(xr.Dataset({name: ("t", np.zeros(12)) for name in "uv"}), "ocean", pool=pool)
    u = pool.open("ocean/u")

    def write(fails):
        def make(chunk):
            if chunk[0] == 7:
                time.sleep(0.5)  # So that it is the last.
                assert not u[:].any()
                if fails:
                    raise KeyError("a task failed")
            return chunk + 1

        values = da.arange(8.0, chunks=1).map_blocks(make, meta=np.empty(0))
        part = xr.Dataset(dict.fromkeys("uv", ("t", values)))
        rest = write_dataset(part, "ocean", region={"t": slice(2, 10)}, compute=compute, pool=pool)
        if not compute:
            rest.compute()

    with workers_on(stand_ins, [1, 2]) if scheduler == "distributed" else contextlib.nullcontext():
        with pytest.raises(KeyError, match="a task failed"):
            write(fails=True)
        assert not open_ocean(pool).to_dataarray().any()
        write(fails=False)
    assert_array_equal(open_ocean(pool).to_dataarray(), [[0, 0, *range(1, 9), 0, 0]] * 2)


def test_workers_append_whole_or_not_at_all(stand_ins, pool):
    expected = sample()
    write_dataset(expected.head(time=2), "ocean", pool=pool)
    rest = expected.tail(time=4).chunk(time=1, x=3)
    failing = rest.assign(
        temp=rest.temp.copy(
            data=rest.temp.data.map_blocks(lambda _: {}[0], meta=rest.temp.data._meta)
        )
    )
    with workers_on(stand_ins, [1, 2]):
        with pytest.raises(KeyError):
            write_dataset(failing, "ocean", append_dim="time", compute=False, pool=pool).compute()
        assert open_ocean(pool).sizes["time"] == 2
        write_dataset(rest, "ocean", append_dim="time", compute=False, pool=pool).compute()
    xr.testing.assert_identical(open_ocean(pool).load(), expected)


def test_a_lost_range_raises_instead_of_reading_as_fill(start_pool):
    """With Zarr, a missing chunk reads as the fill value (pydata/xarray 5197)."""
    stand_ins = start_pool(5, memory="512MiB")
    pool = stand_ins.connect(0)
    array = pool.create("ocean/v", (2, 1000), "f4", scratch=True, attrs={"_FillValue": 0.0})
    array[0] = 1
    stand_ins.connect(4).open("ocean/v")[1] = 2
    stand_ins.kill(4, wipe=True)

    with workers_on(stand_ins, [1]):
        chunked = open_ocean(pool, chunks={"dim_0": 1}).v
        assert chunked[0].sum().compute() == 1000
        for lazy in (chunked, open_ocean(pool).v, da.from_array(array, chunks=(1, 500))):
            with pytest.raises(saltpan.RangeLost, match="ocean/v") as raised:
                lazy.sum().compute()
            assert raised.value.bytes.start >= 4000


def test_objects_are_not_turned_into_their_names(pool):
    def strings(*values):
        return xr.Dataset({"v": ("n", np.array(values, object))})

    write_dataset(strings("abc", np.nan, "d"), "d", pool=pool)
    assert pool.open("d/v")[:].tolist() == ["abc", "", "d"]
    write_dataset(strings(None, "e"), "d", region={"n": slice(0, 2)}, pool=pool)
    assert pool.open("d/v")[:].tolist() == ["", "e", "d"]
    with pytest.raises(ValueError, match="mixes strings"):
        write_dataset(strings(1, "a"), "mixed", pool=pool)


def write_times(pool, values, chunked=False):
    dataset = xr.Dataset({"when": ("n", np.array(values))})
    dataset = dataset.chunk(1) if chunked else dataset
    write_dataset(dataset, "ocean", region={"n": slice(0, len(values))}, pool=pool)


@pytest.mark.parametrize("how", [{"mode": "a"}, {"append_dim": "n"}, {"region": {"n": slice(1)}}])
def test_values_in_other_units_are_turned_down(pool, how):
    kelvin = xr.Dataset({"temp": ("n", [280.0], {"units": "K"})})
    write_dataset(kelvin, "ocean", pool=pool)
    celsius = xr.Dataset({"temp": ("n", [7.0], {"units": "degC"})})
    with pytest.raises(ValueError, match="units of 'K', not 'degC'"):
        write_dataset(celsius, "ocean", pool=pool, **how)
    assert_array_equal(open_ocean(pool).temp, [280])
    write_dataset(xr.Dataset({"temp": ("n", [281.0])}), "ocean", pool=pool, **how)
    assert open_ocean(pool).temp[-1] == 281


@pytest.mark.filterwarnings("ignore:Times can't be serialized")
def test_a_region_turns_down_model_dates_that_the_stored_units_cannot_hold(pool):
    def days(start):
        return np.array(xr.date_range(start, periods=2, calendar="noleap", use_cftime=True))

    write_dataset(xr.Dataset({"when": ("n", days("2000-01-01"))}), "ocean", pool=pool)
    write_times(pool, days("2001-01-01"))
    with pytest.raises(ValueError, match="cannot hold"):
        write_times(pool, days("2002-01-01T12"))
    assert_array_equal(open_ocean(pool).when, days("2001-01-01"))


@pytest.mark.parametrize("chunked", [False, True])
@pytest.mark.parametrize("kind", ["M8", "m8"])
def test_a_region_of_an_array_of_numpy_times_gets_those_times(pool, kind, chunked):
    when = pool.create("ocean/when", 3, f"{kind}[s]", dims=["n"])
    times = np.array([300_000, "NaT", 300_024], "m8[h]").view(f"{kind}[h]").astype(f"{kind}[ns]")
    write_times(pool, times, chunked)
    with pytest.raises(ValueError, match="cannot hold"):
        write_times(pool, times + np.timedelta64(1, "ms"), chunked)
    assert_array_equal(when[:], times)


def test_a_region_turns_down_a_missing_time_that_it_has_no_value_for(pool):
    pool.create("ocean/when", 1, "i4", dims=["n"], attrs={"units": "days since 2000-01-01"})
    with pytest.raises(ValueError, match="cannot hold"):
        write_times(pool, np.array(["NaT"], "M8[ns]"))


@pytest.mark.parametrize("dtype", ["i2", "f4"])
@pytest.mark.parametrize("option", ["mask_and_scale", "decode_times", "decode_cf"])
def test_a_region_that_is_still_encoded_is_not_encoded_again(pool, option, dtype):
    expected = sample()
    expected["count"].encoding["dtype"] = dtype
    write_dataset(expected, "ocean", pool=pool)
    undecoded = open_ocean(pool, **{option: False}).load()
    write_dataset(undecoded, "ocean", region={}, pool=pool)
    undecoded["count"].attrs["scale_factor"] = 2.0
    with pytest.raises(ValueError, match="scale_factor"):
        write_dataset(undecoded, "ocean", region={}, pool=pool)
    xr.testing.assert_identical(open_ocean(pool).load(), expected)


@pytest.mark.filterwarnings("ignore:Times can't be serialized")
def test_a_region_of_time_bounds_has_the_units_of_its_times(pool):
    times = {"units": "days since 2000-01-01", "bounds": "when"}
    pool.create("ocean/time", 1, "i4", dims=["n"], attrs=times)
    when = pool.create("ocean/when", 1, "i4", dims=["n"])
    write_times(pool, np.array(["2000-01-03"], "M8[ns]"))
    with pytest.raises(ValueError, match="cannot hold"):
        write_times(pool, np.array(["2000-01-03T12"], "M8[ns]"))
    assert when[0] == 2


def test_a_region_is_written_although_xarray_cannot_decode_the_times(pool):
    pool.create("ocean/time", 1, dims=["n"], attrs={"units": "hour since 0000-01-01 00:00:00"})
    sst = pool.create("ocean/sst", 1, dims=["n"])
    with xr.set_options(keep_attrs=True):  # Older releases drop them by default.
        write_dataset(open_ocean(pool, decode_times=False) + 1, "ocean", region={}, pool=pool)
    assert sst[0] == 1


def test_booleans_with_a_fill_value_do_not_all_turn_true(pool, tmp_path):
    # As imported from Zarr format 2, whose default fill value is False.
    pool.create("ocean/wet", 2, bool, dims=["n"], attrs={"_FillValue": np.False_})[0] = True
    export_dataset(pool, "ocean", tmp_path / "ocean.nc")
    assert xr.load_dataset(tmp_path / "ocean.nc").wet.values.tolist() == [True, False]
    write_dataset(open_ocean(pool), "copy", pool=pool)
    assert xr.load_dataset("copy", engine="saltpan", pool=pool).wet.values.tolist() == [True, False]


def test_a_missing_string_in_a_region_becomes_the_fill_value(pool):
    names = xr.Dataset({"name": ("n", np.array(["ab", np.nan, "cd"], object))})
    names["name"].encoding["_FillValue"] = "NA"
    write_dataset(names, "d", pool=pool)
    gap = xr.Dataset({"name": ("n", np.array([np.nan, "ef"], object))})
    write_dataset(gap, "d", region={"n": slice(0, 2)}, pool=pool)
    back = xr.open_dataset("d", engine="saltpan", pool=pool)
    assert back["name"].isnull().values.tolist() == [True, False, False]


@pytest.mark.parametrize("file", ["tree.nc", "tree.zarr"])
@pytest.mark.filterwarnings("ignore:.*Consolidated metadata")
def test_a_variable_in_a_group_has_the_coordinates_of_that_group(pool, tmp_path, file):
    groups = {
        None: xr.Dataset({"v": ("x", [1, 2])}, {"x": [0, 1], "lat": ("x", [5, 6])}),
        "own": xr.Dataset({"v": ("x", [3, 4])}, {"x": [10, 11], "lat": ("x", [7, 8])}),
    }
    for group, dataset in groups.items():
        save = dataset.to_netcdf if file.endswith(".nc") else dataset.to_zarr
        save(tmp_path / file, group=group, mode="a" if group else "w")
    import_dataset(pool, tmp_path / file, "ocean")
    coords = open_ocean(pool)["own/v"].coords
    assert {name: each.values.tolist() for name, each in coords.items()} == {
        "own/x": [10, 11],
        "own/lat": [7, 8],
    }


def test_a_region_with_other_coordinates_or_another_fill_value_is_turned_down(pool):
    expected, region = sample(), {"time": slice(0, 2)}
    write_dataset(expected, "ocean", pool=pool)
    flipped = expected[["temp"]].isel(region).isel(x=slice(None, None, -1))
    with pytest.raises(ValueError, match="coordinate 'x'"):
        write_dataset(flipped, "ocean", region=region, pool=pool)
    raw = open_ocean(pool, mask_and_scale=False)[["count"]].isel(region).load()
    raw["count"][0, 0] = raw["count"].attrs["_FillValue"] = -99
    with pytest.raises(ValueError, match="_FillValue"):
        write_dataset(raw, "ocean", region=region, pool=pool)
    xr.testing.assert_identical(open_ocean(pool).load(), expected)


def test_values_that_a_stale_packing_cannot_hold_are_turned_down(pool):
    write_dataset(sample(), "ocean", pool=pool)
    scaled = open_ocean(pool).load()
    scaled["count"].values *= 10_000
    with pytest.raises(ValueError, match="cannot hold"):
        write_dataset(scaled, "ocean", mode="w", pool=pool)
    xr.testing.assert_identical(open_ocean(pool).load(), sample())


@pytest.mark.parametrize("dim", ["time", "y"])
def test_an_append_shows_whole_and_leaves_open_datasets_alone(pool, dim):
    first, rest = sample().isel({dim: slice(2)}), sample().isel({dim: slice(2, None)})
    write_dataset(first, "ocean", pool=pool)
    old = open_ocean(pool)
    for bad in (
        rest.drop_vars("count"),
        rest.assign_coords(x=rest.x + 1),
        rest.assign(count=rest["count"] + 1e9),
    ):
        with pytest.raises(ValueError, match=r"also needs|coordinate 'x'|cannot hold"):
            write_dataset(bad, "ocean", append_dim=dim, pool=pool)
    write_dataset(rest.assign_attrs(more=np.float32(1)), "ocean", append_dim=dim, pool=pool)
    xr.testing.assert_identical(old.load(), first)
    xr.testing.assert_identical(open_ocean(pool).load(), sample().assign_attrs(more=1))
    assert open_ocean(pool).more.dtype == np.float32
    assert pool.list(saltpan.pool.STAGING_PREFIX) == []


def test_a_template_is_missing_until_its_regions_are_written(pool):
    expected = sample().drop_vars("name")
    rest = write_dataset(expected.chunk(time=1), "ocean", compute=False, pool=pool)
    assert open_ocean(pool).to_dataarray().isnull().all()
    write_dataset(expected.isel(time=slice(2, 4)), "ocean", region="auto", pool=pool)
    assert open_ocean(pool)["count"].notnull().all("y").values.nonzero()[0].tolist() == [2, 3]
    with pytest.raises(ValueError, match="coordinate 'time'"):
        write_dataset(expected.isel(time=[3]), "ocean", region={"time": slice(1)}, pool=pool)
    rest.compute()
    xr.testing.assert_identical(open_ocean(pool).load(), expected)


@pytest.mark.parametrize("chunks", [None, 2])
def test_trees_and_groups_read_back(pool, chunks):
    tree = xr.DataTree.from_dict(
        {
            "/": xr.Dataset(coords={"x": [1, 2]}, attrs={"title": "root"}),
            "/a/b": xr.Dataset({"v": ("x", [3.0, 4.0])}, attrs={"level": 2}),
            "/empty": xr.Dataset(attrs={"note": "nothing"}),
        }
    )
    write_datatree(tree, "ocean", pool=pool)
    old = xr.open_datatree("ocean", engine="saltpan", pool=pool, chunks=chunks)
    xr.testing.assert_identical(old.compute(), tree)
    assert list(open_ocean(pool, group="/").variables) == ["x"]
    write_dataset(open_ocean(pool, group="a/b") + 1, "ocean", group="a/b", mode="r+", pool=pool)
    new = xr.open_datatree("ocean", engine="saltpan", pool=pool, chunks=chunks)
    assert (new["a/b"].v - old["a/b"].v).values.tolist() == [1, 1]
    with pytest.raises(saltpan.NotFound):
        open_ocean(pool, group="absent")


def test_lists_of_positions_are_read_however_far_apart_they_lie(pool):
    values = np.arange(24 * 40 * 5000, dtype="f4").reshape(24, 40, 5000)
    pool.create("ocean/v", values.shape, "f4", dims=["t", "y", "x"])[:] = values
    opened, expected = open_ocean(pool, cache=False).v, xr.DataArray(values, dims=["t", "y", "x"])
    for picks in [
        {"y": [0, 1, 1, 3, 39], "x": [4999, 0, 17]},
        {"t": [23, 2], "y": 7, "x": slice(1, None, 3)},
        {"t": slice(1, None, 2), "y": np.arange(0, 40, 2), "x": [0, 4999]},
        {"t": np.array([], int), "x": [1]},
    ]:
        assert_array_equal(opened.isel(picks), expected.isel(picks))


def test_a_computation_outlives_the_node_of_a_worker(start_pool):
    stand_ins = start_pool(6, memory="512MiB")
    pool = stand_ins.connect(0)
    expected = xr.Dataset({"v": (("t", "x"), np.arange(6000.0).reshape(60, 100))})
    write_dataset(expected, "ocean", pool=pool)
    chunked = open_ocean(pool, chunks={"t": 1})

    with workers_on(stand_ins, [4, 5]) as client:
        assert chunked.v.sum().compute() == expected.v.sum()
        stand_ins.kill(5)
        write_dataset(chunked + 1, "ocean", mode="r+", pool=pool)
        xr.testing.assert_identical(open_ocean(pool, chunks={"t": 1}).compute(), expected + 1)
        assert len(client.nthreads()) == 1
        stand_ins.kill(4)
        with pytest.raises(saltpan.Unavailable):
            chunked.v.max().compute()


def test_a_loaded_copy_that_can_be_closed_does_not_keep_the_version(pool):
    """`persist` gives its result the original's way to close, since xarray 2026.12."""
    write_dataset(xr.Dataset({"v": ("n", [1.0])}), "ocean", pool=pool)
    snapshot = pool.snapshot("ocean")
    pin = weakref.ref(snapshot._pin)
    opened = xr.open_dataset("ocean", engine="saltpan", snapshot=snapshot, chunks={})
    loaded = opened.compute()
    loaded.set_close(opened._close)
    del snapshot, opened
    gc.collect()
    assert pin() is None
    assert loaded.v.values.tolist() == [1]
