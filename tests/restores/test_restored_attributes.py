"""Restoring a group brings back its attributes. Restoring an array never touches its group."""

# ruff: noqa: F811 (`be` is a fixture)

import json
import sys
import warnings
from itertools import product

import pytest
import xarray as xr

from saltpan import AlreadyExists, PermissionDenied, housekeeping
from saltpan._revision import Revision
from saltpan.transfer import import_dataset
from saltpan.xarray import write_dataset, write_datatree
from security.test_strangers import (  # noqa: F401
    COLLEAGUE,
    OWNER,
    PROJECT,
    READER,
    STRANGER,
    be,
    opened,
)
from support import editing_manifest

OLD, NEW, FORGED = {"run": "old"}, {"run": "new"}, {"run": "forged"}

pytestmark = pytest.mark.filterwarnings("ignore:.*(mixes|stayed as they were|is private)")


def _write(pool, variables, attrs, **options):
    data = xr.Dataset(dict.fromkeys(variables, ("x", [1])), attrs=attrs)
    write_dataset(data, "d", pool=pool, **options)


def _share(pool, *variables):
    pool.chown("d", group=PROJECT), pool.chmod("d", 0o775)
    for each in variables:
        pool.chown(f"d/{each}", group=PROJECT), pool.chmod(f"d/{each}", 0o664)


def _give(pool, owner, group=None):
    for name in ("d", *pool.list("d")):
        pool.chown(name, owner, group=group)


def _layout(groups, group=""):
    """What gave a group its attributes until release 0.2. It is an ordinary attribute now."""
    return {"_SALTPAN": {"format": 1, "position": 0, "home": "d", "group": group, "groups": groups}}


def _plant(be, variables="z", mode=0o644):
    """A stranger can add only to a folder."""
    with be(0) as pool:
        pool.chmod("d", 0o1777)
    with be(STRANGER) as pool:
        for each in variables:
            pool.create(f"d/{each}", 1, attrs=_layout({"": {"attrs": FORGED}}), mode=mode)


def _attrs(be, uid=OWNER):
    with be(uid) as pool:
        attrs = dict(pool.open_group("d").attrs)
        if not pool.open_group("d").mode & 0o1000:
            assert opened(pool).attrs == attrs
        return attrs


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
@pytest.mark.parametrize("case", ["snapshot", "backup", "backup that claims the group"])
def test_restoring_a_strangers_array_does_not_change_the_owners_attributes(
    be, pool, public_dir, case, mode
):
    with be(OWNER, umask=0o077) as hers:
        _write(hers, "vw", OLD)
        hers.chown("d/v", group=PROJECT), hers.chmod("d/v", 0o660)
    _plant(be, "yz", mode)
    planted = pool.open("d/z").attrs.copy()
    with be(STRANGER) as theirs:
        theirs.create_snapshot("mine", "d")  # It has only what they may read.
        with pytest.raises(OSError, match="has all but 'd/v'"):
            housekeeping.back_up(theirs, "d", public_dir / "mine", snapshot="mine")
    if case == "backup that claims the group":
        with editing_manifest(public_dir / "mine") as manifest:
            manifest["groups"][0] |= {"attrs": json.dumps(FORGED), "owner": STRANGER, "mode": 0o777}
    if case == "snapshot":
        housekeeping.restore_snapshot(pool, "mine")
    else:
        with warnings.catch_warnings(action="ignore"):
            housekeeping.restore_backup(
                pool, public_dir / "mine", overwrite=True, attributes="saved"
            )
    group = pool.open_group("d")
    assert (group.attrs, group.owner, group.mode) == (OLD, OWNER, 0o1777)
    assert pool.open("d/z").attrs == planted


