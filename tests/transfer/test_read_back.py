"""What reads back equals what was given, or the file is refused by name, with a flag that helps.

netCDF4 and xarray, reading the source files, say what was given.
"""

import itertools
import os
import shlex
import stat
import subprocess
import warnings

import dask.array as da
import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import export_dataset, import_dataset, import_files
from saltpan.xarray import write_dataset

DAYS = {"units": "days since 2000-01-01"}


def save(path, **variables):
    """Each variable is (dtype, raw values, attributes), along `time` and perhaps `end`."""
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", None)
        file.createDimension("end", 2)
        for name, (dtype, raw, attrs) in variables.items():
            raw, attrs = np.array(raw, dtype), dict(attrs)
            dims = ("time", "end")[: raw.ndim]
            variable = file.createVariable(
                name, dtype, dims, fill_value=attrs.pop("_FillValue", None)
            )
            variable.setncatts(attrs)
            variable.set_auto_maskandscale(False)
            variable[:] = raw
    return path


def read(path, name="v"):
    """The values as netCDF4 reads them, with None for those that are missing."""
    with netCDF4.Dataset(path) as file, warnings.catch_warnings(action="ignore"):
        values = np.ma.ravel(file[name][:]).tolist()
        values = [None if value != value else value for value in values]
        attrs = vars(file["time"]) | vars(file[name]) if name in ("time", "ends") else {}
    if "since" not in attrs.get("units", ""):
        return values
    return [
        str(netCDF4.num2date(v, attrs["units"], attrs.get("calendar", "standard"))) for v in values
    ]


def load(stand_ins, paths, *flags, append):
    """Imports the files as "d", and returns how the last command went."""
    if append:
        stand_ins.command("import", paths[0], "d")
    given = [*paths[append:], "d", "--along=time", *["--append"] * append]
    with netCDF4.Dataset(paths[0]) as file:
        if "time" not in file.variables:
            given += ["--by=order", *[f"--start={len(file.dimensions['time'])}"] * append]
    return stand_ins.command("import", *given, *flags, check=False)


def exported(pool, folder):
    export_dataset(pool, "d", folder / "out.nc", overwrite=True)
    return folder / "out.nc"


F4_DEFAULT = netCDF4.default_fillvals["f4"]
PAIRS = {
    "finer than the packing": (("i2", [100], {"scale_factor": 0.01}), ("f8", [0.004], {})),
    "narrower float": (("f4", [1], {}), ("f8", [0.1], {})),
    "a value that is the other's fill": (
        ("f4", [1, -999], {"_FillValue": -999}),
        ("f4", [-999, 1e20], {"_FillValue": 1e20}),
    ),
    "valid range": (
        ("f4", [5], {"valid_range": np.array([0, 10], "f4")}),
        ("f4", [50, 500], {"valid_range": np.array([0, 100], "f4")}),
    ),
    "out of one's valid range": (("i2", [5, 50], {"valid_max": np.int16(10)}), ("i2", [50], {})),
    "default fill": (("f4", [1], {"_FillValue": -999}), ("f4", [2, F4_DEFAULT], {})),
    "64 bits": (
        ("i8", [2**62 + 1, -1], {"_FillValue": -1}),
        ("i8", [2**62 + 3, -2, -1], {"_FillValue": -2}),
    ),
}


@pytest.mark.parametrize("append", [False, True], ids=["join", "append"])
@pytest.mark.parametrize("pair", PAIRS.values(), ids=PAIRS)
def test_values_read_back_or_a_flag_makes_them(stand_ins, pool, tmp_path, pair, append):
    paths = [save(tmp_path / f"part-{number}.nc", v=each) for number, each in enumerate(pair)]
    flags = []
    while (done := load(stand_ins, paths, *flags, append=append)).returncode:
        assert "part-" in done.stderr or "'d'" in done.stderr
        assert len(flags) < 4, done.stderr
        flags += shlex.split(done.stderr.split("`")[1])
        assert not append or read(exported(pool, tmp_path)) == read(paths[0])
        stand_ins.command("rm", "-r", "d", check=append)
    assert read(exported(pool, tmp_path)) == read(paths[0]) + read(paths[1])
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert np.isfinite(vars(file["v"]).get("_FillValue", 0)), "NCO and CDO misread NaN"


