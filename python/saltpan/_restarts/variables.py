"""Records what steps do to the program's variables, and holds a restart to that.

A restart runs the code outside the steps again, so a variable that no step has changed gets its
value again. One that a step has changed must come back through the state. Where the job resumes,
and after each loop that it skips, every such variable that may be read must be as it was then.
"""

import contextlib
import importlib
import pickle
import sys
from argparse import Namespace
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from types import FrameType, SimpleNamespace
from typing import Any, NamedTuple

from saltpan import _native
from saltpan._restarts import files
from saltpan._restarts.between import Reach
from saltpan._restarts.fingerprint import UNKNOWN, Fingerprints, forget_lazy_arrays, shared_memory
from saltpan._restarts.modules import is_own
from saltpan._restarts.stack import HIDDEN, TEAM, Key, Liveness, Place, Stack, label_of
from saltpan._team_state import State, attributes
from saltpan.array import Array
from saltpan.attributes import Attributes

_STATE_KEY = "variables"
_ATTRIBUTE_DEPTH = 3
_MAX_PARTS = 256
_MAX_FIELDS = 64
_MAX_NAMED = 5
_ABSENT = -2
_SHARING = "<sharing>"
"""Ends the key whose digest says with which others a variable shares an object."""

_AFTER_FINISH = (
    "code follows `step.finish()` in a loop's body, and a restart skips that; move it after the "
    'loop, or call `team.transient("step.finish")` if it may be left out'
)

_Mark = tuple[int, int]
"""A value's digest, and how many of its changeable parts are in the state."""


class _Sight(NamedTuple):
    mark: _Mark
    private: int
    """The digest of all of it but those parts."""


_UNBOUND, _UNSEEN = _Sight((_ABSENT, 0), _ABSENT), _Sight((UNKNOWN, 0), UNKNOWN)


@dataclass
class _Record:
    """What a rank commits with each step. Its size is bounded by that of the program's text."""

    loops: int = 0
    """How many loops had been entered."""
    latest: dict[Key, _Mark] = field(default_factory=dict)
    """The variables that the last of those has changed."""
    earlier: dict[Key, tuple[int, int, _Mark]] = field(default_factory=dict)
    """For the others: the first and the last loop that changed it, and what that left."""
    successors: dict[Place, set[Place]] = field(default_factory=dict)
    imported: dict[str, int] = field(default_factory=dict)
    """The program's modules that steps have imported, and in which loop."""
    arrays: dict[Key, str] = field(default_factory=dict)
    """The names of the arrays that variables stood for when the last loop was entered."""
    turns: dict[Key, int] = field(default_factory=dict)
    """For each of `Stack.turns`, a digest of the values that it has had."""
    drops_code: bool = False
    """Whether code that matters has followed `Step.finish`."""
    unread: dict[Place, set[Key]] = field(default_factory=dict)
    """The names for parts of the state that no code has used between a loop and the next."""
    history: files.History = field(default_factory=files.History)


