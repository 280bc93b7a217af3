"""Sweeps of flat views by NumPy: resident, in pooled memory, and after many small overwrites."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import saltpan

from ..setup import MIB, Setup

PAGE_ITEMS = 512
WRITERS = 32
QUIET_S = 10
COMPACTION_LIMIT_S = 600


def noise(indices: np.ndarray) -> np.ndarray:
    """What belongs at these indices, so that any part can be checked. It does not compress."""
    bits = indices.astype("u8") * np.uint64(0x9E3779B97F4A7C15)
    return ((bits ^ bits >> np.uint64(29)) * np.uint64(0xBF58476D1CE4E5B9)).view("i8")


def _pieces(items: range) -> Iterator[np.ndarray]:
    return (np.arange(start, min(start + MIB, items.stop)) for start in items[::MIB])


def noisy(pool: Path, name: str, items: int, node: int = 0) -> saltpan.Array:
    """A new array of `noise`."""
    array = saltpan.connect(pool, node=node).create(name, (items,), "i8")
    with array.write() as x:
        for piece in _pieces(range(items)):
            x[piece[0] : piece[-1] + 1] = noise(piece)
    return array


class Sweeper:
    def __init__(self, process: subprocess.Popen, expected: int) -> None:
        self.process, self.expected = process, expected

    def sweep(self) -> float:
        """Sum the range once, and return the seconds that took."""
        print(file=self.process.stdin, flush=True)
        total, seconds = self.process.stdout.readline().split()
        assert int(total) == self.expected, f"a sweep gave {total}, not {self.expected}"
        return float(seconds)


@contextlib.contextmanager
def sweeper(
    setup: Setup, pool: Path, node: int, name: str, items: range, sweeps: int
) -> Iterator[Sweeper]:
    program = [sys.executable, "-P", Path(__file__).with_name("sweeper.py")]
    command = [setup.command, "exec", "--pool", pool, "--node", node, "--", *program]
    command += [name, items.start, items.stop, sweeps]
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    values = _pieces(items) if name == "plain" else map(noise, _pieces(items))
    expected = int(np.sum([piece.sum() for piece in values]))
    with subprocess.Popen([str(word) for word in command], env=env, **pipes) as process:
        yield Sweeper(process, expected)


def resident(setup: Setup) -> dict:
    """A view of a quarter of its node's memory, in turn with a plain array on another node."""
    items, sweeps = range(setup.memory_bytes // 4 // 8), max(setup.scaled(200), 5)
    with setup.pool() as pool:
        noisy(pool, "resident", len(items))
        with (
            sweeper(setup, pool, 0, "resident", items, sweeps) as view,
            sweeper(setup, pool, 1, "plain", items, sweeps) as plain,
        ):
            view_s, plain_s = zip(
                *[(view.sweep(), plain.sweep()) for _ in range(sweeps)], strict=True
            )
    return {"bytes": 8 * len(items), "view_s": view_s, "plain_s": plain_s}


def pooled(setup: Setup) -> dict:
    """A job on two nodes, each sweeping one and a half times its own node's memory."""
    half, sweeps = setup.scaled(1.5 * setup.memory_bytes / 8), 6
    flash_read_bytes, sweeps_s = [], []
    with setup.pool() as pool, contextlib.ExitStack() as stack:
        noisy(pool, "pooled", 2 * half, node=setup.nodes - 1)
        halves = [range(node * half, (node + 1) * half) for node in (0, 1)]
        ranks = [sweeper(setup, pool, n, "pooled", items, sweeps) for n, items in enumerate(halves)]
        ranks = [stack.enter_context(rank) for rank in ranks]
        at_once = stack.enter_context(ThreadPoolExecutor(2))
        before = setup.total(pool, "flash_read_bytes")
        for _ in range(sweeps):
            sweeps_s.append(max(at_once.map(Sweeper.sweep, ranks)))
            after = setup.total(pool, "flash_read_bytes")
            flash_read_bytes.append(after - before)
            before = after
    return {"bytes": 16 * half, "flash_read_bytes": flash_read_bytes, "sweeps_s": sweeps_s}


def _overwrite(setup: Setup, pool: Path, name: str, pages: np.ndarray) -> None:
    """One commit for each page, which gets its old values in reverse: the same sum."""

    def write(writer: int) -> None:
        array = saltpan.connect(pool, node=writer % setup.nodes).open(name)
        for start in pages[writer::WRITERS] * PAGE_ITEMS:
            array[start : start + PAGE_ITEMS] = noise(np.arange(start, start + PAGE_ITEMS)[::-1])

    with ThreadPoolExecutor(WRITERS) as writers:
        list(writers.map(write, range(WRITERS)))


def _wait_for_compaction(setup: Setup, pool: Path) -> float:
    started = changed = time.monotonic()
    compacted = None
    while time.monotonic() - changed < max(QUIET_S * setup.scale, 1):
        assert time.monotonic() - started < COMPACTION_LIMIT_S, "compaction never ends"
        if compacted != (compacted := setup.total(pool, "compacted_bytes")):
            changed = time.monotonic()
        time.sleep(0.2)
    return changed - started


def _check_overwritten(array: saltpan.Array, pages: np.ndarray) -> None:
    expected = np.arange(len(array)).reshape(-1, PAGE_ITEMS)
    expected[pages] = expected[pages, ::-1]
    assert np.array_equal(array[:], noise(expected.ravel())), "an overwrite was lost"


def after_overwrites(setup: Setup) -> dict:
    """Twin arrays of four times a node's memory; one takes 100,000 commits of 4 KiB."""
    page_count = setup.scaled(4 * setup.memory_bytes / 8 / PAGE_ITEMS)
    items, random = range(page_count * PAGE_ITEMS), np.random.default_rng(setup.seed)
    # Zipf's law with exponent 1, and the popular pages scattered over the array.
    weights = 1 / np.arange(1, page_count + 1)
    pages = random.choice(
        random.permutation(page_count), setup.scaled(1e5), p=weights / weights.sum()
    )
    result = {"bytes": 8 * len(items), "overwrites": len(pages), "fresh_s": [], "overwritten_s": []}
    with setup.pool() as pool:
        noisy(pool, "fresh", len(items))
        overwritten = noisy(pool, "overwritten", len(items))
        started = time.monotonic()
        _overwrite(setup, pool, "overwritten", pages)
        result["overwriting_s"] = time.monotonic() - started
        result["compaction_after_s"] = _wait_for_compaction(setup, pool)
        result["compacted_bytes"] = setup.total(pool, "compacted_bytes")
        # Each sweep is from a node that has not seen the array, so that neither finds it cached.
        for node in range(1, setup.nodes):
            for name in ["fresh", "overwritten"]:
                with sweeper(setup, pool, node, name, items, 1) as program:
                    result[f"{name}_s"].append(program.sweep())
        _check_overwritten(overwritten, pages)
    return result
