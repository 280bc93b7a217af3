"""The count of what a node has written to its drive."""

import pytest

from standins import noise, wait_until


@pytest.mark.open_bug("EXT5", shows="often")
def test_the_counter_of_wear_does_not_go_back_in_a_crash(start_pool):
    """Prometheus takes any fall for a reset to zero, and so the whole count for new writes."""
    stand_ins = start_pool(5)
    array = stand_ins.connect().create("a", 512 << 10, "u1")
    before = stand_ins.counters("wear_written_bytes")[4]
    array[:] = noise(0, array.nbytes)
    wait_until(lambda: stand_ins.counters("wear_written_bytes")[4] > before + (64 << 10), "wear")
    before = stand_ins.counters("wear_written_bytes")[4]
    stand_ins.kill(4)
    stand_ins.up()
    assert stand_ins.counters("wear_written_bytes")[4] >= before
