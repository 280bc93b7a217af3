"""Makes the pools of format 8: `python make_format_8.py`, as root, with bfc7fe74 installed.

They are like those of `make.py`. Their logs end with changes that later rules decide otherwise.
"""

import json
import os
import signal
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr
from contents import ALICE, BOB, PROJECT, QUOTA, contents_of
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

import saltpan
from saltpan.xarray import write_dataset

STEP = xr.Dataset({"level": (("station", "time"), np.full((3, 1), 7.0))})


def fill_of_users(dir: Path) -> None:
    with acting_as(dir, ALICE) as pool:
        for name in ("team/ocean", "results/alice"):
            write(pool, name, "ts", "alice's")
        for name in ("gauges", "incoming", "team/gauges"):
            write_dataset(STEP, name, pool=pool)
    command(dir, "chown", "-R", f":{PROJECT}", "team")
    command(dir, "chmod", "-R", "775", "team")
    command(dir, "quota", ALICE, QUOTA)


def rewrite(dir: Path) -> None:
    """Each append is along the second axis, so a new array takes the old one's place."""
    with acting_as(dir, ALICE) as pool:
        for name in ("gauges", "incoming"):
            write_dataset(STEP, name, append_dim="time", pool=pool)
        pool.move("incoming", "arrived")
    with acting_as(dir, BOB) as pool:
        write_dataset(STEP, "team/gauges", append_dim="time", pool=pool)
        pool.chmod("team/gauges/level", 0o660)  # The append has made it his.


def kill_at_work(dir: Path, pool: saltpan.Pool) -> None:
    pids = [node["pid"] for node in json.loads(command(dir, "status", "--json"))["nodes"]]
    update = pool.open("counts").update(np.s_[:10])
    update.__enter__()[:] = 0
    batch = pool.batch().__enter__()
    with pool.transaction(pool.open("tiled").write(np.s_[:2]), batch=batch) as (rows,):
        rows[:] = 0
    # The followers have not yet heard that this one is committed.
    sparse = pool.open("sparse")
    sparse[1] = 0
    sparse[1] = 3
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def make(ending: str, scratch: Path) -> None:
    dir = scratch / "pool"
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB")
    try:
        pool = saltpan.connect(dir, node=0)
        fill_arrays(pool), fill_datasets(pool, scratch), fill_of_users(dir)
        pool.create_snapshot("all")
        pool.delete("deleted")
        write_dataset(days(3, 5), "days", append_dim="time", pool=pool)
        rewrite(dir)
        outcomes = outcomes_of_two(pool)
        expected = {"contents": contents_of(pool), "outcomes": outcomes}
        (dir / "expected.json").write_text(json.dumps(expected, indent=1))
        if ending == "killed":
            kill_at_work(dir, pool)
    finally:
        command(dir, "down")
    flash = ["key", "expected.json", *(f"node-{node}" for node in range(NODES))]
    pack(Path(__file__).resolve().with_name(f"bfc7fe74-{ending}.tar.xz"), dir, flash)


if __name__ == "__main__":
    for ending in ("stopped", "killed"):
        with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
            os.chmod(parent, 0o755)
            make(ending, Path(parent))
