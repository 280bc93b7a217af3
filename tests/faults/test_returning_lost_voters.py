"""`status` names a lost voter that comes back with commits that the pool lacks."""

import shutil
import signal
import time

import pytest

import saltpan
from history import cluster as clusters
from standins import wait_until
from support import machines


@pytest.mark.waits
@pytest.mark.parametrize("case", ["restarted since", "control"])
def test_status_names_a_voter_that_returns_with_lost_commits(case: str) -> None:
    with machines(5) as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        array, imaged = saltpan.connect(cluster.dir, node=1).create("a", 10, "u1"), (0, 3, 4)
        time.sleep(2)
        cluster.signal(signal.SIGSTOP, *imaged)
        for node in imaged:
            shutil.copytree(cluster.flash(node), cluster.dir / f"image-{node}")
        cluster.signal(signal.SIGCONT, *imaged)
        time.sleep(2)
        wait_until(cluster.is_protected, "the pool to go on")
        for _ in range(500):
            array[:] = 7
        if case != "control":
            cluster.stop()
            cluster.start(*cluster.nodes)
            wait_until(cluster.is_protected, "the pool to start again")
        time.sleep(3)
        cluster.stop()
        for node in imaged:
            shutil.rmtree(cluster.flash(node))
            shutil.copytree(cluster.dir / f"image-{node}", cluster.flash(node))
        cluster.start(*imaged)
        cluster.resume(0, 1, 2)
        time.sleep(2)
        cluster.start(1, 2)

        def is_told() -> bool:
            problems = " ".join((cluster.status(0) or {}).get("problems", []))
            return "went on without" in problems or "history" in problems

        assert clusters.wait_until(is_told, 30)
