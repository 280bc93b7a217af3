"""A job of random calls, checked against a model of a job that saves every step.

With any `save_every` it must read and leave the model's values. Otherwise it must raise
`NotRepeatable` at a call that concerns an array which unsaved steps hold, or be `Refused` because
an outsider has changed a length that they rely on. With `save_every=1` nothing is ever held, so
that run checks the model.

All ranks draw the same calls and keep the same model. One of them makes each call, or has its
worker in C or the outsider make it. Arguments: the outsider's socket, the worker, whether to
restart nodes, and then `SEED:SAVE_EVERY` for each loop. See `test_differential.py`.
"""

import contextlib
import dataclasses
import functools
import pickle
import subprocess
import sys
from collections.abc import Callable
from multiprocessing.connection import Client
from typing import Any

import numpy as np

import saltpan

STEPS = 12
NAMES = "abcde"
# The last has several pages in a row, so that an update writes only some of them.
ROW_LENGTHS = 1, 6, 3000
REFUSED = "was refused"


@dataclasses.dataclass(eq=False)
class Model:
    """One array, whatever its name is."""

    committed: np.ndarray
    begun: np.ndarray | None = None
    """As it was when the step began, if it existed."""
    staged: np.ndarray | None = None
    """With the open step's writes, once that has locked some of it."""
    appended: list[np.ndarray] = dataclasses.field(default_factory=list)

    def newest(self) -> np.ndarray:
        return self.committed if self.staged is None else self.staged


def same(found: Any, expected: Any) -> None:
    assert np.array_equal(found, expected), f"found {found}, and not {expected}"


def outsiders_call(pool: saltpan.Pool, verb: str, name: str, *rest: Any) -> Any:
    """Runs in the test's process, which is none of the job's."""
    if verb == "load":
        return pickle.loads(rest[0])[...]
    if verb == "get":
        return pool.open(name)[...]
    if verb == "create":
        return pool.create(name, rest[0], "i8").name
    array = pool.open(name)
    ranges = [array.append(1)] if verb == "append" else [array.update(rest[1])]
    if verb == "add":
        # A second array shows whether a step has seen part of the commit.
        ranges += [pool.open(other).update() for other in rest[2:]]
    with pool.transaction(*ranges, timeout=0) as views:
        for view in views:
            view += rest[0]
    return None


