"""What joining needs to know of each file. It is read once, by any process, and is kept small."""

import hashlib
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from saltpan._advice import option
from saltpan._dataset import Dataset, Variable, resolve
from saltpan._encoding import encode_attrs
from saltpan._pointers import Pointer
from saltpan.transfer import _decomposition, _positions
from saltpan.transfer._coding import ATTRS, Coding, same
from saltpan.transfer._copying import read_tile, tile_shape, tiles
from saltpan.transfer._decomposition import Decomposition, without_places
from saltpan.transfer._editing import NAMING_COORDINATES
from saltpan.transfer._labels import Labels
from saltpan.transfer._rules import Rules

_OF_ONE_FILE = {
    *("history", "filename", "file_name", "name", "uuid", "tracking_id"),
    *("timeStamp", "TimeStamp", "creation_date", "date_created"),
}
"""Global attributes in which files are bound to differ, so that it is not worth a warning."""
_CHECKSUMMED_BYTES = 1 << 20

T = TypeVar("T")


class Form(NamedTuple):
    """A variable without its values. Attributes are encoded, so that it can be hashed."""

    dims: tuple[str, ...]
    """An axis that has no name has an empty one."""
    shape: tuple[int, ...]
    coding: Coding
    enum: tuple[tuple[str, int], ...] | None
    is_coordinate: bool
    """Whether it says where other values lie: a dimension's labels, bounds, a grid's latitudes."""
    bounds_of: str | None
    description: str
    """The attributes that are no part of its coding."""
    handed_down: str | None
    """What bounds that are no times have from a coordinate which was left out."""
    pointer: Pointer | None = None

    def may_be_a_key(self, dim: str) -> bool:
        """Whether it has one time or one text for each step."""
        is_spelled = self.coding.dtype == "S1" and len(self.dims) == 2
        is_label = self.coding.has_time_units or self.coding.dtype.kind in "SU"
        return is_label and self.dims[: len(self.dims) - is_spelled] == (dim,)


@dataclass(slots=True)
class Summary:
    """That of one file, or of the dataset that is appended to."""

    source: str
    tile: Decomposition
    description: str
    """The attributes of its groups, by path."""
    forms: dict[str, Form] = field(default_factory=dict)
    sizes: dict[str, int] = field(default_factory=dict)
    """The lengths of those of its dimensions along which it may be joined."""
    labels: dict[str, dict[str, Labels]] = field(default_factory=dict)
    """By dimension and path: the values of its coordinate, and of its key."""
    checksums: dict[str, bytes] = field(default_factory=dict)
    """Of the variables that other files are likely to repeat, so that few are read again."""
    is_stored: bool = False
    stored_tile: Decomposition | None = None
    """What a stored dataset still says of the one tile that it was imported from."""
    fingerprint: str = ""
    """Of a file, from before it was read."""
    stale: frozenset[str] = frozenset()
    """Stored variables without steps that are to be replaced, since their files have changed."""
    reaches_other_files: bool = False
    """As for its `Dataset`."""

    @classmethod
    def of(
        cls, source: str, dataset: Dataset, rules: Rules, *, is_stored: bool = False
    ) -> "Summary":
        """Reads the labels, and the variables that get a checksum."""
        tile = Decomposition({}) if is_stored else _decomposition.of(dataset)
        groups = {at: _described(it.attrs, _OF_ONE_FILE) for at, it in dataset.groups.items()}
        summary = cls(source, tile, encode_attrs(groups), is_stored=is_stored)
        summary.reaches_other_files = dataset.reaches_other_files
        summary.stored_tile = _decomposition.of(dataset) if is_stored else None
        summary._measure(dataset, {*rules.along, *tile.extents})
        codings = {each.path: Coding.of(each, dataset) for each in dataset.variables}
        coordinates = _coordinates(dataset)
        for dim in rules.along:
            key, summary.labels[dim] = rules.key(dim), {}
            for each in dataset.variables:
                is_key = key.is_at(each.path) and (dim in summary.sizes) == (each.axis(dim) == 0)
                if not (is_key or each.name == dim):
                    continue
                format = key.format if is_key else None
                if labels := Labels.of(each, codings[each.path], dim, source, format):
                    summary.labels[dim][each.path] = labels
            coordinates.update(summary.labels[dim])
        pointers = _positions.pointers(dataset, source)
        for each in dataset.variables:
            form = _form(each, dataset, codings[each.path], coordinates)
            summary.forms[each.path] = form._replace(pointer=pointers.get(each.path))
        if not is_stored:
            joined = [len(summary.sizes.keys() & (it.dims or ())) for it in dataset.variables]
            most = max(joined, default=0)
            for each, count in zip(dataset.variables, joined, strict=True):
                if count < most or each.path in coordinates:
                    summary.checksums[each.path] = _checksum(each, source)
        return summary

    def _measure(self, dataset: Dataset, dims: Collection[str]) -> None:
        for each in dataset.variables:
            for dim, length in zip(each.dims or (), each.shape, strict=False):
                if dim not in dims:
                    continue
                if (each.dims or ()).count(dim) > 1:
                    problem = f"{each.path!r} has {dim!r} twice"
                elif self.sizes.setdefault(dim, length) != length:
                    problem = f"there are several lengths for the dimension {dim!r}"
                else:
                    continue
                drop = option("--drop", each.path)
                remedy = f"pass {drop}, or import each file under a name of its own"
                raise ValueError(f"{self.source} cannot be joined: {problem}; {remedy}")


