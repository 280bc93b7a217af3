"""What repair and drains move, how fast, and what they cost a program's small commits and reads.

    python bench/repair.py [--nodes 10] [--mib 2048] [--fault kill|drain] [--load] [--link MBIT/S]
                           [--sweepers N]

Prints one line of JSON. Every answer is checked, and at the end all the data.
With `--link`, which takes root, `of_wire` is the rate as a share of what the links allow:
a drain has the node's own, and a repair has all the others' for as many shards as it must read.
"""

import argparse
import json
import multiprocessing
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from separate_nodes import HARMS, Cluster, isolate, parser_for, running, socket_of

import saltpan

SLAB_BYTES = 96 << 20
NOTICED_WITHIN_S = 5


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


def sweep_for_ever(socket: str, name: str) -> None:
    """Rewrites an array of noise, and reads it back."""
    os.environ["SALTPAN_SOCKET"] = socket
    values = slab(0, False)[: SLAB_BYTES // 2]
    array = saltpan.connect().create(name, values.size, "u1")
    while True:
        array[:] = values
        assert np.array_equal(array[:], values)


def connect(cluster: Cluster, node: int) -> saltpan.Pool:
    os.environ["SALTPAN_SOCKET"] = socket_of(cluster, node)
    return saltpan.connect()


def fill(cluster: Cluster, slabs: int, args: argparse.Namespace) -> None:
    pools = [connect(cluster, node) for node in cluster.nodes]
    pools[0].create("data", (slabs, SLAB_BYTES), "u1")
    pools[0].create("small", 4096, "u1")

    def write(node: int) -> None:
        for number in range(node, slabs, args.nodes):
            pools[node].open("data")[number] = slab(number, args.smooth)

    if args.one_writer:
        with pools[-1].open("data").write(np.s_[:]) as view:
            for number in range(slabs):
                view[number] = slab(number, args.smooth)
    else:
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(write, cluster.nodes))


def measure(cluster: Cluster, args: argparse.Namespace) -> dict[str, Any]:
    def command(*words: object) -> None:
        cluster.run(0, *words).check_returncode()

    def growth(name: str) -> np.ndarray:
        pairs = zip(before["nodes"][:counted], after["nodes"][:counted], strict=True)
        return np.array([late.get(name, 0) - early.get(name, 0) for early, late in pairs])

    def cpu_s() -> float:
        stats = (Path(f"/proc/{it['pid']}/stat").read_text() for it in before["nodes"][:counted])
        return sum(sum(map(int, it.rsplit(")")[1].split()[11:13])) for it in stats) / 100

    victim, slabs = args.nodes - 1, (args.mib << 20) // SLAB_BYTES
    counted = victim if args.fault == "kill" else args.nodes
    fill(cluster, slabs, args)
    pool, first = connect(cluster, 0), slab(0, args.smooth)
    narrow_link = HARMS["narrow-link"][0]
    menders = [narrow_link(cluster, node, args.link) for node in cluster.nodes if args.link]
    result: dict[str, Any] = {}
    spawn = multiprocessing.get_context("spawn")
    sweepers = [
        spawn.Process(target=sweep_for_ever, args=(socket_of(cluster, at % victim), f"swept-{at}"))
        for at in range(args.sweepers)
    ]
    for sweeper in sweepers:
        sweeper.start()
    time.sleep(1)
    if args.load:
        quiet_until = time.monotonic() + 4
        result["quiet"] = latencies(pool, first, lambda: time.monotonic() > quiet_until)

    before, is_done = cluster.status(0), threading.Event()
    held_bytes, cpu_before = before["held_bytes"][str(victim)], cpu_s()
    with ThreadPoolExecutor() as threads:
        if args.fault == "kill":
            cluster.kill(victim)
            noticed = time.monotonic() + NOTICED_WITHIN_S
            if args.load:
                latencies(pool, first, lambda: time.monotonic() > noticed)
            time.sleep(max(0, noticed - time.monotonic()))
        # For a dead node, this ends the grace.
        started = time.monotonic()
        order = threads.submit(command, "drain", "--no-wait", victim)
        beside = threads.submit(latencies, pool, first, is_done.is_set) if args.load else None
        try:
            while (after := cluster.status(0))["held_bytes"][str(victim)]:
                if order.done():
                    order.result()
                time.sleep(0.05)
        finally:
            is_done.set()
        seconds = time.monotonic() - started
    sent = growth("data_sent_bytes")
    result |= {
        "beside": beside and beside.result(),
        "held_mib": held_bytes >> 20,
        "seconds": round(seconds, 2),
        "sent_per_byte": round(sent.sum() / held_bytes, 2),
        "slow_peers_found": int(growth("slow_peers_found").sum()),
        "echo_mib": int(growth("echo_sent_bytes").sum()) >> 20,
        "cpu_s": round(cpu_s() - cpu_before, 2),
    }
    if sweepers:
        assert all(sweeper.is_alive() for sweeper in sweepers)
        for sweeper in sweepers:
            sweeper.kill()
        tiers = "program_written_bytes", "hit_local_flash_bytes", "hit_peer_flash_bytes"
        for key, names in {"programs": tiers, "repair": ["repaired_bytes"]}.items():
            moved = sum(growth(name).sum() for name in names)
            result[f"{key}_mib_per_s"] = round(moved / seconds / 2**20)
    if args.link:
        link_bytes = args.link * 125_000 * seconds
        is_wide = sum(before["held_bytes"].values()) < 1.29 * stored_bytes(before)
        links = victim / (12 if is_wide else 6) if args.fault == "kill" else 1
        result["of_wire"] = round(held_bytes / link_bytes / links, 2)
        result["busiest_sender"] = round(sent.max() / link_bytes, 2)
    for mend in menders:
        mend()
    for number in range(slabs):
        assert np.array_equal(pool.open("data")[number], slab(number, args.smooth))
    return result


def stored_bytes(report: Any) -> int:
    """After compression, and before parity."""
    return sum(node.get("extents_stored_bytes", 0) for node in report["nodes"])


def main() -> None:
    parser = parser_for(__doc__, nodes=10)
    parser.add_argument("--mib", type=int, default=2048)
    parser.add_argument("--fault", choices=["kill", "drain"], default="kill")
    parser.add_argument("--link", type=int, metavar="MBIT_PER_S", help="each node's, each way")
    parser.add_argument("--load", action="store_true", help="run a program meanwhile")
    parser.add_argument("--sweepers", type=int, default=0, help="programs that move bulk data")
    parser.add_argument("--smooth", action="store_true", help="use data that compresses")
    parser.add_argument("--one-writer", action="store_true", help="write all in one transaction")
    args = parser.parse_args()
    if args.link:
        isolate(args)
    with running(args, args.fault) as cluster:
        print(json.dumps(measure(cluster, args)))


if __name__ == "__main__":
    main()