@pytest.mark.parametrize("append", [False, True], ids=["join", "append"])
@pytest.mark.parametrize("link", ["bounds", "climatology"])
@pytest.mark.parametrize("own", [{}, {"units": "hours since 1999-12-01"}], ids=["bare", "own"])
def test_time_bounds_keep_their_dates(stand_ins, pool, tmp_path, link, own, append):
    paths = [
        save(
            tmp_path / f"{year}.nc",
            time=(
                "f8",
                [15],
                {"units": f"days since {year}-01-01", "calendar": "noleap", link: "ends"},
            ),
            ends=("f8", [[0, 48]], own if year == 2001 else {}),
        )
        for year in (2000, 2001)
    ]
    assert load(stand_ins, paths, append=append).returncode == 0
    out = exported(pool, tmp_path)
    for name in ("time", "ends"):
        assert read(out, name) == read(paths[0], name) + read(paths[1], name)
    with netCDF4.Dataset(out) as file:  # CDO reads bounds in the units of their times.
        assert vars(file["ends"]).get("units", file["time"].units) == file["time"].units


def test_the_bounds_of_a_climatology_keep_their_dates_through_xarray(pool, tmp_path):
    for year, options in [(2000, {}), (2001, {"append_dim": "time"})]:
        attrs = {"units": f"days since {year}-01-01", "climatology": "ends"}
        path = save(tmp_path / "in.nc", time=("f8", [15], attrs), ends=("f8", [[0, 31]], {}))
        write_dataset(xr.load_dataset(path), "d", pool=pool, **options)
    assert read(exported(pool, tmp_path), "ends")[2:] == read(path, "ends")


@pytest.mark.parametrize("append", [False, True], ids=["join", "append"])
def test_attributes_that_change_the_meaning_must_agree(stand_ins, pool, tmp_path, append):
    paths = [
        save(tmp_path / f"{way}.nc", v=("f4", [value], {"positive": way}))
        for value, way in enumerate(["up", "down"])
    ]
    refusal = load(stand_ins, paths, append=append).stderr
    assert "down.nc" in refusal
    assert "`--attr v:positive=up`" in refusal
    stand_ins.command("rm", "-r", "d", check=append)
    assert load(stand_ins, paths, "--attr", "v:positive=up", append=append).returncode == 0


def test_files_in_the_order_of_a_pattern_are_sorted_by_their_dates(stand_ins, pool, tmp_path):
    for day in (1, 2, 10):
        save(tmp_path / f"out_{day}.nc", time=("i4", [day], DAYS))
    stand_ins.command("import", *sorted(tmp_path.iterdir()), "d", "--along=time")
    assert pool.open("d/time")[:].tolist() == [1, 2, 10]


def test_a_counter_that_never_moves_is_no_repeated_time(pool, tmp_path):
    """As in NEMO's output, where another variable has the times."""
    paths = [
        save(tmp_path / f"{day}.nc", time=("f8", [0], {}), centered=("f8", [day], DAYS))
        for day in (1, 2)
    ]
    with pytest.raises(ValueError, match="pass `--by centered`"):
        import_files(pool, paths, "d", along="time", overlap="last")
    import_files(pool, paths, "d", along="time", by="centered")
    with pytest.raises(ValueError, match=r"2.nc repeats .*2000-01-03.*--by order --start 2"):
        import_files(pool, paths[1:], "d", along="time", by="centered", append=True)
    import_files(pool, paths[1:], "d", along="time", append=True, allow_repeats=True, start=2)
    assert pool.open("d/centered")[:].tolist() == [1, 2, 2]


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize("dims", [("t", "x"), ("x", "t")], ids=["first", "last"])
def test_a_dask_append_that_fails_leaves_nothing(pool, dims, compute):
    def steps(values, times):
        v = xr.Variable(("t", "x"), values[:, None]).transpose(*dims)
        return xr.Dataset({"v": v, "last": ((), times[-1])}, {"t": times})

    def append(compute_chunk):
        values = da.arange(3, 5, chunks=1).map_blocks(compute_chunk, meta=np.empty(0, int))
        rest = write_dataset(
            steps(values, [30, 40]), "d", append_dim="t", compute=compute, pool=pool
        )
        if not compute:
            rest.compute()

    def fail(chunk):
        return {3: chunk}[chunk[0]]

    first = steps(np.array([1, 2]), [10, 20])
    write_dataset(first, "d", pool=pool)
    with pytest.raises(KeyError):
        append(fail)
    xr.testing.assert_identical(xr.load_dataset("d", engine="saltpan", pool=pool), first)
    assert pool.list(STAGING_PREFIX) == []
    append(np.copy)
    whole = steps(np.arange(1, 5), [10, 20, 30, 40])
    xr.testing.assert_identical(xr.load_dataset("d", engine="saltpan", pool=pool), whole)
    # A delayed append leaves its receipt, which is empty.
    assert [pool.open(name).size for name in pool.list(STAGING_PREFIX)] == [0] * (not compute)


