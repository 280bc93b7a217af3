"""A view outlives its node's crash, even if a holder returns later."""

import time

import numpy as np
import pytest

from standins import MIB, noise, wait_until

READER, HOLDER = 3, 4


@pytest.mark.parametrize("first", [READER, HOLDER], ids=["reader_first", "control"])
def test_an_idle_view_survives_two_crashes(start_pool, monkeypatch, unprivileged, first):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins, values = start_pool(5), noise(0, 32 * MIB)
    stand_ins.connect(HOLDER).create("a", len(values), "u1", scratch=True)[:] = values
    code = """
        with pool.open("a").read(pattern="random") as x:
            input("open\\n")
            print(x.sum())
    """
    program = stand_ins.start(READER, code, uid=unprivileged)
    assert program.hear() == "open"

    stand_ins.kill(READER, HOLDER)
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the holder to be missed")
    stand_ins.up("--node", first)
    time.sleep(3)  # The program claims its view in the background.
    stand_ins.up()
    stand_ins.wait_for_health()
    assert np.array_equal(stand_ins.connect(0).open("a")[:], values)

    program.tell()
    assert int(program.finish()) == values.sum()


@pytest.mark.waits
def test_a_range_with_no_view_is_pinned_again_once_its_holder_is_back(start_pool, monkeypatch):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    stand_ins.connect(HOLDER).create("a", 32 * MIB, "u1", scratch=True)[:] = noise(0, 32 * MIB)
    code = """
        with pool.open("a").read().copying() as transaction:
            input(f"{os.getpid()}\\n")
    """
    holder = f"process {stand_ins.start(READER, code).hear()} on node {READER}"
    stand_ins.kill(READER, HOLDER)
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the holder to be missed")
    stand_ins.up("--node", READER)
    time.sleep(3)
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.connect(0).open("a")[:] = 7
    wait_until(lambda: holder in str(stand_ins.status()), "the pin to be reported")
