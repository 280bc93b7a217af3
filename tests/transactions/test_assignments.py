"""`a[i] = x`, whose commit takes its lock: one log entry, and the same rules as any other write."""

import threading
import time
from collections import deque

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import saltpan


def test_a_small_assignment_that_follows_another_does_not_ask_the_directory_to_begin(stand_ins):
    array = stand_ins.connect(0).create("a", 4096, "u1")
    before = stand_ins.counters("locks_deferred")[0]
    deadline = time.monotonic() + 60
    while stand_ins.counters("locks_deferred")[0] == before:
        assert time.monotonic() < deadline
        for value in range(20):
            array[:] = value
    assert (stand_ins.connect(1).open("a")[:] == 19).all()


@pytest.mark.parametrize("held_s", [0.3, 2.5])
def test_an_assignment_waits_for_a_holder_however_long(stand_ins, pool, held_s):
    array = pool.create("a", 8, "i4")
    other = stand_ins.connect(1).open("a")
    assign = threading.Thread(target=lambda: array.__setitem__(np.s_[:4], 7))
    with other.update(np.s_[:2]) as x:
        array[4:] = 1
        assign.start()
        assign.join(held_s)
        assert assign.is_alive()
        assert not array[:4].any()
        x[:] = 5
    assign.join()
    assert array[:].tolist() == [7] * 4 + [1] * 4


def test_an_assignment_sees_rows_that_another_node_has_just_appended(stand_ins, pool):
    for name, assign, expected in [
        ("last", lambda a: a.__setitem__(-1, 7), [1, 1, 7]),
        ("all", lambda a: a.__setitem__(np.s_[:], [7, 8, 9]), [7, 8, 9]),
        ("new", lambda a: a.__setitem__(2, 7), [1, 1, 7]),
    ]:
        array = pool.create(name, 2, "i4")
        with stand_ins.connect(1).open(name).append(1) as row:
            row[:] = 2
            array[:] = 1
        assign(array)
        assert array[:].tolist() == expected


def test_an_assignment_raises_what_a_begin_would(pool):
    array = pool.create("a", 8, "i4")
    with array.write(np.s_[:2]):
        array[4:] = 1
        with pytest.raises(saltpan.Deadlock):
            array[:] = 2
    array[:] = 3
    pool.delete("a")
    with pytest.raises(saltpan.NotFound):
        array[:] = 4


def test_no_value_is_changed_where_numpy_or_netcdf4_would_keep_it_or_raise(pool):
    array = pool.create("a", 4, "i2", attrs={"_FillValue": np.int16(-9)})
    array[:] = np.ma.masked_greater([1, 2, 30, 4], 10)
    array[0] = np.ma.masked
    for scalar in (np.int64(70000), np.float64("nan"), np.float64(1e10)):
        with pytest.raises((OverflowError, ValueError)):
            array[1] = scalar
    assert array[:].tolist() == [-9, 2, -9, 4]
    with pytest.raises(TypeError, match="handle"):
        np.where(array != 0, 1, 0)


@pytest.mark.parametrize("way", ["array", "dask", "rows", "elements", "deque", "write_from"])
@pytest.mark.parametrize(
    ("dtype", "attrs", "mark"),
    [
        ("i2", {"_FillValue": -9}, -9),
        ("i2", {"missing_value": -8}, -8),
        ("f4", {}, np.nan),
        ("i2", {}, None),
    ],
)
def test_a_masked_value_never_reads_as_what_was_under_its_mask(pool, way, dtype, attrs, mark):
    def assign(values):
        if way == "write_from":
            with array.write().copying() as transaction:
                transaction.write_from(values)
            return
        array[:] = {
            "array": values,
            "dask": dask.array.from_array(values, chunks=1),
            "rows": [*values],
            "elements": [[*row] for row in values],
            "deque": deque(values),
        }[way]

    array = pool.create("a", (1, 2), dtype, attrs=attrs)
    assign(np.ma.masked_greater([[3, 4]], 10))
    if mark is None:
        with pytest.raises(ValueError, match="masked"):
            assign(np.ma.masked_greater([[1, 30]], 10))
    else:
        assign(np.ma.masked_greater([[1, 30]], 10))
    np.testing.assert_array_equal(array[0], [3, 4] if mark is None else [1, mark])


@pytest.mark.parametrize("value", [np.ma.masked, np.ma.masked_greater([30.0], 10)])
def test_an_attribute_or_a_fill_value_is_not_what_was_under_a_mask(pool, value):
    """XR46."""
    array = pool.create("a", 1, attrs={"range": np.ma.masked_greater([1, 2], 10)})
    with pytest.raises(ValueError, match="masked"):
        array.attrs["range"] = [value]
    assert array.attrs["range"].tolist() == [1, 2]
    with pytest.raises(ValueError, match="fill value"):
        pool.create("b", 1, fill_value=value)


@pytest.mark.parametrize(
    "values",
    [[np.nan], pd.Series([None], dtype="Int64"), [xr.DataArray(np.nan)]],
    ids=["control", "series", "means"],
)
def test_a_gap_is_not_stored_as_an_integer(pool, values):
    with pytest.raises(ValueError, match="cannot convert"):
        pool.create("a", 1, "i4")[:] = values


@pytest.mark.parametrize("given", [lambda it: it, list], ids=["array", "list"])
def test_each_field_of_a_record_has_its_own_mask(pool: saltpan.Pool, given) -> None:
    """XR42."""
    dtype = np.dtype([("depth", "f4"), ("count", "i4")])
    array = pool.create("a", 2, dtype)
    values = np.ma.array([(1, 2), (3, 4)], dtype, mask=[(True, False), (False, False)])
    array[:] = given(values)
    np.testing.assert_equal(array[:].tolist(), [(np.nan, 2), (3, 4)])
    values["count"][1] = np.ma.masked
    with pytest.raises(ValueError, match="no mark"):
        array[:] = given(values)
    array.attrs["_FillValue"] = np.array((-1, -2), dtype)[()]
    array[:] = given(values)
    assert array[:].tolist() == [(-1, 2), (3, -2)]
