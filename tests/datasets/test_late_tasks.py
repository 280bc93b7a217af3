"""A Dask task is frozen at each of its calls to the pool in turn, and given up meanwhile.

The user then does the work in another way. When the task wakes, none of that may be undone. The
scheduler is a stand-in, so that every point can be tried; `test_dask_clusters.py` uses real ones.
"""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import dask.callbacks
import distributed
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import _dask, _fencing, housekeeping
from saltpan._client import Client
from saltpan.transaction import CommitResult
from saltpan.xarray import write_dataset


def field(value, **attrs):
    return xr.Dataset({"v": ("x", np.full(4, float(value)))}, attrs=attrs)


class GivenUp(Exception):
    """Dask starts no more tasks of a computation that has failed."""


class Worker:
    """Makes this thread a task, which does `meanwhile` at its `point`-th step."""

    def __init__(self, monkeypatch, point=None, meanwhile=None, *, can_ask=True):
        self.is_wanted, self.steps = True, 0
        self._point, self._meanwhile, self._thread = point, meanwhile, threading.get_ident()
        for owner, name in [(Client, "_connection"), (CommitResult, "commit")]:
            monkeypatch.setattr(owner, name, self._after_a_step(getattr(owner, name)))
        if can_ask:
            monkeypatch.setattr(_dask, "_responsible_worker", lambda: self._is_task() or None)
            monkeypatch.setattr(_dask, "_ask_apart", self._answer)
            monkeypatch.setattr(_dask, "cluster_of_task", lambda: ("scheduler", "worker"))
            monkeypatch.setattr(_dask, "running_tasks", list)
            monkeypatch.setattr(_dask, "may_be_in_an_actor", lambda: False)

    def _is_task(self):
        return threading.get_ident() == self._thread

    def _step(self):
        if self._is_task():
            self.steps += 1
            if self.steps == self._point:
                self.is_wanted = False
                with ThreadPoolExecutor(1) as user:
                    user.submit(self._meanwhile).result()

    def _after_a_step(self, call):
        return lambda *args, **options: (self._step(), call(*args, **options))[1]

    def _answer(self, _worker):
        answer = self.is_wanted
        self._step()
        return answer

    def compute(self, later):
        def check_wanted(*_):
            if not self.is_wanted:
                raise GivenUp

        with dask.callbacks.Callback(pretask=check_wanted):
            later.compute(scheduler="sync")


def state(pool):
    arrays = {name: pool.open(name) for name in pool.list()}
    return (
        {name: (it[...].tolist(), repr(it.attrs), it.dims, it.mode) for name, it in arrays.items()},
        {name: dict(pool.open_group(name).attrs) for name in pool.list_groups()},
        {name: sorted(pool.open_snapshot(name)) for name in pool.list_snapshots()},
    )


def reset(pool):
    for name in pool.list_snapshots():
        pool.delete_snapshot(name)
    for name in (it for it in pool.list_groups() if "/" not in it):
        pool.delete(name, recursive=True)
    write_dataset(field(3, run=0), "d", pool=pool)
    write_dataset(field(2), "draft", pool=pool)
    pool.create_snapshot("s", "d")


def overwrite(pool):
    """With the very values that the task may have seen there."""
    with pool.open("d/v").write(timeout=0) as view:
        view[:] = 3


def make_anew(pool):
    pool.delete("d/v")
    pool.create("d/v", 4, dims=["x"])[:] = 5


def there_and_back(change):
    """It leaves what was there, so only a version can tell."""
    return lambda pool: (change(pool, 1), change(pool, 0))


def set_attrs(pool, value):
    pool.open_group("d").attrs["run"] = value


def set_dims(pool, value):
    pool.open("d/v").dims = ["xy"[value]]


def set_mode(pool, value):
    pool.chmod("d/v", [0o644, 0o666][value])


def snapshot_again(pool):
    pool.delete_snapshot("s")
    pool.create_snapshot("s", "draft")


def in_a_batch(pool):
    with pool.batch() as batch, pool.transaction(pool.open("d/v").write(), batch=batch) as (view,):
        view[:] = 1


def writing(dataset, **how):
    return lambda pool: write_dataset(dataset, "d", pool=pool, **how)


def at_every_point(pool, monkeypatch, prepare, mend, *, can_ask=True):
    """`prepare` gives the task, which takes its worker. `mend` is what the user does."""
    mended, unhindered = [], 0
    for point in itertools.count(1):
        reset(pool)
        task = prepare()

        def meanwhile():
            # The user waits for a task that holds the lock, and so comes after it.
            with contextlib.suppress(saltpan.Unavailable):
                mend(pool)
                mended.append(state(pool))

        with monkeypatch.context() as patch, dask.config.set(scheduler="sync"):
            worker = Worker(patch, point, meanwhile, can_ask=can_ask)
            try:
                task(worker)
            except (saltpan.Error, GivenUp):
                assert not worker.is_wanted
        if worker.is_wanted:
            assert unhindered >= 2
            return
        if mended:
            unhindered += 1
            assert state(pool) == mended.pop(), f"frozen at step {point}"


