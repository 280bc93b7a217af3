"""Roles that wait for locks."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..log import now
from ..stamps import FAMILIES
from .trials import Trials

TIMEOUT_S = 30


class Locks(Trials):
    def locker(self):
        """Makes cycles and queues of locks, and ends waits by a timeout and by Ctrl-C."""
        signal.signal(signal.SIGINT, signal.default_int_handler)
        self.rounds(self.cycle, self.batch_cycle, self.queue, self.give_up)

    def lock(self, node, name, at, timeout=TIMEOUT_S, batch=None):
        pool = self.pool(node)
        return pool.transaction(pool.open(name).update(at), timeout=timeout, batch=batch).copying()

    def take(self, *words, **options):
        with self.lock(*words, **options) as txn:
            txn.write_from(np.ones(1, "u1"))
        return txn.committed_version

    def await_waiters(self, name, count):
        deadline = now() + 5
        while self.saltpan("locks", name).count(" waits ") < count:
            if now() > deadline:
                return False
        return True

    def judge_cycle(self, op, waits, nodes):
        """Somebody gets `Deadlock`, unless a fault has broken the cycle."""
        errors = [each.exception() for each in waits]
        for each in errors:
            if each and not isinstance(each, (self.sp.Error, threading.BrokenBarrierError)):
                raise each
        ends = sorted(type(each).__name__ if each else "ok" for each in errors)
        is_stuck = "Deadlock" not in ends and now() - op["t0"] > TIMEOUT_S
        self.claim(op, [26], "a cycle waited for its timeout", is_stuck, False, needs=nodes)
        self.claim(op, [26], "a cycle ended otherwise", ends, ["Deadlock", "ok"], needs="calm")

    def cycle(self, op, node, name):
        self.pool(node).create(name, (2, 1), "u1")
        nodes, both = [node, self.any_node()], threading.Barrier(2)

        def cross(side):
            with self.lock(nodes[side], name, side):
                both.wait(TIMEOUT_S / 2)
                self.take(nodes[side], name, 1 - side)

        with ThreadPoolExecutor(2) as threads:
            waits = [threads.submit(cross, side) for side in range(2)]
        self.judge_cycle(op, waits, nodes)

    def batch_cycle(self, op, node, name):
        """A thread waits for another, which then waits for a part of the first one's batch."""
        self.pool(node).create(name, (2, 1), "u1")
        is_held, opened = threading.Event(), []

        def open_batch():
            with self.pool(node).batch() as batch:
                opened.append(batch)
                is_held.wait(TIMEOUT_S / 2)
                self.take(node, name, 0)

        def cross():
            with self.lock(node, name, 0):
                is_held.set()
                if self.await_waiters(name, 1):
                    threads.submit(self.take, node, name, 1, batch=opened[0]).result()
                    return self.take(node, name, 1)
                raise threading.BrokenBarrierError

        with ThreadPoolExecutor(3) as threads:
            waits = [threads.submit(open_batch), threads.submit(cross)]
            errors = [each.exception() for each in waits]
        if not isinstance(errors[1], threading.BrokenBarrierError):
            self.judge_cycle(op, waits, [node])

    def queue(self, op, node, name):
        self.pool(node).create(name, (1, 1), "u1")
        waits, is_queued = [], True
        with ThreadPoolExecutor(3) as threads, self.lock(node, name, 0):
            for count in (1, 2, 3):
                waits.append(threads.submit(self.take, self.any_node(), name, 0))
                is_queued = is_queued and self.await_waiters(name, count)
        versions = [each.result() for each in waits]
        if is_queued:
            self.claim(op, [26], "locks came out of turn", versions, sorted(versions), needs="calm")

    def give_up(self, op, node, name):
        """This thread waits behind another's lock, until its timeout and then until Ctrl-C."""
        self.pool(node).create(name, (1, 1), "u1")
        is_held, is_over, other = threading.Event(), threading.Event(), self.any_node()

        def hold():
            with self.lock(other, name, 0):
                is_held.set()
                is_over.wait(TIMEOUT_S)

        def wait(timeout):
            start, errors = now(), (self.sp.Unavailable, KeyboardInterrupt)
            end = self.answer(lambda: self.take(node, name, 0, timeout), *errors)
            return end, now() - start < 10

        with ThreadPoolExecutor(1) as threads, contextlib.ExitStack() as stack:
            stack.callback(is_over.set)
            holder = threads.submit(hold)
            if not is_held.wait(10):
                return
            timed = wait(0.5)
            ctrl_c = threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT])
            interrupted = "ok", True
            with contextlib.suppress(KeyboardInterrupt):  # It comes late if the wait has ended.
                try:
                    ctrl_c.start()
                    interrupted = wait(TIMEOUT_S)
                finally:
                    ctrl_c.join(), time.sleep(0.2)
        holder.result()
        self.claim(op, [26], "a timeout ended no wait", timed, ("Unavailable", True), needs="calm")
        wanted = "KeyboardInterrupt", True
        self.claim(op, [26], "Ctrl-C ended no wait", interrupted, wanted, needs="calm")

    def successor(self):
        """Waits for a lock whose holder's node is then paused."""
        name = self.persist("make", self.make_lock)
        node, other = self.draw.sample(range(self.nodes), 2)

        def follow():
            os.symlink(str(node), f"{self.dir}/asleep")
            start = now()
            self.persist("follow", lambda _: self.take(other, name, 0))
            return now() - start

        with self.call("hold", node) as (op, _), ThreadPoolExecutor(1) as threads:
            with self.lock(node, name, 0) as txn:
                took = threads.submit(follow).result()
                self.claim(op, [25], "a silent node kept a lock for over 10 s", took < 10.5, True)
                txn.write_from(np.ones(1, "u1"))
            self.claim(op, [25], "a paused holder committed after its successor", "ok")

    def make_lock(self, pool):
        return pool.create(f"successor/{next(self.calls)}", (1, 1), "u1").name

    def crowd(self):
        """1,000 writers on all nodes, each with its own tile, who end at one barrier."""
        depth = [0, FAMILIES["mosaic"].shape[0], 1]
        corners = [(y, x) for y in range(0, 40, 2) for x in range(0, 350, 7)]
        boxes = [[depth, [y, y + 2, 1], [x, x + 7, 1]] for y, x in corners]
        while self.running(1.0):
            barrier = threading.Barrier(len(boxes))

            def gate():
                with contextlib.suppress(threading.BrokenBarrierError):
                    barrier.wait(60)

            def write(box):
                return self.one(self.any_node(), "mosaic", "write", box, gate=gate)["result"]

            with self.call("crowd", 0) as (op, _), ThreadPoolExecutor(len(boxes)) as threads:
                ends = sorted({*threads.map(write, boxes)}), barrier.broken
                self.claim(op, [11], "a crowd did not commit", ends, (["ok"], False), needs="calm")
