"""Moving Dask's work off a node that cannot serve it.

Whenever a task's call to the pool fails or stalls, its worker asks its node for service. If that is
gone, frozen, cut off or drained, and another worker's is not, the worker leaves its cluster. The
call's error is raised only after that, so it reaches nobody, and Dask runs the task elsewhere.

The last worker stays, and its tasks wait for the node and then raise. With none left, the
computation would wait for ever.
"""

from __future__ import annotations

import contextlib
import os
import pickle
import random
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any, NamedTuple

from saltpan import _dask, _native
from saltpan.errors import Error, OutcomeUnknown, Refused, Unavailable

_RESTART_WAIT_S = 2
"""How long a task waits for its node. After that it is quicker to run it on another."""
_USUAL_RESTART_WAIT_S = 60
_SILENT_S = 5
"""A node is asked twice, and has this long each time."""
_ASKED_WORKERS = 32
_ANSWER_S = 60
"""Another worker may be in a long call that keeps the GIL."""
_HAND_OVER_S = 20
"""How long the others get to copy the results of a worker that leaves."""
_OF_A_NODE = (OutcomeUnknown, Refused, Unavailable)


class Route(NamedTuple):
    """How a connection finds its node."""

    pool: str | None
    """The pool's id, once it has connected."""
    dir: str | None
    node: int | None

    def served_s(self) -> float | None:
        """For how long the node has been in service, if it is."""
        with contextlib.suppress(Error, ValueError):
            pool, seconds = _native.check_service(self.dir, self.node, _SILENT_S)
            return seconds if self.pool in (None, pool) else None
        return None

    def silent_peers(self) -> set[int] | None:
        """The nodes in service that do not answer it, if it answers itself."""
        with contextlib.suppress(Error, ValueError):
            return {*_native.silent_peers(self.dir, self.node, _SILENT_S)}
        return None


_Decision = Callable[[Any, Route], float | None]


class _Thread(threading.local):
    route: Route | None = None
    """That of its latest call."""


_thread = _Thread()
_routes: dict[str, Route] = {}
"""The latest that this process has taken to each pool."""
_leaving: weakref.WeakSet[Any] = weakref.WeakSet()
_reviews: weakref.WeakKeyDictionary[Any, dict[tuple[Route, _Decision], Future[float | None]]] = (
    weakref.WeakKeyDictionary()
)
"""Each worker's latest, which its tasks share."""
_reviewed: weakref.WeakKeyDictionary[Error, float | None] = weakref.WeakKeyDictionary()
_viewers: dict[tuple[Any, Route], weakref.WeakSet[object]] = {}
"""The transactions with views that each worker's tasks have open."""
_starting = threading.Lock()


def note_route(route: Route) -> None:
    """This thread's next calls take it."""
    _thread.route = route
    if route.pool is not None:
        _routes[route.pool] = route


@contextlib.contextmanager
def outliving_its_node() -> Iterator[None]:
    """Wraps work that a task may do twice, so that it runs again if its node restarts meanwhile."""
    if not _dask.is_in_a_task():
        yield
        return
    worker, started = _dask.current_worker(), time.monotonic()
    limit_s = _native.limit_restart_wait(_RESTART_WAIT_S)
    try:
        yield
    except _OF_A_NODE as error:
        since = _in_service_since(worker, error)
        if since is None and error.reason is None:
            since = _await_node(worker, started)
        if worker in _leaving or (since is not None and since > started):
            raise sys.modules["distributed"].Reschedule from error
        raise
    finally:
        _native.limit_restart_wait(limit_s)


def _await_node(worker: Any, started: float) -> float | None:
    """A worker that has stayed waits as any program does. Gives when its node entered service."""
    wait_s = float(os.environ.get("SALTPAN_RESTART_WAIT") or _USUAL_RESTART_WAIT_S)
    while _thread.route and time.monotonic() < started + wait_s:
        if worker in _leaving or _dask.is_closing(worker):
            break
        if (since := _review(worker, _thread.route).result()) is not None:
            return since
    return None


def watch_views(transaction: object) -> None:
    """A load from a view is no call, so the node is asked now and then while this object lives."""
    if (route := _thread.route) is None or not _dask.is_in_a_task():
        return
    with _starting:
        if (key := (_dask.current_worker(), route)) not in _viewers:
            threading.Thread(target=_watch, args=key, name="saltpan-views", daemon=True).start()
        _viewers.setdefault(key, weakref.WeakSet()).add(transaction)


def _watch(worker: Any, route: Route) -> None:
    """Only silence counts, since views outlast a restart and a drain waits for them."""
    while True:
        time.sleep(_RESTART_WAIT_S)
        with _starting:
            if not _viewers[worker, route] or _dask.is_closing(worker):
                del _viewers[worker, route]
                return
        started = time.monotonic()
        if route.served_s() is None and time.monotonic() - started >= _SILENT_S:
            _review(worker, route).result()


