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
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import BrokenExecutor
from typing import Any

from numpy.typing import NDArray

from saltpan import _native, _owners
from saltpan._dataset import Dataset, Variable, reopen
from saltpan._indexing import slabs
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import (
    AlreadyExists,
    Deadlock,
    Error,
    NotFound,
    OutcomeUnknown,
    PermissionDenied,
    Refused,
    Unavailable,
)
from saltpan.pool import STAGING_PREFIX, Pool
from saltpan.snapshot import Snapshot
from saltpan.transaction import Transaction

_COPIED_BYTES = 4 << 20
RESUMABLE_PREFIX = f"{STAGING_PREFIX}/import-"
"""The directory keeps these lockfiles for a day."""
_DEAD_BUILDER_S = 12
"""By then the pool has freed the locks of a builder that died with its node."""
_POLL_S = 0.02


class Stage:
    """The hidden arrays under one lockfile, which are to become part of the dataset `name`."""

    def __init__(self, pool: Pool, lockfile: str, name: str, group_of: str = "") -> None:
        self.pool, self.lockfile, self._name = pool, lockfile, name
        self._whole = group_of or name
        self.root = f"{lockfile}/new"
        self.found: list[_native.ArrayInfo] = []
        """The dataset's arrays when the work began. Later owners give no permissions."""
        self.revision = Revision(pool)
        """The commit that publishes them."""
        self._old_names: dict[str, str] = {}
        """Of the arrays that longer copies replace. A lone array has its dataset's own name."""

    def create(self, dataset: Dataset, first_position: int = 0) -> list[Array]:
        """An empty array for each variable."""
        if not dataset.variables:
            raise ValueError("the dataset has no variables")
        if not all(isinstance(each.data, Array) for each in dataset.variables):
            _owners.check_heir(self.pool, self.found)
        mode = 0o600 if self.found else None  # Until it is published.
        return [
            self.pool.create(
                f"{self.root}/{variable.path}",
                variable.shape,
                variable.dtype,
                scratch=variable.scratch,
                fill_value=variable.fill_value,
                attrs=dataset.stored_attrs(position, first_position, self._name),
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

    def publish_new(self, arrays: Sequence[Array]) -> None:
        """Make arrays a new dataset, unless this user has made another of its name meanwhile.

        What strangers have put under its name gives them no say in its permissions.
        """
        with publish_lock(self.pool, self._name):
            for info in (earlier := self.pool._arrays(self._name, with_attrs=False)):
                if info.owner == os.geteuid():
                    raise AlreadyExists(f"{info.name!r} was made meanwhile; pick another name")
            if earlier:
                warnings.warn(
                    f"this name mixes the arrays of several users; uid {earlier[0].owner} has made "
                    f"{earlier[0].name!r} meanwhile, so other readers need `owners=[UID]`",
                    stacklevel=2,
                )
            if self._whole != self._name:
                self._copy_access(self._names(arrays), self._whole)
            self.revision.expect_no_others(self._name)
            self._commit(arrays)

    def publish(self, arrays: Sequence[Array], replacing: Iterable[_native.ArrayInfo] = ()) -> None:
        """Commit the revision, which gives arrays their names and deletes those in `replacing`.

        Each gets the permissions of the array that had its name, or else those of its dataset.
        """
        names = self._names(arrays)
        self._copy_access(names, self._name if self.pool.list(self._name) else self._whole)
        self.revision.replace(replacing)
        self._commit(arrays)

    def _commit(self, arrays: Sequence[Array]) -> None:
        names = self._names(arrays)
        for each in arrays:
            self.revision.rename(each._id, each.name, names[each.name])
        self.revision.commit()

    def _copy_access(self, names: dict[str, str], under: str) -> None:
        whole = _owners.members(self.pool, self._whole)
        owners = {os.geteuid(), *(it.owner for it in self.found)}
        whole = [it for it in whole if it.owner in owners]
        present = {it.name: it for it in whole if f"{it.name}/".startswith(f"{under}/")}
        present = present or {it.name: it for it in whole}
        for hidden, name in names.items() if present else ():
            models = [present[name]] if name in present else [*present.values()]
            # Another's array speaks for a dataset only if the rest is theirs too.
            is_doubtful = len({it.owner for it in whole}) > 1 and any(
                it.owner != os.geteuid() for it in models
            )
            copy_access(self.pool, hidden, whole if is_doubtful else models)

    def _names(self, arrays: Sequence[Array]) -> dict[str, str]:
        names = {each.name: self._name + each.name.removeprefix(self.root) for each in arrays}
        return {hidden: self._old_names.get(hidden, name) for hidden, name in names.items()}

    @contextlib.contextmanager
    def copying_in(
        self,
        pairs: Sequence[tuple[Array, Array]],
        convert: Callable[[Array, NDArray[Any]], NDArray[Any]] = lambda _, values: values,
    ) -> Iterator[list[_native.ArrayInfo]]:
        """Copy each stored array, given as a snapshot has it, to the start of a longer one.

        The stored arrays stay locked during the block, which is given them to replace. That is
        refused if they change after the lock is taken. The longer ones have the snapshot's length
        and attributes, so a change to those before then is refused here.
        """
        live = [reopen(old, self._name) for old, _ in pairs]
        self._old_names |= {new.name: old.name for old, new in pairs}
        with locked(lock := self.pool.transaction(*(each.update() for each in live))):
            infos = [each._describe() for each in live]
            for source, now, (old, new) in zip(live, infos, pairs, strict=True):
                # Appends take no lock, and locks go with their node.
                self.revision.expect(now.id, now.name, entry=lock.version, bytes=lock.version)
                # An import's retry shares the longer array, and may publish it meanwhile.
                (fence := Revision(self.pool)).expect(now.id, now.name, bytes=lock.version)
                if (tuple(now.shape), now.attrs) != (old.shape, old._describe().attrs):
                    raise Refused(f"{old.name!r} was changed or lengthened meanwhile; append again")
                for slab in slabs(old.shape, old.dtype.itemsize, _COPIED_BYTES):
                    index = (*slab, *map(slice, old.shape[len(slab) :]))
                    new._assign(fence.attach(new.write(index)), convert(old, source[index]))
            yield infos

    def clear(self) -> None:
        """Delete the arrays under the lockfile, in the order of their names."""
        for info in self.pool._connection().list_staged(f"{self.lockfile}/"):
            with contextlib.suppress(NotFound, PermissionDenied):  # Anyone can put one there.
                self.pool.delete(info.name)

    def arrays(self) -> list[Array]:
        """Those that this user has made for the dataset."""
        listed = self.pool._connection().list_staged(f"{self.root}/")
        return [self.open(info.name) for info in listed if info.owner == os.geteuid()]


@contextlib.contextmanager
def stage(
    pool: Pool,
    name: str,
    key: str | None = None,
    group_of: str = "",
    revision: Revision | None = None,
) -> Iterator[Stage]:
    """A place to build arrays for the dataset `name`. What is left there is deleted afterwards.

    With a `key`, it has whatever an earlier attempt with that key left. It is then kept for a day
    if the block is interrupted or the pool fails it. A new group takes its permissions from the
    dataset that it is a `group_of`.
    """
    if not name:
        raise ValueError('a dataset needs a name, such as "ocean"')
    lockfile = resumable_lockfile(pool, key) if key else f"{STAGING_PREFIX}/{secrets.token_hex(8)}"
    built = Stage(pool, lockfile, name, group_of)
    built.revision = revision or built.revision
    with built.revision, contextlib.ExitStack() as stack:
        try:
            stack.enter_context(_holding_lockfile(pool, built.lockfile, 0o600, _DEAD_BUILDER_S))
        except Unavailable as error:
            hint = "; the same import may be running already" * bool(key)
            raise Unavailable(f"{error}{hint}") from None
        is_kept = False
        try:
            built.open(lockfile)
            remove_abandoned(pool)
            built.found = pool._arrays(built._whole, with_attrs=False)
            yield built
        except (BrokenExecutor, KeyboardInterrupt, OutcomeUnknown, Unavailable):
            is_kept = bool(key)
            raise
        except (NotFound, Refused) as error:
            is_refused = isinstance(error, Refused)
            if lockfile not in str(error) or (is_refused and "has been deleted" not in str(error)):
                raise
            problem = "its node lost touch with the pool, which deleted the unfinished write"
            kind = Refused if is_refused else Unavailable
            raise kind(f"{problem}; nothing was changed, so try again") from error
        finally:
            if not is_kept:
                with contextlib.suppress(Error):  # What is left is removed as abandoned.
                    _remove(pool, built.lockfile)


def resumable_lockfile(pool: Pool, key: str) -> str:
    """The one that this user has for a key, or else a free name. Others can guess the key."""
    name = RESUMABLE_PREFIX + key
    listed = _starting_with(pool, name)
    own = ("/".join(it.name.split("/")[:2]) for it in listed if it.owner == os.geteuid())
    return next(own, f"{name}-{secrets.token_hex(8)}" if listed else name)


def receipts(pool: Pool, start: str) -> list[str]:
    """This user's receipts whose names begin so."""
    return [it.name for it in _starting_with(pool, start) if it.owner == os.geteuid()]


def append_lock(pool: Pool, name: str) -> contextlib.AbstractContextManager[Transaction[Any]]:
    """Make the appends to a dataset take turns, so that each sees what the last one left.

    A lock on the dataset's own arrays would not do: they may be empty, or be replaced.
    """
    return _dataset_lock(pool, "append", name)


def publish_lock(pool: Pool, name: str) -> contextlib.AbstractContextManager[Transaction[Any]]:
    """Held briefly: from looking at a dataset's names and attributes until they are changed."""
    return _dataset_lock(pool, "publish", name)


@contextlib.contextmanager
def _dataset_lock(pool: Pool, kind: str, name: str) -> Iterator[Transaction[Any]]:
    """Lock every lockfile that a user who may write the dataset has made for it.

    A stranger can take any fixed name, so there may be several. Each holder lists them again once
    it has its locks. So of two holders, the later would see a lockfile of the earlier.
    """
    start = f"{STAGING_PREFIX}/{kind}-{hashlib.sha256(name.encode()).hexdigest()[:32]}"
    while True:
        with contextlib.ExitStack() as stack:
            if not (lockfiles := _writers_lockfiles(pool, start, name)):
                _make_lockfile(pool, start, name)
                continue
            try:
                lock = pool.transaction(*(Array(pool, it).update() for it in lockfiles))
                stack.enter_context(locked(lock))
            except NotFound:
                continue
            except PermissionDenied:  # Its holder, or else the directory, will delete it.
                time.sleep(_POLL_S)
                continue
            held, now = lockfiles, _writers_lockfiles(pool, start, name)
            if {it.id for it in now} != {it.id for it in held}:
                continue
            try:
                yield lock
            finally:
                for each in held:
                    with contextlib.suppress(Error):
                        pool.delete(each.name)
            return


def _writers_lockfiles(pool: Pool, start: str, dataset: str) -> list[_native.ArrayInfo]:
    listed = _starting_with(pool, start)
    found = [it for it in listed if it.shape == [1] and it.name.count("/") == 1]
    if all(it.owner == os.geteuid() for it in found):
        return found
    arrays = _owners.members(pool, dataset)
    return [it for it in found if _owners.may_write(pool, it, arrays)]


def _make_lockfile(pool: Pool, start: str, dataset: str) -> None:
    """Its group shows that its maker may write the dataset, and it is open to that group alone."""
    arrays = _owners.members(pool, dataset)
    groups = sorted({it.group for it in arrays if _owners.is_shared(it)})
    name = f"{start}-{secrets.token_hex(8)}" if _starting_with(pool, start) else start
    with contextlib.suppress(AlreadyExists, NotFound, PermissionDenied):
        pool.create(name, 1, "u1", mode=0o600)
        if groups and not _owners.is_operator(pool):
            pool._change("SetAccess", name=name, owner=None, group=groups[0], mode=0o660)


def _starting_with(pool: Pool, start: str) -> list[_native.ArrayInfo]:
    return [it for it in pool._connection().list_staged(start[:-1]) if it.name.startswith(start)]


def expect_lengths(
    revision: Revision,
    pool: Pool,
    name: str,
    root: str,
    seen: Iterable[Variable],
    sizes: Mapping[str, int | None],
) -> Snapshot | None:
    """Make a commit depend on the lengths of dimensions, and return the dataset as it is now.

    `name` is the dataset `root`, or a group of it. The write was fitted to the variables in `seen`.
    Others that have come since must have these `sizes`, and no dimension whose size is `None`:
    the write lengthens that.
    """
    known = {each.data._id: each.data for each in seen}
    now = None
    with contextlib.suppress(NotFound):
        now = pool.snapshot(name)
    revision.expect_no_others(name, None if now is None else now.version)
    present = {} if now is None else {each._id: each for each in now.values()}
    infos = [each._describe() for each in present.values()]
    whole = [] if root == name else pool._arrays(root)
    strangers = {each.id for each in _owners.strangers(pool, [*infos, *whole])} - known.keys()
    present = {id: each for id, each in present.items() if id not in strangers}
    for id, array in (present | known).items():
        shared = [(axis, dim) for axis, dim in enumerate(array.dims or ()) if dim in sizes]
        if not shared and id in present:
            revision.expect(id)  # So that it does not count as new if its attributes change.
        for axis, dim in shared:
            wanted = array.shape[axis] if id in known else sizes[dim]
            if id not in present or present[id].shape[axis] != wanted:
                raise Refused(
                    f"{array.name!r} was made, replaced or resized meanwhile; write again"
                )
            revision.expect(id, array.name, length=None if axis else array.version)
    return now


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
    for info in pool._connection().list_staged(f"{STAGING_PREFIX}/"):
        is_lockfile = info.name.count("/") == 1 and not info.name.startswith(RESUMABLE_PREFIX)
        if is_lockfile and info.owner == os.geteuid():
            with (
                contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable),
                locked((lockfile := Array(pool, info)).update(timeout=0)),
            ):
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
                if not lockfile.size:
                    raise PermissionDenied(f"{name!r} locks nothing; ask an operator to delete it")
            except NotFound:
                continue
            yield
            return


def copy_access(pool: Pool, name: str, models: Sequence[Any]) -> None:
    """Open an array to nobody to whom any of the models is closed.

    Anyone can make a model. So those of others never open an array further than the umask would,
    except for an operator, who gives it to their owner.
    """
    owners, groups, modes = zip(*((it.owner, it.group, it.mode) for it in models), strict=True)
    mode = functools.reduce(operator.and_, modes) | 0o600 * (len(modes) > 1)
    if os.geteuid() not in owners and not _give_away(pool, name, set(owners)):
        usual = _native.default_mode()
        is_our_group = groups[0] == pool.open(name).group or any(map(_owners.is_shared, models))
        mode &= 0o700 | (usual if is_our_group else usual & (0o707 | usual << 3))
    with contextlib.suppress(PermissionDenied):
        pool.chown(name, group=groups[0])
    if set(groups) != {pool.open(name).group}:
        mode &= 0o707 | mode << 3
    pool.chmod(name, mode)


def _give_away(pool: Pool, name: str, owners: set[int]) -> bool:
    with contextlib.suppress(PermissionDenied):  # Only an operator may.
        if len(owners) == 1:
            pool.chown(name, owners.pop())
            return True
    return False


def _remove(pool: Pool, lockfile: str) -> None:
    # The lockfile goes last, so that an interrupted removal is taken up again.
    Stage(pool, lockfile, "").clear()
    with contextlib.suppress(NotFound):
        pool.delete(lockfile)
