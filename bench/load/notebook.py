"""Notebooks beside a sweep: the times of updates and reads of 4 KiB rows, drawn by Zipf's law.

    sudo python bench/load/notebook.py [--phases quiet,sweep,alone,kill,pause,drain,rolling]

`quiet` has only the notebooks, `sweep` both, and `alone` only the sweep. The others are faults
beside both: the leader is killed, another node is paused for 8 s or drained, and each is restarted
in turn. Times leave out the calls whose own node was harmed. Each user has a uid only if root runs
it.

Every row must be whole, of a committed update, and no older than the last that had returned, and no
update may be lost. The sweep checks every element that it reads. It fails for a wrong answer, a
program that died on an unharmed node, or an end call of over 10 s.
"""

import argparse
import bisect
import collections
import itertools
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np

import saltpan
from standins import Pool, Record, become, is_running, logger, noise, now, parse, running, spread

KEYS, ROW, PIECE = 2000, 512, 1 << 16


def row(key: int, count: int, tag: int) -> np.ndarray:
    words = np.arange(ROW, dtype="u8") + np.uint64(key * 1000003 + count * 7919 + tag)
    words *= np.uint64(0xBF58476D1CE4E5B9 if count else 0)
    words[:2] = count, tag
    return words


def create(options: argparse.Namespace, _: int) -> None:
    pool, slab = saltpan.connect(), (options.mib << 17) // options.ranks // PIECE * PIECE
    for name, shape in ("rows", (KEYS, ROW)), ("field", (options.ranks, slab)):
        pool.create(name, shape=shape, dtype="u8").chmod(0o666)


def rank(options: argparse.Namespace, me: int) -> None:
    """Reads its neighbour's slab, which must be wholly of one step, and rewrites its own."""
    log, base, other = logger(), noise(PIECE, options.seed), (me + 1) % options.ranks
    become(61000)
    pool = saltpan.connect()
    field = pool.open("field")
    for serial in itertools.takewhile(lambda _: is_running(), itertools.count(1)):
        record: Record = {"op": "sweep", "wrong": False, "called": now()}
        try:
            with pool.transaction(field.read(other), field.write(me)) as (old, new):
                step = int(old[0] ^ base[0]) >> 40 if old[0] else 0
                for at in range(0, len(old), PIECE):
                    expected = base ^ np.uint64(step << 40 | other << 32 | at) if step else 0
                    record["wrong"] |= bool((old[at : at + PIECE] != expected).any())
                    new[at : at + PIECE] = base ^ np.uint64(serial << 40 | me << 32 | at)
                record["ending"] = now()
        except saltpan.Error as error:
            record["error"] = type(error).__name__
            time.sleep(0.05)
        old = new = None
        log(**record)


def user(options: argparse.Namespace, me: int) -> None:
    log, draw = logger(), random.Random(options.seed * 1000 + me)
    become(61001 + me)
    rows = saltpan.connect().open("rows")
    weights = np.cumsum(1 / np.arange(1, KEYS + 1) ** 1.1)
    keys = np.random.default_rng(options.seed).permutation(KEYS)
    for serial in itertools.takewhile(lambda _: is_running(), itertools.count(1)):
        time.sleep(draw.expovariate(1 / options.think))
        if Path(os.environ["RECORDS"], "rest").exists():
            continue
        key = int(keys[np.searchsorted(weights, draw.random() * weights[-1])])
        op, tag = draw.choice(["get", "put"]), os.getpid() * 10**6 + serial
        record: Record = {"op": op, "key": key, "tag": tag, "called": now()}
        try:
            if op == "get":
                got = rows[key]
            else:
                with (txn := rows.update(key)) as view:
                    got = view.copy()
                    record.update(begun=now(), saw=got[:2].tolist())
                    view[:] = row(key, int(got[0]) + 1, tag)
                    log(**dict(record, op="intent", id=txn.id))
                    record["ending"] = now()
            saw = got[:2].tolist()
            record.update(saw=saw, wrong=bool((got != row(key, *saw)).any()))
        except saltpan.Error as error:
            record["error"] = type(error).__name__
        view = None
        log(**record)


def final(_options: argparse.Namespace, _: int) -> None:
    pool, ids = saltpan.connect(), json.loads(Path(os.environ["RECORDS"], "ids").read_text())
    outcomes = {each: pool.outcome(each) for each in ids}
    logger()(op="final", outcomes=outcomes, rows=pool.open("rows")[:, :2].tolist())


def judge(records: list[Record], last: Record) -> list[str]:
    wrong = [f"torn: {each}" for each in records if each.get("wrong")]
    ends = {each["tag"]: each for each in records if each["op"] == "put"}
    # For each key, the tag of each count, and the highest count that had returned by each time.
    chains, returned = collections.defaultdict(dict), collections.defaultdict(list)
    for intent in (each for each in records if each["op"] == "intent"):
        error = ends.get(intent["tag"], {"error": "died"}).get("error")
        if error and last["outcomes"][intent["id"]] != "committed":
            continue
        if error not in (None, "died", "OutcomeUnknown"):
            wrong.append(f"refused, yet committed: {intent}")
        if chains[intent["key"]].setdefault(intent["saw"][0] + 1, intent["tag"]) != intent["tag"]:
            wrong.append(f"lost update: {intent}")
    calls = [each for each in records if each["op"] in ("get", "put") and "saw" in each]
    for call in (each for each in calls if "error" not in each):
        seen, count = returned[call["key"]], call["saw"][0] + (call["op"] == "put")
        seen.append((call["ended"], max(count, seen[-1][1] if seen else 0)))
    for call in calls:
        (count, tag), seen = call["saw"], returned[call["key"]]
        if count and chains[call["key"]].get(count) != tag:
            wrong.append(f"not committed: {call}")
        if (before := bisect.bisect(seen, (call["called"], 0))) and count < seen[before - 1][1]:
            wrong.append(f"stale: {call}")
    for key, (count, tag) in enumerate(last["rows"]):
        if count != len(chains[key]) or (count and chains[key].get(count) != tag):
            wrong.append(f"row {key} ends as {count}")
    return wrong


