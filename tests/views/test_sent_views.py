"""A worker that fills its copy of a write view raises, and one that reads it gets its values."""

import contextlib
import copy
import ctypes
import multiprocessing
import pickle
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

import dask.array as da
import distributed
import joblib
import numpy as np
import pytest

FILL = np.ndarray.fill


def by_joblib(function, calls):
    return joblib.Parallel(2)(joblib.delayed(function)(*each) for each in calls)


def by_joblibs_files(function, calls):
    """K121."""
    return joblib.Parallel(2, mmap_mode="r+")(joblib.delayed(function)(*each) for each in calls)


def by_a_pool(method):
    def run(function, calls):
        with multiprocessing.get_context(method).Pool(1) as workers:
            return workers.starmap(function, calls)

    return run


def by_an_executor(method):
    def run(function, calls):
        with ProcessPoolExecutor(1, multiprocessing.get_context(method)) as workers:
            return [workers.submit(function, *each).result() for each in calls]

    return run


def cluster():
    return distributed.Client(n_workers=1, threads_per_worker=1, dashboard_address=":0")


def by_dask(function, calls):
    with cluster() as client:
        return [client.submit(function, *each).result() for each in calls]


def by_scatter(function, calls):
    with cluster() as client:
        sent = [(client.scatter(first, hash=False), *others) for first, *others in calls]
        return [client.submit(function, *each).result() for each in sent]


WAYS = {"joblib": by_joblib, "dask": by_dask, "scatter": by_scatter}
WAYS |= {"joblib, r+": by_joblibs_files}
WAYS |= {f"pool, {it}": by_a_pool(it) for it in ("fork", "spawn")}
WAYS |= {f"executor, {it}": by_an_executor(it) for it in ("fork", "spawn")}


@pytest.mark.parametrize("way", WAYS)
def test_workers_read_a_write_view_and_cannot_fill_it(pool, way):
    for width in (4, 300_000):  # A private copy; and rows that joblib maps from files.
        array = pool.create(f"out-{width}", (2, width), "f4")
        with array.write() as y:
            y[:] = 2
            calls = [(y[0],), (y[:, 1],)]
            assert WAYS[way](np.sum, calls) == [2 * width, 4]
        with pytest.raises(ValueError, match="read-only"), array.update() as y:
            WAYS[way](FILL, [(row, 1) for row in y])
        assert (array[:] == 2).all()


@pytest.mark.parametrize("way", WAYS)
def test_workers_cannot_add_at_points_of_a_write_view(pool, way):
    """DAT24."""
    with pytest.raises(ValueError, match="read-only"), pool.create("out", (2, 2)).write() as y:
        WAYS[way](np.add.at, [(row, [0, 1, 1], 1) for row in y])


def test_a_worker_that_has_not_imported_saltpan_cannot_add_at_points_either(pool):
    """DAT24."""
    code = "import numpy, pickle, sys; y = pickle.load(sys.stdin.buffer); numpy.add.at(y[1], 0, 1)"
    with pool.create("out", (2, 2)).write() as y:
        done = subprocess.run(
            [sys.executable, "-c", code], input=pickle.dumps(y), capture_output=True
        )
    assert b"ValueError: output array is read-only" in done.stderr


def test_an_array_over_a_ctypes_pointer_is_pickled_as_usual(pool):
    """DAT22."""
    pointer = ctypes.cast((ctypes.c_double * 2)(1, 2), ctypes.POINTER(ctypes.c_double))
    with pool.create("out", 2).write():
        sent = pickle.loads(pickle.dumps(np.ctypeslib.as_array(pointer, (2,))))
    assert sent.flags.writeable
    assert sent.tolist() == [1, 2]


def test_dask_stores_into_a_write_view_only_with_threads(pool):
    array = pool.create("out", (4, 4), "f4")
    with cluster(), pytest.raises(ValueError, match="read-only"), array.write() as y:
        da.store(da.ones((4, 4), chunks=2), y, lock=False)
    with pytest.raises(ValueError, match="read-only"), array.write() as y:
        da.store(da.ones((4, 4), chunks=2), y, lock=False, scheduler="processes")
    with array.write() as y:
        da.store(da.ones((4, 4), chunks=2), y, lock=False, scheduler="threads")
    assert (array[:] == 1).all()


@pytest.mark.parametrize("width", [4, 300_000])
def test_a_forked_process_that_fills_a_slice_fails(pool, width):
    with pool.create("out", (2, width), "f4").write() as y:
        child = multiprocessing.get_context("fork").Process(target=FILL, args=(y[0], 1))
        child.start(), child.join()
    assert child.exitcode != 0


@pytest.mark.parametrize("protocol", range(2, pickle.HIGHEST_PROTOCOL + 1))
def test_only_the_bytes_of_an_open_write_view_arrive_read_only(pool, protocol):
    def is_writable_once_sent(values):
        sent = pickle.loads(pickle.dumps(values, protocol))
        assert type(sent) is type(values)
        np.testing.assert_equal(sent, values)
        return sent.flags.writeable

    array = pool.create("out", (0, 4), "f4")
    with array.append(3) as y:
        y[:] = np.arange(4)
        windows = np.lib.stride_tricks.as_strided(y, (2, 2), (4, 4))
        parts = y, y.T, y[:, ::2], windows, np.frombuffer(y[1].data), np.ma.array(y)
        assert not any(map(is_writable_once_sent, parts))
        assert all(map(is_writable_once_sent, (y.copy(), y + 1, copy.deepcopy(y), np.ones(3))))
        row, sent = y[0], pickle.dumps(y, protocol)
    assert is_writable_once_sent(row)
    code = "import pickle, sys; print(pickle.load(sys.stdin.buffer).sum())"
    assert subprocess.check_output([sys.executable, "-c", code], input=sent) == b"18.0\n"


def fill_by_address(row):
    ctypes.memmove(row.ctypes.data, (ones := np.ones_like(row)).ctypes.data, ones.nbytes)


@pytest.mark.open_bug("K121")
@pytest.mark.parametrize("how", ["compiled code", "from_array"])
def test_values_that_workers_store_in_a_copy_are_committed_or_refused(pool, how):
    array = pool.create("out", (2, 4), "f4")
    with contextlib.suppress(ValueError):
        with array.write() as y:
            if how == "from_array":
                filled = da.from_array(y, (1, 4)).map_blocks(
                    lambda it: it.fill(1) or it, dtype="f4"
                )
                filled.compute()
            else:
                by_a_pool("spawn")(fill_by_address, [(row,) for row in y])
        assert (array[:] == 1).all()
