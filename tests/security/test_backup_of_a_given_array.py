"""A restored backup is as closed as the array of its name, whoever owns that now (TOL7)."""

import pytest

from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, acting, seen, write_step


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("appends", [False, True], ids=["control", "appended to"])
@pytest.mark.parametrize("owner", ["saved", CAROL])
def test_a_restore_does_not_open_an_array_that_was_given_away(
    stand_ins, public_dir, appends, owner
):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges", 7)
    stand_ins.command("backup", "/", public_dir / "nightly")
    if appends:
        with acting(stand_ins, ALICE) as alice:
            write_step(alice, "gauges", 8, append_dim="time")
    stand_ins.command("chown", "-R", CAROL, "gauges")
    stand_ins.command("chmod", "-R", 700, "gauges")
    restore = ["restore", "--backup", public_dir / "nightly", "--overwrite"]
    assert "--owner" in stand_ins.command(*restore, check=False).stderr
    stand_ins.command(*restore, "--owner", owner, "--keep-modes")
    with acting(stand_ins, BOB) as bob:
        assert not seen(bob, "gauges/level")
