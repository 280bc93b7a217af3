"""Files as ocean and climate models write them read back with the values that they gave."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

from saltpan.transfer import export_dataset, import_dataset, import_files
from saltpan.xarray import write_dataset


def stored(pool, name="run", **options):
    return xr.load_dataset(name, engine="saltpan", pool=pool, **options)


def january(folder, year, bounds_units, per_day=1):
    """As FMS writes it: the time counts from its own run's first day."""
    with netCDF4.Dataset(path := folder / f"{year}.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("time", None)
        file.createDimension("nv", 2)
        time = file.createVariable("time", "f8", ("time",))
        time.setncatts(
            {"units": f"days since {year}-01-01", "calendar": "NOLEAP", "bounds": "time_bnds"}
        )
        time[:] = [15.5]
        bounds = file.createVariable("time_bnds", "f8", ("time", "nv"))
        bounds.units = bounds_units
        bounds[:] = [[0, 31 * per_day]]
    return path


@pytest.mark.parametrize("how", ["join", "append"])
@pytest.mark.parametrize(
    ("units", "per_day"), [("days", 1), ("Day", 1), ("d", 1), ("hours", 24), ("", 1), ("none", 1)]
)
def test_bounds_that_name_no_date_count_from_their_times(pool, tmp_path, how, units, per_day):
    first, second = (january(tmp_path, year, units, per_day) for year in (2000, 2001))
    if how == "join":
        import_files(pool, [first, second], "run", along="time")
    else:
        import_dataset(pool, first, "run")
        import_files(pool, [second], "run", along="time", append=True)
    run = stored(pool, decode_times=False)
    assert (run.time / per_day if how == "join" else run.time).values.tolist() == [15.5, 380.5]
    assert (run.time_bnds / per_day).values.tolist() == [[0, 31], [365, 396]]


def test_such_bounds_keep_their_date_when_their_time_is_left_out(pool, tmp_path):
    files = [january(tmp_path, year, "days") for year in (2000, 2001)]
    import_files(pool, files, "run", along="time", by="order", drop=["time"])
    bounds = stored(pool, decode_times=False).time_bnds
    assert bounds.units == "days since 2000-01-01"
    assert bounds.values.tolist() == [[0, 31], [365, 396]]


@pytest.mark.parametrize("first_by", ["import", "write_dataset"])
@pytest.mark.parametrize("as_durations", [False, True])
def test_write_dataset_appends_such_bounds_too(pool, tmp_path, first_by, as_durations):
    first, second = (january(tmp_path, year, "days") for year in (2000, 2001))
    if first_by == "import":
        import_dataset(pool, first, "run")
    else:
        write_dataset(xr.load_dataset(first, decode_timedelta=as_durations), "run", pool=pool)
    later = xr.load_dataset(second, decode_timedelta=as_durations)
    write_dataset(later, "run", pool=pool, append_dim="time")
    run = stored(pool, decode_times=False)
    assert run.time.values.tolist() == [15.5, 380.5]
    assert run.time_bnds.values.tolist() == [[0, 31], [365, 396]]


TIMES_AS_TEXT = {
    "mpas": lambda day: f"0001-01-{day:02}_00:00:00".ljust(64),
    "wrf": lambda day: f"2001-01-{day:02}_06:00:00",
    "iso": lambda day: f"2001-01-{day:02}T06:00:00.5+01:00",
    "unpadded": lambda day: f"2001/1/{day} 6:00",
    "compact": lambda day: f"200101{day:02}060000",
    "dotted": lambda day: f"2001.01.{day:02} 06.00.00",
    "dashed": lambda day: f"2001-01-{day:02}_06-00-00",
    "named month": lambda day: f"{day}-JAN-2001 06:00",
    "nanoseconds": lambda day: f"2001-01-01T06:00:00.{day:09}",
    "day first": lambda day: f"{day:02}/{1 + day // 10:02}/2001 06:00",
    "month first": lambda day: f"{1 + day // 10}/{day + 20 if day < 10 else day}/2001",
    "day of the year": lambda day: f"2001-{day + 90:03}",
    "datetime64": lambda day: np.datetime64(f"2001-01-{day:02}", "s" if day < 10 else "ms"),
}


def steps(folder, days, form, **others):
    """With no coordinate. Half of the forms are letters along a dimension, the others strings."""
    times, ssh = [TIMES_AS_TEXT[form](day) for day in days], np.array(days, "f4")
    if form == "datetime64":
        root = zarr.open_group(path := folder / f"{days[0]}-{days[-1]}.zarr", mode="w")
        for name, values in {"xtime": np.array(times), "ssh": ssh, **others}.items():
            root.create_array(name, data=values, dimension_names=["Time"])
        return path
    times = np.array(times, "S" if form in ("mpas", "wrf", "compact") else object)
    variables = {"xtime": times, "ssh": ssh, **others}
    path = folder / f"{days[0]}-{days[-1]}.nc"
    xr.Dataset({name: ("Time", values) for name, values in variables.items()}).to_netcdf(path)
    return path


FORMATS = {
    "unpadded": "%Y/%m/%d %H:%M",
    "compact": "%Y%m%d%H%M%S",
    "dotted": "%Y.%m.%d %H.%M.%S",
    "dashed": "%Y-%m-%d_%H-%M-%S",
    "named month": "%d-%b-%Y %H:%M",
    "day first": "%d/%m/%Y %H:%M",
    "month first": "%m/%d/%Y",
    "day of the year": "%Y-%j",
}


@pytest.mark.parametrize("form", TIMES_AS_TEXT)
def test_times_that_are_no_numbers_are_checked_as_numbers_are(pool, tmp_path, form):
    early, again, late = (steps(tmp_path, days, form) for days in ([8, 9], [9, 10], [10, 11]))
    how = {"along": "Time", "by": "xtime"}
    with pytest.raises(ValueError, match="pass `--by xtime`, or `--by order`"):
        import_files(pool, [early, late], "run", along="Time")
    if form in FORMATS:
        with pytest.raises(ValueError, match="give its format"):
            import_files(pool, [early, late], "run", **how)
        how["by"] += f":{FORMATS[form]}"
    with pytest.raises(ValueError, match=r"repeats xtime .*9.* of .*8-9.*--overlap last"):
        import_files(pool, [early, again], "run", **how)
    assert pool.list() == []
    with pytest.warns(UserWarning, match="drops 1 repeated step, such as xtime .*9"):
        import_files(pool, [early, again], "restarted", overlap="first", **how)
    assert pool.open("restarted/ssh")[:].tolist() == [8, 9, 10]
    import_files(pool, [late, early], "run", **how)
    with pytest.raises(ValueError, match="repeats xtime"):
        import_files(pool, [again], "run", append=True, **how)
    assert pool.open("run/ssh")[:].tolist() == [8, 9, 10, 11]


def test_other_text_along_the_dimension_hides_no_repeat_and_may_itself_repeat(pool, tmp_path):
    def file(days, note):
        blank = np.array([b"  "] * 2)
        return steps(tmp_path, days, "wrf", note=np.array([note] * 2), blank=blank)

    how = {"along": "Time", "by": "xtime"}
    with pytest.raises(ValueError, match="repeats xtime"):
        import_files(pool, [file([1, 2], b"cold"), file([2, 3], b"warm")], "run", **how)
    import_files(pool, [file([1, 2], b"cold"), file([3, 4], b"cold")], "run", **how)


@pytest.mark.parametrize(("dtype", "fill"), [("S1", b" "), ("S1", b"?"), (str, "n/a")])
def test_a_zarr_export_keeps_the_fill_of_text(pool, tmp_path, dtype, fill):
    with netCDF4.Dataset(tmp_path / "argo.nc", "w") as file:
        file.createDimension("level", 3)
        file.createVariable("temp", "f4", ("level",), fill_value=99999)[:2] = [3, 4]
        flags = file.createVariable("QC", dtype, ("level",), fill_value=fill)
        flags[:] = np.array(["1", "4", fill], object if dtype is str else dtype)
    import_dataset(pool, tmp_path / "argo.nc", "run")
    export_dataset(pool, "run", tmp_path / "argo.zarr")
    import_dataset(pool, tmp_path / "argo.zarr", "back")
    assert pool.open("back/QC").attrs["_FillValue"] == fill
    in_the_store = xr.load_dataset(tmp_path / "argo.zarr", concat_characters=False)
    for read in (in_the_store, stored(pool, "back", concat_characters=False)):
        assert read.QC.isnull().values.tolist() == [False, False, True]
        assert read.temp.isnull().values.tolist() == [False, False, True]


def test_one_attribute_cannot_be_given_two_values(stand_ins, pool, tmp_path):
    flags = ["--attr", "time:calendar=noleap", "--attr", "time:calendar=360_day"]
    done = stand_ins.command("import", january(tmp_path, 2000, "days"), "run", *flags, check=False)
    assert "two values" in done.stderr
    assert pool.list() == []


def ocean():
    bounds = [[0.0, 1], [1, 2]]
    dataset = xr.Dataset(
        {
            "thetao": (("time", "y", "x"), np.ones((2, 1, 3), "f4"), {"grid_mapping": "crs"}),
            "so": (("time", "y", "x"), np.zeros((2, 1, 3), "f4")),
            "depth": ("z", [5.0, 15]),
            "time_bnds": (("time", "nv"), bounds),
            "crs": ((), 0, {"grid_mapping_name": "latitude_longitude"}),
        },
        {
            "time": ("time", [0.5, 1.5], {"units": "days since 2000-01-01", "bounds": "time_bnds"}),
            "x": [10, 20, 30],
            "z": [1, 2],
            "lat": (("y", "x"), [[1.0, 2, 3]]),
            "height": 2.0,
        },
        {"title": "ocean"},
    )
    return dataset


@pytest.mark.parametrize("snapshot", [None, "kept"])
@pytest.mark.parametrize("file", ["one.nc", "one.zarr"])
def test_one_variable_is_exported_with_its_coordinates(pool, tmp_path, file, snapshot):
    ocean().to_netcdf(tmp_path / "ocean.nc", unlimited_dims=["time"])
    import_dataset(pool, tmp_path / "ocean.nc", "runs/ocean")
    if snapshot:
        pool.create_snapshot(snapshot, "runs/ocean")
        pool.open("runs/ocean/x")[:] = 0
    names = export_dataset(pool, "runs/ocean/thetao", tmp_path / file, snapshot=snapshot)
    expected = ocean().drop_vars(["so", "depth", "z"])
    xr.testing.assert_identical(xr.load_dataset(tmp_path / file, decode_times=False), expected)
    assert sorted(names) == sorted(f"runs/ocean/{name}" for name in expected.variables)
    if file == "one.nc":
        assert xr.load_dataset(tmp_path / file).encoding["unlimited_dims"] == {"time"}


def test_a_variable_that_lists_no_coordinates_gets_those_that_xarray_shows(pool, tmp_path):
    write_dataset(ocean(), "ocean", pool=pool)
    pool.create("ocean/mask", (1, 3), "i1").dims = ("y", "x")
    export_dataset(pool, "ocean/mask", tmp_path / "mask.nc")
    shown = stored(pool, "ocean").mask.drop_vars("height")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "mask.nc").mask, shown)


