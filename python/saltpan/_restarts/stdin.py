"""Keeps steps from reading standard input, which a restart would give them from its start again."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any, NoReturn

from saltpan.errors import NotRepeatable

_READERS = frozenset(["buffer", "read", "readline", "readlines"])


class _Withheld:
    def __init__(self, stream: Any) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return self.__iter__() if name in _READERS else getattr(self._stream, name)

    def __iter__(self) -> NoReturn:
        raise NotRepeatable(
            "a step reads standard input, which a restart would give it from its start again; read "
            'it all before the loop, or call `team.transient("stdin")` if that does no harm'
        )

    __next__ = __iter__


@contextlib.contextmanager
def withheld(is_wanted: bool) -> Iterator[None]:
    """Make a read of `sys.stdin` in this block raise, if that is wanted."""
    stream, stand_in = sys.stdin, _Withheld(sys.stdin)
    if is_wanted and stream is not None:
        sys.stdin = stand_in
    try:
        yield
    finally:
        if sys.stdin is stand_in:
            sys.stdin = stream
