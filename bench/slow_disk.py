"""What one disk at 1.5 s an operation costs the writers and readers on eight nodes.

    python bench/slow_disk.py [LAYOUT]

A program on each node writes 24 MiB of noise and reads its neighbour's, up to 4 times a second.
"""

import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median

import numpy as np

import saltpan

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from history.cluster import Cluster, wait_until

NODES, SLOW, WORDS = 8, 3, 3 << 20
PHASE_S = {"before": 3, "onset": 3, "slow": 6}


def work(dir: Path, node: int, until: float) -> list[tuple[float, float, float]]:
    """When each round began, and how long its write and its read took."""
    pool, rounds = saltpan.connect(dir, node=node), []
    own, neighbours = (pool.open(str(number % NODES)) for number in (node, node + 1))
    noise = np.random.default_rng(0).integers(0, 1 << 64, WORDS, "u8")
    own[:] = noise
    while (started := time.monotonic()) < until:
        own[:] = noise + np.uint64(len(rounds))
        written = time.monotonic()
        read = neighbours[:]
        rounds.append((started, written - started, time.monotonic() - written))
        assert not read.any() or (read - noise == (read - noise)[0]).all()
        time.sleep(max(0, started + 0.25 - time.monotonic()))
    return rounds


def measure(cluster: Cluster) -> str:
    for node in cluster.nodes:
        saltpan.connect(cluster.dir, node=node).create(str(node), WORDS, "u8")
    start = time.monotonic() + 1
    with ProcessPoolExecutor(NODES) as workers:
        until = start + sum(PHASE_S.values())
        jobs = [workers.submit(work, cluster.dir, node, until) for node in cluster.nodes]
        time.sleep(start + PHASE_S["before"] - time.monotonic())
        cluster.turn(SLOW, "delay_ms", 1500)
        rounds = [each for job in jobs for each in job.result()]
    lines = []
    for phase, seconds in PHASE_S.items():
        # A round belongs to the phase in which it ended.
        ended = [each for each in rounds if start <= sum(each) < start + seconds]
        writes, reads = ([each[column] * 1e3 for each in ended] or [0] for column in (1, 2))
        lines.append(
            f"{phase} {len(ended) / seconds:.0f} rounds/s, write {median(writes):.0f}/"
            f"{max(writes):.0f}, read {median(reads):.0f}/{max(reads):.0f}"
        )
        start += seconds
    return "; ".join(lines)


def main(layout: str = "auto") -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as dir:
        cluster = Cluster(Path(dir), NODES, None, None, ["256MiB"], layout)
        try:
            cluster.start(*cluster.nodes)
            assert wait_until(cluster.is_protected, 60)
            print(f"{layout} (median/worst ms): {measure(cluster)}")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main(*sys.argv[1:])
