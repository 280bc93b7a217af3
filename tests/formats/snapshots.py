"""Makes a pool for `test_old_formats.py`: `python snapshots.py ARCHIVE`, with format 6 installed.

Its snapshots do not say what they were taken of. `whole` and `part` have come to look the same.
The archive in the tree was then started and stopped once under 1b35f8d7.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import xarray as xr

import saltpan
from saltpan.xarray import write_dataset


def fill(pool: saltpan.Pool) -> None:
    def write(name: str, variables: str, run: str) -> None:
        data = xr.Dataset(dict.fromkeys(variables, ("x", [1])), attrs={"run": run})
        write_dataset(data, name, mode="a" if pool.list(name) else "w", pool=pool)

    write("whole", "v", "old")
    pool.create_snapshot("whole", "whole")
    write("whole", "w", "new")
    write("part", "vw", "old")
    pool.create_snapshot("part", "part/v")
    pool.delete("part/w")
    write("part", "w", "new")


def main(archive: Path, dir: Path) -> None:
    command = [Path(sys.executable).with_name("saltpan")]
    env = os.environ | {"SALTPAN_POOL": str(dir)}
    subprocess.run([*command, "up", "--nodes", "1", "--memory", "256MiB"], env=env, check=True)
    try:
        fill(saltpan.connect(dir, node=0))
    finally:
        subprocess.run([*command, "down"], env=env, check=True)
    subprocess.run(["tar", "cJSf", archive, "-C", dir, "key", "node-0"], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        main(Path(sys.argv[1]).resolve(), Path(parent, "pool"))
