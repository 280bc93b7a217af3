"""The bindings in crates/saltpan-python. Calls that wait release the GIL."""

import os
from collections.abc import Callable, Sequence
from typing import Any, Literal, TypeVar, final

from numpy.typing import NDArray

from saltpan._indexing import Axis
from saltpan.transaction import Range

_T = TypeVar("_T")

VERSION: str

@final
class ArrayInfo:
    id: int
    name: str
    shape: list[int]
    dtype: str
    item_bytes: int
    scratch: bool
    attrs: str
    fill: bytes
    owner: int
    group: int
    mode: int

@final
class SnapshotInfo:
    name: str
    owner: int
    version: int
    arrays: list[ArrayInfo]

@final
class Connection:
    pool_id: str
    node: int
    memory_bytes: int
    def __new__(cls, dir: str | os.PathLike[str] | None, node: int | None) -> Connection: ...
    def create(self, spec: str, mode: int | None) -> ArrayInfo: ...
    def change(self, change: str) -> str: ...
    def open(self, name: str) -> ArrayInfo: ...
    def snapshots(self) -> list[SnapshotInfo]: ...
    def list(self, prefix: str) -> Sequence[ArrayInfo]: ...
    def outcome(self, id: str) -> Literal["committed", "refused"]: ...
    def account(self) -> dict[str, int]: ...
    def wait_for_change(
        self, array: int, axes: Sequence[Axis], since: int, timeout: float | None
    ) -> int: ...
    def begin(
        self, ranges: Sequence[Range], at: int | None, timeout: float | None
    ) -> Transaction: ...

class Scope:
    def __exit__(self, kind: object, error: object, traceback: object, /) -> None: ...

@final
class Transaction:
    id: str
    version: int
    shapes: list[list[int]]
    def describe(self, listed: Sequence[ArrayInfo]) -> list[ArrayInfo]: ...
    def view(self, range: int) -> View: ...
    def locate(self, range: int) -> list[tuple[int, int]]: ...
    def read_into(self, range: int, offset: int, out: NDArray[Any]) -> None: ...
    def write_from(self, range: int, offset: int, data: NDArray[Any]) -> None: ...
    def commit(self) -> tuple[int, list[int]]: ...
    def abort(self) -> None: ...

@final
class View:
    address: int
    def __buffer__(self, flags: int, /) -> memoryview: ...
    def pin(self, start: int, stop: int) -> PinnedSpan: ...

@final
class PinnedSpan:
    def release(self) -> None: ...

@final
class Spilling:
    def __new__(cls, connection: Connection, heap_share_bytes: int) -> Spilling: ...

def allocate_copy(connection: Connection, heap_share_bytes: int, make: Callable[[], _T]) -> _T: ...
def is_spilling() -> bool: ...
def spill_holding(address: int) -> View | None: ...
