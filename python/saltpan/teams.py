"""The ranks of one job: their collective calls, and steps that outlive nodes. See docs/jobs.md.

**What a restartable job may do with files.** A rank's script and children are under the same rules
as the rank. A script may append to a log that no step writes, or run `SALTPAN_REPEATABLE=1 sh -c
'COMMAND > FILE'`. What an uncommitted step printed to a pipe, a terminal or the scheduler's output
is printed again.

**What a restart undoes.** Before a step, or the code after the last loop, changes a file, the
preloaded library saves what is needed. A call fails, and changes nothing, if there is no room for
that. Nothing is saved or undone in `repeatable`.

- A new file, link or folder is taken away, and an append is cut back, unless others have appended.
- A file that was removed, renamed or replaced is put back, from a hard link or a copy.
- One that was emptied, written in place or mapped shared is put back from a copy.
- A write through a link is undone in the file that the link leads to.
- Modes and groups are put back. Owners, ACLs and times are not.
- A step cannot move a folder that it has not made. Move its files.

The undo log is in the folder where the job starts, or in `$HOME` if that is read-only. Rank 0
undoes the files, and a rank that was only paused can change none afterwards. It also lists the
outputs, with a digest of up to 64 KiB of each. A rank follows 4,096 outputs and 32 MiB of calls in
a step, and 65,536 looks for files before a loop. A child gets the library back if it is started in
a step with another environment, unless that has `SALTPAN_REPEATABLE=1`, or `system` or `execle`
starts it.

Libraries' own files are exempt, and so are never undone: those in system folders, the hidden
folders of `$HOME`, `.git`, `.cache`, `.config`, Python's packages, MPI's session folders, and the
caches that `XDG_CACHE_HOME`, `MPLCONFIGDIR`, `NUMBA_CACHE_DIR` and the like name.

**Trust.** Any process of the same user can join a team, and ranks unpickle what the others send.
"""

from __future__ import annotations

import operator
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from types import FrameType
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import NDArray

from saltpan import _native
from saltpan._masks import hides_values
from saltpan._repeatable import repeatable
from saltpan._restarts import files, snapshots, stdin
from saltpan._restarts.stack import Maker, Stack
from saltpan._restarts.variables import Variables
from saltpan._team_messages import exchange
from saltpan._team_state import State
from saltpan.errors import TeamBroken
from saltpan.pool import Pool, _connected
from saltpan.transaction import Transaction

_T = TypeVar("_T")

_WIDEST = {"b": "int64", "i": "int64", "u": "uint64", "f": "float32"}
_NATIVE = {np.dtype(name): name for name in ("int32", "int64", "uint64", "float32", "float64")}

_STATE_KEY = "python"

_joined: dict[int, Team] = {}
"""By process id, since a forked child is not its parent's rank."""

# A program may read its inputs before it joins its team.
if _native.may_restart():
    files.watch()


def team() -> Team:
    """This process's team. Every call gives the same.

    It comes from `saltpan run`, else from the environment of `srun` or `mpiexec`. A program that
    was started in any other way is a team of one.
    """
    pid = os.getpid()
    if pid not in _joined:
        _joined.setdefault(pid, Team(_native.Team(_connection())))
    return _joined[pid]


