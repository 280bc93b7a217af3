"""Checks how calls ended, how long they took, and why programs died."""

import collections
import itertools
import math
import re
import signal
import statistics

from ..stamps import TILED
from .deaths import ALLOWED, Deaths
from .races import APPENDED, MISSED, OUTGROWN, TWO_LENGTHS, outgrowth
from .timeline import NOTHING_HAPPENED

BOUND_S = 10.0
SAVED_WITHIN_S = 3
LOOKUPS_PER_NODE_S = 500_000 / 512


class Judge(Deaths):
    def __init__(self, record):
        super().__init__(record)
        for step in (self.fates, self.versions, self.catalog, self.sightings, self.contents):
            step()
        for step in (self.appends, self.permissions, self.calls, self.deaths, self.waits):
            step()
        self.races(), self.ledger_refusals(), self.room()
        self.claims(), self.errors(), self.totals(), self.memory(), self.lookups()
        self.lost_files(), self.trees(), self.logs(), self.job_records()

    def permissions(self):
        chmods = collections.defaultdict(list)
        for op in sorted(self.ops.values(), key=lambda op: op["t0"]):
            if op["kind"] == "chmod" and op["fate"] != "no":
                chmods[op["name"]].append(op)
            if op["kind"] in ("trespass", "squat") and "result" in op:
                self.expect(
                    op["fate"] != "yes", [76], "another user changed an array's name or mode", op
                )
        for op in (op for op in self.ops.values() if "spies" in op and "tq" in op):
            end, modes = op.get("tb") or op.get("t1", math.inf), {0o600}
            for each in chmods[op["spies"]]:
                if each["t0"] < end:
                    modes = {each["mode"]} | (
                        set() if each["fate"] == "yes" and each["settled"] < op["tq"] else modes
                    )
            bits = {"read": 4, "write": 2, "update": 6}[op["needs"]]
            may = {mode & bits == bits for mode in modes}
            if "tb" in op:
                self.expect(
                    True in may, [77 if "snapshot" in op else 75], "a closed array was opened", op
                )
            elif op.get("result") == "PermissionDenied" and "snapshot" not in op:
                self.expect(False in may, [75], "an open array was closed", op)
        for read in self.reads:
            if {"spies", "loots"} & (op := self.ops[read["read"]]).keys():
                secrets = [n for n in read["writers"] if self.ops.get(n, {}).get("secret")]
                promises = [77, 78] + [132] * ("is_clone" in op)
                self.expect(not secrets, promises, "another user read a secret", op, str(secrets))

    def calls(self):
        frozen = {each["harmed"]: each["t"] for each in self.events["harmed"]}
        by_id = {op["id"]: op for op in self.ops.values() if op.get("id")}
        stopped = ("pause", "kill", "restart", "wipe", "old-disk", "died")
        for op in (op for op in self.ops.values() if "result" in op):
            node, t0, t1, result = op["node"], op["t0"], op["t1"], op["result"]
            is_frozen, is_excused = (
                t0 <= frozen.get(op["life"], -1) <= t1,
                self.excused(node, t0, t1),
            )
            self.figures[f"{op['kind']} {result}"] += 1
            # `a[i] = x` on rows that have just been cut off cannot broadcast.
            is_known = result in NOTHING_HAPPENED - {"ValueError"} | {"ok", "OutcomeUnknown"}
            self.expect(
                is_known
                or (op["role"] == "lodger" and "broadcast" in op["error"])
                or (result == "ValueError" and self.reached_for_appended_rows(op))
                or (result == "ValueError" and self.appended_missed_rows(op)),
                [24],
                f"raised {result}",
                op,
            )
            is_named = op["role"] in ("housekeeper", "auditor") and "snapshot" in op
            if is_named or ("since" in op and "snapshot" in op and self.must_keep_snapshot(op)):
                self.expect(
                    "has no version" not in op.get("error", ""),
                    [44],
                    "a snapshot's version is gone",
                    op,
                )
            is_outgrown = OUTGROWN in op.get("error", "")
            if is_outgrown and op["kind"] in ("txn", "batch"):
                self.outgrown(op)
            during = [e["episode"] for e in self.episodes if e["t0"] <= t1 and t0 <= e["t1"] + 2]
            if (
                during == ["one-restart"]
                and not is_excused
                and op["kind"] in ("txn", "assign")
                and op["role"] != "scratcher"
            ):
                is_usual = "past_ends" in op if is_outgrown else self.has_cause(op)
                # A snapshot's loss is judged above.
                is_usual = is_usual or ("has no version" in op.get("error", "") and "since" in op)
                is_fine = result not in ("Refused", "Unavailable", "OutcomeUnknown") or is_usual
                self.expect(is_fine, [65], "another node's restart was noticed", op)
            if during == ["slow-leader"] and "probe" in op and not is_excused:
                self.expect(result == "ok", [60], "a slow leader failed a small call", op)
            if "intact" in op:
                self.expect(op["intact"], [5, 1], "known bytes have changed", op)
            if "said" in op and (target := by_id.get(op["target"])):
                fate = {"committed": "yes", "refused": "no"}[op["said"]]
                is_fine = target.get("staged", target["fate"]) in (fate, "maybe") or not target.get(
                    "effects"
                )
                self.expect(is_fine, [23, 70], "outcome contradicts the end call", target, str(op))
            self.checked[6] += result == "RangeLost"
            self.checked[57] += result == "RangeLost" and op["kind"] == "open_dataset"
            if t1 > self.destroyed and result == "RangeLost":
                self.figures["RangeLost after the destruction"] += 1
            if not is_excused:
                is_scratch = op["role"] == "scratcher"
                self.expect(
                    result != "RangeLost" or is_scratch,
                    [60, 1],
                    "RangeLost with at most two losses",
                    op,
                )
            is_hidden = result == "NotFound" and ".staging" in op["error"]
            self.expect(not is_hidden, [24], "raised NotFound for a hidden name", op)
            is_lasting = (
                op["kind"] in ("open_dataset", "copy", "save")
                or "audit" in op
                or op.get("snapshot", True) is not True
            )
            if is_lasting or any(
                key.split("#")[0] in (*TILED, "log") for key, _ in op.get("intents", ())
            ):
                is_fine = (
                    result != "NotFound" or "part_of" in op or ".staging" in op["error"]
                )  # Above.
                self.expect(
                    is_fine,
                    [54 if op["kind"] == "open_dataset" else 44 if is_lasting else 24],
                    "an array that exists was NotFound",
                    op,
                )
            is_write = op["kind"] == "batch" or (op["kind"] == "txn" and op.get("effects"))
            if (
                is_write
                and "te" in op
                and not is_frozen
                and not self.excused(node, op["te"], t1, stopped)
            ):
                took = t1 - op["te"] - self.starved(op["te"], t1)
                self.figures["slowest end call, s"] = max(
                    self.figures["slowest end call, s"], round(took, 2)
                )
                self.expect(took <= BOUND_S, [7], "an end call took over 10 s", op, f"{took:.1f} s")
            if "probe" in op and not is_excused:
                took, name = t1 - t0 - self.starved(t0, t1), f"slowest small {op['probe']}, s"
                self.figures[name] = max(self.figures[name], round(took, 2))
                promises = [7, 60] if op["probe"] == "update" else [18, 60]
                self.expect(
                    took <= BOUND_S,
                    promises,
                    f"a small {op['probe']} on an unharmed node stalled",
                    op,
                    f"{took:.1f} s",
                )
        audits = collections.defaultdict(list)
        for op in self.ops.values():
            audits[op.get("audit")].append(op)
        for name, tries in audits.items() if audits.pop(None, 1) else ():
            self.expect(
                any(op.get("result") == "ok" for op in tries),
                [1, 59],
                "unreadable at the end",
                tries[-1],
                name,
            )

    def job_records(self):
        """A job's record is on its node's disk. It is saved within seconds of the job's end."""
        for op in (op for op in self.ops.values() if "recalled" in op):
            job, told = self.ops[op["of_job"]], op["recalled"]
            node, since = job["node"], job["t0"]
            self.expect(
                told <= job["commits"], [123], "a job's record counts too much", op, str(job)
            )
            is_gone = self.excused(node, since, op["t1"], ("wipe", "old-disk"))
            is_unsaved = self.excused(
                node,
                since,
                job["t1"] + SAVED_WITHIN_S + self.starved(since, job["t1"] + SAVED_WITHIN_S),
            )
            is_silent = any(self.excused(n, op["t0"], op["t1"]) for n in (node, op["node"]))
            if not (is_gone or is_unsaved or is_silent):
                has_ended = any(self.ends(node, since, op["t0"]))
                is_whole = told == job["commits"]
                self.expect(
                    is_whole, [122 if has_ended else 123], "a job's record is lost", op, str(job)
                )

    def must_keep_snapshot(self, op):
        """A node that was silent, or has lost its disk, may lose one. A mere restart may not."""
        span = op["since"] - 1, op["t1"]
        kinds = {harm["kind"] for each in self.episodes for harm in each["harms"]}
        if self.excused(None, *span):
            return False
        if self.excused(op["node"], *span, {"pause"} | kinds - {"kill", "restart", "drain"}):
            return False
        return op["result"] == "ok" or not self.has_lost_its_snapshot(op)

    def outgrown(self, op):
        """Such a refusal names an array that an update ran past, and whose length has changed."""
        if found := re.search(TWO_LENGTHS, op["error"]):
            is_due = op["kind"] == "batch" and self.saw_two_lengths(op, found[1])
            return self.expect(is_due, [16], "refused for parts that saw one length", op)
        name, old, new = outgrowth(op)
        if name is None:
            return self.expect(False, [16], "refused for a length that it does not give", op)
        t0, t1 = self.unit(op)["t0"], op["t1"]
        parts = [each for each in self.ops.values() if op is each or op is self.unit(each)]
        keys = {
            key
            for part in parts
            for key, opened_as, rows, taken in part.get("past_ends", ())
            if taken == len(range(rows[0], min(rows[1], old), rows[2]))
            and self.may_be_named(key, opened_as, name, t0, t1)
        }
        self.expect(keys, [16], "an append refused an update of old rows", op)
        has_changed = new != old and self.may_have(keys, "append" if new > old else "cut", t0, t1)
        self.expect(has_changed or not keys, [16], "refused for a length that had not changed", op)

    def reached_for_appended_rows(self, op: dict) -> bool:
        """Whether a part went past the end of the error's array, to which its batch appends."""
        if not (found := re.search(APPENDED, op["error"])) or "part_of" not in op:
            return False
        intents = [intent for part in self.staged_beside(op) for intent in part.get("intents", ())]
        return any(
            [key, "append"] in intents
            and self.may_be_named(key, opened_as, found[1], op["t0"], op["t1"])
            for key, opened_as, *_ in op.get("past_ends", ())
        )

    def appended_missed_rows(self, op: dict) -> bool:
        """Whether a part appends to the error's array, of which another named only later rows."""
        if not (found := re.search(MISSED, op["error"])) or "part_of" not in op:
            return False
        return any(
            taken == 0
            and [key, "append"] in op.get("intents", ())
            and self.may_be_named(key, opened_as, found[1], op["t0"], op["t1"])
            for part in self.staged_beside(op)
            for key, opened_as, _, taken in part.get("past_ends", ())
        )

    def staged_beside(self, op: dict) -> list[dict]:
        """The parts of a part's batch that may have been staged before it returned."""
        parts = (each for each in self.ops.values() if each.get("part_of") == op["part_of"])
        ended = (each for each in parts if each.get("te", math.inf) <= op["t1"])
        return [each for each in ended if each.get("staged") != "no"]

    def may_have(self, keys, way, t0, t1):
        """Whether one of these arrays may have had an "append", or a "cut", meanwhile."""
        return any(
            key in keys and how == way
            for each in self.ops.values()
            if each["fate"] != "no" and each["t0"] <= t1 and t0 <= self.unit(each)["settled"]
            for key, how, _ in each.get("effects", ())
        )

    def saw_two_lengths(self, batch, name):
        """Two staged parts ran past the array's end, which moved that way between their begins."""
        ends = [
            (part, key, [n for n in range(stop) if len(range(start, n, step)) == taken])
            for part in self.ops.values()
            if part.get("part_of") == batch["op"] and part["staged"] != "no"
            for key, opened_as, (start, stop, step), taken in part.get("past_ends", ())
            if self.may_be_named(key, opened_as, name, batch["t0"], batch["t1"])
        ]
        return any(
            is_so and self.may_have({key}, way, first["tq"], second["tb"])
            for (first, key, old), (second, other, new) in itertools.permutations(ends, 2)
            if first is not second and key == other and first["tq"] <= second["tb"]
            for way, is_so in (("append", min(old) < max(new)), ("cut", max(old) > min(new)))
        )

    def may_be_named(self, key, opened_as, name, t0, t1):
        """By what the housekeeper saw around then. A removed array may have any shelf name."""
        if not self.steps or not key.startswith("shelf#"):
            return name == opened_as
        looks, is_own = self.looks(t0, t1), re.match(r"shelf/.$|\.staging/|[0-9a-f]+$", name)
        return any(each.get(name) == key or (is_own and key not in each.values()) for each in looks)

    def time_death(self, death):
        """From the touch of a view, as far as that was noted."""
        touches = (each for each in self.events["touch"] if each["touch"] == death["died"])
        if t0 := max((each["t"] for each in touches if each["t"] < death["t"]), default=0):
            took = death["t"] - t0 - self.starved(t0, death["t"])
            self.figures["slowest death, s"] = max(self.figures["slowest death, s"], round(took))
            self.expect(took < 75, [37], "a program took over a minute to die", None, str(death))

    def memory(self):
        for each in self.events["peak_mib"]:
            share, name = each["peak_mib"] / each["budget_mib"], "most of a node's memory, %"
            self.figures[name] = max(self.figures[name], round(100 * share))
            self.expect(share <= 1, [12], "a node took more than its memory", None, str(each))

    def lookups(self):
        """A node is to serve its share of the rate, if it gets a third of the cores it wants."""
        for lull in self.events["lull"]:
            timed = (e for e in self.events["lookups_per_s"] if lull["lull"] < e["t"] < lull["t"])
            if rates := [each["lookups_per_s"] for each in timed]:
                self.figures["a node's lookups a second"] = rate = statistics.median_low(rates)
                if lull["slowed"] < 3:
                    self.expect(rate >= LOOKUPS_PER_NODE_S, [13], "slow lookups", None, str(rate))

    def lost_files(self):
        """A node is to miss its files in a second, if it gets a third of the cores it wants."""
        for each in self.events["unnoticed_s"]:
            took = each["unnoticed_s"] - self.starved(each["t0"], each["t"])
            name = "slowest to miss a file, s"
            self.figures[name] = max(self.figures[name], round(took, 2))
            if each["slowed"] < 3:
                self.expect(took <= 1, [68], "deleted files were found late", None, str(each))

    def deaths(self):
        killed = {each["harmed"] for each in self.events["harmed"] if each["killed"]}
        for death in self.events["died"]:
            if death["died"] in killed and death["code"] in (-signal.SIGKILL, -signal.SIGUSR1):
                continue
            self.time_death(death)
            views = [
                op for op in self.ops.values()
                if op["life"] == death["died"] and op.get("view") and op["t0"] < death["t"]
                and op.get("dropped" if "lingers" in op else "t1", math.inf) > death["t"] - 1
            ]  # fmt: skip
            cause, facts = self.cause_of(death, views)
            self.figures[f"programs that died: {cause}"] += 1
            self.expect(
                cause in ALLOWED,
                [37, 36, 60],
                f"a {death['role']} died with {death['code']}: {cause}",
                views[0] if views else None,
                f"{facts} {death}",
            )
        for each in self.events["trouble"]:
            self.expect(False, [each["trouble"]], "trouble", None, each["text"])
        for each in self.episodes:
            self.checked.update([66] + [61, 71] * (each["episode"] != "destroy"))
            promises = {"wipe": 59, "old-disk": 59, "bad-bits": 59, "rot": 59, "read-errors": 68}
            self.checked.update(promises[h["kind"]] for h in each["harms"] if h["kind"] in promises)
            named = {"move-some": 87, "move-all": 87, "clone": 87}
            named |= {"stray-rebuild": 88, "late-rebuild": 88}
            self.checked.update([named[each["episode"]]] if each["episode"] in named else [])
        self.checked.update(each["held"] for each in self.events["held"])
        self.checked[64] += len(self.events["drained"])
        self.checked[72] += sum(
            each["key"] == "retire" and each["code"] == 0 for each in self.events["key"]
        )

    def waits(self):
        for op in (
            op for op in self.ops.values() if op["kind"] == "wait" and "tq" in op and "result" in op
        ):
            meets = lambda box: all(set(range(*a)) & set(range(*b)) for b, a in zip(box, op["box"]))
            near = [
                (o, box)
                for o, how, box in self.changes[op["array"]]
                if how == "stamp"
                and o["lo"] > op["since"]
                and o["fate"] == "yes"
                and self.unit(o)["settled"] < op["tq"]
            ]
            due = next(
                (
                    o
                    for o, box in near
                    if all(b[0] < a[1] and a[0] < b[1] for b, a in zip(box, op["box"]))
                    and meets(box)
                ),
                None,
            )
            is_answer = op["result"] == "ok" or "nothing changed" in op["error"]
            if due and (is_answer or self.is_calm(op)):
                self.expect(
                    op.get("woke", 0) > op["since"],
                    [27],
                    "wait_for_change missed a commit",
                    op,
                    str(due["op"]),
                )
        sets = [op for op in self.ops.values() if op["kind"] == "attr"]
        for op in (op for op in self.ops.values() if "values" in op):
            for name in {each["name"] for each in sets if each.get("of") == op.get("of")}:
                newest = max(
                    (
                        e["op"]
                        for e in sets
                        if e["name"] == name and e["fate"] == "yes" and e["settled"] < op["t0"]
                    ),
                    default=0,
                )
                value = op["values"].get(name, 0)
                self.expect(
                    value >= newest,
                    [82, 28] if "of" in op else [28],
                    "an attribute went back",
                    op,
                    f"{name} should be {newest}",
                )
                if value:
                    self.expect(
                        self.ops[value]["fate"] != "no",
                        [21, 28],
                        "an attribute was set by a call that failed",
                        self.ops[value],
                    )
