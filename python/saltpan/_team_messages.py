"""Python values in a team's collective calls.

Large NumPy arrays travel beside the pickle, in slabs, since the memory of `bytes` cannot spill.
"""

import io
import itertools
import pickle
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._masks import may_be_masked
from saltpan._memory import SLAB_BYTES
from saltpan._pickling import is_in_a_write_view

_TINY_BYTES = 16 << 10
"""An array of this size is not worth a round of its own."""


def exchange(value: Any, call: Callable[[bytes], list[bytes]]) -> list[Any]:
    """Pass a value to a collective call, which gives the bytes of each rank that sends."""
    pickler = _Pickler(pickled := io.BytesIO())
    pickler.dump(value)
    forms = [(it.shape, it.dtype, "F" if it.flags.fnc else "C") for it in pickler.arrays]
    messages = [pickle.loads(it) for it in call(pickle.dumps((forms, pickled.getvalue())))]
    arrays = [[np.empty(*form) for form in forms] for forms, _ in messages]
    own = _slabs(pickler.arrays)
    for targets in itertools.zip_longest(*map(_slabs, arrays)) if any(arrays) else ():
        for target, part in zip(targets, call(bytes(next(own, b""))), strict=True):
            if target is not None:
                target[:] = part
    return [_load(data, held) for (_, data), held in zip(messages, arrays, strict=True)]


def _slabs(arrays: Iterable[NDArray[Any]]) -> Iterator[memoryview]:
    for array in arrays:
        data = (array.T if array.flags.fnc else array).ravel().view(np.uint8).data
        yield from (data[at : at + SLAB_BYTES] for at in range(0, len(data), SLAB_BYTES))


def _masked(data: NDArray[Any], mask: Any, fill_value: Any) -> Any:
    return np.ma.MaskedArray(data, mask, fill_value=fill_value)


class _LargeArray(int):
    """Stands in a pickle for the array with this number."""


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.arrays: list[NDArray[Any]] = []
        self._room_bytes = SLAB_BYTES
        """For arrays in the pickle itself."""

    def reducer_override(self, value: Any) -> Any:
        if may_be_masked(value) and type(value) is np.ma.MaskedArray:
            # Its own pickle has the values as `bytes`.
            return _masked, (np.asarray(value.data), value.mask, vars(value)["_fill_value"])
        if type(value) is not np.ndarray or value.dtype.hasobject:
            return NotImplemented
        if value.nbytes <= max(self._room_bytes, _TINY_BYTES):
            self._room_bytes -= value.nbytes
            if is_in_a_write_view(value):  # A message is a value, which its receiver may change.
                return value.copy("A").__reduce__()
            return NotImplemented
        self.arrays.append(value)
        return _LargeArray, (len(self.arrays) - 1,)


class _Unpickler(pickle.Unpickler):
    arrays: list[NDArray[Any]]

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self.arrays.__getitem__ if found is _LargeArray else found


def _load(data: bytes, arrays: list[NDArray[Any]]) -> Any:
    unpickler = _Unpickler(io.BytesIO(data))
    unpickler.arrays = arrays
    return unpickler.load()
