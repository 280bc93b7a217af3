"""Every change to a dataset is one commit, whichever of its calls to the pool fails.

Each operation is failed at each of its calls in turn, beside a writer and a reader. The dataset must
be wholly old or wholly new, the error must say which, no confirmed write may be missing, and the
retry that the guide gives must leave it done once.
"""

import contextlib
import itertools
import json
import threading
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import dask
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import _locks, _staging, housekeeping
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import import_dataset, import_files
from saltpan.xarray import write_dataset, write_datatree

pytestmark = pytest.mark.timeout(600)

CHANGES = ("create", "create_group", "change", "move", "commit")
CALLS = (*CHANGES, "open", "list", "pin_tree", "open_snapshot", "batch", "begin", "read_into")
CALLS += ("write_from", "list_staged", "wait_for_change", "is_written")
CALLS += ("open_group", "list_tree", "version")


def steps(start, stop, dims=("time", "x"), **attrs):
    """It has no times, so nothing but the commit can keep an append from being made twice."""
    values = np.arange(2.0 * start, 2.0 * stop).reshape(-1, 2)
    variables = {"v": (("time", "x"), values), "u": ("time", values[:, 0])}
    return xr.Dataset(variables, attrs=attrs).transpose(*dims)


OLD, ACROSS = steps(0, 3, history="old"), steps(0, 3, ("x", "time"), history="old")
MORE = steps(3, 5, history="new").assign(mask=("x", [1, 0]))
REGION = {"time": slice(1, 3)}
LABELLED = OLD.assign_coords(x=[10, 20], lead=("time", [1, 2, 3]))
TREE = xr.DataTree.from_dict({"/": MORE, "/g": xr.Dataset({"w": ("y", [1])}, attrs={"a": 1})})


def writing(dataset, **how):
    return lambda pool, name, _: write_dataset(dataset, name, pool=pool, **how)


def importing(**how):
    how |= {"by": "order", "start": 3 if how.get("append") else None}
    return lambda pool, name, files: import_files(pool, [files.more], name, along="time", **how)


def restoring_snapshot(pool, name, _):
    housekeeping.restore_snapshot(pool, "more", "more", to=f"{name}/copy")


def restoring_in_place(pool, name, _):
    housekeeping.restore_snapshot(pool, f"{name}-earlier")


def snapshot_and_truncate(pool, name):
    pool.create_snapshot(f"{name}-earlier", name)
    housekeeping.truncate(pool, name, 2, along="time")


def restoring_backup(pool, name, files):
    housekeeping.restore_backup(pool, files.backup, "more", to=name, overwrite=True)


@dataclass(frozen=True)
class Operation:
    run: Callable[..., object]
    old: xr.Dataset | None = None
    keeps_writes: bool = True
    is_delayed: bool = False
    resumes: bool = False
    """Whether it is simply run again after any error."""
    prepare: Callable[..., object] = lambda *_: None


