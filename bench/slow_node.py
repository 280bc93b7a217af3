"""What one slow holder costs a job whose ranks meet at a barrier after every sweep.

    sudo python bench/slow_node.py [--nodes 8] [--ranks 4] [--leader] [HARM:DEGREE ...]

A harm is narrow-link:MBIT_PER_S, lost-packets:PERCENT, stutter:MS, slow-disk:MS, firewall:drop,
dead or none. Each gets a new pool, with every node in a network namespace of its own. In a sweep,
each rank checks all of its neighbour's slab of noise, and writes its own anew. No rank runs on the
harmed node, unless there are as many ranks as nodes.
It measures the saltpan beside the interpreter.
"""

import argparse
import json
import multiprocessing
import os
import time
from itertools import count, pairwise
from statistics import mean

import numpy as np
from separate_nodes import HARMS, Cluster, Mender, isolate, parser_for, running, socket_of

import saltpan

WARM_UP_S = 3
SETTLED_AFTER_S = 5
COUNTERS = [
    "data_sent_bytes",
    "echo_sent_bytes",
    "slowness_trials",
    "slow_peers_found",
    "times_named_slow",
]


def rank(number: int, socket: str, options: argparse.Namespace, barrier, ends) -> None:
    os.environ["SALTPAN_SOCKET"] = socket
    field = saltpan.connect().open("field")
    noise = np.random.default_rng(0).integers(1 << 63, size=field.shape[1], dtype="u8")
    neighbour = (number + 1) % options.ranks
    for sweep in count():
        with field.write(number) as slab:
            np.add(noise, sweep * options.ranks + number, out=slab)
        barrier.wait()
        with field.read(neighbour) as slab:
            assert np.array_equal(slab, noise + (sweep * options.ranks + neighbour)), "wrong bytes"
        if barrier.wait() == 0:
            ends.put(time.monotonic())


def create(socket: str, options: argparse.Namespace) -> None:
    os.environ["SALTPAN_SOCKET"] = socket
    saltpan.connect().create("field", (options.ranks, options.slab_mib << 17), "u8")


def strike(cluster: Cluster, node: int, harm: str) -> Mender:
    kind, _, degree = harm.partition(":")
    others = [each for each in cluster.nodes if each != node]
    if kind == "dead":
        return cluster.block(([node], others), (others, [node]))
    if kind == "none":
        return lambda: None
    return HARMS[kind][0](cluster, node, int(degree) if degree.isdigit() else degree)


def measure(cluster: Cluster, harm: str, options: argparse.Namespace) -> dict:
    status = cluster.status(0)
    for node in cluster.nodes if options.link else []:
        strike(cluster, node, f"narrow-link:{options.link}")
    victim = max(node["id"] for node in status["nodes"] if node["leader"] == options.leader)
    homes = sorted(cluster.nodes, key=lambda node: node == victim)[: options.ranks]
    sockets = [socket_of(cluster, node) for node in homes]
    (creator := multiprocessing.Process(target=create, args=(sockets[0], options))).start()
    creator.join()
    barrier, queue = multiprocessing.Barrier(options.ranks), multiprocessing.SimpleQueue()
    ranks = [
        multiprocessing.Process(target=rank, args=(*each, options, barrier, queue), daemon=True)
        for each in enumerate(sockets)
    ]
    started = time.monotonic()
    for each in ranks:
        each.start()
    time.sleep(WARM_UP_S + options.seconds)
    mend, struck = strike(cluster, victim, harm), time.monotonic()
    time.sleep(SETTLED_AFTER_S + options.seconds)
    over, status = time.monotonic(), cluster.status(homes[0])
    ends = [queue.get()]
    while ends[-1] < over:
        while queue.empty():
            assert all(each.is_alive() for each in ranks), "a rank has failed"
            time.sleep(0.1)
        ends.append(queue.get())
    mend()
    sweeps = [(end, end - start) for start, end in pairwise(ends)]
    usual = mean(took for end, took in sweeps if started + WARM_UP_S < end < struck)
    settled = mean(took for end, took in sweeps if end > struck + SETTLED_AFTER_S)
    figures = {"usual_s": usual, "settled_ratio": settled / usual}
    figures["longest_s"] = max(took for end, took in sweeps if end > struck)
    totals = {name: sum(node.get(name) or 0 for node in status["nodes"]) for name in COUNTERS}
    figures = {name: round(value, 2) for name, value in figures.items()}
    return (
        {"harm": harm} | figures | totals | {"status": [each[:48] for each in status["problems"]]}
    )


def main() -> None:
    parser = parser_for(__doc__, nodes=8)
    usual = "none dead narrow-link:10 narrow-link:100 lost-packets:10 stutter:190 slow-disk:300"
    parser.add_argument("harms", nargs="*", default=usual.split())
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--slab-mib", type=int, default=24)
    parser.add_argument("--seconds", type=float, default=8, help="of timing, before and after")
    parser.add_argument("--link", type=int, metavar="MBIT_PER_S", help="every node's, each way")
    parser.add_argument("--leader", action="store_true", help="harm the directory's leader")
    options = parser.parse_args()
    isolate(options)
    for harm in options.harms:
        with running(options, harm) as cluster:
            print(json.dumps(measure(cluster, harm, options)), flush=True)


if __name__ == "__main__":
    main()
