"""Users who run out of room or take all that they can get, and one who must not notice."""

import contextlib
import os
import threading
import time

import numpy as np

from ..client import Client
from ..log import now

GLUTTON, HOG, BYSTANDER = 60003, 60004, 60005
HOARDERS = 60008, 60009
QUOTA_MIB = 16
MIB = 1 << 20


def noise(mib):
    return np.frombuffer(os.urandom(MIB), "u1") ^ np.arange(mib, dtype="u1")[:, None]


class Neighbours(Client):
    def glutton(self):
        """Fills its quota, goes twice over a view that cannot fit, and deletes everything."""
        while self.command("quota", str(GLUTTON), f"{QUOTA_MIB}MiB").returncode:
            if not self.running(0.3):
                return
        self.become(GLUTTON)
        while self.running(0.5):
            self.clear("glutton")
            self.fill_quota()
            self.overflow()

    def fill_quota(self):
        stored, deadline = [], now() + 60
        while self.running(0.05) and len(stored) * 3 <= QUOTA_MIB:
            with self.call("store", node := self.any_node(), quota=QUOTA_MIB) as (op, note):
                array = self.pool(node).create(f"glutton/{op['op']}", (3, MIB), "u1")
                array[:] = values = noise(3)
                stored.append((array.name, values))
                note(stored=3 * len(stored))
            if op["result"] == "NoSpace" and stored:
                break
            if op["result"] == "NoSpace" and now() > deadline:
                text = f"a user who deleted everything had no room for a minute: {op}"
                return self.log(trouble=69, text=text, t=now())
            time.sleep(op["result"] != "ok")
        for name, values in stored:
            with self.call("look", node := self.any_node(), is_full=True) as (_, note):
                note(intact=bool((self.pool(node).open(name)[:] == values).all()))

    def overflow(self):
        mib = self.draw.choice([24, 300])
        node = self.any_node()
        with self.call("overflow", node, view=True, quota=QUOTA_MIB) as (op, note):
            array = self.pool(node).create(f"glutton/{op['op']}", (mib, MIB), "u1")
            with array.write() as view:
                for row in view:
                    row[:] = noise(1)
                view += 1
            note(stored=mib)
        if op["result"] == "NoSpace":
            with self.call("look", node := self.any_node()) as (_, note):
                note(is_blank=not self.pool(node).open(f"glutton/{op['op']}")[::7, :9].any())

    def clear(self, prefix):
        while True:
            with self.call("clear", node := self.any_node(), is_full=True) as (op, _):
                for name in self.pool(node).list(prefix):
                    self.pool(node).delete(name)
            if op["result"] == "ok" or not self.running(0.3):
                return

    def hog(self):
        """Takes one thing until it is turned down, keeps it for a while, and gives it back.

        To fill the flash soon: `--flash 128MiB --ballast 8 --roles hog,bystander,weigher`.
        """
        self.become(HOG)
        ways = [self.take_flash, self.take_directory, self.take_connections, self.take_locks]
        while self.running(0.5):
            ways.append(take := ways.pop(0))
            with contextlib.ExitStack() as held:
                with self.call("hog", node := self.any_node(), way=take.__name__):
                    deadline = now() + 30
                    while self.running() and now() < deadline:
                        take(node, held)
                time.sleep(5)
            self.clear("hog")

    def hoarder(self):
        """Keeps as much of the directory as it may. Two of them fill over half of it."""
        self.become(HOARDERS[self.number])
        while self.running():
            with self.call("hog", node := self.any_node(), way="hoard") as (op, _):
                self.take_directory(node, None)
            if op["result"] == "NoSpace":
                return

    def take_flash(self, node, _held):
        """Its call has many writes, so each is noted by itself."""
        array, values = self.pool(node).create(f"hog/{next(self.calls)}", (8, MIB), "u1"), noise(8)
        start, result = now(), "ok"
        try:
            array[:] = values
        except self.sp.Error as error:
            result = type(error).__name__
            raise
        finally:
            self.log(took=array.name, role=self.role, node=node, t0=start, t1=now(), result=result)

    def take_directory(self, node, _held):
        self.pool(node).create(f"hog/{next(self.calls)}", 1, attrs={"text": "x" * 500_000})

    def take_connections(self, node, held):
        pool = self.sp.connect(self.dir, node=node)
        pool.list("hog")
        held.callback(lambda: pool)

    def take_locks(self, node, held):
        array = self.pool(node).create(f"hog/{next(self.calls)}", (2, 4000), "u1")
        columns = [array.write(np.s_[:, n]) for n in range(0, 4000, 2)]
        txn = self.pool(node).transaction(*columns).copying()
        txn.__enter__()
        held.callback(self.abort, txn)

    def abort(self, txn):
        with contextlib.suppress(self.sp.Error):
            txn.__exit__(self.sp.Refused, self.sp.Refused("aborted"), None)

    def bystander(self):
        """On each node, new connections that make, write, read and delete a small array."""
        self.become(BYSTANDER)

        def work(node):
            while self.running(0.5):
                with self.call("bystand", node) as (op, note):
                    pool, values = self.sp.connect(self.dir, node=node), noise(1)[0, : 1 << 16]
                    array = pool.create(f"bystander/{op['op']}", len(values), "u1")
                    array[:] = values
                    note(intact=bool((array[:] == values).all()))
                    pool.delete(array.name)

        threads = [threading.Thread(target=work, args=(n,)) for n in range(self.nodes)]
        for each in threads:
            each.start()
        for each in threads:
            each.join()
