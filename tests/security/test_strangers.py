"""Only those who may write a group add to it. Others have no say in a dataset, a lock or a backup."""

import contextlib
import ctypes
import os
import subprocess
import warnings
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import _locks, _staging, housekeeping
from saltpan.housekeeping import _fair_backup
from saltpan.transfer import export_dataset, import_dataset, import_files
from saltpan.xarray import write_dataset
from support import editing_manifest

OWNER, COLLEAGUE, READER, STRANGER, PROJECT = 12001, 12002, 12003, 12004, 12100
OCEAN = xr.Dataset({"temp": ("depth", [20.0, 15.0])})
DATES = {"bounds": "temp", "units": "days since 2000-01-01"}


@pytest.fixture
def be(stand_ins, pool, second_user, public_dir):
    """Makes this process another user for a block. The first two share a group."""
    # The interpreter may live where only root can look, so import all that is needed first.
    write_dataset(OCEAN, "first", pool=pool)
    export_dataset(pool, "first", public_dir / "in.nc")
    import_files(pool, [public_dir / "in.nc"], "first/again", along="depth", by="order")
    opened(pool, "first").load()
    pool.delete("first", recursive=True)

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
        pool.chown("d", group=PROJECT), pool.chmod("d", 0o775)


@pytest.mark.parametrize("mode", [0o600, 0o644, 0o666])
def test_colleagues_share_a_dataset_and_a_stranger_changes_nothing_in_it(be, mode):
    share(be)
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
    for uid in (OWNER, COLLEAGUE, READER):
        with be(uid) as pool, warnings.catch_warnings(action="error"):
            assert sorted(opened(pool)) == ["salt", "temp"]
    with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied):
        pool.create("d/z", 0, attrs=DATES, mode=mode)
    for uid in (OWNER, COLLEAGUE, READER):
        with be(uid) as pool:
            found = opened(pool)
            assert (sorted(found), found.temp.values.tolist()) == (["salt", "temp"], [20, 15])


@pytest.mark.parametrize("mode", [0o600, 0o666])
def test_a_stranger_keeps_an_owner_from_nothing(be, public_dir, mode):
    (out := public_dir / "out").mkdir()
    os.chown(out, OWNER, OWNER)
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied):
        pool.create("d/depth", 2, dims=["depth"], mode=mode)
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", mode="w", pool=pool)
        write_dataset(OCEAN, "d", append_dim="depth", pool=pool)
        import_files(
            pool, [public_dir / "in.nc"], "d", along="depth", by="order", append=True, start=4
        )
        assert housekeeping.truncate(pool, "d", 3, along="depth") == ["d/temp"]
        write_dataset(xr.Dataset({"new": 1}), "d", mode="a", pool=pool)
        assert (pool.open("d/new").mode, pool.open("d/temp").mode) == (0o644, 0o644)
        assert sorted(export_dataset(pool, "d", out / "d.nc")) == ["d/new", "d/temp"]
        assert "d/temp" in housekeeping.back_up(pool, "d", out / "backup")
        pool.create_snapshot("s", "d")
        assert housekeeping.restore_snapshot(pool, "s") == ["d/new", "d/temp"]
        pool.move("d", "e")
        assert opened(pool, "e").temp.values.tolist() == [20, 15, 20]


def test_a_guest_who_keeps_renaming_large_attributes_locks_no_owner_out(stand_ins, pool, be):
    """They are more than a page of changes, so no listing that has them is ever whole."""
    write_dataset(OCEAN, "d", pool=pool)
    pool.chmod("d", 0o777)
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


@pytest.mark.parametrize("group", [None, "g"])
@pytest.mark.parametrize("mode", ["a", "w", "w-"])
def test_an_operators_dataset_does_not_go_to_whoever_comes_meanwhile(
    stand_ins, pool, be, mode, group
):
    def plant(values):
        stand_ins.run(1, "pool.create('d/x', 0, mode=0o666)", uid=STRANGER)
        return values

    slow = OCEAN.temp.chunk().data.map_blocks(plant, meta=np.empty(0))
    with pytest.raises(saltpan.AlreadyExists):
        write_dataset(xr.Dataset({"temp": ("depth", slow)}), "d", mode=mode, group=group, pool=pool)
    assert pool.list() == ["d/x"]


