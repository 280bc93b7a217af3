"""`drain` and `status` count the programs that the next step of a procedure would harm."""

import shutil
import signal
import time

import pytest

from standins import MIB, noise, wait_until


@pytest.mark.parametrize("has_reader", [True, False], ids=["reader", "control"])
def test_a_second_drain_waits_for_a_reader_on_a_silent_node(start_pool, has_reader):
    """RBK1."""
    stand_ins = start_pool(6)
    stand_ins.connect().create("a", 8 * MIB, "u1")[:] = 7
    stand_ins.command("drain", 5)
    if has_reader:
        reader = stand_ins.start(5, "with pool.open('a').read() as x: print('open'); input()")
        reader.hear()
    time.sleep(1.5)  # For a heartbeat, which nothing shows before the second drain.
    stand_ins.signal(signal.SIGSTOP, 5)
    try:
        for _ in range(2):  # Before its lease ends, and after.
            said = stand_ins.command("drain", "--no-wait", 5).stdout
            assert ("can be switched off" in said) != has_reader, said
            time.sleep(2 * has_reader)
        assert "can be switched off" in stand_ins.command("drain", "--force", 5).stdout
    finally:
        stand_ins.signal(signal.SIGCONT, 5)


@pytest.mark.waits
def test_disks_that_are_replaced_each_after_healthy_cost_no_open_write(start_pool):
    """RBK4."""
    stand_ins = start_pool(8)
    array, values = stand_ins.connect(7).create("a", (150, 4 * MIB), "u1"), noise(0, 4 * MIB)
    with array.write().copying() as writer:
        for row in range(len(array)):
            writer.write_from(values + row, start=row * values.size)
        for node in range(3):
            stand_ins.kill(node)
            shutil.rmtree(stand_ins.dir / f"node-{node}")
            stand_ins.up()
            wait_until(lambda: stand_ins.status()["health"] == "healthy", "`healthy`", 120)
    assert all((array[row] == values + row).all() for row in range(len(array)))


def test_an_earlier_force_does_not_count_for_a_later_drain(start_pool):
    """RBK10."""
    stand_ins = start_pool(6)
    stand_ins.connect().create("a", 8 * MIB, "u1")[:] = 7
    for _ in range(2):
        stand_ins.command("drain", "--force", 5)
    reader = stand_ins.start(5, "with pool.open('a').read() as x: print('open'); input()")
    reader.hear()
    assert "can be switched off" not in stand_ins.command("drain", "--no-wait", 5).stdout
    assert "can be switched off" in stand_ins.command("drain", "--force", 5).stdout
