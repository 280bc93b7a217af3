"""What repair and drains move, how fast, and what they cost a program's small commits and reads.

    python bench/repair.py [--nodes 10] [--mib 2048] [--fault kill|drain] [--load] [--set KEY=VALUE]

Prints one line of JSON. Every answer is checked, and at the end all the data.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import saltpan

COMMAND = Path(sys.executable).with_name("saltpan")
SLAB_BYTES = 96 << 20


def slab(number: int, is_smooth: bool) -> np.ndarray:
    draw = np.random.default_rng(number)
    if is_smooth:
        return np.cumsum(draw.integers(-8, 9, SLAB_BYTES // 4, "i4"), dtype="i4").view("u1")
    return np.frombuffer(draw.bytes(SLAB_BYTES), "u1")


def latencies(pool: saltpan.Pool, first: np.ndarray, stop: Callable[[], bool]) -> dict[str, float]:
    """Small commits, and small reads of bytes that have not been read before."""
    data, small, draw = pool.open("data"), pool.open("small"), np.random.default_rng()
    times = []
    while not stop():
        at = int(draw.integers(first.size - 4096))
        started = time.perf_counter()
        small[:] = first[at : at + 4096]
        committed = time.perf_counter()
        assert np.array_equal(data[0, at : at + 4096], first[at : at + 4096])
        times.append((committed - started, time.perf_counter() - committed))
        time.sleep(0.002)
    commit_ms, read_ms = np.percentile(times, 99, axis=0).round(4) * 1000
    return {"commit_p99_ms": commit_ms, "read_p99_ms": read_ms, "samples": len(times)}


def measure(folder: str, args: argparse.Namespace) -> dict[str, Any]:
    def status() -> Any:
        return json.loads(command(folder, "status", "--json"))

    def total(report: Any, name: str) -> int:
        return sum(node.get(name, 0) for node in report["nodes"][:counted])

    def cpu_s() -> float:
        stats = (Path(f"/proc/{it['pid']}/stat").read_text() for it in before["nodes"][:counted])
        return sum(sum(map(int, it.rsplit(")")[1].split()[11:13])) for it in stats) / 100

    victim, slabs = args.nodes - 1, (args.mib << 20) // SLAB_BYTES
    counted = victim if args.fault == "kill" else args.nodes
    pool, first = saltpan.connect(folder, node=0), slab(0, args.smooth)
    pool.create("data", (slabs, SLAB_BYTES), "u1")
    pool.create("small", 4096, "u1")
    for number in range(slabs):
        writer = saltpan.connect(folder, node=number % args.nodes)
        writer.open("data")[number] = slab(number, args.smooth)
    result: dict[str, Any] = {}
    if args.load:
        quiet_until = time.monotonic() + 4
        result["quiet"] = latencies(pool, first, lambda: time.monotonic() > quiet_until)
    time.sleep(0 if args.load else 2)

    before, is_done = status(), threading.Event()
    held_bytes, cpu_before = before["held_bytes"][str(victim)], cpu_s()
    with ThreadPoolExecutor() as threads:
        if args.fault == "kill":
            command(folder, "hold", victim, "--for", "1h", check=False)
            os.kill(before["nodes"][victim]["pid"], signal.SIGKILL)
            noticed = time.monotonic() + args.settle
            if args.load:
                latencies(pool, first, lambda: time.monotonic() > noticed)
            time.sleep(max(0, noticed - time.monotonic()))
            command(folder, "hold", "--cancel", check=False)
        else:
            command(folder, "drain", "--no-wait", victim)
        started = time.monotonic()
        beside = threads.submit(latencies, pool, first, is_done.is_set) if args.load else None
        try:
            while (after := status())["held_bytes"][str(victim)]:
                time.sleep(0.1)
        finally:
            is_done.set()
        seconds = time.monotonic() - started
    sent_bytes = total(after, "data_sent_bytes") - total(before, "data_sent_bytes")
    result |= {
        "beside": beside and beside.result(),
        "held_mib": held_bytes >> 20,
        "seconds": round(seconds, 2),
        "sent_per_byte": round(sent_bytes / held_bytes, 2),
        "cpu_s": round(cpu_s() - cpu_before, 2),
    }
    for number in range(slabs):
        assert np.array_equal(pool.open("data")[number], slab(number, args.smooth))
    return result


def command(folder: str, *words: object, check: bool = True) -> str:
    line = [str(word) for word in (COMMAND, "--pool", folder, *words)]
    return subprocess.run(line, check=check, capture_output=True, text=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--mib", type=int, default=2048)
    parser.add_argument("--fault", choices=["kill", "drain"], default="kill")
    parser.add_argument("--load", action="store_true", help="run a program meanwhile")
    parser.add_argument("--smooth", action="store_true", help="use data that compresses")
    parser.add_argument("--settle", type=float, default=5, help="11 for a build without `hold`")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    args = parser.parse_args()
    settings = [f"--set={setting}" for setting in args.set]
    with tempfile.TemporaryDirectory() as folder:
        if "--for" in command(folder, "hold", "--help", check=False):
            settings.append("--set=repair_grace_s=3")
        command(folder, "up", "--nodes", args.nodes, "--memory", args.memory, *settings)
        try:
            print(json.dumps(measure(folder, args)))
        finally:
            command(folder, "down")


if __name__ == "__main__":
    main()
