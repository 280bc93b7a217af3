"""A write's coordinates must be the stored ones when it commits, and not only when it is planned."""

import contextlib
from functools import partial

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import housekeeping
from saltpan.transfer import _joining, import_files
from saltpan.xarray import _labels, _store, _writer, write_dataset, write_datatree

OLD, NEW = [1, 2], [3, 4]


def profiles(name, labels, value=1.0, coordinate="z"):
    return xr.Dataset({name: (("time", "z"), [[value] * 2])}, {coordinate: ("z", labels)})


def opened(pool):
    return xr.load_dataset("d", engine="saltpan", pool=pool)


def cross(monkeypatch, action, owner=_writer.Writer, method="commit", *, is_after=False):
    """Do something once, just before or after a step of a write."""
    step = getattr(owner, method)

    def crossed(*args, **options):
        monkeypatch.undo()
        if not is_after:
            action()
        result = step(*args, **options)
        if is_after:
            action()
        return result

    monkeypatch.setattr(owner, method, crossed)


def changes(pool, coordinate="z", labels=NEW):
    def writing(name, labels, value, **how):
        dataset = profiles(name, labels, value, coordinate)
        return lambda: write_dataset(dataset, "d", pool=pool, **how)

    write_dataset(profiles("v", OLD, 1.0, coordinate), "d", pool=pool)
    return {
        "add": writing("w", OLD, 2.0, mode="a"),
        "append": writing("v", OLD, 2.0, append_dim="time"),
        "region": writing("v", OLD, 2.0, region={"time": slice(1)}),
        "relabel": writing("v", labels, 3.0, mode="r+"),
    }


CROSSINGS = [("relabel", "add"), ("relabel", "append"), ("relabel", "region")]
CROSSINGS += [("add", "relabel"), ("append", "relabel")]


@pytest.mark.parametrize("coordinate", ["z", "depth"])
@pytest.mark.parametrize(("first", "second"), CROSSINGS)
@pytest.mark.parametrize("labels", [NEW, OLD], ids=["other labels", "the same"])
def test_writes_that_cross_put_no_values_at_other_labels(
    pool, monkeypatch, coordinate, first, second, labels
):
    write, between = changes(pool, coordinate, labels), []
    cross(monkeypatch, lambda: between.extend([write[first](), opened(pool)]))
    if labels == OLD:
        write[second]()
        return
    with pytest.raises(saltpan.Refused):
        write[second]()
    xr.testing.assert_identical(opened(pool), between[1])


@pytest.mark.parametrize(("first", "second"), [each for each in CROSSINGS if "region" not in each])
def test_labels_are_a_condition_of_the_commit(pool, monkeypatch, first, second):
    write = changes(pool)
    cross(monkeypatch, write[first], _labels.Labels, "check", is_after=True)
    with pytest.raises((saltpan.Refused, saltpan.Unavailable), match="meanwhile"):
        write[second]()


def test_two_variables_cannot_give_a_bare_coordinate_different_labels(pool, monkeypatch):
    write_dataset(xr.Dataset(coords={"z": OLD}), "d", pool=pool)
    cross(monkeypatch, lambda: write_dataset(profiles("w", OLD), "d", mode="a", pool=pool))
    with pytest.raises(saltpan.Refused):
        write_dataset(profiles("v", NEW), "d", mode="a", pool=pool)
    assert opened(pool).identical(profiles("w", OLD))


@pytest.mark.parametrize("labels", [OLD, NEW], ids=["the same", "other labels"])
def test_two_regions_cannot_fill_in_different_labels(pool, monkeypatch, labels):
    def fill(name, labels):
        part = profiles(name, labels, coordinate="depth")
        write_dataset(part, "d", region={"z": slice(2)}, pool=pool)

    whole = profiles("u", OLD, coordinate="depth").assign(v=lambda it: it.u)
    write_dataset(whole.chunk(), "d", template=True, pool=pool)
    cross(monkeypatch, lambda: fill("u", labels))
    if labels == OLD:
        fill("v", OLD)
    else:
        with pytest.raises(saltpan.Refused):
            fill("v", OLD)
    assert opened(pool).depth.values.tolist() == labels


