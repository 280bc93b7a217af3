"""Writing a classic netCDF file. Each byte's place is known, so any process can write any part."""

import json
import math
from functools import cached_property
from pathlib import Path
from typing import Any

from saltpan import _encoding, _native
from saltpan._crew import write_span
from saltpan._dataset import Dataset, Variable
from saltpan.transfer.export._tiles import Copier

_PAGE_BYTES = 1 << 16
"""No two machines write to one page of the file."""


def write(path: Path, dataset: Dataset, copier: Copier) -> None:
    """Make the file, in CDF-2 where that holds the dataset and otherwise in CDF-5."""
    if subgroups := [at for at in dataset.groups if at]:
        raise ValueError(
            f"classic netCDF has no groups, such as {subgroups[0]!r}; export each group's "
            "`--variables` to a file of their own, or choose another format"
        )
    spans = _Spans(path, dataset, max(1, copier.tile_bytes // _PAGE_BYTES) * _PAGE_BYTES)
    with path.open("xb") as file:
        file.truncate(spans.file.nbytes)
    try:
        copier.run(spans, math.ceil(spans.file.nbytes / spans.each_bytes), spans.each_bytes)
    finally:
        vars(spans).pop("_arrays", None)  # Or an error's traceback would keep the version.


class _Spans:
    def __init__(self, path: Path, dataset: Dataset, each_bytes: int) -> None:
        self._path, self._dataset, self.each_bytes = path, dataset, each_bytes

    def __reduce__(self) -> tuple[Any, ...]:
        return _Spans, (self._path, self._dataset, self.each_bytes)

    @cached_property
    def file(self) -> _native.ClassicFile:
        specs = json.dumps([*map(_spec, self._dataset.variables)])
        return _native.ClassicFile(*self._dataset.groups[""].texts(), specs)

    @cached_property
    def _arrays(self) -> _native.Transaction | None:
        """A read of every variable, which ends when it is dropped."""
        windows = [each.data for each in self._dataset.variables]
        for first in windows[:1]:
            ranges = [each.array.read(each.index)._ranges[0] for each in windows]
            connection: _native.Connection = first.array._client._connection()
            return connection.begin(ranges, first.array.version, None)
        return None

    def __call__(self, number: int) -> int:
        start = number * self.each_bytes
        data = self.file.read(self._arrays, start, min(self.each_bytes, self.file.nbytes - start))
        write_span(self._path, start, data)
        return len(data)


def _spec(variable: Variable) -> dict[str, Any]:
    return {
        "name": variable.path,
        "dims": variable.dims,
        "shape": variable.shape,
        "dtype": _encoding.encode_dtype(variable.dtype),
        "item_bytes": variable.dtype.itemsize,
        "scratch": False,
        "attrs": _encoding.encode_attrs(variable.attrs),
        "fill": [],
    }
