"""Importing from S3 gives what importing the same files from a folder does."""

import itertools
import tempfile

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

from archives.sources import DIMS, assert_in_place, field, write_netcdf, write_steps
from s3.server import BUCKET, Request, refusal
from saltpan import housekeeping
from saltpan._s3 import located
from saltpan.transfer import _copying, import_dataset, import_files
from saltpan.transfer._formats import Reader
from saltpan.transfer.s3 import _netcdf, _sparse

pytestmark = pytest.mark.filterwarnings("ignore:only you may read")
LARGE = (6, 301, 503)


@pytest.fixture
def piecemeal(monkeypatch):
    """Nothing is fetched before it is needed, or kept afterwards, and tiles are small."""
    monkeypatch.setattr(_netcdf, "_WHOLE_BYTES", 0)
    monkeypatch.setattr(_sparse, "_SPARE_BLOCKS", 0)
    whole = _copying.tile_shape
    monkeypatch.setattr(_copying, "tile_shape", lambda *args: whole(*args[:3], 300_000))


def assert_as_from_a_folder(pool, s3, path, prefix):
    import_dataset(pool, path, "near")
    import_dataset(pool, s3.put(path, f"{prefix}/{path.name}"), "far")
    assert [*housekeeping.diff(pool, "near", "far")] == []
    assert pool.list("far")


