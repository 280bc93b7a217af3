"""A dataset reads back as it was given, at its own labels, or the write is refused."""

import contextlib
import gc
import subprocess
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
from dask.graph_manipulation import checkpoint

import saltpan
from saltpan import housekeeping
from saltpan.transfer import import_files
from saltpan.xarray import SaltpanStore, _writer, write_dataset, write_datatree

_DAYS = "days since 1850-01-01"
_PACKED = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 273.15, "_FillValue": -32768}
_NOLEAP = xr.date_range("2000-01-01", periods=2, calendar="noleap", use_cftime=True).values
_STANDARD = np.array(["2000-01-01", "2000-01-02"], "M8[ns]")
# The stored values and their encoding; the appended ones and their attributes.
_CASES = {
    "missing-mark-is-packed": (
        [1.0, 2.0], {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -999},
        np.array([5.0, -999.0]), {"_FillValue": -999},
    ),
    "no-offset": (
        [280.0, 281.0], _PACKED,
        np.array([28000, 28100], "i2"), {"scale_factor": 0.01, "_FillValue": -32768},
    ),
    "no-calendar": (_NOLEAP, {"units": _DAYS}, np.array([54800, 54801]), {"units": _DAYS}),
    "control-decoded": ([280.0, 281.0], _PACKED, np.array([282.0, np.nan]), {}),
    "control-raw": (
        [280.0, 281.0], _PACKED,
        np.array([100, -32768], "i2"), {k: v for k, v in _PACKED.items() if k != "dtype"},
    ),
    "control-calendar": (
        _NOLEAP, {"units": _DAYS}, np.array([54800, 54801]), {"units": _DAYS, "calendar": "noleap"},
    ),
    "control-standard": (_STANDARD, {"units": _DAYS}, np.array([54800, 54801]), {"units": _DAYS}),
}  # fmt: skip


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("how", ["append", "region"])
@pytest.mark.parametrize("case", _CASES)
def test_partly_encoded_values_are_not_stored_as_others(pool, case, how):
    old, encoding, raw, attrs = _CASES[case]
    write_dataset(xr.Dataset({"v": ("t", old)}), "ds", encoding={"v": encoding}, pool=pool)
    given = xr.Dataset({"v": ("t", raw, attrs)})
    place = {"append_dim": "t"} if how == "append" else {"region": {"t": slice(0, 2)}}
    try:
        write_dataset(given, "ds", pool=pool, **place)
    except ValueError:
        assert case in ("no-offset", "no-calendar")
        return
    meant = xr.decode_cf(given).v.values
    read = xr.open_dataset("ds", engine="saltpan", pool=pool).v.values[-2:]
    if "units" in attrs:
        assert [str(each)[:10] for each in read] == [str(each)[:10] for each in meant]
    else:
        np.testing.assert_allclose(read, meant, atol=0.06)


@pytest.mark.parametrize("reuse", ["dataset", "buffer", "control"])
def test_a_delayed_append_has_the_values_of_its_call(pool, reuse):
    def step(day, rain):
        variables = {"temp": ("time", da.full(1, 10.0 * day)), "rain": ("time", rain)}
        return xr.Dataset(variables, {"time": [day]})

    write_dataset(dataset := step(0, np.zeros(1)), "run", pool=pool)
    buffer, jobs = np.zeros(1), []
    for day in (1, 2, 3):
        buffer[:] = day
        if reuse == "dataset":
            dataset["time"] = [day]
            dataset["temp"] = "time", da.full(1, 10.0 * day)
            dataset["rain"] = "time", buffer.copy()
        else:
            dataset = step(day, buffer if reuse == "buffer" else buffer.copy())
        jobs.append(write_dataset(dataset, "run", append_dim="time", compute=False, pool=pool))
    for job in jobs:
        job.compute()
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    got = [read[name].values.tolist() for name in ("time", "temp", "rain")]
    assert got == [[0, 1, 2, 3], [0, 10, 20, 30], [0, 1, 2, 3]]


