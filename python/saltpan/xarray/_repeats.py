"""Recognising an append that has been made already, by its labels or by its key."""

from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from saltpan import _dataset, _keys, _locks, _reruns, _staging
from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import NotRepeatable
from saltpan.pool import Pool
from saltpan.xarray._values import Source

_COMPARED_BYTES = 16 << 20


def check_labels(dataset: str, index: _dataset.Variable, given: Source) -> bool:
    """Raise if the stored index has a given label. Says whether a repeat would raise, then.

    The append's commit depends on the length at which the index was read. Missing labels name no
    row, so they may come again.
    """
    labels = given.variable.values
    if not (labels := labels[~pd.isnull(labels)]).size:
        return not given.variable.size
    raw = _comparable(np.asarray(given.codec.encode(labels), index.dtype))
    for (rows,) in slabs(index.shape[:1], raw.itemsize, _COMPARED_BYTES):
        stored = _comparable(index.read((rows, *map(slice, index.shape[1:]))))
        if (repeats := np.isin(raw, stored)).any():
            _reruns.note_stored_labels()
            raise NotRepeatable(
                f"{dataset!r} has {index.path} = {labels[repeats][0]} already, so nothing was "
                "appended; leave out the rows that are stored, overwrite them with `region=`, or "
                "pass `allow_repeats=True`"
            )
    return True


def checked_key(pool: Pool, first: Array, given: str | int, is_rewrite: bool) -> _keys.Key:
    """The key of an append whose first variable this is. Raises at once if it has its receipt.

    A rewrite replaces the variable, so the receipts go with its group. They count only while the
    variable has the same origin, and so not after `mode="w"`.
    """
    group, text = first.name.rpartition("/")[0], _keys.text_of(given)
    if is_rewrite and not group:
        raise ValueError(f"this append replaces {first.name!r}, so its key needs it in a group")
    subject = pool._connection().open_group(group).id if group else first._id
    key = _keys.Key(subject, group or first.name, text, _staging.origin_of(first))
    trial = pool.transaction()
    trial._keys = [key]
    with _locks.locked(trial):
        return key


def _comparable(raw: NDArray[Any]) -> NDArray[Any]:
    """One element for each label, also if it is stored as characters."""
    return raw if raw.ndim == 1 else np.ascontiguousarray(raw).view(f"S{raw.shape[1]}").ravel()
