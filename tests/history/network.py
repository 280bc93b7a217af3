"""A network namespace for each node, routed through this process's, which can harm packets.

This process must itself be in a namespace of its own: see `isolating_command`.
"""

import fcntl
import itertools
import os
import queue
import random
import shutil
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

PORT = 7461
_MTU = 16_000
_TUNSETIFF, _IFF_TUN_NO_PI = 0x400454CA, 0x1001
_DELAYED_TABLE = 5


def isolating_command() -> list[str] | None:
    """What to put before a command to give it a network of its own, if this machine can."""
    if not all(map(shutil.which, ["unshare", "nsenter", "ip", "nft"])):
        return None
    command = ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0)]
    trial = "ip link add name a type veth && ip tuntap add mode tun && nft add table ip t"
    done = subprocess.run([*command, "sh", "-c", trial], capture_output=True)
    return None if done.returncode else command


def _shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def address(node: int) -> str:
    return f"10.0.{node}.2"


def _addresses(nodes: Iterable[int]) -> str:
    return f"{{ {', '.join(map(address, nodes))} }}"


class Network:
    """Each method that harms returns the function that mends."""

    def __init__(self, nodes: int) -> None:
        assert not _routes(), "refusing to change a network that is in use"
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for scope in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")
        self._holders = [self._add(node) for node in range(nodes)]
        self._line = _DelayLine()
        self._tables = itertools.count()

    def _add(self, node: int) -> subprocess.Popen:
        # The namespace lasts until this process closes the pipe.
        command = ["unshare", "--net", "sh", "-c", "echo; read _"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        _shell(f"""
            ip link add name to{node} mtu {_MTU} type veth \
                peer name eth0 mtu {_MTU} netns {holder.pid}
            ip address add 10.0.{node}.1/24 dev to{node}; ip link set to{node} up""")
        script = f"""
            ip address add {address(node)}/24 dev eth0; ip link set eth0 up; ip link set lo up
            ip route add default via 10.0.{node}.1"""
        _shell(script, "nsenter", "--net", f"--target={holder.pid}")
        return holder

    def entering(self, node: int) -> list[str]:
        return ["nsenter", "--net", f"--target={self._holders[node].pid}"]

    def drop(self, senders: Iterable[int], receivers: Iterable[int], only: str = "") -> Callable:
        """Drops packets in one direction; `only` is a further nftables match."""
        table = f"ip cut{next(self._tables)}"
        rule = f"ip saddr {_addresses(senders)} ip daddr {_addresses(receivers)} {only} drop"
        chain = f"chain c {{ type filter hook forward priority 0; {rule}; }}"
        subprocess.run(["nft", f"table {table} {{ {chain}; }}"], check=True)
        return lambda: subprocess.run(["nft", f"delete table {table}"], check=True)

    def limit(self, node: int, bytes_per_s: float) -> None:
        """Caps a node's link, each way, for good."""
        shape = f"root tbf rate {8 * bytes_per_s:.0f}bit burst 128k latency 10ms"
        _shell(f"tc qdisc add dev to{node} {shape}")
        _shell(f"tc qdisc add dev eth0 {shape}", *self.entering(node))

    def delay(self, node: int, delay_s: float) -> Callable:
        """Holds a node's packets back, each way, by up to twice `delay_s`."""
        self._line.delay_s = delay_s
        rules = [
            f"{end} {address(node)} priority 20 lookup {_DELAYED_TABLE}" for end in ("from", "to")
        ]
        _shell(";".join(f"ip rule add {rule}" for rule in rules))
        return lambda: _shell(";".join(f"ip rule delete {rule}" for rule in rules))


def _routes() -> list[str]:
    return Path("/proc/net/route").read_text().splitlines()[1:]


class _DelayLine:
    """A device that gives packets back late. Not every kernel has netem."""

    def __init__(self) -> None:
        self.delay_s = 0.0
        self._packets: queue.Queue[tuple[float, bytes]] = queue.Queue(4096)
        self._device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._device, _TUNSETIFF, struct.pack("16sH", b"slow", _IFF_TUN_NO_PI))
        _shell(f"""
            ip link set slow up mtu {_MTU} txqueuelen 4096
            ip route add default dev slow table {_DELAYED_TABLE}
            ip rule add iif slow priority 10 lookup main""")
        for work in (self._take, self._give):
            threading.Thread(target=work, daemon=True).start()

    def _take(self) -> None:
        while packet := os.read(self._device, _MTU):
            self._packets.put((time.monotonic() + random.uniform(1, 2) * self.delay_s, packet))

    def _give(self) -> None:
        while True:
            due, packet = self._packets.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(self._device, packet)