def test_colleagues_take_turns_and_a_stranger_cannot_hold_them_up(stand_ins, be):
    share(be)
    for lock in (_locks.append_lock, _locks.publish_lock):
        with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied), lock(pool, "d"):
            pass
    code = """
        from saltpan import _locks
        os.setgroups([int(sys.argv[2])]), os.setgid(int(sys.argv[1])), os.setuid(int(sys.argv[1]))
        pool = saltpan.connect()
        for _ in range(15):
            with _locks.append_lock(pool, "d"):
                pool.open("d/temp")[0] = pool.open("d/temp")[0] + 1
    """
    users = [OWNER, OWNER, COLLEAGUE, COLLEAGUE]
    for program in [stand_ins.start(n % 3, code, uid, PROJECT) for n, uid in enumerate(users)]:
        program.finish()
    assert stand_ins.connect().open("d/temp")[0] == 20 + 60


@pytest.mark.parametrize("kind", ["array", "group"])
def test_a_stranger_cannot_take_the_place_where_an_import_is_staged(be, kind):
    with be(STRANGER) as pool:
        name = f"{_staging.RESUMABLE_PREFIX}key"
        if kind == "array":
            pool._create(name, 1, "f8", mode=0o600)
        else:
            pool.create_group(name, mode=0o777)
    with be(OWNER) as pool:
        with contextlib.suppress(KeyboardInterrupt), _staging.stage(pool, "d", "key") as first:
            raise KeyboardInterrupt
        with _staging.stage(pool, "d", "key") as second:
            assert second.home == first.home != name


def test_a_stranger_cannot_take_the_name_of_a_staged_variable(stand_ins, pool, second_user):
    code = """
        import contextlib
        with contextlib.suppress(saltpan.PermissionDenied):
            pool._create(sys.argv[1] + "/a", 1, "f8")
        with contextlib.suppress(saltpan.PermissionDenied):
            revision = saltpan._revision.Revision(pool)
            revision.rename({pool.create("b", 1).name: sys.argv[1] + "/b"})
            revision.commit()
    """
    with _staging.stage(pool, "d") as stage:
        stand_ins.run(1, code, stage.root, uid=second_user)
        assert pool.list(stage.root) == []


@pytest.mark.parametrize("uid", [0, OWNER], ids=["operator", "user"])
def test_a_stranger_who_takes_the_name_of_a_lost_stage_gets_and_plants_nothing(
    pool, be, monkeypatch, uid
):
    """The pool deletes the stage of a builder whose node has lost its lease."""
    create, left = _staging.Stage.create, []

    def create_late(stage, dataset):
        pool.delete(stage.home, recursive=True)
        os.seteuid(0)
        with be(STRANGER) as theirs:
            theirs.create_group(stage.home, mode=0o777)
        os.seteuid(uid)
        arrays = create(stage, dataset)
        left.extend(each.mode for each in arrays)
        return arrays

    monkeypatch.setattr(_staging.Stage, "create", create_late)
    with be(uid) as own, pytest.raises((saltpan.Refused, saltpan.Unavailable), match="try again"):
        write_dataset(OCEAN, "d", pool=own)
    assert (pool.list_groups(), {*left} - {0o600}) == ([], set())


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


@pytest.mark.parametrize(
    "edit", ["none", "name", "stage", "place", "owner", "group", "new group", "file", "link"]
)
def test_an_operator_restores_from_a_users_folder_only_what_is_that_users(pool, be, tmp_path, edit):
    pool.create("precious", 4, "u1", mode=0o600)[:] = 7
    pool.create_group("closed", mode=0o755)
    pool.create("theirs", 4, "u1").chown(STRANGER, STRANGER)
    housekeeping.back_up(pool, "theirs", folder := tmp_path / "backup")
    for each in folder.iterdir():
        os.chown(each, STRANGER, STRANGER)
    (secret := tmp_path / "secret").write_bytes((folder / "0.npy").read_bytes())
    (folder / "link").symlink_to(secret)
    with editing_manifest(folder) as manifest:
        manifest["arrays"][0] |= {
            "name": {"name": "precious"},
            "stage": {"name": ".staging/planted"},
            "place": {"name": "closed/new"},
            "owner": {"owner": OWNER},
            "group": {"group": PROJECT},
            "file": {"file": str(secret)},
            "link": {"file": "link"},
        }.get(edit, {})
        if edit == "new group":
            texts = {"attrs": "{}", "layout": "{}", "uncertain": False}
            manifest["groups"] = [manifest["arrays"][0] | texts | {"name": "new", "owner": 0}]
    refused = pytest.raises(ValueError if edit == "stage" else (OSError, saltpan.PermissionDenied))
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


