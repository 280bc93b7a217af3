"""How fast do a model's tiles import, beside one file that has the same values?

Each import runs inside a stand-in's memory cap, on files that are in the page cache, through the
command and through `import_files`. Every value is checked.
"""

import argparse
import itertools
import os
import resource
import shutil
import sys
import time
from pathlib import Path

import netCDF4
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import StandIns, running

NAMES, LEVELS, NY, NX = ("temp", "salt"), 20, 540, 720
IN_PYTHON = """
import concurrent.futures, glob, sys, saltpan, saltpan.transfer
files, count = sorted(glob.glob(sys.argv[1])), int(sys.argv[2])
executor = concurrent.futures.ProcessPoolExecutor(count) if count > 1 else None
saltpan.transfer.import_files(saltpan.connect(), files, "run", along="time", executor=executor)
"""


def field(day: int, number: int) -> np.ndarray:
    return np.random.default_rng([day, number]).random((LEVELS, NY, NX), "f4")


def create(path: Path, spans: dict[str, range], count: int, format: str) -> netCDF4.Dataset:
    """As FMS writes one of `count` tiles."""
    file = netCDF4.Dataset(path, "w", format="NETCDF3_64BIT" if format == "classic" else "NETCDF4")
    file.NumFilesInSet = count
    file.createDimension("time", None), file.createDimension("z", LEVELS)
    file.createVariable("time", "f8", "time").units = "days since 2000-01-01"
    for (dim, span), total in zip(spans.items(), (NY, NX), strict=True):
        file.createDimension(dim, len(span))
        file.createVariable(dim, "f8", dim).domain_decomposition = [
            1,
            total,
            span[0] + 1,
            span.stop,
        ]
    for name in NAMES:
        options = {"zlib": format == "zlib", "complevel": 1, "fill_value": 1e20}
        file.createVariable(name, "f4", ("time", *"zyx"), **options).units = "K"
    for dim, span in spans.items():
        file[dim][:] = span
    return file


def write(
    folder: Path, days: int, days_in_a_file: int, rows: int, columns: int, format: str
) -> None:
    edges = (np.linspace(0, n, parts + 1, dtype=int) for n, parts in [(NY, rows), (NX, columns)])
    boxes = [*itertools.product(*([range(*it) for it in itertools.pairwise(at)] for at in edges))]
    for day in range(days):
        fields, row = [field(day, number) for number in range(len(NAMES))], day % days_in_a_file
        for tile, (y, x) in enumerate(boxes):
            path = folder / f"{day - row:04}.ocean.nc.{tile:04}"
            with (
                netCDF4.Dataset(path, "a")
                if row
                else create(path, {"y": y, "x": x}, len(boxes), format) as file
            ):
                file["time"][row] = day
                for name, values in zip(NAMES, fields, strict=True):
                    file[name][row] = values[:, y.start : y.stop, x.start : x.stop]


def timed(stand_ins: StandIns, days: int, *command: object) -> str:
    """The wall time, and the processor time of the importer without the nodes'."""
    started, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    stand_ins.command("exec", "--node", 0, "--", *command)
    wall_s = time.monotonic() - started
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used
    pool, entries = stand_ins.connect(1), stand_ins.status()["map_entries"]
    for (number, name), day in itertools.product(enumerate(NAMES), range(days)):
        assert np.array_equal(pool.open(f"run/{name}")[day], field(day, number))
    pool.delete("run", recursive=True)
    return f"{wall_s:.2f} s ({cpu_s:.1f} CPU-s, {entries} map entries)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=12, help="each has 62 MB")
    layouts = ["whole", "1x1", "4x4", "12x16"]
    parser.add_argument("--layouts", nargs="+", default=layouts, help="the tiles of each day")
    parser.add_argument("--format", choices=("classic", "netcdf4", "zlib"), default="netcdf4")
    ways = ["command:4", "python:1"]
    parser.add_argument("--ways", nargs="*", default=ways, help="each with its most processes")
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--set", default="compress=true")
    parser.add_argument("--keep", type=Path, help="a folder that keeps the files for later runs")
    args = parser.parse_args()
    with running(8, "--set", args.set, memory=args.memory) as stand_ins:
        for layout in args.layouts:
            folder = (args.keep or stand_ins.dir.parent) / f"{args.days}-{layout}-{args.format}"
            if not folder.exists():
                folder.mkdir(parents=True)
                shape = (
                    (args.days, 1, 1) if layout == "whole" else (1, *map(int, layout.split("x")))
                )
                write(folder, args.days, *shape, args.format)
            for way in args.ways:
                interface, _, count = way.partition(":")
                command = [sys.executable, "-c", IN_PYTHON, folder / "*", count]
                if interface == "command":
                    command = ["saltpan", "import", folder / "*", "run", "--jobs", count]
                    command += ["--along=time"] * (layout != "whole")
                runs = [timed(stand_ins, args.days, *command) for _ in range(args.repeats)]
                print(f"{len(os.listdir(folder))} files, {way}: {'; '.join(runs)}", flush=True)
            if not args.keep:
                shutil.rmtree(folder)


if __name__ == "__main__":
    main()
