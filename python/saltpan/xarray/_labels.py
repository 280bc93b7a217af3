"""What a write assumes of stored coordinates and attributes, which others may change meanwhile."""

from __future__ import annotations

import contextlib
import hashlib
import math
from collections.abc import Collection, Container, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import accumulate
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from saltpan import _native
from saltpan._dataset import lineage
from saltpan._indexing import slabs
from saltpan._meaning import Meaning
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import NotFound, Refused, Unavailable
from saltpan.pool import Pool
from saltpan.xarray._coding import Codec

Slices = tuple[slice, ...]

_COMPARED_BYTES = 16 << 20
"""Labels that are larger are not read, or computed again, merely to spare others a refusal."""


@dataclass(frozen=True)
class Place:
    """A range of a live array, and the version at which a write found it."""

    array: Array
    index: Slices
    seen_at: int

    def has_changed(self) -> bool:
        """It may say yes wrongly: after an append, or if the directory is slow to answer."""
        try:
            return self.array._has_changed(self.index, self.seen_at)
        except Unavailable:
            return True

    def is_written(self) -> bool:
        """Whether any of it has been written by now."""
        return self.array._is_written(self.index)

    def read(self) -> NDArray[Any]:
        """The raw labels that it has now."""
        return np.asarray(self.array[(*self.index, ...)])

    def slabs(self) -> Iterator[NDArray[Any]]:
        """The same, in consecutive pieces."""
        with self.array.read((*self.index, ...)).copying() as reader:
            size, dtype = math.prod(reader.shapes[0]), self.array.dtype
            for (run,) in slabs([size], dtype.itemsize, _COMPARED_BYTES):
                reader.read_into(piece := np.empty(run.stop - run.start, dtype), start=run.start)
                yield piece


