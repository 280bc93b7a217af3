"""The notebooks and the sweep of notebook.py, on a pool of separate machines.

    python bench/load/notebook_apart.py --logs LOGS --node K    # on each machine, as root
    python bench/load/notebook_apart.py --logs ALL              # ALL holds every machine's LOGS

The phases follow the machines' clocks, which must agree to within --skew seconds.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import notebook

import saltpan
import standins
from standins import Record

# Each phase has the notebooks, the sweep or both, and is measured once it has settled.
PHASES, SETTLING_S, LEAD_S = ("quiet", "sweep", "alone"), 7, 5


def spans(start: float, seconds: int) -> dict[str, tuple[float, float]]:
    ends = (start + (SETTLING_S + seconds) * count for count in range(1, len(PHASES) + 1))
    return {phase: (end - seconds, end) for phase, end in zip(PHASES, ends, strict=True)}


def agree_on_start(options: argparse.Namespace) -> float:
    pool = saltpan.connect()
    if options.node == 0:
        notebook.create(options, 0)
        pool.create("start", 1, attrs={"at": time.time() + LEAD_S})
    while True:
        try:
            return pool.open("start").attrs["at"]
        except saltpan.NotFound:
            time.sleep(0.1)


def take_part(options: argparse.Namespace) -> None:
    def start(role: str, count: int) -> list[subprocess.Popen[bytes]]:
        mine = range(options.node, count, options.nodes)
        return [subprocess.Popen([*sys.orig_argv, "--worker", role, str(me)]) for me in mine]

    def await_end(phase: str) -> None:
        time.sleep(max(0, times[phase][1] - time.time()))

    logs = Path(options.logs)
    os.environ.update(RECORDS=options.logs, SALTPAN_NODE=str(options.node))
    times = spans(agree_on_start(options), options.seconds)
    workers = start("user", options.users)
    await_end("quiet")
    workers += start("rank", options.ranks)
    await_end("sweep")
    (logs / "rest").touch()
    await_end("alone")
    (logs / "stop").touch()
    if any(worker.wait() for worker in workers):
        sys.exit("a program died")
    if options.node == 0:
        (logs / "spans.json").write_text(json.dumps(times))
        (logs / "ids").write_text("[]")
        notebook.final(options, 0)


def report(options: argparse.Namespace) -> bool:
    logs = Path(options.logs)
    lines = (line for path in logs.rglob("*.jsonl") for line in path.read_text().splitlines())
    records: list[Record] = sorted(map(json.loads, lines), key=lambda record: record["ended"])
    (last,) = (record for record in records if record["op"] == "final")
    calls = [record for record in records if "called" in record]
    early = [dict(call, called=call["called"] - options.skew) for call in calls]
    wrong = notebook.judge(early, last)
    for phase, span in json.loads(next(logs.rglob("spans.json")).read_text()).items():
        notebook.report(phase, span, calls, options.mib / options.ranks)
    print(f"{len(wrong)} wrong {wrong[:3]}")
    return bool(wrong)


if __name__ == "__main__":
    notebook.now = standins.now = time.time
    sizes = {"nodes": 8, "users": 8, "think": 0.02, "ranks": 16, "mib": 1024, "seconds": 15}
    options = standins.parse(__doc__, logs="", node=-1, seed=1, skew=0.1, **sizes)
    if options.worker:
        getattr(notebook, options.worker[0])(options, int(options.worker[1]))
    elif options.node >= 0:
        take_part(options)
    else:
        sys.exit(report(options))
