"""The files that a Python job reads outside its steps, which must be the same after a restart.

Audit events show those of Python, and the preloaded library's log those of compiled code and
children.
"""

import contextlib
import functools
import os
import stat
import sys
import time
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from saltpan import _native
from saltpan._restarts import listings, looks

_MAX_HASHED_BYTES = 64 << 20
"""For all that is read before one loop. The larger files are compared by size and time."""
_MAX_NOTED = 100_000
_SYSTEM = (
    *("/proc/", "/sys/", "/etc/", "/usr/", "/lib/", "/run/", os.path.expanduser("~/.")),
    *(f"{top}/{it}/" for top in (sys.prefix, sys.base_prefix) for it in ("lib", "share", "etc")),
)
"""Libraries keep their settings and caches there."""
_OF_SQLITE = ("-wal", "-shm", "-journal")

_MAX_LOOPS = 64
_MAX_INPUTS = 64
_COARSE_CLOCK = 5
"""Linux dates files by `CLOCK_REALTIME_COARSE`, which lags by up to a tick."""

_read: dict[str, tuple[int, int]] = {}
"""With their sizes and times. These and the next are since the last loop."""
_logged: set[str] = set()
_made: set[str] = set()
"""Those that this process has written from their start."""
_changed: set[str] = set()
"""Those that the log shows it, or a child, to have written outside the steps."""
_is_in_loop = False


class Stretch(NamedTuple):
    """The files that the code before a loop has read."""

    read: dict[str, tuple[int, int]]
    logged: Collection[str] = ()
    """Those that only compiled code or a child has read."""


@dataclass
class History:
    """What a rank commits about files. Loops count from 1."""

    began_ns: dict[int, int] = field(default_factory=dict)
    """When each of the first loops began, and the latest."""
    inputs: dict[int, set[str]] = field(default_factory=dict)
    """Those that it read before each of the first loops."""

    def begin(self, loop: int, before: Stretch, *, is_new: bool) -> None:
        """This process is about to make its first step of a loop."""
        if is_new:
            self.began_ns = {of: it for of, it in self.began_ns.items() if of <= _MAX_LOOPS}
            self.began_ns[loop] = time.time_ns()
            names = sum(map(len, self.inputs.values())) + len(before.read)
            if loop <= _MAX_LOOPS and names <= _MAX_INPUTS:
                self.inputs[loop] = set(before.read)
            if loop == 1:
                _await_later_dates(self.began_ns[loop])

    def come_or_gone(self, loop: int, before: Stretch) -> Iterator[str]:
        """Inputs that a restart has in addition, or lacks. One may just have another name now."""
        then = self.inputs.get(loop, before.read.keys())
        began_ns = min((it for of, it in self.began_ns.items() if of >= loop), default=0)
        # On another machine, libraries and commands may read other files for themselves.
        incidental = sum(k not in then and before.read[k][1] <= began_ns for k in before.logged)
        if len(then) != len(before.read) - incidental:
            yield from (k for k, it in before.read.items() if k not in then and it[1] > began_ns)
            yield from (k for k in then if k not in before.read and not os.path.exists(k))


def enter_loop() -> Stretch:
    """Hand the files that have been read to the guard."""
    global _is_in_loop
    listings.enter_loop()
    _note_logged()
    _is_in_loop, room_bytes = True, _MAX_HASHED_BYTES
    for signature, path in sorted((it, path) for path, it in _read.copy().items()):
        data, room_bytes = repr(signature).encode(), room_bytes - signature[0]
        digest = _native.hash_bytes(data, 0)
        with contextlib.suppress(OSError):
            if room_bytes >= 0 and _signature(path) == signature:
                digest = _contents(path)
        _native.note_input(f"the file {path!a}", digest)
    # A temporary file that is gone already is no input.
    read = {path: it for path, it in _read.copy().items() if os.path.exists(path)}
    stretch = Stretch(read, _logged & read.keys())
    _read.clear()
    _logged.clear()
    return stretch


def leave_loop() -> None:
    """The loop has ended."""
    global _is_in_loop
    _is_in_loop = False
    _native.file_events()


def _note_logged() -> None:
    """Add what compiled code and child processes have done since the last loop."""
    read = {}
    for kind, given, before, is_repeatable in _native.file_events():
        if not (path := _followed(given)):
            continue
        if kind != "Read" and len(_changed) < _MAX_NOTED:
            _changed.add(path)
        if is_repeatable:
            if kind in ("Anew", "Write"):
                _native.note_own_input(f"the file {path!a}")
        elif kind == "Read":
            read[path] = before
    # libnetcdf reads a file's first bytes before it opens it for writing.
    _logged.update(read.keys() - _read.keys())
    _read.update({path: read[path] for path in read.keys() - _changed - _made})


def _await_later_dates(than_ns: int) -> None:
    """A file that is written from now on is dated after that moment."""
    while 0 <= than_ns - time.clock_gettime_ns(_COARSE_CLOCK) < 1e8:
        time.sleep(0.001)


def is_open_to_write(path: str) -> bool | None:
    """None if the process has no such file open. The path may be relative to an earlier folder."""
    modes, real = dict[str, int](), os.path.realpath(path)
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            target = os.readlink(link)
            modes[target] = modes.get(target, 0) | link.lstat().st_mode
    found = [real] if real in modes else [it for it in modes if Path(it).name == Path(path).name]
    return any(modes[it] & stat.S_IWUSR for it in found) if found else None


def _signature(path: str) -> tuple[int, int] | None:
    found = os.stat(path)
    return (found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None


def _contents(path: str) -> int:
    digest = 0
    with open(path, "rb") as file:
        while piece := file.read(1 << 18):
            digest = _native.hash_bytes(piece, digest)
    return digest


def _followed(given: Any) -> str | None:
    path = os.path.abspath(os.fsdecode(given))
    is_code = path.endswith(".py") or "/__pycache__/" in path or "-packages/" in path
    return None if is_code or path.startswith(_SYSTEM) or path.endswith(_OF_SQLITE) else path


def _note_open(given: Any, flags: int) -> None:
    if _is_in_loop or not (path := _followed(given)):
        return
    if flags & (os.O_TRUNC | os.O_EXCL) and len(_made) < _MAX_NOTED:
        _made.add(path)
        if not _native.watches_inputs():
            _native.note_own_input(f"the file {path!a}")
    elif not flags & (os.O_WRONLY | os.O_APPEND) and path not in _made:
        is_wanted = len(_read) < _MAX_NOTED and _native.watches_inputs()
        if is_wanted and (found := _signature(path)):
            _read[path] = found


def watch() -> None:
    """Follow the process's files from now on."""
    # A child may be given a copy of `os.environ`.
    os.environ.update(_native.follow_files())
    _add_hook()


@functools.cache
def _add_hook() -> None:
    # The hook outlives this module's globals.
    events, is_finalizing = frozenset(["open", "os.rename", *listings.EVENTS]), sys.is_finalizing

    def hear(event: str, arguments: tuple[Any, ...]) -> None:
        if event in events and not is_finalizing():
            # An error here would become that of the program's call.
            with contextlib.suppress(OSError, TypeError, ValueError):
                if event == "open":
                    _note_open(arguments[0], arguments[2])
                elif event == "os.rename":
                    _note_open(arguments[1], os.O_WRONLY | os.O_TRUNC)
                else:
                    listings.note_event(event, arguments, looks.skip(sys._getframe().f_back))

    looks.watch()
    sys.addaudithook(hear)
