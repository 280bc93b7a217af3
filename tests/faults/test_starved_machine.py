"""Pools whose nodes and programs all share one core. No node has a fault of its own."""

import contextlib
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import saltpan
from standins import StandIns

_WRITERS = 1000
_REWRITER = """
    array, row = pool.open("a"), int(sys.argv[1])
    values = np.random.default_rng(row).random(array.shape[1])
    print(flush=True)
    while True:
        array[row] = values
"""


@pytest.fixture(autouse=True)
def _on_one_core() -> Iterator[None]:
    """The threads and processes that a test starts inherit this."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    yield
    os.sched_setaffinity(0, cores)


@contextlib.contextmanager
def spinning(count: int) -> Iterator[None]:
    """Each has a session of its own, since Linux may share a core out by sessions."""
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            spinner = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            stack.callback(stack.enter_context(spinner).kill)
        yield


@pytest.mark.open_bug("KN23", shows="rarely")
def test_an_end_call_takes_at_most_ten_seconds(start_pool: Callable[..., StandIns]) -> None:
    array = start_pool(5).connect().create("a", (_WRITERS, 512))
    written, may_end = threading.Barrier(_WRITERS + 1, timeout=60), threading.Event()

    def end_call_s(row: int) -> float:
        failures = saltpan.Refused, saltpan.Unavailable, saltpan.OutcomeUnknown
        with contextlib.suppress(*failures), array.write(row) as y:
            y[:] = row + 1
            written.wait()
            may_end.wait(60)
            started = time.monotonic()
        return time.monotonic() - started

    with ThreadPoolExecutor(_WRITERS) as threads:
        seconds = threads.map(end_call_s, range(_WRITERS))
        written.wait()
        with spinning(30):
            may_end.set()
            assert max(seconds) <= 10


def test_no_node_is_named_slow_if_all_are_starved_alike(
    start_pool: Callable[..., StandIns],
) -> None:
    stand_ins = start_pool(12)
    stand_ins.connect().create("a", (12, 1 << 20))
    for writer in [stand_ins.start(node, _REWRITER, node) for node in range(12)]:
        writer.hear()
    until = time.monotonic() + 60
    with spinning(20):
        while time.monotonic() < until:
            nodes = stand_ins.status()["nodes"]
            assert [it["id"] for it in nodes if it.get("answers_slow")] == []
            time.sleep(1)
