"""An open snapshot or dataset never shows other values after a rebuild than before it."""

import contextlib
import shutil

import numpy as np
import pytest
import xarray as xr

import saltpan


@pytest.mark.parametrize(
    "case", ["snapshot", "dataset", "control_transaction", "control_complete_log"]
)
def test_a_version_keeps_its_values_or_fails(start_pool, usual_restart_wait, case):
    stand_ins = start_pool(5)
    pool = stand_ins.connect(0)
    array = pool.create("run/temp", (2, 1 << 18), "i8", dims=["time", "x"])
    array[:] = 1
    stand_ins.wait_for_health()
    if case != "control_complete_log":
        stand_ins.stop(3, 4)
    array[:] = 2

    with contextlib.ExitStack() as stack:
        if case == "control_transaction":
            transaction = stack.enter_context(array.read().copying())
        elif case == "dataset":
            fixed = xr.open_dataset("run", engine="saltpan", pool=pool).temp
        else:
            fixed = pool.snapshot("run")["run/temp"]

        def first_of(step):
            if case != "control_transaction":
                return int(fixed[step, 0])
            transaction.read_into(value := np.empty(1, "i8"), start=step << 18)
            return int(value[0])

        seen = [first_of(0)]
        stand_ins.command("down")
        for node in range(3):
            shutil.rmtree(stand_ins.dir / f"node-{node}" / "directory")
        stand_ins.command("rebuild-directory", "--yes")
        stand_ins.up()
        stand_ins.command("doubts", "accept")
        stand_ins.wait_for_health()
        for doubt in reversed(pool.doubts()):
            pool.keep(doubt.id)
        with contextlib.suppress(saltpan.Unavailable), stack.pop_all():
            seen.append(first_of(1))
    assert seen in ([2], [2, 2])
