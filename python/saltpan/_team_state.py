"""A rank's state: how it is saved with a step, and put back after a restart.

A program may hold another name for a value, as in `total = state["total"] = np.zeros(3)`, and
change it through that. So a value that the steps have only changed in place is put back in place.
One that a step has replaced is replaced, since the program may still need the first as it was.
"""

import pickle
from collections import deque
from typing import Any

import numpy as np

from saltpan._watched_dict import WatchedDict

_Path = tuple[Any, ...]
_MAX_DEPTH = 4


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
        values = self._put_back(self.values.plain(), values, ())
        self.values.clear()
        self.values.update(values)
        self._saved = _objects(values)

    def _origin(self, path: _Path, value: Any) -> int | None:
        given, loop = self._given.get(path, (None, None))
        return loop if given is value else None

    def _put_back(self, old: Any, new: Any, path: _Path) -> Any:
        """Give `old` the contents of `new` and return it, or else return `new`."""
        was_replaced = self._origin(path, old) not in (None, self._origins.get(path))
        if was_replaced or type(old) is not type(new):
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


def _copy_attributes(old: Any, new: Any) -> bool:
    """Restore an instance of any other class, if it is of a kind that can be changed."""
    hashing: object = type(old).__hash__
    is_value = hashing not in (None, object.__hash__)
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
