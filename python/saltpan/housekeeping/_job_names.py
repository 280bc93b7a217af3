"""Keeping a job from being run again from its start, over the arrays that a backup has of it.

A job's record names versions and ids of one pool, so no backup has it. A backup of the whole pool
has its name instead, and a restore leaves a marker there, which `saltpan run` refuses.
"""

import contextlib
import os
import re
from collections import defaultdict
from collections.abc import Container, Iterable

from saltpan import _access
from saltpan._revision import Revision
from saltpan.errors import InDoubt
from saltpan.housekeeping._records import Live, ancestors_of
from saltpan.pool import Pool

_MARKER = {
    "shape": [0],
    "dtype": "|u1",
    "item_bytes": 1,
    "scratch": False,
    "attrs": '{"restored":true}',
}
"""Its attributes are `RESTORED` in crates/saltpan-client/src/team/record.rs."""
_RECORD = re.compile(r"\.jobs-(0|[1-9][0-9]*)/.+", re.DOTALL)
_BATCH_MARKERS = 256


def take(pool: Pool) -> list[str]:
    """The names of the caller's records, or for an operator of everyone's."""
    names: list[str] = []
    for uid in pool._connection().users() if _access.is_operator(pool) else [os.geteuid()]:
        with contextlib.suppress(InDoubt):  # A doubt about other names must not stop the backup.
            names += Live(pool, f".jobs-{uid}").arrays
    return names


def mark(pool: Pool, names: Iterable[str], only_of: Container[int] | None) -> None:
    """Leave a marker under each name that is free. With `only_of`, just for those users' jobs."""
    by_user = defaultdict[int, list[str]](list)
    for found in filter(None, map(_RECORD.fullmatch, names)):
        if only_of is None or int(found[1]) in only_of:
            by_user[int(found[1])].append(found[0])
    for uid, own in by_user.items():
        live = Live(pool, f".jobs-{uid}")
        free = [
            it
            for it in own
            if it not in live.nodes and live.arrays.keys().isdisjoint(ancestors_of(it))
        ]
        for first in range(0, len(free), _BATCH_MARKERS):
            batch, revision = free[first : first + _BATCH_MARKERS], Revision(pool)
            for name in batch:
                spec = _MARKER | {"name": name, "fill": [], "dims": None, "storage": ""}
                revision.edit("CreateArray", spec=spec, mode=0o600)
                revision.set_access(name, owner=uid)
            for group in {it for name in batch for it in ancestors_of(name)} - live.groups.keys():
                revision.set_access(group, owner=uid, mode=0o700)
            revision.commit()
