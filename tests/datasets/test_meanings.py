"""Values that stay keep their labels, and values that are added must have the stored ones."""

import contextlib
from functools import partial

import dask
import netCDF4
import numpy as np
import pytest
import xarray as xr

from saltpan import housekeeping
from saltpan.transfer import import_dataset
from saltpan.xarray import write_dataset, write_datatree

LAT = np.array([[-30.0, -31], [0, 1], [30, 31]])
GRID = ("y", "x")


def opened(pool, name="d", **how):
    return xr.load_dataset(name, engine="saltpan", pool=pool, **how)


@contextlib.contextmanager
def refused(pool, match):
    before = opened(pool)
    with pytest.raises(ValueError, match=match):
        yield
    xr.testing.assert_identical(opened(pool), before)


@pytest.fixture
def write(pool):
    return partial(write_dataset, name="d", pool=pool)


@pytest.mark.parametrize(
    ("name", "how"),
    [("v", {"region": {"time": slice(1)}}), ("v", {"append_dim": "time"}), ("w", {"mode": "a"})],
    ids=["region", "append", "add"],
)
@pytest.mark.parametrize("label", ["y", "lat", "y_bnds"])
def test_a_group_that_is_named_by_its_path_keeps_what_it_inherits(pool, label, name, how):
    y = ("y", [1, 2, 3], {"bounds": "y_bnds"})
    grid = xr.Dataset({"y_bnds": (("y", "nv"), LAT)}, {"y": y, "lat": (GRID, LAT)})
    field = xr.Variable(("time", *GRID), [LAT], {"coordinates": "lat"})
    write_dataset(grid, "d", pool=pool)
    write_dataset(xr.Dataset({"v": field}), "d/a/b", pool=pool)
    given = grid.assign({name: field})
    with refused(pool, f"'{label}'"):
        write_dataset(given.assign({label: given[label].variable[::-1]}), "d/a/b", pool=pool, **how)
    write_dataset(given, "d/a/b", pool=pool, **how)


def test_a_variable_that_is_named_alone_keeps_its_labels(pool, write):
    write(whole := xr.Dataset({"v": (GRID, LAT)}, {"x": [1, 2]}))
    with refused(pool, "'x'"):
        write(whole.sortby("x", ascending=False), name="d/v", region={"y": slice(3)})
    write(whole, name="d/v", region={"y": slice(3)})


def test_a_region_finds_its_place_by_an_inherited_index(pool, write):
    whole = xr.Dataset({"v": ("time", [1.0, 2.0])}, {"time": [10, 20]})
    write_datatree(xr.DataTree.from_dict({"/": whole[["time"]], "g": whole}), "d", pool=pool)
    write(whole.isel(time=[1]) * 2, group="g", region="auto")
    assert opened(pool)["g/v"].values.tolist() == [1, 4]
    with refused(pool, "'time'"):
        write(whole.isel(time=[1]), group="g", region={"time": slice(1)})
    with refused(pool, "from a group above"):
        write(whole.assign_coords(time=[30, 40]), group="g", append_dim="time")


@pytest.mark.parametrize("is_stored", [False, True])
def test_a_coordinate_that_comes_along_with_another_relabels_nothing(pool, write, is_stored):
    grid = xr.Dataset(coords={"lat": (GRID, LAT), "area": (GRID, np.ones((3, 2)))})
    write(grid.assign(v=(GRID, LAT)).drop_vars([] if is_stored else "area"))
    with refused(pool, "'lat'"):
        write(grid.isel(y=[2, 1, 0])[["area"]], mode="a")
    write(grid[["area"]], mode="a")


def test_a_scalar_that_comes_along_with_an_index_relabels_nothing(pool, write):
    write(whole := xr.Dataset({"v": ("x", [1.0, 2.0])}, {"x": [1, 2], "depth": 5.0}))
    with refused(pool, "'depth'"):
        write(whole.assign_coords(x=[3, 4], depth=500.0)[["x"]], mode="a")
    write(whole.assign_coords(x=[3, 4])[["x"]], mode="a")
    assert opened(pool).x.values.tolist() == [3, 4]


def test_a_coordinate_alone_is_meant_to_relabel(pool, write):
    write(xr.Dataset({"v": (GRID, LAT)}, {"lat": (GRID, LAT)}))
    write(xr.Dataset(coords={"lat": (GRID, LAT + 1)}), mode="a")
    assert (opened(pool).lat == LAT + 1).all()


def test_coordinates_that_are_given_as_data_relabel_together(pool, write):
    write(whole := xr.Dataset({"v": (GRID, LAT)}, {"lat": (GRID, LAT), "lon": (GRID, LAT)}))
    write(whole.reset_coords()[["lat", "lon"]] + 1, mode="a")
    assert (opened(pool).lon == LAT + 1).all()


