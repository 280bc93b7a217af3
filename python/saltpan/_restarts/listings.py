"""The listings, of folders and of the pool, and the look-ups that a job makes outside its steps.

A restart must find the same names. The working folder and the whole pool are left out unless there
is a pattern, since logs and other jobs change them all the time. Of such a folder, only the job's
own steps must leave the names alone.
"""

import contextlib
import dis
import glob
import os
import sys
from collections.abc import Iterable
from types import FrameType
from typing import Any

from saltpan import _native
from saltpan._restarts.modules import is_own

EVENTS = ("os.listdir", "os.scandir", "glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob")
_GO_BETWEENS = frozenset(
    (
        *("glob", "iglob", "rglob", "iterdir", "walk", "_walk", "__iter__", "__contains__"),
        *("exists", "lexists", "isfile", "isdir", "islink", "is_file", "is_dir", "is_symlink"),
        *("stat", "lstat", "getsize", "getmtime", "getctime"),
    )
)
"""Libraries' functions that hand the answer on to their caller."""
_EVERY_NAME = "*"
"""To look for this name in a folder is to list the folder."""
_stat = os.stat

_of_folders: dict[str, list[str]] = {}
"""The paths in each since the last loop, by the words for it."""


class _Searched(list[str]):
    """A listing that is only asked for one name, which is a look-up."""

    connection: _native.Connection

    def __contains__(self, name: object) -> bool:
        if isinstance(name, str):
            self.connection.note_lookup(name)
        return super().__contains__(name)


def note_names(connection: _native.Connection, prefix: str, names: list[str]) -> list[str]:
    """The calling method has found these names of the pool. It must return the result."""
    caller = watched_caller(sys._getframe(1).f_back)
    if caller and only_searches(caller):
        searched = _Searched(names)
        searched.connection = connection
        return searched
    if caller and prefix.strip("/"):
        _native.admit_read(what := f"the {sys._getframe(1).f_code.co_name} of {prefix!a}")
        _note(what, names)
    return names


def note_lookup(connection: _native.Connection, name: str) -> None:
    """The calling method looks up a name of the pool."""
    if watched_caller(sys._getframe(1).f_back):
        connection.note_lookup(name)


def note_event(event: str, arguments: tuple[Any, ...], caller: FrameType | None) -> None:
    """A folder is about to be listed. The event does not have the result, so it is listed twice."""
    if not (caller := watched_caller(caller)) or only_searches(caller):
        return
    if event.startswith("os."):
        top, pattern = os.path.abspath(os.fsdecode(arguments[0] or ".")), "*"
        if os.getcwd() == top or top in ("/", "/tmp") or top.startswith(("/proc", "/sys", "/dev")):
            look_for(top, _EVERY_NAME)
            return
        found: Iterable[Any] = os.listdir(top)
    elif event.startswith("glob."):
        top, pattern = os.path.abspath(arguments[2] or "."), os.fsdecode(arguments[0])
        found = glob.glob(pattern, root_dir=top, recursive=arguments[1])
    else:
        top, pattern = os.path.abspath(arguments[0]), arguments[1]
        found = getattr(arguments[0].absolute(), event.rpartition(".")[2])(pattern)
    what = f"the listing {os.path.join(top, pattern)!a}"
    _of_folders[what] = [os.path.join(top, it) for it in found]


def look_for(folder: str, name: str) -> None:
    """Have the preloaded library log a look, after which no step may make or remove that name."""
    with contextlib.suppress(OSError, ValueError):
        _stat(os.path.join(folder, name))


def enter_loop() -> None:
    """Hand the folders' listings to the guard, less the files that were listed to be removed."""
    while _of_folders:
        what, paths = _of_folders.popitem()
        _note(what, filter(os.path.lexists, paths))


def _note(what: str, names: Iterable[str]) -> None:
    _native.note_input(what, _native.hash_bytes(ascii(sorted(names)).encode(), 0))


def watched_caller(caller: FrameType | None) -> FrameType | None:
    """None if a restart may get another answer, or if a library has made the call for itself."""
    if not _native.watches_inputs():
        return None
    while caller and not is_own(caller.f_globals.get("__name__")):
        caller = caller.f_back if caller.f_code.co_name in _GO_BETWEENS else None
    return caller


def only_searches(caller: FrameType) -> bool:
    """Whether it only asks if one name is in the listing."""
    following = (it for it in caller.f_code.co_code[caller.f_lasti + 2 :: 2] if it)
    return next(following, None) == dis.opmap["CONTAINS_OP"]
