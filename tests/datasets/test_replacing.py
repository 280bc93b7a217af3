"""No acknowledged change is lost to a dataset's arrays being replaced or published."""

from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import _staging, housekeeping
from saltpan._revision import Revision
from saltpan.transfer import import_dataset, import_files
from saltpan.xarray import write_dataset

ONE = xr.Dataset({"v": (("t", "x"), np.ones((1, 1), "f4"))})


def recode(pool, folder):
    (ONE.astype("f8") + 0.1).to_netcdf(path := folder / "f8.nc")
    import_files(pool, [path], "d", along="t", by="order", append=True, start=1, recode=["v"])


def append_along_x(pool, _):
    write_dataset(ONE, "d", append_dim="x", pool=pool)


def overwrite(pool, _):
    write_dataset(ONE, "d", mode="w", pool=pool)


def restore_snapshot(pool, _):
    pool.create_snapshot("s", "d")
    housekeeping.restore_snapshot(pool, "s")


def restore_backup(pool, folder):
    housekeeping.back_up(pool, "d", folder / "backup")
    housekeeping.restore_backup(pool, folder / "backup", overwrite=True)


def before_publishing(monkeypatch, action):
    """Run `action` at the last moment: just before the commit that gives new arrays their names."""
    commit = Revision.commit

    def hooked(revision, *args):
        if any("Rename" in edit for edit in revision._fields.get("edits", ())):
            monkeypatch.setattr(Revision, "commit", commit)
            action()
        return commit(revision, *args)

    monkeypatch.setattr(Revision, "commit", hooked)


def before(monkeypatch, owner, method, action):
    """Run `action` just before the next call of a method."""
    original = getattr(owner, method)

    def hooked(*args, **keywords):
        monkeypatch.setattr(owner, method, original)
        action()
        return original(*args, **keywords)

    monkeypatch.setattr(owner, method, hooked)


@pytest.fixture
def v(pool):
    write_dataset(ONE, "d", pool=pool)
    return pool.open("d/v")


@pytest.mark.parametrize(
    "replace", [recode, append_along_x, overwrite, restore_snapshot, restore_backup]
)
def test_a_replaced_array_takes_no_commit(pool, v, tmp_path, monkeypatch, replace):
    def write_and_append():
        with pytest.raises(saltpan.NotFound):
            v[0, 0] = -5
        with pytest.raises(saltpan.NotFound), v.append(1) as rows:
            rows[:] = -5
        tried.append(True)

    tried = []
    before(monkeypatch, _staging, "_remove", write_and_append)
    replace(pool, tmp_path)
    assert tried


@pytest.mark.parametrize("rewrite", [recode, append_along_x])
@pytest.mark.parametrize("moment", ["copying_in", "commit"])
def test_a_rewrite_never_loses_an_attribute(pool, v, tmp_path, monkeypatch, rewrite, moment):
    hook = before_publishing if moment == "commit" else before
    place = () if moment == "commit" else (_staging.Stage, moment)
    hook(monkeypatch, *place, lambda: v.attrs.update(note="x"))
    with pytest.raises((saltpan.Refused, saltpan.Unavailable), match="meanwhile"):
        rewrite(pool, tmp_path)
    rewrite(pool, tmp_path)
    assert (pool.open("d/v").attrs["note"], pool.open("d/v").size) == ("x", 2)


@pytest.mark.parametrize("rewrite", [recode, append_along_x])
def test_a_rewrite_never_undoes_a_chmod(pool, v, tmp_path, monkeypatch, rewrite):
    v.chmod(0o644)
    before_publishing(monkeypatch, lambda: v.chmod(0o600))
    with pytest.raises(saltpan.Unavailable, match="meanwhile"):
        rewrite(pool, tmp_path)
    assert pool.open("d/v").mode == 0o600


@pytest.mark.parametrize("rewrite", [recode, append_along_x])
def test_a_rewrite_never_replaces_a_newer_array(pool, v, tmp_path, monkeypatch, rewrite):
    def put_the_other_in_its_place():
        pool.delete("d/v")
        pool.move("other", "d/v")

    pool.create("other", 1)[:] = 7
    before_publishing(monkeypatch, put_the_other_in_its_place)
    with pytest.raises(saltpan.Unavailable, match="meanwhile"):
        rewrite(pool, tmp_path)
    assert pool.open("d/v")[:].tolist() == [7]


def write_new(pool, _):
    write_dataset(ONE, "d", pool=pool)


def import_one(pool, folder):
    ONE.to_netcdf(folder / "one.nc")
    import_dataset(pool, folder / "one.nc", "d")


def import_many(pool, folder):
    ONE.to_netcdf(folder / "one.nc")
    import_files(pool, [folder / "one.nc"], "d", along="t", by="order")


@pytest.mark.parametrize("make", [write_new, import_one, import_many])
def test_of_two_new_datasets_with_one_name_the_later_fails(pool, tmp_path, monkeypatch, make):
    other = ONE.rename(v="other")
    before(monkeypatch, _staging.Stage, "create", lambda: write_dataset(other, "d", pool=pool))
    with pytest.raises(saltpan.AlreadyExists):
        make(pool, tmp_path)
    assert pool.list("d") == ["d/other"]


