"""The attributes of an array or a group."""

from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

from saltpan import _encoding, _native

Edit = Callable[[dict[str, Any]], object]


class Attributes(MutableMapping[str, Any]):
    """A dict whose every change is saved in the pool before the call returns.

    It shows the attributes as they were when `.attrs` was read, or when it last changed them.
    Values may be numbers, strings, bytes, NumPy scalars and arrays, and lists or dicts of those.
    """

    def __init__(
        self, values: dict[str, Any], save: Callable[[Edit], dict[str, Any]], owner: tuple[int, str]
    ) -> None:
        self._owner = owner
        self._values = values
        self._save = save
        self._is_watched = _native.watches_inputs()

    def __getitem__(self, name: str) -> Any:
        if self._is_watched and _native.watches_inputs():
            _native.admit_attribute_read(*self._owner, ascii(name), _text(self._values, name))
        return self._values[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __setitem__(self, name: str, value: Any) -> None:
        self.update({name: value})

    def __delitem__(self, name: str) -> None:
        self._values = self._save(lambda values: values.pop(name))

    def update(self, other: Any = (), /, **more: Any) -> None:
        """Set several attributes in one atomic change."""
        changes = dict(other, **more)
        self._values = self._save(lambda values: values.update(changes))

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


def note_changes(owner: tuple[int, str], old: str, new: str) -> None:
    """Tell a job's guard which attributes the program has changed, given both encodings."""
    if _native.may_restart():
        before, after = map(_encoding.decode_attrs, (old, new))
        for name in before | after:
            if (text := _text(after, name)) != _text(before, name):
                _native.note_attribute_change(*owner, ascii(name), text)


def _text(values: dict[str, Any], name: str) -> str | None:
    return _encoding.encode_attrs({name: values[name]}) if name in values else None
