"""A batch whose ranges depend on an array's length commits at that length, or not at all."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np
import pytest

import saltpan

PARTS, RUNS = 8, 8000


@pytest.mark.parametrize(
    ("length", "rows"),
    [(3, np.s_[3:4]), (0, np.s_[-1:]), (0, np.s_[:])],
    ids=["next", "last", "all"],
)
@pytest.mark.parametrize("intent", ["write", "update"], ids=["write", "control"])
def test_tiles_of_an_appended_step_are_stored_or_refused(pool, intent, length, rows):
    array = pool.create("temp", (length, 4), "f4")
    with contextlib.suppress(ValueError), pool.batch() as batch:
        with pool.transaction(array.append(1), batch=batch):
            pass
        for lo in (0, 2):
            tile = getattr(array, intent)(np.s_[rows, lo : lo + 2])
            with pool.transaction(tile, batch=batch) as (view,):
                view[:] = np.array([lo + 1, lo + 2])
    assert array[length:].tolist() in ([], [[1, 2, 3, 4]])


@pytest.mark.parametrize(
    ("length", "rows"),
    [(3, np.s_[3:4]), (3, np.s_[3:]), (0, np.s_[:1])],
    ids=["next", "rest", "first"],
)
@pytest.mark.parametrize("intent", ["write", "update"])
def test_a_part_that_appends_rows_which_another_has_missed_fails_alone(pool, intent, length, rows):
    array, other = pool.create("temp", (length, 4), "f4"), pool.create("other", 0, "f4")
    with pool.batch() as batch:
        with pool.transaction(getattr(array, intent)(rows), batch=batch) as (view,):
            view[:] = 1
        append = pool.transaction(array.append(1), batch=batch)
        with pytest.raises(ValueError, match="cannot reach those rows"), append:
            pass
        with pool.transaction(other.append(1), batch=batch) as (view,):
            view[:] = 2
    assert (array[:].tolist(), other[:].tolist()) == ([[0] * 4] * length, [2])


def test_ranges_that_miss_no_appended_row_may_come_before_an_append(pool):
    log, field = pool.create("log", 0, "i8"), pool.create("field", 3, "i8")
    for step in (1, 2):
        with pool.batch() as batch:
            for part in (log.update(np.s_[-1:]), log.update(), field.write(np.s_[3:4])):
                with pool.transaction(part, batch=batch) as (view,):
                    view[:] = step
            with pool.transaction(log.write(np.s_[:4]), log.append(1), batch=batch) as (old, new):
                old[:], new[:] = -step, step
    assert (log[:].tolist(), field[:].tolist()) == ([-2, 2], [0, 0, 0])


@pytest.mark.parametrize("parts", [PARTS, 0], ids=["large", "control"])
def test_two_batches_that_each_follow_the_others_last_row_take_turns(start_pool, parts):
    stand_ins = start_pool(3, memory="2GiB")
    pool, both_staged = stand_ins.connect(), Barrier(2, timeout=120)

    def follow(source, target, field, parts, delay):
        with contextlib.suppress(saltpan.Refused), pool.batch() as batch:
            ranges = source.update(np.s_[-1:]), target.append(1)
            with pool.transaction(*ranges, batch=batch) as (last, new):
                new[:] = last + 1
            for row in range(parts):
                with pool.transaction(field.write(np.s_[row, ::2]), batch=batch) as (cells,):
                    cells[:] = 1
            both_staged.wait()
            time.sleep(delay)

    for number, delay in enumerate([0.002, 0.005, 0.01, 0.02, 0.05, 0.1]):
        a, b = (pool.create(f"{number}/{name}", 1, "i8") for name in "ab")
        field = pool.create(f"{number}/field", (PARTS, 2 * RUNS), "f4")
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(follow, (a, b), (b, a), (field, field), (parts, 0), (0, delay)))
        assert (a[:].tolist(), b[:].tolist()) != ([0, 1], [0, 1])
