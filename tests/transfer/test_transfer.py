"""`saltpan import` and `saltpan export`."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal, assert_equal

from saltpan import transfer
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer._copying import tile_shape, with_long_runs
from saltpan.transfer.export import _replacing
from saltpan.xarray import write_dataset
from standins import COMMAND, MIB, wait_until

pytestmark = pytest.mark.filterwarnings("ignore:.*(specification|Consolidated metadata)")

LEVITUS = Path("/usr/share/ferret-vis/data/levitus_climatology.cdf")


def sample():
    rng = np.random.default_rng(0)
    temp = rng.normal(10, 3, (4, 5, 6)).astype("f4")
    temp[0, 1] = np.nan
    dataset = xr.Dataset(
        {
            "temp": (("time", "y", "x"), temp, {"units": "°C", "valid_range": [-2.5, 40.0]}),
            "salt": (("time", "y", "x"), np.round(temp + 25, 2)),
            "wet": (("y", "x"), rng.random((5, 6)) > 0.5),
            "station": ("x", np.array(["a", "Ångström", "", "d", "e", "f"], object)),
            "gravity": ((), 9.81),
        },
        {
            "time": xr.date_range("2001-01-01", periods=4, freq="D"),
            "lat": (("y", "x"), rng.random((5, 6))),
        },
        {"title": "sample", "revision": 3},
    )
    dataset.temp.encoding["_FillValue"] = np.float32(-1e10)
    dataset.salt.encoding |= {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -999}
    return dataset


def write(dataset, path, form):
    if isinstance(form, int):
        dataset.to_zarr(path, zarr_format=form)
    else:
        dataset.to_netcdf(path, format=form, engine="netcdf4", unlimited_dims=["time"])


@pytest.mark.parametrize("target", ["out.nc", "out.zarr"])
@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC", 2, 3])
def test_a_dataset_survives_the_round_trip(stand_ins, pool, tmp_path, form, target):
    source = tmp_path / ("in.zarr" if isinstance(form, int) else "in.nc")
    write(sample(), source, form)
    stand_ins.command("import", source, "ocean")
    stand_ins.command("export", "ocean", tmp_path / target)

    original = xr.load_dataset(source)
    assert pool.list() == sorted(f"ocean/{name}" for name in original.variables)
    assert pool.open("ocean/salt").dtype == "i2"
    xr.testing.assert_identical(xr.load_dataset("ocean", engine="saltpan", pool=pool), original)
    exported = xr.load_dataset(tmp_path / target)
    xr.testing.assert_identical(exported, original)
    assert exported.temp.encoding["_FillValue"] == -1e10
    assert exported.salt.encoding["dtype"] == "i2"


def describe(group):
    """All that the netCDF library can tell of a group."""
    group.set_auto_maskandscale(False)
    return {
        "attrs": [(name, repr(value)) for name, value in vars(group).items()],
        "dims": [(name, len(dim), dim.isunlimited()) for name, dim in group.dimensions.items()],
        "variables": [
            (name, v.dimensions, v.dtype, repr(sorted(vars(v).items())), v[...])
            for name, v in group.variables.items()
        ],
        "groups": {name: describe(child) for name, child in group.groups.items()},
    }


def write_awkward(path):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("t", None)
        file.createDimension("x", 3)
        file.createDimension("unused", 2)
        file.createDimension("none", None)
        file.history = np.array([1, 2], "u1")
        file.createVariable("z", "u8", ("t", "x"), compression="zlib")[:2] = 2**63 + 1
        file.createVariable("empty", "f4", ("none", "x"))
        file.createVariable("label", str, ())[...] = np.array("one", object)
        file.createGroup("bare").note = "no variables"
        inner = file.createGroup("forecast/inner")
        inner.createDimension("x", 2)
        inner.createVariable("v", "f8", ("t", "x"), fill_value=np.nan)[:] = [[1, 2], [3, 4]]
        pair = inner.createCompoundType(np.dtype([("a", "i4"), ("b", "f4")]), "pair")
        inner.createVariable("p", pair, "x")[:] = np.array([(1, 2), (3, 4)], pair.dtype)


@pytest.mark.parametrize("real", [False, True], ids=["awkward", "levitus"])
def test_netcdf_comes_back_in_every_detail(stand_ins, tmp_path, real):
    source = LEVITUS if real else tmp_path / "in.nc"
    if not real:
        write_awkward(source)
    stand_ins.command("import", source, "d")
    stand_ins.command("export", "d", tmp_path / "out.nc")
    with netCDF4.Dataset(source) as before, netCDF4.Dataset(tmp_path / "out.nc") as after:
        assert_equal(describe(after), describe(before))


def test_plain_arrays_can_be_exported(stand_ins, pool, tmp_path):
    values = {
        "flags": np.array([True, False]),
        "when": np.array(["2020-01-01T00:00:01"] * 3, "M8[s]"),
        "big": np.arange(6, dtype=">i4").reshape(2, 3),
        "names": np.array(["a", "bc"]),
    }
    for name, array in values.items():
        pool.create(f"d/{name}", array.shape, array.dtype, attrs={"odd": {"a": None}})[:] = array
    for target in ("out.nc", "out.zarr"):
        stand_ins.command("export", "d", tmp_path / target)
        exported = xr.load_dataset(tmp_path / target)
        for name, array in values.items():
            assert_array_equal(exported[name].values, array)


def test_a_dataset_larger_than_memory_goes_in_and_out_within_the_cap(start_pool, tmp_path):
    stand_ins = start_pool(3)
    shape, chunks = (50, 1000, 1600), (50, 100, 100)  # Each chunk is a bundle of time series.
    expected = np.arange(np.prod(shape), dtype="i4").reshape(shape)
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        dims = [file.createDimension(*pair) for pair in zip("tyx", shape, strict=True)]
        file.createVariable("v", "i4", dims, chunksizes=chunks)[:] = expected

    def inside_cap(*args):
        return stand_ins.command("exec", "--node", 0, "--", COMMAND, *args, "--progress").stderr

    assert "100%" in inside_cap("import", tmp_path / "in.nc", "a")
    inside_cap("export", "a", tmp_path / "out.zarr")
    inside_cap("import", tmp_path / "out.zarr", "b")
    inside_cap("export", "b", tmp_path / "out.nc")
    assert stand_ins.total("oom_kills") == 0
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert np.array_equal(file["v"][:], expected)


def test_a_file_with_a_chunk_for_each_step_makes_few_zarr_files(pool, tmp_path):
    dataset = xr.Dataset({"v": (("time", "x"), np.arange(6000.0).reshape(2000, 3))})
    dataset.to_netcdf(tmp_path / "in.nc", unlimited_dims=["time"])
    transfer.import_dataset(pool, tmp_path / "in.nc", "d")
    transfer.export_dataset(pool, "d", tmp_path / "out.zarr")
    assert zarr.open(tmp_path / "out.zarr")["v"].nchunks == 1
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.zarr"), dataset)


def test_tiles_are_whole_chunks_within_the_budget():
    assert tile_shape((100, 50, 60), 4, None, 48_000) == (4, 50, 60)
    assert tile_shape((100, 50, 60), 4, (100, 5, 5), 48_000) == (100, 5, 20)
    assert tile_shape((100, 50, 60), 4, (100, 50, 30), 48_000) == (100, 50, 30)
    assert tile_shape((0, 3), 4, None, 48_000) == (1, 3)
    assert with_long_runs((50, 1000, 1600), 4, (50, 100, 200)) == (6, 100, 1600)
    assert with_long_runs((50, 1000, 1600), 4, (1, 600, 1600)) == (1, 600, 1600)


def test_an_interrupted_import_shows_nothing_and_is_cleaned_up(stand_ins, pool, tmp_path):
    store = zarr.open_group(tmp_path / "slow.zarr")
    store.create_array("a", data=np.ones(10))
    store.create_array("z", shape=(1000, 4 * MIB), dtype="u1", chunks=(1, 4 * MIB))
    sample().to_netcdf(tmp_path / "small.nc")

    def start():
        importer = subprocess.Popen(
            [COMMAND, "import", tmp_path / "slow.zarr", "d"], env=stand_ins.env
        )
        wait_until(lambda: len(pool.list(STAGING_PREFIX)) == 2, "the import to be under way")
        return importer

    with start() as importer:
        importer.terminate()
    assert importer.returncode != 0
    assert pool.list() == pool.list(STAGING_PREFIX) == pool.list_groups(STAGING_PREFIX) == []

    with start() as importer:
        try:
            importer.send_signal(signal.SIGSTOP)
            stand_ins.command("import", tmp_path / "small.nc", "first")
            assert len(pool.list(STAGING_PREFIX)) == 2, "a live import must be left alone"
        finally:
            importer.kill()
    assert pool.list("d") == []
    stand_ins.command("import", tmp_path / "small.nc", "d")
    assert pool.list(STAGING_PREFIX) == pool.list_groups(STAGING_PREFIX) == []


def assert_fails_in_one_line(stand_ins, *args, saying):
    done = stand_ins.command(*args, check=False)
    assert done.returncode != 0
    assert len(done.stderr.splitlines()) == 1, done.stderr
    assert done.stderr.startswith("saltpan: ")
    assert saying in done.stderr


def test_a_broken_file_gets_a_clear_error(stand_ins, pool, tmp_path):
    def fails(name, saying):
        assert_fails_in_one_line(stand_ins, "import", tmp_path / name, "d", saying=saying)

    fails("absent.nc", "no file")
    (tmp_path / "text.nc").write_text("not netCDF")
    fails("text.nc", "cannot open")
    (tmp_path / "folder").mkdir()
    fails("folder", "cannot open")
    for form, saying in [("NETCDF4", "cannot open"), ("NETCDF3_CLASSIC", "truncated")]:
        write(sample(), tmp_path / "cut.nc", form)
        (tmp_path / "cut.nc").write_bytes((tmp_path / "cut.nc").read_bytes()[:-16])
        fails("cut.nc", saying)
    write(sample(), tmp_path / "rotten.zarr", 3)
    (tmp_path / "rotten.zarr/temp/c/0/0/0").write_bytes(b"rot")
    fails("rotten.zarr", "'temp'")
    (tmp_path / "rotten.zarr/temp/zarr.json").write_text("{}")
    fails("rotten.zarr", "cannot open")
    assert pool.list() == pool.list(STAGING_PREFIX) == []


def test_nothing_is_overwritten_by_accident(stand_ins, pool, tmp_path):
    pool.create("d/a", 1)
    path = tmp_path / "d.nc"
    assert_fails_in_one_line(stand_ins, "export", "absent", path, saying="no arrays")
    stand_ins.command("export", "d", path)
    assert_fails_in_one_line(stand_ins, "export", "d", path, saying="exists")
    assert_fails_in_one_line(stand_ins, "import", path, "d", saying="exists")
    assert_fails_in_one_line(stand_ins, "import", path, "../d", saying="bad name")
    stand_ins.command("export", "d", path, "--overwrite")
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("name", ["results", "results.zarr"])
def test_an_export_never_replaces_a_folder_that_is_no_store(pool, tmp_path, name):
    pool.create("d/a", 1)
    (tmp_path / name).mkdir()
    (thesis := tmp_path / name / "thesis.tex").touch()
    with pytest.raises(IsADirectoryError, match="name a file in it"):
        transfer.export_dataset(pool, "d", tmp_path / name, overwrite=True)
    assert thesis.exists()


def test_an_export_that_is_interrupted_at_its_last_step_keeps_the_old_store(
    pool, tmp_path, monkeypatch
):
    array, path = pool.create("d/a", 1, "i4"), tmp_path / "d.zarr"
    array[0] = 1
    transfer.export_dataset(pool, "d", path)
    array[0] = 2
    replace = Path.replace

    def interrupted(source, target):
        if target == path:
            raise KeyboardInterrupt
        return replace(source, target)

    monkeypatch.setattr(_replacing, "_rename_with", lambda *_: False)  # As on NFS.
    monkeypatch.setattr(Path, "replace", interrupted)
    with pytest.raises(KeyboardInterrupt):
        transfer.export_dataset(pool, "d", path, overwrite=True)
    assert list(tmp_path.iterdir()) == [path]
    assert zarr.open(path, mode="r")["a"][0] == 1


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
@pytest.mark.parametrize("second", ["S3", ">i4"])
def test_records_are_exported_with_their_values(pool, tmp_path, name, second):
    values = np.array([(1, 123), (3, 4)], [("a", "i2"), ("b", second)])
    pool.create("d/v", 2, values.dtype)[:] = values
    transfer.export_dataset(pool, "d", tmp_path / name)
    if name == "out.nc":
        with netCDF4.Dataset(tmp_path / name) as file:
            assert np.asarray(file["v"][:]).tolist() == values.tolist()
    else:
        assert zarr.open(tmp_path / name)["v"][:].tolist() == values.tolist()


def test_an_attribute_that_netcdf_turns_down_fails_in_one_line(stand_ins, pool, tmp_path):
    pool.create("d/v", 2, attrs={"m/s": 1})
    failed = stand_ins.command("export", "d", tmp_path / "out.nc", check=False)
    assert failed.returncode == 1
    assert len(failed.stderr.splitlines()) == 1


def test_parallel_imports_leave_each_others_staging_alone(stand_ins, pool):
    """Each builder dawdles wherever it calls the pool, while another keeps cleaning up."""
    cleaner = stand_ins.start(
        1,
        """
        print("cleaning")
        from saltpan._staging import remove_abandoned
        while True:
            remove_abandoned(pool)
        """,
    )
    cleaner.hear()
    rename = pool.rename
    pool.rename = lambda *args: (time.sleep(1), rename(*args))
    dataset = xr.Dataset({"v": ("x", [1, 2])})
    with ThreadPoolExecutor(12) as threads:
        list(threads.map(lambda n: write_dataset(dataset, f"d{n}", pool=pool), range(36)))
    assert len(pool.list()) == 36


def test_an_uneven_real_field_is_stored_at_the_size_of_its_frames(pool, stand_ins):
    with netCDF4.Dataset(LEVITUS) as file:
        file.set_auto_mask(False)
        field = np.asarray(file["TEMP"][:], "f4")
    before = stand_ins.total("extents_stored_bytes")
    pool.create("temp", field.shape, "f4")[:] = field
    assert field.nbytes / (stand_ins.total("extents_stored_bytes") - before) >= 2.2
    assert stand_ins.connect(1).open("temp")[:].tobytes() == field.tobytes()
