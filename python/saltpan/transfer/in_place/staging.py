"""Fetching what is in place or archived: into the pool's cache, or for good."""

import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import NotFound, RangeLost
from saltpan.pool import Pool
from saltpan.transfer.in_place.release import last_look, releasing

_STAGED_BYTES, _KEPT_BYTES, _COPIED_BYTES = 1 << 30, 128 << 20, 2 << 20
_MASKED_BYTES, _BOXES_AT_ONCE = 2 << 20, 64

_Box = tuple[slice, ...]


class Staged(NamedTuple):
    """How many bytes rested on files, and how many of those can now be read without them."""

    external_bytes: int
    staged_bytes: int


def stage(
    pool: Pool,
    name: str,
    *,
    keep: bool = False,
    # Off by default, since a success of `keep` is taken to mean that the files can go. There is no
    # gain to measure. Use it if the files stay. See journal/last-copies.md.
    leave_others: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> Staged:
    """Fetch an array that is in place or archived, or all such under a name, on all nodes.

    The files of chunks that are staged already are checked too. `keep` takes what a cache still
    has, even if its file is bad.

    Args:
        pool: Where they are.
        name: An array or a group.
        keep: Write the values back as the pool's own bytes, which count against the quota and no
            longer need the files. Each part is a commit of its own, so an interrupted call can be
            repeated.
        leave_others: Keep them even if snapshots, clones or other arrays need the same files.
        jobs: How many parts to fetch at once.
        progress: Show a progress bar.

    Raises:
        RangeLost: Files have changed or are gone. It names each, and comes once the others have
            been fetched or kept. Its type and attributes are those of the first.
        ValueError: With `keep`, something else needs the files too. Nothing has been changed.
        Unavailable: With `keep`, something has come to rest on files meanwhile.
    """
    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    found = pool._tree(name := name.rstrip("/"), with_attrs=False)
    if not (found.arrays or found.groups):
        raise NotFound(f"there is no array or group {name!r}")
    arrays = [Array(pool, it) for it in found.arrays if it.external_bytes]
    if not keep:
        return _stage(name, arrays, False, jobs, progress)
    with releasing(pool, name, leave_others=leave_others):
        kept = _stage(name, arrays, True, jobs, progress)
        last_look(pool, name, {it._id for it in arrays})
    return kept


def _stage(name: str, arrays: list[Array], keep: bool, jobs: int, progress: bool) -> Staged:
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


def is_stale(array: Array, box: _Box | None = None) -> bool:
    """Whether a file that it rests on has changed or is gone, whatever the caches have."""
    try:
        _fetch(array, _whole(array) if box is None else box)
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
    """What is unwritten stays so. Without any, whole runs are written, to keep the map small."""
    is_dense = array.written_bytes == array.nbytes
    boxes, kept = iter([slab]) if is_dense else _external_boxes(array, _spans(array, slab)), 0
    while some := [*islice(boxes, _BOXES_AT_ONCE)]:
        kept += _write_back(array, some)
    return Staged(kept, kept)


def _write_back(array: Array, boxes: Sequence[_Box]) -> int:
    """The locks keep a writer's newer values from being overwritten with the files'."""
    with array.pool.transaction(*map(array.update, boxes)).copying() as updating:
        native, kept = updating._opened().native, 0
        for number, shape in enumerate(updating.shapes):
            size = math.prod(shape) * array.dtype.itemsize
            for start in range(0, size, _COPIED_BYTES):
                stop = min(size, start + _COPIED_BYTES)
                if external := native.stage(number, (start, stop), False)[0]:
                    native.read_into(number, start, values := np.empty(stop - start, "u1"))
                    native.write_from(number, start, values)
                    kept += external
    return kept


def _external_boxes(array: Array, spans: list[range]) -> Iterator[_Box]:
    """Boxes that have all the elements of these spans which rest on files, and no others."""
    shape, mask = [*map(len, spans)], None
    size = math.prod(shape) * array.dtype.itemsize
    with array.read(_box(spans)).copying() as reading:
        native = reading._opened().native
        if not (external := native.stage(0, (0, size), False)[0]):
            return
        if external < size <= _MASKED_BYTES:
            mask = np.frombuffer(native.external_mask(0, (0, size)), "u1")
    if mask is not None:
        bits = np.unpackbits(mask, count=size, bitorder="little").reshape(*shape, -1)
        yield from _boxes_of(np.asarray(bits.any(axis=-1)), spans)
    elif external < size and (halves := _halves(spans)):
        for half in halves:
            yield from _external_boxes(array, half)
    else:
        yield _box(spans)


def _boxes_of(mask: NDArray[Any], spans: list[range]) -> Iterator[_Box]:
    """Neighbours along an axis share a box if they are alike along all later ones.

    So do evenly spaced positions that have no such neighbour.
    """
    if mask.all():
        yield _box(spans)
    elif mask.any():
        differs = (mask[1:] != mask[:-1]).reshape(len(mask) - 1, mask[0].size).any(axis=1)
        runs, lone = list[range](), dict[bytes, list[int]]()
        for start, stop in pairwise([0, *(np.flatnonzero(differs) + 1).tolist(), len(mask)]):
            if stop - start > 1:
                runs.append(range(start, stop))
            else:
                lone.setdefault(mask[start].tobytes(), []).append(start)
        for run in chain(runs, *map(_strides, lone.values())):
            span = spans[0][run.start : run.stop : run.step]
            for rest in _boxes_of(mask[run.start], spans[1:]):
                yield (slice(span.start, span[-1] + 1, span.step), *rest)


def _strides(positions: list[int]) -> list[range]:
    """The same ascending positions, as evenly spaced runs."""
    found: list[range] = []
    for at in positions:
        if found and (len(last := found[-1]) == 1 or at - last[-1] == last.step):
            found[-1] = range(last.start, at + 1, at - last[-1])
        else:
            found.append(range(at, at + 1))
    return found


class _Part:
    """The work on one slab, which goes around what bad files give.

    Attributes:
        faults: The first error for each bad file, by what it says of the file.
    """

    def __init__(self, work: Callable[[Array, _Box], Staged], array: Array, slab: _Box) -> None:
        self._work, self._array = work, array
        self.sums, self.lost_bytes, self.faults = np.zeros(2, np.int64), 0, dict[str, RangeLost]()
        spans = _spans(array, slab)
        self.size = math.prod(map(len, spans)) * array.dtype.itemsize
        self._take(spans)

    def _take(self, spans: list[range]) -> None:
        if isinstance(done := self._try(self._work, spans), Staged):
            self.sums += done
            return
        # A file gives a box, so it gives all that lies between two opposite corners.
        corners = ([it[:1] for it in spans], [it[-1:] for it in spans])
        probe = _read if self._work is _keep else _fetch
        if not (halves := _halves(spans)) or all(self._try(probe, it) == done for it in corners):
            self.lost_bytes += external_bytes(self._array, _box(spans))
            return
        for half in halves:
            self._take(half)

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


def _spans(array: Array, slab: _Box) -> list[range]:
    parts = (*slab, *_whole(array))
    return [range(length)[part] for length, part in zip(array.shape, parts, strict=False)]


def _halves(spans: list[range]) -> list[list[range]]:
    """Cut along the first axis that can be. One element has none."""
    for axis, span in enumerate(spans):
        if middle := len(span) // 2:
            return [
                [*spans[:axis], it, *spans[axis + 1 :]] for it in (span[:middle], span[middle:])
            ]
    return []
