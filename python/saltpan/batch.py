"""One commit for many processes."""

from __future__ import annotations

import os
import weakref
from typing import Any, Self

from saltpan import _native
from saltpan._client import Client
from saltpan._reruns import at_most_once
from saltpan.errors import OutcomeUnknown, Refused, Unavailable
from saltpan.transaction import CommitResult

_OPENED_ONCE = "a batch is opened only once; use pool.batch() for another"

_opened: weakref.WeakSet[Batch] = weakref.WeakSet()


def _note_fork() -> None:
    for batch in list(_opened):
        batch._has_copies = True


os.register_at_fork(before=_note_fork)


class Batch(_native.Scope):
    """Transactions of many processes that appear together or not at all, from `Pool.batch`.

        with pool.batch() as batch:
            workers.map(work, [batch] * 8)      # or hand them str(batch.id)

        def work(batch):
            with pool.transaction(u.read(), v.write(np.s_[lo:hi]), batch=batch) as (x, y): ...

    Entering opens it. Leaving commits every *part* that has ended, and refuses those that are still
    open; an exception aborts them all, and so does the death of this process. If that is a part's
    `OutcomeUnknown`, from any process, `Refused` is raised in its place: nothing was saved.

    The end call of a part only stages its writes. They are then still locked, and invisible outside
    the batch. Unless it is an unsaved step's, they are safe from two node losses. Every part sees
    its `read` ranges at the batch's `version`, and its `update` ranges with the newest bytes, the
    batch's own included. A later part may overwrite an earlier one, so a task that uses `write` can
    be run again.

    It can be pickled. A copy adds parts, and cannot end the batch.

    Its parts' locks are taken one part at a time, so two batches can deadlock, and a part's begin
    then raises `Deadlock`. Its appends are placed at its commit, in the order of their staging, so
    a later part that writes `[:]` or `[-1:]` of such an array raises `ValueError`. It is refused if
    an array that a part locked has been deleted or replaced, or if staged bytes are lost. Those
    count against your quota, less the bytes that they will replace.
    """

    def __init__(self, pool: Client, begun: tuple[str, int] | None = None) -> None:
        self._pool = pool
        self._begun = begun
        self._revision: str | None = None
        self._open: tuple[_native.Transaction, int] | None = None
        self._result = CommitResult()
        self._has_copies = False
        self._is_aborted = False

    @property
    def committed_version(self) -> int | None:
        """The first version that has its writes, once it has committed."""
        return self._result.version

    @property
    def appended_at(self) -> tuple[int, ...]:
        """The first row that it appended to each array, in the order of their first appends.

        The `appended_at` of a part counts from there.
        """
        return self._result.appended_at

    @property
    def id(self) -> str:
        """Its name, for its parts and for `Pool.outcome`. A string, so it can be sent anywhere."""
        self._has_copies = True
        return self._id

    @property
    def _id(self) -> str:
        return self._id_and_version()[0]

    @property
    def version(self) -> int:
        """The version at which it began."""
        return self._id_and_version()[1]

    def __enter__(self) -> Self:
        if self._begun is not None:
            raise ValueError(_OPENED_ONCE)
        native = self._pool._connection().batch()
        try:
            begun, opened = (native.id, native.version), (native, os.getpid())
            if self._begun is not None:  # Another thread has entered it meanwhile.
                raise ValueError(_OPENED_ONCE)
            self._begun, self._open = begun, opened
            _opened.add(self)
        except BaseException:
            native.abort()  # Dropping it would, but the traceback keeps it.
            raise
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        self._has_copies = True
        return Batch, (self._pool, self._id_and_version())

    def __repr__(self) -> str:
        return f"<saltpan.Batch {self._begun[0] if self._begun else '(not begun)'}>"

    def _id_and_version(self) -> tuple[str, int]:
        if self._begun is None:
            raise ValueError("this batch is not open yet; use it in a `with` statement")
        return self._begun

    def _end(self, commit: bool) -> None:
        if self._open is None:
            raise ValueError("this batch is not open in this process")
        native, pid = self._open
        if pid != os.getpid():
            self._open = None
            if commit:
                raise Unavailable("a forked child cannot commit its parent's batch")
        elif commit:
            # Parts in other tasks may have appended or updated.
            once = at_most_once(self._pool, self._id) if self._has_copies else None
            # Its parts may have got their locks long after this process was given up.
            self._result.commit(native, self._revision, must_ask=True, pool=self._pool, once=once)
        else:
            native.abort()
            self._is_aborted = True
        self._open = None

    def _replace_error(self, error: object) -> None:
        """A part's outcome may be "committed", for staged, though nothing of it will be saved."""
        if self._is_aborted and isinstance(error, OutcomeUnknown) and error.batch == self._id:
            raise Refused(
                f"its batch was aborted, because contact was lost while part {error.id} was being "
                "staged; nothing was saved, so run the batch again"
            ) from error

    def _abandon(self) -> None:
        """Abort, unless it has not begun or has ended."""
        if self._open is not None:
            self._end(commit=False)


def id_of(batch: Batch | str | None, pool: Client) -> str | None:
    """The id for a `batch=` argument."""
    if batch is None or isinstance(batch, str):
        return batch
    if not isinstance(batch, Batch):
        raise TypeError(f"expected a batch from pool.batch() or its id, not {type(batch).__name__}")
    if batch._pool.id != pool.id:
        raise ValueError("a part must be in the same pool as its batch")
    return batch._id
