"""An operator can act on what `status` and `drain` say, and every command ends."""

import collections
import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import saltpan
from history import cluster as clusters
from history.cluster import Cluster
from standins import MIB, StandIns, noise, wait_until
from support import machines, read_once_available


@contextlib.contextmanager
def site(size: int, settings: Callable[[int], dict] = lambda _: {}) -> Iterator[Cluster]:
    """A healthy pool of machines, with some data."""
    with machines(size, settings_of_nodes={it: settings(it) for it in range(size)}) as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start", 120)
        pool = saltpan.connect(cluster.dir, node=size - 1)
        pool.create("a", 8 * MIB, "u1")[:] = noise(0, 8 * MIB)
        yield cluster


def status(cluster: Cluster, via: int = 0) -> dict[str, Any]:
    printed = cluster.run(via, "status", "--json")[1]
    if not printed.startswith("{"):
        return {"health": None, "nodes": []}
    return json.JSONDecoder().raw_decode(printed)[0]


def those(told: dict[str, Any], key: str, value: object = True) -> list[int]:
    return [node["id"] for node in told["nodes"] if node[key] == value]


def ends(command: subprocess.Popen, seconds: float) -> bool:
    with command:
        has_ended = clusters.wait_until(lambda: command.poll() is not None, seconds)
        command.kill()
        print(command.stdout.read())
    return has_ended


def stop(cluster: Cluster, *nodes: int) -> None:
    cluster.signal(signal.SIGTERM, *nodes)
    wait_until(lambda: None not in map(cluster.exit_status, nodes), "the nodes to stop")


def pause_past_its_lease(stand_ins: StandIns, node: int) -> None:
    stand_ins.signal(signal.SIGSTOP, node)
    time.sleep(6)
    stand_ins.signal(signal.SIGCONT, node)
    time.sleep(6)


def disturb(stand_ins: StandIns, node: int, case: str) -> None:
    if case == "paused":
        pause_past_its_lease(stand_ins, node)
    elif case != "control":
        stand_ins.signal({"restarted": signal.SIGTERM, "crashed": signal.SIGKILL}[case], node)
        wait_until(lambda: stand_ins.counters("state")[node] != "draining", "its lease to end")
        time.sleep(2)
        stand_ins.up()


def wait_until_emptied(stand_ins: StandIns, node: int) -> None:
    def is_empty() -> bool:
        return stand_ins.status().get("held_bytes", {}).get(str(node)) == 0

    wait_until(is_empty, "the node's data to move")


@pytest.fixture
def six(start_pool: Callable[..., StandIns]) -> StandIns:
    stand_ins = start_pool(6)
    stand_ins.connect().create("a", (16, MIB), "u1")[:] = noise(0, 16 * MIB).reshape(16, -1)
    return stand_ins


@pytest.mark.waits
@pytest.mark.usefixtures("usual_restart_wait")
@pytest.mark.parametrize("case", ["paused", "restarted", "crashed", "control"])
def test_a_drain_does_not_end_under_an_open_view(six: StandIns, case: str) -> None:
    code = """
        with pool.open("a").read(pattern="random") as x:
            print(x[0, 0])
            input()
    """
    six.start(5, code).hear()
    six.command("drain", "--no-wait", 5)
    wait_until_emptied(six, 5)
    wait_until(lambda: six.counters("dependants")[5], "the drain to name the program")
    disturb(six, 5, case)
    time.sleep(3)
    assert "can be switched off" not in six.command("drain", "--no-wait", 5).stdout


@pytest.mark.waits
@pytest.mark.usefixtures("usual_restart_wait")
@pytest.mark.parametrize("case", ["paused", "restarted", "control"])
def test_a_prepared_drain_never_ends_by_itself(six: StandIns, case: str) -> None:
    array = six.connect(5).open("a")
    six.command("drain", "--prepare", 5)
    wait_until_emptied(six, 5)
    disturb(six, 5, case)
    time.sleep(3)
    assert six.counters("state")[5] == "draining"
    array[0] = 1


@pytest.mark.waits
@pytest.mark.parametrize("case", ["prepared", "control"])
def test_a_prepared_drain_that_has_moved_all_is_not_called_stalled(
    six: StandIns, case: str
) -> None:
    six.command("drain", *["--prepare"] * (case == "prepared"), 5)
    wait_until_emptied(six, 5)
    time.sleep(40)
    assert not [it for it in six.status()["problems"] if it.startswith("the drain")]


