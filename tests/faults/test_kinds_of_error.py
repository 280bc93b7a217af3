"""Failures that the record checker met, which were reported as the wrong kind."""

import signal
import threading
import time

import numpy as np
import pytest

import saltpan
from saltpan import _staging, housekeeping
from standins import MIB, noise


def test_a_child_that_is_forked_after_its_node_died_gets_sigbus_from_a_view(start_pool):
    """SIGSEGV says that the program is at fault, and names neither the array nor the bytes."""
    stand_ins = start_pool(3)
    stand_ins.connect(0).create("a", 64 * MIB, "u1")[:] = noise(0, 64 * MIB)
    code = """
        import os
        with pool.open("a").read() as x:
            input("open\\n")
            if (child := os.fork()) == 0:
                x.sum()
                os._exit(0)
            print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
            os._exit(0)
    """
    program = stand_ins.start(2, code)
    program.hear()
    stand_ins.kill(2)
    program.tell()
    assert int(program.hear()) == -signal.SIGBUS


def test_a_restore_whose_node_lost_its_lease_is_unavailable(start_pool, monkeypatch):
    """Another writer deletes its hidden arrays as abandoned. `NotFound` would say not to try again."""
    stand_ins = start_pool(5)
    node = (stand_ins.leader() + 1) % 5
    pool, other = stand_ins.connect(node), stand_ins.connect((node + 1) % 5)
    pool.create("a", 4)[:] = 1
    pool.create_snapshot("kept", "a")
    reflink = housekeeping._from_snapshot._reflink

    def after_a_pause(*args):
        monkeypatch.undo()
        hidden = set(other.list(saltpan.pool.STAGING_PREFIX))
        assert hidden
        stand_ins.signal(signal.SIGSTOP, node)
        deadline = time.monotonic() + 60
        while hidden & set(other.list(saltpan.pool.STAGING_PREFIX)):
            assert time.monotonic() < deadline
            time.sleep(1)
            housekeeping.restore_snapshot(other, "kept", "a")
        stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()
        reflink(*args)

    monkeypatch.setattr(housekeeping._from_snapshot, "_reflink", after_a_pause)
    with pytest.raises(saltpan.Unavailable):
        housekeeping.restore_snapshot(pool, "kept", "a", to="b")
    assert other.list() == ["a"]


def test_a_write_whose_hidden_array_goes_before_its_commit_says_to_try_again(pool):
    """The directory's own advice is to create that array, which the user has never heard of."""

    def build():
        with _staging.stage(pool, "d") as built:
            hidden = pool.create(f"{built.root}/v", 4)
            with hidden.write() as view:
                view[:] = 1
                pool.delete(built.home, recursive=True)

    with pytest.raises(saltpan.Refused, match="nothing was changed, so try again"):
        build()


def test_a_begin_after_an_end_call_that_was_given_up_is_no_deadlock(start_pool):
    """The node gets the end call and the next begin at once, while the first still has its locks."""
    stand_ins = start_pool(1)
    pool = stand_ins.connect(0)
    array, seen = pool.create("a", 4 * MIB, "u1"), np.empty(MIB, "u1")

    def end_on_a_frozen_node() -> None:
        with array.update().copying() as txn:
            txn.write_from(noise(0, MIB))
            txn.read_into(seen)  # So the node has all the bytes.
            stand_ins.signal(signal.SIGSTOP, 0)

    with pytest.raises(saltpan.OutcomeUnknown) as doubt:
        end_on_a_frozen_node()
    threading.Timer(0.5, stand_ins.signal, [signal.SIGCONT, 0]).start()
    with array.update().copying() as txn:
        txn.read_into(seen)
    is_committed = pool.outcome(doubt.value.id) == "committed"
    assert (seen == noise(0, MIB) * is_committed).all()
