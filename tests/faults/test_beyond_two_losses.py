"""Three losses, old disks or an operator's mistaken word give an error, and never old values."""

import contextlib
import shutil
import signal
import time

import numpy as np
import pytest

import saltpan
from faults.test_restored_disks import rebuild_as_the_runbook_says
from history.cluster import Cluster, TroubleError
from standins import MIB, noise, wait_until
from support import machines, read_once_available


def set_value(cluster: Cluster, value: int) -> None:
    saltpan.connect(cluster.dir, node=0).open("a")[:] = value


def go_back(cluster: Cluster) -> None:
    shutil.rmtree(cluster.flash(0))
    shutil.copytree(cluster.dir / "image", cluster.flash(0))


def check_is_new_or_refused(cluster: Cluster, node: int) -> None:
    with contextlib.suppress(saltpan.Unavailable, saltpan.RangeLost, saltpan.InDoubt):
        assert read_once_available(cluster.dir, node, "a").tolist() == [7] * 10


def commit_on_three_of_five(cluster: Cluster, until_saved: bool = False) -> None:
    """Nodes 0 to 2 get a commit that 3 and 4, and an image of node 0, lack. Then all stop."""
    cluster.start(*cluster.nodes)
    wait_until(cluster.is_protected, "the pool to start")
    saltpan.connect(cluster.dir, node=3).create("a", 10, "u1")[:] = 1
    for number in range(3):  # After a rebuild, the last changes are in doubt.
        time.sleep(1)
        saltpan.connect(cluster.dir, node=3).create(f"other-{number}", 1)
    cluster.kill(3, 4)
    cluster.signal(signal.SIGSTOP, 0)
    shutil.copytree(cluster.flash(0), cluster.dir / "image")
    cluster.signal(signal.SIGCONT, 0)

    def has_committed() -> bool:
        with contextlib.suppress(saltpan.Unavailable, saltpan.Refused, saltpan.OutcomeUnknown):
            set_value(cluster, 7)
            return True
        return False

    wait_until(has_committed, "a commit")
    for number in range(3 * until_saved):  # A voter saves the news of a commit with later entries.
        saltpan.connect(cluster.dir, node=0).create(f"later-{number}", 1)
    cluster.stop()


@pytest.mark.parametrize("case", ["old disk", "control"])
def test_an_old_disk_beside_two_lost_voters_brings_no_old_values_back(case: str) -> None:
    """CON11. The two cases look the same to the pool, so it stops the user in both."""
    with machines(5) as cluster:
        commit_on_three_of_five(cluster)
        if case == "old disk":
            go_back(cluster)
        cluster.start(0, 3, 4)
        with contextlib.suppress(*[TroubleError] * (case == "old disk")):
            cluster.resume(0, 1, 2, accepts=False)
        check_is_new_or_refused(cluster, 3)
        if case == "control":
            cluster.accept(3)
            assert read_once_available(cluster.dir, 3, "a").tolist() == [7] * 10


@pytest.mark.waits
@pytest.mark.parametrize("case", ["old disk", "control"])
def test_status_says_if_a_lost_voter_returns_with_commits_that_the_pool_lacks(case: str) -> None:
    with machines(5) as cluster:
        commit_on_three_of_five(cluster, until_saved=True)
        if case == "old disk":
            go_back(cluster)
        cluster.start(0, 3, 4)
        cluster.resume(0, 1, 2)
        cluster.start(1, 2)
        wait_until(cluster.is_protected, "them to join")
        problems = " ".join(cluster.status(0)["problems"])
        assert ("commits that the pool went on without" in problems) == (case == "old disk")


def test_a_rebuild_does_not_serve_what_the_destroyed_voters_had_overwritten() -> None:
    """KN9."""
    with machines(5) as cluster:
        commit_on_three_of_five(cluster)
        for node in range(3):
            shutil.rmtree(cluster.flash(node))
        rebuild_as_the_runbook_says(cluster, [3, 4])
        cluster.start(*cluster.nodes)
        with pytest.raises(saltpan.InDoubt, match="saltpan doubts accept"):
            read_once_available(cluster.dir, 3, "a", 60)


def test_a_founders_old_disk_that_is_resumed_alone_answers_nothing_old() -> None:
    """CON15."""
    with machines(6) as cluster:
        cluster.reconfigure(0, seeds=[cluster.address(0)])
        cluster.start(0)
        wait_until(lambda: cluster.is_protected(frozenset(range(1, 6))), "the founder")
        saltpan.connect(cluster.dir, node=0).create("a", 10, "u1")[:] = 1
        cluster.stop()
        shutil.copytree(cluster.flash(0), cluster.dir / "image")
        cluster.start(*cluster.nodes)
        cluster.resume(0)
        wait_until(cluster.is_protected, "the pool to grow")
        set_value(cluster, 7)
        cluster.stop()
        go_back(cluster)
        cluster.start(0)
        cluster.resume(0, accepts=False)
        with pytest.raises(saltpan.InDoubt, match="saltpan doubts accept"):
            read_once_available(cluster.dir, 0, "a")


def test_a_healthy_pool_of_sixteen_survives_three_losses(start_pool) -> None:
    """KN8. What was cut 6+2 while nodes were away keeps the pool degraded until it is 12+3."""
    stand_ins = start_pool(16)
    stand_ins.wait_for_health()
    home, *others = (node for node, votes in enumerate(stand_ins.counters("voter")) if not votes)
    stand_ins.kill(*others[:2])
    wait_until(lambda: stand_ins.counters("state").count("down") == 2, "their leases to end")
    values = noise(0, 128 * MIB).reshape(32, -1)
    array = stand_ins.connect(home).create("a", values.shape, "u1")
    for row, part in enumerate(values):
        stand_ins.connect(others[2 + row % 3]).open("a")[row] = part
    stand_ins.up()
    wait_until(lambda: stand_ins.status()["health"] == "healthy", "the pool to be healthy")
    # Each row has fifteen shards of 86 pages. Three losses would seldom hit one that has eight.
    assert sum(stand_ins.status()["held_bytes"].values()) == len(values) * 15 * 86 * 4096
    stand_ins.kill(*others[2:5], wipe=True)
    assert np.array_equal(array[:], values)
