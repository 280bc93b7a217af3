"""Dask's work moves off a worker whose node is cut off."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import distributed
import numpy as np
import pytest
import xarray as xr

from history.cluster import Cluster, wait_until
from history.network import Network, isolating_command
from saltpan.xarray import write_dataset


@pytest.mark.skipif(not isolating_command(), reason="needs network namespaces and nftables")
@pytest.mark.parametrize("fault", ["cut", "kill"], ids=["cut", "control"])
def test_tasks_leave_a_node_that_is_cut_off(public_dir, fault):
    command = [*isolating_command(), sys.executable, __file__, public_dir, fault]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    assert done.stdout == "40000.0\n", done.stderr[-600:]


def _compute(dir: Path, fault: str) -> None:
    network = Network(5)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(dir, 5, None, network, ["256MiB"])
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start(*cluster.nodes)
        assert wait_until(cluster.is_protected, 120)
        os.environ["SALTPAN_SOCKET"] = str(cluster.socket(0))
        write_dataset(xr.Dataset({"v": (("t", "x"), np.ones((40, 1000)))}), "run")
        client = distributed.Client(n_workers=0, dashboard_address=None, host="127.0.0.1")
        stack.enter_context(client)
        worker = [sys.executable, "-m", "distributed.cli.dask_worker", client.scheduler.address]
        worker += ["--no-nanny", "--no-dashboard", "--nthreads=1", "--host=127.0.0.1"]
        for node in 3, 4:
            env = os.environ | {"SALTPAN_SOCKET": str(cluster.socket(node))}
            stack.callback(subprocess.Popen(worker, env=env, stderr=subprocess.DEVNULL).kill)
        client.wait_for_workers(2, timeout=120)
        dataset = xr.open_dataset("run", engine="saltpan", chunks={"t": 2})
        assert dataset.v.max() == 1
        if fault == "kill":
            cluster.kill(4)
        else:
            network.drop([4], range(4))
            network.drop(range(4), [4])
        assert wait_until(lambda: _is_down(cluster.status(0), 4), 120)
        print(float(dataset.v.sum()))


def _is_down(status: dict | None, node: int) -> bool:
    return bool(status) and any(it["id"] == node and it["state"] != "up" for it in status["nodes"])


if __name__ == "__main__":
    _compute(Path(sys.argv[1]), sys.argv[2])
