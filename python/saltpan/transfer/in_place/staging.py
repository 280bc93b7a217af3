"""Fetching what was imported in place: into the pool's cache, or for good."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import NamedTuple

import numpy as np
from tqdm import tqdm

from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import NotFound
from saltpan.pool import Pool

_STAGED_BYTES, _KEPT_BYTES, _COPIED_BYTES = 1 << 30, 128 << 20, 2 << 20


class Staged(NamedTuple):
    """How many bytes rested on files, and how many of those can now be read without them."""

    external_bytes: int
    staged_bytes: int


def stage(
    pool: Pool, name: str, *, keep: bool = False, jobs: int = 4, progress: bool = False
) -> Staged:
    """Fetch an array that was imported in place, or all such under a name, on all nodes.

    Args:
        pool: Where they are.
        name: An array or a group.
        keep: Write the values back as the pool's own bytes, which count against the quota and no
            longer need the files. Each part is a commit of its own, so an interrupted call can be
            repeated. Snapshots and copies that were made before still rest on the files.
        jobs: How many parts to fetch at once.
        progress: Show a progress bar.
    """
    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    found = pool._tree(name := name.rstrip("/"), with_attrs=False)
    if not (found.arrays or found.groups):
        raise NotFound(f"there is no array or group {name!r}")
    arrays = [Array(pool, it) for it in found.arrays if it.external_bytes]
    total, work = sum(it.nbytes for it in arrays), _keep if keep else _fetch
    parts, sums = _parts(arrays, _KEPT_BYTES if keep else _STAGED_BYTES), np.zeros(2, np.int64)
    with (
        tqdm(
            total=total, unit="B", unit_scale=True, unit_divisor=1024, disable=not progress
        ) as bar,
        ThreadPoolExecutor(jobs) as threads,
    ):
        while some := [*islice(parts, 8 * jobs)]:
            for size, staged in threads.map(lambda part: work(*part), some):
                sums += staged
                bar.update(size)
    return Staged(*sums.tolist())


def _parts(arrays: list[Array], most_bytes: int) -> Iterator[tuple[Array, tuple[slice, ...]]]:
    return ((it, slab) for it in arrays for slab in slabs(it.shape, it.dtype.itemsize, most_bytes))


def _fetch(array: Array, slab: tuple[slice, ...]) -> tuple[int, Staged]:
    with array.read(slab).copying() as reading:
        size = int(np.prod(reading.shapes[0])) * array.dtype.itemsize
        return size, Staged(*reading._opened().native.stage(0, (0, size), True))


def _keep(array: Array, slab: tuple[slice, ...]) -> tuple[int, Staged]:
    """The lock keeps a writer's newer values from being overwritten with the files'."""
    with array.update(slab).copying() as updating:
        native, item_bytes = updating._opened().native, array.dtype.itemsize
        size, kept = int(np.prod(updating.shapes[0])) * item_bytes, 0
        for start in range(0, size, _COPIED_BYTES):
            stop = min(size, start + _COPIED_BYTES)
            if external := native.stage(0, (start, stop), False)[0]:
                native.read_into(0, start, values := np.empty(stop - start, "u1"))
                native.write_from(0, start, values)
                kept += external
    return size, Staged(kept, kept)
