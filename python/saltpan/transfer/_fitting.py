"""Whether the sources mean the same by each variable, and which dimensions it gets. No I/O."""

import shlex
import warnings
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import product
from typing import Any

import numpy as np

from saltpan import _cf
from saltpan._advice import option
from saltpan._encoding import decode_attrs
from saltpan.transfer._axis import Axis, Run
from saltpan.transfer._coding import CONVERTIBLE, Coding, same
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Form, Summary

Holders = dict[str, list[list[int]]]
"""The sources that have each variable, in sets whose members have all the same forms."""


def holders_of(sources: Sequence[Summary]) -> Holders:
    """Variables and sets come in the order in which they first appear."""
    alike: defaultdict[int, list[int]] = defaultdict(list)
    for number, each in enumerate(sources):
        alike[id(each.forms)].append(number)
    holders: Holders = {}
    for numbers in alike.values():
        for path in sources[numbers[0]].forms:
            holders.setdefault(path, []).append(numbers)
    return holders


def misfit(
    source: Summary,
    first: Summary,
    path: str,
    problem: str,
    *remedies: str,
    may_be_lossy: bool = False,
) -> ValueError:
    """The refusal of a file whose variable is unlike another's. What loses nothing comes first."""
    apart = "import the file under another name"
    if first.is_stored and not first.forms.keys() >= source.forms.keys():
        name = path.rpartition("/")[2]
        apart = f"keep both with {option('--rename', f'{name}={name}_2')}"
    elif not first.is_stored and source.forms.keys() != first.forms.keys():
        apart = "add the file afterwards with `--append` and `--rename`, which keeps both"
    lossy = [f"keep only one with {option('--lossy', path)}"] * may_be_lossy
    remedy = "; or ".join(
        [*remedies, apart, *lossy, f"leave the variable out with {option('--drop', path)}"]
    )
    return ValueError(f"{source.source} does not fit {first.source}: {path!r} {problem}; {remedy}")


def check_meanings(sources: Sequence[Summary], holders: Holders) -> None:
    """Raises `ValueError` unless each variable's forms can be converted into one another."""
    for path, sets in holders.items():
        first, *others = (sources[numbers[0]] for numbers in sets)
        model = first.forms[path]
        if first.is_stored and others and (given := others[0].forms[path].handed_down):
            # Stored bounds may have lost their units with their coordinate. Only times need them.
            coding = model.coding._with(decode_attrs(given) | model.coding.attrs)
            model = model._replace(coding=coding)
        for each in others:
            if found := _conflict(path, each.forms[path], model):
                raise misfit(each, first, path, *found)


def dimensions(
    sources: Sequence[Summary], holders: Holders, axes: Mapping[str, Axis], rules: Rules
) -> dict[str, tuple[str, ...]]:
    """Those of each variable in the dataset. Raises `ValueError` if a source has others."""
    found: dict[str, tuple[str, ...]] = {}
    bounds_last = sorted(
        holders, key=lambda it: bool(sources[holders[it][0][0]].forms[it].bounds_of)
    )
    for path in bounds_last:
        kinds = [numbers[0] for numbers in holders[path]]
        model = max(kinds, key=lambda n: (sources[n].is_stored, len(sources[n].forms[path].dims)))
        first, form = sources[model], sources[model].forms[path]
        gained = tuple(
            dim
            for dim in rules.along * (not first.is_stored)
            if dim not in form.dims
            and all(axes[dim].runs[number] is not None for number in kinds)
            and (
                path in rules.stack
                or (
                    dim in found.get(form.bounds_of or "", ())
                    and dim not in first.forms[form.bounds_of or ""].dims
                )
                or _varies_along(path, [sources[n] for it in holders[path] for n in it], axes[dim])
            )
        )
        found[path] = gained + form.dims
        for number in kinds:
            placed = {dim for dim, axis in axes.items() if axis.runs[number] is not None}
            _check_dimensions(path, sources[number], first, found[path], placed, rules)
    _check_lengths(sources, holders, axes)
    return {path: found[path] for path in holders}


