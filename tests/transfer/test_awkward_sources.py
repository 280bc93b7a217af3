"""A source is imported with the values that it was given, or refused. Absent is not fill."""

import contextlib
import json
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.dtype import VariableLengthBytes

import saltpan
from saltpan.transfer import export_dataset, import_dataset, import_files
from standins import COMMAND, StandIns

pytestmark = pytest.mark.filterwarnings("ignore:.*(onsolidated|specification)")

# h5py brings an HDF5 of its own, so it runs in another process.
VIRTUAL = """
    import h5py
    os.chdir(sys.argv[1])
    layout = h5py.VirtualLayout((3, 4), "f4")
    for month in range(3):
        with h5py.File(f"month{month}.nc", "w") as file:
            file["sst"] = np.full((1, 4), 281 + month, "f4")
        layout[month : month + 1] = h5py.VirtualSource(f"month{month}.nc", "sst", (1, 4))
    with h5py.File("year.nc", "w") as file:
        file.create_virtual_dataset("sst", layout)
    (layout := h5py.VirtualLayout((3, 4), "f4"))[:] = h5py.VirtualSource("year.nc", "sst", (3, 4))
    with h5py.File("nested.nc", "w") as file:
        file.create_virtual_dataset("sst", layout)
"""


@pytest.mark.parametrize("name", ["year.nc", "nested.nc"])
def test_a_virtual_dataset_needs_all_its_sources(
    stand_ins: StandIns, pool: saltpan.Pool, tmp_path: Path, name: str
) -> None:
    stand_ins.run(0, VIRTUAL, tmp_path)
    import_dataset(pool, tmp_path / name, "whole")
    assert pool.open("whole/sst")[:, 0].tolist() == [281, 282, 283]
    (tmp_path / "month1.nc").unlink()
    with pytest.raises(OSError, match=r"'month1.nc', which is missing"):
        import_dataset(pool, tmp_path / name, "year")
    xr.Dataset({"other": 1}).to_netcdf(tmp_path / "month1.nc")
    with pytest.raises(OSError, match=r"month1.nc', which cannot be opened"):
        import_dataset(pool, tmp_path / name, "year")


@pytest.mark.parametrize(("separator", "claimed"), [("/", None), (".", "/")])
def test_chunks_that_the_metadata_does_not_name_are_not_passed_over(
    pool: saltpan.Pool, tmp_path: Path, separator: str, claimed: str | None
) -> None:
    given, store = np.arange(1.0, 17).reshape(4, 4), tmp_path / "old.zarr"
    keys = {"name": "v2", "separator": separator}
    zarr.open_group(store, zarr_format=2).create_array(
        "sst", data=given, chunks=(2, 2), fill_value=np.nan, chunk_key_encoding=keys
    )
    import_dataset(pool, store, "sound")
    assert np.array_equal(pool.open("sound/sst")[:], given)
    metadata = json.loads((store / "sst/.zarray").read_text())
    del metadata["dimension_separator"]
    metadata |= {"dimension_separator": claimed} if claimed else {}
    (store / "sst/.zarray").write_text(json.dumps(metadata))
    with pytest.raises(OSError, match="dimension_separator"):
        import_dataset(pool, store, "old")


def test_unwritten_chunks_of_a_variable_with_no_fill_are_not_other_values(
    pool: saltpan.Pool, tmp_path: Path
) -> None:
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("x", 64)
        file.createVariable("whole", "f4", "x")[:] = 7
        file.createVariable("part", "f4", "x", fill_value=False, chunksizes=[8])[:8] = 1
    import_dataset(pool, tmp_path / "in.nc", "run", jobs=1)
    assert pool.open("run/part")[:].tolist() == [1] * 8 + [netCDF4.default_fillvals["f4"]] * 56


@pytest.mark.parametrize(("fill", "missing"), [(0, [2]), (-999, [2]), (1, [1, 2])])
@pytest.mark.filterwarnings("ignore:.*multiple fill values")
def test_the_fill_attribute_of_a_format_2_store_is_kept(
    pool: saltpan.Pool, tmp_path: Path, fill: int, missing: list[int]
) -> None:
    attrs = {"_ARRAY_DIMENSIONS": ["day"], "_FillValue": -999.0}
    zarr.open_group(tmp_path / "in.zarr", zarr_format=2).create_array(
        "rain", data=np.array([0, 1, -999, 2], "f4"), attributes=attrs, fill_value=fill
    )
    import_dataset(pool, tmp_path / "in.zarr", "rain")
    export_dataset(pool, "rain", tmp_path / "out.zarr")
    assert np.flatnonzero(xr.open_zarr(tmp_path / "out.zarr").rain.isnull()).tolist() == missing


def test_bytes_of_varying_length_stay_bytes(pool: saltpan.Pool, tmp_path: Path) -> None:
    given, store = [b"Oslo", "Tromsø".encode()], zarr.open_group(tmp_path / "in.zarr")
    store.create_array("name", shape=2, dtype=VariableLengthBytes())[:] = np.array(given, object)
    import_dataset(pool, tmp_path / "in.zarr", "stations")
    assert pool.open("stations/name")[:].tolist() == given
    export_dataset(pool, "stations", tmp_path / "out.zarr")
    assert zarr.open_group(tmp_path / "out.zarr")["name"][:].tolist() == given


