"""The day's figures and its verdict, from the logs alone."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from statistics import fmean
from typing import Any

from saltpan_site_day.log import Event
from saltpan_site_day.plan import PIECE_BYTES, TEAM_KINDS, Kind, kind_of

Span = tuple[float, float]
_Events = defaultdict[str, list[Event]]

_JOB_KINDS = (*TEAM_KINDS, Kind.IMPORT)


@dataclass
class _Job:
    kind: Kind
    started: float
    starts: int = 0
    finished: float | None = None

    def share(self, span: Span) -> float:
        """The part of a finished job that ran in a span of time."""
        if self.finished is None:
            return 0
        overlap = min(self.finished, span[1]) - max(self.started, span[0])
        return max(0, overlap) / (self.finished - self.started)


def summarize(log: list[Event]) -> dict[str, Any]:
    """What `--json` prints. A figure that the logs do not give is None."""
    events: _Events = defaultdict(list)
    for event in log:
        events[event["event"]].append(event)
    jobs = _jobs(events)
    spans = {each["name"]: (each["since"], each["at"]) for each in events["period"]}
    if events["fault"] and events["protected"]:
        spans["faults"] = events["fault"][0]["at"], events["protected"][-1]["at"]
    rates = _Rates(list(jobs.values()), spans.get("quiet"))
    wrong, failed = [each["what"] for each in events["wrong"]], _failed(events, jobs)
    problems = _problems(events)
    plan = events["plan"][0] if events["plan"] else {}
    return {
        "passed": not (wrong or failed or problems),
        "wrong_answers": wrong,
        "failed_jobs": failed,
        "problems": problems,
        "notes": sorted({each["said"] for each in events["note"]}),
        "plan": {name: value for name, value in plan.items() if name not in ("event", "at")},
        "jobs_finished": sum(job.finished is not None for job in jobs.values()),
        "imports_requeued": sum(
            job.kind == Kind.IMPORT and job.starts > 1 for job in jobs.values()
        ),
        "jobs_per_hour": {name: rates.per_hour(spans.get(name)) for name in ("quiet", "faults")},
        "fault_cost": rates.cost(spans.get("faults")),
        "job_seconds": {kind: rates.times(kind, spans) for kind in _JOB_KINDS},
        "notebooks": {
            "alone": _cells(events, spans.get("notebook alone")),
            "quiet": _cells(events, spans.get("quiet")),
            "faults": _cells(events, spans.get("faults")),
            "retried": dict(Counter(each["kind"] for each in events["cell-error"])),
        },
        "faults": [_fault(events, fault, rates) for fault in events["fault"]],
        "faults_not_made": {each["name"]: each["why"] for each in events["fault-not-made"]},
        "archive": {
            "checked_bytes": sum(each["bytes"] for each in events["archive-checked"]),
            "store_s": _length(spans.get("store")),
            "check_s": _length(spans.get("check")),
        },
    }


def _jobs(events: _Events) -> dict[tuple[int, int], _Job]:
    """A job lasts from its first launcher's start until the first sees it finished."""
    jobs: dict[tuple[int, int], _Job] = {}
    for each in events["job-started"]:
        if (kind := kind_of(each["user"])) != Kind.NOTEBOOK:
            jobs.setdefault((each["user"], each["number"]), _Job(kind, each["at"])).starts += 1
    for each in reversed(events["job-finished"]):
        # A power cut may have taken the line about its start.
        if job := jobs.get((each["user"], each["number"])):
            job.finished = each["at"]
    return jobs


def _failed(events: _Events, jobs: dict[tuple[int, int], _Job]) -> list[str]:
    why = {key: "it never finished" for key, job in jobs.items() if job.finished is None}
    why |= {(each["user"], each["number"]): each["said"] for each in events["job-failed"]}
    return [f"{kind_of(user)} {nth} of user {user}: {said}" for (user, nth), said in why.items()]


