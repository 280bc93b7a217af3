"""Measure the pool, the hardware's limits and the peers side by side, and check every answer."""

import argparse
import inspect
import json
import os
import platform
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from importlib.metadata import version
from pathlib import Path

from . import figures
from .measurements import MEASUREMENTS
from .rows import ROWS
from .setup import MIB, Setup, say

FORMAT = 1
GROUPS = list(dict.fromkeys(row.group for row in ROWS))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.baselines", description=__doc__)
    add = parser.add_argument
    add("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(GROUPS)} (default: all)")
    add("--runs", type=int, default=3, help="how many times to take everything, in turn (3)")
    add("--sweeps", type=int, default=30, help="of the stencil and of k-means (30)")
    add("--scale", type=float, default=1, help="shrinks the work, to try things out (1)")
    add("--nodes", type=int, default=8)
    add("--memory-mib", type=int, default=256, help="of each node (256)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `saltpan up`")
    add("--dir", type=Path, default=Path("/var/tmp"), help="on the disk to measure (/var/tmp)")
    add("--out", type=Path, default=Path("out/baselines"), help="for results (out/baselines)")
    add("--saltpan", type=Path, default=Path(sys.executable).with_name("saltpan"), metavar="PATH")
    add("--baseline", type=Path, metavar="PATH", help="the baseline commit's saltpan command")
    add("--redraw", action="store_true", help="only redo the table and plots from OUT/results.json")
    arguments = parser.parse_args()
    if unknown := set(arguments.rows) - set(GROUPS):
        parser.error(f"there is no row {unknown.pop()!r}; choose from {', '.join(GROUPS)}")
    if "baseline" in arguments.rows and not arguments.baseline:
        parser.error("the baseline row needs --baseline; bench/README.md says how to build it")
    return arguments


def describe(setup: Setup) -> dict:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    cpu = next((line for line in lines if "model name" in line), ": unknown")
    git = ["git", "-C", Path(__file__).parent, "describe", "--always", "--dirty"]
    return {
        "started": time.strftime("%Y-%m-%dT%H:%M:%S%z"),
        "commit": subprocess.run(git, capture_output=True, text=True).stdout.strip(),
        "cpu": cpu.partition(": ")[2].strip(),
        "cores": len(os.sched_getaffinity(0)),
        "kernel": platform.release(),
        "versions": {
            name: version(name) for name in ["dask", "zarr", "icechunk", "mpich", "numpy"]
        },
        "nodes": setup.nodes,
        "memory_bytes": setup.memory_bytes,
        "field_bytes": setup.field_bytes(),
        "sweeps": setup.sweeps,
        "scale": setup.scale,
        "node_settings": setup.node_settings,
    }


def measure(setup: Setup, names: list[str], runs: int, file: Path) -> None:
    """Saves after each measurement, and carries on past one that fails."""
    results = {"format": FORMAT, "setup": describe(setup), "runs": []}
    for number in range(1, runs + 1):
        run = {"failed": {}, "load_before": {}}
        results["runs"].append(run)
        for name in names:
            say(f"run {number} of {runs}: {name}")
            os.sync()  # So that none pays for what the last one left unwritten.
            run["load_before"][name] = os.getloadavg()[0]
            try:
                earlier = list(inspect.signature(MEASUREMENTS[name]).parameters)[1:]
                run[name] = MEASUREMENTS[name](setup, *(run[it] for it in earlier if it in run))
            except Exception as error:
                traceback.print_exc()
                run["failed"][name] = repr(error)
            file.write_text(json.dumps(results) + "\n")


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    file = arguments.out / "results.json"
    if not arguments.redraw:
        needed = {n for row in ROWS if row.group in (arguments.rows or GROUPS) for n in row.needs}
        needed -= set() if arguments.baseline else {"baseline"}
        arguments.out.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="saltpan-baselines-", dir=arguments.dir) as work:
            setup = Setup(
                command=arguments.saltpan,
                baseline=arguments.baseline,
                work=Path(work).resolve(),
                nodes=arguments.nodes,
                memory_bytes=arguments.memory_mib * MIB,
                sweeps=arguments.sweeps,
                scale=arguments.scale,
                node_settings=tuple(arguments.set),
            )
            measure(setup, [name for name in MEASUREMENTS if name in needed], arguments.runs, file)
    results = json.loads(file.read_text())
    figures.draw(results, arguments.out)
    print(figures.table(results))
    return int(any(run["failed"] for run in results["runs"]))


if __name__ == "__main__":
    sys.exit(main())
