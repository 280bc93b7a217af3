"""A restore from any source: choose, check, build a hidden tree, and move it in with one commit."""

import pwd
import time
import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import get_args

from saltpan import _access, _native, _staging
from saltpan._access import STICKY
from saltpan._revision import Revision
from saltpan.errors import AlreadyExists, NoSpace, NotFound, PermissionDenied
from saltpan.housekeeping import _labels, _rights
from saltpan.housekeeping._copy_rights import CopyRights, Owner
from saltpan.housekeeping._group_records import Choice, Records, Rule
from saltpan.housekeeping._hidden_tree import HiddenTree
from saltpan.housekeeping._placement import Placement, too_many
from saltpan.housekeeping._records import (
    Access,
    Live,
    Saved,
    SavedArray,
    SavedGroup,
    Source,
    ancestors_of,
    groups_above,
    is_under,
    parent_of,
)
from saltpan.housekeeping._rights import User
from saltpan.pool import STAGING_PREFIX, Pool

_STACK_LEVEL = 4
"""Of the caller of `restore_snapshot` or `restore_backup`, from a step of `Restore.run`."""


@dataclass
class _Plan:
    """What a restore is to do to the pool as it was at one version."""

    live: Live
    placement: Placement
    records: Records
    accesses: dict[str, Access]
    private: list[str]
    """The copies that are closed because their sources have been deleted."""
    coordinates: list[_native.ArrayInfo]


