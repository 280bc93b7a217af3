"""A store is the only copy of its bytes. What reads find of it, `status` and schedules know."""

import json
from pathlib import Path

import pytest

import saltpan
from archives.test_archiving import saved
from operations.test_schedules import wait_for_new_snapshots
from saltpan.transfer import archive
from standins import wait_until


def spoil_a_chunk(stand_ins, pool, name="a"):
    """Archives an array, and has a read find its second chunk gone. Returns the undo."""
    chunks = sorted(
        it for it in Path(archive(pool, name, to="files").url).glob("**/c/**/*") if it.is_file()
    )
    chunks[1].rename(aside := chunks[1].with_name("aside"))
    with pytest.raises(saltpan.RangeLost):
        pool.open(name)[:]
    wait_until(lambda: stand_ins.status()["health"] == "data lost", "the loss to be reported")
    return lambda: aside.rename(chunks[1])


@pytest.mark.parametrize("cure", ["put back", "overwrite"])
def test_status_counts_a_chunk_that_a_read_has_found_gone_until_it_is_cured(stand_ins, pool, cure):
    """OPT8."""
    array, values = saved(pool)
    put_back = spoil_a_chunk(stand_ins, pool)
    status, third = stand_ins.status(), array.nbytes // 3
    assert status["lost"] == [["a", {"start": third, "end": 2 * third}]]
    assert status["lost_bytes"] == third
    assert "in an archive" in status["problems"][0]
    if cure == "put back":
        put_back()
    else:
        array[2:4] = values[2:4]
    stand_ins.wait_for_health()
    assert (array[:] == values).all()


def test_a_schedule_keeps_the_snapshot_that_has_a_damaged_stores_bytes_on_flash(stand_ins, pool):
    """SIB5."""
    _, values = saved(pool)

    def schedule(*args):
        return stand_ins.command("snapshot", "schedule", *args).stdout

    try:
        schedule("a", "--every", "1d", "--keep", 1)
        wait_until(pool.list_snapshots, "the first snapshot")
        [first] = pool.list_snapshots()
        put_back = spoil_a_chunk(stand_ins, pool)
        schedule("a", "--every", "1s", "--keep", 1)
        wait_for_new_snapshots(stand_ins, 3)
        with pool.open_snapshot(first) as snapshot:
            assert (snapshot["a"][:] == values).all()
        assert json.loads(schedule("--json"))[0]["kept"] <= 3
        put_back()
        wait_until(lambda: first not in pool.list_snapshots(), "a sound successor")
    finally:
        schedule("a", "--cancel")
