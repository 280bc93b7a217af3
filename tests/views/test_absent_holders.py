"""Views whose bytes are on more absent nodes than the pool can do without."""

import signal
import time

import numpy as np
import pytest

import saltpan
from standins import MIB, Program, StandIns, noise, wait_until

READER = """
    with pool.open("a").read(pattern="random") as x:
        input("open\\n")
        print(x.sum(dtype="u8"))
"""
VALUES = noise(0, 64 * MIB)


def is_lost(pool: saltpan.Pool) -> bool:
    try:
        with pool.open("a").read():
            return False
    except saltpan.RangeLost:
        return True
    except saltpan.Unavailable:
        return False


def read_beside_three_dead_holders(stand_ins: StandIns, scratch: bool) -> Program:
    """The nodes that die are those that do not vote, so the directory goes on."""
    stand_ins.wait_for_health()
    nodes = stand_ins.status()["nodes"]
    voters = [node["id"] for node in nodes if node["voter"]]
    others = [node["id"] for node in nodes if not node["voter"]]
    stand_ins.connect(others[0]).create("a", VALUES.shape, "u1", scratch=scratch)[:] = VALUES
    program = stand_ins.start(voters[0], READER)
    program.hear()
    stand_ins.kill(*others)
    wait_until(lambda: is_lost(stand_ins.connect(voters[1])), "the holders' leases to end")
    program.tell()
    return program


def test_a_view_waits_for_three_holders_that_come_back(start_pool) -> None:
    stand_ins = start_pool(8)
    program = read_beside_three_dead_holders(stand_ins, scratch=False)
    time.sleep(3)
    stand_ins.up()
    assert int(program.finish()) == VALUES.sum(dtype=np.uint64)


@pytest.mark.parametrize(
    ("scratch", "seconds"), [pytest.param(False, 60, marks=pytest.mark.waits), (True, 20)]
)
def test_a_view_whose_holders_stay_away_is_loud(start_pool, scratch: bool, seconds: int) -> None:
    program = read_beside_three_dead_holders(start_pool(8), scratch)
    assert program.wait(seconds) == -signal.SIGBUS
    assert program.stdout.read() == ""
    assert "are lost" in program.stderr.read()
