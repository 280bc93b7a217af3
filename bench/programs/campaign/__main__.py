"""Runs each job as one process in one node's memory: on views, and with Dask's threads on Zarr.

Dask gets the least of 1, 2, 4 or more times that memory in which it finishes. An answer on views
is `right` if it is the same program's in RAM. It need not `agree` with Dask's sums in float64.
"""

import argparse
import json
import sys
from pathlib import Path

import numpy as np
import zarr

import saltpan

from ...baselines.peers.build import compiled
from ...baselines.peers.caps import capped
from ...baselines.peers.kernels import LEVELS, Kernels
from ..digest import agree
from ..runner import Runner, run_process, started, uncache
from . import science
from .one import VARIABLES

MIB = 1 << 20
COLUMNS = 512
CHUNK_ROWS = 8
"""Chunks of 4 MiB."""
_AS_DASK_ADVISES = ["env", "OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1"]
TOLERANCES = {"clustering": 1e-2, "density_scan": 0, "sections": 0}
"""scikit-learn sums its centres in float32. Two of its own runs are held to a hundredth of this."""


def load(runner: Runner, field_bytes: int) -> None:
    """The campaign's starting field, in the pool and in Zarr with its default compression."""
    shape = (field_bytes // (2 * COLUMNS * LEVELS * 4), COLUMNS, LEVELS)
    library = compiled("alone.c", runner.inputs, "-shared", "-fPIC")
    kernels, pool = Kernels(str(library), *shape[:2], seed=1), saltpan.connect(runner.pool, node=0)
    masses = kernels.first_water_masses()[:, :2] * [1, science.SALINITY_WEIGHT]
    np.save(runner.inputs / "first_masses.npy", masses)
    for number, name in enumerate(VARIABLES):
        values = kernels.generate(number, 0, shape[0])
        pool.create(name, shape, "f4", mode=0o644)[:] = values
        zarr.create_array(runner.inputs / name, data=values, chunks=(CHUNK_ROWS, *shape[1:]))


def with_dask(runner: Runner, one: list, limit_s: float) -> dict:
    for times in (1, 2, 4, 8, 16, 32):
        for file in runner.inputs.rglob("*"):
            if file.is_file():
                uncache(file)
        with capped(1, times * runner.memory_bytes) as caps:
            result = run_process(
                [*caps.on_node(0), *_AS_DASK_ADVISES, *one, "dask", runner.inputs], limit_s
            )
        if result["outcome"] != "killed":
            break
    return result | {"memory_bytes": times * runner.memory_bytes}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.programs.campaign", description=__doc__)
    add = parser.add_argument
    add("--only", nargs="+", default=[*TOLERANCES], choices=[*TOLERANCES])
    add("--field-mib", type=int, default=4096)
    add("--memory-mib", type=int, default=256)
    add("--most-seconds", type=float, default=1800)
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `saltpan up`")
    add("--work", type=Path, default=Path("/var/tmp"), help="a folder on flash")
    args = parser.parse_args()
    with capped(0, 0), started(args.work, 8, args.memory_mib * MIB, args.set) as runner:
        load(runner, args.field_mib * MIB)
        for node, job in enumerate(args.only, 1):
            one = [sys.executable, "-m", f"{__package__}.one", job]
            views = runner.attached(node, [*one, "views", runner.inputs], args.most_seconds)
            dask = with_dask(runner, one, args.most_seconds)
            ram = run_process([*one, "ram", runner.inputs], args.most_seconds)
            own, of_dask, in_ram = (each.pop("digest", None) for each in (views, dask, ram))
            row = {
                "job": job,
                "field_mib": args.field_mib,
                "views": views,
                "dask": dask,
                "ram": ram,
            }
            row["right"] = own and in_ram and agree(own, in_ram, TOLERANCES[job] / 100)
            row["agree"] = own and of_dask and agree(own, of_dask, TOLERANCES[job])
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
