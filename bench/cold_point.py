"""How long a node that knows nothing of a field takes to read one point of it, by its tiles.

    python bench/cold_point.py [--grids 32x32 256x128]

bench/ranks.c writes each field on eight nodes. Eight others then read a few points each.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from ranks import build_model

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import StandIns, running

WRITERS = 8


def first_reads_ms(stand_ins: StandIns, name: str) -> list[float]:
    points, took = np.random.default_rng(0), []
    for node in range(WRITERS, 2 * WRITERS):
        array = stand_ins.connect(node).open(name)
        point = tuple(int(at) for at in points.integers(array.shape))
        started = time.monotonic()
        value = array[point]
        took.append(1000 * (time.monotonic() - started))
        assert value == stand_ins.connect(0).open(name)[point[:2]][point[2]]
    return took


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grids", nargs="+", default=["32x32", "256x128"] * 3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, running(2 * WRITERS, memory="4GiB") as stand_ins:
        program = build_model(stand_ins, scratch)
        for grid in args.grids:
            job = [program, stand_ins.dir, WRITERS, 128, *grid.split("x"), 1, 16, "t"]
            quiet = subprocess.DEVNULL
            with subprocess.Popen([str(it) for it in job], stdin=quiet, stdout=quiet) as model:
                assert model.wait() == 0
            time.sleep(2)
            took = first_reads_ms(stand_ins, f"ranks{model.pid}/v0")
            print(f"{grid}: median {np.median(took):.2f} ms, worst {max(took):.2f}", flush=True)


if __name__ == "__main__":
    main()
