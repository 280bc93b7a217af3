"""What a name stands for: all that is under it, and the coordinates which that needs.

A variable's coordinates lie beside it or in a group above, so one variable, or one subgroup, is no
dataset without them.
"""

import contextlib
import posixpath
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from itertools import product
from typing import Literal

from saltpan import _access, _cf, _dataset, _encoding
from saltpan._dataset import Dataset, GroupMetadata, Variable, lineage
from saltpan._native import ArrayInfo, GroupInfo, Listing, may_bring_in
from saltpan._node import picklable
from saltpan.errors import NotFound, PermissionDenied
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot

_Nodes = tuple[Sequence[ArrayInfo], Sequence[GroupInfo]]
"""At least those that are under a name."""
_Find = Callable[[str], ArrayInfo | None]
_Needed = dict[str, tuple[ArrayInfo, list[_access.Info]]]
"""In the order of their names: arrays that were not asked for, each with those that refer to it."""


@contextlib.contextmanager
def chosen(
    pool: Pool,
    name: str,
    snapshot: str | None,
    variables: Collection[str] | None,
    *,
    is_passed_on: bool = False,
) -> Iterator[tuple[Snapshot, Dataset]]:
    """The dataset to export, at one version: the newest, or that of a named snapshot.

    If it `is_passed_on`, an array that was not asked for must be as open as one that names it.
    """
    fixed, outer = fix(pool, name, snapshot)
    with fixed:
        dataset = _dataset.read(fixed, name)
        fixed._warn_of_purged(name)
        dataset = _with_outer(dataset, fixed, name, outer)
        if variables is not None:
            dataset, outer = _only(dataset, fixed, variables)
        if is_passed_on:
            _check_brought_in(outer, fixed._ancestors | fixed.groups)
        yield fixed, dataset


def _check_brought_in(needed: _Needed, groups: Mapping[str, GroupInfo]) -> None:
    """Each must be open to all who may use what names it, or write a group between the two.

    They can have it name any array, or put any under that name.
    """

    def may_name(by: _access.Info, named: ArrayInfo) -> bool:
        one, other = ({*lineage(each.name)[:-1]} for each in (by, named))
        between = (one ^ other) | {max(one & other, key=len, default="")}
        return may_bring_in(by, [groups[at] for at in between if at in groups], named)

    left = dict(needed)
    while left:
        # Arrays that name each other cannot vouch for each other.
        pairs = [(by, it) for it, users in left.values() for by in users if by.name not in left]
        allowed = {it.name for by, it in pairs if may_name(by, it)}
        if not allowed:
            by, closed = next(((by.name, it.name) for by, it in pairs), (min(left),) * 2)
            raise PermissionDenied(
                f"{by!r} refers to {closed!r}, which is closed to some who may use {by!r}, or who "
                "may write the groups of either; to export both, export a group above them, and "
                "name them in `--variables`"
            )
        left = {at: it for at, it in left.items() if at not in allowed}


def fix(pool: Pool, name: str, snapshot: str | None = None) -> tuple[Snapshot, _Needed]:
    """A version of all that is under a name, and the coordinates outside it."""
    fixed, listed = (
        _fix_newest(pool, name) if snapshot is None else (pool.open_snapshot(snapshot), [])
    )
    pinned = [each._describe() for each in fixed.values()]
    others = [each for each in listed if each.name not in fixed]
    return fixed, _outer(name, pinned, [*fixed.groups.values()], others)


def _only(dataset: Dataset, fixed: Snapshot, paths: Collection[str]) -> tuple[Dataset, _Needed]:
    """These variables, their coordinates, and the groups that hold them; and those coordinates."""
    names = {each.path: each.data.name for each in dataset.variables}
    for path in sorted({*paths} - names.keys()):
        raise NotFound(f"there is no variable {path!r}; there are {', '.join(names):.500}")
    infos = {at: fixed[at]._describe() for at in names.values()}
    nodes, asked = ([*infos.values()], [*fixed.groups.values()]), {names[path] for path in paths}
    needed: _Needed = {}
    for at in sorted(asked):
        found = _needed(at, lineage(at)[0], lambda _: nodes, infos.get, fixed.groups.get)
        for other in found.keys() - asked:
            needed.setdefault(other, (infos[other], []))[1].extend(found[other][1])
    kept = {*asked, *needed}
    variables = [each for each in dataset.variables if each.data.name in kept]
    homes = {"", *(at for each in variables for at in lineage(each.group))}
    groups = {at: it for at, it in dataset.groups.items() if at in homes}
    return Dataset(variables, groups), dict(sorted(needed.items()))


