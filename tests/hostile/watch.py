"""Watches the nodes: their lives, their memory, and whether status and listings work."""

import contextlib
import itertools
import json
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .record import Record

_MEMORY_EVERY_S = 0.02
_WAITS_EVERY_S = 0.2
_COMMAND_EVERY_S = 0.25
_COMMAND_WITHIN_S = 10
_RECORDED = "flash_used_bytes", "directory_bytes", "memory_used_bytes"

Command = Callable[..., subprocess.CompletedProcess[str]]


def _memory_kib(pid: int) -> dict[str, int]:
    """Empty once the process has died."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return {}
    fields = (line.split() for line in lines if line.startswith(("Rss", "VmHWM")))
    return {name.rstrip(":"): int(kib) for name, kib, _ in fields}


def nodes(record: Record, pids: list[int], budget_mib: int, stop: threading.Event) -> None:
    """A node's memory is its peak resident set, less its code. This needs no cgroup."""
    code_kib, peak_mib = dict.fromkeys(pids, 0), dict.fromkeys(pids, 0)
    while not stop.wait(_MEMORY_EVERY_S):
        for node, pid in enumerate(pids):
            if not (kib := _memory_kib(pid)):
                record.violation(f"node {node}", "alive", "the node has died", fatal=True)
                return
            code_kib[pid] = max(code_kib[pid], kib["RssFile"])
            mib = max(kib["VmHWM"] - code_kib[pid], kib["RssAnon"] + kib["RssShmem"]) >> 10
            if mib > peak_mib[pid]:
                peak_mib[pid] = mib
                record.add(f"node {node}", "memory", {"mib": mib} | kib)
            if mib > budget_mib:
                what = f"{mib} MiB of memory, with a budget of {budget_mib} MiB"
                record.violation(f"node {node}", "memory", what, fatal=True)
                return


def _waits_for_a_core_s(pid: int) -> dict[Path, float]:
    """How long each of a process's threads has been ready to run without running."""
    waits = {}
    with contextlib.suppress(OSError):
        for stat in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            waits[stat] = int(stat.read_text().split()[1]) / 1e9
    return waits


def starvation(record: Record, pids: list[int], stop: threading.Event) -> None:
    """A busy node can be short of a core while the light control probe is not."""
    before: dict[Path, float] = {}
    while not stop.wait(_WAITS_EVERY_S):
        waits = {thread: s for pid in pids for thread, s in _waits_for_a_core_s(pid).items()}
        worst = max((s - before.get(thread, s) for thread, s in waits.items()), default=0)
        if worst > _WAITS_EVERY_S / 4:
            late = {"probe": "nodes", "end": time.monotonic(), "seconds": round(worst, 3)}
            record.add("control", "late", late)
        before = waits


def _problem_in_status(record: Record, text: str) -> str | None:
    status = json.loads(text)
    most = {name: max(node.get(name, 0) for node in status["nodes"]) for name in _RECORDED}
    record.add("operator", "status", most | {"health": status["health"]})
    silent = [n["id"] for n in status["nodes"] if n["state"] != "up" or not n["answering"]]
    if silent or status["lost_bytes"] != 0:
        return f"{status['health']}, with nodes {silent} down or silent: {status['problems']}"
    return None


def commands(record: Record, command: Command, uid: int, count: int, stop: threading.Event) -> None:
    """Runs `status` and the listings as one user, through each node in turn."""
    kinds = ["status", "--json"], ["ls"], ["status", "--json"], ["snapshot", "ls"], ["quota"]
    who = f"user {uid}"
    for node, args in itertools.cycle(itertools.product(range(count), kinds)):
        if stop.wait(_COMMAND_EVERY_S):
            return
        started = time.monotonic()
        try:
            done = command(*args, uid=uid, node=node, timeout=_COMMAND_WITHIN_S)
        except subprocess.TimeoutExpired:
            problem = f"no answer in {_COMMAND_WITHIN_S} s"
        else:
            if args[0] == "status" and done.stdout:
                problem = _problem_in_status(record, done.stdout)
            elif done.returncode:
                problem = done.stderr.strip()[:300]
            else:
                listed = args == ["quota"] or "victim/" in done.stdout
                problem = None if listed else "the victim's names are not listed"
        record.add(who, "command", {"args": args, "seconds": round(time.monotonic() - started, 3)})
        if problem:
            record.violation(who, "listing", f"`{' '.join(args)}` through node {node}: {problem}")
