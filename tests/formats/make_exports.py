"""Makes the fixtures of a release whose pools move by export: `python make_exports.py COMMIT`.

Run it with that commit installed. `COMMIT-exports.tar.xz` has a stopped pool, what the steps of
docs/upgrading.md exported from it, and in `expected.json` what its arrays held.
"""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np
from contents import values_of
from make import NODES, SHAPE, command, days, pack, write_model

import saltpan
from saltpan.transfer import export_dataset, import_dataset
from saltpan.xarray import write_dataset

NUMBERS = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]
ONLY_IN_ZARR = ["?", "f2", "c8", "c16", "S5", "U3", "M8[s]", "m8[ms]", "i4,f8"]


def fill(pool: saltpan.Pool, scratch: Path) -> None:
    write_model(scratch / "model.nc")
    import_dataset(pool, scratch / "model.nc", "model")
    write_dataset(days(0, 3), "days", pool=pool)
    tiled = pool.create("plain/tiled", SHAPE, "i4", attrs={"units": "m"})
    tiled[:] = np.arange(np.prod(SHAPE), dtype="i4").reshape(SHAPE) % 251
    pool.create("plain/deep/sparse", (4, 5), "f4")[1] = np.nan
    for name, dtypes in [("plain", NUMBERS), ("odd", ONLY_IN_ZARR)]:
        for at, dtype in enumerate(dtypes):
            pool.create(f"{name}/v{at}", 7, dtype)[:] = np.arange(-3, 4).astype(dtype)
    pool.create("alone", 3, "i8")[:] = [1, 2, 2**62 + 1]
    pool.rename({"alone": "top/alone"})
    pool.create_snapshot("before", "plain")
    tiled[:, 8:16] = -1


def export(pool: saltpan.Pool, into: Path) -> dict[str, object]:
    into.mkdir()
    files = [
        f"{name}.{end}" for name in ("model", "days", "plain", "top") for end in ("nc", "zarr")
    ]
    expected: dict[str, object] = {}
    for file in [*files, "odd.zarr"]:
        name = Path(file).stem
        export_dataset(pool, name, into / file)
        expected[file] = values_of(pool.open, pool.list(name))
    export_dataset(pool, "plain", into / "before.zarr", snapshot="before")
    before = pool.open_snapshot("before")
    return expected | {"before.zarr": values_of(before.__getitem__, pool.list("plain"))}


def make(commit: str, scratch: Path) -> None:
    dir = scratch / "pool"
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB")
    try:
        pool = saltpan.connect(dir, node=0)
        fill(pool, scratch)
        (dir / "expected.json").write_text(json.dumps(export(pool, dir / "exports"), indent=1))
    finally:
        command(dir, "down")
    names = ["key", "expected.json", "exports", *(f"node-{node}" for node in range(NODES))]
    pack(Path(__file__).resolve().with_name(f"{commit}-exports.tar.xz"), dir, names)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        make(sys.argv[1], Path(parent))