def test_a_stranger_locks_no_reader_out(be):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "d", pool=pool)
    with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied):
        pool.create("d/z", 0)
    with be(READER) as pool:
        assert opened(pool).temp.values.tolist() == [20, 15]


def test_an_array_that_a_colleague_creates_in_another_group_is_a_variable(be):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        assert sorted(opened(pool)) == ["salt", "temp"]


def test_an_operator_backs_up_a_users_template_by_its_datasets_name(be, tmp_path, monkeypatch):
    monkeypatch.setattr(_fair_backup, "UNWRITTEN_BYTES", 1000)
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


@pytest.mark.parametrize("group_mode", [0o770, 0o775])
@pytest.mark.parametrize("umask", [0o002, 0o027, 0o077])
def test_a_colleagues_variable_is_shared_like_the_dataset_whatever_their_umask(
    be, umask, group_mode
):
    share(be)
    with be(OWNER) as pool:
        pool.chmod("d/temp", 0o660), pool.chmod("d", group_mode)
    with be(COLLEAGUE, umask) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
        assert (pool.open("d/salt").group, pool.open("d/salt").mode) == (PROJECT, 0o660)


@pytest.mark.parametrize("first", [0o002, 0o000])
@pytest.mark.parametrize("umask", [0o007, 0o077])
def test_a_group_made_under_an_open_umask_opens_nothing_private_to_the_world(be, first, umask):
    with be(OWNER, first) as pool:
        pool.create("work/notes", 1)
    with be(OWNER, umask) as pool:
        pool.create("work/secret", 1)[:] = 7
        write_dataset(OCEAN, "work/run", pool=pool)
    with be(STRANGER) as pool:
        for name in ("work/secret", "work/run/temp"):
            with pytest.raises(saltpan.PermissionDenied):
                pool.open(name)[:]


def test_an_owner_with_a_private_umask_locks_no_reader_out_of_a_public_dataset(be):
    share(be)
    with be(OWNER, 0o077) as pool:
        write_dataset(OCEAN.rename(temp="salt"), "d", mode="a", pool=pool)
    with be(READER) as pool:
        assert opened(pool).salt.values.tolist() == [20, 15]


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
    arrays[-1][:], seen = 1, []

    def save_the_last(fixed, *_, **__):
        arrays[-1][:] = 2
        seen.append({"count": len(fixed), "value": int(fixed[-1][0])})
        return {}, {}, None

    monkeypatch.setattr(_fair_backup, "save_all", save_the_last)
    housekeeping.back_up(pool, "", tmp_path / "backup")
    assert seen == [{"count": 16_400, "value": 1}]


@contextlib.contextmanager
def having_left(be, stand_ins):
    with be(COLLEAGUE):
        os.seteuid(0), os.setgroups([]), os.seteuid(COLLEAGUE)
        yield stand_ins.connect(1)


LIBRARY = str(Path(saltpan.__file__).parent / "lib/libsaltpan.so")


@pytest.fixture(scope="module", autouse=True)
def _library_is_loaded() -> None:
    """The other users may not be able to read the checkout."""
    ctypes.CDLL(LIBRARY)


def create_in_c(stand_ins, name):
    """Raises like the Python call."""
    library = ctypes.CDLL(LIBRARY)
    handle, array, shape = ctypes.c_void_p(), ctypes.c_void_p(), (ctypes.c_int64 * 1)(2)
    assert not library.saltpan_connect_to(bytes(stand_ins.dir), 1, ctypes.byref(handle))
    status = library.saltpan_create(handle, name.encode(), b"f8", 1, shape, 0, ctypes.byref(array))
    if not status:
        library.saltpan_close(array)
    library.saltpan_disconnect(handle)
    if status:
        assert status == 8, "it is not SALTPAN_PERMISSION_DENIED"
        raise saltpan.PermissionDenied(name)


