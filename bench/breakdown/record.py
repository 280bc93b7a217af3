"""Runs one node's ranks of the campaign, and records what they and their machine do meanwhile.

    python -m bench.breakdown.record --node K --nodes N --pid PID --out FILE [OPTION of a rank...]

Start it once for each node, on that node's machine. It needs only Python and `saltpan`.
"""

import argparse
import gzip
import json
import os
import shlex
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

RANKS_PER_NODE = 2
PHASES = {
    "reference": ["reference"],
    "load": ["load"],
    "stencil": ["stencil"],
    "analyses": ["clustering", "density", "sections"],
    "check": ["check"],
}
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# A rank's state at one sample.
RUNNABLE, IN_FAULT, BLOCKED, GONE = "r", "f", "b", "-"


def cpu_seconds(stat: str) -> tuple[float, float]:
    """User and system time, from the `stat` file of a process or a thread."""
    fields = Path(stat).read_text().rpartition(")")[2].split()
    return int(fields[11]) * TICK_S, int(fields[12]) * TICK_S


def machine_counters(node_pid: int, flash: str) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (int(it) * TICK_S for it in ticks)
    device = os.stat(flash).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {
        "at": time.time(),
        "busy_s": user + nice + system + irq + softirq,
        "idle_s": idle + iowait,
        "stolen_s": steal,
        "node_s": sum(cpu_seconds(f"/proc/{node_pid}/stat")),
        "disk_read_bytes": int(disk[2]) * 512,
        "disk_written_bytes": int(disk[6]) * 512,
        "disk_busy_s": int(disk[9]) / 1000,
    }


class Rank:
    """One process, whose main thread does the arithmetic."""

    def __init__(self, command: list[str], job: str, rank: int) -> None:
        self.output = tempfile.TemporaryFile()  # noqa: SIM115
        self.process = subprocess.Popen(command, stdout=self.output)
        self.thread = f"/proc/{self.process.pid}/task/{self.process.pid}"
        self.about: dict[str, Any] = {"job": job, "rank": rank}
        self.states: list[str] = []

    def has_exited(self) -> bool:
        """Leaves it unreaped, so that its times can still be read."""
        flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
        return os.waitid(os.P_PID, self.process.pid, flags) is not None

    def sample(self) -> None:
        waits_in = Path(self.thread, "wchan").read_text()
        state = {"0": RUNNABLE, "handle_userfault": IN_FAULT}.get(waits_in, BLOCKED)
        self.states.append(GONE if self.has_exited() else state)

    def finish(self) -> dict[str, Any]:
        running_ns, queued_ns, _ = Path(self.thread, "schedstat").read_text().split()
        user_s, system_s = cpu_seconds(f"{self.thread}/stat")
        all_threads_s = sum(cpu_seconds(f"/proc/{self.process.pid}/stat"))
        self.process.kill()
        self.output.seek(0)
        return self.about | {
            "running_s": int(running_ns) / 1e9,
            "queued_s": int(queued_ns) / 1e9,
            "user_s": user_s,
            "system_s": system_s,
            "pager_s": all_threads_s - user_s - system_s,
            "states": "".join(self.states),
            "events": [json.loads(line) for line in self.output],
            "status": self.process.wait(),
        }


def pool_counters() -> list[dict[str, Any]]:
    status = subprocess.check_output(["saltpan", "status", "--json"])
    keep = ("id", "state", "leader", "voter", "data_sent_bytes", "directory_cpu_us")
    return [{key: node.get(key) for key in keep} for node in json.loads(status)["nodes"]]


def run_phase(phase: str, options: argparse.Namespace, workload: list[str]) -> dict[str, Any]:
    # The reference works on plain memory, which a node's cap would not hold.
    launcher = [] if phase == "reference" else shlex.split(options.launcher)
    shift = options.nodes // 2 if options.elsewhere and phase == "analyses" else 0
    first = (options.node + shift) % options.nodes * RANKS_PER_NODE
    size = str(options.nodes * RANKS_PER_NODE)

    def start(job: str, rank: int) -> Rank:
        command = [*launcher, "saltpan", "bench", "rank", job, *workload]
        if not options.team:
            return Rank([*command, "--rank", str(rank), "--size", size], job, rank)
        place = [
            f"PMI_RANK={rank}",
            f"PMI_SIZE={size}",
            f"PMI_JOBID={job}",
            "SALTPAN_JOIN_WAIT=120",
        ]
        return Rank(["env", *place, *command, "--team"], job, rank)

    before, times_ms = machine_counters(options.pid, options.flash), []
    ranks = [start(job, first + place) for job in PHASES[phase] for place in range(RANKS_PER_NODE)]
    while time.time() < options.deadline and not all(rank.has_exited() for rank in ranks):
        times_ms.append(round((time.time() - before["at"]) * 1000))
        for rank in ranks:
            rank.sample()
        time.sleep(1 / options.hertz)
    after = machine_counters(options.pid, options.flash)
    return {
        "started": before["at"],
        "sampled_ms": times_ms,
        "machine": {key: after[key] - before[key] for key in after},
        "ranks": [rank.finish() for rank in ranks],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--node", type=int, required=True, help="this node's place, from 0")
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--pid", type=int, required=True, help="the node's process")
    parser.add_argument("--out", required=True)
    parser.add_argument("--flash", default="/var/tmp", help="a folder on the node's disk")
    parser.add_argument("--launcher", default="", help="such as 'saltpan exec --node 0 --'")
    parser.add_argument("--team", action="store_true", help="meet as a team, with a step a sweep")
    parser.add_argument("--elsewhere", action="store_true", help="analyse others' slabs")
    parser.add_argument("--hertz", type=float, default=50)
    parser.add_argument(
        "--limit", type=float, default=3600, help="seconds, after which it gives up"
    )
    options, workload = parser.parse_known_args()
    options.deadline = time.time() + options.limit
    record: dict[str, Any] = {"node": options.node, "host": os.uname().nodename, "phases": {}}
    record["team"] = options.team
    # One node asks for everyone's counters, on a thread so as not to hold its ranks up.
    with ThreadPoolExecutor(1) as asker:
        for phase in PHASES:
            done = record["phases"][phase] = run_phase(phase, options, workload)
            if options.node == 0:
                asker.submit(lambda done=done: done.update(pool=pool_counters()))
            if any(rank["status"] for rank in done["ranks"]):
                break
    with gzip.open(options.out, "wt") as out:
        json.dump(record, out)


if __name__ == "__main__":
    main()
