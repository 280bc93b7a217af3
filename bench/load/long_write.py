"""One long write of noise, whose holders are lost just before its end call.

    python bench/load/long_write.py [--mib 5120] [--losses 0,1,2] [--freeze]

The holders are killed, and the end call comes at the worst moment: as soon as the directory has
heard. With --freeze they fall silent, as machines that lose power do, and it comes at once. Each
count of losses gets a new pool. If the write commits, as many more holders are killed as it must
survive, and every byte is read back. It fails for a wrong byte or an end call of over 10 s.
"""

import argparse
import os
import signal
import sys
import time

import numpy as np

import saltpan
from standins import Pool, Record, hear, noise, now, parse, running, say, send

NOISE = noise(1 << 17)


def write(mib: int) -> None:
    pool = saltpan.connect()
    array, error = pool.create("long", shape=(mib, len(NOISE)), dtype="u8"), None
    try:
        with (txn := array.write()) as view:
            for row in range(mib):
                view[row] = NOISE ^ np.uint64(row + 1)
            say("written")
            sys.stdin.readline()
            ending = now()
    except saltpan.Error as raised:
        error = str(raised)[:80]
    end_s, is_committed = now() - ending, pool.outcome(txn.id) == "committed"
    say([end_s, error, is_committed])
    sys.stdin.readline()
    with array.read() as view:
        expected = (NOISE ^ np.uint64(row + 1) if is_committed else 0 for row in range(mib))
        say(sum(bool((view[row] != each).any()) for row, each in enumerate(expected)))


def fullest(pool: Pool, count: int) -> list[Record]:
    """Neither the writer's node nor a voter, since the directory survives only two losses."""
    nodes = [it for it in pool.status()["nodes"][:-1] if it["state"] == "up" and not it["voter"]]
    return sorted(nodes, key=lambda node: -node["flash_used_bytes"])[:count]


def count_down(pool: Pool) -> int:
    return sum(node["state"] == "down" for node in pool.status()["nodes"])


def measure(options: argparse.Namespace, losses: int) -> bool:
    with running(options, options.mib * 15 // 4 // options.nodes + 64) as pool:
        writer = pool.start(options.nodes - 1, options.mib)
        hear(writer)
        victims = fullest(pool, losses)
        for node in victims:
            os.kill(node["pid"], signal.SIGSTOP if options.freeze else signal.SIGKILL)
        while not options.freeze and count_down(pool) < losses:
            time.sleep(0.02)
        send(writer)
        end_s, error, is_committed = hear(writer)
        for node in victims if options.freeze else []:
            os.kill(node["pid"], signal.SIGKILL)
        # A loss that the directory had not heard of at the commit is one of the promised two.
        more = max(0, 2 - losses) if options.freeze else 2
        for node in fullest(pool, more if is_committed else 0):
            os.kill(node["pid"], signal.SIGKILL)
        send(writer)
        wrong = hear(writer)
    print(
        f"{options.mib} MiB, {losses} lost: end call {end_s:.2f} s,",
        f"{error or 'saved'}, {wrong} wrong after {more} more, load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    return wrong > 0 or end_s > 10


if __name__ == "__main__":
    options = parse(__doc__, nodes=16, memory="256MiB", mib=5120, losses="0,1,2", freeze=False)
    if options.worker:
        write(int(options.worker[0]))
    else:
        sys.exit(sum(measure(options, int(each)) for each in options.losses.split(",")) > 0)
