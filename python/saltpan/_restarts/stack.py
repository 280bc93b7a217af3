"""The frames that run a loop of steps: their variables, and which of those may still be read."""

import gc
import inspect
import itertools
import random
import sys
from collections.abc import Collection, Iterator
from datetime import date
from pathlib import PurePath
from types import CodeType, FrameType, GeneratorType
from typing import Any, NamedTuple

import numpy as np

from saltpan._native import hash_bytes
from saltpan._node import Node
from saltpan._restarts.flow import Flow, Reads, Site, Way, flow_of
from saltpan._restarts.handles import is_within
from saltpan._restarts.modules import is_own, namespace, own_modules, own_packages

Key = tuple[str, ...]
"""A variable: its scope, its name, and any attributes."""
Place = tuple[tuple[str, Site], ...]
"""Where a loop is: the scope and the site of each frame, from the outermost."""

HIDDEN = "<hidden>"
"""The scope of what a loop keeps in no variable, as `enumerate` does its count."""
TEAM = "<team>"
"""That of the attributes which the program has given its team."""
_GENERATORS = "<random>"
"""That of the global random generators."""
_SEVERAL = "several statements"

_GO_BETWEENS = (
    *("saltpan.teams", "rich", "tqdm"),
    *("asyncio", "concurrent", "distributed", "matplotlib", "multiprocessing.pool", "threading"),
)
"""Modules that hand a loop's steps on, or call for them, and are not the program's for that."""
_MAPPING_LIBRARIES = ("concurrent", "joblib", "multiprocessing", "numpy", "pandas", "xarray")
_TUPLE_ITERATOR: type = type(iter(()))


class Maker(NamedTuple):
    """The call that has made a loop, which may be run elsewhere."""

    frame_id: int
    code: CodeType
    offset: int


class _Frame(NamedTuple):
    frame: FrameType | None
    flow: Flow
    at: int
    module: str

    @classmethod
    def of(cls, frame: FrameType) -> "_Frame":
        flow = flow_of(frame.f_code)
        return cls(frame, flow, flow.index(frame.f_lasti), _module(frame))

    def parameters(self) -> tuple[str, ...]:
        assert self.frame is not None
        given = inspect.getargs(self.frame.f_code)
        return tuple(filter(None, (*given.args, given.varargs, given.varkw)))

    def is_mapped(self) -> bool:
        """Whether the like of `map` has called it back, with one item of several."""
        assert self.frame is not None
        if (back := self.frame.f_back) is None:
            return False
        if not is_own(_module(back)):
            return _module(back).partition(".")[0] in _MAPPING_LIBRARIES
        caller = _Frame.of(back)
        return caller.flow.is_for(caller.at) or caller.flow.may_iterate(caller.at)

    def is_called_back(self) -> bool:
        """Whether code that cannot be seen has called it, as `map` does, and may do so again."""
        assert self.frame is not None
        name, back = self.frame.f_code.co_name, self.frame.f_back
        if name.startswith("<") and name != "<lambda>":
            return False
        if back is None or not is_own(_module(back)):
            return True
        caller = _Frame.of(back)
        if (callee := caller.flow.callee(caller.at)) in (None, name):
            return callee is None
        called = caller.variables().get(callee, back.f_globals.get(callee))
        return not is_own(getattr(called, "__module__", None))

    def variables(self) -> dict[str, Any]:
        assert self.frame is not None
        given = self.frame.f_locals
        found, is_function = dict(given), self.frame.f_code.co_flags & inspect.CO_OPTIMIZED
        if is_function and sys.version_info < (3, 13) and not self.flow.looks_names_up:
            given.clear()  # This copy would keep the values alive until the next step.
        return found


class Liveness(NamedTuple):
    """Which variables the program may read before it assigns them."""

    frames: dict[str, Reads]
    has_hidden: bool
    has_others: bool

    def may_read(self, key: Key) -> bool:
        """Whether its value may matter."""
        if key[0] in self.frames:
            return key[1] in self.frames[key[0]].possible
        return self.has_hidden if key[0] == HIDDEN else self.has_others or key[0] == TEAM

    def needs(self, key: Key) -> bool:
        """Whether it matters that it is bound."""
        if key == (HIDDEN, _SEVERAL):  # A restart has yet to reach the second.
            return True
        return key[0] in self.frames and key[1] in self.frames[key[0]].needed


