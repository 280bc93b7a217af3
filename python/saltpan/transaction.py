"""Transactions: declared ranges, seen at one version and committed whole."""

from __future__ import annotations

import operator
import os
import random
import threading
import weakref
from collections.abc import Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass, field
from typing import Any, Generic, Literal, Protocol, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from saltpan import _masks, _memory, _native
from saltpan._client import Client
from saltpan._dask import check_not_given_up, without_holding_a_thread
from saltpan._failover import watch_views
from saltpan._indexing import Axis, Index
from saltpan._keys import Change, Claim, Key
from saltpan._pickling import have_libraries_pickle_views
from saltpan._points import Offsets, Points
from saltpan._receipt_tables import Span
from saltpan._reruns import at_most_once
from saltpan._worker_tokens import worker_condition
from saltpan.errors import OutcomeUnknown, Unavailable

Views_co = TypeVar("Views_co", covariant=True)
Intent = Literal["read", "write", "update", "append"]

_SAMPLES, _FRAME_BYTES = 32, 64 << 10


class _Array(Protocol):
    """What a transaction needs to know of an `Array`."""

    @property
    def name(self) -> str: ...

    @property
    def dtype(self) -> np.dtype[Any]: ...

    @property
    def _id(self) -> int: ...

    @property
    def version(self) -> int | None: ...

    @property
    def attrs(self) -> Mapping[str, Any]: ...


@dataclass(frozen=True)
class Range:
    """One declared range. The bindings read its attributes."""

    array: _Array
    intent: Intent
    index: Index = Index()  # noqa: RUF009 (it is immutable)
    rows: int = 0
    sweeps: int = 1
    random: bool = False
    key: Key | None = None
    allow_repeats: bool = False

    @property
    def array_id(self) -> int:
        """The identity of its array."""
        return self.array._id

    @property
    def axes(self) -> Sequence[Axis]:
        """What its index says about each axis."""
        return self.index.axes

    @property
    def first_axis(self) -> Axis:
        """What its index says about the rows."""
        return self.axes[0] if self.axes else (None, None, 1)


@dataclass(eq=False)
class _Open:
    """What a transaction holds from begin to end, and no longer."""

    native: _native.Transaction
    connection: _native.Connection
    pid: int = field(default_factory=os.getpid)
    thread: int = field(default_factory=threading.get_ident)
    views: list[weakref.ref[NDArray[Any]]] = field(default_factory=list)

    def __post_init__(self) -> None:
        _OPEN.add(self)

    def make_read_only(self) -> None:
        """Slices taken earlier ignore this. The mapping's own protection stops them."""
        for reference in self.views:
            if (view := reference()) is not None:
                view.flags.writeable = False


_OPEN: weakref.WeakSet[_Open] = weakref.WeakSet()
_ALREADY_OPEN = "this transaction is already open; declare another one"


def _protect_inherited_views() -> None:
    """Make a forked child's store raise, since `multiprocessing` hangs if a worker is killed."""
    for opened in _OPEN:
        opened.make_read_only()


os.register_at_fork(after_in_child=_protect_inherited_views)


class CommitResult:
    """What an end call answered. It is kept even if Ctrl-C is raised as that call returns."""

    def __init__(self) -> None:
        self._answers: list[tuple[int, list[int]]] = []

    def commit(
        self,
        native: _native.Transaction,
        revision: str | None,
        *,
        must_ask: bool,
        pool: Client | None,
        once: AbstractContextManager[None] | None,
    ) -> None:
        """Make the call. If it `must_ask`, it aborts instead in a Dask task that was given up.

        Given its `pool`, it is also refused if that happens later, and another worker takes over.
        The call is made within `once`, and it aborts if entering that raises.
        """
        with ExitStack() as stack:
            try:
                if revision is None:  # A `Revision` has just done both.
                    if once is not None:
                        stack.enter_context(once)
                    if must_ask:
                        revision = None if pool is None else worker_condition(pool)
                        check_not_given_up()
            except BaseException:
                native.abort()
                raise
            # Signal handlers run between bytecodes, and none comes before the store.
            self._answers.extend(map(native.commit, [revision]))

    @property
    def version(self) -> int | None:
        """That of the commit, if there was one."""
        return self._answers[0][0] if self._answers else None

    @property
    def appended_at(self) -> tuple[int, ...]:
        """The first row of each append."""
        return tuple(self._answers[0][1]) if self._answers else ()


