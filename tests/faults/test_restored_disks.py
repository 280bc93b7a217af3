"""Disks that go back in time, and nodes that do not return after a power cut."""

import contextlib
import re
import shutil
import signal
import subprocess
import time

import numpy as np
import pytest

import saltpan
from history.cluster import Cluster
from standins import MIB, noise, wait_until
from support import machines, read_once_available

# ---- A disk that goes back to before the pool had grown


def rebuild_as_the_runbook_says(cluster: Cluster, survivors: list[int]) -> None:
    def rebuild(node: int, *options: str) -> str:
        config = cluster.dir / "conf" / f"node-{node}.toml"
        command = [cluster.command, "rebuild-directory", "--config", config, *options]
        return subprocess.run(command, capture_output=True, text=True).stdout

    rows = [rebuild(node).splitlines()[1].split() for node in survivors]
    logs = [(int(term), int(end), int(node)) for node, term, end, *_ in rows if term != "-"]
    assert logs, "no sound node has a copy of the directory any more"
    rebuild(max(logs)[2], "--yes")


@pytest.mark.parametrize("first_nodes", [1, 3], ids=["one disk", "two disks"])
@pytest.mark.parametrize("head_start_s", [6, 0], ids=["they boot first", "control"])
def test_disks_restored_to_before_the_pool_grew_destroy_nothing(first_nodes, head_start_s):
    """The restored voters resume their old, small directory. Its leader tells the sound voters that
    they are not in its voter set, or have diverged, and they delete their logs: every array is gone
    for good."""
    restored, data = range(min(first_nodes, 2)), noise(0, 24 * MIB)
    with machines(8) as cluster:
        if first_nodes > 1:
            cluster.start(*range(first_nodes))
            later = frozenset(range(first_nodes, 8))
            wait_until(lambda: cluster.is_protected(later), "the first nodes")
            cluster.stop()
        for node in restored:
            shutil.copytree(cluster.flash(node), cluster.dir / f"image-{node}")
        cluster.start(*cluster.nodes)
        cluster.resume(0)
        wait_until(cluster.is_protected, "the pool to grow")
        saltpan.connect(cluster.dir, node=7).create("a", len(data), "u1")[:] = data
        time.sleep(2)

        cluster.stop()  # A power cut, which is no loss.
        for node in restored:
            shutil.rmtree(cluster.flash(node))
            shutil.copytree(cluster.dir / f"image-{node}", cluster.flash(node))
        sound = [node for node in cluster.nodes if node not in restored]
        if head_start_s:
            cluster.start(*restored)
            time.sleep(head_start_s)
            cluster.start(*sound)
        else:
            cluster.start(*sound)
            time.sleep(1)
            cluster.start(*restored)
        time.sleep(8)

        # Whatever the pool says by now, the sound nodes alone must still have everything.
        cluster.stop()
        for node in restored:
            shutil.rmtree(cluster.flash(node))
        cluster.start(*cluster.nodes)
        try:
            read = read_once_available(cluster.dir, 7, "a", 15)
        except saltpan.Unavailable:
            cluster.stop()
            rebuild_as_the_runbook_says(cluster, sound)
            cluster.start(*cluster.nodes)
            cluster.accept(7)
            wait_until(lambda: cluster.run(7, "doubts", "keep", "--all")[0] == 0, "the rebuild", 15)
            read = read_once_available(cluster.dir, 7, "a", 15)
        assert np.array_equal(read, data)


@pytest.mark.parametrize("first_nodes", [1, 2])
@pytest.mark.parametrize("size", [1000, 20 * MIB])
def test_a_write_that_is_open_while_the_pool_grows_is_saved(first_nodes, size):
    """Its extents had too few spares for the larger pool, and it was refused."""
    data, first = noise(0, size), range(first_nodes)
    with machines(6) as cluster:
        for config in (cluster.dir / "conf").iterdir():
            config.write_text(re.sub(r'(seeds = \["[^"]*").*', r"\1]", config.read_text()))
        cluster.start(*first)
        wait_until(
            lambda: cluster.is_protected(frozenset(range(first_nodes, 6))), "the first nodes"
        )
        array = saltpan.connect(cluster.dir, node=0).create("a", size, "u1")
        with array.write().copying() as transaction:
            transaction.write_from(data)
            time.sleep(1)
            cluster.start(*range(first_nodes, 6))
            wait_until(cluster.is_protected, "the pool to grow")
        cluster.kill(0, 1)
        assert np.array_equal(read_once_available(cluster.dir, 5, "a"), data)


