"""An assignment to the rows that a loop takes from an array is stored, or refused."""

import contextlib

import pytest


@pytest.mark.open_bug("KN7")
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
