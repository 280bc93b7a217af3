"""The median time of a read's begin and end, and of a 4 KiB commit, through Python and C.

    python bench/small_operations.py [--nodes 8] [--memory 256MiB] [--set KEY=VALUE]

The program's node is no voter. `floor` is what bare processes take for the same messages and syncs.
All figures are microseconds.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from small_commit import PAGE, time_us

import saltpan
from standins import noise, running

ROUNDS = 500


def through_python(pool: saltpan.Pool) -> dict[str, int]:
    array, pages = pool.create("python", (ROUNDS, PAGE), "u1"), noise(0, 2 * PAGE)

    def locked_write(row: int) -> None:
        with array.write(row) as view:
            view[:] = pages[:PAGE]

    def assign(row: int) -> None:
        array[row] = pages[row : row + PAGE]

    def begin_and_end(_: int) -> None:
        with array.read(0):
            pass

    def read(_: int) -> None:
        assert array[0, 0] == pages[0]

    operations = locked_write, assign, begin_and_end, read
    figures = {it.__name__: round(median(time_us(it, ROUNDS))) for it in operations}
    assert all((array[row] == pages[row : row + PAGE]).all() for row in range(ROUNDS))
    return figures


def run_c(name: str, scratch: str, flags: list[str], *words: object) -> str:
    source, program = Path(__file__).with_name(f"{name}.c"), f"{scratch}/{name}"
    subprocess.run(["cc", "-O2", source, *flags, "-o", program], check=True)
    return subprocess.check_output([program, *map(str, words)], text=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="256MiB")
    args, settings = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")) as scratch:
        floor = json.loads(run_c("small_floor", scratch, [], scratch))
        with running(args.nodes, *settings, memory=args.memory) as stand_ins:
            stand_ins.wait_for_health()
            node = stand_ins.counters("voter").index(False)
            python = through_python(stand_ins.connect(node))
            flags = stand_ins.command("flags").stdout.split()
            lines = run_c("small_operations", scratch, flags, stand_ins.dir, node).splitlines()
    c = {name: round(median(map(int, times))) for name, *times in map(str.split, lines)}
    print(json.dumps({"python": python, "c": c, "floor": floor}))


if __name__ == "__main__":
    main()
