"""Clients that go beyond the sizes at which the pool splits a map, a series or a record.

They run beside the others with `--ranks`, and each field's record is replayed as in crossing.py.

    ocean    hundreds of ranks commit tiles over slabs at one barrier, some sweeps as one batch
    mosaic   thousands of tiles and of short runs, which are cut while others read them
    series   written by nodes with tiny stripes, so that a commit has thousands of extents
"""

import contextlib
import errno
import os
import signal
import socket
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

import saltpan

from . import crossing, ledger, neighbour
from .checks.service import _context, _excused
from .crossing import FILL, any_box, crc, index, share, values

SHAPES = {"ocean": (1024, 2, 1024), "mosaic": (80, 12_000), "series": (1200, 11_000)}
SETTINGS = {3: {"shard_size": "4KiB"}, 7: {"shard_size": "4KiB", "data_shards": 3}}
ROLES, HOSTILE = ["large-ranks", "large-copies", "large-views"], "large-hostile"
_SWEEP_S, _JOIN_S, _BARRIER_S = 8, 0.5, 3


def create_arrays(pool):
    for name, shape in SHAPES.items():
        pool.create(f"large/{name}", shape, "u4", fill_value=FILL)
    neighbour.create_arrays(pool)


def environment(role, node):
    """System calls reach a view through the preloaded library, or through root's kernel faults."""
    faults = ["user", "signal", None if os.geteuid() == 0 else "user"][node % 3]
    library = Path(saltpan.__file__).with_name("_preload.abi3.so")
    is_preloaded = role == "large-views" and faults
    return {"SALTPAN_FAULTS": faults, "LD_PRELOAD": str(library)} if is_preloaded else {}


def _through_file(source, target):
    with tempfile.TemporaryFile(buffering=0) as file:
        assert os.pwrite(file.fileno(), source, 0) == source.nbytes
        assert file.readinto(target) == target.nbytes


def _through_socket(source, target):
    rest = target.reshape(-1).view("u1")
    ours, theirs = socket.socketpair()
    with ThreadPoolExecutor(1) as threads, theirs, ours:
        sending = threads.submit(ours.sendall, source)
        sending.add_done_callback(lambda _: ours.close())
        while len(rest) and (count := theirs.recv_into(rest)):
            rest = rest[count:]
        sending.result()


