"""A schedule holds on to the last snapshot that reads, whatever happens to the pool next."""

import contextlib
import time

import pytest

from archives.test_archiving import saved
from archives.test_damaged_stores import spoil_a_chunk
from operations.test_schedules import wait_for_new_snapshots
from standins import wait_until

pytestmark = pytest.mark.waits


@contextlib.contextmanager
def preparing():
    """A failure in here is not the bug."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"while preparing: {error}")


def last_sound_snapshot(stand_ins, pool):
    """Damages `ocean/x` under a schedule. Returns the name of the one snapshot that reads."""
    saved(pool, "ocean/x")
    schedule = ["snapshot", "schedule", "ocean", "--keep", 1, "--every"]
    stand_ins.command(*schedule, "1d")
    wait_until(pool.list_snapshots, "the first snapshot")
    [first] = pool.list_snapshots()
    spoil_a_chunk(stand_ins, pool, "ocean/x")
    stand_ins.command(*schedule, "1s")
    wait_for_new_snapshots(stand_ins, 2)
    assert first in pool.list_snapshots()
    return first


@pytest.mark.open_bug("VOT1")
@pytest.mark.parametrize("case", ["renamed", "control"])
def test_it_outlasts_a_rename_of_the_damaged_array(start_pool, public_dir, case):
    with preparing():
        stand_ins = start_pool(3, "--archive", f"files=file://{public_dir}")
        first = last_sound_snapshot(stand_ins, pool := stand_ins.connect())
        if case == "renamed":
            pool.move("ocean/x", "ocean/x-damaged")
        wait_for_new_snapshots(stand_ins, 3)
    assert first in pool.list_snapshots()


@pytest.mark.open_bug("VOT2")
@pytest.mark.parametrize("case", ["holders away", "control"])
def test_it_outlasts_an_absence_of_its_holders(start_pool, public_dir, case):
    with preparing():
        stand_ins = start_pool(12, "--archive", f"files=file://{public_dir}")
        stand_ins.wait_for_health()
        nodes = stand_ins.status()["nodes"]
        voters, others = ([it["id"] for it in nodes if it["voter"] == b] for b in (True, False))
        first = last_sound_snapshot(stand_ins, pool := stand_ins.connect(voters[0]))
        stand_ins.command("snapshot", "schedule", "ocean", "--keep", 1, "--every", "1d")
        stand_ins.command("hold", "--all", "--for", "1h")
        if case != "control":
            stand_ins.stop(*others)
            wait_until(lambda: stand_ins.counters("state").count("down") == len(others), "leases")
        time.sleep(4)  # The leader looks at its schedules every second.
    assert first in pool.list_snapshots()
