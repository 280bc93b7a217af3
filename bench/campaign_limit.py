"""The campaign in turn with the bare disk, which is given the same bytes and no other work.

    python bench/campaign_limit.py [--dir /var/tmp] [OPTION of `saltpan bench campaign`...]

For each timed phase it prints what the campaign read from flash and wrote to it, how many cores
were busy, and how long the ranks waited for the outbox. Then 32 threads move those bytes with
direct I/O, over as much space as the pool took, with no sync, checksum, network or arithmetic.
"""

import argparse
import itertools
import json
import mmap
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

MIB = 1 << 20
FILES, THREADS = 8, 32
PHASES = ("stencil", "analyses")


class BareDisk:
    """Files that are written in order, round and round, and read anywhere behind that."""

    def __init__(self, folder: str, mib: int, stack: ExitStack) -> None:
        self.mib, self.next_write, self.written = mib, itertools.count(), 0
        self.files: list[int] = []
        for _ in range(FILES):
            self.files.append(os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT))
            stack.callback(os.close, self.files[-1])
            os.posix_fallocate(self.files[-1], 0, (mib // FILES + 1) * MIB)
        memory = mmap.mmap(-1, THREADS * MIB, flags=mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_HUGEPAGE)
        memory.write(os.urandom(MIB) * THREADS)
        self.memory = memoryview(memory)

    def move(self, writes: int, reads: int) -> float:
        """Transfers so many MiB each way, evenly mixed, and returns the seconds."""
        is_write = [True] * writes + [False] * reads
        random.shuffle(is_write)

        def work(thread: int) -> None:
            buffer = self.memory[thread * MIB : (thread + 1) * MIB]
            for write in is_write[thread::THREADS]:
                at = next(self.next_write) % self.mib if write else random.randrange(self.written)
                transfer = os.pwritev if write else os.preadv
                assert transfer(self.files[at % FILES], [buffer], at // FILES * MIB) == MIB

        started = time.perf_counter()
        with ThreadPoolExecutor(THREADS) as threads:
            list(threads.map(work, range(THREADS)))
        self.written = min(self.mib, self.written + writes)
        return time.perf_counter() - started


def run_campaign(folder: str, options: list[str]) -> dict[str, Any]:
    saltpan = Path(sys.executable).with_name("saltpan")
    command = [str(saltpan), "bench", "campaign", "--json", "--dir", folder, *options]
    report: dict[str, Any] = json.loads(subprocess.check_output(command))
    assert report["correct"]
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--dir", default="/var/tmp")
    own, options = parser.parse_known_args()
    report = run_campaign(own.dir, options)
    counters, settings = report["pool"]["counters"], report["pool"]["settings"]

    def mib(phase: str, way: str) -> int:
        return int(counters[phase].get(f"flash_{way}_bytes", 0)) // MIB

    # The two saved fields, and the one that is being written.
    footprint = 3 * mib("stencil", "written") // len(report["stencil_sweeps"])
    ranks, bare_s = settings["nodes"] * settings["ranks_per_node"], 0.0
    with ExitStack() as stack:
        disk = BareDisk(own.dir, footprint, stack)
        disk.move(mib("load", "written"), 0)
        for phase in PHASES:
            took, writes, reads = (
                report["phases_s"][phase],
                mib(phase, "written"),
                mib(phase, "read"),
            )
            bare = disk.move(writes, reads)
            bare_s += bare
            cores, waiting = (
                counters[phase].get(it, 0) / 1e6 / took for it in ("cpu_us", "outbox_wait_us")
            )
            print(
                f"{phase} {took:.2f} s, bare {bare:.2f}; GiB written {writes / 1024:.1f}, "
                f"read {reads / 1024:.1f}; nodes' cores {cores:.0f}; outbox {waiting / ranks:.0%}"
            )
    print(f"campaign {report['wall_s']:.2f} s, bare {bare_s:.2f}: {report['wall_s'] / bare_s:.2f}")


if __name__ == "__main__":
    main()
