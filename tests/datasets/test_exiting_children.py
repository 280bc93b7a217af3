"""A Dask task's forked child may write for as long as Python waits for its threads."""

import multiprocessing
import threading

import pytest
from distributed.comm import CommClosedError, ws

from datasets.test_datasets import two_workers


@pytest.fixture(autouse=True)
def _websockets_may_close_within_a_message(monkeypatch):
    """Dask takes a close between two frames for a frame, so a cluster's end can raise TypeError."""
    from_frames = ws.from_frames

    async def unless_cut_short(frames, **options):
        if any(frame is None for frame in frames):
            raise CommClosedError
        return await from_frames(frames, **options)

    monkeypatch.setattr(ws, "from_frames", unless_cut_short)


@pytest.mark.parametrize("protocol", ["tcp", "ws"])
def test_a_thread_that_a_tasks_child_waits_for_at_its_exit_writes(stand_ins, pool, protocol):
    def fill():
        threading.main_thread().join()
        array[:] = 1

    def child():
        threading.Thread(target=fill, daemon=False).start()

    def task():
        (process := multiprocessing.get_context("fork").Process(target=child)).start()
        process.join()
        return process.exitcode

    array = pool.create("v", 2, "i4")
    with two_workers(stand_ins, threads=1, protocol=protocol) as client:
        assert client.submit(task).result(60) == 0
    assert array[:].tolist() == [1, 1]
