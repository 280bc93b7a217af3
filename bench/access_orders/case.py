"""One case, inside a node's memory cap. It checks its answer, and prints its figures as JSON."""

import contextlib
import ctypes
import json
import math
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

import saltpan

LIBRARY, ORDER = sys.argv[1:3]
MIB, STEPS, THREADS, NOISE_BITS = map(int, sys.argv[3:])
ROWS = math.isqrt(MIB << 18) if ORDER in ("transpose", "copy") else STEPS
COLUMNS = (MIB << 18) // ROWS
COUNT = ROWS * COLUMNS
RANDOM_POINTS = 5000

kernels, pool = ctypes.CDLL(LIBRARY), saltpan.connect()
figures: dict[str, float] = {"elements": COUNT}


def call(name: str, *arguments: Any) -> int:
    words = [a.ctypes.data if isinstance(a, np.ndarray) else a for a in arguments]
    result: int = getattr(kernels, name)(*map(ctypes.c_int64, words))
    return result


def node_counters() -> dict[str, int]:
    nodes = json.loads(subprocess.check_output(["saltpan", "status", "--json"]))["nodes"]
    names = "flash_read_bytes", "flash_written_bytes"
    return {name: sum(node.get(name) or 0 for node in nodes) for name in names}


@contextlib.contextmanager
def timed() -> Iterator[None]:
    before, started = {**pool.account(), **node_counters()}, time.monotonic()
    yield
    figures["seconds"] = time.monotonic() - started
    after = {**pool.account(), **node_counters()}
    figures.update({name: after[name] - before[name] for name in after})
    figures["fetched_bytes"] = sum(figures[name] for name in after if name.startswith("hit_"))


def fill() -> None:
    with source.write() as x:
        call("fill", x, COUNT, NOISE_BITS, THREADS)


def check_cumulated(y: Any) -> None:
    assert call("wrong_in_cumulated", y, np.zeros(COLUMNS, "u4"), ROWS, COLUMNS, NOISE_BITS) == 0


def read() -> None:
    with timed(), source.read() as x:
        total = call("sum_down_columns", x, ROWS, COLUMNS, THREADS)
    assert total == call("expected_sum", COUNT, NOISE_BITS)


def write() -> None:
    with timed(), pool.transaction(source.read(), target.write()) as (x, y):
        call("cumulate_down_columns", x, y, ROWS, COLUMNS, THREADS)
    with target.read() as y:
        check_cumulated(y)


def update() -> None:
    with timed(), source.update() as y:
        call("cumulate_down_columns", y, y, ROWS, COLUMNS, THREADS)
    with source.read() as y:
        check_cumulated(y)


def temporary() -> None:
    with source.read() as x:
        with timed():
            y = np.cumsum(x, axis=0, dtype="u4")
        check_cumulated(y)


def transpose() -> None:
    with timed(), pool.transaction(source.read(), target.write()) as (x, y):
        y[:] = x.T
    with target.read() as y:
        assert call("wrong_in_transposed", y, ROWS, NOISE_BITS) == 0


def copy() -> None:
    with timed(), pool.transaction(source.read(), target.write()) as (x, y):
        y[:] = x
    with target.read() as y:
        assert call("sum", y, COUNT, 1) == call("expected_sum", COUNT, NOISE_BITS)


def random() -> None:
    places = np.random.default_rng(1).integers(COUNT, size=RANDOM_POINTS)
    figures["elements"] = RANDOM_POINTS
    with timed(), source.read() as x:
        assert call("wrong_at", x, places, RANDOM_POINTS, NOISE_BITS) == 0


def sweep(name: str = "seconds") -> None:
    with source.read() as x:
        with timed():
            total = call("sum", x, COUNT, THREADS)
        figures[name] = figures["seconds"]
    assert total == call("expected_sum", COUNT, NOISE_BITS)


def cached() -> None:
    """One pass just after writing, another later, and the best of three over a plain array."""
    sweep("just_written_seconds")
    sweep()
    plain, times = np.empty(min(COUNT, 1 << 29), "u4"), []
    call("fill", plain, plain.size, NOISE_BITS, THREADS)
    for _ in range(3):
        started = time.monotonic()
        call("sum", plain, plain.size, THREADS)
        times.append((time.monotonic() - started) * COUNT / plain.size)
    figures["plain_seconds"] = min(times)


CASES: list[Callable[[], None]] = [read, write, update, temporary, transpose, copy, random, cached]
source, target = (pool.create(name, (ROWS, COLUMNS), "u4") for name in ("source", "target"))
with timed():
    fill()
figures["fill_seconds"] = figures["seconds"]
figures["fill_flash_written_bytes"] = figures["flash_written_bytes"]
{case.__name__: case for case in CASES}[ORDER]()
print(json.dumps(figures))
