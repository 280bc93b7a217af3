"""What a snapshot or a backup says of its arrays and groups, and what the pool has now."""

import contextlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, fields, replace
from typing import Any, NamedTuple, Protocol, Self

from saltpan import _native
from saltpan._access import Info
from saltpan._encoding import MALFORMED, decode_attrs
from saltpan.array import Array
from saltpan.errors import Conflict, NotFound
from saltpan.housekeeping._label_digests import Digest
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot


class Access(NamedTuple):
    """An owner, a Unix group and a mode."""

    owner: int
    group: int
    mode: int

    @classmethod
    def of(cls, node: Any) -> Self:
        """Those of an array or a group, saved or live."""
        return cls(node.owner, node.group, node.mode)

    def mode_for(self, group: int) -> int:
        """The most that it gives to any member of that Unix group, and to anyone else."""
        anyone = self.mode & self.mode >> 3 & 0o7
        return self.mode & 0o77 if group == self.group else anyone << 3 | anyone


@dataclass(frozen=True, kw_only=True)
class Saved:
    """An array or a group as it was. Attributes stay encoded, since they may be malformed."""

    name: str
    id: int | None
    """None if it was not recorded, or is another pool's."""
    position: int
    owner: int
    group: int
    mode: int
    attrs: str

    @classmethod
    def of(cls, info: Any) -> Self:
        """From an object that has all these fields, and maybe more."""
        return cls(**{field.name: getattr(info, field.name) for field in fields(cls)})


@dataclass(frozen=True, kw_only=True)
class SavedArray(Saved):
    """An array as it was."""

    shape: list[int]
    dtype: str
    item_bytes: int
    scratch: bool
    fill: bytes
    dims: list[str] | None
    storage: str


@dataclass(frozen=True, kw_only=True)
class SavedGroup(Saved):
    """A group as it was."""

    layout: str
    uncertain: bool
    """An older release saved it, and may have been asked only for its one child."""

    @classmethod
    def in_snapshot(cls, info: _native.GroupInfo, fixed: Snapshot) -> Self:
        """An upgrade gave all groups of one name the same id, so there that identifies nothing.

        It dated them as their snapshot. Any other group is older than a named snapshot that has it.
        """
        is_converted = bool(fixed.name) and info.version == fixed.version
        return replace(cls.of(info), id=None) if is_converted else cls.of(info)

    def bare(self) -> Self:
        """The same, with no attributes and no layout."""
        return replace(self, attrs="{}", layout="{}", uncertain=False)


class Source(Protocol):
    """A snapshot or a backup, to restore from."""

    arrays: dict[str, SavedArray]
    groups: dict[str, SavedGroup]
    """Only those that it was taken of as a whole."""
    ancestors: dict[str, SavedGroup]
    """The groups above those, and above its arrays, if it recorded them. Without attributes."""
    omitted: Collection[str] | None
    """The arrays that its groups had, and that it lacks. None if they were not recorded."""
    maker: int | None
    """The user who made it, if it may lack others' arrays that are not among the `omitted`."""
    version: int | None
    """The version of this pool that it shows. None if it was not recorded, or is another pool's."""
    label_digests: Mapping[str, Digest]
    """Of the labels that it lacks. A snapshot needs none, and an older backup has none."""
    changed_hands: Collection[str]
    """What had already been given to another user when a backup of its snapshot was made."""
    is_in_pool: bool
    """Whether the pool has kept its bytes, and so knows how open they were when replaced."""

    def fill(self, saved: SavedArray, copy: Array, target: str) -> None:
        """Give an empty array the saved bytes."""

    def has_other_bytes(self, saved: SavedArray, live: Array, shape: tuple[int, ...]) -> bool:
        """Whether they differ within a shape that both have. Only `live` may raise `RangeLost`."""

    def accesses(self, nodes: list[Saved]) -> list[list[Access]]:
        """For each, all that guards its saved bytes in the pool now.

        The first admits only the owner if it is a deleted array, and otherwise repeats the second.
        """


class Live:
    """The arrays and groups at or under a top-level name, or under "", at one version."""

    def __init__(self, pool: Pool, top: str) -> None:
        self._connection = pool._connection()
        # Without attributes, whose size would let another user hold the listing up.
        listing = self._connection.list_tree(top, False)
        self.version = listing.version
        self.arrays = {each.name: each for each in listing.arrays}
        self.groups = {each.name: each for each in listing.groups}
        self.nodes: dict[str, Info] = {**self.arrays, **self.groups}

    def nearest_group(self, name: str) -> _native.GroupInfo | None:
        """The first group above a name that exists, unless that is the root."""
        return next((self.groups[at] for at in ancestors_of(name) if at in self.groups), None)

    def group(self, name: str) -> _native.GroupInfo:
        """One of its groups, with its attributes and layout."""
        with contextlib.suppress(NotFound):
            if (found := self._connection.open_group(name)).id == self.groups[name].id:
                return found
        raise Conflict(
            f"{name!r} was deleted or moved meanwhile; nothing was changed, so try again"
        )

    def attrs(self, name: str) -> str:
        """The newest attributes of an array or a group, or none if it has gone."""
        opening = self._connection.open_group if name in self.groups else self._connection.open
        with contextlib.suppress(NotFound):
            return opening(name).attrs
        return "{}"


def accesses_to(
    pool: Pool, nodes: Iterable[Saved], version: int, *, is_kept: bool
) -> list[list[Access]]:
    """All that a user must pass to read each at that version. Nothing, if the pool lacks it."""
    found = pool._connection().accesses([each.id or 0 for each in nodes], version, is_kept)
    return [[*map(Access._make, each)] for each in found]


def decoded(text: str) -> dict[str, Any]:
    """Attributes or a layout. Any program can write them, so malformed ones count as none."""
    with contextlib.suppress(*MALFORMED):
        return dict(decode_attrs(text))
    return {}


def listed_coordinates(attrs: str) -> list[str]:
    """The names in the CF attribute `coordinates`."""
    listed = decoded(attrs).get("coordinates") if "coordinates" in attrs else None
    return listed.split() if isinstance(listed, str) else []


def parent_of(name: str) -> str:
    """The group that has this name as a child. The root is ""."""
    return name.rpartition("/")[0]


def leaf_of(name: str) -> str:
    """The last part of a name."""
    return name.rpartition("/")[2]


def ancestors_of(name: str) -> Iterator[str]:
    """The groups above a name, the nearest first, without the root."""
    while name := parent_of(name):
        yield name


def groups_above(names: Iterable[str]) -> set[str]:
    """All that are above any of these names, without the root."""
    return {above for name in names for above in ancestors_of(name)}


def is_under(name: str, prefix: str) -> bool:
    """Whether a name is `prefix`, or lies under it. All lie under ""."""
    return not prefix or f"{name}/".startswith(f"{prefix}/")
