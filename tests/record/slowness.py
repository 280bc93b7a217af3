"""Ways to make a running node slow, or keep others from dialling it. Each returns what mends it."""

import signal
import subprocess
import threading
import time
from collections.abc import Callable

from .cluster import Cluster, shell

Mender = Callable[[], object]


def narrow_link(cluster: Cluster, n: int, mbit_per_s: int) -> Mender:
    """In both directions."""
    shape = f"root tbf rate {mbit_per_s}mbit burst 64k latency 20ms"
    ends = {f"to{n}": [], "eth0": cluster.enter(n)}
    for device, prefix in ends.items():
        shell(f"tc qdisc add dev {device} {shape}", *prefix)
    return lambda: [shell(f"tc qdisc delete dev {each} root", *ends[each]) for each in ends]


def lose_packets(cluster: Cluster, n: int, percent: int) -> Mender:
    others = [each for each in cluster.nodes if each != n]
    verdict = f"numgen random mod 100 < {percent} drop"
    return cluster.block(([n], others), (others, [n]), verdict=verdict)


def stutter(cluster: Cluster, n: int, stopped_ms: int) -> Mender:
    """The node runs for 10 ms between its stops."""
    process, over = cluster.processes[n], threading.Event()

    def run() -> None:
        while not over.wait(0.01):
            process.send_signal(signal.SIGSTOP)
            time.sleep(stopped_ms / 1000)
            process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return lambda: (over.set(), thread.join())


def slow_disk(cluster: Cluster, n: int, delay_ms: int) -> Mender:
    cluster.delay_disk(n, delay_ms)
    return lambda: cluster.delay_disk(n, 0)


def firewall(cluster: Cluster, n: int, verdict: str) -> Mender:
    """On the node's own machine. As is usual, the connections that it has already stay open."""
    rule = f"iif eth0 tcp dport 7461 tcp flags & (syn | ack) == syn {verdict}"
    table = f"table ip wall {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run([*cluster.enter(n), "nft", table], check=True)
    return lambda: subprocess.run([*cluster.enter(n), "nft", "delete table ip wall"], check=True)


# Each with the degrees in which it comes, and the words by which `status` names such a node.
HARMS = {
    "narrow-link": (narrow_link, [10, 40], "with a slow link or processor"),
    "lost-packets": (lose_packets, [15, 25], "with a slow link or processor"),
    "stutter": (stutter, [190, 450], "with a slow link or processor"),
    "slow-disk": (slow_disk, [800, 1500], "with a slow disk"),
    "firewall": (firewall, ["drop", "reject"], "running, but down"),
}
NEED_NETWORK = ("narrow-link", "lost-packets", "firewall")
