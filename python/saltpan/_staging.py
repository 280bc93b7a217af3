"""Changing a whole dataset at once: new arrays and groups are built hidden, and then moved.

They are built under a private group in `.staging`, their *home*, which the builder keeps locked.
Locks die with their process, and the directory deletes a home that nobody holds
(crates/saltpan-directory/src/commands/abandoned.rs).
"""

import contextlib
import os
import secrets
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import BrokenExecutor
from functools import cache
from typing import Any

from numpy.typing import NDArray

from saltpan import _access, _dataset, _encoding, _inheritance, _locks, _native
from saltpan._advice import command
from saltpan._dataset import Dataset, Variable, lineage, reopen
from saltpan._hidden import RESUMABLE_PREFIX as RESUMABLE_PREFIX
from saltpan._indexing import slabs
from saltpan._receipt_tables import ORIGIN_KEY, Scope, origin_of
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import (
    AlreadyExists,
    Conflict,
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
_DEAD_BUILDER_S = 12
"""By then the pool has freed the locks of a builder that died with its node."""
_HOME_MODE = 0o700


class Stage:
    """What is hidden under one home, and is to become part of the dataset `name`."""

    def __init__(self, pool: Pool, home: str, name: str, group_of: str = "") -> None:
        self.pool, self.home, self._name = pool, home, name
        self._whole = group_of or name
        self.root = f"{home}/new"
        """The hidden group that stands for `name`."""
        self.revision = Revision(pool)
        """The commit that publishes it."""
        self.is_private = False
        """Whether the new arrays are for their owner alone, wherever they go."""
        self._groups: list[str] = []
        self._host = nearest_group(pool, name)
        """The group that was to take it when the work began."""

    def create(self, dataset: Dataset) -> list[Array]:
        """Make its groups, with their attributes, and return an empty array for each variable."""
        for path in sorted(dataset.groups, key=lambda path: (bool(path), path.count("/"))):
            name, texts = f"{self.root}/{path}".rstrip("/"), dataset.groups[path].texts()
            self._groups.append(
                self.pool._connection().create_group(name, *texts, None, False).name
            )
        return [
            self.pool._create(
                f"{self.root}/{variable.path}",
                variable.shape,
                variable.dtype,
                scratch=variable.scratch,
                fill_value=variable.fill_value,
                attrs=variable.attrs,
                dims=variable.dims,
                storage=variable.storage,
                mode=0o600,  # Until it is published, whatever has become of the home.
            )
            for variable in dataset.variables
        ]

    def open(self, name: str) -> Array:
        """A resumable home's name can be guessed, so another user may have used it first."""
        array = self.pool.open(name)
        if array.owner != os.geteuid():
            raise PermissionDenied(f"another user has made {name!r}; ask an operator to delete it")
        return array

    def read(self) -> Dataset:
        """What this user has staged for the dataset, as live arrays."""
        staged = self.pool._tree(self.root)
        arrays = [Array(self.pool, it) for it in staged.arrays if it.owner == os.geteuid()]
        return _dataset.from_nodes(self.root, arrays, staged.groups)

    def publish_new(self, arrays: Sequence[Array]) -> None:
        """Commit these arrays and the groups as a new dataset, if its name is still free."""
        for each in arrays:
            self.revision.expect(each._id, each.name)
        if blank := check_free(self.pool, self._name):
            self.revision.expect(blank.id, blank.name, version=blank.version)
        self.check_host()
        self.revision.rename({self.root: self._name}, replace=bool(blank), inherit=True)
        self._give_the_datasets_access(arrays)
        # A server leaves out an array that is less open than its group.
        for hidden in self._groups if self.is_private else ():
            self.revision.set_access(self._final(hidden), mode=0o700)
        try:
            self.revision.commit()
        except Conflict as error:
            if error.name == self._name:
                check_free(self.pool, self._name)
            raise

    def graft(self, arrays: Sequence[Array], staying: Container[str]) -> None:
        """Add the edits that move these arrays, and the groups that are new, into their places.

        `staying` has the names of the groups that the dataset will have by then.
        """
        moves = {}
        for hidden in (*(each.name for each in arrays), *self._groups):
            inner = lineage(hidden)[self.root.count("/") :]
            if outermost := next((at for at in inner if self._final(at) not in staying), None):
                moves[outermost] = self._final(outermost)
        for each in arrays:
            self.revision.expect(each._id, each.name)
        self.check_host()
        self.revision.rename(moves, inherit=True)
        self._give_the_datasets_access(arrays)

    def check_host(self) -> None:
        """Anyone can take a free name while the values are written, and must not get them."""
        if (host := nearest_group(self.pool, self._name)) is None:
            return
        self.revision.expect(host.id, host.name)
        if host.id != (self._host and self._host.id) and _access.is_a_strangers(self.pool, host):
            made = f"{host.name!r} was made meanwhile, by uid {host.owner}"
            raise AlreadyExists(f"{made}; pick another name")

    def _give_the_datasets_access(self, arrays: Sequence[Array]) -> None:
        """A group's mode does not guard values, so users close a dataset by closing its arrays.

        Each new one gets the permissions of the array that had its name, or else those of the
        dataset's arrays. It keeps what it inherits if there are none, or if they follow a shared
        group. Either way it is no more open than the variables of the rest of its tree.
        """
        live = self.pool._tree(self._whole, with_attrs=False)
        groups, olds = {it.name: it for it in live.groups}, {it.name: it for it in live.arrays}
        models = [it for it in live.arrays if it.name.startswith(f"{self._name}/")] or live.arrays
        others = [it for it in live.arrays if not it.name.startswith(f"{self._name}/")]
        others += _variables_around(self.pool, self._whole)

        @cache
        def usual(parent: str) -> dict[str, int | None]:
            inherits = not models or (
                bool(parent) and _access.passes_on_its_access(groups[parent], models)
            )
            access = {} if inherits else _access.like(self.pool, models)
            return _access.no_more_open(access, groups.get(parent, self._host), others)

        for name in (self._final(each.name) for each in arrays):
            parent = next((at for at in reversed(lineage(name)[:-1]) if at in groups), "")
            access = _access.like(self.pool, [olds[name]]) if name in olds else usual(parent)
            if access := access | {"mode": 0o600} if self.is_private else access:
                self.revision.set_access(name, **access)

    def _final(self, hidden: str) -> str:
        return self._name + hidden.removeprefix(self.root)

    @contextlib.contextmanager
    def copying_in(
        self,
        pairs: Sequence[tuple[Array, Array]],
        convert: Callable[[Array, NDArray[Any]], NDArray[Any]] = lambda _, values: values,
        scopes: Mapping[int, Scope] | None = None,
    ) -> Iterator[None]:
        """Copy each stored array, given as a snapshot has it, to the start of a longer one.

        The stored arrays stay locked during the block, which is to commit the revision. That
        replaces them, and is refused if they change after the lock is taken. The longer ones have
        the snapshot's length and attributes, so a change to those before then is refused here.

        They inherit the receipts of keys. `scopes` are those of the append's own key, by array id.
        """
        live = [reopen(old) for old, _ in pairs]
        with _locks.locked(lock := self.pool.transaction(*(each.update() for each in live))):
            self.revision.expect_locked(lock)
            infos, tables = [each._describe() for each in live], _inheritance.Tables(self.pool)
            for source, now, (old, new) in zip(live, infos, pairs, strict=True):
                # Appends take no lock, and locks go with their node.
                self.revision.expect(now.id, now.name, entry=lock.version, bytes=lock.version)
                # An import's retry shares the longer array, and may publish it meanwhile.
                (fence := Revision(self.pool)).expect(now.id, now.name, bytes=lock.version)
                then = old._describe()
                if (now.shape, now.attrs, now.dims) != (then.shape, then.attrs, then.dims):
                    raise Refused(f"{old.name!r} was changed or lengthened meanwhile; append again")
                for slab in slabs(old.shape, old.dtype.itemsize, _COPIED_BYTES):
                    index = (*slab, *map(slice, old.shape[len(slab) :]))
                    new._assign(fence.attach(new.write(index)), convert(old, source[index]))
                group = nearest_group(self.pool, now.name.rpartition("/")[0])
                group_id, at = group.id if group else None, lock.version or 0
                receipts = tables.receipts(now, group_id, at, is_rewrite=True)
                if (scope := (scopes or {}).get(now.id)) and scope not in receipts.scopes:
                    receipts = receipts._replace(scopes=(*receipts.scopes, scope))
                _inheritance.hand_on(receipts, new, now.mode)
                self.revision.expect(new._id, new.name)
                storage = _encoding.decode_attrs(new._describe().storage)
                storage[ORIGIN_KEY] = [new._id, origin_of(then)]
                text = _encoding.encode_attrs(storage)
                self.revision.edit("SetStorage", name=new.name, storage=text)
            names = {new.name: old.name for old, new in pairs}
            self.revision.rename(names, replace=True, inherit=True)
            yield

    def clear(self) -> None:
        """Delete all that is under the home, in one change."""
        revision = Revision(self.pool)
        for name in self.pool.open_group(self.home).children:
            revision.delete(name, recursive=True)
        revision.commit()
        self._groups.clear()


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
    _native.check_not_staged(f"{name}/")
    home = resumable_home(pool, key) if key else f"{STAGING_PREFIX}/{secrets.token_hex(8)}"
    built = Stage(pool, home, name, group_of)
    built.revision = revision or built.revision
    with built.revision, contextlib.ExitStack() as stack:
        try:
            held = _hold_home(pool, home, stack, built.revision)
        except Unavailable as error:
            hint = "; the same import may be running already" * bool(key)
            raise Unavailable(f"{error}{hint}") from None
        # Once the pool has deleted it, anyone can make another of its name.
        built.revision.expect(held.id, held.name)
        is_kept = False
        try:
            remove_abandoned(pool)
            yield built
        except (AlreadyExists, NotFound, PermissionDenied, Refused) as error:
            if not _is_gone(pool, held):
                is_kept = bool(key) and error.reason == "unlocked"
                raise
            problem = "its node lost touch with the pool, which deleted the unfinished write"
            kind = Refused if isinstance(error, Refused) else Unavailable
            raise kind(f"{problem}; nothing was changed, so try again") from error
        except (BrokenExecutor, KeyboardInterrupt, OutcomeUnknown, Unavailable):
            is_kept = bool(key)
            raise
        finally:
            if not is_kept:
                with contextlib.suppress(Error):  # What is left is removed as abandoned.
                    _remove(pool, held)


def resumable_home(pool: Pool, key: str) -> str:
    """The one that this user has for a key, or else a free name. Others can guess the key."""
    name = RESUMABLE_PREFIX + key
    listed = pool._connection().list_staged(name[:-1])  # It gives only longer names.
    is_taken = any(it.name == name for each in (listed.arrays, listed.groups) for it in each)
    own = (it.name for it in listed.groups if it.name.startswith(name) and _is_own_home(it))
    return next(own, f"{name}-{secrets.token_hex(8)}" if is_taken else name)


def receipts(pool: Pool, start: str) -> list[str]:
    """This user's receipts whose names begin so."""
    listed = pool._connection().list_staged(start).arrays
    return [it.name for it in listed if it.owner == os.geteuid()]


def expect_lengths(
    revision: Revision,
    pool: Pool,
    name: str,
    seen: Iterable[Variable],
    sizes: Mapping[str, int | None],
) -> Snapshot | None:
    """Make a commit depend on the lengths of dimensions, and return the dataset as it is now.

    The write was fitted to the variables in `seen`. Others that have come since must have these
    `sizes`, and no dimension whose size is `None`: the write lengthens that.
    """
    known = {each.data._id: each.data for each in seen}
    now, present = None, {}
    with contextlib.suppress(NotFound):
        now = pool.snapshot(name)
        present = {each._id: each for each in now.values()}
        revision.expect_same_names(now.groups.get(name), now.version)
    for id, array in (present | known).items():
        shared = [(axis, dim) for axis, dim in enumerate(array.dims or ()) if dim in sizes]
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


def check_free(pool: Pool, name: str) -> _native.GroupInfo | None:
    """Raises unless the caller may give a new dataset this name.

    A group of their own that has no children and no attributes is not in the way, and is returned.
    """
    if not name:
        return None
    found = pool._tree(name, with_attrs=False)
    if len(found.groups) == 1 and not found.arrays and found.groups[0].owner == os.geteuid():
        with contextlib.suppress(NotFound):
            group = pool._connection().open_group(name)
            if group.version <= found.version and not _dataset.GroupMetadata.of(group).attrs:
                return group
    if taken := [*(it.name for it in found.arrays), *(it.name for it in found.groups)]:
        raise AlreadyExists(
            f"{taken[0]!r} exists; pick another name, or run {command('saltpan rm -r', name)}"
        )
    check_may_publish(pool, name)
    return None


def check_may_publish(pool: Pool, name: str) -> None:
    """Raises unless the caller may add to the group of this name, or else to the nearest above."""
    if group := nearest_group(pool, name):
        _access.check_may_add(pool, group)


def remove_abandoned(pool: Pool) -> None:
    """Delete this user's leftovers now, not in a few seconds, since a retry needs their flash."""
    for group in pool._connection().list_staged(f"{STAGING_PREFIX}/").groups:
        if _is_own_home(group) and not group.name.startswith(RESUMABLE_PREFIX):
            with (
                contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable),
                _locks.holding(pool, group, timeout=0),
            ):
                _remove(pool, group)


