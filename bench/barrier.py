"""What the campaign's barrier costs the directory, when the ranks come to it one by one.

    python bench/barrier.py [NODES ...]

Two ranks of the real `load` job start on each node, a tenth of a second apart, and wait at their
first meeting. The counters' growth is taken before the last one comes, less that of an idle pool.
"""

import subprocess
import sys
import time
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import COMMAND, running

GAP_S = 0.1
COUNTERS = ["begins", "control_messages_sent", "cpu_us"]


def count(nodes: int) -> None:
    size = 2 * nodes
    with running(nodes) as stand_ins:

        def start(rank: int) -> subprocess.Popen:
            job = f"bench rank load --field {size}MiB --rank {rank} --size {size}".split()
            command = [COMMAND, "exec", "--node", str(rank // 2), "--", COMMAND, *job]
            return subprocess.Popen(command, env=stand_ins.env, stdout=subprocess.DEVNULL)

        def sample() -> list[dict]:
            time.sleep(1)
            return stand_ins.status()["nodes"]

        stand_ins.wait_for_health()
        first = sample()
        time.sleep(GAP_S * (size - 1))
        second, ranks = sample(), []
        for rank in range(size - 1):
            ranks.append(start(rank))
            time.sleep(GAP_S)
        third = sample()
        ranks.append(start(size - 1))
        assert not any(rank.wait() for rank in ranks)
    print(f"{size} ranks on {nodes} nodes, where n²/2 is {size * size // 2}")
    for name in COUNTERS:
        roles = {"leader": [], "voter": [], "other": []}
        for a, b, c in zip(first, second, third, strict=True):
            role = "leader" if c["leader"] else "voter" if c["voter"] else "other"
            roles[role].append(c.get(name, 0) - 2 * b.get(name, 0) + a.get(name, 0))
        medians = ", ".join(f"{role} {median(gains):.0f}" for role, gains in roles.items())
        print(f"  {name}: in all {sum(map(sum, roles.values()))}; {medians}")


if __name__ == "__main__":
    for nodes in sys.argv[1:] or [8, 16, 32, 64]:
        count(int(nodes))
