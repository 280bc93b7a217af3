"""Writes that cross each other, assignments, truncation and restoring, while nodes fail.

*Ranks* sweep one field in slabs, columns and tiles by turns, each with a commit of its own, while
readers read it. The record is replayed in the order of its versions, and every read must match.
An *owner* does anything at all to an array of its own, and compares it with NumPy as it goes.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
import zlib
from collections import Counter
from pathlib import Path

import numpy as np

import saltpan
from saltpan import housekeeping

from . import network
from .checks.history import History
from .checks.service import _STOPPED, LIMIT_S, _context, _excused, _harmed
from .client import create_arrays
from .cluster import Cluster, TroubleError
from .episodes import Nemesis
from .record import Log, read_all, read_events

NODES, RANKS = 8, 32
# From about 20 on, a rank's share is erasure coded instead of copied.
# That is off by default, as it multiplies the bytes to write and check; the gain was not measured.
# Set it after a change to coding or repair. See journal/checking-crossing-writes.md.
WIDTH = int(os.environ.get("SALTPAN_CROSSING_WIDTH", "1"))
FIELD, SHAPE, FILL = "crossing/field", (650, 1030 * WIDTH), 7
_PASSING = (saltpan.Unavailable, saltpan.Refused, saltpan.RangeLost, saltpan.OutcomeUnknown)


def index(box):
    return tuple(slice(*axis) for axis in box)


def values(stamp, shape):
    """Some are all zeros, or begin with them, since the pool stores zeros as holes."""
    data = np.random.default_rng(stamp).integers(1, 2 ** [32, 32, 6][stamp % 3], shape, "u4")
    data[: [len(data), len(data) // 2, 0, 0, 0, 0, 0][stamp % 7]] = 0
    return data


def share(shape, grid, rank):
    """One rank's box in a division of the first and last axes."""
    parts = [grid[0], *[1] * (len(shape) - 2), grid[1]]
    at = map(int, np.unravel_index(rank, parts))
    return [[n * i // k, n * (i + 1) // k] for n, k, i in zip(shape, parts, at, strict=True)]


def any_box(draw, shape, longest=10**9):
    starts = [draw.randrange(n) for n in shape]
    return [
        [i, min(n, i + draw.randint(1, min(n, longest)))]
        for i, n in zip(starts, shape, strict=True)
    ]


def patiently(call, *args):
    while True:
        with contextlib.suppress(*_PASSING):
            return call(*args)
        time.sleep(0.2)


def crc(data):
    return zlib.crc32(np.ascontiguousarray(data))


class Worker:
    field_name = FIELD

    def __init__(self, connect, records, node, name, seed, *, sync=True):
        self.pool, self.node, self.name = patiently(connect), node, name
        self.log = Log(records, node, name, sync=sync)
        self.draw = random.Random(f"{seed} {name} {self.log.path.stat().st_size}")
        self.field = patiently(self.pool.open, self.field_name)

    def loop(self, step, is_over):
        try:
            while not is_over():
                called = self.log.now()
                try:
                    step(self)
                except _PASSING as error:
                    self.log.add("error", called=called, error=type(error).__name__, why=str(error))
                    time.sleep(0.2)
        except Exception:
            self.log.add("wrong", what=traceback.format_exc())

    def settle(self):
        """Asks about the last write on record, if its end is not known."""
        last = [None, *(e for e in read_events(self.log.path) if e["e"] in ("put", "done"))][-1]
        if last and last["e"] == "put":
            self.resolve(last["id"])

    def resolve(self, id):
        if patiently(self.pool.outcome, id) == "committed":
            self.log.add("done", id=id, version=None, by=patiently(self.newest))
        else:
            self.log.add("done", id=id, refused=True)

    def newest(self):
        with self.field.read(np.s_[:0]).copying() as txn:
            return txn.version

    @contextlib.contextmanager
    def ending(self, txn, put):
        """Records how the transaction ended, once `put` has its id."""
        try:
            yield
        except saltpan.OutcomeUnknown as error:
            if put:  # Otherwise it is of a call within the block, and the transaction is aborted.
                self.log.add("end", since=put["t"])
                self.resolve(error.id)
            raise
        except _PASSING:
            if put:
                self.log.add("end", since=put["t"])
                self.log.add("done", id=put["id"], refused=True)
            raise
        self.log.add("end", since=put["t"])
        self.log.add("done", id=put["id"], version=txn.committed_version)

    def sweep(self, rank):
        grid = [(RANKS, 1), (1, RANKS), (RANKS, 1), (2, RANKS // 2)][int(time.time() / 2) % 4]
        box = share(SHAPE, grid, rank) if self.draw.random() < 0.97 else any_box(self.draw, SHAPE)
        intent, stamp = self.draw.choice(["write", "write", "update"]), self.draw.getrandbits(48)
        txn, put, called = getattr(self.field, intent)(index(box), timeout=20), {}, self.log.now()
        with self.ending(txn, put), txn.copying():
            if intent == "update":
                txn.read_into(seen := np.empty(txn.shapes[0], "u4"))
                self.log.add("read", box=box, version=txn.version, crc=crc(seen), called=called)
            txn.write_from(values(stamp, txn.shapes[0]))
            time.sleep(self.draw.random() * 0.4)
            self.log.add("put", id=txn.id, box=box, stamp=stamp, held=txn.version, locked=True)
            put |= {"id": txn.id, "t": self.log.now()}
        time.sleep(self.draw.random() * 0.6)

    def assign(self):
        box, stamp = (
            any_box(self.draw, SHAPE, self.draw.choice([1, 4, 60])),
            self.draw.getrandbits(48),
        )
        txn, put, floor = self.field.write(index(box)), {}, self.newest()

        def end(commit, end=txn._end):  # `a[i] = x` shows neither its id nor its version.
            self.log.add("put", id=txn.id, box=box, stamp=stamp, held=floor, locked=False)
            put.update(id=txn.id, t=self.log.now())
            try:
                end(commit)
            except saltpan.Refused:
                self.log.add("done", id=txn.id, refused=True)
                raise

        txn._end, self.field.write = end, lambda _: txn
        try:
            with self.ending(txn, put):
                self.field[index(box)] = values(stamp, [stop - start for start, stop in box])
        finally:
            del self.field.write
        time.sleep(self.draw.random())

    def read(self):
        box = self.draw.choice([[[0, n] for n in SHAPE], any_box(self.draw, SHAPE)])
        box = [[*axis, self.draw.choice([1, 1, 1, 3])] for axis in box]
        txn, called = self.field.read(index(box)), self.log.now()
        as_view = self.draw.random() < 0.3
        with txn if as_view else txn.copying() as opened:
            time.sleep(self.draw.choice([0, 0, 0, 0, 0.1, 0.1, 2]))
            seen = opened if as_view else np.empty(txn.shapes[0], "u4")
            if not as_view:
                txn.read_into(seen)
            self.log.add("read", box=box, version=txn.version, crc=crc(seen), called=called)
        time.sleep(0.1)

    def restore(self):
        """A copy must outlast its snapshot, and all that happens to the field."""
        name = f"{self.name}-{self.draw.getrandbits(32)}"
        try:
            version = self.pool.create_snapshot(name, "crossing").version
            time.sleep(self.draw.random())
            housekeeping.restore_snapshot(self.pool, name, "crossing", to=name)
        finally:
            with contextlib.suppress(saltpan.NotFound):
                patiently(self.pool.delete_snapshot, name)
        time.sleep(self.draw.random() * 8)
        seen = self.pool.open(f"{name}/field")[...]
        self.log.add("read", box=[[0, n] for n in SHAPE], version=version, crc=crc(seen), called=0)
        self.pool.delete(f"{name}/field")

    def own(self):
        Owner(self).live()


class Owner:
    """One array's life. A lock on its first row, held meanwhile, lets its commits be overlaid."""

    def __init__(self, worker):
        self.pool, self.draw, self.log = worker.pool, worker.draw, worker.log
        self.name = f"{worker.name}-{self.draw.getrandbits(32)}"
        *shape, last = self.draw.choice([(601, 700), (601, 2048), (321, 3, 400), (81, 9000)])
        shape = (*shape, last * self.draw.randint(1, WIDTH))
        fill = self.draw.choice([0, FILL])
        self.array = self.pool.create(f"{self.name}/a", shape, "u4", fill_value=fill)
        self.model, self.rows = np.full(shape, fill, "u4"), shape[0]
        self.kept, self.steps = {}, []

    def live(self):
        steps = [*[self.sweep] * 5, self.batch, self.assign, self.truncate, self.append]
        try:
            for _ in range(12):
                with contextlib.suppress(*_PASSING), contextlib.ExitStack() as stack:
                    stack.enter_context(self.array.update(np.s_[0], timeout=20).copying())
                    for step in self.draw.choices([*steps, self.snapshot], k=3):
                        self.run(step)
                self.run(self.draw.choice([self.restore, self.append, self.snapshot]))
        finally:
            for name in self.kept:
                with contextlib.suppress(saltpan.NotFound):
                    patiently(self.pool.delete_snapshot, name)
            with contextlib.suppress(saltpan.NotFound):
                patiently(self.pool.delete, f"{self.name}/a")

    def run(self, step):
        self.steps.append(step.__name__)
        step()
        self.compare(self.array, self.model)
        for name in self.draw.sample(list(self.kept), min(1, len(self.kept))):
            self.compare(
                patiently(self.pool.open_snapshot, name)[f"{self.name}/a"], self.kept[name]
            )
        self.log.add("step", step=step.__name__)

    def compare(self, array, model):
        for where in (..., index(any_box(self.draw, model.shape))):
            seen = patiently(array.__getitem__, where)
            same = (
                seen.shape == model[where].shape
                and not (wrong := np.argwhere(seen != model[where])).size
            )
            assert same, (array, model.shape, seen.shape, where, self.steps, locals().get("wrong"))

    def happened(self, call, *args):
        try:
            call(*args)
        except saltpan.OutcomeUnknown as error:
            return patiently(self.pool.outcome, error.id) == "committed"
        except _PASSING as error:
            self.steps.append(repr(error))
            return False
        return True

    def below_first_row(self, box):
        self.steps.append(box)
        where = index([[box[0][0] + 1, box[0][1] + 1], *box[1:]])
        return where, values(self.draw.getrandbits(48), self.model[where].shape)

    def shares(self):
        grid = self.draw.choice([(20, 1), (1, 20), (20, 1), (1, 20), (2, 10), (5, 4)])
        ranks = self.draw.sample(range(20), self.draw.choice([2, 7, 20, 20]))
        shape = self.model[1:].shape
        return [self.below_first_row(share(shape, grid, rank)) for rank in ranks]

    def write(self, parts, batch=None):
        """The parts are disjoint, so an update must see the model's bytes, also in a batch."""
        for where, data in parts:
            intent = self.draw.choice([self.array.write, self.array.update])
            with self.pool.transaction(intent(where), batch=batch, timeout=20).copying() as txn:
                if intent == self.array.update:
                    txn.read_into(seen := np.empty_like(data))
                    assert np.array_equal(seen, self.model[where]), (where, self.steps)
                txn.write_from(data)

    def sweep(self):
        for where, data in self.shares():
            if self.happened(self.write, [(where, data)]):
                self.model[where] = data

    def batch(self):
        def commit():
            with self.pool.batch() as batch:
                try:
                    self.write(parts, batch)
                except (saltpan.OutcomeUnknown, saltpan.NotFound) as error:
                    raise saltpan.Refused(str(error)) from error

        parts = self.shares()
        for where, data in parts if self.happened(commit) else ():
            self.model[where] = data

    def assign(self):
        for _ in range(5):
            where, data = self.below_first_row(any_box(self.draw, self.model[1:].shape, 50))
            if self.happened(self.array.__setitem__, where, data):
                self.model[where] = data

    def truncate(self):
        rows = self.draw.randint(min(self.rows // 2, len(self.model)), len(self.model))
        if self.happened(self.array.truncate, rows):
            self.model = self.model[:rows]

    def append(self):
        """Rows that are left unwritten must not show what was cut off."""

        def commit():
            with self.array.append(len(rows)).copying() as txn:
                txn.write_from(rows[:written])

        rows = values(
            self.draw.getrandbits(48), (self.draw.randint(1, self.rows // 4), *self.model.shape[1:])
        )
        written = self.draw.choice([0, len(rows) // 2, len(rows)])
        rows[written:] = patiently(lambda: self.array.fill_value)
        if self.happened(commit):
            self.model = np.concatenate([self.model, rows])

    def snapshot(self):
        name = f"{self.name}-{len(self.steps)}"
        if self.happened(self.pool.create_snapshot, name, self.name):
            self.kept[name] = self.model.copy()

    def restore(self):
        for name in self.draw.sample(list(self.kept), min(1, len(self.kept))):
            try:
                housekeeping.restore_snapshot(self.pool, name)
                returned = True
            except (*_PASSING, saltpan.NotFound) as error:
                self.steps.append(repr(error))
                returned = False
                if isinstance(error, saltpan.OutcomeUnknown):
                    patiently(self.pool.outcome, error.id)
            before, self.array = self.array, patiently(self.pool.open, f"{self.name}/a")
            if returned or self.array._id != before._id:
                self.model = self.kept.pop(name)
                with contextlib.suppress(saltpan.NotFound):
                    patiently(self.pool.delete_snapshot, name)


def work(args):
    """One node's ranks, or its other clients, until DIR/stop appears."""
    steps = {
        f"rank{rank}": lambda it, rank=rank: it.sweep(rank)
        for rank in range(args.node, RANKS, NODES)
    }
    steps |= {"assign": Worker.assign} | (
        {"own": Worker.own} if args.node % 2 else {"restore": Worker.restore}
    )
    steps = {"read": Worker.read} if args.readers else steps

    def serve(name, step):
        def connect():
            return (
                saltpan.connect(args.dir, node=args.node)
                if (args.dir / "conf").exists()
                else saltpan.connect()
            )

        worker = Worker(connect, args.dir / "records", args.node, f"{args.node}-{name}", args.seed)
        worker.settle()
        worker.loop(step, (args.dir / "stop").exists)

    for item in steps.items():
        threading.Thread(target=serve, args=item).start()


def replay(events, counts, shape=SHAPE):
    """Yields each read that differs from the commits up to its version, and each broken lock."""
    done = {e["id"]: e for e in events if e["e"] == "done"}
    moments, acknowledged = [], []
    for put in (e for e in events if e["e"] == "put"):
        end = done.get(put["id"], {"version": None, "by": float("inf")})
        counts[
            "refused" if end.get("refused") else "commits" if put["locked"] else "assignments"
        ] += 1
        if end.get("version"):
            moments.append((end["version"], 0, put))
            acknowledged.append((end["t"], end["version"]))
        elif not end.get("refused"):  # Its version lies between two bounds.
            counts["committed in doubt"] += 1
            moments.append((put["held"] + 0.5, 0, put | {"by": end["by"]}))
    moments += [(e["version"], 1, e) for e in events if e["e"] == "read"]
    acknowledged = np.array([(0, 0), *sorted(acknowledged)])
    floors = np.maximum.accumulate(acknowledged[:, 1])
    model, written, unsure_until = np.full(shape, FILL, "u4"), np.zeros(shape), np.zeros(shape)
    unordered_until = np.zeros(shape)
    for version, is_read, e in sorted(moments, key=lambda moment: moment[:2]):
        where = index(e["box"])
        if not is_read:
            if e["locked"] and written[where].max() > e["held"] + 0.5:
                yield f"Serialized: another commit went into the range of {e}"
            model[where] = values(e["stamp"], model[where].shape)
            if "by" not in e:
                written[where] = version
                unsure_until[where][unordered_until[where] < version] = 0
            else:
                unsure_until[where] = e["by"] if e["locked"] else np.inf
                unordered_until[where] = np.maximum(unordered_until[where], e["by"])
        elif version < floors[np.searchsorted(acknowledged[:, 0], e["called"]).clip(1) - 1]:
            yield f"Visible: {e} began at an old version"
        elif crc(model[where]) == e["crc"]:
            counts["reads of copies" if not e["called"] else "reads"] += 1
        elif unsure_until[where].max() > version:
            counts["reads not checked"] += 1
        else:
            yield f"Visible: {e} has the wrong bytes"


def check_service(events, history, counts):
    """Yields each error that no fault excuses, and each end call that took too long."""
    for e in events:
        if e["e"] == "wrong":
            yield f"Wrong: {e['client']} at {e['t']}: {e['what']}"
        elif e["e"] == "step":
            counts[f"owners' {e['step']}"] += 1
        elif e["e"] == "end" and e["t"] - e["since"] > LIMIT_S:
            if not _harmed(history, e["node"], e["since"], e["t"], _STOPPED):
                yield f"Bounded: {e} ({_context(history, e['since'], e['t'])})"
        elif e["e"] == "error":
            counts[e["error"]] += 1
            span = e["called"], e["t"]
            is_lost = e["error"] == "RangeLost" and not _excused(history, e["node"], *span)
            if is_lost or not history.during(*span):
                yield f"{'Saved' if is_lost else 'Unharmed'}: {e}"


def check(args):
    events, counts = list(read_all(args.dir)), Counter()
    history = History(e for e in events if e["e"] == "episode")
    found = [*replay(events, counts), *check_service(events, history, counts)]
    for violation in found[:20]:
        print("VIOLATION of", violation)
    print(text := json.dumps({"violations": len(found), **dict(sorted(counts.items()))}, indent=2))
    (args.dir / "records" / "summary.json").write_text(text + "\n")
    return bool(found)


def run(args):
    if not args.isolated and (isolating := network.isolating_command()):
        os.execvp(isolating[0], [*isolating, *sys.orig_argv, "--isolated"])
    net = network.Network(NODES) if args.isolated else None
    cluster, clients = Cluster(args.dir, NODES, args.command, net, ["384MiB"], args.layout), {}
    log = Log(args.dir / "records", None, "faults")
    nemesis = Nemesis(cluster, log, args.seed, args.faults)

    def keep_running(*options):
        while not (args.dir / "stop").exists():
            command = [sys.executable, "-m", __spec__.name, "work", args.dir, "--seed", args.seed]
            clients[options] = subprocess.Popen(
                map(str, ["setpriv", "--pdeathsig=KILL", *command, *options])
            )
            status = clients[options].wait()  # A view of a dead node kills its reader.
            if not (args.dir / "stop").exists() and (status, options[-1]) != (-7, "--readers"):
                log.add("wrong", what=f"client {options} ended with {status}")

    try:
        cluster.start(*cluster.nodes)
        nemesis.await_protection()
        create_arrays(pool := saltpan.connect(args.dir, node=0))
        pool.create(FIELD, SHAPE, "u4", fill_value=FILL)
        for node, role in itertools.product(cluster.nodes, [(), ("--readers",)]):
            threading.Thread(target=keep_running, args=("--node", node, *role), daemon=True).start()
        started = time.monotonic()
        while time.sleep(4) or time.monotonic() - started < args.seconds:
            print(nemesis.play().name, flush=True)
        nemesis.play(lambda: nemesis._kill_all(wiped=2))
        time.sleep(8)
    except TroubleError as trouble:
        log.add("wrong", what=f"Recovery: {trouble}")
    finally:
        (args.dir / "stop").touch()
        for client in clients.values():
            client.kill()
        cluster.stop()
        for flash in args.dir.glob("node-*"):
            shutil.rmtree(flash)
    return check(args)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["run", "work", "check"])
    parser.add_argument("dir", type=lambda text: Path(text).resolve())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--faults", type=lambda text: text.split(","))
    parser.add_argument("--layout", default="auto")
    parser.add_argument("--command", help="the saltpan binary that the nodes run")
    parser.add_argument("--node", type=int, help="for `work`")
    parser.add_argument("--readers", action="store_true", help="for `work`")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    sys.exit(globals()[arguments.what](arguments))
