"""Anyone can make a name under any prefix. That gives no say in a dataset, a lock or a backup."""

import contextlib
import ctypes
import hashlib
import json
import os
import pwd
import subprocess
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import _backups, _staging, housekeeping
from saltpan.transfer import export_dataset, import_files
from saltpan.xarray import write_dataset

OWNER, COLLEAGUE, READER, STRANGER, PROJECT = 12001, 12002, 12003, 12004, 12100
OCEAN = xr.Dataset({"temp": ("depth", [20.0, 15.0])})
DATES = {"bounds": "temp", "units": "days since 2000-01-01"}

pytestmark = pytest.mark.filterwarnings("ignore:.*mixes")


@pytest.fixture
def be(stand_ins, pool, second_user, public_dir):
    """Makes this process another user for a block. The first two share a group."""
    # The interpreter may live where only root can look, so import all that is needed first.
    write_dataset(OCEAN, "first", pool=pool)
    export_dataset(pool, "first", public_dir / "in.nc")
    import_files(pool, [public_dir / "in.nc"], "first/again", along="depth")
    opened(pool, "first").load()
    for name in pool.list():
        pool.delete(name)

    @contextlib.contextmanager
    def user(uid, umask=0o022, also_in=()):
        gid, groups, umask = os.getegid(), os.getgroups(), os.umask(umask)
        os.setgroups([PROJECT] * (uid in (OWNER, COLLEAGUE)) + [*also_in])
        os.setegid(uid), os.seteuid(uid)
        try:
            yield stand_ins.connect(1)
        finally:
            os.seteuid(0), os.setegid(gid), os.setgroups(groups), os.umask(umask)

    return user


def opened(pool, name="d", **options):
    return xr.open_dataset(name, engine="saltpan", pool=pool, **options)


def share(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
        pool.chown("d/temp", group=PROJECT), pool.chmod("d/temp", 0o664)


@pytest.mark.parametrize("mode", [0o600, 0o644, 0o666])
def test_colleagues_share_a_dataset_and_a_stranger_changes_nothing_in_it(be, mode):
    share(be)
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
    for uid in (OWNER, COLLEAGUE, READER):
        with be(uid) as pool, warnings.catch_warnings(action="error"):
            assert sorted(opened(pool)) == ["salt", "temp"]
    with be(STRANGER) as pool:
        claim = {saltpan.array.LAYOUT_KEY: {"joins": [OWNER, COLLEAGUE]}}
        pool.create("d/z", 0, attrs=DATES | claim, mode=mode)
    for uid, owners in ((OWNER, None), (COLLEAGUE, None), (READER, [OWNER, COLLEAGUE])):
        with be(uid) as pool:
            found = opened(pool, **({"owners": owners} if owners else {}))
            assert (sorted(found), found.temp.values.tolist()) == (["salt", "temp"], [20, 15])
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied):
        opened(pool)


@pytest.mark.parametrize("mode", [0o600, 0o666])
def test_a_stranger_keeps_an_owner_from_nothing(be, public_dir, mode):
    (out := public_dir / "out").mkdir()
    os.chown(out, OWNER, OWNER)
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool:
        pool.create("d/depth", 2, dims=["depth"], mode=mode)
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", mode="w", pool=pool)
        write_dataset(OCEAN, "d", append_dim="depth", pool=pool)
        import_files(pool, [public_dir / "in.nc"], "d", along="depth", append=True)
        assert housekeeping.truncate(pool, "d", 3, along="depth") == ["d/temp"]
        write_dataset(xr.Dataset({"new": 1}), "d", mode="a", pool=pool)
        assert (pool.open("d/new").mode, pool.open("d/temp").mode) == (0o644, 0o644)
        assert export_dataset(pool, "d", out / "d.nc") == ["d/new", "d/temp"]
        assert "d/temp" in housekeeping.back_up(pool, "d", out / "backup")
        pool.create_snapshot("s", "d")
        assert housekeeping.restore_snapshot(pool, "s") == ["d/new", "d/temp"]
        with pytest.warns(match="d/depth"):
            pool.move("d", "e")
        assert opened(pool, "e").temp.values.tolist() == [20, 15, 20]


def test_a_stranger_who_keeps_renaming_large_attributes_locks_no_owner_out(stand_ins, pool, be):
    """They are more than a page of changes, so no listing that has them is ever whole."""
    write_dataset(OCEAN, "d", pool=pool)
    code = """
        import threading
        names = [pool.create(f"d/{n}", 1, attrs={"a": "x" * 900_000}).name for n in range(6)]
        def rotate():
            while True:
                pool.rename(dict(zip(names, names[1:] + names[:1])))
        for _ in range(4):
            threading.Thread(target=rotate, daemon=True).start()
        print("ready"), input()
    """
    stand_ins.start(1, code, uid=STRANGER).hear()
    assert opened(pool).temp.values.tolist() == [20, 15]


def test_a_variable_is_not_added_to_a_dataset_that_its_writer_may_not_write(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied):
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)


def test_a_colleague_with_a_private_umask_writes_a_shared_dataset(be):
    share(be)
    with be(COLLEAGUE, 0o077) as pool:
        write_dataset(OCEAN + 1, "d", mode="a", pool=pool)
        write_dataset(OCEAN, "d", append_dim="depth", pool=pool)
        assert opened(pool).temp.values.tolist() == [21, 16, 20, 15]


