"""What spilled memory costs its program, in CPU-seconds.

Run it on a stand-in of 256 MiB: SALTPAN_HEAP=0 saltpan exec --node 0 -- python bench/spills.py
"""

import json
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

import saltpan

MIB = 1 << 20
costs: dict[str, tuple[float, float]] = {}


@contextmanager
def measured(name: str) -> Iterator[None]:
    """Records the CPU-seconds of all the process's threads, and the seconds that pass."""
    cpu, wall = time.process_time(), time.monotonic()
    yield
    costs[name] = round(time.process_time() - cpu, 2), round(time.monotonic() - wall, 2)


def main() -> None:
    pool = saltpan.connect()
    row = np.random.default_rng(0).integers(1 << 62, size=MIB // 8 // 16)  # It does not compress.
    large = np.empty((1024 * 16, len(row)), "i8")
    with measured("write 1 GiB"):
        large[:] = row
    with measured("read it"):
        assert large.max() == row.max()
    with measured("update it"):
        large += 1
    with measured("update a page of each 64 KiB"):
        large[:, 0] += 1
    del large
    with measured("100 temporaries of 16 MiB"):
        for _ in range(100):
            assert np.ones(16 * MIB, "u1")[-1]
    small = np.ones(32 * MIB, "u1")
    with measured("20 forks and updates of 32 MiB"):
        for _ in range(20):
            if os.fork() == 0:
                os._exit(0)
            os.wait()
            small += 1
    del pool
    print(json.dumps(costs))


if __name__ == "__main__":
    main()
