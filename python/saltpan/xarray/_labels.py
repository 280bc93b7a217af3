"""What a write assumes of the stored coordinates. Others may change those before it commits."""

from __future__ import annotations

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from saltpan import _owners
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import NotFound, Refused, Unavailable
from saltpan.pool import Pool
from saltpan.xarray._coding import Codec

Slices = tuple[slice, ...]


@dataclass(frozen=True)
class Place:
    """A range of a live coordinate, and the version at which a write found it."""

    array: Array
    index: Slices
    seen_at: int

    def has_changed(self) -> bool:
        """It may say yes wrongly: after an append, or if the directory is slow to answer."""
        try:
            return self.array._has_changed(self.index, self.seen_at)
        except Unavailable:
            return True

    def read(self) -> NDArray[Any]:
        """The raw labels that it has now."""
        return np.asarray(self.array[(*self.index, ...)])


@dataclass(frozen=True)
class Given:
    """Labels that a write stores."""

    place: Place
    variable: xr.Variable
    codec: Codec

    @property
    def is_chunked(self) -> bool:
        """Whether Dask is to compute and write them."""
        return self.variable.chunks is not None

    def relabels(self) -> bool:
        """Whether they differ from any that are written. They may fill in the others."""
        array, labels, values = self.place.array, self.place.read(), self.variable.values
        is_written = (labels != array.fill_value) & (labels == labels)
        # The zeros of an index may be placeholders.
        is_index = self.variable.dims == (array.name.rpartition("/")[2],)
        if labels.dtype.kind in "iuf" and array.fill_value == 0 and not is_index:
            is_other = self.codec.encode(values) != labels
            if _is_any_written(array, self.place.index, is_other & ~is_written):
                return True
        if self.codec.characters is not None:
            is_written = is_written.any(-1)
        return not self.codec.matches(values[is_written], labels[is_written])


@dataclass
class Labels:
    """The coordinates that one write keeps, fills in, or replaces with all that they label."""

    kept: list[tuple[Place, bytes]] = field(default_factory=list)
    """Each with a digest, since a delayed write takes this to its worker."""
    filled: list[Given] = field(default_factory=list)
    replaced: list[Given] = field(default_factory=list)
    known: dict[str, Mapping[Any, int]] = field(default_factory=dict)
    """The variables that the write gives, by name, with their lengths outside of its region."""
    coordinates: set[str] = field(default_factory=set)
    """The names of those that are coordinates."""

    def keep(self, place: Place, slabs: Iterable[NDArray[Any]]) -> None:
        """The write needs these raw labels to stay."""
        self.kept.append((place, _digest(slabs)))

    def for_delayed_chunks(self) -> Labels:
        """The call itself has stored the other labels by then, and they must still be there."""
        stored = [each for each in self.replaced if not each.is_chunked]
        rest = [each for each in self.replaced if each.is_chunked]
        return Labels([*self.kept], self.filled + stored, rest, self.known)

    def expect_kept(self, revision: Revision, since: int) -> None:
        """New rows and variables hold no lock that a change of labels needs. Call `check` next."""
        for place, _ in self.kept:
            revision.expect(place.array._id, place.array.name, bytes=since)

    def check(self, revision: Revision, pool: Pool, name: str) -> None:
        """Raise `Refused` if the write to the dataset `name` would now put values at wrong labels.

        It must hold its locks by now. A later change to the labels of its values waits for those.
        """
        try:
            changed = [
                at for at, old in self.kept if at.has_changed() and _digest([at.read()]) != old
            ]
            changed += [it.place for it in self.filled if it.place.has_changed() and it.relabels()]
            if changed:
                raise _crossed(f"a coordinate of {name!r} has got other labels")
            if any(each.is_chunked or each.relabels() for each in self.replaced):
                self._check_replaced(revision, pool, name)
        except NotFound as error:
            raise _crossed(f"a coordinate of {name!r} was moved or deleted") from error

    def _check_replaced(self, revision: Revision, pool: Pool, name: str) -> None:
        with pool.snapshot(name) as now:
            infos = _owners.without_strangers(pool, [it._describe() for it in now.values()])
            arrays = [now[info.name] for info in infos]
            revision.expect_no_others(name, now.version)
            for array in arrays:
                is_whole = (array.dims or [None])[0] in self.known.get(array.name, ())
                revision.expect(array._id, length=now.version if is_whole else None)
            gained = self._with_other_values(arrays)
            for each in self.replaced:
                revision.expect(each.place.array._id, each.place.array.name)
                labelled = [it for it in gained if {*each.variable.dims} <= {*(it.dims or ())}]
                if labelled and each.relabels():
                    raise _crossed(f"{labelled[0].name!r} has got values at the old labels")

    def _with_other_values(self, arrays: Sequence[Array]) -> list[Array]:
        """Those that were made or lengthened since the write was planned."""

        def is_longer(array: Array) -> bool:
            sizes = zip(array.dims or (), array.shape, strict=False)
            return any(length > self.known[array.name].get(dim, length) for dim, length in sizes)

        return [each for each in arrays if each.name not in self.known or is_longer(each)]


def _crossed(what: str) -> Refused:
    return Refused(f"{what} meanwhile, so nothing was changed; call `write_dataset` again")


def _digest(slabs: Iterable[NDArray[Any]]) -> bytes:
    digest = hashlib.sha256()
    for slab in slabs:
        digest.update(slab.tobytes())
    return digest.digest()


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
