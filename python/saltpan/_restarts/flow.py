"""What a function may do next, from its bytecode: above all, which variables it may still read.

Any mention of a name that is not known to be an assignment counts as a read. So bytecode that this
does not know makes it find more reads, and never fewer.
"""

import bisect
import builtins
import dis
import functools
import itertools
import re
from collections.abc import Collection, Iterable, Iterator
from types import CodeType
from typing import NamedTuple

Site = tuple[str, int]
"""What an instruction calls or does, and how many like it come before. Other edits leave it."""

_CALLS = frozenset(["CALL", "CALL_KW", "CALL_FUNCTION_EX"])
_STORES = frozenset(["STORE_FAST", "STORE_NAME", "STORE_GLOBAL", "STORE_DEREF"])
_JUMPS = frozenset(["JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"])
_RETURNS = frozenset(["RETURN_VALUE", "RETURN_CONST"])
_ENDS = _JUMPS | _RETURNS | {"RAISE_VARARGS", "RERAISE"}
_IDLE = frozenset(["EXTENDED_ARG", "NOP", "END_FOR", "POP_ITER", "POP_TOP"])
_LOADS = frozenset(["LOAD_FAST", "LOAD_FAST_CHECK", "LOAD_NAME", "LOAD_GLOBAL", "LOAD_DEREF"])
_ATTRIBUTES = frozenset(["LOAD_ATTR", "LOAD_METHOD"])
_COLLECTS = frozenset(["LIST_APPEND", "SET_ADD", "MAP_ADD"])
_COMPREHENSIONS = frozenset(["<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>"])
_LOOKUPS = frozenset(["locals", "globals", "dir", "eval", "exec"])
_OUTPUT = frozenset(["print", "debug", "info", "warning"])
_HARMLESS = _OUTPUT | {"steps", "once", "barrier", "range"}
_CONSUMERS = frozenset([*dir(builtins), "deque", "extend", "fromiter", "join", "reduce", "update"])
_PLAIN_ITERABLES = _HARMLESS | {
    *("arange", "enumerate", "items", "keys", "len", "linspace", "list", "reversed", "sorted"),
    *("tqdm", "tuple", "values", "zip"),
}


class Reads(NamedTuple):
    """The variables whose present values some stretch of code may read.

    Attributes:
        possible: All of them.
        needed: Those that it would miss if they were unbound.
        calls: Whether it calls other code, which may read that code's own.
    """

    possible: frozenset[str]
    needed: frozenset[str]
    calls: bool


class Way(NamedTuple):
    """What the code does on all the ways from one instruction to others.

    Attributes:
        uses: The variables that it reads, each with the attribute that it takes, if that is all.
        assigned: Those that it assigns.
    """

    uses: frozenset[tuple[str, str | None]]
    assigned: frozenset[str]


@functools.lru_cache(1024)
def flow_of(code: CodeType) -> "Flow":
    """It is worked out once."""
    return Flow(code)


