"""What bfc7fe74 stored opens as it is. `formats/make_format_8.py` made the pools."""

import pytest

from formats.contents import BOB
from formats.releases import NODES, check_contents, old_pool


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
