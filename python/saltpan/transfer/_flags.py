"""The values of `saltpan import`'s `--attr` and `--by`, as `import_files` takes them. No I/O."""

import contextlib
import re
from collections.abc import Callable, Sequence
from typing import Any

from saltpan import _cf

_TYPES: dict[str, Callable[[str], Any]] = {"int": int, "float": float}
_NUMBERS = {
    *(*_cf.MARKS, *_cf.LIMITS, *_cf.PACKING, "actual_range", "flag_values", "flag_masks"),
    *("month_lengths", "leap_year", "leap_month", "standard_error_multiplier", "start_index"),
    *(key for key in _cf.PROJECTION if not key.endswith(("_name", "_wkt", "_scheme", "le_axis"))),
}
"""The attributes that CF makes numbers."""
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
        return variable, name, numbers
    numbers = _numbers(value, int, float)
    if numbers is None or name in _TEXTS:
        return variable, name, value or None
    if name not in _NUMBERS:
        kind = "float" if _numbers(value, int) is None else "int"
        raise ValueError(
            f"{value!r} may be text or a number; write {variable}:{name}:text={value} or "
            f"{variable}:{name}:{kind}={value}"
        )
    return variable, name, numbers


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