class Flow:
    """One code object's control flow. An instruction is named by its index."""

    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        self._code, self._all = code, list(bytecode)
        self._offsets = [it.offset for it in self._all]
        self._names = [_names(it) for it in self._all]
        self._next = [list(self._successors(at)) for at in range(len(self._all))]
        self._handlers: dict[int, int] = {}
        for entry in bytecode.exception_entries:  # type: ignore[attr-defined]
            first, handler = self.index(entry.start), self.index(entry.target)
            covered = range(first, bisect.bisect_left(self._offsets, entry.end))
            self._handlers |= dict.fromkeys(covered, handler)
            self._mind_transaction(first, handler)
        self._shared = frozenset([*code.co_freevars, *_read_by_functions(code), *_in_queries(code)])
        self.looks_names_up = any(
            it.argval in _LOOKUPS or (it.argval == "vars" and "CALL" in after.opname)
            for it, after in itertools.pairwise(self._all)
            if it.opname in ("LOAD_NAME", "LOAD_GLOBAL")
        )
        self.reads = functools.cache(self._reads)
        self.find = functools.cache(self._find)
        self.may_recur = functools.cache(self._may_recur)
        self.set_by_while = functools.cache(self._set_by_while)
        self.way = functools.cache(self._way)
        self.callee = functools.cache(self._callee)
        self.site = functools.cache(self._site)
        self.loop_targets = functools.cache(self._loop_targets)

    def index(self, offset: int) -> int:
        """That of the instruction at a frame's `f_lasti`."""
        at = bisect.bisect_right(self._offsets, offset) - 1
        while self._all[at].opname in ("PRECALL", "EXTENDED_ARG"):
            at += 1
        return at

    def has_left(self, at: int, offset: int) -> bool:
        """Whether a frame is elsewhere in the source. A `while` has two copies of its test."""
        return self._all[self.index(offset)].positions != self._all[at].positions

    def is_for(self, at: int) -> bool:
        """Whether it takes a `for` statement's next item."""
        return self._all[at].opname == "FOR_ITER"

    def may_iterate(self, at: int) -> bool:
        """Whether it looks as if it ran through an iterator, and not as if it made one call."""
        is_call = self._all[at].opname in _CALLS
        return not is_call or self._callee(at) in _CONSUMERS

    def after(self, at: int, *, is_done: bool | None = None) -> tuple[int, ...]:
        """What may come next. For a `for`, `is_done` says whether its iterator has ended."""
        if is_done is None or not self.is_for(at):
            return tuple(self._next[at])
        return (self._next[at][is_done],)

    def source(self, at: int) -> int | None:
        """The call whose result a `for` or `yield from` runs through, if it is a call's."""
        before = [it for it in range(max(at - 6, 0), at) if self._all[it].opname not in _IDLE]
        distance = {"FOR_ITER": 2, "SEND": 3}.get(self._all[at].opname, 7)
        found = before[-distance] if distance <= len(before) else None
        return found if found is not None and self._all[found].opname in _CALLS else None

    def collector(self, at: int) -> str | None:
        """What takes items from an iterator here, if that keeps something in no variable."""
        kind = self._all[at].opname
        if kind == "SEND":
            return None
        if self._callee(at) in ("next", "__next__"):
            return "`next` inside a `for`" if self._loops_around(at) else None
        if kind != "FOR_ITER":
            return f"`{callee}`" if (callee := self._callee(at)) else "an expression"
        for inner in self._body(at):
            # A comprehension's result lies on the stack under the iterators of its loops.
            if self._all[inner].opname in _COLLECTS:
                loops = [it for it in self._loops_around(inner) if it >= at]
                if (self._all[inner].arg or 0) > len(loops):
                    return "a comprehension"
        return None

    def _way(self, after: int | None, end: int | None, stops: frozenset[int]) -> Way | None:
        """From a call or a loop's end, or else the start, to an instruction, or else a `return`.

        It passes none of `stops`, and no loop of steps. None if there is no such way. What the call
        at `end` is only handed is not used.
        """
        starts = (0,) if after is None else self.after(after, is_done=True)
        stops = stops.union(filter(self._has_steps, range(len(self._all))))
        among = self._reachable(starts, stops, with_errors=True)
        returns = (it for it in among if self._all[it].opname in _RETURNS)
        if not (ends := frozenset(returns if end is None else among & {end})):
            return None
        uses, assigned = set[tuple[str, str | None]](), set[str]()
        for at in self._leading_to(ends, among - stops) - ends:
            read, written = self._names[at]
            assigned |= written
            uses |= {(name, None) for it in self._held(at) for name in self._names[it][0]}
            if read and (end is None or not self._is_handed(at, end)):
                then = self._all[at + 1]
                is_part = self._all[at].opname in _LOADS and then.opname in _ATTRIBUTES
                uses |= {(name, then.argval if is_part else None) for name in read}
        hidden = _in_queries(self._code)
        if self.looks_names_up:
            hidden += [*self._code.co_varnames, *self._code.co_names, *self._code.co_cellvars]
        return Way(frozenset(uses | {(name, None) for name in hidden}), frozenset(assigned))

    def _held(self, at: int) -> range:
        """The expression that has made the iterator or the context which an instruction resumes.

        Code in such an object may use, only now, all that the expression has mentioned.
        """
        own = self._all[at]
        opener = "GET_ITER" if own.opname == "FOR_ITER" else "BEFORE_WITH"
        is_exit = own.opname in _CALLS and self._callee(at) is None
        for end in range(at - 1, 0, -1) if self.is_for(at) or is_exit else ():
            if (self._all[end].opname, self._all[end].positions) == (opener, own.positions):
                start = end
                while start and _has(own.positions, self._all[start - 1].positions):
                    start -= 1
                return range(0) if self._callee(end - 1) == "range" else range(start, end)
        return range(0)

    def _has_steps(self, at: int) -> bool:
        """Whether it is plainly a loop over `team.steps` or `team.once`."""
        call = self.source(at) if self.is_for(at) else None
        if call is None or self._callee(call) not in ("steps", "once"):
            return False
        start = _start(self._all[call].positions)
        return any(it.argval == "team" and _start(it.positions) == start for it in self._all[:call])

    def _is_handed(self, at: int, call: int) -> bool:
        """Whether a variable is itself the callee of a call, its receiver, or an argument."""
        own, whole = self._all[at].positions, self._all[call].positions
        if self._all[at].opname not in _LOADS or self._all[call].opname not in ("CALL", "CALL_KW"):
            return False
        if at > call or not _has(whole, own):
            return False
        is_receiver = _start(own) == _start(whole) and self._all[at + 1].opname in _ATTRIBUTES
        later = self._all[at + 1 + is_receiver : call]
        idle = "PRECALL", "KW_NAMES", "PUSH_NULL", "LOAD_CONST", "EXTENDED_ARG"
        return not any(_has(it.positions, own) for it in later if it.opname not in idle)

    def _may_recur(self, at: int) -> bool:
        """Whether it is in a loop."""
        return at in self._reachable(self._next[at], ())

    def _find(self, sites: frozenset[Site]) -> frozenset[int]:
        """The instructions that have these sites."""
        kinds = _CALLS | {"FOR_ITER", "SEND"}
        found = (at for at, it in enumerate(self._all) if it.opname in kinds)
        return frozenset(at for at in found if self.site(at) in sites)

    def rest(self, at: int, loop: int | None) -> frozenset[str] | None:
        """The variables that are assigned from here to the end of the loop's body, or of the code.

        None if that does more than assign variables and print.
        """
        stops, end = set(), None
        if loop is not None:
            if not self.is_for(loop):
                return None
            end = self._straight(self._next[loop][1])
            stops = {loop} | {it for it in self._body(loop) if self._straight(it) == end}
        rest = sorted(self._reachable(self._next[at], stops) - stops)
        printed = [self._all[it].positions for it in rest if self._callee(it) in _OUTPUT]
        for it in rest:
            kind, place = self._all[it].opname, self._all[it].positions
            # The call that ends a `with` statement has no callee of its own.
            is_exit = self._all[it - 1 - (self._all[it - 1].opname == "PRECALL")].argrepr == "None"
            is_exit = is_exit and self._callee(it) is None
            is_call = kind in _CALLS and not is_exit and not any(_has(p, place) for p in printed)
            is_change = kind.startswith(("STORE_", "DELETE_")) and not any(self._names[it])
            is_in_place = kind == "BINARY_OP" and self._all[it].argrepr.endswith("=")
            leaves = loop is not None and (kind in _RETURNS or it not in self._body(loop))
            if (
                is_call
                or is_change
                or is_in_place
                or leaves
                or kind in ("YIELD_VALUE", "STORE_GLOBAL", "STORE_DEREF")
            ):
                return None
        return frozenset(name for it in rest for name in self._names[it][1])

    def _site(self, at: int) -> Site:
        def kind(it: int) -> str:
            source = self.source(it)
            return f"{self._callee(it if source is None else source)} {self._all[it].opname}"

        alike = (it for it in range(at) if self._all[it].opname == self._all[at].opname)
        return kind(at), list(map(kind, alike)).count(kind(at))

    def _loop_targets(self, at: int) -> list[str]:
        """The variables of the `for` statements around an instruction."""
        names = []
        for loop in self._loops_around(at):
            for it in self._body(loop):
                if not self._all[it].opname.startswith(("STORE_", "UNPACK_", "EXTENDED_")):
                    break
                names += sorted(self._names[it][1])
        return names

    def _set_by_while(self, at: int) -> frozenset[str]:
        """The variables that `while` statements around an instruction assign on their way to it."""
        backward = (it for it in range(at, len(self._all)) if "BACKWARD" in self._all[it].opname)
        heads = (self.index(self._all[it].argval) for it in backward)
        start = min((it for it in heads if not self.is_for(it)), default=at)
        around = set(self._loops_around(at))
        direct = (
            it
            for it in range(start, at)
            if self._names[it][1] and around.issuperset(self._loops_around(it))
        )
        return frozenset(name for it in direct for name in self._names[it][1])

    def _reads(
        self,
        starts: tuple[int, ...],
        until: frozenset[int] = frozenset(),
        iterators: frozenset[str] = frozenset(),
    ) -> Reads:
        """From `starts` on; with `until`, only on the ways to one of those instructions.

        `iterators` are the variables that may run code when a `for` takes an item from them.
        """
        ways = self._reachable(starts, until, with_errors=True)
        if until:
            ways = self._leading_to(until, ways)
        assigned, waiting = dict.fromkeys(starts, frozenset[str]()), list(starts)
        found, calls = set[str](), not until
        while waiting:
            at = waiting.pop()
            if at not in ways or at in until:
                continue
            read, written = self._names[at]
            found |= read - assigned[at]
            calls |= self._all[at].opname in _CALLS and self._callee(at) not in _HARMLESS
            for it in self._held(at) if until else ():
                found |= self._names[it][0] - assigned[at]
                calls |= not iterators.isdisjoint(self._names[it][0])
                calls |= self._all[it].opname in _CALLS and self._callee(it) not in _PLAIN_ITERABLES
            done = assigned[at] | written if written else assigned[at]
            for it in self._ways_on(at):
                if it not in assigned or not assigned[it] <= done:
                    assigned[it] = assigned[it] & done if it in assigned else done
                    waiting.append(it)
        needed = found & self._first_read(min(starts, default=0))
        if {"NameError", "UnboundLocalError"} & {*self._code.co_names}:
            needed = found.copy()
        if self.looks_names_up:
            found.update(*(written for _, written in self._names))
            needed |= found.intersection(it for it in self._code.co_consts if isinstance(it, str))
        return Reads(frozenset(found | self._shared if calls else found), frozenset(needed), calls)

    def _first_read(self, start: int) -> set[str]:
        """The names whose next mention in the text is a read."""
        is_read: dict[str, bool] = {}
        for read, written in reversed(self._names[start:]):
            is_read |= dict.fromkeys(read, True) | dict.fromkeys(written, False)
        return {name for name, it in is_read.items() if it}

    def _successors(self, at: int) -> Iterator[int]:
        instruction = self._all[at]
        if instruction.opname not in _ENDS and at + 1 < len(self._all):
            yield at + 1
        if instruction.opcode in dis.hasjrel:
            yield self.index(instruction.argval)

    def _mind_transaction(self, first: int, handler: int) -> None:
        """A `with` statement may swallow an exception and go on, but a transaction's never does."""
        if (
            self._all[first - 1].opname == "BEFORE_WITH"
            and self._callee(first - 2) == "transaction"
        ):
            test = next(it for it in range(handler, len(self._all)) if len(self._next[it]) > 1)
            del self._next[test][1]

    def _ways_on(self, at: int) -> list[int]:
        return [*self._next[at], self._handlers[at]] if at in self._handlers else self._next[at]

    def _reachable(
        self, starts: Iterable[int], stops: Collection[int], *, with_errors: bool = False
    ) -> set[int]:
        found, waiting = set(), list(starts)
        while waiting:
            if (at := waiting.pop()) not in found:
                found.add(at)
                if at not in stops:
                    waiting += self._ways_on(at) if with_errors else self._next[at]
        return found

    def _leading_to(self, ends: frozenset[int], among: set[int]) -> set[int]:
        found, size = set(ends), 0
        while size < (size := len(found)):
            for at in sorted(among - found, reverse=True):
                if not found.isdisjoint(self._ways_on(at)):
                    found.add(at)
        return found

    def _body(self, loop: int) -> range:
        return range(loop + 1, self._next[loop][1])

    def _loops_around(self, at: int) -> list[int]:
        loops = filter(self.is_for, range(at))
        return [it for it in loops if at in self._body(it)]

    def _straight(self, at: int) -> object:
        """Where control arrives from here. The compiler copies a short way to a `return`."""
        for _ in self._all:
            if self._all[at].opname not in _IDLE | _JUMPS:
                break
            at = self._next[at][0]
        way = [(it.opname, it.argrepr) for it in self._all[at : at + 4]]
        return next((way[: n + 1] for n, (kind, _) in enumerate(way) if kind in _RETURNS), at)

    def _callee(self, at: int) -> str | None:
        """The last name in what a call calls, which begins where the call does in the source."""
        start = _start(self._all[at].positions)
        if self._all[at].opname in _CALLS and None not in start:
            for earlier in range(at - 1, -1, -1):
                it = self._all[earlier]
                if _start(it.positions) == start and it.opname.startswith(("LOAD_", "BINARY_")):
                    if it.opname.startswith("BINARY_"):
                        break
                    if it.opname != "LOAD_CONST":
                        return str(it.argval)
        return None


