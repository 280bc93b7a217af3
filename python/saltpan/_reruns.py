"""Keeping a Dask task that is run again from appending or updating twice.

Dask runs a task again if its worker dies, if its result is lost, or for `retries=`. So before a
task sends a commit that adds to what is stored, it leaves its id in the scheduler's record
of the task. A later run asks the pool for the outcome, which also refuses a commit that is still on
its way. The record goes with the task, so one that is submitted anew starts afresh.

A program may take `NotRepeatable` for "stored already", and go on. So the record raises it only for
a run's first change, and only if that has no labels. For any other it raises `ValueError`, unless
the run has shown that its labels come again: they then tell what is new.

That covers only a task's own commits. Dask does not record which task has submitted a subtask,
called an actor or `Client.run`, or started a program. There a commit needs a key (`_keys`), or
labels.
"""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from typing import Any

from saltpan import _dask
from saltpan._client import Client
from saltpan.errors import Error, NotFound, NotRepeatable, OutcomeUnknown

_last = threading.local()
"""Its `noted` has the runs whose commit this thread last made, and the batch of that commit.
Its `clients` has the last runs that were found to be no subtasks."""


@contextlib.contextmanager
def at_most_once(
    pool: Client,
    id: str | None,
    *,
    is_part: bool = False,
    is_anonymous: bool = False,
    has_labels: bool = False,
) -> Iterator[None]:
    """Wraps a commit, and raises if an earlier run of this task has made one.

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
    refusal = None
    try:
        is_rerun = any((is_part and (*it,) == own) or _may_be_made(pool, *it) for it in earlier)
        refusal = _refusal(runs, has_labels) if is_rerun else None
        if refusal:
            raise refusal
        yield
    except (Error, ValueError) as error:
        if error is refusal or (isinstance(error, Error) and not isinstance(error, OutcomeUnknown)):
            with contextlib.suppress(Error):
                _dask.call_scheduler(_recorder(), is_sent=False, **record)
        raise
    if not is_rerun:
        _last.noted = runs, batch


def note_stored_labels() -> None:
    """This thread's task has been refused an append because its labels are stored."""
    for _, run in _dask.running_tasks():
        _refusers(run).add("labels")


@functools.lru_cache(maxsize=1024)
def _refusers(_run: str) -> set[str]:
    """Which of "labels" and "record" have refused this run a change."""
    return set()


def _refusal(runs: list[tuple[Any, str]], has_labels: bool) -> Exception | None:
    """What a change raises if an earlier run has made one."""
    refusers = {each for _, run in runs for each in _refusers(run)}
    if has_labels and "labels" in refusers:
        return None
    for _, run in runs:
        _refusers(run).add("record")
    return (ValueError if has_labels or refusers else NotRepeatable)(
        "Dask has run this task again, and its earlier run has sent an append or an update that "
        "was not refused, so this one was not made; look at what is stored. A task can be run "
        "again if it gives each a `key=`, or only assigns or uses `write`, as can a delayed "
        "`write_dataset` that the client has made"
    )


def _unrecorded_place(runs: list[tuple[Any, str]]) -> str | None:
    if _dask.is_in_a_workers_program():
        return "a program that a Dask worker has started"
    if _dask.is_out_of_band():
        return "a function of `Client.run`, which a task may have called"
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
