"""The `key=` of an append or an update, which is committed at most once.

A transaction declares its key's bucket in a table of *receipts* as one more `update` range. So the
receipt is in the same commit, also in a batch, and two transactions with one key take turns.

A receipt counts only while the array has what its commit wrote. After that it stays, since a
snapshot may need it, and the key's next receipt goes into another bucket.
"""

import bisect
import hashlib
import operator
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from saltpan import _native
from saltpan import _receipt_tables as tables
from saltpan._indexing import Axis
from saltpan._receipt_tables import RECEIPT_BYTES, RECORD_BYTES, Guarded, Record, Span, Standing
from saltpan.errors import NoSpace, NotRepeatable

_BUCKETS, _SLOTS = 1 << 32, 8
"""No bucket is likely to fill before the table has a billion keys."""
_BUCKET_BYTES = _SLOTS * RECEIPT_BYTES


@dataclass(frozen=True)
class Key:
    """One key of one subject.

    Attributes:
        subject: The id of the array or group with which its receipt goes.
        name: The subject's name, for messages.
        text: What the user gave.
        arrays: It is stored if any of these has its rows.
        scope: Equal texts in different scopes are different keys.
        rows: For an update, what its index says of the first axis.
    """

    subject: int
    name: str = field(compare=False)
    text: str
    arrays: tuple[Guarded, ...] = field(compare=False)
    scope: int = 0
    rows: Axis | None = field(default=None, compare=False)


class Claim:
    """A transaction's search for the place of its key's receipt. It raises if the key is stored."""

    def __init__(self, connection: _native.Connection, key: Key) -> None:
        self._connection, self._key = connection, key
        self._receipt = _digest(key.scope, key.text)
        self._earlier_uses, self._is_in_doubt = 0, False
        self._pass(self._inherited())
        is_private = all(each.is_private for each in key.arrays)
        self._table = tables.own_table(connection, key.subject, is_private=is_private)

    @property
    def bucket(self) -> Span:
        """The range to declare."""
        return Span(self._table, "update", ((self._start, self._start + _BUCKET_BYTES, 1),))

    def leave_receipt(self, transaction: _native.Transaction, bucket_range: int) -> bool:
        """Write it in a transaction that has just begun. If not, begin again with a new bucket."""
        key, bucket = self._key, np.empty((_SLOTS, RECEIPT_BYTES), np.uint8)
        transaction.read_into(bucket_range, 0, bucket.reshape(-1))
        if self._receipt in (receipts := [*map(bytes, bucket)]):
            self._pass(self._standings(self._start + receipts.index(self._receipt) * RECEIPT_BYTES))
            self._earlier_uses += 1
            return False
        if self._is_in_doubt:
            raise ValueError(
                f"{key.name!r} has had a change with the key {key.text!r}, and has been truncated "
                "since, which may have taken some of it back; look at what is stored, and make "
                "what is missing with another key"
            )
        if not (free := np.flatnonzero(~bucket.any(axis=1))).size:
            raise NoSpace(f"{key.name!r} has too many keys to take {key.text!r}; choose another")
        receipt = np.frombuffer(self._receipt, np.uint8)
        transaction.write_from(bucket_range, int(free[0]) * RECEIPT_BYTES, receipt)
        return True

    @property
    def _start(self) -> int:
        place = _digest(self._receipt, self._earlier_uses) if self._earlier_uses else self._receipt
        return int.from_bytes(place, "little") % _BUCKETS * _BUCKET_BYTES

    def _pass(self, standings: Iterable[tuple[Standing, int]]) -> None:
        """Go past one use of the key, given what each array has of it. Only the last use counts."""
        self._is_in_doubt = False
        for standing, length in standings:
            if is_stored := _is_stored(standing, self._key.rows, length):
                raise NotRepeatable(
                    f"{self._key.name!r} has had an append or an update with the key "
                    f"{self._key.text!r} already, so this one was not made"
                )
            self._is_in_doubt |= is_stored is None

    def _standings(self, start: int) -> Iterator[tuple[Standing, int]]:
        """One that the directory lacks has been staged by another part of the same batch."""
        for array in self._key.arrays:
            slot = range(start, start + RECEIPT_BYTES)
            page = tables.judge(self._connection, self._table, slot, array)
            yield (page.runs[0][2], page.rows) if page and page.runs else (Standing(), 0)

    def _inherited(self) -> Iterator[tuple[Standing, int]]:
        wanted = self._receipt, os.geteuid()
        for array in self._key.arrays:
            if not (inherited := array.note.inherited) or wanted[1] not in inherited.users:
                continue
            table = self._connection.open(tables.table_name(inherited.maker, array.id)).id
            if record := _find(self._connection, table, tables.inherited_span(inherited), wanted):
                page = tables.judge(self._connection, table, range(0), array)
                later = page.of_inherited(inherited) if page else Standing()
                yield record.standing.and_then(later), page.rows if page else 0


def _find(
    connection: _native.Connection, table: int, offsets: range, wanted: tuple[bytes, int]
) -> Record | None:
    def record(offset: int) -> Record:
        return next(Record.unpack(read(offset, offset + RECORD_BYTES)))

    with tables.reading(connection, table, offsets) as read:
        at = bisect.bisect_left(offsets, wanted, key=lambda offset: record(offset)[:2])
        found = record(offsets[at]) if at < len(offsets) else None
    return found if found and found[:2] == wanted else None


def _is_stored(standing: Standing, updated: Axis | None, length: int) -> bool | None:
    """Whether an array has an append, or an update of some rows. None if it may have a part."""
    if standing.is_gone or (standing.is_cut and updated is None):
        return False
    if standing.is_unknown:
        return None
    if standing.kept_rows is None:
        return True
    if updated is None:
        return None
    if isinstance(updated, int):
        return updated % length < standing.kept_rows
    rows = range(length)[slice(*updated)]
    if not rows or rows[-1] < standing.kept_rows:
        return True
    return False if rows[0] >= standing.kept_rows else None


def _digest(*parts: object) -> bytes:
    return hashlib.sha256(ascii(parts).encode()).digest()[:RECEIPT_BYTES]


def text_of(key: str | int) -> str:
    """A key as the user gave it. An integer stands for its digits."""
    if isinstance(key, str):
        return str.__str__(key)
    try:
        return str(operator.index(key))
    except TypeError:
        raise TypeError(f"a key is a string or an integer, not {type(key).__name__}") from None
