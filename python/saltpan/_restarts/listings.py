"""The listings, of folders and of the pool, that a job's own code makes outside its steps.

A restart must find the same names. The working folder and the whole pool are left out unless there
is a pattern, since logs and other jobs change them all the time. So is a listing to which
the rank itself adds names: no restart could find that as it was.
"""

import dis
import fnmatch
import glob
import os
import re
import sys
from collections.abc import Iterable
from types import FrameType
from typing import Any, NamedTuple

from saltpan import _native

EVENTS = ("os.listdir", "os.scandir", "glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob")
_GO_BETWEENS = ("glob", "iglob", "rglob", "iterdir", "walk", "_walk", "__iter__")

_MAX_KEPT = 1024


class _Listing(NamedTuple):
    top: str
    """The folder or group in which its pattern begins."""
    patterns: list[str]
    """For the parts of a name below that. `**` stands for any number of them."""
    names: frozenset[str]

    def gains(self, name: str) -> bool:
        """Whether it has a further name once this is there."""
        if not name.startswith(self.top):
            return False
        parts, wanted = name.removeprefix(self.top).split("/"), self.patterns
        if "**" in wanted:
            parts, wanted = parts[-1:], wanted[-1:]
        else:
            name = self.top + "/".join(parts[: len(wanted)])
        is_listed = len(parts) >= len(wanted) and all(map(fnmatch.fnmatchcase, parts, wanted))
        return is_listed and name not in self.names


_of_folders: dict[str, tuple[str, list[str]]] = {}
"""The pattern of each since the last loop, and its paths, by the words for it."""
_compared: dict[str, _Listing] = {}
"""Those that a restart would compare. The paths of files begin with a slash, unlike the pool's."""


def note_names(prefix: str, names: Iterable[str]) -> None:
    """The calling method gives these names of the pool."""
    if prefix.strip("/") and _is_watched(sys._getframe(1).f_back):
        call = sys._getframe(1).f_code.co_name
        pattern = prefix.strip("/") + ("/*" if call == "children" else "/**")
        _note(f"the {call} of {prefix!a}", pattern, list(names))


def note_made(names: Iterable[str]) -> None:
    """The rank has made these files, or these arrays and groups, unless they were there."""
    if not _compared:
        return
    made = [it for it in names if _is_there(it)]
    tops = {it[: at + 1] for it in {*map(_top_of, made)} for at, c in enumerate(it) if c == "/"}
    for what, listing in list(_compared.items()):
        if listing.top in tops and any(map(listing.gains, made)):
            _compared.pop(what, None)
            # If it also takes names away, as from a queue, a restart must not go on with the rest.
            if all(map(_is_there, listing.names)):
                _native.note_own_input(what, is_output=True)


def _is_there(name: str) -> bool:
    return not name.startswith("/") or os.path.lexists(name)


def _top_of(name: str) -> str:
    return name[: name.rfind("/") + 1]


def note_event(event: str, arguments: tuple[Any, ...], caller: FrameType | None) -> None:
    """A folder is about to be listed. The event does not have the result, so it is listed twice."""
    if not _is_watched(caller):
        return
    if event.startswith("os."):
        top, pattern = os.path.abspath(os.fsdecode(arguments[0] or ".")), "*"
        if os.getcwd() == top or top in ("/", "/tmp") or top.startswith(("/proc", "/sys", "/dev")):
            return
        found: Iterable[Any] = os.listdir(top)
    elif event.startswith("glob."):
        top, pattern = os.path.abspath(arguments[2] or "."), os.fsdecode(arguments[0])
        found = glob.glob(pattern, root_dir=top, recursive=arguments[1])
    else:
        top, pattern = os.path.abspath(arguments[0]), arguments[1]
        found = getattr(arguments[0].absolute(), event.rpartition(".")[2])(pattern)
    what = f"the listing {os.path.join(top, pattern)!a}"
    whole = os.path.join(top, "**" if event.endswith("rglob") else "", pattern)
    _of_folders[what] = os.path.normpath(whole), [os.path.join(top, it) for it in found]


def enter_loop() -> None:
    """Hand the folders' listings to the guard, less the files that were listed to be removed."""
    while _of_folders:
        what, (pattern, paths) = _of_folders.popitem()
        _note(what, pattern, list(filter(os.path.lexists, paths)))


def _note(what: str, pattern: str, names: list[str]) -> None:
    _native.note_input(what, _native.hash_bytes(ascii(sorted(names)).encode(), 0))
    if len(_compared) < _MAX_KEPT:
        top = _top_of(re.split(r"[*?[]", pattern)[0])
        patterns = pattern.removeprefix(top).split("/")
        _compared[what] = _Listing(top, patterns, frozenset(map(os.path.normpath, names)))


def _is_watched(caller: FrameType | None) -> bool:
    """Whether the program itself lists, and does more than ask if one name is there."""
    if not _native.watches_inputs():
        return False
    from saltpan._restarts.stack import is_own

    while caller and not is_own(caller.f_globals.get("__name__")):
        caller = caller.f_back if caller.f_code.co_name in _GO_BETWEENS else None
    if caller is None:
        return False
    following = (it for it in caller.f_code.co_code[caller.f_lasti + 2 :: 2] if it)
    return next(following, None) != dis.opmap["CONTAINS_OP"]
