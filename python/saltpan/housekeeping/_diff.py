"""Comparing two arrays, or two groups with all that is under them."""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._dataset import from_nodes
from saltpan._encoding import decode_attrs, encode_attrs
from saltpan._receipt_tables import NOTE_KEY, ORIGIN_KEY
from saltpan.array import Array
from saltpan.group import Group
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot

_SLAB_BYTES = 8 << 20
_ONLY_LAYOUT = {
    *("chunks", "has_given_chunks", "shards", "zlib", "level", "zarr_format", "variable_width"),
    *("type", "texts", "is_plain_hdf5", NOTE_KEY, ORIGIN_KEY),
}
"""What an array's storage record says of its file that changes no value. All else is compared."""


def diff(pool: Pool, one: str, other: str) -> Iterator[str]:
    """Say where two arrays or groups differ, in a line for each place. Equal ones give none.

    It compares names, attributes, types, shapes, dimensions, fill values, enums' labels and
    values, but not owners, dates, or the chunks and compression of an imported file.
    Values are equal if their bits are, so a NaN equals itself. An array's line names the first
    value that differs. Each side is read at one version. What a clone shares is not read.
    """
    one, other = one.rstrip("/"), other.rstrip("/")
    with pool.snapshot(one) as first, pool.snapshot(other) as second:
        ours, theirs = _members(first, one), _members(second, other)
        for path in sorted(ours.keys() | theirs.keys()):
            if path in ours and path in theirs:
                names = f"{ours[path].name!r} and {theirs[path].name!r}"
                yield from (f"{names} {how}" for how in _differences(ours[path], theirs[path]))
            else:
                yield f"only {one if path in ours else other!r} has {path!r}"
        yield from _dimension_differences((one, ours), (other, theirs))


def _dimension_differences(*sides: tuple[str, dict[str, Array | Group]]) -> Iterator[str]:
    """Those that the lines about arrays have not shown: whose it is, unlimited, or unused."""
    (_, ours), (_, theirs) = sides
    alike = {at for at in ours.keys() & theirs.keys() if _axes(ours[at]) == _axes(theirs[at])}
    others = (it for _, members in sides for at, it in members.items() if at not in alike)
    shown = {dim for it in others if isinstance(it, Array) for dim in it.dims or ()}
    found = [_dimensions(top, [members[at] for at in alike]) for top, members in sides]
    for key in sorted(found[0].keys() | found[1].keys()):
        if key[1] not in shown and found[0].get(key) != found[1].get(key):
            names = " and ".join(repr(members[key[0]].name) for _, members in sides)
            lengths = " and ".join(each.get(key, "none") for each in found)
            yield f"{names} differ in the dimension {key[1]!r}: {lengths}"


def _axes(member: Array | Group) -> object:
    return (member.dims, member.shape) if isinstance(member, Array) else None


def _dimensions(top: str, members: list[Array | Group]) -> dict[tuple[str, str], str]:
    groups = [it._describe() for it in members if isinstance(it, Group)]
    if not groups:
        return {}
    dataset = from_nodes(top, [it for it in members if isinstance(it, Array)], groups)
    dataset.variables.sort(key=lambda it: it.path)  # Their order is no difference.
    return {
        (at, dim): f"{length}{' (unlimited)' * (dim in dataset.groups[at].unlimited)}"
        for (at, dim), length in dataset.dimensions().items()
    }


def _members(snapshot: Snapshot, top: str) -> dict[str, Array | Group]:
    """By their paths below `top`, whose own is empty."""
    members: list[Array | Group] = [*snapshot.values(), *map(snapshot.open_group, snapshot.groups)]
    return {each.name.removeprefix(top).lstrip("/"): each for each in members}


def _differences(one: Array | Group, other: Array | Group) -> Iterator[str]:
    if isinstance(one, Array) != isinstance(other, Array):
        yield "differ in kind: only one is an array"
        return
    yield from _entry_differences("the attribute", dict(one.attrs), dict(other.attrs))
    if isinstance(one, Array) and isinstance(other, Array):
        yield from _entry_differences("the encoding", _encoding(one), _encoding(other))
        yield from _array_differences(one, other)


def _encoding(array: Array) -> dict[str, Any]:
    """The order of an enum's labels means nothing."""
    storage = decode_attrs(array._describe().storage)
    return {
        key: dict(sorted(value.items())) if isinstance(value, dict) else value
        for key, value in storage.items()
        if key not in _ONLY_LAYOUT
    }


def _entry_differences(kind: str, ours: dict[str, Any], theirs: dict[str, Any]) -> Iterator[str]:
    for key in sorted(ours.keys() | theirs.keys()):
        if _stored(ours, key) != _stored(theirs, key):
            shown = (repr(each[key]) if key in each else "none" for each in (ours, theirs))
            yield f"differ in {kind} {key!r}: {' and '.join(shown)}"


def _stored(attrs: dict[str, Any], key: str) -> str | None:
    return encode_attrs({key: attrs[key]}) if key in attrs else None


def _array_differences(one: Array, other: Array) -> Iterator[str]:
    one._check_has_all_rows()
    other._check_has_all_rows()
    for aspect in ("dims", "dtype", "shape"):
        if getattr(one, aspect) != getattr(other, aspect):
            yield f"differ in {aspect}: {getattr(one, aspect)} and {getattr(other, aspect)}"
    if one.dtype == other.dtype and one._fill.rstrip(b"\0") != other._fill.rstrip(b"\0"):
        yield f"differ in fill_value: {one.fill_value!s} and {other.fill_value!s}"
    if (one.dtype, one.shape) != (other.dtype, other.shape) or one.nbytes == 0:
        return
    one._declare_read()
    other._declare_read()
    for slab in _unshared_slabs(one, other):
        ours, theirs = (each[(*slab, ...)] for each in (one, other))
        if (unequal := _bytes_of(ours) != _bytes_of(theirs)).any():
            within = np.unravel_index(unequal.argmax() // one.dtype.itemsize, ours.shape)
            starts = [*(part.start or 0 for part in slab), *[0] * (ours.ndim - len(slab))]
            index = [int(start + at) for start, at in zip(starts, within, strict=True)]
            yield f"differ in values, first at {index}: {ours[within]!s} and {theirs[within]!s}"
            return


def _unshared_slabs(one: Array, other: Array) -> Iterator[tuple[slice, ...]]:
    """Consecutive runs, small enough to read, with all the bytes that the two do not share."""
    shape, arrays = one.shape, [(each._id, each.version or 0) for each in (one, other)]

    def within(outer: tuple[slice, ...], start: int, rows: range) -> Iterator[tuple[slice, ...]]:
        """Of some `rows` along the axis after `outer`, where row 0 is at the byte `start`."""
        inner = shape[len(outer) + 1 :]
        row_bytes = math.prod(inner) * one.dtype.itemsize
        first, end = start + rows.start * row_bytes, start + rows.stop * row_bytes
        slab = (*outer, slice(rows.start, rows.stop))
        if one._client._connection().is_shared(arrays, first, end):
            return
        if end - first <= _SLAB_BYTES or (len(rows) == 1 and not inner):
            yield slab
        elif len(rows) == 1:
            yield from within(slab, first, range(inner[0]))
        else:
            yield from within(outer, start, rows[: len(rows) // 2])
            yield from within(outer, start, rows[len(rows) // 2 :])

    return within((), 0, range(shape[0])) if shape else iter([()])


def _bytes_of(values: NDArray[Any]) -> NDArray[np.uint8]:
    return values.reshape(-1).view(np.uint8)
