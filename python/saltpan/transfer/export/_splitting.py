"""Cutting a dataset into several along a dimension, for an export."""

import contextlib
import itertools
import os
import re
from pathlib import Path

from saltpan._dataset import Dataset
from saltpan.transfer.export._subset import narrowed

_MARK = "user.saltpan.export"


def split(dataset: Dataset, path: Path, dim: str, steps: int) -> dict[Path, Dataset]:
    """Each part by its file, whose names sort in order."""
    lengths = {v.shape[axis] for v in dataset.variables if (axis := v.axis(dim)) is not None}
    if len(lengths) != 1 or steps < 1:
        raise ValueError(
            f"to split it, the dataset needs one dimension {dim!r}, and 1 step or more"
        )
    length = lengths.pop()
    starts = range(0, max(length, 1), steps)
    digits = len(str(len(starts) - 1))
    return {
        path.with_stem(f"{path.stem}-{number:0{digits}}"): narrowed(
            dataset, {dim: slice(start, start + steps)}
        )
        for number, start in enumerate(starts)
    }


def earlier_parts(path: Path) -> list[Path]:
    """What an earlier export to this path left, and what is numbered from 0 as that would be."""
    found: list[Path] = []
    for digits in range(1, 10):
        names = (path.with_stem(f"{path.stem}-{number:0{digits}}") for number in range(10**digits))
        found += itertools.takewhile(os.path.lexists, names)
    # An export that was killed as it renamed them has left a gap.
    pattern = re.compile(rf"{re.escape(path.stem)}-\d+{re.escape(path.suffix)}")
    numbered = (each for each in path.parent.glob("*") if pattern.fullmatch(each.name))
    return found + [each for each in numbered if is_part(each)]


def mark_as_part(file: Path) -> None:
    """Lets a later export delete it, where the file system can keep that."""
    with contextlib.suppress(OSError):
        os.setxattr(file, _MARK, os.fsencode(file.name))


def is_part(file: Path) -> bool:
    """Whether it has that mark, and still the name that it was given."""
    with contextlib.suppress(OSError):
        return os.getxattr(file, _MARK, follow_symlinks=False) == os.fsencode(file.name)
    return False
