"""Checks the roles that have arrays of their own: see roles/races.py and roles/neighbours.py."""

import collections
import re

from .contents import Contents

OUTGROWN = "now means other rows"
APPENDED = 'this batch has appended to array "(.*)", and a part'
MISSED = 'has named rows beyond the end of array "(.*)", and cannot'
TWO_LENGTHS = 'array "(.*)" had another length for one part than for another'


def outgrowth(op):
    """The array that a refusal names, and the lengths that it gives."""
    found = re.search(r'array "(.*)" has gone from (\d+) to (\d+) rows', op["error"])
    return (found[1], int(found[2]), int(found[3])) if found else (None, 0, 0)


class Races(Contents):
    def ended(self, *kinds):
        return [op for op in self.ops.values() if op["kind"] in kinds and "result" in op]

    def races(self):
        for op in self.ended("relic"):
            if "is_after" in op:
                self.expect(op["result"] != "NotFound", [45], "a restored array was NotFound", op)
            if "relic" in op:
                is_whole = op["relic"] == [1] * 4
                self.expect(is_whole, [45], "a named version showed an unfilled array", op)
        for op in self.ended("peek"):
            self.expect("nothing changed" not in op.get("error", ""), [27], "a look missed", op)
        reads = collections.defaultdict(list)
        for op in self.ended("ledger"):
            if op["use"] == "read" and "rows" in op:
                reads[op["name"]].append(op)
        for op in self.ended("ledger"):
            if op["use"] == "update" and op.get("made_at"):
                earlier = (r for r in reads[op["name"]] if r["read_at"] < op["made_at"])
                self.expect(
                    all(r["rows"] <= op["rows"] for r in earlier),
                    [15],
                    "an update left out rows that were read before it",
                    op,
                )

    def ledger_refusals(self):
        """Only an append refuses an update of the ledger, which starts with one row."""
        ops = [op for op in self.ops.values() if op["kind"] == "ledger"]
        appends = [op for op in ops if op["use"] == "append" and op["fate"] != "no"]
        for op in (op for op in ops if op.get("result") == "Refused"):
            if OUTGROWN not in op["error"]:
                self.expect(not self.is_calm(op), [16], "a ledger call was refused for nothing", op)
                continue
            name, old, new = outgrowth(op)
            most = 1 + sum(each["name"] == name and each["t0"] <= op["t1"] for each in appends)
            is_own = (op["use"], op["name"], op.get("rows")) == ("update", name, old)
            is_due = is_own and old < new <= most
            self.expect(is_due, [16], "refused for a length that had not changed", op)

    def room(self):
        for op in (op for op in self.ops.values() if "result" in op):
            if "stored" in op:
                self.expect(op["stored"] <= op["quota"], [79], "a user is over their quota", op)
            if "is_blank" in op:
                self.expect(op["is_blank"], [21, 69], "a write that raised NoSpace is there", op)
            if "is_full" in op:
                self.expect(op["result"] != "NoSpace", [69], "no room to read or delete", op)
        for op in self.ended("bystand"):
            self.expect(op["result"] != "NoSpace", [79], "a small user was left no room", op)
            if not self.excused(op["node"], op["t0"], op["t1"]):
                is_shut_out = op["result"] != "ok" and self.is_calm(op)
                self.expect(not is_shut_out, [79], "a small user was turned down", op)
                took = op["t1"] - op["t0"] - self.starved(op["t0"], op["t1"])
                name = "slowest small user in a whole pool, s"
                self.figures[name] = max(self.figures[name], round(took * self.is_calm(op), 2))
        for op in self.ended("hog"):
            self.figures[f"hog {op['way']} {op['result']}"] += 1

    def is_calm(self, op):
        is_faulty = any(e["t0"] <= op["t1"] and op["t0"] <= e["t1"] + 2 for e in self.episodes)
        return not is_faulty and op["t0"] < self.destroyed and not self.starved(op["t0"], op["t1"])
