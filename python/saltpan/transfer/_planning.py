"""Whether files fit together along a dimension, and how the joined variables are to be stored."""

import hashlib
import shlex
import warnings
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from saltpan._dataset import Dataset, Variable
from saltpan._encoding import missing_element
from saltpan._indexing import slabs
from saltpan.transfer import _labels
from saltpan.transfer._coding import ATTRS, Coding, common_coding, common_time_units, same
from saltpan.transfer._labels import Labels


@dataclass
class Summary:
    """What joining needs to know of one file, or of the dataset that is appended to."""

    source: str
    length: int = 0
    forms: dict[str, tuple[Any, ...]] = field(default_factory=dict)
    """Each variable's dimensions and lengths, but for the length that is joined."""
    codings: dict[str, Coding] = field(default_factory=dict)
    enums: dict[str, dict[str, int] | None] = field(default_factory=dict)
    descriptions: dict[tuple[str, str], Any] = field(default_factory=dict)
    """The attributes that are no part of a coding, by variable or group, and name."""
    checksums: dict[str, bytes] = field(default_factory=dict)
    """Of the variables that lack the dimension."""
    labels: dict[str, Labels] = field(default_factory=dict)
    """The values of the dimension's coordinate, and of the other times along it."""
    handed_down: dict[str, dict[str, Any]] = field(default_factory=dict)
    """What bounds that are no times have from a coordinate which was left out."""
    fingerprint: str = ""
    """Of a file, from before it was read."""

    @classmethod
    def of(cls, source: str, dataset: Dataset, dim: str) -> "Summary":
        """Reads the labels, and the variables that lack the dimension."""
        summary, lengths = cls(source), set()
        for variable in dataset.variables:
            path, attrs = variable.path, variable.attrs
            sizes = list(zip(variable.dims or (), variable.shape, strict=False))
            summary.forms[path] = tuple(d if d == dim else (d, n) for d, n in sizes)
            summary.codings[path] = Coding.of(variable, dataset)
            if variable.handed_down and not summary.codings[path].is_time:
                given = variable.handed_down.items()
                summary.handed_down[path] = {k: v for k, v in given if same(attrs.get(k), v)}
            summary.enums[path] = variable.storage.get("enum")
            summary.descriptions |= {(path, key): attrs[key] for key in attrs if key not in ATTRS}
            lengths |= {length for each, length in sizes if each == dim}
            if summary.forms[path].count(dim) > 1:
                raise ValueError(f"{source}: {path!r} has {dim!r} twice; use `--drop {path}`")
            if dim not in summary.forms[path]:
                summary.checksums[path] = _checksum(variable)
            elif labels := Labels.of(variable, summary.codings[path], dim):
                summary.labels[path] = labels
        for at, group in dataset.groups.items():  # Each file has a history of its own.
            summary.descriptions |= {(at, k): v for k, v in group.attrs.items() if k != "history"}
        if len(lengths) != 1:
            problem = "several lengths for the" if lengths else "no variable with a"
            raise ValueError(f"{source} has {problem} dimension {dim!r}")
        summary.length = lengths.pop()
        return summary

    def holds(self, files: Sequence["Summary"], start: int) -> bool:
        """Whether it has as many steps as the files from `start` on, and their labels."""
        stop = start + sum(each.length for each in files)
        return stop <= self.length and all(
            own.values[start:stop] == [it for each in files for it in each.labels[path].values]
            for path, own in self.labels.items()
            if all(path in each.labels for each in files)
        )

    def check_fits(self, first: "Summary", *, is_stored: bool) -> None:
        """Raises `ValueError` unless the two differ only in length and in how they are encoded."""
        for path in sorted(self.forms.keys() | first.forms.keys()):
            remedy = f"leave the file out, or the variable with `--drop {path}`"
            if is_stored and path in first.forms and path not in first.checksums:
                remedy = (
                    f"the stored {path!r} must grow too, so correct the file, or `saltpan rm` that"
                )
            ours, theirs = self.codings.get(path), first.codings.get(path)
            if ours is None or theirs is None:
                problem = "is in only one of them"
            elif self.forms[path] != first.forms[path]:
                problem = f"has dimensions {self.forms[path]}, not {first.forms[path]}"
            elif len({each.dtype.kind.strip("iuf") for each in (ours, theirs)}) > 1:
                problem = f"has type {ours.dtype}, not {theirs.dtype}"
            elif _field_names(ours.dtype) != _field_names(theirs.dtype):
                problem = f"has the fields {ours.dtype}, not {theirs.dtype}"
            elif self.enums[path] != first.enums[path]:
                problem = f"has the labels {self.enums[path]}, not {first.enums[path]}"
            elif ours != theirs and (key := ours.conflict(theirs)):
                wanted = theirs.attrs.get(key)
                problem = f"has {key} {ours.attrs.get(key)!r}, not {wanted!r}"
                text = "" if wanted is None else ",".join(map(str, np.ravel(wanted)))
                flag = shlex.quote(f"{path}:{key}={text}")
                remedy = f"if only the attribute is wrong, pass `--attr {flag}`; or else {remedy}"
            elif path in self.checksums and (self.checksums[path], ours) != (
                first.checksums[path],
                theirs,
            ):
                problem = "has other values, or another encoding"
            else:
                continue
            raise ValueError(
                f"{self.source} does not fit {first.source}: {path!r} {problem}; {remedy}"
            )


