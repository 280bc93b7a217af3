"""No call puts a user's data under `.staging`, where the pool would delete it (OPS20)."""

import pytest
import xarray as xr

from saltpan.xarray import write_dataset

CALLS = {
    "move": lambda pool: pool.move("run", ".staging/run"),
    "rename": lambda pool: pool.rename({"run/u": ".staging/u"}),
    "create": lambda pool: pool.create(".staging/u", 1),
    "write": lambda pool: write_dataset(xr.Dataset({"u": ("x", [1])}), ".staging/d", pool=pool),
}


@pytest.mark.parametrize("call", [*CALLS, "mv"])
def test_a_hidden_name_is_refused(stand_ins, pool, call):
    pool.create("run/u", 1)[:] = 7
    if call == "mv":
        done = stand_ins.command("mv", "run", ".staging/run/", check=False)
        assert "unfinished writes" in done.stderr
    else:
        with pytest.raises(ValueError, match="unfinished writes"):
            CALLS[call](pool)
    assert pool.open("run/u")[0] == 7
