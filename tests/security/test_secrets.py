"""Opening an array to others shows them its present bytes, and none that were private."""

import contextlib
import os

import pytest
import xarray as xr

import saltpan
from saltpan import _staging
from saltpan.housekeeping import restore_snapshot
from saltpan.xarray import write_dataset
from standins import MIB, noise, wait_until

SECRET, PUBLIC = 7, 1
# Answers each line of Python with its value, or with the name of its error.
CONSOLE = """
    while line := sys.stdin.readline():
        try:
            print(eval(line))
        except saltpan.Error as error:
            print(type(error).__name__)
"""


@pytest.fixture
def as_user(stand_ins, second_user):
    """`as_user(uid)` gives a function that evaluates expressions as that user, on node 1."""

    def console(uid=second_user):
        program = stand_ins.start(1, CONSOLE, uid=uid, imports="import saltpan.housekeeping")

        def evaluate(expression):
            program.tell(expression)
            return program.hear()

        return evaluate

    return console


@contextlib.contextmanager
def as_private_user():
    """This process is a third user, whose umask lets nobody in."""
    umask = os.umask(0o077)
    os.seteuid(12345)
    try:
        yield
    finally:
        os.seteuid(0)
        os.umask(umask)


def private_array(pool, name="a"):
    array = pool.create(name, 3 * MIB, "u1", mode=0o600)
    array[:] = SECRET
    return array


@pytest.mark.parametrize("opening", ["chmod", "chgrp", "chown", "rename"])
def test_a_snapshot_does_not_show_bytes_that_were_overwritten_while_private(
    pool, as_user, second_user, opening
):
    array, other = private_array(pool), as_user()
    pool.create_snapshot("before", "a")
    array[MIB:] = PUBLIC
    array[:MIB] = PUBLIC
    name = "b" if opening == "rename" else "a"
    if opening == "rename":
        pool.rename({"a": "b"})
    if opening == "chown":
        pool.chown(name, second_user)
    elif opening == "chgrp":
        pool.chown(name, group=second_user)
        pool.chmod(name, 0o640)
    else:
        pool.chmod(name, 0o644)
    assert other(f"pool.open({name!r})[:].max()") == f"{PUBLIC}"
    assert other("pool.open_snapshot('before')['a'][:].max()") == "PermissionDenied"
    assert pool.open_snapshot("before")["a"][:].min() == SECRET


def test_a_version_that_something_pins_is_as_private_as_it_was(pool, as_user):
    array, other = private_array(pool), as_user()
    with array.read() as kept:
        version = pool.snapshot("a").version
        array[:] = PUBLIC
        pool.chmod("a", 0o644)
        old = (
            f"saltpan.array.Array(pool, pool._connection().open('a'), saltpan.array.Pin({version}))"
        )
        assert other(f"{old}[:].max()") == "PermissionDenied"
        assert kept[0] == SECRET


def test_a_new_array_of_the_same_name_does_not_open_the_deleted_one(pool, as_user):
    private_array(pool)
    pool.create_snapshot("before", "a")
    pool.delete("a")
    pool.create("a", 3 * MIB, "u1", mode=0o644)
    other = as_user()
    assert other("pool.open('a')[:].max()") == "0"
    assert other("pool.open_snapshot('before')['a'][:].max()") == "PermissionDenied"


def test_old_versions_follow_a_chmod_that_closes_and_stay_open_otherwise(pool, as_user):
    array, other = private_array(pool), as_user()
    pool.create_snapshot("kept", "a")
    read = "pool.open_snapshot('kept')['a'][:].max()"
    pool.chmod("a", 0o644)  # These bytes are still the newest, so they are being published.
    array[:] = PUBLIC
    assert other(read) == f"{SECRET}"
    pool.chmod("a", 0o600)
    assert other(read) == "PermissionDenied"  # Although that user's cache has the bytes.