def step(time):
    names = {"grid_mapping": "crs", "cell_measures": "area: area"}
    flags = {"flag_values": np.array([0, 1], "i1"), "flag_meanings": "sea ice"}
    attrs = {"units": "1", "cell_methods": "time: mean", "history": f"step {time}"}
    z = {"positive": "down", "bounds": "z_bnds", "formula_terms": "b: b"}
    crs = {"grid_mapping_name": "rotated_latitude_longitude", "grid_north_pole_latitude": 39.1}
    return xr.Dataset(
        {
            "v": (("time", "z", *GRID), np.zeros((1, 2, 3, 2), "i1"), attrs | names | flags),
            "z_bnds": (("z", "nv"), [[0.0, 2], [2, 4]]),
            "b": ("z", [0.1, 0.2]),
            "area": (GRID, LAT**2),
            "crs": ((), time, crs),
        },
        {"time": [time], "z": ("z", [1.0, 3], z), "lat": (GRID, LAT), "height": 2.0},
    )


@pytest.mark.parametrize("label", ["lat", "height", "z_bnds", "b", "area"])
def test_added_values_need_every_label_of_the_stored_ones(pool, write, label):
    write(step(0))
    other = step(0).assign({label: step(0)[label].variable + 1})
    for mode in ("a", "a-"):
        with refused(pool, f"'{label}'"):
            write(other.assign_coords(time=[1]), append_dim="time", mode=mode)
    with refused(pool, f"'{label}'"):
        write(other.rename(v="w"), mode="a")
    write(step(1), append_dim="time", mode="a-")


def test_labels_that_a_delayed_write_has_yet_to_store_refuse_nothing(pool, write):
    first = write(step(0).chunk(), compute=False)
    dask.compute(first, write(step(1).chunk(), append_dim="time", compute=False), scheduler="sync")
    assert opened(pool).z_bnds.equals(step(0).z_bnds)
    write(step(0).chunk(), mode="w", template=True)
    write(step(0).rename(v="w"), mode="a")
    assert opened(pool).w.equals(step(0).v)


@pytest.mark.parametrize(
    ("name", "key", "other", "same"),
    [
        ("crs", "grid_north_pole_latitude", -10.0, np.float32(39.1)),
        ("z", "positive", "up", "DOWN"),
        ("v", "flag_meanings", "ice sea", "sea  ice"),
        ("v", "flag_values", [1, 0], [0, 1]),
        ("v", "cell_methods", "time: maximum", "time: mean (interval: 1 hour)"),
        ("v", "units", b"%", b"1"),
        ("v", "units", 0.001, 1),
    ],
)
def test_added_values_need_the_meaning_of_the_stored_ones(pool, write, name, key, other, same):
    write(given := step(0))
    append = {"append_dim": "time", "allow_repeats": True}
    for how in ({"mode": "r+"}, {"region": {"time": slice(1)}}, append):
        given[name].attrs[key] = other
        with refused(pool, key):
            write(given, **how)
        given[name].attrs[key] = same
        write(given, **how)


def test_an_appended_enum_needs_the_stored_labels(pool, write, tmp_path):
    def all_sea(**labels):
        with netCDF4.Dataset(path := tmp_path / f"{labels['sea']}.nc", "w") as file:
            file.createDimension("time", None)
            kind = file.createEnumType("u1", "kind", labels)
            file.createVariable("cover", kind, ("time",))[:] = np.array([labels["sea"]], "u1")
        return path

    import_dataset(pool, first := all_sea(sea=0, ice=1), "d")
    with refused(pool, "enum"):
        write(xr.load_dataset(all_sea(ice=0, sea=1)), append_dim="time")
    write(xr.load_dataset(first), append_dim="time")


def limited(values, dtype="f4", **attrs):
    return xr.decode_cf(xr.Dataset({"v": ("time", np.array(values, dtype), attrs)}))


@pytest.mark.parametrize(
    "coding",
    [{}, {"dtype": "i2", "scale_factor": 0.1}, {"units": "hours since 2020-01-01"}],
    ids=["plain", "packed", "times"],
)
@pytest.mark.filterwarnings("ignore:saving variable")
def test_no_valid_value_is_added_beyond_the_stored_limits(pool, write, coding):
    write(limited([10, 12], valid_min=10, valid_max=12, **coding))
    for limits in ({}, {"valid_range": [12, 13]}):
        with refused(pool, "valid_max"):
            write(limited([12, 13], **limits, **coding), append_dim="time")
        write(limited([12], **limits, **coding), append_dim="time")
    del pool.open("d/v").attrs["valid_max"]
    write(limited([12, 13], **coding), append_dim="time")


def test_a_value_that_is_beyond_its_own_limits_stays_missing(pool, write):
    write(limited([10], valid_range=[0, 50]))
    with refused(pool, "would be valid"):
        write(limited([40], valid_range=[0, 30]), append_dim="time")
    write(limited([99, np.nan], valid_range=[0, 30]), append_dim="time")


@pytest.mark.parametrize("decode_coords", [True, "all"])
def test_a_flat_copy_keeps_what_the_variables_of_a_group_name(pool, write, decode_coords):
    write(step(0), group="a/b")
    write(opened(pool, decode_coords=decode_coords), name="copy")
    old, new = (opened(pool, name, group="a/b") for name in ("d", "copy"))
    xr.testing.assert_identical(new, old)


