"""Lets a job that uses steps change the pool outside them."""

import contextlib
from collections.abc import Iterator

from saltpan import _native


@contextlib.contextmanager
def repeatable() -> Iterator[None]:
    """This block's changes do no harm if they are made twice, and its reads may see later steps.

    It is `Team.repeatable`, also for a process of a restartable job that has not joined the team.
    """
    _native.set_repeatable(True)
    try:
        yield
    finally:
        _native.set_repeatable(False)