@pytest.mark.parametrize("exists", [False, True])
def test_two_datasets_that_overwrite_one_name_are_not_mixed(pool, monkeypatch, exists):
    """The second waits for the group's lock. With no group yet it goes first, and is replaced."""
    if exists:
        write_dataset(ONE.rename(v="old"), "d", pool=pool)

    def start_another():
        others.append(threads.submit(write_dataset, ONE.rename(v="b"), "d", mode="w", pool=pool))
        wait(others, timeout=2)

    others = []
    with ThreadPoolExecutor() as threads:
        before_publishing(monkeypatch, start_another)
        write_dataset(ONE, "d", mode="w", pool=pool)
    others[0].result()
    assert pool.list("d") == ["d/b" if exists else "d/v"]


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("attrs", [{}, {"mine": 1}])
def test_writers_that_add_variables_keep_each_others_attributes(pool, monkeypatch, exists, attrs):
    def add(name, attrs):
        write_dataset(xr.Dataset({name: 1}, attrs=attrs), "d", mode="a", pool=pool)

    if exists:
        add("old", {"title": "old"})
    before(monkeypatch, _staging.Stage, "create", lambda: add("a", {"title": "new"}))
    add("z", attrs)
    for name in pool.list("d"):  # Whichever variables are left, they all say the same.
        assert xr.open_dataset("d", engine="saltpan", pool=pool).attrs == {"title": "new", **attrs}
        pool.delete(name)


@pytest.mark.parametrize("how", [{"append_dim": "time"}, {"mode": "w"}])
def test_a_new_variable_is_refused_if_its_coordinates_change_while_it_is_computed(pool, how):
    def steps(name, times):
        return xr.Dataset({name: ("time", np.array(times, "f8"))}, {"time": times})

    def meddle(block):
        write_dataset(steps("v", [7, 8]), "d", pool=pool, **how)
        return block

    write_dataset(steps("v", [1, 2]), "d", pool=pool)
    added = steps("u", [1, 2]).chunk()
    added.u.data = added.u.data.map_blocks(meddle, meta=np.empty(0))
    with pytest.raises(saltpan.Refused, match="meanwhile"):
        write_dataset(added, "d", mode="a", pool=pool)
    assert "d/u" not in pool


@pytest.mark.parametrize("other", [{"lat": ("x", [20, 10])}, {"depth": 100}])
@pytest.mark.parametrize(("name", "how"), [("v", {"append_dim": "time"}), ("u", {"mode": "a"})])
def test_coordinates_that_are_no_index_are_not_replaced_in_passing(pool, other, name, how):
    places = {"lat": ("x", [10, 20]), "depth": 5}
    write_dataset(xr.Dataset({"v": (("time", "x"), [[1, 2]])}, places), "d", pool=pool)
    more = xr.Dataset({name: (("time", "x"), [[3, 4]])}, places)
    for wrong in (more.assign_coords(other), more.assign_coords(other).reset_coords()):
        with pytest.raises(ValueError, match="differs from the stored one"):
            write_dataset(wrong, "d", pool=pool, **how)
    write_dataset(more, "d", pool=pool, **how)
    stored = xr.open_dataset("d", engine="saltpan", pool=pool)
    assert stored[name].lat.values.tolist() == [10, 20]
    assert stored[name].depth == 5


@pytest.mark.parametrize("along", ["t", "x"])
def test_a_delayed_append_that_is_run_again_is_made_once(pool, along):
    write_dataset(ONE, "d", pool=pool)
    later = write_dataset(
        ONE.chunk(), "d", append_dim=along, allow_repeats=True, compute=False, pool=pool
    )
    later.compute()
    later.compute()
    assert pool.open("d/v").size == 2


@pytest.mark.parametrize("is_another_writer", [False, True], ids=["same thread", "another"])
@pytest.mark.parametrize("has_committed", [False, True])
def test_an_append_that_died_is_done_again_only_if_it_had_not_committed(
    pool, monkeypatch, has_committed, is_another_writer
):
    def die(revision):
        commit(revision) if has_committed else None
        raise KeyboardInterrupt

    write_dataset(ONE, "d", pool=pool)
    later = write_dataset(
        2 * ONE.chunk(), "d", append_dim="t", allow_repeats=True, compute=False, pool=pool
    )
    commit = Revision.commit
    monkeypatch.setattr(Revision, "commit", die)
    with pytest.raises(KeyboardInterrupt):
        later.compute(scheduler="sync")
    monkeypatch.undo()
    if is_another_writer:
        with ThreadPoolExecutor() as threads:
            threads.submit(write_dataset, 3 * ONE, "d", append_dim="t", pool=pool).result()
    else:
        write_dataset(3 * ONE, "d", append_dim="t", pool=pool)
    if has_committed or is_another_writer:
        later.compute()
        assert pool.open("d/v")[:, 0].tolist() == ([1, 2, 3] if has_committed else [1, 3, 2])
    else:  # One thread's appends keep the order of their calls.
        with pytest.raises(saltpan.Error, match="has gone first"):
            later.compute()
        assert pool.open("d/v")[:, 0].tolist() == [1, 3]


def test_a_restore_names_the_newer_arrays_that_it_leaves(pool):
    write_dataset(ONE, "d", pool=pool)
    pool.create_snapshot("s", "d")
    write_dataset(ONE.rename(v="u"), "d", mode="a", pool=pool)
    with pytest.warns(match="d/u"):
        housekeeping.restore_snapshot(pool, "s")
