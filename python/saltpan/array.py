"""A shared array."""

from __future__ import annotations

import contextlib
import json
import math
import operator
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from numbers import Number
from typing import Any, Literal, NoReturn

import numpy as np
from numpy.typing import DTypeLike, NDArray

from saltpan import _encoding, _html, _indexing, _masks, _memory, _native
from saltpan._chained import ReadOnlyRows, check_copy_is_kept, is_augmented_assignment
from saltpan._client import Client
from saltpan._dask import may_be_given_up
from saltpan._failover import outliving_its_node
from saltpan._keys import Key, text_of
from saltpan._node import Node, Pin
from saltpan._points import Box, Points, VectorIndexer
from saltpan._receipt_tables import Guarded
from saltpan._revision import Revision
from saltpan._unsaved import Handed
from saltpan.account import format_bytes
from saltpan.attributes import Edit
from saltpan.errors import Error, NoSpace, NotFound, RangeLost, Refused, Unavailable
from saltpan.history import Commit
from saltpan.transaction import Intent, Range, Transaction

# "random" is off by default, since a sweep needs blocks fetched ahead and the pager finds most
# orders by itself. It saves fetching blocks that are never used, and on a large node it maps cached
# ones at once. Use it for scattered points or patches. See journal/huge-pages.md.
Pattern = Literal["sequential", "random"]

_SMALL_WRITE_BYTES = 256 << 10
_REPEAT_WITHIN_S = 5
"""A later refusal is for a lost node, and repeating the write would double the stall."""

_ZARR_DIMS_KEY = "_ARRAY_DIMENSIONS"
"""Zarr's format 2 names the axes in this attribute. Here it would silently name nothing."""


