"""Whose arrays under a name are the dataset, given that anyone can make an array under any name.

An owner *trusts* the operators, whoever may write one of their arrays there, and the colleagues
whose dataset they have added to, or who have added to theirs. Their own arrays record those under
"joins". Trust passes on, but not from a user who is known to be in a group only by the pool's
record or the system's database. Such a user's arrays are taken one by one.
Only what is trusted already is asked, so nothing that a stranger says or sets can let them in.

A user with arrays under the name takes those that they trust; the others are *strangers*. Any other
user cannot tell which is the stranger, and so needs all the owners to trust each other.
"""

from __future__ import annotations

import contextlib
import json
import os
import pwd
import warnings
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import accumulate, product
from types import SimpleNamespace
from typing import Any

from saltpan import _native
from saltpan._client import Client
from saltpan.array import LAYOUT_KEY, Array
from saltpan.errors import NotFound, PermissionDenied

READ, WRITE = 0o4, 0o2

Infos = Sequence[_native.ArrayInfo]


def operators(pool: Client) -> set[int]:
    """Root, and the user who runs the node."""
    with contextlib.suppress(OSError):  # The node has stopped, which the next call will report.
        return {0, os.stat(pool._connection().socket).st_uid}
    return {0}


def is_operator(pool: Client) -> bool:
    """Whether the caller is one."""
    return os.geteuid() in operators(pool)


def lets(array: _native.ArrayInfo, other: _native.ArrayInfo, bit: int) -> bool:
    """Whether the owner of `other` has a permission on `array`, as far as their groups show."""
    granted = array.mode >> 3 if array.group == other.group else array.mode
    return other.owner in (0, array.owner) or bool(granted & bit)


def may_write(pool: Client, other: _native.ArrayInfo, dataset: Infos) -> bool:
    """Whether the owner of `other` is the caller, an operator, or a writer of the dataset."""
    is_known = other.owner in {os.geteuid(), *operators(pool)}
    return is_known or any(lets(each, other, WRITE) for each in dataset)


def is_shared(array: _native.ArrayInfo) -> bool:
    """Whether a group of the caller's may write it."""
    return bool(array.mode >> 3 & WRITE) and array.group in {os.getegid(), *os.getgroups()}


def strangers(pool: Client, infos: Infos) -> list[_native.ArrayInfo]:
    """The arrays that the caller does not trust. None, unless the caller has one among them."""
    owners = {it.owner for it in infos}
    if len(owners) == 1 or os.geteuid() not in owners:
        return []
    return _doubted_by(pool, os.geteuid(), infos)


def is_stranger_to(pool: Any, owner: int, array: _native.ArrayInfo, group: str = "") -> bool:
    """Whether a user who has arrays in or under its group, or an outer one, distrusts `array`."""
    if array.owner == owner:
        return False
    infos = pool._arrays(group or array.name.rpartition("/")[0], with_attrs=False)
    return any(it.id == array.id for it in _doubted_by(pool, owner, infos))


def without_strangers(pool: Client, infos: Infos) -> list[_native.ArrayInfo]:
    """The others."""
    left_out = {it.id for it in strangers(pool, infos)}
    return [it for it in infos if it.id not in left_out]


def members(pool: Any, name: str) -> list[_native.ArrayInfo]:
    """The arrays under a name but for strangers', whose attributes could hold a listing up."""
    return without_strangers(pool, pool._arrays(name, with_attrs=False))


def only(owners: Container[int] | None, infos: Infos) -> list[_native.ArrayInfo]:
    """Those of these owners, if any are named."""
    return [it for it in infos if owners is None or it.owner in owners]


def warn_of(left_out: Infos) -> None:
    """Say that these arrays of strangers are not taken."""
    if left_out:
        warnings.warn(
            f"this name mixes the arrays of several users; {left_out[0].name!r} of uid "
            f"{left_out[0].owner}, who may not write yours, is left out ({len(left_out)} in all)",
            stacklevel=4,
        )


def of_dataset(arrays: Sequence[Array], whole: Infos = ()) -> list[Array]:
    """Those of the arrays that make up a dataset, or a group of the dataset `whole`.

    Raises `PermissionDenied` if that cannot be told.
    """
    if not arrays:
        return []
    pool, infos = arrays[0].pool, [each._describe() for each in arrays]
    owners = {it.owner for it in infos}
    if any(it.owner == os.geteuid() for it in (*infos, *whole)):
        left_out = {it.id for it in strangers(pool, [*infos, *whole])}
        warn_of([it for it in infos if it.id in left_out])
        return [each for each in arrays if each._id not in left_out]
    if doubt := _doubt(pool, infos, owners):
        raise PermissionDenied(
            f"{doubt}; ask an operator to move what does not belong, or say whose arrays to open "
            "with `owners=[UID]`"
        )
    return [*arrays]


