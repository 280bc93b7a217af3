"""A thousand writers, each of a slab of one array, make their end calls at one barrier.

    python bench/load/storm.py [--kib 1024] [--freeze]

After a warm-up, calm rounds and rounds with losses alternate. In those, the leader and another node
are killed just after the barrier, or with --freeze fall silent. After each round, while the two are
still away, every byte is read through another node and must be of its slab's last commit. Times are
of the writers on unharmed nodes. It fails for a wrong answer, a dead writer or an end call of over
10 s.

Each round also says what the nodes wrote to flash after the barrier, and how long the bare disk
takes to write and sync as much.
"""

import argparse
import json
import mmap
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import saltpan
from standins import Pool, Record, hear, noise, now, parse, running, say, send, spread

NOISE = noise(1 << 15)


class Writers:
    """One process for each node, with a thread for each of its writers. It obeys lines of JSON."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.pool, self.options, self.words = saltpan.connect(), options, options.kib * 128

    def pieces(self, slab: int, step: int) -> Iterator[tuple[int, np.ndarray]]:
        for at in range(0, self.words, len(NOISE)):
            yield at, NOISE[: self.words - at] ^ np.uint64((step * 4099 + slab) << 32 | at)

    def create(self) -> None:
        self.pool.create("storm", shape=(self.options.writers, self.words), dtype="u8")

    def fill(self, step: int, slabs: list[int]) -> list[Record]:
        array, self.barrier = self.pool.open("storm"), threading.Event()

        def write(record: Record, filled: threading.Event) -> None:
            txn = array.write(record["slab"])
            try:
                with txn as view:
                    for at, piece in self.pieces(record["slab"], step):
                        view[at : at + len(piece)] = piece
                    record["id"] = txn.id
                    filled.set()
                    self.barrier.wait()
                    record["ending"] = now()
            except saltpan.Error as error:
                record.update(id=txn.id, error=type(error).__name__)
            record["ended"] = now()
            filled.set()

        self.records = [{"slab": slab} for slab in slabs]
        work = [(record, threading.Event()) for record in self.records]
        self.threads = [threading.Thread(target=write, args=each) for each in work]
        for thread in self.threads:
            thread.start()
        for _, filled in work:
            filled.wait()
        return self.records

    def end(self, at: float) -> list[Record]:
        time.sleep(max(0, at - now()))
        self.barrier.set()
        for thread in self.threads:
            thread.join()
        return self.records

    def outcomes(self, ids: list[str]) -> list[str]:
        return [self.pool.outcome(each) for each in ids]

    def check(self, steps: list[tuple[int, int]]) -> list[str]:
        array, wrong = self.pool.open("storm"), []
        for slab, step in steps:
            got, pieces = array[slab], self.pieces(slab, step)
            if any((got[at : at + len(it)] != (it if step else 0)).any() for at, it in pieces):
                wrong.append(f"slab {slab} is not that of round {step}")
        return wrong


def time_bare_disk(folder: Path, mib: int) -> float:
    """Sixteen threads write over files that exist, past the page cache, and sync them."""
    block = mmap.mmap(-1, 1 << 20)
    block.write(noise(1 << 17).tobytes())

    def write(number: int) -> None:
        file = os.open(folder / f"bare-{number}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        for _ in range(number, mib, 16):
            os.write(file, block)
        os.fdatasync(file)
        os.close(file)

    with ThreadPoolExecutor(16) as threads:
        for _ in range(2):
            since = now()
            list(threads.map(write, range(16)))
            took_s = now() - since
    for path in folder.glob("bare-*"):
        path.unlink()
    return took_s


def written_mib(status: Record, nodes: list[int]) -> int:
    return sum(status["nodes"][node]["flash_written_bytes"] for node in nodes) >> 20


def run_round(
    pool: Pool, options: argparse.Namespace, workers: dict, steps: list[int], step: int, kind: str
) -> list[str]:
    """Notes in `steps` each slab's last commit, and gives what was wrong."""
    pool.wait_until_whole()
    first_store, count = now(), options.writers
    for node, worker in workers.items():
        slabs = range(node * count // options.nodes, (node + 1) * count // options.nodes)
        send(worker, "fill", step, list(slabs))
    begun = {node: hear(worker) for node, worker in workers.items()}
    fill_s, before = now() - first_store, pool.status()
    leader, *others = sorted(before["nodes"], key=lambda node: not node["leader"])
    victims = [leader, random.Random(options.seed + step).choice(others)] * (kind == "losses")
    dead, barrier = [node["id"] for node in victims], now() + 0.05
    alive = [node for node in workers if node not in dead]
    for worker in workers.values():
        send(worker, "end", barrier)
    time.sleep(max(0, barrier + options.kill_after - now()))
    for node in victims:
        os.kill(node["pid"], signal.SIGSTOP if options.freeze else signal.SIGKILL)
    records, harmed = [each for node in alive for each in hear(workers[node])], []
    for node in victims if options.freeze else []:
        os.kill(node["pid"], signal.SIGKILL)
    unsent_mib = written_mib(pool.status(), alive) - written_mib(before, alive)
    for node in dead:
        try:
            harmed += hear(workers[node])
        except RuntimeError:
            harmed += [dict(each, error="died") for each in begun[node]]
        workers[node].kill()
    failed, wrong = [each for each in records + harmed if "error" in each and each.get("id")], []
    send(workers[alive[0]], "outcomes", [each["id"] for each in failed])
    for record, outcome in zip(failed, hear(workers[alive[0]]), strict=True):
        record["is_committed"] = outcome == "committed"
        if record["is_committed"] and record["error"] not in ("OutcomeUnknown", "died"):
            wrong.append(f"refused, yet committed: {record}")
    for record in records + harmed:
        if "error" not in record or record.get("is_committed"):
            steps[record["slab"]] = step
    for number, node in enumerate(alive):
        send(workers[node], "check", list(enumerate(steps))[number :: len(alive)])
    wrong += [each for node in alive for each in hear(workers[node])]
    ends = [each["ended"] - each["ending"] for each in records if "ending" in each]
    last_s = max(each["ended"] for each in records) - barrier
    bare = "" if dead else f" (bare disk {time_bare_disk(pool.folder, unsent_mib):.2f} s)"
    print(
        f"{kind}: end calls {spread(ends, 1)} s; first store to last end {fill_s + last_s:.2f} s;",
        f"{unsent_mib} MiB after the barrier{bare}; {sum('error' in it for it in records)} errors",
        flush=True,
    )
    if dead:
        pool.cli("up")
        workers.update({node: pool.start(node, "writers") for node in dead})
    return wrong + [f"an end call of {each:.1f} s" for each in ends if each > 10]


def main(options: argparse.Namespace) -> bool:
    steps, wrong = [0] * options.writers, []
    with running(options, options.disk_mib // options.nodes) as pool:
        workers = {node: pool.start(node, "writers") for node in range(options.nodes)}
        send(workers[0], "create")
        hear(workers[0])
        for step, kind in enumerate(["warm-up"] + ["calm", "losses"] * options.rounds, 1):
            wrong += run_round(pool, options, workers, steps, step, kind)
    print(f"{len(wrong)} wrong {wrong[:3]}, load {os.getloadavg()[0]:.0f}")
    return bool(wrong)


if __name__ == "__main__":
    options = parse(
        __doc__,
        seed=1,
        nodes=16,
        memory="1GiB",
        disk_mib=9216,
        writers=1000,
        kib=1024,
        rounds=3,
        kill_after=0.1,
        freeze=False,
    )
    if not options.worker:
        sys.exit(main(options))
    writers = Writers(options)
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        say(getattr(writers, name)(*arguments))
