"""Datasets: xarray, Dask, import, export and housekeeping. Each test asserts what is promised."""

import asyncio
import contextlib
import os
import pickle
import re
import shutil
import signal
import subprocess
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import distributed
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan
from saltpan import housekeeping
from saltpan.transfer import export_dataset, import_dataset, import_files
from saltpan.xarray import write_dataset
from standins import COMMAND, wait_until

pytestmark = pytest.mark.timeout(180)


def opened(pool, name="d", **options):
    return xr.open_dataset(name, engine="saltpan", pool=pool, **options)


def columns(count, value=0):
    """A dataset whose time is its last axis, so that an append to it is a rewrite."""
    return xr.Dataset({"v": (("x", "time"), np.full((4, count), value))})


@contextlib.contextmanager
def a_slow_append(pool, more):
    """The block runs while an append waits for its Dask chunks. Gives the append's future."""
    is_computing, may_go_on = threading.Event(), threading.Event()

    def slowly(chunk):
        is_computing.set()
        assert may_go_on.wait(60)
        return chunk

    data = da.from_array(more.v.values).map_blocks(slowly, meta=more.v.values[:0])
    more = more.assign(v=more.v.copy(data=data))
    with ThreadPoolExecutor() as threads:
        append = threads.submit(write_dataset, more, "d", append_dim="time", pool=pool)
        try:
            assert is_computing.wait(30), append.exception(0)
            yield append
        finally:
            may_go_on.set()
    assert append.exception() is None or isinstance(append.exception(), saltpan.Error)


def is_confirmed(action, *args):
    try:
        action(*args)
    except saltpan.Error:
        return False
    return True


def finishing(action, *args):
    """Runs in a thread, and gives it two seconds: a fix may make it wait for its turn."""
    future = ThreadPoolExecutor(1).submit(is_confirmed, action, *args)
    with contextlib.suppress(TimeoutError):
        future.result(2)
    return future


# Appends that rewrite their arrays, and what happens beside them.


def test_no_confirmed_write_is_lost_beside_a_rewriting_append(stand_ins, pool, tmp_path):
    """A writer that waits for the old array's lock gets it after the rename, and commits."""
    write_dataset(columns(1), "d", pool=pool)
    (columns(1) - 1).to_netcdf(tmp_path / "more.nc")
    other, stop, confirmed = stand_ins.connect(1), threading.Event(), 0

    def count():
        nonlocal confirmed
        while not stop.is_set():
            with contextlib.suppress(saltpan.NotFound, saltpan.Refused, saltpan.Unavailable):
                with other.open("d/v").update(np.s_[0, :1]) as counter:
                    counter += 1
                confirmed += 1

    with ThreadPoolExecutor() as threads:
        counting = threads.submit(count)
        try:
            for _ in range(30):
                with contextlib.suppress(saltpan.Refused, saltpan.Unavailable):
                    write_dataset(columns(1), "d", append_dim="time", pool=pool)
                with contextlib.suppress(saltpan.Refused, saltpan.Unavailable):
                    how = {"by": "order", "append": True, "start": pool.open("d/v").shape[1]}
                    import_files(pool, [tmp_path / "more.nc"], "d", along="time", **how)
        finally:
            stop.set()
        counting.result()
    assert pool.open("d/v")[0, 0] == confirmed


@pytest.mark.parametrize("how", ["rewriting append", "restore --snapshot", "mode w"])
def test_a_write_that_begins_after_a_replacement_is_kept_or_turned_down(pool, monkeypatch, how):
    """The replaced array lives on under `.staging/`, and confirms writes, until it is deleted."""
    write_dataset(columns(1, 1), "d", pool=pool)
    pool.create_snapshot("s", "d")
    mine, change, confirmed = pool.open("d/v"), pool._change, []
    mine[:] = 2

    def add_a_row():
        with mine.append(1) as row:
            row[:] = 3

    def change_and_write(*args, **fields):
        id = change(*args, **fields)
        if not confirmed and pool.open("d/v")[0, -1] == 1:  # Everybody sees the replacement.
            confirmed.append(finishing(add_a_row))
        return id

    monkeypatch.setattr(pool, "_change", change_and_write)
    if how == "mode w":
        write_dataset(columns(1, 1), "d", mode="w", pool=pool)
    elif how == "rewriting append":
        write_dataset(columns(1, 1), "d", append_dim="time", pool=pool)
    else:
        housekeeping.restore_snapshot(pool, "s")
    assert not confirmed[0].result() or pool.open("d/v")[-1, 0] == 3


def test_an_attribute_that_is_saved_during_a_rewriting_append_stays(pool):
    """The longer copy gets the attributes that were read when the append was planned."""
    write_dataset(columns(2), "d", pool=pool)
    with a_slow_append(pool, columns(1)):
        saving = finishing(pool.open("d/v").attrs.update, {"scale_factor": 0.01})
    assert not saving.result() or pool.open("d/v").attrs.get("scale_factor") == 0.01


def test_a_rewriting_append_never_deletes_another_dataset_that_took_the_name(pool):
    """It replaces whatever has the name by then, if that was last written before it began."""
    write_dataset(columns(2, 1), "d", pool=pool)
    write_dataset(columns(5, 7), "corrected", pool=pool)

    def swap():
        pool.move("d", "faulty")
        pool.move("corrected", "d")

    with a_slow_append(pool, columns(1, 2)):
        swapping = finishing(swap)
    swapping.result()
    everything = {name: pool.open(name)[0].tolist() for name in pool.list()}
    assert any(row[:5] == [7] * 5 for row in everything.values()), everything


def test_a_rewriting_append_that_fails_changes_no_stored_variable(pool):
    """Variables that lack the dimension are committed first, and the longer arrays later."""
    write_dataset(columns(2).assign(steps=2), "d", pool=pool)

    def add_a_row():  # This takes no lock, and so the rewrite is turned down.
        with pool.open("d/v").append(1):
            pass

    with a_slow_append(pool, columns(1).assign(steps=3)) as append:
        adding = finishing(add_a_row)
    adding.result()
    assert pool.open("d/steps")[()] == pool.open("d/v").shape[1], append.exception()


def test_purge_reaches_an_array_that_was_replaced(stand_ins, pool, second_user):
    """A replaced array is deleted under a name in `.staging/`, where `purge` does not look."""
    write_dataset(rows(41, 43), "d", pool=pool)
    pool.chmod("d/v", 0o644)
    code = """
        pool.create_snapshot("kept", "d")
        while True:
            print("ready"); input()
            try:
                print(pool.open_snapshot("kept")["d/v"][:])
            except saltpan.Error:
                print("gone")
    """
    other = stand_ins.start(1, code, uid=second_user)
    other.hear()
    write_dataset(rows(0, 2), "d", mode="w", pool=pool)
    pool.chmod("d/v", 0o600)
    pool.purge("d/v")
    other.tell()
    assert other.hear() == "gone"