def _start(place: dis.Positions | None) -> tuple[int | None, int | None]:
    return (place.lineno, place.col_offset) if place else (None, None)


def _has(outer: dis.Positions | None, inner: dis.Positions | None) -> bool:
    """Whether one piece of the source lies in another."""
    if outer is None or inner is None or None in (*outer, *inner):
        return False
    ends = [(it.end_lineno, it.end_col_offset) for it in (inner, outer)]
    return _start(outer) <= _start(inner) and ends[0] <= ends[1]


def _names(instruction: dis.Instruction) -> tuple[frozenset[str], frozenset[str]]:
    """The variables that it reads, and those that it assigns."""
    kind, value, none = instruction.opname, instruction.argval, frozenset[str]()
    if isinstance(value, CodeType):
        return frozenset(outer_names(value)), none
    if not any(it in kind for it in ("_FAST", "_NAME", "_GLOBAL", "_DEREF", "_CLOSURE")):
        return none, none
    if kind in ("KW_NAMES", "IMPORT_NAME"):
        return none, none
    names = value if isinstance(value, tuple) else (value,)
    if kind in _STORES or kind == "STORE_FAST_STORE_FAST":
        return none, frozenset(names)
    if kind == "STORE_FAST_LOAD_FAST":
        return frozenset(names[1:]) - {names[0]}, frozenset(names[:1])
    return frozenset(names), none


def _in_queries(code: CodeType) -> list[str]:
    """The names in its strings, if it may give those to pandas or numexpr, which read its frame."""
    if {"query", "eval", "evaluate"}.isdisjoint(code.co_names):
        return []
    return re.findall(r"\w+", " ".join(it for it in code.co_consts if isinstance(it, str)))


def _inner_code(code: CodeType) -> list[CodeType]:
    return [it for it in code.co_consts if isinstance(it, CodeType)]


@functools.lru_cache(1024)
def outer_names(code: CodeType) -> frozenset[str]:
    """The variables of the code around it that it may read."""
    kinds = "LOAD_GLOBAL", "LOAD_NAME"
    own = frozenset(it.argval for it in dis.get_instructions(code) if it.opname in kinds)
    return own.union(code.co_freevars, _in_queries(code), *map(outer_names, _inner_code(code)))


def _read_by_functions(code: CodeType) -> Iterator[str]:
    """The variables that the functions defined in it may read, whenever those are called."""
    for inner in _inner_code(code):
        is_run_at_once = inner.co_name in _COMPREHENSIONS
        yield from _read_by_functions(inner) if is_run_at_once else outer_names(inner)
