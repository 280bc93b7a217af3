"""DS31: a restore leaves the newer variables of a dataset, and must not give them other labels."""

# ruff: noqa: F811 (`be` is a fixture)

import contextlib
import json

import pytest
import xarray as xr

import saltpan
from datasets.test_crossed_labels import cross
from datasets.test_meanings import step
from saltpan import housekeeping
from saltpan.housekeeping import _manifest
from saltpan.xarray import write_dataset
from security.test_strangers import COLLEAGUE, OWNER, PROJECT, STRANGER, be, opened  # noqa: F401
from support import editing_manifest

COORDINATES = {
    "index": lambda start: {"depth": [start, 50.0]},
    "units": lambda start: {"depth": ("depth", [1.0, 50.0], {"units": f"{start} m"})},
    "auxiliary": lambda start: {"level": ("depth", [start, 50.0])},
    "scalar": lambda start: {"height": start},
}


def write(pool, variable, coordinates, mode):
    write_dataset(xr.Dataset({variable: ("depth", [1, 2])}, coordinates), "d", mode=mode, pool=pool)


@pytest.mark.parametrize("kind", COORDINATES)
def test_a_restore_does_not_relabel_a_newer_variable(pool, kind):
    write(pool, "old", COORDINATES[kind](5.0), "w")
    pool.create_snapshot("s", "d")
    write(pool, "new", COORDINATES[kind](7.0), "w")
    before = xr.load_dataset("d", engine="saltpan", pool=pool)
    with pytest.raises(ValueError, match="d/new"):
        housekeeping.restore_snapshot(pool, "s")
    xr.testing.assert_identical(xr.load_dataset("d", engine="saltpan", pool=pool), before)
    pool.delete("d/new")
    housekeeping.restore_snapshot(pool, "s")
    assert list(xr.load_dataset("d", engine="saltpan", pool=pool)) == ["old"]


@pytest.mark.parametrize("kind", COORDINATES)
def test_a_newer_variable_with_the_same_labels_stays(pool, kind):
    write(pool, "old", COORDINATES[kind](5.0), "w")
    pool.create_snapshot("s", "d")
    write(pool, "new", COORDINATES[kind](5.0), "w")
    with pytest.warns(match="d/new"):
        housekeeping.restore_snapshot(pool, "s")
    assert sorted(xr.load_dataset("d", engine="saltpan", pool=pool)) == ["new", "old"]


@pytest.mark.parametrize("has_own", [False, True], ids=["inherited", "its own"])
def test_a_restore_does_not_relabel_a_newer_group(pool, has_own):
    write(pool, "old", {"depth": [5.0, 50.0]}, "w")
    pool.create_snapshot("s", "d")
    write(pool, "old", {"depth": [7.0, 50.0]}, "w")
    group = xr.Dataset({"new": ("depth", [1, 2])}, {"depth": [7.0, 50.0]} if has_own else {})
    write_dataset(group, "d", group="g/h", pool=pool)
    refused = pytest.raises(ValueError, match="d/g/h/new")
    with pytest.warns(match="d/g/h/new") if has_own else refused:
        housekeeping.restore_snapshot(pool, "s")
    assert pool.open("d/depth")[0] == (5 if has_own else 7)


def _cells(names, lat=None):
    coordinates = {} if lat is None else {"lat": ("cell", lat), "height": lat[0]}
    return xr.Dataset(dict.fromkeys(names, ("cell", [1, 2])), coordinates)


def test_an_added_variable_lists_the_stored_coordinates_that_it_was_given(pool):
    write_dataset(_cells("v", [10, 20]), "d", pool=pool)
    given = _cells("xyz", [10, 20])
    given.x.encoding["coordinates"], given.y.encoding["coordinates"] = None, "lat"
    write_dataset(given, "d", mode="a", pool=pool)
    listed = [pool.open(f"d/{name}").attrs.get("coordinates") for name in "vxyz"]
    assert listed == ["height lat", None, "lat", "height lat"]
    assert given.z.attrs == given.z.encoding == {}


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("now", [[-70, -80], [10, 20]], ids=["other labels", "control"])
@pytest.mark.parametrize("is_listed", [True, False], ids=["listed", "unlisted"])
@pytest.mark.parametrize("z_is", ["newer", "restored"])
def test_an_added_variable_keeps_its_latitudes_in_a_restore(pool, z_is, is_listed, now):
    def write(lat, has_z):
        write_dataset(_cells("v", lat), "d", mode="w", pool=pool)
        if has_z:
            write_dataset(_cells("z", lat if is_listed else None), "d", mode="a", pool=pool)

    write([10, 20], has_z=z_is == "restored")
    pool.create_snapshot("s", "d")
    write(now, has_z=z_is == "newer")
    with contextlib.nullcontext() if now == [10, 20] else pytest.raises(ValueError, match="d/z"):
        housekeeping.restore_snapshot(pool, "s", "d" if z_is == "newer" else "d/z")
    assert xr.load_dataset("d", engine="saltpan", pool=pool).lat.values.tolist() == now