@pytest.mark.parametrize("mode", ["a", "w"])
@pytest.mark.parametrize("planted", ["d/x", "d/temp"])
def test_an_operators_private_dataset_does_not_go_to_whoever_came_first(be, planted, mode):
    with be(STRANGER) as pool:
        pool.create(planted, 2, dims=["depth"], mode=0o666)
    with be(0, 0o077) as pool, pytest.raises(saltpan.PermissionDenied):
        write_dataset(OCEAN, "d", mode=mode, pool=pool)


@pytest.mark.parametrize("mode", ["a", "w"])
def test_an_operators_dataset_does_not_go_to_whoever_comes_meanwhile(stand_ins, pool, be, mode):
    def plant(values):
        stand_ins.run(1, "pool.create('d/x', 0, mode=0o666)", uid=STRANGER)
        return values

    slow = OCEAN.temp.chunk().data.map_blocks(plant, meta=np.empty(0))
    write_dataset(xr.Dataset({"temp": ("depth", slow)}), "d", mode=mode, pool=pool)
    assert pool.open("d/temp").owner == 0


def test_colleagues_take_turns_although_a_stranger_has_the_locks_name(stand_ins, be):
    share(be)
    name = ".staging/append-" + hashlib.sha256(b"d").hexdigest()[:32]
    hold = "with pool.create(sys.argv[1], 1, mode=0o666).update(): print('held'), input()"
    stand_ins.start(1, hold, name, uid=STRANGER).hear()
    code = """
        from saltpan import _staging
        os.setgroups([int(sys.argv[2])]), os.setgid(int(sys.argv[1])), os.setuid(int(sys.argv[1]))
        pool = saltpan.connect()
        for _ in range(15):
            with _staging.append_lock(pool, "d"):
                pool.open("d/temp")[0] = pool.open("d/temp")[0] + 1
    """
    users = [OWNER, OWNER, COLLEAGUE, COLLEAGUE]
    for program in [stand_ins.start(n % 3, code, uid, PROJECT) for n, uid in enumerate(users)]:
        program.finish()
    assert stand_ins.connect().open("d/temp")[0] == 20 + 60


def test_a_stranger_cannot_take_the_place_where_an_import_is_staged(be):
    with be(STRANGER) as pool:
        pool.create(f"{_staging.RESUMABLE_PREFIX}key", 1, mode=0o600)
    with be(OWNER) as pool:
        with contextlib.suppress(KeyboardInterrupt), _staging.stage(pool, "d", "key") as first:
            raise KeyboardInterrupt
        with _staging.stage(pool, "d", "key") as second:
            assert second.lockfile == first.lockfile


def test_a_stranger_cannot_take_the_name_of_a_staged_variable(stand_ins, pool, second_user):
    code = """
        import contextlib
        with contextlib.suppress(saltpan.PermissionDenied):
            pool.create(sys.argv[1] + "/a", 1)
        with contextlib.suppress(saltpan.PermissionDenied):
            pool.rename({pool.create("b", 1).name: sys.argv[1] + "/b"})
    """
    with _staging.stage(pool, "d") as stage:
        stand_ins.run(1, code, stage.root, uid=second_user)
        assert pool.list(stage.root) == []


@pytest.mark.parametrize("size", [1 << 40, 1 << 60])
def test_a_backup_says_what_it_left_out_and_restores_the_rest(pool, be, tmp_path, size):
    pool.create("ours", 4, "u1")[:] = 7
    with be(STRANGER) as theirs:
        theirs.create("a-vast-one", size, "u1", fill_value=1)[0] = 2
    with pytest.raises(OSError, match="all but 'a-vast-one'"):
        housekeeping.back_up(pool, "", tmp_path / "backup")
    assert housekeeping.restore_backup(pool, tmp_path / "backup", to="back") == ["back/ours"]


@pytest.mark.parametrize("fill", [1, 0], ids=["fill", "control"])
def test_a_strangers_fill_values_leave_a_backup_room_for_the_rest(pool, be, tmp_path, fill):
    """They cost no quota, and are no holes in a file. These would take the disk's last page."""
    with be(OWNER) as ours:
        ours.create("ours", 3 << 20, "u1", fill_value=9, attrs={"a": "é" * 9000})[: 1 << 19] = 7
    with be(STRANGER) as theirs:
        for number, power in enumerate([*range(22, 11, -1), 24, *[20] * 8, *[16] * 17, *[12] * 17]):
            theirs.create(f"theirs/{number}", (1 << power) - 128, "u1", fill_value=fill)
    mount = ["mount", "-t", "tmpfs", "-o", "size=8M", "tmpfs", tmp_path]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount a small file system")
    try:
        with pytest.raises(OSError, match="all but 'theirs/") if fill else contextlib.nullcontext():
            housekeeping.back_up(pool, "", tmp_path / "backup")
        housekeeping.restore_backup(pool, tmp_path / "backup", "ours", to="back")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
    assert np.array_equal(pool.open("back")[:], pool.open("ours")[:])


