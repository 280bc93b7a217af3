"""What libnetcdf means by the metadata of a Zarr store that it has written. No I/O.

Zarr's own library refuses some of it, and takes the rest for something else.
"""

import base64
import json
import re
from typing import Any

import numpy as np

_TEXT_TYPE = re.compile(r"[<>|][SU]1")


def mended(name: str, text: bytes) -> bytes:
    """A metadata file of format 2, as Zarr would have written it. Others stay as they are."""
    if name == ".zattrs" and b"_nczarr_attr" not in text.lower():
        return text
    try:
        given = json.loads(text)
        if name == ".zarray":
            meant = _array(json.loads(text))
        else:
            meant = _attrs(given, json.loads(text, parse_float=str, parse_int=str))
    except (AttributeError, KeyError, TypeError, ValueError):  # Zarr says what is wrong with it.
        return text
    return text if meant == given else json.dumps(meant).encode()


def _array(array: dict[str, Any]) -> dict[str, Any]:
    if not isinstance(written := array["dtype"], str):
        return array
    dtype = np.dtype(written)
    if written[0] in "<>" and dtype.str[0] == "|":
        array["dtype"] = dtype.str
        if dtype.kind == "S" and isinstance(fill := array.get("fill_value"), str):
            array["fill_value"] = base64.b64encode(fill.encode()).decode()
    for codec in filter(None, [*(array.get("filters") or ()), array.get("compressor")]):
        # Older releases write numbers as strings.
        codec |= {k: int(v) for k, v in codec.items() if k != "id" and _is_digits(v)}
        if codec["id"] == "shuffle" and codec.get("elementsize") == 0:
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
