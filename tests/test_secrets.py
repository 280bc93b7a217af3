"""Opening an array to others shows them its present bytes, and none that were private."""

import pytest

import saltpan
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
        program = stand_ins.start(1, CONSOLE, uid=uid)

        def evaluate(expression):
            program.tell(expression)
            return program.hear()

        return evaluate

    return console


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


def test_the_command_purges_and_the_flash_is_freed(stand_ins, pool, as_user):
    array = pool.create("a", 4 * MIB, "u1", mode=0o644)
    array[:] = noise(1, 4 * MIB)
    as_user()("pool.create_snapshot('theirs', 'a')")
    pool.delete("a")
    assert stand_ins.status()["extents"] > 0
    stand_ins.command("purge", "a")
    wait_until(lambda: stand_ins.status()["extents"] == 0, "the extents to go")
    with pytest.raises(saltpan.NotFound):
        pool.purge("a")
