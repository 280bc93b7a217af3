"""What the disk can do with nothing in the way. Each rate is the best of a few ways to ask."""

import contextlib
import mmap
import os
import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .setup import MIB, Setup

PAGE = 4096
# (threads, bytes in each transfer)
SHAPES = [(8, 4 * MIB), (32, MIB), (32, 4 * MIB)]
SYNC_EVERY_BYTES = 32 * MIB


def _noise(size: int) -> mmap.mmap:
    """In huge pages, which a disk takes fastest, and of no use to a disk that compresses."""
    buffer = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(os.urandom(size))
    return buffer


def _open(path: Path) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o600)


def _write(fd: int, buffer: mmap.mmap, offset: int) -> None:
    os.pwrite(fd, buffer, offset)
    if (offset + len(buffer)) % SYNC_EVERY_BYTES == 0:
        os.fdatasync(fd)


def _read(fd: int, buffer: mmap.mmap, offset: int) -> None:
    assert os.preadv(fd, [buffer], offset) == len(buffer)


Transfer = Callable[[int, mmap.mmap, int], None]


def _rates(
    dir: Path, kinds: list[Transfer], shape: tuple[int, int], file_bytes: int, seconds: float
) -> list[float]:
    """Bytes a second of each kind of transfer, all at once. Each thread circles its own file."""
    threads, size = shape[0] // len(kinds), shape[1]
    jobs = [(kind, _noise(size)) for kind in kinds for _ in range(threads)]

    def stream(number: int) -> int:
        (transfer, buffer), fd, moved = jobs[number], _open(dir / str(number)), 0
        while time.monotonic() < started + seconds:
            transfer(fd, buffer, moved % file_bytes)
            moved += size
        if transfer is _write:
            os.fdatasync(fd)
        os.close(fd)
        return moved

    with ThreadPoolExecutor(len(jobs)) as pool:
        started = time.monotonic()
        moved = list(pool.map(stream, range(len(jobs))))
        elapsed = time.monotonic() - started
    return [sum(moved[at : at + threads]) / elapsed for at in range(0, len(jobs), threads)]


def _fill(path: Path, file_bytes: int) -> None:
    fd, buffer = _open(path), _noise(4 * MIB)
    for offset in range(0, file_bytes, len(buffer)):
        os.pwrite(fd, buffer, offset)
    os.fsync(fd)
    os.close(fd)


class SmallTransfers:
    """Times single pages of a file that is already written, so no metadata needs a sync."""

    FILE_BYTES = 64 * MIB

    def __init__(self, dir: Path) -> None:
        path = dir / "small-transfers"
        _fill(path, self.FILE_BYTES)
        self.fd, self.page = _open(path), _noise(PAGE)
        path.unlink()

    def _somewhere(self) -> int:
        return random.randrange(0, self.FILE_BYTES, PAGE)

    def synced_write(self) -> None:
        os.pwrite(self.fd, self.page, self._somewhere())
        os.fdatasync(self.fd)

    def read(self) -> None:
        _read(self.fd, self.page, self._somewhere())

    def close(self) -> None:
        os.close(self.fd)


def measure(setup: Setup) -> dict:
    files = max(threads for threads, _ in SHAPES)
    file_bytes = max(setup.field_bytes() // files // (4 * MIB), 1) * 4 * MIB
    seconds = max(3 * setup.scale, 0.1)
    with tempfile.TemporaryDirectory(dir=setup.work) as name:
        dir = Path(name)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: _fill(dir / str(n), file_bytes), range(files)))
        trials = {
            mode: [_rates(dir, kinds, shape, file_bytes, seconds) for shape in SHAPES]
            for mode, kinds in {"read": [_read], "write": [_write], "both": [_read, _write]}.items()
        }
    return {
        "read_bytes_per_s": max(trials["read"])[0],
        "write_bytes_per_s": max(trials["write"])[0],
        "shapes": SHAPES,
        "trials": trials,
    }


def fresh_write_rate(dir: Path, total_bytes: int = 4096 * MIB) -> float:
    """Bytes a second to flash that is allocated but new, as a first commit finds it, with syncs."""

    def rate(threads: int, size: int) -> float:
        def stream(number: int) -> None:
            fd = _open(dir / f"{threads}-{size}-{number}")
            os.posix_fallocate(fd, 0, total_bytes // threads)
            for offset in range(0, total_bytes // threads, size):
                _write(fd, buffers[number], offset)
            os.close(fd)

        buffers = [_noise(size) for _ in range(threads)]
        with ThreadPoolExecutor(threads) as pool:
            started = time.monotonic()
            list(pool.map(stream, range(threads)))
            return total_bytes / (time.monotonic() - started)

    return max(rate(*shape) for shape in SHAPES[:2])