class Loop:
    """One loop of steps, on arrays of its own."""

    def __init__(self, job: "Job", seed: int, every: str) -> None:
        self.job, self.pool, self.team = job, job.pool, job.team
        self.rng, self.every = np.random.default_rng(seed), every
        self.prefix = f"s{seed}-{every}/"
        self.models: dict[str, Model] = {}
        # What unsaved steps have locked or appended to, appended to, and used the length of.
        self.held: set[Model] = set()
        self.lengthened: set[Model] = set()
        self.measured: set[Model] = set()
        self.kept: list[tuple[int, bool, Callable[[], None]]] = []
        self.may_be_refused = False
        self.error: AssertionError | None = None
        self.step: Any = None
        self.actor = 0

    def run(self) -> None:
        for name in NAMES[:3]:
            self.create(name)
        for step in self.team.steps(STEPS, save_every=self.every):
            if self.step and self.step.saves:
                self.note_save()
            self.step = step
            for model in self.models.values():
                model.begun = model.committed.copy()
            self.draw(self.rng.integers(4), OUTSIDE)
            measured = set(filter(None, self.draw(self.rng.integers(1, 6), PARTS)))
            self.draw(self.rng.integers(3), LAST)
            self.end_step(measured)
        self.note_save()
        self.draw(2 * len(self.kept), [Loop.use_kept])
        for name, model in self.models.items():
            same(self.open(name)[...], model.committed)
        self.team.barrier()

    def note_save(self) -> None:
        if self.error:
            raise self.error
        self.may_be_refused = False

    def draw(self, count: int, calls: list[Callable[..., Any]]) -> list[Any]:
        return [self.pick(calls)(self, self.pick([*self.models])) for _ in range(count)]

    def end_step(self, measured: set[Model]) -> None:
        self.measured |= measured
        for model in self.models.values():
            if model.staged is not None or model.appended:
                self.held.add(model)
            if model.appended:
                self.lengthened.add(model)
            model.committed = np.concatenate([model.newest(), *model.appended])
            model.staged, model.appended = None, []
        if self.step.saves:
            self.held, self.lengthened, self.measured = set(), set(), set()

    def pick(self, choices: Any) -> Any:
        return choices[self.rng.integers(len(choices))]

    def value(self) -> int:
        return int(self.rng.integers(1, 1000))

    def open(self, name: str) -> saltpan.Array:
        return self.pool.open(self.prefix + name)

    def rows(self, array: np.ndarray) -> slice:
        start = int(self.rng.integers(len(array)))
        return slice(start, int(self.rng.integers(start, len(array))) + 1)

    def index(self, array: np.ndarray) -> tuple[Any, slice]:
        rows = [np.s_[:], np.s_[-1:], len(array) - 1, self.rows(array), self.rows(array)]
        columns = [np.s_[:], np.s_[:], np.s_[::50], self.rows(array[0])]
        return self.pick(rows), self.pick(columns)

    def call(self, work: Callable[[], Any], may_raise: bool, rank: int | None = None) -> bool:
        """Has one rank do the work. Tells all whether it was done, or raised `NotRepeatable`."""
        actor = int(self.rng.integers(self.team.size)) if rank is None else rank
        is_done = True
        if actor == self.team.rank:
            try:
                work()
            except saltpan.NotRepeatable:
                if not may_raise:
                    raise
                is_done = False
            except AssertionError as error:
                # It does no harm if these steps are never saved.
                if not self.may_be_refused:
                    raise
                self.error = error
        self.actor = actor
        return bool(self.team.broadcast(is_done, actor))

    def change(self, work: Callable[[], Any], *names: str) -> bool:
        def repeatably() -> None:
            with saltpan.repeatable():
                work()

        return self.call(repeatably, any(self.models.get(it) in self.held for it in names))

    def ask_outsider(self, *words: Any, may_wait: bool = False) -> bool:
        def ask() -> None:
            answer = self.job.ask(*words)
            if isinstance(answer, saltpan.Unavailable) and may_wait:
                raise saltpan.NotRepeatable("the job has the lock")
            if isinstance(answer, Exception):
                raise answer

        return self.call(ask, may_wait)

    def keep(self, take: Callable[[], Callable[[], None]], may_raise: bool) -> None:
        """Has a rank take something now, which it is to check later."""
        checks = []
        if self.call(lambda: checks.append(take()), may_raise):
            self.kept.append((self.actor, may_raise, checks[0] if checks else lambda: None))

    # The parts of a step.

    def read(self, name: str) -> None:
        model = self.models[name]
        if (begun := model.begun) is None:
            return
        index = self.index(begun)

        def take() -> Callable[[], None]:
            with self.step.transaction(self.open(name).read(index)) as (x,):
                if self.step.number % 3:
                    same(x, begun[index])
            return lambda: same(x, begun[index])

        self.keep(take, model in self.lengthened)

    def write(self, name: str) -> Model | None:
        """Gives the array, if the save now depends on its length."""
        model, other = self.models[name], self.pick([*self.models])
        index, value, source = self.index(model.committed), self.value(), self.models[other]
        kind = self.pick(["write", "update", "first page", "nothing", "abort"])
        seen = None if source.begun is None else self.index(source.begun)

        def apply(y: np.ndarray) -> None:
            if kind == "write":
                y[...] = value
            elif kind == "first page":
                y[(0,) * y.ndim] += value
            elif kind != "nothing":
                y += value

        def work() -> None:
            array = self.open(name)
            ranges = [array.write(index) if kind == "write" else array.update(index)]
            ranges += [] if seen is None else [self.open(other).read(seen)]
            with contextlib.suppress(ZeroDivisionError), self.step.transaction(*ranges) as views:
                before = views[0].copy()
                apply(views[0])
                1 / (kind != "abort")
            same(before, 0 * before if kind == "write" else model.newest()[index])
            if source.begun is not None:
                same(views[1], source.begun[seen])

        if not self.call(work, bool({model, source} & self.lengthened)) or kind == "abort":
            return None
        model.staged = model.newest().copy()
        apply(model.staged[index])
        return model if index[0] in (np.s_[:], np.s_[-1:]) else None

    def update_in_c(self, name: str) -> None:
        model, value = self.models[name], self.value()
        if (begun := model.begun) is None:
            return
        seen, own = self.rows(begun), self.rows(model.committed)
        words = "update", name, seen.start, seen.stop, own.start, own.stop, value
        sums = begun[seen].sum(), model.newest()[own].sum()
        if self.call(lambda: same(self.ask_worker(*words), sums), model in self.lengthened):
            model.staged = model.newest().copy()
            model.staged[own] += value

    def ask_worker(self, verb: str, name: str, *numbers: int) -> list[int]:
        worker = self.job.worker
        print(verb, self.step.batch, self.prefix + name, *numbers, file=worker.stdin, flush=True)
        if (line := worker.stdout.readline()) == "not repeatable\n":
            raise saltpan.NotRepeatable("in C")
        return [*map(int, line.split())]

    def append(self, name: str) -> None:
        model, value, is_in_c = self.models[name], self.value(), self.rng.random() < 0.3

        def work() -> None:
            if is_in_c:
                places = self.ask_worker("append", name, 0, 0, 0, 0, value)
            else:
                with (part := self.step.transaction(self.open(name).append(1))) as (row,):
                    row[...] = value
                places = list(part.appended_at)
            same(places, [len(model.appended)])

        self.call(work, False)
        model.appended.append(np.full_like(model.committed[:1], value))

    def log(self, name: str) -> None:
        """Now and then so much that the next step saves early."""
        if self.rng.random() < 0.6:
            self.step.log("x" * 500_000)

    # The job's own calls outside a step.

    def get(self, name: str) -> None:
        model = self.models[name]
        index = self.index(model.committed)
        self.call(lambda: same(self.open(name)[index], model.committed[index]), model in self.held)

    def length(self, name: str) -> None:
        model = self.models[name]
        self.call(lambda: same(len(self.open(name)), len(model.committed)), model in self.held)

    def snapshot(self, name: str) -> None:
        model = self.models[name]
        expected = model.committed.copy()

        def take() -> Callable[[], None]:
            array = self.pool.snapshot(self.prefix)[self.prefix + name]

            def check() -> None:
                try:
                    same(array[...], expected)
                except saltpan.NotRepeatable:
                    if model not in self.held:
                        raise

            return check

        self.keep(take, model in self.held)

    def use_kept(self, name: str) -> None:
        if self.kept:
            rank, may_raise, check = self.kept.pop(self.rng.integers(len(self.kept)))
            self.call(check, may_raise, rank)

    def hand_on(self, name: str) -> None:
        model = self.models[name]

        def work() -> None:
            answer = self.job.ask("load", name, pickle.dumps(self.open(name)))
            if isinstance(answer, Exception):
                raise answer
            same(answer, model.committed)

        self.call(work, model in self.held)

    def set(self, name: str) -> None:
        model, value = self.models[name], self.value()
        index = self.index(model.committed)
        if self.change(lambda: self.open(name).__setitem__(index, value), name):
            model.committed[index] = value

    def set_attribute(self, name: str) -> None:
        self.change(lambda: self.open(name).attrs.update(step=self.step.number))

    def append_outside(self, name: str) -> None:
        model, value = self.models[name], self.value()

        def work() -> None:
            with self.open(name).append(1) as row:
                row[...] = value

        if self.change(work, name):
            self.lengthen(model, value)

    def lengthen(self, model: Model, value: int) -> None:
        model.committed = np.vstack([model.committed, np.full_like(model.committed[:1], value)])

    def truncate(self, name: str) -> None:
        model = self.models[name]
        rows = max(1, len(model.committed) - 1)
        if self.change(lambda: self.open(name).truncate(rows), name):
            model.committed = model.committed[:rows]

    def create(self, name: str) -> None:
        name = next((it for it in NAMES if it not in self.models), "")
        shape = int(self.rng.integers(1, 6)), self.pick(ROW_LENGTHS)
        if name and self.rng.random() < 0.5:
            self.ask_outsider("create", self.prefix + name, shape)
        elif name:
            self.change(lambda: self.pool.create(self.prefix + name, shape, "i8"))
        if name:
            self.models[name] = Model(np.zeros(shape, "i8"))

    def delete(self, name: str) -> None:
        if len(self.models) > 2 and self.change(lambda: self.pool.delete(self.prefix + name), name):
            del self.models[name]

    def rename(self, name: str) -> None:
        new = self.pick([it for it in NAMES if it != name])
        replacing = [self.prefix + new] if new in self.models else []
        names = {self.prefix + name: self.prefix + new}
        if self.change(lambda: self.pool.rename(names, replacing), name, new):
            model = self.models[new] = self.models.pop(name)
            # That has published it.
            self.call(lambda: same(self.job.ask("get", self.prefix + new), model.committed), False)

    def clone(self, name: str) -> None:
        new = next((it for it in NAMES if it not in self.models), "")
        work = functools.partial(self.pool.clone, self.prefix + name, self.prefix + new)
        if new and self.change(work, name):
            self.models[new] = Model(self.models[name].committed.copy())

    def name_a_snapshot(self, name: str) -> None:
        def work() -> None:
            label, path = self.prefix.rstrip("/"), self.prefix + name
            try:
                same(self.pool.create_snapshot(label, path)[path][...], self.models[name].committed)
            finally:
                with contextlib.suppress(saltpan.NotFound):
                    self.pool.delete_snapshot(label)

        self.change(work, name)

    def make_read_only(self, name: str) -> None:
        self.change(lambda: [self.open(name).chmod(mode) for mode in (0o444, 0o644)], name)

    # The outsider's calls.

    def add_outside(self, name: str) -> None:
        model, value = self.models[name], self.value()
        if model in self.lengthened:
            return  # It knows only the saved rows.
        index = self.index(model.committed)
        others = [it for it in self.models if it != name and self.models[it] not in self.held][:1]
        paths = [self.prefix + it for it in others]
        words = "add", self.prefix + name, value, index, *paths
        if self.ask_outsider(*words, may_wait=model in self.held):
            model.committed[index] += value
            for other in others:
                self.models[other].committed += value

    def append_as_outsider(self, name: str) -> None:
        model, value = self.models[name], self.value()
        # Its rows would come before the unsaved ones, as they may.
        if model in self.lengthened or (model in self.measured and self.rng.random() < 0.7):
            return
        self.may_be_refused |= model in self.measured
        self.ask_outsider("append", self.prefix + name, value)
        self.lengthen(model, value)

    def restart_a_node(self, name: str) -> None:
        node = int(self.rng.integers(self.team.size))
        if self.job.restarts:
            self.ask_outsider("restart", node)


