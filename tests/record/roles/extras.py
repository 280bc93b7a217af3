"""Roles for schedules, groups' quotas, smooth floats and imports that append."""

import contextlib
import os
import shutil
import subprocess
import threading
import time
import warnings
from pathlib import Path

import numpy as np

import saltpan

from ..client import COMMAND
from .trials import Trials

SHAPE = (16, 256, 512)
KEEP, GID, QUOTA_MIB = 3, 60077, 6


def field(generation):
    """Smooth, with land, fills and subnormals. Every wet element differs between generations."""
    z, y, x = np.ogrid[: SHAPE[0], : SHAPE[1], : SHAPE[2]]
    values = (np.sin(x / 37 + z) * np.cos(y / 23) + generation * 3).astype("f4")
    values[:, 100:120, 200:260], values[:, 7, 9], values[:, 9, 7] = np.nan, 1e20, 1e-42
    values[0, 0, 0] = generation
    return values


class Extras(Trials):
    def command(self, node, *words):
        env = os.environ | {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock"}
        with contextlib.suppress(subprocess.TimeoutExpired):
            words = [COMMAND, *map(str, words)]
            done = subprocess.run(words, env=env, capture_output=True, text=True, timeout=40)
            return None if done.returncode else done.stdout

    def insist(self, *words):
        while self.command(self.any_node(), *words) is None and self.running(0.3):
            pass

    def ensure_array(self, name, shape, dtype):
        def create(pool):
            with contextlib.suppress(saltpan.AlreadyExists):
                pool.create(name, shape, dtype)

        self.persist("ensure", create)

    def timetabler(self):
        """170: a schedule's snapshots are each of one version, in order, and `keep` stay."""
        top, _tried, seen, most = f"timed-{self.life}", [0], {}, 0
        names = [f"{top}/a", f"{top}/b"]
        for name in names:
            self.ensure_array(name, (4096,), "u8")

        def own(pool):
            with contextlib.suppress(saltpan.AlreadyExists):
                pool.create_snapshot(f"{top}@mine", top)

        def count():
            while self.running(0.1):
                with self.call("tick", node := self.any_node()):
                    pool, now = self.pool(node), np.empty(4096, "u8")
                    ranges = [pool.open(name).update() for name in names]
                    with pool.transaction(*ranges, timeout=20).copying() as txn:
                        txn.read_into(now)
                        for number in (0, 1):
                            txn.write_from(now + 1, range=number)

        self.persist("ensure", own)
        self.insist("snapshot", "schedule", top, "--every", "2s", "--keep", KEEP)
        threading.Thread(target=count, daemon=True).start()
        while self.running(0.5):
            with self.call("timetable", node := self.any_node()) as (op, _):
                pool = self.pool(node)
                listed = {it for it in pool.list_snapshots() if it.startswith(f"{top}@")}
                self.claim(op, [170], "a schedule deleted another's", f"{top}@mine" in listed, True)
                taken = sorted(listed - {f"{top}@mine"})
                most = max(most, min(KEEP, len(taken)))
                self.claim(
                    op, [170], "too few or many are kept", len(taken), *range(most, KEEP + 2)
                )
                for name in taken:
                    with contextlib.suppress(saltpan.NotFound):
                        try:
                            fixed = pool.open_snapshot(name)
                            values = sorted(
                                {int(v) for it in names for v in np.unique(fixed[it][:])}
                            )
                        except saltpan.Unavailable:
                            if name in pool.list_snapshots():
                                raise
                            continue
                        due = seen.setdefault(name, values[:1])
                        self.claim(
                            op, [170], "a scheduled snapshot is mixed or changed", values, due
                        )
                order = [seen[it] for it in sorted(seen)]
                self.claim(op, [170], "snapshots go back in time", order == sorted(order), True)
            if self.draw.random() < 0.15:
                with self.call("timetable-wait", node := self.any_node()) as (op, _):
                    before = {*self.pool(node).list_snapshots()}
                    time.sleep(6)
                    new = [
                        it for it in {*self.pool(node).list_snapshots()} - before if top + "@" in it
                    ]
                    self.claim(op, [170], "the schedule has stopped", bool(new), True, needs="calm")
                    if said := self.command(node, "snapshot", "schedule", "--json"):
                        is_there = f'"{top}"' in said
                        self.claim(op, [170], "the schedule is gone", is_there, True)
        self.command(self.any_node(), "snapshot", "schedule", top, "--cancel")

    def treasurer(self):
        """171: a Unix group's arrays never take more than its quota, and can fill it."""
        gid, mib = GID + self.life, 1 << 20
        names = [f"grant-{self.life}/{n}" for n in range(4)]
        for name in names:
            self.ensure_array(name, (4, mib), "u1")
            self.persist("ensure", lambda pool: pool.open(name).chown(group=gid))
        self.insist("quota", "--group", gid, f"{QUOTA_MIB}MiB")
        row = np.random.default_rng(0).integers(1, 255, mib, "u1")

        def spend(name, rows):
            for at in rows:
                with self.call("spend", node := self.any_node()) as (_op, _):
                    try:
                        self.pool(node).open(name)[at] = row
                    except saltpan.NoSpace as error:
                        if "Unix group" not in str(error):
                            raise

        def stored(pool):
            with pool.snapshot(f"grant-{self.life}") as fixed:
                return sum(int(fixed[it][:].any(axis=1).sum()) for it in names)

        while self.running(1):
            with self.call("budget", self.any_node()) as (op, _):
                threads = [threading.Thread(target=spend, args=(it, range(4))) for it in names]
                [it.start() for it in threads], [it.join() for it in threads]
                total = self.persist("count", stored)
                self.claim(op, [171], "a group is over its quota", total <= QUOTA_MIB, True)
                self.claim(
                    op, [171], "a group cannot fill its quota", total, QUOTA_MIB, needs="calm"
                )
            for name in names:
                self.persist("clear", lambda pool: pool.open(name).__setitem__(slice(None), 0))

    def sampler(self):
        """172: smooth floats read back to the bit: whole, in sections and in small calls."""
        name, span = f"smooth-{self.life}", [1, 1]
        self.ensure_array(name, SHAPE, "f4")
        self.persist("ensure", lambda pool: pool.open(name).__setitem__(slice(None), field(1)))

        def write():
            while self.running(1.5):
                with self.call("smooth", node := self.any_node()):
                    span[1] += 1
                    values = field(span[1])
                    with (
                        self.pool(node)
                        .transaction(self.pool(node).open(name).write(), timeout=20)
                        .copying() as txn
                    ):
                        txn.write_from(values)
                    span[0] = span[1]

        threading.Thread(target=write, daemon=True).start()
        while self.running(0.3):
            with self.call("sample", node := self.any_node()) as (op, _):
                array, least, draw = self.pool(node).open(name), span[0], self.draw
                x, y, step = draw.randrange(512), draw.randrange(256), draw.choice([9, 64, 200])
                key = draw.choice(
                    [
                        np.s_[:, :, x],
                        np.s_[:, ::3, x],
                        np.s_[:, y, x],
                        np.s_[:, :, x % step :: step],
                        np.s_[:],
                    ]
                )
                first = np.empty(1, "f4")
                ranges = array.read(np.s_[0, 0, :1]), array.read(key), array.read()
                with self.pool(node).transaction(*ranges).copying() as txn:
                    self.ring(node)
                    txn.read_into(got := np.empty(txn.shapes[1], "f4"), range=1)
                    txn.read_into(first)
                    generation = int(first[0])
                    due = field(generation)
                    self.claim(
                        op,
                        [172, 2],
                        "an old or unwritten field",
                        least <= generation <= span[1],
                        True,
                    )
                    self.claim(
                        op, [172], "a section is wrong", got.tobytes() == due[key].tobytes(), True
                    )
                    base = draw.randrange(due.size - 300_000)
                    for _ in range(400):
                        at, out = (
                            base + draw.randrange(290_000),
                            np.empty(draw.randint(1, 1024), "f4"),
                        )
                        txn.read_into(out, start=at, range=2)
                        if out.tobytes() != due.ravel()[at : at + len(out)].tobytes():
                            self.claim(op, [172], "a small read is wrong", at, None)
                    self.claim(op, [172], "a small read is wrong", None, None)

    def stacker(self):
        """173: `import --append`, copied or in place, adds all of a file's steps or none."""
        import zarr

        from saltpan.transfer import import_files

        warnings.simplefilter("ignore")
        steps = lambda first, count: (
            np.arange(first, first + count, dtype="u8")[:, None] << 32
            | np.arange(1 << 15, dtype="u8")
        )
        while self.running(0.3):
            name, length = f"stack-{self.life}/{next(self.calls)}", 0
            folder = Path(self.dir, "cold", name)
            for turn in range(6):
                if not self.running(0.2):
                    return
                group = zarr.open_group(path := folder / f"{turn}.zarr", mode="w")
                group.create_array(
                    "v", data=steps(length, 4), chunks=(2, 1 << 15), dimension_names=("t", "x")
                )
                group.create_array("t", data=np.arange(length, length + 4), dimension_names=("t",))
                with self.call("stack", node := self.any_node()) as (op, _):
                    self.ring(node)
                    options = {"append": length > 0, "in_place": self.draw.random() < 0.4}
                    import_files(self.pool(node), [path], name, along="t", **options)

                def look(pool):
                    if not pool.list(name):
                        return steps(0, 0), np.arange(0)
                    with pool.snapshot(name) as fixed:
                        return fixed[f"{name}/v"][:], fixed[f"{name}/t"][:]

                v, t = self.persist("look", look)
                fate = "committed" if op["result"] == "ok" else op.get("outcome")
                is_open = op["result"] == "OutcomeUnknown" and fate not in ("committed", "refused")
                due = [length, length + 4] if is_open else [length + 4 * (fate == "committed")]
                self.claim(op, [173], "an append has other steps", len(v), *due)
                is_right = np.array_equal(v, steps(0, len(v))) and np.array_equal(
                    t, np.arange(len(v))
                )
                self.claim(op, [173], "an append has other values", is_right, True)
                length = len(v)
            self.remove(f"stack-{self.life}")
            shutil.rmtree(folder)
