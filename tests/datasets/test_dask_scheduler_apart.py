"""APP4, HIS2: Dask's scheduler may run on a machine whose node is gone, or that has none."""

import contextlib
import os
import subprocess
import sys

import dask.array as da
import distributed
import numpy as np
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset


def test_a_scheduler_needs_no_node(stand_ins, pool, tmp_path, monkeypatch):
    # As on a real machine, a socket alone leads to the pool. A pickle would carry its folder.
    socket = stand_ins.command("exec", "--node", 0, "--", "printenv", "SALTPAN_SOCKET").stdout
    monkeypatch.delenv("SALTPAN_POOL", raising=False)
    monkeypatch.setenv("SALTPAN_SOCKET", socket.strip())
    file = str(tmp_path / "scheduler.json")

    def start(what, *options, **env):
        command = [sys.executable, "-m", f"distributed.cli.dask_{what}", "--scheduler-file", file]
        command += ["--host=127.0.0.1", "--no-dashboard", "--dashboard-address=127.0.0.1:0"]
        process = stack.enter_context(subprocess.Popen([*command, *options], env=os.environ | env))
        stack.callback(process.kill)

    with contextlib.ExitStack() as stack:
        start("scheduler", "--port=0", SALTPAN_SOCKET=str(tmp_path / "none.sock"))
        start("worker", "--no-nanny", "--nthreads=1")
        stack.enter_context(distributed.Client(scheduler_file=file, timeout=120))
        own = saltpan.connect()
        write_dataset(xr.Dataset({"v": ("t", np.ones(100))}), "run", pool=own)
        assert da.from_array(own.open("run/v"), chunks=25).sum().compute() == 100
        dataset = xr.open_dataset("run", engine="saltpan", pool=own, chunks={"t": 25})
        write_dataset(2 * dataset, "more", pool=own)
        write_dataset(
            3 * dataset, "more", pool=own, append_dim="t", allow_repeats=True, compute=False
        ).compute()
    assert pool.open("more/v")[:].tolist() == [2] * 100 + [3] * 100
