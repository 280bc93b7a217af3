"""An import gives what another reader of the format gives, or names the file and the cause."""

import json
import os
import warnings

import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import tensorstore
import xarray as xr
import zarr
from zarr.codecs import BloscCodec, ShardingCodec

from saltpan.transfer import export_dataset, import_dataset, import_files
from saltpan.transfer._appending import Append
from saltpan.transfer._copying import SourceError
from standins import running

pytestmark = pytest.mark.filterwarnings("ignore:.*is copied, and not read in place")


@pytest.fixture(scope="module")
def own_pool(tmp_path_factory):
    root = tmp_path_factory.mktemp("archive")
    with running(1, "--archive", f"files=file://{root}") as stand_ins:
        yield stand_ins, root


@pytest.fixture
def pool(own_pool):
    yield (pool := own_pool[0].connect())
    for name in (it for it in pool.list_groups() if "/" not in it):
        pool.delete(name, recursive=True)


@pytest.fixture
def folder(own_pool):
    (path := own_pool[1] / os.urandom(4).hex()).mkdir()
    return path


def assert_imported(pool, path, expected):
    """By a copy, and in place."""
    for name in ("copied", "placed"):
        import_files(pool, [path], name, in_place=name == "placed")
        for variable, values in expected.items():
            array = pool.open(f"{name}/{variable}")
            assert array.shape == np.shape(values), variable
            np.testing.assert_array_equal(array[...], values, variable)


def scaled(file, path, values, *scales, **options):
    """A dataset with a scale, or None, for each of its first axes."""
    made = file.create_dataset(path, data=values, **options)
    for axis, scale in enumerate(scales):
        if scale:
            file[scale].make_scale()
            made.dims[axis].attach_scale(file[scale])
    return values


def counting(*shape):
    return np.arange(1.0, 1 + np.prod(shape)).reshape(shape)


@pytest.mark.parametrize("length", [9, 7], ids=["faces", "between edges"])
def test_rep1_a_dataset_keeps_its_shape_whatever_its_scale(pool, folder, length):
    with h5py.File(path := folder / "a.h5", "w") as file:
        file["y"], file["x"] = counting(3), counting(8)
        expected = {"u": scaled(file, "u", counting(3, length), "y", "x", compression="gzip")}
        expected["h"] = scaled(file, "h", counting(3, 8), "y", "x")
        file["h"].attrs.update(units="m", scale_factor=np.float32(2), flags=[1, 2])
    assert_imported(pool, path, expected | {"x": counting(8)})
    assert pool.open("placed/u").external_bytes
    opened = xr.load_dataset("copied", engine="saltpan", pool=pool)
    assert (opened.h.dims, opened.u.dims) == (("y", "x"), ("y", "phony_dim_0"))
    assert (opened.h.units, opened.h[0, 0], opened.h.flags.tolist()) == ("m", 2, [1, 2])
    export_dataset(pool, "copied", folder / "out.nc")
    xr.testing.assert_identical(xr.load_dataset(folder / "out.nc"), opened)


def test_rep1_groups_that_number_their_dimensions_alike_keep_their_shapes(pool, folder):
    with h5py.File(path := folder / "a.h5", "w") as file:
        expected = {}
        for group, shape in {"fine": (4, 5), "rough": (2, 3)}.items():
            for axis, dim in enumerate("yx"):
                file[f"{group}/{dim}"] = counting(shape[axis])
                file[f"{group}/{dim}"].attrs["_Netcdf4Dimid"] = np.int32(axis)
            at = f"{group}/ssh"
            expected[at] = scaled(file, at, counting(*shape), f"{group}/y", f"{group}/x")
    assert_imported(pool, path, expected)


@pytest.mark.parametrize("shape", [None, ()], ids=["null", "scalar"])
def test_rep2_a_scale_without_values_names_its_axis(own_pool, pool, folder, shape):
    with h5py.File(path := folder / "a.h5", "w") as file:
        file.create_dataset("x", shape, "i4")
        scaled(file, "temp", counting(3), "x")
    own_pool[0].command("import", path, "d")  # A crash would end the tests' own process.
    assert (pool.open("d/temp").dims, pool.open("d/temp")[:].tolist()) == (("x",), [1, 2, 3])


@pytest.mark.parametrize("scales", [["state/time"], ["grid/time", "grid/x"]])
def test_rep3_scales_may_be_missing_or_in_another_group(pool, folder, scales):
    with h5py.File(path := folder / "a.h5", "w") as file:
        for at, length in zip(scales, (3, 5), strict=False):
            file[at] = counting(length)
        expected = {"state/temp": scaled(file, "state/temp", counting(3, 5), *scales)}
        expected["names"] = file["names"] = ["a", "bcd"]
        file.create_dataset("ragged", (1,), h5py.vlen_dtype("i4"))
    with pytest.raises(ValueError, match=r"'ragged' of .*a\.h5 is ragged.*`--drop ragged`"):
        import_dataset(pool, path, "d")
    with h5py.File(path, "a") as file:
        del file["ragged"]
    assert_imported(pool, path, expected)
    assert pool.open("copied/state/temp").dims[0] == "time"


