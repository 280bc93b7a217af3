"""Reading the strings of a netCDF-4 file that this process has open elsewhere too.

HDF5 gives all the handles of one file the same datasets. Once strings have been read through one
handle and that is closed, another handle can crash on them. A handle on a mapping shares nothing.
"""

import contextlib
import fcntl
import mmap
import os
from collections.abc import Collection
from pathlib import Path
from typing import Any

import netCDF4


def open_modes(path: Path) -> set[int]:
    """How this process has a file open, such as `os.O_RDONLY`."""
    if not os.path.isfile(path):
        return set()
    file, modes = os.stat(path), set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It has been closed since.
            if os.path.samestat(file, os.fstat(descriptor)):
                modes.add(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE)
    return modes


def is_unsafe(strings: Collection[Any], modes: set[int]) -> bool:
    """Whether these variables need a private handle, given their file's `open_modes`.

    A file that is being written can have none, so it is refused, but only if it has a scalar.
    """
    if modes == {os.O_RDONLY}:
        return bool(strings)
    return bool(modes) and any(each.ndim == 0 for each in strings)


def open_privately(path: Path, modes: set[int]) -> Any:
    """A handle on a mapping, given the file's `open_modes`."""
    why = "for writing"  # A mapping would lack what that handle has yet to flush.
    if modes == {os.O_RDONLY}:
        try:
            with open(path, "rb") as file:
                image = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            return netCDF4.Dataset(path, memory=image)
        except OSError as error:
            why = f"({error.strerror})"
    raise OSError(
        f"cannot read the strings of {str(path)!r} while this program has it open {why}; "
        "close it first"
    )
