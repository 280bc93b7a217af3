"""Dask's work moves off a worker whose node is frozen."""

import signal

import numpy as np
import pytest
import xarray as xr

from datasets.test_xarray_dask import workers_on
from saltpan.xarray import write_dataset


@pytest.mark.waits
@pytest.mark.open_bug("CNX16", raises=TimeoutError)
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
