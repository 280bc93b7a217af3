"""Where the receipts of keys lie, and what the directory says of them.

Each user's receipts for an array or a dataset are in a sparse hidden array, a hash table. It is
charged like any array, and goes with its subject
(crates/saltpan-directory/src/commands/abandoned.rs).

An array that is made from another, as by a restore, *inherits* the receipts that vouched for that.
They are sorted records, appended to the table of whoever made it. A note in its storage says where.
"""

from __future__ import annotations

import contextlib
import json
import os
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from saltpan import _encoding, _native
from saltpan._hidden import KEYS_PREFIX, marker
from saltpan._indexing import Axis
from saltpan.errors import AlreadyExists, NotFound, OutcomeUnknown, Unavailable

RECEIPT_BYTES = 16
TABLE_BYTES = 1 << 39
"""Inherited records come after these."""
NOTE_KEY = "receipts"
ORIGIN_KEY = "rewritten"
"""In the storage of an array that an append has rewritten: its id, and that of the first one."""
_RECORD = struct.Struct(">16sI??xxq")
RECORD_BYTES = _RECORD.size


class Standing(NamedTuple):
    """What has become of a commit's rows (crates/saltpan-proto/src/receipts.rs)."""

    kept_rows: int | None = None
    is_cut: bool = False
    is_unknown: bool = False

    @property
    def is_gone(self) -> bool:
        """Whether the array has nothing of the commit, whatever that did."""
        return self.is_cut and self.kept_rows == 0

    def and_then(self, later: Standing) -> Standing:
        """What is left after further truncations."""
        kept = min((it for it in (self.kept_rows, later.kept_rows) if it is not None), default=None)
        return Standing(kept, self.is_cut or later.is_cut, self.is_unknown or later.is_unknown)


class Record(NamedTuple):
    """An inherited receipt."""

    receipt: bytes
    uid: int
    standing: Standing

    def pack(self) -> bytes:
        """They sort by receipt and user."""
        kept_rows, is_cut, is_unknown = self.standing
        kept = -1 if kept_rows is None else kept_rows
        return _RECORD.pack(self.receipt, self.uid, is_cut, is_unknown, kept)

    @classmethod
    def unpack(cls, packed: bytes) -> Iterator[Record]:
        """All that lie end to end."""
        for receipt, uid, is_cut, is_unknown, kept in _RECORD.iter_unpack(packed):
            yield cls(receipt, uid, Standing(None if kept < 0 else kept, is_cut, is_unknown))


class Inherited(NamedTuple):
    """Where an array's inherited receipts are."""

    maker: int
    """The user whose table has them."""
    records: int
    users: tuple[int, ...]
    """Those whose keys they are."""
    rows: int
    """The array's first length."""
    left_out: tuple[int, ...] = ()
    """The users whose receipts the maker could not read."""


class Scope(NamedTuple):
    """Sets the keys of a dataset's appends along one of a variable's axes apart from others."""

    id: int
    axis: int = -1
    """Any, if it is negative. Release 0.4 did not note it."""

    @classmethod
    def all_of(cls, listed: Iterable[Iterable[Any]]) -> tuple[Scope, ...]:
        """From JSON."""
        return tuple(cls(int(id), int(axis)) for id, axis in listed)


class Note(NamedTuple):
    """What an array's storage says of its keys."""

    scopes: tuple[Scope, ...] = ()
    """Those of its dataset's keys."""
    inherited: Inherited | None = None

    @classmethod
    def of(cls, info: _native.ArrayInfo) -> Note:
        """Storage gets copied, so a note counts only in the array that it names."""
        with contextlib.suppress(*_encoding.MALFORMED):
            if NOTE_KEY in info.storage:
                own, scopes, inherited = json.loads(_encoding.decode_attrs(info.storage)[NOTE_KEY])
                if own == info.id and inherited:
                    maker, records, users, rows, left_out = inherited
                    users, left_out = (*map(int, users),), (*map(int, left_out),)
                    found = Inherited(int(maker), int(records), users, int(rows), left_out)
                    return cls(Scope.all_of(scopes), found)
                if own == info.id:
                    return cls(Scope.all_of(scopes))
        return cls()

    def entry(self, array: int) -> dict[str, str]:
        """To be added to that array's storage."""
        return {NOTE_KEY: json.dumps([array, *self])}


