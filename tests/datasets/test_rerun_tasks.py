"""A Dask task that is run again does not append or update twice."""

import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import dask
import distributed
import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_datasets import two_workers
from saltpan.xarray import write_dataset
from standins import wait_until

ONE = xr.Dataset({"v": (("t", "x"), np.ones((1, 1)))})


def append(pool, batch=None):
    with pool.transaction(pool.open("d/v").append(1), batch=batch) as (rows,):
        rows[:] = 1


def update(pool, batch=None):
    with pool.transaction(pool.open("d/v").update(0), batch=batch) as (row,):
        row += 1


def in_a_batch(pool):
    with pool.batch() as batch:
        append(pool, batch)


def in_another_task(pool):
    with pool.batch() as batch, distributed.worker_client() as client:
        client.submit(append, pool, batch, pure=False).result()


def by_the_batchs_id(pool):
    with pool.batch() as batch, distributed.worker_client() as client:
        client.submit(connect_and_append, pool._dir, batch.id, pure=False).result()


def connect_and_append(dir, batch=None):
    append(saltpan.connect(dir), batch)


def in_a_subtask(pool):
    with distributed.worker_client() as client:
        client.submit(append, pool, pure=False).result()


def scattered(pool):
    """PRG9."""
    with distributed.worker_client() as client:
        client.submit(update, client.scatter(pool, hash=False), pure=False).result()


def connecting_subtask(dir):
    """LBL2."""
    with distributed.worker_client() as client:
        client.submit(connect_and_append, dir, pure=False).result()


def two_levels_down(pool):
    with distributed.worker_client():
        dask.delayed(connecting_subtask)(pool._dir, dask_key_name=("middle", uuid4().hex)).compute()


def delayed(pool):
    write_dataset(ONE.chunk(), "d", append_dim="t", compute=False, pool=pool).compute()


CHANGES = {
    "delayed": delayed,
    "append": append,
    "update": update,
    "batch": in_a_batch,
    "batch by its id": by_the_batchs_id,
    "subtask": in_a_subtask,
    "scattered": scattered,
    "subtask that connects": lambda pool: connecting_subtask(pool._dir),
    "subtask's subtask": two_levels_down,
    "thread": lambda pool: ThreadPoolExecutor(1).submit(append, pool).result(),
    "batch of tasks": in_another_task,
    "dataset": lambda pool: write_dataset(ONE, "d", append_dim="t", pool=pool),
    "rewritten dataset": lambda pool: write_dataset(ONE, "d", append_dim="x", pool=pool),
}


@pytest.fixture
def client(pool):
    write_dataset(ONE * 0, "d", pool=pool)
    options = {"processes": False, "n_workers": 1, "threads_per_worker": 4}
    with distributed.Client(dashboard_address=":0", **options) as client:
        yield client


def total(pool):
    return pool.open("d/v")[:].sum()


def fail_once(mark):
    if not mark.exists():
        mark.touch()
        raise OSError("the first run fails")


@pytest.mark.parametrize("kind", CHANGES)
@pytest.mark.parametrize("fails", ["after", "before"], ids=["committed", "control"])
def test_a_retry_is_refused_if_its_first_run_has_committed(pool, client, tmp_path, kind, fails):
    def task():
        if fails == "before":
            fail_once(tmp_path / "ran")
        CHANGES[kind](pool)
        fail_once(tmp_path / "ran")

    error = client.submit(task, retries=1).exception(120)
    assert isinstance(error, saltpan.NotRepeatable) if fails == "after" else error is None
    assert total(pool) == 1


@pytest.mark.parametrize("change", [append, update])
def test_a_part_of_the_clients_batch_is_not_staged_twice(pool, client, tmp_path, change):
    def task(batch):
        change(pool, batch)
        fail_once(tmp_path / "ran")

    with pool.batch() as batch, pytest.raises(saltpan.NotRepeatable):
        client.submit(task, batch, retries=1).result(120)
    assert total(pool) == 1


def test_a_retry_makes_what_its_first_run_aborted_or_only_assigned(pool, client, tmp_path):
    def task():
        pool.open("d/v")[0] = 5
        with pool.batch() as batch:
            append(pool, batch)
            fail_once(tmp_path / "ran")
        append(pool)

    client.submit(task, retries=1).result(120)
    assert total(pool) == 7


