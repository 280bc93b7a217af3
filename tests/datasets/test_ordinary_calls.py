"""Calls that work on files work on the pool too (XR38 to XR41)."""

import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_crossed_labels import cross
from saltpan.xarray import SaltpanStore, _writer, write_dataset


def steps(*times):
    return xr.Dataset({"v": ("time", np.array(times, float))}, {"time": [*times]})


def test_several_datasets_are_opened_as_one(pool):
    write_dataset(steps(0, 1), "run/a", pool=pool)
    write_dataset(steps(2, 3), "run/b", pool=pool)
    both = xr.open_mfdataset(["run/b", "run/a"], engine="saltpan", pool=pool)
    xr.testing.assert_identical(both.load(), steps(0, 1, 2, 3))


def test_nothing_can_be_selected_of_a_reversed_variable(pool):
    write_dataset(steps(0, 1, 2), "d", pool=pool)
    assert xr.open_dataset("d", engine="saltpan", pool=pool).v[::-1][5:].values.shape == (0,)


@pytest.mark.parametrize("key", ["bounds", "climatology"])
@pytest.mark.parametrize("decode_coords", ["all", True], ids=["all", "control"])
def test_bounds_in_plain_days_follow_their_time(pool, key, decode_coords):
    for day in (1, 2):
        time = ("time", [0.5], {"units": f"days since 1900-01-0{day}", key: "edges"})
        raw = xr.Dataset({"edges": (("time", "nv"), [[0.0, 1]], {"units": "days"})}, {"time": time})
        given = xr.decode_cf(raw, decode_coords=decode_coords, decode_timedelta=False)
        write_dataset(given, "d", append_dim="time" if day > 1 else None, pool=pool)
    assert pool.open("d/edges")[:].tolist() == [[0, 1], [1, 2]]
    encoding = {"time": {"units": "days since 1900-01-01", "dtype": "f8"}}
    write_dataset(given, "other", encoding=encoding, pool=pool)
    assert pool.open("other/edges")[:].tolist() == [[1, 2]]


@pytest.mark.parametrize(
    "moment",
    [(SaltpanStore, "add"), (_writer.Writer, "commit"), (_writer.Writer, "_writing")],
    ids=lambda it: it[1],
)
@pytest.mark.parametrize(
    "how",
    [{"append_dim": "time", "allow_repeats": True}, {"region": "auto"}, {"mode": "a"}],
    ids=str,
)
@pytest.mark.parametrize("is_chunked", [False, True])
def test_a_write_that_a_replacement_crosses_is_refused(pool, monkeypatch, moment, how, is_chunked):
    write_dataset(steps(0), "d", pool=pool)
    cross(monkeypatch, lambda: write_dataset(steps(5), "d", mode="w", pool=pool), *moment)
    with pytest.raises(saltpan.Refused):
        write_dataset(steps(0).chunk() if is_chunked else steps(0), "d", pool=pool, **how)
    assert pool.open("d/v")[:].tolist() == [5]