def to_restore(pool: Client, infos: Infos) -> list[_native.ArrayInfo]:
    """An ordinary user owns the copies that they restore, and would then trust strangers' too."""
    if is_operator(pool):
        return [*infos]
    if any(it.owner == os.geteuid() for it in infos):
        warn_of(strangers(pool, infos))
        return without_strangers(pool, infos)
    groups: dict[str, list[_native.ArrayInfo]] = {it.name.rpartition("/")[0]: [] for it in infos}
    for each in infos:
        for above in groups.keys() & accumulate(each.name.split("/")[:-1], "{}/{}".format):
            groups[above].append(each)
    for arrays in groups.values():
        if doubt := _doubt(pool, arrays, {it.owner for it in arrays}):
            raise PermissionDenied(f"{doubt}; restore each array by its name, or ask an operator")
    return [*infos]


@dataclass
class Party:
    """Restored arrays whose owners trust the same users, and the live ones that they go with."""

    restored: list[str]
    live: list[_native.ArrayInfo]
    wary: Container[int] = ()
    """The owners of those live ones who do not trust the restored ones."""


def parties(pool: Client, listed: Infos, restored: Mapping[str, Any]) -> list[Party]:
    """Sort a dataset's live arrays by the trust of those who will own the restored ones.

    These are given by their future names, as their snapshot or backup describes them. An operator
    gives each back to its owner, and so acts for several users who may be strangers to each other.
    Each has `saved`: by name, all the arrays of that snapshot or backup.
    """
    caller, is_acting = os.geteuid(), is_operator(pool)
    if len({it.owner for it in (*listed, *restored.values())}) == 1:
        return [Party([*restored], [*listed])]
    if not is_acting and any(it.owner == caller for it in listed):
        return [Party([*restored], without_strangers(pool, listed))]
    # What an operator has given away since, or an owner has shared, goes with those users' arrays.
    givers, lasts = operators(pool), _last_accesses(pool, listed, restored)
    present = {(it.name, it.owner): it for it in listed}
    olds: dict[str, Any] = {}
    for number, (name, info) in enumerate(restored.items()):
        # A backup's arrays only have numbers, which must not be taken for the ids of live ones.
        id = info.id if hasattr(info, "at") else 2**63 + number
        owner, group, mode = lasts.get(name) or (info.owner, info.group, info.mode)
        is_gift = info.owner in givers and owner != info.owner
        if not is_gift and owner != info.owner:
            owner, group, mode = info.owner, info.group, info.mode
        if now := present.get((name, owner)):  # A copy gets the permissions of what it replaces.
            group, mode = now.group, now.mode
        changes = {"id": id, "owner": owner, "group": group, "mode": mode}
        olds[name] = SimpleNamespace(**vars(info) | changes)

    @cache
    def doubted(owner: int) -> frozenset[int]:
        return frozenset(it.id for it in _doubted_by(pool, owner, [*olds.values(), *listed]))

    if not is_acting:
        owners = {it.owner for it in olds.values()}
        left_out = doubted(caller if caller in owners else min(owners))
        return [Party([*restored], [it for it in listed if it.id not in left_out])]
    by_doubts: dict[frozenset[int], list[str]] = {}
    for name, old in olds.items():
        by_doubts.setdefault(doubted(old.owner), []).append(name)
    found = []
    for left_out, names in by_doubts.items():
        live, ids = [it for it in listed if it.id not in left_out], {olds[at].id for at in names}
        wary = {owner for owner in {it.owner for it in live} if doubted(owner) & ids}
        if not live:  # They follow the dataset that they were given to or added to, with no say.
            hosts = _hosts(listed, olds, olds[names[0]])
            wary = {uid for uid in hosts if not doubted(uid) & ids}
            wary |= {last[0] for name in names if (last := lasts.get(name))}
            live = only(wary, listed)
        # Anyone can trust a user, which must not show them that user's private attributes.
        live = [it for it in live if it.owner not in wary or lets(it, olds[names[0]], READ)]
        found.append(Party(names, live, wary))
    return found


def _last_accesses(
    pool: Client, listed: Infos, restored: Mapping[str, Any]
) -> dict[str, tuple[int, int, int] | None]:
    """The owner, group and mode that their originals have now, or had when they were deleted.

    A backup has no ids, and anyone can take a name. But only an operator can put a user's array
    into root's group, so one that is there under the name of an operator's was given away.
    """
    first = next(iter(restored.values()))
    if hasattr(first, "at"):
        ids = [it.id for it in restored.values()]
        return dict(zip(restored, pool._connection().accesses(ids), strict=True))
    givers = operators(pool)
    same = [it for it in listed if it.name in first.saved and first.saved[it.name].owner in givers]
    known = {
        it.name: (it.owner, it.group, it.mode)
        for it in same
        if it.owner in givers or (it.group == 0 and 0 not in _listed_groups(it.owner))
    }
    # One that has been deleted went with the others, if they all went to one user.
    is_one = len({owner for owner, _, _ in known.values()} - givers) == 1
    rest = next(iter(known.values())) if is_one and not only(givers, listed) else None
    gifts = {name: known.get(name, rest) for name in restored}
    return {name: it for name, it in gifts.items() if it and it[0] not in givers}


