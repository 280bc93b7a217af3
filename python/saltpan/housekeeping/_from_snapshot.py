"""Restoring from a named snapshot, whose flash the new arrays share."""

import contextlib
import math
import warnings
from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise

import numpy as np

from saltpan import _access, _inheritance, _memory
from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import RangeLost
from saltpan.housekeeping import _written
from saltpan.housekeeping._group_records import Choice
from saltpan.housekeeping._label_digests import Digest
from saltpan.housekeeping._records import (
    Access,
    Saved,
    SavedArray,
    SavedGroup,
    accesses_to,
    parent_of,
)
from saltpan.housekeeping._restore import Restore
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot

_COPIED_BYTES = 4 << 20
_CHECKED_BYTES = 256 << 20
_PARTS = 16
_CHARGE_PAUSES_S = (0.1, 0.2, 0.5, 1, 2, 2)
"""Together they outlast the lease of a silent node, which holds a collection up."""


def restore_snapshot(
    pool: Pool,
    snapshot: str,
    prefix: str = "",
    *,
    to: str | None = None,
    attributes: Choice | None = None,
    owner: int | str | None = None,
    # It keeps a shared array shared through a rollback; there is no gain to measure. It is off
    # since a replaced array's saved mode may be stale, and reopen values that were closed later.
    # Use it when you know that nobody has closed them. See journal/rights-follow-ids.md.
    keep_modes: bool = False,
) -> list[str]:
    """Put a snapshot's arrays and groups back at once, in place of those that have their names now.

    The arrays share the snapshot's flash, so no data is copied. What the snapshot lacks stays,
    and so do the present permissions of groups, and of arrays that are replaced if their owner is
    the same; but see `keep_modes`. A group that is restored gets its old attributes back. Restoring
    an array leaves its group's alone. Programs must open the arrays again.

    Args:
        pool: The pool.
        snapshot: The snapshot's name.
        prefix: Only this array, or this group and all that is under it.
        to: Restore `prefix` under this new name, and replace nothing.
        attributes: Whether groups that exist end with their "saved" or their "present" attributes.
            It is needed if an older release did not record that it saved a whole group.
        owner: For an operator: "saved", or the user who gets all the copies. It is needed if an
            array or its name has had another owner since, unless `to` is given.
        keep_modes: Give the copy of a deleted or replaced array its saved mode, or that of the
            array of the same owner that it replaces. By default such a copy is private.

    Returns:
        The names of the restored arrays.
    """
    fixed, prefix = pool.open_snapshot(snapshot), prefix.strip("/")
    fixed.under(prefix)
    fixed._warn_of_purged(prefix)
    source = FromSnapshot(pool, fixed)
    restore = Restore(
        pool,
        source,
        prefix,
        to,
        overwrite=to is None,
        attributes=attributes,
        owner=owner,
        keep_modes=keep_modes,
    )
    # A quota counts once what the snapshot pays for, but it is charged only by a collection.
    names = restore.run(quota_pauses_s=_CHARGE_PAUSES_S if to is None else ())
    if lost := source.lost:
        what = f"the snapshot has lost bytes of the scratch array {min(lost)!r}"
        warnings.warn(f"{what}; compute it again ({len(lost)} in all)", stacklevel=2)
    return names