def check(summaries: Sequence[Summary], dim: str, *, append: bool, allow_repeats: bool) -> None:
    """Raises `ValueError` if the files do not fit together, and warns of what may be a mistake.

    With `append`, the first summary is that of the stored dataset.
    """
    first = summaries[0]
    if append:  # Variables without the dimension may have been added since, and do no harm.
        for path in first.checksums.keys() - summaries[1].forms.keys():
            del first.forms[path]
        # Stored bounds may have lost their units with their coordinate. Only times need them.
        first = replace(first, codings=dict(first.codings))
        for path, attrs in summaries[1].handed_down.items():
            if coding := first.codings.get(path):
                first.codings[path] = coding._with(attrs | coding.attrs)
    for each in summaries[1:]:
        each.check_fits(first, is_stored=append)
    if varying := {
        f"{path}:{key}"
        for each in summaries[1:]
        # A stored dataset may have been given more since.
        for path, key in each.descriptions | ({} if append else first.descriptions)
        if not same(each.descriptions.get((path, key)), first.descriptions.get((path, key)))
    }:
        names = ", ".join(sorted(varying))
        warnings.warn(f"the files differ in {names}; keeping {first.source}'s", stacklevel=1)
    _labels.check([(each.source, each.labels) for each in summaries], dim, append, allow_repeats)


def shows_repeats(file: Summary, dim: str) -> bool:
    """Whether `check` can tell from a file's labels that a dataset has it already."""
    columns = (file.labels[path].values for path in _labels.identifying([file.labels], dim))
    return any(None not in label for label in zip(*columns, strict=True))


def joined_layout(
    model: Dataset, summaries: Sequence[Summary], dim: str, recodable: Collection[str] | None
) -> Dataset:
    """`model` at the length of all the summaries. Its variables keep their coding if they can.

    Only the `recodable` variables, or by default all, get one that holds every summary's values.
    """
    length, variables = sum(each.length for each in summaries), []
    for variable in model.variables:
        if (axis := variable.axis(dim)) is not None:
            variable = _recoded(variable, model, summaries, recodable).with_length(axis, length)
        variables.append(variable)
    groups = {
        at: replace(group, dims=group.dims | {dim: length}) if dim in group.dims else group
        for at, group in model.groups.items()
    }
    return Dataset(variables, groups)


def _recoded(
    variable: Variable,
    model: Dataset,
    summaries: Sequence[Summary],
    recodable: Collection[str] | None,
) -> Variable:
    """A time and its bounds are recoded together, since most readers give both the time's units."""
    parent, family = model.bounded_by(variable) or variable, [variable]
    if summaries[0].codings[parent.path].is_time:
        family = [parent, *(each for each in model.variables if model.bounded_by(each) is parent)]
    codings = {v.path: [*dict.fromkeys(each.codings[v.path] for each in summaries)] for v in family}
    is_allowed = recodable is None or any(path in recodable for path in codings)
    if not is_allowed or all(len(each) == 1 for each in codings.values()):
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


def _checksum(variable: Variable) -> bytes:
    checksum = hashlib.sha256()
    for slab in slabs(variable.shape, variable.dtype.itemsize, 1 << 20):
        checksum.update(variable.read(slab).tobytes())
    return checksum.digest()


def _field_names(dtype: np.dtype[Any]) -> list[Any]:
    """In order, since a cast matches fields by their positions."""
    return [(name, _field_names(dtype[name].base)) for name in dtype.names or ()]