class Array(Node[_native.ArrayInfo]):
    """An array in the pool, from `Pool.create`, `Pool.open` or a `Snapshot`.

    Work on it through `read`, `write`, `update` and `append`, or copy parts in and out by indexing.
    A range is a basic NumPy index: integers, and slices with a positive step.

    It can be shared between threads, and pickled: the copy attaches to its own process's node.

    Attributes:
        name: Its name when it was opened.
        dtype: The type of its elements.
        ndim: How many axes it has.
        scratch: Whether the pool keeps only one copy of it.
    """

    _KIND, _OPENER = "array", "open"
    _handed: Handed | None = None

    def __init__(self, pool: Client, info: _native.ArrayInfo, pin: Pin | None = None) -> None:
        super().__init__(pool, info, pin)
        self.dtype = _encoding.decode_dtype(info.dtype, info.item_bytes)
        self.ndim = len(info.shape)
        self.scratch = info.scratch
        self._fill = info.fill
        self._guarded = Guarded.of(info) if info.attrs else None
        """What keys need to know of it, unless it was listed without its texts."""

    @property
    def shape(self) -> tuple[int, ...]:
        """Its newest shape: appends grow axis 0. In a snapshot, the shape that it had then."""
        shape = tuple(self._describe().shape)
        self._check_length_is_saved()
        pin = (self._pin.version, self._pin.place) if self._pin else None
        _native.admit_length_read(self._id, self.name, shape[0] if shape else 0, pin)
        return shape

    def _check_length_is_saved(self) -> None:
        """Raises `NotRepeatable` if the length lacks rows of this process's job's unsaved steps."""
        connection = self._client._connection
        if self._id in (self._pin.missed.lengths if self._pin else connection().lengthened()):
            _native.refuse_unsaved_length(self.name)
        if self._handed and self._handed.is_appended:
            self._check_values_are_saved(None)

    def _check_has_all_rows(self) -> None:
        """Raises `NotRepeatable` if a copy of this snapshot's array would lack such steps."""
        if self._pin:
            self._pin.missed.check_copy(self._id, self.name)

    def _check_values_are_saved(self, batch: str | None) -> None:
        """Likewise for a transaction, if the node cannot tell."""
        if self._pin:
            self._pin.missed.check_read(self._id, self.name)
        elif self._handed:
            self._handed.check(self._client._connection(), self.name, batch)

    def __getstate__(self) -> dict[str, Any]:
        if self._pin or not _native.is_between_saves():
            return vars(self)
        return vars(self) | {"_handed": Handed.now(self._client._connection(), self._id)}

    @property
    def size(self) -> int:
        """How many elements it has."""
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        """Its size in bytes, written or not."""
        return self.size * self.dtype.itemsize

    @property
    def written_bytes(self) -> int:
        """Those written, before compression, less runs of zeros. Quotas omit external ones."""
        return self._describe().written_bytes

    @property
    def external_bytes(self) -> int:
        """How many of its written bytes rest on files: imported in place, or archived."""
        return self._describe().external_bytes

    @property
    def archived_bytes(self) -> int:
        """How many of its external bytes `saltpan archive` has moved out of the pool."""
        return self._describe().archived_bytes

    @property
    def shared_bytes(self) -> int:
        """How many of its written bytes it shares as a clone, so that they cost no quota."""
        return self._describe().shared_bytes

    @property
    def fill_value(self) -> Any:
        """What its elements read as until they are written. It is fixed when the array is made."""
        return np.frombuffer(self._fill.ljust(self.dtype.itemsize, b"\0"), self.dtype)[0]

    @property
    def dims(self) -> tuple[str, ...] | None:
        """The names of its axes, if it has them. An assignment is saved at once, for everyone."""
        names = self._describe().dims
        return None if names is None else tuple(names)

    @dims.setter
    def dims(self, names: Sequence[str] | None) -> None:
        revision = Revision(self._client)
        revision.expect(self._id, self._live_name())
        revision.set_dims(self.name, checked_dims(names, self.ndim))
        revision.commit()

    @property
    def set_aside(self) -> dict[str, str]:
        """What it carried under release 0.2 that no group got, as JSON texts. Usually nothing.

        A key such as `/forecast` is the path of a group in the dataset that it was written to.
        """
        return dict(_encoding.decode_attrs(self._describe().storage).get("set_aside", {}))

    def read(
        self,
        index: Any = ...,
        *,
        sweeps: int = 1,
        pattern: Pattern = "sequential",
        timeout: float | None = None,
    ) -> Transaction[NDArray[Any]]:
        """Declare a range to read. It is a snapshot: it never waits for a writer, or holds one up.

        A data loader should take an epoch's samples from one view with `pattern="random"`, so that
        all are of one version. Each of its workers opens its own.

        Args:
            index: The range, such as `np.s_[lo:hi]`.
            sweeps: How many times the program will pass over it.
            pattern: "random" if fetching ahead would be wasted.
            timeout: Seconds to wait for locks or a pool in trouble, before raising `Unavailable`.
        """
        return self._declare("read", index, sweeps, pattern, timeout)

    def write(
        self,
        index: Any = ...,
        *,
        sweeps: int = 1,
        pattern: Pattern = "sequential",
        timeout: float | None = None,
    ) -> Transaction[NDArray[Any]]:
        """Declare a range to replace. Its view starts as the fill value, and nothing is fetched.

        The range is held exclusively from begin to end. The arguments are those of `read`.
        Beside appends, the index needs a stop on axis 0, as that of `update` does.
        """
        return self._declare("write", index, sweeps, pattern, timeout)

    def update(
        self,
        index: Any = ...,
        *,
        sweeps: int = 1,
        pattern: Pattern = "sequential",
        timeout: float | None = None,
        key: str | int | None = None,
        # Off for the reason given at `append`. See journal/repeats-by-labels-and-keys.md.
        allow_repeats: bool = False,
    ) -> Transaction[NDArray[Any]]:
        """Declare a range to read and write. Only the blocks that change are written.

        The range is held exclusively from begin to end. The arguments are those of `read`, and
        `key` and `allow_repeats` are those of `append`.

        An index that is open at the end of axis 0 is `Refused` if rows are appended meanwhile.
        Beside appends, give it a stop: `np.s_[: len(array)]`.
        """
        return self._declare("update", index, sweeps, pattern, timeout, key, allow_repeats)

    def append(
        self,
        rows: int,
        *,
        timeout: float | None = None,
        key: str | int | None = None,
        # It spares a Dask task the making of a key; there is no gain to measure. It is off since a
        # task that runs again then makes its change twice. Use it where that does no harm, as in a
        # log that is read as a set. See journal/repeats-by-labels-and-keys.md.
        allow_repeats: bool = False,
    ) -> Transaction[NDArray[Any]]:
        """Declare new rows at the end of axis 0. Appenders never wait for each other.

        The commit picks their place, and puts it in the transaction's `appended_at`.

        A key's receipt is in the same commit, and guards that whole transaction. It takes up to 32
        bytes of your quota. It goes wherever its rows go: through moves, clones, backups and
        restores. If a truncation or a restore takes those rows away, the key can be used again. If
        one may have taken only a part of the transaction, the key raises `ValueError`.

        Args:
            rows: How many.
            timeout: Seconds to wait for locks or a pool in trouble, before raising `Unavailable`.
            key: A name for this change. If you have committed one with that key to this array, the
                begin raises `NotRepeatable`. A subtask or an actor of Dask needs one, as does a
                program that a task has started.
            allow_repeats: Make it even if Dask may run it twice.
        """
        self._check_live()
        if not 0 <= operator.index(rows) < 2**63:
            raise ValueError(f"cannot append {rows} rows")
        if self.ndim == 0:
            raise ValueError(f"array {self.name!r} has no axis to append to")
        count, own_key = operator.index(rows), self._key(key)
        declared = Range(self, "append", rows=count, key=own_key, allow_repeats=allow_repeats)
        return Transaction(self._client, [declared], timeout, single=True)

    def truncate(self, rows: int) -> None:
        """Keep only the first `rows` of axis 0. Open views and snapshots keep the others.

        Raises `Unavailable` while a transaction holds a lock on any of the others.
        """
        revision = Revision(self._client)
        revision.expect(self._id, self._live_name())
        revision.commit({self.name: rows})

    def wait_for_change(
        self, index: Any = ..., *, since: int | None = None, timeout: float | None = None
    ) -> int:
        """Wait, without polling, until a commit writes to the range or changes the length.

        Args:
            index: The range.
            since: The last version seen, such as a transaction's `version`, so that no commit is
                missed. Without it, only commits after this call count.
            timeout: Seconds to wait before raising `Unavailable`. With 0 it only looks.

        Returns:
            A version that has the change: the next call's `since`.

        Raises:
            NotFound: With the reason "forgotten", if so much has been written after `since` that
                the pool cannot tell this range's writes from its neighbours'.
        """
        self._check_live()
        axes = _indexing.parse(index, self.ndim).axes
        return self._client._connection().wait_for_change(self._id, axes, since, timeout)

    def history(self) -> list[Commit]:
        """The latest commits to this array, newest first: at most 100. A step or a batch is one.

        A snapshot's array gives those of them that its version has.

        Raises:
            PermissionDenied: Unless the user may read the array now.
            NotFound: If it has been deleted.
        """
        commits: list[Commit] = json.loads(self._client._connection().history(self._id))
        return [it for it in commits if self.version is None or it["version"] <= self.version]

    def locate(self, index: Any = ...) -> dict[int, int]:
        """Which nodes hold a range, so that a job can run beside its data.

        Returns:
            For each node's number, about how many of the range's bytes a program there would read
            from the node's own flash. The node with the most comes first. Unwritten bytes are on no
            node, and bytes that are kept as copies count on each.
        """
        declared = Range(self, "read", _indexing.parse(index, self.ndim))
        transaction = self._client._connection().begin([declared], self.version, None)
        try:
            return dict(transaction.locate(0))
        finally:
            transaction.abort()

    @property
    def vindex(self) -> VectorIndexer:
        """`temp.vindex[t, :, j, i]` is a copy of many points, made in one transaction.

        It takes arrays of positions and masks, and gives the shape that NumPy would.
        """
        return VectorIndexer(self._gather)

    def __getitem__(self, index: Any) -> Any:
        """A copy of a range, made in a transaction of its own."""
        check_copy_is_kept()
        with outliving_its_node(), self.read(index).copying() as transaction:
            copy = _memory.empty_copy(transaction.shapes[0], self.dtype)
            transaction.read_into(copy)
        return copy[()] if transaction._ranges[0].index.is_element else copy

    def __setitem__(self, index: Any, values: Any) -> None:
        """Replace a range in a transaction of its own, broadcasting and casting as NumPy does.

        Masked values become its `_FillValue` or `missing_value`, as in netCDF4, or else NaN.

        If an append changes a length on which the index depends, it runs again by itself, for up to
        5 s.
        """
        write = self.write(index)
        values = _masks.plain(values, self.dtype, lambda: self.attrs)
        if may_be_given_up():
            write._builds_on_stored = is_augmented_assignment()
        elif values.nbytes <= _SMALL_WRITE_BYTES:
            # Nobody sees this transaction open, so its commit may take the lock: one log entry.
            # That is refused if the lock is held for long, and may use a shape that is out of date.
            write._may_defer_lock, started = True, time.monotonic()
            try:
                return self._assign(write, values)
            except (Refused, ValueError) as error:
                if isinstance(error, NoSpace) or time.monotonic() - started > _REPEAT_WITHIN_S:
                    raise
            write._may_defer_lock = False
        return self._assign_beside_appends(write, values)

    def __iter__(self) -> Iterator[Any]:
        """Copies of its rows. They are read-only, since a change to one would be lost."""
        if self.ndim == 0:
            raise TypeError("iteration over a 0-d array")
        return iter(ReadOnlyRows(self))

    def __reversed__(self) -> Iterator[Any]:
        return reversed(ReadOnlyRows(self))

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("this would copy the array; for a view, use `with array.read() as x`")
        return np.asarray(self[...], dtype)

    def __eq__(self, other: object) -> bool:
        if isinstance(other, Number | np.generic | np.ndarray):  # `False` would pass for an answer.
            raise TypeError("an Array is a handle; to compare its values, use `array[...] == x`")
        return self is other

    __hash__ = object.__hash__

    def _refuse_in_place(self, _other: object) -> NoReturn:
        """Python would let the other operand compute a copy, and give that the handle's name."""
        raise TypeError(
            "an Array is a handle, so this change would be lost; index it, as in "
            "`array[...] -= x`, or change a view: `with array.update() as values`"
        )

    __iadd__ = __isub__ = __imul__ = __imatmul__ = __itruediv__ = _refuse_in_place
    __ifloordiv__ = __imod__ = __ipow__ = __ilshift__ = __irshift__ = _refuse_in_place
    __iand__ = __ior__ = __ixor__ = _refuse_in_place

    def __len__(self) -> int:
        if self.ndim == 0:
            raise TypeError("len() of unsized object")
        return self.shape[0]

    def __bool__(self) -> bool:
        return True

    def __dask_tokenize__(self) -> tuple[object, ...]:
        # Dask reuses the results of equal tasks, which is only right for bytes that cannot change.
        state = os.urandom(16) if self.version is None else self.version
        return "saltpan.Array", self._client.id, self._id, state

    def __repr__(self) -> str:
        notes = ", scratch" * self.scratch
        if self.version is not None:
            notes += f", at version {self.version}"
        try:
            shape = tuple(self._describe().shape)
        except Error as error:
            return f"<saltpan.Array {self.name!r} {self.dtype}{notes}: {error}>"
        size = format_bytes(math.prod(shape) * self.dtype.itemsize)
        return f"<saltpan.Array {self.name!r} {shape} {self.dtype}, {size}{notes}>"

    def _repr_html_(self) -> str | None:
        try:
            info, dims = self._describe(), self.dims
        except Error:
            return None  # The plain `repr` says why.
        lengths = [f"{dim}: {n}" for dim, n in zip(dims or (), info.shape, strict=False)]
        facts = {
            "Shape": f"({', '.join(lengths)})" if dims else tuple(info.shape),
            "Type": f"{self.dtype}, {self.fill_value!s} until written",
            "Size": f"{format_bytes(self.nbytes)}, {format_bytes(info.written_bytes)} written",
            "Protection": "none: scratch" if self.scratch else "survives two node losses",
            "Owner": _html.ownership(info.owner, info.mode),
            "Modified": _html.date(self.modified),
        }
        facts |= {} if self.version is None else {"Version": f"{self.version}, in a snapshot"}
        return _html.array(self.name, facts, _encoding.decode_attrs(info.attrs))

    def _declare(
        self,
        intent: Intent,
        index: Any,
        sweeps: int,
        pattern: Pattern,
        timeout: float | None,
        key: str | int | None = None,
        allow_repeats: bool = False,
    ) -> Transaction[NDArray[Any]]:
        if intent != "read":
            self._check_live()
        if not 1 <= operator.index(sweeps) < 2**32:
            raise ValueError(f"sweeps must be 1 or more, not {sweeps}")
        if pattern not in ("sequential", "random"):
            raise ValueError(f"pattern must be 'sequential' or 'random', not {pattern!r}")
        parsed = _indexing.parse(index, self.ndim)
        is_random, own_key = pattern == "random", self._key(key, is_update=True)
        declared = Range(self, intent, parsed, 0, sweeps, is_random, own_key, allow_repeats)
        return Transaction(self._client, [declared], timeout, single=True)

    def _key(self, key: str | int | None, *, is_update: bool = False) -> Key | None:
        if key is None:
            return None
        text, guarded = text_of(key), self._guarded or Guarded.of(self._describe())
        return Key(self._id, self.name, text, (guarded,), is_update=is_update)

    def _gather(self, index: Any) -> Any:
        with outliving_its_node():
            try:
                with self.read().copying() as transaction:
                    return transaction._gather(index)
            except RangeLost:
                if not self.ndim:
                    raise
            return self._gather_beside_losses(index)

    def _gather_beside_losses(self, index: Any) -> Any:
        """Any loss in a range fails its begin, so the points are split until theirs have none."""
        points = Points(index, shape := self.shape)
        runs = _memory.empty_copy((len(points.rows), len(points.columns), points.run), self.dtype)
        boxes, untried = [], [np.arange(runs.size // points.run)] if runs.size else []
        while untried:
            box = Box(points, shape, untried.pop())
            try:
                with self.read(box.index).copying():
                    boxes.append(box)
            except RangeLost:
                if len(box.numbers) == 1:
                    raise
                untried += np.array_split(box.numbers, 2)
        if boxes:
            with self.pool.transaction(*(self.read(it.index) for it in boxes)).copying() as reader:
                if self.shape != shape:
                    raise Unavailable(f"array {self.name!r} was resized meanwhile; try again")
                for number, box in enumerate(boxes):
                    part = np.empty((len(box.numbers), 1, points.run), self.dtype)
                    reader._gather_into(part, box.offsets, np.zeros(1, np.int64), number)
                    runs.reshape(-1, 1, points.run)[box.numbers] = part
        return points.arrange(runs)

    def _assign_beside_appends(self, write: Transaction[Any], values: Any) -> None:
        """An append refuses a write of `[-1]` or `[:]`, so repeat that while the length changes."""
        started = time.monotonic()
        while True:
            try:
                return self._assign(write, values)
            except Refused as error:
                if error.reason != "other_rows" or time.monotonic() - started > _REPEAT_WITHIN_S:
                    raise

    def _assign(
        self, write: Transaction[Any], values: Any, once_locked: Callable[[], object] = lambda: None
    ) -> None:
        source = values if isinstance(values, np.ndarray) else np.asarray(values, self.dtype)
        with outliving_its_node(), write.copying() as transaction:
            once_locked()
            source = _broadcast(source, transaction.shapes[0])
            if source.dtype == self.dtype and source.flags.c_contiguous:
                transaction.write_from(source)
                return
            transaction._foresee(source)
            slabs = _indexing.slabs(source.shape, self.dtype.itemsize, _memory.SLAB_BYTES)
            transaction._write_all(source[slab] for slab in slabs)

    def _look_up(self) -> _native.ArrayInfo:
        return self._client._connection().open(self.name)

    def _edit_attrs(self, edit: Edit) -> dict[str, Any]:
        def checked(attrs: dict[str, Any]) -> None:
            before = {**attrs}
            edit(attrs)
            check_names_no_axes(attrs, before)

        return super()._edit_attrs(checked)

    def _has_changed(self, index: Any, since: int) -> bool:
        """Whether a range may have been written, or the length changed, after a version."""
        try:
            self.wait_for_change(index, since=since, timeout=0)
        except Unavailable as error:
            if error.reason != "no_change":
                raise
            return False
        except NotFound as error:
            if error.reason != "forgotten":
                raise
        return True

    def _declare_read(self) -> None:
        """For a call that uses its values and loads none. It is refused whenever a read would be.

        Lost bytes are left to that call, which may not need them.
        """
        with contextlib.suppress(RangeLost), self.read().copying():
            pass

    def _is_written(self, index: Any) -> bool:
        """Whether any of a range has been written, if only with zeros."""
        return self._client._connection().is_written(
            self._id, _indexing.parse(index, self.ndim).axes
        )


def checked_dims(dims: Sequence[str] | None, ndim: int) -> list[str] | None:
    """Raises unless they are a name for each axis, or `None`."""
    if dims is None:
        return None
    if isinstance(dims, str) or len(dims) != ndim:
        raise ValueError(f"dims must be a name for each of the {ndim} axes")
    if not all(isinstance(each, str) for each in dims):
        raise TypeError(f"the names of axes are strings, not {dims!r}")
    return [*dims]


def check_names_no_axes(attrs: Mapping[str, Any], before: Mapping[str, Any]) -> None:
    """Raises if attributes have got a value that is meant to name the axes."""
    if attrs.get(_ZARR_DIMS_KEY) is not before.get(_ZARR_DIMS_KEY) and _ZARR_DIMS_KEY in attrs:
        raise ValueError(
            f"the attribute {_ZARR_DIMS_KEY!r} does not name the axes; "
            "assign to `array.dims`, or pass `dims=` to `create`"
        )


def _broadcast(source: NDArray[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    extra = source.ndim - len(shape)
    trimmed = source[(0,) * extra + (...,)] if source.shape[:extra] == (1,) * extra else source
    try:
        return np.broadcast_to(trimmed, shape)
    except ValueError:
        raise ValueError(
            f"could not broadcast input array from shape {source.shape} into shape {shape}"
        ) from None
