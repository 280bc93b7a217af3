"""Dask's tasks outlive a worker's node, keep the version that they read, and do no late harm."""

import gc
import threading
import time
import weakref

import dask
import distributed
import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_datasets import give_up, two_workers
from datasets.test_xarray_dask import workers_on
from saltpan.xarray import write_dataset
from standins import wait_until

ONES = xr.Dataset({"v": (("t", "x"), np.ones((4, 3)))})


@pytest.mark.parametrize("case", ["region", "append", "masked", "view"])
def test_a_task_moves_off_a_worker_whose_node_has_died(start_pool, case):
    stand_ins = start_pool(5)
    pool = stand_ins.connect(0)
    write_dataset(ONES * 0, "run", pool=pool)
    array = pool.open("run/v")

    def assign():
        array[:] = np.ma.masked_equal(4 * np.eye(4, 3), 0)

    def fill():
        with array.write() as view:
            view[:] = 1

    with workers_on(stand_ins, [3, 4]) as client:
        nodes = client.run(lambda each: each.pool.node, array)
        first = {"workers": [max(nodes, key=nodes.get)], "allow_other_workers": True}
        stand_ins.kill(4)
        if case in ("region", "append"):
            how = (
                {"append_dim": "t", "allow_repeats": True}
                if case == "append"
                else {"region": {"t": slice(0, 4)}}
            )
            later = write_dataset(ONES.chunk(t=2), "run", compute=False, pool=pool, **how)
            client.compute(later, **first).result(120)
        else:
            client.submit(assign if case == "masked" else fill, **first).result(120)
    assert np.nansum(array[:]) == 12


@pytest.mark.waits
def test_a_worker_stays_whose_task_waits_for_a_lock_or_names_no_pool(stand_ins, pool, tmp_path):
    def wait():
        with array.write(timeout=5):
            pass

    array = pool.create("v", 2)
    with two_workers(stand_ins, threads=1) as client, array.write():
        for future in client.submit(wait), client.submit(saltpan.connect, tmp_path):
            assert isinstance(future.exception(120), saltpan.Unavailable)
        assert len(client.nthreads()) == 2


@pytest.fixture
def idle_client():
    """Its tasks wait until the test gives it a worker."""
    # One that is closed inside its own `with` stays Dask's default scheduler, for later tests too.
    before = dask.config.get("scheduler", None)
    client = distributed.Client(n_workers=0, processes=False, dashboard_address=":0")
    yield client
    client.close()
    assert dask.config.get("scheduler", None) == before


def _persisted(pool):
    """A persisted dataset, and a function that says whether its version is kept."""
    write_dataset(ONES, "run", pool=pool)
    snapshot = pool.snapshot("run")
    pin = weakref.ref(snapshot._pin)

    def is_kept():
        gc.collect()
        return pin() is not None

    opened = xr.open_dataset("run", engine="saltpan", snapshot=snapshot, chunks={"t": 2})
    return opened.persist(), is_kept


def test_a_persisted_dataset_keeps_its_version_until_it_is_computed(pool, idle_client):
    dataset, is_kept = _persisted(pool)
    assert is_kept()
    pool.open("run/v")[:] = 2
    idle_client.cluster.scale(1)
    assert dataset.v.sum().compute() == 12
    wait_until(lambda: not is_kept(), "the version to go")


@pytest.mark.parametrize("end", ["drop", "cancel", "close"])
def test_a_computation_that_is_given_up_lets_its_version_go(pool, idle_client, end):
    dataset, is_kept = _persisted(pool)
    assert is_kept()
    if end == "drop":
        del dataset
    elif end == "cancel":
        idle_client.cancel(dataset)
    else:
        idle_client.close()
    wait_until(lambda: not is_kept(), "the version to go")


def test_the_versions_of_one_graph_share_one_wait(pool, idle_client, monkeypatch):
    """With one each, their number times that of the futures held the client's event loop up."""
    waits = []

    def wait(kept, states, real=saltpan._submitted._keep_until_done):
        waits.append(len(states))
        return real(kept, states)

    monkeypatch.setattr(saltpan._submitted, "_keep_until_done", wait)
    for day in range(5):
        write_dataset(ONES, f"day/{day}", pool=pool)
    snapshots = [pool.snapshot(f"day/{day}") for day in range(5)]
    pins = weakref.WeakSet(each._pin for each in snapshots)
    days = [
        xr.open_dataset(f"day/{day}", engine="saltpan", snapshot=each, chunks={"t": 2})
        for day, each in enumerate(snapshots)
    ]
    year = xr.concat(days, "t").persist()
    del days, snapshots
    wait_until(lambda: waits, "the wait to begin")
    gc.collect()
    assert len(pins) == 5
    idle_client.cluster.scale(1)
    assert year.v.sum().compute() == 60
    assert waits == [10]