@pytest.mark.parametrize("way", ["scattered", "empty"])
def test_a_strangers_few_bytes_leave_a_backup_room_for_the_rest(pool, be, tmp_path, way):
    with be(OWNER) as ours:
        ours.create("work", 1 << 20, "u1")[:] = 7
    with be(STRANGER) as theirs:
        if way == "scattered":
            theirs.create("theirs/0", 16 << 20, "u1")[:: 4 << 20] = 1
        for number in range(400 if way == "empty" else 0):
            theirs.create(f"theirs/{number}", 0, "u1")
    mount = ["mount", "-t", "tmpfs", "-o", "size=2M", "tmpfs", tmp_path]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount a small file system")
    try:
        with pytest.raises(OSError, match="all but 'theirs/"):
            housekeeping.back_up(pool, "", tmp_path / "backup")
        housekeeping.restore_backup(pool, tmp_path / "backup", "work", to="back")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
    assert (pool.open("back")[:] == 7).all()


def test_an_array_that_is_purged_during_a_backup_stops_no_other(pool, be, tmp_path, monkeypatch):
    pool.create("ours", 4, "u1")[:] = 7
    with be(STRANGER) as theirs:
        theirs.create("theirs", 4, "u1")[:] = 1
    pool.create_snapshot("s")
    fixed = pool.open_snapshot("s")
    monkeypatch.setattr(pool, "open_snapshot", lambda _: fixed)
    with be(STRANGER) as theirs:
        theirs.delete("theirs"), theirs.purge("theirs")
    with contextlib.suppress(OSError):
        housekeeping.back_up(pool, "", tmp_path / "backup", snapshot="s")
    assert "back/ours" in housekeeping.restore_backup(pool, tmp_path / "backup", to="back")


@pytest.mark.parametrize("edit", ["none", "name", "owner", "group", "file", "link"])
def test_an_operator_restores_from_a_users_folder_only_what_is_that_users(pool, be, tmp_path, edit):
    pool.create("precious", 4, "u1", mode=0o600)[:] = 7
    pool.create("theirs", 4, "u1").chown(STRANGER, STRANGER)
    housekeeping.back_up(pool, "theirs", folder := tmp_path / "backup")
    for each in folder.iterdir():
        os.chown(each, STRANGER, STRANGER)
    (secret := tmp_path / "secret").write_bytes((folder / "0.npy").read_bytes())
    (folder / "link").symlink_to(secret)
    entries = json.loads((folder / "manifest.json").read_text())["arrays"]
    entries[0] |= {
        "name": {"name": "precious"},
        "owner": {"owner": OWNER},
        "group": {"group": PROJECT},
        "file": {"file": str(secret)},
        "link": {"file": "link"},
    }.get(edit, {})
    (folder / "manifest.json").write_text(json.dumps({"format": 1, "arrays": entries}))
    refused = pytest.raises((OSError, saltpan.PermissionDenied))
    with contextlib.nullcontext() if edit == "none" else refused:
        housekeeping.restore_backup(pool, folder, overwrite=True)


def test_a_prefix_with_a_slash_before_it_is_restored_under_the_right_name(pool):
    pool.create("d/a", 1)
    pool.create_snapshot("s", "d")
    assert housekeeping.restore_snapshot(pool, "s", "/d", to="e") == ["e/a"]


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_variable_that_is_moved_into_a_dataset_brings_no_global_attributes(pool, is_renamed):
    own = {"a": 1, "b": 2} if is_renamed else {"a": 1}
    write_dataset(xr.Dataset(own, attrs={"title": "ours"}), "c" if is_renamed else "d", pool=pool)
    if is_renamed:
        pool.move("c", "d")
    write_dataset(xr.Dataset({"x": 1, "y": 2, "z": 3}, attrs={"title": "theirs"}), "e", pool=pool)
    pool.move("e/z", "d/z")
    assert opened(pool).attrs == {"title": "ours"}


def test_a_backup_does_not_make_a_strangers_array_the_owners(be, public_dir):
    """An ordinary user owns all that they restore, and trusts what they own."""
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool:
        pool.create("d/z", 0, attrs=DATES)
    with be(OWNER) as pool:
        housekeeping.back_up(pool, "d", public_dir / "backup")
        with pytest.warns(match="d/z"):
            housekeeping.restore_backup(pool, public_dir / "backup", "d", to="e")
        assert opened(pool, "e").temp.values.tolist() == [20, 15]


def test_a_colleagues_new_group_does_not_let_a_stranger_in(be):
    """The stranger has another group in common with the colleague, such as `users`."""
    share(be)
    with be(STRANGER) as pool:
        pool.create("d/z", 0, attrs=DATES, mode=0o664)
    with be(COLLEAGUE, also_in=[STRANGER]) as pool:
        write_dataset(OCEAN, "d", group="forecast", pool=pool)
        pool.chown("d/forecast/temp", group=PROJECT)
    with be(OWNER) as pool:
        assert opened(pool).temp.values.tolist() == [20, 15]


def test_an_operator_adds_a_variable_to_a_dataset_of_colleagues(be, public_dir):
    share(be)
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
    with be(0) as pool:
        write_dataset(OCEAN.rename(temp="mask"), "d", mode="a", pool=pool)
        assert len(export_dataset(pool, "d", public_dir / "d.nc")) == 3
    for uid in (OWNER, COLLEAGUE, READER, 0):
        with be(uid) as pool:
            assert sorted(opened(pool)) == ["mask", "salt", "temp"]


