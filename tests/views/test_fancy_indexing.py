"""Points in no order: the pager is told of them, and NumPy still does all the work."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

SHAPE = (400, 100, 1000)
DICE = np.random.default_rng(0)
T, J, I = (DICE.integers(-length, length, size=3000) for length in SHAPE)  # noqa: E741


@pytest.fixture
def field(pool):
    values = np.arange(np.prod(SHAPE), dtype="u4").reshape(SHAPE)
    array = pool.create("field", SHAPE, "u4")
    array[:] = values
    return array, values


def test_points_are_fetched_many_at_a_time(pool, field):
    array, values = field
    indices = [(T, J, I), (T, J), (T, 7, slice(9, 2, -1)), (..., T[:, None], J[:2], I[:2])]
    for index, part in zip(indices, [np.s_[:], np.s_[::-1], np.s_[:, ::-1], np.s_[:]], strict=True):
        before = pool.account().get("faults", 0)
        with array.read() as x:
            assert_array_equal(x[part][index], values[part][index])
        assert pool.account()["faults"] - before < len(T) / 5, index


def test_points_are_stored_many_at_a_time(pool, field):
    array, values = field
    before = pool.account().get("faults", 0)
    with array.update() as y:
        for each in (y, values):
            each[T, J, I] = 5
            np.add.at(each, (T, J[::-1], I), 7)
    assert pool.account()["faults"] - before < len(T) / 2
    assert_array_equal(array[:], values)


def test_numpy_alone_judges_an_index(field):
    array, values = field
    with array.read() as x:
        for index in [(T + 400, J, I), (T, J[:-1]), (T, J, I, I), T / 2, (T, ..., ...), (T, "j")]:
            with pytest.raises(IndexError):
                x[index]
        for index in [(T, None, J), (T, slice(0)), (values[:, 0, 0] > 9, 3), (T, J.tolist(), True)]:
            assert_array_equal(x[index], values[index])
