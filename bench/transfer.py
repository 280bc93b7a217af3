"""How fast do many small files import, beside one large one, and how fast is an export to Zarr?

Each command runs inside a stand-in's memory cap, with its default arguments, on files that are in
the page cache. Every result is checked.
"""

import argparse
import os
import sys
import time
from pathlib import Path

import netCDF4
import numpy as np
import zarr

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import running


def write(path, days, names, grid, **options):
    """As a model writes it: an unlimited time, coordinates and attributes."""
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", None)
        file.createVariable("time", "f8", "time").units = "days since 2000-01-01"
        file["time"][:] = days
        for dim, length in zip("zyx", grid, strict=True):
            file.createDimension(dim, length)
            file.createVariable(dim, "f8", dim)[:] = np.arange(length)
        for number, name in enumerate(names):
            field = file.createVariable(name, "f4", ("time", *"zyx"), fill_value=1e20, **options)
            field.setncatts({"units": "K", "long_name": name, "cell_methods": "time: mean"})
            for row, day in enumerate(days):
                field[row] = step(day, number, grid)
    with open(path) as written:
        os.fsync(written)


def step(day, number, grid):
    return np.random.default_rng([day, number]).normal(280, 5, grid).astype("f4")


def timed(stand_ins, *args):
    started = time.monotonic()
    stand_ins.command("exec", "--node", 0, "--", "saltpan", *args)
    return time.monotonic() - started


def imports(stand_ins, files, variables, **options):
    folder, pool = stand_ins.dir.parent, stand_ins.connect(1)
    names, grid = [f"v{n}" for n in range(variables)], (20 // variables, 180, 360)
    write(folder / "whole.nc", range(files), names, grid, **options)
    for day in range(files):
        write(folder / f"day-{day:05}.nc", [day], names, grid, **options)
    one = timed(stand_ins, "import", folder / "whole.nc", "one")
    many = timed(stand_ins, "import", folder / "day-*.nc", "many", "--along", "time")
    assert len(pool.open("many/time")) == files
    for path in folder.glob("*.nc"):
        path.unlink()
    for name in pool.list():
        if (last := name.rpartition("/")[2]) in names:
            array, number = pool.open(name), names.index(last)
            assert all(np.array_equal(array[d], step(d, number, grid)) for d in range(files))
        pool.delete(name)
    print(
        f"{files} files of 5 MB, {variables} variables, {options or 'plain'}: "
        f"one file {one:.2f} s, many {many:.2f} s, ratio of rates {one / many:.2f}"
    )


def export(stand_ins):
    folder, pool = stand_ins.dir.parent, stand_ins.connect(1)
    days, grid = range(6000), (1, 36, 36)
    write(folder / "long.nc", days, ["v"], grid)
    timed(stand_ins, "import", folder / "long.nc", "long")
    seconds = timed(stand_ins, "export", "long", folder / "out.zarr")
    assert np.array_equal(zarr.open(folder / "out.zarr")["v"][:], pool.open("long/v")[:])
    files = sum(each.is_file() for each in (folder / "out.zarr").rglob("*"))
    print(f"30 MiB in 6,000 steps to Zarr: {seconds:.2f} s, {files} files")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=400)
    parser.add_argument("--memory", default="256MiB")
    args = parser.parse_args()
    with running(8, memory=args.memory) as stand_ins:
        imports(stand_ins, args.files, 1)
        imports(stand_ins, args.files, 4)
        imports(stand_ins, args.files // 4, 4, compression="zlib", complevel=1)
        export(stand_ins)


if __name__ == "__main__":
    main()
