"""Letting a Dask computation outlive the node of one of its workers, and wait for locks."""

import contextlib
import os
import socket
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, TypeVar

from saltpan import _native
from saltpan._client import Client
from saltpan.errors import OutcomeUnknown, Refused, Unavailable

Begun = TypeVar("Begun")

_HOLD_THREAD_S = 1
_RESTART_WAIT_S = 2
"""How long a task waits for its node. After that it is quicker to run it on another."""
_TRIES = 3
_UNFINISHED = ("waiting", "queued", "no-worker", "processing")
_LEAVING: weakref.WeakSet[Any] = weakref.WeakSet()
"""The workers of this process that have decided to close."""
_SCHEDULER_IDS: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
_GIVEN_UP = "this Dask worker has lost its scheduler, so its task has written no more"
_forking = threading.local()
"""Its `worker` was responsible for this thread when it last forked."""


@contextlib.contextmanager
def moving_off_a_dead_node(pool: Client) -> Iterator[None]:
    """In a task whose worker has lost its node, retire the worker and run the task elsewhere.

    The error is raised as it is if no other worker reaches the pool: with no workers left, the
    computation would wait for ever.
    """
    if (worker := _current_worker()) is None:
        yield
        return
    limit_s = _native.limit_restart_wait(_RESTART_WAIT_S)
    try:
        yield
    except (OutcomeUnknown, Refused, Unavailable) as error:
        if pool._is_reachable():
            raise
        distributed = sys.modules["distributed"]
        answers = distributed.get_client().run(_will_serve, pool, on_error="ignore")
        answers.pop(worker.address, None)
        # If nodes have come back meanwhile, two workers could each close on the other's word.
        if not any(answers.values()) or pool._is_reachable():
            raise
        _LEAVING.add(worker)
        print(f"saltpan: closing this Dask worker: {error}", file=sys.stderr)
        worker.loop.add_callback(worker.close, executor_wait=False, reason="saltpan-node-gone")
        raise distributed.Reschedule from error
    finally:
        _native.limit_restart_wait(limit_s)


def _will_serve(pool: Client, dask_worker: Any) -> bool:
    return pool._is_reachable() and dask_worker not in _LEAVING


def keep_while_submitted(kept: object) -> None:
    """If a client is pickling this for its scheduler, keep it until those futures have ended.

    After `persist`, nothing else may refer to it. Dask has no hook, so they come from its frame.
    """
    if "distributed" not in sys.modules:
        return
    frame: Any = sys._getframe()
    while frame and frame.f_code.co_qualname != "Client._graph_to_futures":
        frame = frame.f_back
    with contextlib.suppress(AttributeError, KeyError):
        names = frame.f_locals
        if "saltpan_kept" not in names:  # One wait serves all that is kept for the graph.
            # Not the futures themselves, since dropping them must still cancel their tasks.
            states = [future._state for future in names["futures"].values()]
            names["saltpan_kept"] = []
            names["self"].loop.add_callback(_keep_until_done, names["saltpan_kept"], states)
        names["saltpan_kept"].append(kept)


async def _keep_until_done(_kept: object, states: Sequence[Any]) -> None:
    while pending := [state for state in states if not state.done()]:
        for state in pending:
            await state.wait()


def has_a_worker() -> bool:
    """Whether a Dask worker runs in this process."""
    with contextlib.suppress(AttributeError, KeyError):  # It may be half imported.
        workers = list(sys.modules["distributed"].Worker._instances)
        return any(each.status.name not in ("closed", "failed") for each in workers)
    return False


def is_in_a_task() -> bool:
    """Whether this thread runs a task that Dask may give up, and run again elsewhere."""
    worker = _current_worker()
    if worker is None or worker.monitor.proc.pid != os.getpid():  # A task may have forked.
        return False
    with contextlib.suppress(RuntimeError):
        sys.modules["asyncio"].get_running_loop()
        return False  # A coroutine cannot wait for the scheduler without stopping its worker.
    return True


def may_be_given_up() -> bool:
    """Whether this is a task, a coroutine of a worker, or a task's own thread or forked child."""
    return _responsible_worker() is not None


def check_not_given_up() -> None:
    """Raise if the scheduler has dropped this task's worker. The caller holds its locks.

    A repeat of the task that starts after this needs those locks, so it cannot commit first.
    """
    worker = _responsible_worker()
    if worker is not None and not (_ask_in_loop if is_in_a_task() else _ask_apart)(worker):
        raise Unavailable(_GIVEN_UP)


def cluster_of_task() -> tuple[str, str]:
    """The id of the scheduler for which this thread works, and the address of its worker."""
    if (worker := _responsible_worker()) not in _SCHEDULER_IDS:
        _SCHEDULER_IDS[worker] = _call(worker, "identity")["id"]
    return _SCHEDULER_IDS[worker], worker.address


def workers_of_cluster() -> list[str]:
    """The addresses of the workers that this thread's scheduler has not given up."""
    return [*_call(_responsible_worker(), "ncores")]


def is_released() -> bool:
    """Whether this is a task whose result nobody wants any more, as after a failure of another."""
    worker = _current_worker()
    # The threads of a computation inside a task know its worker, but not its key.
    if not is_in_a_task() or (key := worker.active_threads.get(threading.get_ident())) is None:
        return False
    states = _call(worker, "get_task_status", keys=[key])
    return not any(each in (*_UNFINISHED, "memory") for each in states.values())


def _call(worker: Any, method: str, **arguments: object) -> Any:
    answer = (_call_in_loop if is_in_a_task() else _call_apart)(worker, method, **arguments)
    if answer is None:
        raise Unavailable(_GIVEN_UP)
    return answer