def test_a_delayed_region_does_not_land_on_other_labels(pool):
    write, part = changes(pool), profiles("v", OLD, 2.0).chunk()
    later = write_dataset(part, "d", region="auto", compute=False, pool=pool)
    write["relabel"]()
    with pytest.raises(saltpan.Refused):
        later.compute()
    assert opened(pool).identical(profiles("v", NEW, 3.0))


@pytest.mark.parametrize("is_crossed", [False, True])
def test_a_delayed_write_needs_the_labels_that_its_call_has_stored(pool, is_crossed):
    write, whole = changes(pool), profiles("v", [5, 6], 2.0)
    later = write_dataset(whole.chunk(), "d", mode="r+", compute=False, pool=pool)
    if is_crossed:
        write["relabel"]()
    with pytest.raises(saltpan.Refused) if is_crossed else contextlib.nullcontext():
        later.compute()
    assert opened(pool).identical(profiles("v", NEW, 3.0) if is_crossed else whole)


def test_a_write_that_changes_no_label_commits_beside_a_new_variable(pool, monkeypatch):
    write = changes(pool, "depth", OLD)
    add = partial(write_dataset, xr.Dataset({"w": ("z", [1, 2])}), "d", mode="a", pool=pool)
    cross(monkeypatch, add, _labels.Labels, "check", is_after=True)
    write["relabel"]()
    assert sorted(opened(pool)) == ["v", "w"]


@pytest.mark.parametrize("labels", [OLD, NEW], ids=["the same", "other labels"])
def test_the_delayed_chunks_of_a_new_variable_do_not_land_on_other_labels(pool, labels):
    first = profiles("v", OLD).assign_coords(
        time=np.array(["2020-01-01"], "M8[ns]"), height=2.0, site=("z", ["a", "bc"])
    )
    later = write_dataset(first.assign(v=first.v.variable.chunk()), "d", compute=False, pool=pool)
    write_dataset(second := (first + 1).assign_coords(z=labels), "d", mode="r+", pool=pool)
    refused = pytest.raises(saltpan.Error, match="other labels")
    with contextlib.nullcontext() if labels == OLD else refused:
        later.compute()
    assert opened(pool).identical(first if labels == OLD else second)


def test_a_delayed_region_outlasts_appends_and_a_move(pool):
    def step(time, value):
        return profiles("v", OLD, value).assign_coords(time=[time])

    write_dataset(step(1, 1.0), "e", pool=pool)
    later = write_dataset(step(1, 2.0).chunk(), "e", region="auto", compute=False, pool=pool)
    write_dataset(step(2, 3.0), "e", append_dim="time", pool=pool)
    pool.move("e", "d")
    later.compute()
    assert opened(pool).v.values.tolist() == [[2, 2], [3, 3]]


def test_an_import_appends_nothing_at_other_labels(pool, tmp_path, monkeypatch):
    (profiles("v", OLD) + 0.5).to_netcdf(tmp_path / "more.nc")
    cross(monkeypatch, changes(pool)["relabel"], _joining.Join, "_create")
    how = {"by": "order", "append": True, "start": pool.open("d/v").shape[0]}
    with pytest.raises(saltpan.Refused):
        import_files(pool, [tmp_path / "more.nc"], "d", along="time", **how)
    assert opened(pool).identical(profiles("v", NEW, 3.0))


