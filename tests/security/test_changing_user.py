"""A program that takes another effective user for a while."""

import time

import pytest

from standins import NOBODY

CHANGING = f"""
    import os
    array = pool.create("a", 2, "u1", mode=0o666)
    try:
        with pool.batch(), (txn := array.update(0)).copying():
            txn.write_from(np.ones(1, "u1"))
            os.seteuid({NOBODY} if sys.argv[1] == "other" else 0)
            print("ready")
            input()
            os.seteuid(0)
    except saltpan.Error:
        pass
    print(pool.create("b", 1, "u1").owner)
"""


@pytest.mark.parametrize("user", ["control", "other"])
def test_a_connection_keeps_its_user_through_a_restart(second_user, start_pool, user):
    """RCK6."""
    stand_ins = start_pool(5)
    program = stand_ins.start(0, CHANGING, user)
    program.hear()
    stand_ins.kill(0)
    stand_ins.up()
    stand_ins.wait_for_health()
    program.tell()
    assert program.finish().strip() == "0"


HOLDING = f"""
    import os
    pool.create("a", (8, 1 << 18), "f4", mode=0o600)[:] = 5
    snapshot = pool.snapshot("a")
    os.seteuid({NOBODY})
    input("changed\\n")
    os.seteuid(0)
    try:
        print(snapshot["a"][2].max())
    except saltpan.Error as error:
        print(error)
"""


@pytest.mark.open_bug("SVT8")
def test_a_snapshot_outlasts_a_crash_under_another_user(second_user, start_pool, monkeypatch):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    program = stand_ins.start(3, HOLDING)
    program.hear()
    stand_ins.kill(3)
    stand_ins.up()
    stand_ins.connect().open("a")[:] = 6
    time.sleep(16)
    program.tell()
    assert program.finish().strip() == "5.0"
