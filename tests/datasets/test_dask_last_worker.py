"""The last Dask worker waits out its node's clean restart, as any program does."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from datasets.test_xarray_dask import workers_on
from standins import wait_until


@pytest.mark.waits
@pytest.mark.usefixtures("usual_restart_wait")
@pytest.mark.parametrize("is_task", [False, True], ids=["control", "task"])
def test_a_read_waits_for_a_restart(start_pool, tmp_path, is_task):
    def read():
        first = array[0]
        (tmp_path / "connected").touch()
        while not (tmp_path / "stopped").exists():
            time.sleep(0.02)
        return first + array[1]

    stand_ins = start_pool(5)
    (array := stand_ins.connect(4).create("v", 2))[:] = 1
    with workers_on(stand_ins, [4]) if is_task else ThreadPoolExecutor() as runner:
        total = runner.submit(read)
        wait_until((tmp_path / "connected").exists, "the first read")
        stand_ins.stop(4)
        (tmp_path / "stopped").touch()
        time.sleep(10)
        stand_ins.up()
        assert total.result(90) == 2
