"""What a handle says once a restore has replaced its array."""

import pytest

import saltpan
from saltpan.housekeeping import restore_snapshot


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("case", ["swapped", "control"])
def test_a_stale_handles_error_has_its_arrays_name(pool: saltpan.Pool, case: str) -> None:
    for name in ("run/a", "run/b"):
        pool.create(name, 8, "i8")[:] = 1
    pool.create_snapshot("before", "run")
    if case == "swapped":
        pool.rename({"run/a": "run/b", "run/b": "run/a"})
    stale = pool.open("run/a")
    restore_snapshot(pool, "before", "run")
    with pytest.raises(saltpan.NotFound) as raised:
        stale[:] = 3
    assert "run/a" in str(raised.value)
