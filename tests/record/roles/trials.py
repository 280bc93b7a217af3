"""What the roles share that try one thing at a time, and know what the answer has to be."""

import contextlib
import os
import sys

from ..client import Client
from ..log import now


class Trials(Client):
    def claim(self, op, promises, kind, got, *allowed, needs=None):
        """Records an answer and the right ones. It `needs` "calm", or these nodes unharmed."""
        facts = {"promises": promises, "kind": kind, "got": got, "allowed": allowed}
        self.log(claim=op["op"], **facts, needs=needs, t=now())

    def answer(self, action, *errors):
        """The name of the error that `action` raises, of those given, or else "ok"."""
        try:
            action()
        except errors as error:
            return type(error).__name__
        return "ok"

    def persist(self, kind, action):
        """Calls `action(pool)` on one node after another until it succeeds, or the run is over."""
        while True:
            with self.call(kind, node := self.any_node()):
                return action(self.pool(node))
            if not self.running(0.3):
                sys.exit(0)

    def remove(self, prefix):
        def empty(pool):
            for name in pool.open_group(prefix).children if pool.list_groups(prefix) else ():
                pool.delete(name, recursive=True)

        self.persist("tidy", empty)

    def rounds(self, *trials, rest=1.0):
        """Calls each trial in turn, with its call, its node and a name that nothing has yet."""
        prefix = f"{self.role}{self.number}"
        while True:
            for trial in trials:
                if not self.running(rest):
                    return
                with self.call(trial.__name__, node := self.any_node()) as (op, note):
                    self.note = note
                    trial(op, node, f"{prefix}/{op['op']}")
                self.remove(prefix)

    @contextlib.contextmanager
    def acting_as(self, uid, node):
        """A connection of another user, which is not to be used after the block."""
        os.setegid(uid), os.seteuid(uid)
        try:
            yield self.sp.connect(self.dir, node=node)
        finally:
            os.seteuid(0), os.setegid(0)

    def fork(self, action):
        """Returns a child that exits with 0 if `action` returns, and with 1 if it raises."""
        if child := os.fork():
            return child
        try:
            action()
        finally:
            os._exit(sys.exc_info()[0] is not None)

    def reap(self, child):
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
