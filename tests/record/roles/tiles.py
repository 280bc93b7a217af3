"""Roles that write and read arrays of thousands of tiles."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from ..client import USERS, Abort, Client, Handle
from ..log import now
from ..stamps import FAMILIES, TILED, random_box, span, whole


class Tiles(Client):
    def tiler(self):
        """Keeps thousands of tiles in a map. Holes between them stop compaction joining them."""
        draw = self.draw
        while self.running(4.0):
            name, node = draw.choice(["mosaic", "comb"]), self.home
            shape = FAMILIES[name].shape
            depth = [draw.choice([0, 0, 3, 8]), shape[0] - draw.choice([0, 0, 1, 7]), 1]
            sizes = (
                [draw.randint(1, 2), draw.randint(1, 3)]
                if name == "mosaic"
                else [draw.randint(1, 3)]
            )
            corners = list(
                itertools.product(*(range(0, n - s + 1, s) for n, s in zip(shape[1:], sizes)))
            )
            chosen = draw.sample(corners, min(draw.randint(2100, 4500), len(corners) * 4 // 5))
            if draw.random() < 0.5:
                chosen.sort()
            boxes = [[depth, *([at, at + s, 1] for at, s in zip(each, sizes))] for each in chosen]
            self.transact(node, lambda: [(self.open(node, name), "write", box) for box in boxes])

    def cutter(self):
        if self.number == 0:
            self.become(USERS[0])
        draw = self.draw
        while self.running(0.08):
            name, node = draw.choice([*TILED, "mosaic", "field", "smooth"]), self.home
            box = random_box(draw, FAMILIES[name].shape)
            if draw.random() < 0.85:
                self.scribble(node, lambda: (self.open(node, name), box))
                continue
            names = draw.sample(TILED, 3)
            boxes = [random_box(draw, FAMILIES[each].shape) for each in names]
            intents = ["read", "update", "write"]
            self.transact(
                node, lambda: [(self.open(node, n), *r) for n, *r in zip(names, intents, boxes)]
            )

    def nibbler(self):
        """Short runs across the tiles, each of which splits a few and replaces hardly anything."""
        draw = self.draw
        while self.running(0.02):
            node, name = self.any_node(), draw.choice(["mosaic", "comb", "comb"])
            *outer, last = FAMILIES[name].shape
            box = [*(span(draw, n, 1) for n in outer), span(draw, last, 60)]
            self.assign(node, lambda: (self.open(node, name), box))

    def sweeper(self):
        """Dozens of ranks on all nodes, open at once: each with its commit, or as one batch.

        From the third sweeper on, there are four times the ranks, on one or two nodes. So they
        take their locks and commit jointly, and their tiles become mosaics.
        """
        draw, is_dense = self.draw, self.number >= 2
        while self.running(1.2):
            name = draw.choice(
                ["field", "smooth", "field", "smooth", "mosaic", "shelf/a", "shelf/b"]
            )
            shape = FAMILIES[name.split("/")[0]].shape
            grids = {
                4: [
                    (6, 4, 1, 1),
                    (1, 1, 4, 5),
                    (1, 1, 2, 3),
                    (1, 2, 3, 3),
                    (2, 2, 2, 2),
                    (1, 1, 1, 18),
                ],
                3: [
                    (36, 1, 1),
                    (18, 1, 1),
                    (1, 4, 5),
                    (1, 2, 3),
                    (2, 3, 3),
                    (1, 20, 1),
                    (1, 1, 17),
                ],
            }
            *slow, fast = draw.choice(grids[len(shape)])
            grid = [*map(min, [*slow, 4 * fast if is_dense else fast], shape)]
            nodes = draw.sample(range(self.nodes), draw.choice([1, 1, 2])) if is_dense else None
            cuts = [[n * i // k for i in range(k + 1)] for n, k in zip(shape, grid)]
            sides = [[[a, b, 1] for a, b in itertools.pairwise(each)] for each in cuts]
            boxes = [list(each) for each in itertools.product(*sides)]
            if draw.random() < 0.5:  # Only some of it, so that another sweep can go on beside it.
                boxes = (
                    boxes[slice(*span(draw, len(boxes)))]
                    if draw.random() < 0.5
                    else boxes[draw.randrange(2) :: 2]
                )
            if draw.random() < 0.5:
                self.sweep(name, boxes, None, None, nodes=nodes)
                continue
            node, late = self.any_node(), None
            with self.call("batch", node) as (op, note), contextlib.ExitStack() as stack:
                batch = stack.enter_context(self.pool(node).batch())
                note(tb=now(), id=batch.id, version=batch.version)
                self.sweep(name, boxes, op, batch.id, nodes=nodes)
                time.sleep(draw.choice([0, 0, 1]))
                again = [
                    random_box(draw, shape, steps="/" not in name) for _ in range(draw.randrange(5))
                ]
                self.sweep(name, again, op, batch.id, at_once=False)
                if draw.random() < 0.3:  # One more part races with the batch's end.
                    late = threading.Thread(target=self.sweep, args=(name, boxes[:1], op, batch.id))
                    late.start()
                    time.sleep(draw.random() * 0.05)
                if draw.random() < 0.1:
                    raise Abort
                self.ring(node)
                note(te=now())
                stack.close()
                note(cv=batch.committed_version, at=list(batch.appended_at))
            if late:
                late.join()

    def reader(self):
        """Goes from node to node, so that it meets those that know nothing of the map."""
        if self.number == 0:
            self.become(USERS[1])
        draw = self.draw
        while self.running(0.25):
            node, names = (
                self.any_node(),
                draw.sample([*TILED, "mosaic", "comb"], draw.choice([1, 1, 2])),
            )
            boxes = [
                None if draw.random() < 0.6 else random_box(draw, FAMILIES[n].shape) for n in names
            ]
            if draw.random() < 0.2:
                names, boxes = [*names, "log"], [*boxes, None]
            plan = lambda: [(self.open(node, name), "read", box) for name, box in zip(names, boxes)]
            self.transact(node, plan, view=draw.random() < 0.3)

    def raker(self):
        """Splits tiles a few at a time, while threads read just those, cold, in a snapshot."""
        name, first = "rake", 0

        def read(node, fixed, since, done):
            while not done.is_set() and self.running(0.005):
                box = [[63, 64, 1], [max(0, first - 80), first + 20, 1]]
                plan = lambda: [(Handle(fixed[name], name), "read", box)]
                self.transact(node, plan, snapshot=True, since=since)

        while self.running(0.1):
            node, fixed, done = self.any_node(), None, threading.Event()
            teeth = [[[0, 64, 1], [n, n + 1, 1]] for n in range(0, 10_000, 2)]
            self.transact(node, lambda: [(self.open(node, name), "write", box) for box in teeth])
            with self.call("pin", node := self.outsider()) as (pin, _):
                fixed = self.pool(node).snapshot(name)
            with ThreadPoolExecutor(3) as threads:
                for first in range(0, 1200 if fixed else 0, 20):
                    via = self.any_node()
                    self.assign(
                        via, lambda: (self.open(via, name), [[1, 2, 1], [first, first + 20, 1]])
                    )
                    if first == 0:
                        self.one(node, name, "read", [[0, 1, 1]] * 2)
                        [threads.submit(read, node, fixed, pin["t0"], done) for _ in range(3)]
                    if not self.running(0.3):
                        break
                done.set()

    def archivist(self):
        """Reads one old version again and again. Nodes cache the newest map, so each is cold."""
        draw = self.draw
        while self.running(0.1):
            name, fixed = draw.choice(["mosaic", "comb", "field"]), None
            with self.call("pin", node := self.outsider()):
                fixed = self.pool(node).snapshot(name)
            since, deadline = now(), now() + draw.uniform(8, 25)
            for turn in itertools.count():
                if not fixed or now() > deadline or not self.running(0.05):
                    break
                if turn % 50 == 3:
                    self.one(node, name, "read", [[0, 1, 1]] * len(FAMILIES[name].shape))
                box = [span(draw, FAMILIES[name].shape[0], 2), *whole(name)[1:]]
                box[-1] = span(draw, box[-1][1]) if draw.random() < 0.5 else box[-1]
                plan = lambda: [(Handle(fixed[name], name), "read", box)]
                if (
                    self.transact(node, plan, snapshot=True, since=since)["result"] != "ok"
                    and draw.random() < 0.2
                ):
                    break
