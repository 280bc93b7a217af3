"""Bytes that say who wrote them.

Each transaction has a random stamp, and stores `stamp * odd(place)` in each element it writes.
Multiplying by the inverse gives the stamp back, zeros give zero, and bytes from any other place
give noise. So the record needs only a checksum of the stamps, and the checker can say whose they
were. An element of one byte holds only the stamp's last byte.
"""

import functools
import random
import zlib
from collections.abc import Iterator

import numpy as np

from .layout import ARRAYS, Tile

_CHUNK_BYTES = 1 << 20
_MOST_NAMED = 100
_entropy = random.SystemRandom()


def new_stamp() -> int:
    return _entropy.getrandbits(52) << 8 | _entropy.randrange(1, 256)


def shortened(stamp: int, array: str) -> int:
    """As much of a stamp as fits in an element."""
    return stamp % (1 << 8 * np.dtype(ARRAYS[array].dtype).itemsize)


@functools.cache
def _factors(array: str, axis: int) -> tuple[np.ndarray, np.ndarray]:
    """An odd number for each place on an axis, and its inverse."""
    layout = ARRAYS[array]
    noise = random.Random(f"{array}/{axis}").randbytes(8 * layout[axis])
    odd = np.frombuffer(noise, "u8").astype(layout.dtype) | 1
    odd = odd.repeat(layout.repeats if axis else 1)[: len(odd)]
    inverse = odd.copy()
    for _ in range(5):  # Newton's method doubles the bits that are right.
        inverse *= 2 - odd * inverse
    return odd, inverse


def _scaled(values: np.ndarray, tile: Tile, *, inverse: bool) -> np.ndarray:
    rows, columns = tile.index
    values = values * _factors(tile.array, 1)[inverse][columns]
    if tile.array != "log":  # An appender does not know its rows.
        values *= _factors(tile.array, 0)[inverse][rows, None]
    return values


def stored(stamp: int, tile: Tile) -> np.ndarray:
    """What the transaction with this stamp writes to a tile."""
    stamps = np.full((len(tile.rows), 1), shortened(stamp, tile.array), ARRAYS[tile.array].dtype)
    return _scaled(stamps, tile, inverse=False)


def unwritten(tile: Tile) -> np.ndarray:
    """The stamps that a reader works out from a tile that holds the fill value."""
    layout = ARRAYS[tile.array]
    values = np.zeros((len(tile.rows), len(tile.columns)), layout.dtype)
    if not layout.fill:
        return values
    return _scaled(values + layout.fill, tile, inverse=True)


def chunks(tile: Tile, first: int = 0, stop: int | None = None) -> Iterator[tuple[int, Tile]]:
    """Cuts some rows of a tile into small tiles, each with the number of its first row."""
    stop = len(tile.rows) if stop is None else stop
    row_bytes = len(tile.columns) * np.dtype(ARRAYS[tile.array].dtype).itemsize
    step = max(1, _CHUNK_BYTES // row_bytes)
    for row in range(first, stop, step):
        yield row, tile.part(row, min(stop, row + step))


class Summary:
    """What the record keeps of a read."""

    def __init__(self) -> None:
        self._checksum = 0
        self._zeros = 0
        self._writers: set[int] | None = set()
        self._first_rows: dict[int, int] = {}

    def add(self, values: np.ndarray, tile: Tile) -> None:
        """Takes the next chunk."""
        stamps = _scaled(values, tile, inverse=True).reshape(-1)
        self._checksum = zlib.crc32(stamps, self._checksum)
        self._zeros += stamps.size - int(np.count_nonzero(stamps))
        starts = np.flatnonzero(np.append(True, stamps[1:] != stamps[:-1]))
        writers, firsts = np.unique(stamps[starts], return_index=True)
        if self._writers is not None:
            self._writers.update(writers.tolist())
            if len(self._writers) > _MOST_NAMED:
                self._writers = None
        if tile.array == "log":
            for writer, at in zip(writers.tolist(), starts[firsts].tolist(), strict=True):
                self._first_rows.setdefault(writer, tile.rows[at // len(tile.columns)])

    def fields(self, *, places: bool) -> dict:
        """`writers` is null if they are many. `places` gives the first row of each append."""
        writers = None if self._writers is None else sorted(self._writers)
        fields = {"checksum": self._checksum, "writers": writers, "zeros": self._zeros}
        return fields | ({"places": list(self._first_rows.items())} if places else {})