@pytest.mark.waits
@pytest.mark.parametrize("case", ["prepared", "control"])
def test_status_tells_of_a_pool_that_has_only_four_votes(start_pool, case: str) -> None:
    stand_ins = start_pool(5)
    stand_ins.wait_for_health()
    stand_ins.command("drain", *["--prepare"] * (case == "prepared"), 4)
    clusters.wait_until(lambda: stand_ins.total("voter") == 4, 30)
    wait_until(lambda: stand_ins.status()["health"] == "healthy", "the pool to settle")
    told = stand_ins.status()
    assert len(those(told, "voter")) == 5 or any("voter" in note for note in told["notes"])


def test_a_drained_node_cannot_be_switched_off_under_a_later_reader(six: StandIns) -> None:
    six.command("drain", 5)
    with six.connect(5).open("a").read():
        assert "waiting for 1 program" in six.command("drain", "--no-wait", 5).stdout
        assert "can be switched off" in six.command("drain", "--force", 5).stdout


def test_a_prepared_node_keeps_a_vote_that_nobody_can_take(start_pool) -> None:
    stand_ins = start_pool(5)
    stand_ins.connect().create("a", 8, "u1")[:] = 7
    stand_ins.command("drain", "--prepare", 4)
    assert not clusters.wait_until(lambda: stand_ins.total("voter") == 4, 3)
    stand_ins.kill(0, 1)
    assert read_once_available(stand_ins.dir, 2, "a").tolist() == [7] * 8


def test_a_dead_voter_is_retired_although_nobody_can_take_its_vote(start_pool) -> None:
    stand_ins = start_pool(5)
    stand_ins.kill(4)
    wait_until(lambda: stand_ins.counters("state")[4] == "down", "its lease to end")
    stand_ins.command("drain", "--no-wait", 4)
    wait_until(lambda: stand_ins.counters("state")[4] == "drained", "the drain to end")


def test_commits_go_on_if_a_third_domain_is_lost_during_a_drain() -> None:
    with site(6, lambda node: {"domain": "aabbcd"[node]}) as cluster:
        array = saltpan.connect(cluster.dir, node=0).open("a")
        assert cluster.run(0, "drain", "--prepare", 4)[0] == 0
        wait_until(lambda: status(cluster)["health"] == "healthy", "the votes to settle")
        cluster.kill(5)
        wait_until(lambda: those(status(cluster), "state", "down"), "its lease to end")
        array[:] = noise(1, 8 * MIB)
        cluster.kill(2)
        assert np.array_equal(read_once_available(cluster.dir, 3, "a"), noise(1, 8 * MIB))


@pytest.mark.waits
@pytest.mark.parametrize("case", ["voter down", "control"])
def test_a_drain_ends_while_a_directory_only_node_is_down(case: str) -> None:
    with site(9, lambda node: {"directory_only": node < 5}) as cluster:
        wait_until(lambda: those(status(cluster), "voter") == [*range(5)], "the votes to settle")
        if case != "control":
            cluster.kill(4)
            wait_until(lambda: those(status(cluster), "state", "down"), "its lease to end")
        # A drain that makes no progress is to fail after a minute.
        assert ends(cluster.launch(0, "drain", 8), 90)


@pytest.mark.waits
@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2"], ids=["same address", "control"])
def test_a_new_node_does_not_answer_for_a_dead_one(host: str) -> None:
    with site(5) as cluster:
        cluster.kill(4)
        wait_until(lambda: those(status(cluster), "state", "down"), "its lease to end")
        address = cluster.address(4).replace("127.0.0.1", host)
        cluster.reconfigure(4, id=5, address=address, dir=str(cluster.flash(5)))
        cluster.start(4)
        wait_until(lambda: 5 in those(status(cluster), "voter"), "the new node to vote")
        assert 4 not in those(status(cluster), "answering")
        assert ends(cluster.launch(0, "drain", 4), 80)