def test_a_truncation_names_the_arrays_that_it_leaves_longer(be):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
        with pytest.warns(match="d/temp"):
            housekeeping.truncate(pool, "d", 1, along="depth")


def test_a_shared_dataset_that_is_made_read_only_keeps_its_colleagues_variables(be):
    share(be)
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
    with be(OWNER) as pool:
        pool.chmod("d/temp", 0o444)
    for uid in (OWNER, READER):
        with be(uid) as pool:
            assert sorted(opened(pool)) == ["salt", "temp"]


def test_a_colleagues_variables_stay_when_the_dataset_is_closed_moved_and_restored(be):
    share(be)
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN, "d", group="forecast", pool=pool)
    with be(OWNER) as pool:
        write_dataset(xr.Dataset(attrs={"title": "final"}), "d", mode="a", pool=pool)
        pool.chmod("d/temp", 0o444)
    with be(0) as pool:
        pool.move("d", "e")
        pool.create_snapshot("s", "e")
        housekeeping.restore_snapshot(pool, "s")
    with be(READER) as pool:
        assert sorted(opened(pool, "e")) == ["forecast/temp", "temp"]


@pytest.mark.open_bug("SEC21", strict=True)
def test_a_stranger_locks_no_reader_out(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool:
        pool.create("d/z", 0)
    with be(READER) as pool:
        assert opened(pool).temp.values.tolist() == [20, 15]


@pytest.mark.parametrize("since", ["replaced", "restored", "given away"])
@pytest.mark.parametrize("mode", [0o600, 0o666])
def test_a_reader_gets_no_older_array_that_a_stranger_moves_in(be, public_dir, since, mode):
    with be(STRANGER) as pool:
        pool.create("old", 0, attrs=DATES, mode=mode)
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
        pool.create_snapshot("s", "d")
    with be(STRANGER) as pool:
        pool.move("old", "d/z")
    with be(0 if since == "given away" else OWNER) as pool:
        if since == "replaced":
            write_dataset(OCEAN, "d", mode="w", pool=pool)
        elif since == "restored":
            pool.delete("d/temp")
            housekeeping.restore_snapshot(pool, "s")
        else:
            pool.chown("d/temp", COLLEAGUE)
    with be(READER) as pool:
        with pytest.raises(saltpan.PermissionDenied):
            opened(pool)
        found = opened(pool, owners=[COLLEAGUE if since == "given away" else OWNER])
        assert found.to_dict()["data_vars"]["temp"]["data"] == [20, 15]
    with be(0) as pool:
        pool.create_snapshot("mixed", "d")
        with pytest.raises(saltpan.PermissionDenied, match="d/z"):
            export_dataset(pool, "d", public_dir / "d.nc", snapshot="mixed")


@pytest.mark.parametrize("how", ["deleted", "moved", "left"])
def test_a_stranger_who_leaves_and_returns_does_not_get_the_readers(be, how):
    with be(STRANGER) as pool:
        pool.create("d/z", 0)
    with be(OWNER) as pool:
        pool.create("d/temp", 2, dims=["depth"])
    with be(STRANGER if how == "left" else 0) as pool:
        pool.move("d/z", "z") if how == "moved" else pool.delete("d/z")
    with be(STRANGER) as pool:
        write_dataset(OCEAN, "e", pool=pool)
        pool.rename({"e/temp": "d/salt"})
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied):
        opened(pool)


def test_a_reader_gets_no_strangers_array_if_an_operator_deletes_one_of_the_owners(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN.assign(salt=OCEAN.temp), "d", pool=pool)
    with be(STRANGER) as pool:
        pool.create("d/z", 0)
    with be(0) as pool:
        pool.delete("d/salt")
    with be(READER) as pool:
        with pytest.raises(saltpan.PermissionDenied, match="owners="):
            opened(pool)
        assert list(opened(pool, owners=[OWNER])) == ["temp"]


def test_a_reader_gets_nobodys_arrays_in_a_folder_of_datasets_or_in_an_older_snapshot(be):
    for uid, name in ((OWNER, "all/d"), (STRANGER, "all/e")):
        with be(uid) as pool:
            write_dataset(OCEAN, name, pool=pool)
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied):
        opened(pool, "all")
    with be(STRANGER) as pool:
        pool.create("all/d/z", 0)
    with be(0) as pool:
        pool.create_snapshot("s")
        pool.delete("all/d/temp"), pool.delete("all/d/z")
    for uid in (STRANGER, OWNER):
        with be(uid) as pool:
            pool.create(f"all/d/{uid}", 0)
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied):
        opened(pool, "all/d", snapshot="s")


def test_an_array_that_a_colleague_creates_in_another_group_is_a_variable(be):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]


def test_an_operator_backs_up_a_users_template_by_its_datasets_name(be, tmp_path, monkeypatch):
    monkeypatch.setattr(_backups, "_UNWRITTEN_BYTES", 1000)
    with be(OWNER) as pool:
        pool.create("d/time", 4)[:] = 1
        pool.create("d/temp", 10_000)[0] = 1
    with be(0) as pool:
        assert housekeeping.back_up(pool, "d", tmp_path / "backup") == ["d/temp", "d/time"]


