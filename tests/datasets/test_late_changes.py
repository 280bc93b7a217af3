"""A change that is made late, or again, lands only on what it was meant for."""

import contextlib
import os
import shutil
import subprocess
import tempfile

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import housekeeping
from saltpan._revision import Revision
from saltpan.transfer import import_files
from saltpan.xarray import write_dataset
from standins import COMMAND


def days(times, value):
    return xr.Dataset({"v": ("time", np.full(len(times), float(value)))}, {"time": times})


def values(pool, name="d/v"):
    return pool.open(name)[:].tolist()


def before_the_next_change(pool, monkeypatch, action):
    change = pool._change

    def act_and_change(*args, **fields):
        monkeypatch.undo()
        action()
        return change(*args, **fields)

    monkeypatch.setattr(pool, "_change", act_and_change)


@pytest.mark.parametrize("kind", ["region", "new variable"])
@pytest.mark.parametrize(("time", "why"), [(9, "other labels"), (2, "shortened")])
def test_a_delayed_write_does_not_land_on_other_times(pool, kind, time, why):
    """If the new row has the old time, only the truncation tells."""
    if kind == "region":
        write_dataset(days([1, 2], 0), "d", pool=pool)
    given, how = (days([2], 5), {"region": "auto"}) if kind == "region" else (days([1, 2], 5), {})
    later = write_dataset(given.chunk(), "d", compute=False, pool=pool, **how)
    housekeeping.truncate(pool, "d", 1, along="time")
    write_dataset(days([time], 9), "d", append_dim="time", pool=pool)
    with pytest.raises(saltpan.Error, match=f"{why} meanwhile"):
        later.compute()
    assert values(pool)[1] == 9


def test_a_delayed_region_outlasts_appends_attributes_and_a_move(pool):
    write_dataset(days([1, 2], 0), "d", pool=pool)
    later = write_dataset(days([2], 5).chunk(), "d", region="auto", compute=False, pool=pool)
    write_dataset(days([3], 3).assign_attrs(history="more"), "d", append_dim="time", pool=pool)
    pool.move("d", "e")
    later.compute()
    assert values(pool, "e/v") == [0, 5, 3]


@pytest.mark.parametrize("how", [{"region": "auto"}, {"mode": "w"}], ids=["region", "new"])
def test_a_delayed_write_that_is_computed_again_reverts_nothing(pool, how):
    write_dataset(days([1, 2], 0), "d", pool=pool)
    later = write_dataset(days([1, 2], 5).chunk(), "d", compute=False, pool=pool, **how)
    later.compute()
    pool.open("d/v")[0] = 7
    later.compute()
    assert values(pool) == [7, 5]


@pytest.mark.parametrize(
    "change",
    [
        lambda array: array.chmod(0o666),
        lambda array: array.chown(group=array.group),
        lambda array: array.truncate(0),
        lambda array: array.attrs.update(note="x"),
    ],
    ids=["chmod", "chown", "truncate", "attrs"],
)
def test_a_change_to_an_array_spares_one_that_has_taken_its_name(pool, monkeypatch, change):
    array, other = pool.create("a", 2, mode=0o600), pool.create("b", 2, mode=0o600)
    before_the_next_change(pool, monkeypatch, lambda: pool.rename({"b": "a"}, replacing="a"))
    with pytest.raises((saltpan.NotFound, saltpan.Unavailable)):
        change(array)
    other = pool.open("a")
    assert (other.mode, other.shape, dict(other.attrs)) == (0o600, (2,), {})


def test_a_truncation_spares_a_dataset_that_has_taken_the_name(pool, monkeypatch):
    write_dataset(days([1, 2], 0), "d", pool=pool)
    write_dataset(days([1, 2], 5), "corrected", pool=pool)
    swap = lambda: (pool.move("d", "faulty"), pool.move("corrected", "d"))  # noqa: E731
    before_the_next_change(pool, monkeypatch, swap)
    with contextlib.suppress(saltpan.Unavailable):
        housekeeping.truncate(pool, "d", 1, along="time")
    assert values(pool) == [5, 5]


def test_a_restore_under_a_new_name_replaces_nothing(pool, monkeypatch):
    pool.create("a", 1)[:] = 1
    pool.create_snapshot("s", "a")

    def lose_the_name_and_commit(*args, commit=housekeeping._restore._commit):
        pool.create("b", 1)[:] = 2
        commit(*args)

    monkeypatch.setattr(housekeeping._restore, "_commit", lose_the_name_and_commit)
    with pytest.raises(saltpan.AlreadyExists):
        housekeeping.restore_snapshot(pool, "s", "a", to="b")
    assert values(pool, "b") == [2]


def test_a_command_that_is_denied_for_one_array_changes_none(stand_ins, pool, second_user):
    pool.create("d/a", 1, mode=0o644).chown(second_user)
    pool.create("d/b", 1, mode=0o644)
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # The installed command may lie where that user cannot look.
        ended = subprocess.run(
            [shutil.copy(COMMAND, folder), "chmod", "600", "d/a", "d/b"],
            env=stand_ins.env,
            user=second_user,
            capture_output=True,
            text=True,
        )
    assert "belongs to user" in ended.stderr
    assert [pool.open(name).mode for name in pool.list()] == [0o644, 0o644]


def test_files_that_were_cut_off_again_are_appended_despite_a_receipt(pool, tmp_path, monkeypatch):
    def append():
        import_files(pool, [tmp_path / "2.nc"], "d", along="time", append=True)

    def die(name):
        raise SystemExit

    write_dataset(days([1], 1), "d", pool=pool)
    days([3], 2).to_netcdf(tmp_path / "2.nc")
    with monkeypatch.context() as patch:
        patch.setattr(pool, "delete", lambda name: len(values(pool)) > 1 and die(name))
        with pytest.raises(SystemExit):
            append()
    housekeeping.truncate(pool, "d", 1, along="time")
    write_dataset(days([2], 3), "d", append_dim="time", pool=pool)
    append()
    assert values(pool) == [1, 3, 2]


def test_purge_reaches_a_nameless_snapshot_of_an_array_that_was_replaced(
    stand_ins, pool, second_user
):
    write_dataset(days([1], 41), "d", pool=pool)
    pool.chmod("d/v", 0o644)
    code = """
        kept = pool.snapshot("d/v")["d/v"]
        print("pinned"); input()
        try:
            print(kept[:])
        except saltpan.PermissionDenied:
            print("gone")
    """
    other = stand_ins.start(1, code, uid=second_user)
    other.hear()
    write_dataset(days([1], 0), "d", mode="w", pool=pool)
    pool.purge("d/v")
    other.tell()
    assert other.hear() == "gone"


def test_an_append_is_not_refused_for_an_attribute_of_another_variable(pool, monkeypatch):
    write_dataset(days([1], 1).assign(mask=0), "d", pool=pool)
    commit = Revision.commit

    def note_and_commit(revision):
        monkeypatch.undo()
        pool.open("d/mask").attrs["note"] = "x"
        commit(revision)

    monkeypatch.setattr(Revision, "commit", note_and_commit)
    write_dataset(days([2], 2), "d", append_dim="time", pool=pool)
    assert values(pool) == [1, 2]


def test_an_append_changes_more_attributes_than_a_message_holds(pool):
    def step(history):
        variables = {f"v{number}": ("time", [1]) for number in range(60)}
        return xr.Dataset(variables, attrs={"history": history * 150_000})

    write_dataset(step("a"), "d", pool=pool)
    write_dataset(step("b"), "d", append_dim="time", pool=pool)
    assert xr.open_dataset("d", engine="saltpan", pool=pool).attrs == step("b").attrs
