"""Groups from Python: their attributes and permissions, the names of axes, and `create(like=)`."""

import os
import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset, write_datatree

OCEAN = xr.Dataset({"temp": ("depth", [20.0, 15.0])}, attrs={"title": "ocean"})


def opened(pool, name="d", **options):
    return xr.open_dataset(name, engine="saltpan", pool=pool, **options)


def test_a_group_has_attributes_and_permissions_of_its_own(stand_ins, pool):
    made = pool.create_group("runs/control", attrs={"seed": np.int16(3)}, mode=0o750)
    made.attrs["title"] = "control"
    group = stand_ins.connect(1).open_group("runs/control")
    assert (group.name, dict(group.attrs)) == ("runs/control", {"seed": 3, "title": "control"})
    assert group.attrs["seed"].dtype == "i2"
    assert (group.owner, group.group, group.mode) == (os.geteuid(), os.getegid(), 0o750)
    group.chmod(0o1777), group.chown(group=os.getegid())
    group.attrs = {"only": 1}
    assert (made.mode, dict(pickle.loads(pickle.dumps(made)).attrs)) == (0o1777, {"only": 1})
    assert (pool.list_groups(), pool.list()) == (["runs", "runs/control"], [])


def test_a_name_is_an_array_or_a_group_and_never_both(pool):
    pool.create("a/b/c", 1)
    assert pool.create_group("a/b", attrs={"x": 1}, exist_ok=True).attrs == {}
    for taken in (
        lambda: pool.create("a/b", 1),
        lambda: pool.create_group("a/b"),
        lambda: pool.create_group("a/b/c", exist_ok=True),
        lambda: pool.create("a/b/c/d", 1),
    ):
        with pytest.raises(saltpan.AlreadyExists):
            taken()
    for missing in (lambda: pool.open("a/b"), lambda: pool.open_group("a/b/c")):
        with pytest.raises(saltpan.NotFound):
            missing()


@pytest.mark.parametrize(
    ("call", "error"),
    [
        (lambda pool: pool.create_group(5), TypeError),
        (lambda pool: pool.create_group("a//b"), ValueError),
        (lambda pool: pool.create_group("g", mode=0o2777), ValueError),
        (lambda pool: pool.create_group("g", attrs={"a": object()}), TypeError),
        (lambda pool: pool.create("g/a", 1, mode=0o1666), ValueError),
        (lambda pool: pool.create("g/a"), TypeError),
        (lambda pool: pool.create("g/a", like=np.zeros(1)), TypeError),
        (lambda pool: pool.create("g/a", 1, dims=[1]), TypeError),
        (lambda pool: pool.open_group("g"), saltpan.NotFound),
    ],
)
def test_a_bad_call_raises_and_makes_nothing(pool, call, error):
    with pytest.raises(error):
        call(pool)
    assert pool.list_groups() == []


def test_edits_of_a_groups_attributes_from_many_nodes_are_all_kept(stand_ins, pool):
    pool.create_group("d")

    def note(number):
        stand_ins.connect(number % 3).open_group("d").attrs[f"by_{number}"] = number

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(note, range(24)))
    assert pool.open_group("d").attrs == {f"by_{n}": n for n in range(24)}


def test_a_handle_does_not_follow_its_name_to_another_group(pool):
    old = pool.create_group("d")
    pool.move("d", "e"), pool.create_group("d")
    for stale in (lambda: old.attrs, lambda: old.chmod(0o777), lambda: setattr(old, "attrs", {})):
        with pytest.raises(saltpan.NotFound, match="open it again"):
            stale()


def test_a_snapshot_has_the_groups_as_they_were(pool):
    group = pool.create_group("d", attrs={"title": "draft"})
    snapshots = [pool.snapshot("d"), pool.create_snapshot("s", "d")]
    group.attrs["title"] = "final"
    for each in (*snapshots, pickle.loads(pickle.dumps(snapshots[1]))):
        assert each.open_group("d").attrs == opened(pool, snapshot=each).attrs == {"title": "draft"}
        with pytest.raises(ValueError, match="never changes"):
            each.open_group("d").attrs["title"] = "other"


