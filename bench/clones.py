"""Times `Pool.clone` and `diff` on arrays whose maps are of many sizes.

    saltpan up --nodes 5 --memory 4GiB && python bench/clones.py

The time depends on the map and not on the bytes, so each piece is small, and too far from the next
for compaction to join them.
"""

import argparse
import itertools
import math
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import saltpan
from saltpan.housekeeping import diff

ROW_BYTES = 4 << 20


def scattered(pool: saltpan.Pool, name: str, pieces: int) -> None:
    """One map entry for each piece, in few series. Without the step they would be one tile."""
    array = pool.create(name, (2 * pieces, ROW_BYTES), "u1")
    for start in range(0, pieces, 20_000):
        rows = np.s_[2 * start : 2 * min(pieces, start + 20_000) : 2, 0]
        with array.write(rows).copying() as txn:
            txn.write_from(np.full(txn.shapes[0], 7, "u1"))


def committed_apart(pool: saltpan.Pool, name: str, pieces: int) -> None:
    """One entry and one series for each row, as ranks leave them."""
    array = pool.create(name, (pieces, ROW_BYTES), "u1")
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda row: array.__setitem__((row, slice(8)), 7), range(pieces)))


def tiled(pool: saltpan.Pool, name: str, tiles: int) -> None:
    """A field that so many ranks have each written a column of."""
    side = math.isqrt(tiles)
    array = pool.create(name, (64, 16 * side, 16 * side), "f4")

    def write(corner: tuple[int, int]) -> None:
        y, x = corner
        array[:, y : y + 16, x : x + 16] = 7

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(write, itertools.product(range(0, 16 * side, 16), repeat=2)))


def dataset(pool: saltpan.Pool, name: str, arrays: int) -> None:
    def make(number: int) -> None:
        pool.create(f"{name}/{number}", 1000, dims=["x"])[:] = 7

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(make, range(arrays)))


def seconds(work: Callable[..., object], *args: object) -> float:
    started = time.perf_counter()
    work(*args)
    return time.perf_counter() - started


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, nargs="*", default=[1, 10_000, 100_000, 1_000_000])
    parser.add_argument("--commits", type=int, nargs="*", default=[10_000])
    parser.add_argument("--tiles", type=int, nargs="*", default=[65_536])
    parser.add_argument("--arrays", type=int, nargs="*", default=[10, 1000])
    args, pool = parser.parse_args(), saltpan.connect()
    cases = [(scattered, args.entries), (committed_apart, args.commits)]
    cases += [(tiled, args.tiles), (dataset, args.arrays)]
    for make, count in [(make, count) for make, counts in cases for count in counts]:
        make(pool, "bench/source", count)
        names = [f"bench/clone{number}" for number in range(3)]
        clones = [seconds(pool.clone, "bench/source", name) for name in names]
        started = time.perf_counter()
        assert not [*diff(pool, "bench/source", names[-1])]
        print(
            f"{make.__name__} {count}: clone {statistics.median(clones):.3f} s "
            f"({min(clones):.3f} to {max(clones):.3f}), diff {time.perf_counter() - started:.3f} s",
            flush=True,
        )
        pool.delete("bench", recursive=True)


if __name__ == "__main__":
    main()
