"""Files that are imported in place read as they do when they are copied."""

import itertools
import shutil
import tracemalloc
import warnings
from pathlib import Path

import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr import codecs

from archives.sources import DIMS, SHAPE, assert_in_place, field, write_netcdf, write_steps
from saltpan import housekeeping
from saltpan.transfer import import_files
from saltpan.transfer._formats import Reader
from saltpan.transfer.in_place import _tables
from saltpan.transfer.in_place._netcdf import grid
from transfer.archives import ocean
from transfer.test_transfer import LEVITUS

CHUNKS = (4, 10, 16)


def import_both(pool, paths, **options):
    """As `d` in place, and as `copy`."""
    import_files(pool, paths, "copy", **options)
    import_files(pool, paths, "d", in_place=True, **options)
    assert [*housekeeping.diff(pool, "d", "copy")] == []


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"chunksizes": CHUNKS},
        {"zlib": True, "shuffle": False},
        {"zlib": True, "chunksizes": CHUNKS, "fletcher32": True},
        {"compression": "zstd", "chunksizes": (1, 37, 53)},
        {"compression": "blosc_lz4", "chunksizes": (6, 37, 20)},
        {"format": "NETCDF3_CLASSIC"},
        {"format": "NETCDF3_64BIT_OFFSET"},
        {"format": "NETCDF3_64BIT_DATA"},
    ],
    ids=str,
)
@pytest.mark.parametrize("dtype", ["i1", "i2", "f8"])
def test_a_netcdf_file(pool, folder, options, dtype):
    values = field(dtype=dtype) % 4 + 1
    import_both(pool, [write_netcdf(folder / "a.nc", values, **options)])
    assert_in_place(pool.open("d/temp"), values)
    assert pool.open("d/time").external_bytes == 0


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_fixed_variables_text_and_a_lone_record_variable(pool, folder, format):
    wide = field(shape=(3, 300, 1001))
    with netCDF4.Dataset(path := folder / "a.nc", "w", format=format) as file:
        for dim, length in {"t": None, "z": 3, "y": 300, "x": 1001}.items():
            file.createDimension(dim, length)
        file.createVariable("wide", "f4", ("z", "y", "x"))[:] = wide
        file.createVariable("lone", "i1", ("t", "z"))[:] = field(shape=(5, 3))
        file.createVariable("letters", "S1", ("y", "z"))[:] = field(
            shape=(300, 3), dtype="u1"
        ).view("S1")
        file.createVariable("x", "f4", ("y", "z"))[:] = field(shape=(300, 3))
        file.createVariable("unwritten", "i2", ("y", "x"))
        file.createVariable("scalar", "f4")[...] = 7
    import_both(pool, [path], rename={"wide": "broad"})
    assert_in_place(pool.open("d/broad"), wide)
    assert all(pool.open(f"d/{it}").external_bytes for it in ("lone", "letters", "unwritten"))


def test_unwritten_chunks_groups_and_the_other_byte_order(pool, folder):
    with netCDF4.Dataset(path := folder / "a.nc", "w") as file:
        for dim, length in zip(DIMS, SHAPE, strict=True):
            file.createDimension(dim, length)
        for name, fill in {"marked": -5, "plain": None}.items():
            options = {"chunksizes": CHUNKS, "fill_value": fill, "endian": "big", "zlib": True}
            made = file.createGroup("inner").createVariable(name, ">i4", DIMS, **options)
            made[4:, 5:25] = field()[4:, 5:25]
    import_both(pool, [path])
    assert pool.open("d/inner/marked").external_bytes == pool.open("d/inner/plain").nbytes


def test_a_chunk_that_skipped_its_filter(pool, folder):
    values = field(shape=(8, 16))
    with h5py.File(path := folder / "a.h5", "w") as file:
        made = file.create_dataset("v", data=values, chunks=(4, 16), compression="gzip")
        made.id.write_direct_chunk((0, 0), values[:4].tobytes(), filter_mask=1)
    import_both(pool, [path])
    assert_in_place(pool.open("d/v"), values)