@dataclass(frozen=True)
class Guarded:
    """An array for whose rows receipts may vouch."""

    id: int
    note: Note
    is_private: bool
    """Whether the user's table may be closed. Others must read it, if it has their receipts."""
    counts_older: bool = False
    """Whether it is a rewrite that has inherited none of the user's, so that older ones count."""

    @classmethod
    def of(cls, info: _native.ArrayInfo, uid: int | None = None) -> Guarded:
        """From a description that has the array's storage. The user is the caller by default."""
        inherited, uid = (note := Note.of(info)).inherited, os.geteuid() if uid is None else uid
        counts_older = origin_of(info) != info.id and (not inherited or uid in inherited.left_out)
        has_others = inherited and inherited.maker == uid and {*inherited.users} - {uid}
        return cls(info.id, note, is_private(info.mode) and not has_others, counts_older)


def origin_of(info: _native.ArrayInfo) -> int:
    """The id that a variable had before any append rewrote it.

    A restore copies the note of that too, so it counts only in the array that it names.
    """
    with contextlib.suppress(*_encoding.MALFORMED):
        if ORIGIN_KEY in info.storage:
            own, origin = _encoding.decode_attrs(info.storage)[ORIGIN_KEY]
            return int(origin) if own == info.id else info.id
    return info.id


def is_private(mode: int) -> bool:
    """Whether an array is for its owner alone."""
    return not mode & 0o066


class Page(NamedTuple):
    """The directory's word on some of a table's receipts."""

    runs: list[tuple[int, int, Standing]]
    next: int | None
    original_rows: Standing
    rows: int

    def of_inherited(self, inherited: Inherited) -> Standing:
        """What the array's own truncations have left of the rows that it was made with."""
        kept_rows, _, is_unknown = self.original_rows
        is_whole = not is_unknown and (kept_rows is None or kept_rows >= inherited.rows)
        return Standing() if is_whole else self.original_rows


def judge(
    connection: _native.Connection, table: int, span: range, array: Guarded, at: int | None = None
) -> Page | None:
    """None until the upgrade from release 0.4 is finalized."""
    where = {"table": table, "bytes": {"start": span.start, "end": span.stop}}
    query = where | {"array": array.id, "at": at, "counts_older": array.counts_older}
    if (page := json.loads(connection.receipts(json.dumps(query)))) is None:
        return None
    runs = [(run["start"], run["end"], Standing(**standing)) for run, standing in page["runs"]]
    return Page(runs, page["next"], Standing(**page["original_rows"]), page["rows"])


class Span(NamedTuple):
    """Some bytes of a table, as the bindings take a declared range."""

    array_id: int
    intent: str
    axes: tuple[Axis, ...] = ()
    rows: int = 0
    sweeps: int = 1
    random: bool = True


@contextlib.contextmanager
def reading(connection: _native.Connection, table: int, span: range) -> Iterator[Any]:
    """Gives a function that takes some offsets within the span, and returns those bytes."""

    def read(start: int, stop: int) -> bytes:
        transaction.read_into(0, start - span.start, out := np.empty(stop - start, np.uint8))
        return out.tobytes()

    transaction = connection.begin([Span(table, "read", ((span.start, span.stop, 1),))], None, None)
    try:
        yield read
    finally:
        transaction.abort()


def inherited_span(inherited: Inherited) -> range:
    """The offset of each record in its table."""
    return range(TABLE_BYTES, TABLE_BYTES + inherited.records * RECORD_BYTES, RECORD_BYTES)


def table_name(uid: int, subject: int) -> str:
    """Only that user can make an array of this name."""
    return f"{KEYS_PREFIX}{uid}-{subject}"


def own_table(connection: _native.Connection, subject: int, *, is_private: bool) -> int:
    """Opens this user's, or makes it. Whoever restores or copies a shared array must read it."""
    name, mode = table_name(os.geteuid(), subject), 0o600 if is_private else 0o644
    try:
        with contextlib.suppress(NotFound):
            # A restartable job may change nothing in the catalog.
            if (found := connection.open(name)).mode != mode and not _native.may_restart():
                connection.change(json.dumps({"SetAccess": {"name": name, "mode": mode}}))
            return found.id
        return connection.create(json.dumps(marker(name) | {"shape": [TABLE_BYTES]}), mode).id
    except AlreadyExists:
        return connection.open(name).id
    except OutcomeUnknown as error:  # That of a hidden step says nothing of the transaction.
        raise Unavailable("contact with the pool was lost at the begin; try again") from error
