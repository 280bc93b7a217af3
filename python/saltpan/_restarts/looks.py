"""Tells the program's own looks for a file from those that libraries make for themselves.

The preloaded library logs every `stat` and `access` outside the steps, and no step may then make or
remove that name. But `Path.resolve`, `os.makedirs` and parsers of options ask about future outputs
too, and keep the answer to themselves. Python has no audit event for them, so they are wrapped.
"""

import functools
import os
import stat
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from saltpan import _native
from saltpan._restarts import listings

_FIELDS = {"size": ("st_size",), "date": ("st_mtime_ns", "st_mtime")}


class _Look:
    """A function of `os`. Like the one that it stands for, it does not become a class's method."""

    def __init__(self, call: Callable[..., Any]) -> None:
        self._call = call
        functools.update_wrapper(self, call)
        self.__module__ = "os"

    def __reduce__(self) -> str:
        return self._call.__name__

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if not _native.watches_inputs():
            return self._call(*args, **kwargs)
        if caller := listings.watched_caller(nearest := sys._getframe().f_back):
            found = self._call(*args, **kwargs)
            _note_fields(args[0] if args else kwargs["path"], found, nearest, caller)
            return found
        was_muted = _native.mute_looks(True)
        try:
            return self._call(*args, **kwargs)
        finally:
            _native.mute_looks(was_muted)


def _note_fields(path: Any, found: Any, frame: FrameType | None, caller: FrameType) -> None:
    """A file's size or date is an input if the code that gets the answer names it."""
    if not (isinstance(found, os.stat_result) and stat.S_ISREG(found.st_mode)):
        return
    # `Path.stat` hands all of it on, and `os.path.getsize` or `Path.exists` only one thing.
    while frame and frame is not caller and frame.f_code.co_name in ("stat", "lstat"):
        frame = frame.f_back
    if frame and not isinstance(path, int):
        for what, names in _FIELDS.items():
            if not set(names).isdisjoint(frame.f_code.co_names):
                words = f"the {what} of the file {os.path.abspath(os.fsdecode(path))!a}"
                _native.note_input(words, getattr(found, names[0]) % 2**64)


class _Searched(list[Any]):
    """A listing that is only asked for one name, which is a look for that."""

    top: str

    def __contains__(self, name: object) -> bool:
        if isinstance(name, str | bytes):
            listings.look_for(self.top, os.fsdecode(name))
        return super().__contains__(name)


class _Listing(_Look):
    def __call__(self, path: Any = None) -> Any:
        names, caller = self._call(path), listings.watched_caller(sys._getframe().f_back)
        if caller and not isinstance(path, int) and listings.only_searches(caller):
            names = _Searched(names)
            names.top = os.fsdecode(path or ".")
        return names


def skip(caller: FrameType | None) -> FrameType | None:
    """The frame that has called a function of `os`, given the one that an audit hook sees."""
    return caller.f_back if caller and caller.f_globals is globals() else caller


def watch() -> None:
    """Wrap the functions of `os`."""
    for name, wrap in ("stat", _Look), ("lstat", _Look), ("access", _Look), ("listdir", _Listing):
        call = getattr(os, name)
        setattr(os, name, wrapper := wrap(call))
        for able in (
            *(os.supports_fd, os.supports_dir_fd),
            *(os.supports_follow_symlinks, os.supports_effective_ids),
        ):
            if call in able:
                able.add(wrapper)
