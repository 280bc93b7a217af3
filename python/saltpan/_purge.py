"""What a purge has left to other users.

Nothing links an array to the one that it replaced, so a purge cannot find every earlier form by
name. It therefore succeeds only if no deleted array that could be one is still open to a holder.
"""

import os
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from saltpan import _access, _native
from saltpan._advice import command
from saltpan._client import Client
from saltpan.errors import Error, NotFound

_MOST_NAMED = 50
_OTHERS_READ = 0o044


class _Left(NamedTuple):
    """A deleted array that the maker of a snapshot can still read there."""

    snapshot: str
    holder: int
    name: str
    owner: int


def check_nothing_left(pool: Client, names: Sequence[str]) -> None:
    """For after these names have been purged."""
    done = f"purged {', '.join(map(repr, names))}"
    try:
        left = [*_left(pool, names)]
    except Error as error:  # Its own kind might say that nothing had changed.
        message = f"{done}, but could not see what is left, so purge again: {error}"
        raise _incomplete(message) from error
    if not left:
        return
    places, is_operator = [], _access.is_operator(pool)
    by_purger: dict[str, set[str]] = {}
    for each in left[:_MOST_NAMED]:
        places.append(f"{each.name!r} in the snapshot {each.snapshot!r} of uid {each.holder}")
        is_ours = is_operator or each.owner == os.geteuid()
        who = "run" if is_ours else f"ask uid {each.owner} or an operator to run"
        by_purger.setdefault(who, set()).add(each.name)
    advice = (
        f"{who} {command('saltpan purge', *sorted(theirs))}" for who, theirs in by_purger.items()
    )
    raise _incomplete(
        f"{done}, but other users can still read deleted arrays that may be earlier forms: "
        f"{', '.join(places)} ({len(left)} in all). To remove them, {', and '.join(advice)}. "
        "To leave them, give `--leave-others`"
    )


def _incomplete(message: str) -> Error:
    error = Error(message)
    error.reason = "incomplete"
    return error


def _left(pool: Client, names: Sequence[str]) -> Iterator[_Left]:
    """Those of the caller and of all who gave them an array, and any with a name or its dataset."""
    connection, operators, uid = pool._connection(), _access.operators(pool), os.geteuid()
    datasets, givers = {*_datasets_of(connection, names)}, dict(connection.givers())
    for snapshot, holder in connection.snapshot_owners():
        # An operator reads every version anyway, and their snapshot opens this one to nobody.
        if holder == uid or holder in operators:
            continue
        try:
            listing = connection.open_snapshot(snapshot)
        except NotFound:
            continue
        homes = {it.name for it in (*listing.groups, *listing.ancestors) if it.id in datasets}
        arrays = listing.arrays
        found = connection.accesses([each.id for each in arrays], listing.version, True)
        for array, guards in zip(arrays, found, strict=True):
            # Only a deleted array's first guard differs from its second.
            if len(guards) < 2 or guards[0] == guards[1] or (owner := guards[0][0]) == holder:
                continue
            is_open = all(who == holder or mode & _OTHERS_READ for who, _, mode in guards[1:])
            is_near = array.name in names or array.name.rpartition("/")[0] in homes
            is_givers = listing.version < givers.get(owner, 0)
            if is_open and (is_near or is_givers or uid == owner or uid in operators):
                yield _Left(snapshot, holder, array.name, owner)


def _datasets_of(connection: _native.Connection, names: Sequence[str]) -> Iterator[int]:
    """The ids of the groups that have these names, but for folders, which are open to strangers."""
    for home in {name.rpartition("/")[0] for name in names} - {""}:
        try:
            group = connection.open_group(home)
        except NotFound:
            continue
        if not group.mode & _access.STICKY:
            yield group.id
