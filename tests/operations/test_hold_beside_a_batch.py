"""A planned reboot takes no room from others."""

import time

import pytest

import saltpan
from standins import MIB, noise, wait_until


@pytest.mark.waits
@pytest.mark.open_bug("VOT6", raises=saltpan.NoSpace, shows="often")
def test_a_held_nodes_reboot_under_an_open_batch_leaves_room_to_write(start_pool, second_user):
    stand_ins = start_pool(5, "--flash", "100MiB", memory="512MiB")
    stand_ins.wait_for_health()
    code = """
        a = pool.create("x", (21, 10 << 17), "i8")
        with pool.batch() as batch:
            with pool.transaction(a.write(), batch=batch.id) as (view,):
                for row in range(len(a)):
                    view[row] = np.random.default_rng(row).integers(0, 2**63, 10 << 17)
            print("staged")
            input()
    """
    writer = stand_ins.start(0, code, uid=second_user, imports="import numpy.random\n")
    assert writer.hear() == "staged"
    stand_ins.command("hold", 4, "--for", "1h")
    stand_ins.stop(4)
    wait_until(lambda: stand_ins.counters("state")[4] == "down", "its lease to end")
    time.sleep(6)  # For a repair that should not start.
    stand_ins.connect(1).create("other", 8 * MIB, "u1")[:] = noise(2, 8 * MIB)
