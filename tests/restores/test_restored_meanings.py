"""A restore changes neither what its own values mean, nor what those that stay do."""

from typing import Any

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import _labels, restore_snapshot
from saltpan.xarray import write_dataset
from security.users import ALICE, BOB, acting
from standins import StandIns

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def casts(counts: list[int], is_indexed: bool) -> xr.Dataset:
    index = ("obs", np.repeat([0, 1], counts), {"instance_dimension": "station"})
    pointer = index if is_indexed else ("station", counts, {"sample_dimension": "obs"})
    values = ("obs", np.repeat([1.0, 2.0], counts))
    return xr.Dataset({"pointer": pointer, "temp": values}, {"station": [1, 2]})


@pytest.mark.parametrize("is_indexed", [False, True], ids=["counts", "index"])
@pytest.mark.parametrize("name", ["casts/temp", "casts/pointer"])
def test_samples_stay_with_their_stations(pool: saltpan.Pool, name: str, is_indexed: bool) -> None:
    """OTL8."""
    write_dataset(casts([1, 3], is_indexed), "casts", pool=pool)
    pool.create_snapshot("s", "casts")
    write_dataset(casts([1, 3], is_indexed), "casts", pool=pool, mode="w")
    assert restore_snapshot(pool, "s", name) == [name]
    write_dataset(casts([3, 1], is_indexed), "casts", pool=pool, mode="w")
    with pytest.raises(ValueError, match="pointer"):
        restore_snapshot(pool, "s", name)


def test_counts_in_the_group_above_count_too(pool: saltpan.Pool) -> None:
    """FLT10."""
    counts = pool.create("d/counts", 2, "i4", dims=["station"], attrs={"sample_dimension": "obs"})
    counts[:] = [2, 1]
    pool.create("d/inner/v", 3, dims=["obs"])
    pool.create_snapshot("s", "d")
    assert restore_snapshot(pool, "s", "d/inner/v") == ["d/inner/v"]
    counts[:] = [1, 2]
    with pytest.raises(ValueError, match="d/counts"):
        restore_snapshot(pool, "s", "d/inner/v")


def with_meaning(kind: str, value: int, names: str) -> xr.Dataset:
    mapping = {"grid_mapping_name": "transverse_mercator", "longitude_of_central_meridian": value}
    meanings: dict[str, Any] = {
        "grid_mapping": ((), 0, mapping),
        "bounds": (("x", "nv"), [[-value, value]]),
        "formula_terms": ((), value),
    }
    link = {kind: "depth: meaning" if kind == "formula_terms" else "meaning"}
    own, of_axis = (link, {}) if kind == "grid_mapping" else ({}, link)
    variables = {name: ("x", [value], own) for name in names}
    return xr.Dataset({"meaning": meanings[kind], **variables}, {"x": ("x", [0], of_axis)})


@pytest.mark.parametrize("kind", ["grid_mapping", "bounds", "formula_terms"])
def test_a_newer_variable_keeps_all_that_it_names(pool: saltpan.Pool, kind: str) -> None:
    """OTL9."""
    write_dataset(with_meaning(kind, 3, "u"), "d", pool=pool)
    pool.create_snapshot("s", "d")
    write_dataset(with_meaning(kind, 3, "uv"), "d", pool=pool, mode="w")
    assert "d/meaning" in restore_snapshot(pool, "s")
    write_dataset(with_meaning(kind, 9, "uv"), "d", pool=pool, mode="w")
    with pytest.raises(ValueError, match="d/v"):
        restore_snapshot(pool, "s")


def test_a_term_that_was_saved_alone_can_go_back(pool: saltpan.Pool) -> None:
    """FLT2."""
    write_dataset(with_meaning("formula_terms", 3, "u"), "d", pool=pool)
    pool.create_snapshot("s", "d/meaning")
    pool.open("d/meaning")[...] = 9
    restore_snapshot(pool, "s")
    assert pool.open("d/meaning")[...] == 3


@pytest.mark.parametrize("label", ["/grid/lat", "../grid/lat"])
def test_a_coordinate_may_be_named_by_a_path(pool: saltpan.Pool, label: str) -> None:
    """OTL10."""
    (lat := pool.create("swath/grid/lat", 2, "f8", dims=["x"]))[:] = 30
    pool.create("swath/data/u", 2, "f8", dims=["x"]).attrs["coordinates"] = label
    pool.create_snapshot("s", "swath")
    assert restore_snapshot(pool, "s", "swath/data") == ["swath/data/u"]
    lat[:] = 60
    with pytest.raises(ValueError, match="grid/lat"):
        restore_snapshot(pool, "s", "swath/data")


def test_labels_that_are_away_are_not_taken_for_equal(
    pool: saltpan.Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """OTL2."""

    def is_away(*_: object) -> bool:
        raise saltpan.RangeLost("its holders are away")

    write_dataset(xr.Dataset({"t": ("time", [1.5])}, {"time": [1]}), "d", pool=pool)
    pool.create_snapshot("s", "d")
    write_dataset(xr.Dataset({"t": ("time", [2.5])}, {"time": [2]}), "d", pool=pool, mode="w")
    monkeypatch.setattr(_labels.Relabelling, "_has_other_values", is_away)
    with pytest.raises(ValueError, match="d/time"):
        restore_snapshot(pool, "s", "d/t")
    assert restore_snapshot(pool, "s") == ["d/t", "d/time"]


@pytest.mark.usefixtures("second_user")
def test_a_coordinate_that_was_closed_to_the_snapshots_maker_counts(stand_ins: StandIns) -> None:
    """OTL14."""
    with acting(stand_ins, BOB) as bob:
        bob.create("d/time", 1, "i8", dims=["time"], mode=0o600)[:] = 3
        bob.create("d/u", 1, "i8", dims=["time"], mode=0o644)[:] = 3
    with acting(stand_ins, ALICE) as alice:
        alice.create_snapshot("s", "d")
    with acting(stand_ins, BOB) as bob:
        bob.open("d/time")[:] = bob.open("d/u")[:] = 9
        with pytest.raises(ValueError, match="d/time"):
            restore_snapshot(bob, "s")
