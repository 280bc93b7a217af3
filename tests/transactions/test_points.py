"""Copies of many points, by arrays of indices."""

import numpy as np
import pytest
import xarray as xr

import saltpan

VALUES = np.arange(4 * 5 * 300 * 401, dtype="i4").reshape(4, 5, 300, 401)


@pytest.fixture
def field(pool: saltpan.Pool) -> saltpan.Array:
    array = pool.create("ocean/temp", VALUES.shape, VALUES.dtype, dims=("t", "z", "y", "x"))
    array[...] = VALUES
    return array


def random_index(random: np.random.Generator) -> tuple[object, ...]:
    together, index = random.integers(random.random() > 0.05, 7, size=2), []
    for length in VALUES.shape:
        shape = [random.choice([n, n, 1]) for n in together][random.integers(2) :]
        start, stop = random.integers(-length, length, size=2)
        choices = [
            random.integers(-length, length, size=shape),
            random.integers(length, size=shape).astype("u2"),
            int(start),
            slice(None),
            slice(start, None),
            slice(start, stop, random.choice([1, 2, 77, -1, -3])),
        ]
        index.append(choices[random.integers(len(choices))])
    if random.random() < 0.3:
        index[slice(*np.sort(random.integers(5, size=2)))] = [...]
    if random.random() < 0.2:
        index.insert(random.integers(len(index) + 1), None)
    return tuple(index)


def test_any_index_gives_what_numpy_gives(field):
    random = np.random.default_rng(7)
    masks = [VALUES % 1009 == 0, np.s_[:, 1, VALUES[0, 0] % 7 == 0], np.s_[[], :]]
    for index in [*masks, *(random_index(random) for _ in range(400))]:
        np.testing.assert_array_equal(field.vindex[index], VALUES[index], repr(index), strict=True)


def test_elements_may_straddle_blocks_and_unwritten_ones_are_the_fill_value(pool):
    words = pool.create("words", (2, 400_000), "S7", fill_value=b"none")
    words[0] = values = np.arange(400_000).astype("S7")
    at = np.arange(399_999, 0, -1)
    np.testing.assert_array_equal(words.vindex[:, at], [values[at], [b"none"] * len(at)])


@pytest.mark.parametrize(
    "index",
    [
        [4],
        [-5],
        [0.5],
        ([0, 1], [0, 1, 2]),
        [True],
        (0,) * 5,
        (..., ...),
        np.ma.masked_equal([0], 0),
    ],
    ids=str,
)
def test_a_bad_index_raises(field, index):
    with pytest.raises(IndexError):
        field.vindex[index]


def test_a_snapshot_gives_its_own_points(pool, field):
    kept = pool.snapshot("ocean")["ocean/temp"]
    field[0] = -1
    assert [it.vindex[0, 0, 0, [3]].tolist() for it in (kept, field)] == [[3], [-1]]


def test_xarray_reads_profiles_and_not_the_box_around_them(pool, field):
    random = np.random.default_rng(8)
    vast = pool.create("vast/temp", (1000, 5, 30_000, 40_000), "i4", dims=field.dims)
    vast[:4, :, :300, :401] = VALUES
    near = {dim: random.integers(n, size=1000) for dim, n in zip("tyx", (4, 300, 401), strict=True)}
    far = {dim: random.integers(500, 1000, size=1000) for dim in near}
    where = {dim: xr.Variable("profile", [*near[dim], *far[dim]]) for dim in near}
    read = xr.open_dataset("vast", engine="saltpan", pool=pool).temp.isel(where)
    expected = [*VALUES[near["t"], :, near["y"], near["x"]], *np.zeros((1000, 5))]
    np.testing.assert_array_equal(read.transpose("profile", "z"), expected)
