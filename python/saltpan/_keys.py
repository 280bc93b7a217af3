"""The `key=` of an append or an update, which is committed at most once.

Each user's keys for an array are in a sparse hidden array, a hash table of *receipts*. A
transaction declares its key's bucket as one more `update` range. So the receipt is in the same
commit, also in a batch, and two transactions with one key take turns. The table is charged like any
array, and goes with its subject (crates/saltpan-directory/src/commands/abandoned.rs).
"""

import contextlib
import hashlib
import json
import operator
import os
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from saltpan import _native
from saltpan._hidden import KEYS_PREFIX, marker
from saltpan._indexing import Index
from saltpan.errors import (
    AlreadyExists,
    NoSpace,
    NotFound,
    NotRepeatable,
    OutcomeUnknown,
    Unavailable,
)

_BUCKETS, _SLOTS, _RECEIPT_BYTES = 1 << 32, 8, 16
"""No bucket is likely to fill before the table has a billion keys."""
_BUCKET_BYTES = _SLOTS * _RECEIPT_BYTES


@dataclass(frozen=True)
class Table:
    """The hidden array, as a transaction declares it."""

    name: str
    _id: int
    dtype: np.dtype[Any] = np.dtype("u1")  # noqa: RUF009 (it is immutable)
    version: None = None
    attrs: dict[str, Any] = field(default_factory=dict, compare=False)


@dataclass(frozen=True)
class Key:
    """One key of one subject.

    Attributes:
        subject: The id of the array or group with which its receipt goes.
        name: The subject's name, for messages.
        text: What the user gave.
        scope: Equal texts in different scopes are different keys.
    """

    subject: int
    name: str = field(compare=False)
    text: str
    scope: int = 0

    @property
    def bucket(self) -> Index:
        """Where its receipt belongs in the table."""
        start = int.from_bytes(self._receipt, "little") % _BUCKETS * _BUCKET_BYTES
        return Index(((start, start + _BUCKET_BYTES, 1),))

    def table(self, connection: _native.Connection) -> Table:
        """Opens this user's, or makes it."""
        name = f"{KEYS_PREFIX}{os.geteuid()}-{self.subject}"
        with contextlib.suppress(NotFound):
            return Table(name, connection.open(name).id)
        spec = marker(name) | {"shape": [_BUCKETS * _BUCKET_BYTES]}
        try:
            return Table(name, connection.create(json.dumps(spec), 0o600).id)
        except AlreadyExists:
            return Table(name, connection.open(name).id)
        except OutcomeUnknown as error:  # That of a hidden step says nothing of the transaction.
            raise Unavailable("contact with the pool was lost at the begin; try again") from error

    def leave_receipt(self, transaction: _native.Transaction, bucket_range: int) -> None:
        """Write it in a transaction that has just begun. Raises if it is there already."""
        bucket = np.empty((_SLOTS, _RECEIPT_BYTES), np.uint8)
        transaction.read_into(bucket_range, 0, bucket.reshape(-1))
        if self._receipt in map(bytes, bucket):
            raise NotRepeatable(
                f"{self.name!r} has had an append or an update with the key {self.text!r} already, "
                "so this one was not made"
            )
        if not (free := np.flatnonzero(~bucket.any(axis=1))).size:
            raise NoSpace(f"{self.name!r} has too many keys to take {self.text!r}; choose another")
        receipt = np.frombuffer(self._receipt, np.uint8)
        transaction.write_from(bucket_range, int(free[0]) * _RECEIPT_BYTES, receipt)

    @property
    def _receipt(self) -> bytes:
        return hashlib.sha256(ascii((self.scope, self.text)).encode()).digest()[:_RECEIPT_BYTES]


def text_of(key: str | int) -> str:
    """A key as the user gave it. An integer stands for its digits."""
    if isinstance(key, str):
        return str.__str__(key)
    try:
        return str(operator.index(key))
    except TypeError:
        raise TypeError(f"a key is a string or an integer, not {type(key).__name__}") from None
