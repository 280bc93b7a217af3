"""The programs. Each is written as its library's tutorial would, and knows nothing of the pool.

A program is a function whose parameters say what it is given:

    temp      (time, depth, lat, lon), read-only, with NaN for land
    profiles  (time, wet cell, depth), read-only, with no NaN
    ds        an xarray.Dataset with `temp`, opened without Dask
    out       an empty array to fill, shaped like `temp` unless `@program(out=...)` says otherwise
    state     a copy of `temp` to change in place
    source    the path of a netCDF-4 file that holds `temp`
    folder    where it may write files

Its answer is what it returns, with `out` and `state`. If it returns a function, that is called once
the clock has stopped, to read the answer back from a file.
"""

import importlib
import inspect
from collections.abc import Callable
from dataclasses import dataclass

MODULES = ("numpy", "scipy", "sklearn", "xarray", "numba", "files", "mpi")


@dataclass(frozen=True)
class Program:
    run: Callable
    out: Callable[[tuple[int, ...]], tuple[int, ...]] = tuple
    tolerance: float = 0
    ranks: int = 1

    @property
    def parameters(self) -> list[str]:
        return list(inspect.signature(self.run).parameters)


def program(run: Callable | None = None, **options):
    return Program(run, **options) if run else lambda run: Program(run, **options)


def load(module: str) -> dict[str, Program]:
    """One library's programs, by names such as `numpy.percentile`."""
    members = vars(importlib.import_module(f"{__name__}.with_{module}")).items()
    return {f"{module}.{name}": each for name, each in members if isinstance(each, Program)}
