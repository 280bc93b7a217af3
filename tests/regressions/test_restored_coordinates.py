"""DS31: a restore leaves the newer variables of a dataset, and must not give them other labels."""

import contextlib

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


def _cells(names, lat=None):
    coordinates = {} if lat is None else {"lat": ("cell", lat), "height": lat[0]}
    return xr.Dataset(dict.fromkeys(names, ("cell", [1, 2])), coordinates)


def test_an_added_variable_lists_the_stored_coordinates_that_it_was_given(pool):
    write_dataset(_cells("v", [10, 20]), "d", pool=pool)
    given = _cells("xyz", [10, 20])
    given.x.encoding["coordinates"], given.y.encoding["coordinates"] = None, "lat"
    write_dataset(given, "d", mode="a", pool=pool)
    listed = [pool.open(f"d/{name}").attrs.get("coordinates") for name in "vxyz"]
    assert listed == ["height lat", None, "lat", "height lat"]
    assert given.z.attrs == given.z.encoding == {}


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("now", [[-70, -80], [10, 20]], ids=["other labels", "control"])
@pytest.mark.parametrize("is_listed", [True, False], ids=["listed", "unlisted"])
@pytest.mark.parametrize("z_is", ["newer", "restored"])
def test_an_added_variable_keeps_its_latitudes_in_a_restore(pool, z_is, is_listed, now):
    def write(lat, has_z):
        write_dataset(_cells("v", lat), "d", mode="w", pool=pool)
        if has_z:
            write_dataset(_cells("z", lat if is_listed else None), "d", mode="a", pool=pool)

    write([10, 20], has_z=z_is == "restored")
    pool.create_snapshot("s", "d")
    write(now, has_z=z_is == "newer")
    with contextlib.nullcontext() if now == [10, 20] else pytest.raises(ValueError, match="d/z"):
        housekeeping.restore_snapshot(pool, "s", "d" if z_is == "newer" else "d/z")
    assert xr.load_dataset("d", engine="saltpan", pool=pool).lat.values.tolist() == now


def test_a_newer_variable_on_other_dimensions_does_not_stop_a_restore(pool):
    write_dataset(_cells("v", [10, 20]), "d", pool=pool)
    pool.create_snapshot("s", "d")
    write_dataset(_cells("v", [-70, -80]), "d", mode="w", pool=pool)
    write_dataset(xr.Dataset({"z": ("other", [1, 2])}), "d", mode="a", pool=pool)
    with pytest.warns(match="d/z"):
        housekeeping.restore_snapshot(pool, "s")
    assert pool.open("d/lat")[:].tolist() == [10, 20]


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("above", [[2050, 2051], [2000, 2001], [7, 8, 9]], ids=str)
def test_a_restored_coordinate_does_not_hide_an_inherited_one(pool, tmp_path, above, source):
    """It may if they are the same, or if the outer one is of another length, and so not in use."""
    old = xr.Dataset({"v": ("time", [1, 2])}, {"time": [2000, 2001]})
    write_dataset(old, "d", group="g", pool=pool)
    pool.create_snapshot("s", "d")
    housekeeping.back_up(pool, "d", tmp_path / "old")
    write_dataset(xr.Dataset(coords={"time": above}), "d", mode="w", pool=pool)
    pool.create("d/g/z", 2, dims=["time"])

    def restore():
        if source == "snapshot":
            return housekeeping.restore_snapshot(pool, "s")
        return housekeeping.restore_backup(pool, tmp_path / "old", overwrite=True)

    is_refused = above == [2050, 2051]
    with pytest.raises(ValueError, match="d/g/z") if is_refused else pytest.warns(match="d/g/z"):
        restore()
    assert ("d/g/time" in pool) != is_refused
