"""Changes that take no lock, in a Dask task that may have been given up.

A worker can freeze at any instant, so the scheduler's answer may be out of date by the time of the
commit. But whoever relies on the task being gone acts after that answer. So a commit that depends
on a version from *before* the answer cannot undo their work.
"""

import contextlib
import random
import time
from collections.abc import Callable

from saltpan._client import Client
from saltpan._dask import check_not_given_up, may_be_given_up
from saltpan.errors import Conflict

_TRIES = 5
_MOST_PAUSE_S = 0.05

Change = Callable[[int | None], object]
"""It must raise `Conflict` if what it destroys has changed after the version that it is given."""


def unless_given_up(pool: Client, change: Change, *, may_repeat: bool = True) -> None:
    """Make a change. Outside a task it gets no version, and needs no condition.

    Other writers can refuse it in a task, so it is tried a few times if it `may_repeat`.
    """
    if not may_be_given_up():
        change(None)
        return
    for _ in range(_TRIES - 1 if may_repeat else 0):
        with contextlib.suppress(Conflict):
            return _ask_and_change(pool, change)
        time.sleep(random.uniform(0, _MOST_PAUSE_S))
    _ask_and_change(pool, change)


def _ask_and_change(pool: Client, change: Change) -> None:
    since = pool._connection().version()
    check_not_given_up()
    change(since)
