"""Files read in place: how fast they are indexed, and k-means beside xarray with Dask.

    python bench/in_place.py index --dir /scratch --files 10000
    python bench/in_place.py kmeans --dir /scratch --gib 4 --sweeps 30

Each step prints its wall time, and the processor time of all its processes, the nodes included.
With `--ways node-lost` a node dies with its staged chunks after a third of the sweeps, and its
ranks start again on others. With `--flash 170MiB` the field is three times the flash.
`--ways archived` imports the field, archives it, and reads it from there.
Every way of running k-means must end with the same centres.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

import saltpan

NODES, RANKS, STEPS_OF_A_FILE = 8, 16, 8
START = np.linspace(2, 26, 4, dtype="f4")


def write_file(folder: Path, shape: tuple[int, int], steps: int, number: int) -> None:
    """A smooth field with noise in its last digits, as zlib and shuffle find a model's output."""
    y, x = np.ogrid[: shape[0], : shape[1]]
    noise = np.random.default_rng(number).normal(0, 0.05, (steps, *shape))
    field = 14 + 12 * np.sin(y / 97 + number) * np.cos(x / 131) + noise
    with netCDF4.Dataset(folder / f"{number:05}.nc", "w") as file:
        for dim, length in zip(("time", "y", "x"), field.shape, strict=True):
            file.createDimension(dim, length)
        file.createVariable("time", "f8", "time")[:] = number * steps + np.arange(steps)
        options: dict[str, Any] = {"zlib": True, "complevel": 1, "chunksizes": (1, *shape)}
        file.createVariable("temp", "f4", ("time", "y", "x"), **options)[:] = field


def tally(values: NDArray[np.float32], centres: NDArray[np.float32]) -> NDArray[np.float64]:
    """For each centre but the first, the count and the sum of the values at or above its cell."""
    sums = np.zeros((2, len(centres)))
    for part in values.reshape(-1, 1 << 16):
        for number, edge in enumerate([-np.inf, *(centres[1:] + centres[:-1]) / 2]):
            above = part >= edge
            sums[:, number] += np.count_nonzero(above), np.dot(part, above.astype("f4"))
    return sums


def sweeps(count: int, sweep: Callable[[NDArray[np.float32]], Any], clock: Any) -> list[float]:
    centres = START
    for numbers, name in ((range(1), "first sweep"), (range(1, count), f"{count - 1} more")):
        with clock(name):
            for _ in numbers:
                counts, totals = -np.diff(sweep(centres), append=0)
                centres = (totals / counts).astype("f4")
    return [round(it, 3) for it in centres.tolist()]


