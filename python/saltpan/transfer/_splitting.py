"""Cutting a dataset into several along a dimension, for an export. No I/O."""

from dataclasses import replace
from pathlib import Path

from saltpan._dataset import Dataset, Variable
from saltpan.transfer._copying import Shifted


def split(dataset: Dataset, path: Path, dim: str, steps: int) -> dict[Path, Dataset]:
    """Each part by its file, whose names sort in order."""
    axes = [(v, v.dims.index(dim)) for v in dataset.variables if v.dims and dim in v.dims]
    lengths = {variable.shape[axis] for variable, axis in axes}
    if len(lengths) != 1 or steps < 1:
        raise ValueError(
            f"to split it, the dataset needs one dimension {dim!r}, and 1 step or more"
        )
    length = lengths.pop()
    starts = range(0, max(length, 1), steps)
    digits = len(str(len(starts) - 1))
    return {
        path.with_stem(f"{path.stem}-{number:0{digits}}"): _part(
            dataset, dim, start, min(steps, length - start)
        )
        for number, start in enumerate(starts)
    }


def _part(dataset: Dataset, dim: str, start: int, length: int) -> Dataset:
    def cut(variable: Variable) -> Variable:
        if not variable.dims or dim not in variable.dims:
            return variable
        axis = variable.dims.index(dim)
        shape = (*variable.shape[:axis], length, *variable.shape[axis + 1 :])
        return replace(variable, shape=shape, data=Shifted(variable.data, axis, start))

    groups = {
        at: replace(group, dims=group.dims | {dim: length}) if dim in group.dims else group
        for at, group in dataset.groups.items()
    }
    return Dataset([*map(cut, dataset.variables)], groups)
