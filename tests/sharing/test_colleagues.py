"""Clones of other users' arrays: whose they are, who may read them, and who pays."""

import numpy as np
import pytest

import saltpan
from saltpan.housekeeping import _clone, restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting, seen
from standins import noise, wait_until

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.

MIB = 1 << 20


def with_ocean(stand_ins):
    """Alice has 8 MiB that anyone may read."""
    with acting(stand_ins, ALICE) as alice:
        alice.create("ocean/temp", 8 * MIB, "u1")[:] = noise(1, 8 * MIB)
    return stand_ins


@pytest.fixture
def ocean(stand_ins):
    return with_ocean(stand_ins)


def usage(stand_ins, uid):
    return stand_ins.status()["users"].get(str(uid), {})


@pytest.mark.parametrize(
    ("maker", "umask", "mode", "due"),
    [
        (CAROL, 0o022, 0o644, (CAROL, 0o644)),
        (CAROL, 0o077, 0o666, (CAROL, 0o600)),
        (CAROL, 0o000, 0o664, (CAROL, 0o644)),
        (CAROL, 0o022, 0o604, (CAROL, 0o600)),
        (BOB, 0o022, 0o440, (OCEAN, 0o640)),
        (BOB, 0o002, 0o660, (OCEAN, 0o660)),
        (ALICE, 0o000, 0o600, (OCEAN, 0o600)),
        (0, 0o022, 0o640, (0, 0o600)),
    ],
)
def test_a_clone_is_its_makers_and_no_more_open_than_its_source(
    ocean, pool, maker, umask, mode, due
):
    pool.chown("ocean/temp", group=OCEAN), pool.chmod("ocean/temp", mode)
    # What is made there would be open to all.
    pool.create_group("team", mode=0o777).chown(group=OCEAN)
    with acting(ocean, maker, umask) as theirs:
        theirs.clone("ocean", "team/copy")
        clone = theirs.open("team/copy/temp")
        assert (clone.owner, clone.group, clone.mode) == (maker, *due)
        assert (theirs.open_group("team/copy").owner, clone.shared_bytes) == (maker, 8 * MIB)
        clone[0] = 1


def test_what_a_user_may_not_read_or_add_to_is_refused(ocean, pool):
    with acting(ocean, ALICE) as alice:
        alice.create("ocean/secret", 4, mode=0o600)[:] = 7
    with acting(ocean, CAROL) as carol:
        for source, name in [
            ("ocean", "mine"),
            ("ocean/secret", "mine"),
            ("ocean/temp", "ocean/t"),
        ]:
            with pytest.raises(saltpan.PermissionDenied):
                carol.clone(source, name)
    assert (pool.list(), pool.list_groups()) == (["ocean/secret", "ocean/temp"], ["ocean"])


@pytest.mark.parametrize("change", ["closed", "deleted", "replaced"])
def test_a_source_that_is_withdrawn_meanwhile_is_not_cloned(ocean, pool, monkeypatch, change):
    fill = _clone._fill
    pool.create("other", 4, mode=0o644)[:] = 7

    def withdraw_first(*args):
        monkeypatch.setattr(_clone, "_fill", fill)
        if change == "closed":
            pool.chmod("ocean/temp", 0o600)
        else:
            pool.rename({"other": "ocean/temp"} if change == "replaced" else {}, "ocean/temp")
        fill(*args)

    monkeypatch.setattr(_clone, "_fill", withdraw_first)
    with acting(ocean, CAROL) as carol:
        if change == "replaced":
            assert {*carol.clone("ocean/temp", "mine")[:]} == {7}
        else:
            with pytest.raises(
                saltpan.PermissionDenied if change == "closed" else saltpan.NotFound
            ):
                carol.clone("ocean/temp", "mine")
            assert not seen(carol, "mine")


def test_chmod_and_purge_of_the_source_do_not_reach_a_clone(ocean):
    with acting(ocean, BOB) as bob:
        bob.clone("ocean", "mine")
        bob.create_snapshot("bobs", "mine")
    with acting(ocean, ALICE) as alice:
        alice.chmod("ocean/temp", 0o600)
        alice.delete("ocean", recursive=True)
        alice.purge("ocean/temp")
    with acting(ocean, BOB) as bob:
        for array in (bob.open("mine/temp"), bob.open_snapshot("bobs")["mine/temp"]):
            assert array.mode == 0o644
            assert np.array_equal(array[:], noise(1, 8 * MIB))


