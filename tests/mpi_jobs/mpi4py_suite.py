"""Runs mpi4py's own tests with their arrays, and their windows, in a view or in spilled memory.

usage: mpiexec -n 3 python mpi4py_suite.py view|spill|heap TEST_DIR [ARGUMENT OF ITS main.py...]
"""

import contextlib
import ctypes
import mmap
import os
import sys
import types

import numpy as np
from mpi4py import MPI

import saltpan

ARENA_BYTES = 1 << 30
# The spy watches the arrays only. A window's memory is handed to MPI as it is.
WINDOW_BYTES = 16 << 20


class Arena:
    """Hands out pieces of an array of zeros, each once."""

    def __init__(self, memory):
        self.memory, self.used = memory, 0

    def take(self, size):
        start, self.used = self.used, self.used + (size // 32 + 1) * 32
        assert self.used <= len(self.memory)
        return self.memory[start : start + size]

    def zeros(self, shape, dtype=float):
        size = int(np.prod(shape)) * np.dtype(dtype).itemsize
        return np.ndarray(shape, dtype, self.take(size))


@contextlib.contextmanager
def memory_in(place):
    if place == "heap":
        yield np.frombuffer(mmap.mmap(-1, ARENA_BYTES), "u1")
        return
    pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=MPI.COMM_WORLD.rank)
    with pool.create(f"arena/{os.getpid()}", ARENA_BYTES, "u1", scratch=True).write() as view:
        memory = view if place == "view" else np.zeros(ARENA_BYTES, "u1")
        assert saltpan.views.view_behind(memory) is not None
        for name, offset in (("spy_start", WINDOW_BYTES), ("spy_end", ARENA_BYTES)):
            ctypes.c_void_p.in_dll(ctypes.CDLL(None), name).value = memory.ctypes.data + offset
        yield memory


place, test_dir, *arguments = sys.argv[1:]
sys.path.insert(0, test_dir)
sys.modules["numba"] = None  # Its tests need a GPU.
sys.dont_write_bytecode = True

import arrayimpl  # noqa: E402
import main  # noqa: E402

with memory_in(place) as memory:
    windows, arrays = Arena(memory[:WINDOW_BYTES]), Arena(memory[WINDOW_BYTES:])
    arrayimpl.ArrayBackends[:] = [arrayimpl.ArrayNumPy]
    arrayimpl.numpy = types.SimpleNamespace(**vars(np) | {"zeros": arrays.zeros})
    MPI.Alloc_mem = lambda size, info=None: MPI.buffer(windows.take(size))
    MPI.Free_mem = lambda memory: None
    main.main(module=None, argv=["main.py", "--no-builddir", "--failfast", *arguments])
