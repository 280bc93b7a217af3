"""An assignment that `saltpan unlock` has refused is not made again."""

import contextlib
import re

import numpy as np
import pytest

import saltpan


@pytest.mark.parametrize("case", ["assignment", "beside an append", "control"])
def test_a_write_whose_locks_are_broken_changes_nothing(stand_ins, pool, case):
    array, said = pool.create("a", 1 << 18, "i8"), []

    class Slow:
        """Its cast gives the operator a moment while the lock is held."""

        def __int__(self):
            if not said:
                id = re.search(r"\d+\.\d+\.\d+", stand_ins.command("locks").stdout)[0]
                said.append(stand_ins.command("unlock", id).stdout)
                if case == "beside an append":
                    with stand_ins.connect(1).open("a").append(1) as row:
                        row[:] = 7
            return 1

    values = np.ones(len(array), object)
    values[0] = Slow()
    with contextlib.suppress(saltpan.Refused):
        if case == "control":
            with array.write() as view:
                view[:] = values
        elif case == "beside an append":
            array[0 : len(values)] = values
        else:
            array[:] = values
    (answer,) = said
    assert ("is refused" in answer, array[0]) == (True, 0)
