"""Roles that change names and permissions, and those that use the arrays meanwhile."""

import contextlib
import sys
import time

from ..client import USERS, Client, Handle, create
from ..log import now
from ..stamps import FAMILIES, TILED, random_box, whole
from .copies import Watched


class Catalog(Client):
    def lodger(self):
        """Uses the arrays that the housekeeper shortens, renames, restores and deletes."""
        draw = self.draw
        while self.running(0.06):
            node, name, luck = self.home, draw.choice(["shelf/a", "shelf/b"]), draw.random()
            handle = lambda: self.open(node, name, "shelf", fresh=draw.random() < 0.2)
            box = random_box(draw, (45, 64, 192), steps=False)
            if luck < 0.25:
                self.transact(node, lambda: [(handle(), "append", draw.randint(1, 4))])
            elif luck < 0.7:
                intent, hold = (
                    draw.choice(["write", "update"]),
                    lambda: time.sleep(draw.random() * 0.1),
                )
                self.transact(node, lambda: [(handle(), intent, box)], view=luck < 0.35, gate=hold)
            elif luck < 0.8:  # One row could be broadcast to none, if it has been cut off.
                box[0][1] = max(box[0][1], box[0][0] + 2)
                self.assign(node, lambda: (handle(), box))
            else:
                self.transact(node, lambda: [(handle(), "read", None)], view=luck < 0.85)

    def housekeeper(self):
        from saltpan.housekeeping import restore_snapshot

        draw, snapshots, names = self.draw, {}, ["shelf/a", "shelf/b"]

        def look():
            while True:
                with contextlib.suppress(self.sp.Unavailable, self.sp.InDoubt):
                    pool = self.pool(self.any_node())
                    return {n: Handle(pool.open(n), "shelf").key for n in pool.list("shelf")}
                time.sleep(0.3)

        def tidy(prefix):
            with self.call("tidy", node):
                for each in self.pool(node).list(prefix):
                    self.pool(node).delete(each)

        present = look()
        while self.running(0.3):
            node, name = self.any_node(), draw.choice(names)
            step = draw.choice(
                ["truncate"] * 3 + ["snapshot", "old", "copy"] * 2 + ["restore", "swap", "delete"]
            )
            if missing := [each for each in names if each not in present]:
                step, name = "create", missing[0]
            elif not snapshots or (step == "snapshot" and len(snapshots) > 2):
                step = "forget" if snapshots else "snapshot"
            label = draw.choice([*snapshots] or [""])
            if step == "old":
                name = draw.choice([*snapshots[label][1]])
                box = (
                    None
                    if draw.random() < 0.7
                    else random_box(draw, FAMILIES[name.split("/")[0]].shape)
                )
                plan = lambda: [
                    (
                        Handle(self.pool(node).open_snapshot(label)[name], name.split("/")[0]),
                        "read",
                        box,
                    )
                ]
                self.transact(node, plan, snapshot=snapshots[label][0], view=False)
                continue
            if step == "copy":  # A restored copy has a map that no node has seen.
                name, target = draw.choice(TILED), f"copy/{next(self.calls)}"
                with self.call("copy", node) as (op, note):
                    restore_snapshot(self.pool(node), label, name, to=target)
                if op["result"] == "ok":
                    node, (version, keys) = self.any_node(), snapshots[label]
                    plan = lambda: [
                        (Handle(self.pool(node).open(target), name, keys[name]), "read", None)
                    ]
                    self.transact(node, plan, copy_of=version)
                tidy("copy")
                continue
            with self.call(step, node, name=name, before=present) as (op, note):
                pool = self.pool(node)
                if step == "truncate":
                    array = pool.open(name)
                    rows = draw.randint(min(10, len(array)), min(45, len(array)))
                    note(effects=[[present[name], "cut", whole("shelf", rows)]])
                note(te=now(), source=snapshots.get(label))
                self.ring(node)
                if step == "truncate":
                    array.truncate(rows)
                elif step == "snapshot":
                    label = f"house-{op['op']}"
                    fixed = pool.create_snapshot(label, "")
                    wanted = [each for each in fixed if each in (*names, *TILED)]
                    keys = {each: Handle(fixed[each], each.split("/")[0]).key for each in wanted}
                    snapshots[label] = fixed.version, keys
                    note(tq=op["te"], version=fixed.version)
                elif step == "forget":
                    del snapshots[draw.choice([*snapshots][1:])]  # The first stays to the end.
                    for each in pool.list_snapshots():
                        if each.startswith("house-") and each not in snapshots:
                            pool.delete_snapshot(each)
                elif step == "restore":
                    restore_snapshot(pool, label, "shelf")
                elif step == "swap":
                    pool.rename(dict(zip(names, names[::-1])))
                elif step == "delete":
                    pool.delete(name)
                else:
                    create(pool, name, "shelf")
            present = look()
            self.log(op=op["op"], after=present, looked=now())

    def owner(self):
        """Writes secrets while its array is closed, and overwrites them before it opens it."""
        self.become(USERS[self.number])
        draw, name = self.draw, f"vault{self.number}"

        def surely(action):
            while (op := action(self.any_node()))["result"] != "ok" and op.get(
                "outcome"
            ) != "committed":
                if not self.running(0.1):
                    sys.exit(0)

        def chmod(node, mode):
            with self.call("chmod", node, name=name, mode=mode) as (op, _):
                array = self.open(node, name).array
                self.ring(node)
                array.chmod(mode)
            return op

        while self.running(0.2):
            surely(lambda node: chmod(node, 0o600))
            for box in [whole(name), random_box(draw, FAMILIES[name].shape)][draw.randrange(2) :]:
                self.one(self.any_node(), name, "write", box, secret=True)
            self.one(self.any_node(), name, "read", None, view=draw.random() < 0.3)
            with self.call("hide", node := self.any_node()):
                with contextlib.suppress(self.sp.NotFound):
                    self.pool(node).delete_snapshot(name)
                self.pool(node).create_snapshot(name, name)
            surely(lambda node: self.one(node, name, "write", whole(name), secret=False))
            mode = draw.choice([0o644, 0o666, 0o622])
            surely(lambda node: chmod(node, mode))
            time.sleep(draw.random())

    def spy(self):
        from saltpan.housekeeping import clone

        self.become(USERS[1 - self.number])
        draw, name, fixed = self.draw, f"vault{self.number}", {}
        while self.running(0.06):
            node, luck = self.any_node(), draw.random()
            if luck < 0.05:
                top = f"loot-{self.life}"
                with self.call("clone", node, spies=name, needs="read") as (op, note):
                    key, target = self.open(node, name).key, f"{top}/{op['op']}"
                    note(tq=now(), snapshot=True)
                    clone(Watched(self.pool(node), note), name, target)
                if op["result"] == "ok":
                    plan = lambda: [(Handle(self.pool(node).open(target), name, key), "read", None)]
                    self.transact(node, plan, copy_of=op["version"], is_clone=True, loots=name)
                with self.call("tidy", node):
                    for each in self.pool(node).list(top):
                        self.pool(node).delete(each)
            elif luck < 0.6:
                intent = draw.choice(["read", "read", "write", "update"])
                box = random_box(draw, FAMILIES[name].shape)
                self.one(node, name, intent, box, spies=name, needs=intent)
            elif luck < 0.7:
                with self.call("pin", node):
                    fixed = {node: self.pool(node).snapshot(name)}
            elif luck < 0.95:
                is_own = fixed and luck < 0.8
                node = next(iter(fixed)) if is_own else node
                old = lambda: fixed[node] if is_own else self.pool(node).open_snapshot(name)
                plan = lambda: [(Handle(old()[name], name), "read", None)]
                self.transact(node, plan, spies=name, needs="read", snapshot=True)
            else:
                with self.call("trespass", node):
                    pool = self.pool(node)
                    acts = [
                        pool.delete,
                        pool.purge,
                        lambda n: pool.chmod(n, 0o666),
                        lambda n: pool.move(n, "mine"),
                    ]
                    draw.choice(acts)(name)

    def squatter(self):
        """Another user, who tries to give the datasets a coordinate, open or closed."""
        self.become(USERS[1])
        while self.running(0.5):
            name, mode = f"{self.draw.choice(self.datasets)}/y", self.draw.choice([0o644, 0o600])
            with self.call("squat", node := self.any_node()):
                self.pool(node).create(name, 6, "i8", dims=["y"], mode=mode)[:] = range(6, 0, -1)
