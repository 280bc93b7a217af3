"""Whose attributes a dataset has after a restore, when several users have arrays in the pool."""

# ruff: noqa: F811 (`be` is a fixture)

import json
import sys
from itertools import product

import pytest
import xarray as xr

from regressions.test_strangers import (  # noqa: F401
    COLLEAGUE,
    OWNER,
    PROJECT,
    READER,
    STRANGER,
    be,
    opened,
)
from saltpan import PermissionDenied, housekeeping
from saltpan.array import LAYOUT_KEY
from saltpan.transfer import import_dataset
from saltpan.xarray import write_dataset, write_datatree

OLD, NEW, FORGED = {"run": "old"}, {"run": "new"}, {"run": "forged"}

pytestmark = pytest.mark.filterwarnings("ignore:.*(mixes|stayed as they were)")


def _write(pool, variables, attrs, **options):
    data = xr.Dataset(dict.fromkeys(variables, ("x", [1])), attrs=attrs)
    write_dataset(data, "d", pool=pool, **options)


def _share(pool, *variables):
    for each in variables:
        pool.chown(f"d/{each}", group=PROJECT), pool.chmod(f"d/{each}", 0o664)


def _layout(groups, group=""):
    return {
        LAYOUT_KEY: {"format": 1, "position": 99, "home": "d", "group": group, "groups": groups}
    }


def _plant(be, variables="z", mode=0o644):
    with be(STRANGER) as pool:
        for each in variables:
            pool.create(f"d/{each}", 1, attrs=_layout({"": {"attrs": FORGED}}), mode=mode)


def _attrs(be, uid=OWNER):
    with be(uid) as pool:
        return opened(pool).attrs


@pytest.mark.parametrize("mode", [0o644, 0o666])
@pytest.mark.parametrize("case", ["operator, one variable", "operator, backup", "owner, deleted"])
def test_a_strangers_array_gives_a_restored_dataset_no_attributes(be, pool, tmp_path, case, mode):
    with be(OWNER) as hers:
        _write(hers, "vw", OLD)
    pool.create_snapshot("nightly")
    housekeeping.back_up(pool, "", tmp_path / "nightly")
    _plant(be, mode=mode)
    planted = pool.open("d/z").attrs.copy()
    if case == "operator, one variable":
        housekeeping.restore_snapshot(pool, "nightly", "d/w")
    else:
        pool.delete("d/v"), pool.delete("d/w")
        if case == "operator, backup":
            housekeeping.restore_backup(pool, tmp_path / "nightly", "d")
        else:
            with be(OWNER) as hers:
                housekeeping.restore_snapshot(hers, "nightly", "d")
    assert (_attrs(be), pool.open("d/z").attrs) == (OLD, planted)


@pytest.mark.parametrize("mode", [0o644, 0o666])
@pytest.mark.parametrize("case", ["snapshot", "backup", "backup that claims a group"])
def test_restoring_a_strangers_array_neither_changes_nor_shows_the_owners_attributes(
    be, pool, public_dir, case, mode
):
    with be(OWNER, umask=0o077) as hers:
        _write(hers, "vw", OLD)
        hers.chown("d/v", group=PROJECT), hers.chmod("d/v", 0o660)
    _plant(be, "yz", mode)
    with be(STRANGER) as theirs:
        theirs.create_snapshot("mine", "d")  # It has only what they may read.
        housekeeping.back_up(theirs, "d", public_dir / "mine", snapshot="mine")
    if case == "backup that claims a group":
        listing = public_dir / "mine/manifest.json"
        entries = [
            it | {"member_of": [PROJECT]} for it in json.loads(listing.read_text())["arrays"]
        ]
        listing.write_text(json.dumps({"format": 1, "arrays": entries}))
    if case == "snapshot":
        housekeeping.restore_snapshot(pool, "mine")
    else:
        housekeeping.restore_backup(pool, public_dir / "mine", overwrite=True)
    assert _attrs(be) == OLD
    assert pool.open("d/z").attrs[LAYOUT_KEY]["groups"][""]["attrs"] == FORGED


def test_a_strangers_array_in_the_same_snapshot_gives_no_attributes(be, pool):
    with be(OWNER) as hers:
        _write(hers, "vw", OLD)
    _plant(be, mode=0o666)
    pool.create_snapshot("nightly")
    with be(OWNER) as hers:
        _write(hers, "n", NEW, mode="a")
    housekeeping.restore_snapshot(pool, "nightly")
    assert _attrs(be) == OLD


