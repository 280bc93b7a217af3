"""Makes a pool of format 9: `python make_format_9.py`, as root, with 406616a7 installed.

It is like the killed one of format 8. Its log ends with a batch whose part counts from the end of
an array that a later part appends to. That release marked such a part with the bit that now makes
the leader refuse a batch.
"""

import json
import os
import tempfile
from pathlib import Path

import numpy as np
from contents import ALICE, contents_of
from make import (
    NODES,
    acting_as,
    command,
    days,
    fill_arrays,
    fill_datasets,
    outcomes_of_two,
    pack,
    write,
)
from make_format_8 import STEP, kill_at_work

import saltpan
from saltpan.xarray import write_dataset


def update_and_append(pool: saltpan.Pool) -> None:
    log = pool.create("log", 2, "i8")
    with pool.batch() as batch:
        with pool.transaction(log.update(np.s_[-1:]), batch=batch) as (last,):
            last[:] = 1
        with pool.transaction(log.append(1), batch=batch) as (new,):
            new[:] = 2


def make(scratch: Path) -> None:
    dir = scratch / "pool"
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB")
    try:
        pool = saltpan.connect(dir, node=0)
        fill_arrays(pool), fill_datasets(pool, scratch)
        with acting_as(dir, ALICE) as alice:
            for name in ("team/ocean", "results/alice"):
                write(alice, name, "ts", "alice's")
            write_dataset(STEP, "gauges", pool=alice)
        pool.create_snapshot("all")
        pool.delete("deleted")
        write_dataset(days(3, 5), "days", append_dim="time", pool=pool)
        with acting_as(dir, ALICE) as alice:
            write_dataset(STEP, "gauges", append_dim="time", pool=alice)
        update_and_append(pool)
        outcomes = outcomes_of_two(pool)
        expected = {"contents": contents_of(pool), "outcomes": outcomes}
        (dir / "expected.json").write_text(json.dumps(expected, indent=1))
        kill_at_work(dir, pool)
    finally:
        command(dir, "down")
    flash = ["key", "expected.json", *(f"node-{node}" for node in range(NODES))]
    pack(Path(__file__).resolve().with_name("406616a7-killed.tar.xz"), dir, flash)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        os.chmod(parent, 0o755)
        make(Path(parent))