@pytest.mark.parametrize("how", ["import", "restore a deleted array"])
def test_a_strangers_array_gives_him_no_right_to_a_private_dataset(
    stand_ins, pool, second_user, tmp_path, monkeypatch, how
):
    """New arrays get the mode of whatever lies under their name; an operator's, its owner too."""
    rows(41, 43).to_netcdf(tmp_path / "in.nc")
    name, copy = "d/bait" if how == "import" else "d/v", saltpan.transfer.copy_variables

    def squat():
        stand_ins.run(1, "pool.create(sys.argv[1], 0, mode=0o666)", name, uid=second_user)

    def copy_while_the_stranger_squats(*args, **options):
        squat()
        copy(*args, **options)

    umask = os.umask(0o077)
    try:
        with contextlib.suppress(saltpan.AlreadyExists, saltpan.PermissionDenied):
            if how == "import":
                monkeypatch.setattr(
                    saltpan.transfer, "copy_variables", copy_while_the_stranger_squats
                )
                import_dataset(pool, tmp_path / "in.nc", "d")
            else:
                import_dataset(pool, tmp_path / "in.nc", "d")
                pool.create_snapshot("nightly", "d")
                pool.delete("d/v"), pool.chmod("d", 0o777)
                squat()
                housekeeping.restore_snapshot(pool, "nightly")
    finally:
        os.umask(umask)
    code = """
        try:
            print(pool.open("d/v")[:])
        except saltpan.Error:
            pass
    """
    assert "41" not in stand_ins.run(1, code, uid=second_user)


# Appends that are made twice.


def rows(start, stop, **attrs):
    return xr.Dataset({"v": ("time", np.arange(start, stop))}, attrs=attrs)


def test_a_delayed_append_is_made_once_however_often_it_is_computed(pool):
    """Dask runs a task again when its result is lost, or is asked for again."""
    write_dataset(rows(0, 2), "d", pool=pool)
    later = write_dataset(
        rows(2, 4).chunk(), "d", append_dim="time", allow_repeats=True, compute=False, pool=pool
    )
    later.compute()
    with contextlib.suppress(saltpan.Error, ValueError):
        later.compute()
    assert pool.open("d/v")[:].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("extra", ["another history", "a new variable"])
def test_an_append_that_raises_unavailable_has_changed_nothing(start_pool, monkeypatch, extra):
    """The rows are committed, and then attributes or new variables follow in further changes.

    If the node goes between them, the error says to try again, which appends the rows twice.
    """
    stand_ins = start_pool(5)
    pool, elsewhere = stand_ins.connect(4), stand_ins.connect(0)
    write_dataset(rows(0, 2, history="January"), "d", pool=pool)
    more = rows(2, 4, history="February" if extra == "another history" else "January")
    more = more.assign(mask=("x", [1, 0])) if extra == "a new variable" else more
    finish, is_killed = saltpan.Transaction._finish, False

    def finish_and_lose_the_node(*args, **options):
        nonlocal is_killed
        finish(*args, **options)
        if not is_killed and len(elsewhere.open("d/v")) == 4:
            is_killed = True
            stand_ins.kill(4)

    monkeypatch.setattr(saltpan.Transaction, "_finish", finish_and_lose_the_node)
    try:
        write_dataset(more, "d", append_dim="time", pool=pool)
    except (saltpan.Unavailable, saltpan.Refused):  # "Nothing changed. Try again."
        write_dataset(more, "d", append_dim="time", pool=elsewhere)
    except saltpan.OutcomeUnknown:
        pass
    assert is_killed
    assert elsewhere.open("d/v")[:].tolist() == [0, 1, 2, 3]


def test_an_append_that_is_denied_has_appended_nothing(stand_ins, pool, second_user):
    """The rows are committed before it turns out that the new `history` cannot be saved."""
    write_dataset(rows(0, 2, history="January").assign(mask=("x", [1, 0])), "d", pool=pool)
    pool.chmod("d/v", 0o666)
    pool.chmod("d/mask", 0o644)
    code = f"""
        import xarray as xr, dask.array, saltpan.xarray
        more = xr.Dataset({{"v": ("time", [2, 3])}}, attrs={{"history": "February"}})
        saltpan.xarray.write_dataset(more, "warm", pool=pool)
        os.setgroups([]); os.setgid({second_user}); os.setuid({second_user})
        try:
            saltpan.xarray.write_dataset(more, "d", append_dim="time", pool=saltpan.connect())
            print(4)
        except saltpan.PermissionDenied:
            print(2)
    """
    assert int(stand_ins.run(1, code)) == len(pool.open("d/v"))


def save_steps(folder, count, time="time"):
    """A file for each step. The dates are in the variable that `time` names."""
    paths = [folder / f"step-{step}.nc" for step in range(count)]
    for step, path in enumerate(paths):
        dates = ("time", [step], {"units": "days since 2030-01-01"})
        xr.Dataset({"v": ("time", [step]), time: dates}).to_netcdf(path)
    return paths


@pytest.mark.parametrize("time", ["time", "XTIME"], ids=["control", "XTIME"])
def test_a_time_that_comes_twice_is_turned_down_whatever_its_name(pool, tmp_path, time):
    """WRF has no variable with the name of the dimension."""
    paths = save_steps(tmp_path, 2, time)
    import_files(pool, paths, "d", along="time", by=time)
    with pytest.raises(ValueError, match="repeats"):
        import_files(pool, paths[1:], "d", along="time", by=time, append=True)


@pytest.mark.parametrize("ending", ["SIGKILL", "SIGTERM"])
def test_an_appending_import_that_is_killed_and_run_again_appends_once(
    stand_ins, pool, tmp_path, ending
):
    """Nothing records that the rows were committed, so a resumed import commits them again.

    Only the check for repeated times can stop that, and these files have no times.
    """
    paths = [tmp_path / f"step-{step}.nc" for step in range(3)]
    for step, path in enumerate(paths):
        rows(step, step + 1).to_netcdf(path)
    import_files(pool, paths[:1], "d", along="time", by="order")
    command = ["import", *paths[1:], "d", "--along=time", "--by=order", "--append", "--start=1"]
    dies_once_its_rows_are_committed = f"""
        import signal, saltpan.cli
        finish = saltpan.Transaction._finish
        def finish_and_die(*args, **options):
            finish(*args, **options)
            if len(pool.open("d/v")) == 3:
                saltpan.Transaction._finish = finish
                os.kill(os.getpid(), signal.{ending})
        saltpan.Transaction._finish = finish_and_die
        sys.exit(saltpan.cli.main(sys.argv[1:]))
    """
    program = stand_ins.start(1, dies_once_its_rows_are_committed, *command)
    assert program.wait() != 0
    assert len(pool.open("d/v")) == 3, program.stderr.read()
    stand_ins.command(*command, check=False)
    assert pool.open("d/v")[:].tolist() == [0, 1, 2]


