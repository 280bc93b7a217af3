"""Group-bys, windows and Dask on 481 MiB, on a stand-in of 256 MiB and in RAM.

    python bench/xarray_cliffs.py [--most-seconds 150] [NAME ...]

xarray uses flox by itself if that is installed, which needs numpy_groupies too.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr

import saltpan

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import COMMAND, running

SIZES = {"time": 730, "lat": 360, "lon": 480}
LAND = np.s_[100:200, 100:250]


def anomaly(sst: xr.DataArray) -> xr.DataArray:
    months = sst.groupby("time.month")
    return months - months.mean()


def wet_points(sst: xr.DataArray) -> xr.DataArray:
    lat, lon = sst[0].notnull().values.nonzero()
    return sst.isel(lat=xr.Variable("point", lat), lon=xr.Variable("point", lon))


# Each with the chunks that its variable is opened with.
CASES: dict[str, tuple[dict[str, int] | None, Callable[[xr.DataArray], xr.DataArray]]] = {
    "anomaly": (None, anomaly),
    "resample": (None, lambda sst: sst.resample(time="MS").mean()),
    "bins": (None, lambda sst: sst.groupby_bins("lat", 10).mean(...)),
    "rolling": (None, lambda sst: sst.rolling(time=5).mean()),
    "wet": (None, wet_points),
    "dask-mean": ({"time": 12}, lambda sst: sst.mean("time")),
    "dask-rechunk": ({"time": 12}, lambda sst: sst.chunk(time=-1, lat=6).max("time")),
}


def timed(name: str, sst: xr.DataArray) -> tuple[float, np.ndarray]:
    """With all of a small answer, or evenly spaced rows of a large one."""
    days = pd.date_range("2001-01-01", periods=SIZES["time"])
    sst = sst.assign_coords(time=days, lat=np.linspace(-89, 89, SIZES["lat"]))
    started = time.monotonic()
    answer = CASES[name][1](sst).compute()
    seconds, step = time.monotonic() - started, 1 + answer.nbytes // (4 << 20)
    return seconds, answer[::step].values


def on_node(name: str, answer_file: str) -> None:
    pool = saltpan.connect()
    sst = xr.open_dataset("o", engine="saltpan", pool=pool, chunks=CASES[name][0]).sst
    seconds, answer = timed(name, sst)
    np.save(answer_file, answer)
    print(f"{seconds:.1f} s, {pool.account()['program_written_bytes'] >> 20} MiB spilled")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(CASES))
    parser.add_argument("--most-seconds", default="150")
    parser.add_argument("--answer-file", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.answer_file:
        return on_node(args.names[0], args.answer_file)
    values = 15 + np.random.default_rng(0).standard_normal([*SIZES.values()], "f4")
    values[:, *LAND] = np.nan
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder, running(3) as stand_ins:
        stand_ins.connect().create("o/sst", values.shape, "f4", dims=[*SIZES])[:] = values
        for name in args.names or CASES:
            chunks, sst = CASES[name][0], xr.DataArray(values, dims=[*SIZES], name="sst")
            in_ram_s, right = timed(name, sst.chunk(chunks) if chunks else sst)
            file, limit = f"{folder}/answer.npy", ["timeout", "-sKILL", args.most_seconds]
            program = [sys.executable, __file__, name, "--answer-file", file]
            command = [*limit, str(COMMAND), "exec", "--node", "0", "--", *program]
            ran = subprocess.run(command, env=stand_ins.env, stdout=subprocess.PIPE, text=True)
            if ran.returncode == 0:
                np.testing.assert_allclose(np.load(file), right, rtol=1e-5, atol=1e-4)
            said = ran.stdout.strip() if ran.returncode == 0 else "stopped, or killed"
            print(f"{name}: {said}; in RAM {in_ram_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
