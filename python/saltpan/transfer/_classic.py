"""Where the values of a classic netCDF file lie. The library reads zeros past a short one's end."""

import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

_TYPE_BYTES = (0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8)
"""By `nc_type`."""


class Place(NamedTuple):
    """That of a variable's values, or of those in the first record."""

    start: int
    size: int
    is_in_records: bool


class Layout(NamedTuple):
    """How many records a file has, the size of each, and each variable's place by its number."""

    records: int
    record_bytes: int
    places: list[Place]


class _Header:
    """Reads the fields of a header in their order. Raises `EOFError` if the file ends first."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        version = self.number(4) & 0xFF
        self.count_bytes, self.offset_bytes = 8 if version == 5 else 4, 4 if version == 1 else 8

    def number(self, size: int) -> int:
        if len(raw := self._file.read(size)) < size:
            raise EOFError
        return int.from_bytes(raw, "big")

    def count(self) -> int:
        return self.number(self.count_bytes)

    def named_items(self) -> Iterator[None]:
        """Yields after the name of each item of a list."""
        self.number(4)
        for _ in range(self.count()):
            self._skip(self.count())
            yield

    def skip_attrs(self) -> None:
        for _ in self.named_items():
            item_bytes = _TYPE_BYTES[self.number(4)]
            self._skip(item_bytes * self.count())

    def _skip(self, size: int) -> None:
        self._file.seek(_padded(size), os.SEEK_CUR)


def is_truncated(path: Path) -> bool:
    """Whether a file, which the library has opened, ends before its last value."""
    with open(path, "rb") as file:
        try:
            return _end_of_values(_Header(file)) > os.fstat(file.fileno()).st_size
        except EOFError:
            return True


def layout(path: Path) -> Layout:
    """That of a file which is not truncated."""
    with open(path, "rb") as file:
        return _layout(_Header(file))


def header_bytes(file: BinaryIO) -> int:
    """How long an open file's header is."""
    file.seek(0)
    _layout(_Header(file))
    return file.tell()


def _end_of_values(header: _Header) -> int:
    records, record_bytes, places = _layout(header)
    last = (records - 1) * record_bytes
    present = (it for it in places if records or not it.is_in_records)
    return max((it.start + it.size + last * it.is_in_records for it in present), default=0)


def _layout(header: _Header) -> Layout:
    records = header.count()
    lengths = [header.count() for _ in header.named_items()]
    header.skip_attrs()
    places = []
    for _ in header.named_items():
        shape = [lengths[header.count()] for _ in range(header.count())]
        header.skip_attrs()
        size = _TYPE_BYTES[header.number(4)] * math.prod(filter(None, shape))
        header.count()  # Its padded size, which does not fit here if it is large.
        places.append(Place(header.number(header.offset_bytes), size, 0 in shape))
    sizes = [it.size for it in places if it.is_in_records]
    return Layout(records, sizes[0] if len(sizes) == 1 else sum(map(_padded, sizes)), places)


def _padded(size: int) -> int:
    return (size + 3) // 4 * 4