def rank(name: str, number: int, count: int) -> None:
    """Answers each line of centres with its slab's tally."""
    array = saltpan.connect().open(name)
    rows = slice(len(array) * number // RANKS, len(array) * (number + 1) // RANKS)
    with array.read(rows, sweeps=count) as slab:
        for line in sys.stdin:
            print(json.dumps(tally(slab, np.array(json.loads(line), "f4")).tolist()), flush=True)


class Pool:
    """Stand-ins whose archive is `files`."""

    def __init__(self, folder: Path, files: Path, flash: str | None) -> None:
        self.command = ["saltpan", "--pool", str(folder)]
        size = ["--flash", flash] if flash else []
        self.run("up", "--nodes", NODES, "--archive", f"files=file://{files}", *size)
        (files / f".saltpan-{saltpan.connect(folder).id}").mkdir(0o700, exist_ok=True)
        self.pids = [node["pid"] for node in self.status()["nodes"]]
        self.ranks: list[subprocess.Popen[str]] = []
        self.lost_cpu_s = 0.0

    def run(self, *args: object) -> str:
        return subprocess.check_output([*self.command, *map(str, args)], text=True)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    @contextlib.contextmanager
    def clock(self, label: str, name: str) -> Iterator[None]:
        began, used = time.monotonic(), self._cpu_s()
        yield
        wall_s, cpu_s = time.monotonic() - began, self._cpu_s() - used
        print(f"{label:10} {name:12} {wall_s:7.1f} s {cpu_s:7.1f} s of processor", flush=True)

    def kmeans(self, name: str, count: int) -> list[float]:
        def start(number: int, node: int) -> subprocess.Popen[str]:
            program = [sys.executable, __file__, "rank", f"{name}/temp", number, count]
            command = [*self.command, *map(str, ["exec", "--node", node, "--", *program])]
            pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            return subprocess.Popen(command, text=True, bufsize=1, **pipes)

        self.ranks, numbers = [start(it, it % NODES) for it in range(RANKS)], itertools.count()

        def sweep(centres: NDArray[np.float32]) -> Any:
            if name == "node-lost" and next(numbers) == count // 3:
                self.lost_cpu_s += _cpu_s_of([pid := self.pids.pop()])
                os.kill(pid, signal.SIGKILL)
                for node, number in enumerate(range(NODES - 1, RANKS, NODES)):
                    self.ranks[number].kill()
                    self.ranks[number].wait()
                    self.ranks[number] = start(number, node)
            for each in self.ranks:
                print(json.dumps(centres.tolist()), file=each.stdin)
            return np.sum([json.loads(next(it.stdout or sys.stdin)) for it in self.ranks], axis=0)

        centres = sweeps(count, sweep, partial(self.clock, name))
        while self.ranks:
            self.ranks.pop().communicate()
        return centres

    def _cpu_s(self) -> float:
        own = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        others = [*self.ranks, *multiprocessing.active_children()]
        running_s = _cpu_s_of([*self.pids, *(it.pid for it in others)])
        return sum(it.ru_utime + it.ru_stime for it in own) + running_s + self.lost_cpu_s


def _cpu_s_of(pids: list[Any]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text() for pid in pids)
    ticks = sum(int(n) for it in stats for n in it.rsplit(")")[-1].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def with_dask(pool: Pool, files: Path, count: int) -> list[float]:
    """As many processes as there are ranks. The files stay in the page cache, which favours it."""
    import dask
    import xarray as xr
    from distributed import Client

    options: dict[str, Any] = {"host": "127.0.0.1", "dashboard_address": None}
    with Client(n_workers=RANKS, threads_per_worker=1, **options):
        with pool.clock("dask", "open"):
            data = xr.open_mfdataset(sorted(files.glob("*.nc")), chunks={"time": STEPS_OF_A_FILE})
            blocks = data.temp.data.to_delayed().ravel()

        def sweep(centres: NDArray[np.float32]) -> Any:
            return np.sum(
                dask.compute(*(dask.delayed(tally)(it, centres) for it in blocks)), axis=0
            )

        return sweeps(count, sweep, partial(pool.clock, "dask"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("index", "kmeans"))
    parser.add_argument("--dir", required=True, help="where the files and the pool go")
    parser.add_argument("--files", type=int, default=10_000, help="how many to index")
    parser.add_argument("--gib", type=float, default=4, help="the size of the field")
    parser.add_argument("--sweeps", type=int, default=30)
    parser.add_argument("--flash", help="of each of the eight nodes")
    parser.add_argument("--ways", nargs="+", default=["in-place", "imported", "dask"])
    args = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with tempfile.TemporaryDirectory(dir=args.dir) as made:
        (files := Path(made, "files")).mkdir()
        is_index = args.what == "index"
        count = args.files if is_index else int(args.gib * 256 / STEPS_OF_A_FILE)
        shape, steps = ((32, 32), 30) if is_index else ((1024, 1024), STEPS_OF_A_FILE)
        with ProcessPoolExecutor() as writers:
            list(writers.map(partial(write_file, files, shape, steps), range(count)))
        pool, answers = Pool(Path(made, "pool"), files, args.flash), []
        try:
            for way in ["in-place"] if is_index else args.ways:
                if way == "dask":
                    answers.append(with_dask(pool, files, args.sweeps))
                    continue
                with pool.clock(way, "import"):
                    is_in_place = way in ("in-place", "node-lost")
                    flags = ["--along", "time", *["--in-place"] * is_in_place]
                    pool.run("import", files / "*.nc", way, *flags)
                if way == "archived":
                    with pool.clock(way, "archive"):
                        pool.run("archive", way, "--to", "files")
                answers.append([] if is_index else pool.kmeans(way, args.sweeps))
                if way == "node-lost":
                    pool.run("up")
                    pool.pids = [node["pid"] for node in pool.status()["nodes"]]
                status = pool.status()
                chunks = sum(node.get("archive_chunks_read", 0) for node in status["nodes"])
                print(f"{chunks} of {count * steps} chunks read;", end=" ")
                print({it: status[it] for it in ("map_entries", "extents", "users")})
                pool.run("rm", "-r", way)
        finally:
            pool.run("down")
    assert all(np.allclose(it, answers[0], atol=0.002) for it in answers), answers


if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        rank(sys.argv[2], *map(int, sys.argv[3:]))
    else:
        main()
