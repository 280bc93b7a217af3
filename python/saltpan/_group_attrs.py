"""Which attributes a group has after a restore that leaves some of its variables in place.

Each variable carries a copy of them. The old ones come back if the whole group is restored, and the
present ones hold if only a part of it is.
"""

import contextlib
import os
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, replace
from functools import partial
from types import SimpleNamespace
from typing import Any

from saltpan import _dataset, _encoding, _owners
from saltpan._dataset import Group
from saltpan._encoding import MALFORMED
from saltpan._revision import Revision
from saltpan.array import LAYOUT_KEY, Array
from saltpan.errors import NotFound, PermissionDenied
from saltpan.pool import Pool

_ATTRS_BYTES = 1 << 20
"""`MAX_ATTRS_BYTES` in crates/saltpan-proto/src/array.rs."""

_Edits = dict[str, list[Callable[[dict[str, Any]], None]]]
"""What is to change in the attributes of the arrays that stay. A revision names each once."""


@dataclass
class Scope:
    """What a restore in place was asked for, and what its snapshot or backup was taken of."""

    prefix: str
    names: Mapping[str, Any]
    """All the arrays of the snapshot or the backup, as it describes them."""
    lacking: Collection[str]
    """Those that were purged from it, or left out of it."""
    depth: int | None = None
    """How many parts the name had that it was taken of. Older releases did not record that."""
    author: int | None = None
    """The user whose folder an operator restores. No other's arrays may be changed."""

    def __post_init__(self) -> None:
        parts = [name.split("/") for name in (*self.names, *self.lacking)]
        common = os.path.commonprefix(parts)[: self.depth]  # noqa: RUF071 (whole parts)
        self._common = "/".join(common)

    def is_whole(self, group: str) -> bool:
        """Whether the restore is known to be of all that a group had."""
        return _is_under(group, self.prefix) and _is_under(group, self._common)

    def is_part(self, group: str) -> bool:
        """Whether it is known to be of a name within the group."""
        if self.depth is None:
            return not _is_under(group, self.prefix)
        return not self.is_whole(group)


def settle(
    pool: Pool,
    revision: Revision,
    copies: Mapping[str, Array],
    sources: Mapping[str, Any],
    scope: Scope | None,
    since: int | None,
) -> list[str]:
    """Make the hidden copies, by their future names, agree with the variables that stay.

    `sources` describes what each is a copy of. Strangers to its owner have no say, and get none.
    Returns the groups that have such variables, and keep their present attributes.
    """
    carriers: dict[str, dict[str, Array]] = {}
    spoken_for: dict[str, dict[str, Group]] = {}
    for name, copy in copies.items():
        carriers.setdefault(name.rpartition("/")[0], {})[name] = copy
        for at, carried in _others(name, copy):
            spoken_for.setdefault(at, {})[name] = carried
    edits: _Edits = {}
    kept = _settle_bare(pool, revision, copies, sources, scope, since, edits) if spoken_for else []
    for name in sorted({*carriers, *(spoken_for if scope else ())} - {""}):
        under = _listed(pool, name) or []
        is_part = scope is not None and name in carriers and scope.is_part(name)
        is_replaced = [it.name in copies for it in under if it.name.rpartition("/")[0] == name]
        if not is_replaced or (all(is_replaced) and not is_part):
            continue
        speakers = carriers.get(name) or spoken_for[name]
        for party in _owners.parties(pool, under, {at: sources[at] for at in speakers}):
            listed = [it for it in party.live if it.name.rpartition("/")[0] == name]
            readable = {it.name: each for it in listed if _has_layout(each := Array(pool, it))}
            staying = [each for at, each in readable.items() if at not in copies]
            if (
                not (staying or (readable and is_part))
                or (group := _groups_of(name, readable).get("")) is None
            ):
                continue
            own = party.restored if name in carriers else ()
            restored = {at: copies[at] for at in own if _has_layout(copies[at])}
            old = _groups_of(name, restored).get("") if restored else None
            # A variable's copy of another group is current only if that group had no arrays.
            if scope and name not in carriers and not any(it.scratch for it in staying):
                is_bare = all(each.rpartition("/")[0] != name for each in scope.lacking)
                old = spoken_for[name][party.restored[-1]] if is_bare else None
            if not staying:  # Only the variable that is replaced has the present ones.
                if not old or not _leaves_some(pool, restored, sources):
                    continue
                with contextlib.suppress(*MALFORMED):
                    group = replace(group, dims=group.dims | old.dims)
            witness = next(iter(staying or readable.values()))
            revision.expect(witness._id, witness.name, entry=since)
            if scope and old and _may_edit(pool, staying, party, scope) and scope.is_whole(name):
                with contextlib.suppress(*MALFORMED):
                    group = _with_room_for(staying, old, group)
                for each in staying:
                    edits.setdefault(each.name, []).append(partial(_dataset.put_group, group=group))
                revision.expect_no_others(name, since)
            else:
                kept.append(name)
            for at, copy in restored.items():
                with _unless_malformed(at):
                    copy._edit_attrs(partial(_dataset.put_group, group=group))
    for name, changes in edits.items():
        info = pool._connection().open(name)
        with _unless_malformed(name):
            attrs = _encoding.decode_attrs(info.attrs)
            for change in changes:
                change(attrs)
            if len(text := _encoding.encode_attrs(attrs)) > _ATTRS_BYTES:
                raise ValueError("with their group's they would be over 1 MiB")
            if text != info.attrs:
                revision.set_attrs(info, text, since)
    return kept


