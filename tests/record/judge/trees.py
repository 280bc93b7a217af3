"""Checks the trees of groups, each of which one client changes: see roles/groups.py."""

import collections
import math
from typing import Any

from ..roles.groups import Tree, under
from .claims import Claims

PROMISES = {"restore": [84, 45], "attrs": [82, 28], "dims": [82], "chmod": [82], "write": [17]}


def difference(found: Tree, due: Tree) -> str:
    names = sorted(name for name in found.keys() | due.keys() if found.get(name) != due.get(name))
    return "; ".join(f"{name} is {found.get(name)}, not {due.get(name)}" for name in names[:3])


def brief(op: dict[str, Any]) -> dict[str, Any]:
    return {k: v for k, v in op.items() if k not in ("was", "planned", "became", "gardens")}


class Trees(Claims):
    def trees(self) -> None:
        steps = collections.defaultdict(list)
        for op in sorted(self.ops.values(), key=lambda op: op["t0"]):
            if "planned" in op:
                steps[op["top"]].append(op)
            if "planned" in op and "became" in op:
                self.judge_step(op)
        for op in (op for op in self.ops.values() if "gardens" in op and "t1" in op):
            for top, own in steps.items():
                self.judge_survey(op, under(op["gardens"], top), own)

    def results(self, step: dict[str, Any]) -> list[Tree]:
        both = [step["planned"], step["was"]]
        return {"yes": both[:1], "no": both[1:]}.get(step["fate"], both)

    def judge_step(self, op: dict[str, Any]) -> None:
        """A step is made whole if it returned, and not at all if it failed."""
        due = self.results(op)
        promises = PROMISES.get(op["way"], [81]) + [21] * (op["fate"] == "no")
        self.figures[f"tree steps with the fate {op['fate']}"] += 1
        text = lambda: difference(op["became"], due[0])
        self.expect(
            op["became"] in due, promises, f"a wrong tree after {op['way']}", brief(op), text
        )

    def judge_survey(self, op: dict[str, Any], found: Tree, steps: list[dict[str, Any]]) -> None:
        """It shows the tree as it was at one moment of the call."""
        begun = [each for each in steps if each["t0"] < op["t1"]]
        if not begun or op["t0"] < begun[0]["t0"]:
            return
        due = []
        for step in reversed(begun):
            due += [step["became"]] if "became" in step else self.results(step)
            if min(step["settled"], step.get("looked", math.inf)) < op["t0"]:
                break
            due.append(step["was"])
        promises = [83, 2] + [1, 59] * ("audit" in op)
        text = lambda: difference(found, due[0])
        self.expect(found in due, promises, "a tree that was never so then", brief(op), text)
