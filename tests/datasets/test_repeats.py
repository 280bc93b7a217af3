"""Writes that are repeated or wake late, a day on or beside their own retry."""

import contextlib
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import _locks, housekeeping
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import import_files
from saltpan.xarray import write_dataset


def rows(*values):
    """It has no times, which would give a repeat away."""
    return xr.Dataset({"v": ("time", np.array(values, "f8"))})


def values(pool, name="d/v"):
    return pool.open(name)[...].tolist()


def pass_a_day(pool, monkeypatch):
    """The directory has then deleted the receipts."""
    for name in pool.list(STAGING_PREFIX):
        with contextlib.suppress(saltpan.NotFound):
            pool.delete(name)
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + 25 * 3600)


DELAYED = {
    "append": {"append_dim": "time", "allow_repeats": True},
    "region": {"region": {"time": slice(0, 2)}},
    "new": {"mode": "w"},
}


def delayed(pool, kind):
    write_dataset(rows(0, 0), "d", pool=pool)
    return write_dataset(rows(5, 5).chunk(time=1), "d", compute=False, pool=pool, **DELAYED[kind])


@pytest.mark.parametrize("kind", DELAYED)
def test_a_delayed_write_is_not_made_again_after_a_day(pool, monkeypatch, kind):
    later = delayed(pool, kind)
    later.compute()
    pool.open("d/v")[0] = 7
    before = values(pool)
    pass_a_day(pool, monkeypatch)
    with pytest.raises(saltpan.Error, match="may have been made"):
        later.compute(scheduler="sync")
    assert values(pool) == before


@pytest.mark.parametrize("kind", DELAYED)
def test_a_delayed_write_may_wait_for_more_than_a_day(pool, monkeypatch, kind):
    later = delayed(pool, kind)
    pass_a_day(pool, monkeypatch)
    later.compute()
    later.compute()
    assert values(pool) == [0, 0] * (kind == "append") + [5, 5]


@pytest.mark.filterwarnings("ignore:.*is private")
@pytest.mark.parametrize("how", ["rollback", "truncation"])
@pytest.mark.parametrize("kind", DELAYED)
def test_a_delayed_write_that_was_taken_back_does_not_pass_for_made(pool, kind, how):
    """OTL7."""
    later = delayed(pool, kind)
    pool.create_snapshot("before", "d")
    later.compute()
    if how == "rollback":
        housekeeping.restore_snapshot(pool, "before")
    else:
        pool.open("d/v").truncate(1)
    with pytest.raises((saltpan.NotFound, saltpan.Refused)):
        later.compute(scheduler="sync")


def test_a_job_of_several_days_may_store_a_chunk_again(pool, monkeypatch):
    later = delayed(pool, "new")
    pool.open("d/v")[0] = 5  # As a task does whose worker is then lost.
    pass_a_day(pool, monkeypatch)
    later.compute()
    assert values(pool) == [5, 5]


def append_file(pool, path, start=1):
    import_files(pool, [path], "d", along="time", by="order", append=True, start=start)


def test_an_import_that_wakes_after_its_retry_overwrites_nothing(pool, tmp_path, monkeypatch):
    """Both use the same hidden arrays. The first has lost its locks, as on a frozen node."""
    column = xr.Dataset({"v": (("x", "time"), [[1.0]])})
    write_dataset(column, "d", pool=pool)
    (column + 1).to_netcdf(tmp_path / "more.nc")
    locks, locked, convert = [], _locks.locked, saltpan.transfer._joining.Join._convert

    def noting(transaction):
        locks.append(transaction)
        return locked(transaction)

    def convert_after_a_freeze(join, raw, source, *args):
        if source == "'d'":
            monkeypatch.undo()
            for each in locks:
                each._abandon()
            append_file(pool, tmp_path / "more.nc")
            pool.open("d/v")[0, 0] = 7
        return convert(join, raw, source, *args)

    monkeypatch.setattr(_locks, "locked", noting)
    monkeypatch.setattr(saltpan.transfer._joining.Join, "_convert", convert_after_a_freeze)
    with pytest.raises(saltpan.Error):
        append_file(pool, tmp_path / "more.nc")
    assert values(pool) == [[7, 2]]


def append_and_die(pool, path, monkeypatch, *, has_receipt):
    """It dies after its commit, just before or after it deletes its receipt."""
    delete = pool.delete

    def delete_or_die(name):
        if not (has_receipt and "receipt" in name):
            delete(name)
        if "receipt" in name:
            raise SystemExit

    write_dataset(rows(1), "d", pool=pool)
    rows(2).to_netcdf(path)
    with monkeypatch.context() as patch, contextlib.suppress(SystemExit):
        patch.setattr(pool, "delete", delete_or_die)
        append_file(pool, path)


def test_a_receipt_does_not_vouch_for_other_rows_in_the_same_place(pool, tmp_path, monkeypatch):
    append_and_die(pool, path := tmp_path / "more.nc", monkeypatch, has_receipt=True)
    housekeeping.truncate(pool, "d", 1, along="time")
    write_dataset(rows(3), "d", append_dim="time", pool=pool)
    with pytest.raises(ValueError, match="other values"):
        append_file(pool, path)
    append_file(pool, path, 2)
    assert values(pool) == [1, 3, 2]


