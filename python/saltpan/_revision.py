"""The one commit of a call that changes a dataset (crates/saltpan-proto/src/revision.rs).

Every other step of such a call is hidden: it changes only locks, and arrays that have no name yet.
"""

from __future__ import annotations

import contextlib
import json
import operator
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Self

from saltpan import _encoding, _native
from saltpan._client import Client
from saltpan.batch import Batch
from saltpan.errors import Error, OutcomeUnknown, Unavailable
from saltpan.transaction import Transaction


class Revision:
    """Conditions, and edits to the catalog, which `commit` makes at once or not at all.

    Give it to `with` round the whole call. The outcome of a hidden step says nothing of the call's,
    so before the commit `OutcomeUnknown` becomes `Unavailable`. After it, nothing may be raised.
    """

    def __init__(self, pool: Client) -> None:
        self._pool = pool
        self._fields: dict[str, Any] = {}
        self._places: dict[tuple[str, str], list[tuple[str, int]]] = {}
        self._carrier: Transaction[Any] | Batch | None = None
        self._is_sent = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, traceback: object) -> None:
        if isinstance(error, OutcomeUnknown) and not self._is_sent:
            problem = "contact with the pool was lost before anything was changed; try again"
            raise Unavailable(problem) from error

    def expect(self, id: int, name: str | None = None, **unchanged_since: int | None) -> None:
        """An array must exist, and have this name if one is given.

        The keywords `entry`, `bytes`, `length` and `truncation` give the version at which that was
        seen. An entry is a name, attributes and permissions.
        """
        self._add("expected", {"id": id, "name": name, **unchanged_since})

    def expect_no_others(self, prefix: str, since: int | None = None) -> None:
        """No array under `prefix` may be newer than that version, unless it is expected."""
        self._add("complete", [prefix, since or 0])

    def expect_absent(self, name: str) -> None:
        """No array may have this name."""
        self._add("absent", name)

    def rename(self, id: int, name: str, to: str) -> None:
        """Give an array another name."""
        self.expect(id, name)
        self._add("names", [name, to])

    def replace(self, olds: Iterable[_native.ArrayInfo]) -> None:
        """Delete arrays, unless the permissions that their successors got are out of date."""
        for old in olds:
            access = {"owner": old.owner, "group": old.group, "mode": old.mode}
            self._add("expected", {"id": old.id, "name": old.name, "access": access})
            self._add("deleted", old.name)

    def set_access(self, id: int, name: str, **access: int | None) -> None:
        """Change any of an array's `owner`, `group` and `mode`."""
        self.expect(id, name)
        self._add("access", {"name": name, **access})

    def set_attrs(self, old: _native.ArrayInfo, attrs: str, version: int | None = None) -> None:
        """Replace the attributes that an array had. With their version, it sends what differs."""
        self.expect(old.id, old.name, entry=version)
        before, start, kept = old.attrs, 0, 0
        if version is not None:
            start = _common_length(before, attrs)
            kept = _common_length(before[start:][::-1], attrs[start:][::-1])
        texts = before[start : len(before) - kept], attrs[start : len(attrs) - kept]
        if texts not in self._places:
            places = self._places[texts] = []
            self._add("attrs", {"places": places, "old": texts[0], "new": texts[1]})
        self._places[texts].append((old.name, len(before[:start].encode())))

    def leave_receipt(self, name: str, **attrs: object) -> None:
        """Make an empty array, so that a repeat can tell, and cannot commit."""
        spec = {"name": name, "shape": [0], "dtype": "|u1", "item_bytes": 1, "scratch": False}
        self._fields["receipt"] = spec | {"attrs": _encoding.encode_attrs(attrs), "fill": []}

    @contextlib.contextmanager
    def carried_by(self, carrier: Transaction[Any] | Batch) -> Iterator[None]:
        """Begin a transaction or a batch, whose writes are committed with it, or else aborted."""
        try:
            carrier.__enter__() if isinstance(carrier, Batch) else carrier._begin()
            self._carrier = carrier
            yield
        finally:
            with contextlib.suppress(Error):
                carrier._abandon()

    def attach(self, transaction: Transaction[Any]) -> Transaction[Any]:
        """Make every commit of a transaction depend on it."""
        transaction._revision = json.dumps(self._fields)
        return transaction

    def commit(self, lengths: Mapping[str, int] | None = None) -> None:
        """Make it, with the carrier's writes, or else with a truncation to these `lengths`."""
        cuts = [(name, operator.index(rows)) for name, rows in (lengths or {}).items()]
        if not all(0 <= rows < 2**63 for _, rows in cuts):
            raise ValueError("a length cannot be negative, or 2**63 or more")
        self._is_sent = True
        if self._carrier is not None:
            self._carrier._revision = json.dumps(self._fields)
            self._carrier._end(commit=True)
        elif self._fields:
            self._pool._change("Revise", revision=self._fields, lengths=cuts)

    def _add(self, field: str, item: object) -> None:
        self._fields.setdefault(field, []).append(item)


def _common_length(one: str, other: str) -> int:
    return len(os.path.commonprefix([one, other]))  # noqa: RUF071 (these are no paths)