@pytest.mark.parametrize("name", ["ocean/deep", "ocean/deep/u"])
def test_a_subgroup_is_exported_with_the_coordinates_that_it_inherits(pool, tmp_path, name):
    deep = xr.Dataset({"u": (("z", "x"), np.ones((3, 3)))}, {"z": [7, 8, 9]}, {"title": "deep"})
    write_dataset(ocean(), "ocean", pool=pool)
    write_dataset(deep, "ocean/deep", pool=pool)
    export_dataset(pool, name, tmp_path / "deep.nc")
    expected = deep.assign_coords(x=[10, 20, 30])
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "deep.nc"), expected)


def nested(path):
    """Each group's `v` lies along an `x`, which in `own` is not the root's."""
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("x", 3)
        file.createVariable("x", "f8", ("x",))[:] = [1, 2, 3]
        file.createVariable("lat", "f8", ("x",))[:] = [7, 8, 9]
        file.createGroup("grid").createVariable("lon", "f8", ("x",))[:] = [4, 5, 6]
        file.createGroup("own").createDimension("x", 3)
        file["own"].createVariable("v", "f4", ("x",))[:] = 1
        for group, listed in {"up": "../grid/lon ../lat", "top": "/grid/lon lat"}.items():
            file.createGroup(group).createVariable("v", "f4", ("x",)).coordinates = listed
    return path


