"""Changing a whole dataset at once: new arrays are built under hidden names, and then renamed.

The builder holds a lock on one more hidden array, the *lockfile*, for as long as it works under it.
Locks die with their process, and the directory deletes what is under a lockfile that nobody holds
(crates/saltpan-directory/src/commands/abandoned.rs).
"""

import contextlib
import functools
import hashlib
import operator
import os
import secrets
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import BrokenExecutor
from typing import Any

from numpy.typing import NDArray

from saltpan._dataset import Dataset, reopen
from saltpan._indexing import slabs
from saltpan.array import Array
from saltpan.errors import (
    AlreadyExists,
    Deadlock,
    Error,
    NotFound,
    PermissionDenied,
    Refused,
    Unavailable,
)
from saltpan.pool import STAGING_PREFIX, Pool
from saltpan.transaction import Transaction

_COPIED_BYTES = 4 << 20
RESUMABLE_PREFIX = f"{STAGING_PREFIX}/import-"
"""The directory keeps these lockfiles for a day."""
_DEAD_BUILDER_S = 12
"""By then the pool has freed the locks of a builder that died with its node."""


class Stage:
    """The hidden arrays under one lockfile, which are to become part of the dataset `name`."""

    def __init__(self, pool: Pool, lockfile: str, name: str) -> None:
        self.pool, self.lockfile, self._name = pool, lockfile, name
        self.root = f"{lockfile}/new"
        self._copied_at: int | None = None

    def create(self, dataset: Dataset, first_position: int = 0) -> list[Array]:
        """An empty array for each variable."""
        if not dataset.variables:
            raise ValueError("the dataset has no variables")
        mode = 0o600 if self.pool.list(self._name) else None  # Until `publish` finds a better one.
        return [
            self.pool.create(
                f"{self.root}/{variable.path}",
                variable.shape,
                variable.dtype,
                scratch=variable.scratch,
                fill_value=variable.fill_value,
                attrs=dataset.stored_attrs(position, first_position),
                mode=mode,
            )
            for position, variable in enumerate(dataset.variables)
        ]

    def open(self, name: str) -> Array:
        """A resumable lockfile's name can be guessed, so another user may have used it first."""
        array = self.pool.open(name)
        if array.owner != os.geteuid():
            raise PermissionDenied(f"another user has made {name!r}; ask an operator to delete it")
        return array

    def publish(self, arrays: Sequence[Array], replacing: Iterable[str] = ()) -> None:
        """Give arrays their names, in one change that also takes away those in `replacing`.

        Each gets the permissions of the array that had its name, or else those of its dataset.
        """
        names = {each.name: self._name + each.name.removeprefix(self.root) for each in arrays}
        present = {info.name: info for info in self.pool._arrays(self._name, with_attrs=False)}
        for hidden, name in names.items() if present else ():
            copy_access(self.pool, hidden, [present[name]] if name in present else present.values())
        self.rename(names, replacing)

    def rename(self, names: Mapping[str, str], replacing: Iterable[str]) -> None:
        """The arrays in `replacing` move under the lockfile, to be deleted with it."""
        away = {name: f"{self.lockfile}/old/{number}" for number, name in enumerate(replacing)}
        self.pool.rename({**away, **names}, self._copied_at)

    @contextlib.contextmanager
    def copying_in(
        self,
        pairs: Sequence[tuple[Array, Array]],
        convert: Callable[[Array, NDArray[Any]], NDArray[Any]] = lambda _, values: values,
    ) -> Iterator[None]:
        """Copy each stored array, given as a snapshot has it, to the start of a longer one.

        The stored arrays stay locked during the block, which is to publish the longer ones.
        """
        live = [reopen(old) for old, _ in pairs]
        with locked(lock := self.pool.transaction(*(each.update() for each in live))):
            self._copied_at = lock.version  # Appends take no lock, and locks go with their node.
            for source, (old, new) in zip(live, pairs, strict=True):
                for slab in slabs(old.shape, old.dtype.itemsize, _COPIED_BYTES):
                    index = (*slab, *map(slice, old.shape[len(slab) :]))
                    new[index] = convert(old, source[index])
            for source, (old, _) in zip(live, pairs, strict=True):
                if source.shape != old.shape:
                    raise Refused(f"{old.name!r} was lengthened meanwhile; append again")
            yield

    def clear(self) -> None:
        """Delete the arrays under the lockfile, in the order of their names."""
        for name in self.pool.list(self.lockfile):
            if name != self.lockfile:
                with contextlib.suppress(NotFound):
                    self.pool.delete(name)


