"""What `status` says of repair and drains."""

import numpy as np

from standins import MIB, noise, wait_until


def test_a_repair_and_a_drain_that_cannot_advance_are_named_and_never_healthy(start_pool):
    short, draining = start_pool(3), start_pool(4)
    pool = short.connect()
    pool.create("at-risk", 4 * MIB, "u1")[:] = noise(1, 4 * MIB)
    pool.create("unwritten", MIB, "u1")
    short.kill(2)  # No node is left to take the third copies.
    with draining.connect(3).create("a", MIB, "u1").update(np.s_[:1]):
        assert "open transactions" in draining.command("drain", 3, "--no-wait").stdout
        wait_until(lambda: draining.status()["drain"]["is_stalled"], "the drain to stall", 90)
        assert draining.status()["health"] == "degraded"
        assert "the drain is 0% done, and has made no progress" in draining.command("status").stdout
    wait_until(lambda: draining.status()["health"] == "healthy", "the drain to end")

    wait_until(lambda: short.status()["repair"]["is_stalled"], "repair to stall", 90)
    assert short.status()["under_protected"] == [["at-risk", 4 * MIB]]
    text = short.command("status").stdout
    assert "repair is 0% done, and has made no progress" in text
    assert "at-risk" in text
    short.up()
    short.wait_for_health()
    assert (short.status()["repair"], short.status()["under_protected"]) == (None, [])
