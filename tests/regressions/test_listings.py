"""Listings that take several pages."""

import contextlib
import time

import pytest

import saltpan

# ---- A listing in several pages


@pytest.mark.open_bug("DS1")
def test_a_dataset_that_is_renamed_is_seen_whole_or_not_at_all(stand_ins, pool, unprivileged):
    """While anybody renames anything often enough, the third attempt at a listing stands though it
    is torn. A snapshot, and so an xarray dataset, then has 61, 122 or 183 of its 200 variables,
    with no error."""
    for number in range(200):
        pool.create(f"d/v{number:03}", 4, "f4", attrs={"history": "h" * 4000})
    renamer = """
        here, there, pause = sys.argv[1], sys.argv[1] + "-moved", float(sys.argv[2])
        pool.list(here) or pool.create(here, 1, "u1")
        while True:
            pool.move(here, there), pool.move(there, here), time.sleep(pause)
    """
    stand_ins.start(1, renamer, "d", 0.05)
    for number in range(3):
        stand_ins.start(2, renamer, f"unrelated-{number}", 0, uid=unprivileged)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with contextlib.suppress(saltpan.NotFound, saltpan.Unavailable), pool.snapshot("d") as seen:
            assert len(seen) == 200
