"""Closing a restored array closes its source, though that was deleted only later (TOL1)."""

import pytest

from saltpan.housekeeping import restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, CAROL, acting, seen, write_step


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("deletes_first", [True, False], ids=["control", "deleted afterwards"])
def test_closing_a_restored_array_closes_its_source(stand_ins, pool, deletes_first):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges", 7)
    pool.create_snapshot("nightly")
    with acting(stand_ins, ALICE) as alice:
        alice.open("gauges/level")[:] = -1
        alice.move("gauges", "spoilt")
        if deletes_first:
            alice.delete("spoilt", recursive=True)
        restore_snapshot(alice, "nightly", "gauges")
        if not deletes_first:
            alice.delete("spoilt", recursive=True)
        alice.chmod("gauges/level", 0o600)
    with acting(stand_ins, CAROL) as carol:
        assert not seen(carol, "gauges/level")
        assert not seen(carol, "gauges/level", "nightly")
