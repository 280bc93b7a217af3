"""Roles that make snapshots too large for one log entry, and chains of backups with helpers."""

import contextlib
import itertools
import json
import shutil
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import saltpan

from .trials import Trials

FILLERS = 5000
SHAPE = (96, 24, 1024)  # Several tasks of a backup.
RANKS = 32


class Archives(Trials):
    def ensure(self, name: str, shape: tuple[int, ...], fill_value: int = 0) -> None:
        def create(pool: saltpan.Pool) -> None:
            with contextlib.suppress(saltpan.AlreadyExists):
                pool.create(name, shape, "u8", fill_value=fill_value)

        self.persist("ensure", create)

    def cataloguer(self) -> None:
        """Changes the first and the last of thousands of names together, and snapshots them all."""
        top = f"stacks-{self.life}"
        counters, rows = [f"{top}/{each}" for each in ("a", "m2500-counter", "z")], f"{top}/y"
        pair, counted = [f"{top}/b", f"{top}/x"], [0]
        for name, shape, value in [(rows, (0,), 0), (pair[0], (1,), 1), (pair[1], (1,), 2)]:
            self.ensure(name, shape, value)
        with ThreadPoolExecutor(16) as threads:
            names = [*counters, *(f"{top}/m{n:04}" for n in range(FILLERS))]
            list(threads.map(self.ensure, names, itertools.repeat((1,))))

        def change() -> None:
            while self.running(0.005):
                with self.call("count", node := self.any_node()):
                    pool, count = self.pool(node), np.empty(1, "u8")
                    ranges = [pool.open(name).update() for name in counters]
                    ranges.append(pool.open(rows).append(1))
                    with pool.transaction(*ranges, timeout=20).copying() as txn:
                        txn.read_into(count, range=0)
                        for number in range(len(ranges)):
                            txn.write_from(count + 1, range=number)
                    counted[0] = int(count[0]) + 1

        def swap() -> None:
            while self.running(0.01):
                with self.call("exchange", node := self.any_node()):
                    self.pool(node).rename(dict(zip(pair, pair[::-1], strict=True)))

        def contents(fixed: saltpan.Snapshot) -> list[int]:
            counts = [int(fixed[name][0]) for name in counters]
            counts += [len(fixed[rows]), int(fixed[rows][:].max(initial=0))]
            return [*counts, sum(int(fixed[name][0]) for name in pair), len(fixed)]

        for work in (change, swap):
            threading.Thread(target=work, daemon=True).start()
        while self.running(0.3):
            with self.call("catalogue", node := self.any_node()) as (op, _):
                name, least = f"{top}-{op['op']}", counted[0]
                self.ring(node)
                seen = contents(self.pool(node).create_snapshot(name, top))
                whole = [seen[0]] * 5 + [3, FILLERS + 6]
                self.claim(op, [44], "a large snapshot is of no single version", seen, whole)
                self.claim(op, [44, 2], "a large snapshot lacks a commit", seen[0] >= least, True)
            if op["result"] == "ok" and self.running(1):
                with self.call("revisit", node := self.any_node()) as (op, _):
                    again = contents(self.pool(node).open_snapshot(name))
                    self.claim(op, [44], "a large snapshot has changed", again, seen)
            with self.call("tidy", node := self.any_node()):
                for each in self.pool(node).list_snapshots():
                    if each.startswith(f"{top}-"):
                        self.pool(node).delete_snapshot(each)

    def keeper(self) -> None:
        """Changes some of its arrays in any way, and backs all up `since` the last backup."""
        warnings.simplefilter("ignore")
        top, earlier = f"kept-{self.life}", None
        names = [f"{top}/{each}" for each in "abc"]
        for name in names:
            self.ensure(name, SHAPE)
        ways = [self.assign_cell, self.write_in_batch, self.write_as_ranks, self.cut_and_regrow]
        while self.running(0.5):
            for name in self.draw.sample(names, self.draw.randrange(len(names))):
                way = self.draw.choice(ways)
                with self.call(way.__name__, node := self.any_node()) as (op, _):
                    way(self.pool(node), self.pool(node).open(name), op["op"])
            with self.call("keep", node := self.any_node()) as (op, _):
                path = Path(self.dir, "files", f"kept-{op['op']}")
                self.back_up_with_helper(node, top, path, earlier)
                if earlier:
                    shutil.rmtree(earlier)
                earlier = path
                for each in json.loads((path / "manifest.json").read_text())["arrays"]:
                    saved, live = np.load(path / each["file"]), self.pool(node).open(each["name"])
                    is_same = np.array_equal(saved, live[:])
                    self.claim(op, [48], "a backup differs from its array", is_same, True)

    def back_up_with_helper(self, node: int, top: str, path: Path, since: Path | None) -> None:
        from saltpan.housekeeping import back_up

        def help_from(other: int) -> None:
            with contextlib.suppress(saltpan.Error, RuntimeError):  # The leader needs no helper.
                back_up(self.pool(other), top, path, since=since, helper=True)

        threading.Thread(target=help_from, args=[self.any_node()], daemon=True).start()
        back_up(self.pool(node), top, path, since=since, jobs=1)

    def assign_cell(self, _pool: saltpan.Pool, array: saltpan.Array, value: int) -> None:
        array[tuple(map(self.draw.randrange, array.shape))] = value

    def write_in_batch(self, pool: saltpan.Pool, array: saltpan.Array, value: int) -> None:
        with pool.batch() as batch:
            self.write_as_ranks(pool, array, value, batch.id)

    def write_as_ranks(
        self, pool: saltpan.Pool, array: saltpan.Array, value: int, batch: str | None = None
    ) -> None:
        width, barrier = SHAPE[2] // RANKS, threading.Barrier(RANKS)

        def write(rank: int) -> None:
            tile = array.write(np.s_[:, :, rank * width : (rank + 1) * width])
            with pool.transaction(tile, batch=batch, timeout=20).copying() as txn:
                txn.write_from(np.full(txn.shapes[0], value + rank, "u8"))
                with contextlib.suppress(threading.BrokenBarrierError):
                    barrier.wait(2)

        # A batch that has gone with its node is not found by its parts, and says so at its end.
        gone = [saltpan.NotFound] if batch else []
        with contextlib.suppress(*gone), ThreadPoolExecutor(RANKS) as threads:
            list(threads.map(write, range(RANKS)))

    def cut_and_regrow(self, _pool: saltpan.Pool, array: saltpan.Array, value: int) -> None:
        """The rows that return are written, or have the fill value."""
        array.truncate(SHAPE[0] - 2)
        with array.append(2).copying() as txn:
            if self.draw.random() < 0.5:
                txn.write_from(np.full(txn.shapes[0], value, "u8"))
