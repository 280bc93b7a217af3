"""Nothing that a command names is left out in silence, or crashes it (XR34 to XR37)."""

import zipfile

import netCDF4
import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import export_dataset, import_dataset
from transfer.archives import save

pytestmark = pytest.mark.filterwarnings("ignore:.*onsolidated")

# h5py brings an HDF5 of its own, so it runs in another process.
FOREIGN = """
    import h5py
    with h5py.File(sys.argv[1], "w") as file:
        file["sound"], file["text"] = np.ones(2), np.array([b"a", b"bc"])
        file["half"], file["inner/long"] = np.ones(2, "f2"), np.ones(2, "g")
        file.create_dataset("vectors", (2,), np.dtype("(3,)f4"))
        file["records"] = np.ones(2, [("a", "f2")])
        file["packed"] = np.ones(2, "i2")
        file["packed"].attrs["scale_factor"] = np.float16(0.5)
"""


def test_an_hdf5_type_that_netcdf_lacks_is_refused_by_name(stand_ins, pool, tmp_path):
    stand_ins.run(0, FOREIGN, file := tmp_path / "odd.h5")
    flags = {it: f"--drop={it}" for it in ("half", "inner/long", "vectors", "records", "packed")}
    for name, flag in flags.items():
        done = stand_ins.command("import", file, "odd", *{*flags.values()} - {flag}, check=False)
        assert done.returncode == 1
        assert f"`--drop {name}`" in done.stderr
    stand_ins.command("import", file, "odd", *flags.values())
    assert pool.list() == ["odd/sound", "odd/text"]


def test_the_last_file_is_not_taken_for_a_forgotten_name(stand_ins, pool, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    files = [it.name for it in save(tmp_path, *(xr.Dataset({"v": ("t", [n])}) for n in range(3)))]
    done = stand_ins.command("import", *files, "--along=t", check=False)
    assert "NAME" in done.stderr
    assert not pool.list()
    stand_ins.command("import", files[0], files[0])
    stand_ins.command("import", files[0], f"{files[1]}/")
    assert pool.list_groups() == files[:2]


def test_a_zip_with_backslashes_is_refused(pool, tmp_path):
    xr.Dataset({"v": ("t", [1])}).to_zarr(store := tmp_path / "store", consolidated=False)
    with zipfile.ZipFile(tmp_path / "store.zip", "w") as archive:
        for file in (each for each in store.rglob("*") if each.is_file()):
            archive.writestr("\\".join(file.relative_to(store).parts), file.read_bytes())
    with pytest.raises(OSError, match="has paths with backslashes"):
        import_dataset(pool, tmp_path / "store.zip", "run")


def test_an_nczarr_store_is_imported_as_libnetcdf_shows_it(pool, tmp_path):
    with netCDF4.Dataset(f"file://{tmp_path}/in.zarr#mode=nczarr,file", "w") as file:
        file.title = "Bay"
        file.createVariable("level", "i2")[...] = 3
        file["level"].scale_factor = np.float32(0.1)
    import_dataset(pool, tmp_path / "in.zarr", "run")
    level = pool.open("run/level")
    assert (level.shape, level[()]) == ((), 3)
    assert {*level.attrs} == {"scale_factor", "_FillValue"}
    assert type(level.attrs["scale_factor"]) is np.float32
    assert dict(pool.open_group("run").attrs) == {"title": "Bay"}
    for name in ("out.zarr", "out.nc"):
        export_dataset(pool, "run", tmp_path / name)
        assert xr.load_dataset(tmp_path / name, mask_and_scale=False).level.values.tolist() == 3


@pytest.mark.parametrize("group", ["", "inner/"], ids=["root", "group"])
@pytest.mark.parametrize("opener", ["open_dataset", "load_dataset"], ids=["held", "control"])
def test_a_file_that_the_program_has_open_is_imported_twice(
    stand_ins, pool, tmp_path, opener, group
):
    """XR45."""
    words = xr.Dataset({"v": ("x", ["a", "bc"])}, {"name": ((), "abc", {"title": "Name"})})
    words.to_netcdf(tmp_path / "in.nc", group=group.rstrip("/") or None)
    code = """
        import xarray, saltpan.transfer
        held = getattr(xarray, sys.argv[2])(sys.argv[1], group="/" + sys.argv[3])
        for name in "abc":
            saltpan.transfer.import_dataset(pool, sys.argv[1], name)
        assert held.name == "abc" and held.v.values.tolist() == ["a", "bc"]
    """
    stand_ins.run(0, code, tmp_path / "in.nc", opener, group)
    assert pool.open(f"c/{group}name")[()] == "abc"
    assert pool.open(f"c/{group}name").attrs["title"] == "Name"
    assert pool.open(f"c/{group}v")[:].tolist() == ["a", "bc"]


def test_a_scalar_string_is_not_read_beside_a_handle_that_writes(pool, tmp_path):
    xr.Dataset({"v": ("x", ["a", "bc"]), "name": "abc"}).to_netcdf(tmp_path / "in.nc")
    with netCDF4.Dataset(tmp_path / "in.nc", "a"):
        with pytest.raises(OSError, match="for writing; close it first"):
            import_dataset(pool, tmp_path / "in.nc", "run")
        import_dataset(pool, tmp_path / "in.nc", "run", drop=["name"])
    assert pool.open("run/v")[:].tolist() == ["a", "bc"]


@pytest.mark.filterwarnings("ignore:.*does not have a Zarr V3 specification")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_scalar_of_bytes_from_zarr_is_exported_to_netcdf(pool, tmp_path, zarr_format):
    """USE8."""
    xr.Dataset({"basin": np.bytes_(b"atlantic")}).to_zarr(
        tmp_path / "in.zarr", zarr_format=zarr_format
    )
    import_dataset(pool, tmp_path / "in.zarr", "run")
    export_dataset(pool, "run", tmp_path / "out.nc")
    assert xr.load_dataset(tmp_path / "out.nc").basin.item() == b"atlantic"


@pytest.mark.parametrize("dtype", [object, int], ids=["strings", "control"])
def test_the_imports_of_several_threads_share_a_file(stand_ins, pool, tmp_path, dtype):
    """ARR5."""
    values = np.array([*"12345"], object).astype(dtype)
    xr.Dataset({"v": ("t", np.arange(5.0)), "s": ("t", values)}).to_netcdf(tmp_path / "in.nc")
    code = """
        from concurrent.futures import ThreadPoolExecutor
        from saltpan.transfer import import_files
        with ThreadPoolExecutor(4) as threads:
            [*threads.map(lambda n: import_files(pool, [sys.argv[1]], f"run{n}"), range(32))]
    """
    stand_ins.run(0, code, tmp_path / "in.nc")
    assert pool.open("run31/s")[:].tolist() == values.tolist()
