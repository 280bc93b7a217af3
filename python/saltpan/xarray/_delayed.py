"""The Dask arrays of a write that is computed later. They appear in one commit, and only once.

Those of new variables take three steps, so that their chunks can be tasks of the caller's graph:

1. One task notes the pool's version, and makes a hidden array for each variable.
2. The chunks are written to those.
3. One task moves their bytes into the variables, unless those were overwritten after that version.

A late chunk reaches only a hidden array. Dask starts the last task only while the write is wanted,
and only after the first. So whatever is written once the write has been given up refuses it.
"""

from __future__ import annotations

import contextlib
import secrets
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import accumulate
from typing import Any

import dask.array
import numpy as np
from dask.delayed import Delayed, delayed
from dask.highlevelgraph import HighLevelGraph
from numpy.typing import NDArray

from saltpan import _encoding
from saltpan._failover import outliving_its_node
from saltpan._revision import Revision
from saltpan._staging import RESUMABLE_PREFIX
from saltpan.array import Array
from saltpan.errors import Error, NoSpace, NotFound, PermissionDenied, Refused
from saltpan.pool import Pool
from saltpan.xarray import _computation
from saltpan.xarray._chunks import open_batch, store_chunks
from saltpan.xarray._coding import Codec
from saltpan.xarray._labels import Place, Slices
from saltpan.xarray._receipt import Receipt, Written
from saltpan.xarray._values import Source, Write

CheckLabels = Callable[[Revision], None]

_GONE = (
    "a variable of this delayed write was written or deleted meanwhile, or its chunks have "
    "expired or are lost, so nothing was changed; compute it again"
)


def delay(
    pool: Pool, writes: Sequence[Write], check_labels: CheckLabels, stripes: Sequence[Place]
) -> Any:
    """A `dask.delayed` that writes the Dask arrays once, after the new arrays have their names."""
    _computation.watch()
    chunked, receipt = [each for each in writes if each.source.is_chunked], Receipt(pool)
    receipt.written = [Written(it.array.name, it.array._id, it.array._id) for it in chunked]
    # The caller may go on to change its Dask arrays in place.
    published = [
        replace(it, is_staged=False, source=Source(it.source.variable.copy(), it.source.codec))
        for it in chunked
    ]
    if chunked and all(each.is_staged for each in chunked):
        sources = [each.source.chunks() for each in published]
        return _Steps(published, receipt, check_labels).graph(sources)
    # A batch ends in the process that opened it, so this is a single task.
    inputs = _computation.Inputs(each.source.variable.data for each in published)
    store = partial(_store_once, published, receipt, check_labels, stripes, inputs)
    return delayed(store, pure=False)()


def _store_once(
    writes: Sequence[Write],
    receipt: Receipt,
    check_labels: CheckLabels,
    stripes: Sequence[Place],
    _inputs: _computation.Inputs,
) -> None:
    if not writes:
        return
    pool = writes[0].array.pool

    def store() -> None:
        with Revision(pool, gate) as revision, open_batch(pool, revision, writes, stripes) as batch:
            store_chunks(writes, batch)
            for each in writes:
                each.expect(revision)
            check_labels(revision)
            revision.leave_receipt(receipt.name)
            revision.commit()

    with _computation.task() as gate, outliving_its_node():
        receipt.once(store, lambda: all(each.is_untouched() for each in writes))
        _wait_until_shown(writes[0].array)


def _wait_until_shown(array: Array) -> None:
    """A large commit leaves its receipt first. A repeat that finds that must not return yet."""
    with contextlib.suppress(Error):  # An error would say that the write had not been made.
        array._is_written(())