def test_a_quota_counts_what_a_clone_writes_and_what_only_clones_keep(start_pool):
    ocean = with_ocean(start_pool(3))
    ocean.command("quota", ALICE, "9MiB"), ocean.command("quota", BOB, "3MiB")
    alices = usage(ocean, ALICE)
    with acting(ocean, BOB) as bob:
        clone, *_ = (bob.clone("ocean/temp", f"mine/{number}") for number in range(20))
        for _ in range(3):
            clone[: 2 * MIB] = noise(2, 2 * MIB)
        with pytest.raises(saltpan.NoSpace, match="their quota"):
            clone[2 * MIB : 4 * MIB] = noise(3, 2 * MIB)
        with (
            pytest.raises(saltpan.NoSpace, match="their quota"),
            bob.batch() as batch,
            bob.transaction(clone.write(np.s_[-2 * MIB :]), batch=batch) as (view,),
        ):
            view[:] = noise(3, 2 * MIB)
    wait_until(lambda: usage(ocean, BOB)["stored_bytes"] == 2 * MIB, "the batch to be freed")
    assert usage(ocean, BOB)["shared_bytes"] == 158 * MIB
    assert usage(ocean, ALICE)["directory_bytes"] <= alices["directory_bytes"]
    assert "158 MiB" in ocean.command("quota").stdout
    with acting(ocean, ALICE) as alice:
        alice.open("ocean/temp")[:] = noise(4, 8 * MIB)
    wait_until(lambda: usage(ocean, BOB)["stored_bytes"] == 10 * MIB, "Bob to be charged")
    assert usage(ocean, ALICE)["stored_bytes"] == 8 * MIB
    with acting(ocean, BOB) as bob, pytest.raises(saltpan.NoSpace, match="their quota"):
        bob.clone("ocean", "more")


def test_a_colleagues_restore_shares_too(start_pool):
    ocean = with_ocean(start_pool(3))
    ocean.command("quota", BOB, "1MiB")
    ocean.connect().create_snapshot("nightly")
    with acting(ocean, BOB) as bob:
        restore_snapshot(bob, "nightly", "ocean", to="mine")
        assert bob.open("mine/temp").shared_bytes == 8 * MIB
    with acting(ocean, ALICE) as alice:
        alice.open("ocean/temp")[: 2 * MIB] = noise(2, 2 * MIB)
    with acting(ocean, BOB) as bob:
        bob.delete("mine", recursive=True)
        with pytest.raises(saltpan.NoSpace, match="their quota"):
            restore_snapshot(bob, "nightly", "ocean", to="mine")


def test_a_rollback_of_the_source_leaves_its_clones_free(start_pool):
    """SHA4."""
    ocean = with_ocean(start_pool(3))
    ocean.command("quota", BOB, "1MiB")
    with acting(ocean, BOB) as bob:
        bob.clone("ocean", "before")
    with acting(ocean, ALICE) as alice:
        alice.create_snapshot("hers", "ocean")
        restore_snapshot(alice, "hers", "ocean")
        alice.delete_snapshot("hers")
    wait_until(lambda: usage(ocean, ALICE)["shared_bytes"] == 0, "the old array to be collected")
    with acting(ocean, BOB) as bob:
        bob.clone("ocean", "after")
    assert (usage(ocean, BOB)["stored_bytes"], usage(ocean, BOB)["shared_bytes"]) == (0, 16 * MIB)


def test_over_their_quota_a_user_can_overwrite_what_they_pay_for(start_pool):
    """SHA5."""
    ocean = with_ocean(start_pool(3))
    ocean.command("quota", BOB, "2MiB")
    with acting(ocean, BOB) as bob:
        bob.clone("ocean/temp", "mine")
    with acting(ocean, ALICE) as alice:
        alice.open("ocean/temp")[: 4 * MIB] = noise(2, 4 * MIB)
    wait_until(lambda: usage(ocean, BOB)["stored_bytes"] == 4 * MIB, "Bob to be charged")
    with acting(ocean, BOB) as bob:
        clone = bob.open("mine")
        clone[:MIB] = noise(3, MIB)
        with pytest.raises(saltpan.NoSpace, match="their quota"):
            clone[-MIB:] = noise(3, MIB)
