"""Fencing the appends of a Dask worker that was given up.

An append holds no lock, and cannot depend on its array, to which other tasks are appending. So it
depends on its worker's *token*, an empty hidden array. Before a task appends, it deletes the tokens
of the workers that its scheduler has dropped. A frozen run of the same task then cannot commit.

A token exists before its worker asks whether it is still wanted, and so before any repeat begins.
"""

import contextlib
import hashlib
import json
import os
import secrets
import time

from saltpan import _dask
from saltpan._client import Client
from saltpan._hidden import KEPT_S, RESUMABLE_PREFIX, marker
from saltpan.errors import NotFound, OutcomeUnknown, Unavailable


def worker_condition(pool: Client) -> str | None:
    """The revision for a task's commit to carry. Ask the scheduler after this, and not before."""
    if not _dask.may_be_given_up():
        return None
    try:
        return json.dumps({"expected": [{"id": _take_token(pool)}]})
    except OutcomeUnknown as error:  # That of a hidden step says nothing of the append.
        raise Unavailable("contact with the pool was lost before the commit; try again") from error


def _take_token(pool: Client) -> int:
    """The id of this worker's. Those of dropped workers are deleted."""
    scheduler, worker = _dask.cluster_of_task()
    cluster = f"{RESUMABLE_PREFIX}worker-{_digest(scheduler)}-"
    own, connection = cluster + _digest(worker), pool._connection()
    tokens = [it for it in connection.list_staged(cluster).arrays if it.owner == os.geteuid()]
    if others := [each.name for each in tokens if not each.name.startswith(own)]:
        living = {cluster + _digest(each) for each in _dask.workers_of_cluster()}
        for name in (each for each in others if each.rpartition("-")[0] not in living):
            with contextlib.suppress(NotFound):
                pool._change("Revise", revision={"edits": [{"Delete": {"name": name}}]}, lengths=[])
    for each in tokens:
        if each.name.startswith(own) and time.time() < each.modified_s + KEPT_S:
            return each.id
    return connection.create(json.dumps(marker(f"{own}-{secrets.token_hex(8)}")), 0o600).id


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]
