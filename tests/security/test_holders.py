"""Whoever has an array open while it is replaced reads on, and nobody else gets in by them."""

import contextlib
import pickle
import signal

import numpy as np
import pytest

import saltpan
from saltpan._node import Pin
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, acting, seen
from standins import MIB, wait_until

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.

# Opens the array in each way, and reads it at each line of its input.
HOLDER = """
    fixed = pool.snapshot("d")
    with pool.open("d/a").read() as view:
        print("open")
        for part in range(1, 4):
            input()
            print(view[part << 21], fixed["d/a"][part << 21])
"""


def connect_as(stand_ins, uid: int) -> saltpan.Pool:
    with acting(stand_ins, uid) as pool:
        return pool


def replace_and_close(pool: saltpan.Pool) -> None:
    pool.create("d/draft", 1, "u1", mode=0o600)
    pool.rename({"d/draft": "d/a"}, replacing=["d/a"])


def publish(stand_ins, size: int = 4) -> None:
    """An operator's snapshot keeps the version, so that only permissions can refuse it."""
    with acting(stand_ins, ALICE) as alice:
        alice.create("d/a", size, "u1", mode=0o644)[:] = 7
    stand_ins.connect().create_snapshot("nightly", "d")


def at_version(pool: saltpan.Pool, fixed: saltpan.Snapshot) -> saltpan.Array:
    """The array as a pickled copy has it: with the version, and with nothing that keeps it."""
    return saltpan.Array(pool, fixed["d/a"]._describe(), Pin(fixed.version))


def test_a_new_view_and_a_new_pin_outlast_a_replacement(stand_ins, pool):
    publish(stand_ins, 4 * MIB)
    alice, bob = connect_as(stand_ins, ALICE), connect_as(stand_ins, BOB)
    with bob.open("d/a").read() as view, bob.snapshot("d") as fixed:
        replace_and_close(alice)
        assert {*np.unique(fixed["d/a"][:]), *np.unique(view)} == {7}


def test_a_copy_of_a_pin_works_on_another_node_for_its_holder_alone(stand_ins, pool):
    def is_pinned() -> bool:
        """The pool is shared, and an earlier test's snapshot may await Python's collector."""
        own = [it for it in stand_ins.status()["old_versions"] if it["version"] > start]
        return any("process" in it["held_by"] for it in own)

    start = pool._connection().version()
    publish(stand_ins)
    alice, carol = connect_as(stand_ins, ALICE), connect_as(stand_ins, CAROL)
    with acting(stand_ins, BOB) as bob:
        elsewhere = stand_ins.connect((bob.node + 1) % 3)
    with bob.snapshot("d") as fixed:
        replace_and_close(alice)
        assert at_version(elsewhere, fixed)[0] == 7
        for _ in range(3):  # Her own attempts pin the version for a moment, and must not count.
            with pytest.raises(saltpan.PermissionDenied, match="deleted or replaced"):
                at_version(carol, fixed)[0]
        with pytest.raises(saltpan.PermissionDenied, match="deleted or replaced"):
            carol._connection().last_change(fixed["d/a"]._id, fixed.version)
        wait_until(is_pinned, "the pin to show")
    wait_until(lambda: not is_pinned(), "the pin to go")
    with pytest.raises(saltpan.PermissionDenied, match="deleted or replaced"):
        at_version(elsewhere, fixed)[0]


def test_a_dataset_that_was_sent_to_a_worker_outlasts_a_replacement(stand_ins, pool):
    publish(stand_ins)
    code = "print(__import__('pickle').loads(bytes.fromhex(input()))[0])"
    with acting(stand_ins, BOB) as bob:
        fixed = bob.snapshot("d")
    worker = stand_ins.start((bob.node + 1) % 3, code, uid=BOB)
    replace_and_close(pool)
    worker.tell(pickle.dumps(fixed["d/a"]).hex())
    assert worker.finish() == "7"


def test_a_batch_reads_an_array_that_was_replaced_after_it_began(stand_ins, pool):
    publish(stand_ins)
    bob = connect_as(stand_ins, BOB)
    array = bob.open("d/a")
    with bob.batch() as batch:
        replace_and_close(pool)
        with bob.transaction(array.read(), batch=batch) as (values,):
            assert values[0] == 7


def test_an_array_that_is_replaced_between_a_listing_and_its_pin_is_opened(stand_ins, pool):
    publish(stand_ins)
    bob = connect_as(stand_ins, BOB)

    def replace_and_choose(listing):
        pool.create("d/draft", 1, "u1", mode=0o644)[:] = 7
        pool.rename({"d/draft": "d/a"}, replacing=["d/a"])
        return listing.arrays

    with bob._pin("d", replace_and_choose) as fixed:
        assert fixed["d/a"][0] == 7


def test_a_purge_ends_a_pin_of_a_replaced_array(stand_ins, pool):
    publish(stand_ins)
    bob = connect_as(stand_ins, BOB)
    with bob.snapshot("d") as fixed:
        replace_and_close(pool)
        pool.purge("d/a")
        with pytest.raises(saltpan.PermissionDenied, match="purged"):
            fixed["d/a"][0]


@pytest.mark.parametrize("fault", ["crash", "stop", "pause"])
def test_a_holder_reads_on_after_its_nodes_fault(start_pool, monkeypatch, fault):
    """The array is replaced while the node is away, and the node then has the same fault again."""
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(4)
    publish(stand_ins, 8 * MIB)
    holder = stand_ins.start(3, HOLDER, uid=BOB)
    assert holder.hear() == "open"
    for is_first in (True, False):
        if fault == "pause":
            stand_ins.signal(signal.SIGSTOP, 3)
        else:
            (stand_ins.kill if fault == "crash" else stand_ins.stop)(3)
        wait_until(lambda: stand_ins.status()["nodes"][3]["state"] == "down", "its lease to end")
        if is_first:
            replace_and_close(stand_ins.connect())
        stand_ins.signal(signal.SIGCONT, 3) if fault == "pause" else stand_ins.up()
        holder.tell()
        assert holder.hear() == "7 7"
    with acting(stand_ins, CAROL) as carol:
        assert not seen(carol, "d/a", "nightly")


def test_a_holder_is_not_denied_by_a_leader_who_has_yet_to_hear_its_node(start_pool, monkeypatch):
    """SHR6. The holder's node led the directory, so no later leader knows its pins."""
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    publish(stand_ins)
    home = stand_ins.leader()
    with acting(stand_ins, BOB):
        elsewhere = stand_ins.connect((home + 1) % 5)
    code = "fixed = pool.snapshot('d'); print(fixed.version); input(); print(fixed['d/a'][0])"
    holder = stand_ins.start(home, code, uid=BOB)
    copy = saltpan.Array(elsewhere, elsewhere.open("d/a")._describe(), Pin(int(holder.hear())))
    replace_and_close(stand_ins.connect((home + 1) % 5))
    stand_ins.kill(home)
    with contextlib.suppress(saltpan.Unavailable):
        assert copy[0] == 7
    stand_ins.up()
    assert copy[0] == 7
    holder.tell()
    assert holder.hear() == "7"
