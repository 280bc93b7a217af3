"""Shortening an array, or all the arrays of a dataset along one dimension."""

from collections.abc import Iterable, Sequence

from saltpan import _cf, _dataset, _locks, _native
from saltpan._revision import Revision
from saltpan.errors import NotFound
from saltpan.housekeeping._records import Live, decoded, groups_above, leaf_of, parent_of
from saltpan.pool import Pool


def truncate(pool: Pool, name: str, length: int, *, along: str | None = None) -> list[str]:
    """Keep only the first `length` rows of an array, or steps of a dataset, in one atomic change.

    For a dataset, `along` names the dimension, which must be the first of each array that has it.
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
        # `tree` also fails if an array is given the dimension meanwhile, or loses it.
        since = {"tree" if name in live.groups else "entry": live.version}
        revision.expect(live.nodes[name].id, name, **since)
        revision.commit({each.name: length for each in arrays})
    return sorted(each.name for each in arrays)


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