def test_a_restore_names_what_its_backup_left_out(pool, be, tmp_path):
    pool.create("ours", 4)
    with be(OWNER) as theirs:
        theirs.create("d/time", 4)[:] = 1
        theirs.create("d/temp", 1 << 40)[0] = 1
    with pytest.raises(OSError, match="all but"):
        housekeeping.back_up(pool, "", tmp_path / "backup")
    with pytest.warns(match="lacks 'd/temp'"):
        housekeeping.restore_backup(pool, tmp_path / "backup", "d", to="e")
    with warnings.catch_warnings(action="error"):
        housekeeping.restore_backup(pool, tmp_path / "backup", "ours", to="back")


@pytest.mark.parametrize(("umask", "mode"), [(0o002, 0o660), (0o027, 0o640), (0o077, 0o600)])
def test_a_colleagues_umask_speaks_for_the_group_that_shares_the_dataset(be, umask, mode):
    share(be)
    with be(OWNER) as pool:
        pool.chmod("d/temp", 0o660)
    with be(COLLEAGUE, umask) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
        assert (pool.open("d/salt").group, pool.open("d/salt").mode) == (PROJECT, mode)


def test_a_reader_restores_no_copy_of_a_dataset_that_has_a_strangers_array(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "all/d", pool=pool)
    with be(STRANGER) as pool:
        write_dataset(OCEAN, "all/e", pool=pool)
    with be(READER) as pool:
        pool.create_snapshot("apart", "all")
        assert len(housekeeping.restore_snapshot(pool, "apart", "all", to="copy")) == 2
    with be(STRANGER) as pool:
        pool.create("all/d/z", 0, attrs=DATES)
    with be(READER) as pool:
        pool.create_snapshot("mixed", "all")
        with pytest.raises(saltpan.PermissionDenied, match="all/d/z"):
            housekeeping.restore_snapshot(pool, "mixed", "all/d", to="second")


def test_one_users_attributes_leave_room_for_the_snapshot_of_a_backup(start_pool, second_user):
    """A snapshot has a copy of them, and the user's share is more than half of the room."""
    stand_ins = start_pool(1)
    code = """
        import contextlib, itertools
        with contextlib.suppress(saltpan.NoSpace):
            for n in itertools.count():
                pool.create(f"theirs/{n}", 1, attrs={"a": "x" * 900_000})
    """
    stand_ins.run(0, code, uid=second_user)
    stand_ins.command("snapshot", "create", "nightly", "/")
    stand_ins.run(0, "pool.create('more', 1, attrs={'a': 'x' * 900_000})", uid=second_user + 1)


def test_a_backup_needs_no_named_snapshot_for_more_arrays_than_a_transaction_has(
    start_pool, tmp_path, monkeypatch
):
    pool = start_pool(1).connect(0)
    with ThreadPoolExecutor(16) as threads:
        arrays = list(threads.map(lambda n: pool.create(f"{n:05}", 1, "u1"), range(16_400)))
    arrays[-1][:] = 1

    def save_the_last(fixed, *_, **__):
        arrays[-1][:] = 2
        return [{"count": len(fixed), "value": int(fixed[-1][0])}], {}, None

    monkeypatch.setattr(_backups, "save_all", save_the_last)
    housekeeping.back_up(pool, "", tmp_path / "backup")
    manifest = json.loads((tmp_path / "backup/manifest.json").read_text())
    assert manifest["arrays"] == [{"count": 16_400, "value": 1}]


def test_a_stranger_who_comes_while_a_dataset_is_staged_does_not_get_its_readers(stand_ins, be):
    pool = stand_ins.connect(1)
    write_dataset(OCEAN, "theirs", pool=pool)
    pool.chown("theirs/temp", STRANGER, STRANGER)

    def plant(values):
        stand_ins.run(1, "pool.move('theirs/temp', 'd/x')", uid=STRANGER)
        return values

    slow = OCEAN.temp.chunk().data.map_blocks(plant, meta=np.empty(0))
    write_dataset(xr.Dataset({"temp": ("depth", slow)}), "d", pool=pool)
    pool.chown("d/temp", OWNER, OWNER)
    with be(READER) as pool:
        with pytest.raises(saltpan.PermissionDenied, match="owners="):
            opened(pool)
        assert sorted(opened(pool, owners=[OWNER])) == ["temp"]


@pytest.mark.parametrize("how", ["restored", "moved", "group"])
def test_a_stranger_who_came_first_does_not_get_the_readers_of_a_dataset(be, how):
    name = "e/g" if how == "group" else "d"
    with be(OWNER) as pool:
        write_dataset(OCEAN, "e", pool=pool)
        pool.create_snapshot("s", "e")
    with be(STRANGER) as pool:
        write_dataset(OCEAN.rename(temp="x"), "theirs", pool=pool)
        pool.move("theirs/x", f"{name}/x")
    with be(OWNER) as pool:
        if how == "restored":
            housekeeping.restore_snapshot(pool, "s", "e", to="d")
        elif how == "moved":
            pool.move("e/temp", "d/temp")
        else:
            write_dataset(OCEAN.expand_dims("y"), "e", group="g", mode="w", pool=pool)
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied, match="owners="):
        opened(pool, name)


