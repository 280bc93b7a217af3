"""A write that outlasts its computation, its worker's place, or its locks commits nothing."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import dask
import dask.array as da
import distributed
import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_crossed_labels import cross
from datasets.test_dask_clusters import give_up, two_workers
from saltpan._revision import Revision
from saltpan.xarray import _computation, _labels, write_dataset
from standins import wait_until

WAYS = {
    "append": ({"append_dim": "t", "key": "k"}, [0, 1]),
    "region": ({"region": {"t": slice(1)}}, [1]),
}


@contextlib.contextmanager
def threads():
    """Gives what waits until the scheduler knows of a failure, and until all tasks have ended."""
    with ThreadPoolExecutor(4) as executor, dask.config.set(pool=executor):
        submit, futures = executor.submit, []
        executor.submit = lambda *task: futures.append(future := submit(*task)) or future
        yield lambda: True, lambda: all(each.done() for each in futures)


@contextlib.contextmanager
def threads_beside_others():
    """Dask hides its callbacks from a computation that starts while another runs."""

    def get(*graph_and_keys, **options):
        return dask.threaded.get(*graph_and_keys, **options, callbacks=[])

    with threads() as waits, dask.config.set(scheduler=get):
        yield waits


@contextlib.contextmanager
def cluster():
    options = {"processes": False, "n_workers": 1, "threads_per_worker": 4}
    with distributed.Client(dashboard_address=":0", **options) as client:
        tasks, worker = client.cluster.scheduler.tasks, client.cluster.workers[0]
        yield lambda: "plot" not in tasks, lambda: not worker.active_threads


@pytest.mark.parametrize("scheduler", [threads, threads_beside_others, cluster])
@pytest.mark.parametrize("way", WAYS)
def test_a_delayed_write_does_not_land_after_its_computation_has_failed(
    pool, tmp_path, way, scheduler
):
    begun, go = tmp_path / "begun", tmp_path / "go"

    def slowly(block):
        begun.touch()
        wait_until(go.exists, "the failure")
        return block

    def plot():
        wait_until(begun.exists, "the chunk")
        raise OSError("no plot")

    write_dataset(xr.Dataset({"v": ("t", [0.0])}), "d", pool=pool)
    given = xr.Dataset({"v": ("t", da.ones(1).map_blocks(slowly, meta=np.ones(0)))})
    how, written = WAYS[way]
    with scheduler() as (has_failed, has_ended):
        later = write_dataset(given, "d", compute=False, pool=pool, **how)
        for _attempt in range(2):
            begun.unlink(missing_ok=True), go.unlink(missing_ok=True)
            with pytest.raises(OSError, match="no plot"):
                dask.compute(later, dask.delayed(plot)(dask_key_name="plot"))
            wait_until(has_failed, "the scheduler to hear of it")
            go.touch()
            wait_until(has_ended, "the task's end")
            assert pool.open("d/v")[:].tolist() == [0]
        later.compute()
    assert pool.open("d/v")[:].tolist() == written


def day(number, *, has_index=True):
    return xr.Dataset({"v": ("t", [float(number)])}, {"t": [number]} if has_index else {})


def by_a_future(*tasks):
    distributed.get_client().compute(dask.delayed(list)(tasks)).result()


def fail_during_the_commit(monkeypatch, tmp_path, later, compute=by_a_future, then=lambda go: None):
    """`compute` raises while the write's commit is on its way. Returns once that has ended."""
    send, sending, go = Revision._send, tmp_path / "sending", tmp_path / "go"

    def send_slowly(*arguments):
        if arguments[0].is_carried:
            sending.touch()
            wait_until(go.exists, "the failure")
        send(*arguments)

    def plot():
        wait_until(sending.exists, "the commit")
        raise OSError("no plot")

    monkeypatch.setattr(Revision, "_send", send_slowly)
    with cluster() as (_, has_ended):
        with pytest.raises(OSError, match="no plot"):
            compute(later, dask.delayed(plot)())
        then(go)
        go.touch()
        wait_until(has_ended, "the task's end")


def values_of(pool):
    return {name: pool.open(name)[:].tolist() for name in pool.list("d") if name != "d/t"}


DELAYED = {
    "append": (day(1), {"append_dim": "t"}, {"d/v": [0, 1]}),
    "region": (day(1, has_index=False), {"region": {"t": slice(1)}}, {"d/v": [1]}),
    "new": (day(1, has_index=False).rename(v="w"), {"mode": "a"}, {"d/v": [0], "d/w": [1]}),
}