class Stack:
    """The program's frames, at the moment when it asks a loop for a step.

    Attributes:
        place: Where the loop is.
    """

    def __init__(self, loop: FrameType, maker: Maker) -> None:
        """`loop` is the loop's own frame."""
        frames = list(_callers(loop))
        count = next((n + 1 for n, it in enumerate(frames) if not _is_iterator(it)), len(frames))
        drivers = [it for it in frames[:count] if not is_within(_module(it), *_GO_BETWEENS)]
        own_packages.update({_module(it).partition(".")[0] for it in drivers} - {"saltpan"})
        own = [*drivers, *(it for it in frames[count:] if is_own(_module(it)))]
        self._frames = {_scope(it, depth): _Frame.of(it) for depth, it in enumerate(own[::-1])}
        self.place: Place = tuple((k, it.flow.site(it.at)) for k, it in self._frames.items())
        self._modules = set(own_modules())
        self._called_back = {scope for scope, it in self._frames.items() if it.is_called_back()}
        held = (pair for it in self._frames.values() for pair in it.variables().items())
        self._iterators = frozenset(name for name, it in held if hasattr(type(it), "__next__"))

        driving = list(self._frames.values())[len(own) - len(drivers) :]
        flow = flow_of(maker.code)
        made_at = maker.code.co_qualname, flow.site(flow.index(maker.offset))
        self._origin = *self.place[: len(own) - len(drivers)], made_at
        collectors = {name for it in driving if (name := it.flow.collector(it.at))}
        is_bare = count == 1 and any(
            id(it.frame) == maker.frame_id and it.flow.source(it.at) == it.flow.index(maker.offset)
            for it in driving
        )
        wrappers = set() if is_bare else _wrappers([loop, *frames[:count]])
        self._hidden = collectors | {f"`{it.__name__}`" for it in wrappers - {itertools.chain}}
        self._is_direct = [it.flow.is_for(it.at) for it in driving] == [True]
        self._is_direct &= itertools.chain not in wrappers
        """Whether the `for` statement ends with this loop."""
        self._is_chained = itertools.chain in wrappers
        self._collects = bool(collectors)

    def identity(self) -> int:
        """Stands for the loop's place, and for the turn of each `for` statement around it."""
        turns: list[Any] = []
        for it in self._frames.values():
            if names := it.flow.loop_targets(it.at):
                turns += map(label_of, map(it.variables().get, names))
        return hash_bytes(repr((self._origin, turns)).encode(), 0)

    def new_modules(self) -> list[str]:
        """The program's modules that have been imported since the loop was entered."""
        return [name for name in own_modules() if name not in self._modules]

    def items(self) -> Iterator[tuple[Key, Any]]:
        """The items of the `for` loops around it, and the arguments of other recurring calls."""
        is_in_while = False
        for scope, it in self._frames.items():
            targets = it.flow.loop_targets(it.at)
            is_mapped = scope in self._called_back and it.is_mapped()
            given = it.parameters() if is_in_while or is_mapped else ()
            for name, value in it.variables().items() if given or targets else ():
                if name in targets or (name in given and (is_mapped or _is_name(value))):
                    yield (scope, name), value
            is_in_while = it.flow.may_recur(it.at) and not targets

    def turns(self) -> Iterator[tuple[Key, str]]:
        """The names and numbers that a `while` around the loop has chosen for it to work on."""
        live = self.liveness(is_done=False)
        for scope, it in self._frames.items():
            names = it.flow.set_by_while(it.at)
            for name, value in it.variables().items() if names else ():
                is_used = live.may_read((scope, name)) or scope != self.place[-1][0]
                if name in names and _is_name(value) and is_used:
                    yield (scope, name), label_of(value)

    def variables(self) -> Iterator[tuple[Key, Any]]:
        """Those of the frames and of the program's modules, and the global random generators."""
        scopes = {name: namespace(name) for name in own_modules() if name not in self._frames}
        scopes |= {scope: it.variables() for scope, it in self._frames.items()}
        for scope, values in scopes.items():
            for name, value in values.items():
                if name.isidentifier() and not (name.startswith("__") and name.endswith("__")):
                    yield (scope, name), value
        yield (_GENERATORS, "random"), hash(random.getstate()[1])
        yield (_GENERATORS, "numpy.random"), np.random.get_state(legacy=False)  # noqa: NPY002

    def hidden(self, *, is_asking: bool = False) -> list[Key]:
        """What the loop's wrappers keep from step to step.

        With `is_asking`, the program wants its next step now, and must be where it got the first.
        """
        for frame, flow, at, _ in self._frames.values() if is_asking else ():
            if frame and frame.f_code.co_name != "__next__" and flow.has_left(at, frame.f_lasti):
                self._hidden.add(_SEVERAL)
                self._collects = True
        return [(HIDDEN, name) for name in sorted(self._hidden)]

    def liveness(self, *, is_done: bool | None = None) -> Liveness:
        """From the start of the next step, or else from the loop's end, or from either."""
        reads = {k: it.flow.reads(it.flow.after(it.at)) for k, it in self._frames.items()}
        if not self._is_chained:
            for scope, it in list(self._frames.items())[-1:]:
                reads[scope] = it.flow.reads(it.flow.after(it.at, is_done=is_done))
        return Liveness(reads, not is_done or self._collects or not self._is_direct, True)

    def liveness_until(self, places: Collection[Place]) -> Liveness:
        """From the loop's end until the next loop, which is at one of these places."""
        if self._is_direct:
            *outer, (scope, last) = self._frames.items()
            is_near = all(it[:-1] == self.place[:-1] and it[-1][0] == scope for it in places)
            # A way that comes back to this loop ends there too, and not after its body.
            until = last.flow.find(frozenset(it[-1][1] for it in (*places, self.place)))
            may_recur = self._called_back or any(it.flow.may_recur(it.at) for _, it in outer)
            if is_near and not (may_recur and last.flow.way(last.at, None, until)):
                reads = last.flow.reads(
                    last.flow.after(last.at, is_done=True), until, self._iterators
                )
                whole = self.liveness(is_done=True)
                others = whole.frames if reads.calls else {}
                return Liveness(others | {scope: reads}, whole.has_hidden, reads.calls)
        return self.liveness(is_done=True)

    def uses_until(self, later: "Stack") -> set[tuple[str, str, str | None]] | None:
        """What the code from the loop's end to the next loop reads, in all frames, as `Way.uses`.

        None if that is not known.
        """
        old, new = list(self._frames.items()), list(later._frames.items())

        def way(it: _Frame, after: int | None, end: int | None) -> Way | None:
            stops = frozenset(other.at for _, other in old + new if other.flow is it.flow)
            return it.flow.way(after, end, stops)

        # The program returns up to some frame, goes on in that, and calls down to the next loop.
        ways, returns = list[tuple[str, _Frame, Way]](), list[tuple[str, _Frame, Way]]()
        for depth, (scope, it) in reversed(list(enumerate(old))):
            is_kept = self.place[:depth] == later.place[:depth] and scope in later._frames
            if is_kept and (onward := way(it, it.at, later._frames[scope].at)):
                ways += [*returns, (scope, it, onward)]
                if not self._called_back.isdisjoint(dict(old[depth + 1 :])):
                    return None
                for inner, callee in new[depth + 1 :]:
                    down = way(callee, None, callee.at)
                    if down is None or inner in later._called_back:
                        return None
                    if not down.assigned.isdisjoint(callee.parameters()):
                        return None
                    ways.append((inner, callee, down))
            if not (back := way(it, it.at, None)):
                break
            returns.append((scope, it, back))
        uses = {
            (where, *use)
            for scope, it, on in ways
            for use in on.uses
            for where in (scope, it.module)
        }
        return uses if ways and self._is_direct and later._is_direct else None

    def release(self) -> None:
        """Let the frames go, which would keep their variables alive. Liveness stays known."""
        self._frames = {scope: it._replace(frame=None) for scope, it in self._frames.items()}

    def rest_of_step(self, callee: FrameType) -> list[Key] | None:
        """The variables that the loop's body assigns after a call. None if it does more."""
        driving = {it.frame: (scope, it.at) for scope, it in self._frames.items()}
        for frame, flow, at, _ in map(_Frame.of, _callers(callee)):
            scope, loop = driving.get(frame, (None, None))
            if (names := flow.rest(at, loop)) is None:
                break
            if scope is not None:
                return [(scope, name) for name in names]
        return None