class FromSnapshot:
    """A `Source`. It notes the scratch arrays that it found lost, by their new names."""

    is_in_pool = True
    changed_hands: Collection[str] = ()

    def __init__(self, pool: Pool, fixed: Snapshot) -> None:
        self._pool, self._fixed = pool, fixed
        self.version: int | None = fixed.version
        self.arrays = {name: SavedArray.of(each._describe()) for name, each in fixed.items()}
        self.omitted: Collection[str] | None = {*fixed._purged_under("")}
        self.groups = {at: SavedGroup.in_snapshot(it, fixed) for at, it in fixed.groups.items()}
        self.ancestors = {
            at: SavedGroup.in_snapshot(it, fixed) for at, it in fixed._ancestors.items()
        }
        self.label_digests: Mapping[str, Digest] = {}
        owners = dict(pool._connection().snapshot_owners()) if fixed.name else {}
        maker = owners.get(fixed.name or "")
        self.maker = None if maker is None or maker in _access.operators(pool) else maker
        self.lost: list[str] = []
        self._tables = _inheritance.Tables(pool)

    def fill(self, saved: SavedArray, copy: Array, target: str) -> None:
        old, pool = self._fixed[saved.name], self._pool
        take_bytes(saved, old, copy)
        self.hand_on_receipts(saved, copy)
        try:
            if old.scratch or target in pool:
                _check_not_lost(copy, target)
            if old.external_bytes and target in pool:
                _check_files(pool, old, target)
        except RangeLost:
            # One lost node does this to a scratch array, which can be computed again.
            if not old.scratch or (target in pool and not pool.open(target).scratch):
                raise
            self.lost.append(target)

    def receipts(self, name: str) -> _inheritance.Receipts:
        """Those that vouch for one of its arrays."""
        group = self.groups.get(parent_of(name)) or self.ancestors.get(parent_of(name))
        info = self._fixed[name]._describe()
        return self._tables.receipts(info, group.id if group else None, self._fixed.version)

    def hand_on_receipts(self, saved: SavedArray, copy: Array) -> None:
        """Have a hidden copy know the keys of what it holds."""
        _inheritance.hand_on(self.receipts(saved.name), copy, saved.mode)

    def has_other_bytes(self, saved: SavedArray, live: Array, shape: tuple[int, ...]) -> bool:
        for part in slabs(shape, saved.item_bytes, _memory.SLAB_BYTES):
            now = live[part].tobytes()
            try:
                if now != self._fixed[saved.name][part].tobytes():
                    return True
            except RangeLost:
                return True
        return False

    def accesses(self, nodes: list[Saved]) -> list[list[Access]]:
        found = accesses_to(self._pool, nodes, self._fixed.version, is_kept=True)
        for saved, accesses in zip(nodes, found, strict=True):
            # If the pool has let an array go meanwhile, nothing tells who may read it.
            if not accesses and isinstance(saved, SavedArray):
                accesses.extend([Access(saved.owner, saved.group, 0o600)] * 2)
        return found


def _check_not_lost(copy: Array, name: str) -> None:
    """A reflink shares its source's losses, and must not take the place of sound bytes."""
    with _refusing_losses(name), copy.read().copying():
        pass


def _check_files(pool: Pool, old: Array, name: str) -> None:
    """The directory knows nothing of files. Fetch the parts that the live array does not share."""
    with _refusing_losses(name), old.read().copying() as reading:
        pair = (old._id, old.version or 0), (pool.open(name)._id, pool._connection().version())
        for start in range(0, old.nbytes, _CHECKED_BYTES):
            stop = min(start + _CHECKED_BYTES, old.nbytes)
            if not pool._connection().is_shared(pair, start, stop):
                reading._opened().native.stage(0, (start, stop), True)


@contextlib.contextmanager
def _refusing_losses(name: str) -> Iterator[None]:
    try:
        yield
    except RangeLost as error:
        raise RangeLost(
            f"the snapshot has lost bytes of {name!r}, so nothing was changed; "
            "to save the rest, restore under a new name with `--to`",
            name,
            error.bytes.start,
            error.bytes.stop,
        ) from error


def take_bytes(saved: SavedArray, old: Array, copy: Array) -> None:
    """Give an empty array a snapshot's bytes. They are shared, unless only the old are scratch."""
    size = math.prod(saved.shape)
    # Bytes that cover the copy mark it themselves, which saves a transaction.
    if old.written_bytes != size * saved.item_bytes and not _written.is_unwritten(old):
        _written.mark_written(saved, copy)
    if old.scratch == copy.scratch:
        _reflink(old, copy, range(size))
    elif size:
        _copy(old, copy, size)


def _reflink(old: Array, new: Array, elements: range) -> None:
    """One change maps only so many pieces, so a larger map is taken in parts."""
    start, end = (each * old.dtype.itemsize for each in (elements.start, elements.stop))
    try:
        source = {"source": old._id, "version": old.version, "bytes": {"start": start, "end": end}}
        new._client._change("Reflink", name=new.name, **source)
    except ValueError as error:
        if getattr(error, "reason", None) != "too_large" or len(elements) < 2:
            raise
        cuts = {elements.start + len(elements) * part // _PARTS for part in range(_PARTS + 1)}
        for first, last in pairwise(sorted(cuts)):
            _reflink(old, new, range(first, last))


def _copy(old: Array, new: Array, size: int) -> None:
    step = max(_COPIED_BYTES // old.dtype.itemsize, 1)
    with old.read().copying() as reader, new.write().copying() as writer:
        for at in range(0, size, step):
            piece = np.empty(min(step, size - at), old.dtype)
            reader.read_into(piece, start=at)
            writer.write_from(piece, start=at)