@pytest.mark.parametrize("way", DELAYED)
@pytest.mark.parametrize("again", ["locally", "on a cluster", "a copy"])
def test_a_write_that_landed_as_its_computation_failed_is_not_made_again(
    pool, monkeypatch, tmp_path, way, again
):
    given, how, written = DELAYED[way]
    write_dataset(day(0), "d", pool=pool)
    later = write_dataset(given.chunk(), "d", compute=False, pool=pool, **how)
    fail_during_the_commit(monkeypatch, tmp_path, later, dask.compute)
    assert values_of(pool) == written
    pool.open("d/v")[0], written = 5, written | {"d/v": [5, *written["d/v"][1:]]}
    with contextlib.nullcontext() if again == "locally" else cluster():
        (cloudpickle.loads(cloudpickle.dumps(later)) if again == "a copy" else later).compute()
    assert values_of(pool) == written


@pytest.mark.parametrize("way", DELAYED)
def test_a_write_is_computed_again_while_its_failed_commit_is_on_its_way(
    pool, monkeypatch, tmp_path, way
):
    def compute_again(go):
        future = distributed.get_client().compute(later)
        go.touch()
        future.result(120)

    given, how, written = DELAYED[way]
    write_dataset(day(0), "d", pool=pool)
    later = write_dataset(given.chunk(), "d", compute=False, pool=pool, **how)
    fail_during_the_commit(monkeypatch, tmp_path, later, dask.compute, compute_again)
    assert values_of(pool) == written


@pytest.mark.parametrize("way", DELAYED)
def test_a_run_that_was_given_up_does_not_fail_the_computation_that_has_taken_it_over(
    pool, monkeypatch, tmp_path, way
):
    def ask_and_linger(ask=_computation.is_released):
        if asked.exists():
            return ask()
        begun.touch()
        wait_until(ask, "the failure")
        asked.touch()
        wait_until(taken.exists, "the new computation")
        return True

    def plot():
        wait_until(begun.exists, "the last task")
        raise OSError("no plot")

    def is_taken_over():
        return any(each.state in ("executing", "long-running") for each in running)

    begun, asked, taken = (tmp_path / name for name in ("begun", "asked", "taken"))
    monkeypatch.setattr(_computation, "is_released", ask_and_linger)
    given, how, written = DELAYED[way]
    write_dataset(day(0), "d", pool=pool)
    later = write_dataset(given.chunk(), "d", compute=False, pool=pool, **how)
    with cluster():
        client = distributed.get_client()
        with pytest.raises(OSError, match="no plot"):
            dask.compute(later, dask.delayed(plot)())
        wait_until(asked.exists, "the answer")
        running = [client.cluster.workers[0].state.tasks[later.key]]
        wait_until(lambda: not is_taken_over(), "the cancellation")
        future = client.compute(cloudpickle.loads(cloudpickle.dumps(later)))
        wait_until(is_taken_over, "the worker to resume the run")
        taken.touch()
        future.result(120)
    assert values_of(pool) == written


def test_a_failed_computation_does_not_refuse_a_write_that_a_future_wants(
    pool, monkeypatch, tmp_path
):
    def compute(*tasks):
        futures.append(distributed.get_client().compute(later))
        dask.compute(*tasks)

    def wait(go):
        go.touch()
        futures[0].result(120)

    write_dataset(day(0), "d", pool=pool)
    later = write_dataset(day(1).chunk(), "d", append_dim="t", compute=False, pool=pool)
    futures = []
    fail_during_the_commit(monkeypatch, tmp_path, later, compute, wait)
    assert pool.open("d/v")[:].tolist() == [0, 1]


@pytest.mark.parametrize("has_index", [True, False], ids=["index", "key"])
@pytest.mark.parametrize("remedy", ["append anew", "delay anew", "compute again"])
def test_rows_that_landed_as_their_computation_failed_are_not_appended_anew(
    pool, monkeypatch, tmp_path, remedy, has_index
):
    """KN5."""

    def append(number, **how):
        rows, key = day(number, has_index=has_index).chunk(), None if has_index else number
        return write_dataset(rows, "d", append_dim="t", key=key, pool=pool, **how)

    write_dataset(day(0, has_index=has_index), "d", pool=pool)
    fail_during_the_commit(monkeypatch, tmp_path, later := append(1, compute=False))
    if remedy == "compute again":
        later.compute()
    else:
        with pytest.raises(saltpan.NotRepeatable, match="already"):
            dask.compute(append(1, compute=remedy == "append anew"))
    append(2)
    assert pool.open("d/v")[:].tolist() == [0, 1, 2]


