"""Replays each array's commits, and compares every element that was read."""

import collections
import itertools
import math

import numpy as np

from ..nemesis import Nemesis
from ..stamps import FAMILIES, FILL, GARBAGE, TILED, ZERO, extent, index, unpack
from .timeline import NEVER, SUB, Timeline


class Contents(Timeline):
    def contents(self):
        self.changes, reads = collections.defaultdict(list), collections.defaultdict(list)
        for op in self.ops.values():
            rows = iter(op.get("at", ()))
            for key, how, box in op.get("effects", ()):
                if how == "append":
                    said = next(rows, None)
                    if said is not None and "part_of" in op:
                        starts = self.unit(op).get("at", ())
                        said = said + starts[0] if len(starts) == 1 else None
                    seen = self.placed.get((op["op"], key.split("#")[0]), {})
                    op.setdefault("landed", {})[key] = places = sorted({*seen, said} - {None})
                    if op["fate"] != "no" and places:
                        promises = [
                            52 if op["kind"] == "dataset" else 33 if "part_of" in op else 19
                        ]
                        self.expect(
                            len(places) == 1,
                            promises,
                            "an append is in two places",
                            op,
                            f"{key} rows {places}",
                        )
                    for row in places:
                        self.changes[key].append((op, how, [[row, row + box[0][1], 1], *box[1:]]))
                else:
                    self.changes[key].append((op, how, box))
        for read in self.reads:
            reads[read["array"]].append(read)
        for key in reads:
            self.replay(key, reads[key])

    def history(self, key, upto=NEVER):
        """(call, how, box, lo, hi, is_sure) of an array, after those of its restore's source."""
        parent, version = self.parents.get(key, (None, 0))
        changes = self.history(parent, version) if parent else []
        for op, how, box in self.changes[key]:
            if op["fate"] != "no" and op["lo"] <= upto:
                lo, hi = op["lo"] << SUB | op["sub"][0], min(op["hi"], upto) << SUB | op["sub"][1]
                changes.append((op, how, box, lo, hi, op["fate"] == "yes" and op["hi"] <= upto))
        return changes

    def replay(self, key, reads):
        family = key.split("#")[0]
        spec, changes = FAMILIES[family], self.history(key)
        first = 0 if "/" in family else spec.shape[0]
        rows = max([first, *(c[2][0][1] for c in changes), *(r["box"][0][1] for r in reads)]) + 8
        floor = np.zeros((rows, *spec.shape[1:]), "i8")  # The newest commit that is surely there.
        # The newest that may have left zeros, the fill value, or no row at all.
        blanked = {"zero": np.full(floor.shape, -1), "fill": np.full(floor.shape, -1)}
        absent = np.full(rows, -1)
        blanked["fill" if spec.fill else "zero"][:first], absent[first:] = 0, 0
        bounds = {
            op["op"]: (lo, hi) for op, how, _, lo, hi, _ in changes if how in ("stamp", "append")
        }
        parts = collections.defaultdict(list)
        for op, how, box in self.changes[key]:
            if "part_of" in op and op["staged"] != "no" and how != "append":
                parts[op["part_of"]].append((op, how, box))
        line = [(c[3], 0, n, c) for n, c in enumerate(changes) if c[1] in (*blanked, "cut")]
        line += [(c[4], 1, n, c) for n, c in enumerate(changes) if c[5]]
        line += [
            (v << SUB | (1 << SUB) - 1, 2, n, r)
            for n, r in enumerate(reads)
            if (v := self.version_of(r))
        ]
        is_gone = lambda a, b: (
            floor[a:b]
            .reshape(len(floor[a:b]), -1 if a < min(b, rows) else 1)
            .max(axis=1, initial=0)
            <= absent[a:b]
        )
        locked = set()
        for at, step, _, item in sorted(line, key=lambda each: each[:3]):
            if step == 2:
                self.judge_read(item, at, floor, blanked, bounds, parts, is_gone)
                continue
            op, how, box, lo, hi, _ = item
            where = np.s_[box[0][1] :] if how == "cut" else index(box)
            if step == 0:
                target = (absent if how == "cut" else blanked[how])[where]
                np.maximum(target, hi, out=target)
                continue
            if lo == hi and op["op"] not in locked and op.get("locks"):
                locked.add(op["op"])
                since = op["shi"] if "part_of" in op else op["version"]
                held = [floor[index(b)] >> SUB for k, b in op["locks"][:300] if k == key]
                others = [
                    int(v) for each in held for v in each[(each > since) & (each < op["lo"])][:1]
                ]
                promises = [32, 4] if "part_of" in op else [4, 25, *[46] * (family == "shelf")]
                self.expect(
                    not others,
                    promises,
                    "another commit changed a locked range",
                    op,
                    f"{key} at {others[:3]}",
                )
            if how == "append" and lo == hi:
                self.expect(
                    is_gone(*box[0][:2]).all(), [19], "an append landed on other rows", op, key
                )
            np.maximum(floor[where], lo, out=floor[where])

    def judge_read(self, read, at, floor, blanked, bounds, parts, is_gone):
        op, key, box = self.ops[read["read"]], read["array"], read["box"]
        family, where, shape = key.split("#")[0], index(box), extent(box)
        writers, lengths = unpack(read["seen"])
        promises = [1] * ("audit" in op) + [6, 62] * (
            family == "scratch" or self.excused(None, op["t0"], read["t"])
        )
        promises += {"kept": [36], "forked": [38], "http": [160]}.get(read["how"], [])
        promises += [30 if read["how"] == "read" else 31, 29] * ("part_of" in op)
        promises += [163] * (op["node"] == self.login)
        promises += [44] * ("snapshot" in op) + [45] * ("copy_of" in op or key in self.parents)
        promises += [130, 131] * ("is_clone" in op)
        promises = [53, 54] * ("/" in family) + promises + [46, 47] * (family == "shelf")
        promises += (
            [5, 2, 3, 14]
            + [16, 20] * (family in TILED)
            + [43] * (op["role"] == "linguist")
            + [40] * (op["life"] in self.spilling)
            + [10] * self.excused(op["node"], op["t0"], read["t"], self.ANY)
        )
        if read.get("own"):
            return self.expect(
                read["writers"] == [op["op"]],
                promises,
                "a kept view lost its own writes",
                op,
                str(read["writers"][:5]),
            )
        own = {}
        if "part_of" in op and read["how"] == "update":  # The batch's earlier parts lie on top.
            floor, blanked = floor.copy(), {how: each.copy() for how, each in blanked.items()}
            for part, how, b in parts[op["part_of"]]:
                if part is not op and part["slo"] < op["sv"]:
                    if how in blanked:
                        target = blanked[how][index(b)]
                        np.maximum(target, at + part["shi"], out=target)
                    own[part["op"]] = 0, at + part["shi"]
                    if part["staged"] == "yes" and part["shi"] < op["sv"]:
                        np.maximum(floor[index(b)], at + part["slo"], out=floor[index(b)])
        need = floor[where]
        names, newest = np.array(read["writers"], "u4"), []
        for number in read["writers"]:
            lo, hi = own.get(number) or bounds.get(number) or (0, -1)
            newest.append(hi if lo <= at else -1)
        have = np.repeat(np.array(newest, "i8")[np.searchsorted(names, writers)], lengths).reshape(
            shape
        )
        if ZERO in read["writers"] or FILL in read["writers"]:
            each = np.repeat(writers, lengths).reshape(shape)
            have = np.where(each == ZERO, blanked["zero"][where], have)
            have = np.where(each == FILL, blanked["fill"][where], have)
        wrong = have < need
        self.figures["elements read"] += wrong.size
        self.figures["most runs in a read"] = max(self.figures["most runs in a read"], len(writers))
        kind, text = "", ""
        if wrong.any():
            spot = np.unravel_index(np.argmax(wrong), shape)
            number = int(np.repeat(writers, lengths)[np.argmax(wrong)])
            place = [a + int(i) * s for (a, _, s), i in zip(box, spot)]
            covers = lambda b: all(i in range(*r) for i, r in zip(place, b))
            due = [
                o
                for o, how, b in self.changes[key]
                if o["lo"] == need[spot] >> SUB
                and o["fate"] == "yes"
                and (how == "cut" or covers(b))
            ]
            writer = self.ops.get(number, {})
            kind = {FILL: "the fill value", ZERO: "zeros", GARBAGE: "garbage"}.get(number) or (
                "stale bytes" if have[spot] >= 0
                else "bytes of a call that failed" if writer.get("fate") == "no"
                else "bytes from the future or from elsewhere"
            )  # fmt: skip
            if writer.get("fate") == "no":
                promises = [
                    29 if "part_of" in writer else 50 if writer["kind"] == "dataset" else 21,
                    *promises,
                ]
            kind = f"read {kind} in {family.split('/')[0]}"
            brief = lambda o: {
                k: o.get(k)
                for k in (
                    "op",
                    "kind",
                    "way",
                    "node",
                    "result",
                    "error",
                    "within",
                    "fate",
                    "lo",
                    "hi",
                    "t0",
                    "t1",
                    "part_of",
                )
                if o.get(k)
            }
            text = f"{int(wrong.sum())} of {wrong.size} elements of {key} at version {at >> SUB}"
            text += f" ({read['how']}, t={read['t']:.3f}), first {place}:"
            text += f" has {brief(writer) or read['garbage'] or number},"
            text += f" should have {[*map(brief, due[:1])]}; reader"
        self.expect(not kind, promises, kind, op, text)
        if read.get("all"):
            missing = np.flatnonzero(~is_gone(shape[0], len(floor)))
            self.expect(
                not len(missing),
                [19, 5],
                "committed rows are missing",
                op,
                f"{key} has {shape[0]} rows",
            )

    ANY = Nemesis.SINGLE

    def appends(self):
        """Where nothing is ever cut off, every append that was made is there at the end."""
        last = {
            r["array"]: self.ops[r["read"]] for r in self.reads if "audit" in self.ops[r["read"]]
        }
        taken, log = (
            collections.defaultdict(dict),
            next((key for key in last if key.startswith("log")), None),
        )
        for op in self.ops.values():
            if op.get("effects") and op["fate"] == "no":
                self.checked.update(
                    [21, 3] + [35] * ("part_of" in op) + [50] * (op["kind"] == "dataset")
                )
            elif op.get("effects") and op["fate"] == "yes":
                self.checked.update([8] + [17] * (op["kind"] == "assign"))
                if "part_of" in op and self.excused(
                    op["node"], op["t0"], self.unit(op).get("t1", math.inf), self.ANY
                ):
                    self.checked[34] += 1
            for key, how, box in op.get("effects", ()):
                if (
                    how != "append"
                    or key.startswith("shelf")
                    or key not in last
                    or op["t0"] > last[key]["t0"]
                ):
                    continue
                promise, rows = 52 if op["kind"] == "dataset" else 19, op["landed"][key]
                if op["fate"] == "yes":
                    self.expect(rows, [promise, 8], "an acknowledged append is nowhere", op, key)
                elif op.get("outcome") == "yes" and op["kind"] == "dataset":
                    self.expect(
                        rows,
                        [22, 52],
                        "outcome says committed, but the append was not made",
                        op,
                        key,
                    )
                for row in (
                    range(rows[0], rows[0] + box[0][1]) if rows and op["fate"] != "no" else ()
                ):
                    other = taken[key].setdefault(row, op["op"])
                    self.expect(
                        other == op["op"],
                        [promise],
                        "two appends share a row",
                        op,
                        f"{key} {row} {other}",
                    )
            if "variables" in op:
                is_whole = op["variables"] == ["time", "u", "v"] and len(op["lengths"]) == 1
                promise = 48 if op["way"] == "back_up" else 50
                self.expect(is_whole, [promise], "a saved dataset is not whole", op)
            if "previous" in op:
                is_serial = op["previous"] == op["follows"]
                self.expect(is_serial, [15], "an append came between an update and its commit", op)
            if "names" in op:
                is_own = op["names"] == ["time", "u", "v"]
                self.expect(is_own, [54], "a dataset opened with other variables than its own", op)
            if "dims" in op:
                self.expect(
                    op["dims"] == ["time", "x", "y"],
                    [54],
                    "a dataset's variables differ in length",
                    op,
                )
        for batch, parts in itertools.groupby(
            sorted(
                (
                    o
                    for o in self.ops.values()
                    if o.get("sv") and o.get("landed") and o["fate"] == "yes"
                ),
                key=lambda o: (o["part_of"], o["sv"]),
            ),
            lambda o: o["part_of"],
        ):
            rows = [row for each in parts for row in each["landed"].get(log, ())]
            self.expect(
                rows == sorted(rows),
                [33],
                "a batch's appends are out of order",
                self.ops[batch],
                str(rows),
            )