WAYS_IN = ["create", "c", "move", "rename", "write_dataset", "restore"]
WAYS_TO_A_GROUP = ["create_group", "create under", "move a group", "group=", "import"]
WAYS_TO_CHANGE = ["replace", "overwrite", "attrs", "delete", "move out", "delete all", "chmod"]


@pytest.fixture
def enter(stand_ins, public_dir):
    """Puts "salt" into the dataset "d" in one of many ways, or changes that."""
    salt = OCEAN.rename(temp="salt")

    def enter(pool, way):
        own = f"of-{os.geteuid()}"
        write_dataset(salt, own, mode="w", pool=pool)
        with contextlib.suppress(saltpan.AlreadyExists):
            pool.create_snapshot(own, own)
        {
            "create": lambda: pool.create("d/salt", 2, dims=["depth"]),
            "c": lambda: create_in_c(stand_ins, "d/salt"),
            "move": lambda: pool.move(f"{own}/salt", "d/salt"),
            "rename": lambda: pool.rename({f"{own}/salt": "d/salt"}),
            "write_dataset": lambda: write_dataset(salt, "d", mode="a", pool=pool),
            "restore": lambda: housekeeping.restore_snapshot(pool, own, f"{own}/salt", to="d/salt"),
            "create_group": lambda: pool.create_group("d/g"),
            "create under": lambda: pool.create("d/g/salt", 2),
            "move a group": lambda: pool.move(own, "d/g"),
            "group=": lambda: write_dataset(salt, "d", group="g", pool=pool),
            "import": lambda: import_dataset(pool, public_dir / "in.nc", "d/g"),
            "replace": lambda: write_dataset(salt, "d", mode="w", pool=pool),
            "overwrite": lambda: pool.rename({f"{own}/salt": "d/temp"}, replacing=["d/temp"]),
            "attrs": lambda: pool.open_group("d").attrs.update(title="theirs"),
            "delete": lambda: pool.delete("d/temp"),
            "move out": lambda: pool.move("d/temp", f"{own}/temp"),
            "delete all": lambda: pool.delete("d", recursive=True),
            "chmod": lambda: pool.chmod("d", 0o777),
        }[way]()

    return enter


@pytest.mark.parametrize("is_shared", [False, True], ids=["private", "shared"])
def test_a_stranger_has_no_way_into_a_dataset(be, enter, public_dir, is_shared):
    """Not even through a Unix group that they have in common with a colleague, such as `users`."""
    with be(OWNER) as pool:
        write_dataset(OCEAN.assign_attrs(title="ours"), "d", pool=pool)
        if is_shared:
            pool.chown("d", group=PROJECT), pool.chmod("d", 0o775)
    for way in (*WAYS_IN, *WAYS_TO_A_GROUP, *WAYS_TO_CHANGE):
        with be(STRANGER, also_in=[COLLEAGUE]) as pool, pytest.raises(saltpan.PermissionDenied):
            enter(pool, way)
    with be(READER) as pool:
        pool.create_snapshot("s", "d")
        housekeeping.back_up(pool, "d", public_dir / "backup")
        assert housekeeping.restore_snapshot(pool, "s", "d", to="e") == ["e/temp"]
        assert housekeeping.restore_backup(pool, public_dir / "backup", "d", to="f") == ["f/temp"]
    for uid in (OWNER, COLLEAGUE, READER, STRANGER, 0):
        with be(uid) as pool, warnings.catch_warnings(action="error"):
            assert pool.open_group("d").children == ["d/temp"]
            assert opened(pool).identical(OCEAN.assign_attrs(title="ours"))


@pytest.mark.parametrize("since", ["replaced", "restored", "emptied", "given away", "moved"])
def test_nothing_that_happens_to_a_dataset_lets_a_stranger_in(be, enter, since):
    with be(OWNER) as pool:
        write_dataset(OCEAN, "c" if since == "moved" else "d", pool=pool)
        pool.create_snapshot("s")
    with be(0 if since in ("given away", "emptied") else OWNER) as pool:
        if since == "replaced":
            write_dataset(OCEAN, "d", mode="w", pool=pool)
        elif since == "restored":
            pool.delete("d", recursive=True)
            housekeeping.restore_snapshot(pool, "s", "d", keep_modes=True)
        elif since == "emptied":
            pool.delete("d/temp")
        elif since == "moved":
            pool.move("c", "d")
        else:
            pool.chown("d", COLLEAGUE), pool.chown("d/temp", COLLEAGUE)
    for way in WAYS_IN:
        with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied):
            enter(pool, way)
    with be(READER) as pool:
        assert opened(pool).equals(xr.Dataset() if since == "emptied" else OCEAN)