@pytest.mark.parametrize("whose", [OWNER, STRANGER])
def test_strangers_do_not_share_the_attributes_of_a_root_without_variables(be, pool, whose):
    for uid, name, attrs in (
        (OWNER, "d/g/v", OLD),
        (OWNER, "d/h/v", OLD),
        (STRANGER, "d/k/z", FORGED),
    ):
        with be(uid) as theirs:
            layout = _layout({"": {"attrs": attrs}, name[2]: {}}, name[2])
            theirs.create(name, 1, attrs=layout, mode=0o600)
    with be(whose) as theirs:
        theirs.create_snapshot("theirs")
    housekeeping.restore_snapshot(pool, "theirs", "d/g" if whose == OWNER else "")
    carried = [pool.open(name).attrs[LAYOUT_KEY]["groups"][""]["attrs"] for name in pool.list()]
    assert carried == [OLD, OLD, FORGED]


@pytest.mark.parametrize("by", ["operator", "operator, backup", "colleague"])
@pytest.mark.parametrize(("part", "wanted"), [("d", OLD), ("d/v", NEW), ("d/w", NEW)])
def test_colleagues_variables_still_agree_after_a_restore(be, pool, tmp_path, part, wanted, by):
    with be(OWNER) as hers:
        _write(hers, "v", OLD)
        _share(hers, "v")
    with be(COLLEAGUE) as his:
        _write(his, "w", OLD, mode="a")
    pool.create_snapshot("nightly")
    housekeeping.back_up(pool, "", tmp_path / "nightly")
    with be(COLLEAGUE) as his:
        _write(his, "n", NEW, mode="a")
    _plant(be)
    if by == "operator":
        housekeeping.restore_snapshot(pool, "nightly", part)
    elif by == "operator, backup":
        housekeeping.restore_backup(pool, tmp_path / "nightly", part, overwrite=True)
    else:
        if part != "d/w":
            pool.delete("d/v")  # Only its owner could replace it.
        with be(COLLEAGUE) as his:
            housekeeping.restore_snapshot(his, "nightly", part)
    for name in "vwn":
        assert pool.open(f"d/{name}").attrs[LAYOUT_KEY]["groups"][""]["attrs"] == wanted