class Variables:
    """Follows one rank through its loops.

    Attributes:
        transient: The names that the program has said may start afresh.
    """

    def __init__(self, native: _native.Team, state: State, extras: dict[str, Any]) -> None:
        """`extras` has the attributes that the program gives its team."""
        self.transient: set[str] = set()
        self._native, self._state, self._extras = native, state, extras
        self._stretch = files.Stretch({})
        self._reach_at_exit: Reach | None = None
        self._record, self._loops = _Record(), 0
        self._resumes_at: int | None = None
        """The last loop that an earlier attempt committed a step of."""
        self._at_entry: dict[Key, _Sight] = {}
        self._at_exit: dict[Key, _Sight] = {}
        self._last: Stack | None = None
        self._astray: dict[Key, _Mark] = {}
        """What an undisturbed run would have by now, where this one has something else."""
        self._parted: list[tuple[Key, Any, int]] = []
        """Objects that were one before the restart and are equal copies now, with digests."""
        self._born: set[Key] = set()
        """The variables that only steps have assigned, which a restart finds unbound."""
        self._must_stay: dict[Key, int] = {}
        """The digests of names for parts of the state, which a restart cannot take if they change:
        those that may be read between loops, and those that a step has put there."""
        self._arrays: dict[Key, str] = {}
        self._turns: dict[Key, int] = {}
        self._warned: set[str] = set()
        self._is_lost_for_good = False

    def read_attributes(self, stack: Stack) -> None:
        """A variable that holds an array's `attrs` has read them all, whichever the steps use."""
        for _, value, _ in self._values(stack):
            if type(value) is Attributes:
                value.copy()

    def enter(self, stack: Stack, stretch: files.Stretch) -> None:
        """The program has reached a loop, whose committed state has yet to be restored."""
        self._loops += 1
        self._stretch = stretch
        self._at_entry, before = {}, self._at_entry
        self._at_entry = now = self._look(stack)
        self._born = {key for key in self._born if self._at_exit.get(key) in (now.get(key), None)}
        now |= self._sharing(stack)
        held = ((key, it) for key, it, _ in self._values(stack) if type(it) is Array)
        self._arrays = {key: it.name for key, it in held if not it.scratch}
        for key, label in (*stack.turns(), *self._item_labels(stack)):
            self._turns[key] = _native.hash_bytes(repr(label).encode(), self._turns.get(key, 0))
        if self._last is not None:
            self._record.successors.setdefault(self._last.place, set()).add(stack.place)
            changed, unread = self._record.earlier, self._unread(self._last, stack, before)
            shared = [key for key, it in self._at_exit.items() if it.mark[1] or key in changed]
            if shared := [key for key in shared if key not in unread]:
                read = filter(self._last.liveness_until([stack.place]).may_read, shared)
                digests = {key: self._at_exit[key].mark[0] for key in read if key not in self._born}
                self._must_stay = digests | self._must_stay

    def check(self, stack: Stack, *, is_done: bool) -> None:
        """Before the loop's first step: raise `NotRepeatable` unless the program may go on."""
        if self._resumes_at is None and (saved := self._native.state(_STATE_KEY)):
            self._record = _Record(**pickle.loads(saved))
            self._resumes_at = self._record.loops
        self._at_exit = self._at_entry
        is_new = self._loops > (self._resumes_at or 0)
        if not is_new:
            self._check_variables(stack, is_done=is_done)
            self._check_files()
        if not is_done:
            self._record.history.begin(self._loops, self._stretch, is_new=is_new)

    def _check_variables(self, stack: Stack, *, is_done: bool) -> None:
        assert self._resumes_at is not None
        if self._record.drops_code and "finish" not in self.transient:
            self._native.refuse_restart(_refusal(_AFTER_FINISH))
        for module, loop in self._record.imported.items():
            if loop == self._loops:
                with contextlib.suppress(ImportError):  # The step may have changed `sys.path`.
                    importlib.import_module(module)
        expected, now = self._expected(), self._look(stack)
        # Those of the modules that were just imported were bound by a step in the first attempt.
        self._born |= {key for key in now if key[:2] not in self._at_entry}
        now |= self._sharing(stack)
        unread: Collection[Key] = ()
        live = ahead = stack.liveness(is_done=is_done)
        if self._loops < self._resumes_at:
            ahead = stack.liveness_until(self._record.successors.get(stack.place, ()))
            unread = self._record.unread.get(stack.place, ())
        self._astray = {
            key: mark
            for key, mark in expected.items()
            if live.may_read(key) and not self._is_transient(key)
            if mark[0] == UNKNOWN or not _is_as_good(now.get(key, _UNBOUND).mark, mark)
        }
        equal = {
            key for key, it in now.items() if UNKNOWN != it.mark[0] == expected.get(key, (0,))[0]
        }
        lost = [key for key in self._astray if key not in equal and ahead.may_read(key)]
        lost = [key for key in lost if key not in unread]
        if lost := [key for key in lost if key[:2] in now or ahead.needs(key)]:
            self._native.refuse_restart(_refusal(_describe(lost, now)))
        self._born |= {key for key in expected if key[:2] not in now}
        if self._loops == self._resumes_at:
            self._check_turns()
            self._watch_copies(stack, equal & self._astray.keys())
        self._at_entry = self._at_exit = now

    def commit(self, stack: Stack, *, is_last: bool, finish: FrameType | None = None) -> None:
        """Give the open step its record. If `Step.finish` ends it, `finish` is that frame."""
        self._check_copies()
        stack.hidden(is_asking=finish is None)
        record, before, now = self._record, self._at_entry, self._look(stack)
        now |= self._sharing(stack)
        if finish is not None and "finish" not in self.transient:
            assigned = stack.rest_of_step(finish)
            now |= {key: _UNSEEN for key in assigned or () if not self._is_transient(key)}
            if assigned is None:
                record.drops_code = self._is_lost_for_good = True
                self._warn(_AFTER_FINISH)
        for key in before.keys() | now.keys() | record.latest.keys():
            old, new = before.get(key, _UNBOUND).mark, now.get(key, _UNBOUND).mark
            if old != new or new[0] == UNKNOWN or key in record.latest:
                # A program that gets a changed value back by itself may as well get a copy.
                record.latest[key] = new if old[1] or old[0] == new[0] else (new[0], 0)
                if old[0] == new[0] and new[1] > old[1]:
                    self._must_stay.setdefault(key, new[0])
        for module in stack.new_modules():
            record.imported.setdefault(module, self._loops)
        self._born |= {key for key in now if key[:2] not in before}
        record.loops, record.turns, self._at_exit = self._loops, self._turns, now
        record.arrays, self._resumes_at = self._arrays, self._resumes_at or 0
        self._native.set_state(_STATE_KEY, pickle.dumps(vars(record)))
        self._forecast(None if is_last else stack.liveness(is_done=False))

    def leave(self, stack: Stack) -> None:
        """The loop has ended."""
        record, live, self._last = self._record, stack.liveness(is_done=True), stack
        has_names = any(it.mark[1] for it in self._at_exit.values())
        self._reach_at_exit = Reach(stack.variables(), self._in_state()) if has_names else None
        stack.release()
        forget_lazy_arrays()
        if self._loops == record.loops:
            self._is_lost_for_good = self._forecast(live)
            for key, mark in record.latest.items():
                if live.may_read(key):
                    first = record.earlier.get(key, (self._loops,))[0]
                    record.earlier[key] = first, self._loops, mark
            record.latest = {}
        self._born = set(filter(live.may_read, self._born))

    def _unread(self, last: Stack, stack: Stack, before: dict[Key, _Sight]) -> set[Key]:
        """The names for parts of the state that have at most been handed on since the last loop."""
        if self._loops <= (self._resumes_at or 0):
            return self._record.unread.get(last.place, set())
        unread = set[Key]()
        if self._reach_at_exit and (uses := last.uses_until(stack)) is not None:
            reaches = self._reach_at_exit, Reach(stack.variables(), self._in_state())
            if not any(it.leads_to_state(use) for it in reaches for use in uses):
                sights = ((key, it, before.get(key, _UNBOUND)) for key, it in self._at_exit.items())
                unread = {
                    key for key, it, old in sights if it.mark[1] and it.private == old.private
                }
        unread &= self._record.unread.get(last.place, unread)
        self._record.unread[last.place] = unread
        return unread

    def _item_labels(self, stack: Stack) -> Iterator[tuple[Key, Any]]:
        """What tells the items that the loop works on from others: they, or their plain fields."""
        in_state = self._in_state()
        for key, value in stack.items():
            fields = dict(enumerate(value)) if type(value) is list else value
            fields = fields if type(fields) is dict else _parts(key, value) or {}
            found = {key: value}
            if id(value) not in in_state and len(fields) <= _MAX_FIELDS:
                found |= {(*key, str(label_of(name))): it for name, it in fields.items()}
            labels = [label_of(it) for part, it in found.items() if not self._is_transient(part)]
            yield key, labels

    def _check_files(self) -> None:
        for path in self._record.history.come_or_gone(self._loops, self._stretch):
            problem = (
                f"it reads the file {path!a} outside its steps if it is there, and that has "
                "changed since; read it in `team.once()`, or inside `team.repeatable()`"
            )
            self._native.refuse_restart(_refusal(problem))

    def _in_state(self) -> dict[int, Any]:
        return Fingerprints(is_own).reach(self._state.values.plain())

    def _sharing(self, stack: Stack) -> dict[Key, _Sight]:
        """Which variables hold one object. After `b = a`, equal contents are not enough."""
        holders: dict[int, list[tuple[Key, Key]]] = {}
        for key, value, _ in self._values(stack):
            if key[:2] in self._at_entry and key[:2] not in self._born and key != (TEAM, "team"):
                for path, it in _members(value):
                    if (memory := shared_memory(it)) is not None:
                        holders.setdefault(id(memory), []).append((key, path))
        groups = {memory: it for memory, it in holders.items() if len(it) > 1}
        digests: dict[Key, int] = {}
        # What is in the state is followed as a part of that.
        for memory in groups.keys() - self._in_state().keys() if groups else ():
            digest = _native.hash_bytes(ascii(sorted(groups[memory])).encode(), 0)
            for key in {(*key, _SHARING) for key, _ in groups[memory]}:
                digests[key] = digests.get(key, 0) ^ digest
        return {key: _Sight((it, 0), it) for key, it in digests.items()}

    def _expected(self) -> dict[Key, _Mark]:
        """What an undisturbed run has after the committed steps of this loop."""
        expected = {key: it.mark for key, it in self._at_entry.items() if it != _UNSEEN}
        expected |= self._astray
        for key, (first, last, mark) in self._record.earlier.items():
            if first <= self._loops <= last:
                expected[key] = mark if self._loops == last else _UNSEEN.mark
        return expected | self._record.latest if self._loops == self._resumes_at else expected

    def _is_transient(self, key: Key) -> bool:
        names = (name.rpartition(".")[2].strip("`") for name in key[1:])
        return not self.transient.isdisjoint(names)

    def _values(self, stack: Stack) -> Iterator[tuple[Key, Any, list[Any]]]:
        """The variables that may be read and their attributes, with the objects that hold each."""
        live = stack.liveness()
        waiting: list[tuple[Key, Any, list[Any]]]
        waiting = [(key, value, []) for key, value in stack.variables() if live.may_read(key)]
        waiting.append(((TEAM, "team"), SimpleNamespace(**self._extras), []))
        for key, value, holders in waiting:
            if not self._is_transient(key):
                yield key, value, holders
                parts = _parts(key, value) or {}
                waiting += (((*key, name), it, [*holders, value]) for name, it in parts.items())

    def _look(self, stack: Stack) -> dict[Key, _Sight]:
        in_state = self._in_state()
        prints = Fingerprints(is_own, in_state)
        seen = {key: _UNSEEN for key in stack.hidden() if not self._is_transient(key)}
        for key, value, holders in self._values(stack):
            if self._at_entry.get(key) == _UNSEEN:
                seen[key] = _UNSEEN
                continue
            is_held = bool(in_state) and any(id(it) in in_state for it in holders)
            if _parts(key, value) is not None:
                is_held, value = is_held or id(value) in in_state, type(value)
            digest, shared = prints.of(value)
            private = prints.of(value, hides_state=True)[0] if shared else digest
            seen[key] = _Sight((digest, shared + is_held), _ABSENT if is_held else private)
        return seen

    def _check_turns(self) -> None:
        other = [key for key, then in self._record.turns.items() if self._turns.get(key) != then]
        changed = self._record.latest.keys() | self._record.earlier.keys()
        moved = (key for key, it in self._record.arrays.items() if self._arrays.get(key, it) != it)
        other += (key for key in moved if key not in changed)
        if other := [key for key in other if not self._is_transient(key)]:
            problem = (
                f"its loops were made for other values of {_listed(other)}; enter every loop each "
                f'time, or call `team.transient("{other[0][-1]}")` if that makes no difference'
            )
            self._native.refuse_restart(_refusal(problem))

    def _watch_copies(self, stack: Stack, keys: set[Key]) -> None:
        prints = Fingerprints(is_own)
        for key, value, _ in self._values(stack) if keys else ():
            if key in keys:
                digest = prints.of(value)[0]
                copies = (it for it in self._state.objects() if prints.of(it)[0] == digest)
                self._parted += ((key, it, digest) for it in (value, *copies))

    def _check_copies(self) -> None:
        for key, value, digest in self._parted:
            if Fingerprints(is_own).of(value)[0] != digest:
                problem = (
                    f"{_name(key)} was a part of `team.state`, and is only a copy of it now; put "
                    "it there before the loops, or use it through `team.state`"
                )
                self._native.refuse_restart(_refusal(problem))

    def _forecast(self, live: Liveness | None) -> bool:
        """Warn, and have a drain wait, if a restart from here is likely to be refused."""
        before, now = self._at_entry, self._at_exit
        changed = [
            key
            for key in self._record.latest
            if live is not None and (live.needs if key in self._born else live.may_read)(key)
            if not self._is_transient(key)
            if _has_changed_apart(before.get(key, _UNBOUND), now.get(key, _UNBOUND))
        ]
        # A value that is read back from the state may have shared an object at first.
        if changed := [key for key in changed if key[-1] != _SHARING] or changed:
            prints = Fingerprints(is_own)
            fetched = {prints.of(it)[0] for it in _pieces(self._state.values.fetched())}
            changed = [key for key in changed if now.get(key, _UNBOUND).mark[0] not in fetched]
        overtaken = [
            key
            for key, digest in self._must_stay.items()
            if self._record.latest.get(key, (digest,))[0] != digest
        ]
        self._is_lost_for_good |= bool(overtaken)
        if lost := changed + overtaken:
            self._warn(_describe(lost, now))
        is_lost = bool(lost) or self._is_lost_for_good
        self._native.set_variables("changed" if is_lost else "checked")
        return is_lost

    def _warn(self, problem: str) -> None:
        if problem not in self._warned:
            self._warned.add(problem)
            self._native.warn_of_restart(_refusal(problem))


