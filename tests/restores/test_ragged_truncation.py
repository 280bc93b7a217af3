"""A truncation leaves no count or position that refers to what it has cut off (LBL12)."""

import pytest

from saltpan.housekeeping import truncate


def create(pool, name, dim, values, **attrs):
    pool.create(f"d/{name}", len(values), "i4", dims=[dim], attrs=attrs)[:] = values


def test_counted_samples_are_cut_only_after_their_counts(pool):
    create(pool, "row_size", "drifter", [2, 3], sample_dimension="obs")
    create(pool, "temp", "obs", range(5))
    with pytest.raises(ValueError, match="'d/row_size' refers to the first 5"):
        truncate(pool, "d", 2, along="obs")
    assert len(pool.open("d/temp")) == 5
    truncate(pool, "d", 1, along="drifter")
    truncate(pool, "d", 2, along="obs")
    assert pool.open("d/temp")[:].tolist() == [0, 1]


def test_only_stations_without_samples_are_cut(pool):
    create(pool, "index", "obs", [0, 1, 99, 0], instance_dimension="station", _FillValue=99)
    create(pool, "height", "station", range(3))
    with pytest.raises(ValueError, match="'d/index' refers to the first 2"):
        truncate(pool, "d", 1, along="station")
    assert truncate(pool, "d", 2, along="station") == ["d/height"]
    assert truncate(pool, "d", 1, along="obs") == ["d/index"]


def test_the_grid_of_gathered_points_is_not_cut(pool):
    create(pool, "point", "point", [0, 3], compress="lat lon")
    create(pool, "lat", "lat", [0, 1])
    create(pool, "lon", "lon", [0, 1, 2])
    with pytest.raises(ValueError, match="'d/point' holds positions"):
        truncate(pool, "d", 2, along="lon")
