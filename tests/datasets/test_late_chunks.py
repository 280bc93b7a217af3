"""Chunks of a delayed write that run late or twice: they undo no commit, and are not refused."""

import contextlib
import functools
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import dask
import dask.array as da
import dask.blockwise
import numpy as np
import pytest
import xarray as xr

import saltpan
from datasets.test_datasets import two_workers
from saltpan.pool import STAGING_PREFIX
from saltpan.xarray import _chunks, _delayed, write_dataset
from security.test_strangers import COLLEAGUE, OWNER, STRANGER, be  # noqa: F401
from standins import wait_until

pytestmark = pytest.mark.timeout(180)


def dataset(values):
    return xr.Dataset({"v": ("x", values)})


def delayed_write(pool, chunk, count=2):
    values = da.ones(count, chunks=1).map_blocks(chunk, meta=np.empty(0))
    return write_dataset(dataset(values), "d", compute=False, pool=pool)


def one_fails_and_one_is_slow(folder):
    def wait_for(name):  # A worker cannot import `wait_until`.
        deadline = time.monotonic() + 120
        while not (folder / name).exists():
            assert time.monotonic() < deadline
            time.sleep(0.02)

    def chunk(block, block_id=None):
        if block_id == (0,):
            wait_for("begun")
            raise OSError("a bad input file")
        (folder / "begun").touch()
        wait_for("wake")
        return block

    return chunk


def fail_and_mend(pool, later, folder, **how):
    try:
        with pytest.raises(OSError, match="a bad input file"):
            later.compute(**how)
        write_dataset(dataset([5.0, 5.0]), "d", mode="r+", pool=pool)
    finally:
        (folder / "wake").touch()


def before_the_last_task(monkeypatch, action):
    """It must be called before the write is."""
    real = _delayed._Steps.finish

    def finish(*arguments):
        action()
        real(*arguments)

    monkeypatch.setattr(_delayed._Steps, "finish", finish)


def hidden_arrays(pool):
    """Those of delayed writes, without their receipts."""
    return [name for name in pool.list(STAGING_PREFIX) if name.count("/") == 2]


def test_a_slow_chunk_of_a_failed_write_overwrites_nothing(pool, tmp_path):
    later = delayed_write(pool, one_fails_and_one_is_slow(tmp_path))
    with ThreadPoolExecutor(2) as threads:
        fail_and_mend(pool, later, tmp_path, scheduler=threads)
    assert pool.open("d/v")[:].tolist() == [5, 5]


def test_nor_does_one_on_a_sound_worker(stand_ins, pool, tmp_path):
    later = delayed_write(pool, one_fails_and_one_is_slow(tmp_path))
    with two_workers(stand_ins, threads=2) as client:
        fail_and_mend(pool, later, tmp_path)

        def is_idle():
            running = client.run(lambda dask_worker: dask_worker.state.executing_count)
            return not any(running.values())

        wait_until(is_idle, "the end of the slow chunk")
    assert pool.open("d/v")[:].tolist() == [5, 5]


def test_the_only_chunk_of_an_interrupted_write_overwrites_nothing(pool):
    begun, wake = threading.Event(), threading.Event()

    def slow(block):
        begun.set()
        assert wake.wait(60)
        return block

    def interrupt():
        assert begun.wait(60)
        raise InterruptedError

    later = delayed_write(pool, slow, count=1)
    with ThreadPoolExecutor(2) as threads:
        with pytest.raises(InterruptedError):
            dask.compute(later, dask.delayed(interrupt)(), scheduler=threads)
        pool.open("d/v")[:] = 5
        wake.set()
    assert pool.open("d/v")[:].tolist() == [5]


@pytest.mark.parametrize("value", [3, 5], ids=["the same again", "another"])
def test_a_delayed_write_overwrites_only_what_its_first_task_saw(pool, monkeypatch, value):
    before_the_last_task(monkeypatch, lambda: pool.open("d/v").__setitem__(0, value))
    later = delayed_write(pool, lambda block: block, count=1)
    pool.open("d/v")[0] = 3
    with pytest.raises(saltpan.Refused, match=r"written.* meanwhile.*nothing was changed"):
        later.compute()
    assert pool.open("d/v")[:].tolist() == [value]


def test_an_append_between_its_tasks_does_not_refuse_a_delayed_write(pool, monkeypatch):
    def append():
        write_dataset(dataset([7.0]), "d", append_dim="x", pool=pool)

    before_the_last_task(monkeypatch, append)
    later = delayed_write(pool, lambda block: block, count=1)
    pool.open("d/v")[0] = 3
    later.compute()
    assert pool.open("d/v")[:].tolist() == [1, 7]


