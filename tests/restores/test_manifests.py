"""A backup's manifest: damage to it is noticed, and those of formats 1 and 2 open whole."""

import hashlib
import json

import pytest
import xarray as xr

from saltpan import housekeeping

pytestmark = pytest.mark.filterwarnings("ignore:.*stayed as they were")


def old_backup(pool, folder, names, depth=None):
    """As format 2 has it: each array holds a 7, and carries the attributes of its group."""
    pool.create("model", 1, "i8")[:] = 7
    housekeeping.back_up(pool, "model", folder)
    pool.delete("model")
    [model] = json.loads((folder / "manifest.json").read_text())["arrays"]
    model = {
        key: model[key] for key in model.keys() - {"id", "position", "scratch", "dims", "storage"}
    }
    model |= {} if depth is None else {"depth": depth}
    entries = []
    for position, name in enumerate(names):
        layout = {"format": 1, "position": position, "home": name.rpartition("/")[0], "group": ""}
        layout["groups"] = {"": {"attrs": {"run": "old"}, "dims": {"x": 1}}}
        attrs = json.dumps({"_ARRAY_DIMENSIONS": ["x"], "_SALTPAN": layout})
        entries.append(model | {"name": name, "attrs": attrs})
    checksum = hashlib.sha256(json.dumps(entries, sort_keys=True).encode()).hexdigest()
    manifest = {"format": 2, "checksum": checksum, "arrays": entries}
    (folder / "manifest.json").write_text(json.dumps(manifest))
    return folder


def opened(pool):
    return xr.open_dataset("d", engine="saltpan", pool=pool)


@pytest.mark.parametrize("names", [["d/v"], ["d/w", "d/v"]], ids=["uncertain", "certain"])
def test_an_old_backup_brings_its_groups_into_a_new_pool(pool, tmp_path, names):
    housekeeping.restore_backup(pool, old_backup(pool, tmp_path / "b", names))
    wanted = xr.Dataset({name[2:]: ("x", [7]) for name in names}, attrs={"run": "old"})
    xr.testing.assert_identical(opened(pool), wanted)
    assert ([*opened(pool)], pool.open("d/v").attrs) == ([*wanted], {})


@pytest.mark.parametrize("prefix", ["", "d"])
@pytest.mark.parametrize(("choice", "run"), [("saved", "old"), ("present", "new")])
def test_attributes_that_may_not_have_been_saved_whole_are_not_guessed(
    pool, tmp_path, prefix, choice, run
):
    """DS99. It was taken either of `d`, or of `d/v` alone."""
    folder = old_backup(pool, tmp_path / "b", ["d/v"])
    pool.create_group("d", attrs={"run": "new"})
    pool.create("d/v", 1, "i8")
    with pytest.raises(ValueError, match="`--attributes saved` or `--attributes present`"):
        housekeeping.restore_backup(pool, folder, prefix, overwrite=True)
    assert (opened(pool).attrs, pool.open("d/v")[0]) == ({"run": "new"}, 0)
    housekeeping.restore_backup(pool, folder, prefix, overwrite=True, attributes=choice)
    assert (opened(pool).attrs, pool.open("d/v")[0]) == ({"run": run}, 7)


@pytest.mark.parametrize(
    ("names", "depth", "prefix", "now", "wanted"),
    [
        (["d/v"], None, "", "old", "old"),
        (["d/v"], None, "d/v", "new", "new"),
        (["d/v", "d/w"], None, "", "new", "old"),
        (["d/v"], 1, "", "new", "old"),
        (["d/v"], 2, "", "new", "new"),
    ],
)
def test_an_old_backup_asks_nothing_where_there_is_no_doubt(
    pool, tmp_path, names, depth, prefix, now, wanted
):
    folder = old_backup(pool, tmp_path / "b", names, depth)
    pool.create_group("d", attrs={"run": now})
    housekeeping.restore_backup(pool, folder, prefix, overwrite=True)
    assert (opened(pool).attrs, pool.open("d/v")[0]) == ({"run": wanted}, 7)


def test_an_old_array_that_had_others_under_its_name_gets_another(pool, tmp_path):
    folder = old_backup(pool, tmp_path / "b", ["d", "d.array", "d/v"])
    with pytest.warns(match="'d' is also a group, so its array is 'd.array.array'"):
        names = housekeeping.restore_backup(pool, folder)
    assert {name: pool.open(name)[0] for name in names} == {
        "d.array": 7,
        "d.array.array": 7,
        "d/v": 7,
    }


@pytest.mark.parametrize(
    ("old", "new"),
    [("draft", "craft"), *(('"format": 3', f'"format": {n}') for n in (1, 2, 7)), ("]", "}")],
)
def test_damage_to_any_part_of_a_manifest_is_noticed(pool, tmp_path, old, new):
    pool.create_group("d", attrs={"status": "draft"})
    pool.create("d/v", 1)
    housekeeping.back_up(pool, "d", tmp_path / "b")
    text = (path := tmp_path / "b/manifest.json").read_text()
    assert old in text
    path.write_text(text.replace(old, new, 1))
    with pytest.raises(OSError, match="is damaged"):
        housekeeping.restore_backup(pool, tmp_path / "b", to="e")
    assert pool.list_groups() == ["d"]


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["closed", "control"])
def test_a_copy_from_an_old_backup_is_as_closed_as_its_namesake(pool, tmp_path, mode):
    """TOL17."""
    folder = old_backup(pool, tmp_path / "b", ["d/v", "d/w"])
    pool.create("d/v", 1, "i8", mode=mode)
    housekeeping.restore_backup(pool, folder, "d", to="trial")
    assert pool.open("trial/v").mode == mode & pool.open("trial/w").mode