@pytest.mark.parametrize("way", ["import", "group=", *WAYS_IN])
def test_whoever_takes_a_name_first_gets_none_of_the_intended_owners_arrays(be, enter, way):
    with be(STRANGER) as pool:
        pool.create("d/x", 2, dims=["depth"])
    with be(OWNER) as pool:
        with pytest.raises(saltpan.PermissionDenied):
            enter(pool, way)
        with pytest.raises(saltpan.AlreadyExists):
            write_dataset(OCEAN, "d", pool=pool)
        assert pool.list("d") == ["d/x"]


def test_a_strangers_empty_group_is_no_free_name(be):
    with be(STRANGER) as pool:
        pool.create_group("d", mode=0o777)
    with be(OWNER) as pool, pytest.raises(saltpan.AlreadyExists):
        write_dataset(OCEAN, "d", pool=pool)


@pytest.mark.parametrize("way", WAYS_IN)
def test_what_a_colleague_adds_is_a_variable_for_everyone(be, enter, way):
    share(be)
    with be(COLLEAGUE) as pool:
        enter(pool, way)
    for uid in (OWNER, COLLEAGUE, READER, 0):
        with be(uid) as pool, warnings.catch_warnings(action="error"):
            assert [*opened(pool)] == ["temp", "salt"]


def test_a_new_member_adds_variables_at_once_and_is_never_left_out(be):
    """Nothing but the connection that adds the variable tells that they are a member."""
    share(be)
    with be(READER) as pool, pytest.raises(saltpan.PermissionDenied):
        pool.create("d/salt", 2, dims=["depth"])
    with be(READER, also_in=[PROJECT]) as pool:
        pool.create("d/salt", 2, dims=["depth"]).chown(group=READER)
    for uid in (OWNER, READER, STRANGER):
        with be(uid) as pool:
            assert sorted(opened(pool)) == ["salt", "temp"]


def test_a_colleagues_array_that_others_may_write_lets_none_of_them_in(be):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=0o666)
    with be(STRANGER) as pool, pytest.raises(saltpan.PermissionDenied):
        pool.create("d/z", 2, dims=["depth"])


@pytest.mark.parametrize("since", ["closed", "alone", "attrs", "chmod", "chown"])
def test_a_colleagues_variable_stays_after_they_have_left(be, stand_ins, enter, public_dir, since):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=0o644).chown(group=COLLEAGUE)
    with having_left(be, stand_ins) as pool:
        for way in ("create under", "move a group", "group=", "replace", "attrs", "delete"):
            with pytest.raises(saltpan.PermissionDenied):
                enter(pool, way)
        with pytest.raises(saltpan.PermissionDenied):
            pool.delete("d/salt")
        if since == "attrs":
            pool.open("d/salt").attrs["units"] = "psu"
        elif since == "chmod":
            pool.chmod("d/salt", 0o664)
    if since == "chown":
        stand_ins.connect().chown("d/salt", STRANGER)
    with be(OWNER) as pool:
        if since == "closed":
            pool.chmod("d", 0o555), pool.chmod("d/temp", 0o444)
        elif since == "alone":
            pool.delete("d/temp")
        names = ["salt"] if since == "alone" else ["salt", "temp"]
        pool.create_snapshot("s", "d")
        housekeeping.back_up(pool, "d", public_dir / "backup")
        housekeeping.restore_snapshot(pool, "s", "d", to="e")
        housekeeping.restore_backup(pool, public_dir / "backup", "d", to="f")
    housekeeping.restore_snapshot(stand_ins.connect(), "s", "d", to="g")
    for uid in (OWNER, COLLEAGUE, READER):
        with be(uid) as pool:
            found = [*(opened(pool, name) for name in "defg"), opened(pool, snapshot="s")]
            assert [sorted(each) for each in found] == [names] * 5