def test_sound_nodes_do_not_answer_from_a_restored_founders_old_directory():
    """All eight nodes are up, and each says that a committed array does not exist."""
    with machines(8) as cluster:
        shutil.copytree(cluster.flash(0), cluster.dir / "image")
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to grow")
        saltpan.connect(cluster.dir, node=7).create("a", 10, "u1")[:] = 7
        time.sleep(2)
        cluster.stop()
        shutil.rmtree(cluster.flash(0))
        shutil.copytree(cluster.dir / "image", cluster.flash(0))
        cluster.start(0)
        time.sleep(6)
        cluster.start(*range(1, 8))
        time.sleep(5)
        assert (read_once_available(cluster.dir, 7, "a") == 7).all()


def test_a_restored_founder_that_is_its_own_seed_does_not_run_a_second_pool():
    """No power cut. Node 0 says "healthy: 1 of 1 node up" for good, even after the others have
    reached it, and acknowledges commits that the other seven never see."""
    with machines(8) as cluster:
        for config in (cluster.dir / "conf").iterdir():
            config.write_text(re.sub(r'(seeds = \["[^"]*").*', r"\1]", config.read_text()))
        shutil.copytree(cluster.flash(0), cluster.dir / "image")
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to grow")
        saltpan.connect(cluster.dir, node=7).create("a", 10, "u1")[:] = 7
        cluster.kill(0)
        wait_until(lambda: cluster.is_protected(frozenset({0})), "its vote to move")
        time.sleep(5)
        shutil.rmtree(cluster.flash(0))
        shutil.copytree(cluster.dir / "image", cluster.flash(0))
        cluster.start(0)
        for _ in range(10):
            time.sleep(1)
            cluster.status(7)  # This asks every node.
        with contextlib.suppress(saltpan.Unavailable):
            assert (read_once_available(cluster.dir, 0, "a", 10) == 7).all()


def test_a_restored_founder_that_starts_alone_answers_nothing_and_shows_its_age():
    with machines(6) as cluster:
        for config in (cluster.dir / "conf").iterdir():
            config.write_text(re.sub(r'(seeds = \["[^"]*").*', r"\1]", config.read_text()))
        cluster.start(0)
        wait_until(lambda: cluster.is_protected(frozenset(range(1, 6))), "the founder")
        saltpan.connect(cluster.dir, node=0).create("a", 10, "u1")[:] = 1
        cluster.stop()
        shutil.copytree(cluster.flash(0), cluster.dir / "image")
        cluster.start(*cluster.nodes)
        code, printed = cluster.run(0, "resume")
        assert code == 0, printed
        assert re.search(r"of \d{4}-\d\d-\d\d \d\d:\d\d, with 1 member \(0\)", printed)
        cluster.accept(0)
        wait_until(cluster.is_protected, "the pool to grow")
        saltpan.connect(cluster.dir, node=0).open("a")[:] = 7
        cluster.stop()
        shutil.rmtree(cluster.flash(0))
        shutil.copytree(cluster.dir / "image", cluster.flash(0))
        cluster.start(0)
        advice = r"nodes 0 are the whole pool and its last change was at \d{4}-.*`saltpan resume`"
        wait_until(lambda: re.search(advice, cluster.run(0, "status")[1]), "the advice")
        with pytest.raises(saltpan.Unavailable, match=advice):
            saltpan.connect(cluster.dir, node=0).open("a")
        cluster.start(*range(1, 6))
        wait_until(cluster.is_protected, "the pool to restart")
        assert (read_once_available(cluster.dir, 0, "a") == 7).all()


def test_a_founder_that_had_yet_to_save_its_membership_is_not_called_new():
    with machines(3) as cluster:
        cluster.start(0)
        wait_until(lambda: cluster.is_protected(frozenset([1, 2])), "the founder")
        saltpan.connect(cluster.dir, node=0).create("a", 10, "u1")[:] = 1
        cluster.stop()
        for witness in cluster.flash(0).rglob("directory-witness-*"):
            witness.write_bytes(b"")
        cluster.start(0)
        code, printed = cluster.run(0, "resume")
        assert (code, "with 1 member (0)" in printed) == (0, True), printed
        cluster.accept(0)
        assert (read_once_available(cluster.dir, 0, "a") == 1).all()


# ---- Two losses at a power cut


@pytest.mark.parametrize("size", [5, 6, 7])
def test_a_pool_that_loses_two_nodes_at_a_power_cut_says_how_it_comes_back(size):
    """It waits. Its message must name the exact `resume`, which loses nothing, and not the
    rebuild, which warns of lost commits."""
    with machines(size) as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        saltpan.connect(cluster.dir, node=0).create("a", 10, "u1")[:] = 7
        nodes = sorted(cluster.status(0)["nodes"][1:], key=lambda node: node["voter"])
        lost = {nodes[0]["id"], nodes[-1]["id"]}  # A node without a vote, if there is one.
        time.sleep(2)
        cluster.stop()
        cluster.start(*set(cluster.nodes) - lost)
        voters = sorted(node["id"] for node in nodes if node["voter"] and node["id"] in lost)
        command = f"resume --lost {' '.join(map(str, voters))}"
        wait_until(lambda: f"`saltpan {command}`" in cluster.run(0, "status")[1], "the advice")
        assert "rebuild" not in cluster.run(0, "status")[1]
        with pytest.raises(saltpan.Unavailable, match=command):
            saltpan.connect(cluster.dir, node=0).open("a")
        code, printed = cluster.run(0, *command.split())
        assert code == 0, printed
        assert f"{size} members" in printed
        cluster.accept(0)
        assert (read_once_available(cluster.dir, 0, "a", 20) == 7).all()


