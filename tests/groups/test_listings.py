"""Listings that take several pages."""

import contextlib
import time

import pytest

import saltpan
from saltpan.housekeeping import back_up

# ---- A listing in several pages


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


MOVER = """
    here, there = sys.argv[1:3]
    pool.list(here) or pool.create(here, 1, "u1")
    print("ready")
    while True:
        pool.move(here, there), pool.move(there, here)
"""


def test_a_listing_never_shows_half_a_move(stand_ins, pool):
    """`move`, `rm -r` and `ls` list too, with no snapshot to check what they got."""
    for number in range(12):
        pool.create(f"a/{number}", 1, attrs={"history": "x" * 60_000})
    stand_ins.start(1, MOVER, "a", "b").hear()
    for _ in range(100):
        names = [info.name for info in pool._arrays("")]
        assert (len(names), len({name[0] for name in names})) == (12, 1)


@pytest.mark.parametrize("prefix", ["", "d"])
def test_renames_that_share_a_stamp_starve_no_listing(stand_ins, pool, monkeypatch, prefix):
    """Every name shares the stamp of "", and anyone can find or make one that shares another's."""
    for number in range(8):
        pool.create(f"d/v{number}", 1, attrs={"history": "x" * 200_000})[0] = number
    other, pin = stand_ins.connect(1), pool._pin
    other.create("d/x", 1)

    def rename_and_choose(listing):
        other.rename({"d/x": "d/y"}), other.rename({"d/y": "d/x"})
        return listing.arrays

    monkeypatch.setattr(pool, "_pin", lambda name, _: pin(name, rename_and_choose))
    with pool.snapshot(prefix) as fixed:
        assert pool.list_snapshots() == []
        other.open("d/v7")[0] = 0
        other.delete("d/v6")
        assert [fixed[f"d/v{number}"][0] for number in range(8)] == [*range(8)]
        assert len(fixed) == 9


def test_a_snapshot_under_changing_names_does_not_skip_what_is_closed(stand_ins, pool, second_user):
    """`test_pins.py` does the same for names that never rest."""
    pool.create("d/open", 1, mode=0o644), pool.create("d/closed", 1, mode=0o600)
    pool.chmod("d", 0o1777)
    code = """
        def change_and_choose(listing):
            pool.create("d/x", 1), pool.delete("d/x")
            return listing.arrays
        try:
            print(*pool._pin("d", change_and_choose))
        except saltpan.PermissionDenied as error:
            print("refused", "d/closed" in str(error))
    """
    assert stand_ins.run(1, code, uid=second_user) == "refused True"


@pytest.mark.parametrize("group", [".jobs-done", ".jobs-007", ".jobs-", ".runs-done"])
def test_only_the_records_of_jobs_are_left_out_of_the_whole_pool(pool, tmp_path, group):
    """ADM11. The last name is the control."""
    pool.create(name := f"{group}/log", 1)
    pool.create(".jobs-424242/record", 1)
    try:
        assert pool.list() == [*pool.create_snapshot("all")] == [name]
        assert back_up(pool, "", tmp_path / "backup") == [name]
    finally:
        pool.delete(".jobs-424242", recursive=True), pool.delete(group, recursive=True)
