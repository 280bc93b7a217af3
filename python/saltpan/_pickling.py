"""A write view is writable only in the process that opened it.

A forked child's view is read-only. So is a pickled copy of the view or of a slice: a worker that
fills it would fill only that copy, and the transaction would commit without its values.
"""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _native


def is_in_a_write_view(array: NDArray[Any]) -> bool:
    """Whether its bytes are those of a view that takes stores now."""
    owner: Any = array
    while owner is not None and not isinstance(owner, _native.View):
        owner = owner.obj if isinstance(owner, memoryview) else _base_of(owner)
    return owner is not None and owner.is_writable


def _base_of(owner: object) -> object:
    """`as_strided` puts an object of its own between two arrays."""
    is_numpys = isinstance(owner, np.ndarray) or type(owner).__module__.startswith("numpy.")
    return getattr(owner, "base", None) if is_numpys else None


class _Reduced:
    """It is unpickled as the array that NumPy has reduced."""

    def __init__(self, reduction: Any) -> None:
        self._reduction = reduction

    def __reduce__(self) -> Any:
        return self._reduction


@functools.cache
def install() -> None:
    """A view is a plain `ndarray`, and `copyreg` would not be told the protocol."""
    usual = np.ndarray.__reduce_ex__

    @functools.wraps(usual)
    def reduce(array: NDArray[Any], protocol: int, /) -> Any:
        reduction = usual(array, protocol)
        if not is_in_a_write_view(array):
            return reduction
        # It is loaded by `setflags(asanyarray(copy), False)`, so the worker needs no saltpan.
        return np.asanyarray, (_Reduced(reduction),), False, None, None, np.ndarray.setflags

    _native.set_array_method("__reduce_ex__", reduce)
