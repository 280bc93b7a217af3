"""Checks that each error has a cause in the record."""

import bisect
import functools
import math
import re

from ..cluster import RESTART_WAIT_S
from ..nemesis import Nemesis
from .logs import Logs
from .races import OUTGROWN, outgrowth

# Who may get these errors whatever the faults. Those who ask for one catch it themselves.
USERS_OF_DELETED_ARRAYS = ("lodger", "sweeper", "housekeeper", "corrector", "forecaster")
ENTITLED = {
    "PermissionDenied": ("spy", "squatter"),
    "AlreadyExists": ("owner", "scratcher", "housekeeper"),
    "NotFound": (*USERS_OF_DELETED_ARRAYS, "spy", "historian", "sluggard", "meddler"),
    "Deadlock": ("sweeper", "sluggard"),
}
FILLERS = ("glutton", "hog", "hoarder")
FAULTS_MAY_CAUSE = ("Unavailable", "Refused", "OutcomeUnknown", "NoSpace")
# A node behind a firewall is not among these, since it can still dial the others.
CUTTING_OFF = (*Nemesis.NETWORK, "narrow-link", "lost-packets", "pause", "stutter")
BROKEN = "broke its locks"
ENDED = r"transaction (\S+) has ended, or its node has lost its lease"
BATCH_IS_GONE = "its batch|no open batch"
# An append to this dataset replaces its arrays, so a write that crosses one is refused.
REWRITTEN = "(casts/(u|v|time)|a variable of 'casts)' was replaced or deleted meanwhile"
ARCHIVING = ("freeze", "archive")
STRAYS = "still rest on other files"
SHAKY = 's3://shaky|archive "shaky"'
# A user may have two thirds of the directory, and a split of tiles a little less.
FULL = 0.55
# A commit that splits no tiles has the whole two thirds: three quarters of 14 sixteenths.
FULL_FOR_RUNS = 0.65
# The shortest time for which the pool keeps the versions of a node that is away.
KEPT_S = 75
# From a node's start: 8 s to join, and 10 s for its programs to return.
CLAIMED_WITHIN_S = 18