def test_a_groups_attributes_are_the_datasets_and_outlast_its_variables(pool):
    write_dataset(OCEAN, "d", pool=pool)
    assert "title" not in pool.open("d/temp").attrs
    pool.open_group("d").attrs["doi"] = "10.1/x"
    with pytest.raises(ValueError, match="not empty"):
        pool.delete("d")
    pool.delete("d/temp")
    assert opened(pool).identical(xr.Dataset(attrs={"title": "ocean", "doi": "10.1/x"}))
    with pytest.raises(saltpan.AlreadyExists, match="rm -r"):
        write_dataset(OCEAN, "d", pool=pool)
    pool.delete("d")
    assert pool.list_groups() == []


def test_a_new_dataset_may_fill_an_empty_group_and_keeps_its_permissions(pool):
    pool.create_group("d", mode=0o700)
    write_dataset(OCEAN, "d", pool=pool)
    assert (pool.open_group("d").mode, pool.open("d/temp").mode) == (0o700, 0o600)
    assert opened(pool).identical(OCEAN)


def test_variables_keep_the_order_of_their_arrival(pool):
    write_dataset(xr.Dataset({name: ("x", [1]) for name in "zya"}), "d", pool=pool)
    pool.create_group("d/g"), pool.create("d/b", 1, dims=["x"])
    pool.rename({"d/y": "d/c"})
    assert pool.open_group("d").children == ["d/z", "d/c", "d/a", "d/g", "d/b"]
    assert [*opened(pool)] == [*"zcab"]


def test_replacing_a_tree_keeps_the_groups_that_stay_and_nothing_of_the_rest(pool):
    old = {"/": OCEAN, "/stays": OCEAN, "/stays/goes": OCEAN, "/swap": xr.Dataset(attrs={"a": 1})}
    write_datatree(xr.DataTree.from_dict(old), "d", pool=pool)
    (root := pool.open_group("d")).chmod(0o750), pool.chmod("d/stays", 0o700)
    new = {"/": xr.Dataset({"swap": 1}), "/stays": xr.Dataset(attrs={"b": 2}), "/temp/new": OCEAN}
    write_datatree(tree := xr.DataTree.from_dict(new), "d", mode="w", pool=pool)
    assert xr.open_datatree("d", engine="saltpan", pool=pool).identical(tree)
    assert (root.mode, pool.open_group("d/stays").mode) == (0o750, 0o700)


def test_a_replaced_dataset_has_the_new_order(pool):
    for order in ("abc", "cab"):
        own = xr.Dataset(dict.fromkeys(order, 1))
        tree = xr.DataTree.from_dict({"/": own} | {f"/in_{name}": own for name in order})
        write_datatree(tree, "d", mode="w", pool=pool)
        read = xr.open_datatree("d", engine="saltpan", pool=pool)
        assert [*read.children] == [f"in_{name}" for name in order]
        assert [*read.data_vars] == [*read["in_a"].data_vars] == [*order]


def test_a_lone_array_is_a_dataset_with_no_room_for_more(pool):
    pool.create("temp", (1, 2), dims=["t", "depth"])
    step = OCEAN.drop_attrs().expand_dims("t")
    write_dataset(step, "temp", append_dim="t", pool=pool)
    for more in (step.assign(salt=1), step.assign_attrs(title="lost")):
        with pytest.raises(ValueError, match="is an array"):
            write_dataset(more, "temp", append_dim="t", pool=pool)
    assert opened(pool, "temp").temp.values.tolist() == [[0, 0], [20, 15]]
    write_dataset(OCEAN, "temp", mode="w", pool=pool)
    assert opened(pool, "temp").identical(OCEAN)


