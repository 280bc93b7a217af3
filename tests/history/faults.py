"""Single faults. Each is a generator: it strikes, yields, and then mends what it did."""

import contextlib
import errno
import mmap
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from .cluster import DUPLICATE_NODE, Cluster, TroubleError, wait_until
from .network import PORT

Fault = Iterator[None]


def _others(cluster: Cluster, *nodes: int) -> list[int]:
    return [node for node in cluster.nodes if node not in nodes]


def _older(cluster: Cluster, node: int) -> Path:
    return cluster.dir / f"node-{node}.older"


def _restart(cluster: Cluster, node: int) -> None:
    cluster.kill(node)
    cluster.start(node)


def kill(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    cluster.kill(node)
    yield
    cluster.start(node)


def pause(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    cluster.signal(signal.SIGSTOP, node)
    yield
    cluster.signal(signal.SIGCONT, node)


def wipe(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Comes back empty: at once, or when the fault ends."""
    cluster.kill(node)
    shutil.rmtree(cluster.flash(node))
    at_once = draw.random() < 0.5
    if at_once:
        cluster.start(node)
    yield
    if not at_once:
        cluster.start(node)


def back_up(cluster: Cluster, node: int) -> None:
    """Copies a running node's flash, for `rollback`, unless there is a copy already."""
    if not _older(cluster, node).exists():
        # A file may vanish meanwhile, which makes for a worse disk, and no worse a test.
        subprocess.run(
            ["cp", "-a", cluster.flash(node), _older(cluster, node)], capture_output=True
        )


def rollback(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    cluster.kill(node)
    shutil.rmtree(cluster.flash(node))
    _older(cluster, node).rename(cluster.flash(node))
    cluster.start(node)
    yield


def clone(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """A second process with its id: beside it, in a race with its restart, or while it is frozen.

    Its address is not on record, so it must stop, and the original go on.
    """
    when = draw.choice(["beside", "race", "frozen"])
    if when == "race":
        cluster.kill(node)
    elif when == "frozen":
        cluster.signal(signal.SIGSTOP, node)
    copy = cluster.start_clone(node)
    if when == "race":
        cluster.start(node)
    yield
    cluster.signal(signal.SIGCONT, node)
    wait_until(lambda: copy.poll() is not None or cluster.exit_status(node) is not None, 60)
    statuses = [cluster.exit_status(node), copy.poll()]
    copy.kill()
    copy.wait()
    if statuses != [None, DUPLICATE_NODE]:
        raise TroubleError(f"node {node} and its clone ({when}) ended with {statuses}")


def _flip_bits(path: Path, draw: random.Random) -> None:
    with path.open("r+b") as file:
        size = file.seek(0, 2)
        # Files fill from the front.
        for _ in range(min(size, 300)):
            file.seek(int(size * draw.random() ** 2))
            if byte := file.read(1):
                file.seek(-1, 1)
                file.write(bytes([byte[0] ^ 1 << draw.randrange(8)]))


def flip(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Rots a running node's files, and may restart it on them.

    Rot is a loss until it is found, which status cannot tell, so in the end the disk is replaced.
    """
    for path in sorted(cluster.flash(node).glob("*/*")):
        if path.parent.name != "directory" or draw.random() < 0.4:
            with contextlib.suppress(FileNotFoundError):  # The node may remove a file meanwhile.
                _flip_bits(path, draw)
    if draw.random() < 0.5:
        _restart(cluster, node)
    yield
    cluster.kill(node)
    shutil.rmtree(cluster.flash(node))
    cluster.start(node)


def full_disk(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Every write fails, as on a file system that copies on write."""
    cluster.turn(node, "write_errno", errno.ENOSPC)
    yield
    cluster.turn(node, "write_errno", 0)
    if cluster.exit_status(node) is not None:
        _restart(cluster, node)


def failing_disk(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    cluster.turn(node, "sync_errno", errno.EIO)
    yield
    cluster.turn(node, "sync_errno", 0)
    _restart(cluster, node)


TAMPERINGS = ["delete", "rename", "replace", "truncate", "overwrite"]


def tamper(cluster: Cluster, node: int, how: str, pattern: str) -> None:
    """Does to a running node's files what an operator's slip would."""
    for path in sorted(cluster.flash(node).glob(pattern)):
        older = _older(cluster, node) / path.relative_to(cluster.flash(node))
        aside = cluster.dir / f"node-{node}.aside" / path.name
        aside.parent.mkdir(exist_ok=True)
        # The node may remove a file meanwhile.
        with contextlib.suppress(FileNotFoundError):
            if how == "delete":
                path.unlink()
            elif how == "rename":
                path.rename(aside)
            elif how == "truncate":
                os.truncate(path, 0)
            elif how == "replace":
                aside.write_bytes(older.read_bytes() if older.exists() else b"")
                aside.rename(path)
            else:
                with path.open("r+b") as file:
                    size = path.stat().st_size
                    file.write((older.read_bytes() if older.exists() else b"").ljust(size, b"\0"))


def lost_files(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """The node runs on without its files, and must notice by itself."""
    how = draw.choice([how for how in TAMPERINGS if how != "overwrite"])
    tamper(cluster, node, how, draw.choice(["shards/*", "shards/*", "directory/*", "*/*"]))
    yield


def bad_reads(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Reads fail or are garbled for a while, and the flash itself is unharmed."""
    knob, value = draw.choice([("read_errno", errno.EIO), ("garbles_reads", 1)])
    cluster.turn(node, knob, value)
    yield
    cluster.turn(node, knob, 0)


def slow_disk(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    cluster.turn(node, "delay_ms", draw.choice([200, 1500, 1500]))
    yield
    cluster.turn(node, "delay_ms", 0)


def clock(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Moves the time of day. To the other clocks, `pause` is a jump."""
    offset_s = draw.choice([-1, 1]) * draw.choice([30, 3600, 3 * 86_400, 400 * 86_400])
    cluster.turn(node, "clock_offset_s", offset_s)
    yield
    cluster.turn(node, "clock_offset_s", 0)


def drain(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Drains, and is called off, whether or not it has finished."""
    with cluster.launch(node, "drain", node) as draining:
        yield
        draining.kill()
    for via in [node, *cluster.nodes] * 3:
        with cluster.launch(via, "drain", "--cancel", node) as cancelling:
            if cancelling.wait() == 0:
                return
        time.sleep(1)


def cut(cluster: Cluster, side: list[int], others: list[int]) -> Fault:
    menders = [cluster.network.drop(side, others), cluster.network.drop(others, side)]
    yield
    for mend in menders:
        mend()


def isolate(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    return cut(cluster, [node], _others(cluster, node))


def partial(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Cut off from some nodes only."""
    others = _others(cluster, node)
    return cut(cluster, [node], draw.sample(others, draw.randrange(1, len(others))))


def one_voter(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """Reaches one voter: enough to keep its lease and its locks, but not to save anything."""
    status = cluster.status(node) or {"nodes": []}
    voters = [each["id"] for each in status["nodes"] if each["voter"] and each["id"] != node]
    return cut(cluster, [node], _others(cluster, node, *draw.sample(voters, min(1, len(voters)))))


def deaf(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    mend = cluster.network.drop(_others(cluster, node), [node])
    yield
    mend()


def mute(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    mend = cluster.network.drop([node], _others(cluster, node))
    yield
    mend()


def firewall(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    """One way, as a firewall is: it can call but not be called, or the reverse."""
    ends = draw.sample([[node], _others(cluster, node)], 2)
    mend = cluster.network.drop(*ends, f"tcp dport {PORT}")
    yield
    mend()


def lossy(cluster: Cluster, node: int, draw: random.Random) -> Fault:
    some = f"numgen random mod 100 < {draw.choice([1, 3, 10])}"
    others = _others(cluster, node)
    menders = [
        cluster.network.drop([node], others, some),
        cluster.network.drop(others, [node], some),
        cluster.network.delay(node, draw.choice([0.002, 0.02, 0.1])),
    ]
    yield
    for mend in menders:
        mend()


def holders(cluster: Cluster, mark: bytes) -> list[int]:
    """The nodes with these bytes among their small shards."""

    def holds(path: Path) -> bool:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            return data.find(mark) >= 0

    return [
        node
        for node in cluster.nodes
        if any(
            path.stat().st_size and holds(path)
            for path in cluster.flash(node).glob("shards/small*")
        )
    ]


def _named(*faults) -> dict:
    return {fault.__name__.replace("_", "-"): fault for fault in faults}


OF_NODES = _named(kill, pause, wipe, rollback, clone, flip, full_disk, failing_disk, clock, drain)
OF_DISKS = _named(lost_files, bad_reads, slow_disk)
OF_NETWORK = _named(isolate, partial, one_voter, deaf, mute, firewall, lossy)
