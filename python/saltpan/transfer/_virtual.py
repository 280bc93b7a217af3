"""HDF5 datasets whose values lie in other files. HDF5 reads what those lack as zeros."""

import os
import posixpath
from collections.abc import Iterable, Iterator
from itertools import groupby
from pathlib import Path

from saltpan.transfer._hdf5 import RENAMED, File, Id

_DEEPEST = 16


def stored_elsewhere(path: Path, variables: Iterable[str]) -> tuple[dict[str, str], bool]:
    """Those that are virtual or have external storage, each with its name in HDF5.

    Also says whether any may take values from another file, in those ways or by a link.
    """
    found, is_linked = {}, False
    with File(path) as file:
        if not file.is_open:
            raise OSError(f"{str(path)!r} cannot be opened again; has it been moved?")
        for variable in variables:
            group, last = posixpath.split(variable)
            for name in (variable, posixpath.join(group, RENAMED + last)):
                dataset = file.dataset(name)
                if dataset and file.is_stored_elsewhere(dataset):
                    found[variable] = name
                is_linked |= bool(dataset and file.is_linked(dataset))
    return found, is_linked or bool(found)


def problem(
    path: Path, name: str, needs: Iterable[tuple[Id, int]] = (), depth: int = 0
) -> str | None:
    """Why the HDF5 dataset of this name would not give all its values, if it would not.

    `needs` has selections of it, each with the number of values that it must give.
    """
    with File(path) as file:
        if depth > _DEEPEST or (dataset := file.dataset(name)) is None:
            return f"takes values from {name!r} of {str(path)!r}, which cannot be opened"
        shape = file.shape(dataset)
        if any(file.selected(space, shape) < count for space, count in needs if count):
            return f"takes values from {name!r} of {str(path)!r}, which is too short"
        for raw, size in file.raw_files(dataset):
            if not raw.is_file() or raw.stat().st_size < size:
                return f"takes values from the file {str(raw)!r}, which is missing or too short"
        for names, parts in groupby(file.mappings(dataset), lambda it: (it.file, it.dataset)):
            if "%b" in "".join(names).replace("%%", ""):
                why = "where a missing file would not show"
                return f"takes values from the pattern {names[0]!r}, {why}"
            source, inner = (each.replace("%%", "%") for each in names)
            if (found := next(filter(Path.is_file, _places(path, source)), None)) is None:
                return f"takes values from the file {source!r}, which is missing"
            wanted = [(part.source, file.selected(part.own, shape)) for part in parts]
            if deeper := problem(found, inner, wanted, depth + 1):
                return deeper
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
