"""Shortening an array, or all the arrays of a dataset along one dimension."""

from collections.abc import Iterable, Sequence

import numpy as np

from saltpan import _cf, _dataset, _indexing, _locks, _memory, _native, _pointers
from saltpan._node import Pin
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import NotFound
from saltpan.housekeeping._records import Live, decoded, groups_above, leaf_of, parent_of
from saltpan.pool import Pool


def truncate(pool: Pool, name: str, length: int, *, along: str | None = None) -> list[str]:
    """Keep only the first `length` rows of an array, or steps of a dataset, in one atomic change.

    For a dataset, `along` names the dimension, which must be the first of each array that has it.
    No counts or positions, as of a ragged array, may refer to what is cut off.
    Returns the names of those arrays.
    """
    if not name.strip("/"):
        raise ValueError(f"name the array or the dataset to cut; {name!r} would be all of them")
    if along is None:
        if name not in pool and pool.list_groups(name):
            raise ValueError(f"{name!r} is a dataset; name its dimension, as in `--along time`")
        pool.open(name).truncate(length)
        return [name]
    name = name.rstrip("/")
    with Revision(pool) as revision, _locks.append_lock(pool, name, revision):
        live = Live(pool, name)
        _dataset.check_is_dataset(name, [*live.arrays.values()], [*live.groups.values()])
        arrays = [each for each in live.arrays.values() if along in (each.dims or ())]
        if not arrays:
            raise NotFound(f"no array under {name!r} has the dimension {along!r}")
        for each in (each for each in arrays if along in (each.dims or ())[1:]):
            problem = f"{along!r} is not the first axis of {each.name!r}"
            raise ValueError(f"{problem}; write a selection anew")
        if len(indexes := _indexes_of(along, arrays, live)) > 1:
            if not (indexes <= live.arrays.keys() and _are_copies(pool, indexes)):
                problem = f"a group under {name!r} has a {along!r} of its own"
                raise ValueError(f"{problem}; cut each group, or each array")
            for index in indexes:
                revision.expect(live.arrays[index].id, overwrite=live.version)
        if any(each.shape[0] > length for each in arrays):
            _check_pointers(pool, name, live, along, length, revision)
        # `tree` also fails if an array is given the dimension meanwhile, or loses it.
        since = {"tree" if name in live.groups else "entry": live.version}
        revision.expect(live.nodes[name].id, name, **since)
        revision.commit({each.name: length for each in arrays})
    return sorted(each.name for each in arrays)


def _check_pointers(
    pool: Pool, name: str, live: Live, along: str, length: int, revision: Revision
) -> None:
    """Raises if counts or positions may refer to elements beyond `length`."""
    infos = {each.name: each for each in pool._arrays(name)}
    arrays = [Array(pool, each, Pin(live.version)) for each in infos.values()]
    for variable, pointer in _pointers.declared(_dataset.from_nodes(name, arrays, [])):
        if along not in pointer.dims:
            continue
        array = Array(pool, infos[variable.data.name])
        if len(pointer.dims) > 1:
            raise ValueError(
                f"{array.name!r} holds positions, which may be wrong for a part of {along!r}; "
                "write a selection anew, or cut each array"
            )
        if (needed := _needed_length(array, is_count=pointer.is_count)) > length:
            raise ValueError(
                f"{array.name!r} refers to the first {needed} elements along {along!r}; first "
                "correct its values, or cut the dataset along that variable's own dimension"
            )
        revision.expect(array._id, bytes=live.version, length=live.version)


def _needed_length(array: Array, *, is_count: bool) -> int:
    """How long the dimension must be that an array's counts or positions refer to."""
    attrs, needed = array.attrs, 0
    marks = [mark for key in _cf.MARKS for mark in np.ravel(attrs.get(key, ()))]
    for slab in _indexing.slabs(array.shape, array.dtype.itemsize, _memory.SLAB_BYTES):
        values = np.ravel(array[slab])
        if (values := values[(values >= 0) & ~np.isin(values, marks)]).size:
            end = needed + values.sum(dtype="f8") if is_count else int(values.max()) + 1
            needed = max(needed, int(end))
    return needed


def _indexes_of(dim: str, arrays: Sequence[_native.ArrayInfo], live: Live) -> set[str]:
    """For each group's own dimension of that name, the name that its index has or would have."""
    homes = groups_above(each.name for each in arrays) & live.groups.keys()
    own = {f"{at}/{dim}" for at in homes if dim in decoded(live.group(at).layout).get("dims", ())}
    own |= {each.name for each in arrays if leaf_of(each.name) == dim}
    lengths: dict[str, set[int]] = {}
    for each in arrays:
        lengths.setdefault(parent_of(each.name), set()).add(each.shape[0])
    # Readers also take a group's axis for another dimension if it has another length.
    outermost: dict[str, set[int]] = {}
    for home in sorted(lengths):
        shared = outermost.setdefault(_dataset.resolve(dim, home, own), lengths[home])
        if shared.isdisjoint(lengths[home]):
            own.add(f"{home}/{dim}")
    return {_dataset.resolve(dim, parent_of(each.name), own) for each in arrays}


def _are_copies(pool: Pool, indexes: Iterable[str]) -> bool:
    """Groups whose indexes have the same labels have one dimension."""
    first, *others = map(pool.open, indexes)
    labels, attrs = first[...], first.attrs
    return all(
        (each.dtype, each[...].tobytes()) == (labels.dtype, labels.tobytes())
        and not _cf.difference(each.attrs, attrs, ("units", "calendar", *_cf.PACKING))
        for each in others
    )
