"""Makes the fixture of release 0.4: `python make_format_10.py`, as root, with that installed.

The pool is like the killed one of 0.3, with what is new in format 10 both in its Raft snapshot and
in the log after it. Its archive and a backup are packed beside it.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from contents import ALICE, PROJECT, QUOTA, contents_of
from format_10 import RUN, records_of
from make import NODES, acting_as, command, days, fill_arrays, fill_datasets, outcomes_of_two, pack
from make_668aae01 import force_raft_snapshot, refuse_two, rewrite
from make_format_8 import fill_of_users, kill_at_work
from make_format_9 import update_and_append

import saltpan
from saltpan.xarray import write_dataset


def fill_what_is_new(dir: Path, pool: saltpan.Pool, prefix: str) -> None:
    waves = np.sin(np.arange(128) / 20)[:, None] * np.cos(np.arange(128) / 30)
    for name in ("smooth", "archived"):
        pool.create(f"{prefix}/{name}", waves.shape, "f4")[:] = waves
    command(dir, "archive", f"{prefix}/archived", "--to", "cold")
    pool.open(f"{prefix}/archived")[3] = 0
    with acting_as(dir, ALICE) as alice:
        alice.clone("tiled", f"alices-{prefix}")[0] = 5


def stop_a_job_midway(dir: Path) -> None:
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    env = os.environ | {"SALTPAN_POOL": str(dir), "PATH": path, "FAILS": "1"}
    assert subprocess.run(["saltpan", *RUN], env=env, cwd="/").returncode == 3


def make(scratch: Path) -> None:
    dir = scratch / "pool"
    (cold := scratch / "cold").mkdir()
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB", "--archive", f"cold=file://{cold}")
    try:
        pool = saltpan.connect(dir, node=0)
        fill_arrays(pool), fill_datasets(pool, scratch), fill_of_users(dir)
        fill_what_is_new(dir, pool, "early")
        pool.clone("tiled", "clone")
        command(dir, "quota", "--group", PROJECT, QUOTA)
        command(dir, "snapshot", "schedule", "days", "--every", "36500d", "--keep", 2)
        pool.create_snapshot("all")
        pool.delete("deleted")
        rewrite(dir, "gauges")
        refuse_two(pool)
        force_raft_snapshot(pool)
        write_dataset(days(3, 5), "days", append_dim="time", pool=pool)
        rewrite(dir, "incoming", "team/gauges")
        fill_what_is_new(dir, pool, "late")
        pool.open("clone")[7] = 7
        stop_a_job_midway(dir)
        update_and_append(pool)
        expected = {"outcomes": outcomes_of_two(pool), "contents": contents_of(pool)}
        expected["records"] = records_of(pool, lambda *words: command(dir, *words).decode())
        (dir / "expected.json").write_text(json.dumps(expected, indent=1))
        command(dir, "backup", "/", dir / "backup")
        kill_at_work(dir, pool)
    finally:
        command(dir, "down")
    cold.rename(dir / "cold")
    names = ["key", "expected.json", "backup", "cold", *(f"node-{node}" for node in range(NODES))]
    pack(Path(__file__).resolve().with_name("0.4-killed.tar.xz"), dir, names)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        os.chmod(parent, 0o755)
        make(Path(parent))