def test_a_strangers_array_in_the_same_snapshot_gives_no_attributes(be, pool):
    with be(OWNER) as hers:
        _write(hers, "vw", OLD)
    _plant(be, mode=0o666)
    pool.create_snapshot("nightly")
    with be(OWNER) as hers:
        hers.create("d/n", 1)
        hers.open_group("d").attrs = NEW
    housekeeping.restore_snapshot(pool, "nightly")
    assert _attrs(be) == OLD


@pytest.mark.parametrize("whose", [OWNER, STRANGER])
def test_strangers_do_not_share_the_attributes_of_their_groups_in_a_folder(be, pool, whose):
    pool.create_group("d", mode=0o1777)
    groups = {"d/g": (OWNER, OLD), "d/h": (OWNER, OLD), "d/k": (STRANGER, FORGED)}
    for name, (uid, attrs) in groups.items():
        with be(uid) as theirs:
            theirs.create_group(name, attrs=attrs)
            theirs.create(f"{name}/v", 1, attrs=_layout({"": {"attrs": attrs}}), mode=0o600)
    with be(whose) as theirs:
        theirs.create_snapshot("theirs")
    housekeeping.restore_snapshot(pool, "theirs", "d/g" if whose == OWNER else "")
    assert {
        name: (it.owner, it.attrs) for name in groups if (it := pool.open_group(name))
    } == groups
    assert pool.open_group("d").attrs == {}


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
    with be(STRANGER) as theirs, pytest.raises(PermissionDenied):
        theirs.create("d/z", 1)
    if by == "operator":
        housekeeping.restore_snapshot(pool, "nightly", part)
    elif by == "operator, backup":
        housekeeping.restore_backup(pool, tmp_path / "nightly", part, overwrite=True)
    else:
        with be(COLLEAGUE) as his:
            housekeeping.restore_snapshot(his, "nightly", part)
    assert [_attrs(be, uid) for uid in (OWNER, COLLEAGUE, READER)] == [wanted] * 3
    assert {pool.open(f"d/{name}").mode for name in "vwn"} == {0o664}