class Transaction(_native.Scope, Generic[Views_co]):
    """Declared ranges, from `Array.read`, `write`, `update`, `append` or `Pool.transaction`.

    Nothing happens until it is given to `with`. Entering begins it and gives the flat views.
    Leaving commits it; an exception aborts it. It may be entered again, as a new transaction.

    """

    def __init__(
        self,
        pool: Client,
        ranges: Sequence[Range],
        timeout: float | None,
        *,
        single: bool,
        batch: str | None = None,
    ) -> None:
        self._pool = pool
        self._ranges = tuple(ranges)
        self._keys = [*dict.fromkeys(each.key for each in ranges if each.key)]
        self._timeout = timeout
        self._single = single
        self._batch = batch
        self._may_defer_lock = False
        self._is_fenced = False
        """Whether its commit is refused anyway once another Dask task has done its work."""
        self._builds_on_stored = False
        """Whether it is a `write` that would not leave the same values if it were made again."""
        self._revision: str | None = None
        self._open: _Open | None = None
        self._begun: tuple[str, int, list[list[int]]] | None = None
        self._result = CommitResult()

    @property
    def committed_version(self) -> int | None:
        """The first version that has its writes, once it has committed."""
        return None if self._batch else self._result.version

    @property
    def staged_version(self) -> int | None:
        """For a part of a `Batch`, in place of `committed_version`: where its end call staged it.

        Of two parts that overlap, the one with the later version wins.
        """
        return self._result.version if self._batch else None

    @property
    def appended_at(self) -> tuple[int, ...]:
        """The first row of each of its appends, once it has committed."""
        return self._result.appended_at

    @property
    def id(self) -> str | None:
        """Its name for `Pool.outcome`, from begin on. A string, so it can be sent anywhere."""
        return self._begun[0] if self._begun else None

    @property
    def version(self) -> int | None:
        """The version at which it sees all its ranges, from begin on."""
        return self._begun[1] if self._begun else None

    @property
    def shapes(self) -> tuple[tuple[int, ...], ...]:
        """The shape of each range, from begin on."""
        resolved = self._begun[2] if self._begun else ()
        pairs = zip(self._ranges, resolved, strict=False)
        return tuple(declared.index.view_shape(shape) for declared, shape in pairs)

    def __enter__(self) -> Views_co:
        self._check_closed()
        try:
            opened = self._begin()
            watch_views(opened)
            have_libraries_pickle_views()
            arrays = tuple(self._view(opened, *numbered) for numbered in enumerate(self.shapes))
            return cast(Views_co, arrays[0] if self._single else arrays)
        except BaseException:
            self._abandon_own()
            raise

    def copying(self) -> AbstractContextManager[Transaction[Views_co], None]:
        """Run the transaction with no flat views, for `read_into` and `write_from`.

        These need no userfaultfd. Bytes that are not written keep their value, even in a `write`
        range. An appended row that is not written holds the array's fill value.
        """
        return _Copying(self)

    def read_into(self, out: NDArray[Any], *, start: int = 0, range: int = 0) -> None:
        """Fill `out` from a range, beginning at its element `start`, counted in C order.

        Of a `write` range, only what this transaction has written can be read.
        """
        dtype = self._ranges[range].array.dtype
        if out.dtype != dtype:
            raise TypeError(f"cannot read {dtype} into an array of {out.dtype}")
        if not out.flags.c_contiguous:
            raise ValueError("read_into needs a contiguous array")
        self._opened().native.read_into(
            range, operator.index(start) * dtype.itemsize, _as_bytes(out)
        )

    def _gather(self, index: Any) -> Any:
        """A copy of what an advanced index picks from the first range."""
        points, dtype = Points(index, self.shapes[0]), self._ranges[0].array.dtype
        runs = _memory.empty_copy((len(points.rows), len(points.columns), points.run), dtype)
        self._gather_into(runs, points.rows, points.columns)
        return points.arrange(runs)

    def _gather_into(
        self, runs: NDArray[Any], rows: Offsets, columns: Offsets, range: int = 0
    ) -> None:
        """Fill each `runs[row, column]` from where the sum of the two offsets points."""
        if runs.size:
            row_bytes, column_bytes = (it.view("u8") * runs.itemsize for it in (rows, columns))
            lattice = row_bytes, column_bytes, runs.shape[2] * runs.itemsize
            self._opened().native.gather(range, lattice, _as_bytes(runs))

    def write_from(self, values: Any, *, start: int = 0, range: int = 0) -> None:
        """Copy `values` into a range, beginning at its element `start`, counted in C order."""
        dtype = (array := self._ranges[range].array).dtype
        data = np.ascontiguousarray(_masks.plain(values, dtype, lambda: array.attrs), dtype)
        # A cast to no unit keeps the values' own, which would be recorded nowhere.
        if dtype.kind in "mM" and np.datetime_data(data.dtype) != np.datetime_data(dtype):
            raise ValueError(f"the array's dtype has no unit; create it as {str(data.dtype)!r}")
        self._opened().native.write_from(
            range, operator.index(start) * data.itemsize, _as_bytes(data)
        )

    def __repr__(self) -> str:
        ranges = ", ".join(f"{each.intent} {each.array.name!r}" for each in self._ranges)
        if self._begun is None:
            return f"<saltpan.Transaction, not begun: {ranges}>"
        ended = "not committed" if self.committed_version is None else "committed"
        ended = f"a part of batch {self._batch}" if self._batch else ended
        return f"<saltpan.Transaction {self.id}, {'open' if self._open else ended}: {ranges}>"

    def __getnewargs__(self) -> tuple[()]:
        return ()  # Without this, pickle turns down a class that has a native base.

    def _foresee(self, values: NDArray[Any]) -> None:
        """Tell the node what these will take, if a silent node's bytes may be given up for them."""
        native, dtype = self._opened().native, self._ranges[0].array.dtype
        size = values.size * dtype.itemsize
        if native.foresee(0, size, b""):
            native.foresee(0, size, _sample(values, dtype))

    def _write_all(self, pieces: Iterable[NDArray[Any]], range: int = 0) -> None:
        """Fill a range from its start with consecutive pieces."""
        start = 0
        for piece in pieces:
            self.write_from(piece, start=start, range=range)
            start += piece.size

    def _check_closed(self) -> None:
        if self._open is not None:
            raise ValueError(_ALREADY_OPEN)

    def _begin(self) -> _Open:
        versions = {declared.array.version for declared in self._ranges}
        if len(versions) > 1:
            raise ValueError(
                "a transaction is at one version, so it cannot mix arrays of a snapshot with "
                "others; nest two transactions instead"
            )
        result = CommitResult()
        if self._open is None:
            self._begun, self._result = None, result
        connection = self._pool._connection()
        for declared in self._ranges:
            if check := getattr(declared.array, "_check_values_are_saved", None):
                check(self._batch)
        at = next(iter(versions), None)
        pins = (getattr(declared.array, "_pin", None) for declared in self._ranges)
        place = at and min((it.place for it in pins if it and it.place is not None), default=None)

        claims = [Claim(connection, key, self._changes()) for key in self._keys]
        native = None
        while native is None:
            native = self._begin_claiming(connection, claims, at, place)
        try:
            begun, opened = (native.id, native.version, native.shapes), _Open(native, connection)
            # Another thread may have entered it meanwhile. Python switches threads only at calls
            # and loops, so there must be none between this test and the assignment.
            if self._open is not None:
                raise ValueError(_ALREADY_OPEN)
            self._begun, self._open = begun, opened
        except BaseException:
            native.abort()  # Dropping it would, but the traceback keeps it.
            raise
        return opened

    def _changes(self) -> list[Change]:
        """What the keys of its ranges guard. A dataset's key names all its arrays itself."""
        if not any(each.key for each in self._ranges):
            return []
        return [
            Change(number, it.array_id, None if it.intent == "append" else it.first_axis)
            for number, it in enumerate(self._ranges)
            if it.intent != "read"
        ]

    def _begin_claiming(
        self,
        connection: _native.Connection,
        claims: Sequence[Claim],
        at: int | None,
        place: int | None,
    ) -> _native.Transaction | None:
        """None if a bucket has a receipt that no longer counts. That claim has then moved on."""
        ranges: list[Range | Span] = [*self._ranges, *(each.bucket for each in claims)]

        def begin(timeout: float | None) -> _native.Transaction:
            return connection.begin(ranges, at, timeout, self._batch, self._may_defer_lock, place)

        locks = any(each.intent in ("write", "update") for each in ranges)
        native = without_holding_a_thread(begin, self._timeout) if locks else begin(self._timeout)
        try:
            if locks and not self._is_fenced:
                check_not_given_up()
            numbered = enumerate(claims, len(self._ranges))
            if all(claim.leave_receipt(native, number) for number, claim in numbered):
                return native
        except BaseException:
            native.abort()  # Dropping it would, but the traceback keeps it.
            raise
        native.abort()
        return None

    def _opened(self) -> _Open:
        if self._open is None:
            raise ValueError("this transaction is not open; use it in a `with` statement")
        return self._open

    def _view(self, opened: _Open, number: int, shape: tuple[int, ...]) -> NDArray[Any]:
        memory: Any = opened.native.view(number)
        view: NDArray[Any] = np.ndarray(shape, self._ranges[number].array.dtype, buffer=memory)
        opened.views.append(weakref.ref(view))
        return view

    def _end(self, commit: bool) -> None:
        opened = self._opened()
        opened.make_read_only()
        try:
            self._finish(opened, commit=commit)
        except OutcomeUnknown as error:
            error.batch = self._batch
            raise
        finally:
            # A traceback keeps this frame, which must not keep the version pinned.
            self._open = None
            _OPEN.discard(opened)
            vars(opened).clear()

    def _abandon(self) -> None:
        """Abort, unless it has not begun or has ended."""
        if self._open is not None:
            self._end(commit=False)

    def _abandon_own(self) -> None:
        """After a failed entry. What is open may be another thread's."""
        if getattr(self._open, "thread", None) == threading.get_ident():
            self._abandon()

    def _finish(self, opened: _Open, *, commit: bool) -> None:
        if opened.pid != os.getpid():
            if commit and any(declared.intent != "read" for declared in self._ranges):
                raise Unavailable("a forked child cannot commit its parent's transaction")
        elif commit:
            # An append holds no lock, so the scheduler is asked as late as it can be.
            is_append = any(declared.intent == "append" for declared in self._ranges)
            pool = None if self._batch else self._pool  # A part is fenced by its batch's end.
            adding = (each for each in self._ranges if each.intent in ("append", "update"))
            once = None
            if not (self._keys or all(each.allow_repeats for each in adding)):
                id, is_part = self._batch or self.id, bool(self._batch)
                once = at_most_once(self._pool, id, is_part=is_part, is_anonymous=True)
            elif self._builds_on_stored:
                once = at_most_once(self._pool, self.id)
            self._result.commit(
                opened.native, self._revision, must_ask=is_append, pool=pool, once=once
            )
        else:
            opened.native.abort()


class _Copying(_native.Scope, Generic[Views_co]):
    """Begins and ends a transaction without making its views."""

    def __init__(self, transaction: Transaction[Views_co]) -> None:
        self._transaction = transaction
        self._end, self._abandon = transaction._end, transaction._abandon

    def __enter__(self) -> Transaction[Views_co]:
        self._transaction._check_closed()
        try:
            self._transaction._begin()
        except BaseException:
            self._transaction._abandon_own()
            raise
        return self._transaction


def _sample(values: NDArray[Any], dtype: np.dtype[Any]) -> bytes:
    """A frame from each of some equal stretches. A fixed step could meet only like rows."""
    stretch, count = values.size // _SAMPLES, -(-_FRAME_BYTES // dtype.itemsize)
    draw = random.Random(0)
    starts = [at * stretch + draw.randint(0, max(stretch - count, 0)) for at in range(_SAMPLES)]
    frames = (np.ascontiguousarray(values.flat[at : at + count], dtype) for at in starts)
    return b"".join(_as_bytes(frame)[:_FRAME_BYTES].tobytes() for frame in frames)


def _as_bytes(array: NDArray[Any]) -> NDArray[np.uint8]:
    return np.asarray(array).reshape(-1).view(np.uint8)