def _has_changed_apart(old: _Sight, new: _Sight) -> bool:
    """Whether a value has changed otherwise than in its parts that are in the state."""
    return new == _UNSEEN or (new.private != old.private and new.mark[0] != old.mark[0])


def _is_as_good(found: _Mark, expected: _Mark) -> bool:
    return found[0] == expected[0] and found[1] >= expected[1]


def _parts(key: Key, value: Any) -> dict[str, Any] | None:
    """The attributes of one of the program's objects, if each counts as a variable."""
    kind = type(value)
    is_record = kind in (SimpleNamespace, Namespace) or is_own(kind.__module__)
    if not is_record or len(key) - 2 >= _ATTRIBUTE_DEPTH:
        return None
    parts = vars(value) if kind is SimpleNamespace else attributes(value)
    return parts if parts is not None and len(parts) <= _MAX_PARTS else None


def _members(value: Any, path: Key = ()) -> Iterator[tuple[Key, Any]]:
    """A value, and what is in it if it is a small container."""
    yield path, value
    if type(value) in (dict, list, tuple) and len(value) <= _MAX_PARTS >> 3 * len(path):
        for name, it in value.items() if type(value) is dict else enumerate(value):
            if type(name) in (int, str) and len(path) < _ATTRIBUTE_DEPTH:
                yield from _members(it, (*path, str(name)))


