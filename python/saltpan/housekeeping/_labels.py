"""Keeps a restore, and the regions that are written after it, from changing labels.

A variable's labels are the coordinates that xarray gives it: those named like its dimensions, those
that it lists, and those that anything in its group lists, if it has all their dimensions. So are
the counts or the index of a ragged array, and all else that these name by the CF conventions, such
as bounds. That holds alike for a variable that is restored, and for one that stays.
"""

import contextlib
import posixpath
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from itertools import chain, takewhile, zip_longest
from typing import Any

from saltpan import _cf, _native
from saltpan._access import STICKY
from saltpan.array import Array
from saltpan.errors import Conflict, NotFound, PermissionDenied, RangeLost
from saltpan.housekeeping import _label_digests
from saltpan.housekeeping._records import (
    Access,
    Live,
    Saved,
    SavedArray,
    Source,
    ancestors_of,
    decoded,
    leaf_of,
    listed_coordinates,
    parent_of,
)
from saltpan.pool import Pool

_DEFAULTED = ("units", "calendar", *_cf.PACKING)
"""Labels differ even if only one side has one of these."""


class _Tree:
    """Arrays and groups by name: as they were saved, as they are, or as they are to be."""

    def __init__(self, arrays: Mapping[str, Any], groups: Mapping[str, Any]) -> None:
        self.arrays = arrays
        self.folders = {name for name, group in groups.items() if group.mode & STICKY}

    def find(self, label: str, name: str) -> str | None:
        """The nearest array called `label` that the array `name` sees.

        A label may be a path, from the array's group or from the top of its file. Anyone can add
        to a folder, so from one outwards it sees only its own owner's.
        """
        is_open = False
        for home in ancestors_of(name):
            is_open |= home in self.folders
            found = self.arrays.get(path := posixpath.normpath(f"{home}/{label}"))
            is_exposed = is_open or parent_of(path) in self.folders
            if found is not None and (not is_exposed or found.owner == self.arrays[name].owner):
                return path
        return None


class _Labels:
    """The names of each array's labels in a tree."""

    def __init__(self, tree: _Tree, texts_of: Callable[[str], list[str]]) -> None:
        """`texts_of` gives the encoded attributes that count for an array or a group."""
        self._tree, self._texts_of = tree, texts_of
        self._listed_by = cache(lambda name: [*chain(*map(listed_coordinates, texts_of(name)))])
        self._pointers_of = cache(self._find_pointers)
        self._peers: dict[tuple[str, int | None], list[str]] = {}
        self._coordinates: dict[tuple[str, int | None], dict[str, set[str]]] = {}
        for name in tree.arrays:
            self._peers.setdefault(self._party(name), []).append(name)

    def of(self, name: str) -> list[str]:
        """Sorted, so that an error names the same one each time."""
        own, dims = leaf_of(name), {*(self._tree.arrays[name].dims or ())}
        coordinates = self._coordinates_of(self._party(name))
        labels = {*self._listed_by(name)}
        is_variable = own not in coordinates and own not in dims
        parties = map(self._party, (name, *ancestors_of(name)))
        pointers = (self._pointers_of(it) for it in dict.fromkeys(parties) if it in self._peers)
        for pointer, samples, instances in chain(*pointers):
            if samples and samples <= dims:
                labels, dims = labels | {pointer}, dims | instances
        labels |= dims
        if is_variable:
            labels |= {label for label, along in coordinates.items() if along <= dims}
        return sorted(labels - {own})

    def _find_pointers(self, party: tuple[str, int | None]) -> list[tuple[str, set[str], set[str]]]:
        """Each that gives samples to instances, such as stations, with the dimensions of both."""
        found = []
        for name in self._peers[party]:
            texts = (
                it
                for it in self._texts_of(name)
                if any(map(it.__contains__, _cf.HOLDING_POSITIONS))
            )
            for attrs in map(decoded, texts):
                along = {*(self._tree.arrays[name].dims or ())}
                counted = {*map(leaf_of, _cf.named(attrs, ["sample_dimension"]))}
                indexed = {*map(leaf_of, _cf.named(attrs, ["instance_dimension", "compress"]))}
                if counted or indexed:
                    found.append((leaf_of(name), counted or along, indexed or along))
        return found

    def _party(self, name: str) -> tuple[str, int | None]:
        home = parent_of(name)
        entry = self._tree.arrays.get(name)
        return home, entry.owner if entry and home in self._tree.folders else None

    def _coordinates_of(self, party: tuple[str, int | None]) -> dict[str, set[str]]:
        if party not in self._coordinates:
            peers = {leaf_of(name): self._tree.arrays[name] for name in self._peers[party]}
            listed = {
                it for name in (party[0], *self._peers[party]) for it in self._listed_by(name)
            }
            self._coordinates[party] = {it: _axes(peers[it]) for it in listed & peers.keys()}
        return self._coordinates[party]


