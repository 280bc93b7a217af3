"""APP11: Dask's work moves off a worker whose node reaches the leader, but too few holders."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import distributed
import numpy as np
import pytest

import saltpan
from history.network import isolating_command
from jobs.cut_links import cut, running
from standins import MIB, noise


@pytest.mark.waits
@pytest.mark.skipif(not isolating_command(), reason="needs network namespaces and nftables")
@pytest.mark.parametrize(
    ("other", "expected"), [("elsewhere", "stored, 1 left"), ("beside", "raised, 2 left")]
)
def test_a_worker_leaves_only_for_one_that_reaches_more(public_dir, other, expected):
    command = [*isolating_command(), sys.executable, __file__, public_dir, other]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    assert done.stdout.strip() == expected, done.stderr[-600:]


def _compute(dir: Path, other: str) -> None:
    with running(dir, 5) as cluster, contextlib.ExitStack() as stack:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        node, *peers = [it["id"] for it in cluster.status(0)["nodes"] if not it["leader"]]
        os.environ["SALTPAN_SOCKET"] = str(cluster.socket(peers[0]))
        array, values = saltpan.connect().create("a", MIB, "u1"), noise(0, MIB)
        client = distributed.Client(n_workers=0, dashboard_address=None, host="127.0.0.1")
        stack.enter_context(client)
        worker = [sys.executable, "-m", "distributed.cli.dask_worker", client.scheduler.address]
        worker += ["--no-nanny", "--no-dashboard", "--nthreads=1", "--host=127.0.0.1", "--name"]
        for name, at in ("cut", node), ("other", node if other == "beside" else peers[0]):
            env = os.environ | {"SALTPAN_SOCKET": str(cluster.socket(at))}
            process = subprocess.Popen([*worker, name], env=env, stderr=subprocess.DEVNULL)
            stack.callback(process.kill)
        client.wait_for_workers(2, timeout=120)
        cut(cluster, node, peers)
        place = {"workers": "cut", "allow_other_workers": True}
        try:
            client.submit(lambda: array.__setitem__(..., values), **place).result()
        except (saltpan.Refused, saltpan.Unavailable):
            outcome = "raised"
        else:
            outcome = "stored" if np.array_equal(array[:], values) else "wrong"
        print(f"{outcome}, {len(client.nthreads())} left")


if __name__ == "__main__":
    _compute(Path(sys.argv[1]), sys.argv[2])