def test_appends_take_turns_although_a_node_was_frozen(start_pool, tmp_path, monkeypatch):
    """An append that has lost its lock with its node's lease never notices, and commits."""
    stand_ins = start_pool(6)
    [node] = [node for node, voter in enumerate(stand_ins.counters("voter")) if not voter]
    pool, elsewhere = stand_ins.connect(node), stand_ins.connect(stand_ins.leader())
    paths = save_steps(tmp_path, 3)
    import_files(pool, paths[:1], "d", along="time")
    check = saltpan.transfer._planning.check

    def check_and_freeze(*args, **options):
        check(*args, **options)
        monkeypatch.undo()
        stand_ins.signal(signal.SIGSTOP, node)
        import_files(elsewhere, paths[1:], "d", along="time", append=True)  # It seemed to hang.
        stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()

    monkeypatch.setattr(saltpan.transfer._planning, "check", check_and_freeze)
    with contextlib.suppress(saltpan.Error, ValueError):
        import_files(pool, paths[1:2], "d", along="time", append=True)
    assert elsewhere.open("d/time")[:].tolist() == [0, 1, 2]


@pytest.mark.parametrize("how", ["write_dataset", "import_dataset"])
def test_the_outcome_of_a_dataset_write_is_that_of_the_whole_write(
    start_pool, tmp_path, monkeypatch, how
):
    """`OutcomeUnknown` has a hidden step's id. That is "committed", and yet nothing is saved."""
    stand_ins = start_pool(6)
    voters = stand_ins.counters("voter")
    node, leader = voters.index(False), stand_ins.leader()
    followers = [each for each in range(6) if each not in (node, leader)]
    pool, elsewhere = stand_ins.connect(node), stand_ins.connect(leader)
    rows(0, 2).to_netcdf(tmp_path / "in.nc")

    def lose_the_node():
        time.sleep(0.2)
        stand_ins.kill(node)
        stand_ins.signal(signal.SIGCONT, *followers)

    def create_as_the_node_dies(*args, **options):
        struck.append(True)
        monkeypatch.undo()
        stand_ins.signal(signal.SIGSTOP, *followers)  # So that the answer is a moment late.
        threads.submit(lose_the_node)
        return pool._create(*args, **options)

    struck = []
    monkeypatch.setattr(pool, "_create", create_as_the_node_dies)
    with ThreadPoolExecutor() as threads:
        try:
            if how == "write_dataset":
                write_dataset(rows(0, 2), "d", pool=pool)
            else:
                import_dataset(pool, tmp_path / "in.nc", "d")
            is_saved = True
        except saltpan.OutcomeUnknown as error:  # As the guide says to do.
            is_saved = elsewhere.outcome(error.id) == "committed"
        except (saltpan.Refused, saltpan.Unavailable):
            is_saved = False
    assert struck
    assert is_saved == ("d/v" in elsewhere)


def test_a_stranger_cannot_keep_a_private_dataset_from_growing(stand_ins, pool, second_user):
    """Appends take turns on a lock, which a stranger would keep."""
    write_dataset(rows(0, 2), "d", pool=pool)
    pool.chmod("d/v", 0o600)
    code = """
        import contextlib
        from saltpan import _locks
        os.setgroups([]), os.setgid(int(sys.argv[1])), os.setuid(int(sys.argv[1]))
        pool = saltpan.connect()
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(saltpan.PermissionDenied):
                stack.enter_context(_locks.append_lock(pool, "d"))
            print("held"); input()
    """
    stranger = stand_ins.start(1, code, second_user)
    stranger.hear()
    with ThreadPoolExecutor() as threads:
        append = threads.submit(write_dataset, rows(2, 4), "d", append_dim="time", pool=pool)
        try:
            append.result(20)
        finally:
            stranger.tell()


# Dask.


@contextlib.contextmanager
def two_workers(stand_ins, threads, protocol="tcp"):
    """A Dask client with workers on nodes 1 and 2. The fixture ends them."""
    worker = "os.execv(sys.executable, [sys.executable, *sys.argv[1:]])"
    options = ["--no-nanny", "--no-dashboard", f"--nthreads={threads}", "--host=127.0.0.1"]
    options += [f"--protocol={protocol}"]
    place = {"dashboard_address": ":0", "host": "127.0.0.1", "protocol": f"{protocol}://"}
    with (
        distributed.LocalCluster(n_workers=0, **place) as cluster,
        distributed.Client(cluster) as client,
    ):
        for node in (1, 2):
            address = cluster.scheduler_address
            stand_ins.start(node, worker, "-m", "distributed.cli.dask_worker", address, *options)
        client.wait_for_workers(2, timeout=120)
        yield client


def give_up(client, address):
    """The scheduler drops a worker, which is not told, as when it is frozen or cut off."""
    scheduler = client.cluster.scheduler
    hear = scheduler.handlers["heartbeat_worker"]

    def hear_others(**beat):
        if beat["address"] == address:  # It was on its way, and the answer would close the worker.
            raise OSError("cut off")
        return hear(**beat)

    def deafen(dask_worker):
        dask_worker.periodic_callbacks["heartbeat"].stop()

    client.run(deafen, workers=[address])
    scheduler.handlers["heartbeat_worker"] = hear_others
    client.sync(scheduler.remove_worker, address, stimulus_id="silent", close=False)


def test_a_given_up_chunk_of_a_delayed_write_that_has_failed_overwrites_nothing(
    stand_ins, pool, tmp_path
):
    """Such a write leaves no receipt."""

    def chunk(block):
        if (tmp_path / "first").exists():
            raise OSError("the input is on the silent machine")
        (tmp_path / "address").write_text(distributed.get_worker().address)
        (tmp_path / "first").touch()
        while not (tmp_path / "wake").exists():
            time.sleep(0.02)
        return block

    def note_the_end():
        from saltpan.xarray import _delayed

        def store(*arguments, real=_delayed._assign):
            try:
                real(*arguments)
            finally:
                (tmp_path / "ended").touch()

        _delayed._assign = store

    ones = da.ones(2).map_blocks(chunk, meta=np.empty(0))
    later = write_dataset(xr.Dataset({"v": ("x", ones)}), "d", compute=False, pool=pool)
    with two_workers(stand_ins, threads=1) as client:
        client.run(note_the_end)
        future = client.compute(later)
        try:
            wait_until((tmp_path / "first").exists, "the task")
            give_up(client, (tmp_path / "address").read_text())
            assert "the silent machine" in str(future.exception(90))
            pool.open("d/v")[:] = 5
        finally:
            (tmp_path / "wake").touch()
        wait_until((tmp_path / "ended").exists, "its end")
    assert pool.open("d/v")[:].tolist() == [5, 5]


