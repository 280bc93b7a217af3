"""Recognising an append that has been made already, by its labels or by its key."""

from collections.abc import Sequence
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from saltpan import _dataset, _inheritance, _keys, _locks, _native, _reruns
from saltpan._indexing import slabs
from saltpan._receipt_tables import Guarded, Note, Scope, origin_of
from saltpan._revision import Revision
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


class DatasetKey(NamedTuple):
    """The key of a dataset's append."""

    key: _keys.Key
    scopes: dict[int, Scope]
    """What each variable is to note, by its id."""
    unmarked: list[_native.ArrayInfo]
    """The variables that have yet to note its scope."""

    def mark(self, revision: Revision) -> None:
        """Make the append's commit note that, so that any one variable is enough to find it."""
        for each in self.unmarked:
            note = Note.of(each)
            note = note._replace(scopes=(*note.scopes, self.scopes[each.id]))
            _inheritance.write_note(revision, each, note)


def checked_key(
    pool: Pool, grown: Sequence[tuple[Array, int]], given: str | int, is_rewrite: bool
) -> DatasetKey:
    """The key of an append to these variables, along these axes. Raises if any has its rows.

    Variables come and go, so the receipts go with their group. Their scope sets them apart from
    those of other dimensions, and of variables that `mode="w"` has replaced. It is the origin of
    the variable that was first at the first such append.
    """
    infos, text = [each._describe() for each, _ in grown], _keys.text_of(given)
    group = (first := infos[0]).name.rpartition("/")[0]
    if is_rewrite and not group:
        raise ValueError(f"this append replaces {first.name!r}, so its key needs it in a group")
    subject = pool._connection().open_group(group).id if group else first.id
    arrays = (*map(Guarded.of, infos),)
    noted = [
        [scope.id for scope in each.note.scopes if scope.axis < 0 or scope.axis == axis]
        for each, (_, axis) in zip(arrays, grown, strict=True)
    ]
    # Release 0.4 noted no scope, and a copy of one variable does not know which was first.
    scopes = [*chain(*noted), *[origin_of(first)] * (not noted[0])]
    trial = pool.transaction()
    trial._keys = [
        _keys.Key(subject, group or first.name, text, arrays, it) for it in dict.fromkeys(scopes)
    ]
    with _locks.locked(trial):
        new = {each._id: Scope(scopes[0], axis) for each, axis in grown}
        unmarked = [it for it, own in zip(infos, noted, strict=True) if scopes[0] not in own]
        return DatasetKey(trial._keys[0], new, unmarked)


def _comparable(raw: NDArray[Any]) -> NDArray[Any]:
    """One element for each label, also if it is stored as characters."""
    return raw if raw.ndim == 1 else np.ascontiguousarray(raw).view(f"S{raw.shape[1]}").ravel()
