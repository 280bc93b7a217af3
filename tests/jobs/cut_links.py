"""Jobs on a pool in which one node cannot reach some others. It needs a network of its own."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from unittest import mock

from history.cluster import Cluster, wait_until
from history.network import Network
from jobs.launching import python

UNNAMED = 3
SHORT = "for step in team.steps(2): team.barrier()"
COUNTING = """
    counts = pool.create("counts", team.size, "i8")
    for step in team.steps(30):
        if step.number == 10:
            Path("reached").touch()
            wait_for("go")
        with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
            y += 1
    assert (counts[:] == 30).all()
"""


@contextlib.contextmanager
def running(dir: Path, size: int) -> Iterator[Cluster]:
    cluster = Cluster(dir, size, None, Network(size), ["256MiB"])
    try:
        cluster.start(*cluster.nodes)
        assert wait_until(cluster.is_protected, 120)
        yield cluster
    finally:
        cluster.stop()


@contextlib.contextmanager
def launched(
    cluster: Cluster, job: int, nodes: Sequence[int], code: str
) -> Iterator[list[subprocess.Popen]]:
    """A launcher on each of the nodes, as `srun` starts them."""
    launchers = []
    words = ["run", "--restartable", "--ranks", len(nodes), "--", *python(code)]
    try:
        for task, node in enumerate(nodes):
            slurm = {"JOB_ID": job, "STEP_ID": 0, "NTASKS": len(nodes), "PROCID": task}
            with mock.patch.dict(os.environ, {f"SLURM_{k}": str(it) for k, it in slurm.items()}):
                launchers.append(cluster.launch(node, *words))
        yield launchers
    finally:
        for launcher in launchers:
            launcher.kill()
            print(launcher.communicate()[0])


def cut(cluster: Cluster, node: int, peers: Sequence[int]) -> None:
    cluster.network.drop([node], peers)
    cluster.network.drop(peers, [node])


def start_jobs(dir: Path, links: int) -> None:
    with running(dir, 5) as cluster:
        followers = [it["id"] for it in cluster.status(0)["nodes"][1:] if not it["leader"]]
        node, *peers = followers[: 1 + links]
        cut(cluster, node, peers)
        # Where a team meets depends on its name, and about one name in five hangs.
        for job in range(1, 21):
            with launched(cluster, job, [0, node, peers[0]], SHORT) as launchers:
                for launcher in launchers:
                    launcher.wait(60)


def cut_under_a_job(dir: Path, links: int) -> None:
    with running(dir, 10) as cluster:
        workers = [it["id"] for it in cluster.status(0)["nodes"] if not it["voter"]]
        with launched(cluster, 7, workers, COUNTING) as launchers:
            assert wait_until((dir / "reached").exists, 120)
            cut(cluster, workers[-1], workers[:links])
            (dir / "go").touch()
            assert [launcher.wait(230) for launcher in launchers] == [0] * len(workers)


def split_launchers(dir: Path, links: int) -> None:
    """A job's name decides its homes. For one name in ten, these two launchers share none."""
    with running(dir, 5) as cluster, contextlib.ExitStack() as jobs:
        node, *peers = [it["id"] for it in cluster.status(0)["nodes"] if not it["leader"]]
        cut(cluster, node, peers[:links])
        # The step outlasts the 5 s after which a silent launcher is lost.
        code, pair = "for step in team.steps(1): time.sleep(7)", [node, peers[0]]
        started = [jobs.enter_context(launched(cluster, job, pair, code)) for job in range(1, 21)]
        assert [[it.wait(180) for it in launchers] for launchers in started] == [[0, 0]] * 20


def ask_for_status(dir: Path, links: int) -> None:
    """It exits with `UNNAMED` if only the last check fails."""
    with running(dir, 5) as cluster:
        nodes = sorted(cluster.status(0)["nodes"], key=lambda it: not it["leader"])
        leader, node, *peers = [it["id"] for it in nodes]
        cut(cluster, node, peers[:links])
        if not wait_until(lambda: cluster.status(leader)["health"] != "healthy", 15):
            sys.exit(UNNAMED)


if __name__ == "__main__":
    scenario, folder, links = sys.argv[1:]
    os.chdir(folder)
    scenarios = {
        "starting": start_jobs,
        "running": cut_under_a_job,
        "split": split_launchers,
        "status": ask_for_status,
    }
    scenarios[scenario](Path(folder), int(links))
