"""Who owns what a restore makes, and who may use it.

No copy is more open than its source is now. Within that, it gets the permissions of the array that
it replaces, or else those that were saved.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import replace
from functools import cache
from typing import Any, TypeVar

from saltpan import _access
from saltpan._access import STICKY
from saltpan.housekeeping._records import (
    Access,
    Live,
    Saved,
    SavedArray,
    SavedGroup,
    Source,
    ancestors_of,
    parent_of,
)
from saltpan.pool import Pool

_Node = TypeVar("_Node", bound=Saved)
_SEARCH, _OTHERS_READ = 0o111, 0o004
_OWNERS_BITS = STICKY | 0o700


def accesses(
    pool: Pool, source: Source, wanted: Mapping[str, Saved], live: Live, *, is_beside: bool
) -> dict[str, Access]:
    """What each copy gets, by its new name. With `is_beside`, that is another than it had."""
    is_operator = _access.is_operator(pool)

    @cache
    def own(model: Any, is_group: bool) -> Access:
        """Only an operator may give a copy to another user."""
        found = _access.like(pool, [model])
        group, mode = found["group"], found["mode"] or 0
        if is_group:
            mode |= model.mode & (STICKY | mode >> 2 & _SEARCH)
        return Access(os.geteuid(), os.getegid() if group is None else group, mode)

    found, all_guards = {}, _guards(source, wanted)
    for name, saved in wanted.items():
        guards = all_guards[name]
        replaced = Access.of(live.arrays[name]) if name in live.arrays else None
        most = _most(
            saved, replaced, guards, is_in_pool=source.is_in_pool, is_trusted=source.is_trusted
        )
        if is_beside and isinstance(saved, SavedArray) and most.owner != saved.owner:
            # A backup's version may be gone from the pool, and with it what guarded that.
            every = guards if source.is_in_pool else [*guards, Access.of(saved)]
            if not all(it.owner == most.owner or it.mode & _OTHERS_READ for it in every):
                most = most._replace(owner=os.geteuid())
        found[name] = most if is_operator else own(most, isinstance(saved, SavedGroup))
    return found


def _guards(source: Source, nodes: Mapping[str, Saved]) -> dict[str, list[Access]]:
    """All that a user must pass to read each node now. The first names its present owner."""
    guards = dict(zip(nodes, source.accesses([*nodes.values()]), strict=True))
    unknown = (it for name, it in nodes.items() if not guards[name])
    heirs = _heirs(source, {it.name: it for it in unknown if isinstance(it, SavedGroup)})
    return guards | {
        name: [Access.of(saved)._replace(owner=heirs[saved.name])]
        for name, saved in nodes.items()
        if saved.name in heirs
    }


def _heirs(source: Source, deleted: Mapping[str, SavedGroup]) -> dict[str, int]:
    """The new owners of the deleted groups that were given away, by their saved names.

    The pool forgets a deleted group, but not the arrays that a snapshot has. A group's owner can
    replace those, so one who has given up all of theirs does not get it back. It goes to the owner
    of all that is in it, or if others may have a part in it, to the caller. So does one that held
    only other users' arrays, if all of those have changed hands.
    """
    inside: list[Saved] = [
        it for at, it in source.arrays.items() if not deleted.keys().isdisjoint(ancestors_of(at))
    ]
    then, now = defaultdict[str, set[int]](set), defaultdict[str, set[int]](set)
    for saved, guards in zip(inside, source.accesses(inside), strict=True):
        for name in ancestors_of(saved.name):
            then[name].add(saved.owner)
            now[name].add(guards[0].owner if guards else saved.owner)
    heirs: dict[str, int] = {}
    for name, group in sorted(deleted.items()):
        parent = parent_of(name)
        if group.owner in then[name] - now[name]:
            is_ones = len(now[name]) == 1 and name in source.groups and not group.mode & STICKY
            heirs[name] = min(now[name]) if is_ones else os.geteuid()
        elif then[name] and now[name].isdisjoint({group.owner, *then[name]}):
            heirs[name] = os.geteuid()
        elif not then[name] and parent in heirs and deleted[parent].owner == group.owner:
            heirs[name] = heirs[parent]
    return heirs


def as_closed_as_now(snapshot: Source, nodes: Mapping[str, _Node]) -> dict[str, _Node]:
    """Arrays or groups as a backup records them. That may outlast all that guards them here."""
    guards = _guards(snapshot, nodes)
    return {
        name: replace(saved, **_most(saved, None, guards[name])._asdict())
        for name, saved in nodes.items()
    }


def _most(
    saved: Saved,
    replaced: Access | None,
    guards: list[Access],
    *,
    is_in_pool: bool = True,
    is_trusted: bool = True,
) -> Access:
    then = Access.of(saved)
    now = guards[0] if guards else then
    owner = now.owner if is_trusted else then.owner
    # Anyone can take the name of an array that was deleted or moved, its former owner too.
    if replaced and replaced.owner in (owner, os.geteuid()):
        return _closed_like(replaced, guards if is_in_pool else [*guards, then])
    mode = then.mode & (_OWNERS_BITS | now.mode_for(then.group))
    return _closed_like(Access(owner, then.group, mode), guards)


def _closed_like(access: Access, guards: Iterable[Access]) -> Access:
    """Whoever of its readers may be refused by a guard loses all rights."""
    refused = 0
    for each in guards:
        refused |= access.mode & 0o044 & ~each.mode_for(access.group)
    return access._replace(mode=access.mode & ~(refused | refused >> 1 | refused >> 2))