def test_all_chunks_of_all_variables_appear_at_once_in_the_same_arrays(pool, monkeypatch):
    whole = xr.Dataset(
        {
            "tiles": (("y", "x"), np.arange(30.0).reshape(5, 6)),
            "zeros": (("y", "x"), np.zeros((5, 6), "i2")),
            "names": ("x", list("abcdef")),
        }
    ).chunk(y=(2, 0, 3), x=4)
    whole["scalar"] = (), da.full((), 7.0)

    def stored():
        return xr.load_dataset("d", engine="saltpan", pool=pool)

    before_the_last_task(monkeypatch, lambda: xr.testing.assert_identical(stored(), before))
    later = write_dataset(whole, "d", compute=False, pool=pool)
    pool.open("d/zeros")[1] = 9
    tiles, old, before = pool.open("d/tiles"), pool.snapshot("d"), stored()
    later.compute()
    xr.testing.assert_identical(stored(), whole.compute())
    assert tiles[4, 5] == 29
    assert tiles.wait_for_change(np.s_[4, 5], since=old.version, timeout=0) > old.version
    assert old["d/zeros"][:].sum() == 54
    assert hidden_arrays(pool) == []


def test_a_delayed_write_may_have_more_variables_than_are_locked_at_once(pool, monkeypatch):
    monkeypatch.setattr(_chunks, "_LOCKED_AT_ONCE", 2)
    whole = xr.Dataset({f"v{number}": ("x", da.full(1, number)) for number in range(5)})
    write_dataset(whole, "d", compute=False, pool=pool).compute()
    assert [pool.open(name)[0] for name in pool.list()] == [0, 1, 2, 3, 4]


def test_chunks_are_gathered_if_the_first_task_has_run_again(pool, monkeypatch):
    """Dask does that when its result is lost with a worker, and keeps the other workers' chunks."""
    steps, store = [], _delayed._store_chunk

    def begin(self, real=_delayed._Steps.begin):
        steps.append(self)
        return real(self)

    def store_elsewhere(*arguments, block_id=None):
        *arguments, attempt = arguments
        return store(*arguments, steps[0].begin() if block_id[1] == 1 else attempt, block_id)

    monkeypatch.setattr(_delayed._Steps, "begin", begin)
    monkeypatch.setattr(_delayed, "_store_chunk", store_elsewhere)
    values = np.arange(1.0, 25).reshape(4, 6)
    whole = xr.Dataset({"v": (("y", "x"), values)}).chunk(y=2, x=2)
    write_dataset(whole, "d", compute=False, pool=pool).compute()
    assert len(steps) == 3
    assert pool.open("d/v")[:].tolist() == values.tolist()
    wait_until(lambda: not hidden_arrays(pool), "the other attempts to go")


def fail_at_the_end(count):
    """Chunks of 1 MiB, of which the last fails the first time, once the others are stored."""
    runs, noise = itertools.count(1), np.random.default_rng(0).random(1 << 17)

    def chunk(_block):
        if next(runs) == count:
            raise OSError("a bad input file")
        return noise

    return dataset(da.ones(count << 17, chunks=1 << 17).map_blocks(chunk, meta=np.empty(0)))


@pytest.mark.parametrize("end", ["compute", "write", "delete"])
def test_the_chunks_of_a_failed_write_go_once_they_cannot_be_used(pool, end):
    later = write_dataset(fail_at_the_end(3), "d", compute=False, pool=pool)
    with pytest.raises(OSError, match="a bad input file"):
        later.compute(scheduler="sync")
    assert [pool.open(name).written_bytes for name in hidden_arrays(pool)] == [2 << 20]
    assert pool.open("d/v").written_bytes == 0
    if end == "compute":
        later.compute()
    elif end == "write":
        pool.open("d/v")[0] = 1
    else:
        pool.delete("d", recursive=True)
    wait_until(lambda: not hidden_arrays(pool), "the hidden chunks to go")


def test_a_failed_computation_leaves_room_in_the_quota_for_the_next(start_pool):
    stand_ins = start_pool(1)
    stand_ins.command("quota", str(os.geteuid()), "10MiB")
    pool = stand_ins.connect(0)
    later = write_dataset(fail_at_the_end(8), "d", compute=False, pool=pool)
    with pytest.raises(OSError, match="a bad input file"):
        later.compute(scheduler="sync")
    later.compute(num_workers=4)
    assert pool.open("d/v").written_bytes == 8 << 20
    with pytest.raises(saltpan.NoSpace):
        write_dataset(fail_at_the_end(8), "e", compute=False, pool=pool).compute(scheduler="sync")