READS = [Loop.get, Loop.length, Loop.snapshot, Loop.use_kept, Loop.use_kept, Loop.hand_on]
OUTSIDE = [
    *READS,
    *[Loop.set, Loop.add_outside] * 4,
    *[Loop.append_outside, Loop.append_as_outsider, Loop.create, Loop.rename] * 2,
    *[Loop.set_attribute, Loop.truncate, Loop.delete, Loop.clone, Loop.name_a_snapshot],
    *[Loop.make_read_only, Loop.restart_a_node],
]
PARTS = [Loop.read, Loop.read, Loop.write, Loop.write, Loop.write, Loop.update_in_c]
LAST = [*READS, Loop.append, Loop.append, Loop.log]


class Job:
    def __init__(self, socket: str, worker: str, restarts: str) -> None:
        self.pool, self.team = saltpan.connect(), saltpan.team()
        self.socket, self.restarts = socket, restarts == "True"
        pipes: Any = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.worker: Any = subprocess.Popen([worker], text=True, **pipes)

    def ask(self, *words: Any) -> Any:
        with Client(self.socket) as outsider:
            outsider.send(words)
            return outsider.recv()

    def run(self, case: str) -> None:
        seed, every = case.split(":")
        loop = Loop(self, int(seed), every)
        if self.team.rank == 0:
            print("begins", case, flush=True)
        try:
            loop.run()
        except saltpan.Refused:
            if loop.may_be_refused:
                print(REFUSED, flush=True)
            raise


if __name__ == "__main__":
    job = Job(*sys.argv[1:4])
    for case in sys.argv[4:]:
        job.run(case)