@pytest.mark.parametrize("snapshot", [None, "kept"])
@pytest.mark.parametrize("name", ["own", "own/v"])
def test_a_groups_own_dimension_gets_no_labels_of_an_outer_one(pool, tmp_path, name, snapshot):
    import_dataset(pool, nested(tmp_path / "in.nc"), "runs/a")
    pool.create_snapshot("kept", "runs")
    names = export_dataset(pool, f"runs/a/{name}", tmp_path / "out.nc", snapshot=snapshot)
    assert names == ["runs/a/own/v"]


@pytest.mark.parametrize("name", ["up", "up/v", "top", "top/v"])
def test_coordinates_that_are_named_by_their_paths_are_exported(pool, tmp_path, name):
    import_dataset(pool, nested(tmp_path / "in.nc"), "runs/a")
    export_dataset(pool, f"runs/a/{name}", tmp_path / "out.nc")
    labels = xr.load_dataset(tmp_path / "out.nc").v.coords
    expected = {"x": [1, 2, 3], "lon": [4, 5, 6], "lat": [7, 8, 9]}
    assert {at: each.values.tolist() for at, each in labels.items()} == expected
    export_dataset(pool, "runs/a", tmp_path / "all.nc")
    with netCDF4.Dataset(tmp_path / "all.nc") as file:
        assert file["top/v"].coordinates == "/grid/lon lat"