def test_a_delayed_write_overwrites_regions_that_were_written_before_it_was_computed(pool):
    later = write_dataset(dataset(da.ones(40, chunks=3)), "d", compute=False, pool=pool)
    write_dataset(dataset(np.full(30, 5.0)), "d", region={"x": slice(4, 34)}, pool=pool)
    cloudpickle.loads(cloudpickle.dumps(later)).compute()
    assert pool.open("d/v")[:].tolist() == [1] * 40


@pytest.mark.parametrize("when", ["before its repeat", "after its repeat"])
def test_a_second_computation_has_no_slow_chunk_of_the_first(pool, monkeypatch, when):
    """Its values differ, and it lands while the second is running."""

    def let_it_land():
        wake.set()
        assert landed.wait(60)

    def assign(array, index, raw, real=_delayed._assign):
        real(array, index, raw)
        if raw == 1:
            landed.set()

    monkeypatch.setattr(_delayed, "_assign", assign)
    before_the_last_task(monkeypatch, let_it_land)
    landed = threading.Event()
    runs, begun, wake = [itertools.count(), itertools.count()], threading.Event(), threading.Event()

    def chunk(block, block_id=None):
        (number,) = block_id
        is_first = next(runs[number]) == 0
        if is_first and number == 0:
            assert begun.wait(60)
            raise OSError("a bad input file")
        if is_first:
            begun.set()
            assert wake.wait(60)
        elif number == 1 and when == "before its repeat":
            let_it_land()
        return np.full(1, 1.0 if is_first else 2.0)

    later = delayed_write(pool, chunk)
    with ThreadPoolExecutor(3) as threads:
        with pytest.raises(OSError, match="a bad input file"):
            later.compute(scheduler=threads)
        later.compute(scheduler=threads)
    assert pool.open("d/v")[:].tolist() == [2, 2]


def test_a_chunk_that_differs_is_repeated_after_its_worker_has_died(stand_ins, pool, tmp_path):
    def die_once_written():
        from saltpan.xarray import _delayed

        def store(*arguments, real=_delayed._assign):
            real(*arguments)
            (tmp_path / "died").touch()
            os._exit(1)

        if not (tmp_path / "died").exists():
            _delayed._assign = store

    def chunk(block):
        die_once_written()
        return block + (tmp_path / "died").exists()

    later = delayed_write(pool, chunk, count=1)
    with two_workers(stand_ins, threads=1):
        later.compute()
    assert pool.open("d/v")[:].tolist() == [2]


@pytest.mark.parametrize("kind", ["new", "append"])
def test_a_delayed_write_leaves_the_results_of_a_computation_in_order(pool, kind):
    """Dask 2026.11 reorders those of collections that have different optimizers."""
    write_dataset(dataset([1.0]), "d", pool=pool)
    how = {"mode": "w"} if kind == "new" else {"append_dim": "x", "allow_repeats": True}
    later = write_dataset(dataset(da.ones(2)), "d", compute=False, pool=pool, **how)
    assert dask.compute(dask.delayed(int)(1), later, dask.delayed(int)(3)) == (1, None, 3)
    assert dask.compute(later, dask.delayed(int)(2), later) == (None, 2, None)


def test_a_delayed_write_gives_map_blocks_no_argument_that_dask_2025_1_cannot_take(
    pool, monkeypatch
):
    """There, a `BlockwiseDep` among them makes the computation fail with `AssertionError`."""

    def map_blocks(function, *arguments, real=da.core.map_blocks, **options):
        if function is not da.core.load_store_chunk:  # Dask's own suits its version.
            assert not any(isinstance(each, dask.blockwise.BlockwiseDep) for each in arguments)
        return real(function, *arguments, **options)

    monkeypatch.setattr(da.core, "map_blocks", map_blocks)
    values = da.arange(5, chunks=2)
    write_dataset(xr.Dataset({"v": ("x", values)}), "d", compute=False, pool=pool).compute()
    assert pool.open("d/v")[:].tolist() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("calls", [["uvw"], ["uv", "wy", "ab"]], ids=["one call", "three"])
