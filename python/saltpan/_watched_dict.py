"""The dict of a rank's state, which tells the job's guard what the program reads from it."""

import pickle
from collections.abc import Callable, Iterator
from typing import Any

from saltpan import _native


class WatchedDict(dict[Any, Any]):
    """A dict whose reads raise `NotRepeatable` if a restart has made their answer a later one."""

    def __init__(self, is_committed: Callable[[Any, Any], bool]) -> None:
        """`is_committed` says whether a key's value is a step's, and not one assigned since."""
        super().__init__()
        self._is_committed = is_committed
        self._read: dict[Any, bytes] = {}
        """What the keys that were read outside the steps held then."""

    def plain(self) -> dict[Any, Any]:
        """A copy, which counts as no read."""
        return dict(super().items())

    def report_changes(self) -> None:
        """Name the keys that have changed since they were read outside the steps."""
        values = self.plain()
        for key, then in list(self._read.items()):
            if key not in values or pickle.dumps(values[key]) != then:
                _native.note_key_change(repr(key))
                del self._read[key]

    def _admit(self, *keys: Any) -> None:
        for key in keys:
            value = super().get(key)
            if key not in self:
                _native.admit_key_read(repr(key), False)
            elif self._is_committed(key, value) and _native.admit_key_read(repr(key), True):
                self._read[key] = self._read.get(key) or pickle.dumps(value)

    def __getitem__(self, key: Any) -> Any:
        self._admit(key)
        return super().__getitem__(key)

    def get(self, key: Any, default: Any = None, /) -> Any:
        self._admit(key)
        return super().get(key, default)

    def setdefault(self, key: Any, default: Any = None, /) -> Any:
        self._admit(key)
        return super().setdefault(key, default)

    def pop(self, key: Any, /, *default: Any) -> Any:
        self._admit(key)
        return super().pop(key, *default)

    def popitem(self) -> tuple[Any, Any]:
        self._admit(*list(self)[-1:])
        return super().popitem()

    def values(self) -> Any:
        self._admit(*self)
        return super().values()

    def items(self) -> Any:
        self._admit(*self)
        return super().items()

    def __iter__(self) -> Iterator[Any]:
        # With this defined, `dict(state)`, `copy`, `|` and `**state` read through `__getitem__`.
        return super().__iter__()

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)
