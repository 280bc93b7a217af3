"""Files that vanish under a running node, and disks that fail or crawl for a while."""

import contextlib
import errno
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import saltpan
from history import faults
from history.cluster import Cluster
from standins import MIB, noise, wait_until

_ROOT = os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")
# Writes of these sizes give coded extents and copied ones, in bulk slabs and in small ones.
SIZES = [7 * MIB, 5, 200_000, 4096] * 3


@contextlib.contextmanager
def running(size: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir=_ROOT) as dir:
        cluster = Cluster(Path(dir), size, None, None, ["256MiB"])
        try:
            cluster.start(*cluster.nodes)
            wait_until(cluster.is_protected, "the pool to start")
            yield cluster
        finally:
            cluster.stop()
            for log in sorted(Path(dir, "log").iterdir()):
                print(log.name, *log.read_text().splitlines()[-20:], sep="\n")


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with running(5) as cluster:
        yield cluster


def fill(cluster, name):
    pool = saltpan.connect(cluster.dir, node=0)
    for number, size in enumerate(SIZES):
        pool.create(f"{name}/{number}", size, "u1")[:] = noise([number, *name.encode()], size)


def check(cluster, node, name):
    pool = saltpan.connect(cluster.dir, node=node)
    for number, size in enumerate(SIZES):
        expected = noise([number, *name.encode()], size)
        assert np.array_equal(pool.open(f"{name}/{number}")[:], expected)


def counter(cluster, node, name):
    return cluster.status(node)["nodes"][node].get(name) or 0


def is_whole(cluster):
    """Fully protected, with nothing lost and nothing left in quarantine."""
    status = cluster.status(0)
    return (
        cluster.is_protected()
        and status
        and not status["lost_bytes"]
        and not any(node.get("quarantined_shards") for node in status["nodes"])
    )


def restart_without(cluster, *wiped):
    cluster.stop()
    for node in wiped:
        shutil.rmtree(cluster.flash(node))
    cluster.start(*cluster.nodes)
    wait_until(cluster.is_protected, "the pool to restart")
    if len(wiped) == 2:
        # Three disks cannot prove that none of them is old.
        with pytest.raises(saltpan.InDoubt) as stop:
            fill(cluster, "stopped")
        assert stop.value.name is None
        cluster.accept(0)


@pytest.mark.parametrize("how", faults.TAMPERINGS)
def test_files_lost_under_a_node_are_reported_and_nothing_is_acknowledged_into_them(cluster, how):
    faults.back_up(cluster, 2)
    fill(cluster, "before")
    faults.tamper(cluster, 2, how, "*/*")
    fill(cluster, "after")
    if how != "overwrite":
        wait_until(lambda: counter(cluster, 2, "flash_files_lost") >= 2, "the report", 10)
    if how in ("overwrite", "truncate"):
        wait_until(lambda: counter(cluster, 2, "damaged_shards"), "the report", 10)
    wait_until(lambda: is_whole(cluster), "repair")
    restart_without(cluster, 3, 4)
    check(cluster, 1, "before")
    check(cluster, 1, "after")


def test_deleting_every_file_of_every_running_node_loses_nothing(cluster):
    fill(cluster, "a")
    for node in cluster.nodes:
        faults.tamper(cluster, node, "delete", "*/*")
    for node in cluster.nodes:
        log = cluster.flash(node) / "directory" / "directory-log-0"
        wait_until(log.exists, "the log to be put back")
    wait_until(lambda: is_whole(cluster), "repair")
    restart_without(cluster)
    check(cluster, 1, "a")


def test_an_eio_on_three_nodes_during_one_read_only_delays_it(cluster):
    fill(cluster, "a")
    for node in (2, 3, 4):
        cluster.turn(node, "read_errno", errno.EIO)
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(check, cluster, 1, "a")
        wait_until(lambda: reading.done() or counter(cluster, 2, "flash_read_errors"), "an error")
        for node in (2, 3, 4):
            cluster.turn(node, "read_errno", 0)
        reading.result()


@pytest.mark.parametrize("when", ["running", "starting"])
@pytest.mark.parametrize("knob", [("read_errno", errno.EIO), ("garbles_reads", 1)], ids=str)
def test_reads_that_fail_on_every_node_for_a_while_destroy_nothing(cluster, knob, when):
    fill(cluster, "a")
    failing = cluster.nodes if when == "running" else (3, 4, 0)
    for node in failing:
        cluster.turn(node, *knob)
    if when == "starting":
        cluster.stop()
        cluster.start(*cluster.nodes)
        time.sleep(5)  # Free flash is given back after three.
    else:
        with pytest.raises(saltpan.RangeLost):
            check(cluster, 1, "a")
    for node in failing:
        cluster.turn(node, knob[0], 0)
    wait_until(lambda: is_whole(cluster), "the shards to return")
    restart_without(cluster, 1, 2)
    check(cluster, 3, "a")


@pytest.mark.parametrize("knob", ["write_errno", "sync_errno"])
def test_writes_that_fail_on_every_node_for_a_while_destroy_nothing(cluster, knob):
    fill(cluster, "before")
    array = saltpan.connect(cluster.dir, node=0).open("before/0")
    for node in cluster.nodes:
        cluster.turn(node, knob, errno.EIO)
    with pytest.raises((saltpan.Refused, saltpan.Unavailable)):
        array[:] = 1
    for node in cluster.nodes:
        cluster.turn(node, knob, 0)
    wait_until(lambda: is_whole(cluster), "the pool to recover")
    fill(cluster, "after")
    restart_without(cluster, 1, 2)
    check(cluster, 3, "before")
    check(cluster, 3, "after")


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_a_slow_disk_is_named_and_avoided_until_it_recovers(cluster, role):
    fill(cluster, "before")
    nodes = cluster.status(0)["nodes"]
    slow = next(node["id"] for node in nodes if node["leader"] == (role == "leader"))
    cluster.turn(slow, "delay_ms", 1500)
    fill(cluster, "meanwhile")
    wait_until(lambda: counter(cluster, slow, "flash_slow"), "the disk to be named", 20)
    assert counter(cluster, slow, "flash_latency_ms") >= 700
    assert f"1 node ({slow}) with a slow disk" in cluster.launch(0, "status").communicate()[0]

    wait_until(lambda: not counter(cluster, slow, "leader"), "the leader to give way")
    started = time.monotonic()
    fill(cluster, "after")
    for node in cluster.nodes:
        check(cluster, node, "before")
    # Most of these 72 calls would use that disk if they could, and wait 1.5 s or more.
    assert time.monotonic() - started < 15

    cluster.turn(slow, "delay_ms", 0)
    wait_until(lambda: not counter(cluster, slow, "flash_slow"), "the disk to be cleared", 20)
    received = counter(cluster, slow, "shards_received_bytes")
    fill(cluster, "recovered")
    assert counter(cluster, slow, "shards_received_bytes") > received
    restart_without(cluster, *[node for node in cluster.nodes if node != slow][-2:])
    check(cluster, slow, "meanwhile")
    check(cluster, slow, "after")
