"""`wait_for_change` does not return for a range that nobody has written."""

import numpy as np
import pytest

import saltpan
from standins import wait_until


def change_of(array: saltpan.Array, index: object, since: int, timeout: float = 0) -> int | None:
    try:
        return array.wait_for_change(index, since=since, timeout=timeout)
    except saltpan.Unavailable as error:
        if error.reason != "no_change":
            raise
        return None


@pytest.mark.parametrize(
    ("value", "step"), [(0, 1), (1, 2), (1, 1)], ids=["land", "steps", "control"]
)
def test_a_neighbouring_tile_is_no_change(pool, value, step):
    array = pool.create("a", (512, 1024), "f8")
    since = pool.snapshot("a").version
    with array.write(np.s_[:, :512]) as west:
        west[:] = value
    assert change_of(array, np.s_[::step, 512:], since) is None


@pytest.mark.parametrize("writes", [1000, 2], ids=["compacted", "control"])
def test_small_writes_to_other_rows_are_no_change(pool, writes):
    array = pool.create("a", (1001, 8), "f8")
    array[0] = 1
    since = pool.snapshot("a").version
    for row in range(1, 1 + writes):
        array[row] = row
    assert change_of(array, 0, since, timeout=8 if writes > 2 else 0) is None


def test_a_batchs_tile_of_fill_values_changes_only_its_own_range(pool):
    array = pool.create("a", (512, 1024), "f8")
    since = pool.snapshot("a").version
    with pool.batch() as batch, pool.transaction(array.write(np.s_[:, :512]), batch=batch) as (y,):
        y[:] = 0
    assert change_of(array, np.s_[:, 512:], since) is None
    assert change_of(array, np.s_[:, 511:], since)


def write_a_thousand_pieces(pool: saltpan.Pool, array: saltpan.Array, column: int = 0) -> None:
    with pool.transaction(*(array.write((row, column)) for row in range(1000))).copying() as txn:
        for row in range(1000):
            txn.write_from(np.ones(1), range=row)


@pytest.mark.parametrize("later_writes", [9, 1], ids=["long ago", "control"])
def test_a_neighbouring_tile_is_no_change_however_much_was_written_since(pool, later_writes):
    array, other = pool.create("a", (512, 1024), "f8"), pool.create("other", (1000, 4096), "f8")
    since = pool.snapshot("a").version
    with array.write(np.s_[:, :512]) as west:
        west[:] = 0
    for _ in range(later_writes):
        write_a_thousand_pieces(pool, other)
    assert change_of(array, np.s_[:, 512:], since) is None
    assert change_of(array, np.s_[:, 511:], since)


def test_a_neighbouring_tile_is_no_change_after_a_restart(start_pool):
    stand_ins = start_pool(1)
    pool = stand_ins.connect()
    array = pool.create("a", (512, 1024), "f8")
    since = pool.snapshot("a").version
    with array.write(np.s_[:, :512]) as west:
        west[:] = 0
    del west
    stand_ins.command("down")
    stand_ins.up()
    array = stand_ins.connect().open("a")
    assert change_of(array, np.s_[:, 512:], since) is None
    assert change_of(array, np.s_[:, 511:], since)


def test_a_wait_that_cannot_be_told_from_its_neighbours_writes_raises(pool):
    array = pool.create("a", (1000, 8), "f8")
    array[:] = 2
    since = pool.snapshot("a").version
    for column in range(1, 8):
        write_a_thousand_pieces(pool, array, column)
    with pytest.raises(saltpan.NotFound, match="read the range") as raised:
        wait_until(lambda: change_of(array, (500, 0), since), "compaction")
    assert raised.value.reason == "forgotten"
    assert change_of(array, ..., since)
    assert change_of(array, (500, 0), pool.snapshot("a").version) is None
