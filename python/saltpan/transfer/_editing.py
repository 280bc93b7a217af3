"""Reading a file as if it had other names and attributes, or a label for a new dimension."""

import re
from collections.abc import Iterable, Mapping
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np

from saltpan import _cf
from saltpan._advice import option
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan.transfer import _dates
from saltpan.transfer._coding import RAW_ATTRS
from saltpan.transfer._flags import HOW_TO_WRITE_NUMBERS

NAMING_COORDINATES = ("coordinates", "bounds", "climatology", "edges", "grid_mapping")
"""The attributes that name the variables which say where values lie."""
_NAMING = (*_cf.NAMING_VARIABLES, *_cf.HOLDING_POSITIONS, "edges", "cell_methods")
_LABEL_LETTERS = 32
"""At least, so that a longer label can be appended."""
_WHOLE = re.compile("[0-9]{1,18}")
_UNIX_TIME = {"units": "seconds since 1970-01-01", "calendar": "proleptic_gregorian"}


class Naming(NamedTuple):
    """How to find a file's place along a dimension in its path."""

    dim: str
    pattern: str
    format: str | None
    are_numbers: bool = True
    """Whether labels are numbers. All of a dimension's have one type, which `among` settles."""

    def among(self, sources: Iterable[str], stored: np.dtype[Any] | None) -> "Naming":
        """With the stored labels' type, or else with numbers only if every name is a whole one.

        Raises if those numbers could be dates that are in another order.
        """
        if stored is not None and stored.kind in "SU":
            return self._replace(are_numbers=False)
        texts = [*map(self.text, sources)]
        are_whole = all(map(_WHOLE.fullmatch, texts))
        if are_whole and not self.format and (format := _dates.other_order(texts)):
            raise ValueError(
                f"{min(texts)!r} and the other numbers in the names may be dates, which would put "
                f"the files in another order; if so pass "
                f"{option('--name-format', f'{self.dim}={format}')}, and otherwise give the files "
                "in their order without `--from-name`"
            )
        return self._replace(are_numbers=are_whole or stored is not None)

    def text(self, source: str) -> str:
        """What the pattern's group matches."""
        dim, pattern = self.dim, self.pattern
        try:
            matches = [*re.finditer(pattern, source)]
        except re.error as error:
            raise ValueError(
                f"{option('--from-name', f'{dim}=')} takes a regular expression: {error}"
            ) from None
        if any(map(_has_groups_apart, matches)):
            raise ValueError(
                f"the pattern {pattern!r} has several groups; give "
                f"{option('--from-name', f'{dim}=')} one group round all of the text that counts, "
                "and write any others as (?:...)"
            )
        found = {it[it.lastindex or 0] for it in matches} - {""}
        if len(found) != 1:
            raise ValueError(
                f"the pattern {pattern!r} finds {sorted(found) or 'nothing'} in {source}; give "
                f"{option('--from-name', f'{dim}=')} one that finds a single text in each path"
            )
        return found.pop()

    def rank(self, source: str) -> tuple[Any, ...]:
        """A whole number, or a date's fields. No other text has a sure order."""
        text = self.text(source)
        if not self.format and re.fullmatch("[0-9]+", text):
            return (int(text),)
        if date := _dates.parse(text, self.format):
            return date
        wanted = f"date like {self.format!r}" if self.format else "whole number or ISO date"
        raise ValueError(
            f"{text!r}, in {source}, is no {wanted}, so it cannot order the files; say how to read "
            f"it, as in {option('--name-format', f'{self.dim}=%b%Y')}, or give the files in their "
            "order without `--from-name`"
        )

    def label(self, source: str) -> tuple[int | str, dict[str, str]]:
        """A coordinate's value and attributes. A format makes a time."""
        if self.format:
            year, month, day, hour, minute, second = self.rank(source)
            since = datetime(year, month, day, hour, minute, int(second)) - datetime(1970, 1, 1)
            return int(since.total_seconds()), dict(_UNIX_TIME)
        text = self.text(source)
        if self.are_numbers and not _WHOLE.fullmatch(text):
            raise ValueError(
                f"the stored labels of {self.dim!r} are numbers, and {text!r}, in {source}, is no "
                "whole number; import all the files anew, which keeps their labels as text"
            )
        return int(text) if self.are_numbers else text, {}


