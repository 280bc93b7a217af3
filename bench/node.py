"""One large node against plain memory: rates, CPU-s for each GB, and latencies.

    taskset -c 0-11 .venv/bin/python bench/node.py [--phases write,update] [--cases noise-on] ...

It measures the saltpan that is installed beside the interpreter, and checks every answer. The last
line is JSON. The defaults need a C compiler, the right to make memory cgroups, about 35 GB of
memory (14 of it under --dir) and three minutes. `--mib 512 --memory 2GiB` needs 6 GB.

All eight nodes share the caller's cores. So CPU-s for each GB (of the program, its node and the
holders) carries over to a cluster, and GB/s does not. On tmpfs a holder's write to "flash" is a
copy by the processor, and counts against its node's memory.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SALTPAN = str(Path(sys.executable).with_name("saltpan"))
PHASES = ("write", "update", "cached", "cold", "refill", "latency")
NODES = 8

Figures = dict[str, float]
Steps = dict[str, Figures]


def saltpan(*arguments: object, check: bool = True) -> str:
    command = [SALTPAN, *map(str, arguments)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout


def nodes() -> list[dict[str, Any]]:
    return json.loads(saltpan("status", "--json", check=False))["nodes"]


def medians(label: str, output: str) -> Steps:
    """Prints and returns the medians of each step of a phase."""
    rows: dict[str, list[Figures]] = {}
    for row in map(json.loads, output.splitlines()):
        rows.setdefault(row.pop("step"), []).append(row)
    steps = {
        step: {key: round(statistics.median(row[key] for row in its), 3) for key in its[0]}
        for step, its in rows.items()
    }
    for step, figures in steps.items():
        if "program" in figures:
            figures["cpu"] = round(figures["program"] + figures["node"] + figures["holders"], 2)
        print(f"{label:32}{step:12}", *(f"{k}={v}" for k, v in figures.items()), flush=True)
    return steps


@dataclass
class Bench:
    """What all cases share."""

    options: argparse.Namespace
    folder: Path
    results: Figures
    plain: dict[str, Steps]

    def command(self, op: str, backend: str, shape: str, *rest: object) -> list[str]:
        width = self.options.width
        workers = {"1": (1, 1), "threads": (1, width), "procs": (width, 1)}[shape]
        name = "a" if backend == "pool" else self.folder / "plain"
        words = [self.folder / "node", op, backend, name, self.options.mib, *workers, *rest]
        return list(map(str, words))

    def in_plain_memory(self, backend: str, shape: str) -> Steps:
        command = self.command("read", backend, shape, "noise", 1, 0, 1, 9, 0)
        return medians(f"plain {backend} {shape}", subprocess.check_output(command, text=True))

    def note(self, name: str, step: Figures, plain: Figures) -> None:
        self.results[f"{name}_gb_per_s"] = step["gb_per_s"]
        self.results[f"{name}_vs_plain"] = round(step["gb_per_s"] / plain["gb_per_s"], 3)
        self.results[f"{name}_cpu_s_per_gb"] = step["cpu"]


class Case:
    """One kind of data in a pool of its own. It has a method for each of `PHASES`."""

    def __init__(self, bench: Bench, name: str) -> None:
        self.bench, self.name, self.shapes = bench, name, bench.options.shapes
        self.data, compress = name.split("-")
        self.seed = self.added = 0
        options = bench.options
        settings = [f"compress={str(compress == 'on').lower()}", *options.set]
        sizes = ["--memory", options.memory, "--flash", f"{max(options.mib, 1024)}MiB"]
        saltpan("up", "--nodes", NODES, *sizes, *(f"--set={it}" for it in settings))
        self.pids = [node["pid"] for node in nodes()]
        # From here on the cache is full of old versions, as on a node in use.
        for _ in range(4):
            self.seed += 1
            self.run("fill", 0, "write", "1")

    def run(
        self, label: str, node: int, op: str, shape: str, transactions: int = 1, sweeps: int = 1
    ) -> Steps:
        label = f"{self.name} {label} {shape}"
        rest = (self.data, self.seed, self.added, transactions, sweeps, node, *self.pids)
        command = [SALTPAN, "exec", "--node", str(node), "--"]
        command += self.bench.command(op, "pool", shape, *rest)
        if self.bench.options.profile:
            stem = self.bench.options.profile / label.replace(" ", "-")
            record, pids = ["perf", "record", "-qgNB", "-F999"], ",".join(map(str, self.pids))
            command = [*record, "-o", f"{stem}.program", "--", *command]
            command = [*record, "-o", f"{stem}.nodes", "-p", pids, "--", *command]
        for _ in range(3):
            kills = nodes()[node]["oom_kills"]
            done = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=300)
            if done.returncode == 0 or op != "write" or nodes()[node]["oom_kills"] == kills:
                break
            self.bench.results["killed_for_memory"] += 1
            print(label, "WAS KILLED FOR MEMORY; trying again", flush=True)
            time.sleep(2)
        if done.returncode:
            sys.exit(f"{label} failed")
        return medians(label, done.stdout)

    def verify(self, node: int) -> float:
        """Checks every byte, and returns the share that came from the node's memory."""
        before = nodes()[node]
        self.run("verify", node, "verify", "threads")
        hits = {k: v - before[k] for k, v in nodes()[node].items() if k.startswith("hit_")}
        return round(hits["hit_memory_bytes"] / sum(hits.values()), 3)

    def time_stores(self, op: str, shape: str) -> None:
        step = self.run(op, 0, op, shape, self.bench.options.transactions)[op]
        self.bench.note(f"{self.name}_{op}_{shape}", step, self.bench.plain[shape][op])

    def write(self) -> None:
        for shape in self.shapes:
            self.seed, self.added = self.seed + 1, 0
            self.time_stores("write", shape)
            self.bench.results[f"{self.name}_readback_{shape}_from_memory"] = self.verify(0)

    def update(self) -> None:
        for shape in self.shapes:
            self.time_stores("update", shape)
            self.added += self.bench.options.transactions
        self.verify(0)

    def cached(self) -> None:
        for shape in self.shapes:
            for name, step in self.run("cached", 0, "read", shape, 7, 3).items():
                plain = self.bench.plain[shape]["again"]
                self.bench.note(f"{self.name}_read_{name}_{shape}", step, plain)

    def cold(self) -> None:
        for node, shape in enumerate(self.shapes, 1):
            step = self.run("cold", node, "read", shape)["first"]
            self.bench.note(f"{self.name}_cold_{shape}", step, self.bench.plain[shape]["again"])
        self.bench.results[f"{self.name}_second_txn_from_memory"] = self.verify(len(self.shapes))

    def refill(self) -> None:
        """Cold reads as on a node in use, whose cache is full and takes no new memory."""
        node = NODES - 2
        for shape in self.shapes:
            while True:
                self.seed, self.added = self.seed + 1, 0
                self.run("fill", 0, "write", "threads")
                before = nodes()[node]["cache_bytes"]
                step = self.run("refill", node, "read", shape)["first"]
                grown = nodes()[node]["cache_bytes"] - before
                if grown < (self.bench.options.mib << 20) / 8:
                    break
            self.bench.note(f"{self.name}_refill_{shape}", step, self.bench.plain[shape]["again"])

    def latency(self) -> None:
        # Node 1 votes, and is given the array. The last node does not vote, and has none of it.
        self.verify(1)
        for label, node in (("cached", 1), ("cold", NODES - 1)):
            for name, step in self.run(f"{label} latency", node, "latency", "1").items():
                self.bench.results[f"{self.name}_{label}_{name}_us"] = step["p50_us"]


