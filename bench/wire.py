"""How full writers and readers keep a link that is slower than flash.

    unshare --net python bench/wire.py [--rate 420] [--round-trip-ms 0] [--busy-nodes 8]

Eight nodes, each behind a link of `--rate` MB/s. Delay is added in Python, which carries about
100 MB/s. So to stand for 420 MB/s and 2.5 ms, slow time down: `--rate 52 --round-trip-ms 20`.
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

import saltpan

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from history.cluster import Cluster, wait_until
from history.network import Network

NODES = 8


def run_rank(dir: Path, node: int, rank: int, mib: int, writes: bool) -> None:
    pool = saltpan.connect(dir, node=node)
    noise = np.random.default_rng(rank).integers(0, 1 << 64, 1 << 17, "u8")
    if writes:
        with pool.create(f"{node}/{rank}", (mib, len(noise)), "u8").write() as x:
            for number, row in enumerate(x):
                np.add(noise, np.uint64(number), out=row)
    else:
        with pool.open(f"{(node - 1) % NODES}/{rank}").read() as x:
            assert all((row == noise + np.uint64(number)).all() for number, row in enumerate(x))


def measure(cluster: Cluster, args: argparse.Namespace, writes: bool) -> str:
    busy = [(node + (not writes)) % NODES for node in range(args.busy_nodes)]
    name = "data_sent_bytes" if writes else "data_received_bytes"

    def moved() -> int:
        nodes = cluster.status(0)["nodes"]
        return sum(nodes[node][name] for node in busy)

    ranks = [(node, rank) for node in busy for rank in range(args.ranks)]
    mib = int(args.rate * args.seconds / args.ranks)
    with ProcessPoolExecutor(len(ranks)) as workers:
        before, started = moved(), time.monotonic()
        for job in [workers.submit(run_rank, cluster.dir, *rank, mib, writes) for rank in ranks]:
            job.result()
        seconds = time.monotonic() - started
    return f"{(moved() - before) / len(busy) / seconds / args.rate / 1e6:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    numbers = {"rate": 420, "round-trip-ms": 0, "busy-nodes": NODES, "ranks": 4, "seconds": 2}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--memory", default="1GiB")
    args = parser.parse_args()
    network = Network(NODES)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as dir:
        cluster = Cluster(Path(dir), NODES, None, network, [args.memory])
        try:
            cluster.start(*cluster.nodes)
            assert wait_until(cluster.is_protected, 60)
            for node in cluster.nodes:
                network.limit(node, args.rate * 1e6)
                if args.round_trip_ms:
                    network.delay(node, args.round_trip_ms / 3000)
            writing, reading = (measure(cluster, args, writes) for writes in (True, False))
            print(
                f"{' '.join(sys.argv[1:])}: the link is {writing} full writing, {reading} reading"
            )
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
