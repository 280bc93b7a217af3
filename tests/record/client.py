"""What all roles share: calls and transactions that record themselves."""

import contextlib
import ctypes
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from .log import Log, now
from .stamps import FAMILIES, attribute, extent, index, pack, stamp, whole

COMMAND = shutil.which("saltpan", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")

USERS = (60001, 60002)
# With `--login`, these roles make some of their calls on a node that only runs programs.
COMMUTERS = (
    "cutter",
    "sweeper",
    "reader",
    "holder",
    "appender",
    "forecaster",
    "scratcher",
    "browser",
)


class Abort(Exception):
    pass


class Handle:
    """An array. `key` names its history: a dataset's goes by name, any other by identity."""

    def __init__(self, array, family, key=None):
        self.array, self.family, self.swapped = array, family, FAMILIES[family].swapped
        identity = array.__dask_tokenize__()[2]
        self.key = key or (family if "/" in family else f"{family}#{identity}")

    def index(self, box):
        return ... if box is None else index([box[1], box[0], *box[2:]] if self.swapped else box)

    def turn(self, values):
        return values.swapaxes(0, 1) if self.swapped else values


class Client:
    def __init__(self, dir, role, number, life, seed, nodes):
        import saltpan

        self.sp, self.dir, self.role, self.number, self.life = saltpan, dir, role, number, life
        self.nodes, self.log = nodes, Log(dir, f"{life}-{role}")
        self.draw = random.Random(f"{seed} {role} {number} {life}")
        self.home = random.Random(f"{seed} {role} {number}").randrange(nodes)
        if role in COMMUTERS and number == 1:
            self.home = int(os.environ.get("RECORD_CHECK_LOGIN", self.home))
        self.calls, self.pools, self.handles = itertools.count(life << 18), {}, {}
        self.bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)

    def running(self, rest=0.0):
        time.sleep(self.draw.expovariate(1 / rest) if rest else 0)
        return not os.path.exists(f"{self.dir}/stop")

    @property
    def datasets(self):
        return os.environ.get("RECORD_CHECK_DATASETS", "days,casts").split(",")

    def any_node(self):
        login = os.environ.get("RECORD_CHECK_LOGIN")
        if login and self.role in COMMUTERS and self.draw.random() < 0.3:
            return int(login)
        return self.draw.randrange(self.nodes)

    def pool(self, node):
        if node not in self.pools:
            self.pools[node] = self.sp.connect(self.dir, node=node)
        return self.pools[node]

    def open(self, node, name, family=None, fresh=False):
        if fresh or (node, name) not in self.handles:
            self.handles[node, name] = Handle(self.pool(node).open(name), family or name)
        return self.handles[node, name]

    def ring(self, node):
        """Lets a fault be aimed at this node, in the middle of the call that follows."""
        with contextlib.suppress(OSError):
            self.bell.sendto(f"{self.role} {node} {self.life}".encode(), f"{self.dir}/bell")

    def become(self, uid):
        if os.geteuid() == 0 and not os.environ.get("RECORD_CHECK_ONE_USER"):
            os.setgroups([]), os.setgid(uid), os.setuid(uid)
            ctypes.CDLL(None).prctl(4, 1)  # Dumpable, as after an exec.
            ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # Dies with its parent.

    @contextlib.contextmanager
    def call(self, kind, node, **facts):
        """Records a call, and how it ended. If that is in doubt, it asks."""
        op = {"op": next(self.calls)}

        def note(**more):
            op.update(more)
            self.log(op=op["op"], **more)

        facts |= {"caller": os.geteuid()}
        note(kind=kind, role=self.role, life=self.life, node=node, t0=now(), **facts)
        try:
            yield op, note
            note(t1=now(), result="ok")
        except Exception as error:
            is_odd = not isinstance(error, (self.sp.Error, Abort))
            text = traceback.format_exc()[-900:] if is_odd else str(error)[:300]
            # A conflict is both `Refused` and `Unavailable`, and is held to the rules for those.
            is_conflict = isinstance(error, self.sp.errors.Conflict)
            result = "Refused" if is_conflict else type(error).__name__
            note(t1=now(), result=result, error=text, reason=getattr(error, "reason", None))
            if kind in ("dataset", "restore"):
                note(within=[each.name for each in traceback.extract_tb(error.__traceback__)][-7:])
            if isinstance(error, self.sp.OutcomeUnknown):
                note(doubt=error.id)
                self.ask(op, error.id)
            elif isinstance(error, self.sp.Unavailable | self.sp.InDoubt):
                time.sleep(0.2)

    def ask(self, op, id):
        deadline, text = now() + 120, ""
        while now() < deadline:
            try:
                op["outcome"] = self.pool(self.any_node()).outcome(id)
                return self.log(asked=op["op"], answer=op["outcome"], t=now())
            except (self.sp.Unavailable, self.sp.OutcomeUnknown, self.sp.InDoubt) as error:
                text = str(error)
                time.sleep(0.3)
            except self.sp.Error as error:
                return self.log(
                    asked=op["op"], answer=type(error).__name__, t=now(), error=str(error)
                )
        self.log(asked=op["op"], answer="Unavailable", t=now(), error=text)

    def saw(self, op, handle, box, raw, how, **facts):
        writers, found, samples = attribute(handle.family, box, raw)
        facts |= {"found": found, "garbage": samples, "seen": pack(writers), "t": now()}
        self.log(read=op["op"], array=handle.key, box=box, how=how, **facts)

    def transact(self, node, plan, *, view=False, abort=False, gate=None, batch=None, **facts):
        """`plan()` gives (handle, intent, box) for each range: rows to append, None to read all."""
        draw, kept = self.draw, facts.pop("kept", None)
        with self.call("txn", node, view=view, **facts) as (op, note):
            ranges = plan()
            note(intents=sorted({(h.key, intent) for h, intent, _ in ranges}), ranges=len(ranges))
            declared = [
                h.array.append(box)
                if intent == "append"
                else getattr(h.array, intent)(h.index(box))
                for h, intent, box in ranges
            ]
            txn = self.pool(node).transaction(*declared, timeout=20, batch=batch)
            note(tq=now())
            with txn if view else txn.copying() as views:
                note(tb=now(), id=txn.id, version=txn.version)
                effects, locks, shapes = [], [], txn.shapes
                for number, (h, intent, box) in enumerate(ranges):
                    shape, is_all = shapes[number], box is None
                    rows = shape[h.swapped]
                    if is_all or intent == "append":
                        box = whole(h.family, rows)
                    elif rows < extent(box)[0]:  # The array has been shortened.
                        if intent != "read":
                            past_end = [h.key, h.array.name, box[0], rows]
                            note(past_ends=[*op.get("past_ends", ()), past_end])
                        box = [[box[0][0], box[0][0] + rows * box[0][2], box[0][2]], *box[1:]]
                    if intent in ("read", "update") and (rows or is_all):
                        values = views[number] if view else np.empty(shape, "u8")
                        if not view:
                            txn.read_into(values, range=number)
                        if kept is None or intent == "update":
                            self.saw(op, h, box, h.turn(values), intent, all=is_all)
                    if kept is not None:
                        kept.append((op, h, intent, box, views[number]))
                    if intent == "read" or not rows:
                        continue
                    if intent != "append":
                        locks.append([h.key, box])
                    values = stamp(h.family, op["op"], box, intent == "append")
                    first, _, step = box[0]
                    cut = draw.randrange(rows + 1) if draw.random() < 0.15 else rows
                    if intent == "append" or h.swapped or "secret" in facts or kept is not None:
                        cut = rows
                    head = [[first, first + cut * step, step], *box[1:]]
                    tail = [[first + cut * step, first + rows * step, step], *box[1:]]
                    how = "append" if intent == "append" else "stamp"
                    effects += [[h.key, how, head]] * bool(cut)
                    if view:
                        h.turn(views[number])[:cut] = values[:cut]
                    elif cut:
                        txn.write_from(h.turn(values[:cut]), range=number)
                    if cut < rows and ((view and intent == "write") or draw.random() < 0.5):
                        # Else the rest keeps its value.
                        is_untouched = view and intent == "write" and FAMILIES[h.family].fill
                        effects.append([h.key, "fill" if is_untouched else "zero", tail])
                        if not view:
                            txn.write_from(values[cut:] * 0, start=values[:cut].size, range=number)
                        elif intent == "update":
                            views[number][cut:] = 0
                note(effects=effects, locks=locks)
                if gate:
                    gate()
                if abort:
                    raise Abort
                if effects:
                    self.ring(node)
                note(te=now())
            note(cv=txn.committed_version, sv=txn.staged_version, at=list(txn.appended_at))
        return op

    def assign(self, node, plan):
        """`a[i] = x`, which tells no version."""
        with self.call("assign", node) as (op, note):
            h, box = plan()
            values = h.turn(stamp(h.family, op["op"], box))
            note(effects=[[h.key, "stamp", box]], te=now())
            self.ring(node)
            h.array[h.index(box)] = values

    def one(self, node, name, intent, box, **options):
        return self.transact(node, lambda: [(self.open(node, name), intent, box)], **options)

    def scribble(self, node, plan):
        """Changes a box in any of the ways that there are."""
        draw = self.draw
        if draw.random() < 0.3:
            return self.assign(node, plan)
        intent = draw.choice(["write", "update"])
        ranges = lambda: [(h, intent, box) for h, box in [plan()]]
        self.transact(node, ranges, view=draw.random() < 0.3, abort=draw.random() < 0.05)

    def sweep(self, name, boxes, batch_op, batch, at_once=True, nodes=None):
        draw, family = self.draw, name.split("/")[0]
        shape = FAMILIES[family].shape
        barrier, view = threading.Barrier(max(1, len(boxes))), draw.random() < 0.2
        facts = {"part_of": batch_op["op"]} if batch else {}

        def gate():
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait(2 * at_once)

        def rank(box):
            node = draw.choice(nodes) if nodes else self.any_node()

            def plan():
                h = self.open(node, name, family, fresh=family == "shelf")
                ranges = [(h, "update" if draw.random() < 0.3 or not at_once else "write", box)]
                if draw.random() < 0.3:
                    halo = [[max(0, a - 1), min(n, b + 1), 1] for (a, b, _), n in zip(box, shape)]
                    ranges.append((h, "read", halo))
                if draw.random() < 0.15:
                    ranges.append(
                        (
                            h if family == "shelf" else self.open(node, "log"),
                            "append",
                            draw.randint(1, 3),
                        )
                    )
                return ranges

            abort = draw.random() < 0.03
            self.transact(node, plan, view=view, gate=gate, batch=batch, abort=abort, **facts)

        with ThreadPoolExecutor(max(1, len(boxes))) as threads:
            list(threads.map(rank, boxes))

    def command(self, *words):
        env = os.environ | {"SALTPAN_SOCKET": f"{self.dir}/run/node-{self.any_node()}.sock"}
        return subprocess.run([COMMAND, *words], env=env, capture_output=True, text=True)

    def saltpan(self, *words):
        return self.command(*words).stdout

    def outsider(self):
        """A node without a vote, which has to ask others for maps."""
        nodes = json.loads(self.saltpan("status", "--json") or "{}").get("nodes", [])
        return self.draw.choice(
            [n["id"] for n in nodes if n["answering"] and not n["voter"]] or [self.any_node()]
        )

    def read_dataset(self, node, name, **facts):
        import xarray as xr

        with self.call("open_dataset", node, name=name, **facts) as (op, note):
            note(tq=now())
            with self.pool(node).snapshot(name) as fixed:
                note(tb=now(), version=fixed.version)
                data = xr.open_dataset(name, engine="saltpan", snapshot=fixed).load()
                note(dims=sorted(data.dims), names=sorted(data.variables))
                for v in "uv":
                    h = Handle(fixed[f"{name}/{v}"], f"{name}/{v}")
                    values = h.turn(data[v].values)
                    self.saw(op, h, whole(h.family, len(values)), values, "read", all=True)
        return op


def create(pool, name, family):
    spec = FAMILIES[family]
    pool.create(name, spec.shape, "u8", fill_value=spec.fill, mode=0o666, scratch=name == "scratch")
