"""Makes the pools of release 0.3: `python make_668aae01.py`, as root, with 668aae01 installed.

They are like those of format 8. Each log starts from a Raft snapshot that has users' data, replaced
arrays and a refused commit, and has more of them after it.
"""

import contextlib
import json
import os
import tempfile
from pathlib import Path

import numpy as np
from contents import ALICE, contents_of
from make import NODES, acting_as, command, days, fill_arrays, fill_datasets, outcomes_of_two, pack
from make_format_8 import STEP, fill_of_users, kill_at_work
from make_format_9 import update_and_append

import saltpan
from saltpan.xarray import write_dataset


def rewrite(dir: Path, *names: str) -> None:
    """Each append is along the second axis, so a new array takes the old one's place."""
    with acting_as(dir, ALICE) as pool:
        for name in names:
            write_dataset(STEP, name, append_dim="time", pool=pool)


def refuse_two(pool: saltpan.Pool) -> None:
    """The directory keeps the errors of both: one with a reason, and one without."""
    array = pool.create("refusing", 2, "i8")
    with contextlib.suppress(saltpan.Error), array.update(np.s_[-1:]) as last:
        last[:] = 1
        with pool.transaction(array.append(1)) as (new,):
            new[:] = 2
    with contextlib.suppress(saltpan.Error):
        pool.create("refusing", 2, "i8")


def force_raft_snapshot(pool: saltpan.Pool) -> None:
    array = pool.create("padding", 1, "i8")
    for letter in "abcdef":
        array.attrs["padding"] = letter * 900_000
    pool.delete("padding")


def make(ending: str, scratch: Path) -> None:
    dir = scratch / "pool"
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB")
    try:
        pool = saltpan.connect(dir, node=0)
        fill_arrays(pool), fill_datasets(pool, scratch), fill_of_users(dir)
        pool.create_snapshot("all")
        pool.delete("deleted")
        rewrite(dir, "gauges")
        refuse_two(pool)
        force_raft_snapshot(pool)
        write_dataset(days(3, 5), "days", append_dim="time", pool=pool)
        rewrite(dir, "incoming", "team/gauges")
        with acting_as(dir, ALICE) as alice:
            alice.move("incoming", "arrived")
            # These close what the snapshot has of them, from before they were replaced.
            alice.chmod("gauges/level", 0o600)
            alice.chmod("arrived/level", 0o600)
        update_and_append(pool)
        outcomes = outcomes_of_two(pool)
        expected = {"contents": contents_of(pool), "outcomes": outcomes}
        (dir / "expected.json").write_text(json.dumps(expected, indent=1))
        if ending == "killed":
            kill_at_work(dir, pool)
    finally:
        command(dir, "down")
    flash = ["key", "expected.json", *(f"node-{node}" for node in range(NODES))]
    pack(Path(__file__).resolve().with_name(f"668aae01-{ending}.tar.xz"), dir, flash)


if __name__ == "__main__":
    for ending in ("stopped", "killed"):
        with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
            os.chmod(parent, 0o755)
            make(ending, Path(parent))
