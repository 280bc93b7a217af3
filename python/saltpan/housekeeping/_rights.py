"""Whose arrays a restore takes, and where it may put them.

The directory checks the caller's rights. An operator passes all its checks, so the rules that keep
a user from steering an operator's restore are here.
"""

import os
import pwd
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any, Self

from saltpan import _access, _native
from saltpan._access import STICKY, WRITE, Info
from saltpan.errors import AlreadyExists, PermissionDenied
from saltpan.housekeeping._records import (
    Live,
    Saved,
    SavedArray,
    Source,
    groups_above,
    is_under,
    parent_of,
)
from saltpan.pool import Pool


@dataclass(frozen=True)
class User:
    """A user who is no operator."""

    uid: int
    gids: frozenset[int]

    @classmethod
    def calling(cls) -> Self:
        """The one who runs this process."""
        return cls(os.geteuid(), frozenset({os.getegid(), *os.getgroups()}))

    @classmethod
    def listed(cls, uid: int) -> Self:
        """Another, in the groups that the system's database has for them."""
        try:
            entry = pwd.getpwuid(uid)
        except KeyError:
            return cls(uid, frozenset({uid}))
        return cls(uid, frozenset(os.getgrouplist(entry.pw_name, entry.pw_gid)))

    def has(self, bit: int, node: Info) -> bool:
        """Whether its mode gives them `READ` or `WRITE`."""
        shift = 6 if node.owner == self.uid else 3 if node.group in self.gids else 0
        return bool(node.mode >> shift & bit)

    def may_describe(self, group: _native.GroupInfo) -> bool:
        """Whether they may change its attributes."""
        return group.owner == self.uid or (self.has(WRITE, group) and not group.mode & STICKY)

    def could_own(self, node: Any) -> bool:
        """Whether they could give a new array or group its owner and its Unix group."""
        return node.owner == self.uid and node.group in self.gids


def strangers(pool: Pool, source: Source, nodes: Mapping[str, Saved]) -> list[str]:
    """What other users had put beside the caller's own in the root, or in a shared folder.

    An ordinary user owns the copies that they restore, so these would pass for theirs.
    """
    if os.geteuid() in (operators := _access.operators(pool)):
        return []
    folders = {"", *(name for name, group in source.groups.items() if group.mode & STICKY)}
    loose = [each for name, each in nodes.items() if parent_of(name) in folders]
    own = [name for name, each in nodes.items() if each.owner == os.geteuid()]
    if not own:
        _check_unmixed(loose)
        return []
    with_own = {*own, *groups_above(own)}
    return [it.name for it in loose if it.name not in with_own and it.owner not in operators]


def _check_unmixed(loose: Collection[Saved]) -> None:
    arrays = {parent_of(each.name): each for each in loose if isinstance(each, SavedArray)}
    for each in loose:
        if (home := parent_of(each.name)) and (array := arrays.get(home, each)).owner != each.owner:
            raise PermissionDenied(
                f"{home!r} is a folder of several users: {array.name!r} belongs to uid "
                f"{array.owner}, and {each.name!r} to uid {each.owner}; restore each by its name, "
                "or ask an operator"
            )


def check_not_taken(
    pool: Pool, wanted: Mapping[str, Saved], live: Live, owner: int | str | None
) -> None:
    """Anyone can take the name of a group that was deleted, and would control what is put in it.

    The `owner` to whom the caller gives the copies may have it.
    """
    trusted = {owner, os.geteuid(), *_access.operators(pool)}
    for name in sorted(wanted.keys() & live.groups.keys()):
        saved, now = wanted[name], live.groups[name]
        is_colleagues = saved.mode >> 3 & WRITE and saved.group == now.group
        if now.id == saved.id or now.owner in {saved.owner, *trusted} or is_colleagues:
            continue
        # After an upgrade, an operator settles a folder of several users by giving it to one.
        is_settled = saved.id is None and saved.mode & STICKY
        below = (it for at, it in wanted.items() if at.startswith(f"{name}/"))
        if not (is_settled and all(it.owner == now.owner for it in below)):
            raise PermissionDenied(
                f"{name!r} belongs to uid {now.owner}, and is not the group of uid {saved.owner} "
                "that was saved; have it moved, or restore under a new name with `--to`"
            )


def check_still_free(pool: Pool, names: set[str], live: Live) -> None:
    """The same for groups that were missing when the restore began."""
    trusted = {os.geteuid(), *_access.operators(pool)}
    for name in sorted(names & live.groups.keys()):
        if (owner := live.groups[name].owner) not in trusted:
            raise AlreadyExists(f"uid {owner} has made {name!r} meanwhile, so nothing was changed")


def check_author(author: User, wanted: Mapping[str, Saved], live: Live, to: str | None) -> None:
    """An operator does with a manifest no more than the user who owns it could do.

    The exception is the name `to`, which the operator has chosen.
    """
    for name, saved in wanted.items():
        is_reserved = name.startswith(".jobs-") and not is_under(name, f".jobs-{author.uid}")
        if name in live.groups and not is_reserved:
            continue
        home = live.nearest_group(name)
        is_closed = home and is_under(home.name, to or "") and not author.has(WRITE, home)
        is_taken = name in live.arrays and live.arrays[name].owner != author.uid
        if is_reserved or is_taken or is_closed or not author.could_own(saved):
            raise PermissionDenied(
                f"this backup belongs to uid {author.uid}, who could not have made {name!r} as it "
                "says; if you trust the folder, `chown -R` it to yourself"
            )
