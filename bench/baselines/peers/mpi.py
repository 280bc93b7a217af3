"""Runs mmap.c under mpiexec: on the disk inside the caps, or on plain memory with none."""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from ..setup import Setup
from .build import compiled
from .caps import Caps, in_least_memory

ANALYSES = ["clustering", "density", "sections"]


def _campaign(
    setup: Setup, parent: Path, on_node: Callable[[int], list[str]], scratch: bool
) -> dict:
    program = compiled("mmap.c", setup.work)
    mpi = Path(sys.prefix)
    numbers = [
        setup.rows,
        setup.columns,
        setup.seed,
        setup.sweeps,
        setup.sweeps,
        10 if scratch else 1,
    ]

    def command(job: str, dir: str) -> list[str]:
        rank = [program, job, dir, mpi / "lib/libmpi.so.12", *numbers]
        groups = [["-n", 2, *on_node(node), *rank, ":"] for node in range(setup.nodes)]
        return [str(word) for group in [[mpi / "bin/mpiexec"], *groups] for word in group][:-1]

    with tempfile.TemporaryDirectory(dir=parent) as dir, tempfile.NamedTemporaryFile("a") as log:

        def run(jobs: list[str]) -> float:
            started = time.monotonic()
            with contextlib.ExitStack() as stack:
                running = [subprocess.Popen(command(job, dir), stdout=log) for job in jobs]
                for job in running:
                    stack.callback(job.wait)
                    stack.callback(job.terminate)
                if any(job.wait() for job in running):
                    raise RuntimeError(f"a rank of {' or '.join(jobs)} failed")
            return time.monotonic() - started

        print(setup.reference(), file=log, flush=True)
        run(["load"])
        phases = {"stencil": run(["stencil"]), "analyses": run(ANALYSES)}
        run(["check"])
        report = json.loads(setup.saltpan("bench", "report", "--json", log.name))
    report["phases_s"] |= phases
    return report | {"wall_s": sum(phases.values())}


def over_mmap(setup: Setup, scratch: bool = False) -> dict:
    def run(caps: Caps, _: int) -> dict:
        return _campaign(setup, setup.work, caps.on_node, scratch)

    name = "MPI over mmap" + ", on scratch files" * scratch
    return in_least_memory(name, setup.nodes, setup.memory_bytes, run)


def on_plain_memory(setup: Setup) -> dict:
    return _campaign(setup, Path("/dev/shm"), lambda _: [], scratch=False)
