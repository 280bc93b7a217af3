"""What 406616a7 stored opens as it is. `formats/make_format_9.py` made the pool."""

import pytest

from formats.releases import check_contents, old_pool
from security.users import ALICE, CAROL, acting, seen


def test_a_killed_pool_of_format_9_replays_its_log_whole_and_works_on() -> None:
    with old_pool("406616a7-killed") as old:
        old.up()
        check_contents(old)
        assert old.connect().open("log")[:].tolist() == [0, 1, 2]

        old.wait_for_health()
        old.kill(0, 1, wipe=True)
        check_contents(old, 4)
        counts = old.connect(3).open("counts")
        counts[:10] = 7  # These were locked when it was killed.
        assert counts[9:11].tolist() == [7, 11]


@pytest.mark.usefixtures("second_user")
def test_what_was_replaced_under_format_9_is_closed_with_its_successor() -> None:
    with old_pool("406616a7-killed") as old:
        old.up()
        with acting(old, CAROL) as carol:
            assert seen(carol, "gauges/level", "all") == {7}
        with acting(old, ALICE) as alice:
            alice.chmod("gauges/level", 0o600)
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all")
