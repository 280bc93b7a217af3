"""A pool of very many stand-ins, whose five voters only keep the directory.

    python bench/many_nodes.py [--nodes 1000]

It starts them, lets them idle, writes from some, kills the leader and two holders, and reads
everything back. Each phase gives a line of JSON.
"""

import argparse
import json
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import StandIns, noise, running, wait_until

VOTERS = range(1, 6)
WRITERS, ROW_BYTES, IDLE_S = 50, 4096, 5


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def phase(stand_ins: StandIns, name: str) -> Iterator[dict[str, float]]:
    started, figures = time.monotonic(), dict[str, float]()
    yield figures
    figures["seconds"] = time.monotonic() - started
    nodes = stand_ins.status()["nodes"]
    figures["up"] = sum(node["state"] == "up" for node in nodes)
    figures["leases_lost"] = sum(node.get("leases_lost", 0) for node in nodes)
    print(json.dumps({"phase": name} | {k: round(v, 3) for k, v in figures.items()}), flush=True)


def idle(stand_ins: StandIns) -> dict[str, float]:
    """The cores that the leader and a mean node take."""
    nodes = [node for node in stand_ins.status()["nodes"] if node["pid"]]
    before = [cpu_s(node["pid"]) for node in nodes]
    time.sleep(IDLE_S)
    cores = [(cpu_s(it["pid"]) - then) / IDLE_S for it, then in zip(nodes, before, strict=True)]
    leader = sum(used for node, used in zip(nodes, cores, strict=True) if node["leader"])
    return {"leader_cores": leader, "cores_per_node": sum(cores) / len(cores)}


def is_repaired(stand_ins: StandIns) -> bool:
    status = stand_ins.status()
    down = sum(node["state"] == "down" for node in status["nodes"])
    return down == 3 and status["under_protected_bytes"] == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    count = parser.parse_args().nodes
    writers = range(VOTERS.stop, count)[:: max(count // WRITERS, 1)]
    rows = noise(1, len(writers) * ROW_BYTES).reshape(len(writers), ROW_BYTES)
    # Voters would have machines of their own.
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: len(cores) // 6 + 1])
    with running(VOTERS.stop, "--set", "data_threads=2") as stand_ins:
        for node in VOTERS:
            stand_ins.stop(node)
            stand_ins.up("--node", node, "--memory", "4GiB", "--set", "directory_only=true")
        os.sched_setaffinity(0, cores[len(cores) // 6 + 1 :] or cores)
        with phase(stand_ins, "start"):
            stand_ins.up("--nodes", count)
        with phase(stand_ins, "idle") as figures:
            figures |= idle(stand_ins)
        array = stand_ins.connect().create("a", rows.shape, "u1")
        with phase(stand_ins, "write"):
            for row, node in enumerate(writers):
                stand_ins.connect(node).open("a")[row] = rows[row]
        stand_ins.kill(stand_ins.leader(), *writers[1:3])
        with phase(stand_ins, "first commit after three losses"):
            array[0] = rows[0]
        with phase(stand_ins, "read back"):
            assert (array[:] == rows).all()
        with phase(stand_ins, "repair"):
            wait_until(lambda: is_repaired(stand_ins), "repair")


if __name__ == "__main__":
    main()
