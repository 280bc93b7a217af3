"""Keeps a restore, and the regions that are written after it, from changing labels."""

import contextlib
import json
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import accumulate
from typing import Any

import numpy as np

from saltpan import _memory, _owners
from saltpan._dataset import resolve
from saltpan._encoding import MALFORMED, decode_attrs
from saltpan._indexing import slabs
from saltpan.array import DIMENSIONS_KEY, Array
from saltpan.errors import NotFound, PermissionDenied, RangeLost
from saltpan.pool import Pool

_MEANING = ("units", "calendar", "scale_factor", "add_offset")
_COORDINATES = re.compile(r'"coordinates": ("(?:[^"\\]|\\.)*")')

OldLabels = Mapping[str, Callable[[str], bool]]
"""For each array of a snapshot or a backup, whether the live one of some name differs from it."""

Saved = Callable[[str], Any]
"""The `id`, `owner` and `shape` of such an array, by its name."""


def write_zeros(infos: Sequence[Any], copies: Sequence[Array]) -> None:
    """A restore passes over runs of zeros. In a coordinate they must count as labels afterwards."""
    texts = {text for info in infos for text in _COORDINATES.findall(info.attrs)}
    listed = {name.rpartition("/")[2] for text in texts for name in _words(text)}
    for info, copy in zip(infos, copies, strict=True):
        name = info.name.rpartition("/")[2]
        is_label = name in listed or json.dumps({DIMENSIONS_KEY: [name]})[1:-1] in info.attrs
        if is_label and copy.dtype.kind in "iuf" and not any(info.fill) and copy.size:
            with copy.write().copying() as writer:
                writer._opened().native.clear(0)


def _words(text: str) -> list[str]:
    try:
        return str(json.loads(text)).split()
    except ValueError:  # Any program can write attributes.
        return []


def check(pool: Pool, restored: Mapping[str, Array], source: OldLabels, saved: Saved) -> None:
    """Raise if an array that stays has a coordinate that one of these would change.

    `source` is empty unless they get their old names back.
    """

    def was_saved(info: Any) -> bool:
        """A backup has no ids, and a restore gives new ones, so the same contents count too."""
        then = saved(info.name)
        return then.id == info.id or (
            [*then.shape] == [*info.shape]
            and _is_readable(pool, info.name)
            and not source[info.name](info.name)
        )

    groups = {name.rpartition("/")[0] for name in restored} - {""}
    beside = {info.name: info for group in groups for info in _owners.members(pool, group)}
    if not (staying := {it: Array(pool, beside[it]) for it in sorted(beside.keys() - restored)}):
        return
    live = beside | _inherited(pool, groups, restored)
    after, unlisted = {*live, *restored}, _Unlisted({**staying, **restored})
    for name, newer in staying.items():
        for label in sorted(_labels(newer) | unlisted.of(name)):
            home, info = name.rpartition("/")[0], beside[name]
            old, new, then = (resolve(label, home, each) for each in (live, after, source))
            if not (old in live and new in restored):
                continue
            # One that is restored in a nearer group hides one that was inherited.
            is_used = old == new or {*live[old].shape} <= {*info.shape}
            if is_used and differs(pool, old, restored[new]):
                readers = info.owner, (saved(new) if new in source else restored[new]).owner
                if old != new and (
                    all(_owners.is_stranger_to(pool, each, live[old]) for each in readers)
                    or _owners.is_stranger_to(pool, readers[1], info, old.rpartition("/")[0])
                    or (name in source and then == new and was_saved(info))
                ):
                    continue  # The inherited one only stood in for its own.
                raise ValueError(
                    f"{name!r} is newer, and restoring {new!r} would relabel it; "
                    "move it or delete it first, or restore under a new name with `--to`"
                )


def _is_readable(pool: Pool, name: str) -> bool:
    with (
        contextlib.suppress(NotFound, PermissionDenied, RangeLost),
        pool.open(name).read().copying(),
    ):
        return True
    return False