@pytest.mark.parametrize("libver", ["earliest", "latest"])
@pytest.mark.parametrize("storage", ["plain", "early", "gzip"])
def test_arc1_every_kind_of_hdf5_index(pool, folder, monkeypatch, libver, storage):
    """Each axis is fixed, may grow, or is unlimited. No sample helps to find a wrong listing."""
    monkeypatch.setattr(_tables, "_sample", lambda *_: None)
    values, expected, copied = field(shape=(4, 6, 5)), {}, set()
    written = {"all": np.s_[:], "first": np.s_[:, :2, :2], "last": np.s_[2:, 4:]}
    with h5py.File(path := folder / "a.h5", "w", libver=(libver, "latest")) as file:
        limits = itertools.product(*((n, 2 * n + 1, None) for n in values.shape))
        cases = [((2, 2, 2), it) for it in limits] + [(values.shape, values.shape)]
        for number, (chunks, most) in enumerate(cases):
            for part, index in written.items():
                settings = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
                if storage == "early":
                    settings.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
                options = {"chunks": chunks, "maxshape": most, "dcpl": settings, "fillvalue": 0}
                options |= {"compression": "gzip"} if storage == "gzip" else {}
                made = file.create_dataset(name := f"{part}{number}", (4, 6, 5), "f4", **options)
                made[index] = values[index]
                expected[name] = made[...]
                if libver == "latest" and most.count(None) == 1 and most[0]:
                    copied.add(name)
    with warnings.catch_warnings(record=True, action="always") as said:
        import_files(pool, [path], "d", in_place=True)
    assert sum("lists its chunks wrongly" in str(it.message) for it in said) == len(copied)
    for name, right in expected.items():
        np.testing.assert_array_equal((array := pool.open(f"d/{name}"))[...], right, name)
        assert array.external_bytes == (0 if name in copied else array.nbytes), name


def test_arc1_a_listing_that_reads_do_not_bear_out_is_not_used(pool, folder, monkeypatch):
    monkeypatch.setattr(_tables, "_sample", lambda *_: None)
    monkeypatch.setattr("saltpan.transfer.in_place._netcdf._is_listed_right", lambda *_: True)
    values = field(shape=(40, 60))
    with h5py.File(path := folder / "a.h5", "w", libver="latest") as file:
        file.create_dataset("v", data=values, chunks=(10, 60), maxshape=(40, None))
    with warnings.catch_warnings(action="ignore"):  # A later HDF5 may list them right.
        import_files(pool, [path], "d", in_place=True)
    np.testing.assert_array_equal(pool.open("d/v")[...], values)


def _blosc(cname, shuffle):
    return {"zarr_format": 2, "compressors": numcodecs.Blosc(cname, 5, shuffle, 4096)}


ZARR = {
    **{f"{it} {n}": _blosc(it, n) for it in ("blosclz", "lz4hc", "zlib", "zstd") for n in range(3)},
    "2": {"zarr_format": 2},
    "2 raw": {"zarr_format": 2, "compressors": None, "dtype": ">f8"},
    "2 zlib": {
        "zarr_format": 2,
        "filters": numcodecs.Shuffle(4),
        "compressors": numcodecs.Zlib(),
        "chunk_key_encoding": {"name": "v2", "separator": "/"},
    },
    "3": {},
    "3 gzip": {"compressors": [codecs.GzipCodec(), codecs.Crc32cCodec()], "dtype": "c8"},
    "3 big": {"serializer": codecs.BytesCodec(endian="big"), "dtype": "c16"},
    "3 summed": {"compressors": codecs.ZstdCodec(checksum=True), "dtype": "u1"},
    "3 blosc": {"compressors": codecs.BloscCodec(shuffle="bitshuffle"), "dtype": "i2"},
    "3 shards": {"shards": (8, 32, 53)},
    "3 shards, index first": {"shards": {"shape": (4, 64, 53), "index_location": "start"}},
}


@pytest.mark.parametrize("kind", ZARR)
def test_a_zarr_store(pool, folder, kind):
    options = {"dtype": "f4", "chunks": (4, 16, 53), "fill_value": 3} | ZARR[kind]
    root = zarr.open_group(folder / "a.zarr", zarr_format=options.pop("zarr_format", 3))
    values = field(dtype=options["dtype"])
    values[:4, 16:32], values[4:, 20:] = 3, values[0, 0]
    root.create_array("g/v", shape=SHAPE, **options)[:] = values
    import_both(pool, [folder / "a.zarr"])
    assert_in_place(pool.open("d/g/v"), values)