@contextlib.contextmanager
def stage(pool: Pool, name: str, key: str | None = None) -> Iterator[Stage]:
    """A place to build arrays for the dataset `name`. What is left there is deleted afterwards.

    With a `key`, it has whatever an earlier attempt with that key left. It is then kept for a day
    if the block is interrupted or the pool fails it.
    """
    if not name:
        raise ValueError('a dataset needs a name, such as "ocean"')
    lockfile = RESUMABLE_PREFIX + key if key else f"{STAGING_PREFIX}/{secrets.token_hex(8)}"
    built = Stage(pool, lockfile, name)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(_holding_lockfile(pool, built.lockfile, 0o600, _DEAD_BUILDER_S))
        except Unavailable as error:
            hint = "; the same import may be running already" * bool(key)
            raise Unavailable(f"{error}{hint}") from None
        is_kept = False
        try:
            built.open(lockfile)
            remove_abandoned(pool)
            yield built
        except (BrokenExecutor, KeyboardInterrupt, Unavailable):
            is_kept = bool(key)
            raise
        finally:
            if not is_kept:
                with contextlib.suppress(Error):  # What is left is removed as abandoned.
                    _remove(pool, built.lockfile)


@contextlib.contextmanager
def append_lock(pool: Pool, name: str) -> Iterator[None]:
    """Make the appends to a dataset take turns, so that each sees what the last one left.

    A lock on the dataset's own arrays would not do: they may be empty, or be replaced.
    """
    lockfile = f"{STAGING_PREFIX}/append-{hashlib.sha256(name.encode()).hexdigest()[:32]}"
    with _holding_lockfile(pool, lockfile, 0o666, None):
        try:
            yield
        finally:
            with contextlib.suppress(Error):
                pool.delete(lockfile)


def append_rows(transaction: Transaction[Any], number: int, rows: Array) -> None:
    """Fill one of a transaction's appends from a staged array."""
    pieces = slabs(rows.shape, rows.dtype.itemsize, _COPIED_BYTES)
    transaction._write_all((rows[slab] for slab in pieces), number)


def check_free(pool: Pool, name: str) -> None:
    """Raises unless a new dataset may have this name."""
    if name and (found := pool.list(name)):
        raise AlreadyExists(
            f"{found[0]!r} exists; pick another name, or run `saltpan rm -r {name}`"
        )


def remove_abandoned(pool: Pool) -> None:
    """Delete this user's leftovers now, not in a few seconds, since a retry needs their flash."""
    for name in {"/".join(name.split("/")[:2]) for name in pool.list(STAGING_PREFIX)}:
        with contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable):
            lockfile = pool.open(name)
            if not name.startswith(RESUMABLE_PREFIX):
                with locked(lockfile.update(timeout=0)):
                    _remove(pool, lockfile._live_name())


def is_held(pool: Pool, lockfile: str) -> bool:
    """Whether a builder is at work under a lockfile."""
    try:
        with contextlib.suppress(NotFound), locked(pool.open(lockfile).update(timeout=0)):
            pass
    except Unavailable:
        return True
    return False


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
def _holding_lockfile(pool: Pool, name: str, mode: int, timeout: float | None) -> Iterator[None]:
    """Lock the lockfile of this name. Until then, its last holder or a cleaner may delete it."""
    while True:
        with contextlib.ExitStack() as stack:
            try:
                with contextlib.suppress(AlreadyExists):
                    pool.create(name, 1, "u1", mode=mode)
                lockfile = pool.open(name)
                stack.enter_context(locked(lockfile.update(timeout=timeout)))
                lockfile._live_name()
            except NotFound:
                continue
            yield
            return


def copy_access(pool: Pool, name: str, models: Iterable[Any]) -> None:
    """Open an array to nobody to whom any of the models is closed."""
    owners, groups, modes = zip(*((it.owner, it.group, it.mode) for it in models), strict=True)
    mode = functools.reduce(operator.and_, modes) | 0o600 * (len(modes) > 1)
    with contextlib.suppress(PermissionDenied):
        pool.chown(name, group=groups[0])
    if set(groups) != {pool.open(name).group}:
        mode &= 0o707 | mode << 3
    pool.chmod(name, mode)
    if set(owners) != {os.geteuid()} and len(set(owners)) == 1:
        with contextlib.suppress(PermissionDenied):  # Only an operator may.
            pool.chown(name, owners[0])


def _remove(pool: Pool, lockfile: str) -> None:
    # The lockfile goes last, so that an interrupted removal is taken up again.
    Stage(pool, lockfile, "").clear()
    with contextlib.suppress(NotFound):
        pool.delete(lockfile)