@pytest.mark.parametrize("count", [2, 6], ids=["control", "more than threads"])
@pytest.mark.parametrize("kind", ["appends", "overlapping regions"])
def test_delayed_writes_that_are_computed_together_end(stand_ins, pool, kind, count):
    """One task holds the lock and waits for its chunks. The others take every thread to wait."""
    write_dataset(rows(0, 2), "d", pool=pool)
    how = (
        {"append_dim": "time", "allow_repeats": True}
        if kind == "appends"
        else {"region": {"time": slice(0, 2)}}
    )
    with two_workers(stand_ins, threads=2) as client:
        later = [
            write_dataset(rows(n, n + 2).chunk(time=1), "d", compute=False, pool=pool, **how)
            for n in range(count)
        ]
        client.gather(distributed.wait(client.compute(later), timeout=45).done)


def test_a_delayed_write_waits_while_others_have_all_of_its_users_batches(stand_ins, pool):
    """Each of hundreds of overlapping regions has one while it waits for its locks."""
    write_dataset(rows(0, 2), "d", pool=pool)
    region = {"time": slice(0, 2)}
    later = write_dataset(rows(2, 4).chunk(), "d", region=region, compute=False, pool=pool)
    with two_workers(stand_ins, threads=1) as client:
        with contextlib.ExitStack() as batches:
            for _ in range(256):
                batches.enter_context(pool.batch())
            write = client.compute(later)

            def has_tried():
                waiting = client.run(lambda dask_worker: len(dask_worker.state.long_running))
                return write.done() or any(waiting.values())

            wait_until(has_tried, "the task's first try")
        write.result(60)
    assert pool.open("d/v")[:].tolist() == [2, 3]


def test_a_delayed_append_is_made_once_although_its_worker_dies(stand_ins, pool):
    """Dask computes a result again when the worker that kept it is lost."""
    write_dataset(rows(0, 2), "d", pool=pool)
    with two_workers(stand_ins, threads=2) as client:
        later = write_dataset(
            rows(2, 4).chunk(), "d", append_dim="time", allow_repeats=True, compute=False, pool=pool
        )
        distributed.wait(append := client.compute(later))
        [keeper] = client.who_has([append])[append.key]
        os.kill(client.run(os.getpid)[keeper], signal.SIGKILL)
        wait_until(lambda: keeper not in client.nthreads(), "the news")
        with contextlib.suppress(saltpan.Error, ValueError):
            append.result(60)
    assert pool.open("d/v")[:].tolist() == [0, 1, 2, 3]


def test_a_dask_task_that_was_given_up_cannot_overwrite_later_commits(stand_ins, pool, tmp_path):
    """A new variable's chunks are written outside any batch, so a late copy still commits."""
    first = tmp_path / "first"

    def stall_the_first_time(chunk):
        with contextlib.suppress(FileExistsError), open(first, "x") as file:
            print(os.getpid(), distributed.get_worker().address, file=file, flush=True)
            signal.raise_signal(signal.SIGSTOP)  # A machine that swaps, or is suspended.
        return chunk

    values = da.ones(2).map_blocks(stall_the_first_time, meta=np.empty(0))
    with (
        dask.config.set({"distributed.scheduler.worker-ttl": None}),
        two_workers(stand_ins, threads=1) as client,
        ThreadPoolExecutor() as threads,
    ):
        writing = threads.submit(write_dataset, xr.Dataset({"v": ("x", values)}), "d", pool=pool)
        wait_until(lambda: first.exists() and first.read_text(), "the task to start")
        pid, address = first.read_text().split()
        scheduler = client.cluster.scheduler  # It gives the worker up, as after `worker-ttl`.
        client.sync(scheduler.remove_worker, address, stimulus_id="silent", close=False)
        try:
            writing.result(60)
            pool.open("d/v")[:] = 5
        finally:
            os.kill(int(pid), signal.SIGCONT)
        time.sleep(5)
    assert pool.open("d/v")[:].tolist() == [5, 5]


def test_a_task_of_dask_array_store_that_was_given_up_overwrites_nothing(stand_ins, pool, tmp_path):
    """Its target is a plain array, so only the scheduler knows that the chunk is stored."""
    first, ended = tmp_path / "first", tmp_path / "ended"

    class Stalling:
        """The array, but the first task stalls before its assignment, and says when it is over."""

        def __init__(self, array):
            self.array = array

        def __setitem__(self, index, values):
            with contextlib.ExitStack() as stack:
                with contextlib.suppress(FileExistsError), open(first, "x") as file:
                    stack.callback(ended.touch)
                    print(distributed.get_worker().address, file=file, flush=True)
                    while not (tmp_path / "wake").exists():
                        time.sleep(0.02)
                self.array[index] = values

    array = pool.create("v", 2, "f8")
    with two_workers(stand_ins, threads=1) as client, ThreadPoolExecutor() as threads:
        storing = threads.submit(da.store, da.ones(2), Stalling(array), lock=False)
        try:
            wait_until(lambda: first.exists() and first.read_text(), "the task to start")
            give_up(client, first.read_text().strip())
            storing.result(60)
            assert array[:].tolist() == [1, 1]
            array[:] = 5
        finally:
            (tmp_path / "wake").touch()
        wait_until(ended.exists, "the task to end")
    assert array[:].tolist() == [5, 5]


@pytest.mark.parametrize("is_given_up", [True, False], ids=["given up", "control"])
def test_a_task_that_was_given_up_overwrites_nothing_in_any_way(
    stand_ins, pool, tmp_path, is_given_up
):
    def stall(name):
        (tmp_path / name).touch()
        while not (tmp_path / "wake").exists():
            time.sleep(0.02)

    def assign(index):
        array[index] = 1

    def through(transaction):
        with transaction as view:
            view[...] = 1

    def copy():
        with array.write(2).copying() as transaction:
            transaction.write_from(1)

    def in_a_child():
        if not (pid := os.fork()):
            try:
                assign(4)
            finally:
                os._exit(0)
        os.waitpid(pid, 0)

    def in_a_thread():
        with ThreadPoolExecutor() as threads:
            threads.submit(assign, 5).result()

    def task():
        stall("task")
        region = xr.Dataset({"v": ("x", [1.0])})
        for way in (
            lambda: through(array.write(0)),
            lambda: through(array.update(1)),
            copy,
            lambda: write_dataset(region, "d", region={"x": slice(3, 4)}, pool=pool),
            in_a_child,
            in_a_thread,
        ):
            with contextlib.suppress(saltpan.Unavailable):
                way()
        (tmp_path / "task ended").touch()

    async def coroutine():
        await asyncio.to_thread(stall, "coroutine")
        with contextlib.suppress(saltpan.Unavailable):
            assign(6)
        (tmp_path / "coroutine ended").touch()

    def have(*names):
        return lambda: all((tmp_path / name).exists() for name in names)

    write_dataset(xr.Dataset({"v": ("x", np.zeros(7))}), "d", pool=pool)
    array = pool.open("d/v")
    with two_workers(stand_ins, threads=2) as client:
        address = min(client.cluster.scheduler.workers)
        try:
            futures = [client.submit(each, workers=[address]) for each in (coroutine, task)]
            wait_until(have("task", "coroutine"), "the tasks to start")
            if is_given_up:
                give_up(client, address)
            array[:] = 5
        finally:
            (tmp_path / "wake").touch()
        wait_until(have("task ended", "coroutine ended"), "the tasks to end")
        del futures
    assert array[:].tolist() == [5 if is_given_up else 1] * 7


