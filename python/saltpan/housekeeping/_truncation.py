"""Shortening an array, or all the arrays of a dataset along one dimension."""

from collections.abc import Sequence

from saltpan import _dataset, _locks, _native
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
    with Revision(pool) as revision, _locks.append_lock(pool, name):
        live = Live(pool, name)
        _dataset.check_is_dataset(name, [*live.arrays.values()], [*live.groups.values()])
        arrays = [each for each in live.arrays.values() if along in (each.dims or ())]
        if not arrays:
            raise NotFound(f"no array under {name!r} has the dimension {along!r}")
        for each in (each for each in arrays if along in (each.dims or ())[1:]):
            problem = f"{along!r} is not the first axis of {each.name!r}"
            raise ValueError(f"{problem}; write a selection anew")
        if len(_lengths_of(along, arrays, live)) > 1:
            raise ValueError(f"a group under {name!r} has a {along!r} of its own; cut each array")
        # `tree` also fails if an array is given the dimension meanwhile, or loses it.
        since = {"tree" if name in live.groups else "entry": live.version}
        revision.expect(live.nodes[name].id, name, **since)
        revision.commit({each.name: length for each in arrays})
    return sorted(each.name for each in arrays)


def _lengths_of(dim: str, arrays: Sequence[_native.ArrayInfo], live: Live) -> set[int]:
    """Of each group's own dimension of that name. Its arrays may have been appended to unevenly."""
    indexes = {each.name: each for each in arrays if leaf_of(each.name) == dim}
    if len(lengths := {each.shape[0] for each in indexes.values()}) > 1:
        return lengths
    homes = groups_above(each.name for each in arrays) & live.groups.keys()
    own = {f"{at}/{dim}" for at in homes if dim in decoded(live.group(at).layout).get("dims", ())}
    own |= indexes.keys()
    longest: dict[str, int] = {}
    for each in arrays:
        home = _dataset.resolve(dim, parent_of(each.name), own)
        longest[home] = max(longest.get(home, 0), each.shape[0])
    return {*longest.values()}
