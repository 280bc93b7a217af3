"""How dtypes and attributes are written in the catalog, which does not interpret them. No I/O."""

import ast
import contextlib
import json
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.lib import format as npy

_TAG = "$numpy"

MALFORMED = (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError)
"""What reading attributes can raise, since any program can write them."""


def encode_dtype(dtype: np.dtype[Any]) -> str:
    """The description that a .npy file would have: `<f4`, or a list of fields; or else a dict."""
    if dtype.hasobject or dtype.itemsize == 0:
        raise TypeError(
            f"dtype {dtype} does not hold its values in a fixed number of bytes; "
            "use numbers, or strings of a set length such as 'U16'"
        )
    if not has_descr(dtype):
        text = repr(_with_offsets(dtype))
    else:
        text = dtype.str if dtype.names is None else repr(_literal(dtype.descr))
    # Another type would cast values otherwise, and raw bytes would keep a part of each.
    if (read := decode_dtype(text, dtype.itemsize)) != dtype or read.kind != dtype.kind:
        raise TypeError(
            f"dtype {dtype} is not one of NumPy's own, and would be read back as {read}; "
            f"convert the values, or store their bits with `.view('u{dtype.itemsize}')`"
        )
    return text


def has_descr(dtype: np.dtype[Any]) -> bool:
    """Whether a .npy file can describe it, which needs fields that follow each other."""
    try:
        _ = dtype.descr
    except ValueError:
        return False
    return True


def _with_offsets(dtype: np.dtype[Any]) -> Any:
    """An argument for `np.dtype` that gives each field's place."""
    if dtype.subdtype:
        return _with_offsets(dtype.base), dtype.shape
    if dtype.fields is None:
        return dtype.str
    fields = [dtype.fields[name] for name in dtype.names or ()]
    return {
        "names": [*map(str, dtype.names or ())],
        "formats": [_with_offsets(field[0]) for field in fields],
        "offsets": [field[1] for field in fields],
        "titles": [_literal(field[2]) if len(field) > 2 else None for field in fields],
        "itemsize": dtype.itemsize,
    }


def _literal(descr: Any) -> Any:
    """Without what `decode_dtype` could not read: fields' metadata, and NumPy's own strings."""
    match descr:
        case (str(text), dict()):
            return text
        case list() | tuple():
            return type(descr)(map(_literal, descr))
        case _:
            return str(descr) if isinstance(descr, str) else descr


def decode_dtype(text: str, item_bytes: int) -> np.dtype[Any]:
    """The inverse of `encode_dtype`. What NumPy cannot safely take is shown as raw bytes."""
    try:
        descr: Any = ast.literal_eval(text) if text.startswith(("[", "{")) else text
        dtype = np.dtype(descr) if text.startswith("{") else npy.descr_to_dtype(descr)
    except Exception:  # Any program can write this text, and NumPy fails on it in many ways.
        return np.dtype((np.void, item_bytes))
    # An object dtype would make pointers of its bytes.
    if dtype.hasobject or dtype.shape or dtype.itemsize != item_bytes:
        return np.dtype((np.void, item_bytes))
    return dtype


def encode_fill(fill_value: Any, attrs: Mapping[str, Any], dtype: np.dtype[Any]) -> bytes:
    """The bytes of an unwritten element, less the zeros at their end."""
    if fill_value is not None:
        return encode_element(fill_value, dtype).rstrip(b"\0")
    try:
        return encode_element(attrs["_FillValue"], dtype).rstrip(b"\0")
    except (KeyError, TypeError, ValueError):
        return b""  # Files have all sorts in that attribute, and must still be imported.


def missing_element(dtype: np.dtype[Any], attrs: Mapping[Any, Any]) -> Any:
    """A raw value that xarray reads as missing, where the attribute `_FillValue` gives none."""
    if "_FillValue" in attrs or dtype.kind not in "iuf":
        return None
    with contextlib.suppress(LookupError, TypeError, ValueError):
        marks = np.ravel(attrs["missing_value"])
        if (element := np.frombuffer(encode_element(marks[0], dtype), dtype)[0]) == marks[0]:
            return element
    if dtype.kind == "f":
        return np.nan
    has_nat = " since " in str(attrs.get("units")) or "timedelta" in str(attrs.get("dtype"))
    return np.iinfo(np.int64).min if has_nat and dtype == np.int64 else None


def has_masked_elements(value: Any) -> bool:
    """It does not use `np.ma`, whose first use imports it."""
    mask = getattr(value, "_mask", None) if isinstance(value, np.ndarray) else None
    return mask is not None and b"\1" in np.asarray(mask).tobytes()  # That of records has fields.


def encode_element(value: Any, dtype: np.dtype[Any]) -> bytes:
    """One element. A float may be rounded to a narrower float; nothing else may change."""
    element = np.zeros(1, dtype)  # Zeros, for the padding between fields.
    try:
        with np.errstate(all="raise"):
            element[:] = value
        fits = value is not None and (dtype.kind not in "biu" or element == value)
        if dtype.kind in "SU":
            fits = fits and element == np.asarray(value, dtype.kind)
    except (ArithmeticError, ValueError):
        fits = False
    if not fits or has_masked_elements(value):
        raise ValueError(f"the fill value {value!r} is not one element of dtype {dtype}")
    return element.tobytes()


def encode_attrs(attrs: Mapping[str, Any]) -> str:
    """Strict JSON, with what JSON lacks (NumPy's types, bytes, NaN) in tagged objects."""
    return json.dumps(_tagged(attrs), allow_nan=False)


def decode_attrs(text: str) -> dict[str, Any]:
    """The inverse of `encode_attrs`."""
    return dict(json.loads(text or "{}", object_hook=_untagged))


def _tagged(value: Any) -> Any:
    if has_masked_elements(value):
        raise ValueError("an attribute cannot have masked values; give it `values.filled(...)`")
    if isinstance(value, np.ndarray | np.generic):
        array = np.asarray(value)
        kind = "array" if isinstance(value, np.ndarray) else "scalar"
        data = array.tobytes().hex()
        return {_TAG: [kind, encode_dtype(array.dtype), array.itemsize, array.shape, data]}
    if isinstance(value, float) and not math.isfinite(value):
        return {_TAG: ["float", repr(value)]}
    if isinstance(value, bytes):
        return {_TAG: ["bytes", value.hex()]}
    if isinstance(value, Mapping):
        if not all(isinstance(key, str) and key != _TAG for key in value):
            raise TypeError(f"the names of attributes must be strings other than {_TAG!r}")
        return {key: _tagged(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_tagged(item) for item in value]
    if value is None or isinstance(value, str | int | float):
        return value
    raise TypeError(
        f"an attribute cannot be a {type(value).__name__}; "
        "use numbers, strings, NumPy values, and lists or dicts of those"
    )


def _untagged(value: dict[str, Any]) -> Any:
    match value.get(_TAG):
        case ["float", text]:
            return float(text)
        case ["bytes", data]:
            return bytes.fromhex(data)
        case [kind, dtype, item_bytes, shape, data]:
            flat = np.frombuffer(bytearray.fromhex(data), decode_dtype(dtype, item_bytes))
            return flat.reshape(shape) if kind == "array" else flat[0]
        case _:
            return value
