"""A rank's state: how it is saved with a step, and put back after a restart.

A program may hold another name for a value, as in `total = state["total"] = np.zeros(3)`, and
change it through that. So a value that the steps have only changed in place is put back in place.
One that a step has replaced is replaced, since the program may still need the first as it was.
Both hold inside containers and plain objects too, and what was one object in several places stays
one. `_restarts.variables` then checks that every such name did get its value.
"""

import array
import contextlib
import functools
import pickle
from collections import deque
from collections.abc import Iterable
from types import MemberDescriptorType
from typing import Any

import numpy as np

from saltpan._restarts.fingerprint import Fingerprints
from saltpan._watched_dict import WatchedDict

_Path = tuple[Any, ...]
_MAX_DEPTH = 4
_SCALARS = (int, float, str, np.number)


class State:
    """The dict, and what is known about its values.

    Attributes:
        values: What the program sees.
    """

    def __init__(self, saved: bytes | None) -> None:
        self.values = WatchedDict(lambda key, value: self._saved.get((key,), self) is value)
        self._loops = 0
        self._given: dict[_Path, tuple[Any, int]] = {}
        """The objects that the program put in outside the steps, and before which loop."""
        self._saved: dict[_Path, Any] = {}
        """The objects that were in it when it was last saved or restored."""
        self._origins: dict[_Path, int | None] = {}
        """Before which loop each restored value had been given, if it had."""
        self.restore(saved)

    def enter_loop(self) -> None:
        """Note the objects that the steps start from."""
        self._loops += 1
        for path, value in _objects(self.values.plain()).items():
            if self._saved.get(path) is not value:
                self._given[path] = value, self._loops

    def dumps(self) -> bytes:
        """What to commit."""
        self.values.report_changes()
        self._saved = _objects(self.values.plain())
        origins = {path: self._origin(path, self._saved.get(path)) for path in self._given}
        return pickle.dumps((self.values.plain(), origins))

    def restore(self, saved: bytes | None) -> None:
        """Go back to what was committed."""
        values, self._origins = pickle.loads(saved) if saved else ({}, {})
        values = _put_back(values, self._homes(values), {})
        self.values.clear()
        self.values.update(values)
        self._saved = _objects(values)

    def objects(self) -> Iterable[Any]:
        """Its values, and what those hold."""
        return _objects(self.values.plain()).values()

    def _origin(self, path: _Path, value: Any) -> int | None:
        given, loop = self._given.get(path, (None, None))
        return loop if given is value else None

    def _homes(self, values: dict[Any, Any]) -> dict[int, Any]:
        """The present object that is to take the contents of each committed one, by its id."""
        olds, homes, taken = _objects(self.values.plain()), dict[int, Any](), set[int]()
        for path, new in _objects(values).items():
            origin = self._origin(path, old := olds.get(path))
            is_kept = origin == self._origins.get(path) if origin else self._saved.get(path) is old
            if is_kept and type(old) is type(new) and id(new) not in homes and id(old) not in taken:
                homes[id(new)] = old
                taken.add(id(old))
        return homes


def _put_back(
    new: Any, homes: dict[int, Any], done: dict[int, tuple[Any, Any]], depth: int = 0
) -> Any:
    """The object that stands for `new`. `done` keeps both, so that no id is used again."""
    if id(new) in done:
        return done[id(new)][1]
    home = homes.get(id(new), new)
    done[id(new)] = new, home
    changed = {
        key: restored
        for key, item in (_items(new) if depth < _MAX_DEPTH else ())
        if (restored := _put_back(item, homes, done, depth + 1)) is not item
    }
    if isinstance(new, tuple):
        items = (changed.get(at, item) for at, item in enumerate(new))
        home = tuple.__new__(type(new), items) if changed else new
    else:
        for key, item in changed.items():
            if isinstance(new, dict | list):
                new[key] = item
            else:
                _set_attribute(new, key, item)
        if home is not new and not (_copy_contents(home, new) and _are_equal(home, new)):
            home = new
    done[id(new)] = new, home
    return home


