"""Zipped Zarr, Icechunk, files of other kinds, and imports that cannot fit."""

import gzip
import shutil
import tarfile
import zipfile

import icechunk
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import _joining, import_dataset, import_files
from standins import MIB, noise
from transfer.archives import ocean, save, stored

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


def zipped(folder, dataset, name="a", base=".", **options):
    dataset.to_zarr(folder / name / base, **options)
    return shutil.make_archive(folder / f"{name}.zarr", "zip", folder / name)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("base", [".", "out/a.zarr"], ids=["its contents", "its folder"])
def test_zipped_stores_are_joined(pool, tmp_path, zarr_format, base):
    halves = {"a": ocean().isel(time=[0, 1]), "b": ocean().isel(time=[2, 3])}
    paths = [
        zipped(tmp_path, it, name, base, zarr_format=zarr_format) for name, it in halves.items()
    ]
    import_files(pool, paths, "run", along="time")
    xr.testing.assert_identical(stored(pool), ocean())


@pytest.mark.parametrize("harm", ["truncated", "damaged", "lost its metadata"])
def test_a_zip_that_is_not_whole_is_refused(pool, tmp_path, harm):
    ocean().to_zarr(store := tmp_path / "a", encoding={"ssh": {"compressors": None}})
    if harm == "lost its metadata":
        (store / "ssh" / "zarr.json").unlink()
    with zipfile.ZipFile(path := tmp_path / "a.zip", "w") as archive:
        for file in filter(lambda each: each.is_file(), store.rglob("*")):
            archive.write(file, file.relative_to(store))
    raw, values = path.read_bytes(), ocean().ssh.values.tobytes()
    spoilt = {"truncated": raw[:-300], "damaged": raw.replace(values, bytes(len(values)))}
    path.write_bytes(spoilt.get(harm, raw))
    with pytest.raises(OSError, match=harm):
        import_dataset(pool, path, "run")
    assert pool.list() == []


def commit(repository, dataset, **options):
    session = repository.writable_session("main")
    dataset.to_zarr(session.store, consolidated=False, **options)
    return session.commit("a step")


def test_any_version_of_an_icechunk_repository_is_imported(stand_ins, pool, tmp_path):
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    first = commit(repository, ocean().isel(time=[0, 1]))
    repository.create_tag("paper", first)
    commit(repository, ocean().isel(time=[2, 3]), append_dim="time")
    import_dataset(pool, tmp_path, "run")
    xr.testing.assert_identical(stored(pool), ocean())
    assert stand_ins.command("import", tmp_path, "tagged", "--revision=paper").stderr == ""
    import_files(pool, [tmp_path], "first", along="time", revision=first)
    for name in ("tagged", "first"):
        xr.testing.assert_identical(stored(pool, name), ocean().isel(time=[0, 1]))
    with pytest.raises(ValueError, match="one of main, paper"):
        import_dataset(pool, tmp_path, "other", revision="draft")


def test_two_versions_of_a_repository_are_never_mixed(pool, tmp_path, monkeypatch):
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    first, copy = commit(repository, ocean()), _joining.Join._copy

    def commit_and_copy(*args):
        commit(repository, ocean(seed=1), mode="w")
        copy(*args)

    monkeypatch.setattr(_joining.Join, "_copy", commit_and_copy)
    with pytest.raises(OSError, match=f"got a commit .* `--revision {first}`"):
        import_files(pool, [tmp_path], "run", along="time")
    import_files(pool, [tmp_path], "run", along="time", revision=first)
    xr.testing.assert_identical(stored(pool), ocean())


def test_a_repository_cannot_make_its_importer_read_other_files(pool, tmp_path):
    config, prefix = icechunk.RepositoryConfig.default(), f"file://{tmp_path}/"
    store = icechunk.local_filesystem_store(str(tmp_path))
    config.set_virtual_chunk_container(icechunk.VirtualChunkContainer(prefix, store))
    storage = icechunk.local_filesystem_storage(str(tmp_path / "repo"))
    repository = icechunk.Repository.create(storage, config)
    commit(repository, xr.Dataset({"v": ("x", [1.0])}), encoding={"v": {"compressors": None}})
    (tmp_path / "other.nc").write_bytes(bytes(8))
    session = repository.writable_session("main")
    session.store.set_virtual_ref("v/c/0", f"{prefix}other.nc", offset=0, length=8)
    session.commit("virtual")
    with pytest.raises(OSError, match=r"virtual chunks.*other.nc'; import those files"):
        import_dataset(pool, tmp_path / "repo", "run")


def test_what_is_no_dataset_is_called_what_it_is(pool, tmp_path):
    (file,) = save(tmp_path, ocean())
    contents = {"gzip": gzip.compress(b"CDF"), "GRIB": b"GRIB" * 9, "empty": b"", "HTML": b"<html>"}
    paths = {"a folder of netCDF files": tmp_path}
    for number, (saying, content) in enumerate(contents.items()):
        paths[saying] = tmp_path / f"{number}.nc"
        paths[saying].write_bytes(content)
    paths |= {"a tar archive": tmp_path / "a", "a zip, but not of one Zarr store": tmp_path / "b"}
    with tarfile.open(tmp_path / "a", "w") as tar, zipfile.ZipFile(tmp_path / "b", "w") as archive:
        tar.add(file), archive.write(file, "data.nc")
    for saying, path in paths.items():
        with pytest.raises(OSError, match=f"is (compressed with |a )?{saying}"):
            import_dataset(pool, path, "run")


def test_an_import_that_cannot_fit_says_so_before_it_writes(start_pool, tmp_path):
    def file(name, values):
        return save(tmp_path, xr.Dataset({"v": (("t", "x"), values.reshape(-1, MIB))}), name=name)

    stand_ins = start_pool(3, "--flash", "64MiB")
    pool = stand_ins.connect()
    rough, smooth = file("rough", noise(0, 80 * MIB)), file("smooth", np.ones(80 * MIB, "u1"))
    with pytest.raises(saltpan.NoSpace, match=r"80 MiB, which is about 240 MiB .* 172.8 MiB free"):
        import_dataset(pool, *rough, "run")
    with pytest.raises(saltpan.NoSpace, match=r"160 MiB, which is about 24[0-9.]+ MiB"):
        import_files(pool, smooth + rough, "run", along="t", by="order")
    assert stand_ins.total("flash_used_bytes") < MIB
    import_files(pool, smooth, "run", along="t", by="order")
    stand_ins.command("quota", pool.open("run/v").owner, "150MiB")
    with pytest.raises(saltpan.NoSpace, match=r"80 MiB.* 70 MiB is left"):
        import_files(pool, smooth, "run", along="t", append=True, by="order", start=80)
    import_dataset(pool, *file("zeros", np.zeros(128 * MIB, "u1")), "free")
    assert (len(pool.open("run/v")), pool.list(STAGING_PREFIX)) == (80, [])
