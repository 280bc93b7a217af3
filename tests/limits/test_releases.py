"""A write takes no more of what is kept for a paused node's programs than it needs."""

import signal

import numpy as np
import pytest

import saltpan
from standins import MIB, StandIns, noise, wait_until
from support import as_user


def pause_until_down(stand_ins: StandIns, node: int) -> None:
    stand_ins.signal(signal.SIGSTOP, node)
    wait_until(lambda: stand_ins.counters("state")[node] == "down", "its lease to end")


@pytest.mark.waits
def test_a_write_that_needs_one_arrays_flash_leaves_another_users_version(
    start_pool, second_user: int, usual_restart_wait: None
) -> None:
    stand_ins = start_pool(5, "--flash", "64MiB")
    stand_ins.wait_for_health()
    node = (stand_ins.leader() + 1) % 5
    pool = stand_ins.connect((node + 1) % 5)
    small, large = pool.create("small", MIB, "u1"), pool.create("large", 110 * MIB, "u1")
    small[:], large[:] = noise(0, MIB), noise(1, 110 * MIB)
    with as_user(second_user):
        kept = stand_ins.connect(node).snapshot("small")
    pause_until_down(stand_ins, node)
    small[:] = large[:] = 0
    large[:] = noise(2, 110 * MIB)
    stand_ins.signal(signal.SIGCONT, node)
    stand_ins.wait_for_health()
    assert np.array_equal(kept["small"][:], noise(0, MIB))


@pytest.mark.waits
def test_a_users_writes_on_a_paused_node_fill_no_quota_and_cost_nobody_a_version(
    start_pool, second_user: int, usual_restart_wait: None
) -> None:
    """Each of three nodes takes 64 MiB that is not committed, from a user with this quota."""
    stand_ins = start_pool(3)
    stand_ins.wait_for_health()
    stand_ins.command("quota", second_user, "32MiB")
    node = (stand_ins.leader() + 1) % 3
    code = """
        with pool.create("open", 62 << 20, "u1").write().copying() as txn:
            txn.write_from(np.frombuffer(np.random.default_rng(0).bytes(62 << 20), "u1"))
            input("sent\\n")
    """
    stand_ins.start(node, code, uid=second_user).hear()
    wait_until(lambda: min(stand_ins.counters("flash_used_bytes")) > 54 * MIB, "its shards")
    stand_ins.up("--nodes", 4)
    stand_ins.wait_for_health()
    array = stand_ins.connect(3).create("a", 8 * MIB, "u1")
    array[:] = noise(0, 8 * MIB)
    kept = stand_ins.connect(node).snapshot("a")
    pause_until_down(stand_ins, node)
    array[:] = 0
    with as_user(second_user):
        again = stand_ins.connect(3).create("again", 24 * MIB, "u1")
    again[:] = noise(1, 24 * MIB)
    stand_ins.signal(signal.SIGCONT, node)
    wait_until(lambda: stand_ins.counters("state")[node] == "up", "it to join again")
    assert np.array_equal(kept["a"][:], noise(0, 8 * MIB))


@pytest.mark.waits
@pytest.mark.open_bug("SEC38", raises=saltpan.Unavailable)
def test_a_write_that_its_own_old_version_makes_room_for_leaves_another_users_larger_one(
    start_pool, second_user: int, usual_restart_wait: None
) -> None:
    stand_ins = start_pool(5, "--flash", "64MiB")
    stand_ins.wait_for_health()
    node = (stand_ins.leader() + 1) % 5
    pool = stand_ins.connect((node + 1) % 5)
    own, other = pool.create("own", 64 * MIB, "u1"), pool.create("other", 80 * MIB, "u1")
    own[:], other[:] = noise(0, 64 * MIB), noise(1, 80 * MIB)
    with as_user(second_user):
        kept = stand_ins.connect(node).snapshot("other")
    pause_until_down(stand_ins, node)
    own[:] = other[:] = 0
    own[:] = noise(2, 64 * MIB)
    stand_ins.signal(signal.SIGCONT, node)
    wait_until(lambda: stand_ins.counters("state")[node] == "up", "it to join again")
    assert np.array_equal(kept["other"][:], noise(1, 80 * MIB))