APPEND = {"append_dim": "time"}
OPERATIONS = {
    "new": Operation(writing(MORE.chunk())),
    "replace": Operation(writing(MORE, mode="w"), OLD, keeps_writes=False),
    "add": Operation(writing(OLD.rename(v="w").assign_attrs(history="new") + 1, mode="a"), OLD),
    "append": Operation(writing(MORE, **APPEND), OLD),
    "append chunks": Operation(writing(MORE.chunk(), **APPEND), OLD),
    "rewrite": Operation(writing(MORE, **APPEND), ACROSS),
    "append with a key": Operation(writing(MORE, key="k", **APPEND), OLD),
    "rewrite with a key": Operation(writing(MORE.chunk(), key="k", **APPEND), ACROSS),
    "overwrite chunks": Operation(writing(-OLD[["u"]].chunk().assign_attrs(a=1), mode="a"), OLD),
    "region": Operation(writing(steps(7, 9), region=REGION), OLD),
    "delayed region": Operation(
        writing(steps(7, 9).chunk(), region=REGION, compute=False), OLD, is_delayed=True
    ),
    "delayed new": Operation(writing(MORE.chunk(), mode="w", compute=False), is_delayed=True),
    "delayed append": Operation(
        writing(steps(3, 5).chunk(), compute=False, allow_repeats=True, **APPEND),
        OLD,
        is_delayed=True,
    ),
    "region chunks": Operation(writing(steps(7, 9).chunk(), region=REGION), OLD),
    "region labels": Operation(
        writing(-LABELLED.isel(REGION).drop_vars("x"), region=REGION), LABELLED
    ),
    "relabel": Operation(
        writing(-LABELLED.assign_coords(x=[1, 2]), mode="r+"), LABELLED, keeps_writes=False
    ),
    "append template": Operation(writing(MORE.chunk(), template=True, **APPEND), OLD),
    "group": Operation(writing(MORE, group="g"), OLD),
    "tree": Operation(
        lambda pool, name, _: write_datatree(TREE, name, mode="w", pool=pool),
        OLD,
        keeps_writes=False,
    ),
    "import": Operation(lambda pool, name, files: import_dataset(pool, files.more, name)),
    "join": Operation(importing()),
    "import append": Operation(importing(append=True), OLD, resumes=True),
    "import recode": Operation(
        importing(append=True, recode=["v"]), OLD.astype("f4"), resumes=True
    ),
    "restore snapshot": Operation(restoring_snapshot, OLD),
    "restore in place": Operation(
        restoring_in_place, LABELLED, keeps_writes=False, prepare=snapshot_and_truncate
    ),
    "restore backup": Operation(restoring_backup, OLD, keeps_writes=False),
    "truncate": Operation(
        lambda pool, name, _: housekeeping.truncate(pool, name, 1, along="time"), OLD
    ),
    "move": Operation(lambda pool, name, _: pool.move(name, f"{name}-moved"), OLD),
}


class Files:
    """What imports and restores read. Zarr stores, unlike netCDF files, suit many threads."""

    def __init__(self, pool, folder):
        self.more, self.backup = folder / "more.zarr", folder / "backup"
        steps(3, 5).to_zarr(self.more, zarr_format=2, consolidated=True)
        write_dataset(MORE, "more", pool=pool)
        pool.create_snapshot("more", "more")
        housekeeping.back_up(pool, "more", self.backup)


class Intercepted:
    """A connection or a transaction whose calls go through `around(name, call, target)`."""

    def __init__(self, target, around):
        self._target, self._around = target, around

    def __getattr__(self, name):
        member = getattr(self._target, name)
        if name not in CALLS or not callable(member):
            return member

        def call(*args):
            is_reader = name == "commit" and not self._writes
            result = self._around(
                "end" if is_reader else name, partial(member, *args), self._target
            )
            if name not in ("begin", "batch"):
                return result
            transaction = Intercepted(result, self._around)
            transaction._writes = name == "batch" or any(it.intent != "read" for it in args[0])
            return transaction

        return call


@contextlib.contextmanager
def intercepting(pool, around) -> Iterator[None]:
    connection = Intercepted(pool._connection(), around)
    pool._connection = lambda: connection
    try:
        yield
    finally:
        del pool._connection


class Fault:
    """Fails one call. With `lasts`, the node is gone from then on."""

    def __init__(self, at, kind, lasts):
        self._left, self._kind, self._lasts = at, kind, lasts
        self.struck = None

    def __call__(self, name, call, target):
        self._left -= 1
        if self._left >= 0 or (self.struck and not self._lasts):
            return call()
        kind, self.struck = "refused" if self.struck else self._kind, self.struck or name
        if kind == "answer lost":
            call()
        elif name in ("commit", "end"):
            target.abort()
        if kind != "refused":
            raise saltpan.OutcomeUnknown(kind, "committed" if kind == "answer lost" else "refused")
        raise (saltpan.Refused if name == "commit" else saltpan.Unavailable)("injected")


def state_of(pool, name):
    """All of a dataset at one version, but for the element that the writer counts in."""
    try:
        arrays = pool.snapshot(name)
    except saltpan.NotFound:
        return "nothing"
    state = {}
    for path, array in arrays.items():
        values = array[...]
        if path == f"{name}/v":
            values[0, 0] = 0
        state[path.removeprefix(name)] = (
            values.tolist(),
            str(array.dtype),
            array.dims,
            array._describe().attrs,
        )
    for path, group in arrays.groups.items():
        state[path.removeprefix(name)] = group.attrs, group.layout
    return json.dumps(state)