def test_a_dataset_that_is_persisted_twice_keeps_its_version(pool, idle_client):
    dataset, is_kept = _persisted(pool)
    dataset = (dataset * 2).persist()
    with pytest.raises(AssertionError, match="the version to go"):
        wait_until(lambda: not is_kept(), "the version to go", seconds=5)


@pytest.mark.open_bug("DS123")
def test_a_persisted_chunk_that_is_lost_has_its_version_for_the_repeat(pool, idle_client):
    dataset, is_kept = _persisted(pool)
    idle_client.cluster.scale(1)
    futures = distributed.wait(dataset).done
    scheduler = idle_client.cluster.scheduler
    idle_client.sync(scheduler.remove_worker, *scheduler.workers, stimulus_id="lost")
    wait_until(lambda: not any(each.done() for each in futures), "the chunks to be lost")
    assert is_kept()


@pytest.mark.parametrize(
    "when", ["before it asks", "after it asks", "any change after it asks", "control"]
)
def test_a_task_that_was_given_up_destroys_nothing(stand_ins, pool, tmp_path, when):
    ways = {
        "delete": lambda name: pool.delete(name),
        "truncate": lambda name: pool.open(name).truncate(0),
        "rename": lambda name: pool.rename({"draft": name}, replacing=[name]),
    }
    if when != "after it asks":
        ways["move"] = lambda name: pool.move(name, "elsewhere")
        ways["snapshot"] = lambda name: pool.delete_snapshot(name)

    def pause(way):
        (tmp_path / way).touch()
        while not (tmp_path / "wake").exists():
            time.sleep(0.02)

    def task(way):
        if when == "before it asks":
            pause(way)
        else:  # The control is written to in this pause too, and must go on.
            saltpan._dask.pauses[threading.get_ident()] = lambda: pause(way)
        try:
            ways[way](way)
        finally:
            (tmp_path / f"{way} ended").touch()

    def pause_after_first_answers():
        ask, saltpan._dask.pauses = saltpan._dask._ask_in_loop, {}

        def ask_and_pause(worker):
            answer = ask(worker)
            saltpan._dask.pauses.pop(threading.get_ident(), lambda: None)()
            return answer

        saltpan._dask._ask_in_loop = ask_and_pause

    arrays = [pool.create(name, 2, "i4") for name in (*ways, "draft")]
    pool.create_snapshot("snapshot", "draft")
    with two_workers(stand_ins, threads=len(ways)) as client:
        address = min(client.cluster.scheduler.workers)
        client.run(pause_after_first_answers)
        try:
            futures = client.map(task, list(ways), workers=[address])
            wait_until(lambda: all((tmp_path / way).exists() for way in ways), "the tasks to pause")
            if when != "control":
                give_up(client, address)
            for array in arrays:
                array[:] = 5
        finally:
            (tmp_path / "wake").touch()
        wait_until(lambda: all((tmp_path / f"{it} ended").exists() for it in ways), "their ends")
        if when == "control":
            client.gather(futures)
    has_snapshot = "snapshot" in pool.list_snapshots()
    if has_snapshot:
        pool.delete_snapshot("snapshot")
    found = {name: pool.open(name)[:].tolist() for name in pool.list()}
    if when == "control":
        assert found == {"truncate": []} | {
            it: [5, 5] for it in ("rename", "elsewhere", "snapshot")
        }
    else:
        assert found == {name: [5, 5] for name in (*ways, "draft")}
    assert has_snapshot == (when != "control")


def test_a_task_deletes_truncates_and_renames_as_any_program_does(pool):
    def task():
        for name in "abc":
            pool.create(name, 4, "i4")[:] = 1
        pool.create("closed", (), "i4", mode=0)
        pool.delete("a"), pool.delete("closed"), pool.rename({"c": "b"}, replacing="b")
        pool.open("b").truncate(1)
        with pytest.raises(saltpan.NotFound):
            pool.delete("a")
        with pool.open("b").write(), pytest.raises(saltpan.Unavailable):
            pool.open("b").truncate(0)

    with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        client.submit(task).result(120)
    assert {name: pool.open(name).shape for name in pool.list()} == {"b": (1,)}
