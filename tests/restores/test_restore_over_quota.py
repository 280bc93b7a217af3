"""A restore from a snapshot, which adds nothing, is not refused for a quota (TOL11)."""

import pytest

from saltpan.housekeeping import restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, acting, seen


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("quota", ["4200KiB", "4000KiB"], ids=["control", "over"])
def test_a_restore_that_adds_nothing_needs_no_quota(stand_ins, pool, quota):
    with acting(stand_ins, ALICE) as alice:
        alice.create("run/u", 1 << 19)[:] = 7
    pool.create_snapshot("nightly")
    stand_ins.command("quota", ALICE, quota)
    try:
        with acting(stand_ins, ALICE) as alice:
            alice.open("run/u")[:] = -1
            restore_snapshot(alice, "nightly", "run")
            assert seen(alice, "run/u") == {7}
    finally:
        stand_ins.command("quota", ALICE, "none")
