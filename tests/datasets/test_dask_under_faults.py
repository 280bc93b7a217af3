"""A Dask write goes on when a worker's node does not, and delayed writes keep their inputs."""

import contextlib
import ctypes
import gc
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_xarray_dask import workers_on
from saltpan.xarray import write_dataset
from standins import StandIns


def _write_beside_a_busy_worker(stand_ins: StandIns, fault: Callable[[], None]) -> None:
    """The fault comes while one worker keeps its GIL, as a Fortran routine would."""

    def be_busy(array: saltpan.Array) -> None:
        if array.pool.node == 2:
            ctypes.PyDLL(None).sleep(4)

    def write() -> None:
        try:
            outcome.set_result(write_dataset(given, "out", pool=pool))
        except Exception as error:
            outcome.set_exception(error)

    pool, outcome = stand_ins.connect(), Future()
    values = da.random.default_rng(0).random((1000, 128, 256), chunks=(1, -1, -1))
    given = xr.Dataset({"temp": (("time", "y", "x"), values)})
    with workers_on(stand_ins, [2, 3, 4], threads=4) as client:
        write_dataset(given.isel(time=slice(30)), "warm", pool=pool)
        threading.Thread(target=write, daemon=True).start()
        time.sleep(0.7)
        busy = threading.Thread(target=client.run, args=[be_busy, pool.open("warm/temp")])
        busy.start()
        time.sleep(0.3)
        fault()
        busy.join()
        outcome.result(50)
    assert pool.open("out/temp").shape == values.shape


@pytest.mark.parametrize("case", ["restarted", "control"])
def test_a_write_outlives_the_quick_restart_of_a_workers_node(
    start_pool, usual_restart_wait: None, case: str
) -> None:
    def restart() -> None:
        if case == "restarted":
            stand_ins.kill(4)
            time.sleep(2)
            stand_ins.up()

    stand_ins = start_pool(5)
    _write_beside_a_busy_worker(stand_ins, restart)


@pytest.mark.waits
def test_a_write_does_not_wait_a_minute_for_a_dead_node(
    start_pool, usual_restart_wait: None
) -> None:
    stand_ins = start_pool(5)
    _write_beside_a_busy_worker(stand_ins, lambda: stand_ins.kill(4))


@pytest.mark.parametrize("case", ["drained", "control"])
def test_a_write_moves_off_a_worker_whose_node_is_drained(start_pool, case: str) -> None:
    stand_ins = start_pool(7)
    pool = stand_ins.connect()
    given = xr.Dataset({"temp": (("time", "x"), np.ones((60, 100)))}).chunk(time=1)
    with workers_on(stand_ins, [4, 5, 6]):
        write_dataset(given, "ocean", pool=pool)
        stand_ins.command("drain", 6) if case == "drained" else stand_ins.kill(6)
        write_dataset(given * 2, "ocean", mode="w", pool=pool)
    assert (pool.open("ocean/temp")[:] == 2).all()


@pytest.mark.slow
@pytest.mark.parametrize("case", ["dropped", "control"])
def test_a_delayed_write_keeps_the_persisted_dataset_that_it_needs(
    stand_ins: StandIns, pool: saltpan.Pool, case: str
) -> None:
    zeros = xr.Dataset({"sst": (("time", "x"), np.zeros((2, 4)))}, {"time": [1, 2]})
    write_dataset(zeros, "run", pool=pool)
    with workers_on(stand_ins, [1, 2]) as client:
        persisted = (zeros + 1).chunk(time=1).persist()
        future = client.compute(
            write_dataset(persisted, "run", region="auto", compute=False, pool=pool)
        )
        if case == "dropped":
            del persisted
            gc.collect()
        future.result(60)
    assert (pool.open("run/sst")[:] == 1).all()


@pytest.mark.waits
@pytest.mark.parametrize("case", ["creation first", "control"])
def test_no_append_overtakes_one_that_failed_in_its_computation(
    stand_ins: StandIns, pool: saltpan.Pool, tmp_path: Path, case: str
) -> None:
    def load(number: int) -> np.ndarray:
        if number == 3 and not os.path.exists(tmp_path / "arrived"):
            time.sleep(2)
            raise OSError("the input of step 3 is not there yet")
        return np.full((1, 4), float(number))

    def write(number: int, **how: str) -> object:
        values = da.from_delayed(dask.delayed(load)(number), (1, 4), float)
        step = xr.Dataset({"sst": (("time", "x"), values)}, {"time": [number]})
        return write_dataset(step, "run", compute=False, pool=pool, **how)

    with workers_on(stand_ins, [1, 2]):
        first, appends = write(1), [write(number, append_dim="time") for number in range(2, 6)]
        for _ in range(3):
            with contextlib.suppress(OSError, ValueError, saltpan.Error):
                dask.compute(*appends, first) if case == "control" else dask.compute(
                    first, *appends
                )
                break
            (tmp_path / "arrived").touch()
            time.sleep(4)
    assert pool.open("run/time")[:].tolist() == [1, 2, 3, 4, 5]
