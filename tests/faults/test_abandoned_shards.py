"""The shards of a history that was given up are freed."""

import shutil
import subprocess

import pytest

import saltpan
from standins import MIB, noise, wait_until
from support import machines


@pytest.mark.waits
@pytest.mark.parametrize("forks", [True, False], ids=["two histories", "control"])
def test_nodes_that_leave_a_history_delete_its_shards(forks):
    with machines(10) as cluster:

        def succeeds(*command: object) -> None:
            wait_until(lambda: cluster.run(0, *command)[0] == 0, f"{command}")

        def used_bytes() -> int:
            nodes = (cluster.status(2) or {"nodes": [{}]})["nodes"]
            return sum(node.get("flash_used_bytes", 16 * MIB) for node in nodes)

        cluster.start(0, 1, 2, 3, 4)
        wait_until(lambda: cluster.is_protected(frozenset(range(5, 10))), "the voters")
        cluster.start(*range(5, 10))
        wait_until(cluster.is_protected, "the pool to form")
        if forks:
            cluster.stop()
            config = cluster.dir / "conf" / "node-0.toml"
            order = [cluster.command, "rebuild-directory", "--config", config, "--yes"]
            subprocess.run(order, check=True)
            shutil.rmtree(cluster.flash(1) / "directory")  # Its log might be the longer.
            cluster.start(0, 1, 5, 8)  # A pool of this size commits only with four voters.
            succeeds("rebuild-directory", "--accept", 2, 3, 4, 6, 7, 9)
            cluster.accept(0)
        saltpan.connect(cluster.dir, node=0).create("b", 16 * MIB, "u1")[:] = noise(0, 16 * MIB)
        cluster.stop()
        cluster.start(2, 3, 4, 6, 7, 9)
        cluster.resume(2, 0, 1)
        for node in (0, 1, 5, 8):
            shutil.rmtree(cluster.flash(node) / "directory")
        if not forks:
            saltpan.connect(cluster.dir, node=2).delete("b")
        cluster.start(0, 1, 5, 8)
        wait_until(cluster.is_protected, "the four to join")
        assert saltpan.connect(cluster.dir, node=2).list() == []
        # A node audits its flash before it serves, and again within 20 s.
        wait_until(lambda: used_bytes() < MIB, "the shards to be deleted", 30)
