"""A schedule holds on to the last snapshot that reads, whatever happens to the pool next."""

import contextlib
import time
from pathlib import Path

import pytest

import saltpan
from archives.sources import field
from archives.test_archiving import saved
from archives.test_damaged_stores import spoil_a_chunk
from operations.test_schedules import wait_for_new_snapshots
from saltpan.transfer import archive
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


@pytest.mark.open_bug("VOT7")
@pytest.mark.parametrize("case", ["after an unwritten one", "control"])
def test_one_that_partly_reads_is_kept_if_no_other_has_its_values(start_pool, public_dir, case):
    def take():
        before = {*pool.list_snapshots()}
        stand_ins.command("snapshot", "schedule", "x", "--keep", 2, "--every", "1d")
        wait_until(lambda: {*pool.list_snapshots()} - before, "a snapshot")
        return max(pool.list_snapshots())

    def archived_chunks(seed):
        array[:] = field(seed, array.shape)
        store = Path(archive(pool, "x", to="files").url)
        return sorted(it for it in store.glob("**/c/**/*") if it.is_file())

    with preparing():
        stand_ins = start_pool(3, "--archive", f"files=file://{public_dir}")
        array = (pool := stand_ins.connect()).create("x", (6, 512, 1024), "f4")
        if case != "control":
            take()
        old, partly_sound = archived_chunks(1), take()
        for chunk in old[0], *archived_chunks(2):
            chunk.unlink()
        with pool.open_snapshot(partly_sound) as snapshot:
            for it, row in (snapshot["x"], 0), (array, 0), (array, 2), (array, 4):
                with pytest.raises(saltpan.RangeLost):
                    it[row]
        wait_until(lambda: stand_ins.status()["lost_bytes"] >= array.nbytes, "the loss to be known")
        stand_ins.command("snapshot", "schedule", "x", "--keep", 2, "--every", "1s")
        wait_for_new_snapshots(stand_ins, 4)
    assert partly_sound in pool.list_snapshots()