def _fix_newest(pool: Pool, name: str) -> tuple[Snapshot, list[ArrayInfo]]:
    """Also gives the arrays of the groups above, which need be readable only if they are used."""
    listed: list[ArrayInfo] = []

    def choose(listing: Listing, *, of_any_length: bool) -> list[ArrayInfo]:
        listed[:] = listing.arrays
        alike = [*map(_without_lengths, listed)] if of_any_length else listed
        outer = {*_outer(name, alike, listing.groups)}
        return [each for each in listed if each.name in outer or _is_under(each, name)]

    def pin(top: str, reach: Literal["under", "around"]) -> Snapshot:
        # Lengths are exact only once they are pinned. Those of a closed array cannot be.
        try:
            return pool._pin(top, partial(choose, of_any_length=True), reach)
        except PermissionDenied:
            return pool._pin(top, partial(choose, of_any_length=False), reach)

    fixed = pin(name, "around")
    root, attrs = _root(name, fixed.groups), (each.attrs for each in fixed.values())
    if root != name and any("/" in word for it in attrs for word in _cf.named(it)):
        return pin(root, "under"), listed  # A path may lead anywhere in the dataset.
    return fixed, listed


def _without_lengths(info: ArrayInfo) -> ArrayInfo:
    copy = picklable(info)
    copy.shape = [0] * len(info.shape)
    return copy


def _root(name: str, groups: Mapping[str, GroupInfo]) -> str:
    while (above := groups.get(name.rpartition("/")[0])) and not _is_folder(above):
        name = above.name
    return name


def _outer(
    name: str,
    arrays: Sequence[ArrayInfo],
    groups: Sequence[GroupInfo],
    others: Sequence[ArrayInfo] = (),
) -> _Needed:
    """Those of `arrays` that `name` needs. The attributes of `others` may name its coordinates."""
    infos, homes = {each.name: each for each in arrays}, {each.name: each for each in groups}
    nodes = ([*arrays, *others], groups)
    return _needed(name, _root(name, homes), lambda _: nodes, infos.get, homes.get)


def _is_folder(group: GroupInfo) -> bool:
    return bool(group.mode & _access.STICKY) or group.unsettled


def _is_under(info: ArrayInfo, name: str) -> bool:
    return f"{info.name}/".startswith(f"{name}/".lstrip("/"))


def _needed(
    name: str,
    root: str,
    listed: Callable[[str], _Nodes],
    find: _Find,
    find_group: Callable[[str], GroupInfo | None],
) -> _Needed:
    """The arrays outside `name`, and inside `root`, to which those inside refer."""
    if root == name:
        return {}

    @cache
    def declared(at: str) -> set[str]:
        return {*GroupMetadata.of(group).dims} if (group := find_group(at)) else set()

    def is_hidden(other: ArrayInfo, user: ArrayInfo) -> bool:
        """Whether a group between them has a dimension of its own, under the name of one of its."""
        between = {*lineage(user.name)[:-1]} - {*lineage(other.name)}
        return any(dim in declared(at) for at in between for dim in other.dims or ())

    inside = {each.name: each for each in listed(name)[0] if _is_under(each, name)}
    found: _Needed = {}
    waiting, unlisted = [*inside.values()], dict[str, list[_access.Info]]()
    if name in inside:
        # xarray gives a variable every coordinate along its dimensions that is listed in its group.
        arrays, groups = listed(home := name.rpartition("/")[0])
        listers: list[_access.Info] = [it for it in arrays if it.name.rpartition("/")[0] == home]
        for lister in listers + [it for it in groups if it.name == home]:
            for word in _cf.named(_encoding.decode_attrs(lister.attrs), ["coordinates"]):
                unlisted.setdefault(word, []).append(lister)
    placing = _placing(listed(root)[0])
    while waiting:
        user = waiting.pop()
        keys = (*_cf.NAMING_LABELS, *_cf.HOLDING_POSITIONS)  # Those name dimensions, so indexes.
        named = _cf.named(_encoding.decode_attrs(user.attrs), keys)
        places = product(lineage(user.name)[:-1], (*(user.dims or ()), *named))
        named += [word for place in places for word in placing.get(place, ())]
        own: list[tuple[str, list[_access.Info]]]
        own = [(word, [user]) for word in (*(user.dims or ()), *named)]
        for word, users in (*own, *sorted(unlisted.items() if user.name == name else ())):
            other = _nearest(word, user, root, lambda at: inside.get(at) or find(at))
            if other is None or other.name in inside or other.name == user.name:
                continue
            if word in named or (_labels(other, user) and not is_hidden(other, user)):
                if other.name not in found:
                    waiting.append(other)
                found.setdefault(other.name, (other, []))[1].extend(users)
    return dict(sorted(found.items()))