def test_blosclz_with_long_and_far_matches(pool, folder):
    values = np.concatenate([np.tile(field(shape=(9000,), dtype="u1"), 9), np.ones(5000, "u1")])
    compressor = numcodecs.Blosc("blosclz", 9, 0)
    zarr.create_array(folder / "v.zarr", data=values, zarr_format=2, compressors=compressor)
    import_both(pool, [folder / "v.zarr"])
    assert_in_place(pool.open("d/v"), values)


def test_files_that_differ_in_format_chunks_and_length(pool, folder, monkeypatch):
    monkeypatch.setattr(_tables, "_USUAL_CHUNKS", 5)
    monkeypatch.setattr(_tables, "_SLAB_BYTES", 20_000)
    values = field(shape=(20, 37, 53))
    paths = [
        write_netcdf(folder / "a.nc", values[:7], zlib=True, chunksizes=CHUNKS),
        write_netcdf(folder / "b.nc", values[7:9], 7, "NETCDF3_CLASSIC"),
        write_netcdf(folder / "c.nc", values[8:], 8, compression="zstd", chunksizes=(5, 37, 7)),
    ]
    import_both(pool, paths, along="time", overlap="first")
    assert_in_place(array := pool.open("d/temp"), values)
    for index in np.s_[3, :, 5], np.s_[::3, 1::2, ::7], np.s_[6:10, 9:11], np.s_[19, 36, 52]:
        np.testing.assert_array_equal(array[index], values[index])
        with array.read(index) as view:
            np.testing.assert_array_equal(view, values[index])


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_arc4_netcdf_and_zarr_parts_with_one_fill(pool, folder, zarr_format):
    (values := field())[::2, 3] = np.nan
    run = xr.Dataset({"temp": (DIMS, values)}, {"time": np.arange(6)})
    run.isel(time=slice(3)).to_netcdf(folder / "a.nc")
    run.isel(time=slice(3, 6)).to_zarr(folder / "b.zarr", zarr_format=zarr_format)
    import_both(pool, [folder / "a.nc", folder / "b.zarr"], along="time")
    assert_in_place(array := pool.open("d/temp"), values)
    assert np.isnan(array.attrs["_FillValue"])


def test_tiles_with_a_gap_and_a_new_dimension(pool, folder):
    run, paths = ocean(), []
    for member, y, x in np.ndindex(2, 2, 2):
        tile = run.isel(y=slice(3 * y, 3 * y + 3), x=slice(4 * x, 4 * x + 4))
        paths.append(folder / f"run{member}-{y}{x}.nc")
        tile.assign(temp=tile.temp + member).to_netcdf(paths[-1], encoding={"temp": {"zlib": True}})
    del paths[5]
    along, names = ("member", "y", "x"), {"member": "run([0-9])-"}
    import_both(pool, paths, along=along, from_name=names, allow_gaps=True)
    assert pool.open("d/temp").external_bytes


def test_large_chunks_and_thousands_of_thin_ones(pool, folder):
    values = field(shape=(40, 400, 400))
    for name, chunks in {"large": (20, 399, 301), "thin": (40, 4, 4)}.items():
        path = write_netcdf(
            folder / f"{name}.nc", values, zlib=True, complevel=1, chunksizes=chunks
        )
        import_files(pool, [path], name, in_place=True)
        assert pool.open(f"{name}/temp").external_bytes == values.nbytes
        np.testing.assert_array_equal(pool.open(f"{name}/temp")[8:24], values[8:24])


def test_xarray_decodes_it_as_it_does_the_files(stand_ins, pool, folder):
    run, packing = ocean(steps=6), {"dtype": "i2", "scale_factor": 0.25, "_FillValue": -32000}
    for at in (0, 2, 4):
        run.isel(time=slice(at, at + 2)).to_netcdf(folder / f"{at}.nc", encoding={"temp": packing})
    said = stand_ins.command("import", "--in-place", folder / "*.nc", "d", "--along", "time")
    assert " in place under d/" in said.stdout
    assert not said.stderr
    opened = xr.open_dataset("d", engine="saltpan", pool=pool, decode_times=False, chunks={})
    xr.testing.assert_allclose(opened.temp.compute(), run.temp)
    assert "in place" in stand_ins.command("ls", "d").stdout
    assert "IN PLACE OR ARCHIVED" in stand_ins.command("status").stdout