@pytest.mark.parametrize("fate", ["overwritten", "deleted", "replaced", "renamed"])
def test_an_owner_purges_an_array_from_the_snapshots_of_others(stand_ins, pool, as_user, fate):
    owner, other = as_user(1234), as_user()
    owner("(a := pool.create('d/a', 1 << 22, 'u1', mode=0o644)).__setitem__(..., 7)")
    owner("pool.create('d/b', 1, 'u1', mode=0o644)")
    owner("pool.create_snapshot('mine', 'd')")
    other("(named := pool.create_snapshot('theirs', 'd')), (nameless := pool.snapshot('d'))")
    assert other("named['d/a'][0], nameless['d/a'][0]") == "(np.uint8(7), np.uint8(7))"
    name = "moved" if fate == "renamed" else "d/a"
    if fate == "renamed":
        owner("pool.rename({'d/a': 'moved'})")
    owner("pool.delete('d/a')" if fate in ("deleted", "replaced") else "a.__setitem__(..., 1)")
    if fate == "replaced":
        pool.create("d/a", 1, "u1")  # By somebody else.

    assert other(f"pool.purge({name!r})") == "PermissionDenied"
    assert owner(f"pool.purge({name!r})") == "None"

    assert list(pool.open_snapshot("theirs")) == ["d/b"]
    for snapshot in ["named", "nameless", "pool.open_snapshot('mine')"]:
        assert other(f"{snapshot}['d/a'][0]") == "PermissionDenied"
    assert other("named['d/b'][0]") == "0"
    assert owner("pool.open_snapshot('mine')['d/a'][0]") == "7"


def test_the_command_purges_and_the_flash_is_freed(start_pool, second_user):
    """In a shared pool, what earlier tests still pin would keep extents, or another deleted "a"."""
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    array = pool.create("a", 4 * MIB, "u1", mode=0o644)
    array[:] = noise(1, 4 * MIB)
    other = stand_ins.start(
        1, "pool.create_snapshot('theirs', 'a'); print(); input()", uid=second_user
    )
    other.hear()
    pool.delete("a")
    assert stand_ins.status()["extents"] > 0
    stand_ins.command("purge", "a")
    wait_until(lambda: stand_ins.status()["extents"] == 0, "the extents to go")
    with pytest.raises(saltpan.NotFound):
        pool.purge("a")


def test_purge_reaches_an_array_that_a_dataset_write_has_replaced(pool, as_user):
    write_dataset(xr.Dataset({"v": ("x", [SECRET])}), "d", pool=pool)
    other = as_user()
    other("pool.create_snapshot('theirs', 'd')")
    write_dataset(xr.Dataset({"v": ("x", [PUBLIC])}), "d", mode="w", pool=pool)
    assert other("pool.open_snapshot('theirs')['d/v'][0]") == str(SECRET)
    pool.purge("d/v")
    assert other("list(pool.open_snapshot('theirs'))") == "[]"


def test_whoever_takes_a_name_first_gets_none_of_the_bytes_that_are_put_there(
    stand_ins, pool, as_user
):
    dataset, other = xr.Dataset({"a": ("x", [SECRET])}), as_user()
    write_dataset(dataset, "own", pool=pool)
    pool.chmod("own/a", 0o600)
    pool.create_snapshot("nightly", "own")
    pool.delete("own/a")
    pool.chmod("own", 0o777)
    other("pool.create_group('new', mode=0o777)")
    other("[pool.create(name, 1, mode=0o666, dims=['q']) for name in ('own/a', 'new/z')]")
    with pytest.raises(saltpan.PermissionDenied, match="--owner"):
        restore_snapshot(pool, "nightly")
    restore_snapshot(pool, "nightly", owner="saved")
    assert other("pool.open('own/a')[0]") == "PermissionDenied"

    with as_private_user():
        write_dataset(dataset, "new", mode="a", pool=stand_ins.connect(2))
    assert other("pool.open('new/a')[0]") == "PermissionDenied"