@pytest.mark.parametrize("lat", [[10, -80], [-70, -80]], ids=["same height", "other height"])
def test_only_a_scalar_coordinate_labels_a_newer_variable_on_other_dimensions(pool, lat):
    write_dataset(_cells("v", [10, 20]), "d", pool=pool)
    pool.create_snapshot("s", "d")
    write_dataset(_cells("v", lat), "d", mode="w", pool=pool)
    write_dataset(xr.Dataset({"z": ("other", [1, 2])}), "d", mode="a", pool=pool)
    is_refused = lat[0] != 10
    with pytest.raises(ValueError, match="d/z") if is_refused else pytest.warns(match="d/z"):
        housekeeping.restore_snapshot(pool, "s")
    assert pool.open("d/lat")[:].tolist() == (lat if is_refused else [10, 20])
    assert opened(pool).z.height == lat[0]


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("above", [[2050, 2051], [2000, 2001], [7, 8, 9]], ids=str)
def test_a_restored_coordinate_does_not_hide_an_inherited_one(pool, tmp_path, above, source):
    """It may if they are the same, or if the outer one is of another length, and so not in use."""
    old = xr.Dataset({"v": ("time", [1, 2])}, {"time": [2000, 2001]})
    write_dataset(old, "d", group="g", pool=pool)
    pool.create_snapshot("s", "d")
    housekeeping.back_up(pool, "d", tmp_path / "old")
    write_dataset(xr.Dataset(coords={"time": above}), "d", mode="w", pool=pool)
    pool.create("d/g/z", 2, dims=["time"])

    def restore():
        if source == "snapshot":
            return housekeeping.restore_snapshot(pool, "s")
        return housekeeping.restore_backup(pool, tmp_path / "old", overwrite=True)

    is_refused = above == [2050, 2051]
    with pytest.raises(ValueError, match="d/g/z") if is_refused else pytest.warns(match="d/g/z"):
        restore()
    assert ("d/g/time" in pool) != is_refused


def _save(pool, source, folder):
    """Save the pool, and give a function that restores a part of it."""
    if source == "snapshot":
        pool.create_snapshot("s")
        return lambda part, **to: housekeeping.restore_snapshot(pool, "s", part, **to)
    housekeeping.back_up(pool, "", folder / "s")
    return lambda part, **to: housekeeping.restore_backup(
        pool, folder / "s", part, overwrite=not to, **to
    )


def _years(name, first, values=(1, 2)):
    return xr.Dataset({name: ("time", [*values])}, {"time": [first, first + 1]})


@pytest.mark.filterwarnings("ignore:.*(mixes|stayed as they were)")
@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("outer", ["the owner's", "a stranger's"])
def test_a_deleted_coordinate_of_a_subgroup_can_be_restored(be, pool, tmp_path, outer, source):
    """DS133. A stranger's array does not count even for a variable that is newer."""
    with be(OWNER) as hers:
        if outer == "the owner's":
            write_dataset(_years("t", 2000), "d", pool=hers)
        write_dataset(_years("z", 2050), "d/run", pool=hers)
    restore = _save(pool, source, tmp_path)
    if outer == "a stranger's":
        pool.chmod("d", 0o1777)
        with be(STRANGER) as theirs:
            theirs.create("d/time", 2, "i8")
        with be(OWNER) as hers:
            hers.create("d/run/newer", 2, dims=["time"])
    pool.open("d/run/z")[0] = 7  # It is known by its id.
    pool.delete("d/run/time")
    restore("d/run/time")
    assert opened(pool, "d/run").time.values.tolist() == [2050, 2051]


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("case", ["other values", "other shape", "other coordinate"])
def test_a_variable_gets_back_only_the_coordinate_that_it_had(pool, tmp_path, case, source):
    write_dataset(_years("t", 2000), "d", pool=pool)
    write_dataset(_years("z", 2050), "d/run", pool=pool)
    write_dataset(_years("z", 2090), "e", pool=pool)
    restore = _save(pool, source, tmp_path)
    pool.delete("d/run/time")
    if case != "other coordinate":
        pool.delete("d/run/z")
        dims = ["time"] if case == "other values" else ["time", "x"]
        pool.create("d/run/z", (2,) * len(dims), "i8", dims=dims)
    with pytest.raises(ValueError, match="'d/run/z' is newer"):
        restore("e/time", to="d/run/time") if case == "other coordinate" else restore("d/run/time")


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("now", [[50, 60], [10, 20]], ids=["other labels", "control"])
@pytest.mark.parametrize("own", [2.0, ("cell", [3, 4])], ids=["scalar", "along its axis"])
def test_a_variable_that_lists_only_some_coordinates_is_not_relabelled(pool, own, now):
    """DS135."""
    write_dataset(_cells("v", [10, 20]), "d", pool=pool)
    pool.create_snapshot("s")
    write_dataset(_cells("v", now), "d", mode="w", pool=pool)
    write_dataset(_cells("z").assign_coords(own=own), "d", mode="a", pool=pool)
    is_refused = now == [50, 60]
    with pytest.raises(ValueError, match="d/z") if is_refused else contextlib.nullcontext():
        housekeeping.restore_snapshot(pool, "s")
    assert opened(pool).lat.values.tolist() == now


