"""The ranks of one job: their collective calls, and steps that outlive nodes. See docs/jobs.md."""

from __future__ import annotations

import operator
import os
import pickle
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import NDArray

from saltpan import _native
from saltpan._repeatable import repeatable
from saltpan._team_state import State
from saltpan.pool import Pool, _connected
from saltpan.transaction import Transaction

_T = TypeVar("_T")

_WIDEST = {"b": "int64", "i": "int64", "u": "uint64", "f": "float32"}
_NATIVE = {np.dtype(name): name for name in ("int32", "int64", "uint64", "float32", "float64")}

_joined: dict[int, Team] = {}
"""By process id, since a forked child is not its parent's rank."""


def team() -> Team:
    """This process's team. Every call gives the same.

    It comes from `saltpan run`, else from the environment of `srun` or `mpiexec`. A program that
    was started in any other way is a team of one.
    """
    pid = os.getpid()
    if pid not in _joined:
        _joined.setdefault(pid, Team(_native.Team(_connection())))
    return _joined[pid]


def _connection() -> _native.Connection | None:
    pools = list(_connected.values())
    return pools[-1]._connection() if pools else None


class Team:
    """The processes of one job, from `saltpan.team`.

    All ranks must make the same collective calls in the same order. Once a rank or its node is
    gone, these raise `TeamBroken`.

    Attributes:
        rank: This process's number, from 0.
        size: The number of ranks.
    """

    def __init__(self, native: _native.Team) -> None:
        self._native = native
        self._state = State(native.state())
        self.rank, self.size = native.rank, native.size

    @property
    def state(self) -> dict[Any, Any]:
        """This rank's own dict, of up to 1 MiB pickled. It is committed with each step.

        After a restart it holds what was last committed: from the start, and again on reaching each
        loop that has committed a step. So a key that one step sets and a later loop changes may be
        read between the two only inside `repeatable`.
        """
        return self._state.values

    def barrier(self) -> None:
        """Wait until every rank has called this."""
        self._native.barrier()

    def broadcast(self, value: Any = None, root: int = 0) -> Any:
        """The `value` of rank `root`, which may be anything that can be pickled."""
        if not 0 <= operator.index(root) < self.size:
            raise ValueError(f"there is no rank {root} in a team of {self.size}")
        own = pickle.dumps(value) if self.rank == root else b""
        return pickle.loads(self._native.broadcast(own, root))

    def allgather(self, value: _T) -> list[_T]:
        """The `value` of every rank, in order. It may be anything that can be pickled."""
        return [pickle.loads(part) for part in self._native.allgather(pickle.dumps(value))]

    def allreduce(self, value: Any, op: Literal["sum", "prod", "min", "max"] = "sum") -> Any:
        """Combine the numbers of all ranks, or their arrays element by element.

        The result has the same bits on every rank, and for the same number of ranks wherever they
        run. An array gets the dtype that `np.sum`, or the like, would give. Single floats are
        combined in double precision. A NaN always wins.
        """
        if op not in ("sum", "prod", "min", "max"):
            raise ValueError(f"op is 'sum', 'prod', 'min' or 'max', not {op!r}")
        array = np.asarray(value)
        if type(value) in (int, float):
            return self._native.allreduce_number(value, op)
        if array.dtype.kind == "c" and op == "sum":
            parts = self.allreduce(np.stack([array.real, array.imag], axis=-1))
            return parts.view(array.dtype.newbyteorder("="))[..., 0][()]
        if array.dtype.kind not in _WIDEST or array.itemsize > 8 or np.ma.is_masked(value):
            raise TypeError(f"cannot take the {op} of this {array.dtype}; use allgather")
        dtype = array.dtype.newbyteorder("=")
        if op in ("sum", "prod") and dtype.kind != "f":
            dtype = np.dtype(_WIDEST[dtype.kind])
        if array.ndim == 0:
            # Another rank may have a Python number, which must come out equal.
            result = self._native.allreduce_number(array.item(), op)
            return (np.float64 if isinstance(result, float) else dtype.type)(result)
        sent = _NATIVE.get(dtype, _WIDEST[dtype.kind])
        data = self._native.allreduce(array.astype(sent, copy=False).tobytes(), sent, op)
        return np.frombuffer(data, sent).astype(dtype).reshape(array.shape)

    def steps(self, count: int) -> Iterator[Step]:
        """A loop of `count` steps, from the first that this job has not committed.

        A step commits once every rank has asked for the next, or has called `Step.finish`. Leaving
        the loop in any other way aborts the step, and the job then fails. In a notebook or at a
        prompt, a team of one goes on instead, with the state that it had when the step began.
        """
        if not 0 <= operator.index(count) < 2**64:
            raise ValueError(f"a loop cannot have {count} steps")
        return self._loop(count)

    def once(self) -> Iterator[Step]:
        """A loop of one step, for set-up or results. It is skipped once it has been committed."""
        return self.steps(1)

    def repeatable(self) -> AbstractContextManager[None]:
        """Allow writes and changes to the catalog that are no part of a step. Give it to `with`.

        A restart makes them again, so they must do no harm the second time. Reads in the block may
        then see what later steps have committed, where other such reads raise `NotRepeatable`.
        """
        return repeatable()

    def __repr__(self) -> str:
        return f"<saltpan.Team: rank {self.rank} of {self.size}>"

    def _loop(self, count: int) -> Iterator[Step]:
        has_run = self._native.begin_loop(_connection(), count)
        is_interactive, at_start = self.size == 1 and hasattr(sys, "ps1"), None
        try:
            self._state.enter_loop()
            if has_run:
                self._state.restore(self._native.state())
            while begun := self._native.next_step():
                step = Step(self, *begun)
                at_start = self._state.dumps() if is_interactive else None
                try:
                    yield step
                finally:
                    step._is_current = False
                    self._hand_over_state()
        finally:
            self._native.leave_loop()
            if is_interactive and self._native.drop_loop() and at_start:
                self._state.restore(at_start)

    def _hand_over_state(self) -> None:
        if _joined.get(os.getpid()) is self:
            self._native.set_state(self._state.dumps())


class Step:
    """One commit of all ranks, from `Team.steps` or `Team.once`.

    Attributes:
        number: Its place in its loop, from 0.
        batch: The id of its batch, for other processes that add parts.
    """

    def __init__(self, team: Team, number: int, batch: str) -> None:
        self._team, self._is_current = team, True
        self.number, self.batch = number, batch

    def transaction(
        self, *ranges: Transaction[Any], timeout: float | None = None
    ) -> Transaction[tuple[NDArray[Any], ...]]:
        """As `Pool.transaction`, for a part of this step.

        `read` ranges see the version at which the step began. Writes appear when it commits.
        """
        if not ranges or not isinstance(ranges[0], Transaction):
            raise TypeError("expected ranges such as array.read()")
        pool = ranges[0]._pool
        assert isinstance(pool, Pool)
        return pool.transaction(*ranges, timeout=timeout, batch=self.batch)

    def finish(self) -> None:
        """Commit this step, and end its loop for good. One rank's call ends it for all."""
        if not self._is_current:
            raise ValueError(f"step {self.number} has ended")
        self._team._hand_over_state()
        self._team._native.finish()

    def __repr__(self) -> str:
        return f"<saltpan.Step {self.number}>"
