"""The one commit of a call that changes a dataset (crates/saltpan-proto/src/revision.rs).

Every other step of such a call is hidden: it changes only locks, and what has no name yet.
"""

from __future__ import annotations

import contextlib
import json
import operator
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, Self

from saltpan import _encoding, _native
from saltpan._client import Client
from saltpan._fencing import unless_given_up
from saltpan._hidden import STAGING_PREFIX as STAGING_PREFIX
from saltpan._hidden import marker
from saltpan._reruns import at_most_once
from saltpan.batch import Batch
from saltpan.errors import Error, OutcomeUnknown, Unavailable
from saltpan.transaction import Transaction

Cuts = Sequence[tuple[str, int]]
"""Arrays, each with the number of rows that it is to keep."""
Gate = Callable[[], contextlib.AbstractContextManager[object]]
"""A commit is sent within it, and so not at all if entering it raises."""


class Revision:
    """Conditions, and edits to the catalog, which `commit` makes at once or not at all.

    Conditions are about the catalog before it. Edits run in the order in which they were added, and
    each sees the names that the earlier ones left.

    Give it to `with` round the whole call. The outcome of a hidden step says nothing of the call's,
    so before the commit `OutcomeUnknown` becomes `Unavailable`. After it, nothing may be raised.
    """

    def __init__(self, pool: Client, gate: Gate = contextlib.nullcontext) -> None:
        self._pool, self._gate = pool, gate
        self._fields: dict[str, Any] = {}
        self._carrier: Transaction[Any] | Batch | None = None
        self._is_sent = False
        self.is_repeat_harmless = True
        """If not, a Dask task that is run again is refused it."""
        self.is_anonymous = False
        """Whether nothing in the pool would show a repeat. See `at_most_once`."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, traceback: object) -> None:
        if isinstance(error, OutcomeUnknown) and not self._is_sent:
            problem = "contact with the pool was lost before anything was changed; try again"
            raise Unavailable(problem) from error

    @property
    def is_carried(self) -> bool:
        """Whether it goes with writes, which a refusal aborts."""
        return self._carrier is not None

    def expect(self, id: int, name: str | None = None, **unchanged_since: int | None) -> None:
        """An array or a group must exist, and have this name if one is given.

        The keywords, which are the fields of `Expected`, give the version at which that part of it
        was seen. An `entry` is a name, attributes, axes and permissions.
        """
        self._add("expected", {"id": id, "name": name, **unchanged_since})

    def expect_access(self, node: _native.ArrayInfo | _native.GroupInfo) -> None:
        """It must still have this name and these permissions."""
        access = {"owner": node.owner, "group": node.group, "mode": node.mode}
        self._add("expected", {"id": node.id, "name": node.name, "access": access})

    def expect_same_names(self, group: _native.GroupInfo | None, since: int) -> None:
        """Nothing may have been added, removed or renamed under a group, if there is one."""
        if group is not None:
            self.expect(group.id, group.name, names=since)

    def expect_absent(self, name: str) -> None:
        """No array or group may have this name."""
        self._add("absent", name)

    def expect_unchanged(self, name: str, since: int) -> None:
        """Nothing at or under a name may have been made, deleted, changed or written."""
        self._add("unchanged", [name, since])

    def expect_locked(self, lock: Transaction[Any]) -> None:
        """A transaction that has begun must still hold its locks, which an operator can break."""
        numbers = map(int, (lock.id or "").split("."))
        by = dict(zip(("node", "incarnation", "sequence"), numbers, strict=True))
        self.edit("ExpectLocked", name=lock._ranges[0].array.name, by=by)

    def edit(self, kind: str, **fields: object) -> None:
        """Add an `Edit`."""
        self._add("edits", {kind: fields})

    def rename(
        self, names: Mapping[str, str], *, replace: bool = False, inherit: bool = False
    ) -> None:
        """Move arrays or whole groups, each key to its value, all at once.

        With `inherit` they get the permissions of what they `replace`, or else of their new place.
        """
        if names:
            self.edit("Rename", names=[*names.items()], replace=replace, inherit=inherit)

    def delete(self, name: str, *, recursive: bool = False) -> None:
        """Delete an array, an empty group, or if `recursive` a whole tree."""
        self.edit("Delete", name=name, recursive=recursive)

    def set_access(self, name: str, **access: int | None) -> None:
        """Change any of `owner`, `group` and `mode`."""
        self.edit("SetAccess", name=name, **access)

    def set_attrs(self, name: str, attrs: str, replacing: str | None = None) -> None:
        """Replace attributes, on the condition that they are `replacing` if that is given."""
        self.edit("SetAttrs", name=name, attrs=attrs, replacing=replacing)

    def set_layout(self, name: str, layout: str) -> None:
        """Replace what a group says of its dimensions and its file."""
        self.edit("SetLayout", name=name, layout=layout)

    def set_dims(self, name: str, dims: Sequence[str] | None) -> None:
        """Name an array's axes."""
        self.edit("SetDims", name=name, dims=dims)

    def move_bytes(self, source: int, target: int, appended_at: int | None = None) -> None:
        """Replace an array's first rows with a hidden one's. Its batch must have locked them.

        With `appended_at`, the array's length, it gets the hidden one's further rows instead.
        """
        self._add("moved_bytes", {"source": source, "target": target, "appended_at": appended_at})

    def leave_receipt(self, name: str, **attrs: object) -> None:
        """Make an empty array, so that a repeat can tell, and cannot commit."""
        self.edit("CreateArray", spec=marker(name, _encoding.encode_attrs(attrs)), mode=0o600)

    @contextlib.contextmanager
    def attempt(self) -> Iterator[None]:
        """If the block raises, forget what it added, so that another try can follow."""
        before = {field: [*items] for field, items in self._fields.items()}
        carrier = self._carrier
        try:
            yield
        except Error as error:
            self._fields, self._carrier = before, carrier
            self._is_sent &= isinstance(error, OutcomeUnknown)
            raise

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
        """Make it, with the carrier's writes, or else with a truncation to these `lengths`.

        In a Dask task that has been given up, it undoes no later change (see `_fencing`).
        """
        cuts = [(name, operator.index(rows)) for name, rows in (lengths or {}).items()]
        if not all(0 <= rows < 2**63 for _, rows in cuts):
            raise ValueError("a length cannot be negative, or 2**63 or more")
        send = partial(self._send, cuts)
        if self.is_carried or not all(map(_is_hidden, self._edited_names(cuts))):
            begun = self._carrier._begun if self._carrier else None
            id = begun[0] if begun else None
            once = at_most_once(
                self._pool, id, is_anonymous=self.is_anonymous, has_labels=not self.is_anonymous
            )
            guard = contextlib.nullcontext() if self.is_repeat_harmless else once
            with self._gate(), guard:
                unless_given_up(self._pool, send, may_repeat=not self.is_carried)
        else:  # A write that was given up still clears its hidden arrays away.
            send(None)

    def _send(self, cuts: Cuts, since: int | None) -> None:
        fields = self._fields if since is None else self._fenced(cuts, since)
        self._is_sent = True
        if self._carrier is not None:
            self._carrier._revision = json.dumps(fields)
            self._carrier._end(commit=True)
        elif fields:
            self._pool._change("Revise", revision=fields, lengths=cuts)

    def _fenced(self, cuts: Cuts, since: int) -> dict[str, Any]:
        """Its fields, with the condition that nothing which it destroys is newer than `since`."""
        expected = self._fields.get("expected", [])
        ids = {each["name"]: each["id"] for each in expected}
        entries, trees = set(), {name for name, _ in cuts}
        for kind, edit in self._edits():
            if kind == "Rename":
                trees |= {name for pair in edit["names"] for name in pair[: 1 + edit["replace"]]}
            elif kind.startswith("Set") and edit["name"] in ids:
                entries.add(ids[edit["name"]])  # Writes to its bytes, or under it, do not matter.
            elif kind == "Delete" or kind.startswith("Set"):
                trees.add(edit["name"])
        unchanged = [[name, since] for name in trees if not _is_hidden(name)]
        return self._fields | {
            "expected": [*expected, *({"id": id, "entry": since} for id in entries)],
            "unchanged": [*self._fields.get("unchanged", []), *unchanged],
        }

    def _edited_names(self, cuts: Cuts) -> Iterator[str]:
        yield from (name for name, _ in cuts)
        for kind, edit in self._edits():
            if kind == "Rename":
                yield from (name for pair in edit["names"] for name in pair)
            elif kind == "MoveLast":
                yield from edit["names"]
            elif kind != "ExpectLocked":
                yield edit.get("spec", edit)["name"]

    def _edits(self) -> Iterator[tuple[str, dict[str, Any]]]:
        return (edit for each in self._fields.get("edits", []) for edit in each.items())

    def _add(self, field: str, item: object) -> None:
        self._fields.setdefault(field, []).append(item)


def _is_hidden(name: str) -> bool:
    return name.startswith(f"{STAGING_PREFIX}/")