@pytest.mark.parametrize("is_given_up", [True, False], ids=["given up", "control"])
def test_a_task_that_was_given_up_changes_nothing_by_nested_helpers_or_attrs(
    stand_ins, pool, tmp_path, is_given_up
):
    def in_a_thread(work, *args):
        with ThreadPoolExecutor() as threads:
            threads.submit(work, *args).result()

    def in_a_child(work, *args):
        if (pid := os.fork()) == 0:
            try:
                work(*args)
            finally:
                os._exit(0)
        os.waitpid(pid, 0)

    def load_and_assign():
        pickle.loads(pickled)[3] = 1

    def task():
        (tmp_path / "begun").touch()
        while not (tmp_path / "wake").exists():
            time.sleep(0.02)
        assert "saltpan" not in sys.modules
        in_a_child(in_a_thread, load_and_assign)
        array, errors = pickle.loads(pickled), sys.modules["saltpan"]
        in_a_child(in_a_thread, array.__setitem__, 0, 1)
        in_a_thread(in_a_child, array.__setitem__, 1, 1)
        in_a_child(in_a_thread, in_a_child, array.__setitem__, 2, 1)
        with contextlib.suppress(errors.Unavailable):
            array.attrs["run"] = 1
        (tmp_path / "ended").touch()

    pickled = pickle.dumps(array := pool.create("v", 4, "i4"))
    with two_workers(stand_ins, threads=1) as client:
        address = min(client.cluster.scheduler.workers)
        try:
            future = client.submit(task, workers=[address])
            wait_until((tmp_path / "begun").exists, "the task to start")
            if is_given_up:
                give_up(client, address)
            array[:] = array.attrs["run"] = 5
        finally:
            (tmp_path / "wake").touch()
        wait_until((tmp_path / "ended").exists, "the task to end")
        del future
    assert [*array[:].tolist(), array.attrs["run"]] == [5 if is_given_up else 1] * 5


def test_the_helpers_of_a_task_write_when_the_scheduler_shares_their_loop(pool):
    def in_a_thread():
        with ThreadPoolExecutor() as threads:
            threads.submit(array.__setitem__, 0, 1).result()

    async def in_the_loop():
        array[1] = 2

    array = pool.create("v", 2, "i4")
    with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        for task in (in_a_thread, in_the_loop):
            client.submit(task).result(60)
    assert array[:].tolist() == [1, 2]


def test_a_tasks_child_and_a_coroutine_can_assign(stand_ins, pool):
    """Neither can wait for the worker's event loop to ask the scheduler."""

    def in_a_child(array):
        if not (pid := os.fork()):
            try:
                array[0] = 1
            finally:
                os._exit(0)
        os.waitpid(pid, 0)

    async def in_the_loop(array):
        array[1] = 2

    array = pool.create("v", 2, "i4")
    with two_workers(stand_ins, threads=1) as client:
        for task in (in_a_child, in_the_loop):
            client.submit(task, array).result(60)
    assert array[:].tolist() == [1, 2]


@pytest.mark.parametrize("threads", [1, 4], ids=["control", "four threads"])
def test_files_are_imported_by_dask_workers_that_have_threads(stand_ins, pool, tmp_path, threads):
    """Files are opened, described and closed outside the lock that guards the netCDF library."""
    field = np.random.default_rng(0).random((200, 1, 64, 64), "f4")
    for day, step in enumerate(field):
        variables = dict.fromkeys("uvw", (("time", "y", "x"), step))
        xr.Dataset(variables, {"time": [day]}).to_netcdf(tmp_path / f"{day:03}.nc")
    code = f"""
        import glob, distributed, saltpan, saltpan.transfer
        if __name__ == "__main__":
            options = dict(n_workers=2, threads_per_worker={threads}, dashboard_address=None)
            with distributed.Client(host="127.0.0.1", **options) as client:
                paths, executor = sorted(glob.glob("*.nc")), client.get_executor()
                saltpan.transfer.import_files(
                    saltpan.connect(), paths, "d", along="time", executor=executor
                )
    """
    (tmp_path / "job.py").write_text(textwrap.dedent(code))
    job = subprocess.run(
        [sys.executable, "job.py"],
        cwd=tmp_path,
        env=stand_ins.env,
        capture_output=True,
        text=True,
        timeout=150,
    )
    assert (job.returncode, "Restarting worker" in job.stderr) == (0, False), job.stderr[-3000:]
    assert np.array_equal(pool.open("d/w")[:], field[:, 0])


# Wrong values.


@pytest.mark.parametrize("positions", [[4], [0, 5]], ids=str)
def test_a_list_of_positions_beyond_the_end_raises(pool, positions):
    """They wrap round, and give another column's values. NumPy, netCDF4 and Zarr raise."""
    write_dataset(xr.Dataset({"v": (("y", "x"), np.arange(12).reshape(3, 4))}), "d", pool=pool)
    with pytest.raises(IndexError):
        print(opened(pool).v.isel(x=positions).values)


@pytest.mark.parametrize("coordinate", ["depth", "nav_lon"])
@pytest.mark.parametrize("how", ["append", "add a variable"])
def test_a_write_with_other_coordinates_does_not_relabel_what_is_stored(pool, how, coordinate):
    """Only a dimension's own coordinate is compared. A scalar or a curvilinear one is replaced."""

    def step(name, shift):
        labels = {"depth": ((), 5.0 + shift), "nav_lon": (("y", "x"), np.eye(2) + shift)}
        variables = {name: (("time", "y", "x"), np.ones((1, 2, 2)))}
        return xr.Dataset(variables, {coordinate: labels[coordinate]})

    write_dataset(step("v", 0), "d", pool=pool)
    name, along = ("v", "time") if how == "append" else ("w", None)
    with pytest.raises(ValueError, match=coordinate):
        write_dataset(step(name, 100), "d", mode="a", append_dim=along, pool=pool)


@pytest.mark.parametrize("row", [2, 1], ids=["control", "equator"])
def test_a_region_at_the_label_zero_has_its_coordinate_checked(pool, tmp_path, row):
    """A stored label of 0 is taken for an unwritten one, and is replaced with the wrong one."""
    stored = xr.Dataset({"v": ("lat", [1.0, 2.0, 3.0])}, {"lat": [-10.0, 0.0, 10.0]})
    stored.to_netcdf(tmp_path / "in.nc", encoding={"lat": {"_FillValue": None}})
    import_dataset(pool, tmp_path / "in.nc", "d")
    with pytest.raises(ValueError, match="lat"):
        write_dataset(stored.isel(lat=[0]), "d", region={"lat": slice(row, row + 1)}, pool=pool)