def is_held(pool: Pool, home: str) -> bool:
    """Whether a builder is at work under a home."""
    try:
        with (
            contextlib.suppress(NotFound),
            _locks.holding(pool, pool._connection().open_group(home), timeout=0),
        ):
            pass
    except (Deadlock, Unavailable):
        return True
    return False


def nearest_group(pool: Pool, name: str) -> _native.GroupInfo | None:
    for above in reversed(lineage(name)):
        with contextlib.suppress(NotFound):
            return pool._connection().open_group(above)
    return None


def _variables_around(pool: Pool, name: str) -> list[_native.ArrayInfo]:
    """Those of the dataset, if there is one, of which a name is a subgroup.

    A group with no variables of its own only collects datasets. So does one that others write to,
    as far as their arrays go.
    """
    if (root := _dataset.root_of(pool, name)) == name:
        return []
    live = pool._tree(root, with_attrs=False)
    homes = {each.name.rpartition("/")[0] for each in live.arrays} & {*lineage(name)[:-1]}
    if not homes:
        return []
    whole = min(homes)
    owners = {os.geteuid(), *(each.owner for each in live.groups if each.name == whole)}
    return [
        each
        for each in pool._arrays(whole, with_attrs=False)
        if each.owner in owners and not each.name.startswith(f"{name}/")
    ]


def _hold_home(
    pool: Pool, name: str, stack: contextlib.ExitStack, revision: Revision
) -> _native.GroupInfo:
    """Lock the home of this name. Until then, its last holder or a cleaner may delete it."""
    while True:
        with contextlib.suppress(NotFound):
            home = pool._connection().create_group(name, "{}", "{}", _HOME_MODE, True)
            if not _is_own_home(home):
                advice = "ask an operator to delete it"
                raise PermissionDenied(f"another user has made {name!r}; {advice}")
            revision.expect_locked(stack.enter_context(_locks.holding(pool, home, _DEAD_BUILDER_S)))
            return home


def _is_own_home(group: _native.GroupInfo) -> bool:
    return (group.name.count("/"), group.owner, group.mode) == (1, os.geteuid(), _HOME_MODE)


def _is_gone(pool: Pool, home: _native.GroupInfo) -> bool:
    try:
        return pool._connection().open_group(home.name).id != home.id
    except Error as error:
        return isinstance(error, NotFound)


def _remove(pool: Pool, home: _native.GroupInfo) -> None:
    revision = Revision(pool)
    revision.expect(home.id, home.name)  # A retry may have made another of its name.
    revision.delete(home.name, recursive=True)
    revision.commit()
