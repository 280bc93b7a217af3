"""Several ordinary users of one pool, all played by a test that runs as root."""

import contextlib
import os
from collections.abc import Iterator

import numpy as np
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset
from standins import StandIns

ALICE, BOB, CAROL, OCEAN = 61001, 61002, 61003, 62000
"""Alice and Bob are in the Unix group `OCEAN`."""


@contextlib.contextmanager
def acting(stand_ins: StandIns, uid: int, umask: int = 0o022) -> Iterator[saltpan.Pool]:
    """A connection of that user's, who this process is meanwhile."""
    groups, own_umask = os.getgroups(), os.umask(umask)
    os.setgroups([OCEAN] * (uid in (ALICE, BOB)))
    os.setegid(uid)
    os.seteuid(uid)
    try:
        yield saltpan.connect(stand_ins.dir, node=uid % 3)
    finally:
        os.seteuid(0)
        os.setegid(0)
        os.setgroups(groups)
        os.umask(own_umask)


def write_step(pool: saltpan.Pool, name: str, value: float = 7, **options: object) -> None:
    """Time is the second axis of `level`, so an append replaces that with a longer array."""
    step = xr.Dataset({"level": (("station", "time"), np.full((3, 1), float(value)))})
    write_dataset(step, name, pool=pool, **options)


def seen(pool: saltpan.Pool, name: str, snapshot: str | None = None) -> set[float]:
    """The values that a user gets from an array. None, if they are refused."""
    try:
        array = pool.open_snapshot(snapshot)[name] if snapshot else pool.open(name)
        return {*array[...].ravel().tolist()}
    except (saltpan.PermissionDenied, saltpan.NotFound):
        return set()