class Restore:
    """One restore of `prefix`, under its own name or under `to`.

    With an `author`, an operator restores that user's folder, and does only what they could.
    """

    def __init__(
        self,
        pool: Pool,
        source: Source,
        prefix: str,
        to: str | None,
        *,
        overwrite: bool,
        attributes: Choice | None,
        owner: int | str | None,
        keep_modes: bool,
        author: User | None = None,
    ) -> None:
        if to is not None and not to.strip("/"):
            raise ValueError(f"{to!r} is no name to restore under; give one, or leave `--to` out")
        if attributes not in (None, *get_args(Choice)):
            raise ValueError(f'attributes is "saved" or "present", not {attributes!r}')
        self._pool, self._source, self._author = pool, source, author
        self._prefix, self._to, self._overwrite = prefix, to and to.strip("/"), overwrite
        self._caller = None if _access.is_operator(pool) else User.calling()
        if owner is not None and self._caller:
            raise PermissionDenied("only an operator may choose who owns what is restored")
        # A user's backup has only that user's arrays, and its ids prove nothing.
        chosen = _owner_named("saved" if author and owner is None else owner)
        self._copy_rights = CopyRights(chosen, keep_modes, is_beside=bool(to))
        self._rule = Rule(attributes, overwrite, author or self._caller)
        self._wanted: dict[str, Saved] = {}
        """By its new name, all that is restored, and the saved groups above it."""
        self._whole: dict[str, SavedGroup] = {}
        """The groups that are restored themselves."""
        self._above: dict[str, SavedGroup] = {}
        """What the source says of the groups above them, unless they get another name."""

    def run(
        self,
        quota_pauses_s: Sequence[float] = (),
        once_checked: Callable[[set[int]], None] = lambda _: None,
    ) -> list[str]:
        """Returns the new names of the arrays. After each pause, a refusal for quota is retried.

        `once_checked` gets the arrays' owners, when only the commit is left.
        """
        self._choose()
        first = self._plan()  # So that what is sure to fail does so before hours of copying.
        with _staging.stage(self._pool, "restore") as stage:
            hidden = HiddenTree(self._pool, stage)
            self._fill(hidden)
            plan = self._plan()
            free = self._outer_names() - first.live.groups.keys()
            _rights.check_still_free(self._pool, free, plan.live)
            self._finish(hidden, plan)
            self._revise(hidden.guard(stage.revision), hidden, plan)
            once_checked({plan.accesses[name].owner for name in self._array_names()})
            _commit(stage.revision, quota_pauses_s)
        self._warn(plan)
        return self._array_names()

    def _array_names(self) -> list[str]:
        return sorted(name for name, it in self._wanted.items() if isinstance(it, SavedArray))

    def _choose(self) -> None:
        source, prefix, to = self._source, self._prefix, self._to
        saved: dict[str, Saved] = {**source.groups, **source.arrays}
        nodes = {name: each for name, each in saved.items() if is_under(name, prefix)}
        if left_out := {*_rights.strangers(self._pool, source, nodes)}:
            first = nodes[min(left_out)]
            warnings.warn(
                f"this name mixes the arrays of several users; {first.name!r} of uid "
                f"{first.owner} is left out ({len(left_out)} in all)",
                stacklevel=_STACK_LEVEL,
            )
        for name, each in nodes.items():
            if left_out.isdisjoint([name, *ancestors_of(name)]):
                target = name if not to else to + name[len(prefix) :] if prefix else f"{to}/{name}"
                self._wanted[target] = each
        if not self._wanted:
            raise NotFound(f"nothing was saved under {prefix!r}")
        for name in (name for name in self._wanted if is_under(name, STAGING_PREFIX)):
            raise ValueError(f"{name!r} is a name for unfinished writes; restore under another")
        self._whole = {at: it for at, it in self._wanted.items() if isinstance(it, SavedGroup)}
        known = {} if to else source.ancestors | source.groups
        self._above = {name: known[name].bare() for name in self._outer_names() & known.keys()}
        if self._author is None and self._above.keys() == self._outer_names():
            # One that is missing is made again for its owner, and is not given its attributes.
            self._wanted |= self._above

    def _plan(self) -> _Plan:
        pool, wanted = self._pool, self._wanted
        live = Live(pool, (self._to or self._prefix).partition("/")[0])
        self._check_names(live)
        _rights.check_not_taken(pool, wanted | self._above, live, self._copy_rights.owner)
        if self._author:
            _rights.check_author(self._author, wanted, live, self._to)
        for name in self._homes_of_changes(live) if self._caller else ():
            _access.check_may_add(pool, live.groups[name])
        records = self._rule.settle(self._whole, live, wanted)
        accesses, private = self._copy_rights.settle(pool, self._source, wanted, live)
        coordinates = _labels.Relabelling(pool, self._source, live, wanted, accesses).check()

        def may_swap(name: str) -> bool:
            """Whether a hidden group can be made just like this one."""
            group, user = live.groups[name], self._rule.user
            is_ours = user is None or user.could_own(group)
            return is_ours and name in self._whole and not group.unsettled

        placement = Placement(wanted, live, may_swap)
        return _Plan(live, placement, records, accesses, private, coordinates)

    def _check_names(self, live: Live) -> None:
        advice = "or restore under a new name with `--to`"
        for name in sorted(self._wanted.keys() & live.nodes.keys()):
            is_group = isinstance(self._wanted[name], SavedGroup)
            if is_group != (name in live.groups):
                kind = "an array" if is_group else "a group"
                raise AlreadyExists(f"{name!r} is now {kind}; move it or delete it, {advice}")
            if not (is_group or self._overwrite):
                replacing = "replace it in one step (`--overwrite`, for a backup)"
                raise AlreadyExists(f"{name!r} exists; {replacing}, {advice}")
        for name in live.arrays.keys() & self._outer_names():
            raise AlreadyExists(f"{name!r} is an array; move it or delete it, {advice}")

    def _homes_of_changes(self, live: Live) -> list[str]:
        """The live groups that are to get new children."""
        new = (name for name in self._wanted if name not in live.groups)
        return sorted({home.name for name in new if (home := live.nearest_group(name))})

    def _outer_names(self) -> set[str]:
        """The groups above what is restored that are not built with it."""
        return groups_above(self._wanted) - self._wanted.keys()

    def _fill(self, hidden: HiddenTree) -> None:
        copies = hidden.build(self._wanted)
        arrays = {at: it for at, it in sorted(self._wanted.items()) if isinstance(it, SavedArray)}
        for name, saved in arrays.items():
            self._source.fill(saved, copies[name], name)

    def _finish(self, hidden: HiddenTree, plan: _Plan) -> None:
        swapped, merged = plan.placement.swapped, {*plan.placement.merged}
        accesses = {name: it for name, it in plan.accesses.items() if name not in merged}
        accesses |= {name: Access.of(plan.live.groups[name]) for name in swapped}
        hidden.finish({name: plan.records.texts[name] for name in swapped}, accesses)

    def _revise(self, revision: Revision, hidden: HiddenTree, plan: _Plan) -> None:
        live, merged = plan.live, {*plan.placement.merged}
        for each in plan.coordinates:
            # One that stays may be appended to.
            parts = ("bytes",) if each.name in self._wanted else ("overwrite", "truncation")
            revision.expect(each.id, each.name, **dict.fromkeys(("entry", *parts), live.version))
        # A variable that is added meanwhile could be relabelled. A folder is open to strangers.
        for name in sorted(self._homes(live) - {*plan.placement.swapped}):
            revision.expect_same_names(live.groups[name], live.version)
        for name in sorted(merged.intersection(plan.records.changed)):
            revision.expect(live.groups[name].id, name, entry=live.version)
            revision.set_attrs(name, plan.records.texts[name][0])
            revision.set_layout(name, plan.records.texts[name][1])
        plan.placement.add_to(revision, hidden.name_of)
        self._settle_outer_groups(revision, plan)

    def _settle_outer_groups(self, revision: Revision, plan: _Plan) -> None:
        """The moves make those that are missing, as `Pool.create` would."""
        groups = plan.live.groups
        owners = {plan.accesses[name][:2] for name in plan.placement.added}
        is_mixed = len({owner for owner, _ in owners}) > 1
        for name in sorted(self._outer_names()):
            if name in groups:
                revision.expect(groups[name].id, name)
                continue
            revision.expect_absent(name)
            if name == self._to and is_mixed:
                # It stands for the root, whose children were no dataset.
                revision.set_access(name, mode=STICKY | 0o111 | _native.default_mode())
            elif not (self._to or is_mixed or self._caller):
                # An operator's would keep the user from changing what is restored under it.
                owner, group = min(owners)
                revision.set_access(name, owner=owner, group=group)

    def _homes(self, live: Live) -> set[str]:
        """The live groups that get arrays, but for folders."""
        homes = {*map(parent_of, self._array_names())} & live.groups.keys()
        return {name for name in homes if not live.groups[name].mode & STICKY}

    def _warn(self, plan: _Plan) -> None:
        homes = self._homes(plan.live) if self._to is None else set()
        others = sorted(plan.live.arrays.keys() - self._wanted.keys())
        if newer := [name for name in others if not homes.isdisjoint(ancestors_of(name))]:
            advice = "they may no longer fit the restored coordinates"
            message = f"{', '.join(newer[:10])} stayed as they were; {advice}"
            warnings.warn(message, stacklevel=_STACK_LEVEL)
        replaced = plan.live.arrays.keys() & plan.accesses.keys() - {*plan.private}
        lost_bits = {at: plan.live.arrays[at].mode & ~plan.accesses[at].mode for at in replaced}
        if closed := sorted(name for name, bits in lost_bits.items() if bits & 0o044):
            warnings.warn(
                f"{closed[0]!r} now has mode {plan.accesses[closed[0]].mode:o} ({len(closed)} in "
                "all), since the restored values were closed to some of its readers; `saltpan "
                "chmod` opens them",
                stacklevel=_STACK_LEVEL,
            )
        if plan.private:
            warnings.warn(
                f"{min(plan.private)!r} is private ({len(plan.private)} in all), since the saved "
                "array was deleted or replaced, and may have been closed; `saltpan chmod` opens "
                "it, as does a restore with `--keep-modes`",
                stacklevel=_STACK_LEVEL,
            )
        if kept := plan.records.kept:
            message = f"{kept[0]!r} keeps its present attributes ({len(kept)} in all)"
            warnings.warn(f"{message}; the saved ones differ", stacklevel=_STACK_LEVEL)


def _owner_named(owner: int | str | None) -> Owner | None:
    if not isinstance(owner, str):
        return owner
    if owner == "saved":
        return "saved"
    try:
        return int(owner) if owner.isdecimal() else pwd.getpwnam(owner).pw_uid
    except KeyError:
        raise ValueError(f'the owner is "saved" or a user, and {owner!r} is neither') from None


def _commit(revision: Revision, quota_pauses_s: Sequence[float]) -> None:
    for pause_s in (*quota_pauses_s, None):
        try:
            return revision.commit()
        except NoSpace as error:
            if pause_s is None or error.reason != "quota":
                raise
            time.sleep(pause_s)
        except ValueError as error:
            if getattr(error, "reason", None) == "too_large":
                raise too_many() from error
            raise
