"""Makes a pool for `test_old_formats.py`: `python fill.py ARCHIVE`, with the old release installed.

Its nodes are killed under an open update and an open batch, so that its log is left to replay.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset

COUNT = 1500  # So many commits that the log has a snapshot among them.
SHAPE = (256, 2048)


def days(first: int, end: int) -> xr.Dataset:
    time = np.arange(first, end)
    return xr.Dataset({"t": (("time", "x"), np.outer(time, [1.0, 2.0]))}, {"time": time}, {"a": 1})


def field() -> np.ndarray:
    return np.arange(np.prod(SHAPE), dtype="i4").reshape(SHAPE) % 251


def fill(pool: saltpan.Pool) -> None:
    write_dataset(days(0, 3), "days", pool=pool)
    tiled = pool.create("tiled", SHAPE, "i4")
    tiled[:] = field()
    pool.create_snapshot("before", "tiled")
    tiled[:, 8:16] = -1
    counts = pool.create("counts", COUNT, "i8")
    for at in range(COUNT):
        counts[at] = at + 1
    tiled[:, 12:20] = -2
    write_dataset(days(3, 5), "days", append_dim="time", pool=pool)
    write_dataset(days(0, 1), "replaced", pool=pool)
    write_dataset(days(7, 9), "replaced", mode="w", pool=pool)
    pool.create("deleted", 10)[:] = 1
    pool.delete("deleted")


def check(pool: saltpan.Pool) -> None:
    tiled = field()
    assert np.array_equal(pool.open_snapshot("before")["tiled"][:], tiled)
    tiled[:, 8:16], tiled[:, 12:20] = -1, -2
    assert np.array_equal(pool.open("tiled")[:], tiled)
    assert pool.open("counts")[:].tolist() == list(range(1, COUNT + 1))
    for name, saved in [("days", days(0, 5)), ("replaced", days(7, 9))]:
        xr.testing.assert_identical(xr.load_dataset(name, engine="saltpan", pool=pool), saved)
    assert "deleted" not in pool.list()


def main(archive: Path, dir: Path) -> None:
    def command(*args: str) -> bytes:
        env = os.environ | {"SALTPAN_POOL": str(dir)}
        return subprocess.check_output([Path(sys.executable).with_name("saltpan"), *args], env=env)

    command("up", "--nodes", "5", "--memory", "256MiB")
    try:
        pool = saltpan.connect(dir, node=0)
        fill(pool)
        check(pool)
        update = pool.open("counts").update(np.s_[:10])
        update.__enter__()[:] = 0
        batch = pool.batch().__enter__()
        with pool.transaction(pool.open("tiled").write(np.s_[:2]), batch=batch) as (rows,):
            rows[:] = 0
        for node in json.loads(command("status", "--json"))["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
    finally:
        command("down")
    flash = ["key", *(f"node-{node}" for node in range(5))]
    subprocess.run(["tar", "cJSf", archive, "-C", dir, *flash], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        main(Path(sys.argv[1]).resolve(), Path(parent, "pool"))