def test_a_template_can_be_lengthened_and_filled_in(pool):
    write_dataset(xr.Dataset({"v": ("t", [1.0])}, {"t": [0]}), "d", pool=pool)
    more = xr.Dataset({"v": ("t", [2.0, 3.0])}, {"t": [1, 2]})
    write_dataset(more.chunk(), "d", append_dim="t", template=True, pool=pool)
    write_dataset(more.isel(t=[1]), "d", region="auto", pool=pool)
    assert_array_equal(pool.open("d/v")[:], [1, np.nan, 3])


def test_concurrent_appends_along_the_last_axis_all_arrive(stand_ins, pool):
    write_dataset(xr.Dataset({"v": (("x", "t"), np.zeros((2, 0), int))}), "d", pool=pool)
    code = """
        import xarray as xr
        from saltpan.xarray import write_dataset
        print("ready"), input()
        for value in range(int(sys.argv[1]), 18, 3):
            write_dataset(xr.Dataset({"v": (("x", "t"), [[value]] * 2)}), "d", append_dim="t")
    """
    programs = [stand_ins.start(node, code, node) for node in range(3)]
    for step in ("hear", "tell", "finish"):
        for program in programs:
            getattr(program, step)()
    assert_array_equal(np.sort(pool.open("d/v")[:]), [range(18)] * 2)
    assert pool.list(STAGING_PREFIX) == []


def test_members_of_a_group_append_to_each_others_dataset(stand_ins, pool, public_dir, second_user):
    paths = [save(public_dir / f"{day}.nc", time=("i4", [day], DAYS)) for day in range(2)]
    import_dataset(pool, paths[0], "d")
    code = """
        import cftime, netCDF4, concurrent.futures.thread
        from saltpan.transfer import _netcdf, import_files
        import_files(pool, sys.argv[1:2], sys.argv[3], along="time")  # Imports all that it needs.
        os.setgid(int(sys.argv[2])), os.setuid(int(sys.argv[2]))
        try:
            import_files(saltpan.connect(), sys.argv[1:2], "d", along="time", append=True)
        except saltpan.PermissionDenied:
            print("denied")
    """
    assert stand_ins.run(0, code, paths[1], second_user, "first") == "denied"
    pool.chown("d/time", group=second_user)
    pool.chmod("d/time", 0o660)
    assert stand_ins.run(0, code, paths[1], second_user, "second") == ""
    assert (pool.open("d/time")[:].tolist(), pool.list(STAGING_PREFIX)) == ([0, 1], [])


def test_a_private_dataset_stays_private(stand_ins, unprivileged):
    code = """
        import xarray as xr
        from saltpan.xarray import write_dataset
        one = xr.Dataset({"v": (("x", "t"), [[1]])})
        write_dataset(one, "imports-all-it-needs")
        if uid := int(sys.argv[1]):
            os.setgid(uid), os.setuid(uid)
        pool = saltpan.connect()
        os.umask(0o022)
        write_dataset(one, "d", pool=pool)
        pool.chmod("d/v", 0o600)
        write_dataset(one.assign(u=2), "d", mode="w", pool=pool)
        write_dataset(one.assign(w=3), "d", append_dim="t", pool=pool)
        print(*(f"{pool.open(name).mode:o}" for name in pool.list("d")))
    """
    assert stand_ins.run(0, code, unprivileged or 0) == "600 600 600"


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_a_split_export_replaces_all_of_an_earlier_one(pool, tmp_path, suffix):
    pool.create("d/v", 12, dims=["time"])
    (tmp_path / f"out-2031.{suffix}").write_text("no part of the export")
    for steps in (1, 3, 6):
        export_dataset(pool, "d", tmp_path / f"out.{suffix}", split=("time", steps), overwrite=True)
    assert sorted(each.stem for each in tmp_path.iterdir()) == ["out-0", "out-1", "out-2031"]
    with pytest.raises(FileExistsError):
        export_dataset(pool, "d", tmp_path / f"out.{suffix}", split=("time", 1))


def test_a_split_export_deletes_no_series_that_something_else_wrote(pool, tmp_path):
    pool.create("d/v", 12, dims=["time"])
    (models := tmp_path / "run-00.nc").write_text("a model's own")
    with pytest.raises(FileExistsError, match="delete it yourself"):
        export_dataset(pool, "d", tmp_path / "run.nc", split=("time", 6), overwrite=True)
    assert list(tmp_path.iterdir()) == [models]