def _callers(callee: FrameType) -> Iterator[FrameType]:
    frame = callee.f_back
    while frame is not None:
        yield frame
        frame = frame.f_back


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", "__main__"))


def _scope(frame: FrameType, depth: int) -> str:
    is_module = frame.f_globals is getattr(sys.modules.get(_module(frame)), "__dict__", None)
    is_module = is_module and frame.f_code.co_name == "<module>"
    return _module(frame) if is_module else f"{frame.f_code.co_qualname} {depth}"


def _is_iterator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR) or frame.f_code.co_name == "__next__"


def _wrappers(frames: list[FrameType]) -> set[type]:
    """The kinds of iterator, such as `zip`, that hold the generators of these frames."""
    held: list[Any] = [it for it in gc.get_referrers(*frames) if type(it) is GeneratorType]
    held, found = [it for it in held if it.gi_frame in frames], set[type]()
    # `chain` holds an iterator over a tuple of them, and may be wrapped itself.
    for _ in range(4):
        arguments = tuple(held)
        holders = [it for it in gc.get_referrers(*arguments) if it is not arguments] if held else []
        found |= {type(it) for it in holders if hasattr(type(it), "__next__")}
        held = [it for it in holders if type(it) in (tuple, _TUPLE_ITERATOR, itertools.chain)]
    # An iterator that is written in Python has a frame, whose variables show.
    return {
        it
        for it in found - {GeneratorType, _TUPLE_ITERATOR}
        if not inspect.isfunction(vars(it).get("__next__"))
    }


def _is_name(value: Any) -> bool:
    return isinstance(value, int | str | np.integer | PurePath | Node)


def label_of(value: Any) -> Any:
    """What tells one turn of a `for` from another, if it is plain enough to be sure of."""
    if isinstance(value, tuple):
        return list(map(label_of, value))
    if isinstance(value, Node):
        return value.name
    return str(value) if isinstance(value, int | float | str | np.generic | date | PurePath) else ""