_WORK = {
    "coarsen": lambda ds: ds.coarsen(level=2).mean(),
    "reindex": lambda ds: ds.reindex(level=[0.5, 1.5], method="nearest"),
    "concat": lambda ds: xr.concat([ds, ds.isel(level=[0]).astype(float) / 4], "level"),
    "share-of-a-mask": lambda ds: ds[["wet"]].drop_vars("level").coarsen(level=4).mean(),
    "control-no-encoding": lambda ds: ds.coarsen(level=2).mean().drop_encoding(),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("work", _WORK)
def test_a_result_is_stored_as_it_is_or_refused(pool, work):
    variables = {"count": ("level", [1, 2, 4, 7]), "wet": ("level", np.array([1, 0, 0, 0], bool))}
    write_dataset(xr.Dataset(variables, {"level": [0, 1, 2, 3]}), "source", pool=pool)
    result = _WORK[work](xr.open_dataset("source", engine="saltpan", pool=pool))
    try:
        write_dataset(result, "result", pool=pool)
    except ValueError:
        assert "control" not in work
        return
    xr.testing.assert_equal(xr.open_dataset("result", engine="saltpan", pool=pool), result)


@pytest.mark.parametrize("mode", ["a", "r+"])
@pytest.mark.parametrize("case", ["leftover", "control-same-labels", "control-used"])
def test_a_leftover_index_does_not_relabel_stored_values(pool, mode, case):
    values = {"temp": (("time", "lat"), [[250.0, 300.0]]), "mean": ("time", [0.0])}
    stored = xr.Dataset(values | {"zonal": ("lat", [0.0, 0.0])}, {"time": [0], "lat": [80, 0]})
    write_dataset(stored, "run", pool=pool)
    work = xr.open_dataset("run", engine="saltpan", pool=pool)
    work = work if case == "control-same-labels" else work.sortby("lat")
    work["mean"] = work.temp.mean("lat")
    work = work.drop_vars(["temp"] if case == "control-used" else ["temp", "zonal"])
    try:
        write_dataset(work, "run", mode=mode, pool=pool)
    except ValueError:
        assert case != "control-same-labels"
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    assert np.array_equal(read.temp.sel(lat=80), [250])


@pytest.mark.parametrize(
    "how", [{"template": True}, {"compute": False}], ids=["template", "delayed"]
)
@pytest.mark.parametrize("mode", ["a", pytest.param("w", id="control")])
def test_old_values_do_not_appear_at_the_labels_of_a_template(pool, mode, how):
    write_dataset(
        xr.Dataset({"temp": ("year", [1.0, 2.0])}, {"year": [2000, 2001]}), "run", pool=pool
    )
    future = xr.Dataset({"temp": ("year", da.full(2, 9.0))}, {"year": [2050, 2051]})
    try:
        write_dataset(future, "run", mode=mode, pool=pool, **how)
    except ValueError:
        assert mode == "a"
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    is_unchanged = read.year.values.tolist() == [2000, 2001] and read.temp.values.tolist() == [1, 2]
    assert is_unchanged or np.isnan(read.temp).all(), read.temp.to_series().to_dict()


@pytest.mark.parametrize("how", ["store", "control"])
def test_an_append_through_the_store_does_not_relabel(pool, how):
    first = xr.Dataset({"temp": (("time", "lat"), [[250.0, 300.0]])}, {"time": [0], "lat": [80, 0]})
    write_dataset(first, "run", pool=pool)
    second = first.assign_coords(time=[1]).sortby("lat")
    with contextlib.suppress(ValueError):
        if how == "store":
            second.dump_to_store(SaltpanStore(pool, "run", append_dim="time"))
        else:
            write_dataset(second, "run", append_dim="time", pool=pool)
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    assert np.all(read.temp.sel(lat=80) == 250)


def _read(pool):
    return xr.open_dataset("run", engine="saltpan", pool=pool)


@pytest.mark.parametrize("units", ["km", pytest.param("m", id="control")])
def test_a_kept_coordinate_in_other_units_is_refused(pool, units):
    def step(time, units):
        coords = {"time": [time], "z": ("z", [1.0, 2.0], {"units": units})}
        return xr.Dataset({"v": (("time", "z"), [[1.0, 2.0]])}, coords)

    write_dataset(step(0, "m"), "run", pool=pool)
    with pytest.raises(ValueError, match="units") if units == "km" else contextlib.nullcontext():
        write_dataset(step(1, units), "run", append_dim="time", pool=pool)


@pytest.mark.parametrize("number", [2**53 + 1, pytest.param(2**53, id="control")])
def test_an_integer_is_not_rounded_to_a_double(pool, number):
    write_dataset(xr.Dataset({"id": ("n", [np.nan])}), "run", pool=pool)
    with contextlib.suppress(ValueError):
        write_dataset(xr.Dataset({"id": ("n", [number])}), "run", append_dim="n", pool=pool)
        assert int(_read(pool).id[1]) == number


def test_an_append_along_a_dimension_that_is_there_twice_is_refused(pool):
    write_dataset(xr.Dataset({"cov": (("t", "t"), np.ones((3, 3)))}), "run", pool=pool)
    more = xr.Dataset({"cov": (("t", "t"), np.full((2, 2), 2.0))})
    with pytest.raises(ValueError, match="twice"):
        write_dataset(more, "run", append_dim="t", pool=pool)


@pytest.mark.parametrize("name", [".group", pytest.param(".other", id="control")])
def test_a_variable_with_the_markers_name_does_not_vanish(pool, name):
    with contextlib.suppress(ValueError):
        write_dataset(xr.Dataset({name: ("n", [1]), "other": 1}), "run", pool=pool)
        assert name in _read(pool)


@pytest.mark.parametrize("how", ["assign", "control"])
def test_assigning_attributes_keeps_the_axes_and_the_datasets_own(pool, how):
    write_dataset(xr.Dataset({"v": ("time", [1.0])}, attrs={"doi": "10.1/x"}), "run", pool=pool)
    if how == "assign":
        pool.open("run/v").attrs = {"units": "K"}
    else:
        pool.open("run/v").attrs["units"] = "K"
    assert (_read(pool).v.dims, _read(pool).attrs) == (("time",), {"doi": "10.1/x"})


def test_clearing_attributes_keeps_the_axes_and_the_datasets_own(pool):
    given = xr.Dataset({"v": ("time", [1.0], {"units": "K"})}, attrs={"doi": "10.1/x"})
    write_dataset(given, "run", pool=pool)
    attrs = pool.open("run/v").attrs
    pool.open("run/v").attrs["later"] = 1
    attrs.clear()
    read = _read(pool)
    assert (read.v.dims, read.v.attrs, read.attrs) == (("time",), {}, {"doi": "10.1/x"})
    assert "units" not in attrs


def test_putting_attributes_back_keeps_the_datasets_newer_ones(pool):
    write_dataset(xr.Dataset({"v": ("time", [1.0])}, attrs={"title": "draft"}), "run", pool=pool)
    saved, final = pool.open("run/v").attrs.copy(), {"title": "final", "doi": "10.1/x"}
    write_dataset(xr.Dataset(attrs=final), "run", mode="a", pool=pool)
    pool.open("run/v").attrs = saved | {"units": "K"}
    assert (_read(pool).attrs, _read(pool).v.attrs) == (final, {"units": "K"})


@pytest.mark.parametrize("how", ["update", "assign"])
def test_copying_attributes_keeps_the_axes_and_the_datasets_own(pool, how):
    for name, dims, attrs in ("obs", ("y", "x"), {"units": "K"}), ("run", ("x", "y"), {}):
        given = xr.Dataset({"v": (dims, np.eye(2), attrs)}, attrs={"title": name})
        write_dataset(given, name, pool=pool)
    array, theirs = pool.open("run/v"), pool.open("obs/v").attrs
    array.attrs.update(theirs) if how == "update" else setattr(array, "attrs", theirs)
    read = _read(pool)
    assert (read.v.dims, read.v.attrs, read.attrs) == (("x", "y"), {"units": "K"}, {"title": "run"})


@pytest.mark.parametrize("how", ["update", "assign"])
def test_a_dataset_that_is_converted_array_by_array_keeps_its_attributes(pool, how):
    given = xr.Dataset(dict.fromkeys("vw", ("x", [1])), attrs={"doi": "10.1/x"})
    write_dataset(given, "run", pool=pool)
    for name in "run/v", "run/w":
        old, new = pool.open(name), pool.create("new", 1, "f4")
        new.attrs.update(old.attrs) if how == "update" else setattr(new, "attrs", old.attrs)
        pool.rename({"new": name}, replacing=[name])
    assert _read(pool).attrs == given.attrs


def test_a_plain_array_that_copies_attributes_keeps_the_datasets_own(pool):
    for name in "obs", "run":
        write_dataset(xr.Dataset({"v": ("x", [1])}, attrs={"title": name}), name, pool=pool)
    pool.create("run/w", 1).attrs.update(pool.open("obs/v").attrs)
    assert _read(pool).attrs == {"title": "run"}


def test_copying_attributes_one_by_one_keeps_the_axes(pool):
    for name, dims in ("obs", ("y", "x")), ("run", ("x", "y")):
        write_dataset(xr.Dataset({"v": (dims, np.eye(2))}), name, pool=pool)
    for key, value in pool.open("obs/v").attrs.items():
        pool.open("run/v").attrs[key] = value
    assert _read(pool).v.dims == ("x", "y")


def test_naming_axes_through_the_attributes_raises_and_names_the_way(pool):
    array, names = pool.create("a", (2, 2), dims=["y", "x"]), {"_ARRAY_DIMENSIONS": ["x", "y"]}
    for attempt in (
        lambda: array.attrs.update(names, units="K"),
        lambda: array.attrs.__setitem__("_ARRAY_DIMENSIONS", ["x", "y"]),
        lambda: setattr(array, "attrs", names),
        lambda: pool.create("b", (2, 2), attrs=names),
    ):
        with pytest.raises(ValueError, match=r"array\.dims"):
            attempt()
    assert (array.dims, array.attrs, pool.list()) == (("y", "x"), {}, ["a"])
    array.dims = ["lon", "lat"]
    assert array.dims == ("lon", "lat")


@pytest.mark.parametrize("lazy", ["temp", "height"])
def test_a_delayed_write_changes_labels_and_values_together(pool, lazy):
    def run(start):
        labels = {"year": [start, start + 1], "height": ("year", [start / 2, start / 4])}
        return xr.Dataset({name: ("year", [start, 1.0]) for name in ("temp", "salt")}, labels)

    write_dataset(run(2000), "run", pool=pool)
    future = run(2050)
    future[lazy] = future[lazy].variable.chunk()
    later = write_dataset(future, "run", mode="a", compute=False, pool=pool)
    xr.testing.assert_equal(_read(pool), run(2000))
    later.compute()
    xr.testing.assert_equal(_read(pool), run(2050))


def test_packed_numbers_without_a_fill_value_do_not_become_missing(pool):
    encoding = {"v": {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -999}}
    write_dataset(xr.Dataset({"v": ("t", [1.0])}), "run", encoding=encoding, pool=pool)

    def append(number):
        raw = xr.Dataset({"v": ("t", np.array([number], "i2"), {"scale_factor": 0.01})})
        write_dataset(raw, "run", append_dim="t", pool=pool)

    append(-998)
    with pytest.raises(ValueError, match="cannot hold"):
        append(-999)


def test_degrees_may_be_spelled_in_any_of_the_usual_ways(pool):
    def step(units):
        return xr.Dataset({"v": (("t", "y"), [[1.0]])}, {"y": ("y", [5.0], {"units": units})})

    write_dataset(step("degrees_north"), "run", pool=pool)
    write_dataset(step("degree_N"), "run", append_dim="t", pool=pool)
    with pytest.raises(ValueError, match="units"):
        write_dataset(step("degrees_east"), "run", append_dim="t", pool=pool)


def _delayed_appends(pool, count):
    def step(day):
        return xr.Dataset({"temp": ("time", da.full(1, float(day)))})

    write_dataset(step(0), "run", pool=pool)
    options = {"append_dim": "time", "allow_repeats": True, "compute": False, "pool": pool}
    return [write_dataset(step(day), "run", **options) for day in range(1, count + 1)]


@pytest.mark.parametrize("scheduler", ["threads", "synchronous"])
def test_delayed_appends_that_are_computed_together_keep_their_order(pool, scheduler):
    jobs = _delayed_appends(pool, 9)
    dask.compute(jobs[:0:-1], scheduler=scheduler)
    assert pool.open("run/temp")[:].tolist() == [0, *range(2, 10)]


@pytest.mark.parametrize("scheduler", ["threads", "synchronous"])
@pytest.mark.parametrize("how", ["arguments", "one each", "some", "not optimized"])
def test_delayed_appends_keep_their_order_in_any_graph(pool, how, scheduler):
    jobs, report = _delayed_appends(pool, 7)[:0:-1], dask.delayed(lambda *_: None)
    wanted = {
        "arguments": report(*jobs),
        "one each": [report(job) for job in jobs],
        "some": [jobs[::2], report(*jobs[1::2])],
    }.get(how, jobs)
    dask.compute(wanted, scheduler=scheduler, optimize_graph=how != "not optimized")
    assert pool.open("run/temp")[:].tolist() == [0, *range(2, 8)]


@pytest.mark.parametrize("scheduler", ["threads", "synchronous"])
def test_persisted_appends_can_be_computed_with_later_ones(pool, scheduler):
    jobs = _delayed_appends(pool, 6)
    with dask.config.set(scheduler=scheduler):
        dask.compute(*jobs[:2:-1], *dask.persist(*jobs[:3]))
    assert pool.open("run/temp")[:].tolist() == list(range(7))


def test_delayed_appends_keep_their_order_when_they_are_fused_with_other_tasks(pool):
    """The scheduler "processes" fuses first. Threads stand in for its workers, which start slowly."""
    with ThreadPoolExecutor(1) as workers:
        checkpoint(*_delayed_appends(pool, 9)).compute(scheduler="processes", pool=workers)
    assert pool.open("run/temp")[:].tolist() == list(range(10))


def test_an_append_waits_for_a_thread_that_is_importing_the_module_of_turns(stand_ins):
    """The first delayed append of a process imports it."""
    code = """
        import importlib.machinery, threading, xarray as xr
        from saltpan.xarray import write_dataset
        step = xr.Dataset({"temp": ("time", [1.0])})
        write_dataset(step, "run", pool=pool)
        loader, is_importing = importlib.machinery.SourceFileLoader, threading.Event()
        run, has_ended = loader.exec_module, threading.Event()

        def stall(self, module):
            if module.__name__ == "saltpan.xarray._turns":
                is_importing.set()
                has_ended.wait(1)  # It runs out if the append waits, as it should.
            run(self, module)

        loader.exec_module = stall
        threading.Thread(target=__import__, args=["saltpan.xarray._turns"]).start()
        is_importing.wait()
        try:
            write_dataset(step, "run", append_dim="time", pool=pool)
        finally:
            has_ended.set()
        print(len(pool.open("run/temp")))
    """
    done = subprocess.run(
        [sys.executable, "-c", f"import saltpan\npool = saltpan.connect(node=0)\nif 1:{code}"],
        env=stand_ins.env, capture_output=True, text=True, timeout=120,
    )  # fmt: skip
    assert done.stdout == "2\n", done.stderr


def test_a_delayed_append_that_was_overtaken_raises(pool):
    jobs = _delayed_appends(pool, 4)
    jobs[2].compute()
    for job in jobs[:2]:
        with pytest.raises(saltpan.Error, match="has gone first"):
            job.compute()
    dask.compute(jobs[2:])
    assert pool.open("run/temp")[:].tolist() == [0, 3, 4]


@pytest.mark.parametrize("reuse", ["dataset", "control"])
def test_a_delayed_region_has_the_values_of_its_call(pool, reuse):
    write_dataset(xr.Dataset({"temp": ("time", np.zeros(2))}), "run", pool=pool)
    step, jobs = xr.Dataset({"temp": ("time", da.zeros(1))}), []
    for day in (0, 1):
        step = step if reuse == "dataset" else step.copy(deep=True)
        step.temp[:] = day + 1.0
        region = {"time": slice(day, day + 1)}
        jobs.append(write_dataset(step, "run", region=region, compute=False, pool=pool))
    for job in jobs:
        job.compute()
    assert pool.open("run/temp")[:].tolist() == [1, 2]


@pytest.mark.parametrize("mode", ["a", "r+"])
@pytest.mark.parametrize("stored_as", ["groups", "control-tree"])
def test_a_tree_does_not_put_values_at_a_groups_old_labels(pool, stored_as, mode):
    root = xr.Dataset({"area": ("lat", [1.0, 6.0])}, {"lat": [80, 0]})
    group = xr.Dataset({"temp": ("lat", [250.0, 300.0])}, {"lat": [80, 0]})
    if stored_as == "groups":
        write_dataset(root, "run", pool=pool)
        write_dataset(group, "run", group="air", pool=pool)
    else:
        write_datatree(xr.DataTree.from_dict({"/": root, "air": group}), "run", pool=pool)
    tree = xr.open_datatree("run", engine="saltpan", pool=pool).load()
    with contextlib.suppress(ValueError):
        write_datatree(tree.isel(lat=slice(None, None, -1)), "run", mode=mode, pool=pool)
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    temp = read["air/temp"]
    assert temp.sel({temp.dims[0]: 80}) == 250


@pytest.mark.parametrize("how", ["tree", "flat", "control-group"])
def test_a_new_variable_does_not_land_at_a_groups_other_labels(pool, how):
    write_dataset(xr.Dataset(coords={"lat": [0, 80]}), "run", pool=pool)
    stored = xr.Dataset({"wind": ("lat", [9.0, 1.0])}, {"lat": [80, 0]})
    write_dataset(stored, "run", group="air", pool=pool)
    temp, labels = xr.Dataset({"temp": ("lat", [300.0, 250.0])}), {"lat": [0, 80]}
    try:
        if how == "tree":
            tree = xr.DataTree.from_dict({"/": xr.Dataset(coords=labels), "air": temp})
            write_datatree(tree, "run", mode="a", pool=pool)
        elif how == "flat":
            flat = temp.rename(temp="air/temp").assign_coords(labels)
            write_dataset(flat, "run", mode="a", pool=pool)
        else:
            write_dataset(temp.assign_coords(labels), "run", group="air", mode="a", pool=pool)
    except ValueError:
        return
    assert xr.open_dataset("run", engine="saltpan", group="air", pool=pool).temp.sel(lat=80) == 250


@pytest.mark.parametrize("how", ["write_dataset", "import_files"])
@pytest.mark.parametrize("along", ["x", pytest.param("t", id="control")])
def test_an_append_to_a_lone_array_leaves_it_its_name(pool, tmp_path, along, how):
    pool.create("run/temp", (2, 2), "f8", dims=("t", "x"), mode=0o640)[:] = 1
    more = xr.Dataset({"temp": (("t", "x"), np.full((2, 2), 2.0))})
    if how == "write_dataset":
        write_dataset(more, "run/temp", append_dim=along, pool=pool)
    else:
        more.to_netcdf(tmp_path / "more.nc", encoding={"temp": {"_FillValue": None}})
        options = {"along": along, "by": "order", "append": True, "start": 2}
        import_files(pool, [tmp_path / "more.nc"], "run/temp", **options)
    assert (pool.list("run"), pool.open("run/temp").mode) == (["run/temp"], 0o640)
    xr.testing.assert_equal(_read(pool), xr.concat([more / 2, more], along))


def test_a_delayed_append_of_loaded_values_waits_for_the_earlier_ones(pool):
    def append(values):
        step = xr.Dataset({"temp": ("time", values)})
        return write_dataset(
            step, "mixed", append_dim="time", allow_repeats=True, compute=False, pool=pool
        )

    write_dataset(xr.Dataset({"temp": ("time", [0.0])}), "mixed", pool=pool)
    append([1.0])
    assert pool.open("mixed/temp")[:].tolist() == [0, 1]  # As in Zarr, while none is waiting.
    dask.compute([append(da.full(1, 2.0)), append([3.0]), append(da.full(1, 4.0))])
    assert pool.open("mixed/temp")[:].tolist() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("mode", ["r+", "a"])
def test_undecoded_bounds_have_the_units_of_a_coordinate_that_stays(pool, mode):
    attrs = {"units": _DAYS, "calendar": "noleap", "bounds": "edges"}
    given = xr.Dataset({"edges": (("time", "side"), [[0, 2], [2, 4]])}, {"time": [1, 3]})
    given.time.attrs = attrs
    write_dataset((given * 0).assign(temp=("time", [1.0, 2.0])), "run", pool=pool)
    place = {"region": {"time": slice(0, 2)}} if mode == "r+" else {}
    write_dataset(given, "run", mode=mode, pool=pool, **place)
    assert pool.open("run/edges")[:].tolist() == [[0, 2], [2, 4]]
    given.time.attrs = {"bounds": "edges"}
    with pytest.raises(ValueError, match="holds times"):
        write_dataset(given, "run", mode=mode, pool=pool, **place)


def test_a_write_whose_own_batch_has_ended_is_refused(pool, monkeypatch):
    write_dataset(xr.Dataset({"u": ("time", np.zeros(2))}), "run", pool=pool)
    store = _writer.store_chunks

    def store_late(chunked, batch):
        pool.outcome(batch)  # This ends it, as the loss of its node's lease would.
        return store(chunked, batch=batch)

    monkeypatch.setattr(_writer, "store_chunks", store_late)
    step = xr.Dataset({"u": ("time", da.ones(1))})
    with pytest.raises(saltpan.Refused):
        write_dataset(step, "run", region={"time": slice(1)}, pool=pool)
    assert pool.open("run/u")[:].tolist() == [0, 0]


def test_a_delayed_append_does_not_land_behind_a_later_one_that_was_made_at_once(pool):
    (job,) = _delayed_appends(pool, 1)
    for day in (2.0, 3.0):
        write_dataset(xr.Dataset({"temp": ("time", [day])}), "run", append_dim="time", pool=pool)
    with pytest.raises(saltpan.Error, match="has gone first"):
        job.compute()
    assert pool.open("run/temp")[:].tolist() == [0, 2, 3]


def test_an_append_along_another_dimension_overtakes_no_delayed_one(pool):
    (job,) = _delayed_appends(pool, 1)
    write_dataset(xr.Dataset({"depth": ("buoy", [5.0])}), "run", mode="a", pool=pool)
    write_dataset(xr.Dataset({"depth": ("buoy", [6.0])}), "run", append_dim="buoy", pool=pool)
    job.compute()
    assert pool.open("run/temp")[:].tolist() == [0, 1]
    assert pool.open("run/depth")[:].tolist() == [5, 6]


def test_a_delayed_append_that_is_done_with_keeps_no_connection(stand_ins):
    """A call that is given no `Pool` makes its own, so a loop over datasets would keep many."""
    pool = stand_ins.connect()
    dask.compute(_delayed_appends(pool, 1), scheduler="synchronous")
    connection = weakref.ref(pool)
    del pool
    gc.collect()
    assert connection() is None


@pytest.mark.parametrize(
    ("dtype", "times"),
    [("M8", np.array(["2020-01-01"] * 2, "M8[D]")), ("M8", "2020"), ("m8", np.ones(2, "m8[s]"))],
)
def test_an_array_with_no_unit_refuses_times_that_have_one(pool, dtype, times):
    array = pool.create("times", 2, dtype)
    with pytest.raises(ValueError, match="unit"):
        array[:] = times
    assert not array[:].view("i8").any()
    array[:] = "NaT"
    assert np.isnat(array[:]).all()


def _variables(names, **attrs):
    return xr.Dataset(dict.fromkeys(names, ("x", [1])), attrs=attrs)


def _attrs_after_a_write(pool, group=None):
    """Of the variables that were there, so that it shows what is lost for good."""
    write_dataset(_variables("", note="more"), "d", group=group, mode="a", pool=pool)
    pool.delete(f"d/{group}/new" if group else "d/new")
    return xr.open_dataset("d", engine="saltpan", group=group, pool=pool).attrs


@pytest.mark.parametrize("source", ["hist", "ssp"], ids=["control", "another group"])
def test_copying_attributes_within_a_tree_keeps_the_groups_own(pool, source):
    groups = {name: _variables("v", run=name) for name in ("hist", "ssp")}
    write_datatree(xr.DataTree.from_dict(groups), "d", pool=pool)
    pool.create("d/hist/new", 1).attrs.update(pool.open(f"d/{source}/v").attrs)
    assert _attrs_after_a_write(pool, "hist") == {"run": "hist", "note": "more"}


@pytest.mark.parametrize("how", ["control", "moved", "restored"])
def test_copying_attributes_into_a_renamed_dataset_keeps_its_own(pool, how):
    write_dataset(_variables("ab", run="obs"), "obs", pool=pool)
    write_dataset(_variables("v", run="model"), "d" if how == "control" else "draft", pool=pool)
    if how == "moved":
        pool.move("draft", "d")
    elif how == "restored":
        pool.create_snapshot("s")
        housekeeping.restore_snapshot(pool, "s", "draft", to="d")
    pool.create("d/new", 1).attrs.update(pool.open("obs/b").attrs)
    assert _attrs_after_a_write(pool) == {"run": "model", "note": "more"}
