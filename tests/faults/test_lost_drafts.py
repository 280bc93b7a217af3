"""What is built under a hidden name takes nothing's place once some of it is lost."""

import contextlib

import dask
import dask.array
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset
from standins import wait_until

STEPS, POINTS = 6, 1 << 19


@pytest.mark.parametrize("lost", [(5, 6, 7), pytest.param((5, 6), id="control")])
def test_a_dataset_whose_first_chunks_are_lost_does_not_replace_the_old_one(start_pool, lost):
    nodes, old = start_pool(5), np.arange(6.0).reshape(2, 3)
    pool, new, computed = nodes.connect(), np.random.default_rng(1).random((STEPS, POINTS)), []
    write_dataset(xr.Dataset({"temp": (("time", "x"), old)}), "run", pool=pool)
    nodes.wait_for_health()
    nodes.up("--nodes", 8)
    nodes.wait_for_health()
    is_lost = len(lost) > 2

    def compute(chunk):
        computed.append(chunk)
        if len(computed) == STEPS:
            nodes.kill(*lost)
            harm = "lost_bytes" if is_lost else "under_protected_bytes"
            wait_until(lambda: nodes.status().get(harm), "the pool to miss the nodes")
        return chunk

    values = dask.array.from_array(new, chunks=(1, POINTS)).map_blocks(compute, meta=new[:0])
    with (
        pytest.raises(saltpan.Refused, match="lost") if is_lost else contextlib.nullcontext(),
        dask.config.set(scheduler="synchronous"),
    ):
        write_dataset(xr.Dataset({"temp": (("time", "x"), values)}), "run", mode="w", pool=pool)
    nodes.up()
    assert np.array_equal(pool.open("run/temp")[:], old if is_lost else new)
