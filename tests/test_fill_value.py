"""What an array holds where nobody has written, and that written zeros stay zeros."""

import numpy as np
import pytest
import xarray as xr
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import basic_indices
from numpy.testing import assert_array_equal

from saltpan.transfer import export_dataset, import_dataset
from standins import MIB, wait_until


@pytest.mark.parametrize(
    ("dtype", "fill"),
    [("f4", np.nan), (">i2", -999), ("U3", "NA"), ("S7", b"missing"), ("?", True), ("f8", -0.0)],
)
def test_unwritten_elements_read_as_the_fill_value(pool, dtype, fill):
    array = pool.create("a", (5, MIB // 3), dtype, fill_value=fill)
    expected = np.full(array.shape, fill, dtype)
    assert_array_equal(pool.open("a").fill_value, expected[0, 0])
    for index in (..., np.s_[1:, 7::3], np.s_[4, -5:]):
        with array.read(index) as x:
            assert x.tobytes() == array[index].tobytes() == expected[index].tobytes()


def test_the_default_is_the_attribute_and_a_bad_value_is_turned_down(pool):
    assert pool.create("a", 2, "f4", attrs={"_FillValue": 1e20})[0] == np.float32(1e20)
    assert pool.create("b", 2, "f4", attrs={"_FillValue": 1e20}, fill_value=0)[0] == 0
    assert pool.create("c", 2, "i2", attrs={"_FillValue": "none"})[0] == 0
    for dtype, bad in [("i2", np.nan), ("i2", 0.5), ("u1", -1), ("U2", "long"), ("f4", [1, 2])]:
        with pytest.raises(ValueError, match="fill value"):
            pool.create("bad", 2, dtype, fill_value=bad)


def test_arrays_that_differ_only_in_their_fill_value_share_no_cached_block(pool):
    for fill in (1, 2, 0):
        array = pool.create(f"a{fill}", 16 * MIB, "u1", fill_value=fill)
        with array.read() as x:
            assert x.min() == x.max() == fill


def test_a_write_only_view_leaves_zeros_however_large_it_is(stand_ins, pool):
    array = pool.create("a", (3, 1 << 34), "f4", fill_value=np.nan)
    before = pool.create_snapshot("before", "a")
    with array.write(1) as y:
        assert y[123_456_789] == 0
        y[7] = 1
    array = stand_ins.connect(1).open("a")
    assert_array_equal(array[:, 6:8], [[np.nan] * 2, [0, 1], [np.nan] * 2])
    assert_array_equal(array[:, -1], [np.nan, 0, np.nan])
    assert np.isnan(before["a"][1, 7])


def test_appended_rows_are_zeros_in_a_view_and_otherwise_unwritten(pool):
    array = pool.create("a", (0, MIB), "i4", fill_value=-1)
    with array.append(3) as rows:
        rows[1, 0] = 5
    with array.append(2).copying() as transaction:
        transaction.write_from([0])
    assert array[:, :2].tolist() == [[0, 0], [5, 0], [0, 0], [0, -1], [-1, -1]]


_SHAPE = (4, 3, 250_000)
_steps = st.tuples(
    st.sampled_from(["copy", "write", "update"]),
    basic_indices(_SHAPE[:2], allow_ellipsis=False).map(np.index_exp.__getitem__),
    st.lists(st.integers(0, _SHAPE[-1]), min_size=2, max_size=2).map(lambda it: slice(*sorted(it))),
    st.sampled_from([0, 7, -1]),
).filter(lambda step: all((getattr(part, "step", 1) or 1) > 0 for part in step[1]))


@settings(max_examples=25, deadline=None, suppress_health_check=list(HealthCheck))
@given(steps=st.lists(_steps, max_size=5))
def test_any_writes_leave_what_numpy_would_at_every_version(pool, steps):
    array, model = pool.create("a", _SHAPE, "i4", fill_value=-1), np.full(_SHAPE, -1, "i4")
    versions = []
    try:
        for how, rows, columns, value in steps:
            versions.append((pool.snapshot("a"), model.copy()))
            index = (*rows, ..., columns)
            if how == "copy":
                array[index] = model[index] = value
                continue
            with getattr(array, how)(index) as y:
                model[index] *= how == "update"
                y[..., :100_000] = model[index][..., :100_000] = value
        with array.read() as x:
            assert np.array_equal(x, model)
        assert all(np.array_equal(old["a"][:], held) for old, held in versions)
    finally:
        pool.delete("a")


def test_compaction_keeps_zeros_and_unwritten_elements_apart(start_pool):
    stand_ins = start_pool(3)
    array = stand_ins.connect().create("a", (150, 8), "f4", fill_value=np.nan)
    array[:, 0::4] = 1  # With steps, or each would be one tile, and need no compaction.
    with array.write(np.s_[:, 1::4]):
        pass
    wait_until(lambda: stand_ins.total("compacted_bytes") >= 300 * 8, "compaction")
    assert_array_equal(stand_ins.connect(1).open("a")[:], [[1, 0, np.nan, np.nan] * 2] * 150)


@pytest.mark.parametrize("file", ["half.nc", "half.zarr"])
def test_a_half_done_load_has_the_mean_of_what_was_loaded(pool, tmp_path, file):
    sst = pool.create("ocean/sst", (2, 50), "f4", dims=["t", "x"], attrs={"_FillValue": 1e20})
    sst[0] = 27
    export_dataset(pool, "ocean", tmp_path / file)
    import_dataset(pool, tmp_path / file, "again")
    assert pool.open("again/sst").fill_value == np.float32(1e20)
    for name in ("ocean", "again"):
        assert xr.open_dataset(name, engine="saltpan", pool=pool).sst.mean() == 27