def test_an_import_that_is_killed_as_it_exits_appends_once(pool, tmp_path, monkeypatch):
    append_and_die(pool, path := tmp_path / "more.nc", monkeypatch, has_receipt=False)
    with contextlib.suppress(ValueError):
        append_file(pool, path)
    assert values(pool) == [1, 2]


@pytest.mark.parametrize("has_times", [False, True])
def test_files_are_appended_again_only_when_that_is_meant(stand_ins, pool, tmp_path, has_times):
    """A command that has ended cannot be told from one that was killed as it ended."""

    def run(*flags):
        command = ["import", tmp_path / "more.nc", "d", "--along=time", "--append", *flags]
        return stand_ins.command(*command, "--allow-repeats", check=False)

    more = rows(2).assign_coords({"time": [0]} if has_times else {})
    write_dataset(more - 1, "d", pool=pool)
    more.to_netcdf(tmp_path / "more.nc")
    assert run("--start=1").returncode == 0
    assert "`--start 2`" in run().stderr
    assert [run("--start=2").returncode for _ in range(2)] == [0, 1]
    assert values(pool) == [1, 2, 2]


def test_a_program_appends_the_same_file_as_often_as_it_likes(pool, tmp_path):
    write_dataset(rows(1), "d", pool=pool)
    rows(2).to_netcdf(path := tmp_path / "more.nc")
    for start in range(1, 4):
        append_file(pool, path, start)
    assert values(pool) == [1, 2, 2, 2]


def test_a_programs_own_append_does_not_vouch_for_a_later_one(stand_ins, pool, tmp_path):
    write_dataset(rows(1), "d", pool=pool)
    rows(2).to_netcdf(path := tmp_path / "more.nc")
    append_file(pool, path)
    stand_ins.command("import", path, "d", "--along=time", "--by=order", "--append", "--start=2")
    with pytest.raises(ValueError, match="`--start 3`"):
        append_file(pool, path, None)


def test_a_refusal_does_not_say_that_other_values_are_the_files(pool, tmp_path, monkeypatch):
    append_and_die(pool, path := tmp_path / "more.nc", monkeypatch, has_receipt=False)
    write_dataset(rows(1, 3), "d", mode="w", pool=pool)
    with pytest.raises(ValueError, match="has 2 steps, so the files cannot start at step 1"):
        append_file(pool, path)


def test_files_that_were_cut_off_are_appended_again(pool, tmp_path, monkeypatch):
    append_and_die(pool, path := tmp_path / "more.nc", monkeypatch, has_receipt=False)
    housekeeping.truncate(pool, "d", 1, along="time")
    append_file(pool, path)
    assert values(pool) == [1, 2]


def test_edits_to_empty_attributes_that_cross_are_both_kept(pool, monkeypatch):
    """A Rust program may leave them empty, and every text starts with that."""
    array, change = pool.create("a", 1), pool._change
    change("SetAttrs", name="a", attrs="", replacing=None)

    def cross(*args, **fields):
        monkeypatch.undo()
        array.attrs["other"] = 1
        return change(*args, **fields)

    monkeypatch.setattr(pool, "_change", cross)
    array.attrs["own"] = 2
    assert dict(pool.open("a").attrs) == {"other": 1, "own": 2}


