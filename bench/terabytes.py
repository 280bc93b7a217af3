"""Holds terabytes on one machine, through a sweep, a restart and the loss of two nodes.

    python bench/terabytes.py [--tb 60] [--nodes 10] [--dir /var/tmp]
    python bench/terabytes.py --phase create|write|sweep|check --share K/N [--tb 60]

The second form is for separate machines, whose nodes have `coded_from = "8KiB"`. One creates the
array. Then all N run each phase, and whoever starts them restarts and destroys nodes in between.

Prints a line of JSON for each phase, and checks every stamp. The data is one constant with a stamp
in every MiB, which says where it lies and which sweep wrote it. It shrinks over a thousand times,
so the directory, the number of extents and the nodes' indexes are real, and the rates of disks and
links are not. `coded_from` is lowered, so that such small extents are still cut into stripes.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import saltpan

PIECE = 4 << 20  # Values in one copy call.
PIECES_IN_SLAB = 256
SLAB_BYTES = 4 * PIECE * PIECES_IN_SLAB
STAMP_EVERY = 1 << 18
FILLER = 0x3FC00000  # 1.5 as a float.
NAME = "field"
# The sweep whose stamps each phase reads, and that whose stamps it writes.
PHASES = {"write": (None, 1), "sweep": (1, 2), "check": (2, None)}
SETTLES_WITHIN_S = 3600
MOST_REFUSALS = 5
SETTINGS = ["repair_grace_s=1", "coded_from=8KiB"]


def stamps(slab: int, piece: int, sweep: int) -> np.ndarray:
    count = PIECE // STAMP_EVERY
    first = (slab * PIECES_IN_SLAB + piece) * count
    return (np.arange(first, first + count, dtype="u4") << 2) + sweep


def visit(array: saltpan.Array, slab: int, reads: int | None, writes: int | None) -> None:
    """Checks a slab for the stamps of the sweep `reads`, and gives it those of `writes`."""
    values = np.full(PIECE, FILLER, "u4")
    declare = array.write if reads is None else array.read if writes is None else array.update
    with declare(slab).copying() as transaction:
        for piece in range(PIECES_IN_SLAB):
            if reads is not None:
                transaction.read_into(values, start=piece * PIECE)
                assert np.array_equal(values[::STAMP_EVERY], stamps(slab, piece, reads))
                assert (values[1::1021] != FILLER).sum() == 0
            if writes is not None:
                values[::STAMP_EVERY] = stamps(slab, piece, writes)
                transaction.write_from(values, start=piece * PIECE)


def sample(array: saltpan.Array, slab: int, reads: int | None, writes: int | None) -> None:
    """As `visit`, but it reads only the stamps, and all of one piece."""
    if reads is not None:
        due = [stamps(slab, piece, reads) for piece in range(PIECES_IN_SLAB)]
        assert np.array_equal(array[slab, :, ::STAMP_EVERY], due)
        piece, values = slab % PIECES_IN_SLAB, np.full(PIECE, FILLER, "u4")
        values[::STAMP_EVERY] = due[piece]
        assert np.array_equal(array[slab, piece], values)
    if writes is not None:
        visit(array, slab, None, writes)


def work(pool_dir: str, node: int, slabs: range, reads: int | None, writes: int | None) -> None:
    array = saltpan.connect(pool_dir, node=node).open(NAME)
    for slab in slabs:
        visit(array, slab, reads, writes)


def work_alone(phase: str, share: str, slabs: int, treat: Callable[..., None]) -> None:
    """One machine's share of a phase, on its own node. Each phase gives it other slabs."""
    started, (place, count) = time.monotonic(), map(int, share.split("/"))
    pool, refusals = saltpan.connect(), 0
    if phase == "create":
        pool.create(NAME, (slabs, PIECES_IN_SLAB, PIECE), "u4")
        return
    todo = list(range((place + list(PHASES).index(phase)) % count, slabs, count))
    while todo:
        try:
            treat(pool.open(NAME), todo[0], *PHASES[phase])
            del todo[0]
        except saltpan.Refused:
            # A starved machine can lose its locks. The slab is as it was.
            if (refusals := refusals + 1) > MOST_REFUSALS:
                raise
    seconds = round(time.monotonic() - started, 1)
    print(json.dumps({"phase": phase, "seconds": seconds, "refusals": refusals}))