def test_a_resumed_import_notices_that_a_zarr_store_was_corrected(stand_ins, pool, tmp_path):
    """A store's size and date are those of its top folder, which a write to its chunks leaves."""
    paths = [tmp_path / f"{day:02}.zarr" for day in range(40)]
    for day, path in enumerate(paths):
        xr.Dataset({"v": ("time", [-1.0])}, {"time": [day]}).to_zarr(path, consolidated=False)
    dies_in_its_second_task = """
        from saltpan.transfer import _joining, import_files
        copy = _joining.Join._copy
        _joining.Join._copy = lambda *args: os.kill(os.getpid(), 9) if args[2] else copy(*args)
        import_files(pool, sys.argv[1:], "d", along="time")
    """
    assert stand_ins.start(1, dies_in_its_second_task, *paths).wait() == -9
    for path in paths:
        zarr.open_group(path, mode="r+")["v"][:] = 7
    import_files(pool, paths, "d", along="time")
    assert pool.open("d/v")[:].tolist() == [7] * 40


@pytest.mark.parametrize("lost_bytes", [2000, 400], ids=["control", "less than the padding"])
def test_a_classic_file_that_lacks_its_last_records_is_turned_down(pool, tmp_path, lost_bytes):
    """The least length leaves out the padding of records and header. The rest reads as zeros."""
    path = tmp_path / "in.nc"
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("time", None)
        file.createVariable("flag", "i1", "time")[:] = np.ones(365)
        file.createVariable("sst", "f4", "time")[:] = np.full(365, 20)
    os.truncate(path, path.stat().st_size - lost_bytes)
    with pytest.raises(OSError, match="truncated"):
        import_dataset(pool, path, "d")


def test_a_variable_that_is_shorter_than_an_inner_unlimited_dimension_is_imported(pool, tmp_path):
    """The library packs its rows together if several are read at once. `ncdump` is right."""
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("station", 2)
        file.createDimension("time", None)
        file.createVariable("time", "i4", "time")[:5] = range(5)
        level = file.createVariable("level", "i4", ("station", "time"), fill_value=-1)
        level[:, :3] = [[10, 11, 12], [20, 21, 22]]
    expected = [[10, 11, 12, -1, -1], [20, 21, 22, -1, -1]]
    with netCDF4.Dataset(tmp_path / "in.nc") as file:
        assert [file["level"][row].filled().tolist() for row in range(2)] == expected
    with contextlib.suppress(ValueError):
        import_dataset(pool, tmp_path / "in.nc", "d")
        assert pool.open("d/level")[:].tolist() == expected


def test_dropping_one_variable_by_its_name_drops_no_other(pool, tmp_path):
    """`drop="time_bnds"` is searched for substrings, so `time` is left out too."""
    dataset = rows(0, 2).assign_coords(time=[5, 6], time_bnds=("time", [4, 5]))
    dataset.to_netcdf(tmp_path / "in.nc")
    with contextlib.suppress(TypeError):
        assert "d/time" in import_dataset(pool, tmp_path / "in.nc", "d", drop="time_bnds")


def test_a_part_of_a_batch_stays_one_when_it_is_joined_with_another_range(pool):
    """`pool.transaction` takes its arguments' ranges and timeouts, and forgets their batch."""
    a, b = pool.create("a", 1), pool.create("b", 1)
    with contextlib.suppress(KeyError, TypeError, ValueError), pool.batch() as batch:
        part = pool.transaction(a.write(), batch=batch)
        with pool.transaction(part, b.read()) as (x, _):
            x[:] = 1
        raise KeyError("the job fails")
    assert a[0] == 0


def test_plain_numbers_are_not_appended_to_dates(pool):
    """The year 2021 is stored as that many days after the first date, and reads as 2025-07-14."""
    write_dataset(xr.Dataset(coords={"time": xr.date_range("2020", periods=1)}), "d", pool=pool)
    with pytest.raises(ValueError, match="time"):
        write_dataset(xr.Dataset(coords={"time": [2021]}), "d", append_dim="time", pool=pool)


@pytest.mark.parametrize(("format", "file"), [(2, ".zarray"), (3, "zarr.json")])
def test_a_zarr_variable_is_never_left_out_in_silence(pool, tmp_path, format, file):
    """One without its own metadata is skipped, though the store lists it and xarray reads it."""
    dataset = xr.Dataset({"u": ("x", [1, 2]), "v": ("x", [3, 4])})
    dataset.to_zarr(tmp_path / "in.zarr", zarr_format=format, consolidated=True)
    (tmp_path / "in.zarr" / "v" / file).unlink()
    assert xr.open_zarr(tmp_path / "in.zarr").identical(dataset)
    with contextlib.suppress(OSError, ValueError):
        assert import_dataset(pool, tmp_path / "in.zarr", "d") == ["d/u", "d/v"]


@pytest.mark.parametrize(("old", "new"), [("<f4", ">f4"), ("0.01", "0.03")], ids=["dtype", "attrs"])
def test_a_backup_with_a_flipped_bit_in_its_manifest_is_reported_damaged(pool, tmp_path, old, new):
    """The checksums cover the raw bytes, and nothing that says what they mean."""
    pool.create("d/v", 2, "f4", attrs={"scale_factor": 0.01})[:] = 2000
    housekeeping.back_up(pool, "d", tmp_path / "backup")
    manifest = tmp_path / "backup" / "manifest.json"
    assert old in manifest.read_text()
    manifest.write_text(manifest.read_text().replace(old, new, 1))
    with contextlib.suppress(OSError, ValueError):
        housekeeping.restore_backup(pool, tmp_path / "backup", "d", to="e")
        assert opened(pool, "e").v.values.tolist() == [20, 20]


def test_deleting_a_variable_keeps_the_attributes_of_other_groups(pool, tmp_path):
    """Only the first variable carries those of a group that has no variables, such as the root."""
    forecast = xr.Dataset({"a": ("x", [1]), "b": ("x", [2])})
    tree = xr.DataTree.from_dict({"/": xr.Dataset(attrs={"title": "run"}), "/g": forecast})
    tree.to_netcdf(tmp_path / "in.nc")
    import_dataset(pool, tmp_path / "in.nc", "d")
    pool.delete("d/g/a")
    assert opened(pool).attrs == {"title": "run"}


# One version.


def after_the_next_listing(pool, monkeypatch, action):
    pin, actions = pool._pin, [action]

    def pin_late(name, choose, *reach):
        def act_and_choose(listing):
            while actions:
                actions.pop()()
            return choose(listing)

        return pin(name, act_and_choose, *reach)

    monkeypatch.setattr(pool, "_pin", pin_late)


