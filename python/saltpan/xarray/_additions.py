"""What a write does to the catalog: new variables and groups, and the attributes of groups."""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace

from saltpan import _dataset, _native, _staging
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import Refused
from saltpan.pool import Pool

Merge = Callable[[GroupMetadata], GroupMetadata]
"""What a write makes of a stored group."""


class Additions:
    """Collects them for the dataset `name`, and turns them into conditions and edits.

    Attributes:
        dataset: The new variables, and every group that the write names, as it is to be.
        has_new_nodes: Whether there is a new variable or group, which needs a stage.
    """

    def __init__(self, pool: Pool, name: str) -> None:
        self._pool, self._name = pool, name
        self.dataset = Dataset([], {})
        self.has_new_nodes = False
        self._merges: dict[str, Merge] = {}
        self._stored_groups: set[str] = set()
        self._compared: list[Variable] = []

    def add_variable(self, group: str, variable: Variable) -> None:
        """Add one to the group of that full name."""
        path = f"{self._path(group)}/{variable.path}".lstrip("/")
        self.dataset.variables.append(replace(variable, path=path))
        self.has_new_nodes = True

    def set_group(self, name: str, merge: Merge, stored: Dataset | None) -> None:
        """Give a group its attributes. `stored` is what lies under its name now, if anything."""
        old = stored.groups[""] if stored else GroupMetadata()
        self.dataset.groups[self._path(name)], self._merges[name] = merge(old), merge
        if stored is None:
            self.has_new_nodes = True
            return
        self._stored_groups.add(name)
        self._compared += stored.variables

    def replace_dataset(self, stage: _staging.Stage, arrays: Sequence[Array]) -> None:
        """Put them in place of all that has the name now. Groups that they have too stay."""
        live, revision = self._pool._tree(self._name), stage.revision
        _dataset.check_is_dataset(self._name, live.arrays, live.groups)
        paths = [*self.dataset.groups, *(each.group for each in self.dataset.variables)]
        wanted = {at for path in paths for at in _dataset.lineage(self._full_name(path))}
        staying = {each.name: each for each in live.groups if each.name in wanted}
        for node in [each for kind in (live.arrays, live.groups) for each in kind]:
            if node.name == self._name:
                tree = live.version if node.name in staying else None
                revision.expect(node.id, node.name, entry=live.version, tree=tree)
            is_outermost = node.name == self._name or node.name.rpartition("/")[0] in staying
            if is_outermost and node.name not in staying:
                revision.delete(node.name, recursive=True)
        for name, group in staying.items():
            _edit_group(revision, group, self.dataset.groups.get(self._path(name), GroupMetadata()))
        stage.graft(arrays, staying)
        if staying:  # What stays, or takes an old name, would otherwise keep its old place.
            groups = [path for path in self.dataset.groups if path]
            order = [*(each.path for each in self.dataset.variables), *groups]
            revision.edit("MoveLast", names=[*map(self._full_name, order)])

    def join_dataset(
        self,
        revision: Revision,
        stage: _staging.Stage | None,
        arrays: Sequence[Array],
        grown: Collection[str],
    ) -> int | None:
        """Add them to the dataset as it is now, which others may have changed since the plan.

        `grown` names the dimensions that the write lengthens. Returns the version that was seen,
        if there is such a dataset.
        """
        sizes: dict[str, int | None] = {}
        for each in self.dataset.variables:
            sizes |= dict(zip(each.dims or (), each.shape, strict=False))
        sizes |= dict.fromkeys(grown)
        now = _staging.expect_lengths(revision, self._pool, self._name, self._compared, sizes)
        groups = {} if now is None else now.groups
        if now is not None:
            _dataset.check_is_dataset(
                self._name, [each._describe() for each in now.values()], [*groups.values()]
            )
            self._check_names(now, groups)
            for path, planned in self.dataset.groups.items():
                if group := groups.get(self._full_name(path)):
                    self._merge_group(revision, group, planned, now.version)
        elif self._stored_groups:
            raise Refused(f"{self._name!r} was moved or deleted meanwhile; write again")
        if stage and self.has_new_nodes:
            stage.graft(arrays, groups)
        return None if now is None else now.version

    def _check_names(
        self, arrays: Mapping[str, Array], groups: Mapping[str, _native.GroupInfo]
    ) -> None:
        if self._name in arrays:
            if self.dataset.variables or any(it.attrs for it in self.dataset.groups.values()):
                raise ValueError(
                    f"{self._name!r} is an array, so it cannot hold other variables or a dataset's "
                    "attributes; write to its group, or use mode='w'"
                )
        elif gone := sorted(self._stored_groups - groups.keys()):
            raise Refused(f"{gone[0]!r} was moved or deleted meanwhile; write again")
        for name in (self._full_name(each.path) for each in self.dataset.variables):
            if name in arrays:
                raise Refused(f"{name!r} was made meanwhile, so nothing was changed; write again")

    def _merge_group(
        self, revision: Revision, group: _native.GroupInfo, planned: GroupMetadata, since: int
    ) -> None:
        merged = GroupMetadata.of(group)
        if merge := self._merges.get(group.name):
            merged = merge(merged)
        added = {dim: length for dim, length in planned.dims.items() if dim not in merged.dims}
        if _edit_group(revision, group, replace(merged, dims=merged.dims | added)):
            revision.expect(group.id, group.name, entry=since)

    def _path(self, name: str) -> str:
        return name[len(self._name) :].lstrip("/")

    def _full_name(self, path: str) -> str:
        return f"{self._name}/{path}".rstrip("/")


def _edit_group(revision: Revision, group: _native.GroupInfo, wanted: GroupMetadata) -> bool:
    """Only what differs is sent, since that takes permission. Says whether anything does."""
    (attrs, layout), (old_attrs, old_layout) = wanted.texts(), GroupMetadata.of(group).texts()
    if attrs != old_attrs:
        revision.set_attrs(group.name, attrs)
    if layout != old_layout:
        revision.set_layout(group.name, layout)
    return (attrs, layout) != (old_attrs, old_layout)