def test_a_backup_gives_a_coordinate_back_to_a_variable_that_was_written_since(pool, tmp_path):
    write_dataset(_years("t", 2000), "d", pool=pool)
    write_dataset(_years("z", 2050), "d/run", pool=pool)
    restore = _save(pool, "backup", tmp_path)
    pool.open("d/run/z")[0] = 7
    pool.delete("d/run/time")
    assert restore("d/run/time") == ["d/run/time"]


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("part", ["", "d/y"])
def test_a_coordinate_with_unreadable_attributes_stops_no_restore(be, pool, tmp_path, part, source):
    """SEC46."""
    unreadable = '{"a": {"$numpy": ["scalar", "<f8", 8, [], ""]}}'
    with be(STRANGER) as theirs:
        theirs.create("d/x", 1)
        theirs._change("SetAttrs", name="d/x", attrs=unreadable, replacing=None)
        theirs.create("d/y", 1, dims=["x"])[:] = 7
    restore = _save(pool, source, tmp_path)
    with be(STRANGER) as theirs:
        theirs.create("d/newer", 1, dims=["x"])
        theirs.open("d/y")[:] = 0
    restore(part)
    assert pool.open("d/y")[0] == 7


def _save_and_delete_the_run(be):
    with be(OWNER) as hers:
        for group, name, year in (None, "t", 2000), ("run", "z", 2050):
            data = xr.Dataset({name: ("time", [1, 2])}, {"time": [year, year + 1]})
            write_dataset(data, "d", group=group, pool=hers)
        for name in (*hers.list(), *hers.list_groups()):
            hers.chown(name, group=PROJECT), hers.chmod(name, 0o664 if name in hers else 0o775)
        hers.create_snapshot("s")
        hers.delete("d/run/time"), hers.delete("d/run/z")


@pytest.mark.parametrize("maker", [OWNER, 0], ids=["control", "operator"])
def test_an_operators_newer_array_is_not_relabelled(be, maker):
    _save_and_delete_the_run(be)
    with be(maker) as theirs:
        theirs.create("d/run/new", 2, "i8", dims=["time"])[:] = [7, 8]
    with be(OWNER) as hers, pytest.raises(ValueError, match="'d/run/new' is newer"):
        housekeeping.restore_snapshot(hers, "s", "d/run")


@pytest.mark.parametrize("mode", [0o664, 0o600], ids=["control", "unreadable"])
def test_a_colleagues_newer_variable_of_the_same_name_is_not_relabelled(be, mode):
    _save_and_delete_the_run(be)
    with be(COLLEAGUE) as his:
        write_dataset(xr.Dataset({"z": ("time", [7, 8])}), "d", group="run", mode="a", pool=his)
        his.chmod("d/run/z", mode)
    with be(OWNER) as hers, pytest.raises(ValueError, match="'d/run/z' is newer"):
        housekeeping.restore_snapshot(hers, "s", "d/run/time")


@pytest.mark.parametrize("mode", [0, 0o600, 0o666], ids=["control", "private", "open"])
@pytest.mark.parametrize("by", [OWNER, 0], ids=["owner", "operator"])
def test_a_strangers_array_stops_no_restore_of_a_subgroup(be, pool, by, mode):
    _save_and_delete_the_run(be)
    if mode:
        pool.chmod("d/run", 0o1777)
        with be(STRANGER) as theirs:
            theirs.create("d/run/x", 2, "i8", dims=["time"], mode=mode)
    with be(by) as restorer:
        housekeeping.restore_snapshot(restorer, "s")
    assert pool.open("d/run/time")[:].tolist() == [2050, 2051]


