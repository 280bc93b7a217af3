"""Roles that aim two kinds of request at each other, on an array of their own."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..client import USERS, Client
from ..stamps import whole


class Races(Client):
    def make(self, name, shape, dtype, **options):
        """Returns the name of a new array, or None if the run is over."""
        while self.running(0.1):
            with self.call("make", node := self.any_node()) as (op, _):
                self.pool(node).create(f"{name}/{op['op']}", shape, dtype, **options)
                return f"{name}/{op['op']}"

    @contextlib.contextmanager
    def beside(self, *works):
        """Runs each again and again, in a thread, until the run is over."""

        def repeat(work):
            while self.running(0.1):
                work()

        with ThreadPoolExecutor(len(works)) as threads:
            futures = [threads.submit(repeat, work) for work in works]
            yield
        for each in futures:
            each.result()

    def historian(self):
        """Reads at versions from during a restore, by naming them, as C and Rust programs can."""
        from saltpan.housekeeping import restore_snapshot

        def restore():
            with self.call("revive", via := self.any_node()):
                restore_snapshot(self.pool(via), label, name)

        name = self.make("relic", 4, "u1")
        while self.running(0.1):
            with self.call("make", node := self.any_node()) as (op, _):
                self.pool(node).open(name)[:] = 1
                self.pool(node).create_snapshot(label := f"relic-{op['op']}", name)
                break
        with ThreadPoolExecutor(32) as threads:
            while self.running(0.5):
                restoring, versions = threads.submit(restore), set()
                with self.call("pin", node := self.any_node()), contextlib.ExitStack() as stack:
                    while not restoring.done() and len(versions) < 32:
                        versions.add(stack.enter_context(self.pool(node).batch()).version)
                    restoring.result()
                    list(threads.map(lambda each: self.read_at(node, name, each), versions))
                    last = stack.enter_context(self.pool(node).batch()).version
                    self.read_at(node, name, last, is_after=True)
                restoring.result()

    def read_at(self, node, name, version, **facts):
        from saltpan.array import Array, Pin

        with self.call("relic", node, named=version, **facts) as (_, note):
            pool = self.pool(node)
            note(relic=Array(pool, pool._connection().open(name), Pin(version))[:].tolist())

    def accountant(self):
        """Updates the whole of an array that grows, while a reader notes its length."""
        if not (name := self.make("ledger", 1, "u8")):
            return

        def use(intent, *words, hold=0.0):
            with self.call("ledger", node := self.any_node(), name=name, use=intent) as (_, note):
                txn = getattr(self.pool(node).open(name), intent)(*words, timeout=20)
                with txn.copying():
                    note(rows=txn.shapes[0][0], read_at=txn.version)
                    time.sleep(hold)
                    if intent != "read":
                        txn.write_from(np.ones(txn.shapes[0], "u8"))
                note(made_at=txn.committed_version)

        with self.beside(lambda: use("append", 1), lambda: use("read")):
            while self.running(0.1):
                use("update", hold=self.draw.random() * 0.2)

    def looker(self):
        """Looks for a commit that has returned, while batches are published to another row."""
        name, since = self.make("beacon", (2, 8000), "u1"), None
        while not since and self.running(0.1):
            with self.call("make", node := self.any_node()):
                array = self.pool(node).open(name)
                with (txn := array.read(0)).copying():
                    pass
                array[0] = 1
                since = txn.version

        def publish():
            via = self.any_node()
            with self.call("publish", via) as (_, note), self.pool(via).batch() as batch:
                comb = self.pool(via).open(name).write(np.s_[1, ::2])
                try:
                    with self.pool(via).transaction(comb, batch=batch, timeout=20).copying() as txn:
                        txn.write_from(np.ones(4000, "u1"))
                except self.sp.NotFound as error:  # The batch's end call shows whether it is gone.
                    note(missed=str(error), batch=batch.id)

        with self.beside(publish):
            while self.running(0.01):
                with self.call("peek", node := self.any_node()):
                    array = self.pool(node).open(name)
                    for _ in range(20):
                        array.wait_for_change(0, since=since, timeout=0)

    def columnist(self):
        """Sets one column through a view of the whole array, which touches a page in each row."""
        self.become(USERS[0])
        lengths = [300_000, 3000, 30_000]
        while self.running(0.5):
            lengths.append(rows := lengths.pop(0))
            if not (name := self.make("tall", (rows, 2048), "f4")):
                return
            with self.call("column", node := self.any_node(), view=True, rows=rows) as (op, _):
                array = self.pool(node).open(name)
                with array.update() as view:
                    view[:, 0] = 1
            with self.call("look", node := self.any_node()) as (_, note):
                seen = np.unique(self.pool(node).open(name)[:: rows // 300, :2], axis=0).tolist()
                is_made = op["result"] == "ok" or op.get("outcome") == "committed"
                is_unsure = op["result"] == "OutcomeUnknown" and "outcome" not in op
                note(intact=seen == [[int(is_made), 0]] or (is_unsure and seen == [[1, 0]]))
                self.pool(node).delete(name)

    def renamer(self):
        """Many renames at once. Each goes through the log alone, ahead of its user's commits."""

        def rename(rank):
            with self.call("rename", node := self.any_node()) as (op, _):
                self.pool(node).create(draft := f"draft/{op['op']}", 1)
                self.pool(node).rename({draft: f"{draft}-{rank}"})
                self.pool(node).delete(f"{draft}-{rank}")

        with ThreadPoolExecutor(64) as threads:
            while self.running(2.0):
                list(threads.map(rename, range(64)))

    def sleeper(self):
        """Reads a view for the first time after its version was replaced and its node paused."""
        box, kept = whole("attic", 16), []
        node, other = self.draw.sample(range(self.nodes), 2)

        def overwrite():
            while self.one(other, "attic", "write", box)["result"] != "ok" and self.running(0.3):
                pass

        def sleep():
            overwrite()
            os.symlink(str(node), f"{self.dir}/asleep")
            while os.path.islink(f"{self.dir}/asleep") and self.running(0.1):
                pass
            op, handle, _, _, view = kept[0]
            self.saw(op, handle, box, view[:16], "kept")

        overwrite()
        while not kept and self.running(0.1):
            self.one(node, "attic", "read", None, view=True, kept=kept, gate=sleep)
