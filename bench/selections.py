"""Small selections through xarray, from the pool and from the netCDF file that was imported.

    python bench/selections.py [--set compress=false]

Each opens the dataset anew, and takes a new place. The file is in the page cache.
"""

import argparse
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import xarray as xr

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import running

SIZES = {"time": 120, "depth": 20, "lat": 192, "lon": 360}
SELECTIONS = {
    "a map": ["time", "depth"],
    "a section along longitude, at all times": ["lat"],
    "a section along latitude, at all times": ["lon"],
    "a section along latitude, at one time": ["time", "lon"],
    "a point's series, at all depths": ["lat", "lon"],
    "a point's series": ["depth", "lat", "lon"],
}


def field() -> xr.Dataset:
    steps = np.random.default_rng(1).standard_normal(tuple(SIZES.values()), dtype="f4")
    return xr.Dataset({"temp": (tuple(SIZES), 15 + steps.cumsum(-1) / 100)})


def timed(opened: Callable[[], xr.Dataset], place: dict[str, int]) -> tuple[float, np.ndarray]:
    started = time.monotonic()
    with opened() as dataset:
        values = dataset.temp.isel(place).values
    return time.monotonic() - started, values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    args = parser.parse_args()
    settings = [f"--set={each}" for each in args.set]
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as folder,
        running(8, *settings, memory=args.memory) as stand_ins,
    ):
        field().to_netcdf(file := Path(folder, "ocean.nc"))
        stand_ins.command("import", file, "ocean")
        pool, draw = stand_ins.connect(3), np.random.default_rng(2)
        for name, dims in SELECTIONS.items():
            ours, theirs = [], []
            for _ in range(5):
                place = {dim: int(draw.integers(SIZES[dim])) for dim in dims}
                got = timed(lambda: xr.open_dataset("ocean", engine="saltpan", pool=pool), place)
                right = timed(lambda: xr.open_dataset(file), place)
                assert np.array_equal(got[1], right[1])
                ours.append(1000 * got[0])
                theirs.append(1000 * right[0])
            spread = f"{statistics.median(ours):.0f} ms ({min(ours):.0f} to {max(ours):.0f})"
            print(f"{name}: {spread}; the file {statistics.median(theirs):.0f} ms", flush=True)


if __name__ == "__main__":
    main()
