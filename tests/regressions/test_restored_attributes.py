"""Whose attributes a dataset has after a restore, when several users have arrays in the pool."""

# ruff: noqa: F811 (`be` is a fixture)

import json
import sys

import pytest
import xarray as xr

from regressions.test_strangers import COLLEAGUE, OWNER, PROJECT, STRANGER, be, opened  # noqa: F401
from saltpan import housekeeping
from saltpan.array import LAYOUT_KEY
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


@pytest.mark.open_bug("DS131", strict=True)
def test_a_dataset_that_was_given_away_since_its_backup_keeps_its_attributes(be, pool, tmp_path):
    _write(pool, "vw", OLD)
    housekeeping.back_up(pool, "", tmp_path / "imported")
    pool.chown("d/v", OWNER), pool.chown("d/w", OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_backup(pool, tmp_path / "imported", "d/w", overwrite=True)
    assert _attrs(be) == NEW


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
