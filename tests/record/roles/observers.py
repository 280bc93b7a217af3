"""Roles that time small calls, wait for changes, and read everything at the end."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..client import USERS, Client, Handle
from ..log import Record, now
from ..stamps import FAMILIES, TILED, ballast_row, index, random_box, span, whole
from .groups import GARDEN, survey

LOGGED = [*TILED, "log", "wide"]


class Observers(Client):
    def prober(self):
        """On each node, small transactions that never wait for a lock."""

        def probe(node):
            handle = lambda: self.open(node, f"probe/{node}", "probe")
            while self.running(0.15):
                intent = self.draw.choice(["update", "update", "read"])
                self.transact(node, lambda: [(handle(), intent, whole("probe"))], probe=intent)

        with ThreadPoolExecutor(self.nodes) as threads:
            list(threads.map(probe, range(self.nodes)))

    def watcher(self):
        """Waits for changes, and counts in an attribute that all watchers share an array for."""
        draw = self.draw
        while self.running(0.2):
            node, name = self.any_node(), draw.choice(TILED)
            box = [span(draw, n, 3) for n in FAMILIES[name].shape]
            if since := self.one(node, name, "read", box).get("version"):
                time.sleep(draw.random() * 2)
                with self.call("wait", node := self.any_node(), since=since, box=box) as (op, note):
                    note(array=(h := self.open(node, name)).key, tq=now())
                    note(timeout=(timeout := draw.choice([0, 1.5])))
                    note(woke=h.array.wait_for_change(index(box), since=since, timeout=timeout))
            with self.call("attr", node := self.any_node(), name=f"w{self.number}") as (op, note):
                self.open(node, "log").array.attrs[f"w{self.number}"] = op["op"]
            with self.call("attrs", node := self.any_node()) as (op, note):
                note(values=dict(self.open(node, "log").array.attrs))

    def chronicler(self):
        """Reads the arrays' logs of commits, often enough to see most lines."""
        while self.running(0.5):
            self.read_log(self.draw.choice(LOGGED))

    def read_log(self, name, **facts):
        with self.call("log", node := self.any_node(), **facts) as (_, note):
            handle, fields = self.open(node, name), ("version", "time", "uid", "bytes")
            lines = [[it[field] for field in fields] for it in handle.array.history()]
            note(array=handle.key, history=lines)

    def auditor(self):
        """Asks how transactions ended, and reads everything."""
        ops = [op for op in Record(self.dir).ops.values() if op.get("doubt") or op.get("id")]
        ops = [op for op in ops if op["kind"] == "batch" or op.get("effects") or op.get("doubt")]
        unsure = [op for op in ops if op.get("result") != "ok"]
        for op in unsure[-1500:] + self.draw.sample(ops, min(300, len(ops))):
            self.ask(op, op.get("doubt") or op["id"])
        for name in self.pool(0).list():
            family = name.split("/")[0]
            for _ in range(3):
                node = self.any_node()
                if family in FAMILIES and family != "scratch":
                    op = self.transact(
                        node, lambda: [(self.open(node, name, family), "read", None)], audit=name
                    )
                elif name.endswith("/u"):
                    op = self.read_dataset(node, family, audit=name)
                else:
                    break
                if op["result"] == "ok":
                    break
        for name in LOGGED * 3:
            self.read_log(name, audit=f"the log of {name}")
        self.audit("totals", lambda array: {"totals": array[:, 0].tolist()})
        is_intact = lambda a: all((a[n] == ballast_row(n)).all() for n in range(len(a)))
        self.audit("ballast", lambda array: {"intact": is_intact(array)})
        for _ in range(3 * (GARDEN in self.pool(0).list_groups())):
            with self.call("survey", node := self.any_node(), audit=GARDEN) as (_, note):
                note(gardens=survey(self.pool(node), GARDEN))
        for label in self.pool(0).list_snapshots():
            for name in (*TILED, "shelf/a") if label.startswith("house-") else ():
                plan = lambda: [
                    (
                        Handle(self.pool(1).open_snapshot(label)[name], name.split("/")[0]),
                        "read",
                        None,
                    )
                ]
                self.transact(1, plan, snapshot=label, audit=f"{name} in {label}")

    def audit(self, name, read):
        for _ in range(3):
            with self.call("audit", node := self.any_node(), audit=name) as (_, note):
                return note(**read(self.pool(node).open(name)))

    def scavenger(self):
        """After too many losses: small reads, of which some meet lost bytes and some do not."""
        while self.running(0.01):
            name = self.draw.choice([*TILED, "vault0"])
            box = random_box(self.draw, FAMILIES[name].shape)
            self.one(self.any_node(), name, "read", box, view=self.draw.random() < 0.1)

    def newcomer(self):
        """An ordinary user's write of 2 MiB, for which the pool has always had room."""
        self.become(USERS[0])
        deadline = now() + 60
        while now() < deadline:
            with self.call("room", node := self.any_node()) as (op, _):
                self.pool(node).open("room")[:] = np.frombuffer(os.urandom(2 << 20), "u1")
            if op["result"] == "ok":
                return
            time.sleep(1)
        self.log(trouble=60, text=f"a whole pool took no write for a minute: {op}", t=now())