def test_the_second_of_two_first_writers_is_told_to_write_again(pool, monkeypatch):
    def add(name):
        write_dataset(profiles(name, OLD), "d", mode="a", pool=pool)

    cross(monkeypatch, lambda: add("u"))
    with pytest.raises(saltpan.Refused):
        add("v")
    add("v")
    assert sorted(opened(pool)) == ["u", "v"]


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_region_does_not_relabel_the_repeated_zeros_of_an_index(pool, is_restored):
    ones = ("x", np.ones(1 << 16))
    stored = xr.Dataset({"u": ones, "v": ones}, {"x": np.repeat([0, 1], 1 << 15)})
    write_dataset(stored, "d", pool=pool)
    if is_restored:
        pool.create_snapshot("s")
        housekeeping.restore_snapshot(pool, "s")
    with pytest.raises(ValueError, match="'x'"):
        write_dataset(stored[["u"]].isel(x=[-1]), "d", region={"x": slice(1)}, pool=pool)


def test_regions_of_single_variables_fill_in_an_index_of_zeros(pool):
    whole = xr.Dataset({"u": ("x", np.ones(3)), "v": ("x", np.ones(3))}, {"x": [10, 20, 30]})
    write_dataset(whole.assign_coords(x=[0, 0, 0]).chunk(), "d", template=True, pool=pool)
    for name, *span in [("u", 0, 1), ("v", 1, 3), ("u", 1, 3), ("v", 0, 1)]:
        region = {"x": slice(*span)}
        write_dataset(whole[[name]].isel(region), "d", region=region, pool=pool)
    assert opened(pool).identical(whole)


@pytest.mark.parametrize("length", [1 << 36, 1 << 58])
def test_a_restore_keeps_zeros_as_labels_without_a_view_of_them(stand_ins, pool, length):
    """A scheduler may limit a job's addresses, and no view is as long as the longest array."""
    for name in ("u", "v"):
        pool.create(f"d/{name}", length, "i4", dims=["x"], attrs={"coordinates": "zone"})
    with pool.create("d/zone", length, "i4", dims=["x"]).write(np.s_[: 1 << 20]):
        pass
    pool.create_snapshot("s")
    restore = """
        import resource
        from saltpan import housekeeping
        resource.setrlimit(resource.RLIMIT_AS, (64 << 30, 64 << 30))
        housekeeping.restore_snapshot(pool, "s")
    """
    stand_ins.run(0, restore)
    part = xr.Dataset({"u": ("x", [1])}, {"zone": ("x", [1])})
    with pytest.raises(ValueError, match="'zone'"):
        write_dataset(part, "d", region={"x": slice(1)}, pool=pool)


def tree(labels, **groups):
    """Its groups inherit the labels."""
    children = {at: profiles("v", labels, value).drop_vars("z") for at, value in groups.items()}
    return xr.DataTree.from_dict({"/": xr.Dataset(coords={"z": labels}), **children})


def opened_tree(pool):
    return xr.open_datatree("d", engine="saltpan", pool=pool).load()


@pytest.mark.parametrize(("mode", "group"), [("a", "c"), ("a", "b"), ("r+", "b")])
def test_a_tree_does_not_relabel_the_groups_that_it_leaves_out(pool, mode, group):
    write_datatree(tree(OLD, a=1.0, b=1.0), "d", pool=pool)
    with pytest.raises(ValueError, match="'z'"):
        write_datatree(tree(NEW, **{group: 2.0}), "d", mode=mode, pool=pool)
    write_datatree(tree(OLD, **{group: 2.0}), "d", mode=mode, pool=pool)
    assert opened_tree(pool).identical(tree(OLD, **{"a": 1.0, "b": 1.0, group: 2.0}))


@pytest.mark.parametrize("is_relabelled_first", [True, False])
def test_trees_that_cross_put_no_values_at_other_labels(pool, monkeypatch, is_relabelled_first):
    write_datatree(tree(OLD, a=1.0), "d", pool=pool)
    first, second = [tree(OLD, a=1.0, b=2.0), tree(NEW, a=3.0)][:: -1 if is_relabelled_first else 1]
    cross(monkeypatch, lambda: write_datatree(first, "d", mode="a", pool=pool))
    with pytest.raises(saltpan.Refused):
        write_datatree(second.drop_nodes(["a"] * is_relabelled_first), "d", mode="a", pool=pool)
    assert opened_tree(pool).identical(first)


