"""`chown` shows an array's present bytes to its new owner, and no earlier ones."""

import contextlib

import pytest

import saltpan
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting, seen, write_step

pytestmark = pytest.mark.usefixtures("be")


def _save_and_give_away(stand_ins, pool, backup, mode: int, *, overwrites: bool = True) -> None:
    """Alice's 111 is saved, and her array then goes to Carol, who is not in its Unix group."""
    with acting(stand_ins, ALICE) as alice:
        array = alice.create("d/x", 1, mode=mode)
        array.chown(None, OCEAN)
        array[:] = 111
    pool.create_snapshot("nightly")
    stand_ins.command("backup", "/", backup)
    if overwrites:
        with acting(stand_ins, ALICE) as alice:
            alice.open("d/x")[:] = 0
    stand_ins.command("chown", "-R", CAROL, "d")


@pytest.mark.parametrize("source", ["--snapshot", "--backup"])
@pytest.mark.parametrize("mode", [0o600, 0o640, 0o644], ids=["private", "shared", "control"])
def test_a_trial_restore_shows_a_new_owner_nothing_more(stand_ins, pool, public_dir, source, mode):
    """OPR5."""
    _save_and_give_away(stand_ins, pool, backup := public_dir / "backup", mode)
    saved = "nightly" if source == "--snapshot" else backup
    stand_ins.command("restore", source, saved, "--to", "trial")
    assert seen(pool, "trial/d/x") == {111}
    assert pool.open("trial/d/x").owner == 0
    with acting(stand_ins, CAROL) as carol:
        assert seen(carol, "trial/d/x") == seen(carol, "d/x", "nightly")


@pytest.mark.parametrize("source", ["--snapshot", "--backup"])
@pytest.mark.parametrize(("asked", "owner"), [("saved", ALICE), (CAROL, CAROL), ("root", 0)])
def test_a_restore_in_place_shows_a_new_owner_nothing_unless_told_to(
    stand_ins, pool, public_dir, source, asked, owner
):
    """OPR5."""
    _save_and_give_away(stand_ins, pool, backup := public_dir / "backup", 0o600)
    restore = [
        "restore",
        source,
        *(["nightly"] if source == "--snapshot" else [backup, "--overwrite"]),
    ]
    assert "`--owner saved`" in stand_ins.command(*restore, check=False).stderr
    assert (seen(pool, "d/x"), pool.open("d/x").owner) == ({0}, CAROL)
    stand_ins.command(*restore, "--owner", asked)
    assert (seen(pool, "d/x"), pool.open("d/x").owner) == ({111}, owner)
    with acting(stand_ins, CAROL) as carol:
        assert seen(carol, "d/x") == ({111} if owner == CAROL else set())


def test_a_backup_of_a_snapshot_shows_a_new_owner_nothing(stand_ins, pool, start_pool, public_dir):
    """OPR5. The backup is made after the `chown`, and the other pool knows nothing of that."""
    _save_and_give_away(stand_ins, pool, public_dir / "before", 0o600)
    back_up(pool, "", public_dir / "after", snapshot="nightly")
    other = start_pool(1).connect()
    with pytest.raises(saltpan.PermissionDenied, match="--owner"):
        restore_backup(other, public_dir / "after")
    restore_backup(other, public_dir / "after", owner="saved")
    assert {other.open("d/x").owner, other.open_group("d").owner} == {ALICE}


def test_a_restore_over_a_replaced_array_that_was_given_away_needs_an_owner(stand_ins, pool):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d", 7)
        alice.create_snapshot("monday", "d")
        write_step(alice, "d", 8, append_dim="time")
    stand_ins.command("chown", "-R", CAROL, "d")
    with pytest.raises(saltpan.PermissionDenied, match="'d/level' belonged to uid"):
        restore_snapshot(pool, "monday")
    with pytest.raises(ValueError, match="neither"):
        restore_snapshot(pool, "monday", owner="no such user")
    with acting(stand_ins, BOB) as bob, pytest.raises(saltpan.PermissionDenied, match="operator"):
        restore_snapshot(bob, "monday", owner=BOB, to="bobs")
    restore_snapshot(pool, "monday", owner=CAROL)
    assert (seen(pool, "d/level"), pool.open("d/level").owner) == ({7}, CAROL)


@pytest.mark.parametrize("purges", [True, False], ids=["purged", "control"])
def test_a_new_owner_gets_no_purged_version(stand_ins, pool, purges):
    """OPR6."""
    with acting(stand_ins, ALICE) as alice:
        alice.create("d/x", 1)[:] = 111
        alice.create_snapshot("hers", "d")
        if purges:
            alice.purge("d/x")
        alice.open("d/x")[:] = 0
        assert seen(alice, "d/x", "hers") == {111}
    stand_ins.command("chown", "-R", CAROL, "d")
    with acting(stand_ins, CAROL) as carol:
        with contextlib.suppress(saltpan.PermissionDenied):
            restore_snapshot(carol, "hers", "d", to="copy")
        assert seen(carol, "d/x", "hers") == seen(carol, "copy/x") == (set() if purges else {111})


def test_a_new_owner_closes_old_versions_to_the_former_one_too(stand_ins, pool, public_dir):
    _save_and_give_away(stand_ins, pool, public_dir / "backup", 0o640)
    with acting(stand_ins, CAROL) as carol:
        carol.chmod("d/x", 0o600)
        carol.open("d/x")[:] = 5
        carol.chmod("d/x", 0o644)
    with acting(stand_ins, ALICE) as alice:
        assert (seen(alice, "d/x"), seen(alice, "d/x", "nightly")) == ({5}, set())


@pytest.mark.parametrize("writes", [True, False], ids=["writes", "control"])
def test_a_new_owners_write_opens_no_old_version(stand_ins, pool, public_dir, writes):
    """OPR6."""
    _save_and_give_away(stand_ins, pool, public_dir / "backup", 0o640)
    with acting(stand_ins, CAROL) as carol:
        if writes:
            carol.open("d/x")[:] = 5
        assert not seen(carol, "d/x", "nightly")
