"""Nodes that run and send heartbeats, but stutter or cannot be dialled."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from faults.test_disk_faults import check, counter, fill, running
from history.cluster import Cluster
from standins import wait_until


def states(cluster: Cluster) -> list[str]:
    return [node["state"] for node in (cluster.status(0) or {}).get("nodes", [])]


def test_nodes_that_cannot_be_dialled_are_down_and_fail_their_health_check() -> None:
    with running(5) as cluster:
        fill(cluster, "before")
        configs = {node: cluster.dir / f"conf/node-{node}.toml" for node in (3, 4)}
        sound = {node: path.read_text() for node, path in configs.items()}
        cluster.kill(*configs)
        for node, path in configs.items():
            # As where /etc/hosts gives the machine's own name another address than its peers use.
            elsewhere = cluster.address(node).replace("127.0.0.1", "127.0.1.1")
            path.write_text(f'{sound[node]}\nlisten = "{elsewhere}"\n')
        cluster.start(*configs)

        for node in configs:
            reason = f"the others cannot connect to it at {cluster.address(node)}"
            wait_until(lambda: reason in cluster.run(node, "ping")[1], "ping to say why")  # noqa: B023
            assert cluster.run(node, "ping")[0] != 0
        wait_until(lambda: states(cluster) == ["up"] * 3 + ["down"] * 2, "both to be down")
        for via in (0, 4):
            assert "2 nodes (3, 4) running, but down" in cluster.run(via, "status")[1]
        wait_until(lambda: cluster.is_protected(frozenset(configs)), "their shards to be repaired")
        fill(cluster, "meanwhile")

        cluster.kill(*configs)
        for node, path in configs.items():
            path.write_text(sound[node])
        cluster.start(*configs)
        wait_until(cluster.is_protected, "both to return")
        assert cluster.run(4, "ping")[0] == 0
        check(cluster, 4, "before")
        check(cluster, 4, "meanwhile")


def test_a_leader_that_stutters_gives_way_and_is_named_and_avoided_until_it_recovers() -> None:
    with running(5) as cluster, ThreadPoolExecutor() as threads:
        fill(cluster, "before")
        slow = next(node["id"] for node in cluster.status(0)["nodes"] if node["leader"])
        other = (slow + 1) % len(cluster.nodes)

        def is_named() -> bool:
            return f"({slow}) with a slow link or processor" in cluster.run(other, "status")[1]

        def meanwhile() -> None:
            wait_until(is_named, "the node to be named")
            wait_until(lambda: not counter(cluster, slow, "leader"), "the leader to give way")
            served = counter(cluster, slow, "shards_served_bytes")
            check(cluster, other, "before")
            assert counter(cluster, slow, "shards_served_bytes") == served

        checks = threads.submit(meanwhile)
        while not checks.done():
            cluster.signal(signal.SIGSTOP, slow)
            time.sleep(0.19)
            cluster.signal(signal.SIGCONT, slow)
            time.sleep(0.01)
        checks.result()

        wait_until(lambda: not is_named(), "the node to be cleared", 90)
        check(cluster, slow, "before")