def test_a_dataset_that_is_opened_beside_appends_has_all_its_variables(stand_ins, pool):
    """An array that is renamed between the listing and the begin is silently left out."""
    write_dataset(columns(1).assign(mask=("x", [1, 1, 0, 1])), "d", pool=pool)
    code = """
        import xarray as xr, saltpan.xarray
        more = xr.Dataset({"v": (("x", "time"), np.ones((4, 1), int))})
        for _ in range(200):
            saltpan.xarray.write_dataset(more, "d", append_dim="time", pool=pool)
    """
    appender, seen = stand_ins.start(1, code), []
    while appender.poll() is None:
        seen.append(sorted(opened(pool)))
    appender.finish()
    assert seen.count(["mask", "v"]) == len(seen)


@pytest.mark.parametrize("how", ["backup", "export"])
def test_a_copy_that_is_made_beside_a_replacement_has_all_the_variables(
    stand_ins, pool, monkeypatch, tmp_path, how
):
    """The same race, at a chosen moment: the copy succeeds, and lacks `d/v`."""
    write_dataset(columns(1).assign(mask=("x", [1, 1, 0, 1])), "d", pool=pool)
    other = stand_ins.connect(1)
    write_dataset(columns(2), "new", pool=other)
    swap = {"d/v": "old/v", "new/v": "d/v"}  # As a restore, a rewrite and `mode="w"` do.
    after_the_next_listing(pool, monkeypatch, lambda: other.rename(swap))
    save = housekeeping.back_up if how == "backup" else export_dataset
    assert sorted(save(pool, "d", tmp_path / "out")) == ["d/mask", "d/v"]


def test_a_nameless_snapshot_has_the_names_and_attributes_of_its_version(
    stand_ins, pool, monkeypatch
):
    """They are listed first, and the values are those of a later version."""
    other = stand_ins.connect(1)
    temp = other.create("d/temp", (), "f4", attrs={"units": "degC"})

    def go_on():
        other.create("d/salt", (), "f4")
        temp.attrs["units"] = "K"
        temp[()] = 283

    after_the_next_listing(pool, monkeypatch, go_on)
    with pool.snapshot("d") as now:
        seen = now["d/temp"][()], now["d/temp"].attrs["units"], "d/salt" in now
    assert seen in [(0, "degC", False), (283, "K", True)]


def test_a_snapshot_of_everything_never_shows_half_a_move(stand_ins, pool):
    """A listing of several pages is tried three times, and then its mixed pages stand."""
    for number in range(12):
        pool.create(f"a/{number}", 1, attrs={"history": "x" * 100_000})
    code = """
        print("ready")
        for _ in range(1000):
            pool.move("a", "b"); pool.move("b", "a")
    """
    mover, counts = stand_ins.start(1, code), set()
    mover.hear()
    while mover.poll() is None:
        with contextlib.suppress(saltpan.Unavailable):
            counts.add(len(pool.snapshot()))
    mover.finish()
    assert counts <= {12}


def test_writers_that_add_variables_at_once_keep_each_others_attributes(pool):
    """Each saves the group's attributes as it read them at its start, with its own added."""
    write_dataset(rows(0, 2), "d", pool=pool)
    both_have_begun = threading.Barrier(2)

    def meet(chunk):
        with contextlib.suppress(threading.BrokenBarrierError):
            both_have_begun.wait(5)
        return chunk

    def add(name):
        values = da.ones(2).map_blocks(meet, meta=np.empty(0))
        new = xr.Dataset({name: ("time", values)}, attrs={f"{name}_method": "mine"})
        write_dataset(new, "d", mode="a", pool=pool)

    with ThreadPoolExecutor() as threads:
        list(threads.map(add, "ab"))
    assert opened(pool).attrs.keys() == {"a_method", "b_method"}


def test_a_variable_that_is_added_during_an_append_has_the_datasets_length(pool):
    """Both succeed, and the dataset then has two lengths of time: `time` and `time_2`."""
    write_dataset(rows(0, 2), "d", pool=pool)

    def add():
        with contextlib.suppress(ValueError):
            write_dataset(rows(0, 2).rename(v="w"), "d", mode="a", pool=pool)

    with a_slow_append(pool, rows(2, 3)):
        adding = finishing(add)
    adding.result()
    assert list(opened(pool).sizes) == ["time"]


# Commands that destroy, or claim to have saved.


@pytest.mark.parametrize(
    "command",
    [
        ("rm", "-r", ""),
        ("truncate", "", 1, "--along=time"),
        ("restore", "--snapshot=s", "--to", ""),
    ],
    ids=["control", "truncate", "restore --to"],
)
def test_an_empty_name_from_an_unset_variable_destroys_nothing(stand_ins, pool, command):
    """`truncate ""` cuts every dataset of the pool; `restore --to ""` replaces the live ones."""
    for name in ("alice/run", "bob/run"):
        write_dataset(rows(0, 2), name, pool=pool)
    pool.create_snapshot("s")
    for name in ("alice/run", "bob/run"):
        write_dataset(rows(2, 12), name, append_dim="time", pool=pool)
    done = stand_ins.command(*command, check=False)
    assert [len(pool.open(name)) for name in pool.list()] == [12, 12], done.stdout


@pytest.mark.parametrize("target", ["results", "results.zarr", "results.nc"])
def test_an_export_never_replaces_a_folder_of_other_things(stand_ins, pool, tmp_path, target):
    """`--overwrite` deletes any folder of that name, with all that is in it."""
    write_dataset(rows(0, 2), "d", pool=pool)
    (tmp_path / target).mkdir()
    (thesis := tmp_path / target / "thesis.tex").write_text("years of work")
    stand_ins.command("export", "d", tmp_path / target, "--overwrite", check=False)
    assert thesis.exists()


def test_an_export_never_replaces_a_special_file(stand_ins, pool, tmp_path):
    """A pipe or a device becomes a plain file. For root, so would `/dev/null`."""
    write_dataset(rows(0, 2), "d", pool=pool)
    os.mkfifo(tmp_path / "null")
    stand_ins.command("export", "d", tmp_path / "null", "--overwrite", check=False)
    assert (tmp_path / "null").is_fifo()


def test_a_split_export_deletes_only_the_files_of_an_earlier_export(stand_ins, pool, tmp_path):
    """Whatever is numbered from 0, with any number of digits, is taken for an earlier export."""
    theirs = [tmp_path / f"run-{day:03}.nc" for day in range(6)]
    for day, path in enumerate(theirs):
        rows(day, day + 1).assign(salt=("time", [35.0])).to_netcdf(path)
    stand_ins.command("import", *theirs, "d", "--along=time", "--by=order", "--drop=salt")
    export = ("export", "d", tmp_path / "run.nc", "--split=time=3", "--overwrite")
    stand_ins.command(*export, check=False)  # It writes run-0.nc and run-1.nc.
    assert [path.name for path in theirs if not path.exists()] == []


