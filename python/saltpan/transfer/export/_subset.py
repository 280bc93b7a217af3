"""A part of a dataset, and how its file is to keep it. No I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

from saltpan._dataset import Dataset, Variable
from saltpan.array import Array

_MOST_CHUNK_BYTES = 1 << 31


@dataclass(frozen=True)
class Window:
    """Some positions along each axis of an array."""

    array: Array
    positions: tuple[range, ...]

    @property
    def index(self) -> tuple[Any, ...]:
        """What picks them from the array."""
        return (*(slice(it.start, it.stop, it.step) for it in self.positions), ...)

    def part(self, index: tuple[slice, ...]) -> "Window":
        """The positions that slices of its first axes pick."""
        picked = (axis[part] for axis, part in zip(self.positions, index, strict=False))
        return Window(self.array, (*picked, *self.positions[len(index) :]))

    def __getitem__(self, tile: Any) -> Any:
        return self.array[(self if tile is ... else self.part(tile)).index]


def windowed(dataset: Dataset) -> Dataset:
    """The same dataset, with a `Window` on each array."""
    variables = [
        replace(v, data=Window(v.data, (*map(range, v.shape),))) for v in dataset.variables
    ]
    return Dataset(variables, dataset.groups)


def narrowed(dataset: Dataset, ranges: Mapping[str, slice]) -> Dataset:
    """Of a dataset of windows, only a slice of each of these dimensions."""

    def cut(variable: Variable) -> Variable:
        window = variable.data.part((*(ranges.get(dim, slice(None)) for dim in dims_of(variable)),))
        return replace(variable, data=window, shape=(*map(len, window.positions),))

    def lengths(dims: Mapping[str, int]) -> dict[str, int]:
        return {dim: len(range(n)[ranges.get(dim, slice(None))]) for dim, n in dims.items()}

    groups = {at: replace(it, dims=lengths(it.dims)) for at, it in dataset.groups.items()}
    return Dataset([*map(cut, dataset.variables)], groups)


def check_ranges(dataset: Dataset, ranges: Mapping[str, slice]) -> None:
    """Raises unless each picks some positions, and the same ones of every variable."""
    for dim, part in ranges.items():
        if not isinstance(part, slice) or (part.step is not None and part.step < 1):
            raise ValueError(f"the range of {dim!r} must be a slice with a positive step")
        lengths = lengths_of(dataset, dim)
        if len(lengths) > 1 and min(part.start or 0, part.stop or 0) < 0:
            raise ValueError(f"{dim!r} has the lengths {lengths}; count its range from the start")
        if not range(lengths[-1])[part]:
            raise ValueError(f"the range of {dim!r} picks none of its {lengths[-1]} positions")


def stored_as(dataset: Dataset, chunks: Mapping[str, int], level: int | None) -> Dataset:
    """The dataset with these chunks, which are whole along other dimensions, and compression."""
    if level not in (None, *range(10)):
        raise ValueError(f"the level of compression is from 0 to 9, not {level}")
    for dim, length in chunks.items():
        if lengths_of(dataset, dim) and length < 1:
            raise ValueError(f"a chunk needs 1 position or more along {dim!r}")

    def restored(variable: Variable) -> Variable:
        storage, axes = (
            dict(variable.storage),
            [*zip(dims_of(variable), variable.shape, strict=True)],
        )
        # A coordinate is read whole, and so stays as it is.
        if dims_of(variable) != (variable.name,) and any(dim in chunks for dim, _ in axes):
            storage["chunks"] = shape = [max(1, min(chunks.get(dim, n), n)) for dim, n in axes]
            if math.prod(shape) * variable.dtype.itemsize >= _MOST_CHUNK_BYTES:
                raise ValueError(f"a chunk of {variable.path!r} would take 2 GiB; cut it smaller")
            storage["has_given_chunks"] = True
            if shards := storage.get("shards"):
                pairs = zip(shards, shape, strict=True)
                storage["shards"] = [math.ceil(shard / chunk) * chunk for shard, chunk in pairs]
        if level is not None:
            storage["level"] = level
            storage["zlib"] = {"complevel": level, "shuffle": True} if level and axes else None
        return replace(variable, storage=storage)

    return Dataset([*map(restored, dataset.variables)], dataset.groups)


def dims_of(variable: Variable) -> tuple[str, ...]:
    """The names of its axes, as a file will have them."""
    return variable.dims or tuple(f"dim_{axis}" for axis in range(len(variable.shape)))


def lengths_of(dataset: Dataset, dim: str) -> list[int]:
    """Those that a dimension has in the variables, in order. Raises if none has it."""
    axes = [it for v in dataset.variables for it in zip(dims_of(v), v.shape, strict=True)]
    if not (lengths := sorted({length for name, length in axes if name == dim})):
        known = ", ".join(dict(axes)) or "none"
        raise ValueError(f"there is no dimension {dim!r}; the variables have {known}")
    return lengths
