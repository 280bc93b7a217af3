"""Which calls took effect, and at which versions."""

import bisect
import collections
import itertools
import math

import numpy as np

from ..stamps import unpack

NEVER = 1 << 40
SUB = 20  # Bits that order the parts of a batch within its version.
NOTHING_HAPPENED = {"Refused", "NoSpace", "Unavailable", "Abort", "NotFound", "PermissionDenied"}
NOTHING_HAPPENED |= {"Deadlock", "RangeLost", "AlreadyExists", "ValueError", "InDoubt"}


def close_gaps(ops):
    """A rebuild makes versions leap beyond `NEVER`. This shortens the leaps, in their order."""
    names = "version", "cv", "sv", "since", "woke", "copy_of", "snapshot"
    places = [(op, name) for op in ops for name in names if type(op.get(name)) is int]
    places += [(op["source"], 0) for op in ops if op.get("source")]
    places += [(line, 0) for op in ops for line in op.get("history", ())]
    shorter, last = {0: 0}, 0
    for version in sorted({each[name] for each, name in places}):
        shorter[version], last = shorter[last] + min(version - last, 1 << 24), version
    for each, name in places:
        each[name] = shorter[each[name]]


class Timeline:
    def __init__(self, record):
        self.ops, self.events = record.ops, record.events
        close_gaps(self.ops.values())
        self.checked, self.found, self.figures = collections.Counter(), [], collections.Counter()
        self.episodes, self.spilling = (
            self.events["episode"],
            {e["spills"] for e in self.events["spills"]},
        )
        self.reads = [each for each in self.events["read"] if each["read"] in self.ops]
        self.login = next((each["login"] for each in self.events["login"]), -1)
        self.destroyed = min(
            (e["t0"] for e in self.episodes if e["episode"] == "destroy"), default=math.inf
        )

    def expect(self, holds, promises, kind, op=None, text=""):
        """Counts an observation for each promise. The first of them names a violation."""
        self.checked.update(promises)
        if not holds:
            hidden = ("effects", "locks", "before", "after", "source", "intents", "history")
            about = {
                k: round(v, 3) if isinstance(v, float) else v
                for k, v in (op or {}).items()
                if k not in hidden
            }
            self.found.append(
                (promises[0], kind, f"{text() if callable(text) else text} {about or ''}")
            )

    def excused(self, node, t0, t1, kinds=None):
        """Whether too many nodes were lost then, or this one was harmed."""
        for each in self.episodes:
            if (each["t0"] <= t1 and t0 <= each["t1"] + 2) or (t1 >= self.destroyed and not kinds):
                if each["beyond"] and not kinds:
                    return True
                harms = [h for h in each["harms"] if h["node"] == node and h["t"] <= t1]
                if any(h["kind"] in kinds if kinds else h["kind"] != "drain" for h in harms):
                    return True
        return False

    def may_be_refused(self, batch, t, answers):
        """Whether its end or abort may have begun by then, or a question or a fault ended it."""
        ending = min(batch.get("te", math.inf), batch.get("t1", 0) - 10)
        is_harmed = any(each["t0"] <= t and batch["t0"] <= each["t1"] + 2 for each in self.episodes)
        return batch["fate"] != "yes" and (ending <= t or is_harmed or bool(answers[batch["op"]]))

    def fates(self):
        """Whether each call took effect: yes, no or maybe; and by when that was settled."""
        answers = collections.defaultdict(list)
        for each in sorted(self.events["asked"], key=lambda each: each["t"]):
            answers[each["asked"]].append(each)
        for number, op in sorted(self.ops.items(), key=lambda it: "part_of" in it[1]):
            result, is_sent = (
                op.get("result"),
                "te" in op or op["kind"] not in ("txn", "batch", "assign"),
            )
            op["fate"] = "yes" if result == "ok" else "maybe" if is_sent else "no"
            op["settled"] = op["t1"] if result == "ok" else math.inf
            if result in NOTHING_HAPPENED:
                op["fate"] = "no"
            for each in answers[number]:
                fate = {"committed": "yes", "refused": "no"}.get(each["answer"])
                if each["answer"] == "NotFound" and any(
                    op["t0"] < rebuild["t0"] < each["t"] for rebuild in self.events["doubted"]
                ):
                    fate = "no"  # A rebuild gave it up.
                if fate is None:
                    is_fine = each["answer"] == "Unavailable" and self.excused(
                        None, each["t"] - 120, each["t"]
                    )
                    self.expect(is_fine, [22], "outcome gave no answer", op, str(each))
                    continue
                batch = self.ops.get(op.get("part_of"))
                if fate == "no" and batch and self.may_be_refused(batch, each["t"], answers):
                    # A part is refused with its batch, also if it was staged. That is final.
                    op["outcome"] = "no"
                    if op["fate"] == "yes":
                        batch["fate"] = "no"
                    continue
                known = op.get("outcome") or op["fate"]
                self.expect(
                    known in (fate, "maybe"),
                    [22],
                    "outcome contradicts an earlier word",
                    op,
                    str(each),
                )
                op.setdefault("outcome", fate)
                if op["fate"] == "maybe":
                    op["settled"] = min(op["settled"], each["t"])
                    # A call of many steps: "committed" is checked by itself, against the reads.
                    op["fate"] = (
                        "maybe" if fate == "yes" and op["kind"] in ("dataset", "restore") else fate
                    )
        for op in self.ops.values():
            if batch := self.ops.get(op.get("part_of")):
                op["staged"], fates = op["fate"], {op["fate"], batch["fate"]}
                fates.add(op.get("outcome"))
                op["fate"] = "no" if "no" in fates else "maybe" if "maybe" in fates else "yes"

    def versions(self):
        """The first and the last version at which each call may have taken effect."""
        ops = self.ops.values()
        for op in (op for op in ops if op["kind"] == "batch"):
            op["tq"] = op["t0"]
        is_fresh = lambda op: (
            op.get("version") and "tq" in op and not {"part_of", "snapshot"} & op.keys()
        )
        begins = [
            op
            for op in ops
            if is_fresh(op) and {i for _, i in op.get("intents", [[0, 0]])} != {"append"}
        ]
        commits = [
            op
            for op in ops
            if op.get("cv") and "t1" in op and (op.get("effects") or op["kind"] == "batch")
        ]

        def stairs(pairs, best, step):
            pairs = sorted(pairs)
            return [t for t, _ in pairs], list(
                itertools.accumulate([v for _, v in pairs][::step], best)
            )[::step]

        done = stairs([(op["t1"], op["cv"]) for op in commits], max, 1)
        known = stairs(
            [(op["t1"], op["cv"]) for op in commits]
            + [(op["tb"], op["version"]) for op in begins if "tb" in op],
            max,
            1,
        )
        later = stairs([(op["tq"], op["version"]) for op in begins], min, -1)
        before = lambda steps, t: steps[1][at - 1] if (at := bisect.bisect(steps[0], t)) else 0
        after = lambda t: (
            later[1][at] if (at := bisect.bisect(later[0], t)) < len(later[0]) else NEVER
        )
        for op in begins:
            newest = before(done, op["tq"])
            self.expect(
                op["version"] >= newest,
                [2, 15],
                "began at an old version",
                op,
                f"{newest} had returned",
            )
        made = sorted(op["cv"] for op in commits)
        for op in begins:  # Also a commit that has not returned, once another begin has had it.
            at = bisect.bisect(made, before(known, op["tq"]))
            is_on = not at or op["version"] >= made[at - 1]
            self.expect(is_on, [15], "began behind an earlier begin", op)
        for op in commits:
            self.expect(op["cv"] > before(known, op["te"]), [15], "committed in the past", op)
        for op in ops:
            exact = op.get("sv") or op.get("cv")
            op["lo"] = exact or before(known, op.get("te", op["t0"])) + 1
            op["hi"] = exact or after(op["settled"])
        for op in ops:
            op["sub"] = 0, 0
            if batch := self.ops.get(op.get("part_of")):
                op["slo"], op["shi"] = op["lo"], op["hi"]
                op["sub"] = [
                    min(max(op[k] - batch["version"], 0), (1 << SUB) - 2) for k in ("lo", "hi")
                ]

    def catalog(self):
        """The housekeeper alone changes the names under shelf/, and looks after each step."""
        self.parents, self.retired = {}, {}
        self.steps = sorted((o for o in self.ops.values() if "before" in o), key=lambda o: o["t0"])
        for op in (op for op in self.ops.values() if "after" in op):
            old, new, kind = op["before"], op["after"], op["kind"]
            born = {name for name in new if new[name] not in old.values()}
            if kind == "swap":
                is_done = new == dict(zip(old, list(old.values())[::-1]))
            elif kind == "delete":
                is_done = new == {name: key for name, key in old.items() if name != op["name"]}
            elif kind == "create":
                is_done = born == {op["name"]} and all(
                    new.get(name) == key for name, key in old.items()
                )
            elif is_done := kind == "restore" and len(born) == 2:
                self.parents |= {
                    new[name]: (op["source"][1][name], op["source"][0]) for name in new
                }
            is_change = kind in ("swap", "delete", "create", "restore")
            allowed = {"yes": is_done if is_change else new == old, "no": new == old}.get(
                op["fate"], is_done or new == old
            )
            self.expect(
                allowed,
                [47 if kind in ("create", "delete") else 45, 21],
                "the names are wrong",
                op,
                f"{old} -> {new}",
            )
            if kind == "restore" and op.get("outcome") == "yes":
                self.expect(
                    is_done, [22], "outcome says committed, but the restore was not made", op
                )
            self.retired |= dict.fromkeys(set(old.values()) - set(new.values()), op["looked"])
        for op in self.ops.values():
            for key in {key for key, _, _ in op.get("effects", ())} & self.retired.keys():
                is_lost = op["fate"] == "yes" and op["t0"] > self.retired[key]
                self.expect(
                    not is_lost, [47, 8], "a write to a replaced array was acknowledged", op, key
                )

    def unit(self, op):
        return self.ops.get(op.get("part_of"), op)

    def version_of(self, read):
        op = self.ops[read["read"]]
        if "part_of" in op:
            return self.unit(op)["version"] if read["how"] == "read" else op.get("sv")
        return op.get("copy_of") or op["version"]

    def sightings(self):
        """A call whose bytes were seen took effect, by that version, and as a whole."""
        self.placed = collections.defaultdict(dict)
        for read in self.reads:
            reader, version = self.ops[read["read"]], self.version_of(read)
            read["writers"] = np.unique(unpack(read["seen"])[0]).tolist()
            for number, row in read["found"]:
                self.placed[number, read["array"].split("#")[0]].setdefault(row, read)
            for op in filter(None, map(self.ops.get, read["writers"])):
                is_inside = (
                    "part_of" in op
                    and op["part_of"] == reader.get("part_of")
                    and read["how"] == "update"
                )
                if version is None or is_inside or op is reader or op["fate"] == "no":
                    continue
                unit = self.unit(op)
                if unit["lo"] <= version:
                    op["fate"] = unit["fate"] = "yes"
                    unit["hi"] = min(unit["hi"], version)
        for op in self.ops.values():
            if (batch := self.unit(op)) is not op:
                op["fate"] = "yes" if op["staged"] == batch["fate"] == "yes" else op["fate"]
                op["lo"], op["hi"] = batch["lo"], batch["hi"]

    def starved(self, t0, t1):
        return sum(each["starved"] for each in self.events["starved"] if t0 < each["t"] < t1 + 1)
