"""One machine's clients: a process for each, started again whenever it dies."""

import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import saltpan

from . import large, shelf, workload
from .client import Client
from .record import Log

_SLAB_EVERY_S = 1.5
_GRACE_S = 12  # Longer than any end call may take.


@dataclass
class Post:
    """Where a recorder works, and how hard."""

    records: Path
    node: int
    nodes: int
    seed: int
    workers: int = 2
    think_s: float = 0.05
    sync: bool = False
    sweeper: bool = False
    batches: bool = False
    slabs: bool = False
    walker: bool = False
    ranks: int = 0  # With any, all of large.py's clients run.
    hostile: bool = False

    def log(self, role: str) -> Log:
        return Log(self.records, self.node, f"{self.node}-{role}", sync=self.sync)


class Recorder:
    """Keeps the clients of the node at `socket` running until `stop`."""

    def __init__(self, post: Post, socket: Path) -> None:
        self._post = post
        self._env = os.environ | {
            "SALTPAN_SOCKET": str(socket),
            "PYTHONPATH": os.pathsep.join([str(Path(__file__).parents[1]), *sys.path]),
            "OPENBLAS_NUM_THREADS": "1",
        }
        self._stopping = threading.Event()
        roles = ["probes", "shelf", *(f"worker{n}" for n in range(post.workers))]
        roles += ["sweeper"] * post.sweeper + ["batcher"] * post.batches + ["slabs"] * post.slabs
        roles += ["walker"] * post.walker + large.ROLES * bool(post.ranks)
        roles += [large.HOSTILE] * post.hostile
        self._threads = [threading.Thread(target=self._keep, args=[role]) for role in roles]
        for thread in self._threads:
            thread.start()

    def stop(self) -> None:
        """Asks the clients to finish their transactions."""
        self._stopping.set()

    def join(self) -> None:
        for thread in self._threads:
            thread.join()

    def _keep(self, role: str) -> None:
        post = self._post
        for life in itertools.count():
            command = [sys.executable, "-m", "history", "client", post.records, "--role", role]
            command += ["--node", post.node, "--nodes", post.nodes, "--think", post.think_s]
            command += ["--seed", post.seed * 1_000_000 + life, *["--sync"] * post.sync]
            command += ["--ranks", post.ranks]
            with (post.records / f"{post.node}-{role}.err").open("a") as errors:
                # A client stops when its input closes, so none outlives its recorder.
                # In our session, a frozen one would get SIGHUP if the shell that started us ended.
                process = subprocess.Popen(
                    map(str, command),
                    env=self._env | large.environment(role, post.node),
                    stdin=subprocess.PIPE,
                    stderr=errors,
                    start_new_session=True,
                )
            self._watch(process, role)
            if self._stopping.wait(0.1):
                return

    def _watch(self, process: subprocess.Popen, role: str) -> None:
        while process.poll() is None and not self._stopping.wait(0.1):
            pass
        process.stdin.close()
        try:
            status = process.wait(_GRACE_S)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            status = "stopped"
        self._post.log(role).add("exit", status=status)


def _connect(log: Log) -> Client:
    while True:
        try:
            return Client(saltpan.connect(), log)
        except saltpan.Unavailable:
            time.sleep(0.1)


def _last_id(log: Log) -> list[str]:
    """The transaction that this client's last life died in."""
    with log.path.open("rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - 50_000))
        _, found, rest = file.read().rpartition(b'"id":"')
    id, closed, _ = rest.partition(b'"')
    return [id.decode()] if found and closed and b"\n" not in id else []


def _transact(next_plan: Callable, think_s: float, log: Log, draw: random.Random, stop) -> None:
    client = _connect(log)
    questions, recent = deque(_last_id(log), maxlen=100), deque(maxlen=1000)
    while not stop.wait(draw.uniform(0, 2 * think_s)):
        plan = next_plan(client)
        attempt = client.run(plan)
        if attempt.id and plan.writes:
            recent.append(attempt.id)
            # Some are left open, since asking is itself what refuses them.
            if attempt.result == "OutcomeUnknown" and draw.random() < 0.7:
                questions.append(attempt.id)
        if attempt.id is None:
            stop.wait(0.1)  # Its node may be gone.
        if recent and draw.random() < 0.02:
            questions.append(draw.choice(recent))
        if attempt.result == "ok" and questions and client.ask(questions[0]):
            questions.popleft()


def _next_slab(post: Post, draw: random.Random) -> workload.Plan:
    """The clock stands in for a barrier, which a dead node would hold up."""
    time.sleep(_SLAB_EVERY_S - time.time() % _SLAB_EVERY_S)
    return workload.slab(draw, post.node, post.nodes)


def _keep_shelf(log: Log, draw: random.Random, stop: threading.Event) -> None:
    owner = shelf.Owner(_connect(log), draw, stop)
    while not stop.wait(draw.uniform(0, 0.4)):
        owner.take_turn()


def _or_die(loop: Callable, *args: object) -> None:
    try:
        loop(*args)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def serve(post: Post, role: str) -> None:
    """The life of one client process."""
    draw = random.Random(f"{post.seed}/{post.node}/{role}")
    work = partial(_transact, lambda client: workload.mixed(draw, client.log_rows), post.think_s)
    loops = {role: work}
    if role == "shelf":
        loops = {role: _keep_shelf}
    elif role == "sweeper":
        loops = {role: partial(_transact, lambda _: workload.sweep(draw), 10)}
    elif role == "batcher":
        loops = {
            role: partial(_transact, lambda client: workload.batch(draw, client.log_rows), 0.2)
        }
    elif role == "slabs":
        loops = {role: partial(_transact, lambda _: _next_slab(post, draw), 0)}
    elif role == "walker":
        loops = {role: partial(_transact, lambda _: workload.crosswise(draw), 0.4)}
    elif role == "probes":
        loops = {
            "pulse": partial(_transact, lambda _: workload.pulse(post.node), 0.1),
            "ring": partial(_transact, lambda _: workload.ring(post.node, post.nodes), 0.01),
        }
    elif role.startswith("large-"):
        loops = {role: partial(large.serve, post, role)}
    stop = threading.Event()
    threads = [
        threading.Thread(target=_or_die, args=[loop, post.log(name), draw, stop])
        for name, loop in loops.items()
    ]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    stop.set()
    signal.alarm(2 * _GRACE_S)
    for thread in threads:  # Python starts no pool of threads once its main thread has ended.
        thread.join()