def test_an_export_without_overwrite_never_replaces_a_file(pool, tmp_path, monkeypatch):
    """It looks only at its start. What is saved under the name while it runs is destroyed."""
    write_dataset(rows(0, 2), "d", pool=pool)
    path, copy = tmp_path / "out.nc", saltpan.transfer.export._write

    def copy_while_another_job_saves(*args, **options):
        with contextlib.suppress(FileExistsError), open(path, "x") as file:
            file.write("another job's result")
            saved.append(path)
        copy(*args, **options)

    saved = []
    monkeypatch.setattr(saltpan.transfer.export, "_write", copy_while_another_job_saves)
    with contextlib.suppress(FileExistsError):
        export_dataset(pool, "d", path)
    assert not saved or path.read_bytes() == b"another job's result"


@pytest.mark.parametrize("command", ["backup:out", "export:out.nc", "export:out.zarr"])
def test_what_a_command_has_saved_is_synced_before_it_gets_its_name(
    stand_ins, pool, tmp_path, command
):
    """An export never syncs, so a crash leaves it named but hollow. The backup is the control."""
    if not shutil.which("strace"):
        pytest.skip("needs strace")
    write_dataset(rows(0, 2), "d", pool=pool)
    (verb, name), log = command.split(":"), tmp_path / "calls"
    trace = ["strace", "-f", "-o", log, "-e", "trace=/sync,/rename"]
    subprocess.run([*trace, COMMAND, verb, "d", tmp_path / name], env=stand_ins.env, check=True)
    before, _, after = log.read_text().rpartition(f'"{tmp_path / name}"')
    assert [bool(re.search(r"sync\w*\(", calls)) for calls in (before, after)] == [True, True]


def test_an_import_that_has_imported_nothing_does_not_succeed(stand_ins, pool, tmp_path):
    """Under srun, a task with files of its own waits 30 s for a leader, and then exits with 0."""
    command = [COMMAND, "import", *save_steps(tmp_path, 2), "member1", "--along=time"]
    task = subprocess.run(command, env=stand_ins.env | {"SLURM_PROCID": "1"}, timeout=120)
    assert task.returncode != 0 or pool.list("member1")


def test_delayed_appends_that_are_submitted_one_by_one_keep_their_order(stand_ins, pool):
    def step(day):
        return xr.Dataset({"temp": ("time", da.full(1, float(day)))})

    write_dataset(step(0), "run", pool=pool)
    options = {"append_dim": "time", "allow_repeats": True, "compute": False, "pool": pool}
    with two_workers(stand_ins, threads=2) as client:
        jobs = [write_dataset(step(day), "run", **options) for day in range(1, 13)]
        client.gather([client.compute(job) for job in jobs])
    assert pool.open("run/temp")[:].tolist() == list(range(13))


@pytest.mark.parametrize("is_attached", [False, True], ids=["new worker", "control"])
def test_a_worker_whose_node_died_before_its_first_task_hangs_no_job(
    start_pool, monkeypatch, is_attached
):
    stand_ins = start_pool(5)
    monkeypatch.delenv("SALTPAN_POOL", raising=False)  # As on real machines.
    monkeypatch.setenv("SALTPAN_SOCKET", f"{stand_ins.dir}/run/node-0.sock")
    array = saltpan.connect().create("ocean", (200, 10))
    array[:] = 1
    worker = """
        del os.environ["SALTPAN_POOL"]
        os.environ["SALTPAN_SOCKET"] = sys.argv.pop(1)
        os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
    """
    options = ["--no-nanny", "--no-dashboard", "--nthreads=1", "--host=127.0.0.1"]
    with (
        distributed.LocalCluster(n_workers=0, dashboard_address=":0", host="127.0.0.1") as cluster,
        distributed.Client(cluster) as client,
    ):
        for node in (3, 4):
            words = (
                "-m",
                "distributed.cli.dask_worker",
                cluster.scheduler_address,
                f"--name=n{node}",
            )
            stand_ins.start(node, worker, f"{stand_ins.dir}/run/node-{node}.sock", *words, *options)
        client.wait_for_workers(2, timeout=120)
        if is_attached:
            client.run(lambda each: each[0, 0], array)
        stand_ins.kill(4)
        held = client.submit(lambda each: each, array, workers=["n3"])
        held.result()
        reads = [client.submit(lambda each, row: each[row].sum(), held, row) for row in range(40)]
        reads += [
            client.submit(
                lambda each: each[0].sum(), held, workers=["n4"], allow_other_workers=True
            )
        ]
        assert client.submit(sum, reads).result(timeout=12) == 410


def test_an_array_that_reached_a_worker_while_its_node_was_down_works_later(
    start_pool, monkeypatch
):
    stand_ins = start_pool(5)
    monkeypatch.delenv("SALTPAN_POOL", raising=False)
    monkeypatch.setenv("SALTPAN_SOCKET", f"{stand_ins.dir}/run/node-0.sock")
    (array := saltpan.connect().create("ocean", 2))[:] = 1
    worker = """
        del os.environ["SALTPAN_POOL"]
        os.environ["SALTPAN_SOCKET"] = sys.argv.pop(1)
        os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
    """
    options = ["--no-nanny", "--no-dashboard", "--nthreads=1", "--host=127.0.0.1"]
    with (
        distributed.LocalCluster(n_workers=0, dashboard_address=":0", host="127.0.0.1") as cluster,
        distributed.Client(cluster) as client,
    ):
        words = ("-m", "distributed.cli.dask_worker", cluster.scheduler_address, *options)
        stand_ins.start(4, worker, f"{stand_ins.dir}/run/node-4.sock", *words)
        client.wait_for_workers(1, timeout=120)
        stand_ins.kill(4)
        held = client.submit(pickle.loads, pickle.dumps(array))
        assert held.exception(30) is None
        with pytest.raises(saltpan.Unavailable):  # It is the last worker, so it stays.
            client.submit(lambda each: each[0], held).result(30)
        stand_ins.up()
        assert client.submit(lambda it: (it.pool.node, it[1]), held).result(30) == (4, 1)


def test_a_restart_of_every_workers_node_leaves_a_worker(start_pool):
    stand_ins = start_pool(5)
    (array := stand_ins.connect().create("ocean", 2))[:] = 1
    with two_workers(stand_ins, threads=1) as client:
        client.run(lambda: array[0])  # Each attaches to its node.
        scheduler = client.cluster.scheduler
        broadcast, asked, restarts = scheduler.handlers["broadcast"], [], []

        async def broadcast_late(**message):
            """The nodes are back before the scheduler passes either question on."""
            asked.append(message)
            while len(asked) < 2:
                await asyncio.sleep(0.01)
            if not restarts:
                restarts.append(stand_ins.up())
            return await broadcast(**message)

        scheduler.handlers["broadcast"] = broadcast_late
        stand_ins.kill(1, 2)
        reads = [
            client.submit(array.__getitem__, at, workers=[address])
            for at, address in enumerate(list(scheduler.workers))
        ]
        assert [read.result(30) for read in reads] == [1, 1]
        assert restarts
        assert len(client.nthreads()) == 2
