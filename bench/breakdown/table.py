"""Checks the answers in the nodes' records, and says where the time went.

python -m bench.breakdown.table RECORD...
"""

import bisect
import gzip
import json
import statistics
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .record import BLOCKED, IN_FAULT, PHASES, RUNNABLE, TICK_S

Json = dict[str, Any]
JOBS = [(phase, job) for phase in ("stencil", "analyses") for job in PHASES[phase]]


@dataclass(frozen=True)
class Turn:
    """One rank's part of a sweep, or of a job that has no sweeps."""

    node: int
    begun: float
    computed: float
    ended: float
    #: When its own work was done. K-means reports a sweep only after the ranks have met.
    done: float
    rank: Json
    phase: Json


def quantile(values: Iterable[float], share: float) -> float:
    """The least value that this share of the values do not exceed."""
    ordered = sorted(values)
    return ordered[max(0, -int(-share * len(ordered) // 1) - 1)]


def sweeps_of(records: list[Json], phase_name: str, job: str) -> list[list[Turn]]:
    sweeps = defaultdict(list)
    for record in records:
        node, phase = record["node"], record["phases"][phase_name]
        for rank in (it for it in phase["ranks"] if it["job"] == job):
            start, *middle, finish = rank["events"]
            whole = {"sweep": 0, "begun": start["at"], "computed": finish["at"], "at": finish["at"]}
            for it in middle or [whole]:
                done = it["computed"] if job == "clustering" or record.get("team") else it["at"]
                turn = Turn(node, it["begun"], it["computed"], it["at"], done, rank, phase)
                sweeps[it["sweep"]].append(turn)
    return [sweeps[number] for number in sorted(sweeps)]


def finishes(sweep: list[Turn]) -> dict[int, float]:
    return {turn.node: turn.done for turn in sorted(sweep, key=lambda it: it.done)}


def activities(turn: Turn, since: float, until: float) -> Iterator[str]:
    """What the rank was doing at each sample between those times."""
    times, started = turn.phase["sampled_ms"], turn.phase["started"]
    first, last = (bisect.bisect(times, (it - started) * 1000) for it in (since, until))
    for state, at_ms in zip(turn.rank["states"][first:last], times[first:last], strict=True):
        at = started + at_ms / 1000
        if not turn.begun <= at <= turn.done:
            yield "other ranks"
        elif state == BLOCKED:
            yield "end call" if at > turn.computed else "other calls"
        else:
            yield {RUNNABLE: "runnable", IN_FAULT: "a page"}.get(state, "other ranks")


def describe_job(job: str, sweeps: list[list[Turn]]) -> None:
    marks, spent, last_nodes = [0.0, 0.0, 0.0], Counter[str](), Counter[int]()
    for sweep in sweeps:
        start, finished = min(turn.begun for turn in sweep), finishes(sweep)
        ends = [quantile(finished.values(), share) for share in (0.5, 0.9, 1)]
        marks = [mark + end - start for mark, end in zip(marks, ends, strict=True)]
        last_nodes[max(finished, key=finished.__getitem__)] += 1
        for turn in sweep:
            spent.update(activities(turn, start, ends[1]))
    turns = [turn for sweep in sweeps for turn in sweep]
    span = max(turn.ended for turn in turns) - min(turn.begun for turn in turns)
    print(f"{job}: {span:.2f} s; 50/90/100% done: " + " ".join(f"{m:.2f}" for m in marks))

    ranks = [turn.rank for turn in sweeps[0]]
    running, queued = (sum(rank[key] for rank in ranks) for key in ("running_s", "queued_s"))
    runnable = spent.pop("runnable", 0)
    spent["running"] = round(runnable * running / (running + queued))
    spent["a core"] = runnable - spent["running"]
    shares = (f"{name} {count / max(1, spent.total()):.0%}" for name, count in spent.most_common())
    print("  ranks, up to 90%: " + ", ".join(shares))
    times = ("user_s", "system_s", "pager_s")
    print(
        "  CPU-s a rank: "
        + ", ".join(f"{k} {sum(r[k] for r in ranks) / len(ranks):.2f}" for k in times)
    )
    if len(sweeps) > 1:
        describe_tail(sweeps, last_nodes)


def describe_tail(sweeps: list[list[Turn]], last_nodes: Counter[int]) -> None:
    calls = [(turn.ended - turn.computed) * 1000 for sweep in sweeps for turn in sweep]
    name = "meeting" if sweeps[0][0].done == sweeps[0][0].computed else "end call"
    median, slow = quantile(calls, 0.5), quantile(calls, 0.99)
    print(f"  {name}: median {median:.0f} ms, 99% {slow:.0f}, worst {max(calls):.0f}")
    excess = Counter[str]()
    for sweep in sweeps:
        last, start = max(sweep, key=lambda it: it.done), min(turn.begun for turn in sweep)
        seconds_a_sample = last.phase["machine"]["at"] / len(last.phase["sampled_ms"])
        for turn in sweep:
            weight = seconds_a_sample * ((turn is last) - 1 / len(sweep))
            excess["late start"] += (turn.begun - start) * weight / seconds_a_sample
            for activity in activities(turn, turn.begun, turn.done):
                excess[activity] += weight
    print(
        "  last rank's s over the mean: "
        + ", ".join(f"{k} {v:.2f}" for k, v in excess.most_common())
    )
    user_s = {turn.node: turn.rank["user_s"] for turn in sweeps[0]}
    usual = max(TICK_S, statistics.median(user_s.values()))
    often = (
        f"node {n} x{times} ({user_s[n] / usual:.2f})" for n, times in last_nodes.most_common(3)
    )
    print("  often last (arithmetic / median): " + ", ".join(often))


def describe_machines(records: list[Json], phase: str, before: str) -> None:
    phases = [record["phases"][phase] for record in records]
    machines = list({r["host"]: r["phases"][phase]["machine"] for r in records}.values())
    busy, idle, stolen, wall, disk_busy, read, written = (
        sum(machine[key] for machine in machines)
        for key in (
            "busy_s",
            "idle_s",
            "stolen_s",
            "at",
            "disk_busy_s",
            "disk_read_bytes",
            "disk_written_bytes",
        )
    )
    ranks = [rank for it in phases for rank in it["ranks"]]
    cores = {key: sum(rank[f"{key}_s"] for rank in ranks) for key in ("user", "system", "pager")}
    cores["nodes"] = sum(it["machine"]["node_s"] for it in phases)
    cores |= {"other": busy - sum(cores.values()), "stolen": stolen, "idle": idle}
    total = busy + idle + stolen
    print(
        f"{phase}, {total:.0f} core-s: "
        + ", ".join(f"{k} {v / total:.0%}" for k, v in cores.items())
    )
    first = min(records, key=lambda it: it["node"])["phases"]
    then, now = (
        sum(n["data_sent_bytes"] or 0 for n in first[it].get("pool", [])) for it in (before, phase)
    )
    print(
        f"  disks busy {disk_busy / wall:.0%}; GB written {written / 1e9:.1f}, "
        f"read {read / 1e9:.1f}, sent {(now - then) / 1e9:.1f}"
    )


def check_answers(records: list[Json]) -> None:
    ranks = (rank for it in records for phase in it["phases"].values() for rank in phase["ranks"])
    with tempfile.NamedTemporaryFile("w") as log:
        log.writelines(json.dumps(event) + "\n" for rank in ranks for event in rank["events"])
        log.flush()
        report = json.loads(
            subprocess.check_output(["saltpan", "bench", "report", "--json", log.name])
        )
    assert report["correct"], report
    print(f"campaign {report['wall_s']:.2f} s on {len(records)} nodes, every answer right")


def show(paths: Iterable[Path]) -> None:
    records = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
    for phase, job in JOBS:
        describe_job(job, sweeps_of(records, phase, job))
    describe_machines(records, "stencil", "load")
    describe_machines(records, "analyses", "stencil")
    check_answers(records)


if __name__ == "__main__":
    show(map(Path, sys.argv[1:]))