def _axes(coordinate: Any) -> set[str]:
    """The last axis of an array of characters is the length of its strings."""
    dims = coordinate.dims or []
    return {*(dims[:-1] if coordinate.dtype == "|S1" else dims)}


class Relabelling:
    """Checks a restore that gives each of `wanted` its key as a name, and these `accesses`."""

    def __init__(
        self,
        pool: Pool,
        source: Source,
        live: Live,
        wanted: Mapping[str, Saved],
        accesses: Mapping[str, Access],
    ) -> None:
        self._pool, self._source, self._live, self._wanted = pool, source, live, wanted
        self._restored = {at: it for at, it in wanted.items() if isinstance(it, SavedArray)}
        self._staying = sorted(live.arrays.keys() - self._restored)
        copies = {at: replace(it, owner=accesses[at].owner) for at, it in self._restored.items()}
        groups = {at: accesses[at] for at in wanted.keys() - self._restored}
        self._then = _Tree(source.arrays, source.ancestors | source.groups)
        self._now = _Tree(live.arrays, live.groups)
        self._after = _Tree({**live.arrays, **copies}, {**groups, **live.groups})
        self._live_attrs = cache(live.attrs)
        self._labels = _Labels(self._after, partial(_texts_of, wanted, live, self._live_attrs))
        self._compared: dict[tuple[str, str], bool | None] = {}
        self._unsaved: set[str] = set()

    def check(self) -> list[_native.ArrayInfo]:
        """Raise if any variable would be read at other labels than its values belong to.

        Returns the live coordinates that were compared, which must not change before the commit.
        """
        for name in sorted({*_seeing(self._staying, self._restored), *self._naming_paths()}):
            coordinates = self._labels.of(name)
            for label in _with_all_named(coordinates, self._now, name, self._live_attrs):
                # A term of a formula may be a field, which can go back by itself.
                self._check_staying(name, label, may_go_back=label not in coordinates)
        naming_paths = (at for at, it in self._restored.items() if _names_a_path(it.attrs))
        for name in sorted({*_seeing(self._restored, self._staying), *naming_paths}):
            old_name, coordinates = self._restored[name].name, self._labels.of(name)
            for label in _with_all_named(coordinates, self._then, old_name, self._saved_attrs):
                self._check_restored(name, label)
        if self._unsaved:
            self._check_unsaved()
        relied_on = {now for _, now in self._compared} | self._unsaved
        return [self._live.arrays[name] for name in sorted(relied_on)]

    def _saved_attrs(self, name: str) -> str:
        return self._source.arrays[name].attrs

    def _naming_paths(self) -> set[str]:
        """The arrays that stay and name a label by its path, in the datasets that get arrays."""

        def top(name: str) -> str:
            inside = takewhile(lambda it: it not in self._now.folders, ancestors_of(name))
            return min(inside, key=len, default="")

        tops = {*map(top, self._restored)} & {*map(top, self._staying)} - {""}
        listed = (
            it for name in tops for it in self._pool._connection().list_tree(name, True).arrays
        )
        return {it.name for it in listed if _names_a_path(it.attrs)}.intersection(self._staying)

    def _check_unsaved(self) -> None:
        """Labels that were not saved must be older than the save, and have its digests."""
        names, digests = sorted(self._unsaved), self._source.label_digests
        if (since := self._source.version) is None or since > self._live.version:
            raise _unsaved(names[0], "the save is another pool's or an older release's")
        try:
            labels = map(self._live.arrays.__getitem__, names)
            _label_digests.check_only_appended_to(self._pool, labels, since)
        except Conflict as error:
            raise _unsaved(error.name or names[0], "it has been changed since") from None
        if self._source.is_in_pool:
            return
        # An older copy of the pool has given the backup's version to other commits.
        for name in names:
            if not (name in digests and digests[name].matches(self._pool, name)):
                raise _unsaved(name, "the backup has no checksum that matches it")

    def _check_staying(self, name: str, label: str, *, may_go_back: bool) -> None:
        old, new = self._now.find(label, name), self._after.find(label, name)
        if old is None or new is None or new not in self._restored:
            return
        saved, arrays = self._restored[new], self._live.arrays
        # One that is restored in a nearer group hides one that was inherited.
        is_used = old == new or {*arrays[old].shape} <= {*arrays[name].shape}
        # A restore is the remedy for labels that are lost.
        if not (is_used and self._differs(saved, old, if_lost=False)):
            return
        if may_go_back and self._is_older(name):
            return
        if not ((may_go_back or old != new) and self._had(name, label, new)):
            raise ValueError(
                f"{name!r} is newer, and restoring {new!r} would relabel it; "
                "move it or delete it first, or restore under a new name with `--to`"
            )

    def _is_older(self, name: str) -> bool:
        """Whether a live variable that the save lacks was there already, with these values."""
        since = self._source.version
        if name in self._source.arrays or since is None or since > self._live.version:
            return False
        try:
            _label_digests.check_only_appended_to(self._pool, [self._live.arrays[name]], since)
        except Conflict:
            return False
        return True

    def _check_restored(self, name: str, label: str) -> None:
        saved = self._restored[name]
        then, now = self._then.find(label, saved.name), self._after.find(label, name)
        if now is None or now in self._restored:
            return
        if then is None and self._may_have_had(saved.name, name, now):
            seen = (f"{home}/{label}" for home in ancestors_of(saved.name))
            if name != saved.name and next(filter(self._live.arrays.get, seen), None) != now:
                raise _unsaved(now, f"{saved.name!r} did not have it")
            self._unsaved.add(now)
        if then is None or then == saved.name:
            return
        if (differs := self._differs(self._source.arrays[then], now, if_lost=None)) is None:
            self._check_is_unchanged(self._source.arrays[then], now)
        elif differs:
            raise ValueError(
                f"{now!r} has other labels than {saved.name!r} had; restore the whole "
                "dataset, or restore under a name outside it with `--to`"
            )

    def _check_is_unchanged(self, saved: SavedArray, name: str) -> None:
        """Labels that cannot be read now may read again, when their nodes or files return."""
        live, since = self._live.arrays[name], self._source.version
        with contextlib.suppress(Conflict):
            if saved.id == live.id and since is not None:
                return _label_digests.check_only_appended_to(self._pool, [live], since)
        raise ValueError(
            f"the coordinate {name!r} cannot be read, and has been changed since it was saved; "
            "restore the whole dataset, or restore under a name outside it with `--to`"
        )

    def _may_have_had(self, old_name: str, name: str, coordinate: str) -> bool:
        """Whether a variable could have had such a coordinate, though its save has none.

        It would have been in the coordinate's group, or in the one as far above the variable.
        """
        home = parent_of(coordinate)
        pairs = zip_longest(ancestors_of(old_name), ancestors_of(name))
        homes = [old for old, new in pairs if old and home in (old, new)]
        # A snapshot passes over what its maker may not read, and does not say so.
        is_seen = self._source.maker in (None, self._live.arrays[coordinate].owner)
        omitted = self._source.omitted if is_seen else None
        return any(
            each is None or each.uncertain for each in map(self._source.groups.get, homes)
        ) or any(omitted is None or f"{each}/{leaf_of(coordinate)}" in omitted for each in homes)

    def _had(self, name: str, label: str, coordinate: str) -> bool:
        """Whether a live variable was saved with a coordinate that gets its old name back.

        A restore gives new ids, and an older backup has none, so the same contents count too.
        """
        saved, info = self._source.arrays.get(name), self._live.arrays[name]
        if saved is None or self._restored[coordinate].name != coordinate:
            return False
        if self._then.find(label, name) != coordinate:
            return False
        try:
            return saved.id == info.id or (
                saved.shape == info.shape and not self._has_other_values(saved, info)
            )
        except (NotFound, PermissionDenied, RangeLost):
            return False

    def _differs(self, saved: SavedArray, name: str, *, if_lost: bool | None) -> bool | None:
        """Labels that the caller may not read count as other ones."""
        if (key := (saved.name, name)) not in self._compared:
            try:
                self._compared[key] = self._has_other_values(saved, self._live.arrays[name])
            except PermissionDenied:
                self._compared[key] = True
            except NotFound:
                self._compared[key] = False
            except RangeLost:
                self._compared[key] = None
        return if_lost if self._compared[key] is None else self._compared[key]

    def _has_other_values(self, saved: SavedArray, info: _native.ArrayInfo) -> bool:
        """The rows that both have count, since a truncation can make their lengths agree."""
        if len(saved.shape) != len(info.shape) or self._has_other_width(saved, info):
            return True
        if saved.dims != info.dims and sorted(saved.dims or ()) == sorted(info.dims or ()):
            return bool(saved.dims)  # They were transposed.
        if (shape := _shared_rows(saved.shape, info.shape)) is None:
            return False
        old, new = decoded(saved.attrs), decoded(self._live.attrs(info.name))
        return (
            saved.dtype != info.dtype
            or bool(_cf.difference(old, new, _DEFAULTED) or _cf.conflict(old, new))
            or self._source.has_other_bytes(saved, Array(self._pool, info), shape)
        )

    def _has_other_width(self, saved: SavedArray, info: _native.ArrayInfo) -> bool:
        """Whether they spell strings out along an axis that no variable has, and that differs."""
        if info.dtype != "|S1" or saved.shape[-1:] == info.shape[-1:]:
            return False
        others = (it for it in self._live.arrays.values() if it.dtype != "|S1")
        near = (it for it in others if it.name.startswith(f"{parent_of(info.name)}/"))
        return not any({*(info.dims or ())[-1:]} & {*(it.dims or ())} for it in near)


