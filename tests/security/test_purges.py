"""A purge that succeeds has left no earlier form of its array in a colleague's snapshot."""

import re
import shlex

import pytest

import saltpan
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, acting, seen, write_step

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.


@pytest.fixture
def shared(stand_ins, pool):
    """Alice's public dataset, with Bob's snapshot of it."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d")
    with acting(stand_ins, BOB) as bob:
        bob.create_snapshot("bobs", "d")
    return stand_ins


def bob_reads(stand_ins):
    with acting(stand_ins, BOB) as bob:
        return seen(bob, "d/level", "bobs")


def append_and_rename(pool):
    write_step(pool, "d", 8, append_dim="time")
    pool.move("d/level", "d/height")
    return "d/height"


def rewrite_and_move(pool):
    write_step(pool, "d", 0, mode="w")
    pool.move("d", "e")
    return "e/level"


def move_out(pool):
    pool.move(append_and_rename(pool), "e/level")
    return "e/level"


def rewrite_move_and_delete(pool):
    name = rewrite_and_move(pool)
    pool.create_snapshot("last", "e")
    pool.delete("e", recursive=True)
    return name


@pytest.mark.parametrize("uid", [ALICE, 0], ids=["owner", "operator"])
@pytest.mark.parametrize("change", [append_and_rename, rewrite_and_move, rewrite_move_and_delete])
def test_a_purge_takes_an_earlier_form_or_says_how_to(shared, change, uid):
    """RGT2, RGT6."""
    with acting(shared, ALICE) as alice:
        name = change(alice)
    with acting(shared, uid) as purger:
        try:
            purger.purge(name)
        except saltpan.Error as error:
            message = str(error)
            assert f"'d/level' in the snapshot 'bobs' of uid {BOB}" in message
            purger.purge(*shlex.split(re.findall("run `saltpan purge (.*?)`", message)[0]))
            purger.purge(name)
    assert not bob_reads(shared)


def test_the_command_fails_until_it_is_told_to_leave_or_to_take(shared):
    with acting(shared, ALICE) as alice:
        name = append_and_rename(alice)
    with acting(shared, BOB) as bob:
        bob.create_snapshot("later", "d")
    done = shared.command("purge", name, check=False)
    assert done.returncode == 1
    assert "run `saltpan purge d/level`" in done.stderr
    assert name not in shared.connect().open_snapshot("later")
    shared.command("purge", name, "--leave-others")
    assert bob_reads(shared) == {7}
    shared.command("purge", name, "d/level")
    assert not bob_reads(shared)


@pytest.mark.parametrize("change", ["append", append_and_rename, rewrite_and_move, move_out])
def test_a_new_owners_purge_says_whom_to_ask(shared, change):
    """RGT3, RGT9."""
    with acting(shared, ALICE) as alice:
        if change == "append":
            write_step(alice, "d", 8, append_dim="time")
        name = "d/level" if change == "append" else change(alice)
    shared.command("chown", "-R", CAROL, name.partition("/")[0])
    advice = f"ask uid {ALICE} or an operator to run `saltpan purge d/level`"
    with acting(shared, CAROL) as carol, pytest.raises(saltpan.Error, match=advice):
        carol.purge(name)
    with acting(shared, ALICE) as alice:
        alice.purge("d/level")
    with acting(shared, CAROL) as carol:
        carol.purge(name)
    assert not bob_reads(shared)


def test_a_purge_looks_back_through_every_hand_and_rewrite(shared):
    """RGT9. What its last owner purges has never been anyone else's."""
    with acting(shared, ALICE) as alice:
        name = move_out(alice)
    for uid in (4242, CAROL):
        shared.command("chown", "-R", uid, "e")
    with acting(shared, CAROL) as carol:
        carol.delete(name)
        carol.create(name, 1)
        with pytest.raises(saltpan.Error, match=f"ask uid {ALICE}"):
            carol.purge(name)


def test_a_gift_does_not_bring_the_givers_later_arrays_into_a_purge(stand_ins, pool):
    with acting(stand_ins, ALICE) as alice:
        alice.create("given", 1)
    stand_ins.command("chown", CAROL, "given")
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d")
    with acting(stand_ins, BOB) as bob:
        bob.create_snapshot("bobs", "d")
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d", 0, mode="w")
    with acting(stand_ins, CAROL) as carol:
        carol.purge("given")
    assert bob_reads(stand_ins) == {7}


@pytest.mark.parametrize("why", ["exists", "closed", "a stranger's", "no holder"])
def test_what_is_no_leak_of_the_purgers_does_not_fail_a_purge(shared, pool, why):
    pool.create_snapshot("nightly")
    with acting(shared, ALICE) as alice:
        alice.create_snapshot("own")
        if why == "closed":
            alice.chmod("d/level", 0o600)
        if why != "exists":
            write_step(alice, "d", 8, append_dim="time")
    if why == "no holder":
        pool.delete_snapshot("bobs")
    with acting(shared, CAROL if why == "a stranger's" else ALICE) as purger:
        purger.create("other", 1)[:] = 1
        pool.create_snapshot("with other", "other")
        purger.purge("other")
    assert "other" not in pool.open_snapshot("with other")
    assert bob_reads(shared) == ({7} if why in ("exists", "a stranger's") else set())
