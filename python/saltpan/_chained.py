"""Refusing `array[0][1] = 5` and `attrs["h"].append(1)`, which change a copy that nothing keeps.

The copy is a plain `ndarray`, and `x = array[0]; x[1] = 5` is ordinary work, so only the caller's
code tells the two apart. Each instruction has the span of its expression in the source. An index
whose span is the start of an assignment's target gives what that assignment changes.
"""

import dis
import functools
import sys
from collections import defaultdict
from itertools import pairwise
from types import CodeType
from typing import Any

from saltpan._sealed import seal

_INDEXING = ("BINARY_SUBSCR", "BINARY_SLICE", "BINARY_OP")
_STORING = ("STORE_SUBSCR", "STORE_SLICE", "STORE_ATTR", "DELETE_SUBSCR")
_LOOKING_UP = ("LOAD_METHOD", "LOAD_ATTR")
_CALLING = ("CALL", "CALL_KW")
_IN_PLACE_METHODS = (
    *("fill", "put", "setfield", "sort"),
    *("append", "clear", "extend", "insert", "remove", "reverse", "update"),
)
"""Not `partition`, with which strings are split."""
_TAKING_METHODS = ("pop", "popitem", "setdefault")
"""They also give a value, so they count only behind indexes and `get`: not in `.split().pop()`."""
_LOST = (
    "indexing a saltpan array gives a copy, so this change would be lost; assign with one "
    "index, as in `array[0, 1] = 5`, or change a view: `with array.update() as x`"
)


class ReadOnlyRows:
    """What a loop over an array takes its rows from, so that `row[:] = 1` raises.

    Python's own iterator over it can be pickled, unlike a generator, so a job can check its place.
    """

    def __init__(self, array: Any) -> None:
        self._array = array

    def __len__(self) -> int:
        return len(self._array)

    def __getitem__(self, position: int) -> Any:
        row = seal(self._array[position, ...])
        return row if row.ndim else row[()]


def check_copy_is_kept(problem: str = _LOST, *, is_call: bool = False) -> None:
    """For a `__getitem__`, or a call, that gives a copy. Raises if its caller only changes that."""
    caller = sys._getframe(1).f_back
    givers = _CALLING if is_call else _INDEXING
    if caller is not None and caller.f_lasti in _changed_copies(caller.f_code, givers):
        raise TypeError(problem)


def is_augmented_assignment() -> bool:
    """For a `__setitem__`: whether its caller's statement is like `array[0] += 1`."""
    caller = sys._getframe(1).f_back
    return caller is not None and caller.f_lasti in _augmented_stores(caller.f_code)


@functools.lru_cache(maxsize=1024)
def _augmented_stores(code: CodeType) -> frozenset[int]:
    """The offsets of the instructions that store what an operator in place has given."""
    steps = (it for it in dis.get_instructions(code) if it.opname not in ("SWAP", "EXTENDED_ARG"))
    return frozenset(
        offset
        for last, each in pairwise(steps)
        if each.opname in _STORING and last.opname == "BINARY_OP" and last.argrepr.endswith("=")
        for offset in _with_caches(code, each.offset)
    )


@functools.lru_cache(maxsize=1024)
def _changed_copies(code: CodeType, givers: tuple[str, ...]) -> frozenset[int]:
    """The offsets of the instructions of these names whose result is only to be changed."""
    indexes: list[tuple[int, tuple[int, ...], tuple[int, ...]]] = []
    target_ends, found = defaultdict(list), set()
    chains: dict[tuple[int, ...], list[int]] = defaultdict(list)  # The givers in `x[a][b]`.
    last: tuple[int, ...] = ()
    for each in dis.get_instructions(code):
        span = [number for number in each.positions or () if number is not None]
        if len(span) < 4 or each.opname == "EXTENDED_ARG":
            continue
        start, end = (*span[::2],), (*span[1::2],)
        method = each.argval if each.opname in _LOOKING_UP else None
        is_operator = each.opname == "BINARY_OP" and each.argrepr != "[]"
        if each.opname in givers and not is_operator:
            indexes.append((each.offset, start, end))
            chains[start].append(each.offset)
        elif each.opname in _STORING or method in _IN_PLACE_METHODS:
            target_ends[start].append(end)
        elif method in _TAKING_METHODS:
            found.update(chains[last])
        elif is_operator or method not in (None, "get"):
            chains.pop(start if is_operator else last, None)
        last = start
    found |= {at for at, start, end in indexes if any(it > end for it in target_ends[start])}
    return frozenset(each for at in found for each in _with_caches(code, at))


def _with_caches(code: CodeType, offset: int) -> range:
    """Once Python has specialised an instruction, a frame may point at the caches behind it."""
    raw, end = code.co_code, offset + 2
    while raw[end] == dis.opmap["CACHE"]:
        end += 2
    return range(offset, end, 2)
