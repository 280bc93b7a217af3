"""A rank's state: how it is saved with a step, and put back after a restart.

A program may hold another name for a value, as in `total = state["total"] = np.zeros(3)`, and change
it through that name. So a value that the steps have only changed in place is put back in place. One
that a step has replaced is replaced, since the program may still need the first as it was.
"""

import pickle
from typing import Any

import numpy as np

_Path = tuple[Any, ...]


class State:
    """The dict, and what is known about its values.

    Attributes:
        values: What the program sees.
    """

    def __init__(self, saved: bytes | None) -> None:
        self.values: dict[Any, Any] = {}
        self._given: dict[_Path, Any] = {}
        """The objects that were in it when the present loop began."""
        self._replaced: set[_Path] = set()
        """Where a step, of any loop, has put another object."""
        self._loaded: dict[_Path, Any] = {}
        self.restore(saved)

    def enter_loop(self) -> None:
        """Note the objects that the steps start from."""
        self._given = _objects(self.values)

    def dumps(self) -> bytes:
        """What to commit."""
        now = _objects(self.values)
        self._replaced |= {path for path, it in self._given.items() if now.get(path, it) is not it}
        return pickle.dumps((self.values, [path for path in now if path in self._replaced]))

    def restore(self, saved: bytes | None) -> None:
        """Go back to what was committed."""
        values, replaced = pickle.loads(saved) if saved else ({}, [])
        self._replaced = set(replaced)
        self._put_back(self.values, values, ())
        loaded, now = _objects(values), _objects(self.values)
        self._loaded |= {path: it for path, it in loaded.items() if now.get(path) is it}

    def _put_back(self, old: Any, new: Any, path: _Path) -> Any:
        """Give `old` the contents of `new` and return it, or else return `new`."""
        is_programs = self._loaded.get(path) is not old
        if type(old) is not type(new) or (is_programs and path in self._replaced):
            return new
        if isinstance(old, dict) and len(path) < _MAX_DEPTH:
            items = [(k, self._put_back(old.get(k), it, (*path, k))) for k, it in new.items()]
            old.clear()
            for key, value in items:
                old[key] = value
        elif isinstance(old, list | bytearray):
            old[:] = new
        elif isinstance(old, dict | set):
            old.clear()
            old.update(new)
        elif isinstance(old, np.ndarray):
            if (old.shape, old.dtype) != (new.shape, new.dtype) or not old.flags.writeable:
                return new
            old[...] = new
        elif isinstance(old, np.random.Generator):
            old.bit_generator.state = new.bit_generator.state
        elif not _copy_attributes(old, new):
            return new
        return old


_MAX_DEPTH = 4


def _copy_attributes(old: Any, new: Any) -> bool:
    """Restore an instance of any other class, if it is of a kind that can be changed."""
    is_value = type(old).__hash__ not in (None, object.__hash__)
    if old is new or is_value or callable(old):
        return False
    if isinstance(old, deque):
        old.clear()
        old.extend(new)
    elif hasattr(old, "__setstate__"):
        old.__setstate__(new.__getstate__())
    elif hasattr(old, "__dict__"):
        vars(old).clear()
        vars(old).update(vars(new))
    else:
        return False
    return True


def _objects(values: dict[Any, Any], path: _Path = ()) -> dict[_Path, Any]:
    """The values of a dict and of the dicts in it."""
    found = {}
    for key, value in values.items():
        found[*path, key] = value
        if isinstance(value, dict) and len(path) + 1 < _MAX_DEPTH:
            found |= _objects(value, (*path, key))
    return found
