"""A Dask task that is run again does not append or update twice."""

import contextlib
import multiprocessing
import os
import pickle
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import dask
import distributed
import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_datasets import two_workers
from saltpan.xarray import SaltpanStore, write_dataset
from standins import wait_until

ONE = xr.Dataset({"v": (("t", "x"), np.ones((1, 1)))})


def append(pool, batch=None, **how):
    with pool.transaction(pool.open("d/v").append(1, **how), batch=batch) as (rows,):
        rows[:] = 1


def update(pool, batch=None, **how):
    with pool.transaction(pool.open("d/v").update(0, **how), batch=batch) as (row,):
        row += 1


def augmented(pool):
    """K119."""
    pool.open("d/v")[:1] += 1


def in_a_batch(pool):
    with pool.batch() as batch:
        append(pool, batch)


def in_a_subtask(function, *arguments, **how):
    with distributed.worker_client() as client:
        client.submit(lambda *given: function(*given, **how), *arguments, pure=False).result()


def in_another_task(pool, **how):
    with pool.batch() as batch:
        in_a_subtask(append, pool, batch, **how)


def by_the_batchs_id(pool, **how):
    with pool.batch() as batch:
        in_a_subtask(connect_and_append, pool._dir, batch.id, **how)


def connect_and_append(dir, batch=None, **how):
    append(saltpan.connect(dir), batch, **how)


def scattered(pool, **how):
    """PRG9."""
    in_a_subtask(update, distributed.get_client().scatter(pool, hash=False), **how)


def two_levels_down(pool, **how):
    middle = dask.delayed(lambda dir: in_a_subtask(connect_and_append, dir, **how))
    with distributed.worker_client():
        middle(pool._dir, dask_key_name=("middle", uuid4().hex)).compute()


def from_a_thread(pool, **how):
    submit = distributed.get_client().submit
    ThreadPoolExecutor(1).submit(submit, lambda: append(pool, **how), pure=False).result().result()


def in_a_program(pool, **how):
    code = f"import saltpan\nwith saltpan.connect({pool._dir!r}).open('d/v').append(1, **{how})"
    command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-c", f"{code} as x: x[:] = 1"]
    if problem := subprocess.run(command, stderr=subprocess.PIPE, text=True).stderr:
        raise (saltpan.NotRepeatable if "NotRepeatable" in problem else OSError)(problem)


def in_a_fork(pool, **how):
    with multiprocessing.get_context("fork").Pool(1) as children:
        children.apply(connect_and_append, [pool._dir], how)


class Appender:
    def append(self, pool, how):
        append(pool, **how)

    async def append_in_the_loop(self, pool, how):
        append(pool, **how)


def in_an_actor(method):
    def call(pool, **how):
        actor = distributed.get_client().get_dataset("actor").result()
        getattr(actor, method)(pool, how).result()

    return call


def append_in_a_thread(dir, **how):
    ThreadPoolExecutor(1).submit(connect_and_append, dir, **how).result()


def out_of_band(method, function=connect_and_append):
    def call(pool, **how):
        getattr(distributed.get_client(), method)(function, pool._dir, **how)

    return call


def dataset(pool, **how):
    write_dataset(ONE, "d", append_dim="t", pool=pool, **how)


def to_a_store(pool, **how):
    ONE.dump_to_store(SaltpanStore(pool, "d", append_dim="t", **how))


def delayed(pool, **how):
    write_dataset(ONE.chunk(), "d", append_dim="t", compute=False, pool=pool, **how).compute()