@pytest.mark.parametrize(
    ("name", "how"),
    [("v", {"region": {"time": slice(1)}}), ("v", {"append_dim": "time"}), ("w", {"mode": "a"})],
    ids=["region", "append", "add"],
)
def test_a_write_to_a_group_needs_the_labels_that_it_inherits(pool, monkeypatch, name, how):
    def write(labels):
        write_dataset(profiles(name, labels, 2.0), "d", group="a/b", pool=pool, **how)

    write_datatree(tree(OLD, **{"a/b": 1.0}), "d", pool=pool)
    with pytest.raises(ValueError, match="'z'"):
        write(NEW)
    relabelled = tree(NEW, **{"a/b": 3.0})
    cross(monkeypatch, lambda: write_datatree(relabelled, "d", mode="r+", pool=pool))
    with pytest.raises(saltpan.Refused):
        write(OLD)
    assert opened_tree(pool).identical(relabelled)
    write(NEW)
    assert opened_tree(pool)["a/b"][name].values[-1].tolist() == [2, 2]


def test_a_group_may_get_labels_of_its_own_with_all_its_values(pool):
    write_datatree(tree(OLD, a=1.0), "d", pool=pool)
    for group in ("a", "b"):
        write_dataset(profiles("v", NEW), "d", group=group, mode="a", pool=pool)
        assert opened(pool)[f"{group}/z"].values.tolist() == NEW


def test_labels_can_be_replaced_beside_a_group_that_has_its_own(pool):
    write = changes(pool)
    write_dataset(profiles("v", [5, 6]), "d", group="g", pool=pool)
    write["relabel"]()
    assert opened(pool).z.values.tolist() == NEW


def test_a_scalar_label_can_be_replaced_beside_an_empty_group(pool):
    write_dataset(old := profiles("v", OLD).assign_coords(height=2.0), "d", pool=pool)
    write_dataset(xr.Dataset(attrs={"a": 1}), "d", group="g", pool=pool)
    write_dataset(old.assign_coords(height=10.0), "d", mode="r+", pool=pool)
    assert opened(pool).height == 10


@pytest.mark.parametrize(("name", "how"), [("w", {"mode": "a"}), ("v", {"append_dim": "time"})])
def test_a_groups_labels_are_guarded_under_their_flat_names(pool, monkeypatch, name, how):
    write = partial(write_dataset, name="d", group="g", pool=pool)
    write(profiles("v", OLD))
    cross(monkeypatch, lambda: write(profiles(name, OLD), **how))
    with pytest.raises(saltpan.Refused):
        write_dataset(opened(pool).assign_coords({"g/z": NEW}), "d", mode="r+", pool=pool)


@pytest.mark.parametrize("is_crossed", [False, True])
def test_a_tile_does_not_relabel_the_tiles_beside_it(pool, monkeypatch, is_crossed):
    def write(at, lead):
        region = {"time": slice(1), "z": slice(at, at + 1)}
        tile = whole.isel(region).assign_coords(lead=("time", [lead]))
        write_dataset(tile, "d", region=region, pool=pool)

    whole = profiles("v", OLD).assign_coords(lead=("time", [6]))
    write_dataset(whole.chunk(), "d", template=True, pool=pool)
    cross(monkeypatch, lambda: write(0, 6)) if is_crossed else write(0, 6)
    with pytest.raises(saltpan.Refused if is_crossed else ValueError):
        write(1, 12)
    write(1, 6)
    assert opened(pool).identical(whole)