def _caller() -> Maker:
    """The call of the function that calls this."""
    frame = sys._getframe(2)
    return Maker(id(frame), frame.f_code, frame.f_lasti)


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

    # Its dict has only what the program adds, which a restart checks like any variable.
    __slots__ = (
        "__dict__",
        "__weakref__",
        "_native",
        "_state",
        "_unloaded_state",
        "_variables",
        "rank",
        "size",
    )

    def __init__(self, native: _native.Team) -> None:
        self._native = native
        self._state = State(None)
        self._unloaded_state = native.state(_STATE_KEY)
        is_checked = native.may_be_restarted()
        if is_checked:
            files.watch()
        self._variables = Variables(native, self._state, vars(self)) if is_checked else None
        native.set_variables("checked")
        self.rank, self.size = native.rank, native.size

    @property
    def state(self) -> dict[Any, Any]:
        """This rank's own dict, of up to 1 MiB pickled. It is committed with each step.

        After a restart it holds what was last committed: from the start, and again on reaching each
        loop that has committed a step. So a key that one step sets and a later loop changes may be
        read between the two only inside `repeatable`.
        """
        self._load_state()
        return self._state.values

    def barrier(self) -> None:
        """Wait until every rank has called this."""
        self._native.barrier()

    def broadcast(self, value: Any = None, root: int = 0) -> Any:
        """The `value` of rank `root`, which may be anything that can be pickled."""
        if not 0 <= operator.index(root) < self.size:
            raise ValueError(f"there is no rank {root} in a team of {self.size}")
        own = value if self.rank == root else None
        return exchange(own, lambda data: [self._native.broadcast(data, root)])[0]

    def allgather(self, value: _T) -> list[_T]:
        """The `value` of every rank, in order. It may be anything that can be pickled."""
        return exchange(value, self._native.allgather)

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
        if hides_values(value):
            raise TypeError(f"cannot take the {op} of masked values; fill them, or use allgather")
        if array.dtype.kind == "c" and op == "sum":
            parts = self.allreduce(np.stack([array.real, array.imag], axis=-1))
            return parts.view(array.dtype.newbyteorder("="))[..., 0][()]
        if array.dtype.kind not in _WIDEST or array.itemsize > 8:
            raise TypeError(f"cannot take the {op} of this {array.dtype}; use allgather")
        dtype = array.dtype.newbyteorder("=")
        if op in ("sum", "prod") and dtype.kind != "f":
            dtype = np.dtype(_WIDEST[dtype.kind])
        if array.ndim == 0:
            # Another rank may have a Python number, which must come out equal.
            result = self._native.allreduce_number(array.item(), op)
            if isinstance(result, float):
                return np.float64(result)
            limits = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
            fits = limits[0] <= result <= limits[1]
            return dtype.type(result) if fits or op in ("sum", "prod") else result
        sent = _NATIVE.get(dtype, _WIDEST[dtype.kind])
        if array.ndim > 1 or dtype != sent:  # The call itself compares only the count and `sent`.
            self._check_alike(f"{dtype} of shape {array.shape}", op)
        copy = array.astype(sent, order="C")  # NumPy's memory can spill, unlike that of `bytes`.
        self._native.allreduce(copy.reshape(-1).view(np.uint8).data, sent, op)
        return copy.astype(dtype, copy=False)

    def steps(self, count: int, save_every: int | str = 1) -> Iterator[Step]:
        """A loop of `count` steps, from the first that this job has not committed.

        A step commits once every rank has asked for the next, or has called `Step.finish`. Leaving
        the loop in any other way aborts the step, and the job then fails. In a notebook or at a
        prompt, a team of one goes on instead, with the state that it had at the last save.

        Each step reads the pool as it was when that step began, under the job's own earlier writes.
        The steps between two saves commit together, and keep their locks until then. A call of the
        job's that would miss them raises `NotRepeatable`, as does the length of an array that they
        have appended to. A worker that is given `Step.batch` must run on a node that has a rank. A
        process that no rank has started, and that opens an array by name, sees the last save. A
        step saves early once the ranges that were written or appended since the last save number
        more than 32 for each MiB of a node's memory, or their overwritten bytes or the log grow
        large.

        Args:
            count: The number of steps.
            save_every: Save only every so many steps, or with a time such as `"60s"`, the first
                that begins so long after the last save. The last is always saved, and so is one
                that a drain asks for. The others stay in the nodes' memory, where only this job's
                later steps see them. A restart goes back to the last saved one.
                Saving every tenth step wrote a twelfth as much to flash, and made a stencil that
                fits the nodes' memory 2.8 times as fast. It is off by default because a crash then
                costs all steps since the last save, and other programs see only saved ones. Use it
                when steps are short and can be recomputed. See `journal/unsaved-steps.md`.
        """
        if not 0 <= operator.index(count) < 2**64:
            raise ValueError(f"a loop cannot have {count} steps")
        every = save_every if isinstance(save_every, str) else str(operator.index(save_every))
        _native.check_save_every(every)
        return self._loop(count, _caller(), every)

    def once(self) -> Iterator[Step]:
        """A loop of one step, for set-up or results. It is skipped once it has been committed."""
        return self._loop(1, _caller())

    def repeatable(self) -> AbstractContextManager[None]:
        """Allow writes and changes to the catalog that are no part of a step. Give it to `with`.

        A restart makes them again, so they must do no harm the second time. Reads in the block may
        then see what later steps have committed, where other such reads raise `NotRepeatable`.
        A file that is opened in it may stay open across steps, and may lose or repeat lines. While
        the block lasts, all that also holds for the processes that this rank has started.
        """
        return repeatable()

    def transient(self, *names: str) -> None:
        """Say that the answer does not depend on what one step leaves in these variables.

        A restart raises `NotRepeatable` if steps have changed a variable that may be read again.
        This exempts timers, caches, work buffers, and pools of workers that keep nothing. A name
        stands for every variable or attribute that is so called: `"self.elapsed"` and `"elapsed"`
        mean the same. Call it before the loop.

        The name `"stdin"` lets a step read standard input.
        """
        if not all(isinstance(name, str) for name in names):
            raise TypeError('give the variables\' names, as in team.transient("elapsed")')
        if self._variables:
            self._variables.transient.update(name.rpartition(".")[2] for name in names)

    def declare_restartable(self) -> None:
        """Say that steps pass nothing to later code but in arrays and in `state`.

        The program's variables are then not checked at all. Call it before the first loop.
        """
        self._native.set_variables("declared")
        self._variables = None

    def __repr__(self) -> str:
        return f"<saltpan.Team: rank {self.rank} of {self.size}>"

    def _loop(self, count: int, maker: Maker, save_every: str = "1") -> Iterator[Step]:
        is_interactive, at_start = self.size == 1 and hasattr(sys, "ps1"), None
        is_checked = self._native.may_be_restarted() and not is_interactive
        stack = Stack(sys._getframe(), maker) if is_checked else None
        if stack and self._variables:
            self._variables.read_attributes(stack)
        snapshots.describe()
        read = files.enter_loop() if self._native.may_be_restarted() else files.Stretch({})
        place = stack.identity() if stack else 0
        has_run = self._native.begin_loop(_connection(), count, place, save_every)
        watches_stdin = bool(stack and self._variables and "stdin" not in self._variables.transient)
        is_committed = False

        def finish(frame: FrameType) -> None:
            nonlocal is_committed
            self._hand_over_state()
            if stack and self._variables and not is_committed:
                self._variables.commit(stack, is_last=True, finish=frame)
            self._native.finish()
            is_committed = True

        try:
            self._load_state()
            if stack and self._variables:
                self._variables.enter(stack, read)
            self._state.enter_loop()
            if has_run:
                self._state.restore(self._native.state(_STATE_KEY))
            begun = self._native.next_step()
            if stack and self._variables:
                self._variables.check(stack, is_done=begun is None)
            passed = None
            while begun:
                step = Step(self._native, finish, *begun)
                if is_interactive and not passed:
                    at_start = self._state.dumps()
                try:
                    self._state.values.is_in_step = True
                    with stdin.withheld(watches_stdin):
                        yield step
                finally:
                    step._finish, self._state.values.is_in_step = None, False
                    self._hand_over_state()
                passed = self._native.pass_step()
                if stack and self._variables and not is_committed and not passed:
                    self._variables.commit(stack, is_last=step.number + 1 == count)
                begun = passed or self._native.next_step()
            is_committed = True
        finally:
            if stack and self._variables and is_committed and self._is_own():
                self._variables.leave(stack)
            files.leave_loop()
            self._native.leave_loop()
            if is_interactive and self._native.drop_loop() and at_start:
                self._state.restore(at_start)

    def _check_alike(self, form: str, op: str) -> None:
        """This never combines by `op`, or a rank that skips it could take it for its own call."""
        digest = _native.hash_bytes(form.encode(), 0) >> 1
        both_signs = np.array([digest, -digest], "int64")
        extreme, negated_other = self.allreduce(both_signs, "min" if op == "max" else "max")
        if extreme != -negated_other:
            raise TeamBroken(
                f"this rank combines {form}, and another does not; all must make the same calls"
            )

    def _load_state(self) -> None:
        """As late as possible, since it may hold instances of classes that the program defines."""
        if self._unloaded_state:
            try:
                self._state.restore(self._unloaded_state)
            except AttributeError as error:
                self._native.refuse_restart(
                    f"the job cannot be restarted, because its state does not load ({error}); "
                    "define the program's classes before it first uses `team.state` or a loop"
                )
            self._unloaded_state = None

    def _is_own(self) -> bool:
        return _joined.get(os.getpid()) is self

    def _hand_over_state(self) -> None:
        if self._is_own():
            self._native.set_state(_STATE_KEY, self._state.dumps())


