"""What a Dask task asks of its scheduler, and how it waits for locks."""

import contextlib
import functools
import os
import socket
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Container, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, TypeVar

from saltpan import _native
from saltpan.errors import Unavailable

Begun = TypeVar("Begun")

_HOLD_THREAD_S = 1
_TRIES = 3
_first_try = threading.local()
UNFINISHED = ("waiting", "queued", "no-worker", "processing")
_HANDLERS: weakref.WeakKeyDictionary[Any, set[str]] = weakref.WeakKeyDictionary()
"""Those that each worker has given its scheduler."""
_SCHEDULER_IDS: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
_GIVEN_UP = "this Dask worker has lost its scheduler, so its task has written no more"
_MARK = "DASK_CLIENT_NAME", "worker-saltpan"
"""In the environment of a worker's programs. Dask then names their clients like a worker's."""
_NANNYS_CHILD = "Dask Worker process (from Nanny)"
_starters: weakref.WeakKeyDictionary[threading.Thread, Any] = weakref.WeakKeyDictionary()
"""The worker whose task started each thread."""
_out_of_band: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
"""The threads that functions of `Client.run` have started."""
_forking = threading.local()
"""Its `worker` was responsible for this thread when it last forked."""


def has_a_worker() -> bool:
    """Whether a Dask worker runs in this process."""
    with contextlib.suppress(AttributeError, KeyError):  # It may be half imported.
        workers = list(sys.modules["distributed"].Worker._instances)
        return any(each.status.name not in ("closed", "failed") for each in workers)
    return False


def keep_within_memory_limit() -> None:
    """Have views keep to a part of a worker's limit, since Dask counts the cache that they map."""
    with contextlib.suppress(AttributeError, KeyError):
        workers = list(sys.modules["distributed"].Worker._instances)
        limits = [each.memory_manager.memory_limit for each in workers]
        if any(limits) and _is_only_a_worker():
            _native.set_resident_limit(min(int(limit) for limit in limits if limit))


def is_in_a_task() -> bool:
    """Whether this thread runs a task that Dask may give up, and run again elsewhere."""
    worker = current_worker()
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
        own = _own_scheduler(worker)  # In a forked child, its `identity` may raise.
        _SCHEDULER_IDS[worker] = own.id if own else _call(worker, "identity")["id"]
    return _SCHEDULER_IDS[worker], worker.address


def workers_of_cluster() -> list[str]:
    """The addresses of the workers that this thread's scheduler has not given up."""
    return [*_call(_responsible_worker(), "ncores")]


def running_tasks() -> list[tuple[Any, str]]:
    """The key of this thread's task, and a name for this run of it.

    A thread that a task has started does not know which, so it gets all that are running.
    """
    worker = _responsible_worker()
    return [(each.key, f"{worker.address} {each.start_time}") for each in _states_on(worker)]


def may_be_in_an_actor() -> bool:
    """Whether this thread's worker has actors, and the thread is not that of an ordinary task."""
    worker = _responsible_worker() or _starters.get(threading.current_thread())
    if worker is None or not worker.state.actors:
        return False
    return worker.active_threads.get(threading.get_ident()) not in worker.state.tasks


def is_in_a_workers_program() -> bool:
    """Whether a task may have started this process, and its user has not allowed repeats."""
    return _native.may_be_repeated_by_dask()


def is_out_of_band() -> bool:
    """Whether this is a function of `Client.run` or `run_on_scheduler`, or its thread."""
    with contextlib.suppress(TypeError):  # A subclass may have no hash.
        if threading.current_thread() in _out_of_band:
            return True
    with contextlib.suppress(AttributeError, KeyError, RuntimeError):
        distributed, own = sys.modules["distributed"], sys.modules["asyncio"].current_task()
        code = distributed.worker.run.__code__
        return any(frame.f_code is code for frame, _ in traceback.walk_stack(None)) or any(
            own in worker._ongoing_background_tasks._ongoing_tasks  # With `wait=False`.
            for worker in list(distributed.Worker._instances)
        )
    return False


def may_be_in_a_subtask() -> bool:
    """Whether a task has submitted any of the `running_tasks`.

    The scheduler keeps two traces of that. What comes from a task's thread has a fraction as the
    generation in its priority. What comes from elsewhere in a worker is wanted by its client.
    """

    def is_for_workers(scheduler: Any, worker: str, keys: Any) -> bool:
        def is_wanted_only_by_workers(task: Any) -> bool:
            is_wanted, seen, unseen = False, {task}, [task]
            while unseen:
                for client in (task := unseen.pop()).who_wants or ():
                    if not client.client_key.startswith(("Client-worker-", "fire-and-forget")):
                        return False
                    is_wanted |= client.client_key != "fire-and-forget"
                unseen += task.dependents - seen
                seen |= task.dependents
            return is_wanted

        has_any = any(name.startswith("Client-worker-") for name in scheduler.clients)
        tasks = filter(None, map(scheduler.tasks.get, keys))
        return has_any and any(map(is_wanted_only_by_workers, tasks))

    tasks = _states_on(_responsible_worker())
    return any(isinstance(each.priority[1], float) for each in tasks if each.priority) or bool(
        call_scheduler(is_for_workers, keys=[each.key for each in tasks])
    )