class Trial:
    """One run of an operation, on a dataset of its own."""

    _numbers = itertools.count()

    def __init__(self, operation, files, pool, other):
        self._operation, self._files, self._other = operation, files, other
        self.name, self._confirmed, self._seen = f"d{next(self._numbers)}", 0, set()
        if operation.old is not None:
            write_dataset(operation.old, self.name, pool=other)
        operation.prepare(other, self.name)
        self.old = state_of(other, self.name)
        self._run = partial(operation.run, pool, self.name, files)
        if operation.is_delayed:
            self._run = partial(self._run().compute, scheduler="sync")
            if operation.old is None:  # Only then does the call itself make anything.
                self.old = state_of(other, self.name)

    def meddle(self):
        self._seen.add(state_of(self._other, self.name))
        with contextlib.suppress(saltpan.NotFound, saltpan.Refused, saltpan.Unavailable):
            if self._operation.keeps_writes and self._operation.old is not None:
                with self._other.open(f"{self.name}/v").update(np.s_[0, :1]).copying() as counter:
                    counter.read_into(count := np.zeros(1, counter._ranges[0].array.dtype))
                    counter.write_from(count + 1)
                self._confirmed += 1

    def attempt(self, outcome):
        """Returns whether the caller is told that it is done, and the error."""
        try:
            self._run()
        except saltpan.OutcomeUnknown as error:
            return outcome(error.id) == "committed", error
        except (saltpan.Refused, saltpan.Unavailable) as error:
            return False, error
        return True, None

    def check(self, new, is_done, error, pool=None):
        """The retry goes through `pool`, if the first one's node is gone."""
        operation, other = self._operation, self._other
        assert state_of(other, self.name) == (new if is_done else self.old), repr(error)
        if operation.is_delayed and pool is None:
            self._run()
        elif not is_done or (error and operation.resumes):
            result = operation.run(pool or other, self.name, self._files)
            result.compute() if operation.is_delayed else None
        assert state_of(other, self.name) == new, repr(error)
        assert self._seen <= {self.old, new}
        if self._confirmed:
            name = self.name if new != "nothing" else f"{self.name}-moved"
            assert other.open(f"{name}/v")[0, 0] == self._confirmed


@contextlib.contextmanager
def beside(action) -> Iterator[None]:
    def repeat():
        action()
        while not stop.wait(0.002):
            action()

    stop = threading.Event()
    with ThreadPoolExecutor(1) as threads:
        repeating = threads.submit(repeat)
        try:
            yield
        finally:
            stop.set()
        repeating.result()


def rehearse(operation, files, pool):
    """The calls that it makes, the place of the one that changes the dataset, and the result."""

    def note(name, call, _):
        calls.append(name)  # Also one that raises, since a fault counts those too.
        result = call()
        if name in CHANGES:
            places.setdefault(state_of(other, trial.name), len(calls) - 1)
        return result

    other = saltpan.connect(pool._dir, pool.node)
    calls, places, trial = [], {}, Trial(operation, files, pool, other)
    with intercepting(pool, note):
        assert trial.attempt(None) == (True, None)
    [new] = places.keys() - {trial.old}
    return calls, places[new], new


def clear_staging(pool):
    """Removing what an attempt has left would shift the next one's calls."""
    for leftover in (*pool.list_groups(STAGING_PREFIX), *pool.list(STAGING_PREFIX)):
        with contextlib.suppress(saltpan.NotFound):
            pool.delete(leftover, recursive=True)


@pytest.fixture(autouse=True)
def in_one_thread():
    with dask.config.set(scheduler="sync"), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        yield


