"""Chunks of a delayed write that run late or twice: they undo no commit, and are not refused."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import dask
import dask.array as da
import dask.blockwise
import numpy as np
import pytest
import xarray as xr

import saltpan
from regressions.test_datasets import two_workers
from saltpan.xarray import _writer, write_dataset
from standins import wait_until

pytestmark = pytest.mark.timeout(180)


def dataset(values):
    return xr.Dataset({"v": ("x", values)})


def delayed_write(pool, chunk, count=2):
    values = da.ones(count, chunks=1).map_blocks(chunk, meta=np.empty(0))
    return write_dataset(dataset(values), "d", compute=False, pool=pool)


def one_fails_and_one_is_slow(folder):
    def wait_for(name):  # A worker cannot import `wait_until`.
        deadline = time.monotonic() + 120
        while not (folder / name).exists():
            assert time.monotonic() < deadline
            time.sleep(0.02)

    def chunk(block, block_id=None):
        if block_id == (0,):
            wait_for("begun")
            raise OSError("a bad input file")
        (folder / "begun").touch()
        wait_for("wake")
        return block

    return chunk


def fail_and_mend(pool, later, folder, **how):
    try:
        with pytest.raises(OSError, match="a bad input file"):
            later.compute(**how)
        write_dataset(dataset([5.0, 5.0]), "d", mode="r+", pool=pool)
    finally:
        (folder / "wake").touch()


def before_each_overwrite(monkeypatch, action):
    """It must be called before the write is."""
    real = _writer._Target.overwrite

    def overwrite(target, put_off, apart):
        if put_off:
            action()
        real(target, put_off, apart)

    monkeypatch.setattr(_writer._Target, "overwrite", overwrite)


def test_a_slow_chunk_of_a_failed_write_overwrites_nothing(pool, tmp_path):
    later = delayed_write(pool, one_fails_and_one_is_slow(tmp_path))
    with ThreadPoolExecutor(2) as threads:
        fail_and_mend(pool, later, tmp_path, scheduler=threads)
    assert pool.open("d/v")[:].tolist() == [5, 5]


def test_nor_does_one_on_a_sound_worker(stand_ins, pool, tmp_path):
    later = delayed_write(pool, one_fails_and_one_is_slow(tmp_path))
    with two_workers(stand_ins, threads=2) as client:
        fail_and_mend(pool, later, tmp_path)

        def is_idle():
            running = client.run(lambda dask_worker: dask_worker.state.executing_count)
            return not any(running.values())

        wait_until(is_idle, "the end of the slow chunk")
    assert pool.open("d/v")[:].tolist() == [5, 5]


def test_the_only_chunk_of_an_interrupted_write_overwrites_nothing(pool):
    begun, wake = threading.Event(), threading.Event()

    def slow(block):
        begun.set()
        assert wake.wait(60)
        return block

    def interrupt():
        assert begun.wait(60)
        raise InterruptedError

    later = delayed_write(pool, slow, count=1)
    with ThreadPoolExecutor(2) as threads:
        with pytest.raises(InterruptedError):
            dask.compute(later, dask.delayed(interrupt)(), scheduler=threads)
        pool.open("d/v")[:] = 5
        wake.set()
    assert pool.open("d/v")[:].tolist() == [5]


@pytest.mark.open_bug("DS136", cases=["the same again"], strict=True)
@pytest.mark.parametrize("value", [3, 5], ids=["the same again", "another"])
def test_a_chunk_overwrites_only_what_its_first_task_saw(pool, monkeypatch, value):
    before_each_overwrite(monkeypatch, lambda: pool.open("d/v").__setitem__(0, value))
    later = delayed_write(pool, lambda block: block, count=1)
    pool.open("d/v")[0] = 3
    with pytest.raises(saltpan.Error, match=r"compute it again.*written by another"):
        later.compute()
    assert pool.open("d/v")[:].tolist() == [value]


def test_an_append_between_its_tasks_does_not_refuse_a_chunk(pool, monkeypatch):
    def append():
        write_dataset(dataset([7.0]), "d", append_dim="x", pool=pool)

    before_each_overwrite(monkeypatch, append)
    later = delayed_write(pool, lambda block: block, count=1)
    pool.open("d/v")[0] = 3
    later.compute()
    assert pool.open("d/v")[:].tolist() == [1, 7]


def test_a_delayed_write_overwrites_regions_that_were_written_before_it_was_computed(pool):
    later = write_dataset(dataset(da.ones(40, chunks=3)), "d", compute=False, pool=pool)
    write_dataset(dataset(np.full(30, 5.0)), "d", region={"x": slice(4, 34)}, pool=pool)
    cloudpickle.loads(cloudpickle.dumps(later)).compute()
    assert pool.open("d/v")[:].tolist() == [1] * 40


def test_a_second_computation_replaces_a_slow_chunk_of_the_first(pool):
    """Its values differ, and it lands while the second is running."""
    runs, begun, wake = [itertools.count(), itertools.count()], threading.Event(), threading.Event()

    def chunk(block, block_id=None):
        (number,) = block_id
        is_first = next(runs[number]) == 0
        if is_first and number == 0:
            assert begun.wait(60)
            raise OSError("a bad input file")
        if is_first:
            begun.set()
            assert wake.wait(60)
        elif number == 1:
            wake.set()
            wait_until(lambda: pool.open("d/v")[1] == 1, "the slow chunk")
        return np.full(1, 1.0 if is_first else 2.0)

    later = delayed_write(pool, chunk)
    with ThreadPoolExecutor(3) as threads:
        with pytest.raises(OSError, match="a bad input file"):
            later.compute(scheduler=threads)
        later.compute(scheduler=threads)
    assert pool.open("d/v")[:].tolist() == [2, 2]


def test_a_chunk_that_differs_is_repeated_after_its_worker_has_died(stand_ins, pool, tmp_path):
    def die_once_written():
        import os

        from saltpan.xarray._writer import _Target

        def store(*arguments, real=_Target.__setitem__):
            real(*arguments)
            (tmp_path / "died").touch()
            os._exit(1)

        if not (tmp_path / "died").exists():
            _Target.__setitem__ = store

    def chunk(block):
        die_once_written()
        return block + (tmp_path / "died").exists()

    later = delayed_write(pool, chunk, count=1)
    with two_workers(stand_ins, threads=1):
        later.compute()
    assert pool.open("d/v")[:].tolist() == [2]


def test_a_delayed_write_gives_map_blocks_no_argument_that_dask_2025_1_cannot_take(
    pool, monkeypatch
):
    """There, a `BlockwiseDep` among them makes the computation fail with `AssertionError`."""

    def map_blocks(function, *arguments, real=da.core.map_blocks, **options):
        if function is not da.core.load_store_chunk:  # Dask's own suits its version.
            assert not any(isinstance(each, dask.blockwise.BlockwiseDep) for each in arguments)
        return real(function, *arguments, **options)

    monkeypatch.setattr(da.core, "map_blocks", map_blocks)
    values = da.arange(5, chunks=2)
    write_dataset(xr.Dataset({"v": ("x", values)}), "d", compute=False, pool=pool).compute()
    assert pool.open("d/v")[:].tolist() == [0, 1, 2, 3, 4]


def test_chunks_are_stored_as_they_come_when_variables_share_an_input(stand_ins, pool):
    """By the time the last input is read, most of each variable must have been stored."""
    names, count = ("u", "v", "w"), 100

    def read(block):
        return block * [pool.open(f"d/{name}")[:].tolist().count(-1) for name in names]

    # Each chunk records how many chunks of each variable were yet to be stored as it was read.
    left = da.ones((count, 3), chunks=(1, 3)).map_blocks(read, meta=np.empty((0, 0)))
    dataset = xr.Dataset({name: ("x", left[:, at]) for at, name in enumerate(names)})
    later = write_dataset(dataset, "d", compute=False, pool=pool)
    for name in names:
        pool.open(f"d/{name}")[:] = -1
    with two_workers(stand_ins, threads=1):
        later.compute()
    assert max(pool.open(f"d/{name}")[:].min() for name in names) < count / 2
