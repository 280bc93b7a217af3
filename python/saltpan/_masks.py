"""Turning what a program assigns into plain values. A cast would drop their masks. No I/O."""

import sys
from collections import UserString
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._cf import MARKS
from saltpan._encoding import encode_element, has_masked_elements, missing_element

_SCALARS = (int, float, complex, str, bytes, np.generic)
_FLAT = (str, UserString, range, Mapping)
"""They can be indexed, but hold no arrays for NumPy."""
_AS_ARRAY = ("__array__", "__array_interface__", "__array_struct__")


def plain(
    values: Any, dtype: np.dtype[Any], attrs: Callable[[], Mapping[str, Any]]
) -> NDArray[Any]:
    """The values for an array of this type, with its mark in place of those that are masked.

    A NumPy array may keep its own type, since it may be too large to cast at once.
    """
    is_masked = may_be_masked(values) and values is np.ma.masked and dtype.kind in "iuf"
    if isinstance(values, np.generic) or (is_masked and attrs().keys().isdisjoint(MARKS)):
        element = np.zeros(1, dtype)  # A cast lets it wrap round, where an assignment raises.
        element[0] = values
        return element[0, ...]
    if type(values) is np.ndarray:
        return values
    values = _filled(values, dtype, cache(attrs))
    if not isinstance(values, np.ndarray):  # With the type, pandas raises for a gap in integers.
        values = _filled(np.asanyarray(values, dtype), dtype, attrs)
    return np.asarray(values)


def may_be_masked(values: Any) -> bool:
    """Ask before `np.ma`, whose first use imports it. A child that is forked then would hang."""
    return isinstance(values, np.ndarray) and hasattr(values, "_mask")


def hides_values(values: Any) -> bool:
    """Whether an array has masked elements, or nested sequences have such an array."""
    if _is_nested(values):
        return "numpy.ma" in sys.modules and any(map(hides_values, values))
    return has_masked_elements(values)


def _is_nested(values: Any) -> bool:
    """Whether NumPy would take its items one by one, and drop their masks."""
    if type(values) in (list, tuple):
        return True
    is_sequence = hasattr(type(values), "__len__") and hasattr(type(values), "__getitem__")
    if not is_sequence or isinstance(values, _FLAT) or any(hasattr(values, it) for it in _AS_ARRAY):
        return False
    try:
        memoryview(values).release()
    except TypeError:
        return True
    return False


def _filled(values: Any, dtype: np.dtype[Any], attrs: Callable[[], Mapping[str, Any]]) -> Any:
    if _is_nested(values):
        if "numpy.ma" not in sys.modules or (dtype.names and isinstance(values, tuple)):
            return values
        if all(issubclass(kind, _SCALARS) for kind in {*map(type, values)}):
            return values
        return [_filled(each, dtype, attrs) for each in values]
    if hasattr(values, "__dask_graph__") and values.__dask_graph__() is not None:
        values = values.compute()  # Its `__array__` drops the mask.
    if may_be_masked(values) and values.dtype.names:
        return _filled_records(values, dtype, attrs)
    if not (may_be_masked(values) and np.ma.is_masked(values)):
        return values
    filled = np.empty(values.shape, dtype)
    filled[...] = _mark(dtype, attrs())
    np.copyto(filled, values.data, "unsafe", where=~values.mask)
    return filled


def _filled_records(
    values: Any, dtype: np.dtype[Any], attrs: Callable[[], Mapping[str, Any]]
) -> NDArray[Any]:
    """Each field has a mask of its own. As in a cast, fields are matched by their positions."""
    if len(names := dtype.names or ()) != len(values.dtype.names):
        raise TypeError(f"cannot assign records of {values.dtype} to an array of {dtype}")

    def attrs_of(name: str) -> Mapping[str, Any]:
        fill: Any = attrs().get("_FillValue")
        return {"_FillValue": fill[name]} if np.asarray(fill).dtype.names == names else {}

    filled, data, mask = np.zeros(values.shape, dtype), np.asarray(values.data), values.mask
    for name, given in zip(names, values.dtype.names, strict=True):
        field = np.ma.array(data[given], mask=mask[given])
        filled[name] = _filled(field, dtype[name].base, partial(attrs_of, name))
    return filled


def _mark(dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> Any:
    mark = attrs.get("_FillValue", missing_element(dtype, attrs))
    if mark is not None and dtype.kind in "iuf":
        is_unsigned = dtype.kind == "i" and str(attrs.get("_Unsigned")).lower() == "true"
        try:
            is_large = is_unsigned and np.all(np.asarray(mark, float) > 0)
            as_read = np.dtype(dtype.str.replace("i", "u")) if is_large else dtype
            mark = np.frombuffer(encode_element(mark, as_read), dtype)[0]
        except ValueError:  # It was meant for another type, and a cast would make a number of it.
            mark = np.nan if dtype.kind == "f" else None
    elif dtype.kind == "b":
        mark = None  # Readers take neither value for missing.
    mark = {"c": np.nan, "m": "NaT", "M": "NaT"}.get(dtype.kind) if mark is None else mark
    if mark is None:
        raise ValueError(
            f"some values are masked, and an array of {dtype} has no mark for those; set its "
            "`attrs['_FillValue']` to a number of that type, or assign `values.filled(...)`"
        )
    return mark
