"""Who owns what a restore makes, and who may use it.

A copy has its saved owner, and is no more open than its source is now. A deleted source is open to
nobody, unless the caller asks: no other array's mode shows that its values were never closed.
"""

import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache
from typing import Any, Literal, TypeVar

from saltpan import _access
from saltpan._access import STICKY
from saltpan.errors import PermissionDenied
from saltpan.housekeeping._records import Access, Live, Saved, SavedGroup, Source
from saltpan.pool import Pool

Owner = Literal["saved"] | int

_Node = TypeVar("_Node", bound=Saved)
_SEARCH, _OTHERS_READ = 0o111, 0o004
_OWNERS_BITS = STICKY | 0o700


@dataclass(frozen=True)
class CopyRights:
    """What the caller of a restore has asked for."""

    owner: Owner | None
    keeps_modes: bool
    is_beside: bool
    """Whether the copies get other names than they had."""

    def settle(
        self, pool: Pool, source: Source, wanted: Mapping[str, Saved], live: Live
    ) -> tuple[dict[str, Access], list[str]]:
        """What each copy gets, by its new name; and those that their source's deletion closes."""
        is_operator = _access.is_operator(pool)

        @cache
        def own(model: Any, is_group: bool) -> Access:
            """Only an operator may give a copy to another user."""
            found = _access.like(pool, [model])
            group, mode = found["group"], found["mode"] or 0
            if is_group:
                mode |= model.mode & (STICKY | mode >> 2 & _SEARCH)
            return Access(os.geteuid(), os.getegid() if group is None else group, mode)

        guards = dict(zip(wanted, source.accesses([*wanted.values()]), strict=True))
        owners = self._owners(source, wanted, guards, live) if is_operator else {}
        found, private = {}, []
        for name, saved in wanted.items():
            then, stored = Access.of(saved), guards[name][1:]
            replaced = [Access.of(live.arrays[name])] if name in live.arrays else []
            trusted = [owners[name]] if is_operator else [saved.owner, os.geteuid()]
            # Anyone can take the name of an array that was deleted or moved.
            if replaced and replaced[0].owner in trusted:
                most = _closed_like(replaced[0], stored if source.is_in_pool else [*stored, then])
            else:
                most = _closed_like(_within(then, [*stored[:1], *replaced]), stored)
            if not self.keeps_modes and _is_deleted(guards[name]) and most.mode & ~_OWNERS_BITS:
                most = most._replace(mode=most.mode & _OWNERS_BITS)
                private.append(name)
            is_group = isinstance(saved, SavedGroup)
            found[name] = most._replace(owner=owners[name]) if is_operator else own(most, is_group)
        return found, private

    def _owners(
        self,
        source: Source,
        wanted: Mapping[str, Saved],
        guards: Mapping[str, list[Access]],
        live: Live,
    ) -> dict[str, int]:
        """Once an array has changed hands, neither of its owners may be allowed its old values."""
        if isinstance(self.owner, int):
            return dict.fromkeys(wanted, self.owner)
        owners = {name: saved.owner for name, saved in wanted.items()}
        disputed = [
            name
            for name, saved in wanted.items()
            if self.owner is None
            and name not in live.groups
            and (
                saved.name in source.changed_hands
                or _has_changed_hands(saved, guards[name])
                or live.arrays.get(name, saved).owner != saved.owner
            )
        ]
        if disputed and not self.is_beside:
            name = min(disputed)
            raise PermissionDenied(
                f"{name!r} belonged to uid {owners[name]} when it was saved, and has had another "
                f"owner since ({len(disputed)} in all); give each copy its saved owner with "
                "`--owner saved`, or all of them to one user with `--owner USER`"
            )
        return owners | dict.fromkeys(disputed, os.geteuid())


def as_closed_as_now(
    snapshot: Source, nodes: Mapping[str, _Node], live: Mapping[str, Any]
) -> tuple[dict[str, _Node], list[str], list[str]]:
    """Arrays or groups as a backup records them; those that have changed hands; the deleted ones.

    The backup may outlast all that guards them here. `live` has the present arrays, by name.
    """
    recorded, changed_hands, deleted = {}, [], []
    for (name, saved), guards in zip(
        nodes.items(), snapshot.accesses([*nodes.values()]), strict=True
    ):
        if _has_changed_hands(saved, guards):
            changed_hands.append(name)
        if _is_deleted(guards):
            deleted.append(name)
            guards[0] = guards[1]
        if name in live and live[name].owner == saved.owner:
            guards[:1] = [Access.of(live[name])]
        most = _closed_like(_within(Access.of(saved), guards[:2]), guards)
        recorded[name] = replace(saved, mode=most.mode)
    return recorded, changed_hands, deleted


def _is_deleted(guards: Sequence[Access]) -> bool:
    """Whether a deletion has closed it. One that was private already needs no more closing."""
    return len(guards) > 1 and guards[0] != guards[1]


def _has_changed_hands(saved: Saved, guards: Sequence[Access]) -> bool:
    """Whether it has another owner now, or has been closed while it had one."""
    closed = (each for each in guards if not each.mode & _OTHERS_READ)
    return any(each.owner != saved.owner for each in (*guards[:1], *closed))


def _within(access: Access, guards: Iterable[Access]) -> Access:
    """It gives others no bit that one of the guards may deny them."""
    mode = access.mode
    for each in guards:
        mode &= _OWNERS_BITS | each.mode_for(access.group)
    return access._replace(mode=mode)


def _closed_like(access: Access, guards: Iterable[Access]) -> Access:
    """Whoever of its readers may be refused by a guard loses all rights."""
    refused = 0
    for each in guards:
        refused |= access.mode & 0o044 & ~each.mode_for(access.group)
    return access._replace(mode=access.mode & ~(refused | refused >> 1 | refused >> 2))
