"""Time single cases of the campaign on one field of 4 GiB, and print a line for each.

    python -m bench.baselines.cases --sweeps 6 pool pool-off mmap dask-lz4

Every case checks its answers. Unlike the rows of `bench.baselines`, the field does not grow with
the nodes' memory, so that `--memory-mib 1024` is a pool in which it fits.
"""

import argparse
import os
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from .measurements import MEASUREMENTS
from .peers import dask, minio
from .setup import MIB, Setup

NODES = 8
OFF = "--set=compress=false"
CASES: dict[str, Callable] = {
    "pool": MEASUREMENTS["campaign"],
    "pool-off": lambda setup: setup.campaign(OFF),
    "kill-two": MEASUREMENTS["losses"],
    "kill-two-off": lambda setup: setup.campaign("--kill-two", OFF),
    "plain": MEASUREMENTS["plain"],
    "mmap": MEASUREMENTS["mmap"],
    "dask": MEASUREMENTS["dask"],
    "dask-lz4": MEASUREMENTS["dask_lz4"],
    "dask-minio": lambda setup: dask.with_store(setup, minio.ZarrOnMinio),
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.baselines.cases", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="+", choices=CASES)
    add("--sweeps", type=int, default=6)
    add("--memory-mib", type=int, default=256, help="of each node (256)")
    add("--field-mib", type=int, default=4096)
    add("--dir", type=Path, default=Path("/var/tmp"), help="on the disk to measure (/var/tmp)")
    add("--saltpan", type=Path, default=Path(sys.executable).with_name("saltpan"), metavar="PATH")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="saltpan-cases-", dir=arguments.dir) as work:
        setup = Setup(
            command=arguments.saltpan.absolute(),
            baseline=None,
            work=Path(work).resolve(),
            nodes=NODES,
            memory_bytes=arguments.memory_mib * MIB,
            sweeps=arguments.sweeps,
            scale=arguments.field_mib / (2 * NODES * arguments.memory_mib),
            node_settings=(),
        )
        for case in arguments.cases:
            os.sync()  # So that none pays for what the last one left unwritten.
            report = CASES[case](setup)
            phases = (f"{it} {report['phases_s'][it]:.2f}" for it in ("stencil", "analyses"))
            memory = f"{report.get('memory_bytes', setup.memory_bytes) // MIB} MiB a node"
            print(f"{case}: {report['wall_s']:.2f} s", *phases, memory, sep=", ", flush=True)


if __name__ == "__main__":
    main()