# ---- A commit that only three voters have


def test_a_commit_that_no_fourth_node_has_recorded_is_kept_or_not_acknowledged():
    """Three of six nodes are silent. If the commit returns all the same, it must outlast a power
    cut, two old disks and a late third voter."""
    with machines(6) as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        nodes = cluster.status(0)["nodes"]
        leader = next(node["id"] for node in nodes if node["leader"])
        followers = [node["id"] for node in nodes if node["voter"] and not node["leader"]][:2]
        array = saltpan.connect(cluster.dir, node=leader).create("a", 10, "u1")
        array[:] = 1
        time.sleep(2)
        cluster.signal(signal.SIGSTOP, *cluster.nodes)
        time.sleep(0.3)
        for node in followers:
            shutil.copytree(cluster.flash(node), cluster.dir / f"image-{node}")
        cluster.signal(signal.SIGCONT, leader, *followers)
        time.sleep(5)
        try:
            array[:] = 2
        except (saltpan.Refused, saltpan.Unavailable, saltpan.OutcomeUnknown):
            return
        cluster.stop()
        for node in followers:
            shutil.rmtree(cluster.flash(node))
            shutil.copytree(cluster.dir / f"image-{node}", cluster.flash(node))
        cluster.start(*set(cluster.nodes) - {leader})
        cluster.run(followers[0], "resume", "--lost", leader)  # It may refuse.
        time.sleep(5)
        cluster.start(leader)
        time.sleep(5)
        cluster.run(leader, "doubts", "accept")  # Nothing may be missing all the same.
        with contextlib.suppress(saltpan.Unavailable, saltpan.RangeLost):
            assert (read_once_available(cluster.dir, leader, "a") == 2).all()


def test_a_deletion_that_no_fourth_node_has_recorded_frees_no_shard():
    """It was not confirmed, so two old logs may undo it. The array must then have its bytes."""
    data = noise(0, 8 * MIB)
    with machines(6) as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        pool = saltpan.connect(cluster.dir, node=0)
        pool.create("a", len(data), "u1")[:] = data
        nodes = sorted(cluster.status(0)["nodes"], key=lambda n: (not n["leader"], not n["voter"]))
        leader, *followers = (node["id"] for node in nodes[:3])
        pool = saltpan.connect(cluster.dir, node=leader)
        time.sleep(2)
        cluster.signal(signal.SIGSTOP, *followers)
        cluster.kill(*(node["id"] for node in nodes[3:]))
        for node in followers:
            shutil.copytree(cluster.flash(node) / "directory", cluster.dir / f"image-{node}")
        cluster.signal(signal.SIGCONT, *followers)
        with pytest.raises((saltpan.OutcomeUnknown, saltpan.Unavailable)):
            pool.delete("a")
        cluster.stop()
        for node in followers:
            shutil.rmtree(cluster.flash(node) / "directory")
            shutil.copytree(cluster.dir / f"image-{node}", cluster.flash(node) / "directory")
        cluster.start(*set(cluster.nodes) - {leader})
        cluster.resume(followers[0], leader)
        cluster.start(leader)
        wait_until(cluster.is_protected, "all shards to be found")
        assert np.array_equal(read_once_available(cluster.dir, leader, "a"), data)


def test_a_voter_from_a_history_that_was_given_up_joins_the_pool():
    """Its first request may be made before it has learnt of the pool's history."""
    with machines(6) as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        nodes = sorted(cluster.status(0)["nodes"], key=lambda n: (not n["leader"], not n["voter"]))
        lost, *followers = (node["id"] for node in nodes[:3])
        time.sleep(2)
        cluster.signal(signal.SIGSTOP, *followers)
        cluster.kill(*(node["id"] for node in nodes[3:]))
        for node in followers:
            shutil.copytree(cluster.flash(node) / "directory", cluster.dir / f"image-{node}")
        cluster.signal(signal.SIGCONT, *followers)
        for node in [*followers, lost] * 2:
            time.sleep(2)
            cluster.kill(node)
            cluster.start(node)
        time.sleep(5)
        cluster.stop()
        for node in followers:
            shutil.rmtree(cluster.flash(node) / "directory")
            shutil.copytree(cluster.dir / f"image-{node}", cluster.flash(node) / "directory")
        cluster.start(*set(cluster.nodes) - {lost})
        cluster.resume(followers[0], lost)
        cluster.start(lost)
        wait_until(cluster.is_protected, "it to join")