def _settle_bare(
    pool: Pool,
    revision: Revision,
    copies: Mapping[str, Array],
    sources: Mapping[str, Any],
    scope: Scope | None,
    since: int | None,
    edits: _Edits,
) -> list[str]:
    """The same for groups that have no arrays, whose attributes all the other variables carry."""
    by_root: dict[str, dict[str, dict[str, Group]]] = {}
    for name, copy in copies.items():
        if root := _root_of(name, copy):
            by_root.setdefault(root, {})[name] = dict(_others(name, copy))
    parties = []
    for root, olds in by_root.items():
        under = pool._arrays(root, with_attrs=False) if any(olds.values()) else []
        if not all(it.name in copies for it in under):
            found = _owners.parties(pool, under, {at: sources[at] for at in olds})
            parties += [(root, party) for party in found]
    kept = []
    for root, party in parties:
        olds, listed = {at: by_root[root][at] for at in party.restored}, party.live
        held = {name.rpartition("/")[0] for name in (*olds, *(it.name for it in listed))}
        bare = {at: it for each in olds.values() for at, it in each.items() if at not in held}
        if not bare or all(it.name in copies for it in listed):
            continue
        live = {it.name: each for it in listed if _has_layout(each := Array(pool, it))}
        staying = [it for at, it in live.items() if at not in copies and _root_of(at, it) == root]
        carried = {each.name: dict(_others(each.name, each)) for each in staying}
        presents = _groups_of(root, live)
        for name, old in bare.items():
            path = name[len(root) + 1 :]
            bearers = [each for each in staying if name in carried[each.name]]
            if not bearers or path not in presents:
                continue
            revision.expect(bearers[0]._id, bearers[0].name, entry=since)
            if scope and _may_edit(pool, bearers, party, scope) and scope.is_whole(name):
                for each in bearers:
                    edits.setdefault(each.name, []).append(partial(_put_other, path, old))
                continue
            kept += [name] if _listed(pool, name) is not None else []
            for at in (at for at in olds if name in olds[at]):
                with _unless_malformed(at):
                    copies[at]._edit_attrs(partial(_put_other, path, presents[path]))
    return kept


def _leaves_some(pool: Pool, restored: Mapping[str, Array], sources: Mapping[str, Any]) -> bool:
    """Whether the dataset of these variables has arrays that are not restored."""
    name, copy = next(iter(restored.items()))
    root = _root_of(name, copy) or name.rpartition("/")[0]
    # A group that was written on its own names no outer one, but may lie in its owner's dataset.
    for it in pool._arrays(name.partition("/")[0], with_attrs=False):
        home = it.name.rpartition("/")[0]
        is_outer = root.startswith(f"{home}/") and it.name not in sources
        if is_outer and it.owner == sources[name].owner and _has_layout(Array(pool, it)):
            return True
    under = pool._arrays(root, with_attrs=False)
    parties = _owners.parties(pool, under, {at: sources[at] for at in restored})
    return any(it.name not in sources for party in parties for it in party.live)


