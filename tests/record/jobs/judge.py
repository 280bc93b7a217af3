"""Checks a job's record against promises.toml."""

import collections
import errno
import json
import math
import signal
from typing import Any

from ..judge.timeline import Timeline
from ..log import Record
from .programs import CALM, DISTURBED, OUTPUTS

Event = dict[str, Any]


def every(began: Event) -> int:
    """The `save_every` of the loop in which this step began."""
    return int(began.get("every", 1))


class Judge(Timeline):
    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.began, self.offered = (
            [each for each in self.events[kind] if each["job"] == DISTURBED]
            for kind in ("began", "offered")
        )
        self.ranks = sorted({each["rank"] for each in self.began})
        self.audits = {each["audit"]: each for each in self.events["audit"]}
        # Each is a moment, and a number of steps that were surely committed by then.
        # The schedule gives a least number, whatever the job itself says that it has saved.
        self.proofs = [
            (each["t"], max(each.get("saved", 0), each["began"] - each["began"] % every(each)))
            for each in self.began
        ]
        self.proofs += [
            (each["opened"], each["counts"][0])
            for each in self.events["looked"]
            if len(each["counts"]) == 1
        ]
        for each in self.events["trouble"]:
            self.expect(False, [each["trouble"]], "trouble", None, each["text"])
        self.checked.update(each["held"] for each in self.events["held"])
        for check in (
            self.steps,
            self.outputs,
            self.worlds,
            self.answers,
            self.endings,
            self.drains,
            self.looks,
        ):
            check()

    def committed_by(self, t: float) -> float:
        return max((count for when, count in self.proofs if when < t), default=0)

    def steps(self) -> None:
        for each in self.began:
            is_new = each["began"] >= self.committed_by(each["born"])
            self.expect(is_new, [96], "a restart repeated a committed step", each)
            may_skip = (each["began"] + 1) % every(each) != 0
            is_kept = each.get("saves", True) or may_skip
            self.expect(is_kept, [96], "a step that was due did not save", each)
        offers = {(e["offered"], e["rank"], e["pid"]) for e in self.events["offered"]}
        for name, audit in self.audits.items():
            count, made = audit["steps"] - 1, audit["made"]
            wanted = [[step, rank] for step in range(count) for rank in self.ranks]
            order = [row[0] for row in made]
            facts = {
                "a step's rows are not there once": sorted(row[:2] for row in made) == wanted,
                "steps are out of order": order == sorted(order),
                "a step has a part that no rank finished": {*map(tuple, made)} <= offers,
                "a step's updates were not made once": audit["counts"] == [count],
                "a committed step is gone": count >= self.committed_by(math.inf),
            }
            for kind, holds in facts.items():
                self.expect(holds, [96, 5], kind, None, name)

    def outputs(self) -> None:
        """The log and the files have just the lines of the processes whose rows were committed."""
        for name, audit in self.audits.items():
            made, files = sorted(audit["made"]), audit["files"]
            self.expect(
                audit["logged"] == made, [121], "the log is not of the committed steps", None, name
            )
            wanted = {
                f"{way}-{rank}": [row for row in made if row[1] == rank]
                for way in OUTPUTS
                for rank in self.ranks
            }
            for file in sorted({*files, *wanted}):
                is_right = files.get(file) == wanted.get(file)
                kind = "a file is not of the committed steps"
                self.expect(is_right, [120], kind, None, f"{name}/{file}")

    def worlds(self) -> None:
        for each in self.events["world"]:
            is_team = each["world"] == [[each["step"], rank] for rank in self.ranks]
            self.expect(is_team, [117], "the MPI world is not the team", each)

    def answers(self) -> None:
        """Also those of attempts that were given up: no rank may ever be handed a wrong value."""
        if CALM not in self.audits:
            return
        calm = {
            (each["offered"], each["rank"]): each["answer"]
            for each in self.events["offered"]
            if each["job"] == CALM
        }
        for each in self.offered:
            wanted = calm.get((each["offered"], each["rank"]))
            kind = "a step's answer is not the calm run's"
            self.expect(each["answer"] == wanted, [98], kind, each, str(wanted))
        for each in self.events["finished"]:
            last = calm.get((self.audits[CALM]["steps"] - 2, each["rank"]), [None])
            self.expect(each["finished"] == last[-1], [98], "a rank's last state is wrong", each)
        fields = {each["field"] for each in self.audits.values()}
        self.expect(len(fields) == 1, [98], "the saved field is not the calm run's")

    def endings(self) -> None:
        for each in self.events["exits"]:
            if each["is_due"]:
                is_fine = set(each["exits"]) - {-signal.SIGKILL} == {0}
            else:
                earlier = [e for e in self.episodes if e["t0"] < each["t"]]
                is_fine = bool(earlier) and earlier[-1]["beyond"]
            self.expect(is_fine, [97], "a job did not see itself through", each)

    def drains(self) -> None:
        for drain in (each for each in self.episodes if each["episode"] == "patient-drain"):
            tries = collections.Counter(
                (e["began"], e["rank"]) for e in self.began if drain["t0"] < e["t"] < drain["t1"]
            )
            self.expect(max(tries.values(), default=0) < 2, [99], "a drain cost a step", drain)

    def looks(self) -> None:
        # The last step saves although its ranks may not have known that.
        saves = {0, *(each["steps"] - 1 for each in self.audits.values())}
        saves.update(each["began"] + 1 for each in self.began if each.get("saves", True))
        for look in self.events["looked"]:
            promise, counts = (
                {"vindex": 104, "command": 124}.get(look["looked"], 103),
                look["counts"],
            )
            self.figures[f"{look['looked']} {'failed' if 'error' in look else 'ok'}"] += 1
            if "error" in look:
                self.failure(look, promise)
            if counts:
                is_one = len(counts) == 1 and counts[0] % 1 == 0
                self.expect(is_one, [promise, 3], "a reader saw no single step", look)
                self.expect(counts[0] in saves, [96, 3], "a reader saw an unsaved step", look)
                is_fresh = counts[0] >= self.committed_by(look["t0"])
                self.expect(is_fresh, [promise, 2], "a reader saw an old step", look)
                ready = {
                    each["rank"]
                    for each in self.offered
                    if each["offered"] == counts[-1] - 1 and each["t"] < look["opened"]
                }
                kind = "a reader saw a step that was still open"
                self.expect(sorted(ready) == self.ranks, [96, 3], kind, look)

    def failure(self, look: Event, promise: int) -> None:
        is_due = self.excused(look["node"], look["t0"], look["t1"])
        self.expect(is_due, [60], "a read failed on an unharmed node", look)
        is_known = look["errno"] in (None, errno.EIO) and "NotFound" not in look["error"]
        self.expect(is_known, [promise], "a read failed with the wrong error", look)


def report(record: Record, about: Event) -> int:
    judge = Judge(record)
    kinds: collections.Counter[str] = collections.Counter()
    for promise, kind, text in judge.found:
        kinds[name := f"{promise}: {kind}"] += 1
        if kinds[name] <= 3:
            print(f"VIOLATION of promise {name}: {text[:1800]}")
    for name, audit in judge.audits.items():
        judge.figures.update({f"{name} {key}": audit[key] for key in ("steps", "restarts")})
    faults = collections.Counter(harm["kind"] for each in judge.episodes for harm in each["harms"])
    summary = {"violations": kinds, "checked": judge.checked, "faults": faults}
    print(json.dumps(about | summary | {"figures": judge.figures}))
    return 2 if "0: trouble" in kinds or not (kinds or judge.checked[98]) else int(bool(kinds))
