"""Copying variables tile by tile, in parallel and in bounded memory."""

import itertools
import math
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from saltpan._dataset import Variable
from saltpan._indexing import slabs
from saltpan._s3 import S3Error
from saltpan.errors import Error
from saltpan.pool import Pool
from saltpan.transaction import Transaction
from saltpan.transfer._chunked import Tile

MOST_TILE_BYTES = 64 << 20
_LEAST_RUN_BYTES = 256 << 10
"""Shorter runs would scatter a chunk of the file over the array."""


class SourceError(OSError):
    """A file cannot be loaded, and the message says which."""


class MissingFilter(Exception):
    """A sound file is compressed in a way that this machine cannot undo."""


class OpenRange:
    """One range of an open transaction, which takes tiles."""

    def __init__(self, transaction: Transaction[Any], number: int) -> None:
        self._transaction, self._number = transaction, number
        self._shape = transaction.shapes[number]

    def point_at(self, table: str, start: int, sample: tuple[int, bytes] | None) -> None:
        """From the byte `start` on, it is to hold the chunks of files that a table lists."""
        self._transaction._opened().native.write_external(self._number, start, table, sample)

    def __setitem__(self, tile: Tile, values: NDArray[Any]) -> None:
        shape, tile = self._shape, tile if self._shape else ()
        cut = max((axis for axis, n in enumerate(shape) if values.shape[axis] < n), default=0)
        for outer in np.ndindex(values.shape[:cut]):
            first = np.add([part.start for part in tile], [*outer, *[0] * (len(shape) - cut)])
            start = int(np.ravel_multi_index(tuple(first), shape)) if shape else 0
            self._transaction.write_from(values[outer], start=start, range=self._number)


def copy_variables(
    pool: Pool,
    variables: Sequence[Variable],
    targets: Sequence[Any],
    jobs: int,
    progress: bool,
    *,
    is_to_pool: bool = False,
    most_tile_bytes: int = MOST_TILE_BYTES,
    file: object = "the file",
) -> None:
    """Copy each variable into its target, which takes `target[tile] = values`."""
    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    # A codec holds two or three copies of a tile, so four take about a fifth of the node.
    tile_bytes = min(pool._connection().memory_bytes // 16 // max(jobs, 4), most_tile_bytes)
    total = sum(variable.nbytes for variable in variables)
    with (
        tqdm(
            total=total, unit="B", unit_scale=True, unit_divisor=1024, disable=not progress
        ) as bar,
        ThreadPoolExecutor(jobs) as threads,
    ):
        running: set[Future[int]] = set()
        for variable, target in zip(variables, targets, strict=True):
            bar.set_postfix_str(variable.path)
            # Zarr rewrites a shard whole, so two tiles in one would lose each other's values.
            chunks = getattr(target, "shards", None) or getattr(target, "chunks", None)
            chunks = chunks or variable.storage.get("chunks")
            shape = tile_shape(variable.shape, variable.dtype.itemsize, chunks, tile_bytes)
            if is_to_pool:
                shape = with_long_runs(variable.shape, variable.dtype.itemsize, shape)
            # A file's chunk is decoded whole, so huge ones are taken fewer at a time.
            fitting = jobs * tile_bytes // (math.prod(shape) * variable.dtype.itemsize)
            for tile in tiles(variable.shape, shape):
                running = _wait_for_fewer(running, max(1, min(jobs, fitting)), bar.update)
                running.add(threads.submit(_copy_tile, variable, target, tile, file))
        _wait_for_fewer(running, 1, bar.update)


def _wait_for_fewer(
    running: set[Future[int]], than: int, report: Callable[[int], object]
) -> set[Future[int]]:
    while len(running) >= than:
        done, running = wait(running, return_when=FIRST_COMPLETED)
        report(sum(future.result() for future in done))
    return running


def tile_shape(
    shape: Sequence[int], item_bytes: int, chunks: Sequence[int] | None, most_bytes: int
) -> tuple[int, ...]:
    """Whole chunks, so that none is decoded twice, joined along the last axes first."""
    lengths = [max(1, length) for length in shape]
    tile = [*map(min, chunks or [1] * len(shape), lengths)]
    for axis in reversed(range(len(tile))):
        room = most_bytes // (math.prod(tile) * item_bytes)
        tile[axis] = min(lengths[axis], tile[axis] * max(1, room))
    return tuple(tile)


def with_long_runs(shape: Sequence[int], item_bytes: int, tile: Sequence[int]) -> tuple[int, ...]:
    """A tile of about the same size that is wider along the last axes, and thinner on the first.

    Chunks that are bundles of time series are then decoded more than once. That costs less than
    scattering each one over the array in thousands of short runs.
    """
    wide, run_bytes = list(tile), item_bytes
    for axis in reversed(range(len(wide))):
        length = max(1, shape[axis])
        wide[axis] = min(length, wide[axis] * math.ceil(_LEAST_RUN_BYTES / run_bytes / wide[axis]))
        run_bytes *= wide[axis]
        if wide[axis] < length:
            break
    for outer in range(len(wide)):
        if math.prod(wide) > math.prod(tile):
            wide[outer] = max(1, wide[outer] * math.prod(tile) // math.prod(wide))
    return tuple(wide)


def tiles(shape: Sequence[int], tile: Sequence[int]) -> Iterator[Tile]:
    """The tiles that cover an array."""
    cuts = (
        [slice(start, min(start + step, length)) for start in range(0, length, step)]
        for length, step in zip(shape, tile, strict=True)
    )
    return itertools.product(*cuts)


def read_tile(variable: Variable, tile: Tile, file: object = "the file") -> NDArray[Any]:
    """Raises `SourceError` if a library cannot decode it."""
    try:
        return variable.read(tile)
    except (Error, MemoryError, S3Error, SourceError):
        raise
    except Exception as error:  # Every codec has exceptions of its own.
        if isinstance(error, MissingFilter | PermissionError):
            raise SourceError(f"cannot read {variable.path!r} of {file}: {error}") from None
        raise SourceError(
            f"cannot read {variable.path!r}, so {file} is damaged: {error}"
        ) from error


def _copy_tile(variable: Variable, target: Any, tile: Tile, file: object = "the file") -> int:
    values = read_tile(variable, tile, file)
    if values.dtype.names and hasattr(target, "dtype"):
        values = values.astype(target.dtype, copy=False)  # Zarr would not swap the fields' bytes.
    target[tile or ...] = values
    return values.size * variable.dtype.itemsize


def write_back(file: Path) -> None:
    """Dirty pages count against the node's cap, and the kernel may kill before it writes them."""
    with file.open("rb") as opened:
        os.fdatasync(opened.fileno())


def fixed_width(data: Any, shape: Sequence[int]) -> np.dtype[Any]:
    """The narrowest dtype that holds all of a variable's strings."""
    longest, kind = 1, "U"
    for slab in slabs(shape, 1, 1 << 16):
        strings = np.asarray(data[slab or ...], object)
        longest = max(longest, *map(len, strings.flat))
        kind = "S" if any(isinstance(each, bytes) for each in strings.flat) else kind
    return np.dtype(f"{kind}{longest}")
