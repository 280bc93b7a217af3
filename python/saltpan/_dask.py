"""Letting a Dask computation outlive the node of one of its workers."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any

from saltpan._client import Client
from saltpan.errors import OutcomeUnknown, Refused, Unavailable


@contextlib.contextmanager
def moving_off_a_dead_node(pool: Client) -> Iterator[None]:
    """In a task whose worker has lost its node, retire the worker and run the task elsewhere.

    The error is raised as it is if no other worker reaches the pool: with no workers left, the
    computation would wait for ever.
    """
    try:
        yield
    except (OutcomeUnknown, Refused, Unavailable) as error:
        worker = _current_worker()
        if worker is None or pool._is_reachable():
            raise
        distributed = sys.modules["distributed"]
        answers = distributed.get_client().run(Client._is_reachable, pool, on_error="ignore")
        if not any(answers.values()):
            raise
        print(f"saltpan: closing this Dask worker: {error}", file=sys.stderr)
        worker.loop.add_callback(worker.close, executor_wait=False, reason="saltpan-node-gone")
        raise distributed.Reschedule from error


def _current_worker() -> Any:
    with contextlib.suppress(KeyError, ValueError):
        return sys.modules["distributed"].get_worker()
    return None
