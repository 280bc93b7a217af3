"""A local file that has only the parts of an object that are needed just now."""

import contextlib
import ctypes
import os
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

from saltpan._s3 import Facts, S3Path, in_parallel

BLOCK_BYTES = 64 << 10
_REQUEST_BLOCKS = 64
_SPARE_BLOCKS = 16
"""So many that nobody holds may stay."""
_KEEP_SIZE, _PUNCH_HOLE = 1, 2
_C = ctypes.CDLL(None)

Span = tuple[int, int]
"""The offsets at which some bytes start and stop."""


class SparseCopy(contextlib.AbstractContextManager["SparseCopy"]):
    """Any thread may use it. Bytes that are neither kept nor held may read as zeros.

    Attributes:
        file: The local one.
    """

    def __init__(self, path: S3Path, facts: Facts, file: Path) -> None:
        self.path, self.facts, self.file = path, facts, file
        self._descriptor = os.open(file, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        os.ftruncate(self._descriptor, facts.size)
        self._kept, self._passing, self._holders = set[int](), set[int](), Counter[int]()
        self._lock = threading.Lock()

    def __exit__(self, *_: object) -> None:
        os.close(self._descriptor)

    def keep(self, spans: Iterable[Span]) -> None:
        """Have these bytes in the file from now on."""
        with self._holding(blocks := self._blocks(spans), is_synced=True), self._lock:
            self._kept |= blocks
            self._passing -= blocks

    def holding(self, spans: Iterable[Span]) -> contextlib.AbstractContextManager[None]:
        """Have them during the block."""
        return self._holding(self._blocks(spans), is_synced=False)

    def read(self, start: int, stop: int) -> bytes:
        """Some bytes, which are kept."""
        self.keep([(start, stop)])
        return os.pread(self._descriptor, stop - start, start)

    def _blocks(self, spans: Iterable[Span]) -> set[int]:
        blocks = set[int]()
        for start, stop in spans:
            if (start := max(0, start)) < (stop := min(stop, self.facts.size)):
                blocks.update(range(start // BLOCK_BYTES, (stop - 1) // BLOCK_BYTES + 1))
        return blocks

    @contextlib.contextmanager
    def _holding(self, blocks: set[int], *, is_synced: bool) -> Iterator[None]:
        with self._lock:
            blocks = blocks - self._kept
            self._holders.update(blocks)
            missing = blocks - self._passing
        try:
            in_parallel(partial(self._fetch, is_synced=is_synced), [*_runs(missing)])
            with self._lock:
                self._passing |= missing - self._kept
            yield
        finally:
            with self._lock:
                self._holders -= Counter(blocks)
                if len(spare := self._passing - self._holders.keys()) > _SPARE_BLOCKS:
                    self._drop(spare)

    def _fetch(self, run: range, *, is_synced: bool) -> None:
        start = run.start * BLOCK_BYTES
        data = memoryview(self.path.read(self.facts, start, run.stop * BLOCK_BYTES))
        while data:
            written = os.pwrite(self._descriptor, data, start)
            data, start = data[written:], start + written
        if is_synced and len(run) == _REQUEST_BLOCKS:  # Dirty pages count against the node's cap.
            os.fdatasync(self._descriptor)

    def _drop(self, blocks: set[int]) -> None:
        """A file system that makes no holes keeps their room until the end."""
        self._passing -= blocks
        for run in _runs(blocks):
            span = (ctypes.c_int64(it * BLOCK_BYTES) for it in (run.start, len(run)))
            _C.fallocate(self._descriptor, _KEEP_SIZE | _PUNCH_HOLE, *span)


def _runs(blocks: set[int]) -> Iterator[range]:
    """Neighbours, as many together as one request takes."""
    run = range(0)
    for block in sorted(blocks):
        if block != run.stop or len(run) == _REQUEST_BLOCKS:
            if run:
                yield run
            run = range(block, block)
        run = range(run.start, block + 1)
    if run:
        yield run
