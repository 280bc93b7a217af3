"""Three of sixteen nodes are destroyed at once, again and again, under a load of 12+3 stripes.

Every commit is one row of 4 MiB of noise. What is written while nodes are away is cut 6+2, and must
become 12+3 before the pool is `healthy`, when the next blow falls. Each client owns an array, and
every read must give the row of its last commit. At most two of the three are voters.
"""

import argparse
import itertools
import random
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import saltpan

from .cluster import Cluster, wait_until
from .crossing import patiently

_NODES, _ROWS, _ROW_BYTES = 16, 8, 4 << 20
_SHARD_BYTES = 86 * 4096  # A twelfth of a row, in whole pages.
_HOMES = (13, 14, 15)  # Of the clients. They are spared.


def _row(stamp: int) -> np.ndarray:
    return np.frombuffer(np.random.default_rng(stamp).bytes(_ROW_BYTES), "u1")


def _client(cluster: Cluster, node: int, seed: int, stop: threading.Event) -> Counter[str]:
    draw, counts = random.Random(f"{seed}/{node}"), Counter[str]()
    pool = saltpan.connect(cluster.dir, node=node)
    array = pool.create(f"wide-{node}", (_ROWS, _ROW_BYTES), "u1")
    # Through another node, whose cache has not seen the commit.
    afar = saltpan.connect(cluster.dir, node=_HOMES[_HOMES.index(node) - 1]).open(array.name)
    stamps: dict[int, int] = {}

    def check(row: int) -> None:
        found = afar[row]
        assert np.array_equal(found, _row(stamps[row])), f"row {row} of {array.name} is wrong"
        counts["reads"] += 1

    while not stop.wait(0.3):
        row, stamp = draw.randrange(_ROWS), draw.getrandbits(48)
        try:
            array[row], result = _row(stamp), "committed"
        except saltpan.OutcomeUnknown as error:
            result = patiently(pool.outcome, error.id)
        except (saltpan.Refused, saltpan.Unavailable):
            result = "refused"
        counts[result] += 1
        if result == "committed":
            stamps[row] = stamp
        if stamps:
            check(draw.choice(list(stamps)))
    for row in stamps:
        check(row)
    return counts


def _described(status: dict) -> str:
    shards = sum(status["held_bytes"].values()) / _SHARD_BYTES
    facts = {name: status[name] for name in ("health", "stored_bytes", "lost_bytes", "problems")}
    return f"{shards:.2f} shards, {facts}"


def _destroy_three(cluster: Cluster, draw: random.Random) -> None:
    before: dict = {}

    def is_healthy() -> bool:
        before.update(status := cluster.status(_HOMES[0]) or {})
        return status.get("health") == "healthy"

    assert wait_until(is_healthy, 120), f"the pool did not become healthy: {_described(before)}"
    voters = {node["id"] for node in before["nodes"] if node["voter"]}
    trios = itertools.combinations(sorted(set(cluster.nodes) - set(_HOMES)), 3)
    victims = draw.choice([trio for trio in trios if not voters.issuperset(trio)])
    cluster.kill(*victims)
    print(f"destroyed {victims}, from: {_described(before)}", flush=True)
    for node in victims:
        shutil.rmtree(cluster.flash(node))
    time.sleep(draw.choice([0, 6, 15]))
    cluster.start(*victims)
    is_protected = wait_until(cluster.is_protected, 120)
    after = cluster.status(_HOMES[0])
    assert is_protected, _described(after)
    assert not after["lost_bytes"], _described(after)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.history.wide", description=__doc__)
    parser.add_argument("dir", type=Path, metavar="DIR")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    args = parser.parse_args()
    cluster = Cluster(args.dir.resolve(), _NODES, None, None, ["512MiB"])
    draw, stop = random.Random(args.seed), threading.Event()
    try:
        cluster.start(*cluster.nodes)
        assert wait_until(cluster.is_protected, 120), "the pool did not start"
        with ThreadPoolExecutor() as threads:
            clients = [threads.submit(_client, cluster, node, args.seed, stop) for node in _HOMES]
            try:
                deadline = time.monotonic() + args.seconds
                while time.monotonic() < deadline:
                    time.sleep(5)
                    _destroy_three(cluster, draw)
            finally:
                stop.set()
            print(dict(sum((client.result() for client in clients), Counter[str]())))
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
