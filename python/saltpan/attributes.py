"""The attributes of an array or a group."""

from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

import numpy as np

from saltpan import _encoding, _native
from saltpan._chained import check_copy_is_kept

Edit = Callable[[dict[str, Any]], object]

_NO_DEFAULT = object()
_MUTABLE = (list, dict, np.ndarray)
_LOST = (
    "an attribute's value is a copy, so this change would be lost; assign the new value, as in "
    "`attrs[name] = value` or `attrs[name] += [item]`"
)
_NAMES = "names"
"""To a job's guard, this stands for which attributes there are. A real name has quotes."""


class Attributes(MutableMapping[str, Any]):
    """A dict whose every change is saved in the pool before the call returns.

    It shows the attributes as they were when `.attrs` was read, or when it last changed them.
    Values may be numbers, strings, bytes, NumPy scalars and arrays, and lists or dicts of those.
    They are copies, so assign one to change it: `attrs["history"] += ["regridded"]`.
    """

    def __init__(
        self,
        values: dict[str, Any],
        save: Callable[[Edit], dict[str, Any]],
        owner: tuple[int, str],
        place: int | None = None,
    ) -> None:
        """`place` is that of the pin, if they come from a snapshot."""
        self._owner, self._place = owner, place
        self._values = values
        self._save = save
        self._is_watched = _native.watches_inputs()

    def __getitem__(self, name: str) -> Any:
        self._admit(ascii(name), lambda values: _text(values, name))
        if isinstance(self._values[name], _MUTABLE):
            check_copy_is_kept(_LOST)
        return self._values[name]

    def __iter__(self) -> Iterator[str]:
        self._admit(_NAMES, _names)
        return iter(self._values)

    def __len__(self) -> int:
        self._admit(_NAMES, _names)
        return len(self._values)

    def __setitem__(self, name: str, value: Any) -> None:
        self.update({name: value})

    def __delitem__(self, name: str) -> None:
        self._values = self._save(lambda values: values.pop(name))

    def get(self, key: str, default: Any = None) -> Any:
        """An attribute's value, or else `default`."""
        value = super().get(key, default)
        if isinstance(value, _MUTABLE):
            check_copy_is_kept(_LOST, is_call=True)
        return value

    def update(self, other: Any = (), /, **more: Any) -> None:
        """Set several attributes in one atomic change."""
        changes = dict(other, **more)
        self._values = self._save(lambda values: values.update(changes))

    def setdefault(self, key: str, default: Any = None) -> Any:
        """Set an attribute unless it has a value, even one that is newer than those shown."""
        if isinstance(self._values.get(key, default), _MUTABLE):
            check_copy_is_kept(_LOST, is_call=True)
        if key not in self:
            self._values = self._save(lambda values: values.setdefault(key, default))
        return self._values[key]

    def pop(self, key: str, default: Any = _NO_DEFAULT) -> Any:
        """Delete an attribute, and give the value that it had then."""
        given, popped = () if default is _NO_DEFAULT else (default,), []
        if key not in self:
            return super().pop(key, *given)
        self._values = self._save(lambda values: popped.append(values.pop(key, *given)))
        return popped[-1]

    def clear(self) -> None:
        """Delete them in one atomic change."""
        self._values = self._save(dict.clear)

    def copy(self) -> dict[str, Any]:
        """A plain dict, whose changes are not saved."""
        return dict(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._values,)

    def __repr__(self) -> str:
        return repr(self._values)

    def _admit(self, key: str, text: Callable[[dict[str, Any]], str | None]) -> None:
        if self._place is not None or (self._is_watched and _native.watches_inputs()):
            _native.admit_attribute_read(*self._owner, key, text(self._values), self._place)


def note_changes(owner: tuple[int, str], old: str, new: str) -> None:
    """Tell a job's guard which attributes the program has changed, given both encodings."""
    if _native.may_restart():
        before, after = map(_encoding.decode_attrs, (old, new))
        for name in before | after:
            if (text := _text(after, name)) != _text(before, name):
                _native.note_attribute_change(*owner, ascii(name), text)
        if before.keys() != after.keys():
            _native.note_attribute_change(*owner, _NAMES, _names(after))


def _names(values: dict[str, Any]) -> str:
    return ascii(sorted(values))


def _text(values: dict[str, Any], name: str) -> str | None:
    return _encoding.encode_attrs({name: values[name]}) if name in values else None
