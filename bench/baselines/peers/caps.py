"""Memory cgroups like those of the stand-in nodes, and the search for the least that will do."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ..setup import MIB, say

LADDER = [1, 1.5, 2, 3, 4, 6, 8]
NODE_VARIABLE = "BASELINE_NODE"
"""Tells a process in which cap it runs."""


class Caps:
    """One cgroup for each node's worth of processes. Page cache counts against it."""

    def __init__(self, groups: list[Path]) -> None:
        self.groups = groups

    def on_node(self, node: int) -> list[str]:
        """What to put before a command to run it inside a node's cap."""
        enter = f'echo $$ > "$0/cgroup.procs" && {NODE_VARIABLE}={node} exec "$@"'
        return ["/bin/sh", "-c", enter, str(self.groups[node])]

    def peak_bytes(self) -> int:
        """The most that any node used: a check that the caps held."""
        names = ["memory.peak", "memory.max_usage_in_bytes"]
        files = [group / name for group in self.groups for name in names]
        return max((int(file.read_text()) for file in files if file.exists()), default=0)

    def oom_kills(self) -> int:
        names = ["memory.events", "memory.oom_control"]
        files = [group / name for group in self.groups for name in names]
        lines = [line for file in files if file.exists() for line in file.read_text().splitlines()]
        return sum(int(line.split()[1]) for line in lines if line.startswith("oom_kill "))


class OutOfMemoryError(Exception):
    """A peer could not finish in the memory that it was given."""


def _parent() -> Path:
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    if "memory" in groups:
        return Path("/sys/fs/cgroup/memory" + groups["memory"])
    own = Path("/sys/fs/cgroup" + groups[""])
    if own.name == "saltpan-up":
        return own.parent
    # Under v2, only a cgroup with no processes of its own can pass a controller on.
    (own / "saltpan-up").mkdir(exist_ok=True)
    (own / "saltpan-up/cgroup.procs").write_text("0")
    (own / "cgroup.subtree_control").write_text("+memory")
    return own


def _remove(group: Path) -> None:
    while pids := (group / "cgroup.procs").read_text().split():
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        time.sleep(0.05)
    group.rmdir()


@contextlib.contextmanager
def capped(nodes: int, memory_bytes: int) -> Iterator[Caps]:
    with contextlib.ExitStack() as made:
        groups = [_parent() / f"baseline-{os.getpid()}-{node}" for node in range(nodes)]
        for group in groups:
            group.mkdir()
            made.callback(_remove, group)
            v2 = (group / "memory.max").exists()
            (group / ("memory.max" if v2 else "memory.limit_in_bytes")).write_text(
                str(memory_bytes)
            )
            with contextlib.suppress(OSError):
                (group / ("memory.swap.max" if v2 else "memory.swappiness")).write_text("0")
        yield Caps(groups)


_least: dict[str, int] = {}


def in_least_memory(
    name: str, nodes: int, memory_bytes: int, run: Callable[[Caps, int], dict]
) -> dict:
    """Run a peer in the pool's memory, or else in the least step above with which it finishes."""
    for step in range(_least.get(name, 0), len(LADDER)):
        given = int(memory_bytes * LADDER[step])
        with capped(nodes, given) as caps:
            try:
                result = run(caps, given) | {"memory_peak_bytes": caps.peak_bytes()}
            except Exception as error:
                if not (caps.oom_kills() or isinstance(error, OutOfMemoryError)):
                    raise
                say(f"{name} cannot finish in {given // MIB} MiB a node: {error}")
                continue
        _least[name] = step
        return result | {"memory_bytes": given}
    raise OutOfMemoryError(f"{name} cannot finish in {LADDER[-1]} times the pool's memory")
