"""A backup's `manifest.json`: its groups and arrays, and which file has each array's bytes.

Format 3 has the pool's id and version, group records, and every array's id, axes and storage.
Formats 1 and 2 have only arrays, whose attributes carry all that. They are converted when read.
"""

import hashlib
import json
import os
from collections.abc import Collection, Iterable, Mapping
from dataclasses import asdict, dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from saltpan._encoding import MALFORMED
from saltpan._s3 import Location, Ranged, S3Path
from saltpan.housekeeping import _authors, _old_manifests
from saltpan.housekeeping._label_digests import Digest
from saltpan.housekeeping._npy_files import Stored
from saltpan.housekeeping._records import Saved, SavedArray, SavedGroup

_NAME = "manifest.json"
_FORMAT = 3
# The most that an entry takes apart from its fields' text, and that indenting adds to an item.
_ENTRY_BYTES, _ITEM_BYTES = 1024, 8


@dataclass
class Manifest:
    """Arrays, groups and files are by name."""

    pool: str | None
    version: int | None
    arrays: dict[str, SavedArray]
    groups: dict[str, SavedGroup]
    ancestors: dict[str, SavedGroup]
    """The groups above what it was taken of, without their attributes."""
    files: dict[str, Stored]
    left_out: list[str]
    scratch: list[str] | None
    """The scratch arrays, which no backup has. Older releases did not record them."""
    unwritten: list[str]
    """Variables that were never written, as a template's. Their files are like those of zeros."""
    labels: dict[str, Digest]
    """Of its variables' coordinates that it lacks. Older releases neither write nor read them."""
    changed_hands: list[str]
    """What had been given to another user between its snapshot and the backup."""
    deleted: list[str]
    """The arrays that had been deleted or replaced in that time. Their last modes may be stale."""
    jobs: list[str]
    """The names of the records of jobs, if it is of the whole pool."""
    notes: list[str] = field(default_factory=list)
    """What the conversion of an older format had to decide."""
    disputed: dict[str, str] = field(default_factory=dict)
    """The groups of an older format that read differently by which name was opened, and how."""


def write(folder: Path, manifest: Manifest) -> None:
    """It says what the bytes mean, so it has a checksum of its own."""
    files = manifest.files
    contents = {
        "format": _FORMAT,
        "pool": manifest.pool,
        "version": manifest.version,
        "groups": [_entry(each) for each in manifest.groups.values()],
        "ancestors": [_entry(each) for each in manifest.ancestors.values()],
        "arrays": [_entry(each) | asdict(files[name]) for name, each in manifest.arrays.items()],
        "left_out": manifest.left_out,
        "scratch": manifest.scratch,
        "unwritten": manifest.unwritten,
        "labels": manifest.labels,
        "changed_hands": manifest.changed_hands,
        "deleted": manifest.deleted,
        "jobs": manifest.jobs,
    }
    (folder / _NAME).write_text(json.dumps({"checksum": _checksum(contents)} | contents, indent=1))


def most_bytes(nodes: Iterable[Saved], left_out: Iterable[str]) -> int:
    """The most that a manifest of these takes."""
    texts = [*(json.dumps(_entry(each)) for each in nodes), *map(json.dumps, left_out)]
    return sum(_ENTRY_BYTES + len(text) + _ITEM_BYTES * text.count(",") for text in texts)


def read(folder: Location, operators: Collection[int]) -> tuple[Manifest, int]:
    """A folder's manifest in any format, and the user who owns that file.

    An object on S3 has no such owner. It counts as the caller's, as a copy that they made would.
    """
    path = folder / _NAME
    if isinstance(path, S3Path) and not path.head():
        state = "an unfinished backup, or none" if path.parent.exists() else "empty"
        raise FileNotFoundError(f"{str(folder)!r} has no {_NAME}: it is {state}")
    with path.open() if isinstance(path, S3Path) else open(path, "rb") as file:
        author = os.geteuid() if isinstance(file, Ranged) else _authors.author_of(file, operators)
        try:
            contents = json.load(file)
            if contents["format"] > _FORMAT:
                raise OSError(f"{file.name} is damaged, or a later release wrote it")
            if _is_sound(contents):
                return _parsed(contents, operators), author
        except MALFORMED:
            pass
    raise OSError(f"{file.name}, the list of the backup's arrays, is damaged")


def _is_sound(contents: dict[str, Any]) -> bool:
    """Format 1 may have no checksum, and that of format 2 covers only the arrays."""
    if "checksum" not in contents:
        return bool(contents["format"] == 1)
    whole = {key: value for key, value in contents.items() if key != "checksum"}
    covered = whole if contents["format"] == _FORMAT else contents["arrays"]
    return bool(contents["checksum"] == _checksum(covered))


def _parsed(contents: Mapping[str, Any], operators: Collection[int]) -> Manifest:
    def groups(key: str) -> dict[str, SavedGroup]:
        return {it["name"]: SavedGroup.of(SimpleNamespace(**it)) for it in contents[key]}

    notes, disputed = list[str](), dict[str, str]()
    if contents["format"] != _FORMAT:
        contents, notes, disputed = _old_manifests.convert(contents, operators)
    arrays = [SimpleNamespace(**it | {"fill": bytes([*it["fill"]])}) for it in contents["arrays"]]
    labels = contents.get("labels") or {}
    return Manifest(
        contents["pool"],
        contents.get("version"),
        {it.name: SavedArray.of(it) for it in arrays},
        groups("groups"),
        groups("ancestors"),
        {it.name: _stored(it) for it in arrays},
        contents["left_out"],
        contents.get("scratch"),
        contents.get("unwritten", []),
        {name: Digest(*it) for name, it in dict(labels).items()},
        [*contents.get("changed_hands", ())],
        [*contents.get("deleted", ())],
        [*map(str, contents.get("jobs", ()))],
        notes,
        disputed,
    )


def _stored(entry: SimpleNamespace) -> Stored:
    changed, keys = getattr(entry, "changed", None), getattr(entry, "keys", None)
    return Stored(entry.file, entry.offset, entry.checksum, changed and (*changed,), keys)


def _entry(saved: Saved) -> dict[str, Any]:
    return vars(saved) | ({"fill": [*saved.fill]} if isinstance(saved, SavedArray) else {})


def _checksum(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()