@pytest.mark.parametrize("coordinate", ["z", "depth"])
def test_two_regions_fill_in_the_same_labels_at_once(pool, monkeypatch, coordinate):
    def fill(name):
        part = profiles(name, OLD, coordinate=coordinate)
        write_dataset(part, "d", region={"z": slice(2)}, pool=pool)

    whole = profiles("u", [0, 0], coordinate=coordinate).assign(v=lambda it: it.u)
    write_dataset(whole.chunk(), "d", template=True, pool=pool)
    cross(monkeypatch, lambda: fill("u"), saltpan.Array, "_is_written")
    fill("v")
    assert opened(pool).identical(whole.assign_coords({coordinate: ("z", OLD)}))


@pytest.mark.parametrize("others", [[], ["u"]])
@pytest.mark.parametrize("first", ["region", "add", "add beside chunks"])
def test_a_region_with_the_stored_labels_commits_beside_a_new_variable(
    pool, monkeypatch, first, others
):
    old = profiles("v", OLD).assign_coords(lead=("time", [6]))
    part = (old + 1).chunk() if first == "add beside chunks" else old + 1
    region = partial(write_dataset, part, "d", region={"time": slice(1)}, pool=pool)
    add = partial(write_dataset, old.rename(v="w"), "d", mode="a", pool=pool)
    write_dataset(old.assign(dict.fromkeys(others, old.v)), "d", pool=pool)
    cross(monkeypatch, region if first == "region" else add, _labels.Labels, "check", is_after=True)
    add() if first == "region" else region()
    assert opened(pool).drop_vars(others).identical((old + 1).assign(w=old.v))


def tiled(pool, placeholders, is_chunked=False, **how):
    """A template whose `lead` is to be 6, and what writes one of its two tiles."""

    def write(at, lead=6):
        region = {"time": slice(1), "z": slice(at, at + 1)}
        tile = whole.isel(region).assign_coords(lead=("time", [lead]))
        tile = tile.chunk() if is_chunked else tile
        rest = write_dataset(tile, "d", region=region, pool=pool, **how)
        if rest is not None:
            rest.compute()

    whole = profiles("v", OLD).assign_coords(lead=("time", [6]))
    template = whole.chunk()
    if placeholders:
        template = template.assign_coords(lead=("time", placeholders))
    write_dataset(template, "d", template=True, pool=pool)
    return whole, write


@pytest.mark.parametrize("placeholders", [None, [0], [-1]])
@pytest.mark.parametrize("step", [(_store.SaltpanStore, "add"), (_writer.Writer, "commit")])
def test_tiles_fill_in_the_same_labels_at_once(pool, monkeypatch, placeholders, step):
    whole, write = tiled(pool, placeholders)
    cross(monkeypatch, lambda: write(0), *step)
    write(1)
    assert opened(pool).identical(whole)


@pytest.mark.parametrize(("is_chunked", "compute"), [(False, True), (True, True), (True, False)])
def test_the_first_tile_replaces_placeholders_and_holds_up_those_beside_it(
    pool, monkeypatch, is_chunked, compute
):
    def check(labels, *args, **options):
        if labels.replaced:
            with pytest.raises(saltpan.Deadlock), pool.open("d/v").write((0, 1)):
                pass
            checked.append(labels)
        return real(labels, *args, **options)

    (whole, write), checked = tiled(pool, [0], is_chunked, compute=compute), []
    real = _labels.Labels.check
    monkeypatch.setattr(_labels.Labels, "check", check)
    write(0)
    monkeypatch.undo()
    assert checked
    assert not pool.open("d/v")._is_written((0, 1))
    with pytest.raises(ValueError, match="'lead'"):
        write(1, 12)
    write(1)
    assert opened(pool).identical(whole)


@pytest.mark.parametrize(("first", "second"), [(-1, 6), (6, -1), (6, 12)])
def test_tiles_that_cross_over_placeholders_put_no_values_at_other_labels(
    pool, monkeypatch, first, second
):
    _, write = tiled(pool, [-1])
    cross(monkeypatch, lambda: write(0, first))
    with pytest.raises(saltpan.Refused):
        write(1, second)
    assert opened(pool).lead == first
