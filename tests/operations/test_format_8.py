"""What bfc7fe74 stored opens as it is. `formats/make_format_8.py` made the pools."""

import pytest

from formats.releases import NODES, check_contents, old_pool
from security.users import ALICE, BOB, CAROL, acting, seen


@pytest.mark.parametrize("ending", ["stopped", "killed"])
def test_a_pool_of_format_8_starts_whole_and_works_on(ending):
    with old_pool(f"bfc7fe74-{ending}") as old:
        before = old.flash()
        assert "nothing to upgrade" in old.command("upgrade").stdout
        assert old.flash() == before
        old.up()
        check_contents(old)
        # Under the present rules his append would have left it Alice's, and his chmod been refused.
        level = old.connect().open("team/gauges/level")
        assert (level.owner, level.mode) == (BOB, 0o660)
        marks = [path.read_text() for path in old.dir.glob("node-*/identity")]
        assert sum("(saltpan format 9)" in mark for mark in marks) == NODES

        old.wait_for_health()
        old.kill(0, 1, wipe=True)
        check_contents(old, 4)
        old.kill(*range(2, NODES))
        old.up()
        check_contents(old)
        old.connect().open("counts")[:10] = 7  # These were locked when it was killed.
        assert old.connect(3).open("counts")[9:11].tolist() == [7, 11]


@pytest.mark.usefixtures("second_user")
def test_what_was_replaced_under_format_8_is_closed_and_purged_with_its_successor():
    """The snapshot `all` has both arrays as they were before an append. One was moved since."""
    with old_pool("bfc7fe74-killed") as old:
        old.up()
        with acting(old, CAROL) as carol:
            assert seen(carol, "gauges/level", "all") == seen(carol, "incoming/level", "all") == {7}
        with acting(old, ALICE) as alice:
            alice.chmod("gauges/level", 0o600)
            alice.purge("arrived/level")
        # So much in the log that the next start is from a Raft snapshot of format 9.
        for letter in "abcdef":
            old.connect().open("counts").attrs["padding"] = letter * 900_000
        old.kill(*range(NODES))
        old.up()
        with acting(old, CAROL) as carol:
            assert not seen(carol, "gauges/level", "all")
            assert "incoming/level" not in carol.open_snapshot("all")
