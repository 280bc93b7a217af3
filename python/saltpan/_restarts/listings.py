"""The listings, of folders and of the pool, that a job's own code makes outside its steps.

A restart must find the same names. The working folder and the whole pool are left out unless there
is a pattern, since logs and other jobs change them all the time. So is a listing to which
the rank itself adds names: no restart could find that as it was.
"""

import contextlib
import dis
import fnmatch
import functools
import glob
import os
import re
import sys
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from types import FrameType
from typing import Any

from saltpan import _native

EVENTS = ("os.listdir", "os.scandir", "glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob")
_GO_BETWEENS = ("glob", "iglob", "rglob", "iterdir", "walk", "_walk", "__iter__")

_MAX_KEPT = 1024
_MAX_TRIES = 16
"""How often a folder is listed again in vain, before it just stays an input."""


@dataclass
class _Listing:
    """One of files."""

    top: str
    """The folder in which its pattern begins."""
    patterns: list[str]
    """For the parts of a name below that. `**` stands for any number of them."""
    find: Callable[[], list[str]]
    paths: list[str]
    tries: int = 0

    def may_gain(self, path: str) -> str | None:
        """The name that it may have for a file, by a quick test that lets too much pass."""
        parts, wanted = path.removeprefix(self.top).split("/"), self.patterns
        name = self.top + "/".join(parts[: None if "**" in wanted else len(wanted)])
        if "**" in wanted:
            parts, wanted = parts[-1:], wanted[-1:]
        is_like = len(parts) >= len(wanted) and all(map(fnmatch.fnmatchcase, parts, wanted))
        return name if is_like and path.startswith(self.top) else None

    @functools.cached_property
    def names(self) -> frozenset[str]:
        return frozenset(map(os.path.normpath, self.paths))


_of_folders: dict[str, _Listing] = {}
"""Those since the last loop, by the words for each."""
_compared: dict[str, _Listing] = {}
"""The earlier ones, which a restart would compare."""
_of_pool: dict[str, tuple[str, str, frozenset[str]]] = {}
"""With the call that made each, its group and its names."""


def note_names(prefix: str, names: Collection[str]) -> None:
    """The calling method gives these names of the pool."""
    if prefix.strip("/") and _is_watched(sys._getframe(1).f_back):
        call = sys._getframe(1).f_code.co_name
        _note(what := f"the {call} of {prefix!a}", names)
        if len(_of_pool) < _MAX_KEPT:
            _of_pool[what] = call, prefix.strip("/") + "/", frozenset(names)


def note_created(name: str, *, is_group: bool) -> None:
    """The rank has made an array or a group, and the groups above it, unless they were there."""
    for what, (call, top, names) in list(_of_pool.items()):
        if not name.startswith(top):
            continue
        parts = name.removeprefix(top).split("/")
        way = [top + "/".join(parts[: n + 1]) for n in range(len(parts))]
        groups = way if is_group else way[:-1]
        listed = {"list": way[len(groups) :], "list_groups": groups, "children": way[:1]}[call]
        if not names.issuperset(listed):
            _of_pool.pop(what, None)
            _native.note_own_input(what, is_output=True)


def note_written(paths: Iterable[str]) -> None:
    """The rank has written or removed these files."""
    made = [it for it in paths if os.path.lexists(it)] if _compared else []
    tops = {it[: at + 1] for it in {*map(_top_of, made)} for at, c in enumerate(it) if c == "/"}
    for what, listing in list(_compared.items()):
        if listing.top not in tops or listing.tries >= _MAX_TRIES:
            continue
        if new := set(filter(None, map(listing.may_gain, made))) - listing.names:
            listing.tries += 1
            with contextlib.suppress(OSError):
                now = set(map(os.path.normpath, listing.find()))
                # If it also takes names away, as from a queue, a restart must not go on.
                if new & now and now >= listing.names:
                    del _compared[what]
                    _native.note_own_input(what, is_output=True)


def _top_of(path: str) -> str:
    return path[: path.rfind("/") + 1]


def note_event(event: str, arguments: tuple[Any, ...], caller: FrameType | None) -> None:
    """A folder is about to be listed. The event does not have the result, so it is listed twice."""
    if not _is_watched(caller):
        return
    names: Callable[[], Iterable[Any]]
    if event.startswith("os."):
        top, pattern = os.path.abspath(os.fsdecode(arguments[0] or ".")), "*"
        if os.getcwd() == top or top in ("/", "/tmp") or top.startswith(("/proc", "/sys", "/dev")):
            return
        names = functools.partial(os.listdir, top)
    elif event.startswith("glob."):
        top, pattern = os.path.abspath(arguments[2] or "."), os.fsdecode(arguments[0])
        names = functools.partial(glob.glob, pattern, root_dir=top, recursive=arguments[1])
    else:
        top, pattern = os.path.abspath(arguments[0]), arguments[1]
        method = getattr(arguments[0].absolute(), event.rpartition(".")[2])
        names = functools.partial(method, pattern)

    def find() -> list[str]:
        return [os.path.join(top, it) for it in names()]

    whole = os.path.normpath(os.path.join(top, "**" if event.endswith("rglob") else "", pattern))
    fixed = _top_of(re.split(r"[*?[]", whole)[0])
    listing = _Listing(fixed, whole.removeprefix(fixed).split("/"), find, find())
    _of_folders[f"the listing {os.path.join(top, pattern)!a}"] = listing


def enter_loop() -> None:
    """Hand the folders' listings to the guard, less the files that were listed to be removed."""
    while _of_folders:
        what, listing = _of_folders.popitem()
        listing.paths = list(filter(os.path.lexists, listing.paths))
        _note(what, listing.paths)
        if len(_compared) < _MAX_KEPT:
            _compared[what] = listing


def _note(what: str, names: Iterable[str]) -> None:
    _native.note_input(what, _native.hash_bytes(ascii(sorted(names)).encode(), 0))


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
