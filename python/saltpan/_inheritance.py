"""Handing the receipts of keys on to an array that is made from another.

A restore, a clone and an append that rewrites all do so, and a backup keeps them meanwhile.
"""

import os
import re
import warnings
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np

from saltpan import _access, _encoding, _native
from saltpan import _receipt_tables as tables
from saltpan._hidden import KEYS_PREFIX
from saltpan._receipt_tables import RECEIPT_BYTES, Guarded, Inherited, Note, Record, Scope, Span
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import PermissionDenied, RangeLost
from saltpan.pool import Pool

_READ_BYTES = 1 << 20
_MOST_BYTES = 16 << 20
"""Anyone can make a table for any array, and must not stall its backup by that."""


class Receipts(NamedTuple):
    """All users' receipts that vouch for an array at one version."""

    scopes: tuple[Scope, ...] = ()
    """Those of its dataset's keys."""
    records: bytes | None = None
    """None if there is no table, or the upgrade from release 0.4 has yet to be finalized."""
    left_out: tuple[int, ...] = ()
    """The users whose receipts could not be read."""


class Tables:
    """The pool's tables of receipts. List them after the versions that they are to serve."""

    def __init__(self, pool: Pool) -> None:
        self._connection = pool._connection()

    def receipts(
        self, array: _native.ArrayInfo, group: int | None, at: int, *, is_rewrite: bool = False
    ) -> Receipts:
        """Those of an array, which was in this `group` at that version.

        Until the upgrade from release 0.4 is finalized, only a rewrite keeps its dataset's keys.
        """
        guarded = Guarded.of(array)
        own, of_dataset = self._by_subject.get(array.id, {}), self._by_subject.get(group, {})
        scopes = guarded.note.scopes or ((Scope(tables.origin_of(array)),) if of_dataset else ())
        inherited, found = guarded.note.inherited, list[Record]()
        left_out = set[int]()
        for uid, table in (*own.items(), *of_dataset.items()):
            guarded = Guarded.of(array, uid)
            try:
                if not (page := tables.judge(self._connection, table.id, range(0), guarded, at)):
                    return Receipts(scopes if is_rewrite else ())
                if table.written_bytes > _MOST_BYTES and uid not in (array.owner, os.geteuid()):
                    raise PermissionDenied("they are too many, for another user's array")
                if inherited and own.get(inherited.maker) is table:
                    found += self._inherited(table, inherited, page)
                found += self._written(uid, table.id, guarded, at)
            except (PermissionDenied, RangeLost) as error:  # The values matter more.
                problem = f"the keys that uid {uid} has given to {array.name!r} are left out"
                warnings.warn(f"{problem}: {error}", stacklevel=2)
                left_out.add(uid)
        records = b"".join(sorted({it.pack() for it in found if not it.standing.is_gone}))
        return Receipts(scopes, records if own or of_dataset else None, (*sorted(left_out),))

    @cached_property
    def _by_subject(self) -> dict[int | None, dict[int, _native.ArrayInfo]]:
        """Anyone can make an array whose name starts like a table's."""
        found: dict[int | None, dict[int, _native.ArrayInfo]] = {}
        for each in self._connection.list_staged(KEYS_PREFIX).arrays:
            name = re.fullmatch(r"(0|[1-9][0-9]*)-([1-9][0-9]*)", each.name[len(KEYS_PREFIX) :])
            is_laid_out = each.item_bytes == len(each.shape) == 1
            if name and is_laid_out and each.shape[0] >= tables.TABLE_BYTES:
                found.setdefault(int(name[2]), {})[int(name[1])] = each
        return found

    def _written(self, uid: int, table: int, array: Guarded, at: int) -> Iterator[Record]:
        rest: range | None = range(tables.TABLE_BYTES)
        with tables.reading(self._connection, table, range(tables.TABLE_BYTES)) as read:
            while rest and (page := tables.judge(self._connection, table, rest, array, at)):
                for start, end, standing in (it for it in page.runs if not it[2].is_gone):
                    for offset in range(start, end, _READ_BYTES):
                        run = read(offset, min(offset + _READ_BYTES, end))
                        slots = np.frombuffer(run, f"V{RECEIPT_BYTES}", len(run) // RECEIPT_BYTES)
                        yield from (Record(it, uid, standing) for it in slots.tolist() if any(it))
                rest = None if page.next is None else range(page.next, rest.stop)

    def _inherited(
        self, table: _native.ArrayInfo, inherited: Inherited, page: tables.Page
    ) -> Iterator[Record]:
        records = min(inherited.records, table.written_bytes // tables.RECORD_BYTES)
        span = tables.inherited_span(inherited._replace(records=records))
        with tables.reading(self._connection, table.id, span) as read:
            for start in range(span.start, span.stop, _READ_BYTES):
                for each in Record.unpack(read(start, min(start + _READ_BYTES, span.stop))):
                    standing = each.standing.and_then(page.of_inherited(inherited))
                    yield each._replace(standing=standing)


def hand_on(receipts: Receipts, heir: Array, source_mode: int) -> None:
    """Give them to a hidden array. Those of a private one stay private."""
    if not any(receipts):
        return
    info, inherited, revision = heir._describe(), None, Revision(heir.pool)
    if (records := receipts.records) is not None:
        users = sorted({each.uid for each in Record.unpack(records)})
        count, rows = len(records) // tables.RECORD_BYTES, info.shape[0] if info.shape else 1
        inherited = Inherited(os.geteuid(), count, (*users,), rows, receipts.left_out)
        may_close = len(users) == 1 and (os.geteuid() in users or _access.is_operator(heir.pool))
        if is_private := may_close and tables.is_private(source_mode):
            revision.set_access(tables.table_name(os.geteuid(), info.id), owner=users[0])
        if records:
            _append(heir.pool._connection(), info.id, records, is_private=is_private)
    write_note(revision, info, Note(receipts.scopes, inherited))
    revision.commit()


def write_note(revision: Revision, array: _native.ArrayInfo, note: Note) -> None:
    """Make a commit replace an array's."""
    storage = _encoding.encode_attrs(_encoding.decode_attrs(array.storage) | note.entry(array.id))
    revision.expect(array.id, array.name)
    revision.edit("SetStorage", name=array.name, storage=storage)


def _append(connection: _native.Connection, heir: int, records: bytes, *, is_private: bool) -> None:
    table = tables.own_table(connection, heir, is_private=is_private)
    transaction = connection.begin([Span(table, "append", rows=len(records))], None, None)
    transaction.write_from(0, 0, np.frombuffer(records, np.uint8))
    transaction.commit()
