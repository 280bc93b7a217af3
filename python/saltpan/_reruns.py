"""Keeping a Dask task that is run again from appending or updating twice.

Dask runs a task again if its worker dies, if its result is lost, or for `retries=`. So before a
task sends a commit that adds to what is stored, it leaves its id in the scheduler's record
of the task. A later run asks the pool for the outcome, which also refuses a commit that is still on
its way. The record goes with the task, so one that is submitted anew starts afresh.

That covers only a task's own commits. Dask does not record which task has submitted a subtask,
called an actor or started a program. There a commit needs a key (`_keys`), or labels.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

from saltpan import _dask, _native
from saltpan._client import Client
from saltpan.errors import Error, NotFound, NotRepeatable, OutcomeUnknown

_last = threading.local()
"""Its `noted` has the runs whose commit this thread last made, and the batch of that commit.
Its `clients` has the last runs that were found to be no subtasks."""


@contextlib.contextmanager
def at_most_once(
    pool: Client, id: str | None, *, is_part: bool = False, is_anonymous: bool = False
) -> Iterator[None]:
    """Wraps a commit, and raises `NotRepeatable` if an earlier run of this task has made one.

    `id` is that of its transaction, or for a part that of its batch. Without one, a commit that was
    sent and not refused counts as made. If it `is_anonymous`, the pool would not know its repeat,
    so it is refused wherever the scheduler's record would not either.
    """
    runs, batch = _dask.running_tasks(), id if is_part else None
    if is_anonymous and (where := _unrecorded_place(runs)):
        raise NotRepeatable(
            f"this append or update is in {where}, so a task that Dask runs again would make it "
            "twice, and it was not made; give it a `key=` that names it, or `allow_repeats=True`"
        )
    if not runs or getattr(_last, "noted", None) in ((runs, None), (runs, batch)):
        yield
        return
    own = (pool.id, id or "")
    record = {"runs": runs, "commit": own}
    earlier = _dask.call_scheduler(_recorder(), is_sent=True, **record)
    try:
        if any((is_part and (*it,) == own) or _may_be_made(pool, *it) for it in earlier):
            raise NotRepeatable(
                "Dask has run this task again, and its earlier run has sent an append or an update "
                "that was not refused, so this one was not made; look at what is stored. A task "
                "that only assigns or uses `write` can be run again, as can a delayed "
                "`write_dataset` that the client has made"
            )
        yield
    except Error as error:
        if not isinstance(error, OutcomeUnknown):
            with contextlib.suppress(Error):
                _dask.call_scheduler(_recorder(), is_sent=False, **record)
        raise
    _last.noted = runs, batch


def _unrecorded_place(runs: list[tuple[Any, str]]) -> str | None:
    if _native.may_be_repeated_by_dask():
        return "a program that a Dask worker has started"
    if _dask.may_be_in_an_actor():
        return "a Dask actor"
    if runs and getattr(_last, "clients", None) != runs:
        if _dask.may_be_in_a_subtask():
            return "a subtask"
        _last.clients = runs
    return None


def _may_be_made(pool: Client, pool_id: str, id: str) -> bool:
    if id and pool_id == pool.id:
        with contextlib.suppress(NotFound, OutcomeUnknown):
            return pool._connection().outcome(id) == "committed"
    return True


def _recorder() -> Callable[..., Any]:
    """A nested function is pickled whole, so the scheduler need not have saltpan."""

    def record_commit(scheduler: Any, worker: str, runs: Any, commit: Any, is_sent: bool) -> Any:
        if worker not in scheduler.workers:
            return None
        earlier = []
        for key, run in runs:
            task = scheduler.tasks.get(key)
            # A task that was cancelled runs on, and its key may have been submitted anew.
            if task is None or task.processing_on not in (None, scheduler.workers[worker]):
                continue
            task.metadata = task.metadata or {}
            entries, entry = task.metadata.setdefault("saltpan", []), (run, *commit)
            if is_sent:
                entries.append(entry)
            elif entry in entries:
                entries.remove(entry)
            earlier += [each[1:] for each in entries if each[0] != run]
        return earlier

    return record_commit
