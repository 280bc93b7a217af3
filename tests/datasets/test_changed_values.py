"""Values that rounding, a cast or a wrong shape would change on their way into the pool."""

import dask.array as da
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

from datasets.test_meanings import opened, refused
from saltpan.xarray import write_dataset

pytestmark = pytest.mark.filterwarnings("ignore:saving variable")

WAYS = {
    "new": {"mode": "w"},
    "region": {"region": {"t": slice(2)}},
    "append": {"append_dim": "t", "allow_repeats": True},
}


def series(values, **encoding):
    return xr.Dataset({"v": xr.Variable("t", values, encoding=encoding)})


def write_chunks(pool, values, way, compute):
    rest = write_dataset(series(values), "d", compute=compute, pool=pool, **WAYS[way])
    if not compute:
        rest.compute()


@pytest.mark.parametrize("offset", [0, 100])
def test_a_leftover_packing_does_not_round_to_whole_numbers(pool, offset):
    packing = {"dtype": "i2", "scale_factor": np.float32(1), "add_offset": np.float32(offset)}
    with pytest.raises(ValueError, match="drop_encoding"):
        write_dataset(series([0.25, 1], **packing), "d", pool=pool)
    write_dataset(series([0.0, 1], **packing), "whole", pool=pool)
    write_dataset(series([0.25, 1]), "d", encoding={"v": packing}, pool=pool)
    assert opened(pool).v.values.tolist() == [0, 1]


def test_an_idle_packing_takes_no_fraction(pool):
    for name, scale in (("d", 1.0), ("coarse", 10.0)):
        write_dataset(series([0.0], dtype="i2", scale_factor=scale), name, pool=pool)
    with refused(pool, "0.25"):
        write_dataset(series([0.25]), "d", append_dim="t", pool=pool)
    write_dataset(series([0.25]), "coarse", append_dim="t", pool=pool)


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize("way", WAYS)
def test_a_block_must_have_the_shape_that_dask_gives_it(pool, way, compute):
    def blocks(rows):
        return da.ones(2).map_blocks(lambda block: block[:rows], meta=np.ones(0))

    write_dataset(series([5.0, 5]), "d", pool=pool)
    for rows in (0, 1):
        with pytest.raises(ValueError, match="a block of 'v'"):
            write_chunks(pool, blocks(rows), way, compute)
        assert 1 not in opened(pool).v
    write_chunks(pool, blocks(2), way, compute)
    assert opened(pool).v.values[-2:].tolist() == [1, 1]


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize("way", WAYS)
def test_the_masked_values_of_a_block_are_missing(pool, way, compute):
    write_dataset(series([5.0, 5]), "d", pool=pool)
    values = da.arange(2.0).map_blocks(np.ma.masked_equal, 1, meta=np.ones(0))
    write_chunks(pool, values, way, compute)
    assert_array_equal(opened(pool).v[-2:], [0, np.nan])


@pytest.mark.parametrize(
    ("stored", "labels"),
    [(20000100, [20000103.0]), (1, [2.0, 2 + 1e-9]), (1, [1 + 1e-9])],
    ids=["a date", "two new ones", "the last one"],
)
def test_a_label_is_not_rounded_to_another(pool, stored, labels):
    def append(labels):
        write_dataset(series(labels).assign_coords(t=labels), "d", append_dim="t", pool=pool)

    write_dataset(series([0.0]).assign_coords(t=np.float32([stored])), "d", pool=pool)
    with refused(pool, "float32"):
        append(labels)
    append([0.1, 0.2, 0.2])


@pytest.mark.parametrize("kind", [int, np.int64])
@pytest.mark.parametrize("way", ["new", "append"])
def test_the_integers_of_an_object_array_are_not_rounded(pool, way, kind):
    def write(number):
        write_dataset(series(np.array([kind(number), np.nan], object)), "d", pool=pool, **WAYS[way])

    write_dataset(series([5.0, 5]), "d", pool=pool)
    with refused(pool, "'v'"):
        write(2**53 + 1)
    write(7)
    assert_array_equal(opened(pool).v[-2:], [7, np.nan])


@pytest.mark.parametrize("key", ["_FillValue", "missing_value"])
@pytest.mark.parametrize("dtype", ["i2", "f4"])
def test_a_number_that_equals_the_stored_mark_does_not_go_missing(pool, dtype, key):
    zero = np.zeros(1, dtype)
    write_dataset(series(zero + 1, **{key: 0}), "d", pool=pool)
    with refused(pool, key):
        write_dataset(series(zero), "d", append_dim="t", pool=pool)
    write_dataset(series(zero, **{key: 0}), "d", append_dim="t", pool=pool)
    assert_array_equal(opened(pool).v, [1, np.nan])


@pytest.mark.parametrize("dtype", ["<f4", ">f4"], ids=["control", "big"])
def test_an_index_may_have_either_byte_order(pool, dtype):
    for label, how in [(5, {}), (15, WAYS["append"])]:
        write_dataset(
            series([0.0]).assign_coords(t=np.array([label], dtype)), "d", pool=pool, **how
        )
    assert pool.open("d/t")[:].tolist() == [5, 15]
