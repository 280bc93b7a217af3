"""A dataset that is made at its full length, and filled as its run goes on."""

import numpy as np
import pytest


@pytest.mark.parametrize("rows", [5_000, 100_000], ids=["early", "control"])
def test_a_variable_is_restored_beside_its_unchanged_coordinate(stand_ins, pool, public_dir, rows):
    for leaf in "time", "v":
        array = pool.create(f"d/{leaf}", 525_600, "f8")
        array.dims = ("time",)
        array[:rows] = np.arange(1, rows + 1)
    stand_ins.command("backup", "d/v", public_dir / "backup")
    pool.open("d/v")[0] = -1
    stand_ins.command("restore", "--backup", public_dir / "backup", "--overwrite")
    np.testing.assert_array_equal(pool.open("d/v")[:rows], np.arange(1, rows + 1))
