"""Which attributes and dimensions a group has once a saved one is restored into it."""

import contextlib
import json
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Literal

from saltpan import _native
from saltpan._encoding import MALFORMED, decode_attrs, encode_attrs
from saltpan.housekeeping._records import (
    Live,
    SavedGroup,
    ancestors_of,
    listed_coordinates,
    parent_of,
)
from saltpan.housekeeping._rights import User

Choice = Literal["saved", "present"]

Texts = tuple[str, str]
"""A group's attributes and layout, encoded."""


@dataclass
class Records:
    """For the live groups that a restore meets, by name."""

    texts: dict[str, Texts] = field(default_factory=dict)
    """What each is to have."""
    changed: list[str] = field(default_factory=list)
    """Those for which that is not what they have."""
    kept: list[str] = field(default_factory=list)
    """Those that keep other attributes than the saved ones, although nobody chose that."""


@dataclass(frozen=True)
class Rule:
    """When saved attributes take the place of present ones."""

    choice: Choice | None
    overwrite: bool
    user: User | None
    """Whose rights limit the restore, if anyone's."""

    def settle(
        self, groups: Mapping[str, SavedGroup], live: Live, restored: Collection[str]
    ) -> Records:
        """Decide for each of `groups` whose new name exists. `restored` are all the new names."""
        staying: dict[str, list[_native.ArrayInfo]] = {}
        for name in sorted(live.arrays.keys() - restored):
            for above in ancestors_of(name):
                staying.setdefault(above, []).append(live.arrays[name])
        records = Records()
        for name in sorted(groups.keys() & live.groups.keys()):
            now = live.group(name)
            old = _with_room_for(staying.get(name, ()), groups[name], now)
            differs = not _same(old[0], now.attrs)
            if self._goes_back(groups[name], now, differs=differs):
                records.texts[name] = old
                records.changed += [name] * (differs or not _same(old[1], now.layout))
            else:
                records.texts[name] = now.attrs, now.layout
                records.kept += [name] * (differs and self.choice != "present")
        return records

    def _goes_back(self, saved: SavedGroup, now: _native.GroupInfo, *, differs: bool) -> bool:
        if self.choice == "present" or (self.user and not self.user.may_describe(now)):
            return False
        if self.choice == "saved" or not differs:
            return True
        if not self.overwrite:
            return _same(now.attrs, "{}")
        if saved.uncertain:
            raise ValueError(
                f"{now.name!r} had other attributes, and the release that saved them did not "
                "record whether it saved all of the group or only its one child; "
                "say which to keep, with `--attributes saved` or `--attributes present`"
            )
        return True


def _with_room_for(
    staying: Collection[_native.ArrayInfo], saved: SavedGroup, now: _native.GroupInfo
) -> Texts:
    """The arrays that stay keep their dimensions, and those that are coordinates remain so."""
    attrs, layout = saved.attrs, saved.layout
    names = {each.name for each in staying if parent_of(each.name) == now.name}
    listed = listed_coordinates(attrs)
    added = [it for it in listed_coordinates(now.attrs) if f"{now.name}/{it}" in names]
    with contextlib.suppress(*MALFORMED):
        if added := [each for each in added if each not in listed]:
            attrs = encode_attrs(decode_attrs(attrs) | {"coordinates": " ".join(listed + added)})
    with contextlib.suppress(*MALFORMED):
        used = {dim for each in staying for dim in each.dims or ()}
        old, new = decode_attrs(layout), decode_attrs(now.layout)
        dims, unlimited = old.get("dims", {}), old.get("unlimited", [])
        more = {dim: n for dim, n in new.get("dims", {}).items() if dim in used - dims.keys()}
        growing = [dim for dim in new.get("unlimited", ()) if dim in used - {*unlimited}]
        if more or growing:
            layout = encode_attrs(old | {"dims": dims | more, "unlimited": [*unlimited, *growing]})
    return attrs, layout


def _same(one: str, other: str) -> bool:
    """The converter of old formats and Python space their JSON differently."""
    with contextlib.suppress(*MALFORMED):
        return one == other or json.dumps(json.loads(one)) == json.dumps(json.loads(other))
    return False
