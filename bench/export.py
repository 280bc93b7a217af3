"""How fast are exports and backups, beside an import of the same dataset and the bare disk?

Each command runs inside a stand-in's memory cap, with its default threads. Times include Python's
start. Every result is checked.
"""

import argparse
import os
import shutil
import sys
import time
from pathlib import Path

import netCDF4
import numpy as np
import zarr

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import StandIns, running

GRID = (20, 360, 720)
CASES = {
    "netCDF-4": ["export", "d", "out.nc"],
    "zlib 1": ["export", "z", "out.nc"],
    "zlib 1, split": ["export", "z", "out.nc", "--split", "time=4"],
    "classic": ["export", "d", "out.nc", "--format", "classic"],
    "Zarr": ["export", "d", "out.zarr"],
    "backup": ["backup", "d", "out"],
}


def step(day: int) -> np.ndarray:
    """A smooth field, with noise in its last digits."""
    smooth = np.cos(np.linspace(-1.5, 1.5, GRID[1], dtype="f4"))[:, None] * 30
    return smooth + np.random.default_rng(day).random(GRID, "f4")


def rate(stand_ins: StandIns, size: int, *args: object) -> str:
    started = time.monotonic()
    done = stand_ins.command("exec", "--node", 0, "--", "saltpan", *args, check=False)
    return done.stderr or f"{size / (time.monotonic() - started) / 1e6:.0f} MB/s"


def load(stand_ins: StandIns, name: str, steps: list[np.ndarray], level: int) -> None:
    source = stand_ins.dir.parent / "source.nc"
    with netCDF4.Dataset(source, "w") as file:
        for dim, length in zip(("time", *"zyx"), (None, *GRID), strict=True):
            file.createDimension(dim, length)
        options = {"chunksizes": (1, 1, *GRID[1:]), "zlib": bool(level), "complevel": level}
        file.createVariable("v", "f4", ("time", *"zyx"), **options)
        for day in range(1 if level else len(steps)):
            file["v"][day] = steps[day]
    imported = rate(stand_ins, len(steps) * steps[0].nbytes, "import", source, name)
    source.unlink()
    for each in steps[1:] if level else ():
        with stand_ins.connect(1).open(f"{name}/v").append(1) as row:
            row[:] = each
    if not level:
        print("import:", imported)


def bare_disk(file: Path, steps: list[np.ndarray]) -> None:
    started = time.monotonic()
    with file.open("wb") as opened:
        opened.writelines(each.data for each in steps)
        os.fsync(opened)
    print(f"write and fsync: {file.stat().st_size / (time.monotonic() - started) / 1e6:.0f} MB/s")
    file.unlink()


def check(folder: Path, steps: list[np.ndarray]) -> None:
    parts = [netCDF4.Dataset(file)["v"] for file in sorted(folder.glob("*.nc"))]
    parts += [zarr.open(store)["v"] for store in folder.glob("*.zarr")]
    parts += [np.load(file, mmap_mode="r") for file in folder.glob("*/*.npy")]
    rows = (part[row] for part in parts for row in range(part.shape[0]))
    assert all(np.array_equal(*pair) for pair in zip(rows, steps, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=64, help="each has 21 MB")
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--cases", nargs="+", default=CASES, choices=CASES)
    args = parser.parse_args()
    steps = [step(day) for day in range(args.steps)]
    with running(8, memory=args.memory) as stand_ins:
        folder = stand_ins.dir.parent / "exports"
        bare_disk(folder, steps)
        load(stand_ins, "d", steps, 0)
        load(stand_ins, "z", steps, 1)
        for case in args.cases:
            folder.mkdir()
            command, name, file, *options = CASES[case]
            words = command, name, folder / file, *options
            print(f"{case}:", rate(stand_ins, len(steps) * steps[0].nbytes, *words), flush=True)
            check(folder, steps)
            shutil.rmtree(folder)


if __name__ == "__main__":
    main()
