"""Makes `COMMIT-sixteen.tar.xz`: `python make_sixteen.py COMMIT`, with that commit installed.

It is a stopped pool of sixteen nodes, whose 6+2 extents are large enough to be cut as 12+3.
"""

import sys
import tempfile
from pathlib import Path

from contents import STRIPED, striped
from make import command, pack

import saltpan


def make(commit: str, dir: Path) -> None:
    # The extents stay large, and the archive is small all the same.
    command(dir, "up", "--nodes", 16, "--memory", "256MiB", "--set", "compress=false")
    try:
        for number, name in enumerate(STRIPED):
            values = striped(number)
            pool = saltpan.connect(dir, node=number % 16)
            pool.create(name, values.shape, values.dtype)[:] = values
    finally:
        command(dir, "down")
    names = ["key", *(f"node-{node}" for node in range(16))]
    pack(Path(__file__).resolve().with_name(f"{commit}-sixteen.tar.xz"), dir, names)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        make(sys.argv[1], Path(parent, "pool"))