def test_a_strangers_array_in_a_dataset_gets_no_secret_and_changes_nothing_silently(
    stand_ins, pool, as_user
):
    one, two = (xr.Dataset({name: ("x", [float(SECRET)])}) for name in ("t", "s"))
    write_dataset(one, "imports-all-that-it-needs", pool=pool)
    xr.open_dataset("imports-all-that-it-needs", engine="saltpan", pool=pool).load()
    other = as_user()
    with as_private_user():
        own = stand_ins.connect(2)
        write_dataset(one, "d/t", pool=own)
        for trap in ("d/t/s", "d/t/g/s", "d/t"):
            refusal = other(f"pool.create({trap!r}, 1, 'f8', mode=0o666, dims=['x'])")
            assert refusal in ("PermissionDenied", "AlreadyExists")
        assert xr.load_dataset("d/t", engine="saltpan", pool=own).identical(one)
        write_dataset(two, "d/t", mode="a", pool=own)
        write_dataset(two, "d/t", group="g", mode="a", pool=own)
        for name in ("d/t/s", "d/t/g/s"):
            assert other(f"pool.open({name!r})[0]") == "PermissionDenied"

        other("pool.create('e/s', 1, 'f8', mode=0o666, dims=['x'])")
        with pytest.raises(saltpan.PermissionDenied, match="e/s"):
            write_dataset(two, "e", mode="a", pool=own)
        assert other("pool.open('e/s')[0]") == "0.0"


@pytest.mark.parametrize("mode", [None, "a", "w"])
def test_a_new_group_gets_the_permissions_of_its_dataset(pool, mode):
    dataset = xr.Dataset({"v": ("x", [SECRET])})
    write_dataset(dataset, "d", pool=pool)
    pool.chmod("d/v", 0o600)
    write_dataset(dataset, "d", group="g", mode=mode, pool=pool)
    assert pool.open("d/g/v").mode == 0o600


@pytest.mark.parametrize(
    ("trap", "how", "target"),
    [("d/s", {"mode": "w"}, "d/s"), ("d/g/z", {"mode": "a", "group": "g"}, "d/g/s")],
)
def test_an_operator_gives_nothing_to_a_stranger_in_a_dataset(pool, as_user, trap, how, target):
    one, two = (xr.Dataset({name: ("x", [float(SECRET)])}) for name in ("t", "s"))
    write_dataset(one, "d", pool=pool)
    pool.chmod("d/t", 0o600)
    other = as_user()
    assert other(f"pool.create({trap!r}, 1, 'f8', mode=0o666, dims=['x'])") == "PermissionDenied"
    write_dataset(two, "d", pool=pool, **how)
    assert other(f"pool.open({target!r})[0]") == "PermissionDenied"

    write_dataset(one, "users", pool=pool)
    pool.chmod("users/t", 0o600)
    pool.chown("users", 12345), pool.chown("users/t", 12345)
    assert other("pool.create('users/s', 1, 'f8', mode=0o666, dims=['x'])") == "PermissionDenied"
    write_dataset(two, "users", mode="a", pool=pool)
    assert (pool.open("users/s").owner, pool.open("users/s").mode) == (12345, 0o600)


@pytest.mark.parametrize("mode", [0o700, 0o777])
def test_another_users_group_is_not_taken_for_a_stage(pool, as_user, monkeypatch, mode):
    """They may make it between the look for a free name and its use."""
    monkeypatch.setattr(_staging, "resumable_home", lambda *_: ".staging/import-key")
    as_user()(f"pool.create_group('.staging/import-key', mode={mode})")
    with (
        pytest.raises(saltpan.PermissionDenied, match="another user"),
        _staging.stage(pool, "d", "key"),
    ):
        pass


def test_nobody_can_take_the_name_of_the_staging_folder(pool, as_user):
    assert as_user()("pool.create('.staging', 1, 'u1', mode=0o666)") == "AlreadyExists"
    with _staging.stage(pool, "d") as stage:
        assert _staging.is_held(pool, stage.home)


def test_another_users_snapshot_is_restored_as_a_copy(pool, as_user):
    pool.create("a", 3 * MIB, "u1", mode=0o644)[:] = PUBLIC
    pool.create_snapshot("s", "a")
    other = as_user()
    other(
        "__import__('saltpan.housekeeping').housekeeping.restore_snapshot(pool, 's', 'a', to='b')"
    )
    assert other("pool.open('b')[:].sum()") == str(3 * MIB * PUBLIC)
