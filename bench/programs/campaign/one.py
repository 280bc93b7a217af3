"""Runs one job in one version, and prints its time and a digest of its answer."""

import contextlib
import json
import sys
import time
from pathlib import Path

import numpy as np

from ..digest import digest

VARIABLES = ("temperature", "salinity")


def main(job: str, mode: str, inputs: Path) -> None:
    first_masses = np.load(inputs / "first_masses.npy")
    if mode == "dask":
        import dask.array as da

        from . import with_dask as version

        field = contextlib.nullcontext([da.from_zarr(inputs / name) for name in VARIABLES])
    elif mode == "ram":
        import zarr

        from . import plain as version

        field = contextlib.nullcontext([zarr.load(inputs / name) for name in VARIABLES])
    else:
        import saltpan

        from . import plain as version

        pool = saltpan.connect()
        field = pool.transaction(*(pool.open(name).read() for name in VARIABLES))
    started = time.perf_counter()
    with field as (temperature, salinity):
        answer = getattr(version, job)(temperature, salinity, first_masses)
    print(json.dumps({"seconds": time.perf_counter() - started}), flush=True)
    print(json.dumps({"digest": digest(answer)}))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
