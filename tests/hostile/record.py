"""The record of a run: `record.jsonl` has every event, and `summary.json` the verdict."""

import json
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

LONGEST_PAUSE_S = 1.0
_SHOWN = 3  # Violations of one check in one episode.


class Record:
    """Any thread may add to it."""

    def __init__(self, dir: Path) -> None:
        self.dir = dir
        self.episode = "setting up"
        self.fatal = threading.Event()
        self._file = (dir / "record.jsonl").open("w", buffering=1)
        self._lock = threading.RLock()
        self._started = time.monotonic()
        self._events: dict[str, list[dict[str, Any]]] = defaultdict(list)
        self._shown: Counter[tuple[str, str]] = Counter()

    def add(self, who: str, kind: str, body: Any) -> None:
        at = round(time.monotonic() - self._started, 3)
        event = {"at": at, "who": who, "kind": kind, "body": body}
        with self._lock:
            print(json.dumps(event), file=self._file)
            self._events[kind].append(event | {"during": self.episode})
            if kind == "violation":
                self._shown[self.episode, body["check"]] += 1
                if self._shown[self.episode, body["check"]] <= _SHOWN:
                    self.show(f"VIOLATION of {body['check']} ({who}): {body['what']}")
            elif kind == "gap" and body["seconds"] >= LONGEST_PAUSE_S:
                what = f"no commit for {body['seconds']:.2f} s, mostly in {body['slowest']}"
                self.add(who, "violation", {"check": "pause", "what": what, "gap": body})

    def violation(self, who: str, check: str, what: str, *, fatal: bool = False) -> None:
        self.add(who, "violation", {"check": check, "what": what})
        if fatal:
            self.fatal.set()

    def show(self, line: str) -> None:
        print(f"{time.monotonic() - self._started:7.1f}  {line}", flush=True)

    def bodies(self, kind: str, who: str | None = None) -> list[Any]:
        with self._lock:
            return [each["body"] for each in self._events[kind] if who in (None, each["who"])]

    def summary(self) -> dict[str, Any]:
        results: Counter[str] = Counter()
        for counts in self.bodies("results"):
            results.update(counts)
        gaps = sorted(self._events["gap"], key=lambda event: -event["body"]["seconds"])
        violations = [self._explained(event) for event in self._events["violation"]]
        return {
            "episodes": len(self.bodies("episode")),
            "hostile_calls": dict(results.most_common()),
            "refusals_checked": len(self.bodies("absent")),
            "victim_commits": sum(self.bodies("commits")),
            "longest_gaps": [
                {"who": each["who"], "during": each["during"]} | self._with_control(each["body"])
                for each in gaps[:5]
            ],
            "control_worst_s": max((late["seconds"] for late in self.bodies("late")), default=0),
            "node_peak_mib": max((each["mib"] for each in self.bodies("memory")), default=0),
            "violations_by_check": dict(Counter(each["check"] for each in violations)),
            "violations": violations,
        }

    def _explained(self, event: dict[str, Any]) -> dict[str, Any]:
        violation = {key: event[key] for key in ("at", "who", "during")} | event["body"]
        return (
            violation | self._with_control(violation.pop("gap"))
            if "gap" in violation
            else violation
        )

    def _with_control(self, gap: dict[str, Any]) -> dict[str, Any]:
        """A gap in the victim's commits, beside what the machine did meanwhile."""
        start, end = gap["end"] - gap["seconds"], gap["end"]
        beside = {"seconds": gap["seconds"], "slowest": gap["slowest"]}
        for probe in ("cpu", "disk", "nodes"):
            lates = [late for late in self.bodies("late") if late["probe"] == probe]
            overlaps = (
                min(end, late["end"]) - max(start, late["end"] - late["seconds"]) for late in lates
            )
            beside[f"control_{probe}_late_s"] = round(sum(max(each, 0) for each in overlaps), 3)
        return beside