def test_chunks_are_stored_as_they_come_when_variables_share_an_input(stand_ins, pool, calls):
    """By the time the last input is read, most of each variable must have been stored."""
    names, count = "".join(calls), 100

    def read(block):
        hidden = [name for name in pool.list(".staging") if name.count("/") == 2]
        stored = [pool.open(name).written_bytes // 8 for name in hidden] + [0] * len(names)
        return block * (count - min(stored[: len(names)]))

    # Each chunk records the most chunks of a variable that were yet to be stored as it was read.
    left = da.ones((count, len(names)), chunks=(1, -1)).map_blocks(read, meta=np.empty((0, 0)))
    whole = xr.Dataset({name: ("x", left[:, at]) for at, name in enumerate(names)})
    parts = [whole[[*each]] for each in calls]
    later = [write_dataset(each, "d", mode="a", compute=False, pool=pool) for each in parts]
    for name in names:
        pool.open(f"d/{name}")[:] = -1
    with two_workers(stand_ins, threads=1):
        dask.compute(later)
    for name in names:
        assert 0 < pool.open(f"d/{name}")[:].min() < count / 2


@pytest.mark.parametrize("step", ["begin", "chunk", "finish"])
@pytest.mark.parametrize("is_after", [False, True], ids=["before", "after"])
def test_a_write_outlives_a_worker_that_is_frozen_at_a_step(
    stand_ins, pool, tmp_path, step, is_after
):
    """The worker's process is stopped. It wakes once the write's result has been overwritten."""
    frozen, ended = tmp_path / "frozen", tmp_path / "ended"

    def plant():
        import distributed

        from saltpan.xarray import _delayed

        owner, name = (_delayed, "_assign") if step == "chunk" else (_delayed._Steps, step)
        real = getattr(owner, name)

        def freeze_once(stack):
            with contextlib.suppress(FileExistsError):
                with open(frozen, "x") as file:
                    print(os.getpid(), distributed.get_worker().address, file=file)
                stack.callback(ended.touch)
                signal.raise_signal(signal.SIGSTOP)

        @functools.wraps(real)
        def freezing(*arguments):
            with contextlib.ExitStack() as stack:
                if not is_after:
                    freeze_once(stack)
                result = real(*arguments)
                freeze_once(stack)
                return result

        setattr(owner, name, freezing)

    later = delayed_write(pool, lambda block: block, count=6)
    with (
        dask.config.set({"distributed.scheduler.worker-ttl": None}),
        two_workers(stand_ins, threads=1) as client,
    ):
        client.run(plant)
        future = client.compute(later)
        wait_until(lambda: frozen.exists() and frozen.read_text(), "the worker to freeze")
        pid, address = frozen.read_text().split()
        try:
            scheduler = client.cluster.scheduler
            client.sync(scheduler.remove_worker, address, stimulus_id="silent", close=False)
            future.result(120)
            assert pool.open("d/v")[:].tolist() == [1] * 6
            pool.open("d/v")[:] = 5
        finally:
            os.kill(int(pid), signal.SIGCONT)
        wait_until(ended.exists, "the frozen task to end")
    assert pool.open("d/v")[:].tolist() == [5] * 6


@pytest.mark.parametrize("mode", [0o666, 0o644], ids=["open", "closed"])
def test_a_users_delayed_write_is_private_and_needs_the_right_to_write(be, pool, monkeypatch, mode):  # noqa: F811
    """An operator gives the variable away after the call. A stranger imitates its hidden names."""

    def stop_once():
        if not hidden:
            hidden.extend(hidden_arrays(pool))
            raise InterruptedError

    delayed_write(pool, lambda block: block).compute(scheduler="sync")  # For its imports.
    pool.delete("d", recursive=True)
    hidden = []
    before_the_last_task(monkeypatch, stop_once)
    with be(OWNER) as own:
        later = delayed_write(own, lambda block: block)
        with pytest.raises(InterruptedError):
            later.compute(scheduler="sync")
    with be(STRANGER) as other:
        with pytest.raises(saltpan.PermissionDenied):
            other.open(hidden[0])[:]
        other.create_group(home := hidden[0].rpartition("-")[0] + "-0", mode=0o777)
        other.create(f"{home}/0", 2, mode=0o666)[:] = 9
    pool.chown("d/v", COLLEAGUE), pool.chmod("d/v", mode)
    is_open = mode == 0o666
    with (
        be(OWNER),
        contextlib.nullcontext() if is_open else pytest.raises(saltpan.PermissionDenied),
    ):
        later.compute(scheduler="sync")
    np.testing.assert_array_equal(pool.open("d/v")[:], [1 if is_open else np.nan] * 2)