@pytest.mark.parametrize("change", ["attrs", "chmod", "rename", "delete", "chown"])
def test_a_snapshot_keeps_a_colleagues_variable_whatever_becomes_of_it(be, stand_ins, change):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
    with be(OWNER) as pool:
        pool.create_snapshot("s", "d")
        unnamed = pool.snapshot("d")
    with be(0 if change == "chown" else COLLEAGUE) as pool:
        {
            "attrs": lambda: pool.open("d/salt").attrs.update(DATES),
            "chmod": lambda: pool.chmod("d/salt", 0o644),
            "rename": lambda: pool.rename({"d/salt": "salt"}),
            "delete": lambda: pool.delete("d/salt"),
            "chown": lambda: pool.chown("d/salt", STRANGER),
        }[change]()
    with be(OWNER) as pool:
        for snapshot in ("s", unnamed):
            assert sorted(opened(pool, snapshot=snapshot)) == ["salt", "temp"]
        assert housekeeping.restore_snapshot(pool, "s", "d", to="e") == ["e/salt", "e/temp"]


@pytest.mark.parametrize("mode", [0o600, 0o640])
def test_a_colleagues_private_array_is_never_left_out_in_silence(be, public_dir, mode):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"], mode=mode).chown(group=COLLEAGUE)
    with be(OWNER) as pool:
        with pytest.raises(saltpan.PermissionDenied, match="d/salt"):
            opened(pool)
        with pytest.raises(saltpan.PermissionDenied, match="d/salt"):
            export_dataset(pool, "d", public_dir / "d.nc")
        pool.move("d/salt", "aside")
        assert opened(pool).equals(OCEAN)


def test_a_move_and_a_truncation_take_the_colleagues_variables_along(be):
    share(be)
    with be(COLLEAGUE) as pool:
        pool.create("d/salt", 2, dims=["depth"])
        assert sorted(housekeeping.truncate(pool, "d", 1, along="depth")) == ["d/salt", "d/temp"]
    with be(OWNER) as pool:
        pool.move("d", "e")
        assert (pool.list(), opened(pool, "e").sizes) == (["e/salt", "e/temp"], {"depth": 1})


def test_one_who_may_write_only_the_arrays_appends_and_adds_nothing(be):
    share(be)
    with be(OWNER) as pool:
        pool.chmod("d", 0o755)
    with be(COLLEAGUE) as pool:
        write_dataset(OCEAN, "d", append_dim="depth", pool=pool)
        for more in (OCEAN.assign(new=1), OCEAN.assign_attrs(title="theirs")):
            with pytest.raises(saltpan.PermissionDenied):
                write_dataset(more, "d", append_dim="depth", pool=pool)
        assert opened(pool).identical(xr.concat([OCEAN, OCEAN], "depth"))


@pytest.mark.parametrize("child", ["all/{}", "all/{}/temp"], ids=["arrays", "datasets"])
def test_a_folder_of_several_users_is_no_dataset(be, pool, public_dir, child):
    pool.create_group("all", mode=0o1777)
    with be(OWNER) as ours:
        ours.create(child.format("d"), 2, dims=["depth"])
        assert len(opened(ours, "all")) == 1
    with be(STRANGER) as theirs:
        theirs.create(child.format("e"), 2, dims=["depth"])
        with pytest.raises(saltpan.PermissionDenied):
            theirs.delete(child.format("d"))
    pool.create_snapshot("mixed", "all")
    for uid in (OWNER, READER, 0):
        with be(uid) as user:
            for refused in (
                partial(opened, user, "all"),
                partial(opened, user, "all", snapshot="mixed"),
                partial(opened, user, ""),
                partial(xr.open_datatree, "all", engine="saltpan", pool=user),
                partial(export_dataset, user, "all", public_dir / "all.nc"),
                partial(write_dataset, OCEAN, "all", mode="a", pool=user),
                partial(write_dataset, OCEAN, "all", mode="w", pool=user),
            ):
                with pytest.raises(saltpan.PermissionDenied, match="several users"):
                    refused()
            assert len(opened(user, "all/d")) == 1
    pool.delete("all/e", recursive=True)
    with be(READER) as user:
        assert len(opened(user, "all")) == 1
        with pytest.raises(saltpan.PermissionDenied):
            opened(user, "all", snapshot="mixed")


