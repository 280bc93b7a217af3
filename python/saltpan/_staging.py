"""Making a whole dataset appear at once: it is built under hidden names, then renamed.

Its builder holds a lock on the first of those arrays, the claim. Locks die with their process, so
whoever can take a claim's lock knows that the rest was abandoned.
"""

import contextlib
import secrets
import time
from collections.abc import Iterator

from saltpan._dataset import Dataset
from saltpan.array import Array
from saltpan.errors import AlreadyExists, Deadlock, Error, NotFound, PermissionDenied, Unavailable
from saltpan.pool import STAGING_PREFIX, Pool

_CLAIM_WAIT_S = 0.5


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
    claim = pool.create(f"{STAGING_PREFIX}/{secrets.token_hex(8)}", 1, "u1", mode=0o600)
    try:
        with claim.update().copying():
            arrays = [
                pool.create(
                    f"{claim.name}/{variable.path}",
                    variable.shape,
                    variable.dtype,
                    attrs=dataset.stored_attrs(position),
                )
                for position, variable in enumerate(dataset.variables)
            ]
            yield arrays
        # Not while the lock is held: its end call can fail, and must not do so after publishing.
        pool.rename({array.name: name + array.name[len(claim.name) :] for array in arrays})
    finally:
        with contextlib.suppress(Error):  # What is left is removed by the next import.
            _remove(pool, claim.name)


def remove_abandoned(pool: Pool) -> None:
    """Delete what this user's interrupted imports left behind."""
    claims = {"/".join(name.split("/")[:2]) for name in pool.list(STAGING_PREFIX)}
    for claim in claims:
        with contextlib.suppress(Deadlock, NotFound, PermissionDenied, Unavailable):
            if _is_free(pool, claim):
                # A live builder is without the lock for a moment, at its start and at its end.
                time.sleep(_CLAIM_WAIT_S)
                if _is_free(pool, claim):
                    _remove(pool, claim)


def _is_free(pool: Pool, claim: str) -> bool:
    try:
        with pool.open(claim).update(timeout=0).copying():
            return True
    except Unavailable:
        return False


def _remove(pool: Pool, claim: str) -> None:
    # The claim goes last, so that an interrupted removal is taken up again.
    for name in sorted(pool.list(claim), reverse=True):
        with contextlib.suppress(NotFound):
            pool.delete(name)
