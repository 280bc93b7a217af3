"""Of two restored copies, the one that is kept closes their source (LBL8)."""

import pytest

from saltpan.housekeeping import restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, acting, seen, write_step


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("is_repeated", [False, True], ids=["control", "twice"])
def test_closing_the_last_copy_closes_the_snapshot(stand_ins, pool, is_repeated):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges")
        alice.create_snapshot("monday", "gauges")
        alice.move("gauges", "broken")
        restore_snapshot(alice, "monday")
        if is_repeated:
            alice.move("gauges", "good")
            restore_snapshot(alice, "monday")
            alice.delete("gauges", recursive=True)
            alice.move("good", "gauges")
        alice.delete("broken", recursive=True)
        alice.chmod("gauges/level", 0o600)
    with acting(stand_ins, BOB) as bob:
        assert not seen(bob, "gauges/level", "monday")
