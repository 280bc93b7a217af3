"""Imports and exports keep what values mean, or are refused."""

import json
import subprocess
import sys
import warnings

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

from saltpan.transfer import export_dataset, import_dataset, import_files
from saltpan.xarray import write_dataset

VALUES = [0, 1, 25, -999]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize(
    "fill", [np.float32("nan"), np.float32(1e20), np.float32(-999.9), np.int16(-32767)],
    ids=["nan", "1e20", "fraction", "control"],
)  # fmt: skip
def test_an_export_masks_no_value_that_its_source_showed(stand_ins, tmp_path, fill, suffix):
    source, exported = tmp_path / "old.nc", tmp_path / f"new.{suffix}"
    # As ncatted, or any writer before netCDF 4.5, leaves it: shorts with a float's `_FillValue`.
    with netCDF4.Dataset(source, "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("x", len(VALUES))
        rain = file.createVariable("rain", "i2", ("x",))
        rain[:] = VALUES
        rain.setncattr("_FillVa1ue", fill)
    source.write_bytes(source.read_bytes().replace(b"_FillVa1ue", b"_FillValue"))
    with xr.open_dataset(source) as ds:
        assert ds.rain.values.tolist() == VALUES
    stand_ins.command("import", source, "ds")
    with xr.open_dataset("ds", engine="saltpan", pool=stand_ins.connect()) as ds:
        assert ds.rain.values.tolist() == VALUES
    stand_ins.command("export", "ds", exported)
    with xr.open_dataset(exported) as ds:
        assert ds.rain.values.tolist() == VALUES


@pytest.mark.parametrize(
    ("dates", "attrs"),
    [
        (["0850-01-01", "1500-06-01"], {}),
        (["2001-01-01", "2001-01-02"], {"units": "days since 2000-01-01"}),
        (["2001-01-01", "2001-01-02"], {"calendar": "noleap"}),
        (["1850-01-01", "2001-01-02"], {}),
    ],
    ids=["last-millennium", "own-units", "own-calendar", "control"],
)
def test_exported_dates_are_the_stored_ones(stand_ins, pool, tmp_path, dates, attrs):
    pool.create("ds/time", 2, "M8[D]", dims=["time"], attrs=attrs)[:] = np.array(dates, "M8[D]")
    stand_ins.command("export", "ds", tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        time = file["time"]
        read = netCDF4.num2date(time[:], time.units, getattr(time, "calendar", "standard"))
    assert [each.isoformat()[:10] for each in read] == dates


@pytest.mark.parametrize("attrs", [{}, {"_FillValue": -999}], ids=["plain", "own-fill"])
@pytest.mark.parametrize("dtype", ["m8[D]", "m8[ms]", ">m8[s]", "m8[ns]", "M8[D]", "M8[ns]"])
def test_an_exported_nat_is_missing(pool, tmp_path, dtype, attrs):
    last = 2**60 + 1 if "ns" in dtype else 3  # No float holds the first.
    values = np.array([1, "NaT", last], object).astype(dtype.lstrip(">"))
    pool.create("ds/v", 3, dtype, dims=["x"], attrs=attrs)[:] = values
    pool.create("ds/one", (), dtype, attrs=attrs)[...] = values[1]
    export_dataset(pool, "ds", tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["v"][:].tolist() == [1, None, last]
    import_dataset(pool, tmp_path / "out.nc", "back")
    for ds in (
        xr.load_dataset(tmp_path / "out.nc"),
        xr.load_dataset("back", engine="saltpan", pool=pool),
    ):
        assert ds.v.dtype.kind == values.dtype.kind
        np.testing.assert_array_equal(ds.v.values, values)
        assert np.isnat(ds.one.values)


@pytest.mark.parametrize("fill", [0, 6, pytest.param("NaT", id="control")])
@pytest.mark.parametrize("dtype", ["m8[h]", "M8[D]"])
def test_an_exported_time_that_equals_its_stores_fill_is_not_missing(pool, tmp_path, dtype, fill):
    """Zarr 2 gives every array the fill value 0 unless it is told otherwise."""
    values = np.array([0, 6, "NaT"], dtype)
    store = zarr.open_group(tmp_path / "in.zarr", mode="w", zarr_format=2)
    options = {"fill_value": np.array(fill, dtype)[()], "attributes": {"_ARRAY_DIMENSIONS": ["x"]}}
    store.create_array("v", shape=(3,), dtype=dtype, **options)[:] = values
    import_dataset(pool, tmp_path / "in.zarr", "ds")
    export_dataset(pool, "ds", tmp_path / "out.nc")
    for ds in (
        xr.load_dataset(tmp_path / "in.zarr", consolidated=False),
        xr.load_dataset("ds", engine="saltpan", pool=pool),
        xr.load_dataset(tmp_path / "out.nc"),
    ):
        np.testing.assert_array_equal(ds.v.values, values)


@pytest.mark.parametrize(
    "attrs",
    [
        *({key: 6} for key in ("_FillValue", "missing_value", "valid_min", "valid_max")),
        *({"valid_range": [0, 1]}, {"scale_factor": 2}, {"add_offset": 1}, {"_Unsigned": "true"}),
    ],
    ids=lambda attrs: next(iter(attrs)),
)
def test_an_export_neither_masks_nor_unpacks_numpys_times(pool, tmp_path, attrs):
    """These attributes do nothing to such an array, but would to the file's integers."""
    values = np.array([-1, 6, 12], "m8[s]")
    pool.create("ds/v", 3, values.dtype, dims=["x"], attrs=attrs)[:] = values
    np.testing.assert_array_equal(xr.load_dataset("ds", engine="saltpan", pool=pool).v, values)
    with warnings.catch_warnings(record=True, action="always") as warned:
        export_dataset(pool, "ds", tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["v"][:].tolist() == [-1, 6, 12]
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "out.nc").v, values)
    for key in attrs.keys() - {"_FillValue"}:
        assert any(key in str(each.message) for each in warned)


@pytest.mark.parametrize("value", ["0.5", "25.0"], ids=["fraction", "control"])
def test_an_import_takes_no_fill_value_that_its_integers_cannot_be(stand_ins, tmp_path, value):
    """Cast, it would be 0, and mask every dry day."""
    xr.Dataset({"rain": ("x", np.array(VALUES, "i2"))}).to_netcdf(tmp_path / "in.nc")
    attr = f"rain:_FillValue={value}"
    done = stand_ins.command("import", tmp_path / "in.nc", "ds", "--attr", attr, check=False)
    pool = stand_ins.connect()
    if value == "25.0":
        assert pool.open("ds/rain").attrs["_FillValue"] == 25
    else:
        assert (done.returncode, pool.list()) == (1, [])
        assert "cannot be" in done.stderr


def write(path, step, fields):
    dtype = np.dtype([(name, "f4") for name in fields])
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", None)
        file.createVariable("time", "i4", ("time",))[:] = [step]
        record = np.zeros(1, dtype)
        record["u"], record["v"] = 1, 2
        file.createVariable("wind", file.createCompoundType(dtype, "uv"), ("time",))[:] = record


@pytest.mark.parametrize("fields", ["vu", "uv"], ids=["swapped", "control"])
def test_appended_records_keep_each_value_in_its_field(stand_ins, pool, tmp_path, fields):
    write(tmp_path / "0.nc", 0, "uv")
    write(tmp_path / "1.nc", 1, fields)
    stand_ins.command("import", tmp_path / "0.nc", "ds", "--along", "time")
    stand_ins.command("import", tmp_path / "1.nc", "ds", "--along", "time", "--append", check=False)
    assert set(pool.open("ds/wind")[:]["u"].tolist()) == {1}


MODEL = """
import sys, netCDF4, numpy as np
with netCDF4.Dataset(sys.argv[1], "w") as file:
    file.createDimension("time", None), file.createDimension("x", int(sys.argv[2]))
    file.createVariable("time", "f8", ("time",))[:] = np.arange(4)
    sst = file.createVariable("sst", "f4", ("time", "x"))
    sst[:3] = 1
    file.sync()
    sst[3] = 1  # It stays in the library's cache.
    print(flush=True)
    input()
"""


@pytest.mark.parametrize("case", ["open", "control-closed", "control-over-32MiB"])
def test_a_file_that_is_still_being_written_is_not_imported(stand_ins, pool, tmp_path, case):
    path, width = tmp_path / "run-01.nc", 4_000_000 if "32MiB" in case else 1000
    command = [sys.executable, "-c", MODEL, path, str(width)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as model:
        model.stdout.readline()
        if "closed" in case:
            model.communicate(b"\n")
        done = stand_ins.command("import", path, "run", "--along", "time", check=False)
        if "closed" not in case:
            model.communicate(b"\n")
    assert done.returncode == 0 or "closed" not in case
    if done.returncode == 0:
        assert pool.open("run/sst")[:, 0].tolist() == [1, 1, 1, 1]


@pytest.mark.parametrize("first", [0, 5], ids=["zeros", "control"])
def test_an_export_keeps_the_zeros_of_an_array_with_no_fill_value(stand_ins, tmp_path, first):
    ds = xr.Dataset({"mask": ("x", np.repeat(np.array([first, 1], "i4"), 100))})
    options = {"zarr_format": 2, "encoding": {"mask": {"chunks": (100,)}}}
    ds.to_zarr(tmp_path / "in.zarr", write_empty_chunks=True, **options)  # As Zarr 2 writes it.
    stand_ins.command("import", tmp_path / "in.zarr", "ds")
    stand_ins.command("export", "ds", tmp_path / "out.zarr")
    mask = tmp_path / "out.zarr" / "mask"
    assert json.loads((mask / ".zarray").read_text())["fill_value"] is None
    assert (mask / "0").exists()


@pytest.mark.parametrize("label", ["day", "time"], ids=["no-coordinate", "control"])
def test_a_groups_own_time_is_not_cut_with_the_roots(stand_ins, pool, tmp_path, label):
    with netCDF4.Dataset(tmp_path / "run.nc", "w") as file:
        file.createDimension("time", 12)
        file.createVariable("time", "i4", ("time",))[:] = range(12)
        (daily := file.createGroup("daily")).createDimension("time", 365)
        for name in (label, "sst"):
            daily.createVariable(name, "f4", ("time",))[:] = range(365)
    stand_ins.command("import", tmp_path / "run.nc", "run")
    stand_ins.command("truncate", "run", 11, "--along", "time", check=False)
    assert pool.open("run/daily/sst").shape == (365,)


_BROKEN_POOL = """
import multiprocessing, time
from saltpan.cli import _processes
with _processes(2) as executor:
    futures = [executor.submit(time.sleep, 600) for _ in range(9)]
    assert futures[-1].cancel()  # As `map` does with the rest once one has failed.
    multiprocessing.active_children()[0].kill()
    futures[0].exception()
"""


def test_an_import_ends_although_one_of_its_processes_is_killed_beside_a_cancelled_task():
    subprocess.run([sys.executable, "-c", _BROKEN_POOL], check=True, timeout=60)


_BROKEN_POOL_WITH_A_FULL_PIPE = """
import multiprocessing, time
from saltpan.cli import _processes
def task(description):
    time.sleep(600)
with _processes(2) as executor:
    futures = [executor.submit(task, bytes(1 << 20)) for _ in range(9)]
    assert futures[-1].cancel()
    while not futures[2].running():  # It is being sent, and no process is free to take it.
        time.sleep(0.01)
    multiprocessing.active_children()[0].kill()
    futures[0].exception()
"""


def test_an_import_ends_although_its_processes_die_while_a_large_task_is_sent():
    subprocess.run([sys.executable, "-c", _BROKEN_POOL_WITH_A_FULL_PIPE], check=True, timeout=60)


@pytest.mark.parametrize("maker", ["write_dataset", "create"])
@pytest.mark.parametrize(("dtype", "value"), [("u2", 65535), ("i2", -32767)])
def test_a_recode_keeps_a_number_that_netcdf_would_take_for_unwritten(
    pool, tmp_path, maker, dtype, value
):
    stored = np.array([value, 1], dtype)
    if maker == "create":
        pool.create("ds/v", 2, dtype, dims=["time"])[:] = stored
    else:
        write_dataset(xr.Dataset({"v": ("time", stored)}), "ds", pool=pool)
    xr.Dataset({"v": ("time", np.array([70000], "i4"))}).to_netcdf(tmp_path / "more.nc")
    how = {"along": "time", "by": "order", "append": True, "start": 2, "recode": "v"}
    import_files(pool, [tmp_path / "more.nc"], "ds", **how)
    assert xr.load_dataset("ds", engine="saltpan", pool=pool).v.values.tolist() == [value, 1, 70000]


@pytest.mark.parametrize("how", [{"append_dim": "time"}, {"mode": "a"}], ids=["append", "over"])
def test_a_recode_does_not_guess_whether_a_program_stored_a_default_fill(pool, tmp_path, how):
    def steps(values, dtype):
        return xr.Dataset({"v": ("time", np.array(values, dtype))})

    def read():
        return xr.load_dataset("ds", engine="saltpan", pool=pool).v.values.tolist()

    steps([2, 3], "u2").to_netcdf(tmp_path / "first.nc")
    steps([70000], "i4").to_netcdf(tmp_path / "more.nc")
    import_files(pool, [tmp_path / "first.nc"], "ds", along="time", by="order")
    write_dataset(steps([65535, 1], "u2"), "ds", pool=pool, **how)
    before, options = read(), {"along": "time", "by": "order", "append": True, "recode": "v"}
    options["start"] = len(before)
    with pytest.raises(OSError, match=r"65535.*--lossy v"):
        import_files(pool, [tmp_path / "more.nc"], "ds", **options)
    assert read() == before
    import_files(pool, [tmp_path / "more.nc"], "ds", **options, lossy="v")
    assert read() == [*before[:-2], -2147483647, 1, 70000]


def test_bounds_keep_their_dates_when_their_time_is_dropped(pool, tmp_path):
    files = [tmp_path / "1.nc", tmp_path / "2.nc"]
    for month, file in enumerate(files, 1):
        time = ("t", [1.0], {"units": f"days since 2000-0{month}-01", "bounds": "tb"})
        xr.Dataset({"tb": (("t", "b"), [[0.0, 2.0]])}, {"t": time}).to_netcdf(file)
    import_files(pool, files, "ds", along="t", by="order", drop="t")
    assert pool.open("ds/tb")[:].tolist() == [[0, 2], [31, 33]]
    assert pool.open("ds/tb").attrs["units"] == "days since 2000-01-01"


def _files_with_bounds(folder, along, units):
    files = [folder / f"{step}.nc" for step in range(len(units))]
    for step, file in enumerate(files):
        variables = {"v": ("t", [1.0]), "zb": ((along, "b"), [[0.1, 2.0]])}
        z = (along, [1.0], {"units": units[step], "bounds": "zb"})
        xr.Dataset(variables, {"t": [step], "z": z}).to_netcdf(file)
    return files


@pytest.mark.parametrize("along", ["t", "z"])
@pytest.mark.parametrize("was", ["deleted", "dropped"])
def test_files_are_appended_without_a_coordinate_that_the_dataset_lacks(pool, tmp_path, along, was):
    files = _files_with_bounds(tmp_path, along, ["m"] * 3)
    import_files(pool, files[:1], "ds", along="t", drop=["z"] * (was == "dropped"))
    if was == "deleted":
        pool.delete("ds/z")
    import_files(pool, files[1:], "ds", along="t", drop="z", append=True)
    assert len(pool.open("ds/v")) == 3
    assert pool.open("ds/zb")[:].tolist() == [[0.1, 2.0]] * (3 if along == "t" else 1)


@pytest.mark.parametrize(
    ("was", "units"),
    [
        ("dropped", ["m", "km"]),
        ("deleted", ["m", "m", "km"]),
        ("deleted", ["days since 2000-01-01", "days since 2000-02-01"]),
    ],
)
def test_bounds_that_may_be_in_other_units_are_not_appended(pool, tmp_path, was, units):
    files = _files_with_bounds(tmp_path, "t", units)
    import_files(pool, files[:1], "ds", along="t", drop=["z"] * (was == "dropped"))
    if was == "deleted":
        pool.delete("ds/z")
    with pytest.raises(ValueError, match=f"'zb' has units '{units[-1]}'"):
        import_files(pool, files[1:], "ds", along="t", drop="z", append=True)


@pytest.mark.parametrize("second", [{"experiment": "ssp585"}, {}], ids=["other", "none"])
def test_files_that_differ_in_a_global_attribute_get_a_warning(pool, tmp_path, second):
    files = [tmp_path / "1.nc", tmp_path / "2.nc"]
    for step, attrs in enumerate([{"experiment": "ssp126"}, second]):
        attrs = attrs | {"history": f"made on day {step}", "model": "m"}
        xr.Dataset({"v": ("t", [1.0])}, {"t": [step]}, attrs).to_netcdf(files[step])
    with pytest.warns(UserWarning, match="differ in :experiment;"):
        import_files(pool, files, "ds", along="t")


@pytest.mark.parametrize(
    ("name", "text", "file"),
    [("v", "a\0b", "out.nc"), ("a\\b", "ab", "out.zarr")],
    ids=["nul", "slash"],
)
def test_an_export_refuses_what_its_format_would_change(pool, tmp_path, name, text, file):
    pool.create(f"ds/{name}", 1, "U3", dims=["x"])[:] = [text]
    with pytest.raises(ValueError, match="export to"):
        export_dataset(pool, "ds", tmp_path / file)
    assert not any(tmp_path.iterdir())
