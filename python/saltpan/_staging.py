"""Making a whole dataset appear at once: it is built under hidden names, then renamed.

Its builder holds a lock on one more hidden array, the claim, from before it makes the others until
after it has renamed them. Locks die with their process, so whoever gets a claim's lock knows that
the arrays under it were abandoned, and deletes them while holding it.
"""

import contextlib
import os
import secrets
import time
from collections.abc import Iterator, Sequence
from typing import Any, Literal

from saltpan._dataset import Dataset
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
_RESUMABLE_S = 24 * 3600
_DEAD_BUILDER_S = 12
"""By then the pool has freed the locks of a builder that died with its node."""


@contextlib.contextmanager
def staged(
    pool: Pool,
    name: str,
    dataset: Dataset,
    taken: Literal["refuse", "replace", "keep"] = "refuse",
    first_position: int = 0,
) -> Iterator[list[Array]]:
    """Give an empty array for each variable. If the block succeeds, publish them under `name`.

    `taken` says what becomes of the arrays that are under that name already.
    """
    name = name.rstrip("/")
    if taken == "refuse" or not name:
        check_free(pool, name)
    with _claimed(pool) as claim:
        arrays = create(pool, claim, dataset, first_position)
        yield arrays
        names = [f"{name}/{variable.path}" for variable in dataset.variables]
        publish(pool, claim, arrays, names, pool.list(name) if taken == "replace" else [])


def check_free(pool: Pool, name: str) -> None:
    """Raises unless a new dataset may have this name."""
    if not name:
        raise ValueError('a dataset needs a name, such as "ocean"')
    if found := pool.list(name):
        raise AlreadyExists(
            f"{found[0]!r} exists; pick another name, or run `saltpan rm -r {name}`"
        )


def create(pool: Pool, claim: str, dataset: Dataset, first_position: int = 0) -> list[Array]:
    """An empty array for each variable, under a claim."""
    if not dataset.variables:
        raise ValueError("the dataset has no variables")
    return [
        pool.create(
            f"{claim}/new/{variable.path}",
            variable.shape,
            variable.dtype,
            fill_value=variable.fill_value,
            attrs=dataset.stored_attrs(position, first_position),
        )
        for position, variable in enumerate(dataset.variables)
    ]


@contextlib.contextmanager
def lengthened(pool: Pool, growth: Sequence[tuple[Array, int, int]]) -> Iterator[list[Array]]:
    """For each (array, axis, more), give a copy that is so much longer along that axis.

    If the block succeeds, the copies take the arrays' places. Those are locked until they have been
    deleted, so that no write to them is lost.
    """
    olds = [old for old, _, _ in growth]
    lock = pool.transaction(*(old.update() for old in olds))
    with locked(lock), _claimed(pool) as claim:
        copies = []
        for number, ((old, axis, more), shape) in enumerate(zip(growth, lock.shapes, strict=True)):
            longer = [length + more * (each == axis) for each, length in enumerate(shape)]
            like = {"scratch": old.scratch, "fill_value": old.fill_value, "attrs": old.attrs.copy()}
            copy = pool.create(f"{claim}/new/{number}", longer, old.dtype, mode=old.mode, **like)
            copy.chown(old.owner, old.group)
            for slab in slabs(shape, old.dtype.itemsize, _COPIED_BYTES):
                copy[(*slab, *map(slice, shape[len(slab) :]))] = old[slab]
            copies.append(copy)
        yield copies
        if any(old.shape != shape for old, shape in zip(olds, lock.shapes, strict=True)):
            raise Refused("rows were appended to the dataset meanwhile; append again")
        names = [old.name for old in olds]
        publish(pool, claim, copies, names, names)


def publish(
    pool: Pool,
    claim: str,
    arrays: Sequence[Array],
    names: Sequence[str],
    replaced: Sequence[str] = (),
) -> None:
    """One change names the arrays, and moves those that they replace to where they are deleted."""
    away = {name: f"{claim}/old/{number}" for number, name in enumerate(replaced)}
    pool.rename(away | {array.name: name for array, name in zip(arrays, names, strict=True)})


def remove_abandoned(pool: Pool) -> None:
    """Delete what this user's interrupted imports left behind, unless they may yet be resumed."""
    for name in {"/".join(name.split("/")[:2]) for name in pool.list(STAGING_PREFIX)}:
        with contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable):
            claim = pool.open(name)
            if claim.attrs.get("keep_until", 0) < time.time():
                with locked(claim.update(timeout=0)):
                    _remove(pool, name)


@contextlib.contextmanager
def resumable(pool: Pool, key: str) -> Iterator[str]:
    """Give the claim that this key always has, with whatever an earlier attempt left under it.

    It is kept for a day if the block is interrupted or the pool fails it, and otherwise deleted.
    """
    name, attrs = f"{STAGING_PREFIX}/{key}", {"keep_until": time.time() + _RESUMABLE_S}
    try:
        claim = pool.create(name, 1, "u1", attrs=attrs, mode=0o600)
    except AlreadyExists:
        claim = open_own(pool, name)
        claim.attrs = attrs
    remove_abandoned(pool)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(locked(claim.update(timeout=_DEAD_BUILDER_S)))
        except Unavailable as error:
            raise Unavailable(f"the same import may be running already: {error}") from None
        is_kept = False
        try:
            yield name
        except (KeyboardInterrupt, Unavailable):
            is_kept = True
            raise
        finally:
            if not is_kept:
                with contextlib.suppress(Error):
                    _remove(pool, name)


def open_own(pool: Pool, name: str) -> Array:
    """A resumable claim's name can be guessed, so another user may have put an array there."""
    array = pool.open(name)
    if array.owner != os.geteuid():
        raise PermissionDenied(f"another user has made {name!r}; ask an operator to delete it")
    return array


def is_held(pool: Pool, claim: str) -> bool:
    """Whether a builder is at work under a claim."""
    try:
        with contextlib.suppress(NotFound), locked(pool.open(claim).update(timeout=0)):
            pass
    except Unavailable:
        return True
    return False


def clear(pool: Pool, claim: str) -> None:
    """Delete the arrays under a claim, in the order of their names."""
    for name in pool.list(claim):
        if name != claim:
            with contextlib.suppress(NotFound):
                pool.delete(name)


@contextlib.contextmanager
def _claimed(pool: Pool) -> Iterator[str]:
    """Give a new hidden name to build under, and delete what is left under it afterwards."""
    remove_abandoned(pool)
    with contextlib.ExitStack() as stack:
        while True:
            claim = pool.create(f"{STAGING_PREFIX}/{secrets.token_hex(8)}", 1, "u1", mode=0o600)
            # Until it is locked it looks abandoned, and another import may delete it.
            with contextlib.suppress(NotFound):
                stack.enter_context(locked(claim.update()))
                if claim.name in pool:
                    break
        try:
            yield claim.name
        finally:
            with contextlib.suppress(Error):  # What is left is removed by the next import.
                _remove(pool, claim.name)


@contextlib.contextmanager
def locked(transaction: Transaction[Any]) -> Iterator[None]:
    """Ends with an abort, since a commit could fail after the dataset has been published."""
    try:
        transaction._begin()
        yield
    finally:
        with contextlib.suppress(Error):
            transaction._abandon()


def _remove(pool: Pool, claim: str) -> None:
    # The claim goes last, so that an interrupted removal is taken up again.
    clear(pool, claim)
    with contextlib.suppress(NotFound):
        pool.delete(claim)
