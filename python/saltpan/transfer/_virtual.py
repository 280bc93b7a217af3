"""HDF5's virtual datasets, whose values lie in other files. HDF5 reads a missing one as zeros."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from saltpan.transfer._libnetcdf import _C

_Id = ctypes.c_int64
_DEFAULT, _READ_ONLY, _VIRTUAL = _Id(0), 0, 3
_DEEPEST = 16


def problem(path: Path, name: str, depth: int = 0) -> str | None:
    """Why the HDF5 dataset of this name would not give all its values, if it would not."""
    if depth > _DEEPEST or (sources := _sources(path, name)) is None:
        return f"takes values from {name!r} of {str(path)!r}, which cannot be opened"
    for file, inner in sources:
        if "%b" in (file + inner).replace("%%", ""):
            return f"takes values from the pattern {file!r}, where a missing file would not show"
        file, inner = (each.replace("%%", "%") for each in (file, inner))
        if (found := next(filter(Path.is_file, _places(path, file)), None)) is None:
            return f"takes values from the file {file!r}, which is missing"
        if why := problem(found, inner, depth + 1):
            return why
    return None


def _places(parent: Path, file: str) -> Iterator[Path]:
    """Where HDF5 looks for a source file, in its order."""
    if file == ".":
        yield parent
    if os.path.isabs(file):
        yield Path(file)
        file = os.path.basename(file)
    for prefix in filter(None, os.environ.get("HDF5_VDS_PREFIX", "").split(":")):
        yield Path(prefix.replace("${ORIGIN}", f"{parent.parent}/"), file)
    yield from (parent.parent / file, Path(file), parent.resolve().parent / file)


def _sources(path: Path, name: str) -> list[tuple[str, str]] | None:
    """The files and datasets that a dataset maps. `None` if it cannot be opened."""
    with contextlib.ExitStack() as stack:

        def opened(function: str, closer: str, *arguments: Any) -> ctypes.c_int64:
            call = _C[function]
            call.restype = _Id
            if (handle := _Id(call(*arguments))).value >= 0:
                stack.callback(_C[closer], handle)
            return handle

        file = opened("H5Fopen", "H5Fclose", os.fsencode(path), _READ_ONLY, _DEFAULT)
        dataset = opened("H5Dopen2", "H5Dclose", file, os.fsencode(name), _DEFAULT)
        if (settings := opened("H5Dget_create_plist", "H5Pclose", dataset)).value < 0:
            return None
        count = ctypes.c_size_t()
        if _C.H5Pget_layout(settings) == _VIRTUAL:
            _C.H5Pget_virtual_count(settings, ctypes.byref(count))
        pairs = (
            (_text("filename", settings, number), _text("dsetname", settings, number))
            for number in range(count.value)
        )
        return [*dict.fromkeys(pairs)]


def _text(kind: str, settings: ctypes.c_int64, number: int) -> str:
    get, index = _C[f"H5Pget_virtual_{kind}"], ctypes.c_size_t(number)
    text = ctypes.create_string_buffer(get(settings, index, None, ctypes.c_size_t(0)) + 1)
    get(settings, index, text, ctypes.c_size_t(len(text)))
    return os.fsdecode(text.value)
