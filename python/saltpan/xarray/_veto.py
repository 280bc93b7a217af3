"""Refusing the commit of a delayed write that is on its way as `compute` raises on a cluster.

A client raises without waiting for its running tasks. So such a commit depends on the absence of a
hidden array, its *veto*, which the client makes before it raises. The directory puts the two in
order: the write has either landed by then, or does not land until it is computed again.
"""

from __future__ import annotations

import contextlib
import secrets
import sys
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

from saltpan import _submitted
from saltpan._dask import is_in_a_task
from saltpan._failover import outliving_its_node
from saltpan._hidden import RESUMABLE_PREFIX
from saltpan._revision import Revision
from saltpan.errors import Conflict, Error, Unavailable
from saltpan.pool import Pool

GIVEN_UP = (
    "the computation of this delayed write has failed or was cancelled, so nothing was changed; "
    "compute it again"
)
_WAIT_S = 10
"""How long a pool in trouble may hold up the client's event loop, and the error."""


class Veto:
    """That of one delayed write.

    Attributes:
        heeded: In a cluster's task, the name that must be free for its commit.
    """

    def __init__(self, pool: Pool, heeded: str | None = None) -> None:
        self.pool, self.heeded = pool, heeded
        self._name = f"{RESUMABLE_PREFIX}veto-{secrets.token_hex(16)}"
        self._graphs: set[object] = set()
        """Those that were sent with this write, and that may still want it."""
        self._may_exist = False

    def __reduce__(self) -> tuple[Any, ...]:
        if (graph := _submitted.one_for_graph(_Graph)) is None:
            return Veto, (self.pool, self.heeded)
        if graph.id not in self._graphs:
            self._graphs.add(graph.id)
            graph.vetoes.append(self)
            # Dask may give the new computation the old one's task, so the name must stay the same.
            if self._may_exist:
                with contextlib.suppress(Error):
                    self.pool.delete(self._name)
        return Veto, (self.pool, self._name)

    @contextlib.contextmanager
    def heeding(self) -> Iterator[None]:
        """Wraps a task. If this refuses its commit, the scheduler decides whether it runs again.

        A client that computes the write again at once keeps the task, so an error would fail that.
        """
        if self.heeded is None or not is_in_a_task():
            yield
            return
        with outliving_its_node():
            was_vetoed = self.heeded in self.pool
        try:
            yield
        except Conflict as error:
            if error.name != self.heeded:
                raise
            if was_vetoed:  # A veto that could not be deleted must not make it run for ever.
                raise Unavailable(GIVEN_UP) from error
            raise sys.modules["distributed"].Reschedule from error


class _Graph:
    """One that a client sends. If its caller holds the futures, an error does not end the rest."""

    def __init__(self) -> None:
        self.id, self.vetoes = object(), list[Veto]()
        if _submitted.is_awaited():
            _submitted.call_on_failure(self._fail)

    def _fail(self) -> None:
        unwanted = defaultdict[str, list[Veto]](list)
        for veto in [*self.vetoes]:
            veto._graphs.discard(self.id)
            if not veto._graphs:
                veto._may_exist = True
                unwanted[veto.pool.id].append(veto)
        for vetoes in unwanted.values():
            thread = threading.Thread(target=_make, args=[vetoes], daemon=True)
            thread.start()
            thread.join(_WAIT_S)


def _make(vetoes: Sequence[Veto]) -> None:
    revision = Revision(vetoes[0].pool)
    for veto in vetoes:
        revision.leave_receipt(veto._name)
    with contextlib.suppress(Error):  # The caller is to get the error of its computation.
        revision.commit()