def _pieces(values: Iterable[Any], depth: int = _ATTRIBUTE_DEPTH) -> Iterator[Any]:
    """The values, and what a program may unpack from them."""
    for value in values:
        yield from (value, type(value))
        parts = attributes(value) or value
        if depth and isinstance(parts, dict | list | tuple) and len(parts) <= _MAX_PARTS:
            yield from _pieces(parts.values() if isinstance(parts, dict) else parts, depth - 1)


def _name(key: Key) -> str:
    is_imported = key[0] != "__main__" and key[0] in sys.modules
    return f"`{'.'.join(key if is_imported else key[1:])}`"


def _listed(keys: Iterable[Key]) -> str:
    names = sorted(set(map(_name, keys)))
    return ", ".join(names[:_MAX_NAMED]) + " and more" * (len(names) > _MAX_NAMED)


def _describe(keys: list[Key], now: dict[Key, _Sight]) -> str:
    if hidden := [key[1] for key in keys if key[0] == HIDDEN]:
        return (
            f"its loop is run by {hidden[0]}, which would start afresh; use a plain `for` with "
            "`step.number`, and keep results in `team.state` or in an array"
        )
    keys = [key for key in keys if key[-1] != _SHARING] or [key[:-1] for key in keys]
    way = f'call `team.transient("{min(keys)[-1]}")` before the loop'
    if changed := [key for key in keys if now.get(key) != _UNSEEN]:
        return (
            f"steps change {_listed(changed)}, which a restart does not bring back; keep such "
            f"values in `team.state` or in an array, or {way} if the answer does not depend on it"
        )
    return (
        f"it cannot tell whether steps change {_listed(keys)}; make a large array read-only, make "
        "an output file in `team.once()` and open it in each step, start workers and pipes in each "
        f"step, take inputs by `step.number` and not from an iterator, or {way} if no step passes "
        "anything on in it"
    )


def _refusal(problem: str) -> str:
    return f"the job cannot be restarted, because {problem}"
