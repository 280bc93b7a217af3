"""What is built under a hidden name takes nothing's place once some of it is lost."""

import contextlib

import dask
import dask.array
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import housekeeping
from saltpan.housekeeping._from_backup import _FromBackup
from saltpan.xarray import write_dataset
from standins import StandIns, wait_until

STEPS, POINTS = 6, 1 << 19
OLD = np.arange(6.0).reshape(2, 3)

pytestmark = pytest.mark.parametrize("lost", [(5, 6, 7), pytest.param((5, 6), id="control")])


def add_three_nodes(nodes: StandIns) -> None:
    """They have no vote, and none of what has been written so far."""
    nodes.wait_for_health()
    nodes.up("--nodes", 8)
    nodes.wait_for_health()


def lose(nodes: StandIns, lost: tuple[int, ...]) -> None:
    nodes.kill(*lost)
    harm = "lost_bytes" if len(lost) > 2 else "under_protected_bytes"
    wait_until(lambda: nodes.status().get(harm), "the pool to miss the nodes")


def refused_if(is_lost: bool) -> contextlib.AbstractContextManager[object]:
    return pytest.raises(saltpan.Refused, match="lost") if is_lost else contextlib.nullcontext()


def test_a_dataset_whose_first_chunks_are_lost_does_not_replace_the_old_one(start_pool, lost):
    nodes, new, computed = start_pool(5), np.random.default_rng(1).random((STEPS, POINTS)), []
    write_dataset(xr.Dataset({"temp": (("time", "x"), OLD)}), "run", pool=(pool := nodes.connect()))
    add_three_nodes(nodes)

    def compute(chunk):
        computed.append(chunk)
        if len(computed) == STEPS:
            lose(nodes, lost)
        return chunk

    values = dask.array.from_array(new, chunks=(1, POINTS)).map_blocks(compute, meta=new[:0])
    with refused_if(len(lost) > 2), dask.config.set(scheduler="synchronous"):
        write_dataset(xr.Dataset({"temp": (("time", "x"), values)}), "run", mode="w", pool=pool)
    nodes.up()
    assert np.array_equal(pool.open("run/temp")[:], OLD if len(lost) > 2 else new)


def test_a_restore_whose_copy_is_lost_does_not_replace_the_array(
    start_pool, tmp_path, monkeypatch, lost
):
    nodes, saved = start_pool(5), np.random.default_rng(1).random((STEPS, POINTS))
    pool, fill = nodes.connect(), _FromBackup.fill
    pool.create("a", saved.shape)[:] = saved
    nodes.command("backup", "/", tmp_path / "backup")
    pool.delete("a")
    pool.create("a", OLD.shape)[:] = OLD
    add_three_nodes(nodes)

    def fill_and_lose(*args):
        fill(*args)
        lose(nodes, lost)

    monkeypatch.setattr(_FromBackup, "fill", fill_and_lose)
    with refused_if(len(lost) > 2):
        housekeeping.restore_backup(pool, tmp_path / "backup", overwrite=True)
    nodes.up()
    assert np.array_equal(pool.open("a")[:], OLD if len(lost) > 2 else saved)
