"""Patches of 8 x 64 x 64 from random places of one view, as a data loader takes them.

saltpan exec --node 0 -- python bench/patches.py [LEVELS]

Each of the field's levels takes 4 MiB, and there are 128 by default.
"""

import json
import sys
import time

import numpy as np

import saltpan
from saltpan.array import Pattern

LEVELS = int(sys.argv[1]) if sys.argv[1:] else 128
SHAPE, PATCH, COUNT = (LEVELS, 1024, 1024), (8, 64, 64), 300
PATTERNS: list[Pattern] = ["sequential", "random"]


def main() -> None:
    pool, draw = saltpan.connect(), np.random.default_rng(0)
    plane = draw.random(SHAPE[1:], np.float32)
    array = pool.create("patches", SHAPE, "f4")
    with array.write() as y:
        for level in range(SHAPE[0]):
            y[level] = plane + np.float32(level)
    results = {}
    for pattern in PATTERNS:
        seconds, faults = 0.0, pool.account()["faults"]
        with array.read(pattern=pattern) as x:
            for start in draw.integers(np.subtract(SHAPE, PATCH), size=(COUNT, 3)):
                box = tuple(map(slice, start, start + PATCH))
                began = time.perf_counter()
                patch = np.array(x[box])
                seconds += time.perf_counter() - began
                levels = np.arange(box[0].start, box[0].stop, dtype="f4")
                assert (patch == plane[box[1:]] + levels[:, None, None]).all()
        faults = pool.account()["faults"] - faults
        results[pattern] = {"ms": round(1000 * seconds / COUNT, 2), "faults": faults // COUNT}
    pool.delete("patches")
    print(json.dumps(results))


if __name__ == "__main__":
    main()
