"""QRM2. A drain ends once its data and vote have moved, whatever drive has failed elsewhere."""

import contextlib
import errno

import pytest

import saltpan
from history import cluster as clusters
from operations.test_what_is_safe import site, status, those
from standins import wait_until


@pytest.mark.waits
@pytest.mark.parametrize("case", ["failed drive", "control"])
def test_a_drain_ends_beside_a_node_that_cannot_vote(case: str) -> None:
    with site(7, lambda node: {"domain": "abcdeaa"[node]}) as cluster:
        wait_until(lambda: status(cluster)["health"] == "healthy", "the votes to settle")
        array = saltpan.connect(cluster.dir, node=0).open("a")
        if case == "control":
            cluster.kill(2)
        else:
            for knob in ("write_errno", "sync_errno"):
                cluster.turn(2, knob, errno.EIO)

        def has_moved() -> bool:
            with contextlib.suppress(saltpan.Error):
                array[0] = 1
            voters = those(status(cluster), "voter")
            return len(voters) == 5 and 2 not in voters

        wait_until(has_moved, "its vote to move")
        [spare] = {0, 5, 6} - set(those(status(cluster), "voter"))
        cluster.run(1, "drain", "--no-wait", spare)
        wait_until(lambda: those(status(cluster, 1), "state", "drained"), "the drain")
        assert clusters.wait_until(
            lambda: "can be switched off" in cluster.run(1, "drain", "--no-wait", spare)[1], 15
        )
        assert not [it for it in status(cluster, 1)["problems"] if "still moving" in it]
