"""Slows one stand-in's link, by shaping its connections in a network namespace of the day's own."""

import ctypes
import os
import re
import time

from saltpan_site_day import commands
from saltpan_site_day.plan import DayFailed

_CLONE_NEWNET = 0x40000000
_CLASSES = {"sport": "1:1", "dport": "1:2"}
"""What the node sends, and what it receives."""
_LOOK_EVERY_S = 0.5


def isolate() -> str | None:
    """Give this process and its children a loopback of their own. If it cannot, say why."""
    if os.geteuid() != 0:
        return "it needs root"
    try:
        trial = "\n".join([*_shaping(1), *_filters(1)])
        commands.run("unshare", "--net", "tc", "-batch", "-", input=trial)
    except (OSError, DayFailed) as error:
        return f"it needs network namespaces, and tc with htb and u32 ({error})"
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
        raise DayFailed(f"cannot make a network namespace: {os.strerror(ctypes.get_errno())}")
    commands.run("ip", "link", "set", "lo", "up")
    return None


def slow(pid: int, mbit_per_s: int, seconds: float) -> int:
    """Hold a process to this rate each way, for a time. Gives the bytes that were so carried."""
    deadline = time.monotonic() + seconds
    rules, shaped = _shaping(mbit_per_s), set[int]()
    while rules or time.monotonic() < deadline:
        # The node may dial its peers again, from new ports.
        for port in _ports(pid) - shaped:
            rules += _filters(port)
            shaped.add(port)
        commands.run("tc", "-batch", "-", input="\n".join(rules))
        rules = []
        time.sleep(_LOOK_EVERY_S)
    counters = commands.run("tc", "-statistics", "class", "show", "dev", "lo")
    commands.run("tc", "qdisc", "delete", "dev", "lo", "root")
    return sum(map(int, re.findall(r"Sent (\d+) bytes", counters)))


def _shaping(mbit_per_s: int) -> list[str]:
    limit = f"htb rate {mbit_per_s}mbit burst 128k cburst 128k quantum 65536"
    classes = [f"class add dev lo parent 1: classid {each} {limit}" for each in _CLASSES.values()]
    return ["qdisc add dev lo root handle 1: htb", *classes]


def _filters(port: int) -> list[str]:
    rule = "filter add dev lo parent 1: protocol ip prio 1 u32 match ip"
    return [f"{rule} {end} {port} 0xffff flowid {each}" for end, each in _CLASSES.items()]


def _ports(pid: int) -> set[int]:
    sockets = commands.run("ss", "--tcp", "--all", "--numeric", "--processes").splitlines()
    return {int(line.split()[3].rpartition(":")[2]) for line in sockets if f"pid={pid}," in line}
