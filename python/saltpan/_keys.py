"""The `key=` of an append or an update, which is committed at most once.

A transaction declares its key's bucket in a table of *receipts* as one more `update` range. So the
receipt is in the same commit, also in a batch, and two transactions with one key take turns.

A receipt counts only while the array has what its commit wrote. After that it stays, since a
snapshot may need it, and the key's next receipt goes into another bucket. If the transaction's
arrays disagree, the key is neither skipped nor stored again.
"""

import bisect
import hashlib
import math
import operator
import os
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from saltpan import _native
from saltpan import _receipt_tables as tables
from saltpan._indexing import Axis
from saltpan._receipt_tables import RECEIPT_BYTES, RECORD_BYTES, Guarded, Record, Span, Standing
from saltpan.errors import NoSpace, NotRepeatable

_BUCKETS, _SLOTS = 1 << 32, 8
"""No bucket is likely to fill before the table has a hundred million keys."""
_BUCKET_BYTES = _SLOTS * RECEIPT_BYTES
_TAG_BYTES, _ROW_BYTES = 6, 5
_MOST_ROWS = 256**_ROW_BYTES - 1


@dataclass(frozen=True)
class Key:
    """One key of one subject.

    Attributes:
        subject: The id of the array or group with which its receipt goes.
        name: The subject's name, for messages.
        text: What the user gave.
        arrays: It is stored if any of these has its rows.
        scope: Equal texts in different scopes are different keys.
        is_update: If not, it is the key of an append.
    """

    subject: int
    name: str = field(compare=False)
    text: str
    arrays: tuple[Guarded, ...] = field(compare=False)
    scope: int = 0
    is_update: bool = field(default=False, compare=False)


class Change(NamedTuple):
    """A range that a keyed transaction writes, with its number among the declared ones."""

    number: int
    array: int
    rows: Axis | None
    """What its index says of the first axis. None for an append."""