def _placing(arrays: Sequence[ArrayInfo]) -> dict[tuple[str, str], list[str]]:
    """By group and dimension, the counts, indexes and ids that give its elements their stations.

    No attribute of a ragged array names them.
    """
    found: dict[tuple[str, str], list[str]] = {}
    for each in (it for it in arrays if "_dimension" in it.attrs or "cf_role" in it.attrs):
        home, _, name = each.name.rpartition("/")
        with contextlib.suppress(*_encoding.MALFORMED):  # It may be no part of the export.
            attrs = _encoding.decode_attrs(each.attrs)
            dims = _cf.named(attrs, ["sample_dimension"])
            if "instance_dimension" in attrs or str(attrs.get("cf_role")).endswith("_id"):
                dims += (each.dims or [])[:1]
            for dim in dims:
                found.setdefault((home, dim), []).append(name)
    return found


def _nearest(word: str, user: ArrayInfo, root: str, find: _Find) -> ArrayInfo | None:
    """As netCDF looks: in the variable's own group, and then outwards.

    A word may be a path, like `../lat`. One like `/grid/lat` starts at the outermost group with it.
    """
    groups = lineage(user.name)[root.count("/") : -1]
    for group in groups if word.startswith("/") else reversed(groups):
        at = posixpath.normpath(f"{group}/{word}")
        with contextlib.suppress(ValueError):  # No array can have such a name.
            if at.startswith(f"{groups[0]}/") and (other := find(at)):
                return other
    return None


def _with_new_paths(variable: Variable, fixed: Snapshot, paths: Mapping[str, str]) -> Variable:
    """Its attributes name each array by the place that `paths` gives that in the export."""
    user = variable.data._describe()

    def find(at: str) -> ArrayInfo | None:
        return fixed[at]._describe() if at in paths else None

    def new_path(word: str) -> str:
        if "/" not in word or (other := _nearest(word, user, "", find)) is None:
            return word
        path = paths[other.name]
        if posixpath.normpath(posixpath.join(variable.group, word)).lstrip("/") == path:
            return word
        return f"/{path}" if variable.group else path

    return replace(variable, attrs=_cf.renamed(variable.attrs, new_path))


def _labels(other: ArrayInfo, user: ArrayInfo) -> bool:
    """Whether it lies along the user's dimensions. Letters lie along one more of their own."""
    sizes = [*zip(other.dims or (), other.shape, strict=False)]
    sizes = sizes[:-1] if other.item_bytes == 1 and "S" in other.dtype and sizes[1:] else sizes
    return bool(sizes) and {*sizes} <= {*zip(user.dims or (), user.shape, strict=False)}


def _with_outer(dataset: Dataset, fixed: Snapshot, name: str, outer: Collection[str]) -> Dataset:
    """The outer variables come to the root, where every group finds them."""
    added = [_dataset.from_nodes(at, [fixed[at]], []).variables[0] for at in outer]
    variables = [*dataset.variables, *added]
    if len(paths := {each.path for each in variables}) < len(variables) or (
        paths & dataset.groups.keys()
    ):
        raise ValueError(
            f"a coordinate that {name!r} inherits has the name of something else that it needs; "
            "export the group above it"
        )
    places = {each.data.name: each.path for each in variables}
    variables = [_with_new_paths(it, fixed, places) if outer else it for it in variables]
    above = [fixed.groups[at] for at in lineage(name)[:-1] if at in fixed.groups]
    own = dataset.groups[""]
    if name in fixed and above and not _is_folder(above[-1]):
        own = replace(GroupMetadata.of(above[-1]), dims={}, unlimited=[])
        own.attrs.pop("coordinates", None)
        named = {word for each in variables for word in _cf.named(each.attrs)}
        if loose := [it.path for it in added if it.path not in {*named, *(it.dims or ())}]:
            own.attrs["coordinates"] = " ".join(loose)  # Or xarray would take them for data.
    used = {dim for each in variables for dim in each.dims or ()} - own.dims.keys()
    inherited = [dim for it in above for dim in GroupMetadata.of(it).unlimited if dim in used]
    own = replace(own, unlimited=[*own.unlimited, *inherited])
    return Dataset(variables, dataset.groups | {"": own})
