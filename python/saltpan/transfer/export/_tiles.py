"""Cutting the copying of variables into tasks, each of which fits in a thread's memory."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from saltpan._crew import Crew, Work
from saltpan._dataset import Variable
from saltpan._indexing import Tiling
from saltpan.transfer import _copying

_MOST_TILE_BYTES = 8 << 20
_MOST_TASKS = 1 << 16


@dataclass(frozen=True)
class Copier:
    """Who copies, within how much memory, and who hears of the bytes."""

    crew: Crew
    room_bytes: int
    """For all threads' tiles. A codec holds two or three copies of each."""
    report: Callable[[int], object] = id

    @property
    def tile_bytes(self) -> int:
        """What one thread takes at a time, unless a chunk is larger."""
        return max(1, min(self.room_bytes // max(self.crew.jobs, 4), _MOST_TILE_BYTES))

    def run(self, copy: Callable[[int], int], count: int, each_bytes: int) -> None:
        """Call `copy` for each number. It takes this much memory, and gives the bytes it copied."""
        run = math.ceil(count / _MOST_TASKS) or 1
        tasks, fitting = range(math.ceil(count / run)), self.room_bytes // max(1, each_bytes)
        self.crew.run(Work(_Runs(copy, count, run), tasks, fitting), self.report)

    def copy(self, variables: Sequence[Variable], targets: Sequence[Any]) -> None:
        """Copy each variable into its target, which takes `target[tile] = values`."""
        by_size: dict[int, list[tuple[Variable, Any, Tiling]]] = defaultdict(list)
        for variable, target in zip(variables, targets, strict=True):
            # Zarr rewrites a shard whole, so two tiles in one would lose each other's values.
            chunks = getattr(target, "shards", None) or target.chunks
            item_bytes = variable.dtype.itemsize
            tile = _copying.tile_shape(variable.shape, item_bytes, chunks, self.tile_bytes)
            size = max(self.tile_bytes, math.prod(tile) * item_bytes)
            by_size[size].append((variable, target, Tiling(variable.shape, tile)))
        for size, copies in by_size.items():
            starts = [0, *itertools.accumulate(tiling.count for *_, tiling in copies)]
            self.run(_Tiles(copies, starts), starts[-1], size)


@dataclass(frozen=True)
class _Runs:
    copy: Callable[[int], int]
    count: int
    run: int

    def __call__(self, task: int) -> int:
        return sum(map(self.copy, range(self.count)[task * self.run :][: self.run]))


@dataclass(frozen=True)
class _Tiles:
    copies: Sequence[tuple[Variable, Any, Tiling]]
    starts: Sequence[int]

    def __call__(self, number: int) -> int:
        at = bisect.bisect(self.starts, number) - 1
        variable, target, tiling = self.copies[at]
        return _copying._copy_tile(variable, target, tiling[number - self.starts[at]])