CHANGES = {
    "delete": (lambda pool: pool.delete("d/v"), overwrite),
    "delete a successor": (lambda pool: pool.delete("d/v"), make_anew),
    "delete a tree": (lambda pool: pool.delete("d", recursive=True), overwrite),
    "truncate": (lambda pool: pool.open("d/v").truncate(1), overwrite),
    "truncate a dataset": (lambda pool: housekeeping.truncate(pool, "d", 1, along="x"), overwrite),
    "replace": (lambda pool: pool.rename({"draft/v": "d/v"}, replacing="d/v"), overwrite),
    "rename": (lambda pool: pool.rename({"d/v": "d/w"}), make_anew),
    "move": (lambda pool: pool.move("d", "e"), overwrite),
    "delete a snapshot": (lambda pool: pool.delete_snapshot("s"), snapshot_again),
    "delete the last copy": (lambda pool: pool.delete_snapshot("s"), overwrite),
    "delete the last trace": (lambda pool: pool.delete_snapshot("s"), make_anew),
    "restore": (lambda pool: housekeeping.restore_snapshot(pool, "s"), overwrite),
    "attrs": (lambda pool: set_attrs(pool, 1), there_and_back(set_attrs)),
    "dims": (lambda pool: set_dims(pool, 1), there_and_back(set_dims)),
    "chmod": (lambda pool: set_mode(pool, 1), there_and_back(set_mode)),
    "assign": (lambda pool: pool.open("d/v").__setitem__(..., 1), overwrite),
    "batch": (in_a_batch, overwrite),
    "write a dataset anew": (writing(field(1), mode="w"), overwrite),
    "write chunks anew": (writing(field(1).chunk(x=2), mode="w"), overwrite),
    "write a region": (writing(field(1).chunk(x=2), region={"x": slice(4)}), overwrite),
    "write attrs": (writing(xr.Dataset(attrs={"run": 1}), mode="a"), there_and_back(set_attrs)),
}


@pytest.mark.parametrize("kind", CHANGES)
def test_a_task_that_is_frozen_at_any_point_undoes_nothing(pool, monkeypatch, kind):
    change, mend = CHANGES[kind]

    def mend_what_is_there(pool):
        with contextlib.suppress(saltpan.NotFound, ValueError):  # The task has got there first.
            mend(pool)

    at_every_point(pool, monkeypatch, lambda: lambda _: change(pool), mend_what_is_there)


@pytest.mark.parametrize("mend", ["overwrite", "repeat"])
@pytest.mark.parametrize("can_ask", [True, False], ids=["cluster", "threads"])
def test_a_delayed_write_that_is_frozen_at_any_point_undoes_nothing(
    pool, monkeypatch, can_ask, mend
):
    """Dask's own threads have no scheduler to ask, and go on after a failure."""
    latest = []

    def prepare():
        latest[:] = [write_dataset(field(1).chunk(x=2), "d", mode="w", compute=False, pool=pool)]
        overwrite(pool)
        return lambda worker: worker.compute(latest[0])

    def repeat(pool):
        overwrite(pool)
        latest[0].compute(scheduler="sync", callbacks=[])
        pool.open("d/v")[0] = 5

    mending = overwrite if mend == "overwrite" else repeat
    at_every_point(pool, monkeypatch, prepare, mending, can_ask=can_ask)


def test_a_late_purge_spares_an_array_that_was_written_meanwhile(pool, monkeypatch):
    """Only other users could see a purge, so this goes by its answer."""
    reset(pool)
    Worker(monkeypatch, 2, lambda: overwrite(pool))  # Just after the scheduler's answer.
    with pytest.raises(saltpan.Unavailable, match="lost its scheduler"):
        pool.purge("d/v")


@pytest.mark.parametrize("kind", ["create", "group", "snapshot", "append", "batch"])
def test_a_task_that_was_given_up_adds_nothing(pool, monkeypatch, kind):
    def append():
        with pool.open("d/v").append(1):
            worker.is_wanted = False

    def end_a_batch():
        with pool.batch() as batch:
            with pool.transaction(pool.open("d/v").write(), batch=batch):
                pass
            worker.is_wanted = False

    reset(pool)
    before, worker = state(pool), Worker(monkeypatch)
    worker.is_wanted = kind in ("append", "batch")
    with pytest.raises(saltpan.Unavailable, match="lost its scheduler"):
        {
            "create": lambda: pool.create("d/w", 1),
            "group": lambda: pool.create_group("e"),
            "snapshot": lambda: pool.create_snapshot("t"),
            "append": append,
            "batch": end_a_batch,
        }[kind]()
    monkeypatch.undo()
    assert state(pool) == before
    overwrite(pool)


@pytest.mark.parametrize("writes", [_fencing._TRIES - 1, _fencing._TRIES])
def test_a_task_never_deletes_without_its_condition(pool, monkeypatch, writes):
    reset(pool)
    asked, _ = itertools.count(), Worker(monkeypatch)

    def write_and_answer(_worker):
        if next(asked) < writes:
            with ThreadPoolExecutor(1) as other:
                other.submit(overwrite, pool).result()
        return True

    monkeypatch.setattr(_dask, "_ask_apart", write_and_answer)
    is_refused = writes == _fencing._TRIES
    with pytest.raises(saltpan.Refused) if is_refused else contextlib.nullcontext():
        pool.delete("d/v")
    assert ("d/v" in pool) == is_refused


def test_tasks_that_work_side_by_side_in_one_group_do_not_refuse_each_other(pool, monkeypatch):
    def task(number):
        for value in (1, 2):
            write_dataset(field(value), f"runs/{number}", mode="w", pool=pool)
        pool.move(f"runs/{number}", f"runs/done-{number}")
        pool.open(f"runs/done-{number}/v").truncate(1)
        pool.create(f"runs/done-{number}/w", 1)
        pool.delete(f"runs/done-{number}/w")

    monkeypatch.setattr(_fencing, "_TRIES", 1)
    pool.create_group("runs")
    options = {"n_workers": 1, "threads_per_worker": 8, "dashboard_address": ":0"}
    with distributed.Client(processes=False, **options) as client:
        client.gather(client.map(task, range(24)))
    assert [pool.open(name)[:].tolist() for name in pool.list()] == [[2]] * 24
