"""`chown` shows an array's present bytes to its new owner, and no earlier ones."""

import pytest

from security.test_strangers import be  # noqa: F401
from security.users import ALICE, CAROL, OCEAN, acting, seen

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
    assert pool.open("trial/d/x").owner == (CAROL if mode == 0o644 else 0)
    with acting(stand_ins, CAROL) as carol:
        assert seen(carol, "trial/d/x") == seen(carol, "d/x", "nightly")


def test_a_copy_of_the_bytes_that_were_given_goes_to_their_new_owner(stand_ins, pool, public_dir):
    _save_and_give_away(stand_ins, pool, public_dir / "backup", 0o600, overwrites=False)
    stand_ins.command("restore", "--snapshot", "nightly", "--to", "trial")
    assert pool.open("trial/d/x").owner == CAROL


@pytest.mark.open_bug("OPR5")
def test_a_restore_in_place_shows_a_new_owner_nothing_more(stand_ins, pool, public_dir):
    _save_and_give_away(stand_ins, pool, public_dir / "backup", 0o600)
    stand_ins.command("restore", "--snapshot", "nightly")
    with acting(stand_ins, CAROL) as carol:
        assert 111 not in seen(carol, "d/x")


@pytest.mark.open_bug("OPR6")
@pytest.mark.parametrize("writes", [True, False], ids=["writes", "control"])
def test_a_new_owners_write_opens_no_old_version(stand_ins, pool, public_dir, writes):
    _save_and_give_away(stand_ins, pool, public_dir / "backup", 0o640)
    with acting(stand_ins, CAROL) as carol:
        if writes:
            carol.open("d/x")[:] = 5
        assert not seen(carol, "d/x", "nightly")
