"""Compares `array.history()` with the commits that the clients recorded."""

import collections
import math
from typing import Any

from ..stamps import extent
from .trees import Trees

PROMISE = 115
MOST_LINES = 100
Op = dict[str, Any]


def size(box: list[list[int]]) -> int:
    return 8 * math.prod(extent(box))


def least_bytes(op: Op, key: str) -> int:
    return sum(size(b) for k, how, b in op["effects"] if k == key and how in ("stamp", "append"))


def most_bytes(op: Op, key: str) -> int:
    """A view may send bytes of its range that it has not changed."""
    locked = sum(size(box) for k, box in op.get("locks", ()) if k == key)
    own = [(how, box) for k, how, box in op["effects"] if k == key]
    return locked + sum(size(box) for how, box in own if how == "append" or not locked)


class Logs(Trees):
    def logs(self) -> None:
        writers = collections.defaultdict(list)
        for op in (op for op in self.ops.values() if "effects" in op and op["fate"] != "no"):
            for key in {each[0] for each in (*op["effects"], *op.get("locks", ()))}:
                writers[key].append(op)
        seen: dict[tuple[str, int], list[int]] = {}
        for op in (op for op in self.ops.values() if "history" in op):
            key, lines = op["array"], op["history"]
            versions = [line[0] for line in lines]
            is_in_order = versions == sorted(set(versions), reverse=True)[:MOST_LINES]
            self.expect(is_in_order, [PROMISE], "a log is out of order, or too long", op)
            self.judge_gaps(op, versions, writers[key])
            for line in lines:
                first = seen.setdefault((key, line[0]), line)
                self.expect(first == line, [PROMISE], "a log's line has changed", op, str(first))
                if first is line:
                    self.judge_line(op, line, writers[key])

    def judge_gaps(self, reader: Op, versions: list[int], writers: list[Op]) -> None:
        """It has each commit that had returned, from its oldest line on."""
        oldest = min(versions, default=0)
        for op in writers:
            if op["fate"] == "yes" and op["lo"] >= oldest and least_bytes(op, reader["array"]):
                is_due = self.unit(op)["settled"] < reader["t0"]
                is_there = not is_due or any(op["lo"] <= it <= op["hi"] for it in versions)
                self.expect(is_there, [PROMISE], "a commit is not in the log", op, str(versions))

    def judge_line(self, reader: Op, line: list[int], writers: list[Op]) -> None:
        version, _, uid, logged_bytes = line
        key, possible = reader["array"], [op for op in writers if op["lo"] <= version <= op["hi"]]
        text = f"{line} of {key}"
        self.expect(possible, [PROMISE], "the log has a commit that nobody made", None, text)
        sure = [op for op in possible if op["fate"] == "yes" and op["lo"] == op["hi"]]
        least = max((least_bytes(op, key) for op in sure), default=1)
        most = sum(most_bytes(op, key) for op in possible)
        if possible:
            text += f", not {least} to {most}"
            self.expect(least <= logged_bytes <= most, [PROMISE], "wrong bytes logged", None, text)
            is_theirs = any(op["caller"] == uid for op in possible)
            self.expect(is_theirs, [PROMISE], "the wrong user logged", None, text)
