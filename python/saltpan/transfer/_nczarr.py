"""What libnetcdf means by the metadata of a Zarr store that it has written. No I/O.

Zarr's own library refuses some of it, and takes the rest for something else.
"""

import base64
import json
import re
from typing import Any

import numpy as np

_TEXT_TYPE = re.compile(r"[<>|][SU]1")


def is_doubtful(text: bytes) -> bool:
    """Whether a `.zarray` has a shuffle of size 0, and was last written by another library.

    To libnetcdf that size is the type's, and to Zarr it means no shuffle. Only libnetcdf starts
    the file with the format.
    """
    try:
        array = json.loads(text)
        has_none = any(it["id"] == "shuffle" and it["elementsize"] == 0 for it in _codecs(array))
        is_wide = has_none and np.dtype(array["dtype"]).itemsize > 1
        return is_wide and next(iter(array)) != "zarr_format"
    except (AttributeError, KeyError, TypeError, ValueError):
        return False


def mended(name: str, text: bytes, *, is_shuffled: bool = True) -> bytes:
    """A metadata file of format 2, as Zarr would have written it. Others stay as they are.

    `is_shuffled` says whether libnetcdf wrote the chunks of an array with a shuffle of size 0.
    """
    if name == ".zattrs" and b"_nczarr_attr" not in text.lower():
        return text
    try:
        given = json.loads(text)
        if name == ".zarray":
            meant = _array(json.loads(text), is_shuffled)
        else:
            meant = _attrs(given, json.loads(text, parse_float=str, parse_int=str))
    except (AttributeError, KeyError, TypeError, ValueError):  # Zarr says what is wrong with it.
        return text
    return text if meant == given else json.dumps(meant).encode()


def _codecs(array: dict[str, Any]) -> list[dict[str, Any]]:
    return [it for it in (*(array.get("filters") or ()), array.get("compressor")) if it]


def _array(array: dict[str, Any], is_shuffled: bool) -> dict[str, Any]:
    if not isinstance(written := array["dtype"], str):
        return array
    dtype = np.dtype(written)
    if written[0] in "<>" and dtype.str[0] == "|":
        array["dtype"] = dtype.str
        if dtype.kind == "S" and isinstance(fill := array.get("fill_value"), str):
            array["fill_value"] = base64.b64encode(fill.encode()).decode()
    for codec in _codecs(array):
        # Older releases write numbers as strings.
        codec |= {k: int(v) for k, v in codec.items() if k != "id" and _is_digits(v)}
        if is_shuffled and codec["id"] == "shuffle" and codec.get("elementsize") == 0:
            codec["elementsize"] = dtype.itemsize
    return array


def _is_digits(value: object) -> bool:
    return isinstance(value, str) and re.fullmatch(r"-?[0-9]+", value) is not None


def _attrs(attrs: dict[str, Any], spelled: dict[str, Any]) -> dict[str, Any]:
    """Text that happens to be JSON, such as the units "1", is written without its quotes."""
    types = next((attrs[key]["types"] for key in attrs if key.lower() == "_nczarr_attr"), None)
    texts = {}
    for name, kind in types.items() if types else ():
        if _TEXT_TYPE.fullmatch(kind) and name in attrs:
            is_plain = isinstance(spelled[name], str)
            texts[name] = spelled[name] if is_plain else json.dumps(attrs[name])
    return attrs | texts
