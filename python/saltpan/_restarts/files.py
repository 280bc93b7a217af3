"""The files that a Python job uses, as audit events and the preloaded library's log show them.

One that is read outside the steps must have the same contents after a restart. One that steps have
written must not be emptied or removed by the code that a restart runs again.
"""

import contextlib
import functools
import itertools
import os
import stat
import sys
import time
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from saltpan import _native
from saltpan._restarts import buffers, listings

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
_OF_SQLITE = ("-wal", "-shm", "-journal")

_MAX_LOOPS = 64
_MAX_INPUTS = 64
_COARSE_CLOCK = 5
"""Linux dates files by `CLOCK_REALTIME_COARSE`, which lags by up to a tick."""

_read: dict[str, tuple[int, int]] = {}
"""With their sizes and times. These and the next are since the last loop."""
_cleared: dict[str, tuple[int, bool]] = {}
"""With when each had last been written, and whether it was written anew, and not just removed."""
_logged: set[str] = set()
_read_in_loop: set[str] = set()
_made: set[str] = set()
"""Those that this process has written from their start."""
_changed: set[str] = set()
"""Those that the log shows it, or a child, to have written outside the steps."""
_written: dict[str, bool] = {}
_is_in_loop, _left_loop_ns = False, 0


class Stretch(NamedTuple):
    """The files that the code before a loop has read, and those that it has emptied or removed."""

    read: dict[str, tuple[int, int]]
    cleared: dict[str, tuple[int, bool]]
    logged: Collection[str] = ()
    """Those that only compiled code or a child has read."""


@dataclass
class History:
    """What a rank commits about files. Loops count from 1."""

    outputs: dict[str, bool] = field(default_factory=dict)
    """Some that its own steps have written, and whether a step has built on what each held."""
    periods: list[tuple[int, int, int]] = field(default_factory=list)
    """When committed steps ran, with their loop. A file's date tells if one wrote it."""
    inputs: dict[int, set[str]] = field(default_factory=dict)
    """Those that it read before each of the first loops."""

    def begin(self, loop: int, before: Stretch, *, is_new: bool) -> None:
        """This process is about to make its first step of a loop."""
        now_ns = time.time_ns()
        if not self.periods:
            _await_later_dates(now_ns)
        del self.periods[_MAX_LOOPS:-_MAX_LOOPS]
        self.periods.append((loop, now_ns, now_ns))
        if is_new:
            self.outputs = {k: it for k, it in self.outputs.items() if os.path.exists(k)}
            names = sum(map(len, self.inputs.values())) + len(before.read)
            if loop <= _MAX_LOOPS and names <= _MAX_INPUTS:
                self.inputs[loop] = set(before.read)

    def commit(self) -> None:
        """Add the open step."""
        self.periods[-1] = *self.periods[-1][:2], time.time_ns()
        while _written:
            path, has_added = _written.popitem()
            has_room = path in self.outputs or len(self.outputs) < _MAX_OUTPUTS * (1 + has_added)
            if has_room and os.path.isfile(path):
                self.outputs[path] = has_added or self.outputs.get(path, False)

    def lost(self, cleared: Collection[str]) -> Iterator[str]:
        """The outputs that lose the work of steps if these are cleared before."""
        for path, has_added in self.outputs.items() if cleared else ():
            if any(str(it) in cleared for it in (*[path] * has_added, *Path(path).parents)):
                yield path

    def destroyed(self, loop: int, before: Stretch) -> Iterator[str]:
        """The files of this loop's steps, or later ones', that a restart has cleared before it."""
        for path, (written_ns, is_rewritten) in before.cleared.items():
            is_whole_each_time = is_rewritten and self.outputs.get(path) is False
            if not is_whole_each_time and any(
                of >= loop and start < written_ns <= end for of, start, end in self.periods
            ):
                yield path

    def come_or_gone(self, loop: int, before: Stretch) -> Iterator[str]:
        """Inputs that a restart has in addition, or lacks. One may just have another name now."""
        then = self.inputs.get(loop, before.read.keys())
        began_ns = min((start for of, start, _ in self.periods if of >= loop), default=0)
        # On another machine, libraries and commands may read other files for themselves.
        incidental = sum(k not in then and before.read[k][1] <= began_ns for k in before.logged)
        if len(then) != len(before.read) - incidental:
            yield from (k for k, it in before.read.items() if k not in then and it[1] > began_ns)
            yield from (k for k in then if k not in before.read and not os.path.exists(k))


