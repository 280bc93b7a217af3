"""The programs' inputs: a year of an ocean's temperature, with land and noisy low bits."""

from pathlib import Path

import numpy as np
from numpy.lib.format import open_memmap

STEPS, DEPTHS = 365, 16
DIMS = ("time", "depth", "lat", "lon")


def shape_of(size_bytes: int, steps: int = STEPS) -> tuple[int, int, int, int]:
    cells = size_bytes / (4 * steps * DEPTHS)
    lats = max(round((cells / 1.8) ** 0.5), 1)
    return steps, DEPTHS, lats, max(round(cells / lats), 1)


def coordinates(shape: tuple[int, ...]) -> dict[str, np.ndarray]:
    steps, depths, lats, lons = shape
    return {
        "time": np.arange(steps),
        "depth": 5 * 1.5 ** np.arange(depths),
        "lat": np.linspace(-80, 80, lats),
        "lon": np.linspace(0, 360, lons, endpoint=False),
    }


def write(folder: Path, shape: tuple[int, ...], seed: int = 1) -> None:
    """Makes `temp.npy`, with NaN for land, and the same as `temp.nc`; and `profiles.npy`.

    The last is for the libraries that take no NaN. It has the shape (time, wet cell, depth), and is
    as large as `temp`, because its cells are drawn from the wet ones with repeats.
    """
    import netCDF4

    rng = np.random.default_rng(seed)
    steps, depths, lats, lons = shape
    _, depth, lat, lon = np.ix_(*coordinates(shape).values())
    lat, lon = np.radians(lat), np.radians(lon)
    relief = np.sin(2 * lon + 1) * np.cos(2 * lat) + 0.6 * np.sin(3 * lon + 5 * lat)
    is_land = (relief > 0.55 - 0.3 * depth / depth.max())[0]
    climate = 2 + 26 * np.cos(lat) ** 2 * np.exp(-depth / 600) + 0.8 * np.sin(4 * lon) * np.cos(lat)
    season, eddies = 4 * np.sin(lat) * np.exp(-depth / 80), np.exp(-depth / 400)
    wet = np.sort(rng.choice(np.flatnonzero(~is_land[-1]), lats * lons))

    temp = open_memmap(folder / "temp.npy", "w+", "f4", shape)
    profiles = open_memmap(folder / "profiles.npy", "w+", "f4", (steps, lats * lons, depths))
    with netCDF4.Dataset(folder / "temp.nc", "w") as file:
        for dim, length in zip(DIMS, shape, strict=True):
            file.createDimension(dim, length)
        variable = file.createVariable("temp", "f4", DIMS)
        for day in range(steps):
            waves = eddies * np.sin(9 * lon + day / 9) * np.sin(11 * lat - day / 23)
            field = (climate + season * np.sin(2 * np.pi * day / 365) + waves)[0].astype("f4")
            noise = 0.05 * rng.standard_normal((2, *field.shape), "f4")
            temp[day] = variable[day] = np.where(is_land, np.nan, field + noise[0])
            profiles[day] = (field.reshape(depths, -1)[:, wet] + noise[1].reshape(depths, -1)).T
    temp.flush()
    profiles.flush()