def test_bounds_in_weeks_are_not_joined_as_if_they_were_in_days(pool, tmp_path):
    files = [january(tmp_path, year, "weeks", 1 / 7) for year in (2000, 2001)]
    with pytest.raises(ValueError, match="weeks"):
        import_files(pool, files, "run", along="time")


def test_one_instant_in_two_zones_is_a_repeat(pool, tmp_path):
    for name, time in {"a": "2001-02-28T23:30:00Z", "b": "2001-03-01T00:30:00+01:00"}.items():
        xr.Dataset({"stamp": ("Time", [time]), "v": ("Time", [1])}).to_netcdf(
            tmp_path / f"{name}.nc"
        )
    with pytest.raises(ValueError, match="repeats stamp"):
        import_files(pool, [tmp_path / "a.nc", tmp_path / "b.nc"], "run", along="Time", by="stamp")


@pytest.mark.filterwarnings("ignore:variable 'u' has multiple fill values")
def test_a_variable_with_two_marks_of_missing_values_can_be_written_again(pool, tmp_path):
    marks = {"_FillValue": np.float32(1e20), "missing_value": np.float32(-999)}
    xr.Dataset({"u": ("x", np.array([1, -999, 1e20], "f4"), marks)}).to_netcdf(tmp_path / "u.nc")
    import_dataset(pool, tmp_path / "u.nc", "run")
    write_dataset(stored(pool), "again", pool=pool)
    np.testing.assert_array_equal(stored(pool, "again").u, [1, np.nan, np.nan])
    assert dict(pool.open("again/u").attrs) == marks