def test_a_dataset_that_an_operator_gave_away_keeps_its_attributes(be, pool):
    _write(pool, "vw", OLD)
    pool.create_snapshot("imported")
    pool.chown("d/v", OWNER), pool.chown("d/w", OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_snapshot(pool, "imported", "d/w")
    assert _attrs(be) == NEW


def test_a_dataset_that_was_given_away_since_its_backup_keeps_its_attributes(be, pool, tmp_path):
    _write(pool, "vw", OLD)
    housekeeping.back_up(pool, "", tmp_path / "imported")
    pool.chown("d/v", OWNER), pool.chown("d/w", OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_backup(pool, tmp_path / "imported", "d/w", overwrite=True)
    assert _attrs(be) == NEW


def _save(pool, folder):
    pool.create_snapshot("old")
    housekeeping.back_up(pool, "", folder / "old")


def _restore(pool, folder, source, part):
    if source == "snapshot":
        housekeeping.restore_snapshot(pool, "old", part)
    else:
        housekeeping.restore_backup(pool, folder / "old", part, overwrite=part in pool)


@pytest.mark.open_bug("DS131", cases=["backup-regrouped", "backup-passed on"], strict=True)
@pytest.mark.parametrize(
    ("source", "since"),
    [
        *product(["snapshot", "backup"], ["deleted", "regrouped"]),
        ("snapshot", "rewritten"),
        *product(["snapshot", "backup"], ["passed on"]),
    ],
)
def test_a_variable_of_a_dataset_that_was_given_away_brings_no_old_attributes(
    be, pool, tmp_path, source, since
):
    with be(READER if since == "passed on" else 0) as first:
        _write(first, "vw", OLD)
    _save(pool, tmp_path)
    for name in "d/v", "d/w":
        pool.chown(name, OWNER, group=PROJECT if since == "regrouped" else None)
    with be(OWNER) as hers:
        if since == "rewritten":
            _write(hers, "vw", NEW, mode="w")
        else:
            _write(hers, "", NEW, mode="a")
            hers.delete("d/w")
    _restore(pool, tmp_path, source, "d/w")
    assert _attrs(be) == NEW
    pool.chown("d/w", OWNER)
    assert _attrs(be) == NEW


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_stranger_who_takes_an_operators_names_was_not_given_them(be, pool, tmp_path, source):
    _write(pool, "vw", OLD)
    _save(pool, tmp_path)
    pool.delete("d/v"), pool.delete("d/w")
    _plant(be, "vw", 0o666)
    with be(STRANGER) as theirs, pytest.raises(PermissionDenied):
        theirs.chown("d/v", group=0)
    _restore(pool, tmp_path, source, "d/w")
    assert pool.open("d/w").attrs[LAYOUT_KEY]["groups"][""]["attrs"] == OLD


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_guests_variable_brings_no_old_attributes(be, pool, tmp_path, source):
    with be(OWNER) as hers:
        _write(hers, "v", OLD)
        hers.chmod("d/v", 0o666)
    with be(READER) as his:
        _write(his, "w", OLD, mode="a")
        his.chmod("d/w", 0o644)
    _save(pool, tmp_path)
    pool.delete("d/w")
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    _restore(pool, tmp_path, source, "d/w")
    assert _attrs(be) == NEW


@pytest.mark.open_bug("DS132", cases=["first is gone-d/w"], strict=True)
@pytest.mark.parametrize("part", ["d", "d/w"])
@pytest.mark.parametrize("case", ["all there", "first is gone", "planted later"])
def test_a_stranger_who_claims_to_have_begun_a_dataset_is_no_host(be, pool, case, part):
    with be(OWNER) as hers:
        _write(hers, "vw", OLD)
    if case != "all there":
        pool.delete("d/v")
    claim = _layout({"": {"attrs": FORGED}})
    claim[LAYOUT_KEY]["position"] = 0
    with be(STRANGER) as theirs:
        theirs.create("aside" if case == "planted later" else "d/z", 1, attrs=claim, mode=0o666)
    pool.create_snapshot("old")
    for name in {"d/v", "d/w"} & {*pool.list()}:
        pool.delete(name)
    if case == "planted later":
        pool.rename({"aside": "d/z"})
    housekeeping.restore_snapshot(pool, "old", part)
    assert _attrs(be) == OLD


@pytest.mark.open_bug("DS131", cases=["backup"], strict=True)
@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_dataset_that_was_shared_since_keeps_its_attributes(be, pool, tmp_path, source):
    with be(OWNER) as hers:
        _write(hers, "vw", OLD)
    _save(pool, tmp_path)
    _share(pool, "v", "w")
    with be(COLLEAGUE) as his:
        _write(his, "n", NEW, mode="a")
    pool.delete("d/v"), pool.delete("d/w")
    _restore(pool, tmp_path, source, "d/w")
    assert (_attrs(be), _attrs(be, COLLEAGUE)) == (NEW, NEW)


def test_a_number_as_a_group_stops_no_restore_in_place(be, pool):
    with be(STRANGER) as theirs:
        theirs.create("d/x", 1, attrs=_layout([5], 5))[:] = 7
    pool.create_snapshot("old")
    pool.delete("d/x")
    _plant(be)
    with pytest.warns(UserWarning, match="the attributes of 'd/x' are left as they are"):
        housekeeping.restore_snapshot(pool, "old")
    assert pool.open("d/x")[0] == 7


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize(
    ("saved", "part", "at_root", "in_group"),
    [
        ("d", "d/mask", NEW, NEW),
        ("d/mask", "", NEW, NEW),
        ("d", "d/g/v", NEW, NEW),
        ("d", "d/g", NEW, OLD),
        ("d", "", OLD, OLD),
    ],
)
def test_restoring_a_groups_only_variable_keeps_its_attributes(
    pool, tmp_path, source, saved, part, at_root, in_group
):
    groups = {"/": xr.Dataset({"mask": ("y", [1])}, attrs=OLD)}
    groups["g"] = xr.Dataset({"v": ("x", [1])}, attrs=OLD)
    write_datatree(xr.DataTree.from_dict(groups), "d", pool=pool)
    pool.create_snapshot("old", saved)
    housekeeping.back_up(pool, saved, tmp_path / "old")
    _write(pool, "", NEW, mode="a")
    _write(pool, "", NEW, mode="a", group="g")
    if source == "snapshot":
        housekeeping.restore_snapshot(pool, "old", part)
    else:
        housekeeping.restore_backup(pool, tmp_path / "old", part, overwrite=True)
    assert (opened(pool).attrs, opened(pool, group="g").attrs) == (at_root, in_group)


def test_a_datasets_only_variable_is_all_of_it(pool):
    _write(pool, "v", OLD)
    pool.create_snapshot("old")
    _write(pool, "v", NEW, mode="w")
    housekeeping.restore_snapshot(pool, "old", "d/v")
    assert opened(pool).attrs == OLD


def _nested(depth):
    return "[" * depth + "]" * depth


ODD_ATTRS = {
    "nested": f'{{"a": {_nested(5 * sys.getrecursionlimit())}}}',
    "nested in a group": json.dumps(_layout({"": {"attrs": {"a": "A"}}})).replace(
        '"A"', _nested(600)
    ),
    "empty scalar": '{"a": {"$numpy": ["scalar", "<f8", 8, [], ""]}}',
    "long group": json.dumps(_layout({"": {}, "g" * 5000: {}})),
    "list of groups": json.dumps(_layout([""])),
    "lists as axes": '{"_ARRAY_DIMENSIONS": [[]]}',
}


@pytest.mark.filterwarnings("ignore:.*left as they are")
@pytest.mark.parametrize("case", ODD_ATTRS)
def test_one_users_attributes_stop_no_restore_of_the_pool(be, pool, tmp_path, case):
    def make(name):
        with be(STRANGER) as theirs:
            theirs.create(name, 1)
            theirs._change("SetAttrs", name=name, attrs=ODD_ATTRS[case], replacing=None)

    pool.create("results/v", 3, "i8")[:] = 7
    make("d/x")
    housekeeping.back_up(pool, "", tmp_path / "nightly")
    for overwrite, has_newer in (False, False), (True, False), (False, True), (True, True):
        for name in pool.list():
            pool.delete(name)
        if has_newer:
            make("d/y")
        housekeeping.restore_backup(pool, tmp_path / "nightly", overwrite=overwrite)
        assert pool.open("results/v")[0] == 7
        assert pool.open("d/x").owner == STRANGER


@pytest.mark.parametrize(("part", "named"), [("", "d/y"), ("d/x", "d/x")])
def test_attributes_that_would_be_too_large_stop_no_restore(be, pool, part, named):
    large = {"text": "a" * 600_000}
    in_group, in_own = _layout({"": {"attrs": large}}), _layout({"": {}}) | large
    with be(STRANGER) as theirs:
        theirs.create("d/x", 1, attrs=in_own if part else in_group)[:] = 7
    pool.create_snapshot("nightly")
    with be(STRANGER) as theirs:
        theirs.open("d/x")[:] = 8
        theirs.create("d/y", 1, attrs=in_group if part else in_own)
    with pytest.warns(UserWarning, match=f"the attributes of '{named}' are left as they are"):
        housekeeping.restore_snapshot(pool, "nightly", part)
    assert pool.open("d/x")[0] == 7


@pytest.mark.open_bug("DS140", strict=True)
@pytest.mark.parametrize("case", ["control", "private", "rolled back", "rewritten"])
def test_a_dataset_that_was_passed_on_in_other_ways_keeps_its_attributes(be, pool, case):
    with be(READER, umask=0o077 if case == "private" else 0o022) as first:
        _write(first, "vw", OLD)
        first.create_snapshot("old")
        if case == "rolled back":
            housekeeping.restore_snapshot(first, "old")
        elif case == "rewritten":
            _write(first, "vw", OLD, mode="w")
    pool.chown("d/v", OWNER), pool.chown("d/w", OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
        hers.delete("d/w")
    housekeeping.restore_snapshot(pool, "old", "d/w")
    pool.chown("d/w", OWNER)
    with be(OWNER) as hers:
        assert opened(hers).attrs == NEW


@pytest.mark.open_bug("DS140", strict=True)
@pytest.mark.parametrize("first_name", ["d", "draft"], ids=["control", "moved"])
def test_a_guests_variable_brings_no_old_attributes_to_a_moved_dataset(be, pool, first_name):
    with be(OWNER) as hers:
        write_dataset(xr.Dataset({"v": ("x", [1])}, attrs=OLD), first_name, pool=hers)
        if first_name != "d":
            hers.rename({"draft/v": "d/v"})
        hers.chmod("d/v", 0o666)
    with be(READER) as his:
        _write(his, "w", OLD, mode="a")
        his.chmod("d/w", 0o644)
    pool.create_snapshot("old")
    pool.delete("d/w")
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_snapshot(pool, "old", "d/w")
    with be(OWNER) as hers:
        assert opened(hers).attrs == NEW


@pytest.mark.parametrize("by", [0, OWNER], ids=["operator", "owner"])
@pytest.mark.parametrize("then", [0o640, 0o660], ids=["control", "shared"])
def test_a_dataset_that_was_closed_since_is_restored_on_its_own(be, pool, then, by):
    with be(OWNER) as hers:
        write_dataset(xr.Dataset({"v": ("x", [1])}, attrs=OLD), "d", pool=hers)
        hers.chown("d/v", group=PROJECT), hers.chmod("d/v", then)
        hers.create_snapshot("old")
        hers.chmod("d/v", 0o600), hers.delete("d/v")
    with be(COLLEAGUE, umask=0o022) as his:
        write_dataset(xr.Dataset({"z": ("x", [1])}, attrs=FORGED), "d", pool=his)
        his.chown("d/z", group=PROJECT)
    with be(by) as restorer:
        housekeeping.restore_snapshot(restorer, "old", "d")
    assert pool.open("d/v").mode == 0o600
    with be(OWNER) as hers:
        seen = [opened(hers).attrs]
    with be(COLLEAGUE) as his:
        seen.append(opened(his).attrs)
    assert seen == [OLD, FORGED]


@pytest.mark.open_bug("DS144", strict=True)
@pytest.mark.parametrize("by", [0, OWNER], ids=["operator", "owner"])
@pytest.mark.parametrize("last_mode", [0o664, 0o644], ids=["control", "closed"])
def test_a_variable_that_was_closed_since_brings_a_colleague_no_old_attributes(
    be, pool, last_mode, by
):
    with be(OWNER) as hers:
        _write(hers, "uvw", OLD)
        _share(hers, *"uvw")
    pool.chown("d/v", COLLEAGUE)
    pool.create_snapshot("old")
    with be(COLLEAGUE) as his:
        _write(his, "", NEW, mode="a")
    with be(OWNER) as hers:
        hers.chmod("d/w", last_mode), hers.delete("d/w"), hers.delete("d/u")
    with be(by) as restorer:
        housekeeping.restore_snapshot(restorer, "old", "d/w")
    with be(COLLEAGUE) as his:
        assert opened(his).attrs == NEW


@pytest.mark.open_bug("DS145", strict=True)
@pytest.mark.parametrize("how", ["control", "imported"])
def test_one_variable_brings_no_old_attributes_to_a_root_with_no_arrays(pool, tmp_path, how):
    write_dataset(xr.Dataset({"v": 1, "w": 1}, attrs={"run": "old"}), "d", pool=pool)
    pool.create_snapshot("s")
    pool.delete("d/v"), pool.delete("d/w")
    groups = {"/": xr.Dataset(attrs={"run": "new"}), "g": xr.Dataset({"u": 2})}
    tree = xr.DataTree.from_dict(groups)
    if how == "control":
        write_datatree(tree, "d", pool=pool)
    else:
        tree.to_netcdf(tmp_path / "tree.nc")
        import_dataset(pool, tmp_path / "tree.nc", "d")
    housekeeping.restore_snapshot(pool, "s", "d/w")
    assert xr.open_dataset("d", engine="saltpan", pool=pool).attrs == {"run": "new"}


@pytest.mark.open_bug("DS146", strict=True)
@pytest.mark.parametrize("has_root", [True, False], ids=["control", "only a subgroup"])
def test_a_whole_restore_takes_back_the_attributes_of_a_root_that_had_none(pool, has_root):
    if has_root:
        write_dataset(xr.Dataset(), "d", pool=pool)
    write_dataset(xr.Dataset({"v": 1}), "d", group="g", mode="a", pool=pool)
    pool.create_snapshot("s")
    write_dataset(xr.Dataset(attrs={"run": "new"}), "d", mode="a", pool=pool)
    housekeeping.restore_snapshot(pool, "s", "d")
    assert xr.open_dataset("d", engine="saltpan", pool=pool).attrs == {}


@pytest.mark.open_bug("DS147", cases=["bare root"], strict=True)
@pytest.mark.parametrize("how", ["control", "by group", "bare root"])
def test_restoring_the_only_variable_of_an_added_group_keeps_its_attributes(pool, how):
    root, group = xr.Dataset({"mask": 1}), xr.Dataset({"v": 2}, attrs={"run": "old"})
    if how == "control":
        write_datatree(xr.DataTree.from_dict({"/": root, "g": group}), "d", pool=pool)
    else:
        write_dataset(root, "d", group="h" if how == "bare root" else None, pool=pool)
        write_dataset(group, "d", group="g", mode="a", pool=pool)
    pool.create_snapshot("s")
    write_dataset(xr.Dataset(attrs={"run": "new"}), "d", group="g", mode="a", pool=pool)
    housekeeping.restore_snapshot(pool, "s", "d/g/v")
    assert xr.open_dataset("d", engine="saltpan", group="g", pool=pool).attrs == {"run": "new"}
