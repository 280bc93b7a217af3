"""What a purge has left to other users.

Nothing links an array to the one that it replaced, so a purge cannot find every earlier form by
name. It therefore succeeds only if no deleted array that could be one is still open to a holder.
"""

import json
import os
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from saltpan import _access, _native
from saltpan._advice import command
from saltpan._client import Client
from saltpan.errors import Error, NotFound

_ANYBODY = 2**32 - 1
"""The giver of whatever a user had when the pool began to record gifts."""
_MOST_NAMED = 50
_OTHERS_READ = 0o044


class _Left(NamedTuple):
    """A deleted array that another user can still read."""

    holder: int | None
    """None for whoever has programs on a node that is away."""
    name: str
    owner: int
    version: int
    group: int | None
    snapshot: str | None = None
    """Otherwise a program holds it."""

    def __str__(self) -> str:
        whose = "on a node that is away" if self.holder is None else f"of uid {self.holder}"
        where = "a program" if self.snapshot is None else f"the snapshot {self.snapshot!r}"
        return f"{self.name!r} in {where} {whose}"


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
        places.append(str(each))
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
    # An operator reads every version anyway, and what they hold opens it to nobody else.
    trusted = {uid, *operators}
    for each in (*_in_programs(connection), *_in_snapshots(connection, trusted)):
        is_near = each.name in names or each.group in datasets
        is_givers = each.version < max(givers.get(it, 0) for it in (each.owner, _ANYBODY))
        is_ours = uid == each.owner or uid in operators
        if each.holder not in trusted and (is_near or is_givers or is_ours):
            yield each


def _in_programs(connection: _native.Connection) -> Iterator[_Left]:
    """Those that views, open datasets, servers, mounts and batches hold."""
    for it in json.loads(connection.held_forms()):
        yield _Left(it["holder"], it["name"], it["owner"], it["version"], it["group"])


def _in_snapshots(connection: _native.Connection, trusted: Collection[int]) -> Iterator[_Left]:
    for snapshot, holder in connection.snapshot_owners():
        if holder in trusted:
            continue
        try:
            listing = connection.open_snapshot(snapshot)
        except NotFound:
            continue
        homes = {it.name: it.id for it in (*listing.groups, *listing.ancestors)}
        arrays = listing.arrays
        found = connection.accesses([each.id for each in arrays], listing.version, True)
        for array, guards in zip(arrays, found, strict=True):
            # Only a deleted array's first guard differs from its second.
            if len(guards) < 2 or guards[0] == guards[1] or (owner := guards[0][0]) == holder:
                continue
            if all(who == holder or mode & _OTHERS_READ for who, _, mode in guards[1:]):
                home = homes.get(array.name.rpartition("/")[0])
                yield _Left(holder, array.name, owner, listing.version, home, snapshot)


def _datasets_of(connection: _native.Connection, names: Sequence[str]) -> Iterator[int]:
    """The ids of the groups that have these names, but for folders, which are open to strangers."""
    for home in {name.rpartition("/")[0] for name in names} - {""}:
        try:
            group = connection.open_group(home)
        except NotFound:
            continue
        if not group.mode & _access.STICKY:
            yield group.id