def write_model(path, format, *, is_unlimited=True, **options):
    """Large variables with small ones between them. No value is zero."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.history = "long " * 40_000 * (format != "NETCDF4")
        for dim, length in zip(DIMS, LARGE, strict=True):
            file.createDimension(dim, None if dim == "time" and is_unlimited else length)
        file.createVariable("time", "f8", "time")
        file.createVariable("depth", "i2", DIMS[1:])[:] = field(1, LARGE[1:])
        file.createVariable("letter", "S1", DIMS[1:])[:] = field(2, LARGE[1:], "u1").view("S1")
        file.createVariable("scale", "f4")[...] = 3
        file.createVariable("area", "f4", DIMS[1:])[:] = field(3, LARGE[1:])
        for name in ("temp", "x"):
            file.createVariable(name, "f4", DIMS, **options)
        for step in range(LARGE[0]):
            file["time"][step] = step + 1
            for seed, name in enumerate(("temp", "x")):
                file[name][step] = field([seed, step], LARGE[1:]) + 0.1
    return path


MODELS = {
    "classic": ("NETCDF3_CLASSIC", {}),
    "cdf5, no records": ("NETCDF3_64BIT_DATA", {"is_unlimited": False}),
    "contiguous": ("NETCDF4", {"is_unlimited": False}),
    "plain chunks": ("NETCDF4", {"chunksizes": (1, 100, 200)}),
    "zlib": ("NETCDF4", {"zlib": True, "complevel": 1, "chunksizes": (2, 150, 300)}),
    "a filter that nodes lack": ("NETCDF4", {"compression": "szip"}),
}


@pytest.mark.parametrize("model", MODELS)
def test_netcdf_is_fetched_in_parts(pool, s3, prefix, tmp_path, piecemeal, model):
    format, options = MODELS[model]
    assert_as_from_a_folder(pool, s3, write_model(tmp_path / "a.nc", format, **options), prefix)


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT_OFFSET"])
def test_no_buffer_of_a_library_keeps_bytes_that_were_not_fetched(
    s3, prefix, tmp_path, piecemeal, monkeypatch, format
):
    monkeypatch.setattr(_sparse, "BLOCK_BYTES", 512)
    path = write_model(tmp_path / "a.nc", format, is_unlimited=False)
    with Reader().open(located(s3.put(path, f"{prefix}/a.nc"))) as dataset:
        (temp,) = (each for each in dataset.variables if each.path == "temp")
        for step, row in itertools.product(range(LARGE[0]), (0, LARGE[1] - 1)):
            found = temp.read((slice(step, step + 1), slice(row, row + 1), slice(0, LARGE[2])))
            np.testing.assert_array_equal(found[0, 0], field([0, step], LARGE[1:])[row] + 0.1)


@pytest.mark.parametrize("kind", ["virtual", "linked", "user block", "unlimited last", "short"])
def test_unusual_hdf5_reads_right(pool, s3, prefix, tmp_path, piecemeal, kind):
    values, path = field(0, LARGE), tmp_path / "a.h5"
    options = {"userblock_size": 1 << 17} if kind == "user block" else {"libver": "latest"}
    with h5py.File(path, "w", **options) as file:
        most = (*LARGE[:2], None) if kind == "unlimited last" else None
        stored = file.create_dataset("b", data=values, chunks=(2, 100, 200), maxshape=most)
        if kind == "virtual":
            (layout := h5py.VirtualLayout(LARGE, "f4"))[:] = h5py.VirtualSource(".", "b", LARGE)
            file.create_virtual_dataset("a", layout)
        elif kind == "linked":
            file["a"] = file["c"] = stored
    if kind == "short":
        with netCDF4.Dataset(write_netcdf(path, values), "a") as file:
            file["time"][9] = 9
    assert_as_from_a_folder(pool, s3, path, prefix)


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT_OFFSET"])
def test_an_import_in_place_fetches_little_of_a_file(pool, s3, prefix, tmp_path, format):
    values = field(0, (8, 1024, 2048))
    path = write_netcdf(tmp_path / "a.nc", values, format=format)
    import_files(pool, [s3.put(path, f"{prefix}/a.nc")], "d", in_place=True)
    assert s3.fetched_bytes() < values.nbytes / 3
    assert_in_place(pool.open("d/temp"), values)


@pytest.mark.parametrize(("format", "shards"), [(2, None), (3, None), (3, (4, 40, 60))])
def test_a_store_is_imported(pool, s3, prefix, tmp_path, format, shards):
    (values := field())[:2] = np.nan
    data = xr.Dataset({"temp": (DIMS, values, {"units": "K"})}, {"time": np.arange(6)})
    encoding = {"temp": {"chunks": (2, 20, 30)} | ({"shards": shards} if shards else {})}
    data.to_zarr(path := tmp_path / "a.zarr", zarr_format=format, encoding=encoding)
    data.to_zarr(path, group="inner", mode="a", zarr_format=format)
    assert_as_from_a_folder(pool, s3, path, prefix)


def test_processes_join_a_pattern_with_local_files(stand_ins, pool, s3, prefix, tmp_path):
    *far, near, last = write_steps(tmp_path, values := field(0, (12, 5, 7)), 1)
    for number, file in enumerate([*far, last]):
        s3.put(file, f"{prefix}/run{number // 5}/{file.name}")
    s3.put(near, f"{prefix}/run0/.hidden.nc")
    stand_ins.command("import", f"{prefix}/run[01]/*.nc", near, "d", "--along", "time")
    stand_ins.command("import", f"{prefix}/run2/{last.name}", "d", "--along", "time", "--append")
    np.testing.assert_array_equal(pool.open("d/temp")[...], values)
    assert not pool.open("d/temp").external_bytes


@pytest.mark.parametrize("change", ["deleted", "replaced", "added", "refused"])
def test_a_store_that_changes_meanwhile_is_not_imported(pool, s3, prefix, tmp_path, change):
    (values := field())[4:] = 0
    zarr.open_group(path := tmp_path / "a.zarr").create_array("t", data=values, chunks=(2, 40, 60))
    url = s3.put(path, f"{prefix}/a.zarr")

    def changing(request):
        if request.key.endswith("c/1/0/0"):
            if change == "refused":
                return refusal(403, "AccessDenied")
            if change == "deleted":
                s3.delete(f"{url}/t/c/1/0/0")
            else:
                s3.put(path / "t/c/0/0/0", f"{url}/t/c/{1 + (change == 'added')}/0/0")
        return request.forward()

    s3.answer = changing
    with pytest.raises(OSError, match="AccessDenied" if change == "refused" else "changed while"):
        import_dataset(pool, url, "d")
    assert not pool.list("d")


def test_a_second_import_sees_the_store_as_it_is_now(pool, s3, prefix, tmp_path):
    array = zarr.open_group(path := tmp_path / "a.zarr").create_array("t", shape=(4,), dtype="i4")
    import_files(pool, [url := s3.put(path, f"{prefix}/a.zarr")], "empty")
    array[:] = 5
    s3.put(path, url)
    import_files(pool, [url], "full")
    assert [pool.open(f"{name}/t")[0] for name in ("empty", "full")] == [0, 5]


def test_a_file_that_is_replaced_meanwhile_is_not_imported(pool, s3, prefix, tmp_path, piecemeal):
    url = s3.put(write_netcdf(tmp_path / "a.nc", field(0, LARGE)), f"{prefix}/a.nc")
    other = write_netcdf(tmp_path / "b.nc", field(1, LARGE))

    def replacing(request):
        if s3.fetched_bytes() > 1 << 20:
            s3.put(other, url)
        return request.forward()

    s3.answer = replacing
    with pytest.raises(OSError, match="changed while it was read"):
        import_dataset(pool, url, "d", jobs=1)
    assert not pool.list("d")


def test_mistakes_get_one_line(stand_ins, s3, prefix, tmp_path, monkeypatch):
    def problem(*args):
        done = stand_ins.command("import", *args, check=False)
        assert done.returncode == 1
        assert done.stderr.count("\n") == 1, done.stderr
        return done.stderr

    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    monkeypatch.setattr(tempfile, "tempdir", None)
    path = write_netcdf(tmp_path / "a.nc", field(), format="NETCDF3_CLASSIC")
    url = s3.put(path, f"{prefix}/a.nc")
    path.write_bytes(path.read_bytes()[:-100])
    assert f"'{prefix}/cut.nc' is truncated" in problem(s3.put(path, f"{prefix}/cut.nc"), "d")
    assert f"no object or prefix '{prefix}/b.nc'" in problem(f"{prefix}/b.nc", "d")
    assert f"as in '{prefix}/*.nc*'" in problem(prefix, "d")
    assert "NoSuchBucket" in problem("s3://other/a.nc", "d")
    assert "add a name" in problem(url, url)
    assert "is a variable unset" in problem(f"s3://{BUCKET}//a.nc", "d")
    assert "hush" not in problem(f"s3://id:hush@{BUCKET}/a.nc", "d")
    s3.answer = lambda _: None
    assert url in problem(url, "d")
    s3.answer = Request.forward
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "check your credentials" in problem(url, "d")
    assert not [*scratch.iterdir()]
