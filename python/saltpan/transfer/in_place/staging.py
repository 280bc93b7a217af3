"""Fetching what is in place or archived: into the pool's cache, or for good."""

import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import NamedTuple

import numpy as np
from tqdm import tqdm

from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import NotFound, RangeLost
from saltpan.pool import Pool

_STAGED_BYTES, _KEPT_BYTES, _COPIED_BYTES = 1 << 30, 128 << 20, 2 << 20

_Box = tuple[slice, ...]


class Staged(NamedTuple):
    """How many bytes rested on files, and how many of those can now be read without them."""

    external_bytes: int
    staged_bytes: int


def stage(
    pool: Pool, name: str, *, keep: bool = False, jobs: int = 4, progress: bool = False
) -> Staged:
    """Fetch an array that is in place or archived, or all such under a name, on all nodes.

    The files of chunks that are staged already are checked too. `keep` takes what a cache still
    has, even if its file is bad.

    Args:
        pool: Where they are.
        name: An array or a group.
        keep: Write the values back as the pool's own bytes, which count against the quota and no
            longer need the files. Each part is a commit of its own, so an interrupted call can be
            repeated. Snapshots and copies that were made before still rest on the files.
        jobs: How many parts to fetch at once.
        progress: Show a progress bar.

    Raises:
        RangeLost: Files have changed or are gone. It names each, and comes once the others have
            been fetched or kept. Its type and attributes are those of the first.
    """
    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    found = pool._tree(name := name.rstrip("/"), with_attrs=False)
    if not (found.arrays or found.groups):
        raise NotFound(f"there is no array or group {name!r}")
    arrays = [Array(pool, it) for it in found.arrays if it.external_bytes]
    total, work = sum(it.nbytes for it in arrays), _keep if keep else _fetch
    parts, sums = _parts(arrays, _KEPT_BYTES if keep else _STAGED_BYTES), np.zeros(2, np.int64)
    faults, lost_bytes = dict[str, RangeLost](), 0
    with (
        tqdm(
            total=total, unit="B", unit_scale=True, unit_divisor=1024, disable=not progress
        ) as bar,
        ThreadPoolExecutor(jobs) as threads,
    ):
        while some := [*islice(parts, 8 * jobs)]:
            for done in threads.map(lambda part: _Part(work, *part), some):
                sums += done.sums
                lost_bytes += done.lost_bytes
                for why, error in done.faults.items():
                    faults.setdefault(why, error)
                bar.update(done.size)
    if lost_bytes:
        first = next(iter(faults.values()))
        message = (
            f"{'kept' if keep else 'staged'} {sums[1]:,} bytes of {name!r}, but {lost_bytes:,} "
            f"cannot be read: {'. '.join(faults)}"
        )
        first.args = (message, *first.args[1:])
        raise first
    return Staged(*sums.tolist())


def _parts(arrays: list[Array], most_bytes: int) -> Iterator[tuple[Array, _Box]]:
    return ((it, slab) for it in arrays for slab in slabs(it.shape, it.dtype.itemsize, most_bytes))


def _whole(array: Array) -> _Box:
    """The box of all of it."""
    return (slice(None),) * len(array.shape)


def resting_bytes(array: Array, *places: Sequence[str]) -> list[int]:
    """For each list of files or folders, how many bytes rest on those. An empty one is all files.

    The counts are of one version. Each path is an URL, or is absolute and has no link.
    """
    with array.read(_whole(array)).copying() as reading:
        native, size = reading._opened().native, math.prod(reading.shapes[0]) * array.dtype.itemsize
        return [native.stage(0, (0, size), False, each)[0] for each in places]


def is_stale(array: Array) -> bool:
    """Whether a file that it rests on has changed or is gone, whatever the caches have."""
    try:
        _fetch(array, _whole(array))
    except RangeLost as error:
        if not _is_of_a_file(error):
            raise
        return True
    return False


def _is_of_a_file(error: RangeLost) -> bool:
    return getattr(error, "reason", None) in ("source_changed", "source_lost")


def external_bytes(array: Array, box: _Box, *, fetches: bool = False) -> int:
    """How many bytes of a box rest on files."""
    return _fetch(array, box, fetches=fetches).external_bytes


def _fetch(array: Array, slab: _Box, *, fetches: bool = True) -> Staged:
    with array.read(slab).copying() as reading:
        size = math.prod(reading.shapes[0]) * array.dtype.itemsize
        return Staged(*reading._opened().native.stage(0, (0, size), fetches))


def _read(array: Array, slab: _Box) -> Staged:
    """Unlike `_fetch`, it needs no file for what a cache has."""
    with array.read(slab).copying() as reading:
        size = math.prod(reading.shapes[0]) * array.dtype.itemsize
        reading._opened().native.read_into(0, 0, np.empty(size, "u1"))
    return Staged(0, 0)


def _keep(array: Array, slab: _Box) -> Staged:
    """The lock keeps a writer's newer values from being overwritten with the files'."""
    with array.update(slab).copying() as updating:
        native, item_bytes = updating._opened().native, array.dtype.itemsize
        size, kept = math.prod(updating.shapes[0]) * item_bytes, 0
        for start in range(0, size, _COPIED_BYTES):
            stop = min(size, start + _COPIED_BYTES)
            if external := native.stage(0, (start, stop), False)[0]:
                native.read_into(0, start, values := np.empty(stop - start, "u1"))
                native.write_from(0, start, values)
                kept += external
    return Staged(kept, kept)


class _Part:
    """The work on one slab, which goes around what bad files give.

    Attributes:
        faults: The first error for each bad file, by what it says of the file.
    """

    def __init__(self, work: Callable[[Array, _Box], Staged], array: Array, slab: _Box) -> None:
        self._work, self._array = work, array
        self.sums, self.lost_bytes, self.faults = np.zeros(2, np.int64), 0, dict[str, RangeLost]()
        parts = (*slab, *[slice(None)] * len(array.shape))
        spans = [range(length)[part] for length, part in zip(array.shape, parts, strict=False)]
        self.size = math.prod(map(len, spans)) * array.dtype.itemsize
        self._take(spans)

    def _take(self, spans: list[range]) -> None:
        if isinstance(done := self._try(self._work, spans), Staged):
            self.sums += done
            return
        axis = next((axis for axis, span in enumerate(spans) if len(span) > 1), None)
        # A file gives a box, so it gives all that lies between two opposite corners.
        corners = ([it[:1] for it in spans], [it[-1:] for it in spans])
        probe = _read if self._work is _keep else _fetch
        if axis is None or all(self._try(probe, it) == done for it in corners):
            self.lost_bytes += external_bytes(self._array, _box(spans))
            return
        middle = len(spans[axis]) // 2
        for half in (spans[axis][:middle], spans[axis][middle:]):
            self._take([*spans[:axis], half, *spans[axis + 1 :]])

    def _try(self, work: Callable[[Array, _Box], Staged], spans: list[range]) -> Staged | str:
        """What the work gives, or what is wrong with a file."""
        try:
            return work(self._array, _box(spans))
        except RangeLost as error:
            if not _is_of_a_file(error):
                raise
            why = str(error).split(" cannot be read: ", 1)[-1]
            self.faults.setdefault(why, error)
            return why


def _box(spans: list[range]) -> _Box:
    return tuple(slice(it.start, it.stop) for it in spans)