def _hosts(listed: Infos, restored: Container[str], guest: Any) -> set[int]:
    """The user to whose dataset a restored array had been added, if any.

    Its snapshot or backup has an array of theirs that stays, and shows that they alone began the
    dataset. A stranger can claim to have done so, but cannot take away the owner's claim.
    """
    saved = guest.saved
    staying = (it for it in listed if it.name in saved and it.name not in restored)
    hosts = {it.owner for it in staying if saved[it.name].owner == it.owner}
    if not hosts or (place := _place(guest)) is None:
        return set()
    founders = {it.owner for it in saved.values() if _place(it) == (place[0], 0)}
    return hosts & founders if len(founders) == 1 else set()


def _place(array: _native.ArrayInfo) -> tuple[str, int] | None:
    """The dataset that it was written to, and its position there."""
    with contextlib.suppress(Exception):  # Any program can write these attributes.
        layout = json.loads(array.attrs)[LAYOUT_KEY]
        return layout["home"], layout["position"]
    return None


def memberships(pool: Client, infos: Infos) -> dict[str, list[int]]:
    """By name, the groups that share a dataset there, and that an array's owner counts as in.

    A backup keeps these. When it is restored the owner may have left, or the pool be another.
    """
    trees: dict[str, list[_native.ArrayInfo]] = {}
    for each in infos:
        trees.setdefault(each.name.partition("/")[0], []).append(each)
    found: dict[str, list[int]] = {}
    for tree in trees.values():
        if len({it.owner for it in tree}) > 1:
            known = _member_of(pool, {it.group for it in tree if it.mode >> 3 & WRITE}, tree)
            found |= {it.name: sorted(known[it.id]) for it in tree if it.id in known}
    return found


def colleagues(pool: Client, dataset: Infos, *, is_replaced: bool) -> list[int]:
    """The other owners who share a dataset with the caller through a group.

    An operator needs no group, and gives what they add to the owner if there is only one. A
    newcomer cannot tell colleagues from strangers, and so joins only those who trust each other.
    Trust would pass on from whoever is joined, so only what the arrays show counts.
    """
    owners = {it.owner for it in dataset}
    is_newcomer = os.geteuid() not in owners
    if len(owners) > 1 and not is_newcomer:
        owners &= _shown_trusted_by(pool, os.geteuid(), dataset)
    known = only(owners, dataset)
    if not is_operator(pool) or is_replaced or len(owners) == 1:
        owners = {it.owner for it in known if is_shared(it)}
    if (
        is_newcomer
        and len(owners) > 1
        and any(owners - _shown_trusted_by(pool, it, known) for it in owners)
    ):
        return []
    return sorted(owners - {os.geteuid()})


def join(pool: Client, dataset: Infos, owners: Container[int]) -> None:
    """Note in these colleagues' shared arrays that the caller adds to their dataset.

    Only a user who may write an array can do that, and the note outlasts that right. Making an
    array leaves it too, in crates/saltpan-client/src/colleagues.rs.
    """

    def note(attrs: dict[str, Any]) -> None:
        layout = attrs.setdefault(LAYOUT_KEY, {"format": 1, "group": "", "groups": {}})
        layout["joins"] = sorted({*layout.get("joins", ()), os.geteuid()})

    for each in () if is_operator(pool) else dataset:
        if each.owner in owners and is_shared(each) and os.geteuid() not in _joined(pool, each):
            with contextlib.suppress(NotFound):
                Array(pool, each)._edit_attrs(note)


def replaceable(pool: Any, name: str, root: str) -> list[_native.ArrayInfo]:
    """The arrays that a new dataset or group `name` replaces. Only operators delete strangers'."""
    whole = pool._arrays(root, with_attrs=False)
    kept = whole if is_operator(pool) else without_strangers(pool, whole)
    return [it for it in kept if f"{it.name}/".startswith(f"{name}/")]


def check_free_of_strangers(pool: Client, dataset: Infos, names: Container[str]) -> None:
    """Raises if a stranger has one of the names that new variables need."""
    for each in strangers(pool, dataset):
        if each.name in names:
            raise PermissionDenied(
                f"{each.name!r} belongs to uid {each.owner}, who may not write your arrays; "
                "use another name, or ask an operator to delete it"
            )


