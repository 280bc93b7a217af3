"""Eight writers rewrite slabs of 24 MiB in a nearly full pool, which then loses nodes for good.

    sudo python bench/load/full_flash.py [--fill 0.80] [--kills 1]

Each rewrite first checks the slab's last commit, and all are checked again at the end. It reports
the writers' rate and refusals before the loss, during the repair and after it. It fails for a wrong
byte or an end call of over 10 s.
"""

import argparse
import collections
import os
import signal
import sys
import time

import numpy as np

import saltpan
from standins import (
    Pool,
    become,
    hear,
    is_running,
    logger,
    noise,
    now,
    parse,
    running,
    say,
    send,
    spread,
)

WRITERS, SLAB_MIB, PIECE = 8, 24, 1 << 16
SLAB, NOISE = SLAB_MIB << 17, noise(PIECE)


def create(slabs: int) -> None:
    pool = saltpan.connect()
    for writer in range(WRITERS):
        array = pool.create(f"of{writer}", shape=(slabs, SLAB), dtype="u8")
        array.chmod(0o666)
        if os.getuid() == 0:
            array.chown(61000 + writer % 4)


def write(slabs: int, writer: int) -> None:
    log = logger()
    become(61000 + writer % 4)
    pool = saltpan.connect()
    array, steps = pool.open(f"of{writer}"), [0] * slabs

    def piece(slab: int, step: int, at: int) -> np.ndarray | int:
        return NOISE ^ np.uint64(step << 44 | (writer * slabs + slab) << 24 | at) if step else 0

    def is_wrong(view: np.ndarray, slab: int, at: int) -> bool:
        return bool((view[at : at + PIECE] != piece(slab, steps[slab], at)).any())

    def rewrite(slab: int) -> None:
        record, txn = {"wrong": False}, pool.transaction(array.read(slab), array.write(slab))
        try:
            with txn as (old, new):
                for at in range(0, SLAB, PIECE):
                    record["wrong"] |= is_wrong(old, slab, at)
                    new[at : at + PIECE] = piece(slab, steps[slab] + 1, at)
                record["ending"] = now()
            steps[slab] += 1
        except saltpan.Error as error:
            record["error"] = str(error)[:60]
            if txn.id and pool.outcome(txn.id) == "committed":
                steps[slab] += 1
                record["wrong"] |= not isinstance(error, saltpan.OutcomeUnknown)
        log(**record)

    for slab in range(slabs):
        rewrite(slab)
    say("filled")
    sys.stdin.readline()
    turn = 0
    while is_running():
        rewrite(turn % slabs)
        turn += 1
    for slab in range(slabs):
        with array.read(slab) as view:
            log(wrong=any(is_wrong(view, slab, at) for at in range(0, SLAB, PIECE)))


def report(pool: Pool, phase: str, since: float) -> None:
    records, took_s = [each for each in pool.records() if each["ended"] > since], now() - since
    nodes = [node for node in pool.status()["nodes"] if node["state"] != "down"]
    percents = [100 * node["flash_used_bytes"] // node["flash_capacity_bytes"] for node in nodes]
    errors = collections.Counter(each["error"] for each in records if "error" in each)
    ends = [each["ended"] - each["ending"] for each in records if "ending" in each]
    saved_mib = SLAB_MIB * (len(records) - errors.total())
    print(
        f"{phase}: {took_s:.0f} s, {saved_mib / took_s:.0f} MiB/s,",
        f"{errors.total()} refused {[why for why, _ in errors.most_common(2)]},",
        f"end calls {spread(ends, 1)} s, {min(percents)} to {max(percents)}% full",
        flush=True,
    )


def main(options: argparse.Namespace) -> bool:
    overhead = 1.25 if options.nodes >= 15 else 4 / 3
    slabs = round(options.nodes * options.flash_mib * options.fill / overhead / SLAB_MIB / WRITERS)
    with running(options, options.flash_mib) as pool:
        pool.start(0, slabs).wait()
        writers = [pool.start(writer, slabs, writer) for writer in range(WRITERS)]
        for writer in writers:
            hear(writer)
        since = now()
        for writer in writers:
            send(writer)
        time.sleep(options.seconds / 2)
        report(pool, "before", since)
        since = now()
        for node in pool.status()["nodes"][options.nodes - options.kills :]:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(6)
        while pool.status()["under_protected_bytes"] and now() < since + 120:
            time.sleep(1)
        report(pool, "repair", since)
        since = now()
        time.sleep(options.seconds)
        report(pool, "after", since)
        pool.stop_workers()
        records = pool.records()
        wrong = sum(each["wrong"] for each in records) + sum(it.returncode != 0 for it in writers)
    late = sum(each["ended"] - each["ending"] > 10 for each in records if "ending" in each)
    print(f"{wrong} wrong, {late} late, load {os.getloadavg()[0]:.0f}")
    return wrong + late > 0


if __name__ == "__main__":
    options = parse(
        __doc__, nodes=12, memory="256MiB", flash_mib=512, fill=0.8, kills=1, seconds=16
    )
    if not options.worker:
        sys.exit(main(options))
    (create if len(options.worker) == 1 else write)(*map(int, options.worker))
