"""Where the steps have got to in the input files that stay open, if variables are not checked.

A restart opens such a file at its start again, so it is put where the committed steps left it.
"""

import contextlib
import gc
import io
import os
import pickle
import stat
import weakref
from typing import Any

from saltpan import _native
from saltpan._restarts.files import is_followed

_STATE_KEY = "positions"
_MAX_KEPT = 1024

_Name = tuple[str, int]
"""A file's path, and how many lower descriptors have it open too."""


class Positions:
    """Follows one rank through its loops."""

    def __init__(self, native: _native.Team) -> None:
        self._native, self._loops = native, 0
        self._moved: dict[tuple[int, _Name], int | None] = {}
        """By loop and input, those that the loop's steps have moved. None is an unknown place."""
        self._readers = weakref.WeakValueDictionary[_Name, Any]()
        self._descriptors: dict[int, str] = {}
        self._at_entry: dict[_Name, int | None] = {}

    def enter(self) -> None:
        """The program has entered a loop that has steps, and may have been in it before."""
        if not self._loops and (saved := self._native.state(_STATE_KEY)):
            self._moved = pickle.loads(saved)
        self._loops += 1
        # The search for their objects is slow.
        descriptors = _descriptors()
        open_count = sum(not it.closed for it in self._readers.values())
        if descriptors != self._descriptors or open_count < len(self._at_entry):
            self._descriptors = descriptors
            self._readers = weakref.WeakValueDictionary(_readers(descriptors))
        for name, reader in self._readers.items():
            if (offset := self._moved.get((self._loops, name), -1)) is None:
                self._refuse_until_seek(name[0], reader)
            elif offset >= 0:
                reader.seek(offset)
        self._at_entry = {name: _tell(it) for name, it in self._readers.items()}

    def commit(self) -> None:
        """Give the open step the positions."""
        for name, reader in self._readers.items():
            key = self._loops, name
            if not reader.closed:
                offset = _tell(reader)
                if offset is None or offset != self._at_entry[name] or key in self._moved:
                    self._moved[key] = offset
        if self._moved:
            self._moved = dict(list(self._moved.items())[-_MAX_KEPT:])
            self._native.set_state(_STATE_KEY, pickle.dumps(self._moved))

    def _refuse_until_seek(self, path: str, text: Any) -> None:
        """Text that is iterated over does not tell its place, so its next read is checked."""

        def refuse(*_: Any) -> None:
            self._native.refuse_restart(
                f"the job cannot be restarted, because its steps iterate over {path!a}, which "
                "stays open between them; use `readline`, or have each step seek to its own record"
            )

        def seek(offset: int, whence: int = os.SEEK_SET) -> int:
            del source.read1, source.read, source.seek
            return int(source.seek(offset, whence))

        text.seek(0)  # This drops what it has decoded.
        source = text.buffer
        source.read1, source.read, source.seek = refuse, refuse, seek


def _tell(reader: Any) -> int | None:
    try:
        return int(reader.tell())
    except OSError:
        return None


def _descriptors() -> dict[int, str]:
    """The paths of the files that are open only to be read."""
    found = {}
    for number in sorted(map(int, os.listdir("/proc/self/fd"))):
        with contextlib.suppress(OSError):
            link = f"/proc/self/fd/{number}"
            if stat.S_ISREG(os.fstat(number).st_mode) and not os.lstat(link).st_mode & stat.S_IWUSR:
                found[number] = os.readlink(link)
    return {number: path for number, path in found.items() if is_followed(path)}


def _readers(descriptors: dict[int, str]) -> dict[_Name, Any]:
    """For each, the outermost object that reads it: text, a decompressor, a buffer, or the file."""

    def depth(reader: Any) -> int:
        layers = io.FileIO, io.BufferedReader, io.BufferedIOBase, io.TextIOWrapper
        return next((n for n, it in enumerate(layers) if isinstance(reader, it)), -1)

    everything = gc.get_objects() if descriptors else []
    kinds = {kind for kind in set(map(type, everything)) if issubclass(kind, io.IOBase)}
    outermost = {}
    for reader in sorted((it for it in everything if type(it) in kinds), key=depth):
        with contextlib.suppress(Exception):  # It may be closed, or have no descriptor.
            if depth(reader) >= 0 and reader.fileno() in descriptors and reader.seekable():
                outermost[reader.fileno()] = reader
    paths = [descriptors[number] for number in sorted(outermost)]
    names = ((path, paths[:at].count(path)) for at, path in enumerate(paths))
    return dict(zip(names, map(outermost.get, sorted(outermost)), strict=True))
