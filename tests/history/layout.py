"""The arrays that the clients share, and ranges of them. Every array has two axes."""

from typing import NamedTuple


class Layout(NamedTuple):
    rows: int
    columns: int
    dtype: str
    scratch: bool = False
    repeats: int = 1  # A writer stores each value this many times along a row.
    fill: int = 0  # What unwritten elements hold.


# No row is a multiple of a page or a block, so nearly every range is unaligned.
ARRAYS = {
    "bytes": Layout(8, 4099, "u1"),  # Neighbours that share a page.
    "region": Layout(40, 300_007, "u1"),  # Large ranges that start and end at any byte.
    "grid": Layout(256, 517, "u8"),  # Hot, overlapping and strided tiles.
    "field": Layout(2048, 5003, "u8"),  # Up to tens of MiB, with a cold end.
    "smooth": Layout(512, 5003, "u8", repeats=300),  # The only one that can be compressed.
    "slabs": Layout(1280, 5003, "u8"),  # Each node rewrites its own, when the others do.
    "wide": Layout(72, 131_101, "u8"),  # A block to a row, so a walk down it needs pieces.
    "ocean": Layout(640, 16_411, "u8", repeats=300, fill=0x0123_4567_89AB_CDEF),  # Large tiles.
    "scratch": Layout(64, 5003, "u8", scratch=True),
    "log": Layout(0, 5, "u8"),  # Grows by appends.
    "vault": Layout(1024, 375, "u8"),  # A row for each commit whose holders are attacked.
    "pulse": Layout(64, 1, "u8"),  # A cell for each node, which nobody else locks.
    "ring": Layout(64, 1, "u8"),  # Each node locks its own cell and the next node's.
}
PREFIX = "history/"
SHELVES = "shelves/"  # See shelf.py.
BOARD = "board"


class Tile(NamedTuple):
    """A range of one array."""

    array: str
    rows: range
    columns: range

    @classmethod
    def of_rows(cls, array: str, start: int, stop: int) -> "Tile":
        return cls(array, range(start, stop), range(ARRAYS[array].columns))

    @classmethod
    def decode(cls, fields: list) -> "Tile":
        return cls(fields[0], range(*fields[1:4]), range(*fields[4:7]))

    def encode(self) -> list:
        return [self.array, *(n for axis in self[1:] for n in (axis.start, axis.stop, axis.step))]

    @property
    def index(self) -> tuple[slice, ...]:
        return tuple(slice(axis.start, axis.stop, axis.step) for axis in self[1:])

    def part(self, first: int, stop: int) -> "Tile":
        """Some of its rows, counted from its own first."""
        return self._replace(rows=self.rows[first:stop])

    def within(self, outer: "Tile") -> tuple[slice, ...]:
        """Its index in the view of a tile around it. Neither may have steps."""
        axes = zip(self[1:], outer[1:], strict=True)
        return tuple(slice(a.start - b.start, a.stop - b.start) for a, b in axes)

    def overlaps(self, other: "Tile") -> bool:
        return (
            self.array == other.array
            and _meet(self.rows, other.rows)
            and _meet(self.columns, other.columns)
        )

    def __str__(self) -> str:
        axes = (f"{axis.start}:{axis.stop}:{axis.step}".removesuffix(":1") for axis in self[1:])
        return f"{self.array}[{', '.join(axes)}]"


def _meet(a: range, b: range) -> bool:
    # What they share repeats with a period of at most the product of their steps.
    first = max(a.start, b.start)
    stop = min(a.stop, b.stop, first + a.step * b.step)
    return any(
        n in b for n in a[len(range(a.start, first, a.step)) : len(range(a.start, stop, a.step))]
    )