class Claim:
    """A transaction's search for the place of its key's receipt. It raises if the key is stored."""

    def __init__(self, connection: _native.Connection, key: Key, changes: Sequence[Change]) -> None:
        self._connection, self._key, self._changes = connection, key, changes
        self._others = [it for it in changes if all(it.array != own.id for own in key.arrays)]
        self._receipt = _digest(key.scope, key.text)
        self._tag = _digest(self._receipt, "rows")[:_TAG_BYTES]
        self._earlier_uses, self._is_in_doubt = 0, False
        is_private = all(each.is_private for each in key.arrays)
        self._table = tables.own_table(connection, key.subject, is_private=is_private)
        self._pass_inherited()
        # A dataset's table may still have that use's first receipt, which must not clear the doubt.
        self._is_inherited_in_doubt = self._is_in_doubt

    @property
    def bucket(self) -> Span:
        """The range to declare."""
        return Span(self._table, "update", ((self._start, self._start + _BUCKET_BYTES, 1),))

    def leave_receipt(self, transaction: _native.Transaction, bucket_range: int) -> bool:
        """Write it in a transaction that has just begun. If not, begin again with a new bucket."""
        key, bucket = self._key, np.empty((_SLOTS, RECEIPT_BYTES), np.uint8)
        transaction.read_into(bucket_range, 0, bucket.reshape(-1))
        if self._receipt in (slots := [*map(bytes, bucket)]):
            start = self._start + slots.index(self._receipt) * RECEIPT_BYTES
            self._pass_own(range(start, start + RECEIPT_BYTES), self._noted_rows(slots))
            self._earlier_uses += 1
            return False
        if self._is_in_doubt or self._is_inherited_in_doubt:
            raise self._partly_stored()
        new, free = [self._receipt, *self._note_rows(transaction)], np.flatnonzero(~bucket.any(1))
        if free.size < len(new):
            raise NoSpace(f"{key.name!r} has too many keys to take {key.text!r}; choose another")
        for slot, each in zip(free.tolist(), new, strict=False):
            transaction.write_from(bucket_range, slot * RECEIPT_BYTES, np.frombuffer(each, "u1"))
        return True

    @property
    def _start(self) -> int:
        place = _digest(self._receipt, self._earlier_uses) if self._earlier_uses else self._receipt
        return int.from_bytes(place, "little") % _BUCKETS * _BUCKET_BYTES

    def _note_rows(self, transaction: _native.Transaction) -> list[bytes]:
        """A second slot bounds the rows that were overwritten, since a repeat may name others."""
        spans = [self._rows_of(it, transaction) for it in self._changes if it.rows is not None]
        ends = (min(it.start for it in spans), max(it.stop for it in spans)) if spans else ()
        packed = b"".join(min(it, _MOST_ROWS).to_bytes(_ROW_BYTES, "big") for it in ends)
        return [self._tag + packed] if packed else []

    def _rows_of(self, change: Change, transaction: _native.Transaction) -> range:
        start, stop, step = change.rows if isinstance(change.rows, tuple) else (change.rows, 0, 0)
        if min(start := start or 0, stop or 0, step) < 0:
            page = self._judge(change.array, range(0))
            return range(page.rows if page else _MOST_ROWS)
        count = math.prod(transaction.shapes[change.number][:1])
        return range(start, start + max(count - 1, 0) * step + 1)

    def _noted_rows(self, slots: Iterable[bytes]) -> range | None:
        """None for a receipt of release 0.4."""
        noted = [it[_TAG_BYTES:] for it in slots if it.startswith(self._tag)]
        starts = [int.from_bytes(it[:_ROW_BYTES], "big") for it in noted]
        stop = max((int.from_bytes(it[_ROW_BYTES:], "big") for it in noted), default=0)
        return range(min(starts), stop if stop < _MOST_ROWS else 2**63) if noted else None

    def _pass_own(self, slot: range, rows: range | None) -> None:
        """Go past a use of the key that this table has."""

        def is_stored(array: Guarded | int, is_update: bool, *, older: bool = False) -> bool | None:
            page = self._judge(array, slot, counts_older=older)
            # One that the directory lacks has been staged by another part of the same batch.
            standing = page.runs[0][2] if page and page.runs else Standing()
            return _is_stored(standing, is_update, rows)

        own = _any(is_stored(each, self._key.is_update) for each in self._key.arrays)
        # An array that is newer than the receipt has neither got the change nor lost it.
        others = (is_stored(it.array, it.rows is not None, older=bool(own)) for it in self._others)
        self._pass(own, others)

    def _pass_inherited(self) -> None:
        """Of the transaction's other arrays, it is only known whether they have been emptied."""
        found = [*self._inherited()]
        own = _any(_is_stored(it, self._key.is_update, rows) for it, rows in found)
        pages = (self._judge(it.array, range(0)) for it in self._others if found and not own)
        self._pass(own, (not (it and it.original_rows.is_gone) for it in pages))

    def _pass(self, own: bool | None, others: Iterable[bool | None]) -> None:
        """Given whether the key's arrays have a use, and the others. Only the last use counts."""
        self._is_in_doubt = own is None or any(it is not own for it in others)
        if own and self._is_in_doubt:
            raise self._partly_stored()
        if own:
            raise NotRepeatable(
                f"{self._key.name!r} has had an append or an update with the key "
                f"{self._key.text!r} already, so this one was not made"
            )

    def _partly_stored(self) -> ValueError:
        which = "it or another array of the transaction" if self._others else "it"
        return ValueError(
            f"{self._key.name!r} has had a change with the key {self._key.text!r}, and {which} has "
            "been truncated since, which may have taken some of the change back; look at what is "
            "stored, and make what is missing with another key"
        )

    def _judge(
        self, array: Guarded | int, slot: range, *, counts_older: bool = False
    ) -> tables.Page | None:
        if isinstance(array, int):
            array = Guarded(array, tables.Note(), is_private=False, counts_older=counts_older)
        return tables.judge(self._connection, self._table, slot, array)

    def _inherited(self) -> Iterator[tuple[Standing, range | None]]:
        uid = os.geteuid()
        for array in self._key.arrays:
            if not (inherited := array.note.inherited) or uid not in inherited.users:
                continue
            table = self._connection.open(tables.table_name(inherited.maker, array.id)).id
            find = partial(_find, self._connection, table, tables.inherited_span(inherited), uid)
            for record in find(self._receipt):
                page = tables.judge(self._connection, table, range(0), array)
                later = page.of_inherited(inherited) if page else Standing()
                noted = find(self._tag) if self._key.is_update else []
                yield record.standing.and_then(later), self._noted_rows(it.receipt for it in noted)


def _find(
    connection: _native.Connection, table: int, offsets: range, uid: int, prefix: bytes
) -> list[Record]:
    """That user's inherited records that start with the prefix."""

    def record(offset: int) -> Record:
        return next(Record.unpack(read(offset, offset + RECORD_BYTES)))

    with tables.reading(connection, table, offsets) as read:
        first = bisect.bisect_left(offsets, prefix, key=lambda offset: record(offset).receipt)
        found = takewhile(lambda it: it.receipt.startswith(prefix), map(record, offsets[first:]))
        return [it for it in found if it.uid == uid]


def _is_stored(standing: Standing, is_update: bool, rows: range | None) -> bool | None:
    """Whether an array has an append, or an update within some rows. None if it may have a part."""
    if standing.is_gone or (standing.is_cut and not is_update):
        return False
    if standing.is_unknown:
        return None
    if standing.kept_rows is None:
        return True
    if not is_update or rows is None:
        return None
    if rows.stop <= standing.kept_rows:
        return True
    return False if rows.start >= standing.kept_rows else None


def _any(verdicts: Iterable[bool | None]) -> bool | None:
    """None if none is true, and some may be."""
    is_in_doubt = False
    for each in verdicts:
        if each:
            return True
        is_in_doubt |= each is None
    return None if is_in_doubt else False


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
