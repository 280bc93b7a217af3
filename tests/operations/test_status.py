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


def test_status_names_the_remedy_while_the_users_own_programs_wait_for_the_directory(start_pool):
    stand_ins = start_pool(5)
    stand_ins.wait_for_health()
    lookups = """
        import contextlib, threading
        def look():
            while True:
                with contextlib.suppress(saltpan.Error):
                    pool.list()
        input("connected\\n")
        for _ in range(16):
            threading.Thread(target=look, daemon=True).start()
        input("waiting\\n")
    """
    programs = [stand_ins.start(node, lookups) for node in (0, 1)]
    assert [program.hear() for program in programs] == ["connected"] * 2
    stand_ins.kill(2, 3, 4)
    for program in programs:
        program.tell()
        program.hear()
    wait_until(
        lambda: "directory" in stand_ins.command("status", check=False).stdout, "an answer", 20
    )
    for _ in range(3):
        status = stand_ins.command("status", check=False)
        assert "no node answered" not in status.stdout + status.stderr
