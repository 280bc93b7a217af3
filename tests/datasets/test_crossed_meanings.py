"""All that a write's plan has read is a condition of its commit."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_crossed_labels import cross, opened
from saltpan import housekeeping
from saltpan.xarray import _labels, write_dataset

PACKED = {"v": {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}}


def days(*numbers, value=1.0):
    values = np.full((len(numbers), 2, 2), value)
    return xr.Dataset(
        {"v": (("time", "y", "x"), values, {"units": "K"})},
        {"time": np.array(numbers, "M8[D]").astype("M8[ns]"), "x": ("x", [1, 2], {"units": "m"})},
    )


def setting(name, **attrs):
    return lambda pool: pool.open(f"d/{name}").attrs.update(attrs)


def harmless(pool):
    pool.open("d/v").attrs.update(history="checked", standard_name="air_temperature")
    pool.chmod("d/v", 0o640)


CHANGES = {
    "units": setting("v", units="degC"),
    "packing": setting("v", scale_factor=0.05),
    "offset": setting("v", add_offset=1.0),
    "mark": setting("v", _FillValue=np.int16(4)),
    "origin": setting("time", units="days since 1900-01-01"),
    "calendar": setting("time", calendar="360_day"),
    "label's units": setting("x", units="km"),
    "dims": lambda pool: setattr(pool.open("d/v"), "dims", ["time", "x", "y"]),
    "control": harmless,
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", ["append", "region", "delayed region", "delayed variable"])
def test_no_value_is_committed_under_other_attributes(pool, monkeypatch, kind, change):
    def make_change():
        CHANGES[change](pool)
        between.append(opened(pool))

    given, between = days(0, value=2.0), []
    if kind == "delayed variable":
        later = write_dataset(given.chunk(), "d", encoding=PACKED, compute=False, pool=pool)
    else:
        write_dataset(days(0), "d", encoding=PACKED, pool=pool)
    if kind == "delayed region":
        later = write_dataset(given.chunk(), "d", region="auto", compute=False, pool=pool)

    def write():
        if kind.startswith("delayed"):
            make_change()
            return later.compute()
        cross(monkeypatch, make_change)
        how = (
            {"append_dim": "time", "allow_repeats": True}
            if kind == "append"
            else {"region": "auto"}
        )
        return write_dataset(given, "d", pool=pool, **how)

    if change == "control":
        write()
        assert (opened(pool).v[-1] == 2).all()
        return
    with pytest.raises(saltpan.Refused, match="meanwhile"):
        write()
    xr.testing.assert_identical(opened(pool), between[0])


def test_the_attributes_must_stay_until_the_commit(pool, monkeypatch):
    write_dataset(days(0), "d", pool=pool)
    cross(monkeypatch, lambda: CHANGES["units"](pool), _labels.Labels, "check", is_after=True)
    with pytest.raises(saltpan.Refused):
        write_dataset(days(1, value=2.0), "d", append_dim="time", pool=pool)


def test_a_region_holds_a_conversion_up_and_commits_beside_a_new_history(pool, monkeypatch):
    def meanwhile():
        harmless(pool)
        with pytest.raises(saltpan.Deadlock), pool.open("d/v").update():
            pass

    write_dataset(days(0), "d", pool=pool)
    cross(monkeypatch, meanwhile, _labels.Labels, "check", is_after=True)
    write_dataset(days(0, value=2.0), "d", region="auto", pool=pool)
    assert (opened(pool).v == 2).all()


def test_a_delayed_write_finds_the_attributes_of_a_dataset_that_has_moved(pool):
    later = write_dataset(days(0).chunk(), "e", compute=False, pool=pool)
    pool.move("e", "d")
    CHANGES["units"](pool)
    with pytest.raises(saltpan.Refused, match="`units` of 'd/v'"):
        later.compute()
    setting("v", units="K")(pool)
    later.compute()
    assert opened(pool).identical(days(0))


def test_a_delayed_variable_that_nobody_has_written_needs_its_labels(pool):
    write_dataset(days(0), "d", pool=pool)
    later = write_dataset(days(0).rename(v="w").chunk(), "d", mode="a", compute=False, pool=pool)
    pool.open("d/x")[:] = [2, 1]
    with pytest.raises(saltpan.Refused, match="other labels"):
        later.compute()
    pool.open("d/x")[:] = [1, 2]
    later.compute()
    assert (opened(pool).w == 1).all()


@pytest.mark.parametrize("change", ["truncated", "regrown", "restored", "replaced", "control"])
def test_a_delayed_append_needs_the_rows_that_its_call_found(pool, change):
    write_dataset(days(0), "d", pool=pool)
    pool.create_snapshot("s")
    write_dataset(days(1), "d", append_dim="time", pool=pool)
    later = write_dataset(days(2).chunk(), "d", append_dim="time", compute=False, pool=pool)
    if change == "control":
        later.compute()
        assert opened(pool).identical(days(0, 1, 2))
        return
    if change == "restored":
        housekeeping.restore_snapshot(pool, "s")
    elif change == "replaced":
        write_dataset(days(5, 6, 7), "d", mode="w", pool=pool)
    else:
        housekeeping.truncate(pool, "d", 1, along="time")
    if change == "regrown":
        with pool.transaction(*(pool.open(f"d/{name}").append(1) for name in ("v", "time"))) as new:
            new[1][:] = 1
    before = opened(pool)
    with pytest.raises(saltpan.Refused):
        later.compute()
    assert opened(pool).identical(before)


@pytest.mark.parametrize("dims", [("t", "x"), ("x", "t")], ids=["in place", "rewritten"])
@pytest.mark.parametrize("change", ["restored", "replaced", "control"])
def test_a_delayed_append_with_no_index_follows_only_its_own_dataset(pool, dims, change):
    def rows(*values):
        return xr.Dataset({"v": (("t", "x"), np.array(values)[:, None])}).transpose(*dims)

    write_dataset(rows(1), "d", pool=pool)
    write_dataset(rows(2), "d", append_dim="t", pool=pool)
    pool.create_snapshot("s")
    pool.open("d/v")[:] = 7
    later = write_dataset(
        rows(9).chunk(), "d", append_dim="t", allow_repeats=True, compute=False, pool=pool
    )
    if change == "restored":
        housekeeping.restore_snapshot(pool, "s")
    elif change == "replaced":
        write_dataset(rows(1, 2), "d", mode="w", pool=pool)
    for value in 3, 4:
        stranger = ThreadPoolExecutor(1)  # Its appends are not ordered with this thread's.
        stranger.submit(write_dataset, rows(value), "d", append_dim="t", pool=pool).result()
    with contextlib.nullcontext() if change == "control" else pytest.raises(saltpan.Refused):
        later.compute()
    assert opened(pool).identical(rows(7, 7, 3, 4, 9) if change == "control" else rows(1, 2, 3, 4))


@pytest.mark.parametrize("key", ["history", "units"])
def test_an_append_is_refused_only_by_a_last_moment_attribute_that_has_a_meaning(
    pool, monkeypatch, key
):
    write_dataset(xr.Dataset({"v": ("t", [1.0], {key: "m"})}), "d", pool=pool)
    change = partial(pool.open("d/v").attrs.update, {key: "km"})
    cross(monkeypatch, change, _labels.Labels, "check", is_after=True)
    with pytest.raises(saltpan.Refused) if key == "units" else contextlib.nullcontext():
        write_dataset(xr.Dataset({"v": ("t", [2.0])}), "d", append_dim="t", pool=pool)
    assert pool.open("d/v")[:].tolist() == ([1] if key == "units" else [1, 2])
    assert pool.open("d/v").attrs[key] == "km"


@pytest.mark.open_bug("DAT2", raises=saltpan.Refused)
def test_an_append_lands_although_a_history_changes_before_every_commit(pool, monkeypatch):
    def check_and_change(*args, check=_labels.Labels.check):
        check(*args)
        pool.open("d/v").attrs["history"] += "."

    write_dataset(xr.Dataset({"v": ("t", [1.0], {"history": ""})}), "d", pool=pool)
    monkeypatch.setattr(_labels.Labels, "check", check_and_change)
    write_dataset(xr.Dataset({"v": ("t", [2.0])}), "d", append_dim="t", pool=pool)
    assert pool.open("d/v")[:].tolist() == [1, 2]


def test_a_write_sets_the_global_attributes_that_it_found_as_given(pool, monkeypatch):
    ours, theirs = days(0).assign_attrs(source="A"), days(0, value=2.0).assign_attrs(source="B")
    write_dataset(ours, "d", pool=pool)
    cross(monkeypatch, lambda: write_dataset(theirs, "d", mode="a", pool=pool))
    write_dataset(ours, "d", mode="a", pool=pool)
    xr.testing.assert_identical(opened(pool), ours)