def _on_trouble(error: Exception | None) -> None:
    """A call has failed, or with `None` is still waiting."""
    if not _dask.is_in_a_task() or _thread.route is None:
        return
    worker = _dask.current_worker()
    if error is None:
        if worker in _leaving and _dask.is_closing(worker):
            raise Unavailable(
                "this Dask worker has left its cluster, since its node does not serve"
            )
        _review(worker, _thread.route)
    elif isinstance(error, _OF_A_NODE) and error.reason is None:
        is_served = _in_service_since(worker, error) is not None
        # This has the node call every other, which is too much for each wait for a lock.
        if is_served and not _dask.is_on_first_try():
            _review(worker, _thread.route, _leave_if_partly_cut_off).result()


def _in_service_since(worker: Any, error: Error) -> float | None:
    """Waits for the review of an error. Gives when the node entered service, if it serves."""
    if error not in _reviewed and _thread.route is not None:
        # One that is under way may have had its answer before the fault.
        if under_way := _reviews.get(worker, {}).get((_thread.route, _stay_or_leave)):
            was_over = under_way.done()
            if under_way.result() is None and not was_over:
                return _reviewed.setdefault(error, None)
        _reviewed[error] = _review(worker, _thread.route).result()
    return _reviewed.get(error)


def _review(worker: Any, route: Route, decide: _Decision | None = None) -> Future[float | None]:
    """Starts one in the background, unless one is under way."""
    decide = decide or _stay_or_leave
    key = route, decide

    def run() -> None:
        try:
            review.set_result(decide(worker, route))
        except BaseException:
            review.set_result(None)
            raise

    with _starting:
        latest = _reviews.setdefault(worker, {})
        if key not in latest or latest[key].done():
            review = latest[key] = Future()
            threading.Thread(target=run, name="saltpan-failover", daemon=True).start()
        return latest[key]


def _stay_or_leave(worker: Any, route: Route) -> float | None:
    if _dask.is_closing(worker):
        return None
    started = time.monotonic()
    if (served_s := route.served_s()) is None:
        has_heir = _dask.in_loop(worker, _has_heir, route)
        time.sleep(max(started + _RESTART_WAIT_S - time.monotonic(), 0))
        # If nodes have come back meanwhile, two workers could each leave on the other's word.
        if (served_s := route.served_s()) is None and has_heir:
            _close(worker, "does not serve")
    return None if served_s is None else time.monotonic() - served_s


def _leave_if_partly_cut_off(worker: Any, route: Route) -> None:
    """A node keeps its lease while it reaches the leader, even if it cannot reach the holders."""
    if _dask.is_closing(worker) or not (silent := route.silent_peers()):
        return
    has_heir = _dask.in_loop(worker, _has_heir, route, len(silent))
    # A node that has just died is silent to all, but stops counting once it is known to be down.
    if has_heir and silent <= (route.silent_peers() or set()):
        _close(worker, f"cannot reach nodes {sorted(silent)}")


def _close(worker: Any, why: str) -> None:
    _leaving.add(worker)
    print(f"saltpan: closing this Dask worker, whose node {why}", file=sys.stderr)
    _dask.in_loop(worker, _leave)


async def _has_heir(worker: Any, route: Route, silent: int | None = None) -> bool:
    """Whether another worker is served, by a node with fewer `silent` peers if that is given.

    The first to say so is enough.
    """
    import asyncio

    async def ask(address: str) -> bool:
        arguments = pickle.dumps((route, silent))
        call = {"op": "run", "function": pickle.dumps(_is_served), "args": arguments}
        with contextlib.suppress(OSError):
            answers = await worker.scheduler.broadcast(
                msg=call, workers=[address], on_error="ignore"
            )
            return answers.get(address, {}).get("result") is True
        return False

    with contextlib.suppress(OSError):  # A timeout is one.
        others = [each for each in await worker.scheduler.ncores() if each != worker.address]
        # Those on this machine probably share its node.
        others.sort(key=lambda each: (f"//{worker.ip}:" in each, random.random()))
        for answer in asyncio.as_completed(map(ask, others[:_ASKED_WORKERS]), timeout=_ANSWER_S):
            if await answer:
                return True
    return False


async def _is_served(route: Route, silent: int | None, dask_worker: Any) -> bool:
    import asyncio

    own = _routes.get(route.pool or "", route)
    if silent is not None:
        peers = await asyncio.to_thread(own.silent_peers)
        if peers is None or len(peers) >= silent:
            return False
    return await asyncio.to_thread(own.served_s) is not None and dask_worker not in _leaving


async def _leave(worker: Any) -> None:
    """Dask does not blame the tasks of a worker that retires, and keeps its results."""
    import asyncio

    retiring = worker.scheduler.retire_workers(workers=[worker.address], close_workers=False)
    with contextlib.suppress(OSError):
        await asyncio.wait_for(retiring, _HAND_OVER_S)
    await worker.close(executor_wait=False, reason="saltpan-node-gone")


_native.watch_trouble(_on_trouble)