def check_pointers(sources: Sequence[Summary], holders: Holders, axes: Mapping[str, Axis]) -> None:
    """Raises `ValueError` if the join would move elements that a variable refers to by position."""
    for path, sets in holders.items():
        for pointer in {it for numbers in sets if (it := sources[numbers[0]].forms[path].pointer)}:
            numbers, own = [n for it in sets for n in it], sources[sets[0][0]].forms[path].dims
            dims = (*own, *pointer.dims) if pointer.is_count else pointer.dims
            if not (joined := [axes[dim] for dim in dims if dim in axes]):
                continue
            places = {tuple(axis.runs[number] or () for axis in joined) for number in numbers}
            if places == {tuple((Run(0, axis.length, 0),) for axis in joined)}:
                continue
            if len(dims) == 1 and all([*(it.start for it in runs)] == [0] for (runs,) in places):
                continue  # Later elements move no earlier one.
            if pointer.is_count and len(joined) == 2 and _follow_each_other(sorted(places)):
                continue
            raise ValueError(
                f"{path!r} refers to elements of {', '.join(pointer.dims)} by their positions in "
                "its own file, as in a ragged array or a mesh, and the join would move those; "
                f"import each file under a name of its own, or pass {option('--drop', path)}"
            )


def _follow_each_other(places: Sequence[tuple[tuple[Run, ...], ...]]) -> bool:
    """Whether along each dimension, each file lies whole, just after the one before it."""
    for column in zip(*places, strict=True):
        end = 0
        for runs in column:
            if len(runs) > 1 or any(run.start != end for run in runs):
                return False
            end = runs[0].stop if runs else end
    return True


def check_loose_bounds(
    sources: Sequence[Summary], holders: Holders, axes: Mapping[str, Axis], rules: Rules
) -> None:
    """Raises `ValueError` if times are converted, and what may be their bounds would not be."""
    forms = {path: [sources[it[0]].forms[path] for it in sets] for path, sets in holders.items()}
    for dim, time in product(axes, forms):
        first = forms[time][0]
        is_along = first.dims == (dim,) or time in sources[holders[time][0][0]].labels.get(dim, ())
        if not is_along or len({form.coding._clock for form in forms[time]}) == 1:
            continue
        has_bounds = any(all(it.bounds_of == time for it in each) for each in forms.values())
        edges = str(decode_attrs(first.description).get("edges"))
        for path in (it for it in forms if it not in rules.lossy):
            name, loose = path.rpartition("/")[2], [it for it in forms[path] if _is_loose(it)]
            if any(name == edges or (not has_bounds and _is_pairs(name, it, dim)) for it in loose):
                raise ValueError(
                    f"the files count {time!r} in different units, and nothing says whether "
                    f"{path!r} holds its bounds; if so pass "
                    f"{option('--attr', f'{time}:bounds={name}')}, or keep "
                    f"its numbers with {option('--lossy', path)}"
                )


def _is_loose(form: Form) -> bool:
    """Whether it may count from a date that it does not name."""
    units = form.coding.attrs.get("units")
    is_number = form.coding.dtype.kind in "iuf" and not form.bounds_of
    return is_number and (not units or _cf.is_duration(str(units)))


def _is_pairs(name: str, form: Form, dim: str) -> bool:
    """Whether it has two numbers for each step."""
    others = [n for each, n in zip(form.dims, form.shape, strict=True) if each != dim]
    return others == [2] and form.dims != (name,)


def warn_of_descriptions(sources: Sequence[Summary], holders: Holders) -> None:
    """Attributes that change no value may differ. A stored dataset may have been given more."""
    varying: set[str] = set()

    def compare(path: str, ours: Mapping[str, Any], theirs: Mapping[str, Any], of: Summary) -> None:
        keys = ours.keys() if of.is_stored else ours.keys() | theirs.keys()
        varying.update(f"{path}:{it}" for it in keys if not same(ours.get(it), theirs.get(it)))

    for path, sets in holders.items():
        first, *others = dict.fromkeys(sources[each[0]].forms[path].description for each in sets)
        for text in others:
            compare(path, decode_attrs(text), decode_attrs(first), sources[sets[0][0]])
    first, *others = dict.fromkeys(each.description for each in sources)
    kept = decode_attrs(first)
    for groups in map(decode_attrs, others):
        for at in groups.keys() & kept.keys():
            compare(at, groups[at], kept[at], sources[0])
    if varying:
        names = ", ".join(sorted(varying))
        warnings.warn(f"the files differ in {names}; keeping {sources[0].source}'s", stacklevel=1)