@dataclass(frozen=True)
class Given:
    """Labels that a write stores."""

    place: Place
    variable: xr.Variable
    codec: Codec
    stripes: Sequence[Place] = ()
    """If a tile replaces them, all that they label. That is locked, and must be unwritten."""
    corners: Container[Hashable] = ()
    """If they are bounds, the dimension that only they have."""

    @property
    def is_chunked(self) -> bool:
        """Whether Dask is to compute and write them."""
        return self.variable.chunks is not None

    @property
    def dims(self) -> set[str]:
        """Those of what they label. Arrays name them without their group."""
        pairs = zip(self.place.array.dims or (), self.variable.dims, strict=False)
        return {own for own, flat in pairs if flat not in self.corners}

    def labels(self, array: Array) -> bool:
        """Whether the array has all their dimensions."""
        return self.dims <= {*(array.dims or ())}

    def are_in(self, stored: Array) -> bool:
        """Whether it is quickly seen that writing them would change nothing at that version."""
        if self.is_chunked or self.variable.nbytes > _COMPARED_BYTES:
            return False
        labels = np.asarray(stored[(*self.place.index, ...)])
        is_written = self._is_set(labels).all()
        return bool(is_written) and self.codec.matches(self.variable.values, labels)

    def fills_gaps(self) -> bool:
        """Whether they differ from the stored ones, but only where those are not written."""
        has_gaps = False
        for piece in self.pieces():
            gaps = ~piece._is_set(piece.place.read())
            if _is_any_written(piece.place.array, piece.place.index, gaps):
                return False
            has_gaps |= bool(gaps.any())
        same = (it.codec.matches(it.variable.values, it.place.read()) for it in self.pieces())
        return has_gaps and not all(same) and not self.relabels()

    def pieces(self) -> Iterator[Given]:
        """Runs of its rows, in whole Dask chunks, since a cell measure may not fit in memory."""
        if self.variable.nbytes <= _COMPARED_BYTES or not self.variable.ndim:
            yield self
            return
        rows, (span, *rest) = len(self.variable), self.place.index
        least = max(rows * _COMPARED_BYTES // self.variable.nbytes, 1)
        chunks, start = self.variable.chunks, 0
        for stop in accumulate(chunks[0]) if chunks else (*range(least, rows, least), rows):
            if stop - start >= least or stop == rows:
                index = (slice(span.start + start, span.start + stop), *rest)
                place = replace(self.place, index=index)
                yield replace(self, place=place, variable=self.variable[start:stop])
                start = stop

    def may_relabel(self) -> bool:
        """Like `relabels`, but it spares Dask what work it can."""
        if self.is_chunked and not self.place.is_written():
            return False
        return (self.is_chunked and self.variable.nbytes > _COMPARED_BYTES) or self.relabels()

    def relabels(self) -> bool:
        """Whether they differ from any that are written. They may fill in the others."""
        return any(it.place.is_written() and it._differs() for it in self.pieces())

    def _differs(self) -> bool:
        array, labels, values = self.place.array, self.place.read(), self.variable.values
        is_written = self._is_set(labels)
        # The zeros of an index may be placeholders.
        is_index = self.variable.dims == (array.name.rpartition("/")[2],)
        if labels.dtype.kind in "iuf" and array.fill_value == 0 and not is_index:
            is_other = self.codec.encode(values) != labels
            if _is_any_written(array, self.place.index, is_other & ~is_written):
                # Another region may have filled them in since they were read.
                return self.place.read().tobytes() == labels.tobytes() or self._differs()
        return not self.codec.matches(values[is_written], labels[is_written])

    def _is_set(self, labels: NDArray[Any]) -> Any:
        is_set = (labels != self.place.array.fill_value) & (labels == labels)
        return is_set if self.codec.characters is None else is_set.any(-1)


@dataclass
class Labels:
    """The coordinates that one write keeps, fills in, or replaces with all that they label."""

    kept: list[tuple[Place, bytes]] = field(default_factory=list)
    """Each with a digest, since a delayed write takes this to its worker."""
    filled: list[Given] = field(default_factory=list)
    replaced: list[Given] = field(default_factory=list)
    seen: dict[int, Sequence[int]] = field(default_factory=dict)
    """The shapes of the arrays that the write was planned with, by id."""
    coordinates: set[str] = field(default_factory=set)
    """The names of the coordinates that it gives."""
    meanings: dict[int, Meaning] = field(default_factory=dict)
    """Of the arrays that it writes or compares, by id."""

    def rely_on(self, array: Array, name: str | None = None) -> None:
        """The write needs the array to keep its meaning. A staged one is to get `name`."""
        self.meanings[array._id] = replace(Meaning.of(array._describe()), name=name or array.name)

    def keep(self, place: Place, slabs: Iterable[NDArray[Any]]) -> None:
        """The write needs these raw labels to stay."""
        self.kept.append((place, digest(slabs)))

    def for_delayed_chunks(self, new: Iterable[Array], done: Container[int]) -> Labels:
        """The call itself has stored the other labels by then, and they must still be there.

        `done` has the ids of the arrays that the call writes, and that label nothing.
        """
        stored = [each for each in self.replaced if not each.is_chunked]
        rest = [replace(it, variable=it.variable.copy()) for it in self.replaced if it.is_chunked]
        seen = self.seen | {each._id: each.shape for each in new}
        meanings = {id: each for id, each in self.meanings.items() if id not in done}
        return Labels([*self.kept], self.filled + stored, rest, seen, meanings=meanings)

    def stripes(self) -> list[Place]:
        """What the write must lock beside its own values, as one range of each array."""
        places: dict[int, Place] = {}
        for place in (it for each in self.replaced for it in each.stripes):
            if places.setdefault(place.array._id, place).index != place.index:
                places[place.array._id] = replace(place, index=())
        return [*places.values()]

    def expect_kept(self, revision: Revision, since: int) -> None:
        """New rows and variables hold no lock that a conversion needs. Call `check` next."""
        for place, _ in self.kept:
            revision.expect(place.array._id, place.array.name, bytes=since)
        for id in self.meanings:
            revision.expect(id, entry=since)

    def check(self, revision: Revision, pool: Pool, name: str) -> None:
        """Raise `Refused` if the write to the dataset `name` would now put values at wrong labels.

        It must hold its locks by now. Whoever converts or moves its values later waits for those.
        """
        try:
            self._check_meanings(pool)
            changed = [
                at for at, old in self.kept if at.has_changed() and digest(at.slabs()) != old
            ]
            changed += [it.place for it in self.filled if it.place.has_changed() and it.relabels()]
            if changed or any(self._is_hidden(place.array, name) for place, _ in self.kept):
                raise _crossed(f"a coordinate of {name!r} has got other labels")
            for each in self.replaced:
                if any(map(Place.is_written, each.stripes)) and each.relabels():
                    raise _crossed(f"another tile of {name!r} has been written at the old labels")
            if any(each.may_relabel() for each in self.replaced):
                self._check_replaced(revision, pool, name)
        except NotFound as error:
            raise _crossed(f"a coordinate of {name!r} was moved or deleted") from error

    def _is_hidden(self, label: Array, name: str) -> bool:
        """Whether a subgroup that the write relies on has since got other labels of its own."""
        home, _, leaf = label.name.rpartition("/")
        groups = {name, *(each.name.rpartition("/")[0] for each in self.meanings.values())}
        for group in {it for each in groups for it in lineage(each) if it.startswith(f"{home}/")}:
            with contextlib.suppress(NotFound):
                own = label.pool.open(f"{group}/{leaf}")
                if own._id not in self.seen and (
                    Meaning.of(label._describe()).change(Meaning.of(own._describe()))
                    or len({digest(Place(it, (), 0).slabs()) for it in (own, label)}) > 1
                ):
                    return True
        return False

    def _check_meanings(self, pool: Pool) -> None:
        """They are compared, so that a `chmod` or a new `history` since the plan is no obstacle."""
        names = cache(lambda: {it.id: it.name for it in pool._arrays("", with_attrs=False)})
        for id, then in self.meanings.items():
            now = _look_up(pool, then.name, id) or _look_up(pool, names().get(id, then.name), id)
            if now is None:
                raise _crossed(f"{then.name!r} was replaced or deleted")
            if key := then.change(Meaning.of(now)):
                raise _crossed(f"the `{key}` of {now.name!r} changed")

    def _check_replaced(self, revision: Revision, pool: Pool, name: str) -> None:
        with pool.snapshot(name) as now:
            arrays = [*now.values()]
            revision.expect_same_names(now.groups.get(name), now.version)
            for array in arrays:
                first = {*(array.dims or ())[:1]}
                could_gain = any(it.labels(array) and first - it.dims for it in self.replaced)
                revision.expect(array._id, length=now.version if could_gain else None)
            for each in self.replaced:
                revision.expect(each.place.array._id, each.place.array.name)
                gained = [it for it in arrays if each.labels(it) and self._has_grown(it, each.dims)]
                if gained and each.relabels():
                    raise _crossed(f"{gained[0].name!r} has got values at the old labels")

    def _has_grown(self, array: Array, but_along: set[str]) -> bool:
        """Whether it was made or lengthened since the write was planned."""
        if array._id not in self.seen:
            return True
        sizes = zip(array.dims or (), self.seen[array._id], array.shape, strict=False)
        return any(new > old for dim, old, new in sizes if dim not in but_along)


def _look_up(pool: Pool, name: str, id: int) -> _native.ArrayInfo | None:
    """An array, unless it has been moved or deleted."""
    with contextlib.suppress(NotFound):
        if (info := pool._connection().open(name)).id == id:
            return info
    return None


@contextlib.contextmanager
def refusing_if_replaced(pool: Pool, name: str, seen: Collection[int]) -> Iterator[None]:
    """`NotFound` would say that there is no dataset, where a write has only lost its arrays.

    Those that it was planned with are `seen`. The error may also be about one of its inputs.
    """
    try:
        yield
    except NotFound as error:
        if {*seen} <= {each.id for each in pool._arrays(name, with_attrs=False)}:
            raise
        raise _crossed(f"a variable of {name!r} was replaced or deleted") from error


def _crossed(what: str) -> Refused:
    return Refused(f"{what} meanwhile, so nothing was changed; call `write_dataset` again")


def digest(slabs: Iterable[NDArray[Any]]) -> bytes:
    """Stands for values that are to be compared later."""
    hashed = hashlib.sha256()
    for slab in slabs:
        hashed.update(slab.tobytes())
    return hashed.digest()


def _is_any_written(array: Array, index: Slices, chosen: Any) -> bool:
    """Whether any of the chosen elements of a range has been written, if only with a zero."""
    if not (chosen.any() and array._is_written(index)):
        return False
    if chosen.all():
        return True
    axis = int(np.argmax(chosen.shape))
    half, span = chosen.shape[axis] // 2, index[axis]
    spans = slice(span.start, span.start + half), slice(span.start + half, span.stop)
    return any(
        _is_any_written(array, (*index[:axis], each, *index[axis + 1 :]), part)
        for each, part in zip(spans, np.split(chosen, [half], axis), strict=True)
    )