@dataclass(frozen=True)
class _Variable:
    """A new variable as tasks know it. It must not refer to its values."""

    array: Array
    codec: Codec
    edges: Sequence[Sequence[int]]
    """Where its chunks start and end, along each axis."""

    @classmethod
    def of(cls, write: Write) -> _Variable:
        """The one that a write fills."""
        edges = [[0, *accumulate(lengths)] for lengths in write.source.variable.chunks or ()]
        return cls(write.array, write.source.codec, edges)

    @property
    def place(self) -> Place:
        """All its chunks. Rows may have been appended behind them."""
        return Place(self.array, tuple(slice(ends[-1]) for ends in self.edges), 0)

    def index_of(self, block: Sequence[int]) -> Slices:
        """Where one of its chunks lies."""
        return tuple(slice(*ends[at : at + 2]) for ends, at in zip(self.edges, block, strict=True))

    def expect(self, revision: Revision, since: int) -> None:
        """After any truncation, its rows may be those of other times."""
        revision.expect(self.array._id, truncation=0, overwrite=since)

    def spec(self, name: str) -> dict[str, Any]:
        """Of an array that is laid out like it."""
        dtype = self.array.dtype
        return {
            "name": name,
            "shape": [ends[-1] for ends in self.edges],
            "dtype": _encoding.encode_dtype(dtype),
            "item_bytes": dtype.itemsize,
            "scratch": self.array.scratch,
            "attrs": "{}",
            "fill": [*self.array._fill],
        }


@dataclass(frozen=True)
class _Attempt:
    """What the first task has made. Each run of that task makes another."""

    since: int
    """The version that it noted."""
    arrays: Sequence[Array]
    """The hidden ones, by the numbers of their variables."""
    is_doubtful: bool
    """Whether the write may have been made before, and its receipt have expired."""


@dataclass(frozen=True)
class _Stages:
    """The hidden groups of a write's attempts.

    Each is named for the write's first variable and its own version. The directory deletes it once
    that variable is deleted or overwritten (crates/saltpan-directory/src/commands/abandoned.rs).
    """

    pool: Pool
    first_id: int

    def new_name(self, since: int) -> str:
        """For one more."""
        return f"{self._start}{since}-{secrets.token_hex(8)}"

    def arrays(self) -> dict[int, tuple[Array, int]]:
        """Every hidden array by its id, with the version of its attempt."""
        listed = self.pool._connection().list_staged(self._start).arrays
        named = ((info, self._since(info.name)) for info in listed)
        return {it.id: (Array(self.pool, it), since) for it, since in named if since is not None}

    def delete_older(self, than: int) -> None:
        """Delete those of the attempts that began before a version."""
        for home in self.pool._connection().list_staged(self._start).groups:
            if (self._since(home.name) or than) < than:
                with contextlib.suppress(NotFound, PermissionDenied):
                    self.pool.delete(home.name, recursive=True)

    @property
    def _start(self) -> str:
        return f"{RESUMABLE_PREFIX}for-{self.first_id}-"

    def _since(self, name: str) -> int | None:
        """Anyone can make a name that starts like them."""
        digits = name.removeprefix(self._start).partition("-")[0]
        return int(digits) if digits.isdecimal() else None


