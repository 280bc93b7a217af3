"""Flushes Python's open files before a step commits, so that its output outlives the process."""

import contextlib
import gc
import io
import itertools
import os
import stat
import weakref
from typing import Any

_KINDS = frozenset([io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom])
_MAX_NOTED = 1024

_opened: set[str] = set()
"""The files that Python has opened for writing since the last flush."""
_objects: weakref.WeakSet[Any] = weakref.WeakSet()


def note_open(path: str) -> None:
    """Python is about to open a file for writing."""
    if len(_opened) < _MAX_NOTED:
        _opened.add(path)


def flush() -> None:
    """An audit event does not give a file's object, so one that stays open is searched for."""
    if _opened and _is_any_open({os.path.realpath(_opened.pop()) for _ in range(len(_opened))}):
        _objects.update(filter(_is_output, _files()))
    for file in list(_objects):
        with contextlib.suppress(ValueError):  # It is closed.
            file.flush()


def _files() -> list[Any]:
    """This is one call with no bytecode in it, so that no other thread runs meanwhile.

    One that is building a tuple would fail if the list of all objects had a reference to that.
    """
    objects, same = itertools.tee(itertools.chain.from_iterable(map(gc.get_objects, [None])))
    return list(itertools.compress(objects, map(_KINDS.__contains__, map(type, same))))


def _is_any_open(paths: set[str]) -> bool:
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/self/fd/{number}") in paths:
                return True
    return False


def _is_output(file: Any) -> bool:
    try:
        return bool(file.writable()) and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
    except (OSError, ValueError, AttributeError):
        return False
