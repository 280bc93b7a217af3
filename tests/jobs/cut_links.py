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

UNNAMED, ENDED = 3, 4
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
UNSAVED = """
    u, row = pool.create("u", (team.size + 2, 1000), "f8"), team.rank + 1
    for step in team.steps(20, save_every=10):
        if step.number == 13:
            Path("reached").touch()
            wait_for("go")
        with step.transaction({step}) as views:
            views[-1][...] = views[0].max() + 1
        time.sleep(0.1)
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
    cluster: Cluster, job: int, nodes: Sequence[int], code: str, *options: object
) -> Iterator[list[subprocess.Popen]]:
    """A launcher on each of the nodes, as `srun` starts them."""
    launchers = []
    words = ["run", "--restartable", "--ranks", len(nodes), *options, "--", *python(code)]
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


def cut_between_saves(dir: Path, step: str, restarts: int) -> None:
    """Two ranks that need each other's unsaved steps lose the link between their nodes."""
    with running(dir, 7) as cluster:
        nodes = [it["id"] for it in cluster.status(0)["nodes"] if not it["voter"]]
        code, options = UNSAVED.format(step=step), ["--max-restarts", restarts]
        with launched(cluster, 7, [*nodes, 0], code, *options) as launchers:
            assert wait_until((dir / "reached").exists, 120)
            cut(cluster, nodes[0], nodes[1:])
            (dir / "go").touch()
            sys.exit(ENDED if any(launcher.wait(400) for launcher in launchers) else 0)


def cut_in_two(dir: Path, _links: int) -> None:
    """Only node 3 reaches all the others."""
    with running(dir, 5) as cluster:
        code = UNSAVED.format(step="u.write(row)").replace("steps(20", "steps(200")
        with launched(cluster, 7, [0, 1, 2], code) as launchers:
            assert wait_until((dir / "reached").exists, 120)
            (dir / "go").touch()
            cut(cluster, 1, [0, 2]), cut(cluster, 4, [0, 2])
            sys.exit(ENDED if all(launcher.wait(400) for launcher in launchers) else 0)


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
        "halos": lambda dir, _: cut_between_saves(
            dir, "u.read(slice(row - 1, row + 2)), u.write(row)", 10
        ),
        "counter": lambda dir, _: cut_between_saves(dir, "u.update(0)", 2),
        "two sides": cut_in_two,
        "split": split_launchers,
        "status": ask_for_status,
    }
    scenarios[scenario](Path(folder), int(links))
