"""MPI calls that a program looked up through `ctypes` before it connected."""

import contextlib
import ctypes
import functools
import gc
from pathlib import Path


@functools.cache
def look_up_again() -> None:
    """Lead them to the preloaded library's wrappers, which every lookup finds from now on.

    A wrapper receives into a copy, which a wait that has passed no wrapper would never store.
    """
    with contextlib.suppress(OSError):
        if b"libmpi" not in Path("/proc/self/maps").read_bytes():
            return
    for library in gc.get_referrers(ctypes.CDLL, *ctypes.CDLL.__subclasses__()):
        if issubclass(type(library), ctypes.CDLL):
            for old in list(vars(library).values()):
                if isinstance(old, library._FuncPtr) and _is_mpi(getattr(old, "__name__", "")):
                    new = library[old.__name__]
                    ctypes.memmove(ctypes.addressof(old), ctypes.addressof(new), ctypes.sizeof(old))


def _is_mpi(name: str) -> bool:
    return name.startswith(("MPI", "PMPI"))