class _Steps:
    """The tasks of a write that has only new variables."""

    def __init__(
        self, writes: Sequence[Write], receipt: Receipt, check_labels: CheckLabels
    ) -> None:
        self._variables = [_Variable.of(each) for each in writes]
        self._receipt, self._check_labels = receipt, check_labels
        self._pool: Pool = writes[0].array.pool
        self._stages = _Stages(self._pool, writes[0].array._id)

    def graph(self, sources: Sequence[Any]) -> Delayed:
        """All of them, given the Dask array of each variable."""
        token = secrets.token_hex(16)
        first = delayed(self.begin, name=f"begin-store-{token}", pure=False)()
        stored = [
            source.map_blocks(
                partial(_store_chunk, self._stages, self._receipt, number, variable),
                first,
                name=f"store-{token}{number}",
                meta=source._meta,
            )
            for number, (variable, source) in enumerate(zip(self._variables, sources, strict=True))
        ]
        keys = [[(it.name, *block) for block in np.ndindex(*it.numblocks)] for it in stored]
        # It depends on the first task too, so that Dask neither fuses that nor forgets its result.
        tasks: Any = {(last := f"commit-store-{token}"): (self.finish, first.key, keys)}
        graph = HighLevelGraph.from_collections(last, tasks, dependencies=[first, *stored])
        # As one graph, so that variables share their inputs and the first task.
        return Delayed(last, dict(dask.array.optimize(graph, [last])))  # type: ignore[no-untyped-call]

    def begin(self) -> _Attempt | None:
        """The first task. It gives nothing if the write has been made."""
        with _hidden_step(self._pool, self._receipt):
            since = self._pool._connection().version()
            if self._receipt.exists():
                return None
            home, revision = self._stages.new_name(since), Revision(self._pool)
            names = [f"{home}/{number}" for number in range(len(self._variables))]
            # What is sure to refuse the last task is raised before any chunk is computed.
            self._check_labels(revision)
            revision.edit("CreateGroup", name=home, mode=0o700)
            for name, variable in zip(names, self._variables, strict=True):
                variable.expect(revision, since)
                revision.edit("CreateArray", spec=variable.spec(name), mode=0o600)
            revision.commit()
            return _Attempt(since, [*map(self._pool.open, names)], self._receipt.may_have_expired())
        return None

    def finish(self, _attempt: object, places: Sequence[Sequence[int | None]]) -> None:
        """The last task. `places` has what each chunk's task gave, by variable."""
        with _computation.task() as gate, outliving_its_node():
            with _unless_made(self._receipt), Revision(self._pool, gate) as revision:
                hidden = self._stages.arrays()
                if any(id not in hidden for ids in places for id in ids):
                    raise Refused(_GONE)
                for variable, ids in zip(self._variables, places, strict=True):
                    arrays, versions = zip(
                        *(hidden[id] for id in ids if id is not None), strict=True
                    )
                    variable.expect(revision, min(versions))
                    revision.move_bytes(_gather(variable, arrays)._id, variable.array._id)
                with open_batch(self._pool, revision, (), [it.place for it in self._variables]):
                    self._check_labels(revision)
                    revision.leave_receipt(self._receipt.name)
                    revision.commit()
            _wait_until_shown(self._variables[0].array)


def _store_chunk(
    stages: _Stages,
    receipt: Receipt,
    number: int,
    variable: _Variable,
    values: Any,
    attempt: _Attempt | None,
    block_id: Any = None,
) -> int | None:
    """A chunk's task. It gives the id of the array that has the chunk."""
    if attempt is None:
        return None
    hidden, index = attempt.arrays[number], variable.index_of(block_id)
    raw = variable.codec.encode(np.asanyarray(values))
    with _hidden_step(stages.pool, receipt):
        is_risky = attempt.is_doubtful and not _reverts_nothing(variable.array, index, raw)
        if is_risky and not receipt.exists():
            raise receipt.doubt()
        try:
            _assign(hidden, index, raw)
        except NoSpace:
            # Computations that have failed may have left their chunks.
            stages.delete_older(attempt.since)
            _assign(hidden, index, raw)
    return hidden._id


def _assign(array: Array, index: Slices, raw: NDArray[Any]) -> None:
    try:
        if raw.size:
            array._assign(array.write(index), raw)
    except Refused:
        array._describe()  # If it has been deleted, that is the error to give.
        raise


def _reverts_nothing(array: Array, index: Slices, raw: NDArray[Any]) -> bool:
    if not array._is_written(index):
        return True
    return bool(array[index].tobytes() == np.asarray(raw, array.dtype).tobytes())


def _gather(variable: _Variable, arrays: Sequence[Array]) -> Array:
    """One hidden array with all the chunks, given that of each.

    They differ if the first task's result was lost with a worker, and Dask ran that task again.
    """
    ((most, _),) = Counter(arrays).most_common(1)
    blocks = np.ndindex(*(len(ends) - 1 for ends in variable.edges))
    for block, array in zip(blocks, arrays, strict=True):
        index = variable.index_of(block)
        # No lock ties a chunk to this write, so a rebuild of the directory may have lost it.
        if all(each.start < each.stop for each in index) and not array._is_written(index):
            raise Refused(_GONE)
        if array is not most:
            _assign(most, index, np.asarray(array[index]))
    return most


@contextlib.contextmanager
def _hidden_step(pool: Pool, receipt: Receipt) -> Iterator[None]:
    """Whatever becomes of it, nothing that users see has changed."""
    with Revision(pool), outliving_its_node(), _unless_made(receipt):
        yield


@contextlib.contextmanager
def _unless_made(receipt: Receipt) -> Iterator[None]:
    """A step that fails is not needed if another run has made the write."""
    try:
        with receipt.excusing():
            yield
    except NotFound as error:
        raise Refused(_GONE) from error