@pytest.mark.parametrize("mode", ["a", "w"])
def test_a_closed_dataset_in_an_open_group_stays_closed(pool, mode):
    write_dataset(OCEAN, "d", pool=pool)
    pool.chmod("d", 0o775), pool.chmod("d/temp", 0o600)
    write_dataset(OCEAN.rename(temp="salt"), "d", mode=mode, pool=pool)
    assert pool.open("d/salt").mode == 0o600


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o644], ids=["private", "team", "control"])
@pytest.mark.parametrize("closed", ["d/temp", "d/obs/temp"])
@pytest.mark.parametrize("has_a_coordinate", [False, True])
@pytest.mark.parametrize("where", [{"name": "d/fc"}, {"name": "d", "group": "fc"}], ids=str)
def test_a_subgroup_of_a_closed_dataset_is_closed(pool, where, has_a_coordinate, closed, mode):
    write_dataset(OCEAN, "d", pool=pool)
    write_dataset(OCEAN, "d/obs", pool=pool)
    if has_a_coordinate:
        pool.create("d/fc/lead", 1, dims=["lead"])
    pool.chmod(closed, mode)
    write_dataset(OCEAN, mode="a", pool=pool, **where)
    assert pool.open("d/fc/temp").mode == mode


def test_a_closed_dataset_closes_none_beside_it(pool):
    write_dataset(OCEAN, "runs/a", pool=pool)
    pool.chmod("runs/a/temp", 0o600)
    write_dataset(OCEAN, "runs/b", pool=pool)
    assert pool.open("runs/b/temp").mode == 0o644


def test_a_whole_tree_is_deleted_at_once(pool):
    pool.create("d/g/a", 1), pool.create("d/b", 1), pool.create("d2/c", 1)
    pool.delete("d", recursive=True)
    assert (pool.list(), pool.list_groups()) == (["d2/c"], ["d2"])


def test_axes_are_named_by_assignment(stand_ins, pool):
    array = pool.create("d/a", (2, 3), attrs={"units": "K"})
    assert array.dims is None
    array.dims = ["y", "x"]
    assert (stand_ins.connect(1).open("d/a").dims, array.attrs) == (("y", "x"), {"units": "K"})
    for wrong in (["y"], "yx"):
        with pytest.raises(ValueError, match="each of the 2 axes"):
            array.dims = wrong
    with pytest.raises(ValueError, match="never changes"):
        pool.snapshot("d")["d/a"].dims = ["a", "b"]
    assert opened(pool).a.dims == ("y", "x")
    array.dims = None
    assert array.dims is None


def test_attributes_have_no_reserved_keys(pool):
    write_dataset(OCEAN, "d", pool=pool)
    pool.open("d/temp").attrs = {"_SALTPAN": 5}
    assert opened(pool).temp.attrs == {"_SALTPAN": 5}
    pool.open("d/temp").attrs.clear()
    assert (pool.open("d/temp").attrs, opened(pool).identical(OCEAN)) == ({}, True)


def test_an_array_is_made_like_another(pool):
    def facts(array):
        return array.shape, array.dtype, array.dims, dict(array.attrs), array.fill_value, array[...]

    options = {"dims": ["y", "x"], "attrs": {"units": "K"}, "fill_value": -1.5, "scratch": True}
    (model := pool.create("model", (1, 2), "f4", **options))[:] = 7
    same = pool.create("same", like=model)
    np.testing.assert_equal(facts(same), (*facts(model)[:-1], [[-1.5, -1.5]]))
    assert not same.scratch
    wider = pool.create("wider", (0, 2), "f8", like=model, attrs={"a": 1})
    assert facts(wider)[:-1] == ((0, 2), "f8", ("y", "x"), {"a": 1}, -1.5)
    flat = pool.create("flat", 2, "u1", like=model)
    assert facts(flat)[:-1] == ((2,), "u1", None, {"units": "K"}, 0)
    assert pool.create("marked", like=model, attrs={"_FillValue": 9}).fill_value == 9


def test_a_group_shows_itself_in_a_notebook(pool):
    group = pool.create_group("d", attrs={"title": "<b>"})
    pool.create("d/temp", 4)
    page = group._repr_html_()
    assert all(part in page for part in ("temp", "&lt;b&gt;", "saltpan.Group"))
    assert repr(group) == "<saltpan.Group 'd'>"