def rename(dataset: Dataset, names: Mapping[str, str]) -> None:
    """Give variables and dimensions other names, also where an attribute refers to them."""
    if not names:
        return

    def new(name: str) -> str:
        return names.get(name, name)

    used = {dim for each in dataset.variables for dim in (each.name, *(each.dims or ()))}
    for name in used & names.keys():
        if any(new(other) == new(name) for other in used - {name}):
            raise ValueError(f"{name!r} cannot be renamed: the file has a {new(name)!r} already")
    for group in dataset.groups.values():
        group.dims = {new(dim): length for dim, length in group.dims.items()}
        group.unlimited = [*map(new, group.unlimited)]
    for each in (*dataset.variables, *dataset.dropped):
        each.path = f"{each.group}/{new(each.name)}".lstrip("/")
        each.dims = each.dims and tuple(map(new, each.dims))
    for attrs in (*_attrs_by_path(dataset).values(), *(it.attrs for it in dataset.dropped)):
        for key in (key for key in _NAMING if isinstance(attrs.get(key), str)):
            # Before a colon there is a dimension in `time: mean`, but a key in `area: areacello`.
            end = {"cell_methods": "(?=:)", "grid_mapping": ""}.get(key, "(?!:)")
            attrs[key] = re.sub(rf"[^\s:]++{end}", lambda word: new(word[0]), attrs[key])


def set_attrs(dataset: Dataset, changes: Mapping[str, Mapping[str, Any]]) -> None:
    """By the path of a variable or a group, if the file has it. `None` takes one away."""
    variables, owners = {each.path: each for each in dataset.variables}, _attrs_by_path(dataset)
    for path in changes.keys() & owners.keys():
        for key, value in changes[path].items():
            owners[path].pop(key, None)
            if value is not None:
                is_raw = path in variables and key in (*RAW_ATTRS, "flag_values", "flag_masks")
                owners[path][key] = _raw(value, variables[path]) if is_raw else value


def add_label(dataset: Dataset, dim: str, source: str, naming: Naming | None) -> None:
    """If the file lacks the dimension, make a scalar coordinate of its name or its attribute."""
    if any(each.axis(dim) is not None for each in dataset.variables):
        return
    root = dataset.groups.setdefault("", GroupMetadata())
    if any(each.path == dim for each in dataset.variables):
        if naming:
            raise ValueError(
                f"{source} has a variable {dim!r}; leave out `--from-name` to place it by that, or "
                "give the dimension another name"
            )
        return
    value, attrs = naming.label(source) if naming else (root.attrs.get(dim), {})
    label = np.asarray(value)
    if label.size == 1 and label.dtype.kind in "iufU":
        if not naming:
            del root.attrs[dim]
        if label.dtype.kind == "U":
            label = label.astype(np.result_type(label, f"U{_LABEL_LETTERS}"))
        dataset.variables.append(Variable(dim, (), (), label.dtype, attrs, label.reshape(())))


def _has_groups_apart(match: re.Match[str]) -> bool:
    """Whether a group has matched text outside the one that gives the label."""
    start, end = match.span(match.lastindex or 0)
    spans = map(match.span, range(1, match.re.groups + 1))
    return any(a < b and (a < start or b > end) for a, b in spans)


def _attrs_by_path(dataset: Dataset) -> dict[str, dict[str, Any]]:
    groups = {at: group.attrs for at, group in dataset.groups.items()}
    return groups | {each.path: each.attrs for each in dataset.variables}


def _raw(value: Any, variable: Variable) -> Any:
    if variable.dtype.kind in "SU" and np.asarray(value).dtype.kind in "iuf":
        raise ValueError(f"{variable.path!r} holds text; give {value!r} as `NAME:text=VALUE`")
    try:
        raw = np.array(value, variable.dtype)[()]
    except (OverflowError, ValueError):
        problem = f"{variable.path!r} holds {variable.dtype}, which cannot be {value!r}"
        raise ValueError(f"{problem}; {HOW_TO_WRITE_NUMBERS}") from None
    if variable.dtype.kind in "iu" and np.asarray(value).dtype.kind == "f" and np.any(raw != value):
        raise ValueError(f"{variable.path!r} holds {variable.dtype}, which cannot be {value!r}")
    return raw