CHANGES = {
    "delayed": lambda pool: delayed(pool, key="k"),
    "append": append,
    "update": update,
    "augmented": augmented,
    "batch": in_a_batch,
    "thread": lambda pool: ThreadPoolExecutor(1).submit(append, pool).result(),
    "dataset": dataset,
    "store": to_a_store,
    "rewritten dataset": lambda pool: write_dataset(ONE, "d", append_dim="x", pool=pool),
}
BY_OTHERS = {
    "subtask": lambda pool, **how: in_a_subtask(append, pool, **how),
    "scattered": scattered,
    "subtask that connects": lambda pool, **how: in_a_subtask(connect_and_append, pool._dir, **how),
    "subtask's subtask": two_levels_down,
    "thread's subtask": from_a_thread,
    "subtask's dataset": lambda pool, **how: in_a_subtask(dataset, pool, **how),
    "subtask's store": lambda pool, **how: in_a_subtask(to_a_store, pool, **how),
    "subtask's delayed append": lambda pool, **how: in_a_subtask(delayed, pool, **how),
    "batch of tasks": in_another_task,
    "batch by its id": by_the_batchs_id,
    "program": in_a_program,
    "forked child": in_a_fork,
    "run": out_of_band("run"),  # DAT25
    "thread of a run": out_of_band("run", append_in_a_thread),
    "run on the scheduler": out_of_band("run_on_scheduler"),
    "actor": in_an_actor("append"),
    "actor's coroutine": in_an_actor("append_in_the_loop"),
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


@pytest.mark.open_bug("K119")
@pytest.mark.parametrize("how", ["read and assigned", "a new key in each run"])
def test_a_repeat_that_looks_like_new_work_is_not_made(pool, client, tmp_path, how):
    def task():
        if how == "read and assigned":
            pool.open("d/v")[:] = pool.open("d/v")[:] + 1
        else:
            append(pool, key=uuid4().hex)
        fail_once(tmp_path / "ran")

    client.submit(task, retries=1).exception(120)
    assert total(pool) == 1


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


@pytest.mark.parametrize("kind", BY_OTHERS)
def test_what_a_task_has_others_append_needs_a_key_and_is_then_made_once(
    pool, client, tmp_path, kind
):
    """LBL2."""

    def task(how):
        BY_OTHERS[kind](pool, **how)
        fail_once(tmp_path / "ran")

    def error_of(**how):
        (tmp_path / "ran").unlink(missing_ok=True)
        return client.submit(task, how, retries=1, pure=False).exception(120)

    if "actor" in kind:
        client.publish_dataset(actor=client.submit(Appender, actor=True))
    assert "give it a `key=`" in str(error_of())
    assert total(pool) == 0
    assert isinstance(error_of(key="k"), saltpan.NotRepeatable)
    assert total(pool) == 1
    error_of(allow_repeats=True)
    assert total(pool) > 1


def test_a_retry_goes_on_behind_the_keys_that_it_has_committed(pool, client, tmp_path):
    def task():
        for key in range(3):
            with contextlib.suppress(saltpan.NotRepeatable):
                append(pool, key=key)
            fail_once(tmp_path / "ran")

    client.submit(task, retries=1).result(120)
    assert total(pool) == 3


@pytest.mark.parametrize("is_delayed", [False, True], ids=["at once", "delayed"])
def test_a_retry_goes_on_behind_the_labels_that_it_has_committed(
    pool, client, tmp_path, is_delayed
):
    """DAT21."""

    def task():
        for label in (1, 2, 3):
            with contextlib.suppress(saltpan.NotRepeatable):
                row = ONE.assign_coords(t=[label]).chunk()
                dask.compute(
                    write_dataset(row, "e", append_dim="t", compute=not is_delayed, pool=pool)
                )
            fail_once(tmp_path / "ran")

    write_dataset(ONE.assign_coords(t=[0]), "e", pool=pool)
    client.submit(task, retries=1).result(120)
    assert pool.open("e/t")[:].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("kinds", ["next", "plain plain", "same plain", "plain next"])
def test_a_retry_cannot_skip_what_may_be_new_as_if_it_were_stored(pool, client, tmp_path, kinds):
    """DAT21. The next label is computed from those that are stored."""

    def task():
        for kind in kinds.split():
            row = ONE.assign_coords(t=[1 if kind == "same" else len(pool.open("e/t"))])
            with contextlib.suppress(saltpan.NotRepeatable):
                append(pool) if kind == "plain" else write_dataset(
                    row, "e", append_dim="t", pool=pool
                )
            fail_once(tmp_path / "ran")

    write_dataset(ONE.assign_coords(t=[0]), "e", pool=pool)
    with pytest.raises(ValueError, match="Dask has run this task again"):
        client.submit(task, retries=1).result(120)
    assert total(pool) + pool.open("e/v")[1:].sum() == 1


def test_a_subtask_appends_labels_once_without_a_key(pool, client, tmp_path):
    def task():
        in_a_subtask(write_dataset, ONE.assign_coords(t=[1]), "e", append_dim="t", pool=pool)
        fail_once(tmp_path / "ran")

    write_dataset(ONE.assign_coords(t=[0]), "e", pool=pool)
    assert isinstance(client.submit(task, retries=1).exception(120), saltpan.NotRepeatable)
    assert pool.open("e/t")[:].tolist() == [0, 1]


def test_the_clients_tasks_need_no_key_beside_subtasks_and_actors(pool, client):
    actor = client.submit(Appender, actor=True).result()
    client.submit(in_a_subtask, append, pool, allow_repeats=True).result(120)
    client.submit(append, pool).result(120)
    append(pool)
    actor.append(pool, {"key": "k"}).result()
    assert total(pool) == 4


@pytest.mark.parametrize("place", ["subtask", "thread's subtask", "program"])
def test_a_key_is_needed_although_the_worker_has_never_imported_saltpan(stand_ins, pool, place):
    """LBL2."""
    code = "import saltpan\nwith saltpan.connect().open('log').append(1) as x: x[:] = 1"

    def task():
        assert "saltpan" not in sys.modules
        if place == "program":
            return subprocess.run([sys.executable, "-c", code], capture_output=True).stderr
        submit = distributed.get_client().submit
        if place == "subtask":
            return submit(exec, code, {}).exception()
        return ThreadPoolExecutor(1).submit(submit, exec, code, {}).result().exception()

    array = pool.create("log", 0)
    with two_workers(stand_ins, threads=2) as client:
        assert "give it a `key=`" in str(client.submit(task).result(120))
    assert len(array) == 0


@pytest.mark.parametrize("place", ["detached", "child's subtask", "saltpan's child's subtask"])
def test_a_key_is_needed_wherever_a_workers_environment_goes(stand_ins, pool, place):
    """DAT25."""
    code = "import saltpan\nwith saltpan.connect().open('log').append(1) as x: x[:] = 1"

    def task():
        is_the_childs = place.startswith("saltpan's")
        if not is_the_childs:
            __import__("saltpan")
        client = f"distributed.Client({distributed.get_worker().scheduler.address!r})"
        imports = "import distributed" + ", saltpan" * is_the_childs
        submit = f"{imports}\n{client}.submit(exec, {code!r}, {{}}).result()"
        command = [sys.executable, "-c", submit]
        if place == "detached":  # It starts once its parent has gone.
            script = '(while kill -0 $$ 2>/dev/null; do sleep 0.1; done; exec "$@") &'
            command = ["sh", "-c", script, "sh", sys.executable, "-c", code]
        with tempfile.TemporaryFile() as log:  # The pipe ends when the last process does.
            child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
            child.wait(), child.communicate(), log.seek(0)
            return log.read().decode()

    array = pool.create("log", 0)
    with two_workers(stand_ins, threads=2) as client:
        assert "give it a `key=`" in client.submit(task).result(120)
        assert len(array) == 0
        client.submit(exec, code, {}).result(120)
        subprocess.run([sys.executable, "-c", code.replace("()", f"({pool._dir!r})")], check=True)
    assert len(array) == 2


def test_a_run_that_is_not_waited_for_needs_a_key(pool, client, tmp_path):
    async def run(dir):
        try:
            connect_and_append(dir)
        except saltpan.NotRepeatable:
            (tmp_path / "refused").touch()

    client.run(run, pool._dir, wait=False)
    wait_until(lambda: (tmp_path / "refused").exists() or total(pool), "the run to end")
    assert total(pool) == 0


def test_a_workers_program_may_be_allowed_to_repeat(pool, client, monkeypatch):
    monkeypatch.setenv("SALTPAN_ALLOW_REPEATS", "1")
    client.submit(in_a_program, pool).result(120)
    assert total(pool) == 1


def test_a_scheduler_passes_a_pool_on_without_connecting(pool, client):
    """APP4."""
    unreachable = pickle.dumps(saltpan.pool._Unattached("0", "/nowhere"))

    def load(dask_scheduler):
        return pickle.dumps(pickle.loads(unreachable))

    client.cluster.scale(0)
    wait_until(lambda: not saltpan._dask.has_a_worker(), "the worker to close")
    assert client.run_on_scheduler(load) == unreachable
