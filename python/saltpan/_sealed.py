"""Copies that refuse every change, since it would not reach the pool.

NumPy's read-only flag does most of that. But `np.add.at` and its relatives ignore the flag, so
they are wrapped here. The wrapper also tells the pager their points.
"""

import ctypes
import functools
import gc
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._forecast import announce

_STRIDED: Any = type(np.lib.stride_tricks.as_strided(np.empty(1)).base)
"""`as_strided` puts one of these between two arrays."""


class Marks:
    """A weak set of read-only arrays, in which their slices count too."""

    def __init__(self) -> None:
        self._arrays: weakref.WeakValueDictionary[int, NDArray[Any]] = weakref.WeakValueDictionary()

    def add(self, array: NDArray[Any]) -> None:
        """A slice's `base` skips to the array that has the bytes, so all of them are marked."""
        self._arrays.update({id(it): it for it in owners(array) if isinstance(it, np.ndarray)})

    def __contains__(self, array: NDArray[Any]) -> bool:
        return not array.flags.writeable and any(id(it) in self._arrays for it in owners(array))


_SEALED = Marks()


def seal(copy: NDArray[Any]) -> NDArray[Any]:
    """Make it read-only, and give it back."""
    watch_at()
    copy.flags.writeable = False
    _SEALED.add(copy)
    return copy


def owners(owner: Any) -> Iterator[Any]:
    """An array, what it has its bytes from, and so on."""
    while owner is not None:
        yield owner
        if isinstance(owner, (np.ndarray, _STRIDED)):
            owner = owner.base
        else:
            owner = owner.obj if isinstance(owner, memoryview) else None


@functools.cache
def watch_at() -> None:
    """Wrap `ufunc.at`. The class takes no assignment, and before NumPy 2.2 nor do its instances."""
    (members,) = gc.get_referents(vars(np.ufunc))
    members["at"] = _At(members["at"])
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(np.ufunc))


class _At:
    """It binds as a `partial`, which takes the check along if it is pickled."""

    def __init__(self, usual: Any) -> None:
        self._usual = usual

    def __get__(self, ufunc: np.ufunc | None, kind: type | None = None) -> Any:
        at = self._usual.__get__(ufunc, kind)
        return at if ufunc is None else functools.wraps(at)(functools.partial(_at, at))


def _at(at: Callable[..., None], array: Any, index: Any, /, *operands: Any) -> None:
    if isinstance(array, np.ndarray):
        if array in _SEALED:
            raise ValueError("output array is read-only")
        announce(array, index)
    return at(array, index, *operands)
