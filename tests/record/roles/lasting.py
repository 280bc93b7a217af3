"""Roles that hold views and transactions through faults, or use bytes that get lost."""

import contextlib
import os
import re
import sys
import time
from pathlib import Path

from ..client import Client, Handle
from ..log import now
from ..stamps import FAMILIES, TILED, ballast_row, index, random_box, whole


class Lasting(Client):
    def scratcher(self):
        """Writes, updates and copies an array of which parts are lost most of the time."""
        from saltpan.housekeeping import restore_snapshot

        draw, name = self.draw, "scratch"
        while self.running(0.05):
            node, luck, box = self.any_node(), draw.random(), random_box(draw, FAMILIES[name].shape)
            if luck < 0.02:
                self.sweep(name, [[[n, n + 1, 1], *whole(name)[1:]] for n in range(12)], None, None)
            elif luck < 0.04:
                label = f"scratch-{self.number}"
                with self.call("scratch copy", node) as (op, _note):
                    pool = self.pool(node)
                    for remove in (pool.delete, pool.delete_snapshot):
                        with contextlib.suppress(self.sp.NotFound):
                            remove(label)
                    version = pool.create_snapshot(label, name).version
                    restore_snapshot(pool, label, name, to=label)
                for _ in range(6 * (op["result"] == "ok")):
                    box = random_box(draw, FAMILIES[name].shape)
                    handle = lambda: Handle(pool.open(label), name, self.open(node, name).key)
                    self.transact(node, lambda: [(handle(), "read", box)], copy_of=version)
            elif luck < 0.5:
                self.scribble(node, lambda: (self.open(node, name), box))
            else:
                self.one(node, name, "read", box, view=draw.random() < 0.05)

    def sluggard(self):
        """Keeps written bytes uncommitted for so long that their holders are lost and replaced."""
        draw, name = self.draw, "slow"

        def dawdle():
            deadline = now() + draw.uniform(5, 30)
            while now() < deadline and self.running(0.3):
                pass

        while self.running(0.3):
            node, first = self.any_node(), 8 * (self.number % 2)
            boxes = [[[first + n, first + n + 2, 1], *whole(name)[1:]] for n in range(0, 8, 2)]
            if draw.random() < 0.5:
                boxes = [
                    [[first, first + 8, 1], [0, 256, 1], [n, n + 128, 1]]
                    for n in range(0, 512, 128)
                ]
            if draw.random() < 0.4:
                intent = draw.choice(["write", "update"])
                plan = lambda: [(self.open(node, name), intent, box) for box in boxes]
                self.transact(node, plan, gate=dawdle, view=draw.random() < 0.3)
            else:
                with self.call("batch", node) as (op, note), contextlib.ExitStack() as stack:
                    batch = stack.enter_context(self.pool(node).batch())
                    note(tb=now(), id=batch.id, version=batch.version)
                    self.sweep(name, boxes, op, batch.id)
                    dawdle()
                    self.sweep(name, boxes[:1], op, batch.id, at_once=False)
                    note(te=now())
                    stack.close()
                    note(cv=batch.committed_version, at=list(batch.appended_at))
            self.one(self.any_node(), name, "read", None)

    def meddler(self):
        """Breaks others' locks, and asks how their open transactions ended, which refuses them."""
        while self.running(1.5):
            name = self.draw.choice([*TILED, "shelf"])
            if ids := re.findall(r"\b\d+\.\d+\.\d+\b", self.saltpan("locks", name)):
                node, target = self.any_node(), self.draw.choice(ids)
                with self.call("meddle", node, target=target, locked=name) as (op, note):
                    if self.draw.random() < 0.5:
                        self.saltpan("unlock", op["target"])
                    note(said=self.pool(node).outcome(op["target"]))

    def weigher(self):
        """Reads the ballast, which never changes, and is there to make repairs and drains long."""
        while self.running(0.2):
            with self.call("ballast", node := self.any_node()) as (_op, note):
                array = self.pool(node).open("ballast")
                if rows := len(array):
                    row = self.draw.randrange(rows)
                    note(intact=bool((array[row] == ballast_row(row)).all()))

    def holder(self):
        """Keeps views for up to a minute, during or after the `with`, and forks readers of them."""
        draw = self.draw

        def look(op, h, intent, box, view, how):
            part = random_box(draw, view.shape, steps=False)
            inside = [[a + c, a + d, 1] for (a, _, _), (c, d, _) in zip(box, part)]
            self.log(touch=self.life, t=now())
            self.saw(op, h, inside, view[index(part)], how, own=intent != "read")

        def linger(kept, seconds):
            deadline = now() + seconds
            while now() < deadline and self.running(0.7):
                if draw.random() < 0.8:
                    look(*draw.choice(kept), "kept")
                elif (child := os.fork()) == 0:
                    try:
                        for _ in range(3):
                            time.sleep(draw.random())
                            look(*draw.choice(kept), "forked")
                    finally:
                        os._exit(sys.exc_info()[0] is not None)
                elif code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]):
                    text = Path(self.dir, "log", f"client-{self.life}.log").read_text()[-700:]
                    self.log(died=self.life, role="forked child", code=code, t=now(), text=text)

        while self.running(0.3):
            node, kept, names = self.any_node(), [], draw.sample(TILED, 3)
            own = random_box(draw, FAMILIES[names[2]].shape, steps=False)
            is_open = draw.random() < 0.4
            ranges = [(names[0], "read", None), (names[1], "read", None)]
            ranges += [(names[2], draw.choice(["write", "update"]), own)] * (not is_open)
            plan = lambda: [(self.open(node, name), *rest) for name, *rest in ranges]
            gate = (lambda: linger(kept, draw.uniform(5, 30))) if is_open else None
            op = self.transact(node, plan, view=True, kept=kept, gate=gate, lingers=True)
            if op["result"] == "ok":
                linger(kept, draw.uniform(5, 30))
            kept.clear()
            self.log(op=op["op"], dropped=now())
