"""The connection that a pool's arrays, transactions and batches share."""

import json
import os

from saltpan import _forecast, _mpi, _native, _pickling, _sealed
from saltpan._failover import Route, note_route
from saltpan.errors import Unavailable


class Client:
    """The part of a `Pool` that knows nothing of arrays: a connection that is renewed after a fork.

    Attributes:
        id: The pool's identity.
    """

    def __init__(self, dir: str | None, node: int | None) -> None:
        self._dir, self._node = dir, node
        note_route(Route(None, dir, node))
        self._native, self._pid = _native.Connection(dir, node), os.getpid()
        self.id = self._native.pool_id
        self._route = Route(self.id, dir, node)
        _forecast.install()
        _pickling.install()
        _sealed.watch_at()
        _mpi.look_up_again()

    @property
    def node(self) -> int:
        """The node that it is connected to."""
        return self._native.node

    def _connection(self) -> _native.Connection:
        note_route(self._route)
        if self._pid != os.getpid():
            try:
                fresh = _native.Connection(self._dir, self._node)
            except Unavailable:
                self._native.await_node()
                fresh = _native.Connection(self._dir, self._node)
            if fresh.pool_id != self.id:
                raise Unavailable(f"pool {self.id} was replaced by another; connect again")
            self._native, self._pid = fresh, os.getpid()
        return self._native

    def _change(self, kind: str, **fields: object) -> str:
        """Make a `CatalogChange`, and return its id."""
        return self._connection().change(json.dumps({kind: fields}))