def test_a_task_that_is_submitted_anew_appends_again(pool, client):
    task = dask.delayed(lambda: [append(pool), append(pool)])()
    for _ in range(3):
        task.compute()
        # Until then Dask would give the old result, and run nothing.
        wait_until(lambda: not client.cluster.scheduler.tasks, "the task to be forgotten")
    assert total(pool) == 6


@pytest.mark.parametrize("place", ["task", "thread"])
@pytest.mark.parametrize("dies", ["after the commit", "before it is sent"])
def test_a_worker_that_dies_at_its_commit_leaves_the_rows_once(
    stand_ins, pool, tmp_path, dies, place
):
    def append_and_die():
        is_first = not (tmp_path / "ran").exists()
        (tmp_path / "ran").touch()
        if is_first and dies == "before it is sent":
            saltpan.transaction.check_not_given_up = lambda: os._exit(1)
        with array.append(1) as rows:
            rows[:] = 1
        if is_first:
            os._exit(1)

    def in_a_thread():
        ThreadPoolExecutor(1).submit(append_and_die).result()

    array = pool.create("log", 0)
    with two_workers(stand_ins, threads=1) as client:
        error = client.submit(append_and_die if place == "task" else in_a_thread).exception(120)
    assert isinstance(error, saltpan.NotRepeatable) if dies == "after the commit" else error is None
    assert array[:].tolist() == [1]


def test_a_retry_does_not_repeat_the_append_of_its_subtask(pool, client, tmp_path):
    client.submit(lambda: (in_a_subtask(pool), fail_once(tmp_path / "ran")), retries=1).exception()
    assert total(pool) == 1


def test_a_retry_does_not_repeat_a_subtask_that_connects_by_itself(pool, client, tmp_path):
    def task(dir):
        with distributed.worker_client() as inner:
            inner.submit(connect_and_append, dir, pure=False).result()
        fail_once(tmp_path / "ran")

    client.submit(task, pool._dir, retries=1).exception()
    assert total(pool) == 1


def test_a_retry_is_not_refused_for_the_subtask_of_another_task(pool, client, tmp_path):
    def task():
        (tmp_path / "begun").touch()
        wait_until((tmp_path / "go").exists, "the other task")
        fail_once(tmp_path / "ran")
        connecting_subtask(pool._dir)

    retried = client.submit(task, retries=1)
    wait_until((tmp_path / "begun").exists, "the first run")
    client.submit(connecting_subtask, pool._dir).result(120)
    (tmp_path / "go").touch()
    retried.result(120)
    assert total(pool) == 2


@pytest.mark.parametrize("order", ["saltpan, distributed", "distributed, saltpan"])
def test_subtasks_are_followed_in_a_worker_that_has_not_connected(order):
    code = f"""if True:
        import {order}
        def task():
            with distributed.worker_client() as client:
                return client.submit(lambda: saltpan._subtasks.submitters()).result()
        with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
            print([key for key, _ in client.submit(task, key="parent").result()])
    """
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "['parent']\n"


@pytest.mark.open_bug("LBL2")
def test_a_retry_does_not_repeat_the_append_of_a_program_that_it_starts(pool, client, tmp_path):
    def task(dir):
        code = f"import saltpan\nwith saltpan.connect({dir!r}).open('d/v').append(1) as x: x[:] = 1"
        subprocess.run([sys.executable, "-c", code], check=True)
        fail_once(tmp_path / "ran")

    client.submit(task, pool._dir, retries=1).exception()
    assert total(pool) == 1


def test_a_scheduler_passes_a_pool_on_without_connecting(pool, client):
    """APP4."""
    unreachable = pickle.dumps(saltpan.pool._Unattached("0", "/nowhere"))

    def load(dask_scheduler):
        return pickle.dumps(pickle.loads(unreachable))

    client.cluster.scale(0)
    wait_until(lambda: not saltpan._dask.has_a_worker(), "the worker to close")
    assert client.run_on_scheduler(load) == unreachable
