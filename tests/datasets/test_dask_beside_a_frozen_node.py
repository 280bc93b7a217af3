"""Dask's work moves off a worker whose node is frozen."""

import signal
import time

import numpy as np
import pytest
import xarray as xr

from datasets.test_xarray_dask import workers_on
from saltpan.xarray import write_dataset
from standins import wait_until


@pytest.mark.waits
@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["frozen", "control"])
def test_tasks_leave_a_frozen_node(start_pool, fault):
    stand_ins = start_pool(5)
    pool = stand_ins.connect(0)
    write_dataset(xr.Dataset({"v": (("t", "x"), np.ones((40, 1000)))}), "run", pool=pool)
    dataset = xr.open_dataset("run", engine="saltpan", pool=pool, chunks={"t": 2})
    with workers_on(stand_ins, [3, 4]) as client:
        assert dataset.v.max() == 1
        stand_ins.signal(fault, 4)
        try:
            assert client.compute(dataset.v.data.sum()).result(75) == 40_000
        finally:
            if fault == signal.SIGSTOP:
                stand_ins.signal(signal.SIGCONT, 4)


@pytest.mark.waits
def test_a_task_leaves_a_node_that_freezes_under_its_view(start_pool, tmp_path):
    def add_up():
        with array.read(pattern="random") as view:
            (tmp_path / "open").touch()
            while not (tmp_path / "frozen").exists():
                time.sleep(0.02)
            return view.sum()

    stand_ins = start_pool(5)
    (array := stand_ins.connect(0).create("v", 1 << 22))[:] = 1
    with workers_on(stand_ins, [3, 4]) as client:
        nodes = client.run(lambda each: each.pool.node, array)
        total = client.submit(add_up, workers=[max(nodes, key=nodes.get)], allow_other_workers=True)
        wait_until((tmp_path / "open").exists, "the view")
        stand_ins.signal(signal.SIGSTOP, 4)
        try:
            (tmp_path / "frozen").touch()
            assert total.result(75) == len(array)
        finally:
            stand_ins.signal(signal.SIGCONT, 4)
