"""The attributes of an array or a group."""

from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

from saltpan import _native

Edit = Callable[[dict[str, Any]], object]


class Attributes(MutableMapping[str, Any]):
    """A dict whose every change is saved in the pool before the call returns.

    It shows the attributes as they were when `.attrs` was read, or when it last changed them.
    Values may be numbers, strings, bytes, NumPy scalars and arrays, and lists or dicts of those.
    """

    def __init__(
        self, values: dict[str, Any], save: Callable[[Edit], dict[str, Any]], owner: int
    ) -> None:
        self._owner = owner
        self._values = values
        self._save = save

    def __getitem__(self, name: str) -> Any:
        _native.admit_attribute_read(self._owner, ascii(name))
        return self._values[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __setitem__(self, name: str, value: Any) -> None:
        self.update({name: value})

    def __delitem__(self, name: str) -> None:
        self._values = self._save(lambda values: values.pop(name))
        self._note_changes(name)

    def update(self, other: Any = (), /, **more: Any) -> None:
        """Set several attributes in one atomic change."""
        changes = dict(other, **more)
        self._values = self._save(lambda values: values.update(changes))
        self._note_changes(*changes)

    def clear(self) -> None:
        """Delete them in one atomic change."""
        self._note_changes(*self._values)
        self._values = self._save(dict.clear)

    def _note_changes(self, *names: str) -> None:
        for name in names:
            _native.note_attribute_change(self._owner, ascii(name))

    def copy(self) -> dict[str, Any]:
        """A plain dict, whose changes are not saved."""
        return dict(self._values)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._values,)

    def __repr__(self) -> str:
        return repr(self._values)