def test_a_list_of_files_is_read_as_editors_save_it(
    stand_ins: StandIns, pool: saltpan.Pool, tmp_path: Path
) -> None:
    for time, name in enumerate("ab"):
        xr.Dataset({"sst": ("time", [1.0])}, {"time": [time]}).to_netcdf(tmp_path / f"{name}.nc")
    (tmp_path / "list").write_bytes(f"\ufeff{tmp_path}/a.nc \r\n\n{tmp_path}/b.nc\n\n".encode())
    stand_ins.command("import", f"@{tmp_path}/list", "run", "--along", "time")
    assert pool.open("run/time")[:].tolist() == [0, 1]


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-16-le", "empty"])
def test_rep10_a_list_is_read_by_its_byte_order_mark_or_refused_by_name(
    stand_ins: StandIns, pool: saltpan.Pool, tmp_path: Path, encoding: str
) -> None:
    xr.Dataset({"sst": ("time", [1.0])}).to_netcdf(path := tmp_path / "é.nc")
    text = b"\n" if encoding == "empty" else f"{path}\r\n".encode(encoding)
    (tmp_path / "list.txt").write_bytes(text)
    done = stand_ins.command("import", f"@{tmp_path}/list.txt", "run", check=False)
    if encoding in ("utf-16", "utf-32"):
        assert pool.open("run/sst")[:].tolist() == [1]
    else:
        assert (done.returncode, done.stderr.count("\n")) == (2, 1)
        assert "list.txt" in done.stderr


@pytest.mark.parametrize("form", ["netcdf4", "classic"], ids=["netcdf4", "control"])
def test_a_step_that_is_added_to_an_export_is_filled(
    pool: saltpan.Pool, tmp_path: Path, form: str
) -> None:
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("time")
        file.createDimension("x", 4)
        file.createVariable("sst", "f4", ("time", "x"), fill_value=1e20)[0, :2] = 14
    import_dataset(pool, tmp_path / "in.nc", "run")
    export_dataset(pool, "run", tmp_path / "out.nc", format=form)
    with netCDF4.Dataset(tmp_path / "out.nc", "a") as file:
        file["sst"][1, :2] = 15
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["sst"][:].tolist() == [[14, 14, None, None], [15, 15, None, None]]


@pytest.mark.parametrize("form", ["classic", "zarr", "netcdf4"], ids=["classic", "zarr", "control"])
def test_an_export_keeps_an_enums_labels(pool: saltpan.Pool, tmp_path: Path, form: str) -> None:
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("x", 3)
        kind = file.createEnumType("u1", "kind", {"open_water": 0, "pack_ice": 1, "land": 2})
        file.createVariable("cover", kind, ("x",))[:] = np.array([1, 0, 2], "u1")
    import_dataset(pool, tmp_path / "in.nc", "map")
    export_dataset(pool, "map", out := tmp_path / "out", format=form)
    assert any(b"pack_ice" in it.read_bytes() for it in (out, *out.rglob("*")) if it.is_file())


@pytest.mark.parametrize("case", ["croco", "control"])
def test_tiles_are_placed_by_either_kind_of_partition(
    pool: saltpan.Pool, tmp_path: Path, case: str
) -> None:
    zeta = np.random.default_rng(0).random((2, 10, 12), "f4")
    for rank, (row, column) in enumerate(np.ndindex(2, 2)):
        place = [column, row, 2, 2] if case == "croco" else [rank, 4, 6 * column + 1, 5 * row + 1]
        values = zeta[:, 5 * row : 5 * row + 5, 6 * column : 6 * column + 6]
        tile = xr.Dataset({"zeta": (("time", "eta_rho", "xi_rho"), values)}, {"time": [0, 1]})
        tile.assign_attrs(partition=np.int32(place)).to_netcdf(tmp_path / f"his.{rank}.nc")
    import_files(pool, sorted(tmp_path.iterdir()), "run", along="time")
    assert np.array_equal(pool.open("run/zeta")[:], zeta)


def test_columns_of_unequal_widths_are_placed_unless_one_is_missing(pool, tmp_path: Path) -> None:
    zeta, u = np.arange(42.0).reshape(6, 7), np.arange(36.0).reshape(6, 6)
    for row, column in np.ndindex(3, 3):
        y, start, stop = slice(2 * row, 2 * row + 2), *(0, 3, 4, 7)[column : column + 2]
        tile = xr.Dataset({"zeta": (("eta_rho", "xi_rho"), zeta[y, start:stop])})
        tile["u"] = ("eta_rho", "xi_u"), u[y, max(start - 1, 0) : stop - 1]
        tile.assign_attrs(partition=[column, row, 3, 3]).to_netcdf(tmp_path / f"{column}{row}.nc")
    import_files(pool, tmp_path.glob("*.nc"), "run")
    assert np.array_equal(pool.open("run/zeta")[:], zeta)
    assert np.array_equal(pool.open("run/u")[:], u)
    with pytest.raises(ValueError, match="no tile has the column 1"):
        import_files(pool, tmp_path.glob("[02]?.nc"), "part", allow_gaps=True)
    with pytest.raises(ValueError, match="--allow-gaps"):
        import_files(pool, sorted(tmp_path.glob("*.nc"))[1:], "part")


@pytest.mark.parametrize("length", [745_000, 87_600], ids=["85 years", "control"])
def test_a_day_can_be_appended_to_a_long_series(start_pool, tmp_path: Path, length: int) -> None:
    def load(start: int, stop: int, *flags: str) -> None:
        time = ("time", np.arange(start, stop), {"units": "hours since 1940-01-01"})
        hours = xr.Dataset({"level": ("time", np.ones(stop - start, "f4"))}, {"time": time})
        hours.to_netcdf(path := tmp_path / f"{start}.nc")
        command = [COMMAND, "exec", "--node=1", "--", COMMAND, "import", path, "gauge", *flags]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, env=stand_ins.env, timeout=60)

    stand_ins = start_pool(3)
    load(0, length)
    load(length, length + 24, "--append", "--along=time")
    assert len(stand_ins.connect().open("gauge/level")) == length + 24
