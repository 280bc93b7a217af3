"""How a bare disk's rate of writing depends on how long it lasts and how much space it covers.

    python bench/disk_footprint.py [--dir /var/tmp] [--total-gib 36] [--reads 0] [FOOTPRINT_GIB ...]

Eight files are written as holders write shards: directly, 1 MiB at a time, two at once, and each
synced. It prints GB/s for each 3 GiB in turn. A drive's own cache, or the host's under
a virtual disk, makes a short or narrow test look faster than the disk is.
With `--reads 0.7`, as in the campaign's stencil, 0.7 bytes are read for each that is written.
"""

import argparse
import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FILES, WRITERS, MIB, STEP_MIB = 8, 16, 1 << 20, 3072


def rates(folder: Path, footprint_mib: int, total_mib: int, reads: float) -> list[float]:
    # On small pages, each write would reach the disk as 256 segments.
    memory = mmap.mmap(-1, WRITERS * MIB, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.write(os.urandom(len(memory)))
    files = [os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT) for _ in range(FILES)]
    for file in files:
        os.posix_fallocate(file, 0, footprint_mib * MIB // FILES)

    def write(shards: range) -> None:
        for shard in shards:
            place, file = divmod(shard % footprint_mib, FILES)
            buffer = memoryview(memory)[shard % WRITERS * MIB :][:MIB]
            os.pwrite(files[file], buffer, place * MIB)
            os.fdatasync(files[file])
            if random.random() < reads:
                os.preadv(files[file], [buffer], random.randint(0, place) * MIB)

    measured = []
    with ThreadPoolExecutor(WRITERS) as threads:
        for first in range(0, total_mib, STEP_MIB):
            started = time.perf_counter()
            shares = [range(first + it, first + STEP_MIB, WRITERS) for it in range(WRITERS)]
            list(threads.map(write, shares))
            measured.append(STEP_MIB * MIB / 1e9 / (time.perf_counter() - started))
    for file in files:
        os.close(file)
    return measured


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("footprints", type=int, nargs="*", default=[3, 18])
    parser.add_argument("--dir", type=Path, default="/var/tmp")
    parser.add_argument("--total-gib", type=int, default=36)
    parser.add_argument("--reads", type=float, default=0)
    options = parser.parse_args()
    for gib in options.footprints:
        measured = rates(options.dir, gib << 10, options.total_gib << 10, options.reads)
        print(f"over {gib} GiB:", *(f"{rate:.1f}" for rate in measured), flush=True)


if __name__ == "__main__":
    main()