def _conflict(path: str, form: Form, model: Form) -> tuple[str, ...]:
    """A problem and its remedies, or nothing."""
    ours, theirs = form.coding, model.coding
    if form.enum != model.enum:
        return (f"has the labels {dict(form.enum or ())}, not {dict(model.enum or ())}",)
    if ours == theirs:
        return ()
    if len({each.dtype.kind.strip("iuf") for each in (ours, theirs)}) > 1:
        return (f"has type {ours.dtype}, not {theirs.dtype}",)
    if _field_names(ours.dtype) != _field_names(theirs.dtype):
        return (f"has the fields {ours.dtype}, not {theirs.dtype}",)
    if key := ours.doubtful_limit or theirs.doubtful_limit:
        return (
            f"is coded differently, and readers disagree on whether its {key}, which is written as "
            "floats, limits the packed integers or the unpacked values",
            f"leave that out with {option('--attr', f'{path}:{key}=')}, or give that flag the "
            "packed integers",
        )
    if key := ours.conflict(theirs):
        problem = f"has {key} {ours.attrs.get(key)!r}, not {theirs.attrs.get(key)!r}"
        if key in CONVERTIBLE and key != "_Unsigned" and ours.dtype.kind in "iuf":
            remedy = "make it a number in each file, as `ncap2 -s` or `ncatted` can"
            return f"{problem}, and readers disagree on a number that is written as text", remedy
        return problem, f"if only the attribute is wrong, pass `--attr {_flag(path, key, theirs)}`"
    return ()


def _flag(path: str, key: str, coding: Coding) -> str:
    wanted = coding.attrs.get(key)
    return shlex.quote(
        f"{path}:{key}={'' if wanted is None else ','.join(map(str, np.ravel(wanted)))}"
    )


def _varies_along(path: str, files: Sequence[Summary], axis: Axis) -> bool:
    """Whether a dimension is new to a variable's files, and is to be given to it.

    Data gets it. Of the coordinates, only scalars do: its own, other times if that is a time, and
    any that differ between files with the same variables and label no other dimension.
    """
    first, dim = files[0], axis.dim
    if axis.is_tiled or any(dim in each.sizes for each in files):
        return False
    if not (form := first.forms[path]).is_coordinate or path in first.labels[dim]:
        return True
    if form.dims or path in first.labels.get(path.rpartition("/")[2], ()):
        return False
    if form.coding.is_time and any(each.are_times for each in first.labels[dim].values()):
        return True
    values = {
        (frozenset(it.forms), it.checksums[path], it.forms[path].coding)
        for it in files
        if path in it.checksums
    }
    return len(values) > len({variables for variables, _, _ in values})


def _check_dimensions(
    path: str, source: Summary, first: Summary, dims: Sequence[str], placed: set[str], rules: Rules
) -> None:
    """A file may lack those along which it is one step, and with `--stack` any that is joined."""
    form, model = source.forms[path], first.forms[path]
    lacking = placed.difference(form.dims).intersection(dims)
    spared = lacking if path in rules.stack else lacking.intersection(rules.along) - {*source.sizes}
    if form.dims != tuple(dim for dim in dims if dim not in spared):
        remedies = []
        if sorted(form.dims) == sorted(dims):
            remedies = [f"put them in that order, as `ncpdq -a {','.join(dims)}` does"]
        elif form.dims == tuple(dim for dim in dims if dim not in lacking):
            remedies = [f"pass {option('--stack', path)} to repeat it along those that it lacks"]
        raise misfit(source, first, path, f"has dimensions {form.dims}, not {(*dims,)}", *remedies)
    ours, theirs = (
        [(dim, n) for dim, n in zip(it.dims, it.shape, strict=True) if dim not in placed]
        for it in (form, model)
    )
    for (dim, length), (_, wanted) in zip(ours, theirs, strict=True):
        if length != wanted:
            problem = f"has dimensions {dict(ours)}, not {dict(theirs)}"
            remedy = f"if they are parts of one domain, add {option('--along', dim)}"
            raise misfit(source, first, path, problem, *[remedy] * (not first.is_stored))


def _check_lengths(sources: Sequence[Summary], holders: Holders, axes: Mapping[str, Axis]) -> None:
    """Variables from different sources must not give one dimension of a group two lengths."""
    seen: dict[tuple[str, str], tuple[Summary, set[int]]] = {}
    for path, sets in holders.items():
        source = sources[sets[0][0]]
        for dim, length in zip(source.forms[path].dims, source.forms[path].shape, strict=True):
            first, lengths = seen.setdefault((path.rpartition("/")[0], dim), (source, set()))
            if first is source:
                lengths.add(length)
            elif dim and dim not in axes and length not in lengths:
                how = "pass" if first.is_stored else "add the file afterwards with `--append` and"
                raise ValueError(
                    f"{source.source} does not fit {first.source}: its {dim!r} has length "
                    f"{length}, not {min(lengths)}; {how} {option('--rename', f'{dim}={dim}_2')}"
                )


def _field_names(dtype: np.dtype[Any]) -> list[Any]:
    """In order, since a cast matches fields by their positions."""
    return [(name, _field_names(dtype[name].base)) for name in dtype.names or ()]
