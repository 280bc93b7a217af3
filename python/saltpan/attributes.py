"""An array's attributes."""

from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

Edit = Callable[[dict[str, Any]], object]
Merge = Callable[[dict[str, Any], dict[str, Any]], object]


class Attributes(MutableMapping[str, Any]):
    """A dict whose every change is saved in the pool before the call returns.

    It shows the attributes as they were when `.attrs` was read, or when it last changed them.
    Values may be numbers, strings, bytes, NumPy scalars and arrays, and lists or dicts of those.
    """

    def __init__(
        self,
        values: dict[str, Any],
        save: Callable[[Edit], dict[str, Any]],
        clear: Edit = dict.clear,
        merge: Merge = dict.update,
        put: Callable[[dict[str, Any], str, Any], object] = dict.__setitem__,
    ) -> None:
        self._values = values
        self._save = save
        self._clear = clear
        self._merge = merge
        self._put = put

    def __getitem__(self, name: str) -> Any:
        return self._values[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __setitem__(self, name: str, value: Any) -> None:
        self._values = self._save(lambda values: self._put(values, name, value))

    def __delitem__(self, name: str) -> None:
        self._values = self._save(lambda values: values.pop(name))

    def update(self, other: Any = (), /, **more: Any) -> None:
        """Set several attributes in one atomic change. Axes that have names keep them."""
        changes = dict(other, **more)
        self._values = self._save(lambda values: self._merge(values, changes))

    def clear(self) -> None:
        """Delete them in one atomic change. The axes' names, and what is the dataset's, stay."""
        self._values = self._save(self._clear)

    def copy(self) -> dict[str, Any]:
        """A plain dict, whose changes are not saved."""
        return dict(self._values)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._values,)

    def __repr__(self) -> str:
        return repr(self._values)
