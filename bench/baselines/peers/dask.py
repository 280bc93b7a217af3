"""The campaign on Dask distributed: a worker with two threads in each node's memory cap.

The scheduler and this client are outside the caps, which is in Dask's favour.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import zarr
from distributed import Client, LocalCluster

from ..setup import MIB, Setup
from .build import compiled
from .caps import Caps, OutOfMemoryError, in_least_memory
from .kernels import LEVELS, SECTION_STRIDE, WATER_MASSES, Kernels
from .stores import Icechunk, Zarr

VARIABLES = ["temperature", "salinity"]
WORKER_ENVIRONMENT = {
    "MALLOC_TRIM_THRESHOLD_": "65536",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "ICECHUNK_LOG": "error",
    "DASK_LOGGING__DISTRIBUTED": "error",
    "PYTHONPATH": str(Path(__file__).parents[2]),
}
# A worker that has paused for memory for this long, with nothing left to spill, never resumes.
PAUSE_LIMIT_S = 20


@contextlib.contextmanager
def _cluster(setup: Setup, caps: Caps, memory_bytes: int, dir: Path) -> Iterator[None]:
    """Makes a cluster Dask's default. It is shut down if a worker runs out of memory."""
    options = {"n_workers": 0, "dashboard_address": None, "silence_logs": 50}
    with LocalCluster(**options) as cluster, Client(cluster) as client:
        worker = [sys.executable, "-m", "distributed.cli.dask_worker", cluster.scheduler_address]
        worker += ["--nthreads=2", "--no-nanny", "--no-dashboard", "--host=127.0.0.1"]
        worker += [f"--memory-limit={memory_bytes}", f"--local-directory={dir}"]
        env = os.environ | WORKER_ENVIRONMENT
        workers = [subprocess.Popen(caps.on_node(n) + worker, env=env) for n in range(setup.nodes)]
        finished, starved = threading.Event(), threading.Event()

        def watch() -> None:
            all_ran_at = time.monotonic()
            while not finished.wait(0.5):
                if len(cluster.scheduler.running) == len(cluster.scheduler.workers):
                    all_ran_at = time.monotonic()
                if caps.oom_kills() or time.monotonic() - all_ran_at > PAUSE_LIMIT_S:
                    starved.set()
                    client.close()
                    return

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            client.wait_for_workers(setup.nodes, timeout=120)
            yield
        except BaseException as error:
            if starved.is_set():
                raise OutOfMemoryError("a worker was killed, or paused for good") from error
            raise
        finally:
            finished.set()
            watcher.join()
            for process in workers:
                process.kill()
                process.wait()


def _rows(block_info) -> tuple[int, int]:
    return block_info[None]["array-location"][0]


