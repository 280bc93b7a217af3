"""Making a whole dataset appear at once: it is built under hidden names, then renamed.

Its builder holds a lock on one more hidden array, the claim, from before it makes the others until
after it has renamed them. Locks die with their process, so whoever gets a claim's lock knows that
the arrays under it were abandoned, and deletes them while holding it.
"""

import contextlib
import secrets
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
    if not name:
        raise ValueError('a dataset needs a name, such as "ocean"')
    if not dataset.variables:
        raise ValueError("the dataset has no variables")
    if taken == "refuse" and (found := pool.list(name)):
        raise AlreadyExists(
            f"{found[0]!r} exists; pick another name, or run `saltpan rm -r {name}`"
        )
    with _claimed(pool) as claim:
        arrays = [
            pool.create(
                f"{claim}/new/{variable.path}",
                variable.shape,
                variable.dtype,
                fill_value=variable.fill_value,
                attrs=dataset.stored_attrs(position, first_position),
            )
            for position, variable in enumerate(dataset.variables)
        ]
        yield arrays
        names = [f"{name}/{variable.path}" for variable in dataset.variables]
        _publish(pool, claim, arrays, names, pool.list(name) if taken == "replace" else [])


@contextlib.contextmanager
def lengthened(pool: Pool, growth: Sequence[tuple[Array, int, int]]) -> Iterator[list[Array]]:
    """For each (array, axis, more), give a copy that is so much longer along that axis.

    If the block succeeds, the copies take the arrays' places. Those are locked until they have been
    deleted, so that no write to them is lost.
    """
    olds = [old for old, _, _ in growth]
    lock = pool.transaction(*(old.update() for old in olds))
    with _locked(lock), _claimed(pool) as claim:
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
        _publish(pool, claim, copies, names, names)


def _publish(
    pool: Pool, claim: str, arrays: Sequence[Array], names: Sequence[str], replaced: Sequence[str]
) -> None:
    """One change names the arrays, and moves those that they replace to where they are deleted."""
    away = {name: f"{claim}/old/{number}" for number, name in enumerate(replaced)}
    pool.rename(away | {array.name: name for array, name in zip(arrays, names, strict=True)})


def remove_abandoned(pool: Pool) -> None:
    """Delete what this user's interrupted imports left behind."""
    for claim in {"/".join(name.split("/")[:2]) for name in pool.list(STAGING_PREFIX)}:
        with (
            contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable),
            _locked(pool.open(claim).update(timeout=0)),
        ):
            _remove(pool, claim)


@contextlib.contextmanager
def _claimed(pool: Pool) -> Iterator[str]:
    """Give a new hidden name to build under, and delete what is left under it afterwards."""
    remove_abandoned(pool)
    with contextlib.ExitStack() as stack:
        while True:
            claim = pool.create(f"{STAGING_PREFIX}/{secrets.token_hex(8)}", 1, "u1", mode=0o600)
            # Until it is locked it looks abandoned, and another import may delete it.
            with contextlib.suppress(NotFound):
                stack.enter_context(_locked(claim.update()))
                if claim.name in pool:
                    break
        try:
            yield claim.name
        finally:
            with contextlib.suppress(Error):  # What is left is removed by the next import.
                _remove(pool, claim.name)


@contextlib.contextmanager
def _locked(transaction: Transaction[Any]) -> Iterator[None]:
    """Ends with an abort, since a commit could fail after the dataset has been published."""
    try:
        transaction._begin()
        yield
    finally:
        with contextlib.suppress(Error):
            transaction._abandon()


def _remove(pool: Pool, claim: str) -> None:
    # The claim goes last, so that an interrupted removal is taken up again.
    for name in sorted(pool.list(claim), reverse=True):
        with contextlib.suppress(NotFound):
            pool.delete(name)
