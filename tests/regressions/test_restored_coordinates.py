"""DS31: a restore leaves the newer variables of a dataset, and must not give them other labels."""

import pytest
import xarray as xr

from saltpan import housekeeping
from saltpan.xarray import write_dataset

COORDINATES = {
    "index": lambda start: {"depth": [start, 50.0]},
    "units": lambda start: {"depth": ("depth", [1.0, 50.0], {"units": f"{start} m"})},
    "auxiliary": lambda start: {"level": ("depth", [start, 50.0])},
    "scalar": lambda start: {"height": start},
}


def write(pool, variable, coordinates, mode):
    write_dataset(xr.Dataset({variable: ("depth", [1, 2])}, coordinates), "d", mode=mode, pool=pool)


@pytest.mark.parametrize("kind", COORDINATES)
def test_a_restore_does_not_relabel_a_newer_variable(pool, kind):
    write(pool, "old", COORDINATES[kind](5.0), "w")
    pool.create_snapshot("s", "d")
    write(pool, "new", COORDINATES[kind](7.0), "w")
    before = xr.load_dataset("d", engine="saltpan", pool=pool)
    with pytest.raises(ValueError, match="d/new"):
        housekeeping.restore_snapshot(pool, "s")
    xr.testing.assert_identical(xr.load_dataset("d", engine="saltpan", pool=pool), before)
    pool.delete("d/new")
    housekeeping.restore_snapshot(pool, "s")
    assert list(xr.load_dataset("d", engine="saltpan", pool=pool)) == ["old"]


@pytest.mark.parametrize("kind", COORDINATES)
def test_a_newer_variable_with_the_same_labels_stays(pool, kind):
    write(pool, "old", COORDINATES[kind](5.0), "w")
    pool.create_snapshot("s", "d")
    write(pool, "new", COORDINATES[kind](5.0), "w")
    with pytest.warns(match="d/new"):
        housekeeping.restore_snapshot(pool, "s")
    assert sorted(xr.load_dataset("d", engine="saltpan", pool=pool)) == ["new", "old"]


@pytest.mark.parametrize("has_own", [False, True], ids=["inherited", "its own"])
def test_a_restore_does_not_relabel_a_newer_group(pool, has_own):
    write(pool, "old", {"depth": [5.0, 50.0]}, "w")
    pool.create_snapshot("s", "d")
    write(pool, "old", {"depth": [7.0, 50.0]}, "w")
    group = xr.Dataset({"new": ("depth", [1, 2])}, {"depth": [7.0, 50.0]} if has_own else {})
    write_dataset(group, "d", group="g/h", pool=pool)
    refused = pytest.raises(ValueError, match="d/g/h/new")
    with pytest.warns(match="d/g/h/new") if has_own else refused:
        housekeeping.restore_snapshot(pool, "s")
    assert pool.open("d/depth")[0] == (5 if has_own else 7)
