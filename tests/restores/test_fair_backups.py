"""What one user keeps never costs another their place in the backup of the whole pool."""

import errno
import json

import pytest

import saltpan
from saltpan import housekeeping
from saltpan.housekeeping import _fair_backup
from standins import MIB, noise
from support import as_user


def back_up_with(pool, monkeypatch, folder, before_saving):
    """The names that a backup of everything has, if `before_saving` may fail each array."""
    save_all = _fair_backup.save_all

    def save_all_with_faults(arrays, save, *args, **options):
        return save_all(
            arrays, lambda it, file: (before_saving(it), save(it, file))[1], *args, **options
        )

    monkeypatch.setattr(_fair_backup, "save_all", save_all_with_faults)
    with pytest.raises(OSError, match="has all but"):
        housekeeping.back_up(pool, "/", folder)
    return {it["name"] for it in json.loads((folder / "manifest.json").read_text())["arrays"]}


def test_the_callers_own_array_that_is_away_does_not_stop_the_rest(
    stand_ins, pool, second_user, monkeypatch, tmp_path
):
    """OPT1."""
    pool.create("in-place", 4)[:] = 1
    with as_user(second_user):
        stand_ins.connect().create("result", 4)[:] = 2

    def fail_if_away(array):
        if array.name == "in-place":
            raise saltpan.Unavailable("the archive is not mounted")

    assert back_up_with(pool, monkeypatch, tmp_path / "night", fail_if_away) == {"result"}


def test_clones_get_only_the_room_that_other_arrays_leave(
    stand_ins, pool, second_user, monkeypatch, tmp_path
):
    """OPT4."""
    pool.create("ocean", MIB, "u1")[:] = noise(0, MIB)
    with as_user(second_user):
        own = stand_ins.connect()
        own.create("result", MIB // 2, "u1")[:] = 1
        for number in range(3):
            own.clone("ocean", f"clone-{number}")
    room = iter(range(3))

    def fail_once_full(_):
        if next(room, None) is None:
            raise OSError(errno.ENOSPC, "full")

    assert back_up_with(pool, monkeypatch, tmp_path / "night", fail_once_full) > {"ocean", "result"}
