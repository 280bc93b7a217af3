"""A snapshot has an array that was moved aside, and a twin of it under the old name."""

import pytest

from saltpan.housekeeping import restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, CAROL, acting, seen

# The arrays' random ids decide each case, so one in a million runs would miss the bug.
_FOLDERS = [f"work/{number}" for number in range(20)]


@pytest.mark.open_bug("CHK10")
@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("deletes_twin", [False, True], ids=["control", "twin deleted"])
def test_closing_an_array_that_was_restored_with_its_twin_closes_its_snapshots(
    stand_ins, pool, deletes_twin
):
    with acting(stand_ins, ALICE) as alice:
        for folder in _FOLDERS:
            alice.create(f"{folder}/level", 4)
        alice.create_snapshot("monday", "work")
        for folder in _FOLDERS:
            alice.move(f"{folder}/level", f"{folder}/trial")
            alice.open(f"{folder}/trial")[:] = 42
        restore_snapshot(alice, "monday", "work")
        alice.create_snapshot("tuesday", "work")
        for folder in _FOLDERS * deletes_twin:
            alice.delete(f"{folder}/level")
        restore_snapshot(alice, "tuesday", "work")
        for folder in _FOLDERS:
            alice.chmod(f"{folder}/trial", 0o600)
    with acting(stand_ins, CAROL) as carol:
        assert [each for each in _FOLDERS if seen(carol, f"{each}/trial", "tuesday")] == []
