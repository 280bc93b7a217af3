"""Keeping a Dask task that is run again from appending or updating twice.

Dask runs a task again if its worker dies, if its result is lost, or for `retries=`. So before a
task sends a commit that adds to what is stored, it leaves its id in the scheduler's record
of the task. A later run asks the pool for the outcome, which also refuses a commit that is still on
its way. The record goes with the task, so one that is submitted anew starts afresh. A subtask
leaves the id with the tasks that submitted it, too.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

from saltpan import _dask, _subtasks
from saltpan._client import Client
from saltpan.errors import Error, NotFound, NotRepeatable, OutcomeUnknown

_last = threading.local()
"""Its `noted` has the runs whose commit this thread last made, and the batch of that commit."""


@contextlib.contextmanager
def at_most_once(pool: Client, id: str | None, *, is_part: bool = False) -> Iterator[None]:
    """Wraps a commit, and raises `NotRepeatable` if an earlier run of this task has made one.

    `id` is that of its transaction, or for a part that of its batch. Without one, a commit that was
    sent and not refused counts as made.
    """
    runs, batch = _dask.running_tasks(), id if is_part else None
    if not runs or getattr(_last, "noted", None) in ((runs, None), (runs, batch)):
        yield
        return
    own = (pool.id, id or "")
    record = {"runs": runs, "submitters": _subtasks.submitters(), "commit": own}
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


def _may_be_made(pool: Client, pool_id: str, id: str) -> bool:
    if id and pool_id == pool.id:
        with contextlib.suppress(NotFound, OutcomeUnknown):
            return pool._connection().outcome(id) == "committed"
    return True


def _recorder() -> Callable[..., Any]:
    """A nested function is pickled whole, so the scheduler need not have saltpan."""

    def record_commit(
        scheduler: Any, worker: str, runs: Any, submitters: Any, commit: Any, is_sent: bool
    ) -> Any:
        if worker not in scheduler.workers:
            return None
        earlier = []
        for nth, (key, run) in enumerate((*runs, *submitters)):
            task = scheduler.tasks.get(key)
            # A task that was cancelled runs on, and its key may have been submitted anew.
            if task is None or (
                nth < len(runs) and task.processing_on not in (None, scheduler.workers[worker])
            ):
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
