"""What the disk can do with nothing in the way. Each rate is the best of a few ways to ask."""

import contextlib
import mmap
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import limits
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


def _write(fd: int, buffer: mmap.mmap, offset: int, written_before: int) -> None:
    os.pwrite(fd, buffer, offset)
    if (written_before + len(buffer)) % SYNC_EVERY_BYTES == 0:
        os.fdatasync(fd)


def _read(fd: int, buffer: mmap.mmap, offset: int) -> None:
    assert os.preadv(fd, [buffer], offset) == len(buffer)


def _rate(
    dir: Path, read_share: float, shape: tuple[int, int], file_bytes: int, seconds: float
) -> float:
    """Bytes a second, of which `read_share` are read and the rest written and synced.

    Each thread does both, so the mix is exact. Readers and writers would each keep their own pace.
    """
    threads, size = shape
    buffers = [_noise(size) for _ in range(threads)]

    def stream(number: int) -> int:
        fd, read, written = _open(dir / str(number)), 0, 0
        while time.monotonic() < started + seconds:
            if read < read_share * (read + written + size):
                # Far from what was just written, which the drive may have in a cache.
                _read(fd, buffers[number], (read + file_bytes // size // 2 * size) % file_bytes)
                read += size
            else:
                _write(fd, buffers[number], written % file_bytes, written)
                written += size
        os.fdatasync(fd)
        os.close(fd)
        return read + written

    with ThreadPoolExecutor(threads) as pool:
        started = time.monotonic()
        return sum(pool.map(stream, range(threads))) / (time.monotonic() - started)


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


def _trials(setup: Setup, read_shares: dict[str, float], seconds: float) -> dict[str, list[float]]:
    """The rate of each mix in each shape, on files as large as the field."""
    files = max(threads for threads, _ in SHAPES)
    file_bytes = max(setup.field_bytes() // files // (4 * MIB), 1) * 4 * MIB
    seconds = max(seconds * setup.scale, 0.1)
    with tempfile.TemporaryDirectory(dir=setup.work) as name:
        dir = Path(name)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: _fill(dir / str(n), file_bytes), range(files)))
        return {
            mix: [_rate(dir, share, shape, file_bytes, seconds) for shape in SHAPES]
            for mix, share in read_shares.items()
        }


def measure(setup: Setup) -> dict:
    """The peak rates, each with the disk to itself."""
    trials = _trials(setup, {"read": 1, "write": 0}, seconds=3)
    peaks = {f"{mix}_bytes_per_s": max(rates) for mix, rates in trials.items()}
    return peaks | {"shapes": SHAPES, "trials": trials}


def measure_mix(setup: Setup, campaign: dict) -> dict:
    """The sustained rate for the stencil's own mix, with and without its compression."""
    shares = {}
    for name, compressed in ("compressed", True), ("uncompressed", False):
        read, written = limits.least_traffic(campaign, setup.memory_bytes, compressed)["stencil"]
        shares[name] = read / (read + written)
    trials = _trials(setup, shares, seconds=8)
    rates = {name: max(rates) for name, rates in trials.items()}
    return {"bytes_per_s": rates, "read_shares": shares, "trials": trials}


def fresh_write_rate(dir: Path, total_bytes: int = 4096 * MIB) -> float:
    """Bytes a second to flash that is allocated but new, as a first commit finds it, with syncs."""

    def rate(threads: int, size: int) -> float:
        def stream(number: int) -> None:
            fd = _open(dir / f"{threads}-{size}-{number}")
            os.posix_fallocate(fd, 0, total_bytes // threads)
            for offset in range(0, total_bytes // threads, size):
                _write(fd, buffers[number], offset, offset)
            os.close(fd)

        buffers = [_noise(size) for _ in range(threads)]
        with ThreadPoolExecutor(threads) as pool:
            started = time.monotonic()
            list(pool.map(stream, range(threads)))
            return total_bytes / (time.monotonic() - started)

    return max(rate(*shape) for shape in SHAPES[:2])
