"""Two processes with one node id, as when a disk or a machine is cloned. Exactly one may serve."""

import json
import signal
import socket
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from history.cluster import DUPLICATE_NODE
from standins import COMMAND, MIB, StandIns, noise, wait_until


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Clone:
    """A copy of a node's directory and settings, to be run with `saltpan node`."""

    def __init__(self, stand_ins: StandIns, node: int, name: str, **changes: str) -> None:
        home = stand_ins.dir / name
        home.mkdir()
        # A running node's files may vanish meanwhile, which makes for no worse a clone.
        subprocess.run(["cp", "-a", stand_ins.dir / f"node-{node}", home / "flash"])
        settings = tomllib.loads((stand_ins.dir / f"conf/node-{node}.toml").read_text())
        settings.pop("cgroup", None)
        settings |= {"dir": "flash", "socket": "node.sock"} | (
            changes or {"address": free_address()}
        )
        self.address = settings["address"]
        self.config, self.log = home / "node.toml", home / "node.log"
        self.config.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        self.process: subprocess.Popen | None = None

    def start(self) -> None:
        with self.log.open("w") as log:
            self.process = subprocess.Popen([COMMAND, "node", "--config", self.config], stderr=log)

    def has_stopped(self) -> bool:
        return self.process.poll() is not None

    def check_gave_way(self, node: int) -> None:
        wait_until(self.has_stopped, "the clone to stop", 30)
        assert self.process.returncode == DUPLICATE_NODE
        assert f"saltpan: another process is node {node} " in self.log.read_text().splitlines()[-1]


@pytest.fixture
def clone(start_pool) -> Iterator[Callable[..., Clone]]:
    clones = []

    def make(stand_ins: StandIns, node: int, **changes: str) -> Clone:
        clones.append(Clone(stand_ins, node, f"clone-{len(clones)}", **changes))
        return clones[-1]

    yield make
    for process in filter(None, (clone.process for clone in clones)):
        process.kill()
        process.wait()


def filled(start_pool) -> StandIns:
    stand_ins = start_pool(6)
    stand_ins.connect().create("a", (8 * MIB,), "u1")[:] = noise(1, 8 * MIB)
    return stand_ins


def choose(stand_ins: StandIns, role: str) -> int:
    flags = {"leader": (True, True), "voter": (True, False), "other": (False, False)}[role]
    return next(n["id"] for n in stand_ins.status()["nodes"] if (n["voter"], n["leader"]) == flags)


def check_survives_two_losses(stand_ins: StandIns, spared: int) -> None:
    others = [node for node in range(6) if node != spared]
    stand_ins.connect(others[0]).open("a")[:] = noise(2, 8 * MIB)
    stand_ins.wait_for_health()
    stand_ins.kill(*others[:2], wipe=True)
    np.testing.assert_array_equal(stand_ins.connect(others[2]).open("a")[:], noise(2, 8 * MIB))


def test_a_clone_of_a_running_node_stops_and_disturbs_nothing(start_pool, clone):
    stand_ins = filled(start_pool)
    pids = stand_ins.counters("pid")
    for role in ["leader", "voter", "other"]:
        node = choose(stand_ins, role)
        with stand_ins.connect(node).open("a").write() as view:
            view[:] = noise(3, 8 * MIB)
            # The second keeps the original's address too, at which it cannot be reached.
            for each in [clone(stand_ins, node), clone(stand_ins, node, listen=free_address())]:
                each.start()
                each.check_gave_way(node)
    assert stand_ins.counters("pid") == pids
    assert stand_ins.total("leases_lost") == 0
    check_survives_two_losses(stand_ins, node)


@pytest.mark.parametrize(("role", "cold"), [("voter", False), ("other", False), ("leader", True)])
def test_of_clones_that_start_at_one_instant_only_the_recorded_one_serves(
    start_pool, clone, role, cold
):
    stand_ins = filled(start_pool)
    node = choose(stand_ins, role)
    stopped = range(6) if cold else [node]
    stand_ins.kill(*stopped)
    clones = [clone(stand_ins, node) for _ in range(3)]
    for each in clones:
        each.start()
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda other: stand_ins.up("--node", other), set(stopped) - {node}))
    if cold:
        stand_ins.command("resume", "--lost", node)
        stand_ins.command("doubts", "accept")
    wait_until(
        lambda: f"`saltpan move-node {node} " in stand_ins.command("status").stdout, "advice"
    )
    assert not any(each.has_stopped() or "joined" in each.log.read_text() for each in clones)
    survivor = clones[1]
    stand_ins.command("move-node", node, survivor.address)
    stand_ins.wait_for_health()
    for each in set(clones) - {survivor}:
        each.check_gave_way(node)
    assert stand_ins.counters("pid")[node] == survivor.process.pid
    check_survives_two_losses(stand_ins, node)


def test_a_frozen_node_is_replaced_once_it_is_moved_and_stops_when_it_wakes(start_pool, clone):
    stand_ins = filled(start_pool)
    node = choose(stand_ins, "leader")
    stand_ins.signal(signal.SIGSTOP, node)
    replacement = clone(stand_ins, node)
    replacement.start()
    stand_ins.command("move-node", node, replacement.address)
    wait_until(lambda: "joined the pool" in replacement.log.read_text(), "the replacement", 30)
    stand_ins.signal(signal.SIGCONT, node)
    log = stand_ins.dir / f"log/node-{node}.log"
    wait_until(lambda: f"another process is node {node} " in log.read_text(), "the old one", 30)
    assert not replacement.has_stopped()
    check_survives_two_losses(stand_ins, node)
