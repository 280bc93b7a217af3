"""The tree, its permissions and its changes, as the guide states them. It uses none of saltpan.

Every array holds one number along the dimension `t`. So an array called `t` is a coordinate.
A change raises `Refusal` and changes nothing, or else it succeeds.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

ROOT, ALICE, BOB, CAROL, PROJECT = 0, 12001, 12002, 12004, 12100
STICKY, UMASK = 0o1000, 0o022
tick = itertools.count().__next__


class Refusal(Exception):
    """The names of the errors that apply. The pool may raise any one of them."""


def refuse_if(**reasons: object) -> None:
    if kinds := [kind for kind, applies in reasons.items() if applies]:
        raise Refusal(*kinds)


def gids_of(uid: int) -> set[int]:
    return {uid, PROJECT} if uid in (ALICE, BOB) else {uid}


@dataclass
class Node:
    owner: int
    group: int
    mode: int
    attrs: dict[str, int]
    value: int | None = None
    """None for a group."""
    id: int | None = None
    """The pool's, once it has been seen."""
    readers: frozenset[int] = frozenset({ROOT, ALICE, BOB, CAROL})
    """Who could read it all its life."""
    changed: int = field(default_factory=tick)
    """When it was made, or last moved or changed in any way."""

    @property
    def is_group(self) -> bool:
        return self.value is None

    @property
    def is_folder(self) -> bool:
        return bool(self.mode & STICKY)

    def lets(self, uid: int, bit: int, gids: set[int] | None = None) -> bool:
        shift = 6 if uid == self.owner else 3 if self.group in (gids or gids_of(uid)) else 0
        return uid == ROOT or bool(self.mode >> shift & bit)

    def may_describe(self, uid: int, gids: set[int] | None = None) -> bool:
        return uid in (ROOT, self.owner) or (self.lets(uid, 2, gids) and not self.is_folder)


def parent(name: str) -> str:
    return name.rpartition("/")[0]


def above(name: str) -> Iterator[str]:
    while name := parent(name):
        yield name


def is_under(name: str, prefix: str) -> bool:
    return not prefix or name == prefix or name.startswith(f"{prefix}/")


class Tree(dict[str, Node]):
    """The root is not in it."""

    def under(self, prefix: str) -> "Tree":
        return Tree({name: replace(it) for name, it in self.items() if is_under(name, prefix)})

    def at(self, name: str) -> Node:
        return self[name] if name else Node(ROOT, ROOT, STICKY | 0o777, {})

    def nearest(self, name: str) -> Node:
        """The node above a name that exists."""
        return self.at(next((each for each in above(name) if each in self), ""))

    def may_remove(self, uid: int, name: str) -> bool:
        home = self.at(parent(name))
        is_own = uid in (ROOT, home.owner, self[name].owner)
        return home.lets(uid, 2) and (is_own or not home.is_folder)

    def label_of(self, name: str) -> str | None:
        """The coordinate at which an array is read."""
        is_open = False
        for home in () if name.endswith("/t") else above(name):
            is_open |= home in self and self[home].is_folder
            found = self.get(f"{home}/t")
            if found and not found.is_group and (not is_open or found.owner == self[name].owner):
                return f"{home}/t"
        return None

    def make(self, uid: int, name: str, mode: int | None, value: int | None) -> None:
        self._check_free(uid, name)
        self.make_parents(uid, name)
        self._add(uid, name, mode, value)

    def make_parents(self, uid: int, name: str) -> None:
        for each in reversed([each for each in above(name) if each not in self]):
            self._add(uid, each, None, None)

    def set_attrs(self, uid: int, name: str, attrs: dict[str, int]) -> None:
        refuse_if(PermissionDenied=not self[name].may_describe(uid))
        self[name].attrs, self[name].changed = attrs, tick()

    def write(self, uid: int, name: str, value: int) -> None:
        refuse_if(PermissionDenied=not self[name].lets(uid, 2))
        self[name].value, self[name].changed = value, tick()

    def chmod(self, uid: int, name: str, mode: int) -> None:
        refuse_if(PermissionDenied=uid not in (ROOT, self[name].owner))
        self[name].mode, self[name].changed = mode, tick()

    def chown(self, uid: int, name: str, owner: int | None, group: int | None) -> None:
        node = self[name]
        owner, group = node.owner if owner is None else owner, group or node.group
        is_allowed = uid == node.owner == owner and group in {node.group, *gids_of(uid)}
        refuse_if(PermissionDenied=not (uid == ROOT or is_allowed))
        node.owner, node.group, node.changed = owner, group, tick()

    def move(self, uid: int, source: str, target: str) -> None:
        node, home = self[source], self.nearest(target)
        is_stuck = node.is_group and parent(source) != parent(target)
        refuse_if(
            AlreadyExists=target in self or not home.is_group,
            PermissionDenied=not (self.may_remove(uid, source) and home.lets(uid, 2))
            or (is_stuck and not node.may_describe(uid)),
        )
        self.make_parents(uid, target)
        for name in self.under(source):
            self[name].changed = tick()
            self[target + name[len(source) :]] = self.pop(name)

    def delete(self, uid: int, name: str) -> None:
        refuse_if(PermissionDenied=not all(self.may_remove(uid, it) for it in self.under(name)))
        for each in self.under(name):
            del self[each]

    def _check_free(self, uid: int, name: str) -> None:
        home = self.nearest(name)
        refuse_if(
            AlreadyExists=name in self or not home.is_group, PermissionDenied=not home.lets(uid, 2)
        )

    def _add(self, uid: int, name: str, mode: int | None, value: int | None) -> None:
        home, most = self.at(parent(name)), 0o777 if value is None else 0o666
        group, usual = uid, most & ~UMASK
        if not home.is_folder:
            joins = uid in (ROOT, home.owner) or home.group in gids_of(uid)
            group = home.group if joins else uid
            granted = home.mode & 0o077 if joins else (home.mode & home.mode >> 3 & 0o7) * 0o11
            if not home.mode & 0o022:
                granted &= usual
            elif home.owner not in (uid, ROOT):
                granted &= usual | 0o070 * joins
            usual = most & (0o700 | granted)
        self[name] = Node(uid, group, usual if mode is None else mode, {}, value)
