"""The dict of a rank's state, which tells the job's guard what the program reads from it."""

import pickle
from collections.abc import Callable, Iterator
from typing import Any

from saltpan import _native

_ALL_KEYS = "names"


def _presence(key: Any) -> str:
    return f"{key!r} with `in`"


class WatchedDict(dict[Any, Any]):
    """A dict whose reads raise `NotRepeatable` if a restart has made their answer a later one."""

    def __init__(self, is_committed: Callable[[Any, Any], bool]) -> None:
        """`is_committed` says whether a key's value is a step's, and not one assigned since."""
        super().__init__()
        self._is_committed = is_committed
        self._read: dict[Any, bytes] = {}
        """What the keys that were read outside the steps held then."""
        self._found: set[Any] = set()
        """The keys that steps had set, and that were seen to be there outside the steps."""
        self._keys: list[Any] | None = None
        """All its keys, if those were counted or listed outside the steps."""
        self._fetched: set[Any] = set()
        self.is_in_step = False

    def fetched(self) -> list[Any]:
        """The values of the keys that the program has looked up outside its steps."""
        return [value for key, value in super().items() if key in self._fetched]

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
        for key in self._found - values.keys():
            _native.note_key_change(_presence(key))
        self._found &= values.keys()
        if self._keys not in (None, list(values)):
            _native.note_key_change(_ALL_KEYS)
            self._keys = None

    def _admit(self, *keys: Any) -> None:
        for key in keys:
            value = super().get(key)
            is_set = super().__contains__(key)
            if not self.is_in_step and (not is_set or self._is_committed(key, value)):
                self._fetched.add(key)
            if not is_set:
                _native.admit_key_read(repr(key), False)
            elif self._is_committed(key, value) and _native.admit_key_read(repr(key), True):
                self._read[key] = self._read.get(key) or pickle.dumps(value)

    def _admit_presence(self, *keys: Any) -> None:
        for key in keys:
            is_set = super().__contains__(key)
            if is_set and not self._is_committed(key, super().get(key)):
                continue
            if _native.admit_key_read(_presence(key), is_set) and is_set:
                self._found.add(key)

    def _admit_keys(self) -> None:
        keys = list(super().__iter__())
        is_set = any(self._is_committed(key, value) for key, value in super().items())
        if _native.admit_key_read(_ALL_KEYS, is_set) and is_set and self._keys is None:
            self._keys = keys

    def __contains__(self, key: Any) -> bool:
        self._admit_presence(key)
        return super().__contains__(key)

    def __len__(self) -> int:
        self._admit_keys()
        return super().__len__()

    def keys(self) -> Any:
        self._admit_keys()
        return super().keys()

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
        self._admit(*super().__iter__())
        self._admit_keys()
        return super().values()

    def items(self) -> Any:
        self._admit(*super().__iter__())
        self._admit_keys()
        return super().items()

    def copy(self) -> dict[Any, Any]:
        return dict(self.items())

    def __iter__(self) -> Iterator[Any]:
        # With this defined, `dict(state)`, `copy`, `|` and `**state` read through `__getitem__`.
        self._admit_keys()
        return super().__iter__()

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)