@pytest.mark.parametrize("compute", [by_a_future, dask.compute], ids=["future", "compute"])
def test_another_process_that_misses_rows_on_their_way_does_not_append_them_anew(
    stand_ins, pool, monkeypatch, tmp_path, compute
):
    """KN5 and ARR7."""
    anew = """
        import xarray as xr
        from saltpan.xarray import write_dataset
        print(len(saltpan.connect().open("d/v")), flush=True)
        try:
            write_dataset(xr.Dataset({"v": ("t", [1.0])}, {"t": [1]}), "d", append_dim="t")
        except saltpan.NotRepeatable:
            print("refused", flush=True)
    """

    def look(_go):
        others.append(stand_ins.start(1, anew))
        assert others[0].hear() == "1"

    write_dataset(day(0), "d", pool=pool)
    later = write_dataset(day(1).chunk(), "d", append_dim="t", compute=False, pool=pool)
    others = []
    fail_during_the_commit(monkeypatch, tmp_path, later, compute, look)
    assert others[0].hear() == "refused"
    assert pool.open("d/v")[:].tolist() == [0, 1]


@pytest.mark.parametrize("remedy", ["go on", "start again"])
def test_rows_that_landed_as_their_computation_failed_refuse_no_others(
    pool, monkeypatch, tmp_path, remedy
):
    write_dataset(day(0), "d", pool=pool)
    later = write_dataset(day(1).chunk(), "d", append_dim="t", compute=False, pool=pool)
    fail_during_the_commit(monkeypatch, tmp_path, later)
    if remedy == "start again":
        write_dataset(day(0), "d", mode="w", pool=pool)
        write_dataset(day(1), "d", append_dim="t", pool=pool)
    write_dataset(day(2), "d", append_dim="t", pool=pool)
    assert pool.open("d/v")[:].tolist() == [0, 1, 2]


@pytest.mark.parametrize("is_given_up", [True, False], ids=["given up", "control"])
def test_a_worker_that_froze_after_it_asked_does_not_append_behind_its_repeat(
    stand_ins, pool, tmp_path, is_given_up
):
    def append(name, may_pause):
        def pause_after_answer(worker):
            answer = ask(worker)
            if threading.get_ident() == thread:
                (tmp_path / name).touch()
                while not (tmp_path / "wake").exists():
                    time.sleep(0.02)
            return answer

        thread = threading.get_ident()
        try:
            with contextlib.ExitStack() as stack:
                batch = stack.enter_context(pool.batch()) if name == "batch" else None
                transaction = pool.transaction(pool.open(name).append(1), batch=batch)
                with contextlib.ExitStack() as part:
                    (part if batch else stack).enter_context(transaction)[0][:] = 1
                if may_pause:
                    ask = saltpan._dask._ask_in_loop
                    saltpan._dask._ask_in_loop = pause_after_answer
        finally:
            (tmp_path / f"{name} {may_pause}").touch()

    names = [pool.create(name, 0, "i4").name for name in ("plain", "batch")]
    with two_workers(stand_ins, threads=2) as client:
        frozen, other = sorted(client.cluster.scheduler.workers)
        try:
            for name in names:
                distributed.fire_and_forget(client.submit(append, name, True, workers=[frozen]))
                wait_until((tmp_path / name).exists, "the task to pause")
            if is_given_up:
                give_up(client, frozen)
            client.gather([client.submit(append, name, False, workers=[other]) for name in names])
        finally:
            (tmp_path / "wake").touch()
        wait_until(lambda: all((tmp_path / f"{it} True").exists() for it in names), "their ends")
    assert [len(pool.open(name)) for name in names] == [1 if is_given_up else 2] * 2


@pytest.mark.parametrize("dim", ["t", "x"], ids=["in place", "rewritten"])
def test_an_append_is_refused_if_any_of_its_locks_is_broken(stand_ins, pool, monkeypatch, dim):
    def unlock():
        rows = stand_ins.command("locks").stdout.splitlines()[1:]
        ids = sorted({row.split()[0] for row in rows}, key=lambda id: int(id.split(".")[-1]))
        broken.extend(stand_ins.command("unlock", id) for id in ids[number : number + 1])

    write_dataset(given := xr.Dataset({"v": (("t", "x"), [[1.0]])}), "d", pool=pool)
    broken = []
    for number in itertools.count():
        cross(monkeypatch, unlock, _labels.Labels, "check", is_after=True)
        with contextlib.suppress(saltpan.Refused):
            write_dataset(given, "d", append_dim=dim, pool=pool)
        if len(broken) == number:  # Each has had its turn.
            break
        assert pool.open("d/v").size == 1
    assert broken
    assert pool.open("d/v").size == 2


@pytest.mark.parametrize("scheduler", ["sync", "threads"], ids=["control", "threads"])
def test_a_task_computes_a_delayed_write_by_itself(pool, scheduler):
    def task():
        later = write_dataset(xr.Dataset({"v": ("t", da.ones(2))}), "d", compute=False, pool=pool)
        later.compute(scheduler=scheduler)

    with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        client.submit(task).result(120)
    assert pool.open("d/v")[:].tolist() == [1, 1]