class Interner:
    """Makes summaries share their equal parts. Thousands of tiles have only a few forms."""

    def __init__(self) -> None:
        self._known: dict[Any, Any] = {}

    def __call__(self, summary: Summary) -> Summary:
        """The same summary. Its parts must not be changed afterwards."""
        summary.description = self._one(summary.description)
        summary.forms, summary.sizes = self._dict(summary.forms), self._dict(summary.sizes)
        summary.checksums = self._dict(summary.checksums)
        summary.labels = {self._one(dim): self._dict(it) for dim, it in summary.labels.items()}
        tile = summary.tile
        summary.tile = tile._replace(extents=self._dict(tile.extents), cell=self._one(tile.cell))
        return summary

    def _one(self, value: T) -> T:
        known: T = self._known.setdefault((type(value), value), value)
        return known

    def _dict(self, values: Mapping[str, T]) -> dict[str, T]:
        if (known := self._known.get((dict, *values.items()))) is None:
            known = {self._one(key): self._one(value) for key, value in values.items()}
            self._known[dict, *known.items()] = known
        return known


def _coordinates(dataset: Dataset) -> set[str]:
    paths = {each.path for each in dataset.variables}
    owners = [(it.group, it.attrs) for it in dataset.variables]
    owners += [(at, it.attrs) for at, it in dataset.groups.items()]
    named = {
        (group, attrs[key])
        for group, attrs in owners
        for key in NAMING_COORDINATES
        if isinstance(attrs.get(key), str)
    }
    return {each.path for each in dataset.variables if each.name in (each.dims or ())} | {
        resolve(word.rstrip(":"), group, paths).lstrip("/")
        for group, text in named
        for word in text.split()
    }


def _form(variable: Variable, dataset: Dataset, coding: Coding, coordinates: set[str]) -> Form:
    attrs, enum, parent = variable.attrs, variable.storage.get("enum"), dataset.bounded_by(variable)
    handed_down = {k: v for k, v in variable.handed_down.items() if same(attrs.get(k), v)}
    return Form(
        variable.dims or ("",) * len(variable.shape),
        variable.shape,
        coding,
        tuple(sorted(enum.items())) if enum else None,
        variable.path in coordinates,
        parent.path if parent else None,
        encode_attrs(_described(attrs, {*ATTRS} - {"location"})),
        encode_attrs(handed_down) if handed_down and not coding.is_time else None,
    )


def _described(attrs: Mapping[str, Any], left_out: Collection[str]) -> dict[str, Any]:
    return {key: value for key, value in without_places(attrs).items() if key not in left_out}


def _checksum(variable: Variable, source: str) -> bytes:
    """Equal only for equal values. Read by whole chunks, so those are part of it."""
    chunks = variable.storage.get("chunks")
    shape = tile_shape(variable.shape, variable.dtype.itemsize, chunks, _CHECKSUMMED_BYTES)
    checksum = hashlib.sha256(repr(shape).encode())
    for tile in tiles(variable.shape, shape):
        checksum.update(read_tile(variable, tile, source).tobytes())
    return checksum.digest()