class Errors(Logs):
    def errors(self):
        self.forced_recoveries()
        self.outages()
        slowed = (each["slowed"] for each in self.events["lull"])
        self.figures["nodes slowed by waiting for cores, times"] = max(slowed, default=0)
        for op in (op for op in self.ops.values() if op.get("result", "ok") != "ok"):
            result = op["result"]
            if result in ENTITLED and op["t1"] < self.destroyed:
                self.expect(op["role"] in ENTITLED[result], [24], f"{result} for no cause", op)
            is_missing = result == "NotFound" or "has been deleted" in op.get("error", "")
            if is_missing and op["t1"] < self.destroyed:
                is_hidden = op["kind"] == "dataset" and re.search(BATCH_IS_GONE, op["error"])
                kind = (
                    "a dataset's own batch was NotFound" if is_hidden else "missed what was there"
                )
                self.expect(self.may_be_missing(op), [24, 45], kind, op)
            if re.search(REWRITTEN, op.get("error", "")) and op["t1"] < self.destroyed:
                is_append = op["kind"] == "dataset" and "region" not in op["way"]
                # Appends take turns, unless a fault frees their lock.
                is_due = self.crosses_a_rewrite(op) and not (is_append and self.is_in_lull(op))
                self.expect(is_due, [24, 45], "missed what was there", op)
            if STRAYS in op.get("error", ""):
                is_due = self.was_changed_meanwhile(op)
                self.expect(is_due, [140], "archiving blamed a change that nobody made", op)
            if result == "InDoubt":
                spans = self.events["doubted"] + self.events["forced"]
                is_due = any(e["t0"] <= op["t1"] and op["t0"] <= e["t1"] for e in spans)
                self.expect(is_due, [89], "InDoubt although nothing was in doubt", op)
            if result == "NoSpace" and op["role"] not in FILLERS and op["t1"] < self.destroyed:
                is_full = self.was_full(op["error"], op["t0"], op["t1"])
                self.expect(is_full, [69], "NoSpace in a pool with room", op)
            if result in FAULTS_MAY_CAUSE and self.is_in_lull(op):
                self.expect(self.has_cause(op), [60], f"{result} in a whole pool", op)
            if result == "RangeLost" and op["role"] == "scratcher":
                is_due = any(each["t0"] < op["t1"] for each in self.episodes)
                self.expect(is_due, [6], "scratch bytes were lost without a fault", op)
            elif result == "RangeLost" and self.excused(op["node"], op["t0"], op["t1"]):
                is_due = self.is_cut_off(op)
                self.expect(is_due, [59, 1], "RangeLost on a node that reaches the others", op)
        for op in (op for op in self.ops.values() if "no_space" in op):
            is_due = self.was_full(op["no_space"], op["t0"], op["stopped"], FULL_FOR_RUNS)
            is_due = is_due and not self.is_in_lull({"t0": op["t0"], "t1": op["stopped"]})
            self.expect(is_due, [42], "an MPI job stopped with NoSpace", op)
        for op in (op for op in self.ops.values() if "missed" in op):
            is_gone = re.search(f"({BATCH_IS_GONE}),? {re.escape(op['batch'])}[:,]", op["missed"])
            is_gone = is_gone and op["fate"] != "yes"
            is_due = is_gone and self.excused(op["node"], op["t0"], op.get("t1", math.inf))
            self.expect(is_due, [24], "a part missed a batch that was there", op)

    def outages(self) -> None:
        """An outage of S3 gives `Unavailable`, and a call with its own keys fails only in one."""
        for op in (op for op in self.ops.values() if "t1" in op):
            if "own_error" in op:
                self.expect(self.meets_outage(op), [148], "S3 failed a call with no outage", op)
            if re.search(SHAKY, op.get("error", "")) and self.meets_outage(op):
                is_loud = op["result"] == "Unavailable" or op["t1"] >= self.destroyed
                self.expect(is_loud, [146], f"an outage of S3 gave {op['result']}", op)

    def meets_outage(self, op: dict) -> bool:
        return any(e["t0"] <= op["t1"] and op["t0"] <= e["t1"] for e in self.events["outage"])

    def was_changed_meanwhile(self, op: dict) -> bool:
        """Whether an array had been archived before this call, and can have changed during it."""
        if op["kind"] not in ARCHIVING:
            return False
        earlier = [it for it in self.ops.values() if it is not op and it["t0"] <= op["t1"]]
        is_on = lambda it: (
            op["name"]
            in (
                it.get("name"),
                *(key.split("#")[0] for key, *_ in it.get("effects", ())),
            )
        )
        earlier = [*filter(is_on, earlier)]
        return any(it["kind"] in ARCHIVING for it in earlier) and any(
            it["fate"] != "no" and op["t0"] <= self.unit(it)["settled"]
            for it in earlier
            if "effects" in it or it["kind"] in (*ARCHIVING, "shelve")
        )

    def forced_recoveries(self) -> None:
        """A restart that no running process can vouch for stops all users until it is accepted."""
        stops = self.events["stopped"]
        for each in self.events["unproved"]:
            is_stopped = any(each["t0"] <= stop["t0"] <= each["t1"] for stop in stops)
            self.expect(is_stopped, [89], "a forced recovery stopped nobody", each)
        for op in (op for op in self.ops.values() if op["kind"] in ("txn", "assign")):
            if any(stop["t0"] < op["t0"] and op.get("t1", math.inf) < stop["t1"] for stop in stops):
                is_refused = op["result"] != "ok"
                self.expect(is_refused, [89], "served before a forced recovery was accepted", op)

    def was_full(self, text, t0, t1, full=FULL):
        """By the gauge's readings meanwhile, and the nearest on either side."""
        readings = sorted(self.events["gauge"], key=lambda each: each["t"])
        first, last = (bisect.bisect(readings, t, key=lambda each: each["t"]) for t in (t0, t1))
        name = "gauge" if "directory" in text else "flash"
        return any(each[name] >= full for each in readings[max(first - 1, 0) : last + 1])

    def may_be_missing(self, op):
        """Whether somebody can have removed the very thing that an error names."""
        text, role = op["error"], op["role"]
        if re.search(BATCH_IS_GONE, text):
            return "part_of" in op and self.has_batch_ended(op)
        if re.search("casts/(u|v|time). (has been deleted|was replaced)", text):
            return self.crosses_a_rewrite(op)
        if role in ("lodger", "sweeper"):
            looks = self.looks(self.unit(op)["t0"], op["t1"])
            if name := re.search('there is no array "(shelf/.)"', text):
                return any(name[1] not in each for each in looks)
            if name := re.search('"(shelf/.)" did not exist', text):
                return len({each.get(name[1]) for each in looks}) > 1
            parts = [each for each in self.ops.values() if op is each or op is self.unit(each)]
            keys = {
                key for each in parts for key, *_ in each.get("intents") or each.get("effects", ())
            }
            keys = {key for key in keys if key.startswith("shelf#")}
            keys = keys or {key for each in looks for key in each.values()}  # It failed to open.
            return "has been deleted" in text and bool(keys - {*looks[-1].values()})
        causes = {
            "historian": "relic/.* did not exist at version",
            "spy": "there is no snapshot",
            "meddler": re.escape(op.get("target", "")),
        }
        return role in causes and re.search(causes[role], text)

    def crosses_a_rewrite(self, op: dict) -> bool:
        """Whether an append to "casts" can have been committed during this call."""
        return any(
            each["kind"] == "dataset" and each["name"] == "casts" and each["fate"] != "no"
            and "region" not in each["way"]
            and each["t0"] <= op["t1"] and op["t0"] <= each["settled"]
            for each in self.ops.values()
        )  # fmt: skip

    def looks(self, t0, t1):
        """The names under shelf/ before `t0`, and after each step until `t1`. {} if not known."""
        steps = self.steps
        earlier = [op["after"] for op in steps if op.get("looked", math.inf) < t0]
        during = [op for op in steps if op["t0"] <= t1 and t0 <= op.get("looked", math.inf)]
        first = earlier[-1:] or [op["before"] for op in steps[:1]] or [{}]
        return first + [op.get("after", {}) for op in during]

    def is_cut_off(self, op):
        span = op["t0"], op["t1"]
        return self.excused(None, *span) or self.excused(op["node"], *span, CUTTING_OFF)

    def is_in_lull(self, op):
        """A large commit may be late if the nodes get under a third of the cores they want."""
        is_large = op.get("ranges", 0) >= 1000 and op["result"] != "NoSpace"
        is_late = is_large and op["t1"] - op.get("te", math.inf) > 8
        lulls = [each for each in self.events["lull"] if not is_late or each["slowed"] < 3]
        return any(e["lull"] < op["t0"] and op["t1"] < e["t"] for e in lulls) and self.is_calm(op)

    @functools.cached_property
    def meddlings(self):
        """Those that may have refused their target."""
        ops = [op for op in self.ops.values() if op["kind"] == "meddle"]
        committed = {op["target"] for op in ops if op.get("said") == "committed"}
        return [op for op in ops if op["target"] not in committed]

    def was_meddled_with(self, op):
        ids = {op.get("id"), self.unit(op).get("id")}
        is_named = any(each["target"] in ids and each["t0"] < op["t1"] for each in self.meddlings)
        return is_named or op["op"] in self.meddled_assignments

    @functools.cached_property
    def meddled_assignments(self):
        """An assignment tells no id. So each takes one of its node and array that no call has."""
        known = {op.get("id") for op in self.ops.values()}
        known |= {id for op in self.ops.values() for id in re.findall(ENDED, op.get("error", ""))}
        takers = {}

        def take(op, tried):
            """Matches it with a target, whose earlier taker may have to move to another."""
            arrays = {key.split("#")[0] for key, *_ in op.get("effects", ())}
            for each in self.meddlings:
                id = each["target"]
                is_near = id.startswith(f"{op['node']}.") and each["locked"] in arrays
                if is_near and op["t0"] < each["t0"] < op["t1"] and id not in tried:
                    tried.add(id)
                    if id not in takers or take(takers[id], tried):
                        takers[id] = op
                        return True
            return False

        for op in self.ops.values():
            if op["kind"] == "assign" and BROKEN in op.get("error", ""):
                take(op, known.copy())
        return {op["op"] for op in takers.values()}

    def was_meddled_with_waiting(self, op):
        """A begin that fails has noted no id, but its error gives one."""
        named = "tb" not in op and re.search(ENDED, op.get("error", ""))
        return named and any(
            each.get("target") == named[1] and op["t0"] < each["t0"] < op["t1"]
            for each in self.ops.values()
        )

    def has_batch_ended(self, part):
        batch = self.unit(part)
        return batch.get("te", math.inf) < part["t1"] or batch.get("result") != "ok"

    def ends(self, node, t0, t1):
        """Those of a node's process that left it away during this span, each with its return."""
        starts = [each["t"] for each in self.events["started"] if each["started"] == node]
        for each in (each for each in self.events["ended"] if each["ended"] == node):
            back = min((t for t in starts if t > each["t0"]), default=math.inf)
            if each["t0"] <= t1 and t0 <= back:
                yield {"is_clean": False, "wait_s": RESTART_WAIT_S, "back": back} | each

    def may_lose_versions(self, life, node, t0, t1):
        """Whether a restart of its node may have cost a program a version: docs/restarts.md."""
        for end in self.ends(node, t0, t1):
            start, stop = end["t0"], min(end["back"] + CLAIMED_WITHIN_S, t1)
            if (
                min(end["back"], t1) - start > KEPT_S
                or any(start < each["t"] < end["back"] for each in self.events["rebuilt"])
                or any(self.was_full(each, start, stop) for each in ("flash", "directory"))
                or (not end["is_clean"] and self.was_suspended(life, start, stop))
            ):
                return True
        return False

    def was_suspended(self, life, t0, t1):
        return any(
            each["harmed"] == life and each["t"] < t1 and t0 < episode["t1"]
            for each in self.events["harmed"]
            for episode in self.episodes
            if episode["t0"] <= each["t"] <= episode["t1"]
        )

    def has_waited_in_vain(self, node, t0, t1):
        return any(min(e["back"], t1) - e["t0"] >= e["wait_s"] for e in self.ends(node, t0, t1))

    def has_lost_its_snapshot(self, op):
        """A nameless snapshot is an open read, which outlives an ordinary restart of its node."""
        if op.get("snapshot") is not True or "since" not in op:
            return False
        span = op["node"], op["since"], op["t1"]
        return self.has_waited_in_vain(*span) or self.may_lose_versions(op["life"], *span)

    def has_cause(self, op):
        """Whether what happened to its own work explains an error, without any present fault."""
        role, text = op["role"], op.get("error", "")
        causes = {
            OUTGROWN: True,  # Judged by itself.
            REWRITTEN: True,  # Likewise.
            BROKEN: self.was_meddled_with(op) or self.unit(op).get("result") == "Abort",
            ENDED: self.was_meddled_with_waiting(op),
            "nothing changed in": op["kind"] == "wait",
            "has been deleted": role in USERS_OF_DELETED_ARRAYS,
            BATCH_IS_GONE: "part_of" in op and self.has_batch_ended(op),
            "is being written there": op["kind"] == "truncate",
            STRAYS: STRAYS in text and self.was_changed_meanwhile(op),
            SHAKY: op["result"] == "Unavailable" and self.meets_outage(op),
            "has no version": role == "spy" or self.has_lost_its_snapshot(op),
            "reached their": role in FILLERS,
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
