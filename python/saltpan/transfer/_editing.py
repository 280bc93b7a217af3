"""Reading a file as if it had other names and attributes, or a label for a new dimension."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np

from saltpan import _cf
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan.transfer._coding import RAW_ATTRS

NAMING_COORDINATES = ("coordinates", "bounds", "climatology", "edges", "grid_mapping")
"""The attributes that name the variables which say where values lie."""
_NAMING = (*_cf.NAMING_VARIABLES, *_cf.HOLDING_POSITIONS, "edges", "cell_methods")
_LABEL_LETTERS = 32
"""At least, so that a longer label can be appended."""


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


def add_label(dataset: Dataset, dim: str, source: str, pattern: str | None) -> None:
    """If the file lacks the dimension, make a scalar coordinate of its name or its attribute."""
    if any(each.axis(dim) is not None for each in dataset.variables):
        return
    root = dataset.groups.setdefault("", GroupMetadata())
    if any(each.path == dim for each in dataset.variables):
        if pattern:
            raise ValueError(
                f"{source} has a variable {dim!r}; leave out `--from-name` to place it by that, or "
                "give the dimension another name"
            )
        return
    label = np.asarray(label_in_name(source, dim, pattern) if pattern else root.attrs.get(dim))
    if label.size == 1 and label.dtype.kind in "iufU":
        if not pattern:
            del root.attrs[dim]
        if label.dtype.kind == "U":
            label = label.astype(np.result_type(label, f"U{_LABEL_LETTERS}"))
        dataset.variables.append(Variable(dim, (), (), label.dtype, {}, label.reshape(())))


def label_in_name(source: str, dim: str, pattern: str) -> int | str:
    """What the pattern's group matches in a file's path. Digits are a number."""
    try:
        matches = [*re.finditer(pattern, source)]
    except re.error as error:
        raise ValueError(f"`--from-name {dim}=` takes a regular expression: {error}") from None
    if any(map(_has_groups_apart, matches)):
        raise ValueError(
            f"the pattern {pattern!r} has several groups; give `--from-name {dim}=` one group "
            "round all of the text that counts, and write any others as (?:...)"
        )
    found = {it[it.lastindex or 0] for it in matches} - {""}
    if len(found) != 1:
        raise ValueError(
            f"the pattern {pattern!r} finds {sorted(found) or 'nothing'} in {source}; give "
            f"`--from-name {dim}=` one that finds a single text in each path"
        )
    text = found.pop()
    return int(text) if re.fullmatch(r"[0-9]{1,18}", text) else text


def _has_groups_apart(match: re.Match[str]) -> bool:
    """Whether a group has matched text outside the one that gives the label."""
    start, end = match.span(match.lastindex or 0)
    spans = map(match.span, range(1, match.re.groups + 1))
    return any(a < b and (a < start or b > end) for a, b in spans)


def _attrs_by_path(dataset: Dataset) -> dict[str, dict[str, Any]]:
    groups = {at: group.attrs for at, group in dataset.groups.items()}
    return groups | {each.path: each.attrs for each in dataset.variables}


def _raw(value: Any, variable: Variable) -> Any:
    raw = np.array(value, variable.dtype)[()]
    if variable.dtype.kind in "iu" and np.asarray(value).dtype.kind == "f" and np.any(raw != value):
        raise ValueError(f"{variable.path!r} holds {variable.dtype}, which cannot be {value!r}")
    return raw
