"""What a bare disk's stalls depend on, when versions replace each other as in the campaign.

    python bench/disk_versions.py [--dir /var/tmp] [--sweeps 9] CASE ...

A case is a version's GB and then options, such as `2.8,discard,nosync`. Each sweep writes one
version into the room of the third from last, directly and 1 MiB at a time, and reads a quarter of
the version before. It prints each sweep's seconds.

    nosync      no syncs, where otherwise every third write has one
    noread      no reads
    discard     the dead version is punched out when a sweep ends, and that time counts
    shuffle     a version is written in a random order
    pace=GB/S   writes are spread out to that rate
"""

import argparse
import ctypes
import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FILES, WRITERS, VERSIONS, MIB = 8, 16, 3, 1 << 20
PUNCH_HOLE, ALLOCATE = 3, 0
LIBC = ctypes.CDLL(None, use_errno=True)


def fallocate(file: int, mode: int, start: int, length: int) -> None:
    if LIBC.fallocate(file, mode, ctypes.c_long(start), ctypes.c_long(length)):
        raise OSError(ctypes.get_errno(), "fallocate")


def sweeps(folder: Path, gb: float, options: dict[str, str], count: int) -> list[float]:
    memory = mmap.mmap(-1, WRITERS * MIB, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.write(os.urandom(len(memory)))
    share = int(gb * 1e9) // MIB // FILES
    files = [os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT) for _ in range(FILES)]
    for file in files:
        fallocate(file, ALLOCATE, 0, VERSIONS * share * MIB)
    interval = MIB / 1e9 / float(options.get("pace", "inf"))
    order = list(range(share * FILES))

    def write(writer: int, sweep: int, started: float) -> None:
        buffer = memoryview(memory)[writer * MIB :][:MIB]
        for turn in range(writer, len(order), WRITERS):
            time.sleep(max(0, started + turn * interval - time.perf_counter()))
            place, file = divmod(order[turn], FILES)
            os.pwrite(files[file], buffer, (sweep % VERSIONS * share + place) * MIB)
            if "nosync" not in options and turn % 3 == 0:
                os.fdatasync(files[file])
            if "noread" not in options and sweep and place // 2 % 4 == 0:
                os.preadv(files[file], [buffer], ((sweep - 1) % VERSIONS * share + place) * MIB)

    measured = []
    with ThreadPoolExecutor(WRITERS) as threads:
        for sweep in range(count):
            if "shuffle" in options:
                random.shuffle(order)
            started = time.perf_counter()
            list(threads.map(write, range(WRITERS), [sweep] * WRITERS, [started] * WRITERS))
            if "discard" in options:
                for file in files:
                    for mode in PUNCH_HOLE, ALLOCATE:
                        fallocate(file, mode, (sweep + 1) % VERSIONS * share * MIB, share * MIB)
            measured.append(time.perf_counter() - started)
    for file in files:
        os.close(file)
    return measured


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--dir", type=Path, default="/var/tmp")
    parser.add_argument("--sweeps", type=int, default=9)
    arguments = parser.parse_args()
    for case in arguments.cases:
        gb, *words = case.split(",")
        options = {word.partition("=")[0]: word.partition("=")[2] for word in words}
        measured = sweeps(arguments.dir, float(gb), options, arguments.sweeps)
        print(f"{case}:", *(f"{seconds:.2f}" for seconds in measured), flush=True)


if __name__ == "__main__":
    main()