@pytest.mark.parametrize("is_same_pool", [True, False], ids=["same pool", "another pool"])
def test_the_ids_in_a_backup_count_only_in_its_own_pool(pool, tmp_path, is_same_pool):
    write_dataset(_years("t", 2000), "d", pool=pool)
    write_dataset(_years("z", 2050), "d/run", pool=pool)
    restore = _save(pool, "backup", tmp_path)
    with editing_manifest(tmp_path / "s") as manifest:
        assert manifest["pool"] == pool.id
        manifest["pool"] = pool.id if is_same_pool else pool.id[::-1]
    pool.open("d/run/z")[0] = 7
    pool.delete("d/run/time")
    with contextlib.nullcontext() if is_same_pool else pytest.raises(ValueError, match="d/run/z"):
        restore("d/run/time")


def test_a_coordinate_of_characters_labels_a_newer_variable(pool):
    def make(letter):
        pool.create("d/name", (2, 1), "S1", dims=["cell", "string1"])[:] = letter

    pool.create("d/v", 2, dims=["cell"], attrs={"coordinates": "name"})
    make(b"a")
    pool.create_snapshot("s")
    pool.delete("d/name")
    make(b"b")
    pool.create("d/z", 2, dims=["cell"])
    with pytest.raises(ValueError, match="d/z"):
        housekeeping.restore_snapshot(pool, "s")


def test_an_old_coordinate_can_be_restored_beside_the_present_one(pool):
    write_dataset(_years("v", 2000), "d", pool=pool)
    pool.create_snapshot("s")
    pool.open("d/time")[:] = [2050, 2051]
    housekeeping.restore_snapshot(pool, "s", "d/time", to="d/old_time")
    assert opened(pool).old_time.to_series().to_dict() == {2050: 2000, 2051: 2001}


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("part", ["d/a", "d/deep"])
@pytest.mark.parametrize("change", ["none", "append", "overwrite", "units", "replace", "cut"])
def test_labels_that_were_not_saved_must_be_unchanged(pool, tmp_path, part, source, change):
    values = xr.Dataset({"a": ("time", [1.0, 2])})
    write_dataset(values.assign_coords(time=[10, 20]), "d", pool=pool)
    write_dataset(values, "d/deep", pool=pool)
    pool.create_snapshot("s", part)
    housekeeping.back_up(pool, part, tmp_path / "backup")
    restores = {
        "snapshot": lambda: housekeeping.restore_snapshot(pool, "s", part),
        "backup": lambda: housekeeping.restore_backup(pool, tmp_path / "backup", overwrite=True),
    }
    time, variable = pool.open("d/time"), "d/a" if part == "d/a" else "d/deep/a"
    pool.open(variable)[:] = 0
    if change == "cut":
        time.truncate(1)
    if change in ("append", "cut"):
        with time.append(1) as rows:
            rows[:] = 30
    elif change == "overwrite":
        time[:] = [30, 40]
    elif change == "units":
        time.attrs["units"] = "days since 2000-01-01"
    elif change == "replace":
        pool.delete("d/time")
        pool.create("d/time", 2, "i8", dims=["time"])
    if change in ("none", "append"):
        restores[source]()
        assert pool.open(variable)[:].tolist() == [1, 2]
        return
    with pytest.raises(ValueError, match=r"'d/time' was not saved.*--to"):
        restores[source]()
    assert pool.open(variable)[:].tolist() == [0, 0]
    housekeeping.restore_snapshot(pool, "s", variable, to="aside")
    assert pool.open("aside")[:].tolist() == [1, 2]


@pytest.mark.parametrize("to", ["d/old", "d/deep/old", "e/old", "control"])
def test_labels_that_were_not_saved_count_under_a_new_name_too(pool, to):
    write_dataset(_years("v", 2000), "d", pool=pool)
    write_dataset(_years("v", 2050), "e", pool=pool)
    pool.create_snapshot("s", "d/v")
    if to == "control":
        housekeeping.restore_snapshot(pool, "s", "d/v", to="d/old")
        assert opened(pool).old.equals(opened(pool).v)
        return
    write_dataset(_years("v", 2050), "d", mode="w", pool=pool)
    with pytest.raises(ValueError, match=r"/time' was not saved.*--to"):
        housekeeping.restore_snapshot(pool, "s", "d/v", to=to)
    assert to not in pool