def parse_options() -> argparse.Namespace:
    def words(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--dir", type=Path, default="/dev/shm", help="where the nodes keep their flash")
    add("--mib", type=int, default=3072, help="the array's size")
    add("--memory", default="12GiB", help="each node's memory")
    add("--width", type=int, default=len(os.sched_getaffinity(0)), help="threads or processes")
    add("--transactions", type=int, default=3, help="how often each write or update is timed")
    add("--cases", type=words, default="noise-on,ocean-on,ocean-off", help="DATA-COMPRESSION")
    add("--phases", type=words, default=",".join(PHASES), help="default: %(default)s")
    add("--shapes", type=words, default="1,threads,procs", help="default: %(default)s")
    add("--set", action="append", default=[], metavar="SETTING=VALUE")
    add("--profile", type=Path, metavar="DIR", help="record each phase there with perf")
    options = parser.parse_args()
    if not set(options.phases) <= set(PHASES):
        parser.error(f"the phases are {', '.join(PHASES)}")
    return options


def main() -> None:
    options = parse_options()
    for needed in filter(None, (options.dir, options.profile)):
        needed.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        bench = Bench(options, Path(folder), {"killed_for_memory": 0}, {})
        flags = ["-O3", "-march=native", "-pthread", *saltpan("flags").split()]
        flags += ["-mprefer-vector-width=512"] if os.uname().machine == "x86_64" else []
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", source, "-o", bench.folder / "node", *flags], check=True)
        for shape in options.shapes:
            bench.plain[shape] = bench.in_plain_memory("thp", shape)
            if "cached" in options.phases:
                first = bench.in_plain_memory("shm", shape)["first"]
                bench.note(f"mmap_first_{shape}", first, bench.plain[shape]["again"])
        for name in options.cases:
            with tempfile.TemporaryDirectory(dir=folder) as pool:
                os.environ["SALTPAN_POOL"] = pool
                try:
                    case = Case(bench, name)
                    for phase in options.phases:
                        getattr(case, phase)()
                finally:
                    saltpan("down", check=False)
        print(json.dumps(bench.results))


if __name__ == "__main__":
    main()