def _states_on(worker: Any) -> list[Any]:
    if worker is None:
        return []
    own = worker.active_threads.get(threading.get_ident())
    tasks = map(worker.state.tasks.get, [*worker.active_keys] if own is None else [own])
    return [each for each in tasks if each]


def call_scheduler(function: Callable[..., Any], **arguments: object) -> Any:
    """Have this thread's scheduler run `function(scheduler, worker, **arguments)`.

    It becomes one of the scheduler's handlers, since Dask logs each use of `run_on_scheduler`.
    """
    worker, name = _responsible_worker(), f"saltpan_{function.__name__}"

    def install(dask_scheduler: Any) -> None:
        dask_scheduler.handlers[name] = lambda **given: function(dask_scheduler, **given)

    if name not in _HANDLERS.setdefault(worker, set()):
        if (own := _own_scheduler(worker)) is not None:
            install(own)
        else:
            _call(worker, "run_function", function=sys.modules["cloudpickle"].dumps(install))
        _HANDLERS[worker].add(name)
    return _call(worker, name, worker=worker.address, **arguments)


def is_released() -> bool:
    """Whether this is a task whose result nobody wants any more, as after a failure of another."""
    worker = current_worker()
    # The threads of a computation inside a task know its worker, but not its key.
    if not is_in_a_task() or (key := worker.active_threads.get(threading.get_ident())) is None:
        return False
    states = _call(worker, "get_task_status", keys=[key])
    return not any(each in (*UNFINISHED, "memory") for each in states.values())


def _call(worker: Any, method: str, /, **arguments: object) -> Any:
    answer = (_call_in_loop if is_in_a_task() else _call_apart)(worker, method, **arguments)
    if answer is None:
        raise Unavailable(_GIVEN_UP)
    return answer


def _ask_in_loop(worker: Any) -> bool:
    """Whether the scheduler has a worker."""
    return bool(_call_in_loop(worker, "ncores", workers=[worker.address]))


def _ask_apart(worker: Any) -> bool:
    return bool(_call_apart(worker, "ncores", workers=[worker.address]))


def _call_in_loop(worker: Any, method: str, /, **arguments: object) -> Any:
    """The scheduler's answer, if it gives one, by the worker's own connections."""

    async def call(worker: Any) -> Any:
        for _ in range(_TRIES):  # An idle connection may have been closed.
            with contextlib.suppress(OSError):
                return await getattr(worker.scheduler, method)(**arguments)
        return None

    return in_loop(worker, call)


def in_loop(worker: Any, coroutine: Callable[..., Any], *arguments: object) -> Any:
    """Run `coroutine(worker, *arguments)` in its event loop. Gives `None` if it closes."""
    import asyncio

    if is_closing(worker):
        return None
    running = coroutine(worker, *arguments)
    answer = asyncio.run_coroutine_threadsafe(running, worker.loop.asyncio_loop)
    while not (wait([answer], _HOLD_THREAD_S).done or is_closing(worker)):
        pass
    return answer.result() if answer.done() and not answer.cancelled() else None


def is_closing(worker: Any) -> bool:
    """Whether a worker has stopped reporting its tasks' results."""
    return worker.status.name in ("closing", "closed", "failed")


def _own_scheduler(worker: Any) -> Any:
    """A worker's scheduler, if that runs in this process."""
    for scheduler in list(sys.modules["distributed"].Scheduler._instances):
        if scheduler.status.name == "running" and scheduler.address == worker.scheduler.address:
            return scheduler
    return None


def _call_apart(worker: Any, method: str, /, **arguments: object) -> Any:
    """The same without the worker's event loop, which a child lacks and the caller may hold up."""
    import asyncio

    distributed, address = sys.modules["distributed"], worker.scheduler.address
    if (own := _own_scheduler(worker)) is not None:  # It may share that loop.
        return own.handlers[method](**arguments)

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
    if current_worker() is None or (timeout is not None and timeout <= _HOLD_THREAD_S):
        return begin(timeout)
    try:
        _first_try.is_on = True
        with contextlib.suppress(Unavailable):
            return begin(_HOLD_THREAD_S)
    finally:
        _first_try.is_on = False
    _secede()
    return begin(None if timeout is None else timeout - _HOLD_THREAD_S)