@pytest.mark.parametrize("label", ["lat", "b"])
def test_a_label_that_was_written_as_its_fill_value_is_no_gap(pool, write, tmp_path, label):
    first = step(0).assign({label: step(0)[label].variable * {"lat": np.nan, "b": 0}[label]})
    write(first.assign(b=first.b.astype(int)))
    housekeeping.back_up(pool, "d", tmp_path / "backup")
    housekeeping.restore_backup(pool, tmp_path / "backup", overwrite=True)
    with refused(pool, f"'{label}'"):
        write(step(1).assign(b=("z", [0, int(label == "b")])), append_dim="time")


def drifters(ids, counts):
    row_size = ("drifter", counts, {"sample_dimension": "obs"})
    return xr.Dataset(
        {"row_size": row_size, "of": ("obs", np.repeat(ids, counts))}, {"drifter": ids}
    )


@pytest.mark.parametrize("counts", [[1, 2], [2, 1]], ids=["same counts", "others"])
def test_a_contiguous_ragged_array_grows_by_one_dimension_at_a_time(pool, counts):
    write_dataset(drifters([10, 20], [1, 2]), "d", pool=pool)
    for ids, dim in ([10, 20], "obs"), ([30, 40], "drifter"):
        with refused(pool, "'row_size' counts the rows"):
            write_dataset(drifters(ids, counts), "d", append_dim=dim, pool=pool)
    for name, dim in ("of", "obs"), ("row_size", "drifter"):
        write_dataset(drifters([30, 40], counts)[[name]], "d", append_dim=dim, pool=pool)
    xr.testing.assert_identical(opened(pool), drifters([10, 20, 30, 40], [1, 2, *counts]))


def test_an_append_to_an_indexed_ragged_array_keeps_its_stations(pool):
    def reports(*ids):
        station = ("station", [*ids], {"cf_role": "timeseries_id"})
        return xr.Dataset({"id": station, "at": ("obs", [0, 1], {"instance_dimension": "station"})})

    write_dataset(reports(10, 20), "d", pool=pool)
    with refused(pool, "'id' differs"):
        write_dataset(reports(20, 10), "d", append_dim="obs", pool=pool)
    write_dataset(reports(10, 20), "d", append_dim="obs", pool=pool)
    assert opened(pool).sizes["obs"] == 4


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("newer", ["salt", "deep/salt"])
def test_an_append_does_not_relabel_a_variable_that_outlasted_a_restore(pool, newer):
    def days(*labels):
        return xr.Dataset({"temp": ("time", [*labels])}, {"time": [*labels]})

    write_dataset(days(0, 1), "d", pool=pool)
    pool.create_snapshot("s", "d")
    write_dataset(days(2), "d", append_dim="time", pool=pool)
    salt = pool.create(f"d/{newer}", 3, dims=["time"])
    housekeeping.restore_snapshot(pool, "s")
    with refused(pool, "salt' has 3 steps"):
        write_dataset(days(10), "d", append_dim="time", pool=pool)
    salt.dims = ["old_time"]
    write_dataset(days(10), "d", append_dim="time", pool=pool)
    assert opened(pool).time.values.tolist() == [0, 1, 10]


@pytest.mark.parametrize("months", [12, 24], ids=["its own", "control"])
def test_a_truncation_spares_a_subgroups_axis_of_another_length(pool, months):
    write_dataset(xr.Dataset({"temp": ("time", np.ones(24))}, {"time": range(24)}), "d", pool=pool)
    mean = pool.create("d/climate/mean", months, dims=["time"])
    with refused(pool, "of its own") if months == 12 else contextlib.nullcontext():
        housekeeping.truncate(pool, "d", 6, along="time")
    assert len(mean) == (12 if months == 12 else 6)


@pytest.mark.parametrize(
    ("fill", "dtype", "stored"),
    [
        pytest.param(np.int16(255), "u1", 255, id="control"),
        (np.int16(-999), "u1", None),
        (np.float32(1e20), "u1", None),
        (np.float32(1e20), "f2", np.nan),
        (np.float32("nan"), "bool", None),
        (np.int16(0), "bool", None),
    ],
)
def test_a_fill_value_of_another_type_marks_no_masked_value(pool, fill, dtype, stored):
    model = pool.create("temp", 2, fill.dtype, attrs={"_FillValue": fill})
    array = pool.create("is_warm", dtype=dtype, like=model)
    with pytest.raises(ValueError, match="no mark") if stored is None else contextlib.nullcontext():
        array[:] = np.ma.masked_array([25, 0], [False, True]) > 20
    np.testing.assert_equal(array[:], [0, 0] if stored is None else [1, stored])


@pytest.mark.parametrize("mark", [np.int8(-1), np.uint8(255)], ids=["control", "unsigned"])
def test_masked_unsigned_bytes_get_their_mark(pool, mark):
    flags = pool.create("flags", 2, "i1", attrs={"_FillValue": mark, "_Unsigned": "true"})
    flags[:] = np.ma.array([1, 2], mask=[False, True])
    assert flags[:].view("u1").tolist() == [1, 255]