def test_an_irregular_file_keeps_its_types_and_attributes(pool, folder):
    expected = {
        "wet": np.array([True, False]),
        "wave": np.array([1j, 2], "c8"),
        "cells": np.array([(1, 2.5)], [("id", "i4"), ("area", "f8")]),
        "label": np.array([b"ab", b"c"]),
        "kind": np.array([0, 1], h5py.enum_dtype({"sea": 0, "land": 1}, "u1")),
        "count": np.int64(7),
        "none": np.zeros((0, 3)),
    }
    with h5py.File(path := folder / "a.h5", "w") as file:
        file.update(expected | {"time": counting(3)})
        scaled(file, "temp", counting(3, 5), "time", maxshape=(None, 5))
        file["word"] = "one"
        file.attrs.update(title=np.bytes_(b"run"), names=["a", "b"], blank=h5py.Empty("S1"))
    assert_imported(pool, path, expected | {"word": "one"})
    assert dict(pool.open_group("copied").attrs) == {
        "title": "run",
        "names": ["a", "b"],
        "blank": "",
    }
    export_dataset(pool, "copied", folder / "out.nc")


@pytest.mark.parametrize("seed", range(40))
def test_random_hdf5_files_read_as_h5py_reads_them(pool, folder, seed):
    draw, groups = np.random.default_rng(seed), ["", "a/", "a/b/", "c/"]
    with h5py.File(path := folder / "a.h5", "w") as file:
        scales = sorted({f"{draw.choice(groups[: 1 + seed % 4])}{it}" for it in "txyxy"})
        for at in scales:
            most = (None,) if seed % 5 == 0 and at.endswith("t") else None
            file.create_dataset(at, data=counting(draw.integers(2, 5)), maxshape=most).make_scale()
        expected = {at: file[at][...] for at in scales}
        for number in range(draw.integers(1, 5)):
            axes = [str(it) for it in draw.choice(scales, draw.integers(4))]
            # netCDF pads along an unlimited dimension, so only the other scales are misfits.
            shape = [
                len(file[it]) + (draw.choice([0, 0, 0, 0, 1, -1]) if file[it].maxshape[0] else 0)
                for it in axes
            ]
            values = draw.integers(99, size=shape).astype(draw.choice(["i1", ">i2", "f4", ">f8"]))
            options = {"compression": "gzip", "shuffle": True} if shape and number % 2 else {}
            attached = [it if draw.random() < 0.85 else None for it in axes]
            at = f"{draw.choice(groups[: 1 + seed % 4])}v{number}"
            expected[at] = scaled(file, at, values, *attached, **options)
    try:
        assert_imported(pool, path, expected)
    except ValueError as error:
        assert "has an outer dimension that its group hides" in str(error)  # noqa: PT017
        return
    for at, values in expected.items():
        group, _, name = f"copied/{at}".rpartition("/")
        with warnings.catch_warnings(action="ignore"):  # Of a dimension that is there twice.
            np.testing.assert_array_equal(
                xr.load_dataset(group, engine="saltpan", pool=pool)[name], values
            )
    export_dataset(pool, "copied", folder / "out.nc")


def nczarr(path):
    return netCDF4.Dataset(f"file://{path}#mode=nczarr,file", "w")


@pytest.mark.parametrize("options", [{}, {"shuffle": False}, {"fletcher32": True}], ids=str)
def test_a_store_of_libnetcdf_reads_as_it_was_written(pool, folder, options):
    """REP5 and REP8."""
    expected = {
        f"v{number}": (counting(4, 30) % 100).astype(dtype)
        for number, dtype in enumerate(["i1", "u1", "i2", "u4", "i8", "f4", "f8", "S1"])
    }
    with nczarr(path := folder / "a.zarr") as file:
        file.createDimension("time", 4), file.createDimension("x", 30)
        for name, values in expected.items():
            made = file.createVariable(name, values.dtype, ("time", "x"), zlib=True, **options)
            made[:] = values
        file.createVariable("padded", "S1", "time", fill_value=b"z", chunksizes=[2])[:2] = b"a"
    assert_imported(pool, path, expected | {"padded": [b"a", b"a", b"z", b"z"]})


