"""Does a full cache get out of the way of a program that allocates?

Fills a 256 MiB stand-in's cache, runs a greedy program in the same cgroup, and counts how often
the kernel kills it. Needs a machine where `saltpan up` can enforce the cap.

    python bench/memory_pressure.py [ROUNDS]
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import COMMAND, MIB, StandIns, running

# Its view is wholly mapped, so the node must ask for the memory back.
RESIDENT = """
import mmap, time, numpy, saltpan
with saltpan.connect().open("a").read(slice(150 << 20), sweeps=30) as x:
    start = time.monotonic()
    while time.monotonic() - start < 1:
        x.view("i8").sum()
    memory = mmap.mmap(-1, 160_000_000, mmap.MAP_PRIVATE)
    memory.madvise(mmap.{advice})
    numpy.frombuffer(memory, "u1")[:] = 1
"""
GREEDY = {
    "100 MB in small pieces": "x = [bytearray(10_000) for _ in range(10_000)]",
    "import xarray, sklearn": "import xarray, sklearn.cluster",
    "np.ones, 100 MB": "import numpy; x = numpy.ones(100_000_000, 'u1')",
    "np.ones, 180 MB": "import numpy; x = numpy.ones(180_000_000, 'u1')",
    "mmap populated, 180 MB": "import mmap; x = mmap.mmap(-1, 180_000_000, 0x8022)",
    "resident view, 160 MB": RESIDENT.format(advice="MADV_NOHUGEPAGE"),
    "the same in huge pages": RESIDENT.format(advice="MADV_HUGEPAGE"),
}


def fill_cache(stand_ins: StandIns) -> int:
    array = stand_ins.connect().open("a")
    deadline = time.monotonic() + 20
    while stand_ins.total("cache_bytes") < 180 * MIB and time.monotonic() < deadline:
        for start in range(0, array.shape[0], 8 * MIB):
            array[start : start + 8 * MIB]
    return stand_ins.total("cache_bytes")


def main(rounds: int) -> None:
    with running(1) as stand_ins:
        array = stand_ins.connect().create("a", (224 * MIB,), "u1")
        for start in range(0, array.shape[0], 8 * MIB):
            array[start : start + 8 * MIB] = 1
        for name, code in GREEDY.items():
            killed, cached = 0, []
            for _ in range(rounds):
                cached.append(fill_cache(stand_ins) // MIB)
                command = [COMMAND, "exec", "--node", "0", "--", sys.executable, "-c", code]
                env = stand_ins.env | {"OPENBLAS_NUM_THREADS": "1"}
                killed += subprocess.run(command, env=env).returncode != 0
            print(f"{name:26} killed {killed} of {rounds}; cache before {min(cached)}+ MiB")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 10)