def enter_loop() -> Stretch:
    """Hand the files that have been read to the guard."""
    global _is_in_loop
    buffers.flush()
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
    stretch = Stretch(read, _cleared.copy(), _logged & read.keys())
    for noted in _read, _cleared, _read_in_loop, _logged:
        noted.clear()
    return stretch


def end_step() -> None:
    """A step is about to commit. Whether a restart would lose its output is judged in Rust."""
    buffers.flush()
    _native.file_events()


def leave_loop() -> None:
    """The loop has ended."""
    global _is_in_loop, _left_loop_ns
    _is_in_loop, _left_loop_ns = False, time.time_ns()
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
            if kind in ("Anew", "Make", "Write"):
                _native.note_own_input(f"the file {path!a}")
        elif kind == "Read":
            read[path] = before
        elif kind == "Remove":
            _cleared.setdefault(path, (before[1], False))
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


def _note(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open":
        _note_open(arguments[0], arguments[2])
    elif arguments[-1] in (-1, None):  # Otherwise the path is relative to an open folder.
        if event == "os.rename":
            _note_open(arguments[1], os.O_WRONLY | os.O_TRUNC)
        if (path := _followed(arguments[0])) and not _is_in_loop and _native.watches_inputs():
            inside = (f"{top}/{name}" for top, _, names in os.walk(path) for name in names)
            for each in (path, *itertools.islice(inside, _MAX_NOTED - len(_cleared))):
                _note_cleared(each, is_rewritten=False)


def _followed(given: Any) -> str | None:
    path = os.path.abspath(os.fsdecode(given))
    is_code = path.endswith(".py") or "/__pycache__/" in path or "-packages/" in path
    return None if is_code or path.startswith(_SYSTEM) or path.endswith(_OF_SQLITE) else path


def _note_open(given: Any, flags: int) -> None:
    if not (path := _followed(given)):
        return
    writes, is_anew = flags & os.O_ACCMODE != os.O_RDONLY, flags & (os.O_TRUNC | os.O_EXCL)
    if writes:
        buffers.note_open(path)
    if _is_in_loop:
        if writes and len(_written) < _MAX_NOTED:
            _written.setdefault(path, not is_anew or path in _read_in_loop)
        elif path not in _written and len(_read_in_loop) < _MAX_NOTED:
            _read_in_loop.add(path)
    elif is_anew and len(_made) < _MAX_NOTED:
        _made.add(path)
        if not _native.watches_inputs():
            _native.note_own_input(f"the file {path!a}")
        # `tempfile` names the folder of a nameless file.
        elif not flags & os.O_EXCL and not os.path.isdir(path):
            _note_cleared(path, is_rewritten=True)
    elif not flags & (os.O_WRONLY | os.O_APPEND) and path not in _made:
        is_wanted = len(_read) < _MAX_NOTED and _native.watches_inputs()
        if is_wanted and (found := _signature(path)):
            _read[path] = found


def _note_cleared(path: str, *, is_rewritten: bool) -> None:
    _await_later_dates(_left_loop_ns)
    if len(_cleared) < _MAX_NOTED:
        written_ns = os.lstat(path).st_mtime_ns if os.path.isfile(path) else 0
        _cleared.setdefault(path, (written_ns, is_rewritten))


def watch() -> None:
    """Follow the process's files from now on."""
    _note_logged()
    # A child may be given a copy of `os.environ`.
    os.environ.update(filter(None, [_native.file_log_variable()]))
    _add_hook()


@functools.cache
def _add_hook() -> None:
    # The hook outlives this module's globals.
    events, is_finalizing = _EVENTS.union(listings.EVENTS), sys.is_finalizing

    def hear(event: str, arguments: tuple[Any, ...]) -> None:
        if event in events and not is_finalizing():
            # An error here would become that of the program's call.
            with contextlib.suppress(OSError, TypeError, ValueError):
                if event in _EVENTS:
                    _note(event, arguments)
                else:
                    listings.note_event(event, arguments, sys._getframe().f_back)

    sys.addaudithook(hear)