def is_on_first_try() -> bool:
    """Whether this thread's begin will be made again if it fails, with its whole timeout."""
    return getattr(_first_try, "is_on", False)


def once_a_batch_is_free(begin: Callable[[], Begun]) -> Begun:
    """Call `begin`, which opens a batch. Tasks that wait for locks may have all that a user may."""
    while True:
        try:
            return begin()
        except Unavailable as error:
            if error.reason != "too_many_batches" or current_worker() is None:
                raise
        _secede()
        time.sleep(_HOLD_THREAD_S)


def submitted(keys: Sequence[str], states: Container[str] = (*UNFINISHED, "erred")) -> list[str]:
    """In a task, those of these other tasks that its scheduler has, and that have not succeeded."""
    if not (keys and is_in_a_task()):
        return []
    found = _call(current_worker(), "get_task_status", keys=keys)
    return [key for key in keys if found[key] in states]


def wait_for_submitted(keys: Sequence[str]) -> None:
    """In a task, wait for those of these other tasks that its scheduler has yet to finish."""
    pause_s = 0.02
    while keys := submitted(keys, UNFINISHED):
        _secede()
        while submitted(keys[-1:], UNFINISHED):
            time.sleep(pause_s := min(2 * pause_s, _HOLD_THREAD_S))


def _secede() -> None:
    with contextlib.suppress(AttributeError, KeyError):  # This thread is not one of the pool's.
        sys.modules["distributed"].secede()


def _responsible_worker() -> Any:
    """A thread does not know who started it. In a worker's own process, a running task may have."""
    if (worker := current_worker()) is not None or "distributed" not in sys.modules:
        return worker
    if (starter := _starters.get(threading.current_thread())) and starter.active_threads:
        return starter
    main = threading.main_thread().ident
    with contextlib.suppress(AttributeError):
        for worker in list(sys.modules["distributed"].Worker._instances):
            if worker.thread_id == main != threading.get_ident() and worker.active_threads:
                return worker
    return _inherited_worker


@functools.cache
def _follow_threads() -> None:
    """Python 3.11 has no hook for the start of a thread."""
    usual = threading.Thread.start

    @functools.wraps(usual)
    def start(thread: threading.Thread) -> None:
        with contextlib.suppress(TypeError):  # A subclass may have no hash.
            if starter := current_worker() or _starters.get(threading.current_thread()):
                _starters[thread] = starter
                _pass_on_task_key(thread)
            if is_out_of_band():
                _out_of_band.add(thread)
        usual(thread)

    threading.Thread.start = start  # type: ignore[method-assign, assignment]


def _pass_on_task_key(thread: threading.Thread) -> None:
    """Have Dask take what a task's new thread submits for that task's subtasks."""
    state, run = sys.modules["distributed"].worker.thread_state, thread.run
    if (key := getattr(state, "key", None)) is not None:

        def run_for_task() -> None:
            state.key = key
            del thread.run
            run()

        thread.run = run_for_task  # type: ignore[method-assign]


def follow_threads() -> None:
    """Note which threads and programs tasks start. Often nothing else tells."""
    if "distributed" in sys.modules:
        _follow_threads()
    is_a_workers = _is_only_a_worker() or _native.may_be_repeated_by_dask()
    if is_a_workers and os.environ.get(_MARK[0]) != _MARK[1]:
        os.environ[_MARK[0]] = _MARK[1]
        with contextlib.suppress(AttributeError, KeyError):  # It has read the environment already.
            sys.modules["dask"].config.set({"client-name": _MARK[1]})


def _is_only_a_worker() -> bool:
    """Whether this process has a worker, or is about to, and is not the user's own program."""
    with contextlib.suppress(AttributeError, KeyError):
        if sys.modules["multiprocessing"].current_process().name == _NANNYS_CHILD:
            return True
        distributed, main = sys.modules["distributed"], threading.main_thread().ident
        clients = list(distributed.Client._instances)
        return (
            any(each.thread_id == main for each in list(distributed.Worker._instances))
            and has_a_worker()
            and not distributed.Scheduler._instances
            and all(each.id.startswith("Client-worker-") for each in clients)
        )
    return False


def is_in_a_scheduler() -> bool:
    """Whether this is the event loop of a process that has a Dask scheduler."""
    with contextlib.suppress(AttributeError, KeyError, RuntimeError):
        loop = sys.modules["asyncio"].get_running_loop()
        schedulers = list(sys.modules["distributed"].Scheduler._instances)
        return any(
            it.status.name == "running" and it.loop.asyncio_loop is loop for it in schedulers
        )
    return False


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


def current_worker() -> Any:
    # Another thread may be half way through importing it.
    with contextlib.suppress(AttributeError, KeyError, ValueError):
        return sys.modules["distributed"].get_worker()
    return None


follow_threads()
