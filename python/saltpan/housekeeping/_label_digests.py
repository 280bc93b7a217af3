"""What a backup records of the labels that it lacks.

A copy of a pool has its id, and gives the same versions to other commits. So a version alone does
not show that a coordinate is the one that a saved variable had.
"""

import contextlib
import hashlib
import json
import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from saltpan import _native
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import Conflict, InDoubt, NotFound, PermissionDenied, RangeLost
from saltpan.housekeeping import _fair_backup, _npy_files
from saltpan.pool import Pool

# Unwritten bytes cost their owner nothing, so a backup reads only so many of each label. Beyond
# that, each owner's labels share an allowance like the one that their saved arrays have.
_UNWRITTEN_BYTES, _BYTES_FOR_A_WRITTEN_ONE = 1 << 20, 16
_UNREADABLE = (InDoubt, NotFound, PermissionDenied, RangeLost, ValueError)


class Digest(NamedTuple):
    """Of a coordinate's description, and of its values within a shape."""

    shape: list[int]
    checksum: str

    def matches(self, pool: Pool, name: str) -> bool:
        """Whether that array is the same, but for rows that were appended."""
        with contextlib.suppress(*_UNREADABLE), pool.snapshot(name) as fixed:
            shape = [*fixed[name].shape]
            is_within = shape[1:] == self.shape[1:] and shape[:1] >= self.shape[:1]
            return is_within and _digest(fixed[name], self.shape) == self
        return False


def take(pool: Pool, labels: Iterable[_native.ArrayInfo], version: int) -> dict[str, Digest]:
    """By name, the digests of those that can still be read as they were at that version."""
    digests, spent_bytes = {}, Counter[int]()
    for info in sorted(labels, key=lambda it: math.prod(it.shape)):
        with contextlib.suppress(Conflict, *_UNREADABLE), pool.snapshot(info.name) as fixed:
            check_only_appended_to(pool, [info], version)
            label = fixed[info.name]
            own_bytes = _fair_backup.written_by_owner(label._describe())
            free_bytes = _UNWRITTEN_BYTES + _BYTES_FOR_A_WRITTEN_ONE * own_bytes
            cost_bytes = max(label.nbytes - free_bytes, 0)
            if spent_bytes[info.owner] + cost_bytes <= _fair_backup.UNWRITTEN_BYTES:
                spent_bytes[info.owner] += cost_bytes
                digests[info.name] = _digest(label, [*label.shape])
    return digests


def check_only_appended_to(pool: Pool, labels: Iterable[_native.ArrayInfo], since: int) -> None:
    """Raises `Conflict` if one has been changed in another way."""
    unchanged = Revision(pool)
    for each in labels:
        unchanged.expect(each.id, each.name, entry=since, overwrite=since, truncation=since)
    unchanged.commit()


def _digest(label: Array, shape: list[int]) -> Digest:
    info = label._describe()
    parts = [info.dtype, label.ndim, info.dims, info.attrs, _npy_files.checksum_of(label, shape)]
    return Digest(shape, hashlib.sha256(json.dumps(parts).encode()).hexdigest())
