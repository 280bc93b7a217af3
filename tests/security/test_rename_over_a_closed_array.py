"""A colleague's rename over a closed array opens none of its old values (TOL2)."""

import pytest

from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting, seen, write_step


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("appends", [False, True], ids=["control", "appended to"])
def test_a_colleagues_rename_opens_nothing(stand_ins, pool, appends):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges", 7)
        alice.create("gauges/notes", 1, mode=0o644)
        alice.chown("gauges", group=OCEAN)
        alice.chmod("gauges", 0o775)
    pool.create_snapshot("nightly")
    with acting(stand_ins, ALICE) as alice:
        if appends:
            write_step(alice, "gauges", 8, append_dim="time")
        alice.chmod("gauges/level", 0o600)
    with acting(stand_ins, BOB) as bob:
        assert not seen(bob, "gauges/level", "nightly")
        bob.rename({"gauges/notes": "gauges/level"}, replacing="gauges/level")
    with acting(stand_ins, CAROL) as carol:
        assert not seen(carol, "gauges/level", "nightly")
