"""Keeping written zeros apart from unwritten values across a restore.

A restore passes over runs of the fill value. A write to a dataset takes unwritten labels, and the
labels of unwritten values, for placeholders. So a restored variable counts as written all over,
unless its source was never written, or its fill value marks what is missing.
"""

import contextlib

import numpy as np

from saltpan._cf import MARKS
from saltpan._encoding import MALFORMED
from saltpan.array import Array
from saltpan.errors import Error
from saltpan.housekeeping._records import SavedArray


def is_unwritten(variable: Array) -> bool:
    """Of a snapshot's array. The directory can tell only while the live one is unwritten too."""
    if variable.dims is not None and not variable.written_bytes:
        with contextlib.suppress(Error, IndexError, ValueError):
            return not variable._is_written(())
    return False


def mark_written(saved: SavedArray, copy: Array) -> None:
    """Write a variable's empty copy as its fill value. That stores no bytes."""
    if saved.dims is not None and all(saved.shape) and not _is_filled_with_gaps(copy):
        with copy.write().copying() as writer:
            writer._opened().native.clear(0)


def _is_filled_with_gaps(copy: Array) -> bool:
    """Then its fill is no value, written or not, and no label can misplace it."""
    if copy.dtype.kind not in "iuf" or (fill := copy.fill_value) == 0:
        return False  # Zero may be a mark only because it is Zarr's default.
    if np.isnan(fill):
        return True
    with contextlib.suppress(*MALFORMED):
        attrs = copy.attrs
        return any(np.any(fill == attrs.get(key)) for key in MARKS)
    return False