@pytest.mark.parametrize("name", OPERATIONS)
def test_an_operation_is_one_commit_whichever_call_fails(stand_ins, pool, tmp_path, name):
    operation, files, other = OPERATIONS[name], Files(pool, tmp_path), stand_ins.connect(1)
    calls, _, new = rehearse(operation, files, pool)
    trial = None
    for at, call in enumerate(calls):
        faults = [("refused", at % 2 == 0)]
        faults += [("answer lost", True), ("request lost", False)] * (call in CHANGES)
        for kind, lasts in faults:
            clear_staging(other)
            trial, fault = trial or Trial(operation, files, pool, other), Fault(at, kind, lasts)
            with beside(trial.meddle), intercepting(pool, fault):
                is_done, error = trial.attempt(lambda id: id)
            print(at, call, kind, lasts, fault.struck)
            if is_done or kind == "answer lost" or at == len(calls) - 1:
                trial.check(new, is_done, error)
                trial = None
            else:  # The next attempt is its retry.
                assert state_of(other, trial.name) == trial.old, repr(error)
    clear_staging(other)


def test_operations_are_one_commit_when_their_node_is_killed(start_pool, tmp_path, monkeypatch):
    """Each waits halfway, or before or after its commit, and one kill strikes them all."""
    # Its calls depend on what the others have staged, and would shift those moments.
    monkeypatch.setattr(_staging, "remove_abandoned", lambda pool: None)
    stand_ins = start_pool(6)
    node, other = stand_ins.counters("voter").index(False), stand_ins.connect(stand_ins.leader())
    files, arrived, is_killed = Files(other, tmp_path), threading.Semaphore(0), threading.Event()

    def run(operation, new, moment):
        def wait_for_the_kill(is_now):
            if is_now and not is_killed.is_set():
                arrived.release()
                assert is_killed.wait(300)

        def around(name, call, _):
            wait_for_the_kill(moment == (number := next(count)))
            try:
                return call()
            finally:
                wait_for_the_kill(moment == number + 0.5)

        count, pool = itertools.count(), stand_ins.connect(node)
        trial = Trial(operation, files, pool, other)
        trial.meddle()
        with intercepting(pool, around):
            is_done, error = trial.attempt(other.outcome)
        trial.check(new, is_done, error, other)

    def plan(operation):
        """A stage that had to be made again adds calls, which the runs would never reach."""
        return min((rehearse(operation, files, other) for _ in range(2)), key=lambda it: it[1])

    plans = [(each, *plan(each)) for each in OPERATIONS.values()]
    with ThreadPoolExecutor(3 * len(plans)) as threads:
        try:
            runs = []
            for operation, _, commit, new in plans:
                for moment in (commit // 2, commit, commit + 0.5):
                    runs.append(threads.submit(run, operation, new, moment))
                    assert arrived.acquire(timeout=60), runs[-1].result(0)
            stand_ins.kill(node)
        finally:
            is_killed.set()
        for each in runs:
            each.result()


@pytest.mark.parametrize("old", [OLD, ACROSS], ids=["in place", "rewriting"])
def test_operations_that_cross_need_no_locks_to_lose_nothing(stand_ins, pool, monkeypatch, old):
    """The locks only make them take turns, and a node can lose its locks at any time."""

    def append(pool, number):
        more = steps(number, number + 1, **{f"by_{number}": 1})
        write_dataset(more, "d", append_dim="time", pool=pool)

    def add(pool, number):
        new = xr.Dataset({f"m{number}": ("x", [1, 2])}, attrs={f"by_{number}": 1})
        write_dataset(new, "d", mode="a", pool=pool)

    def note(pool, number):
        pool.open("d/v").attrs[f"by_{number}"] = 1

    def persist(number):
        pool = stand_ins.connect(number % 3)
        while True:
            with contextlib.suppress(saltpan.NotFound, saltpan.Refused, saltpan.Unavailable):
                return (append, append, add, note)[number % 4](pool, number)

    monkeypatch.setattr(_locks, "_dataset_lock", lambda *_: contextlib.nullcontext())
    write_dataset(old, "d", pool=pool)
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(persist, numbers := range(4, 28)))
    found = xr.load_dataset("d", engine="saltpan", pool=pool)
    assert sorted(found.u.values[3:] / 2) == [n for n in numbers if n % 4 < 2]
    assert found.v.isel(x=0).values.tolist() == found.u.values.tolist()
    assert {*found.attrs, *found.v.attrs} == {"history", *(f"by_{n}" for n in numbers)}
    assert {*found} == {"u", "v", *(f"m{n}" for n in numbers if n % 4 == 2)}