def test_a_reader_does_not_get_one_users_part_of_a_folder_of_arrays(be):
    for uid in (STRANGER, OWNER):
        with be(uid) as pool:
            pool.create(f"results/{uid}", 1)
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied, match="owners="):
        opened(pool, "results")


def test_a_reader_gets_no_strangers_variable_of_another_dataset(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool:
        write_dataset(OCEAN, "theirs", pool=pool)
        pool.move("theirs/temp", "d/x")
    with be(READER) as pool:
        with pytest.raises(saltpan.PermissionDenied, match="owners="):
            opened(pool)
        assert sorted(opened(pool, owners=[OWNER])) == ["temp"]


def test_a_colleagues_array_that_others_may_write_lets_none_of_them_in(be):
    share(be)
    with be(STRANGER) as pool:
        pool.create("d/z", 2, dims=["depth"])
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=0o666)
    with be(OWNER) as pool:
        assert "z" not in opened(pool)


def test_a_colleagues_array_stays_when_the_variable_with_its_note_goes(be):
    share(be)
    with be(OWNER) as pool:
        pool.create("d/a", 2, dims=["depth"], mode=0o664)
        pool.chown("d/a", group=PROJECT)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        pool.delete("d/temp")
        assert sorted(opened(pool)) == ["a", "salt"]


def test_a_colleagues_array_lets_no_stranger_in_and_stays_in_a_closed_dataset(be):
    share(be)
    for uid, name in ((STRANGER, "d/z"), (COLLEAGUE, "d/salt")):
        with be(uid, also_in=[PROJECT + 1]) as pool:
            pool.create(name, 2, dims=["depth"])
    with be(OWNER) as pool:
        pool.chmod("d/temp", 0o444)
        assert sorted(opened(pool)) == ["salt", "temp"]
    with be(COLLEAGUE) as pool:  # Making an array there is no consent to trust its owner.
        assert sorted(opened(pool)) == ["salt"]


@pytest.mark.parametrize("layout", [5, {"joins": 5}, {"joins": ["a", 1]}])
def test_no_note_in_anothers_shared_array_stops_a_colleagues_create(be, layout):
    share(be)
    with be(STRANGER, also_in=[PROJECT]) as pool:
        pool.create("d/a", 0, attrs={saltpan.array.LAYOUT_KEY: layout}, mode=0o664)
        pool.chown("d/a", group=PROJECT)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
        assert COLLEAGUE in saltpan._owners._joined(pool, pool.open("d/temp")._describe())


def test_a_page_of_a_strangers_arrays_does_not_hide_a_shared_dataset(be):
    share(be)
    with be(STRANGER) as pool, ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda n: pool.create(f"d/{n}", 0), range(1100)))
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]


@pytest.mark.parametrize("attrs", ["", '{"big": 123456789012345678901234567890}', None])
def test_an_array_that_a_colleagues_c_program_creates_is_a_variable(be, stand_ins, attrs):
    library = ctypes.CDLL(str(Path(saltpan.__file__).parent / "lib/libsaltpan.so"))
    share(be)
    with be(OWNER) as pool:
        if attrs is not None:
            pool._change("SetAttrs", name="d/temp", attrs=attrs, replacing=None)
        before = dict(pool.open("d/temp").attrs)
    for uid, name in ((STRANGER, b"d/z"), (COLLEAGUE, b"d/salt")):
        with be(uid, also_in=[PROJECT + 1]):
            handle, array, shape = ctypes.c_void_p(), ctypes.c_void_p(), (ctypes.c_int64 * 1)(2)
            assert not library.saltpan_connect_to(bytes(stand_ins.dir), 1, ctypes.byref(handle))
            assert not library.saltpan_create(handle, name, b"f8", 1, shape, 0, ctypes.byref(array))
            library.saltpan_close(array), library.saltpan_disconnect(handle)
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]
        ignored = {saltpan.array.LAYOUT_KEY: None}
        assert repr(dict(pool.open("d/temp").attrs) | ignored) == repr(before | ignored)


@pytest.fixture
def listed():
    """Two users whom the system's database knows, and a group that it gives only the first.

    Their arrays do not show it, since `be` gives each user the group of their own number.
    """
    users = [it for it in pwd.getpwall() if it.pw_uid]
    member = next(it for it in users if it.pw_gid not in (0, it.pw_uid))
    groups = {it.pw_uid: [it.pw_uid, *os.getgrouplist(it.pw_name, it.pw_gid)] for it in users}
    other = next(uid for uid in groups if member.pw_gid not in groups[uid])
    return member.pw_uid, other, member.pw_gid


@pytest.mark.parametrize("mode", [0o644, 0o664, 0o666])
def test_the_systems_database_tells_a_colleague_from_a_stranger(be, listed, mode):
    colleague, stranger, project = listed
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(colleague, also_in=[project]) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=mode)
    with be(stranger) as pool:
        pool.create("d/z", 2, dims=["depth"], mode=mode)
    with be(OWNER, also_in=[project]) as pool:
        pool.chown("d/temp", group=project)
        assert sorted(opened(pool)) == ["temp"]
        pool.chmod("d/temp", 0o664)
        assert sorted(opened(pool)) == ["salt", "temp"]