class _Campaign:
    def __init__(self, setup: Setup, store: Zarr | Icechunk, chunk_bytes: int) -> None:
        library = compiled("alone.c", setup.work, "-shared", "-fPIC")
        self.kernels = Kernels(str(library), setup.rows, setup.columns, setup.seed)
        self.store, self.sweeps = store, setup.sweeps
        chunk_rows = min(
            chunk_bytes // (setup.columns * LEVELS * 4), setup.rows // setup.nodes // 2
        )
        shape = (setup.rows, setup.columns, LEVELS)
        self.chunks = da.core.normalize_chunks((max(chunk_rows, 1), -1, -1), shape)
        self.meta = np.empty((0, 0, 0), "f4")

    def stored_field(self, sweep: int) -> list[zarr.Array]:
        return [self.store.open(f"{name}-{sweep % 2}") for name in VARIABLES]

    def field(self, sweep: int) -> list[da.Array]:
        return [da.from_zarr(array, inline_array=True) for array in self.stored_field(sweep)]

    def save_field(self, sweep: int, field: list[da.Array]) -> None:
        self.store.save(
            {f"{name}-{sweep % 2}": a for name, a in zip(VARIABLES, field, strict=True)}
        )

    def load(self) -> None:
        def generate(variable, kernels=self.kernels, block_info=None):
            return kernels.generate(variable, *_rows(block_info))

        field = [da.map_blocks(generate, v, chunks=self.chunks, meta=self.meta) for v in (0, 1)]
        self.save_field(0, field)

    def sweep(self, sweep: int) -> None:
        # Each task reads its own halo. `map_overlap`, which passes them between workers, is slower.
        def diffused(old: zarr.Array, kernels: Kernels = self.kernels) -> da.Array:
            def diffuse(block_info=None):
                lo, hi = _rows(block_info)
                return kernels.diffuse(old[max(lo - 1, 0) : hi + 1], lo, hi)

            return da.map_blocks(diffuse, chunks=self.chunks, meta=self.meta)

        self.save_field(sweep, [diffused(old) for old in self.stored_field(sweep - 1)])

    def clustering(self) -> None:
        field, history = self.field(self.sweeps), [self.kernels.first_water_masses()]
        options = {"chunks": (1, WATER_MASSES, 3), "meta": self.meta.astype("i8")}
        for _ in range(self.sweeps):
            sums = da.map_blocks(self.kernels.assign, *field, masses=history[-1], **options)
            history.append(self.kernels.recentre(sums.sum(axis=0).compute(), history[-1]))
        self.store.save({"water_masses": da.from_array(np.array(history))})

    def each_block(self, function, array: da.Array) -> list:
        starts = np.cumsum([0, *array.chunks[0][:-1]]).tolist()
        blocks = zip(array.to_delayed().flat, starts, strict=True)
        return [dask.delayed(function)(block, start) for block, start in blocks]

    def density(self) -> None:
        cells = self.each_block(self.kernels.find_anomalies, self.field(self.sweeps)[0])
        points = dask.delayed(self.kernels.label_all_cells)(*cells).persist()
        shape = (dask.delayed(len)(points).compute(), 2)
        self.store.save({"points": da.from_delayed(points, shape, "i8")})

    def sections(self) -> None:
        chunks = (self.chunks[0], (-(-self.kernels.columns // SECTION_STRIDE),), (LEVELS,))
        field = self.field(self.sweeps)
        cut = da.map_blocks(self.kernels.cut_sections, *field, chunks=chunks, meta=self.meta)
        self.store.save({"sections": cut})

    def answers(self) -> dict:
        arrays = dict(zip(VARIABLES, self.field(self.sweeps), strict=True))
        arrays |= {
            name: da.from_zarr(self.store.open(name)) for name in ["water_masses", "sections"]
        }
        (parts,) = dask.compute(
            {n: self.each_block(self.kernels.digest, a) for n, a in arrays.items()}
        )
        digests = {name: f"{sum(part) % 2**64:016x}" for name, part in parts.items()}
        return digests | self.kernels.count_points(self.store.open("points")[:])


def _timed(work, *arguments) -> float:
    started = time.monotonic()
    work(*arguments)
    return time.monotonic() - started


def _run(setup: Setup, store: Zarr | Icechunk, chunk_bytes: int) -> dict:
    campaign = _Campaign(setup, store, chunk_bytes)
    campaign.load()
    os.sync()
    sweeps_s = []
    for sweep in range(1, setup.sweeps + 1):
        sweeps_s.append(_timed(campaign.sweep, sweep))
        store.collect_garbage()
    jobs = {name: getattr(campaign, name) for name in ["clustering", "density", "sections"]}
    with ThreadPoolExecutor(len(jobs)) as at_once:
        phases_s = dict(zip(jobs, at_once.map(_timed, jobs.values()), strict=True))
    phases_s |= {"stencil": sum(sweeps_s), "analyses": max(phases_s.values())}
    answers = campaign.answers()
    assert answers == setup.reference_answers(), f"Dask's answers are wrong: {answers}"
    result = {"correct": True, "wall_s": phases_s["stencil"] + phases_s["analyses"]}
    return result | {
        "phases_s": phases_s,
        "sweeps_s": sweeps_s,
        "chunk_rows": campaign.chunks[0][0],
    }


def with_store(setup: Setup, kind: type[Zarr | Icechunk]) -> dict:
    def run(caps: Caps, memory_bytes: int) -> dict:
        with (
            tempfile.TemporaryDirectory(dir=setup.work) as dir,
            kind.opened(Path(dir, "store"), caps) as store,
            _cluster(setup, caps, memory_bytes, Path(dir, "spill")),
        ):
            return _run(setup, store, max(memory_bytes // kind.CHUNKS_IN_MEMORY, MIB))

    return in_least_memory(f"Dask with {kind.__name__}", setup.nodes, setup.memory_bytes, run)


def small_commits(setup: Setup) -> list[float]:
    with tempfile.TemporaryDirectory(dir=setup.work) as dir:
        return Icechunk(Path(dir)).time_small_commits(setup.scaled(200))