class Run:
    def __init__(self, pool_dir: str, slabs: int) -> None:
        self.pool_dir, self.slabs, self.started = pool_dir, slabs, time.monotonic()

    def command(self, *words: object) -> str:
        line = [str(Path(sys.executable).with_name("saltpan")), *map(str, words)]
        environment = os.environ | {"SALTPAN_POOL": self.pool_dir}
        with tempfile.TemporaryFile("w+") as out:  # A pipe would be held open by the nodes.
            subprocess.run(line, env=environment, stdout=out, check=True)
            out.seek(0)
            return out.read()

    def status_once(self, holds: Callable[[Any], bool]) -> Any:
        deadline = time.monotonic() + SETTLES_WITHIN_S
        while not holds(status := json.loads(self.command("status", "--json"))):
            assert time.monotonic() < deadline, status["problems"]
            time.sleep(0.2)
        return status

    def on_nodes(self, nodes: list[int], reads: int | None, writes: int | None) -> None:
        with ProcessPoolExecutor(len(nodes)) as workers:
            shares = [range(at, self.slabs, len(nodes)) for at in range(len(nodes))]
            pairs = zip(nodes, shares, strict=True)
            for job in [workers.submit(work, self.pool_dir, *it, reads, writes) for it in pairs]:
                job.result()

    def report(self, phase: str, holds: Callable[[Any], bool] = lambda _: True) -> Any:
        status = self.status_once(lambda it: it["lost_bytes"] is not None and holds(it))
        assert status["lost_bytes"] == 0

        def each(name: str) -> list[int]:
            return [node.get(name) or 0 for node in status["nodes"]]

        figures = {
            "phase": phase,
            "seconds": round(time.monotonic() - self.started, 1),
            "stored_tb": round(status["stored_bytes"] / 1e12, 3),
            "extents": status["extents"],
            "flash_mib": sum(each("flash_used_bytes")) >> 20,
            "directory_kib": max(each("directory_bytes")) >> 10,
            "node_peak_mib": max(each("memory_peak_bytes")) >> 20,
            "repaired_tb": round(sum(each("repaired_bytes")) / 1e12, 3),
        }
        print(json.dumps(figures), flush=True)
        self.started = time.monotonic()
        return status


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--tb", type=float, default=60, help="the array's size")
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--dir", default="/var/tmp", help="where to make the pool")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--phase", choices=["create", *PHASES], help="only this, on this machine")
    parser.add_argument("--share", default="0/1", metavar="K/N", help="the Kth of N, from 0")
    # Off by default, since it can miss damage. It reads a sixteenth of the frames, so use it where
    # machines cost much. Its gain was not measured alone. See journal/separate-machines-0.4.md.
    parser.add_argument("--sample", action="store_true", help="with --phase, read only the stamps")
    args = parser.parse_args()
    nodes, slabs = list(range(args.nodes)), max(1, round(args.tb * 1e12 / SLAB_BYTES))
    if args.phase:
        work_alone(args.phase, args.share, slabs, sample if args.sample else visit)
        return
    settings = [word for it in [*SETTINGS, *args.set] for word in ("--set", it)]

    def is_healthy(status: Any) -> bool:
        return bool(status["health"] == "healthy")

    with tempfile.TemporaryDirectory(prefix="saltpan-", dir=args.dir) as folder:
        run = Run(f"{folder}/pool", slabs)
        try:
            run.command("up", "--nodes", args.nodes, "--memory", "1GiB", *settings)
            shape = (slabs, PIECES_IN_SLAB, PIECE)
            saltpan.connect(run.pool_dir, node=0).create(NAME, shape, "u4")
            run.report("start", is_healthy)
            run.on_nodes(nodes, *PHASES["write"])
            run.report("write")
            run.on_nodes(nodes[::-1], *PHASES["sweep"])
            run.report("sweep")
            run.command("down")
            run.command("up")
            members = run.report("restart", is_healthy)["nodes"]
            victims = sorted(members, key=lambda it: (not it["leader"], not it["voter"]))[:2]
            for victim in victims:
                os.kill(victim["pid"], signal.SIGKILL)
                shutil.rmtree(victim["dir"], ignore_errors=True)
                nodes.remove(victim["id"])
            run.report(
                "repair",
                lambda it: (
                    it["under_protected_bytes"] == 0
                    and not any(it["held_bytes"][str(victim["id"])] for victim in victims)
                ),
            )
            run.on_nodes(nodes, *PHASES["check"])
            run.report("check")
        finally:
            run.command("down")


if __name__ == "__main__":
    main()
