"""The values of `saltpan import`'s `--attr` and `--by`, as `import_files` takes them. No I/O."""

import contextlib
import re
from collections.abc import Callable, Sequence
from typing import Any

from saltpan import _cf

HOW_TO_WRITE_NUMBERS = "write a number like 0.01 or 1e-2, and several like 0,500"
_TYPES: dict[str, Callable[[str], Any]] = {"int": int, "float": float}
_NUMBERS = {
    *(*_cf.MARKS, *_cf.LIMITS, *_cf.PACKING, "actual_range", "flag_values", "flag_masks"),
    *("month_lengths", "leap_year", "leap_month", "standard_error_multiplier", "start_index"),
    *(key for key in _cf.PROJECTION if not key.endswith(("_name", "_wkt", "_scheme", "le_axis"))),
}
"""The attributes that CF makes numbers."""
_COUNTS = {"valid_range": (2,), "actual_range": (2,), "month_lengths": (12,)} | {
    "standard_parallel": (1, 2),
    "towgs84": (3, 6, 7),
}
"""How many numbers they have, if not one."""
_OF_THEIR_VARIABLE = {*_cf.MARKS, "flag_values"}
"""These have their variable's type, which may be text."""
_LISTS = {"missing_value", "flag_values", "flag_masks"}
_TEXTS = {
    *(*_cf.MEANING, *_cf.NAMING_VARIABLES, "long_name", "Conventions"),
    *("title", "institution", "source", "history", "references", "comment"),
} - _NUMBERS


def parse_attr(text: str) -> tuple[str, str, Any]:
    """The variable, the name and the value in `VARIABLE:NAME[:TYPE]=VALUE`.

    What looks like a number may be meant as text, so it needs a type unless CF gives it one.
    """
    if not (found := re.fullmatch(r"([^=]*?):([^:=]+)(?::(text|int|float))?=(.*)", text, re.S)):
        raise ValueError(f"expected something like temp:units=K, not {text!r}")
    variable, name, kind, value = found.groups()
    if kind == "text":
        return variable, name, value
    if kind:
        if (numbers := _numbers(value, _TYPES[kind])) is None:
            raise ValueError(f"{value!r} is no {kind}; for text, write {variable}:{name}:text=")
        return variable, name, _counted(name, numbers, value)
    numbers = _numbers(value, int, float)
    if numbers is None and value and name in _NUMBERS - _OF_THEIR_VARIABLE:
        raise ValueError(f"`{name}` holds numbers, and {value!r} is none; {HOW_TO_WRITE_NUMBERS}")
    if numbers is None or name in _TEXTS:
        return variable, name, value or None
    if name not in _NUMBERS:
        kind = "float" if _numbers(value, int) is None else "int"
        raise ValueError(
            f"{value!r} may be text or a number; write {variable}:{name}:text={value} or "
            f"{variable}:{name}:{kind}={value}"
        )
    return variable, name, _counted(name, numbers, value)


def _counted(name: str, numbers: Any, text: str) -> Any:
    """The same, if CF lets the attribute have so many."""
    counts = _COUNTS.get(name, (1,))
    if name in _NUMBERS - _LISTS and (count := text.count(",") + 1) not in counts:
        wanted = f"{' or '.join(map(str, counts))} number{'s' * (counts != (1,))}"
        raise ValueError(f"`{name}` is {wanted}, and {text!r} is {count}; {HOW_TO_WRITE_NUMBERS}")
    return numbers


def _numbers(text: str, *types: Callable[[str], Any]) -> Any:
    """One, or a list, in the first type that reads them all."""
    for number in types:
        with contextlib.suppress(ValueError):
            numbers = [number(each) for each in text.split(",")]
            return numbers if len(numbers) > 1 else numbers[0]
    return None


def parse_keys(texts: Sequence[str]) -> str | dict[str, str]:
    """Each is `DIM=KEY`, or else the only one is just a key."""
    found = [re.fullmatch(r"([^:=]+)=(.*)", each, re.S) for each in texts]
    if found == [None]:
        return texts[0]
    if len(keys := {each[1]: each[2] for each in found if each}) < len(texts):
        raise ValueError("give `--by` once for each dimension, as `--by DIM=KEY`")
    return keys