def test_a_reader_restores_a_folder_of_datasets_as_separate_ones(be, pool):
    pool.create_group("all", mode=0o1777)
    for uid, name in ((OWNER, "all/d"), (STRANGER, "all/e")):
        with be(uid) as user:
            write_dataset(OCEAN.assign_attrs(by=uid), name, pool=user)
    with be(READER) as user:
        user.create_snapshot("apart", "all")
        assert len(housekeeping.restore_snapshot(user, "apart", "all", to="copy")) == 2
        assert opened(user, "copy/d").identical(OCEAN.assign_attrs(by=OWNER))


def test_a_strangers_private_array_in_a_folder_stops_no_users_backup(be, pool, public_dir):
    pool.create_group("all", mode=0o1777)
    for uid in (OWNER, STRANGER):
        with be(uid) as theirs:
            theirs.create(f"all/{uid}", 1, mode=0o600)[:] = uid
    with be(OWNER) as hers:
        with pytest.raises(OSError, match=f"all but 'all/{STRANGER}' .you may not read it"):
            housekeeping.back_up(hers, "all", public_dir / "backup")
        with pytest.warns(match=f"lacks 'all/{STRANGER}'"):
            housekeeping.restore_backup(hers, public_dir / "backup", "all", to="back")
        assert (hers.list("back"), hers.open(f"back/{OWNER}")[0]) == ([f"back/{OWNER}"], OWNER)


def test_a_user_restores_only_their_own_from_a_folder(be, pool):
    """They own all the copies, so a stranger's array would become a variable of theirs."""
    pool.create_group("all", mode=0o1777)
    for uid in (OWNER, STRANGER):
        with be(uid) as theirs:
            theirs.create(f"all/{uid}", 1)
    pool.create_snapshot("s")
    with be(OWNER) as hers, pytest.warns(match=f"'all/{STRANGER}' of uid {STRANGER} is left out"):
        assert housekeeping.restore_snapshot(hers, "s", "all", to="e") == [f"e/{OWNER}"]
    with be(READER) as his, pytest.raises(saltpan.PermissionDenied, match="several users"):
        housekeeping.restore_snapshot(his, "s", "all", to="f")


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_stranger_who_makes_a_lost_stage_again_steers_no_restore(
    be, pool, tmp_path, monkeypatch, source
):
    with be(OWNER) as hers:
        hers.create("d/v", 1, mode=0o600)[:] = 7
    pool.create_snapshot("s")
    housekeeping.back_up(pool, "", tmp_path / "b")
    pool.open("d/v")[:], planted = 8, []

    def lose_the_stage(*args, build=housekeeping._hidden_tree.HiddenTree.build):
        [copy] = (copies := build(*args)).values()
        pool.delete(home := "/".join(copy.name.split("/")[:2]), recursive=True)
        with be(STRANGER) as theirs:
            stack.enter_context(_locks.holding(theirs, theirs.create_group(home)._describe(), None))
            planted.append(theirs.create(copy.name, 1))
        return copies

    monkeypatch.setattr(housekeeping._hidden_tree.HiddenTree, "build", lose_the_stage)
    calls = {
        "snapshot": lambda: housekeeping.restore_snapshot(pool, "s"),
        "backup": lambda: housekeeping.restore_backup(pool, tmp_path / "b", overwrite=True),
    }
    with contextlib.ExitStack() as stack:
        with pytest.raises(saltpan.Error):
            calls[source]()
        assert (pool.open("d/v")[0], planted[0][0]) == (8, 0)


@pytest.mark.parametrize(
    ("module", "step", "error"),
    [("_written", "is_unwritten", saltpan.AlreadyExists), ("_restore", "_commit", saltpan.Refused)],
)
def test_a_stranger_who_takes_the_new_name_meanwhile_gets_no_restore(
    be, pool, monkeypatch, module, step, error
):
    pool.create("d/v", 1)
    pool.create_snapshot("s")
    real = getattr(module := getattr(housekeeping, module), step)

    def take_the_name(*args):
        with be(STRANGER) as theirs:
            theirs.create_group("back", mode=0o777)
        real(*args)

    monkeypatch.setattr(module, step, take_the_name)
    with pytest.raises(error, match="back"):
        housekeeping.restore_snapshot(pool, "s", to="back")
    assert pool.list() == ["d/v"]
