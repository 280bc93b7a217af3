"""A batch is judged as one transaction would be, and a `write` as an `update` would be."""

import contextlib

import numpy as np
import pytest

import saltpan
from saltpan.housekeeping import restore_snapshot


def append(array, value, batch=None):
    with array.pool.transaction(array.append(1), batch=batch) as (row,):
        row[:] = value


def refused_unless(is_control, error=saltpan.Refused, match=None):
    return contextlib.nullcontext() if is_control else pytest.raises(error, match=match)


@pytest.mark.parametrize("rows", [0, 1])
@pytest.mark.parametrize("change", ["restore", "delete", "control"])
def test_a_batch_is_refused_if_an_array_that_it_only_holds_is_replaced(pool, change, rows):
    source, result = pool.create("source", rows, "i8"), pool.create("result", 1, "i8")
    pool.create_snapshot("before", "source")
    source[:] = 5
    with refused_unless(change == "control"), pool.batch() as batch:
        with pool.transaction(source.update(), result.write(), batch=batch) as (x, y):
            y[:] = 1 + x.sum()
        if change == "restore":
            restore_snapshot(pool, "before")
        elif change == "delete":
            pool.delete("source")
    assert result[0] == (1 + 5 * rows if change == "control" else 0)


@pytest.mark.parametrize("intent", ["update", "write"])
@pytest.mark.parametrize("index", [np.s_[-1:], np.s_[:], pytest.param(np.s_[0:1], id="control")])
def test_a_part_cannot_count_from_an_end_that_its_batch_has_moved(pool, intent, index):
    time, is_control = pool.create("time", 1, "i8"), index == np.s_[0:1]
    with refused_unless(is_control, ValueError, "has appended"), pool.batch() as batch:
        append(time, 100, batch)
        with pool.transaction(getattr(time, intent)(index), batch=batch) as (y,):
            y[:] = 5
    assert time[:].tolist() == ([5, 100] if is_control else [0])


def test_a_part_may_read_the_last_row_and_append_the_next(pool):
    time = pool.create("time", 1, "i8")
    for _ in range(3):
        ranges = time.update(np.s_[-1:]), time.append(1)
        with pool.batch() as batch, pool.transaction(*ranges, batch=batch) as (last, new):
            new[:] = last + 1
    assert time[:].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("in_batch", [False, True])
@pytest.mark.parametrize("index", [np.s_[-1:], np.s_[:], pytest.param(np.s_[0:1], id="control")])
def test_a_write_that_is_open_at_the_end_is_refused_beside_an_append(pool, index, in_batch):
    a, is_control = pool.create("a", 1, "i8"), index == np.s_[0:1]
    with (
        refused_unless(is_control, match="a stop"),
        pool.batch() if in_batch else contextlib.nullcontext() as batch,
        pool.transaction(a.write(index), batch=batch) as (y,),
    ):
        y[:] = 5
        append(a, 100)
    assert a[:].tolist() == ([5, 100] if is_control else [0, 100])


@pytest.mark.parametrize("row_length", [1, 1 << 18])
def test_an_assignment_that_appends_cross_is_made_again(pool, monkeypatch, row_length):
    a, crossing = pool.create("a", (1, row_length), "i8"), [103, 102, 101]
    write_from = saltpan.Transaction.write_from

    def crossed(transaction, *args, **options):
        write_from(transaction, *args, **options)
        if crossing:
            append(a, crossing.pop())

    monkeypatch.setattr(saltpan.Transaction, "write_from", crossed)
    a[-1] = np.full(row_length, 5)
    assert a[:, 0].tolist() == [0, 101, 102, 5]
