"""How the joined variables are to be stored: their shapes, types, attributes and fill values."""

from collections.abc import Collection, Mapping
from dataclasses import replace

import numpy as np

from saltpan._advice import option
from saltpan._dataset import Dataset, GroupMetadata, Variable
from saltpan._encoding import missing_element
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import ATTRS, Coding, common_coding, common_time_units, spare_fill
from saltpan.transfer._decomposition import without_places


def model_of(arrangement: Arrangement, path: str) -> int:
    """The source whose description of a variable is kept: the first of those that give values."""
    first = arrangement.holders[path][0][0]
    if arrangement.sources[first].is_stored:
        return first
    return min((piece.source for piece in arrangement.cover_of[path].owned), default=first)


def joined_layout(
    arrangement: Arrangement, models: Mapping[int, Dataset], paths: Collection[str]
) -> Dataset:
    """These variables, at their whole lengths. `models` has the source of each one's description.

    A variable keeps its coding if all its files have that. Otherwise it gets one that holds every
    file's values; but one that is stored does so only if the user has asked for it.
    """
    found = {(n, each.path): each for n, model in models.items() for each in model.variables}
    is_tiled = any(axis.is_tiled for axis in arrangement.axes.values())
    variables = []
    for path in (each for each in arrangement.dims if each in paths):
        number = model_of(arrangement, path)
        variable = _reshaped(arrangement, _recoded(arrangement, found[number, path]))
        is_stored = arrangement.sources[number].is_stored
        if is_tiled and not is_stored:
            variable.attrs = without_places(variable.attrs)
        if arrangement.cover_of[path].gap() is not None:
            is_fixed = is_stored and path not in arrangement.rules.recode
            variable = _with_a_missing_value(variable, is_fixed=is_fixed)
        variables.append(variable)
    layout = Dataset(variables, _groups(arrangement, models, is_tiled=is_tiled))
    for each in variables:
        form = arrangement.sources[model_of(arrangement, each.path)].forms[each.path]
        if form.bounds_of and not layout.bounded_by(each):  # The coordinate is another source's.
            inherited = form.coding.attrs.keys() & {"units", "calendar"}
            each.attrs = each.attrs | {
                key: form.coding.attrs[key]
                for key in inherited
                if " since " not in str(each.attrs.get("units"))
            }
    return layout


def _reshaped(arrangement: Arrangement, variable: Variable) -> Variable:
    dims, shape = arrangement.dims[variable.path], arrangement.shape(variable.path)
    if len(dims) == len(variable.shape):
        return replace(variable, shape=shape)
    storage, axes = dict(variable.storage), [variable.axis(dim) for dim in dims]
    for key in (key for key in ("chunks", "shards") if storage.get(key)):
        storage[key] = [1 if axis is None else storage[key][axis] for axis in axes]
    if not variable.dims:  # A scalar has no chunks to go by, and nameless axes cannot be matched.
        storage = {key: it for key, it in storage.items() if key != "shards"}
        storage["chunks"] = [max(1, length) for length in shape] if not variable.shape else None
    named = tuple(dim or f"dim_{axis}" for axis, dim in enumerate(dims))
    return replace(variable, dims=named, shape=shape, storage=storage)


def _codings(arrangement: Arrangement, path: str) -> list[Coding]:
    """Those of the sources that give values."""
    sources, sets = arrangement.sources, arrangement.holders[path]
    numbers = [model_of(arrangement, path)]
    if len({sources[each[0]].forms[path].coding for each in sets}) > 1:
        numbers += sorted({piece.source for piece in arrangement.cover_of[path].owned})
    return [*dict.fromkeys(sources[number].forms[path].coding for number in numbers)]


def _recoded(arrangement: Arrangement, variable: Variable) -> Variable:
    """A time and its bounds are recoded together, since most readers give both the time's units."""
    parent, family = arrangement.form(variable.path).bounds_of or variable.path, [variable.path]
    if arrangement.form(parent).coding.is_time:
        family = [
            parent,
            *(it for it in arrangement.dims if arrangement.form(it).bounds_of == parent),
        ]
    stored = arrangement.stored.forms if arrangement.stored else {}
    if variable.path in stored and not any(path in arrangement.rules.recode for path in family):
        return variable
    codings = {path: _codings(arrangement, path) for path in family}
    # Bounds are in step with their time only if that is coded as it was in their own file.
    homes = (arrangement.sources[model_of(arrangement, path)].forms for path in family[1:])
    is_in_step = all(parent in it and it[parent].coding == codings[parent][0] for it in homes)
    if is_in_step and all(len(each) == 1 for each in codings.values()):
        return variable
    units = common_time_units([coding for each in codings.values() for coding in each])
    common = common_coding(codings[variable.path], units)
    attrs = {k: v for k, v in variable.attrs.items() if k not in ATTRS or k in common.attrs}
    storage = {
        key: value for key, value in variable.storage.items() if key not in ("fill_value", "enum")
    }
    attrs |= common.attrs
    fill = missing_element(common.dtype, attrs)
    return replace(variable, dtype=common.dtype, attrs=attrs, storage=storage, fill_value=fill)


def _with_a_missing_value(variable: Variable, *, is_fixed: bool) -> Variable:
    """Its fill value, which is what a gap holds, reads as missing. Text is empty there."""
    dtype, path = variable.dtype, variable.path
    if dtype.kind in "SU":
        return variable
    if dtype.kind in "cmM":
        return replace(
            variable, fill_value=np.array("NaT" if dtype.kind != "c" else np.nan, dtype)[()]
        )
    problem = f"no file gives a part of {path!r}, and"
    is_enum = "enum" in variable.storage
    if dtype.kind not in "iuf" or (is_enum and "_FillValue" not in variable.attrs):
        raise ValueError(
            f"{problem} its type has no missing value; add the files that give it, or pass "
            f"{option('--drop', path)}"
        )
    if variable.attrs.get("dtype") == "bool":  # xarray would read what it masks as True.
        remedy = f"pass {option('--attr', f'{path}:dtype=')} to keep it as integers"
        raise ValueError(f"{problem} a boolean cannot be missing; {remedy}")
    if (mark := Coding.of(variable, Dataset([], {})).mark) is not None:
        return replace(variable, fill_value=mark)
    if is_fixed:
        raise ValueError(
            f"{problem} it is stored with no missing value; pass {option('--recode', path)}"
        )
    fill = spare_fill(dtype, variable.attrs)
    return replace(variable, attrs=variable.attrs | {"_FillValue": fill}, fill_value=fill)


def _groups(
    arrangement: Arrangement, models: Mapping[int, Dataset], *, is_tiled: bool
) -> dict[str, GroupMetadata]:
    """Each has the attributes of the first source that has it, and the dimensions of all."""
    lengths = {dim: axis.length for dim, axis in arrangement.axes.items()}
    groups: dict[str, GroupMetadata] = {}
    for at, group in (each for number in sorted(models) for each in models[number].groups.items()):
        attrs = without_places(group.attrs) if is_tiled else group.attrs
        kept = groups.setdefault(at, replace(group, attrs=attrs, dims={}, unlimited=[]))
        kept.unlimited += [dim for dim in group.unlimited if dim not in kept.dims]
        kept.dims |= {d: lengths.get(d, n) for d, n in group.dims.items() if d not in kept.dims}
    return groups
