"""The entries of a manifest of format 1 or 2, as those of format 3."""

import json
from collections.abc import Collection, Sequence
from typing import Any

from saltpan import _native
from saltpan.housekeeping._records import ancestors_of

Entries = list[dict[str, Any]]

_CONVERTED = ("name", "shape", "attrs", "owner", "group", "mode", "member_of")
_SUFFIX = ".array"


def convert(
    entries: Entries, left_out: Sequence[str], operators: Collection[int]
) -> tuple[Entries, Entries, list[str]]:
    """Its arrays, its groups, and what a user should be told of the conversion."""
    entries, notes = _without_clashes(entries, left_out)
    request = {
        "arrays": [{key: each[key] for key in _CONVERTED if key in each} for each in entries],
        "depth": entries[0].get("depth"),
        "lacking": left_out,
        "operators": sorted(operators),
    }
    answer = json.loads(_native.convert_arrays(json.dumps(request)))
    pairs = zip(entries, answer["arrays"], strict=True)
    arrays = [old | new | {"id": None, "scratch": False} for old, new in pairs if new is not None]
    return arrays, [each | {"id": None} for each in answer["groups"]], notes + answer["notes"]


def _without_clashes(entries: Entries, left_out: Sequence[str]) -> tuple[Entries, list[str]]:
    """An array could have others under its name. A backup cannot be edited, so it gets another."""
    names = {each["name"] for each in entries}
    groups = {above for name in (*names, *left_out) for above in ancestors_of(name)}
    taken, renamed = names | groups, {}
    for name in sorted(names & groups):
        free = name
        while free in taken:
            free += _SUFFIX
        taken.add(renamed.setdefault(name, free))
    notes = [f"{old!r} is also a group, so its array is {new!r}" for old, new in renamed.items()]
    return [each | {"name": renamed.get(each["name"], each["name"])} for each in entries], notes
