"""Runs ordinary programs in RAM, on numpy.memmap and on views. See bench/README.md."""

import argparse
import contextlib
import fnmatch
import json
import math
import queue
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..baselines.peers.caps import capped
from . import data, report, suite
from .runner import judged, started

MIB = 1 << 20
READ_BYTES_S = 1e9


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m bench.programs", description=__doc__)
    add = parser.add_argument
    add("--only", nargs="+", default=["*"], metavar="PATTERN", help="such as 'numpy.*'")
    add("--modes", nargs="+", default=["views", "memmap"], choices=["views", "memmap"])
    add("--nodes", type=int, default=8)
    add("--memory-mib", type=int, default=256, help="of each node, and memmap's cap")
    add("--size-mib", type=int, help="of each input; the default is four times a node's memory")
    add("--steps", type=int, default=data.STEPS, help="the length of the time axis")
    add("--limit", type=float, default=20, help="a run is stopped after this many times T")
    add("--most-seconds", type=float, default=math.inf, help="or after this long, if sooner")
    add("--jobs", type=int, default=1, help="programs at once, each on its own node; spoils times")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `saltpan up`")
    add("--work", type=Path, default=Path("/var/tmp"), help="a folder on flash")
    add("--out", type=Path, help="append each program's raw results to this file")
    return parser.parse_args()


def main() -> int:
    args = _arguments()
    programs = {
        name: program
        for module in suite.MODULES
        for name, program in suite.load(module).items()
        if any(fnmatch.fnmatch(name, pattern) for pattern in args.only)
    }
    shape = data.shape_of((args.size_mib or 4 * args.memory_mib) * MIB, args.steps)
    memory_bytes, input_bytes = args.memory_mib * MIB, 4 * math.prod(shape)
    setting = {"shape": shape, "nodes": args.nodes, "memory_bytes": memory_bytes}
    setting |= {"set": args.set, "jobs": args.jobs}
    # Programs take the nodes in turn, so that none starts with what the last one left in its cache.
    nodes = queue.SimpleQueue()
    for node in reversed(range(args.nodes)):
        nodes.put(node)

    def measure(name: str) -> dict:
        node = nodes.get()
        try:
            return measure_on(node, name, programs[name])
        finally:
            nodes.put(node)

    def measure_on(node: int, name: str, program: suite.Program) -> dict:
        in_ram = runner.in_ram(name, program, 3600)
        if in_ram["outcome"] != "finished":
            raise RuntimeError(f"{name} does not run in RAM: {in_ram}")
        t = in_ram["seconds"] + input_bytes / READ_BYTES_S
        row = {"program": name, "ram_s": in_ram["seconds"], "T": t} | setting
        limit_s = min(args.limit * t, args.most_seconds)
        if "views" in args.modes:
            result = runner.on_views(name, program, limit_s, node)
            row["views"] = judged(result, in_ram, program)
            if (
                row["views"]["outcome"] == "wrong"
                and result["blas_threads"] != in_ram["blas_threads"]
            ):
                # A stand-in has fewer threads of BLAS, and their number changes how sums round.
                alike = f"OPENBLAS_NUM_THREADS={result['blas_threads']}"
                row["views"] = judged(result, runner.in_ram(name, program, 3600, alike), program)
                row["views"]["compared_with"] = alike
        if "memmap" in args.modes:
            result = runner.on_memmap(name, program, limit_s, caps, node)
            row["memmap"] = judged(result, in_ram, program)
        print(report.line(row), flush=True)
        if args.out:
            with args.out.open("a") as file:
                print(json.dumps(row), file=file)
        return row

    with contextlib.ExitStack() as stack:
        # First, since under cgroup v2 this moves the process, which must not have children yet.
        caps = stack.enter_context(capped(args.nodes * ("memmap" in args.modes), memory_bytes))
        runner = stack.enter_context(started(args.work, args.nodes, memory_bytes, args.set))
        runner.load(shape)
        print(report.HEADING, flush=True)
        with ThreadPoolExecutor(min(args.jobs, args.nodes)) as threads:
            rows = list(threads.map(measure, programs))
    print(report.summary(rows))
    return int(any(row.get("views", {}).get("outcome") == "wrong" for row in rows))


if __name__ == "__main__":
    sys.exit(main())