@pytest.mark.parametrize("change", ["overwrite", "control"])
def test_a_coordinate_that_stays_must_keep_its_labels_until_the_commit(pool, monkeypatch, change):
    def meanwhile():
        time = pool.open("d/time")
        with time.append(1) if change == "control" else time.write() as labels:
            labels[:] = 2050

    write_dataset(_years("v", 2000), "d", pool=pool)
    pool.create_snapshot("s")
    cross(monkeypatch, meanwhile, housekeeping._restore.Restore, "_revise")
    with pytest.warns(match="stayed") if change == "control" else pytest.raises(saltpan.Refused):
        housekeeping.restore_snapshot(pool, "s", "d/v")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("why", ["scratch", "purged", "purged before the backup"])
def test_a_coordinate_that_was_left_out_must_be_unchanged(stand_ins, pool, tmp_path, request, why):
    def restore():
        if why == "purged":
            return housekeeping.restore_snapshot(pool, "s", "d")
        return housekeeping.restore_backup(pool, tmp_path / "b", overwrite=True)

    lat = pool.create("d/lat", 2, dims=["lat"], scratch=why == "scratch")
    lat[:] = pool.create("d/v", 2, dims=["lat"])[:] = [1, 2]
    if why != "scratch":
        lat.chown(request.getfixturevalue("second_user"))
    pool.create_snapshot("s")
    if why != "scratch":
        stand_ins.run(0, "pool.purge('d/lat')", uid=lat.owner)
    with contextlib.suppress(OSError):  # It says what it lacks.
        housekeeping.back_up(pool, "d", tmp_path / "b", snapshot="s")
    restore()
    lat[:] = pool.open("d/v")[:] = [2, 1]
    with pytest.raises(ValueError, match="'d/lat' was not saved"):
        restore()


@pytest.mark.parametrize("case", ["scratch", "older release", "control"])
def test_a_scratch_coordinate_that_was_replaced_is_not_taken_for_a_new_one(pool, tmp_path, case):
    pool.create("d/v", 2, dims=["lat"])[:] = [1, 2]
    if case != "control":
        pool.create("d/lat", 2, dims=["lat"], scratch=True)[:] = [1, 2]
    housekeeping.back_up(pool, "d", tmp_path / "b")
    if case == "older release":
        contents = json.loads((manifest := tmp_path / "b/manifest.json").read_text())
        contents = {key: it for key, it in contents.items() if key not in ("checksum", "scratch")}
        manifest.write_text(json.dumps(contents | {"checksum": _manifest._checksum(contents)}))
    write_dataset(xr.Dataset({"v": ("lat", [2.0, 1.0])}, {"lat": [2, 1]}), "d", mode="w", pool=pool)
    refusal = pytest.raises(ValueError, match="'d/lat' was not saved")
    with contextlib.nullcontext() if case == "control" else refusal:
        housekeeping.restore_backup(pool, tmp_path / "b", overwrite=True)
    assert pool.open("d/v")[:].tolist() == ([1, 2] if case == "control" else [2, 1])
    housekeeping.restore_backup(pool, tmp_path / "b", "d", to="apart")
    assert pool.open("apart/v")[:].tolist() == [1, 2]


@pytest.mark.parametrize(
    ("label", "old", "new"),
    [("site", ["Dover", "Leith"], ["Aberdeen", "Dover"]), ("scenario", "ssp1", "ssp126")],
)
def test_labels_of_characters_are_compared_whatever_their_width(pool, label, old, new):
    def write(labels):
        dataset = xr.Dataset({"v": ("site", [1.0, 2.0])}, {label: labels})
        write_dataset(dataset, "d", mode="w", encoding={label: {"dtype": "S1"}}, pool=pool)

    write(old)
    pool.create_snapshot("s")
    write(new)
    with pytest.raises(ValueError, match="other labels"):
        housekeeping.restore_snapshot(pool, "s", "d/v")
    write(old)
    with pytest.warns(match="stayed"):
        housekeeping.restore_snapshot(pool, "s", "d/v")


@pytest.mark.parametrize("label", ["z_bnds", "b", "area", "crs"])
def test_a_restored_variable_needs_all_that_it_names(pool, label):
    write_dataset(step(0), "d", pool=pool)
    pool.create_snapshot("s")
    if label == "crs":
        pool.open("d/crs").attrs["grid_north_pole_latitude"] = -10.0
    else:
        pool.open(f"d/{label}")[...] += 1
    with pytest.raises(ValueError, match=f"'d/{label}' has other labels"):
        housekeeping.restore_snapshot(pool, "s", "d/v")
    for name in (label, "v"):
        with pytest.warns(match="stayed"):
            housekeeping.restore_snapshot(pool, "s", f"d/{name}")
