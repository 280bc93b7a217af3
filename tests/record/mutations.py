"""Shows that the check can fail."""

import collections
import copy
import json
import signal

import numpy as np

from .judge.calls import Judge
from .judge.races import OUTGROWN
from .judge.timeline import NEVER, Timeline
from .stamps import FILL, GARBAGE, ZERO, pack, unpack


def slow_end_call(record):
    """The bound holds only while the caller and its node run, and the machine is not starved."""
    timeline, harmed = Timeline(record), {each["harmed"] for each in record.events["harmed"]}
    for op in sorted(record.ops.values(), key=lambda op: op["t0"]):
        if op.get("cv") and op.get("effects") and "t1" in op and op["life"] not in harmed:
            start = op["t1"] - 11
            while op["t1"] - start - timeline.starved(start, op["t1"]) < 10.5:
                start -= 1
            if op["t1"] - start <= 15 and not timeline.excused(op["node"], start, op["t1"]):
                return op.update(te=start)


def mutate(original):
    """Spoils a record in one way after another. Each must bring a new violation."""
    count = lambda record: collections.Counter(each[:2] for each in Judge(record).found)
    base, missed = count(copy.deepcopy(original)), 0

    def pick(items, wanted):
        items = [each for each in items if wanted(each)]
        return items[len(items) // 3]

    def read_of(record, family, **facts):
        wanted = lambda r: (
            r["array"].startswith(family)
            and r.get("all")
            and unpack(r["seen"])[0].max(initial=0) > GARBAGE
        )
        return pick(
            record.events["read"],
            lambda r: wanted(r) and facts.keys() <= record.ops[r["read"]].keys(),
        )

    def rewrite(read, change):
        writers = np.repeat(*unpack(read["seen"]))
        change(writers)
        read["seen"] = pack(writers)

    def seen_writer(record, family):
        numbers = np.unique(unpack(read_of(record, family)["seen"])[0]).tolist()
        return pick(filter(None, map(record.ops.get, numbers)), lambda op: op.get("cv"))

    def stale(record):
        reads = [
            r
            for r in record.events["read"]
            if r["array"].startswith("field") and r.get("all") and r["how"] == "read"
        ]
        reads.sort(
            key=lambda r: record.ops[r["read"]].get("copy_of") or record.ops[r["read"]]["version"]
        )
        reads[-1]["seen"] = reads[0]["seen"]

    def logs(record):
        return [op["history"] for op in record.ops.values() if len(op.get("history", ())) > 2]

    def twice(record):
        read = read_of(record, "log")
        read["found"].append([read["found"][0][0], read["box"][0][1] - 1])

    def short(record):
        read = read_of(record, "log")
        read["box"][0][1] -= 1
        read["seen"] = pack(np.repeat(*unpack(read["seen"]))[:-40])

    def secret(record):
        read = pick(record.events["read"], lambda r: "spies" in record.ops[r["read"]])
        number = pick(record.ops.values(), lambda op: op.get("secret"))["op"]
        rewrite(read, lambda writers: writers.put(0, number))

    def misname(record):
        op = pick(record.ops.values(), lambda op: "past_ends" in op and is_outgrown(op))
        op["error"] = op["error"].replace('array "', 'array "other/')

    def refuse_all(record):
        for op in record.ops.values():
            if op.get("use") == "update" and op.get("result") == "ok":
                lengths = f'array "{op["name"]}" has gone from {op["rows"]} to {op["rows"]} rows'
                op.update(result="Refused", error=f"{lengths}, {OUTGROWN}", made_at=None)

    def refuse_in_peace(record):
        op = pick(record.ops.values(), lambda op: "past_ends" in op and is_outgrown(op))
        op.update(t0=0, t1=0)

    def fail(record, role, result, error):
        wanted = lambda op: op["role"] == role and op["kind"] == "txn" and "error" in op
        pick(record.ops.values(), wanted).update(result=result, error=error)

    def refuse_with_room(record, gauge, **facts):
        for each in record.events["gauge"]:
            each["gauge"] = gauge
        pick(record.ops.values(), lambda op: op["kind"] == "exchange" and "t1" in op).update(facts)

    def miss_batch(record):
        op = pick(record.ops.values(), lambda op: op["kind"] == "publish" and "t1" in op)
        op.update(result="ok", batch="1.2.3", missed="there is no open batch 1.2.3: it has ended")

    def go_back(record, wanted, has_returned):
        """A begin misses the last commit before it, which is made to return later or not."""
        ops = record.ops.values()
        op = pick(ops, lambda op: wanted(op) and "tb" in op and not op.get("effects"))
        seen = max(o["version"] for o in ops if o.get("probe") and o.get("tb", NEVER) < op["t0"])
        commits = [o for o in ops if o.get("cv") and o.get("effects") and "t1" in o]
        op["version"] = max(o["cv"] for o in commits if o["cv"] <= seen) - 1
        for each in (o for o in ops if (o.get("cv") or 0) > op["version"] and "t1" in o):
            each["t1"] = each["t1"] if has_returned else max(each["t1"], op["tb"])

    def lose_locks_in_restart(record):
        op = pick(record.ops.values(), lambda op: op.get("probe") and "error" in op)
        episode = {"episode": "one-restart", "harms": [], "beyond": False, "mended": -9}
        record.events["episode"].append(episode | {"t0": -10, "t1": -9})
        op.update(t0=-10, t1=-9, result="Refused", error="its node lost its locks")

    def step(record, way):
        is_made = lambda op: op.get("result") == "ok" and op.get("became", 0) != op.get("was", 0)
        return pick(record.ops.values(), lambda op: op.get("way") == way and is_made(op))

    def undo(record, way):
        op = step(record, way)
        op["became"] = op["was"]

    def old_tree(record):
        audit = pick(record.ops.values(), lambda op: "gardens" in op and "audit" in op)
        audit["gardens"] |= step(record, "move")["was"]

    def die(record):
        op = pick(record.ops.values(), lambda op: op.get("view") and op.get("result") == "ok")
        op.update(t0=-10, t1=-9)
        text = "cannot reach bytes 0..8: its version is gone"
        death = {"died": op["life"], "role": op["role"], "code": -signal.SIGBUS, "t": -9}
        record.events["died"].append(death | {"text": text})

    is_batch = lambda op: op["kind"] == "batch"
    is_outgrown = lambda op: OUTGROWN in op.get("error", "")
    ok_chmod = lambda op: op["kind"] == "chmod" and op["mode"] != 0o600
    spoilers = {
        "one element of the fill value": lambda r: rewrite(
            read_of(r, "mosaic"), lambda w: w.put(np.argmax(w), FILL)
        ),
        "one zero": lambda r: rewrite(read_of(r, "log"), lambda w: w.put(-40, ZERO)),
        "a wrong element in a snapshot": lambda r: rewrite(
            read_of(r, "", snapshot=1), lambda w: w.put(0, GARBAGE)
        ),
        "an old read": stale,
        "a refused write is seen": lambda r: seen_writer(r, "field").update(result="Refused"),
        "a write is seen early": lambda r: seen_writer(r, "comb").update(cv=NEVER - 1),
        "a failed batch is seen": lambda r: [
            op.update(result="Refused")
            for op in r.ops.values()
            if op["kind"] == "batch" and "t1" in op
        ],
        "locks overlap": lambda r: [
            op.update(version=1)
            for op in r.ops.values()
            if op.get("locks") and op["role"] == "cutter" and op["intents"][0][1] == "write"
        ],
        "an append twice": twice,
        "a row is missing": short,
        "a secret is read": secret,
        "a closed array is read": lambda r: [
            op.update(mode=0o600) for op in r.ops.values() if ok_chmod(op)
        ],
        "an end call of 11 s": slow_end_call,
        "a refusal names another array": misname,
        "a refusal when no length changed": refuse_in_peace,
        "every open-ended update is refused": refuse_all,
        "a total is refused for nothing": lambda r: pick(
            r.ops.values(), lambda op: op["kind"] == "total" and is_outgrown(op)
        ).update(updates=False),
        "a total is lost": lambda r: [
            op["totals"].remove(op["totals"][1]) for op in r.ops.values() if "totals" in op
        ],
        "a reader is denied": lambda r: pick(
            r.ops.values(), lambda op: op["role"] == "weigher" and "t1" in op
        ).update(result="PermissionDenied", error=""),
        "a known answer is wrong": lambda r: pick(
            r.events["claim"], lambda claim: not claim["needs"]
        ).update(got="another"),
        "a node outgrows its memory": lambda r: r.events["peak_mib"][0].update(peak_mib=1 << 20),
        "outcome changes its mind": lambda r: r.events["asked"].append(
            {"asked": seen_writer(r, "field")["op"], "answer": "refused", "t": 0}
        ),
        "a batch begins at an old version": lambda r: go_back(r, is_batch, True),
        "a begin goes back": lambda r: go_back(r, lambda op: op.get("probe"), False),
        "a dataset's array is missing": lambda r: fail(
            r, "corrector", "NotFound", 'there is no array "casts/u"'
        ),
        "a part misses a batch that commits": miss_batch,
        "NoSpace with room": lambda r: refuse_with_room(
            r, 0.1, result="NoSpace", error="directory"
        ),
        "an MPI job stops with room": lambda r: refuse_with_room(
            r, 0.6, no_space="directory", stopped=0
        ),
        "another node's restart costs locks": lose_locks_in_restart,
        "a group's attributes are lost": lambda r: undo(r, "attrs"),
        "a tree was not restored": lambda r: undo(r, "restore"),
        "a refused move is seen": lambda r: step(r, "move").update(result="Refused", error=""),
        "a power cut brings back an old tree": old_tree,
        "a SIGBUS without a release": die,
        "a log lacks a commit": lambda r: [lines.pop(1) for lines in logs(r)],
        "a log has a commit twice": lambda r: [it.append([*it[-1]]) for it in logs(r)],
        "a log has other bytes": lambda r: [it.__setitem__(3, 1) for it in logs(r)[-1]],
        "a log has another user": lambda r: [it.__setitem__(2, 7) for it in logs(r)[-1]],
        "a truncation was not made": lambda r: [
            op.update(result="Unavailable")
            for op in r.ops.values()
            if op["kind"] == "truncate" and "t1" in op
        ],
    }
    for name, spoil in spoilers.items():
        spoil(record := copy.deepcopy(original))
        new = sorted(count(record) - base)
        missed += not new
        print(f"{name}: {'caught as ' + str(new[:4]) if new else 'MISSED'}", flush=True)
    print(json.dumps({"mutations": len(spoilers), "missed": missed}))
    return int(bool(missed))
