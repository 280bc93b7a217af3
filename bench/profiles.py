"""Samples a model at scattered profiles: by a loop of copy calls, by `vindex`, and through xarray.

python bench/profiles.py [MEMORY [OPTION...]]

The options go to `saltpan up`. Prints microseconds for each profile, in each of three runs.
"""

import sys
import time
from pathlib import Path

import numpy as np
import xarray as xr

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
import saltpan
from standins import running

SHAPE = {"time": 4, "depth": 50, "lat": 720, "lon": 1440}


def by_loop(temp: saltpan.Array, *where: np.ndarray) -> np.ndarray:
    """One transaction for each profile."""
    return np.array([temp[t, :, j, i] for t, j, i in zip(*where, strict=True)])


def by_vindex(temp: saltpan.Array, t: np.ndarray, j: np.ndarray, i: np.ndarray) -> np.ndarray:
    """One for all."""
    return temp.vindex[t, :, j, i]


def by_xarray(temp: saltpan.Array, *where: np.ndarray) -> np.ndarray:
    """Likewise, with the opening of the dataset."""
    t, j, i = (xr.Variable("profile", each) for each in where)
    ocean = xr.open_dataset("ocean", engine="saltpan", pool=temp.pool)
    return ocean.temp.isel(time=t, lat=j, lon=i).values


def main(memory: str = "2GiB", *options: str) -> None:
    """Writes the field through one node, and reads it through another."""
    random, shape = np.random.default_rng(), tuple(SHAPE.values())
    values = 10 + random.standard_normal(shape, "f4").cumsum(axis=-1) / 100
    with running(4, *options, memory=memory) as stand_ins:
        stand_ins.connect(0).create("ocean/temp", shape, "f4", dims=[*SHAPE])[...] = values
        temp = stand_ins.connect(1).open("ocean/temp")
        counts = [(way, count) for count in (400, 100_000) for way in (by_vindex, by_xarray)]
        for way, count in [(by_loop, 400), *counts] * 3:
            t, j, i = (random.integers(SHAPE[dim], size=count) for dim in ("time", "lat", "lon"))
            started = time.perf_counter()
            read = way(temp, t, j, i)
            each_us = (time.perf_counter() - started) / count * 1e6
            np.testing.assert_array_equal(read, values[t, :, j, i])
            print(f"{way.__name__:10} {count:7} profiles {each_us:8.1f} us each")


if __name__ == "__main__":
    main(*sys.argv[1:])
