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


def test_a_write_only_view_leaves_the_fill_value_however_large_it_is(stand_ins, pool):
    array = pool.create("a", (3, 1 << 34), "f4", fill_value=np.nan)
    array[:, 5:9] = array[:, -1] = 4
    before = pool.create_snapshot("before", "a")
    with array.write(1) as y:
        assert np.isnan(y[123_456_789])
        y[6:8] = 0, 1
    array = stand_ins.connect(1).open("a")
    assert_array_equal(array[:, 5:9], [[4] * 4, [np.nan, 0, 1, np.nan], [4] * 4])
    assert_array_equal(array[:, -1], [4, np.nan, 4])
    assert array.written_bytes < 4 * MIB
    assert before["a"][1, 7] == 4


def test_appended_rows_start_as_the_fill_value(pool):
    array = pool.create("a", (0, MIB), "i4", fill_value=-1)
    with array.append(3) as rows:
        rows[1, 0], rows[2] = 5, 0
    with array.append(2).copying() as transaction:
        transaction.write_from([0])
    assert array[:, :2].tolist() == [[-1, -1], [5, -1], [0, 0], [0, -1], [-1, -1]]


_WET_CELLS = """
import itertools, os
def check(got, due, what):
    assert got.tobytes() == due.tobytes(), (what, dtype, shape, index)
kinds = [("f4", np.nan, 27), ("S3", b"abc", b"x"), ("S5000", b"land", b"sea")]
indices = [np.s_[1:], np.s_[1:, 3:-2], np.s_[1::2, 1::3]]
for (dtype, fill, value), row_bytes, index in itertools.product(kinds, [50_000, 3 << 20], indices):
    shape = 9, row_bytes // np.dtype(dtype).itemsize
    if isinstance(index, tuple) and index[1].step:
        shape = 9, min(shape[1], 40_000)
    array, due = pool.create("a", shape, dtype, fill_value=fill), np.full(shape, value, dtype)
    array[:] = due
    due[index] = fill
    with array.write(index) as y:
        wet = y.shape[1] // 2
        for each in y, due[index]:
            each[0, 1], each[1, :wet], each[-1, wet:] = value, np.zeros(1, dtype), value
        if os.fork() == 0:
            os._exit(y.tobytes() != due[index].tobytes())
        assert os.wait()[1] == 0
        check(y[:3], due[index][:3], "in the transaction")
    check(y, due[index], "after its end")
    check(array[:], due, "committed")
    pool.delete("a")
"""


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
def test_a_model_that_writes_its_wet_cells_leaves_land_missing(
    stand_ins, unprivileged, monkeypatch, faults
):
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    stand_ins.run(0, _WET_CELLS, uid=unprivileged)


@pytest.mark.parametrize("faults", ["user", "signal"])
def test_a_view_beyond_memory_keeps_zeros_and_the_fill_value_apart(
    stand_ins, unprivileged, monkeypatch, faults
):
    """A walk down a column takes single pages, and a sweep takes blocks."""
    code = """
        array = pool.create("a", (400, 350_001), "S3", fill_value=b"abc")
        def check(x):
            for number, row in enumerate(x):
                due = np.full(len(row), b"abc")
                due[100_000], due[: 5000 * (number % 3)] = b"x", b""
                assert row.tobytes() == due.tobytes(), number
        with array.write() as y:
            y[:, 100_000] = b"x"
            for number, row in enumerate(y):
                row[: 5000 * (number % 3)] = b""
            check(y)
        with array.read() as x:
            check(x)
    """
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    stand_ins.run(0, code, uid=unprivileged)


@pytest.mark.parametrize("columns", [10, 3 * MIB], ids=["tiny", "paged"])
def test_a_view_that_follows_copy_calls_has_the_fill_value_around_them(pool, columns):
    array, due = pool.create("a", (2, columns), "i2", fill_value=-1), np.full((2, columns), -1)
    array[:] = 9
    due[1, 1:3] = 0, 5
    with array.write().copying() as transaction:
        transaction.write_from([0, 5], start=columns + 1)
        view = transaction._opened().native.view(0)  # As C and Fortran may.
        assert_array_equal(np.frombuffer(view, "i2"), due.ravel())
    assert_array_equal(array[:], due)


@pytest.mark.parametrize("index", [np.s_[1:3], np.s_[1:, 10:-10], np.s_[:, 1:900:3]], ids=str)
def test_a_part_of_a_batch_hides_older_bytes_with_the_fill_value(stand_ins, pool, index):
    array, due = pool.create("a", (4, MIB), "i4", fill_value=-1), np.full((4, MIB), 7, "i4")
    array[:] = due
    with pool.batch() as batch:
        for value in 8, 0:  # As if the first were retried.
            with pool.transaction(array.write(index), batch=batch) as (y,):
                due[index] = -1
                y[0, value:20] = due[index][0, value:20] = value
                y[1, 200 + value] = due[index][1, 200 + value] = 5
        with pool.transaction(array.update(), batch=batch) as (y,):
            assert_array_equal(y, due)
        assert (array[:] == 7).all()
    assert_array_equal(stand_ins.connect(1).open("a")[:], due)


def test_a_tile_over_many_slabs_hides_them_with_the_fill_value(stand_ins, pool):
    """Beside another writer it goes into the map's overlay, where a gap would let them show."""
    array = pool.create("a", (600, 64, 64), "i4", fill_value=-1)
    due = np.full(array.shape, 7, "i4")
    for row in range(len(due)):
        array[row] = 7
    with stand_ins.connect(1).open("a").write(np.s_[:, 32:, 32:]) as other:
        other[:] = 7
        with array.write(np.s_[:, :32, :32]) as y:
            due[:, :32, :32] = -1
            y[300] = due[300, :32, :32] = 0
        assert_array_equal(array[:], due)
        pool.create_snapshot("overlaid", "a")
    assert_array_equal(array[:], due)  # The last writer has merged the overlay.
    assert array.written_bytes < array.nbytes * 0.8
    assert_array_equal(pool.open_snapshot("overlaid")["a"][:], due)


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
                if how == "write":
                    model[index] = -1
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
    array[:, 2::4] = 2
    with array.write(np.s_[:, 1::4]) as y:
        y[:] = 0
    with array.write(np.s_[:, 2::4]):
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