@pytest.mark.parametrize("case", ["at once", "control"])
def test_a_healthy_pool_has_no_majority_of_its_votes_in_one_rack(case: str) -> None:
    with site(9, lambda node: {"domain": f"rack-{node % 3}", "memory": "512MiB"}) as cluster:
        told: dict[str, Any] = {}

        def most_votes_in_a_rack() -> int:
            told.update(status(cluster, 1))
            votes = collections.Counter(node % 3 for node in those(told, "voter"))
            return max(votes.values(), default=0)

        # A large directory takes a new voter a while to learn.
        pool = saltpan.connect(cluster.dir, node=1)
        with ThreadPoolExecutor(32) as threads:
            list(threads.map(lambda n: pool.create(f"many/{n}", 8).name, range(20_000)))
        wait_until(lambda: most_votes_in_a_rack() == 2, "the votes to spread")
        wait_until(cluster.is_protected, "five voters")
        time.sleep(3)
        stop(cluster, 0, 3, 6)
        wait_until(lambda: most_votes_in_a_rack() == 3, "the other racks to take the votes")
        time.sleep(3)
        cluster.start(0, 3, 6)
        if case == "control":
            wait_until(lambda: most_votes_in_a_rack() == 2, "the votes to spread again")
        most = []

        def is_healthy() -> bool:
            most.append(most_votes_in_a_rack())
            return told["health"] == "healthy" and len(those(told, "answering")) == 9

        wait_until(is_healthy, "the pool to be healthy")
        assert most[-1] < 3


@pytest.mark.waits
@pytest.mark.parametrize("cuts", [20, 1], ids=["at once", "control"])
def test_a_confirmed_move_survives_a_power_cut(cuts: int) -> None:
    with site(5) as cluster:
        port = cluster.address(4).rpartition(":")[2]
        for cut in range(cuts):
            stop(cluster, 4)
            cluster.reconfigure(4, address=f"127.0.0.{cut + 2}:{port}")
            code, printed = cluster.run(0, "move-node", 4, cluster.address(4))
            if code:
                pytest.fail(printed)
            time.sleep(5 if cuts == 1 else 0)
            cluster.kill(0, 1, 2, 3)
            cluster.start(*cluster.nodes)
            assert clusters.wait_until(cluster.is_protected, 45), status(cluster)["problems"]


@pytest.mark.parametrize("case", ["another is down", "control"])
def test_the_drain_of_a_third_domains_last_node_is_turned_down(case: str) -> None:
    with site(6, lambda node: {"domain": "CCCCAB"[node]}) as cluster:
        if case != "control":
            stop(cluster, 5)
            wait_until(lambda: those(status(cluster), "state", "down"), "its lease to end")
        code, printed = cluster.run(0, "drain", "--no-wait", 4)
        assert code != 0, printed


@pytest.mark.parametrize("case", ["taken out", "control"])
def test_a_first_drive_can_be_put_back(case: str) -> None:
    with machines(6) as cluster:
        first, second = (str(cluster.dir / name) for name in "ab")

        def starts_with(*drives: str) -> bool:
            if cluster.exit_status(5) is None:
                stop(cluster, 5)
            cluster.reconfigure(5, dir=drives)
            cluster.start(5)
            wait_until(lambda: cluster.exit_status(5) or cluster.is_protected(), "the node")
            return cluster.exit_status(5) is None

        cluster.reconfigure(5, dir=[first, second])
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start", 120)
        if case != "control" and not starts_with(second):
            pytest.fail("the node did not start without its first drive")
        assert starts_with(first, second) == (case == "control"), "the newer replica is used"
        assert case == "control" or starts_with(second, first)


@pytest.mark.parametrize("lost", [np.s_[:, :100], np.s_[:500]], ids=["tile", "control"])
def test_status_names_every_array_that_has_lost_bytes(start_pool, lost: Any) -> None:
    stand_ins = start_pool(6)
    names = [f"run/{name}" for name in ("temp", "salt", "east", "north", "up", "density")]
    for name in names:
        stand_ins.connect(5).create(name, (2000, 400), scratch=True)[lost] = 1.5
    stand_ins.kill(5)
    wait_until(lambda: stand_ins.status().get("lost_bytes"), "status to tell of the loss")
    told = stand_ins.command("status").stdout + json.dumps(stand_ins.status())
    assert [name for name in names if name not in told] == []