def stop(node: Record, how: signal.Signals) -> None:
    os.kill(node["pid"], how)
    while os.path.exists(f"/proc/{node['pid']}/fd/0"):
        time.sleep(0.02)


def harm(pool: Pool, phase: str, node: Record) -> tuple[int, float, float]:
    """Gives the node, and from when until when it was harmed."""
    since = now()
    if phase == "pause":
        try:
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(8)
        finally:
            os.kill(node["pid"], signal.SIGCONT)
    elif phase == "drain":
        pool.cli("drain", "--force", node["id"])
    else:
        stop(node, signal.SIGKILL if phase == "kill" else signal.SIGTERM)
        time.sleep(8 if phase == "kill" else 0)
    if phase != "pause":
        pool.cli("up", "--node", node["id"])
    time.sleep(1)
    pool.wait_until_whole()
    return node["id"], since, now() + 1


def report(phase: str, span: tuple[float, float], records: list[Record], slab_mib: float) -> None:
    mine = [each for each in records if span[0] <= each["called"] < span[1]]
    times = {
        name: spread([it[end] - it[start] for it in mine if it["op"] == op and start in it])
        for name, op, start, end in [
            ("updates", "put", "called", "ended"),
            ("their end calls", "put", "ending", "ended"),
            ("reads", "get", "called", "ended"),
        ]
    }
    sweeps = [each for each in records if each["op"] == "sweep" and "error" not in each]
    # A slab that straddles the phase counts for the part of its time that lies in it.
    swept = sum(
        max(0, min(it["ended"], span[1]) - max(it["called"], span[0]))
        / (it["ended"] - it["called"])
        for it in sweeps
    )
    errors = collections.Counter(f"{it['op']} {it['error']}" for it in mine if "error" in it)
    print(
        f"{phase}: sweep {swept * slab_mib / (span[1] - span[0]):.0f} MiB/s;",
        *(f"{name} {each} ms;" for name, each in times.items() if each),
        f"errors {dict(errors)}",
    )


def main(options: argparse.Namespace) -> bool:
    draw, spans, harms, wrong, jobs = random.Random(options.seed), [], [], [], {}
    with running(options, options.disk_mib // options.nodes) as pool:

        def start(role: str, me: int) -> None:
            jobs[role, me] = pool.start(me % options.nodes, role, me)

        pool.start(0, "create", 0).wait()
        for me in range(options.users):
            start("user", me)
        for phase in options.phases.split(","):
            if phase != "quiet" and ("rank", 0) not in jobs:
                for me in range(options.ranks):
                    start("rank", me)
                time.sleep(3)
            rest = pool.folder / "rest"
            rest.touch() if phase == "alone" else rest.unlink(missing_ok=True)
            # Pacing outlasts the notebooks by five seconds.
            time.sleep(6 if phase == "alone" and spans else 2)
            nodes, since = pool.status()["nodes"], now()
            if phase in ("quiet", "sweep", "alone"):
                time.sleep(options.seconds)
            elif phase == "rolling":
                harms += [harm(pool, phase, node) for node in nodes]
            else:
                victims = [node for node in nodes if node["leader"] == (phase == "kill")]
                harms.append(harm(pool, phase, draw.choice(victims)))
            spans.append((phase, (since, now())))
            for (role, me), job in [each for each in jobs.items() if each[1].poll() is not None]:
                if phase != "kill" or me % options.nodes != harms[-1][0]:
                    wrong.append(f"{role} {me} died with {job.returncode} in {phase}")
                start(role, me)
        pool.stop_workers()
        records = pool.records()
        saved = {each["tag"] for each in records if each["op"] == "put" and "error" not in each}
        ids = [
            each["id"] for each in records if each["op"] == "intent" and each["tag"] not in saved
        ]
        (pool.folder / "ids").write_text(json.dumps(ids))
        pool.start(0, "final", 0).wait()
        wrong += judge(records, pool.records()[-1])

    def is_harmed(call: Record) -> bool:
        return any(
            node == call["node"] and call["called"] < until and call["ended"] > since
            for node, since, until in harms
        )

    fair = [each for each in records if not is_harmed(each)]
    wrong += [f"late: {it}" for it in fair if it["ended"] - it.get("ending", it["ended"]) > 10]
    print("Times are the median, the 99th percentile and the most.")
    for phase, span in spans:
        report(phase, span, fair, options.mib / options.ranks)
    print(f"{len(wrong)} wrong {wrong[:3]}, load {os.getloadavg()[0]:.0f}")
    return bool(wrong)


if __name__ == "__main__":
    options = parse(
        __doc__,
        seed=1,
        nodes=8,
        memory="256MiB",
        disk_mib=9216,
        users=8,
        think=0.02,
        ranks=16,
        mib=1024,
        seconds=15,
        phases="quiet,alone,sweep",
    )
    if not options.worker:
        sys.exit(main(options))
    role, me = options.worker
    {"create": create, "rank": rank, "user": user, "final": final}[role](options, int(me))
