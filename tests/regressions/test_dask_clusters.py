"""A computation on a Dask cluster outlives a worker's node, and keeps the version that it reads."""

import gc
import weakref

import distributed
import numpy as np
import pytest
import xarray as xr

from saltpan.xarray import write_dataset
from standins import wait_until
from test_xarray_dask import workers_on

ONES = xr.Dataset({"v": (("t", "x"), np.ones((4, 3)))})


@pytest.mark.open_bug("DS122", cases=["view"], strict=True)
@pytest.mark.parametrize("case", ["region", "append", "masked", "view"])
def test_a_task_moves_off_a_worker_whose_node_has_died(start_pool, case):
    stand_ins = start_pool(5)
    pool = stand_ins.connect(0)
    write_dataset(ONES * 0, "run", pool=pool)
    array = pool.open("run/v")

    def assign():
        array[:] = np.ma.masked_equal(4 * np.eye(4, 3), 0)

    def fill():
        with array.write() as view:
            view[:] = 1

    with workers_on(stand_ins, [3, 4]) as client:
        nodes = client.run(lambda each: each.pool.node, array)
        first = {"workers": [max(nodes, key=nodes.get)], "allow_other_workers": True}
        stand_ins.kill(4)
        if case in ("region", "append"):
            how = {"append_dim": "t"} if case == "append" else {"region": {"t": slice(0, 4)}}
            later = write_dataset(ONES.chunk(t=2), "run", compute=False, pool=pool, **how)
            client.compute(later, **first).result(120)
        else:
            client.submit(assign if case == "masked" else fill, **first).result(120)
    assert np.nansum(array[:]) == 12


@pytest.fixture
def idle_client():
    """Its tasks wait until the test gives it a worker."""
    with distributed.Client(n_workers=0, processes=False, dashboard_address=":0") as client:
        yield client


def _persisted(pool):
    """A persisted dataset, and a function that says whether its version is kept."""
    write_dataset(ONES, "run", pool=pool)
    snapshot = pool.snapshot("run")
    pin = weakref.ref(snapshot._pin)

    def is_kept():
        gc.collect()
        return pin() is not None

    opened = xr.open_dataset("run", engine="saltpan", snapshot=snapshot, chunks={"t": 2})
    return opened.persist(), is_kept


def test_a_persisted_dataset_keeps_its_version_until_it_is_computed(pool, idle_client):
    dataset, is_kept = _persisted(pool)
    assert is_kept()
    pool.open("run/v")[:] = 2
    idle_client.cluster.scale(1)
    assert dataset.v.sum().compute() == 12
    wait_until(lambda: not is_kept(), "the version to go")


@pytest.mark.parametrize("end", ["drop", "cancel", "close"])
def test_a_computation_that_is_given_up_lets_its_version_go(pool, idle_client, end):
    dataset, is_kept = _persisted(pool)
    assert is_kept()
    if end == "drop":
        del dataset
    elif end == "cancel":
        idle_client.cancel(dataset)
    else:
        idle_client.close()
    wait_until(lambda: not is_kept(), "the version to go")


@pytest.mark.open_bug("DS123")
def test_a_dataset_that_is_persisted_twice_keeps_its_version(pool, idle_client):
    dataset, is_kept = _persisted(pool)
    dataset = (dataset * 2).persist()
    with pytest.raises(AssertionError, match="the version to go"):
        wait_until(lambda: not is_kept(), "the version to go", seconds=5)