class _Unlisted:
    """A variable is also read at the coordinates which others of its group list."""

    def __init__(self, arrays: Mapping[str, Array]) -> None:
        self._groups: dict[str, dict[str, Array]] = {}
        self._listed: dict[str, dict[str, set[str]]] = {}
        for name, array in arrays.items():
            home, _, own = name.rpartition("/")
            self._groups.setdefault(home, {})[own] = array

    def of(self, name: str) -> set[str]:
        """Those of them whose dimensions it has, which xarray attaches to it."""
        home, _, own = name.rpartition("/")
        group = self._groups[home]
        if home not in self._listed:
            attrs = (each._describe().attrs for each in group.values())
            texts = {text for each in attrs for text in _COORDINATES.findall(each)}
            labels = {label for text in texts for label in _words(text)} & group.keys()
            self._listed[home] = {label: _dims(group[label]) for label in labels}
        if not (listed := self._listed[home]) or own in listed:
            return set()
        dims = _dims(group[own])
        if own in dims:
            return set()
        return {label for label, along in listed.items() if along <= dims}


def check_restored(
    pool: Pool, infos: Sequence[Any], names: Sequence[str], copies: Sequence[Array], old: OldLabels
) -> list[Any]:
    """Raise if one of these would get a coordinate that stays, and is not the one that it had.

    Returns the coordinates of outer groups, which must not change before the commit.
    """
    restored, compared = {*names}, set()
    groups = {name.rpartition("/")[0] for name in names} - {""}
    members = {it.name: Array(pool, it) for group in groups for it in _owners.members(pool, group)}
    inherited = _inherited(pool, groups, old)
    beside = {*members, *inherited}
    if not (staying := beside - restored):
        return []
    unlisted = _Unlisted(members | dict(zip(names, copies, strict=True)))
    for info, name, copy in zip(infos, names, copies, strict=True):
        for label in sorted(_labels(copy) | unlisted.of(name)):
            now = resolve(label, name.rpartition("/")[0], beside | restored)
            then = resolve(label, info.name.rpartition("/")[0], old)
            if now in staying and then in old and then != info.name and (now, then) not in compared:
                compared.add((now, then))
                if old[then](now):
                    raise ValueError(
                        f"{now!r} has other labels than {info.name!r} had; restore the whole "
                        "dataset, or restore under a name outside it with `--to`"
                    )
    return [inherited[now] for now in sorted({now for now, _ in compared} & inherited.keys())]


def _inherited(pool: Pool, groups: set[str], old: Iterable[str]) -> dict[str, Any]:
    """The arrays of the groups above these that could be in the place of an old coordinate."""
    outer = {at for group in groups for at in accumulate(group.split("/"), "{}/{}".format)} - groups
    labels = {name.rpartition("/")[2] for name in old}
    wanted = {
        name
        for top in {at.partition("/")[0] for at in outer}
        for name in pool.list(top)
        if name.rpartition("/")[0] in outer and name.rpartition("/")[2] in labels
    }
    homes = {name.rpartition("/")[0] for name in wanted}
    return {it.name: it for at in homes for it in _owners.members(pool, at) if it.name in wanted}


def _dims(array: Array) -> set[str]:
    with contextlib.suppress(*MALFORMED):
        return {each for each in array.dims or () if isinstance(each, str)}
    return set()


def _labels(array: Array) -> set[str]:
    with contextlib.suppress(*MALFORMED):
        return {*_dims(array), *str(array.attrs.get("coordinates", "")).split()}
    return set()


def _decoded(attrs: str) -> dict[str, Any]:
    with contextlib.suppress(*MALFORMED):
        return dict(decode_attrs(attrs))
    return {}


def differs_in_meaning(array: Array, attrs: str) -> bool:
    """Whether its bytes would be other labels under these encoded attributes."""
    old, new = _decoded(array._describe().attrs), _decoded(attrs)
    return any(not np.array_equal(old.get(key, ""), new.get(key, "")) for key in _MEANING)


def shared_rows(one: Sequence[int], other: Sequence[int]) -> tuple[int, ...] | None:
    """The shape to which a truncation would bring both, if there is one."""
    if len(one) != len(other) or [*one[1:]] != [*other[1:]]:
        return None
    return (*map(min, one[:1], other[:1]), *one[1:])


def differs(pool: Pool, name: str, restored: Array) -> bool:
    """The rows that both have count, since a truncation can make their lengths agree."""
    try:
        present = pool.open(name)
        shape = shared_rows(present.shape, restored.shape)
        if shape is None:
            return False
        parts = slabs(shape, present.dtype.itemsize, _memory.SLAB_BYTES)
        return (
            present.dtype != restored.dtype
            or differs_in_meaning(present, restored._describe().attrs)
            or any(present[part].tobytes() != restored[part].tobytes() for part in parts)
        )
    except (NotFound, PermissionDenied, RangeLost):
        return False  # A restore is the remedy for labels that are gone.
