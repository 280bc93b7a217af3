"""An append or an update that has a key is committed at most once."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import wait_until


def add(array, how, key, batch=None):
    declared = array.append(1, key=key) if how == "append" else array.update(0, key=key)
    with array.pool.transaction(declared, batch=batch) as (row,):
        row += 1


def tables(pool):
    return pool._connection().list_staged(".staging/keys-").arrays


@pytest.mark.parametrize("how", ["append", "update"])
def test_a_key_that_comes_again_is_refused(stand_ins, pool, how):
    array, other = pool.create("a", 1, "i8"), pool.create("b", 1, "i8")
    add(array, how, 7)
    pool.move("a", "moved")
    array = stand_ins.connect(1).open("moved")
    for key in (7, np.int32(7), "7"):
        with pytest.raises(saltpan.NotRepeatable, match="with the key '7' already"):
            add(array, how, key)
    add(array, how, 8), add(array, how, ""), add(other, how, 7)
    assert (array[:].sum(), other[:].sum()) == (3, 1)
    assert pool.list() == ["b", "moved"]


def test_a_key_is_text_or_an_integer(pool):
    with pytest.raises(TypeError, match="not float"):
        pool.create("a", 0).append(1, key=1.5)


def test_a_receipt_is_made_with_its_commit_or_not_at_all(pool):
    array, other = pool.create("a", 1, "i8"), pool.create("b", 1, "i8")
    with contextlib.suppress(OSError), array.append(1, key="k"):
        raise OSError
    with contextlib.suppress(OSError), pool.batch() as batch:
        add(array, "append", "k", batch)
        raise OSError
    ranges = array.append(1, key="k"), array.update(0, key="k"), other.update(key="k")
    with (both := pool.transaction(*ranges)) as views:
        for view in views:
            view += 1
    assert (both.appended_at, len(both.shapes)) == ((1,), 3)
    with pytest.raises(saltpan.NotRepeatable), pool.transaction(other.append(1, key=2), ranges[0]):
        pass
    add(other, "append", 2)
    assert (array[:].tolist(), other[:].tolist()) == ([1, 1], [1, 1])


@pytest.mark.parametrize("in_a_batch", [False, True], ids=["transactions", "parts"])
def test_of_many_with_one_key_only_one_commits(pool, in_a_batch):
    def attempt(number):
        with contextlib.suppress(saltpan.NotRepeatable):
            add(array, "append", number // 8, batch)

    array = pool.create("a", 0, "i8")
    opened = pool.batch() if in_a_batch else contextlib.nullcontext()
    with opened as batch, ThreadPoolExecutor(8) as threads:
        list(threads.map(attempt, range(32)))
    assert array[:].tolist() == [1] * 4
    with pytest.raises(saltpan.NotRepeatable):
        add(array, "append", 3)


def test_keys_of_one_bucket_are_told_apart(pool, monkeypatch):
    monkeypatch.setattr(saltpan._keys, "_BUCKETS", 1)
    array = pool.create("a", 0, "i8")
    for key in range(8):
        add(array, "append", key)
    for key in range(9):
        with pytest.raises(saltpan.NotRepeatable if key < 8 else saltpan.NoSpace):
            add(array, "append", key)
    assert len(array) == 8


def test_receipts_are_charged_and_go_with_their_array(pool):
    array = pool.create("a", 0, "i8")
    for key in range(20):
        add(array, "append", key)
    (table,) = tables(pool)
    assert (table.owner, table.written_bytes) == (os.geteuid(), 20 * 16)
    pool.delete("a")
    add(pool.create("a", 0, "i8"), "append", 0)
    wait_until(lambda: table.id not in [it.id for it in tables(pool)], "the receipts to go")
    assert len(tables(pool)) == 1


def test_a_step_of_a_job_may_bring_the_first_key(stand_ins, pool):
    array = pool.create("a", 0, "i8")
    job = """
        for step in saltpan.team().steps(2):
            with step.transaction(pool.open("a").append(1, key=step.number)) as (row,):
                row[:] = step.number
    """
    stand_ins.run(0, job)
    with pytest.raises(saltpan.NotRepeatable):
        add(array, "append", 1)
    assert array[:].tolist() == [0, 1]