def check_may_add(pool: Client, group: Infos) -> None:
    """Raises if the caller's new variables would be a stranger's among these."""
    if not group or is_operator(pool):
        return
    if not any(it.owner == os.geteuid() or is_shared(it) or it.mode & WRITE for it in group):
        raise PermissionDenied(
            f"{group[0].name!r} belongs to uid {group[0].owner}, and you may not write it; "
            "add variables under a name of your own, or ask them for `saltpan chmod`"
        )


def check_recipient(pool: Client, array: _native.ArrayInfo) -> None:
    """Raises if values that the umask keeps private would go to a user who is no colleague.

    This is for writes that would also succeed under a free name, which anyone can take first.
    """
    is_private = not _native.default_mode() & READ
    if is_private and array.owner not in {os.geteuid(), *operators(pool)} and not is_shared(array):
        raise PermissionDenied(
            f"{array.name!r} belongs to uid {array.owner}, and your umask keeps what you write "
            "from others; use another name, or `umask 022` if it is meant for them"
        )


def check_heir(pool: Client, dataset: Infos) -> None:
    """The same for an operator's new arrays, which go to the dataset's owner if it has but one."""
    if len({it.owner for it in dataset}) == 1 and is_operator(pool):
        check_recipient(pool, dataset[0])


def _doubt(pool: Client, infos: Infos, owners: set[int]) -> str | None:
    """Why these owners' arrays are not one dataset, unless they all trust each other."""
    for owner in owners if len(owners) > 1 else ():
        if doubted := _doubted_by(pool, owner, infos):
            one = next(it for it in infos if it.owner == owner)
            other = min(doubted, key=lambda it: it.owner)
            return (
                f"uid {other.owner}, who has {other.name!r}, may not write {one.name!r} of uid "
                f"{owner}, so they are not one dataset"
            )
    return None


def _doubted_by(pool: Client, owner: int, infos: Infos) -> list[_native.ArrayInfo]:
    """Members of a group whom the arrays do not show have not said that they add to the dataset.

    So an open array of theirs lets nobody in, and a private one does not close the dataset.
    """
    trusted = _shown_trusted_by(pool, owner, infos)
    shared = {it.group for it in infos if it.owner in trusted and it.mode >> 3 & WRITE}
    others = [it for it in infos if it.owner not in trusted]
    groups = {os.getegid(), *os.getgroups()}
    readable = [it for it in others if it.mode >> (3 if it.group in groups else 0) & READ]
    taken = _member_of(pool, shared, readable)
    return [it for it in others if it.id not in taken]


def _member_of(pool: Client, groups: set[int], infos: Infos) -> dict[int, set[int]]:
    """By id, the arrays whose owners count as members of some of `groups`, and of which.

    An array of a snapshot has the version `at`, and one of a backup may have `member_of`.
    """
    if not groups:
        return {}
    listed = {uid: _listed_groups(uid) for uid in {it.owner for it in infos}}
    found = {it.id: groups & {*listed[it.owner], *getattr(it, "member_of", ())} for it in infos}
    by_version: dict[int | None, list[_native.ArrayInfo]] = {}
    for each in infos:
        by_version.setdefault(getattr(each, "at", None), []).append(each)
    for group, (at, arrays) in product(groups, by_version.items()):
        unknown = [(it.id, it.owner) for it in arrays if group not in found[it.id]]
        for id in pool._connection().of_members(group, unknown, at):
            found[id].add(group)
    return {id: known for id, known in found.items() if known}


def _shown_trusted_by(pool: Client, owner: int, infos: Infos) -> set[int]:
    """As far as the arrays show."""
    in_group: dict[int, set[int]] = {}
    by_owner: dict[int, list[_native.ArrayInfo]] = {}
    for each in infos:
        in_group.setdefault(each.group, set()).add(each.owner)
        by_owner.setdefault(each.owner, []).append(each)
    trusted, unasked = set[int](), {owner, *operators(pool)}
    while unasked:
        trusted.add(uid := unasked.pop())
        for each in by_owner.get(uid, ()):
            unasked |= _joined(pool, each)
            unasked |= in_group[each.group] if each.mode >> 3 & WRITE else set()
            unasked |= by_owner.keys() if each.mode & WRITE else set()
        unasked -= trusted
    return trusted


def _listed_groups(uid: int) -> set[int]:
    with contextlib.suppress(KeyError):
        user = pwd.getpwuid(uid)
        return set(os.getgrouplist(user.pw_name, user.pw_gid))
    return set()


def _joined(pool: Client, array: _native.ArrayInfo) -> set[int]:
    if not array.attrs:  # It was listed without them.
        with contextlib.suppress(NotFound):
            now = pool._connection().open(array.name)
            array = now if now.owner == array.owner else array
    with contextlib.suppress(Exception):  # Any program can write these attributes.
        return set(map(int, json.loads(array.attrs)[LAYOUT_KEY]["joins"]))
    return set()
