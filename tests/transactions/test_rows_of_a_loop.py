"""An assignment to the rows that a loop takes from an array is stored, or refused."""

import contextlib

import numpy as np
import pytest


@pytest.mark.parametrize("in_a_view", [False, True], ids=["copies", "control"])
def test_a_change_of_each_row_is_not_dropped(pool, in_a_view):
    array = pool.create("a", (2, 3))
    with array.update() if in_a_view else contextlib.nullcontext(array) as rows:
        try:
            for row in rows:
                row[:] = 1
        except (TypeError, ValueError):
            assert not in_a_view
            return
    assert array[:].all()


@pytest.mark.parametrize("order", [iter, reversed])
@pytest.mark.parametrize(
    ("shape", "dtype"), [((3,), "f4"), ((3, 2), "i2"), ((3,), "f4,i4"), ((0, 2), "f4")]
)
def test_a_loop_gives_what_numpy_would_but_read_only(pool, order, shape, dtype):
    values = np.arange(np.prod(shape)).reshape(shape).astype(dtype)
    (array := pool.create("a", shape, dtype))[:] = values
    for row, expected in zip(order(array), order(values), strict=True):
        assert type(row) is type(expected)
        assert np.array_equal(row, expected)
        with pytest.raises((TypeError, ValueError)):
            row[0] = 7


def test_a_scalar_is_not_taken_for_an_array_without_rows(pool):
    with pytest.raises(TypeError):
        sum(pool.create("a", ()))