def _listed(pool: Pool, group: str) -> _owners.Infos | None:
    """Its arrays, unless no array could have such a name. Attributes can name any group."""
    with contextlib.suppress(ValueError):
        return pool._arrays(group, with_attrs=False)
    return None


@contextlib.contextmanager
def _unless_malformed(name: str) -> Iterator[None]:
    """Attributes that can be read, but not written again, must not stop the restore of the rest."""
    try:
        yield
    except MALFORMED as error:
        warnings.warn(f"the attributes of {name!r} are left as they are: {error}", stacklevel=2)


def _put_other(path: str, group: Group, attrs: dict[str, Any]) -> None:
    attrs[LAYOUT_KEY]["groups"][path] = asdict(group)


def _is_under(name: str, prefix: str) -> bool:
    return f"{name}/".startswith(f"{prefix}/".lstrip("/"))


def _with_room_for(staying: Sequence[Array], old: Group, present: Group) -> Group:
    """The variables that stay keep their dimensions, and those that are coordinates remain so."""
    dims = {dim for each in staying for dim in each.dims or ()}
    names = {each.name.rpartition("/")[2] for each in staying}
    listed = str(old.attrs.get("coordinates", "")).split()
    added = sorted(names & {*str(present.attrs.get("coordinates", "")).split()} - {*listed})
    unlimited = [it for it in present.unlimited if it in dims and it not in old.unlimited]
    return replace(
        old,
        attrs=old.attrs | ({"coordinates": " ".join([*listed, *added])} if added else {}),
        dims=old.dims | {dim: n for dim, n in present.dims.items() if dim not in old.dims},
        unlimited=[*old.unlimited, *unlimited],
    )


def _groups_of(name: str, arrays: Mapping[str, Array]) -> dict[str, Group]:
    """By path, as a reader would find them if these arrays had these names."""
    facts = ("attrs", "dims", "shape", "dtype", "fill_value", "scratch")
    named: Any = [
        SimpleNamespace(name=at, owner=0, **{key: getattr(array, key) for key in facts})
        for at, array in arrays.items()
    ]
    with contextlib.suppress(*MALFORMED):
        return _dataset.from_arrays(name, named, {0}).groups
    return {}


def _root_of(name: str, array: Array) -> str:
    """The dataset that an array of this name is in, if it lies where its attributes say."""
    with contextlib.suppress(*MALFORMED):
        group, home = array.attrs[LAYOUT_KEY]["group"], name.rpartition("/")[0]
        if not group or home.endswith(f"/{group}"):
            return home.removesuffix(group).rstrip("/")
    return ""


def _others(name: str, array: Array) -> list[tuple[str, Group]]:
    """The groups other than its own whose attributes it carries, each with its full name."""
    with contextlib.suppress(*MALFORMED):
        layout = array.attrs[LAYOUT_KEY]
        paths = [path for path in layout["groups"] if path != layout["group"]]
        if paths and (root := _root_of(name, array)):
            return [(f"{root}/{at}".rstrip("/"), Group(**layout["groups"][at])) for at in paths]
    return []


def _has_layout(array: Array) -> bool:
    """Whether it carries the attributes of its group, and the caller can read them."""
    with contextlib.suppress(*MALFORMED, NotFound, PermissionDenied):
        layout = array.attrs[LAYOUT_KEY]
        return layout["group"] in layout["groups"]
    return False


def _may_edit(pool: Pool, arrays: Sequence[Array], party: _owners.Party, scope: Scope) -> bool:
    """Only a user who may change the attributes of all its variables may change a group's."""
    if _owners.is_operator(pool):
        names = {each.name for each in arrays}
        owners = {it.owner for it in party.live if it.name in names}
        return all(it not in party.wary and scope.author in (None, it) for it in owners)
    groups = {os.getegid(), *os.getgroups()}
    return all(
        it.owner == os.geteuid() or it.mode >> (3 if it.group in groups else 0) & _owners.WRITE
        for it in (each._describe() for each in arrays)
    )
