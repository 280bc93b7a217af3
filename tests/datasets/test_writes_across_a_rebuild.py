"""A delayed write whose chunk a rebuild of the directory has lost is refused."""

import contextlib
import shutil

import dask
import numpy as np
import pytest
import xarray as xr
from dask.callbacks import Callback

import saltpan
from saltpan.xarray import write_dataset


@pytest.mark.waits
@pytest.mark.parametrize("case", ["delayed", "control_at_once", "control_complete_log"])
def test_a_write_across_a_rebuild_is_whole_or_refused(start_pool, usual_restart_wait, case):
    stand_ins, events = start_pool(5), []
    stand_ins.wait_for_health()
    pool = stand_ins.connect(0)

    def between_tasks(*_):
        hidden = [pool.open(name) for name in pool.list(saltpan.pool.STAGING_PREFIX)]
        chunks = sum(each.written_bytes for each in hidden) // 800
        if chunks == 1 and not events:
            events.append("two nodes stop")
            if case != "control_complete_log":
                stand_ins.stop(3, 4)
        elif chunks == 2 and len(events) == 1:
            events.append("rebuild")
            stand_ins.command("down")
            for node in range(3):
                shutil.rmtree(stand_ins.dir / f"node-{node}" / "directory")
            stand_ins.command("rebuild-directory", "--yes")
            stand_ins.up()
            stand_ins.command("doubts", "accept")
            stand_ins.wait_for_health()
            for doubt in reversed(pool.doubts()):
                pool.keep(doubt.id)

    dataset = xr.Dataset({"temp": (("time", "x"), np.full((4, 100), 7))}).chunk(time=1)
    with (
        contextlib.suppress(saltpan.Refused, saltpan.Unavailable),
        dask.config.set(scheduler="sync"),
        Callback(posttask=between_tasks),
    ):
        dask.compute(write_dataset(dataset, "run", pool=pool, compute=case == "control_at_once"))
        assert pool.open("run/temp")[:, 0].tolist() == [7, 7, 7, 7]
    assert len(events) == 2