def _problems(events: _Events) -> list[str]:
    problems = [each["said"] for each in events["error"]]
    if len(events["plan"]) != 1 or len(events["ended"]) != 1:
        return problems or ["the logs do not hold one day from its beginning to its end"]
    if (lost := events["ended"][0]["lost_bytes"]) != 0:
        problems.append(f"the pool's count of lost bytes was {lost} at the end")
    stored = events["plan"][0]["archive_pieces"] * PIECE_BYTES
    if (checked := sum(each["bytes"] for each in events["archive-checked"])) < stored:
        problems.append(f"only {checked} of the archive's {stored} bytes were found right")
    return problems


class _Rates:
    """How fast jobs were done. One that crosses the end of a span counts in part."""

    def __init__(self, jobs: list[_Job], quiet: Span | None) -> None:
        self._jobs, self._quiet = jobs, quiet

    def per_hour(self, span: Span | None) -> float | None:
        return span and 3600 * sum(self._rate(kind, span) for kind in _JOB_KINDS)

    def cost(self, span: Span | None) -> float | None:
        """The part of the quiet period's work that was not done.

        A job's work is its kind's time in the quiet period, so that more short jobs do not make up
        for fewer long ones.
        """
        if not span or not self._quiet:
            return None
        work = {kind: self._mean_s(kind, self._quiet) or 0 for kind in _JOB_KINDS}
        usual, found = (
            sum(work[kind] * self._rate(kind, each) for kind in work)
            for each in (self._quiet, span)
        )
        return 1 - found / usual if usual else None

    def times(self, kind: Kind, spans: dict[str, Span]) -> dict[str, float | None]:
        names = {"alone": f"{kind} alone", "quiet": "quiet", "faults": "faults"}
        means = {key: self._mean_s(kind, spans.get(name)) for key, name in names.items()}
        return means | {"longest": max((took for took, _ in self._finished(kind)), default=None)}

    def _finished(self, kind: Kind) -> list[tuple[float, _Job]]:
        jobs = (job for job in self._jobs if job.kind == kind)
        return [(job.finished - job.started, job) for job in jobs if job.finished is not None]

    def _rate(self, kind: Kind, span: Span) -> float:
        return sum(job.share(span) for _, job in self._finished(kind)) / (span[1] - span[0])

    def _mean_s(self, kind: Kind, span: Span | None) -> float | None:
        jobs = self._finished(kind)
        shares = [job.share(span) for _, job in jobs] if span else []
        return fmean([took for took, _ in jobs], shares) if any(shares) else None


def _cells(events: _Events, span: Span | None) -> dict[str, float | None]:
    """The times of the notebooks' cells that began in a span."""
    cells = [(each["at"] - each["seconds"], each["seconds"]) for each in events["cell"]]
    times = sorted(took for began, took in cells if span and span[0] <= began < span[1])
    parts = {"median_ms": 0.5, "p99_ms": 0.99, "longest_ms": 1}
    return {"cells": len(times)} | {
        name: 1000 * times[math.ceil(part * len(times)) - 1] if times else None
        for name, part in parts.items()
    }


def _fault(events: _Events, fault: Event, rates: _Rates) -> dict[str, Any]:
    over = next((each for each in events["protected"] if each["at"] > fault["at"]), None)
    span = (fault["at"], over["at"]) if over else None
    changes = [each for each in events["nodes"] if span and span[0] <= each["at"] <= span[1]]
    return {
        "name": fault["name"],
        "from_outside": "nodes" not in fault,
        # Of a fault from outside, all that is known is which nodes the workers saw leave.
        "nodes": fault.get("nodes", sorted({node for each in changes for node in each["left"]})),
        "protected_after_s": _length(span),
        "under_protected_bytes": over and over["under_protected_bytes"],
        "cost": rates.cost(span),
        "notebooks": _cells(events, span),
    }


def _length(span: Span | None) -> float | None:
    return span and span[1] - span[0]