def _transposing(source, target):
    step = max(64, source.shape[-1] // 16)
    for column in range(0, source.shape[-1], step)[::-1]:
        target.T[column : column + step] = source.T[column : column + step]


def _strided(source, target):
    for first in range(3):
        target[first::3] = source[first::3]


_WAYS = [_through_file, _through_socket, _transposing, _strided]


class Worker(crossing.Worker):
    def __init__(self, pool, post, stop, name, field):
        self.field_name, self.shape = f"large/{field}", SHAPES[field]
        self.post, self.rest = post, stop.wait
        name = f"{post.node}-{name}-{field}"
        super().__init__(lambda: pool, post.records, post.node, name, post.seed, sync=post.sync)

    def put(self, txn, box, stamp, **fields):
        fields = {"held": txn.version, "locked": True} | fields
        self.log.add("put", id=txn.id, box=box, stamp=stamp, **fields)
        return {"id": txn.id, "t": self.log.now()}

    def next_sweep(self, after_s):
        """The clock stands in for a barrier, which a dead node would hold up."""
        sweep = int(time.time() / _SWEEP_S) + 1
        self.rest(sweep * _SWEEP_S + after_s - time.time())
        return sweep

    def open_batch(self):
        """Its end comes just after the barrier, so it may find parts that are still open."""
        sweep = self.next_sweep(0)
        if sweep % 3 == 0 and sweep // 3 % self.post.nodes == self.node:
            batch, put = self.pool.batch(), {}
            with self.ending(batch, put), batch:
                self.field.attrs = {str(sweep): batch.id}
                late_s = self.draw.choice([0.2, 2, 3])
                self.rest(sweep * _SWEEP_S + _BARRIER_S + late_s - time.time())
                put |= self.put(batch, None, None)

    def sweep(self, rank):
        sweep, ranks = self.next_sweep(_JOIN_S), self.post.ranks
        rows = [ranks, 16, ranks, 4, 16, 1, 8][sweep % 7]
        box, stamp = share(self.shape, (rows, ranks // rows), rank), self.draw.getrandbits(48)
        batch = self.field.attrs.get(str(sweep)) if sweep % 3 == 0 else None
        txn = self.pool.transaction(self.field.write(index(box)), batch=batch, timeout=30)
        put, too_late = {}, (saltpan.NotFound, saltpan.Refused) if batch else ()
        with contextlib.suppress(*too_late), self.ending(txn, put), txn.copying():
            # A part has its batch's version, which is older than its locks.
            part = {"batch": batch, "held": self.newest()} if batch else {}
            txn.write_from(values(stamp, txn.shapes[0]))
            put |= self.put(txn, box, stamp, **part)
            self.rest(sweep * _SWEEP_S + _BARRIER_S - time.time())
            put["t"] = self.log.now()

    def write(self, box, parts=lambda box, data: [(box, data)]):
        stamp = self.draw.getrandbits(48)
        parts = parts(box, values(stamp, [len(range(*axis)) for axis in box]))
        ranges = (self.field.write(index(part)) for part, _ in parts)
        txn, put = self.pool.transaction(*ranges, timeout=30), {}
        with self.ending(txn, put), txn.copying():
            for number, (_, data) in enumerate(parts):
                txn.write_from(data, range=number)
            put |= self.put(txn, box, stamp)

    def comb(self):
        """Each column is a tile. The gaps between them keep compaction from joining them."""

        def columns(box, data):
            return [([box[0], [j, j + 1]], data[:, k]) for k, j in enumerate(range(*box[1]))]

        start = self.draw.randrange(0, self.shape[1], 2000)
        self.write([[0, 40], [start, start + 2000, 2]], columns)
        self.rest(self.draw.uniform(0, 60))

    def cut(self):
        """Leaves a run or a smaller tile of a column; or scatters runs below the columns."""
        column, choice = self.draw.randrange(0, self.shape[1] - 8, 2), self.draw.random()
        if choice < 0.99:
            rows = [self.draw.choice([1, 1, 1, 5, 20]), self.draw.choice([40, 40, 39])]
            self.write([rows, [column, column + self.draw.choice([1, 1, 7]), 2]])
        else:
            rows = self.draw.randrange(40, 78)
            self.write([[rows, rows + 2], [column // 2, self.shape[1], self.draw.randint(3, 9)]])
        self.rest(self.draw.uniform(0, 0.4))

    def long_series(self):
        rows, columns = self.shape
        first = self.draw.randrange(rows - 100)
        whole, band = [[0, rows], [0, columns]], [[first, first + 100], [0, columns]]
        tile = [[0, rows], [first, first + 3000]]
        self.write(self.draw.choice([whole, band, band, tile, any_box(self.draw, self.shape, 300)]))
        self.rest(self.draw.uniform(0, 20))

    def some_box(self):
        box = [[0, n] for n in self.shape]
        if self.draw.random() < 0.85:
            box[0] = any_box(self.draw, self.shape, self.shape[0] // 8)[0]
        if self.draw.random() < 0.5:
            box[-1] = any_box(self.draw, self.shape)[-1]
        return box

    def saw(self, txn, box, seen, called):
        self.log.add("read", box=box, version=txn.version, crc=crc(seen), called=called)

    def read(self):
        box = [[*axis, self.draw.choice([1, 1, 1, 3])] for axis in self.some_box()]
        if self.field_name.endswith("mosaic") and self.draw.random() < 0.5:
            box = [[0, 1], [0, self.shape[1]]]
        called = self.log.now()
        with self.field.read(index(box)).copying() as txn:
            txn.read_into(seen := np.empty(txn.shapes[0], "u4"))
            self.saw(txn, box, seen, called)
        self.rest(self.draw.uniform(0, 6))

    def view(self):
        """Through a system call, or in an order of its own."""
        box, way, put = self.some_box(), self.draw.choice(_WAYS), {}
        is_update = self.draw.random() < 0.3 and self.field_name.endswith("series")
        if is_update:
            box[0] = any_box(self.draw, self.shape, 100)[0]
        txn = (partial(self.field.update, timeout=30) if is_update else self.field.read)(index(box))
        called, stamp = self.log.now(), self.draw.getrandbits(48)
        self.log.add("step", step=f"view{way.__name__}")
        try:
            with self.ending(txn, put) if is_update else contextlib.nullcontext(), txn as view:
                way(view, seen := np.frombuffer(bytearray(view.nbytes), "u4").reshape(view.shape))
                self.saw(txn, box, seen, called)
                if is_update:
                    way(values(stamp, view.shape), view)
                    put |= self.put(txn, box, stamp)
        except OSError as error:  # This is how a system call says that bytes cannot be reached.
            if error.errno != errno.EFAULT:
                raise
            self.log.add("error", called=called, error="RangeLost", why=str(error))
        self.rest(self.draw.uniform(0, 10))


def serve(post, role, log, draw, stop):
    if role == HOSTILE:
        return neighbour.serve(post, log, draw, stop)
    pool = crossing.patiently(saltpan.connect)
    jobs = [(Worker.view, "view", field) for field in SHAPES]
    if role == "large-ranks":
        ranks = range(post.node, post.ranks, post.nodes)
        jobs = [(partial(Worker.sweep, rank=rank), rank, "ocean") for rank in ranks]
        jobs += [(Worker.open_batch, "batch", "ocean")]
    elif role == "large-copies":
        jobs = [(Worker.read, "read", field) for field in SHAPES]
        jobs += [(Worker.comb, "comb", "mosaic"), (Worker.cut, "cut", "mosaic")]
        jobs += [(Worker.long_series, "write", "series")] * (post.node in SETTINGS)
        jobs += [(ledger.change, "ledger", "ocean"), (ledger.look, "look", "ocean")]

    def work(step, name, field):
        worker = Worker(pool, post, stop, f"{role}-{name}", field)
        worker.settle()
        worker.loop(step, stop.is_set)

    with ThreadPoolExecutor(len(jobs)) as threads:
        list(threads.map(lambda job: work(*job), jobs))


def _with_parts_decided(events):
    """A part that was staged ends as its batch does. One that nobody tried to end is refused."""
    done = {e["id"]: e for e in events if e["e"] == "done"}
    ending = {e["id"] for e in events if e["e"] == "put"}
    for e in events:
        if e["e"] == "put" and "batch" in e and not done.get(e["id"], {}).get("refused"):
            unknown = {"version": None, "by": float("inf")}
            end = done.get(e["batch"], unknown) if e["batch"] in ending else {"refused": True}
            end = end if e["id"] in done or end.get("refused") else unknown
            done[e["id"]] = end | {"e": "done", "id": e["id"]}
    return [*done.values(), *(e for e in events if e["e"] in ("put", "read") and e["box"])]


def _check_exits(events, history, counts):
    """A program dies only of SIGBUS, under a view that it had no right to have served."""
    steps = defaultdict(list)
    for e in events:
        if e["e"] == "step" and e["step"].startswith("view"):
            steps[e["node"]].append(e["t"])
    for e in (e for e in events if e["e"] == "exit" and e["status"] not in (0, "stopped")):
        counts[f"exits with {e['status']}"] += 1
        since = min(sorted(t for t in steps[e["node"]] if t < e["t"])[-8:], default=e["t"])
        is_loud = e["status"] == -signal.SIGBUS and e["client"].endswith("views")
        if not (is_loud and _excused(history, e["node"], since, e["t"])):
            yield f"Unharmed: {e} ({_context(history, since, e['t'])})"


def check(history):
    """The violations, and what was checked."""
    events, counts, found = history.large, Counter(), []
    for field, shape in SHAPES.items():
        own, tally = [e for e in events if e["client"].endswith(field)], Counter()
        found += crossing.replay(_with_parts_decided(own), tally, shape) if own else ()
        counts.update({f"{field}: {what}": count for what, count in tally.items()})
    found += [*crossing.check_service(events, history, counts), *ledger.check(events, counts)]
    found += _check_exits(events, history, counts)
    saved = {e["id"] for e in events if e["e"] == "done" and not e.get("refused")}
    parts = (e for e in events if e["e"] == "put" and {e["id"], e.get("batch")} <= saved)
    counts.update("ocean: parts of batches" for _ in parts)
    counts = {what.removeprefix("owners' "): count for what, count in sorted(counts.items())}
    for kind, start in (("read", "called"), ("end", "since")):
        calls = ((e["t"] - e[start], e) for e in events if e["e"] == kind)
        served = [(s, e) for s, e in calls if not _excused(history, e["node"], e[start], e["t"])]
        if served:
            seconds, e = max(served, key=lambda call: call[0])
            context = _context(history, e[start], e["t"])
            counts[f"longest {kind} on an unharmed node"] = (
                f"{seconds:.1f} s, {e['client']} at {e[start]:.3f} ({context})"
            )
            counts[f"{kind}s over 5 s"] = sum(seconds > 5 for seconds, _ in served)
    return found, counts
