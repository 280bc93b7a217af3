"""Whether files fit together along a dimension, and how the joined variables are to be encoded."""

import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _encoding
from saltpan._dataset import CODING_ATTRS, Dataset, Variable
from saltpan._indexing import slabs

_TIME_UNITS = ("day", "hour", "minute", "second", "millisecond", "microsecond", "nanosecond")


@dataclass(frozen=True)
class Coding:
    """What gives a variable's raw values their meaning."""

    dtype: np.dtype[Any]
    text: str
    """Its attributes of `CODING_ATTRS`, encoded, so that they can be compared and hashed."""

    @classmethod
    def of(cls, variable: Variable, dataset: Dataset) -> "Coding":
        """The bounds of a time have its units, unless they have their own."""
        attrs = dict(variable.attrs)
        for other in dataset.variables:
            if other.group == variable.group and other.attrs.get("bounds") == variable.name:
                attrs = {
                    k: other.attrs[k] for k in ("units", "calendar") if k in other.attrs
                } | attrs
        return cls.with_attrs(variable.dtype, attrs)

    @classmethod
    def with_attrs(cls, dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> "Coding":
        """The coding that these attributes give. NaN is missing whether they say so or not."""
        kept = {key: attrs[key] for key in CODING_ATTRS if key in attrs}
        if dtype.kind == "f" and np.isnan(kept.get("_FillValue", 0)):
            del kept["_FillValue"]
        return cls(dtype, _encoding.encode_attrs(kept))

    @property
    def attrs(self) -> dict[str, Any]:
        """Its attributes."""
        return _encoding.decode_attrs(self.text)

    @property
    def is_time(self) -> bool:
        """Whether the values count from a date."""
        return " since " in str(self.attrs.get("units"))

    def decode(self, raw: NDArray[Any], path: str) -> Any:
        """The values as xarray reads them."""
        import xarray as xr

        variable = xr.Variable([f"axis{n}" for n in range(raw.ndim)], raw, self.attrs)
        times = xr.coders.CFDatetimeCoder(use_cftime=True)
        return xr.conventions.decode_cf_variable(
            path, variable, concat_characters=False, decode_times=times, decode_timedelta=False
        )

    def convert(self, raw: NDArray[Any], target: "Coding", path: str) -> NDArray[Any]:
        """The same values in another coding. Raises `ValueError` if that cannot hold them."""
        if self == target:
            return raw
        ours, theirs = (each.attrs.get("units") for each in (self, target))
        if ours != theirs and not (self.is_time and target.is_time):
            raise ValueError(f"{path!r} is in {ours!r}, and the others are in {theirs!r}")
        import xarray as xr

        from saltpan.xarray._coding import Codec

        given = self.decode(raw, path)
        stored = xr.Variable(given.dims, np.empty((0,) * raw.ndim, target.dtype), target.attrs)
        return Codec.between(given, stored, path).encode(given.values)


@dataclass
class Summary:
    """What joining needs to know of one file, or of the dataset that is appended to."""

    source: str
    length: int
    forms: dict[str, tuple[Any, ...]]
    """Each variable's dimensions and lengths, but for the length that is joined."""
    codings: dict[str, Coding]
    checksums: dict[str, int]
    """Of the variables that lack the dimension."""
    labels: NDArray[Any] | None
    """The raw values of the dimension's coordinate."""

    @classmethod
    def of(cls, source: str, dataset: Dataset, dim: str) -> "Summary":
        """Reads the coordinate, and the variables that lack the dimension."""
        summary, lengths = cls(source, 0, {}, {}, {}, None), set()
        for variable in dataset.variables:
            sizes = list(zip(variable.dims or (), variable.shape, strict=False))
            summary.forms[variable.path] = tuple(d if d == dim else (d, n) for d, n in sizes)
            summary.codings[variable.path] = Coding.of(variable, dataset)
            lengths |= {length for each, length in sizes if each == dim}
            if summary.forms[variable.path].count(dim) > 1:
                raise ValueError(f"{source}: {variable.path!r} has {dim!r} twice; use --drop")
            if dim not in (variable.dims or ()):
                summary.checksums[variable.path] = _checksum(variable)
            elif variable.path == dim and len(variable.shape) == 1:
                summary.labels = np.asarray(variable.data[(slice(None),)]).astype(variable.dtype)
        if len(lengths) != 1:
            problem = "several lengths for the" if lengths else "no variable with a"
            raise ValueError(f"{source} has {problem} dimension {dim!r}")
        summary.length = lengths.pop()
        return summary

    def check_fits(self, first: "Summary") -> None:
        """Raises `ValueError` unless the two differ only in length and coding."""
        for path in sorted(self.forms.keys() | first.forms.keys()):
            if path not in self.forms or path not in first.forms:
                problem = "is in only one of them"
            elif self.forms[path] != first.forms[path]:
                problem = f"has dimensions {self.forms[path]}, not {first.forms[path]}"
            elif path in self.checksums and (self.checksums[path], self.codings[path]) != (
                first.checksums[path],
                first.codings[path],
            ):
                problem = "has other values"
            else:
                continue
            raise ValueError(
                f"{self.source} does not fit {first.source}: {path!r} {problem}; "
                f"leave the file out, or the variable with `--drop {path}`"
            )


def check_no_repeats(summaries: Sequence[Summary], dim: str, target: Coding | None) -> None:
    """Raises `ValueError` if a label of the dimension comes twice."""
    seen: dict[Any, str] = {}
    for each in summaries:
        if each.labels is None or target is None:
            continue
        try:
            labels = each.codings[dim].convert(each.labels, target, dim)
        except ValueError as error:
            raise ValueError(f"{each.source}: {error}") from None
        for position, label in enumerate(labels.tolist()):
            if label in seen:
                shown = target.decode(labels[position : position + 1], dim).values[0]
                raise ValueError(
                    f"{each.source} repeats {dim} {shown} of {seen[label]}; leave one of them out"
                )
            seen[label] = each.source


def common_coding(codings: Sequence[Coding], path: str) -> Coding:
    """One that holds the values of all these without rounding them again."""
    first, distinct = codings[0], set(codings)
    if len(distinct) == 1:
        return first
    attrs = {key: value for key, value in first.attrs.items() if key in ("units", "calendar")}
    if first.dtype.kind not in "iuf":
        return replace(first, dtype=np.result_type(*(each.dtype for each in distinct)))
    if not first.is_time:
        dtype = np.result_type(*(c.decode(np.zeros(1, c.dtype), path).dtype for c in distinct))
    elif all(c.dtype.kind in "iu" and c.attrs.keys() <= {"units", "calendar"} for c in distinct):
        units = [str(each.attrs.get("units")).split()[0].lower().rstrip("s") for each in distinct]
        # Seconds at least, since the dates that they count from need not be whole days apart.
        finest = max(_TIME_UNITS.index(unit) if unit in _TIME_UNITS else 3 for unit in [*units, ""])
        attrs["units"] = f"{_TIME_UNITS[finest]}s since {attrs['units'].partition(' since ')[2]}"
        dtype = np.dtype("i8")
    else:
        dtype = np.dtype("f8")
    return Coding.with_attrs(dtype, attrs)


def _checksum(variable: Variable) -> int:
    checksum = 0
    for slab in slabs(variable.shape, variable.dtype.itemsize, 1 << 20):
        values = np.asarray(variable.data[slab or ...]).astype(variable.dtype)
        checksum = zlib.crc32(values.tobytes(), checksum)
    return checksum
