"""Locks on groups. They hold up only other lockers, and die with their process.

They make writers take turns, who would otherwise refuse each other. What keeps a dataset right is
the conditions of each commit. The lock is one of those, so that `saltpan unlock` refuses its work.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from saltpan import _native
from saltpan._access import STICKY
from saltpan._indexing import Index
from saltpan._revision import Revision
from saltpan.errors import Error, NotFound
from saltpan.pool import Pool
from saltpan.transaction import Range, Transaction

_APPENDING, _PUBLISHING = 0, 1
"""A group has two independent locks."""


@dataclass
class _Lockable:
    """A group, as a transaction declares it."""

    name: str
    _id: int
    dtype: np.dtype[Any] = np.dtype("u1")  # noqa: RUF009 (it is immutable)
    version: None = None
    attrs: dict[str, Any] = field(default_factory=dict)


def append_lock(
    pool: Pool, name: str, revision: Revision | None = None
) -> contextlib.AbstractContextManager[bool]:
    """Make the appends to a dataset take turns, so that each sees what the last one left.

    A lock on the dataset's own arrays would not do: they may be empty, or be replaced.
    """
    return _dataset_lock(pool, name, _APPENDING, revision)


def publish_lock(
    pool: Pool, name: str, revision: Revision | None = None
) -> contextlib.AbstractContextManager[bool]:
    """Held briefly: from looking at a dataset's names and attributes until they are changed."""
    return _dataset_lock(pool, name, _PUBLISHING, revision)


@contextlib.contextmanager
def holding(
    pool: Pool, group: _native.GroupInfo, timeout: float | None, which: int = _APPENDING
) -> Iterator[Transaction[Any]]:
    """Lock a group. Raises `NotFound` if it has lost its name by then."""
    declared = Range(_Lockable(group.name, group.id), "write", Index(((which, which + 1, 1),)))
    lock: Transaction[Any] = Transaction(pool, [declared], timeout, single=True)
    with locked(lock):
        if pool._connection().open_group(group.name).id != group.id:
            raise NotFound(f"group {group.name!r} was replaced by another")
        yield lock


@contextlib.contextmanager
def locked(transaction: Transaction[Any]) -> Iterator[None]:
    """Ends with an abort, since a commit could fail after the dataset has been published."""
    try:
        transaction._begin()
        yield
    finally:
        with contextlib.suppress(Error):
            transaction._abandon()


@contextlib.contextmanager
def _dataset_lock(pool: Pool, name: str, which: int, revision: Revision | None) -> Iterator[bool]:
    """Says whether there was a group to lock."""
    with contextlib.ExitStack() as stack:
        while group := _group_to_lock(pool, name):
            with contextlib.suppress(NotFound):
                lock = stack.enter_context(holding(pool, group, None, which))
                if revision is not None:
                    revision.expect_locked(lock)
                break
        yield group is not None


def _group_to_lock(pool: Pool, name: str) -> _native.GroupInfo | None:
    """A lone array has its group's lock, unless that is a folder, which anyone can lock."""
    try:
        return pool._connection().open_group(name)
    except NotFound as error:
        if error.reason != "is_array" or "/" not in name:
            return None
    parent = _group_to_lock(pool, name.rpartition("/")[0])
    return None if parent is None or parent.mode & STICKY else parent
