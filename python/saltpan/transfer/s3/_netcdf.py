"""A netCDF file on S3. libnetcdf opens a local copy, which lacks the values of large variables.

All else is fetched first, so what is not understood here is in the copy. Values are fetched just
before they are read, by the same list of chunks that an import in place gives the nodes.
"""

import contextlib
import itertools
import posixpath
from collections.abc import Collection, Iterable, Iterator
from dataclasses import replace
from functools import cached_property
from typing import Any

from saltpan._dataset import Dataset, Variable
from saltpan._s3 import Ranged, S3Error, S3Path, scratch_folder
from saltpan.transfer import _classic, _hdf5, _netcdf
from saltpan.transfer._chunked import Chunked
from saltpan.transfer.in_place import _netcdf as _index
from saltpan.transfer.in_place._chunks import Grid, Object, UnfitError
from saltpan.transfer.s3 import Listing
from saltpan.transfer.s3._sparse import Span, SparseCopy

_WHOLE_BYTES = 2 << 20
"""A file of up to so many is fetched in one request."""
_LARGE_BYTES = 256 << 10
_SIEVE_BYTES = 64 << 10

_Lacking = dict[str, list[Span]]
"""For each HDF5 dataset, by its path, the bytes of it that the copy does not keep."""


@contextlib.contextmanager
def reading(path: S3Path, objects: Listing, drop: Collection[str]) -> Iterator[Dataset]:
    """The dataset in it."""
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(scratch_folder()) / "object"
        copy = stack.enter_context(SparseCopy(path, objects[""], file))
        lacking = _fetch_metadata(copy)
        try:
            dataset = stack.enter_context(_netcdf.reading(file, drop))
        except (OSError, ValueError) as error:
            kind = OSError if isinstance(error, OSError) else ValueError
            raise kind(str(error).replace(str(file), str(path))) from None
        for each in dataset.variables:
            fetching = _Fetching(replace(each), copy, lacking)
            each.data = Chunked(fetching, each.shape, each.data.chunks)
        yield dataset


def _fetch_metadata(copy: SparseCopy) -> _Lacking:
    """Keep all but the values of a classic file, or of an HDF5 file's large datasets."""
    size, lacking = copy.facts.size, _Lacking()
    file: Any = Ranged(str(copy.path), size, copy.read)
    if size <= _WHOLE_BYTES:
        copy.keep([(0, size)])
    if (head := copy.read(0, 8)).startswith(b"PK\x03\x04"):
        raise OSError(f"{str(copy.path)!r} is a zip, which is read only from a folder; copy it")
    try:
        if head.startswith(b"CDF"):
            copy.keep([(0, _classic.header_bytes(file) + _read_ahead_bytes(copy))])
            return {}
        if size > _WHOLE_BYTES:
            lacking = _large_values(file)
    except (S3Error, ModuleNotFoundError):
        raise
    except Exception:  # libnetcdf will say what is wrong with it, or read it after all.
        lacking = {}
    copy.keep(_between(itertools.chain(*lacking.values()), size))
    return lacking


def _large_values(file: Ranged) -> _Lacking:
    """Only h5py can read HDF5 from anything but a path."""
    import h5py

    found = _Lacking()

    def note(name: str, item: Any) -> bool | None:
        if not isinstance(item, h5py.Dataset):
            return None
        spans = found[f"/{name}"] = []
        if item.is_virtual:
            return True
        if item.id.get_type().get_class() not in (h5py.h5t.INTEGER, h5py.h5t.FLOAT):
            return None
        if item.chunks:
            item.id.chunk_iter(lambda it: spans.append((it.byte_offset, it.byte_offset + it.size)))
        elif (start := item.id.get_offset()) is not None:
            spans.append((start, start + item.id.get_storage_size()))
        if sum(stop - start for start, stop in spans) < _LARGE_BYTES:
            spans.clear()
        return None

    # Under conda the two share one HDF5, which is not thread-safe.
    with _netcdf._LIBRARY, h5py.File(file, "r") as opened:
        # A virtual dataset reads others' values, and a user block shifts the offsets.
        return {} if opened.userblock_size or opened.visititems(note) else found


def _between(spans: Iterable[Span], size: int) -> Iterator[Span]:
    at = 0
    for start, stop in (*sorted(spans), (size, size)):
        yield at, start
        at = max(at, stop)


def _read_ahead_bytes(copy: SparseCopy) -> int:
    """How far around a read the libraries buffer values that are not in chunks.

    HDF5 has its sieve buffer, and libnetcdf two of the file system's blocks for a classic file.
    They would give a later read what they found there.
    """
    return max(_SIEVE_BYTES, 2 * copy.file.stat().st_blksize)


class _Fetching:
    """A variable of the copy."""

    def __init__(self, local: Variable, copy: SparseCopy, lacking: _Lacking) -> None:
        self._local, self._copy = local, copy
        group, name, _ = local.data.source.place
        names = lacking.keys() & (posixpath.join(group, it + name) for it in ("", _hdf5.RENAMED))
        # One that is known by no such name may lie anywhere.
        self._lacking = [it for at in names for it in lacking[at]] if names else None

    def grid(self) -> Grid:
        """Its chunks in the object."""
        facts = self._copy.facts
        named = Object(str(self._copy.path), facts.etag, facts.size)
        return _index.grid_of(self._copy.file, named, self._local)

    @cached_property
    def _grid(self) -> Grid | None:
        """None once the copy has all of it."""
        if self._lacking != [] and self._local.shape:
            with contextlib.suppress(UnfitError):
                return self.grid()
        if self._lacking is None and (spans := _classic_spans(self._copy, self._local)):
            self._copy.keep(self._widened(spans))
        else:
            self._copy.keep(
                [(0, self._copy.facts.size)] if self._lacking is None else self._lacking
            )
        return None

    def __getitem__(self, tile: Any) -> Any:
        with self._copy.holding(self._widened(self._spans(tile))):
            return self._local.data.source[tile]

    def _spans(self, tile: Any) -> Iterator[Span]:
        if not self._local.nbytes or (grid := self._grid) is None:
            return
        given = itertools.chain(() if tile is ... else tile, itertools.repeat(slice(None)))
        spans = [range(n)[part] for n, part in zip(self._local.shape, given, strict=False)]
        numbers = (
            range(it.start // n, (it.stop - 1) // n + 1)
            for it, n in zip(spans, grid.shape, strict=True)
        )
        for found in filter(None, map(grid.find, itertools.product(*numbers))):
            yield found.offset, found.offset + found.size

    def _widened(self, spans: Iterable[Span]) -> Iterator[Span]:
        margin = 0 if self._local.data.chunks else _read_ahead_bytes(self._copy)
        return ((start - margin, stop + margin) for start, stop in spans)


def _classic_spans(copy: SparseCopy, variable: Variable) -> list[Span]:
    """Where a classic file has a scalar."""
    if variable.shape or not copy.read(0, 8).startswith(b"CDF"):
        return []
    start, size, _ = _classic.layout(copy.file).places[variable.data.source.place[2]]
    return [(start, start + size)]
