"""What the disk gives to traffic like the pool's, step by step from the baselines' best case.

Usage: python bench/disk_shapes.py [DIR], on a quiet machine with 10 GiB free.
"""

import mmap
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

MIB = 1 << 20
THREADS = 16
BUFFER_BYTES = 32 * MIB
SECONDS = 5


@dataclass(frozen=True)
class Shape:
    transfer_bytes: int = 4 * MIB
    file_bytes: int = 256 * MIB
    sync_bytes: int = 32 * MIB
    # Each transfer uses other memory than the last, which the processor has not cached.
    cold: bool = False
    # This many processes copy memory meanwhile.
    busy_cores: int = 0


STEPS = {
    "4 MiB from one buffer, over 4 GiB": {},
    "over 10 GiB": {"file_bytes": 640 * MIB},
    "from memory that is not cached": {"cold": True},
    "in 448 KiB": {"transfer_bytes": 448 << 10},
    "synced every 2 MiB": {"sync_bytes": 2 * MIB},
    "beside 8 busy cores": {"busy_cores": 8},
    "beside 16 busy cores": {"busy_cores": 16},
}


def keep_busy() -> None:
    source, target = bytearray(b"x" * 8 * MIB), bytearray(8 * MIB)
    while True:
        target[:] = source


def rate(shape: Shape, files: list[int], buffers: list[memoryview], writing: bool) -> float:
    """GB a second, with each thread circling its own file."""
    size = shape.transfer_bytes

    def stream(fd: int, buffer: memoryview) -> int:
        count = 0
        while time.monotonic() < started + SECONDS:
            at = count % (BUFFER_BYTES // size) * size if shape.cold else 0
            offset = count % (shape.file_bytes // size) * size
            (os.pwritev if writing else os.preadv)(fd, [buffer[at : at + size]], offset)
            count += 1
            if writing and count % -(-shape.sync_bytes // size) == 0:
                os.fdatasync(fd)
        return count * size

    others = [multiprocessing.Process(target=keep_busy) for _ in range(shape.busy_cores)]
    for other in others:
        other.start()
    try:
        with ThreadPoolExecutor(THREADS) as pool:
            started = time.monotonic()
            return sum(pool.map(stream, files, buffers)) / (time.monotonic() - started) / 1e9
    finally:
        for other in others:
            other.kill()
            other.join()


def noise() -> memoryview:
    buffer = mmap.mmap(-1, BUFFER_BYTES, flags=mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.madvise(mmap.MADV_DONTFORK)
    buffer.write(os.urandom(BUFFER_BYTES))
    return memoryview(buffer)


def main() -> None:
    with tempfile.TemporaryDirectory(dir=(sys.argv[1:] or ["/var/tmp"])[0]) as dir:
        flags = os.O_RDWR | os.O_CREAT | os.O_DIRECT
        files = [os.open(f"{dir}/{number}", flags) for number in range(THREADS)]
        buffers, shape = [noise() for _ in files], Shape()
        for fd in files:
            for offset in range(0, 640 * MIB, BUFFER_BYTES):
                os.pwrite(fd, buffers[0], offset)
        print(f"{'GB/s':36} write  read")
        for name, change in STEPS.items():
            shape = replace(shape, **change)
            written, read = (rate(shape, files, buffers, writing) for writing in (True, False))
            print(f"{name:36} {written:5.1f} {read:5.1f}", flush=True)


if __name__ == "__main__":
    main()