def test_a_move_does_not_leave_a_listed_colleagues_array_behind(be, listed):
    colleague, _, project = listed
    with be(colleague, also_in=[project]) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER, also_in=[project]) as pool:
        pool.create("d/temp", 2, dims=["depth"], mode=0o664)
        pool.chown("d/temp", group=project)
        with pytest.raises(saltpan.PermissionDenied):
            pool.move("d", "e")
        assert sorted(opened(pool)) == ["salt", "temp"]


@pytest.mark.parametrize("mode", [0o600, 0o640])
def test_a_listed_colleagues_private_array_does_not_close_the_dataset(be, listed, mode):
    colleague, _, project = listed
    with be(colleague, also_in=[project]) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=mode)
    with be(OWNER, also_in=[project]) as pool:
        pool.create("d/temp", 2, dims=["depth"], mode=0o664)
        pool.chown("d/temp", group=project)
        write_dataset(OCEAN, "d", mode="r+", pool=pool)
        assert opened(pool).equals(OCEAN)
        with pytest.warns(UserWarning, match="stays"):
            pool.move("d", "e")


def test_a_new_variable_does_not_pass_trust_on_through_a_listed_colleague(be, listed):
    colleague, stranger, project = listed
    with be(colleague, also_in=[project, PROJECT]) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=0o666)
        pool.chown("d/salt", group=PROJECT)
    with be(stranger) as pool:
        pool.create("d/z", 2, dims=["depth"])
    with be(OWNER, also_in=[project]) as pool:
        pool.create("d/temp", 2, dims=["depth"], mode=0o664)
        pool.chown("d/temp", group=project)
        write_dataset(OCEAN.rename(temp="u"), "d", mode="a", pool=pool)
        assert sorted(opened(pool)) == ["salt", "temp", "u"]


def test_an_array_that_a_colleague_made_before_the_dataset_was_shared_is_a_variable(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        pool.chown("d/temp", group=PROJECT), pool.chmod("d/temp", 0o664)
        assert sorted(opened(pool)) == ["salt", "temp"]


def made_before_it_is_shared(be, **modes):
    with be(COLLEAGUE) as pool:
        for name, mode in modes.items():
            pool.create(f"d/{name}", 2, dims=["depth"], mode=mode)
    with be(OWNER) as pool:
        pool.create("d/temp", 2, dims=["depth"], mode=0o664).chown(group=PROJECT)


def test_a_colleagues_private_array_takes_none_of_their_others_out(be, public_dir):
    made_before_it_is_shared(be, salt=0o644, scratch=0o600, wind=0o640)
    with be(STRANGER, also_in=[PROJECT + 1]) as pool:
        pool.create("d/z", 2, dims=["depth"], mode=0o666)
    (out := public_dir / "out").mkdir()
    os.chown(out, OWNER, OWNER)
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]
        assert export_dataset(pool, "d", out / "d.nc") == ["d/salt", "d/temp"]
        with pytest.raises(saltpan.PermissionDenied):
            pool.move("d", "e")
    with be(OWNER, also_in=[COLLEAGUE]) as pool:
        assert sorted(opened(pool)) == ["salt", "temp", "wind"]


@pytest.mark.parametrize("how", ["create", "move", "write_dataset"])
def test_one_who_has_left_the_group_keeps_their_variable_and_adds_no_other(be, stand_ins, how):
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN.rename(temp="z"), "theirs", pool=pool)
    made_before_it_is_shared(be, salt=0o644)
    with be(COLLEAGUE):
        os.seteuid(0), os.setgroups([]), os.seteuid(COLLEAGUE)
        pool = stand_ins.connect(1)
        if how == "create":
            pool.create("d/z", 2, dims=["depth"])
        elif how == "move":
            pool.rename({"theirs/z": "d/z"})
        else:
            write_dataset(OCEAN.rename(temp="z"), "d", mode="a", pool=pool)
    with be(OWNER) as pool, pytest.warns(match="d/z"):
        assert sorted(opened(pool)) == ["salt", "temp"]


def test_a_colleague_with_no_note_stays_in_a_snapshot_and_in_what_an_operator_restores(be):
    made_before_it_is_shared(be, salt=0o644)
    with be(0) as pool:
        pool.create_snapshot("s", "d")
        pool.delete("d/salt")
        housekeeping.restore_snapshot(pool, "s", "d", to="e")
    with be(OWNER) as pool:
        assert sorted(opened(pool, snapshot="s")) == sorted(opened(pool, "e")) == ["salt", "temp"]


def test_a_colleague_with_no_note_stays_in_a_backup_that_the_owner_restores(be, public_dir):
    made_before_it_is_shared(be, salt=0o644)
    with be(STRANGER) as pool:
        pool.create("d/z", 2, dims=["depth"])
    with be(OWNER) as pool:
        housekeeping.back_up(pool, "d", public_dir / "backup")
        restored = housekeeping.restore_backup(pool, public_dir / "backup", "d", to="e")
        assert restored == ["e/salt", "e/temp"]


@contextlib.contextmanager
def having_left(be, stand_ins):
    with be(COLLEAGUE):
        os.seteuid(0), os.setgroups([]), os.seteuid(COLLEAGUE)
        yield stand_ins.connect(1)


