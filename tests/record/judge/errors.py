"""Checks that each error has a cause in the record."""

import math
import re

from ..nemesis import Nemesis
from .claims import Claims
from .races import OUTGROWN, outgrowth

# Who may get these errors whatever the faults. Those who ask for one catch it themselves.
USERS_OF_DELETED_ARRAYS = ("lodger", "sweeper", "housekeeper", "corrector", "forecaster")
ENTITLED = {
    "PermissionDenied": ("spy",),
    "AlreadyExists": ("owner", "squatter", "scratcher", "housekeeper"),
    "NotFound": (*USERS_OF_DELETED_ARRAYS, "spy", "historian", "sluggard", "squatter", "meddler"),
    "Deadlock": ("sweeper", "sluggard"),
}
FAULTS_MAY_CAUSE = ("Unavailable", "Refused", "OutcomeUnknown", "NoSpace")
BROKEN = "broke its locks"


class Errors(Claims):
    def errors(self):
        slowed = (each["slowed"] for each in self.events["lull"])
        self.figures["nodes slowed by waiting for cores, times"] = max(slowed, default=0)
        for op in (op for op in self.ops.values() if op.get("result", "ok") != "ok"):
            result = op["result"]
            if result in ENTITLED and op["t1"] < self.destroyed:
                self.expect(op["role"] in ENTITLED[result], [24], f"{result} for no cause", op)
            if result in FAULTS_MAY_CAUSE and self.is_in_lull(op):
                self.expect(self.has_cause(op), [60], f"{result} in a whole pool", op)
            if result == "RangeLost" and op["role"] == "scratcher":
                is_due = any(each["t0"] < op["t1"] for each in self.episodes)
                self.expect(is_due, [6], "scratch bytes were lost without a fault", op)
            elif result == "RangeLost" and self.excused(op["node"], op["t0"], op["t1"]):
                is_due = self.is_cut_off(op)
                self.expect(is_due, [59, 1], "RangeLost on a node that reaches the others", op)

    def is_cut_off(self, op):
        span, silent = (op["t0"], op["t1"]), (*Nemesis.NETWORK, "pause")
        return self.excused(None, *span) or self.excused(op["node"], *span, silent)

    def is_in_lull(self, op):
        """A large commit may be late if the nodes get under a third of the cores they want."""
        is_large = op.get("ranges", 0) >= 1000 and op["result"] != "NoSpace"
        is_late = is_large and op["t1"] - op.get("te", math.inf) > 8
        lulls = [each for each in self.events["lull"] if not is_late or each["slowed"] < 3]
        return any(e["lull"] < op["t0"] and op["t1"] < e["t"] for e in lulls) and self.is_calm(op)

    def was_meddled_with(self, op):
        ids = {op.get("id"), self.unit(op).get("id")} - {None}
        return any(each.get("target") in ids for each in self.ops.values())

    def has_batch_ended(self, part):
        batch = self.unit(part)
        return batch.get("te", math.inf) < part["t1"] or batch.get("result") != "ok"

    def has_cause(self, op):
        """Whether what other clients did explains an error, without any fault."""
        role, text = op["role"], op.get("error", "")
        causes = {
            OUTGROWN: True,  # Judged by itself.
            BROKEN: self.was_meddled_with(op) or self.unit(op).get("result") == "Abort",
            "nothing changed in": op["kind"] == "wait",
            "has been deleted": role in USERS_OF_DELETED_ARRAYS,
            "its batch|no open batch": "part_of" in op and self.has_batch_ended(op),
            "is being written there": op["kind"] == "truncate",
            "has no version": role == "spy",
            "reached their": role in ("glutton", "hog", "hoarder"),
            "timed out .*for (its )?locks": op["t1"] - op.get("tq", op["t0"]) >= 20,
        }
        return any(holds and re.search(words, text) for words, holds in causes.items())

    def totals(self):
        """Only an append refuses the totaller that updates, and each row is there once."""
        ops = [op for op in self.ops.values() if op["kind"] == "total"]
        for op in (op for op in ops if op.get("result") == "Refused"):
            if OUTGROWN not in op["error"]:
                continue  # As any other error.
            name, old, new = outgrowth(op)
            meanwhile = sum(
                each["fate"] != "no" and each["t0"] <= op["t1"] and op["t0"] <= each["settled"]
                for each in ops
            )
            is_due = name == "totals" and op.get("updates") and 0 < new - old <= meanwhile
            self.expect(is_due, [16], "refused for a length that had not changed", op)
        for audit in (op for op in self.ops.values() if "totals" in op):
            for op in (op for op in ops if op["t0"] < audit["t0"]):
                rows = [row for row, number in enumerate(audit["totals"]) if number == op["op"]]
                allowed = {"yes": [1], "no": [0], "maybe": [0, 1]}[op["fate"]]
                is_placed = len(rows) in allowed and rows == [op.get("row", n) for n in rows]
                self.expect(
                    is_placed, [19, 21], "a total is not where its call said", op, str(rows)
                )
