"""Importing in place: the pool gets tables of the files' chunks, and not their values.

The import is planned like any other. Only its last step differs: where that would copy a box of a
variable, it hands the node tables that say which chunks give the box.
"""

import warnings
from collections.abc import Mapping, Sequence

from saltpan._dataset import Dataset, Variable
from saltpan._s3 import Location, S3Path
from saltpan.pool import Pool
from saltpan.transfer import _kinds
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import Coding
from saltpan.transfer._copying import OpenRange
from saltpan.transfer._kinds import Kind
from saltpan.transfer._tasks import Task
from saltpan.transfer.in_place import _tables
from saltpan.transfer.in_place._chunks import UnfitError
from saltpan.transfer.in_place._readers import Readers
from saltpan.transfer.in_place._repeated import check_kept_steps, stale_statics

__all__ = [
    "Readers",
    "check_kept_steps",
    "check_kinds",
    "choose",
    "stale_statics",
    "warn_of_copies",
    "write_all",
]

_UNSUPPORTED = {Kind.ZIPPED_ZARR: "a zip", Kind.ICECHUNK: "an Icechunk repository"}


def check_kinds(paths: Sequence[Location]) -> None:
    """Raises unless each is a netCDF file or a Zarr store's folder."""
    for path in (each for each in paths if not isinstance(each, S3Path)):
        if what := _UNSUPPORTED.get(_kinds.of(path)):
            raise ValueError(
                f"{str(path)!r} is {what}, which cannot be read in place; leave out `--in-place`"
            )


def choose(arrangement: Arrangement, layout: Dataset) -> set[str]:
    """The variables to leave in the files. Coordinates and scalars are always copied."""
    staying, copied = set(), {}
    for each in layout.variables:
        holders = (arrangement.sources[it[0]] for it in arrangement.holders[each.path])
        forms = {it.source: it.forms[each.path] for it in holders if not it.is_stored}
        if not each.nbytes or any(it.is_coordinate or not it.shape for it in forms.values()):
            continue
        coding = Coding.of(each, layout)
        if other := next((file for file, it in forms.items() if it.coding != coding), None):
            copied[each.path] = f"{other} has another type, packing or fill than the dataset"
        else:
            staying.add(each.path)
    warn_of_copies(copied)
    return staying


def write_all(
    pool: Pool, task: Task, parts: Sequence[Variable], targets: Sequence[OpenRange]
) -> tuple[list[Variable], list[OpenRange]]:
    """Point a task's targets at their files. Returns the parts and targets left to copy."""
    left = []
    for part, target in zip(parts, targets, strict=True):
        try:
            if part.path in task.in_place:
                _tables.write(part.data, target, pool._connection().memory_bytes)
                continue
        except UnfitError as why:
            task.copied[part.path] = str(why)
        left.append((part, target))
    return [part for part, _ in left], [target for _, target in left]


def warn_of_copies(copied: Mapping[str, str]) -> None:
    """Each is a variable, and why it cannot stay in place."""
    for path, why in copied.items():
        warnings.warn(f"{path!r} is copied, and not read in place: {why}", stacklevel=2)
