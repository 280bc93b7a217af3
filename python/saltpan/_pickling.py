"""A write view is writable only in the process that opened it.

A forked child's view is read-only. So is a pickled copy of the view or of a slice: a worker that
fills it would fill only that copy, and the transaction would commit without its values.
"""

import functools
import importlib
import pickle
import sys
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _native
from saltpan._sealed import Marks, owners, seal

_RECEIVED = Marks()


def is_in_a_write_view(array: NDArray[Any]) -> bool:
    """Whether its bytes are those of a view that takes stores now."""
    return any(isinstance(each, _native.View) and each.is_writable for each in owners(array))


def receive(copy: NDArray[Any]) -> NDArray[Any]:
    """Pickles of write views name this function. The copy stays sealed if it is passed on."""
    install()
    have_libraries_pickle_views()
    _RECEIVED.add(seal(copy))
    return copy


def _must_arrive_sealed(array: NDArray[Any]) -> bool:
    return is_in_a_write_view(array) or array in _RECEIVED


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
        return (receive, (_Reduced(reduction),)) if _must_arrive_sealed(array) else reduction

    _native.set_array_method("__reduce_ex__", reduce)


def have_libraries_pickle_views() -> None:
    """Dask's `scatter` and joblib have their own ways to send arrays."""
    if hasattr(sys.modules.get("distributed"), "Client"):  # It may be half imported.
        _wrap_dasks_serializers()
    if hasattr(sys.modules.get("joblib"), "Parallel"):
        _wrap_joblibs_reducer()


@functools.cache
def _wrap_joblibs_reducer() -> None:
    """It copies a large array to a file, which workers map in the caller's `mmap_mode`."""
    reducer = importlib.import_module("joblib._memmapping_reducer").ArrayMemmapForwardReducer
    usual = reducer.__call__

    @functools.wraps(usual)
    def reduce(self: Any, array: NDArray[Any]) -> Any:
        is_pickled = self._mmap_mode != "r" and _must_arrive_sealed(array)
        return array.__reduce_ex__(pickle.DEFAULT_PROTOCOL) if is_pickled else usual(self, array)

    reducer.__call__ = reduce


@functools.cache
def _wrap_dasks_serializers() -> None:
    """If the one for arrays declines, Dask pickles them."""

    def serialize(usual: Callable[..., Any], array: NDArray[Any], context: Any = None) -> Any:
        if _must_arrive_sealed(array):
            raise NotImplementedError
        return usual(array, context)

    serializers = importlib.import_module("distributed.protocol.numpy").dask_serialize
    for kind in (np.ndarray, np.ma.MaskedArray):
        serializers.register(kind, functools.partial(serialize, serializers.dispatch(kind)))