class Step:
    """One commit of all ranks, from `Team.steps` or `Team.once`.

    Attributes:
        number: Its place in its loop, from 0.
        batch: The id of its batch, for other processes that add parts.
        saves: Whether it is saved when it ends, which is the same on all ranks. See `Team.steps`.
            `finish` saves it in any case.
    """

    def __init__(
        self,
        team: _native.Team,
        finish: Callable[[FrameType], None],
        number: int,
        batch: str,
        saves: bool,
    ) -> None:
        self._team = team
        self._finish: Callable[[FrameType], None] | None = finish
        self.number, self.batch, self.saves = number, batch, saves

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

    def log(self, text: str) -> None:
        """Add a line to the job's log. It is committed with this step, and so exactly once.

        `saltpan job NAME --log` prints the lines, by step and then by rank. A job that neither
        `saltpan run` nor Slurm has started prints them as each step commits.

        A rank may log 1 MiB in a step, and a job 1 GiB.
        """
        if self._finish is None:
            raise ValueError(f"step {self.number} has ended")
        self._team.log(text)

    def finish(self) -> None:
        """Commit this step, and end its loop for good. One rank's call ends it for all.

        A restart skips the rest of the loop's body. So save results after the loop, not there.
        """
        if self._finish is None:
            raise ValueError(f"step {self.number} has ended")
        self._finish(sys._getframe())

    def __repr__(self) -> str:
        return f"<saltpan.Step {self.number}>"
