"""The files that a job's Python code opens, as the interpreter's audit events show them.

One that is read outside the steps must have the same contents after a restart. One that steps have
written must not be emptied or removed by the code that a restart runs again.
"""

import contextlib
import functools
import os
import stat
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from saltpan import _native

_MAX_HASHED_BYTES = 64 << 20
"""For all that is read before one loop. The larger files are compared by size and time."""
_MAX_NOTED = 100_000
_MAX_OUTPUTS = 32
_EVENTS = frozenset(["open", "os.remove", "os.rename", "shutil.rmtree"])
_SYSTEM = (
    *("/proc/", "/sys/", "/etc/", "/usr/", "/lib/", "/run/", os.path.expanduser("~/.")),
    *(f"{top}/{it}/" for top in (sys.prefix, sys.base_prefix) for it in ("lib", "share", "etc")),
)
"""Libraries keep their settings and caches there."""

Outputs = dict[str, bool]
"""Files that steps have written, and whether a step has added to what each held."""

_read: dict[str, tuple[int, int]] = {}
"""With their sizes and times. These and the next are since the last loop."""
_cleared: set[str] = set()
_made: set[str] = set()
"""Those that this process has written from their start."""
_written: Outputs = {}
_is_in_loop = False


def enter_loop() -> set[str]:
    """Hand the files that have been read to the guard. Gives those emptied or removed meanwhile."""
    global _is_in_loop
    _is_in_loop, room_bytes = True, _MAX_HASHED_BYTES
    for signature, path in sorted((it, path) for path, it in _read.copy().items()):
        data, room_bytes = repr(signature).encode(), room_bytes - signature[0]
        digest = _native.hash_bytes(data, 0)
        with contextlib.suppress(OSError):
            if room_bytes >= 0 and _signature(path) == signature:
                digest = _contents(path)
        _native.note_input(f"the file {path!a}", digest)
    cleared = _cleared.copy()
    _read.clear()
    _cleared.clear()
    return cleared


def leave_loop() -> None:
    """The loop has ended."""
    global _is_in_loop
    _is_in_loop = False


def add_outputs(outputs: Outputs) -> None:
    """Add the files that the open step has written, and left."""
    while _written:
        path, has_added = _written.popitem()
        has_room = path in outputs or len(outputs) < _MAX_OUTPUTS * (1 + has_added)
        if has_room and os.path.isfile(path):
            outputs[path] = has_added or outputs.get(path, False)


def lost(outputs: Outputs, cleared: set[str]) -> Iterable[str]:
    """The outputs that have lost the work of steps. A step may write a whole file anew, though."""
    for path, has_added in outputs.items() if cleared else ():
        if (has_added and path in cleared) or not cleared.isdisjoint(map(str, Path(path).parents)):
            yield path


def is_open_only_to_read(path: str) -> bool:
    """Whether this process has the file open, and cannot write it."""
    modes, real = [], os.path.realpath(path)
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(link) == real:
                modes.append(link.lstat().st_mode)
    return bool(modes) and not any(mode & stat.S_IWUSR for mode in modes)


def _signature(path: str) -> tuple[int, int] | None:
    found = os.stat(path)
    return (found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None


def _contents(path: str) -> int:
    digest = 0
    with open(path, "rb") as file:
        while piece := file.read(1 << 18):
            digest = _native.hash_bytes(piece, digest)
    return digest


def _note(event: str, arguments: tuple[Any, ...]) -> None:
    path = os.path.abspath(os.fsdecode(arguments[event == "os.rename"]))
    is_code = path.endswith(".py") or "/__pycache__/" in path or "-packages/" in path
    is_relative_to_folder = event != "open" and arguments[-1] not in (-1, None)
    if is_code or is_relative_to_folder or path.startswith(_SYSTEM):
        return
    flags = arguments[2] if event == "open" else os.O_WRONLY | os.O_TRUNC
    is_watched = not _is_in_loop and _native.watches_inputs()
    if flags & os.O_ACCMODE == os.O_RDONLY:
        is_wanted = is_watched and path not in _made and len(_read) < _MAX_NOTED
        if is_wanted and (signature := _signature(path)):
            _read[path] = signature
        return
    is_anew = bool(flags & (os.O_TRUNC | os.O_EXCL))
    if _is_in_loop and len(_written) < _MAX_NOTED:
        _written.setdefault(path, not is_anew)
    elif is_anew and len(_made) < _MAX_NOTED:
        _made.add(path)
        # `tempfile` names a folder when it opens a nameless file there.
        if is_watched and not (event == "open" and os.path.isdir(path)):
            _cleared.add(path)


@functools.cache
def watch() -> None:
    """Follow the process's files from now on."""
    events, is_finalizing = _EVENTS, sys.is_finalizing  # The hook outlives this module's globals.

    def hear(event: str, arguments: tuple[Any, ...]) -> None:
        if event in events and not is_finalizing():
            # An error here would become that of the program's call.
            with contextlib.suppress(OSError, TypeError, ValueError):
                _note(event, arguments)

    sys.addaudithook(hear)
