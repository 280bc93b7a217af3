"""An append to a dataset is known again by its labels, or by its key."""

import cftime
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset

INDEXES = {
    "integers": (np.arange(5), {}),
    "rounded floats": (np.arange(5) / 10, {"dtype": "f4"}),
    "times": (np.arange(5).astype("M8[D]").astype("M8[ns]"), {}),
    "model dates": (np.array([cftime.Datetime360Day(1, 2, 26 + day) for day in range(5)]), {}),
    "strings": (np.array(["aa", "ab", "b", "ba", "a"]), {}),
    "characters": (np.array(["aa", "ab", "b", "ba", "a"]), {"dtype": "S1"}),
}


def rows(*values):
    return xr.Dataset({"v": (("t", "x"), np.array(values, float)[:, None])})


def stored(pool):
    return pool.open("d/v")[:].ravel().tolist()


@pytest.mark.parametrize("kind", INDEXES)
def test_an_append_of_a_stored_label_is_refused(pool, kind):
    labels, encoding = INDEXES[kind]
    whole = rows(0, 1, 2, 3, 4).assign_coords(t=labels)
    write_dataset(whole.isel(t=[0, 1]), "d", encoding={"t": encoding}, pool=pool)
    write_dataset(whole.isel(t=[2, 3]), "d", append_dim="t", pool=pool)
    for again in ([1, 2], [4, 0]):
        with pytest.raises(saltpan.NotRepeatable, match=r"has t = .* already"):
            write_dataset(whole.isel(t=again), "d", append_dim="t", key="new", pool=pool)
    write_dataset(whole.isel(t=[4, 4]), "d", append_dim="t", key="new", pool=pool)
    write_dataset(whole.isel(t=[0]), "d", append_dim="t", allow_repeats=True, pool=pool)
    assert stored(pool) == [0, 1, 2, 3, 4, 4, 0]


def test_of_two_delayed_appends_of_one_label_the_second_is_refused(pool):
    write_dataset(rows(0).assign_coords(t=[0]), "d", pool=pool)
    more = rows(1).assign_coords(t=[1]).chunk()
    both = [write_dataset(more, "d", append_dim="t", compute=False, pool=pool) for _ in "ab"]
    both[0].compute()
    with pytest.raises(saltpan.NotRepeatable):
        both[1].compute()
    assert stored(pool) == [0, 1]


@pytest.mark.parametrize("coords", [{}, {"t": [np.nan]}], ids=["no index", "missing label"])
def test_without_labels_only_a_delayed_append_needs_a_key(pool, coords):
    write_dataset(given := rows(1).assign_coords(coords), "d", pool=pool)
    write_dataset(given.chunk(), "d", append_dim="t", pool=pool)
    with pytest.raises(ValueError, match="give it a `key=`"):
        write_dataset(given.chunk(), "d", append_dim="t", compute=False, pool=pool)
    assert stored(pool) == [1, 1]


@pytest.mark.parametrize("is_chunked", [False, True], ids=["NumPy", "Dask"])
@pytest.mark.parametrize("dim", ["t", "x"], ids=["in place", "rewritten"])
def test_a_key_lasts_until_its_dataset_is_replaced(pool, dim, is_chunked):
    def append(value, key):
        given = rows(value).chunk() if is_chunked else rows(value)
        write_dataset(given, "d", append_dim=dim, key=key, pool=pool)

    for _ in range(2):
        write_dataset(rows(0), "d", mode="w", pool=pool)
        append(1, "a"), append(2, "b")
        with pytest.raises(saltpan.NotRepeatable, match="with the key 'a' already"):
            append(3, "a")
        assert stored(pool) == [0, 1, 2]


def test_a_key_is_only_for_an_append(pool):
    with pytest.raises(ValueError, match="need append_dim"):
        write_dataset(rows(0), "d", key="a", pool=pool)