def test_an_append_stays_in_place(pool, folder):
    paths = write_steps(folder, values := field(shape=(80, 5, 7)), 1)
    import_files(pool, paths[:3], "d", along="time", in_place=True)
    import_files(pool, paths[3:70], "d", along="time", in_place=True, append=True)
    assert_in_place(pool.open("d/temp"), values[:70])
    import_files(pool, paths[70:], "d", along="time", append=True)
    np.testing.assert_array_equal(pool.open("d/temp")[:], values)
    np.testing.assert_array_equal(pool.open("d/time")[:], range(80))


def test_an_append_that_lacks_a_variable_leaves_it_missing(pool, folder):
    (run := ocean()).isel(time=slice(2)).to_netcdf(folder / "0.nc")
    run.isel(time=slice(2, 4)).drop_vars("ssh").to_netcdf(folder / "1.nc")
    for number in range(2):
        options = {"along": "time", "append": bool(number), "allow_gaps": True}
        import_both(pool, [folder / f"{number}.nc"], **options)
    assert pool.open("d/ssh").external_bytes == run.ssh[:2].nbytes


def _other_packing(folder):
    paths = write_steps(folder, field(dtype="i2"), 3)
    with netCDF4.Dataset(paths[1], "a") as file:
        file["temp"].scale_factor = 0.5
    return paths


def _zarr(**options):
    def write(folder):
        root = zarr.open_group(folder / "a.zarr", zarr_format=2)
        root.create_array("temp", data=field(), chunks=CHUNKS, **options)
        return [folder / "a.zarr"]

    return write


@pytest.mark.parametrize(
    ("write", "why"),
    [
        (_other_packing, "another type, packing or fill"),
        (lambda at: [write_netcdf(at / "a.nc", field(), compression="bzip2")], "filter 307"),
        (_zarr(order="F"), "Fortran's order"),
        (_zarr(compressors=numcodecs.LZMA()), "codec 'lzma'"),
    ],
)
def test_what_cannot_stay_in_place_is_copied_with_a_notice(pool, folder, write, why):
    paths = write(folder)
    with pytest.warns(UserWarning, match=f"'temp' is copied, and not read in place: .*{why}"):
        import_both(pool, paths, along=["time"] * (len(paths) > 1))
    assert pool.open("d/temp").external_bytes == 0


def test_an_index_that_the_node_reads_otherwise_is_not_used(pool, folder, monkeypatch):
    monkeypatch.setattr("saltpan.transfer.in_place._netcdf.swap", lambda *_, **__: ())
    path = write_netcdf(folder / "a.nc", field(), format="NETCDF3_CLASSIC")
    with pytest.warns(UserWarning, match="the node reads other values"):
        import_both(pool, [path])


def test_a_zip_and_a_file_outside_the_archives_are_refused(pool, folder, tmp_path):
    with (
        warnings.catch_warnings(action="ignore"),
        zarr.storage.ZipStore(folder / "a.zip", mode="w") as store,
    ):
        zarr.create_array(store, data=field())
    with pytest.raises(ValueError, match=r"a\.zip.* is a zip, which cannot be read in place"):
        import_files(pool, [folder / "a.zip"], "d", in_place=True)
    (folder / "link.nc").symlink_to(write_netcdf(tmp_path / "a.nc", field()))
    for path in (tmp_path / "a.nc", folder / "link.nc"):
        with pytest.raises(ValueError, match=r'a\.nc" lies under no archive .*"files" at'):
            import_files(pool, [path], "d", in_place=True)
    assert pool.list() == []


def test_real_files(pool, folder):
    for name in ("levitus_climatology", "coads_climatology", "etopo60", "esku_heat_budget"):
        import_both(pool, [shutil.copy(Path(LEVITUS).with_name(f"{name}.cdf"), folder)])
        arrays = [pool.open(it) for it in pool.list("d")]
        assert sum(it.external_bytes for it in arrays) > 0.9 * sum(it.nbytes for it in arrays)
        pool.delete("d", recursive=True)
        pool.delete("copy", recursive=True)


def test_tir13_the_listing_of_a_files_chunks_takes_little_memory(tmp_path):
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("time", 20_000), file.createDimension("x", 2)
        file.createVariable("v", "f4", ("time", "x"), chunksizes=(1, 2))[:] = 1
    with Reader().open(path) as dataset:
        tracemalloc.start()
        try:
            chunks = grid(path, dataset.variables[0])
            kept_bytes, _ = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert chunks.find((19_999, 0)).size == 8
    assert kept_bytes < 40 * 20_000
