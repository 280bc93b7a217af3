"""The values of a write, and where they go."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from saltpan import _indexing
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.xarray._coding import Codec
from saltpan.xarray._labels import Slices

_SLAB_BYTES = 2 << 20
"""Encoding a slab and checking it takes several copies."""


@dataclass(frozen=True)
class Source:
    """Values to write, and how they become raw ones."""

    variable: xr.Variable
    codec: Codec

    @property
    def is_chunked(self) -> bool:
        """Whether Dask is to compute and write it."""
        return self.variable.chunks is not None and self.variable.size > 0

    def chunks(self) -> Any:
        """Its Dask array. Dask takes a function's word for the shapes of its blocks."""
        data, check = self.variable.data, partial(_checked_block, self.codec.path)
        return data.map_blocks(check, dtype=data.dtype, meta=data._meta)

    def slabs(self) -> Iterator[NDArray[Any]]:
        """Its raw values, in order."""
        for slab in _indexing.slabs(self.variable.shape, self.codec.dtype.itemsize, _SLAB_BYTES):
            yield self.codec.encode(self.variable[slab].values)


@dataclass(frozen=True)
class Write:
    """Values, and their place in an array."""

    array: Array
    source: Source
    index: Slices = ()
    seen_at: int = 0
    """The version at which that place was found."""
    is_staged: bool = False
    """Whether the array is hidden until it is whole, and so needs no batch."""

    def expect(self, revision: Revision) -> None:
        """After a truncation, its place may be that of other times."""
        name = self.array.name if self.is_staged else None
        revision.expect(self.array._id, name, truncation=self.seen_at)

    def is_untouched(self) -> bool:
        """Whether its place is as it was found."""
        return not self.array._has_changed(self.index, self.seen_at)


def _checked_block(path: str, block: Any, block_info: Any = None) -> Any:
    if np.shape(block) != (declared := block_info[None]["chunk-shape"]):
        raise ValueError(
            f"a block of {path!r} has the shape {np.shape(block)}, but its Dask array says "
            f"{declared}; correct the function that computes it, or its `chunks=`"
        )
    return block
