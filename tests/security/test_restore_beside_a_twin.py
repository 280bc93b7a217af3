"""A snapshot has an array that was moved aside, and a twin of it under the old name."""

import pytest
import xarray as xr

from saltpan.housekeeping import restore_snapshot
from saltpan.xarray import write_dataset
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, CAROL, acting, seen

# Many, so that an outcome which depended on the arrays' random ids would show.
_FOLDERS = [f"work/{number}" for number in range(20)]


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("deletes_twin", [False, True], ids=["control", "twin deleted"])
def test_closing_an_array_that_was_restored_with_its_twin_closes_its_snapshots(
    stand_ins, pool, deletes_twin
):
    """CHK10."""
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


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("restores", [True, False], ids=["restored", "control"])
def test_closing_a_variable_that_was_rewritten_with_its_twin_closes_its_snapshots(
    stand_ins, pool, restores
):
    """OPR7."""

    def write(names: str, mode: str) -> None:
        dataset = xr.Dataset(dict.fromkeys(names, ("t", [1.0, 1.0])))
        write_dataset(dataset, "d", pool=alice, mode=mode)

    with acting(stand_ins, ALICE) as alice:
        write("a", "w")
        alice.create_snapshot("monday", "d")
        alice.move("d/a", "d/b")
        if restores:
            restore_snapshot(alice, "monday")
        else:
            write("a", "a")
        alice.open("d/b")[:] = 111
        alice.create_snapshot("tuesday", "d")
        write("ab", "w")
        alice.chmod("d/b", 0o600)
    with acting(stand_ins, CAROL) as carol:
        assert not seen(carol, "d/b", "tuesday")
