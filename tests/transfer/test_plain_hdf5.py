"""An HDF5 file that no netCDF library wrote comes back with the members that it had."""

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import export_dataset, import_dataset, import_files

RESTART = {
    "core/temp": np.arange(12.0).reshape(3, 4),
    "core/square": np.eye(3),
    "core/tau": np.int64(1),
    "core/wet": np.eye(3, 4, dtype=bool),
    "core/wave": np.arange(3) * 1j,
    "averages/none": np.zeros((0, 3)),
    "top": np.arange(2),
}


def members(path):
    found = {}
    with h5py.File(path) as file:
        file.visititems(lambda name, it: found.update({name: (type(it), dict(it.attrs))}))
    return found


def restart(path):
    with h5py.File(path, "w") as file:
        file.update(RESTART)
        file["core"].attrs["count"] = 3
        file.create_dataset("averages/z", data=np.eye(2), maxshape=(None, 2), compression="gzip")
    return path


def test_a_restart_file_gains_no_datasets(pool, tmp_path):
    """Veros reads every member of a group as one of its variables."""
    path = restart(tmp_path / "in.h5")
    for turn in range(2):
        import_dataset(pool, path, f"run{turn}")
        export_dataset(pool, f"run{turn}", path := tmp_path / f"out{turn}.h5")
        assert members(path) == members(tmp_path / "in.h5")
        with h5py.File(path) as file:
            for name, values in (RESTART | {"averages/z": np.eye(2)}).items():
                np.testing.assert_array_equal(file[name][()], values, strict=True)


@pytest.mark.parametrize(
    ("name", "variables", "expected"),
    [("run/core/temp", None, {"temp"}), ("run", ["core/tau"], {"core", "core/tau"})],
)
def test_a_part_of_it_gains_none(pool, tmp_path, name, variables, expected):
    import_dataset(pool, restart(tmp_path / "in.h5"), "run")
    export_dataset(pool, name, tmp_path / "out.h5", variables=variables)
    assert members(tmp_path / "out.h5").keys() == expected


def test_dimensions_that_the_user_has_named_stay(pool, tmp_path):
    paths = [restart(tmp_path / f"{n}.h5") for n in range(2)]
    import_files(pool, paths, "run", along="member", by="order")
    export_dataset(pool, "run", tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["core/temp"].dimensions == pool.open("run/core/temp").dims


def test_a_netcdf_file_keeps_real_dimensions_of_such_names(pool, tmp_path):
    given = xr.Dataset({"a": ("phony_dim_7", [1, 2]), "b": ("phony_dim_9", [3, 4])})
    given.to_netcdf(tmp_path / "in.nc")
    import_dataset(pool, tmp_path / "in.nc", "run")
    export_dataset(pool, "run", tmp_path / "out.nc")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.nc"), given)


@pytest.mark.parametrize("shape", [(), (2,), (3, 600_000)])
def test_bytes_are_not_cut_at_a_nul(pool, tmp_path, shape):
    """DAT33."""
    ids = np.full(shape, b"a", "S3")
    ids.flat[-1] = b"a\0b"
    with h5py.File(path := tmp_path / "in.h5", "w") as file:
        file["ids"], file["padded"] = ids, np.array([b"a", b"abc"])
    with pytest.raises(ValueError, match=r"'ids'.*after a NUL.*`--drop ids`"):
        import_dataset(pool, path, "run")
    import_dataset(pool, path, "run", drop="ids")
    assert pool.open("run/padded")[:].tolist() == ["a", "abc"]