@pytest.mark.parametrize("change", ["attrs", "chmod", "rename", "delete"])
def test_a_snapshot_keeps_the_variable_of_one_who_later_leaves(be, stand_ins, change):
    made_before_it_is_shared(be, salt=0o644)
    with be(STRANGER) as pool:
        pool.create("d/z", 2, dims=["depth"])
    with be(OWNER) as pool:
        pool.create_snapshot("s", "d")
    with having_left(be, stand_ins) as pool:
        pool.create("elsewhere", 1)
        if change == "attrs":
            pool.open("d/salt").attrs["units"] = "psu"
        elif change == "chmod":
            pool.chmod("d/salt", 0o664)
        elif change == "rename":
            pool.rename({"d/salt": "salt"})
        else:
            pool.delete("d/salt")
    with be(OWNER) as pool:
        assert sorted(opened(pool, snapshot="s")) == ["salt", "temp"]
        assert housekeeping.restore_snapshot(pool, "s", "d", to="e") == ["e/salt", "e/temp"]


@pytest.mark.parametrize("leaves", ["before", "after"])
def test_a_backup_keeps_the_variable_of_one_who_leaves(be, stand_ins, public_dir, leaves):
    made_before_it_is_shared(be, salt=0o644)
    with be(STRANGER) as pool:
        pool.create("d/z", 2, dims=["depth"])
    for moment in ("before", "backup", "after"):
        if moment == leaves:
            with having_left(be, stand_ins) as pool:
                pool.create("elsewhere", 1)
        elif moment == "backup":
            with be(OWNER) as pool:
                housekeeping.back_up(pool, "d", public_dir / "backup")
    with be(OWNER) as pool:
        restored = housekeeping.restore_backup(pool, public_dir / "backup", "d", to="e")
        assert restored == ["e/salt", "e/temp"]


@pytest.mark.parametrize("how", ["create", "move", "attrs"])
def test_no_snapshot_or_backup_takes_what_one_did_after_leaving(be, stand_ins, public_dir, how):
    with be(COLLEAGUE) as pool:
        pool.create("d/z" if how == "attrs" else "z", 2, dims=["depth"])
    made_before_it_is_shared(be, salt=0o644)
    with having_left(be, stand_ins) as pool:
        if how == "create":
            pool.create("d/z", 2, dims=["depth"])
        elif how == "move":
            pool.rename({"z": "d/z"})
        else:
            pool.open("d/z").attrs.update(DATES)
    with be(OWNER) as pool:
        pool.create_snapshot("s", "d")
    with having_left(be, stand_ins) as pool:
        pool.rename({"d/z": "away"})
    with be(OWNER) as pool:
        assert sorted(opened(pool, snapshot="s")) == ["salt", "temp"]
        housekeeping.back_up(pool, "d", public_dir / "backup", snapshot="s")
        restored = housekeeping.restore_backup(pool, public_dir / "backup", "d", to="e")
        assert restored == ["e/salt", "e/temp"]


@pytest.mark.parametrize("change", ["attrs", "chmod", "rename", "chown"])
def test_a_snapshot_from_after_one_has_left_keeps_their_variable(be, stand_ins, change):
    made_before_it_is_shared(be, salt=0o644)
    with having_left(be, stand_ins) as pool:
        pool.create("elsewhere", 1)
    with be(OWNER) as pool:
        pool.create_snapshot("s", "d")
        unnamed = pool.snapshot("d")
    with having_left(be, stand_ins) as pool:
        if change == "attrs":
            pool.open("d/salt").attrs["units"] = "psu"
        elif change == "chmod":
            pool.chmod("d/salt", 0o664)
        elif change == "rename":
            pool.rename({"d/salt": "salt"})
    if change == "chown":
        stand_ins.connect().chown("d/salt", STRANGER)
    with be(OWNER) as pool:
        for snapshot in ("s", unnamed):
            assert sorted(opened(pool, snapshot=snapshot)) == ["salt", "temp"]
        assert housekeeping.restore_snapshot(pool, "s", "d", to="e") == ["e/salt", "e/temp"]


def test_a_member_cannot_plant_values_by_sharing_an_array_with_the_group(be):
    """The one who made "d/salt" never agreed to share "d", until they share an array too."""
    made_before_it_is_shared(be, salt=0o644)
    with be(COLLEAGUE) as pool, pytest.warns(match="d/temp"):
        assert sorted(opened(pool)) == ["salt"]
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied):
        opened(pool)
    for uid in (COLLEAGUE, READER):
        with be(uid) as pool:
            assert sorted(opened(pool, owners=[OWNER, COLLEAGUE])) == ["salt", "temp"]
    with be(COLLEAGUE) as pool:
        pool.chown("d/salt", group=PROJECT), pool.chmod("d/salt", 0o664)
    for uid in (OWNER, COLLEAGUE, READER):
        with be(uid) as pool:
            assert sorted(opened(pool)) == ["salt", "temp"]


def joins_the_group_later(be):
    with be(READER) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        pool.create("d/temp", 2, dims=["depth"], mode=0o664).chown(group=PROJECT)


def test_a_new_member_is_a_colleague_from_their_first_change(be):
    joins_the_group_later(be)
    with be(READER, also_in=[PROJECT]) as pool:
        pool.create("elsewhere", 1)
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]


@pytest.mark.open_bug("DS47", strict=True)
def test_a_new_member_of_whom_nothing_tells_is_a_colleague(be):
    """They are now in the group, but only on a machine where they have since run nothing."""
    joins_the_group_later(be)
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]