def test_a_dataset_that_an_operator_gave_away_keeps_its_attributes(be, pool):
    _write(pool, "vw", OLD)
    pool.create_snapshot("imported")
    _give(pool, OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_snapshot(pool, "imported", "d/w", owner=OWNER)
    assert _attrs(be) == NEW


def test_a_dataset_that_was_given_away_since_its_backup_keeps_its_attributes(be, pool, tmp_path):
    _write(pool, "vw", OLD)
    housekeeping.back_up(pool, "", tmp_path / "imported")
    _give(pool, OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_backup(pool, tmp_path / "imported", "d/w", overwrite=True, owner=OWNER)
    assert _attrs(be) == NEW


def _save(pool, folder):
    pool.create_snapshot("old")
    housekeeping.back_up(pool, "", folder / "old")


def _restore(pool, folder, source, part, **options):
    options["keep_modes"] = True
    if source == "snapshot":
        housekeeping.restore_snapshot(pool, "old", part, **options)
    else:
        housekeeping.restore_backup(pool, folder / "old", part, overwrite=part in pool, **options)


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
    _give(pool, OWNER, group=PROJECT if since == "regrouped" else None)
    with be(OWNER) as hers:
        if since == "rewritten":
            _write(hers, "vw", NEW, mode="w")
        else:
            _write(hers, "", NEW, mode="a")
            hers.delete("d/w")
    _restore(pool, tmp_path, source, "d/w", owner="saved")
    assert _attrs(be) == NEW
    pool.chown("d/w", OWNER)
    assert _attrs(be) == NEW


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("part", ["", "d", "d/w"])
@pytest.mark.parametrize("owner", [0, OWNER], ids=["an operator's", "a user's"])
def test_nothing_is_restored_into_the_group_of_a_stranger_who_took_the_name(
    be, pool, tmp_path, source, part, owner
):
    with be(owner) as first:
        _write(first, "vw", OLD)
    _save(pool, tmp_path)
    pool.delete("d", recursive=True)
    with be(STRANGER, umask=0) as theirs:
        _write(theirs, "z", FORGED)
    with pytest.raises(PermissionDenied, match=f"'d' belongs to uid {STRANGER}"):
        _restore(pool, tmp_path, source, part)
    assert (pool.list(), _attrs(be)) == (["d/z"], FORGED)
    pool.move("d", "aside")
    _restore(pool, tmp_path, source, part)
    assert (pool.open_group("d").owner, _attrs(be)) == (owner, {} if part == "d/w" else OLD)


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_guests_variable_brings_no_old_attributes(be, pool, tmp_path, source):
    with be(OWNER) as hers:
        _write(hers, "v", OLD)
        hers.chmod("d", 0o777), hers.chmod("d/v", 0o666)
    with be(READER) as his:
        _write(his, "w", OLD, mode="a")
        his.chmod("d/w", 0o644)
    _save(pool, tmp_path)
    pool.delete("d/w")
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    _restore(pool, tmp_path, source, "d/w")
    assert _attrs(be) == NEW


@pytest.mark.parametrize("part", ["d", "d/w"])
@pytest.mark.parametrize("case", ["all there", "first is gone", "planted later"])
def test_a_stranger_who_claims_to_have_begun_a_dataset_is_no_host(be, pool, case, part):
    with be(OWNER) as hers:
        _write(hers, "vw", OLD)
    if case != "all there":
        pool.delete("d/v")
    claim = _layout({"": {"attrs": FORGED}})
    pool.chmod("d", 0o1777)
    with be(STRANGER) as theirs:
        theirs.create("aside" if case == "planted later" else "d/z", 1, attrs=claim, mode=0o666)
    pool.create_snapshot("old")
    for name in {"d/v", "d/w"} & {*pool.list()}:
        pool.delete(name)
    if case == "planted later":
        pool.rename({"aside": "d/z"})
    housekeeping.restore_snapshot(pool, "old", part)
    assert _attrs(be) == OLD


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
    housekeeping.restore_snapshot(pool, "old")
    assert (pool.open("d/x")[0], pool.open("d/x").attrs) == (7, _layout([5], 5))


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


@pytest.mark.parametrize(("part", "wanted"), [("d", OLD), ("d/v", NEW)])
def test_a_datasets_only_variable_is_not_all_of_it(pool, part, wanted):
    _write(pool, "v", OLD)
    pool.create_snapshot("old")
    _write(pool, "v", NEW, mode="w")
    housekeeping.restore_snapshot(pool, "old", part)
    assert opened(pool).attrs == wanted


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
    "lists as coordinates": '{"coordinates": [[]], "dims": [[]], "unlimited": 5}',
    "no object": '["coordinates"]',
}


@pytest.mark.filterwarnings("ignore:.*keeps its present attributes")
@pytest.mark.parametrize("case", ODD_ATTRS)
def test_one_users_attributes_stop_no_restore_of_the_pool(be, pool, tmp_path, case):
    def make(name):
        with be(STRANGER) as theirs:
            theirs.create(name, 1)
            revision = Revision(theirs)
            for each in (name, "d"):
                revision.set_attrs(each, ODD_ATTRS[case] + " " * (name == "d/y"))
            revision.set_layout("d", ODD_ATTRS[case])
            revision.commit()

    pool.create("results/v", 3, "i8")[:] = 7
    make("d/x")
    housekeeping.back_up(pool, "", tmp_path / "nightly")
    for overwrite, has_newer in (False, False), (True, False), (False, True), (True, True):
        for name in ("d", "results"):
            pool.delete(name, recursive=True)
        if has_newer:
            make("d/y")
        housekeeping.restore_backup(pool, tmp_path / "nightly", overwrite=overwrite)
        assert pool.open("results/v")[0] == 7
        assert pool.open("d/x").owner == STRANGER


@pytest.mark.parametrize("part", ["", "d/x"])
def test_large_attributes_of_a_group_and_its_arrays_stop_no_restore(be, pool, part):
    old, new = {"text": "a" * 1_000_000}, {"text": "b" * 1_000_000}
    with be(STRANGER) as theirs:
        theirs.create_group("d", attrs=old)
        theirs.create("d/x", 1, attrs=old)[:] = 7
    pool.create_snapshot("nightly")
    with be(STRANGER) as theirs:
        theirs.open("d/x")[:] = 8
        theirs.create("d/y", 1, attrs=new)
        theirs.open_group("d").attrs = new
    housekeeping.restore_snapshot(pool, "nightly", part)
    assert (pool.open("d/x")[0], pool.open("d/x").attrs) == (7, old)
    assert pool.open_group("d").attrs == (new if part else old)


@pytest.mark.parametrize("case", ["control", "private", "rolled back", "rewritten"])
def test_a_dataset_that_was_passed_on_in_other_ways_keeps_its_attributes(be, pool, case):
    with be(READER, umask=0o077 if case == "private" else 0o022) as first:
        _write(first, "vw", OLD)
        first.create_snapshot("old")
        if case == "rolled back":
            housekeeping.restore_snapshot(first, "old")
        elif case == "rewritten":
            _write(first, "vw", OLD, mode="w")
    _give(pool, OWNER)
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
        hers.delete("d/w")
    housekeeping.restore_snapshot(pool, "old", "d/w", owner=OWNER)
    with be(OWNER) as hers:
        assert opened(hers).attrs == NEW


@pytest.mark.parametrize("first_name", ["d", "draft"], ids=["control", "moved"])
def test_a_guests_variable_brings_no_old_attributes_to_a_moved_dataset(be, pool, first_name):
    with be(OWNER) as hers:
        write_dataset(xr.Dataset({"v": ("x", [1])}, attrs=OLD), first_name, pool=hers)
        if first_name != "d":
            hers.move("draft", "d")
        hers.chmod("d", 0o777), hers.chmod("d/v", 0o666)
    with be(READER) as his:
        _write(his, "w", OLD, mode="a")
        his.chmod("d/w", 0o644)
    pool.create_snapshot("old")
    pool.delete("d/w")
    with be(OWNER) as hers:
        _write(hers, "", NEW, mode="a")
    housekeeping.restore_snapshot(pool, "old", "d/w", keep_modes=True)
    with be(OWNER) as hers:
        assert opened(hers).attrs == NEW


@pytest.mark.parametrize("by", [0, OWNER], ids=["operator", "owner"])
@pytest.mark.parametrize("then", [0o640, 0o660], ids=["control", "shared"])
def test_a_dataset_that_was_closed_since_is_restored_on_its_own(be, pool, then, by):
    with be(OWNER) as hers:
        _write(hers, "v", OLD)
        hers.chown("d/v", group=PROJECT), hers.chmod("d/v", then)
        hers.create_snapshot("old")
        hers.chmod("d/v", 0o600), hers.delete("d", recursive=True)
    with be(COLLEAGUE, umask=0o022) as his:
        _write(his, "z", FORGED)
        _share(his, "z")
    with be(by) as restorer:
        with pytest.raises(PermissionDenied, match="not the group"):
            housekeeping.restore_snapshot(restorer, "old", "d")
        housekeeping.restore_snapshot(restorer, "old", "d", to="e")
    assert pool.open("e/v").mode == 0o600
    assert (opened(pool, "e").attrs, _attrs(be, COLLEAGUE)) == (OLD, FORGED)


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
        housekeeping.restore_snapshot(restorer, "old", "d/w", keep_modes=True)
    with be(COLLEAGUE) as his:
        assert opened(his).attrs == NEW


@pytest.mark.parametrize("how", ["control", "imported"])
def test_one_variable_brings_no_old_attributes_to_a_root_with_no_arrays(pool, tmp_path, how):
    write_dataset(xr.Dataset({"v": 1, "w": 1}, attrs={"run": "old"}), "d", pool=pool)
    pool.create_snapshot("s")
    pool.delete("d", recursive=True)
    groups = {"/": xr.Dataset(attrs={"run": "new"}), "g": xr.Dataset({"u": 2})}
    tree = xr.DataTree.from_dict(groups)
    if how == "control":
        write_datatree(tree, "d", pool=pool)
    else:
        tree.to_netcdf(tmp_path / "tree.nc")
        import_dataset(pool, tmp_path / "tree.nc", "d")
    housekeeping.restore_snapshot(pool, "s", "d/w")
    assert xr.open_dataset("d", engine="saltpan", pool=pool).attrs == {"run": "new"}


@pytest.mark.parametrize("has_root", [True, False], ids=["control", "only a subgroup"])
def test_a_whole_restore_takes_back_the_attributes_of_a_root_that_had_none(pool, has_root):
    if has_root:
        write_dataset(xr.Dataset(), "d", pool=pool)
    write_dataset(xr.Dataset({"v": 1}), "d", group="g", mode="a", pool=pool)
    pool.create_snapshot("s")
    write_dataset(xr.Dataset(attrs={"run": "new"}), "d", mode="a", pool=pool)
    housekeeping.restore_snapshot(pool, "s", "d")
    assert xr.open_dataset("d", engine="saltpan", pool=pool).attrs == {}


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


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_empty_groups_come_back_with_their_owners_and_attributes(be, pool, tmp_path, source):
    with be(OWNER) as hers:
        hers.create_group("d/empty", attrs=OLD, mode=0o770).chown(group=PROJECT)
    _save(pool, tmp_path)
    pool.delete("d", recursive=True)
    _restore(pool, tmp_path, source, "d/empty")
    empty = pool.open_group("d/empty")
    assert (empty.attrs, empty.owner, empty.group, empty.mode) == (OLD, OWNER, PROJECT, 0o770)
    assert pool.open_group("d").owner == OWNER


def test_a_deleted_group_above_what_was_saved_is_made_again_for_the_owner(be, pool):
    with be(OWNER) as hers:
        _write(hers, "v", OLD, group="run")
    pool.create_snapshot("old", "d/run")
    pool.delete("d", recursive=True)
    housekeeping.restore_snapshot(pool, "old")
    with be(OWNER) as hers:
        assert opened(hers, group="run").attrs == OLD
        hers.move("d/run", "d/first")


@pytest.mark.parametrize(("choice", "wanted"), [("saved", OLD), ("present", NEW)])
@pytest.mark.parametrize("overwrite", [[], ["--overwrite"]], ids=["adding", "overwriting"])
def test_the_user_can_say_which_attributes_to_keep(
    stand_ins, pool, tmp_path, choice, wanted, overwrite
):
    _write(pool, "v", OLD)
    _save(pool, tmp_path)
    pool.delete("d/v")
    pool.open_group("d").attrs = NEW
    done = stand_ins.command(
        "restore", "--backup", tmp_path / "old", "--attributes", choice, "--keep-modes", *overwrite
    )
    assert (done.stderr, opened(pool).attrs) == ("", wanted)
    with pytest.raises(ValueError, match='"saved" or "present"'):
        housekeeping.restore_snapshot(pool, "old", attributes="old")


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("now", ["array", "group", "array above"])
def test_a_restore_deletes_nothing_of_the_other_kind(pool, tmp_path, source, now):
    _write(pool, "v", OLD)
    _save(pool, tmp_path)
    pool.delete("d", recursive=True)
    pool.create(name := "d/v/newer" if now == "group" else "d", 1)[:] = 7
    with pytest.raises(AlreadyExists, match="move it or delete it"):
        _restore(pool, tmp_path, source, "d/v" if now == "array above" else "d")
    assert (pool.list(), pool.open(name)[0]) == ([name], 7)