def test_attributes_that_do_not_fit_are_turned_down_before_they_are_built(start_pool):
    """Revisions give a text of 1 MB to each of 900 arrays, as many at once as they can."""

    def peak_kib():
        status = Path(f"/proc/{stand_ins.status()['nodes'][0]['pid']}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0])

    stand_ins = start_pool(1)
    pool = stand_ins.connect(0)
    names = [pool.create(f"a{number}", 0).name for number in range(900)]
    text, before = " " * 1_000_000, peak_kib()

    def describe_all(at_once):
        for start in range(0, len(names), at_once):
            edits = [{"SetAttrs": {"name": it, "attrs": text}} for it in names[start:][:at_once]]
            pool._change("Revise", revision={"edits": edits}, lengths=[])

    with pytest.raises(ValueError, match="over 16 MiB"):
        describe_all(20)
    with pytest.raises(saltpan.NoSpace):
        describe_all(15)
    assert peak_kib() - before < 200_000


@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize("first", [[0], [0, 20]], ids=str)
def test_a_region_does_not_relabel_a_zero_in_a_partly_written_coordinate(pool, first, is_appended):
    whole = xr.Dataset({"u": ("x", np.ones(4)), "v": ("x", np.ones(4))})
    whole = whole.assign_coords(lon=("x", [0, 20, 30, 40]))
    write_dataset(whole.isel(x=slice(4 - 2 * is_appended)).chunk(), "d", template=True, pool=pool)
    if is_appended:
        write_dataset(whole.isel(x=[2, 3]).chunk(), "d", append_dim="x", template=True, pool=pool)

    def write(name, labels):
        region = {"x": slice(len(labels))}
        part = whole[[name]].isel(region).assign_coords(lon=("x", labels))
        write_dataset(part, "d", region=region, pool=pool)

    write("u", first)
    with pytest.raises(ValueError, match="'lon'"):
        write("v", [10, 20, 30])
    write("v", [0, 20, 30])
    assert values(pool, "d/lon") == [0, 20, 30, 0]


@pytest.mark.parametrize("is_appended", [False, True])
def test_a_region_does_not_relabel_a_long_run_of_zeros(pool, is_appended):
    """Such a run takes no flash."""
    zeros = ("x", np.zeros(1 << 20, "i4"))
    write_dataset(stored := xr.Dataset({"u": zeros, "v": zeros}, {"zone": zeros}), "d", pool=pool)
    if is_appended:
        write_dataset(stored.isel(x=[0]), "d", append_dim="x", pool=pool)
    part = stored[["u"]].isel(x=[0]).assign_coords(zone=("x", [1]))
    with pytest.raises(ValueError, match="'zone'"):
        write_dataset(part, "d", region={"x": slice(1)}, pool=pool)


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_region_does_not_relabel_restored_zeros(pool, tmp_path, source):
    zeros = ("x", np.zeros(1 << 16, "i4"))
    write_dataset(stored := xr.Dataset({"u": zeros, "v": zeros}, {"zone": zeros}), "d", pool=pool)
    if source == "snapshot":
        pool.create_snapshot("s")
        housekeeping.restore_snapshot(pool, "s")
    else:
        housekeeping.back_up(pool, "d", tmp_path / "backup")
        housekeeping.restore_backup(pool, tmp_path / "backup", overwrite=True)
    part = stored[["u"]].isel(x=[0]).assign_coords(zone=("x", [1]))
    with pytest.raises(ValueError, match="'zone'"):
        write_dataset(part, "d", region={"x": slice(1)}, pool=pool)


def test_a_region_does_not_relabel_a_vast_run_of_restored_zeros(pool):
    for name in ("u", "v"):
        pool.create(f"d/{name}", 1 << 36, "i4", dims=["x"], attrs={"coordinates": "zone"})
    with pool.create("d/zone", 1 << 36, "i4", dims=["x"]).write():
        pass
    pool.create_snapshot("s")
    housekeeping.restore_snapshot(pool, "s")
    part = xr.Dataset({"u": ("x", [1])}, {"zone": ("x", [1])})
    with pytest.raises(ValueError, match="'zone'"):
        write_dataset(part, "d", region={"x": slice(1)}, pool=pool)


def test_a_region_fills_in_labels_where_zeros_were_cut_off(pool):
    zeros = ("x", np.zeros(1 << 16, "i4"))
    write_dataset(stored := xr.Dataset({"u": zeros, "v": zeros}, {"zone": zeros}), "d", pool=pool)
    for length in (1 << 15, 1 << 14):
        housekeeping.truncate(pool, "d", length, along="x")
    write_dataset(stored.chunk(), "d", append_dim="x", template=True, pool=pool)
    part = stored[["u"]].assign_coords(zone=stored.zone + 1)
    write_dataset(part, "d", region={"x": slice(1 << 14, None)}, pool=pool)
    assert pool.open("d/zone")[:].sum() == 1 << 16
    with pytest.raises(ValueError, match="'zone'"):
        write_dataset(part.isel(x=[0]), "d", region={"x": slice(1)}, pool=pool)


@pytest.mark.parametrize("mark", [{}, {"_FillValue": -1}], ids=["unmarked", "marked"])
def test_a_template_of_integers_reads_as_it_does_in_zarr(pool, tmp_path, mark):
    """Every number may be a value, so only a mark that the user gives can mean "missing"."""
    template, how = rows(3, 4).astype("i2").chunk(), {"encoding": {"v": mark}}
    write_dataset(template, "d", template=True, pool=pool, **how)
    template.to_zarr(tmp_path / "d.zarr", compute=False, zarr_format=2, **how)
    found = xr.load_dataset("d", engine="saltpan", pool=pool)
    assert pool.open("d/v").fill_value == mark.get("_FillValue", 0)
    np.testing.assert_array_equal(found.v, [np.nan if mark else 0] * 2)
    np.testing.assert_array_equal(found.v, xr.open_zarr(tmp_path / "d.zarr").v)


@pytest.mark.parametrize("labels", [[0.2, 0.3], [0.3]])
def test_a_repeat_is_known_in_an_index_of_a_narrower_type(pool, labels):
    """DAT32."""

    def rows(times):
        return xr.Dataset({"v": ("time", np.ones(len(times)))}, {"time": times})

    write_dataset(rows([0.0, 0.1]), "run", pool=pool, encoding={"time": {"dtype": "f4"}})
    write_dataset(rows(labels), "run", pool=pool, append_dim="time")
    with pytest.raises(saltpan.NotRepeatable):
        write_dataset(rows(labels), "run", pool=pool, append_dim="time")
    with pytest.raises(ValueError, match="these labels apart"):
        write_dataset(rows([0.300000001]), "run", pool=pool, append_dim="time")