def outside(saved: Mapping[str, Saved], live: Live) -> list[_native.ArrayInfo]:
    """The live arrays that label some of `saved`, and are not among them."""
    arrays = {at: it for at, it in saved.items() if isinstance(it, SavedArray)}
    others = live.arrays.keys() - saved.keys()
    tree = _Tree({**live.arrays, **arrays}, live.groups)
    labels = _Labels(tree, partial(_texts_of, saved, live, cache(live.attrs)))
    found = {
        tree.find(label, name)
        for name in {
            *_seeing(arrays, others),
            *(at for at, it in arrays.items() if _names_a_path(it.attrs)),
        }
        for label in (*labels.of(name), *_cf.named(decoded(arrays[name].attrs)))
    }
    return [live.arrays[name] for name in sorted(others) if name in found]


def _texts_of(
    saved: Mapping[str, Saved], live: Live, live_attrs: Callable[[str], str], name: str
) -> list[str]:
    """A saved array's attributes replace the live ones, and a saved group's add to them."""
    texts = [saved[name].attrs] if name in saved else []
    if name in live.nodes and not isinstance(saved.get(name), SavedArray):
        texts.append(live_attrs(name))
    return texts


def _with_all_named(
    coordinates: Iterable[str], tree: _Tree, name: str, attrs_of: Callable[[str], str]
) -> list[str]:
    """An array's coordinates, with its grid mapping, their bounds, and the like."""
    labels = [*dict.fromkeys([*coordinates, *_cf.named(decoded(attrs_of(name)))])]
    for label in labels:  # It grows.
        if found := tree.find(label, name):
            labels += sorted({*_cf.named(decoded(attrs_of(found)))} - {*labels})
    return [label for label in labels if tree.find(label, name) != name]


def _names_a_path(attrs: str) -> bool:
    return "/" in attrs and any("/" in label for label in _cf.named(decoded(attrs)))


def _unsaved(coordinate: str, problem: str) -> ValueError:
    return ValueError(
        f"the coordinate {coordinate!r} was not saved, and {problem}, so the restored values might "
        "get wrong labels; restore under a name outside the dataset with `--to`, and move "
        "that into place if the labels are right"
    )


def _seeing(names: Iterable[str], others: Iterable[str]) -> list[str]:
    """Those of `names` that have one of `others` in their group, or in an outer one."""
    homes = {*map(parent_of, others)}
    return [name for name in names if not homes.isdisjoint(ancestors_of(name))]


def _shared_rows(one: Sequence[int], other: Sequence[int]) -> tuple[int, ...] | None:
    """The shape to which a truncation would bring both, if there is one."""
    if len(one) != len(other) or [*one[1:]] != [*other[1:]]:
        return None
    return (*map(min, one[:1], other[:1]), *one[1:])
