"""A manifest of format 1 or 2, as one of format 3."""

import json
from collections.abc import Collection, Mapping, Sequence
from typing import Any

from saltpan import _native
from saltpan.housekeeping._records import groups_above

Entries = list[dict[str, Any]]

_CONVERTED = ("name", "shape", "attrs", "owner", "group", "mode", "member_of")
_SUFFIX = ".array"


def convert(
    contents: Mapping[str, Any], operators: Collection[int]
) -> tuple[dict[str, Any], list[str], dict[str, str]]:
    """Also returns the `notes` and the `disputed` groups of a `Manifest`."""
    left_out = contents.get("left_out", [])
    entries, notes = _without_clashes(contents["arrays"], left_out)
    request = {
        "arrays": [{key: each[key] for key in _CONVERTED if key in each} for each in entries],
        "depth": entries[0].get("depth"),
        "lacking": left_out,
        "operators": sorted(operators),
    }
    answer = json.loads(_native.convert_arrays(json.dumps(request)))
    pairs = zip(entries, answer["arrays"], strict=True)
    arrays = [old | new | {"id": None, "scratch": False} for old, new in pairs if new is not None]
    groups = {key: [each | {"id": None} for each in answer[key]] for key in ("groups", "ancestors")}
    converted = {"pool": None, "arrays": arrays, **groups, "left_out": left_out}
    return converted, notes + answer["notes"], answer["disputed"]


def _without_clashes(entries: Entries, left_out: Sequence[str]) -> tuple[Entries, list[str]]:
    """An array could have others under its name. A backup cannot be edited, so it gets another."""
    names = {each["name"] for each in entries}
    groups = groups_above([*names, *left_out])
    taken, renamed = names | groups, dict[str, str]()
    for name in sorted(names & groups):
        free = name
        while free in taken:
            free += _SUFFIX
        taken.add(renamed.setdefault(name, free))
    notes = [f"{old!r} is also a group, so its array is {new!r}" for old, new in renamed.items()]
    return [each | {"name": renamed.get(each["name"], each["name"])} for each in entries], notes
