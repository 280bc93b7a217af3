"""Makes `COMMIT-crowded.tar.xz`: `python make_crowded.py COMMIT`, as root, with that commit.

It is a healthy, stopped pool of three nodes, which grows in the conversion: Alice's names have many
prefixes, and `model/salt` carries 0.6 MB of another dataset's attributes, which quoting doubles.
"""

import json
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import xarray as xr
from contents import ALICE, BOB
from make import acting_as, command, pack, write

import saltpan
from saltpan.xarray import write_dataset


def make(commit: str, dir: Path) -> None:
    command(dir, "up", "--nodes", 3, "--memory", "256MiB")
    try:
        with acting_as(dir, ALICE) as pool, ThreadPoolExecutor(16) as threads:
            names = (f"cmip/m{n}/historical/r1/Omon/thetao/gn/v1/data" for n in range(4000))
            list(threads.map(lambda name: pool.create(name, 4, "i4"), names))
        with acting_as(dir, BOB) as pool:
            pool.create("ocean/temp", 1000)[:] = 1
        pool = saltpan.connect(dir, node=0)
        casts = json.dumps([{"id": f"{n}", "qc": "ok"} for n in range(21000)])
        survey = xr.Dataset({"temp": ("x", [1]), "salt": ("x", [2])}, attrs={"casts": casts})
        write_dataset(survey, "survey", pool=pool)
        write(pool, "model", "u", "native")
        pool.move("survey/salt", "model/salt")
        assert command(dir, "status").startswith(b"healthy")
    finally:
        command(dir, "down")
    flash = ["key", *(f"node-{node}" for node in range(3))]
    pack(Path(__file__).resolve().with_name(f"{commit}-crowded.tar.xz"), dir, flash)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        os.chmod(parent, 0o755)
        make(sys.argv[1], Path(parent, "pool"))
