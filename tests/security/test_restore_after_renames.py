"""A restored copy is the array that it was copied from, not its name's last holder (TOL8, K109)."""

import pytest

from saltpan.housekeeping import _placement, restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, acting, seen


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("mistake", ["control", "swap", "replace"])
@pytest.mark.parametrize("swaps_groups", [False, True])
def test_a_purge_after_a_restore_spares_the_other_array(
    stand_ins, monkeypatch, mistake, swaps_groups
):
    if swaps_groups:  # As a restore of over 4,000 arrays does.
        monkeypatch.setattr(_placement, "_MERGED_WEIGHT", 0)
    with acting(stand_ins, ALICE) as alice:
        alice.create("run/u", 1)[:] = 1
        alice.create("run/v", 1)[:] = 2
        alice.create_snapshot("before", "run")
    with acting(stand_ins, BOB) as bob:
        bob.create_snapshot("paper", "run/v")
    with acting(stand_ins, ALICE) as alice:
        if mistake == "swap":
            alice.rename({"run/v": "run/u", "run/u": "run/v"})
        elif mistake == "replace":
            alice.rename({"run/v": "run/u"}, replacing="run/u")
        restore_snapshot(alice, "before")
        alice.delete_snapshot("before")
        alice.purge("run/u", leave_others=True)
    with acting(stand_ins, BOB) as bob:
        assert seen(bob, "run/v", "paper") == {2}
