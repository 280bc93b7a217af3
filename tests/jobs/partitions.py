"""A job with a launcher on each machine, through two partitions. It needs a network of its own."""

import contextlib
import os
import sys
from pathlib import Path
from unittest import mock

from history.cluster import Cluster, wait_until
from history.network import Network
from jobs.launching import python

NODES = 5
JOB = """
    counts, folder = pool.create("counts", team.size, "i8"), Path(sys.argv[1])
    for step in team.steps(10**6):
        with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
            y += 1
        team.state["steps"] = step.number + 1
        nodes = team.allgather(pool.node)
        if team.rank == 0:
            with team.repeatable(), open(folder / "nodes", "a") as file:
                file.write("".join(map(str, nodes)) + "\\n")
        time.sleep(0.05)
        if (folder / "enough").exists():
            step.finish()
    assert (counts[:] == team.state["steps"]).all()
"""


def main(dir: Path) -> None:
    network = Network(NODES)
    cluster = Cluster(dir, NODES, None, network, ["256MiB"])
    (dir / "nodes").write_text("\n")

    def placement() -> list[int]:
        return list(map(int, (dir / "nodes").read_text().splitlines()[-1]))

    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start(*cluster.nodes)
        assert wait_until(cluster.is_protected, 120)
        launchers = []
        for node in cluster.nodes:
            slurm = {"JOB_ID": 1, "STEP_ID": 0, "NTASKS": NODES, "PROCID": node}
            with mock.patch.dict(os.environ, {f"SLURM_{k}": str(it) for k, it in slurm.items()}):
                launchers.append(
                    cluster.launch(
                        node, "run", "--restartable", "--ranks", NODES, *python(JOB), dir
                    )
                )
            stack.callback(lambda it=launchers[-1]: print(it.kill() or it.stdout.read()))
        assert wait_until(lambda: placement() == list(cluster.nodes), 120)

        # Node 0 has rank 0, and the launcher that decides.
        mends = [network.drop([0], cluster.nodes[1:]), network.drop(cluster.nodes[1:], [0])]
        assert wait_until(lambda: 0 not in placement(), 120)
        for mend in mends:
            mend()
        assert wait_until(cluster.is_protected, 120)

        # Both ends of this link still reach the leader, so the pool takes neither for lost.
        leader = next(it["id"] for it in cluster.status(0)["nodes"] if it["leader"])
        root = placement()[0]
        child = max(set(placement()) - {root, leader})
        mend = network.drop([root], [child])
        assert wait_until(lambda: not {root, child} <= set(placement()), 120)
        mend()
        (dir / "enough").touch()
        assert [launcher.wait(120) for launcher in launchers] == [0] * NODES


if __name__ == "__main__":
    main(Path(sys.argv[1]))
