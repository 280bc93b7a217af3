"""Files under an archive, with known values."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray as xr

import saltpan

SHAPE = (6, 37, 53)
DIMS = ("time", "y", "x")


def field(seed: Any = 0, shape: tuple[int, ...] = SHAPE, dtype: Any = "f4") -> np.ndarray:
    """It compresses, and no two rows are alike."""
    return np.random.default_rng(seed).integers(1, 120, shape).astype(dtype)


def write_netcdf(
    path: Path, values: np.ndarray, first: int = 0, format: str = "NETCDF4", **options: Any
) -> Path:
    """`values` are `temp`, at the times from `first` on."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        for dim, length in zip(DIMS, values.shape, strict=True):
            file.createDimension(dim, None if dim == "time" else length)
        file.createVariable("time", "f8", "time")[:] = first + np.arange(len(values))
        file["time"].units = "days since 2000-01-01"
        file.createVariable("temp", values.dtype, DIMS, **options)[:] = values
    return path


def write_steps(folder: Path, values: np.ndarray, steps: int, **options: Any) -> list[Path]:
    """A compressed file for each so many steps."""
    return [
        write_netcdf(folder / f"{at:04}.nc", values[at : at + steps], at, zlib=True, **options)
        for at in range(0, len(values), steps)
    ]


def assert_in_place(array: saltpan.Array, values: np.ndarray) -> None:
    assert array.external_bytes == array.nbytes
    np.testing.assert_array_equal(array[...], values)


def run_of(steps: int, first: int = 0) -> xr.Dataset:
    """Some steps of `temp`, with `depth`, which has none."""
    temp, time = field(shape=(9, 37, 53))[first:steps], np.arange(first, steps)
    return xr.Dataset({"temp": (DIMS, temp), "depth": (DIMS[1:], field(1)[0])}, {"time": time})


def write(run: xr.Dataset, path: Path) -> Path:
    run.to_zarr(path) if path.suffix == ".zarr" else run.to_netcdf(path, unlimited_dims=["time"])
    return path