def _copy_contents(old: Any, new: Any) -> bool:
    """Give `old` the contents of `new`, if it can take them."""
    if isinstance(old, dict):
        old.clear()
        for key, value in new.items():
            old[key] = value
    elif isinstance(old, list | bytearray | array.array):
        old[:] = new
    elif isinstance(old, set):
        old.clear()
        old.update(new)
    elif isinstance(old, np.ndarray):
        if (old.shape, old.dtype) != (new.shape, new.dtype) or not old.flags.writeable:
            return False
        old[...] = new
    elif isinstance(old, np.random.Generator):
        # Its `state` lacks the seed sequence, which counts the children that it has spawned.
        return _copy_attributes(old.bit_generator, new.bit_generator)
    else:
        return _copy_attributes(old, new)
    return True


def _copy_attributes(old: Any, new: Any) -> bool:
    """Restore an instance of any other class, if it is of a kind that can be changed."""
    if (ours := attributes(old)) is not None and (theirs := attributes(new)) is not None:
        in_dict = getattr(old, "__dict__", {})
        for name in ours.keys() - in_dict.keys():
            object.__delattr__(old, name)
        in_dict.clear()
        for name, value in theirs.items():
            _set_attribute(old, name, value)
        return True
    hashing: object = type(old).__hash__
    is_value = hashing not in (None, object.__hash__)
    if old is new or is_value or callable(old):
        return False
    if isinstance(old, deque):
        old.clear()
        old.extend(new)
    elif hasattr(old, "__setstate__"):
        return _copy_pickled_state(old, new)
    elif hasattr(old, "__dict__"):
        vars(old).clear()
        vars(old).update(vars(new))
    else:
        return False
    return True


def _are_equal(old: Any, new: Any) -> bool:
    """A subclass may have more to it than `_copy_contents` knows of."""
    prints = Fingerprints(lambda _: False)
    return type(old) in (dict, list, np.ndarray) or prints.of(old) == prints.of(new)


def attributes(value: Any) -> dict[str, Any] | None:
    """Those in an object's dict and slots, if they are all that there is to it."""
    if _is_plain(type(value)):  # type: ignore[arg-type]
        with contextlib.suppress(TypeError):
            state = object.__reduce_ex__(value, pickle.DEFAULT_PROTOCOL)[2]
            own, slots = state if isinstance(state, tuple) else (state, None)
            return {**(own or {}), **(slots or {})}
    return None


@functools.cache
def _is_plain(kind: type) -> bool:
    hooks = "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__", "__getnewargs__"
    is_usual = all(getattr(kind, it, None) is getattr(object, it, None) for it in hooks)
    return is_usual and not issubclass(kind, dict | list | type)


def _set_attribute(value: Any, name: str, item: Any) -> None:
    """As unpickling does, past a frozen class's refusal."""
    if isinstance(getattr(type(value), name, None), MemberDescriptorType):
        object.__setattr__(value, name, item)
    else:
        vars(value)[name] = item


def _copy_pickled_state(old: Any, new: Any) -> bool:
    """With no `__getstate__` of its own, a class may keep a part in its constructor's arguments."""
    getting: object = type(old).__getstate__
    if getting is not object.__getstate__:
        old.__setstate__(new.__getstate__())
        return True
    ours, theirs = ((*it.__reduce_ex__(pickle.DEFAULT_PROTOCOL), None) for it in (old, new))
    if theirs[2] is None or pickle.dumps(ours[1]) != pickle.dumps(theirs[1]):
        return False
    old.__setstate__(theirs[2])
    return True


def _objects(values: Any, path: _Path = ()) -> dict[_Path, Any]:
    """The values of a dict, and of the containers and plain objects in it."""
    found = {}
    for key, value in _items(values):
        found[*path, key] = value
        if len(path) + 1 < _MAX_DEPTH:
            found |= _objects(value, (*path, key))
    return found


def _items(value: Any) -> Iterable[tuple[Any, Any]]:
    """What a container holds. A sequence's numbers and strings are many, and cannot change."""
    if isinstance(value, list | tuple):
        return (it for it in enumerate(value) if not isinstance(it[1], _SCALARS))
    return (value if isinstance(value, dict) else attributes(value) or {}).items()