@pytest.mark.parametrize("form", ["{} {}", "{}T{}Z", "{}  {}:00:00", "{} {}:00:00 -6:00"])
def test_reference_times_are_read_to_their_end(pool, tmp_path, form):
    files = [tmp_path / "a.nc", tmp_path / "b.nc"]
    for file, since in zip(files, [("2000-01-01", "06"), ("2000-01-02", "18")], strict=True):
        time = ("time", [1.0], {"units": f"hours since {form.format(*since)}"})
        xr.Dataset({"v": ("time", [1.0])}, {"time": time}).to_netcdf(file)
    import_files(pool, files, "d", along="time")
    stored = xr.load_dataset("d", engine="saltpan", pool=pool).time.values
    assert list(stored) == [xr.load_dataset(file).time.values[0] for file in files]


def test_a_private_file_stays_private(pool, tmp_path):
    pool.create("d/v", 1)
    exported(pool, tmp_path).chmod(0o600)
    assert stat.S_IMODE(os.stat(exported(pool, tmp_path)).st_mode) == 0o600


CDL = r"""netcdf in {
types:
  ubyte enum cloud {clear = 0, overcast = 1} ; compound pair {int a ; float b ;} ;
dimensions:
  time = UNLIMITED ; x = 2 ;
variables:
  float v(time, x) ;
    v:units = "°C" ; v:_FillValue = 1.f ; string v:note = "plain" ;
    v:gap = "a\000b" ; v:latin = "\351" ; v:none = "" ;
  cloud sky(x) ;
  ubyte flags(x) ;
  string :title = "one" ; string :many = "a", "b" ; :history = "é\000" ;
data:
  v = 1, 2 ; sky = clear, overcast ; flags = 1, 255 ;
group: outer {
  dimensions: x = 3 ;
  variables: int own(x) ; pair both ; int inherited(time) ; string :level = "1" ;
  data: own = 1, 2, 3 ; both = {1, 2} ; inherited = 4 ;
  group: empty { :level = "2" ; }
  group: inner { dimensions: x = 3 ; variables: short x(x) ; data: x = 7, 8, 9 ; }
}}"""


def test_ncdump_sees_no_difference_after_a_round_trip(pool, tmp_path):
    def ncdump(path):
        return subprocess.check_output(["ncdump", "-n", "d", path]).decode("latin-1")

    subprocess.run(["ncgen", "-4", "-o", tmp_path / "in.nc"], input=CDL.encode(), check=True)
    import_dataset(pool, tmp_path / "in.nc", "d")
    assert ncdump(exported(pool, tmp_path)) == ncdump(tmp_path / "in.nc")


@pytest.mark.parametrize("unlimited", ["b", "c", "ab", "ac", "bc", "abc"])
def test_a_variable_that_stops_short_of_an_inner_unlimited_dimension(pool, tmp_path, unlimited):
    """netCDF4 itself misreads such a variable, so what was written says what was given."""
    given = {}
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        for shape in [(2, 3, 9), (6, 5, 2)]:
            dims = [f"{dim}{shape[0]}" for dim in "abc"]
            for dim, length in zip(dims, shape, strict=True):
                file.createDimension(dim, None if dim[0] in unlimited else length)
            for stored in itertools.product(*[{1, length - 1, length} for length in shape]):
                name, box = f"v{len(given)}", tuple(map(slice, stored))
                given[name] = np.full(shape, -9, "i4")
                given[name][box] = np.arange(np.prod(stored)).reshape(stored)
                file.createVariable(name, "i4", dims, fill_value=-9)[box] = given[name][box]
    import_dataset(pool, tmp_path / "in.nc", "d")
    for name, values in given.items():
        assert_array_equal(pool.open(f"d/{name}")[...], values, name)


@pytest.mark.parametrize(
    ("first", "encoding", "later"),
    [
        (True, {}, 100),
        (np.float32(1), {}, 20000101),
        (
            np.datetime64("2000-01-01", "ns"),
            {"units": "days since 1850-01-01", "dtype": "f4"},
            np.datetime64("2001-01-01T01", "ns"),
        ),
    ],
)
def test_an_append_that_would_change_a_whole_number_or_a_time_is_refused(
    pool, first, encoding, later
):
    write_dataset(xr.Dataset({"v": ("t", [first])}), "d", encoding={"v": encoding}, pool=pool)
    with pytest.raises(ValueError, match="cannot hold"):
        write_dataset(xr.Dataset({"v": ("t", [later])}), "d", append_dim="t", pool=pool)
    write_dataset(xr.Dataset({"v": ("t", [first])}), "d", append_dim="t", pool=pool)
