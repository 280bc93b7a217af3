"""How much memory this process may use."""

import functools
import itertools
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan.account import format_bytes

SLAB_BYTES = 1 << 19
"""A few arrays of this size are never spilled, so large jobs are done in such pieces."""

# Beyond `memory.high`, the kernel all but stops a program whose memory it cannot reclaim.
_LIMIT_FILES = {"": ("memory.max", "memory.high"), "memory": ("memory.limit_in_bytes",)}


def empty_copy(shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Room for a copy out of the pool: ordinary memory, unless that would risk the cap."""
    # NumPy would turn it down too. Spilled, a careless `huge[:]` would run until flash was full.
    if (size := math.prod(shape) * dtype.itemsize) > _machine_bytes():
        raise MemoryError(
            f"a copy of {format_bytes(size)} is larger than this machine's memory; "
            "open a view instead: `with array.read() as x`"
        )
    return np.empty(shape, dtype)


@functools.cache
def process_limit_bytes() -> int:
    """The most memory that the kernel would let this process have."""
    return min([_machine_bytes(), *_cgroup_limits()])


@functools.cache
def _machine_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def _cgroup_limits() -> Iterator[int]:
    for line in _read(Path("/proc/self/cgroup")).splitlines():
        _, controller, group = line.split(":", 2)
        own = Path(group.lstrip("/"))
        for level, file in itertools.product((own, *own.parents), _LIMIT_FILES.get(controller, ())):
            if (limit := _read(Path("/sys/fs/cgroup", controller, level, file))).isdigit():
                yield int(limit)


def _read(path: Path) -> str:
    try:
        return path.read_text().strip()
    except OSError:
        return ""