def _ask_in_loop(worker: Any) -> bool:
    """Whether the scheduler has a worker."""
    return bool(_call_in_loop(worker, "ncores", workers=[worker.address]))


def _ask_apart(worker: Any) -> bool:
    return bool(_call_apart(worker, "ncores", workers=[worker.address]))


def _call_in_loop(worker: Any, method: str, **arguments: object) -> Any:
    """The scheduler's answer, if it gives one, by the worker's own connections."""
    import asyncio

    async def call() -> Any:
        for _ in range(_TRIES):  # An idle connection may have been closed.
            with contextlib.suppress(OSError):
                return await getattr(worker.scheduler, method)(**arguments)
        return None

    def is_closing() -> bool:
        return worker.status.name in ("closing", "closed", "failed")

    if is_closing():
        return None
    answer = asyncio.run_coroutine_threadsafe(call(), worker.loop.asyncio_loop)
    while not (wait([answer], _HOLD_THREAD_S).done or is_closing()):
        pass
    return answer.result() if answer.done() and not answer.cancelled() else None


def _call_apart(worker: Any, method: str, **arguments: object) -> Any:
    """The same without the worker's event loop, which a child lacks and the caller may hold up."""
    import asyncio

    distributed, address = sys.modules["distributed"], worker.scheduler.address
    for scheduler in list(distributed.Scheduler._instances):  # It may share that loop.
        if scheduler.status.name == "running" and scheduler.address == address:
            return scheduler.handlers[method](**arguments)

    class Loop(asyncio.SelectorEventLoop):
        async def getaddrinfo(self, *args: Any, **options: Any) -> Any:
            return socket.getaddrinfo(*args, **options)  # Not through an executor.

    async def call() -> Any:
        numeric = distributed.comm.resolve_address(address)  # Nor must Dask use its own.
        async with distributed.rpc(numeric, connection_args=worker.connection_args) as scheduler:
            return await getattr(scheduler, method)(**arguments)

    with contextlib.suppress(OSError):
        # Executors take no work once the process has begun to exit, and waits for its threads.
        if asyncio._get_running_loop() is None:
            with asyncio.Runner(loop_factory=Loop) as runner:
                return runner.run(call())
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(asyncio.run, call()).result()
    return None


def without_holding_a_thread(
    begin: Callable[[float | None], Begun], timeout: float | None
) -> Begun:
    """Call `begin` with a timeout for its locks. A task that must wait gives its thread back.

    The holder of those locks may be waiting for tasks of its own, which need a thread.
    """
    if _current_worker() is None or (timeout is not None and timeout <= _HOLD_THREAD_S):
        return begin(timeout)
    with contextlib.suppress(Unavailable):
        return begin(_HOLD_THREAD_S)
    _secede()
    return begin(None if timeout is None else timeout - _HOLD_THREAD_S)


def once_a_batch_is_free(begin: Callable[[], Begun]) -> Begun:
    """Call `begin`, which opens a batch. Tasks that wait for locks may have all that a user may."""
    while True:
        try:
            return begin()
        except Unavailable as error:
            if error.reason != "too_many_batches" or _current_worker() is None:
                raise
        _secede()
        time.sleep(_HOLD_THREAD_S)


def wait_for_submitted(keys: Sequence[str]) -> None:
    """In a task, wait for those of these other tasks that its scheduler has yet to finish."""
    if not (keys and is_in_a_task()):
        return
    client, pause_s = sys.modules["distributed"].get_client(), 0.02

    def unfinished(keys: Sequence[str]) -> list[str]:
        states = client.sync(client.scheduler.get_task_status, keys=keys)
        return [key for key in keys if states[key] in _UNFINISHED]

    while keys := unfinished(keys):
        _secede()
        while unfinished(keys[-1:]):
            time.sleep(pause_s := min(2 * pause_s, _HOLD_THREAD_S))


def _secede() -> None:
    with contextlib.suppress(AttributeError, KeyError):  # This thread is not one of the pool's.
        sys.modules["distributed"].secede()


def _responsible_worker() -> Any:
    """A thread does not know who started it. In a worker's own process, a running task may have."""
    if (worker := _current_worker()) is not None or "distributed" not in sys.modules:
        return worker
    main = threading.main_thread().ident
    with contextlib.suppress(AttributeError):
        for worker in list(sys.modules["distributed"].Worker._instances):
            if worker.thread_id == main != threading.get_ident() and worker.active_threads:
                return worker
    return _inherited_worker


def _note_worker() -> None:
    _forking.worker = _responsible_worker()


def _inherit_worker() -> None:
    global _inherited_worker
    _inherited_worker = getattr(_forking, "worker", None)


def _worker_of_an_earlier_fork() -> Any:
    """If this module is first imported in a child, its copy of a worker shows a running task."""
    with contextlib.suppress(AttributeError, KeyError):
        for worker in list(sys.modules["distributed"].Worker._instances):
            is_a_copy = worker.monitor.proc.pid != os.getpid()
            if is_a_copy and worker.active_threads and worker.status.name != "closed":
                return worker
    return None


_inherited_worker = _worker_of_an_earlier_fork()
"""The one whose task forked this process. It is responsible for all of its threads."""
os.register_at_fork(before=_note_worker, after_in_child=_inherit_worker)


def _current_worker() -> Any:
    # Another thread may be half way through importing it.
    with contextlib.suppress(AttributeError, KeyError, ValueError):
        return sys.modules["distributed"].get_worker()
    return None