@pytest.mark.parametrize("size", [0, 1, 8])
def test_flt6_zarrs_own_shuffle_is_read_as_zarr_reads_it(pool, folder, size):
    root = zarr.open_group(path := folder / "a.zarr", mode="w", zarr_format=2)
    root.create_array("v", data=(values := np.arange(60.0)), filters=[numcodecs.Shuffle(size)])
    assert_imported(pool, path, {"v": values})


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("mode", ["nczarr", "zarr"])
def test_flt6_libnetcdfs_shuffle_is_known_or_refused(pool, folder, mode, is_edited):
    path, values = folder / "a.zarr", np.arange(60.0)
    with netCDF4.Dataset(f"file://{path}#mode={mode},file", "w") as file:
        file.createDimension("x", 60)
        file.createVariable("v", "f8", "x", zlib=True)[:] = values
    if is_edited:
        zarr.open_array(path / "v").attrs["note"] = "checked"
    if is_edited and mode == "zarr":
        with pytest.raises(OSError, match="libnetcdf and Zarr read differently"):
            import_dataset(pool, path, "d")
    else:
        assert_imported(pool, path, {"v": values})


def test_rep8_text_that_looks_like_json_stays_text(pool, folder):
    texts = {"units": "1", "version": "1.50", "small": "1e-3", "done": "true", "name": "psu"}
    with nczarr(path := folder / "a.zarr") as file:
        file.setncatts(texts | {"count": np.int8(3)})
    import_dataset(pool, path, "d")
    assert dict(pool.open_group("d").attrs) == texts | {"count": 3}


def test_rep8_a_variable_that_zarr_cannot_parse_can_be_dropped(pool, folder):
    root = zarr.open_group(path := folder / "a.zarr", mode="w", zarr_format=2)
    for name in ("good", "g/odd"):
        root.create_array(name, data=counting(3))
    (metadata := path / "g/odd/.zarray").write_text(
        json.dumps(json.loads(metadata.read_text()) | {"dtype": "<x9"})
    )
    with pytest.raises(OSError, match=r"'g/odd' of .*a\.zarr.*`--drop g/odd`"):
        import_dataset(pool, path, "d")
    assert import_dataset(pool, path, "d", drop=["g/odd"]) == ["d/good"]


LAYOUTS = {
    "blosc 2": {"zarr_format": 2, "compressors": numcodecs.Blosc()},
    "blosc as a filter": {"zarr_format": 2, "filters": [numcodecs.Blosc()], "compressors": None},
    "blosc 3": {"compressors": BloscCodec()},
    "zstd": {},
    "raw": {"compressors": None},
    "shards": {"shards": (2, 64, 64), "compressors": BloscCodec()},
    "shards with the index first": {
        "chunks": (2, 64, 64),
        "compressors": None,
        "serializer": ShardingCodec(
            chunk_shape=(1, 32, 64),
            codecs=[{"name": "bytes"}, BloscCodec()],
            index_location="start",
        ),
    },
}


@pytest.mark.filterwarnings("ignore:Combining a `sharding_indexed`")
@pytest.mark.parametrize("left", [1, 0.99, 0.5, 0.001, 0, "a folder"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_chunk_that_is_cut_short_is_never_taken_for_values(own_pool, pool, folder, layout, left):
    """REP6 and REP7."""
    values = np.random.default_rng(3).integers(-30_000, 30_000, (4, 64, 64)).astype("i2")
    options = {"chunks": (1, 64, 64)} | LAYOUTS[layout]
    zarr.create_array(path := folder / "v.zarr", data=values, **options)
    if left == 1:
        if "filter" not in layout:
            driver = "zarr" if "zarr_format" in options else "zarr3"
            opened = tensorstore.open({"driver": driver, "kvstore": f"file://{path}"}).result()
            values = opened.read().result()
        assert_imported(pool, path, {"v": values})
        assert pool.open("placed/v").external_bytes
        return
    last = max(it for it in path.rglob("[0-9]*") if it.is_file())
    if left == "a folder":
        last.unlink(), last.mkdir()
    else:
        os.truncate(last, int(last.stat().st_size * left))
    done = own_pool[0].command("import", path, "copied", check=False)
    assert (done.returncode, "v.zarr" in done.stderr) == (1, True), done.stderr
    with pytest.raises(Exception, match=r"v\.zarr"):  # noqa: PT012
        import_files(pool, [path], "placed", in_place=True)
        pool.open("placed/v")[:]


@pytest.mark.filterwarnings("ignore:.*repeated step")
def test_tir4_an_append_in_place_indexes_only_the_file_that_it_surveyed(pool, folder, monkeypatch):
    def write(name, first):
        steps = np.arange(first, first + 2.0)
        given = xr.Dataset({"sst": (("time", "x"), steps[:, None])}, {"time": steps})
        given.to_netcdf(folder / "new")
        return (folder / "new").replace(folder / name)

    import_files(pool, [write("a.nc", 0)], "d", along="time", in_place=True)
    publish, latest = Append.publish, write("latest.nc", 1)
    monkeypatch.setattr(Append, "publish", lambda *args: (write("latest.nc", 2), publish(*args)))
    with pytest.raises(SourceError, match=r"latest\.nc' changed while it was read"):
        import_files(pool, [latest], "d", along="time", in_place=True, append=True, overlap="last")
    assert pool.open("d/sst")[:].tolist() == [[0], [1]]
