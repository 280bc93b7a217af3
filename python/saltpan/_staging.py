"""Making a whole dataset appear at once: it is built under hidden names, then renamed.

Its builder holds a lock on one more hidden array, the claim, from before it makes the others until
after it has renamed them. Locks die with their process, so whoever gets a claim's lock knows that
the arrays under it were abandoned, and deletes them while holding it.
"""

import contextlib
import secrets
from collections.abc import Iterator

from saltpan._dataset import Dataset
from saltpan.array import Array
from saltpan.errors import AlreadyExists, Deadlock, Error, NotFound, PermissionDenied, Unavailable
from saltpan.pool import STAGING_PREFIX, Pool


@contextlib.contextmanager
def staged(pool: Pool, name: str, dataset: Dataset) -> Iterator[list[Array]]:
    """Give an empty array for each variable. If the block succeeds, publish them under `name`."""
    name = name.rstrip("/")
    if not name:
        raise ValueError('a dataset needs a name, such as "ocean"')
    if not dataset.variables:
        raise ValueError("the dataset has no variables")
    if taken := pool.list(name):
        raise AlreadyExists(
            f"{taken[0]!r} exists; pick another name, or run `saltpan rm -r {name}`"
        )
    remove_abandoned(pool)
    with _claimed(pool) as claim:
        arrays = [
            pool.create(
                f"{claim}/{variable.path}",
                variable.shape,
                variable.dtype,
                attrs=dataset.stored_attrs(position),
            )
            for position, variable in enumerate(dataset.variables)
        ]
        yield arrays
        pool.rename({array.name: name + array.name[len(claim) :] for array in arrays})


def remove_abandoned(pool: Pool) -> None:
    """Delete what this user's interrupted imports left behind."""
    for claim in {"/".join(name.split("/")[:2]) for name in pool.list(STAGING_PREFIX)}:
        with (
            contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable),
            _locked(pool.open(claim), timeout=0),
        ):
            _remove(pool, claim)


@contextlib.contextmanager
def _claimed(pool: Pool) -> Iterator[str]:
    """Give a new hidden name to build under, and delete what is left under it afterwards."""
    with contextlib.ExitStack() as stack:
        while True:
            claim = pool.create(f"{STAGING_PREFIX}/{secrets.token_hex(8)}", 1, "u1", mode=0o600)
            # Until it is locked it looks abandoned, and another import may delete it.
            with contextlib.suppress(NotFound):
                stack.enter_context(_locked(claim, timeout=None))
                if claim.name in pool:
                    break
        try:
            yield claim.name
        finally:
            with contextlib.suppress(Error):  # What is left is removed by the next import.
                _remove(pool, claim.name)


@contextlib.contextmanager
def _locked(claim: Array, timeout: float | None) -> Iterator[None]:
    """Ends with an abort, since a commit could fail after the dataset has been published."""
    transaction = claim.update(timeout=timeout)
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
