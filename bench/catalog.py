"""How long a large catalog makes another program's small commits wait.

    python bench/catalog.py [--arrays 100000] [--nodes 3]

It makes the arrays, forces checkpoints, lists the arrays, and makes and deletes a snapshot.
For each phase it prints the longest commit of a bystander, as a line of JSON.
"""

import argparse
import json
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import StandIns, running

MAKERS = 12
MAKE = """
    from concurrent.futures import ThreadPoolExecutor
    attrs = {f"key{n}": "some CF text of usual length" for n in range(8)}
    def make(n):
        name = f"cmip/m{n // 10_000}/ds{n // 10}/v{n % 10}"
        pool.create(name, (100, 180, 360), "f4", dims=("t", "y", "x"), attrs=attrs)
    list(ThreadPoolExecutor(16).map(make, range(*map(int, sys.argv[-3:]))))
"""
# A checkpoint is due once the log is as long as the last one.
FILL_LOG = """
    array = pool.create(f"filler-{sys.argv[-3]}", 1, "u1")
    for n in range(*map(int, sys.argv[-3:])):
        array.attrs["text"] = f"{n:010}" * 5000
"""
BYSTANDER = """
    import select
    array, worst = pool.create(sys.argv[-1], 1024, "f4"), 0
    print("ready")
    while not select.select([sys.stdin], [], [], 0.01)[0] or not worst:
        started = time.monotonic()
        array[:] = 1
        worst = max(worst, time.monotonic() - started)
    print(round(1000 * worst))
"""


@contextmanager
def phase(stand_ins: StandIns, name: str) -> Iterator[None]:
    bystander = stand_ins.start(0, BYSTANDER, f"bystander-{name}")
    assert bystander.hear() == "ready"
    started = time.monotonic()
    yield
    figures = {"phase": name, "seconds": round(time.monotonic() - started, 2)}
    bystander.tell()
    print(json.dumps(figures | {"longest_commit_ms": int(bystander.finish())}), flush=True)


def share_out(stand_ins: StandIns, program: str, count: int) -> None:
    for maker in [stand_ins.start(0, program, n, count, MAKERS) for n in range(MAKERS)]:
        maker.finish()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arrays", type=int, default=100_000)
    parser.add_argument("--nodes", type=int, default=3)
    args = parser.parse_args()
    with running(args.nodes, memory=f"{1024 + args.arrays // 20}MiB") as stand_ins:
        with phase(stand_ins, "make"):
            share_out(stand_ins, MAKE, args.arrays)
        with phase(stand_ins, "checkpoints"):
            share_out(stand_ins, FILL_LOG, args.arrays // 25)
        pool = stand_ins.connect()
        with phase(stand_ins, "list"):
            assert len(pool.list("cmip")) == args.arrays
        with phase(stand_ins, "snapshot"):
            pool.create_snapshot("all", "cmip")
        with phase(stand_ins, "delete_snapshot"):
            pool.delete_snapshot("all")
            time.sleep(min(args.arrays / 15_000, 20))  # Its arrays are let go meanwhile.


if __name__ == "__main__":
    main()
