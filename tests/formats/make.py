"""Makes the fixtures of a release: `python make.py COMMIT`, as root, with that commit installed.

`COMMIT-stopped.tar.xz` and `COMMIT-killed.tar.xz` are pools, each with `expected.json`. The second
is killed under an open update, an open batch and a half-made dataset, just after a commit.
`COMMIT-backups.tar.xz` has a backup of all, of each snapshot, and of some datasets.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr
from contents import ALICE, BOB, MALLORY, PROJECT, QUOTA, contents_of

import saltpan
from saltpan.transfer import import_dataset
from saltpan.xarray import write_dataset

NODES = 6
SHAPE = (256, 2048)


def command(dir: Path, *args: object) -> bytes:
    program = Path(sys.executable).with_name("saltpan")
    env = os.environ | {"SALTPAN_POOL": str(dir)}
    return subprocess.check_output([program, *map(str, args)], env=env)


@contextlib.contextmanager
def acting_as(dir: Path, uid: int) -> Iterator[saltpan.Pool]:
    os.setgroups([PROJECT] * (uid != MALLORY))
    os.setegid(uid), os.seteuid(uid)
    try:
        yield saltpan.connect(dir, node=1)
    finally:
        os.seteuid(0), os.setegid(0), os.setgroups([])


def days(first: int, end: int) -> xr.Dataset:
    time = np.arange(first, end)
    return xr.Dataset({"t": (("time", "x"), np.outer(time, [1.0, 2.0]))}, {"time": time}, {"a": 1})


def write(pool: saltpan.Pool, name: str, variables: str, run: str) -> None:
    data = xr.Dataset(dict.fromkeys(variables, ("x", [1])), attrs={"run": run})
    write_dataset(data, name, mode="a" if pool.list(name) else "w", pool=pool)


def write_model(path: Path) -> None:
    """Nothing in it is in the order of its names."""
    with netCDF4.Dataset(path, "w") as root:
        root.setncatts(
            {"title": "Modèle", "scale": np.float32(0.1), "ids": np.arange(3, dtype="i2")}
        )
        root.createDimension("time", None), root.createDimension("y", 4)
        root.createDimension("unused", 7)
        root.createVariable("zeta", "f4", ("time", "y"), zlib=True, chunksizes=(1, 2))[:3] = 1.5
        root.createVariable("alpha", "i2", ("y",), fill_value=-9)[:2] = [1, 2]
        root["zeta"].setncatts({"units": "m", "valid_max": np.nan})
        surface = root.createGroup("surface")
        surface.level = np.int8(0)
        surface.createDimension("y", 2)
        surface.createVariable("sst", "f8", ("time", "y"))[:3] = 7
        root.createGroup("meta").note = "only attributes"
        root.createGroup("deep/er").createVariable("scalar", "i4")[...] = 5
        root["deep"].about = "no variables of its own"


def fill_arrays(pool: saltpan.Pool) -> None:
    tiled = pool.create("tiled", SHAPE, "i4")
    tiled[:] = np.arange(np.prod(SHAPE), dtype="i4").reshape(SHAPE) % 251
    pool.create_snapshot("tiles", "tiled")
    tiled[:, 8:16] = -1
    counts = pool.create("counts", 100, "i8")
    for at in range(100):
        counts[at] = at + 1
    # So much in the log that a Raft snapshot lies among the commits.
    for letter in "abcdef":
        counts.attrs["padding"] = letter * 900_000
    counts.attrs["padding"] = 2**70
    tiled[:, 12:20] = -2
    pool.create("sparse", (4, 4), "f4", fill_value=np.nan)[1] = 3
    pool.create("deleted", 10)[:] = 1


def fill_datasets(pool: saltpan.Pool, scratch: Path) -> None:
    write_dataset(days(0, 3), "days", unlimited_dims=["time"], pool=pool)
    write_dataset(days(0, 1), "replaced", pool=pool)
    write_dataset(days(7, 9), "replaced", mode="w", pool=pool)
    write_model(scratch / "model.nc")
    for name in ("model", "to move"):
        import_dataset(pool, scratch / "model.nc", name)
    pool.move("to move", "moved")
    pool.delete("moved/zeta")
    write_dataset(xr.Dataset(attrs={"only": "attributes"}), "empty", pool=pool)
    # A variable that is moved in still carries the attributes of its old dataset.
    write(pool, "mixed", "ab", "native")
    write(pool, "foreign", "xyz", "foreign")
    pool.rename({"foreign/z": "mixed/z"})
    # These two snapshots look alike, unless they say what they were taken of.
    write(pool, "whole", "v", "old")
    pool.create_snapshot("whole", "whole")
    write(pool, "whole", "w", "new")
    write(pool, "part", "vw", "old")
    pool.create_snapshot("part", "part/v")
    pool.delete("part/w")
    write(pool, "part", "w", "new")


def fill_of_users(dir: Path) -> None:
    with acting_as(dir, ALICE) as pool:
        for name in ("team/ocean", "results/alice", "squatted"):
            write(pool, name, "ts", "alice's")
        for name in pool.list("team"):
            pool.chown(name, group=PROJECT), pool.chmod(name, 0o664)
        pool.create("private/notes", 3, "u1")[:] = 9
        pool.chmod("private/notes", 0o600)
    with acting_as(dir, BOB) as pool:
        write(pool, "team/ocean", "u", "shared")
        write(pool, "results/bob", "t", "bob's")
    with acting_as(dir, MALLORY) as pool:
        pool.create("squatted/mine", 1, "u1")[:] = 6
    command(dir, "quota", ALICE, QUOTA)


def outcomes_of_two(pool: saltpan.Pool) -> dict[str, str]:
    with (committed := pool.open("counts").update(np.s_[99:])) as last:
        last += 1
    with contextlib.suppress(KeyError), (aborted := pool.open("counts").update()):
        raise KeyError
    return {committed.id: "committed", aborted.id: "refused"}


def back_up(dir: Path, into: Path) -> None:
    into.mkdir()
    command(dir, "backup", "/", into / "all")
    for name in ("model", "team", "whole"):
        command(dir, "backup", name, into / name)
    for name in ("whole", "part"):
        command(dir, "backup", name, into / f"snapshot-{name}", "--snapshot", name)


def make(commit: str, ending: str, scratch: Path) -> None:
    dir, archives = scratch / "pool", Path(__file__).resolve().parent
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB")
    try:
        pool = saltpan.connect(dir, node=0)
        fill_arrays(pool), fill_datasets(pool, scratch), fill_of_users(dir)
        pool.create("plain/a/b", 2, "u1", attrs={"_ARRAY_DIMENSIONS": ["n"], "units": "1"})[:] = 4
        pool.create_snapshot("all")
        pool.delete("deleted")
        write_dataset(days(3, 5), "days", append_dim="time", pool=pool)
        outcomes = outcomes_of_two(pool)
        expected = {"contents": contents_of(pool), "outcomes": outcomes}
        (dir / "expected.json").write_text(json.dumps(expected, indent=1))
        if ending == "stopped":
            back_up(dir, scratch / "backups")
            (scratch / "backups/expected.json").write_text(json.dumps(expected, indent=1))
            pack(archives / f"{commit}-backups.tar.xz", scratch / "backups", ["."])
        else:
            kill_at_work(dir, pool)
    finally:
        command(dir, "down")
    flash = ["key", "expected.json", *(f"node-{node}" for node in range(NODES))]
    pack(archives / f"{commit}-{ending}.tar.xz", dir, flash)


def kill_at_work(dir: Path, pool: saltpan.Pool) -> None:
    pids = [node["pid"] for node in json.loads(command(dir, "status", "--json"))["nodes"]]
    update = pool.open("counts").update(np.s_[:10])
    update.__enter__()[:] = 0
    batch = pool.batch().__enter__()
    with pool.transaction(pool.open("tiled").write(np.s_[:2]), batch=batch) as (rows,):
        rows[:] = 0
    pool.create(".staging/import-cut-off", 1, "u1")
    pool.create(".staging/import-cut-off/new/v", 4, "u1")[:] = 1
    # The followers have not yet heard that this one is committed.
    sparse = pool.open("sparse")
    sparse[1] = 0
    sparse[1] = 3
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def pack(archive: Path, dir: Path, names: list[str]) -> None:
    subprocess.run(["tar", "cJSf", archive, "-C", dir, *names], check=True)


if __name__ == "__main__":
    for ending in ("stopped", "killed"):
        with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
            os.chmod(parent, 0o755)
            make(sys.argv[1], ending, Path(parent))
