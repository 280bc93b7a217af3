"""One group of a dataset as a place to write: what a write means for each of its variables."""

from __future__ import annotations

import contextlib
import re
import warnings
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, Literal, get_args

import numpy as np
import xarray as xr
from xarray import conventions
from xarray.backends.common import NONE_VAR_NAME, WritableCFDataStore
from xarray.coding import strings

from saltpan import _access, _cf, _dataset
from saltpan._encoding import missing_element
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import Error, NotFound, PermissionDenied
from saltpan.pool import Pool
from saltpan.xarray import _coding
from saltpan.xarray._backend import flat_variables
from saltpan.xarray._coding import Codec, is_time
from saltpan.xarray._labels import Given, Labels, Place
from saltpan.xarray._values import Source
from saltpan.xarray._writer import Writer

Mode = Literal["w", "w-", "a", "a-", "r+"]
Region = Mapping[Hashable, slice | Literal["auto"]] | Literal["auto"]
_Variables = Mapping[Hashable, xr.Variable]
_Use = Literal["keep", "fill", "replace"]
"""What a write does with a stored coordinate. See `Labels`."""

_FILE_ENCODING = {
    *("chunks", "chunksizes", "shards", "contiguous", "preferred_chunks", "original_shape"),
    *("zlib", "complevel", "compression", "compressor", "compressors", "filters", "serializer"),
    *("shuffle", "fletcher32", "szip", "zstd", "bzip2", "blosc", "source", "coordinates"),
    *("_FillValue", "dtype", "fill_value", "char_dim_name", "_Encoding"),
}
"""What may be left of an encoding once it has been applied. The pool has its own compression."""
_LAST_JULIAN_YEAR = 1582
_DEGREES = re.compile(r"degrees?_?(?:(N)|(n)orth|(E)|(e)ast)")
"""CF's spellings of the units of latitude and longitude."""


class SaltpanStore(WritableCFDataStore):
    """The arrays under a name, for `Dataset.dump_to_store`. See `write_dataset` for the rest."""

    def __init__(
        self,
        pool: Pool,
        name: str,
        mode: Mode | None = None,
        append_dim: Hashable | None = None,
        region: Region | None = None,
        root: str | None = None,
    ) -> None:
        mode = mode or ("a" if append_dim is not None else "w-" if region is None else "r+")
        if mode not in get_args(Mode):
            raise ValueError(f"mode must be one of {get_args(Mode)}, not {mode!r}")
        if append_dim is not None and mode not in ("a", "a-"):
            raise ValueError("cannot set append_dim unless mode is 'a', 'a-' or None")
        if region is not None and (mode in ("w", "w-") or append_dim is not None):
            raise ValueError("cannot set region together with append_dim, or mode 'w' or 'w-'")
        self.pool, self.name, self.mode = pool, name, mode
        self._root = root or name
        self._append_dim, self._asked_region = append_dim, region
        self._region: dict[Hashable, slice] = {}
        self._stored: dict[Any, xr.Variable] = {}
        self._context: dict[Hashable, xr.Variable] = {}
        self._uses: dict[Hashable, _Use | None] = {}
        self._stripes: dict[Hashable, list[Place]] = {}
        self._shapes: dict[int, Sequence[int]] = {}
        self._exists = self._is_outdated = False
        self._layout = _dataset.Dataset([], {"": _dataset.GroupMetadata()})
        if mode == "r+" or append_dim is not None:
            self._read_layout()
        elif mode in ("a", "a-"):
            with contextlib.suppress(NotFound):
                self._read_layout()

    def get_variables(self) -> dict[Any, xr.Variable]:
        """The stored variables, undecoded."""
        return self._stored

    def get_attrs(self) -> dict[str, Any]:
        """The group's own attributes."""
        return self._layout.groups[""].attrs

    def add(
        self,
        dataset: xr.Dataset,
        encoding: Mapping[Hashable, Any] | None,
        writer: Writer,
        unlimited_dims: Iterable[Hashable] | None = None,
        below: _Variables | None = None,
    ) -> None:
        """Check a dataset against what is stored, and tell `writer` what to write.

        `below` has the variables that the same write gives the groups under this one, by path.
        """
        if clash := sorted(self._stored.keys() & (encoding or {}).keys()):
            raise ValueError(f"variable {clash[0]!r} already exists, but encoding was provided")
        dataset = self._without_context(dataset, below or {}, writer.labels)
        unlimited = _unlimited(dataset, unlimited_dims)
        dataset.dump_to_store(self, writer=writer, encoding=encoding, unlimited_dims=unlimited)

    def store(
        self,
        variables: Mapping[Any, xr.Variable],
        attributes: Mapping[str, Any],
        check_encoding_set: Any = frozenset(),
        writer: Any = None,
        unlimited_dims: Any = None,
    ) -> None:
        """Called by xarray. With a writer other than the pool's own, it writes at once."""
        if self._is_outdated:
            self._read_layout()
        plan = writer if isinstance(writer, Writer) else Writer(self.pool, self.name, self.mode)
        variables = {_array_name(name): each for name, each in variables.items()}
        if plan is not writer and self._stored:  # It has not been through `add`.
            dataset = self._without_context(_as_dataset(variables, attributes), {}, plan.labels)
            variables = {str(name): each for name, each in dataset.variables.items()}
        new = {name: each for name, each in variables.items() if name not in self._stored}
        if new and (self.mode == "r+" or self._region):
            raise ValueError(
                f"the dataset contains non-pre-existing variables {list(new)}; "
                "write them whole with mode='a' first"
            )
        self._check_sizes(new, variables)
        self._check_times(variables)
        self._create(new, check_encoding_set, plan)
        for name in variables.keys() - new.keys():
            self._change(name, variables[name], plan)
        if self.mode != "r+":
            merge = partial(_merged_group, attributes, unlimited_dims)
            plan.additions.set_group(self.name, merge, self._layout if self._exists else None)
        if plan is not writer:
            plan.commit(Revision(self.pool), compute=True)
            self._is_outdated = True
            with contextlib.suppress(Error):  # It has been written, so this must not raise.
                self._read_layout()

    def _read_layout(self) -> None:
        self._layout, self._exists = _dataset.read(self.pool.snapshot(self.name), self.name), True
        self._shapes = {each.data._id: each.shape for each in self._layout.variables}
        self._stored, self._is_outdated = flat_variables(self._layout), False
        for each in self._layout.variables:
            raw = self._stored[each.path]
            raw.attrs = raw.attrs | self._layout.attrs_in_force(each)

    def _without_context(
        self, dataset: xr.Dataset, below: _Variables, labels: Labels
    ) -> xr.Dataset:
        self._region = self._find_region(dataset)
        dataset = dataset.assign(self._decoded_bounds(dataset))
        context = self._check_context(dataset, below, labels)
        self._context = {name: dataset.variables[name] for name in context}
        if any(name in dataset.coords and name not in dataset.dims for name in context):
            dataset = self._naming_coordinates(dataset)
        return dataset.drop_vars(context)

    def _naming_coordinates(self, dataset: xr.Dataset) -> xr.Dataset:
        """A copy whose new variables list their coordinates, also those that are to be dropped."""
        dataset = dataset.copy(deep=False)
        if new := dataset.data_vars.keys() - self._stored.keys():
            encoded, _ = conventions.encode_dataset_coordinates(dataset.drop_attrs(deep=False))
            for name in new:
                variable, listed = dataset.variables[name], encoded[name].attrs.get("coordinates")
                if listed and "coordinates" not in variable.attrs:
                    variable.encoding["coordinates"] = listed
        return dataset

    def _decoded_bounds(self, dataset: xr.Dataset) -> dict[Any, xr.Variable]:
        """The bounds of times that xarray leaves as counts from their own file's date.

        Those are a climatology's, and those whose units name no date.
        """
        decoded = {}
        for time in filter(is_time, dataset.variables.values()):
            for name in (time.attrs.get("climatology"), time.attrs.get("bounds")):
                if name not in self._stored or name not in dataset.variables:
                    continue
                raw = dataset.variables[name].copy(deep=False)
                if raw.dtype.kind == "m" and "units" in time.encoding:
                    raw = conventions.encode_cf_variable(raw, name=name)
                    raw.attrs.pop("dtype", None)
                if raw.dtype.kind in "iuf":
                    raw.attrs = raw.attrs | _cf.units_and_calendar(raw.attrs, time.encoding)
                    if " since " in str(raw.attrs.get("units")):
                        decoded[name] = conventions.decode_cf_variable(name, raw)
        return decoded

    def _find_region(self, dataset: xr.Dataset) -> dict[Hashable, slice]:
        asked = self._asked_region or {}
        if not isinstance(asked, Mapping) and asked != "auto":
            raise TypeError(f"region must be a dict or 'auto', not {asked!r}")
        parts: dict[Hashable, Any] = (
            dict(asked) if isinstance(asked, Mapping) else dict.fromkeys(dataset.dims, "auto")
        )
        if unknown := parts.keys() - set(dataset.dims):
            raise ValueError(f"the region names dimensions that the dataset lacks: {list(unknown)}")
        for dim, part in parts.items():
            if part == "auto":
                parts[dim] = self._locate(dataset, dim)
            elif not isinstance(part, slice) or part.step not in (None, 1):
                raise ValueError("a region is made of slices with no step, such as slice(0, 5)")
        return parts

    def _locate(self, dataset: xr.Dataset, dim: Hashable) -> slice:
        if dim not in dataset.indexes:
            return slice(None)  # Its length must then be the stored one. Anything else is a guess.
        if dim not in self._stored:
            raise KeyError(f"coordinate {dim!r} is not stored, so give its region as a slice")
        wanted = dataset.indexes[dim]
        is_encoded = wanted.dtype.kind in "iuf"
        stored = conventions.decode_cf_variable(dim, self._stored[dim], decode_times=not is_encoded)
        found = stored.to_index_variable().to_index().get_indexer(wanted)
        if (found < 0).any():
            raise KeyError(f"not all values of coordinate {dim!r} are among the stored ones")
        if (np.diff(found) != 1).any():
            raise ValueError(f"the values of coordinate {dim!r} are not a run of the stored ones")
        return slice(int(found[0]), int(found[-1]) + 1) if found.size else slice(0)

    def _check_context(
        self, dataset: xr.Dataset, below: _Variables, labels: Labels
    ) -> list[Hashable]:
        """Names the variables that only say where the others belong. They must be as stored."""
        context = []
        attrs = [self.get_attrs(), *(each.attrs for each in self._stored.values())]
        listed = " ".join(str(each.get("coordinates", "")) for each in attrs)
        coords = {*dataset.coords, *listed.split()}
        labels.coordinates |= {f"{self.name}/{name}" for name in coords}
        labels.seen |= self._shapes
        self._uses = {
            name: self._use_of(dataset, below, name)
            for name, variable in dataset.variables.items()
            if name in self._stored and name in coords and not self._is_outside(variable)
        }
        for name, variable in dataset.variables.items():
            if name not in self._stored:
                context += [name] * (self._is_outside(variable) and name in dataset.coords)
                if self._would_hide(dataset, below, name) and (above := self._above(name)):
                    above._keep(name, variable, labels)
                self._keep_indexes_of_group(dataset, str(name), variable, labels)
            elif self._is_outside(variable) or self._uses.get(name) == "keep":
                context.append(name)
                self._keep(name, variable, labels if name in coords else None)
        return context

    def _keep(self, name: Hashable, variable: xr.Variable, labels: Labels | None) -> None:
        """Raise unless it is as stored. A coordinate, which has `labels`, must also stay so."""
        given = self._given(name, variable)
        _check_units(name, variable, self._stored[name])
        if variable.dims == (name,):
            _check_calendar(name, variable, self._stored[name])
        raw = self._stored[name][given.place.index].values
        if not given.codec.matches(given.variable.values, raw):
            raise ValueError(
                f"{'coordinate' if labels else 'variable'} {name!r} differs from the stored one, "
                "in its values or its shape, and this write would not change it; reindex the "
                "dataset, or drop it"
            )
        if labels:
            labels.keep(given.place, [np.asarray(raw, self._array(name).dtype)])

    def _keep_indexes_of_group(
        self, dataset: xr.Dataset, name: str, variable: xr.Variable, labels: Labels
    ) -> None:
        """A new variable `group/name` will be read at that group's own indexes, if it has any."""
        for dim in (dim for dim in variable.dims if dim in dataset.indexes):
            own = _dataset.resolve(str(dim), name.rpartition("/")[0], self._stored)
            if own != dim and own in self._stored and self._stored[own].dims == (own,):
                index = dataset[dim]
                self._keep(own, xr.Variable(own, index.values, index.attrs), labels)

    def _would_hide(self, dataset: xr.Dataset, below: _Variables, name: Hashable) -> bool:
        """Whether a new index would stand in for an inherited one, at values that are to stay."""
        if name not in dataset.indexes or name in (*self._region, self._append_dim):
            return False
        given = _having({name}, {**dataset.variables, **below})
        stored = _having({name}, self._stored)
        if not stored or name in self._layout.groups[""].dims:
            return False
        is_in_part = bool(self._region) or self._append_dim is not None
        return is_in_part or not (_is_alone(dataset, below, name) or stored <= given)

    def _above(self, dim: Hashable) -> SaltpanStore | None:
        """The index that this group inherits, alone."""
        whole = [] if self._root == self.name else self.pool._arrays(self._root, with_attrs=False)
        lengths = {it.name: it.shape[:1] for it in whole}
        path = _dataset.resolve(str(dim), self.name, lengths)
        if any(lengths.get(path) == [it.sizes.get(dim)] for it in self._stored.values()):
            with contextlib.suppress(NotFound, PermissionDenied):
                above = SaltpanStore(self.pool, path, "r+")
                return above if dim in _having({dim}, above._stored) else None
        return None

    def _is_outside(self, variable: xr.Variable) -> bool:
        return bool(self._region) and self._region.keys().isdisjoint(variable.dims)

    def _use_of(self, dataset: xr.Dataset, below: _Variables, name: Hashable) -> _Use | None:
        """A coordinate is kept if changing it would put old or new values in the wrong places."""
        is_index, dims = name in dataset.indexes, set(dataset[name].dims)
        if self._append_dim is not None:
            is_kept = self._append_dim not in dims and (is_index or self.mode != "a-")
            return "keep" if is_kept else None
        given, stored = _having(dims, {**dataset.variables, **below}), _having(dims, self._stored)
        if self._region and is_index:
            is_blank = self._is_unwritten(name, dataset[name].variable)
            return "fill" if is_blank and not self._labels_any(name, stored - given) else "keep"
        others = {*dataset.data_vars, *_having(dims, below)} - {name}
        if _is_alone(dataset, below, name) if is_index else not others:
            return None
        in_part = {each for each in stored if not self._spans(self._stored[each], dims)}
        is_whole = stored <= given and not in_part
        if not self._region:
            return "replace" if is_whole else "keep"
        labels = self._given(name, dataset[name].variable)
        # Writing them again would refuse others' appends and new variables.
        if labels.are_in(self._array(name)):
            return "keep"
        if is_whole:
            return "replace"
        # Written labels are placeholders while they label nothing. Another tile may fill in both,
        # so the values are asked about first.
        stripes = [self._stripe(each, dims) for each in in_part.difference(dataset.coords)]
        is_blank = stored <= given and not any(map(Place.is_written, stripes))
        if not labels.relabels():
            return "fill"
        self._stripes[name] = stripes
        return "replace" if is_blank else "keep"

    def _stripe(self, name: Hashable, along: set[Hashable]) -> Place:
        """All of a variable that lies in the region as far as these dimensions go."""
        parts = {dim: part for dim, part in self._region.items() if dim in along}
        index = tuple(parts.get(dim, slice(None)) for dim in self._stored[name].dims)
        array = self._array(name)
        index = tuple(slice(*it.indices(n)[:2]) for it, n in zip(index, array.shape, strict=True))
        return Place(Array(self.pool, array._describe()), index, array.version or 0)

    def _spans(self, stored: xr.Variable, but_along: set[Hashable]) -> bool:
        """Whether the region has the whole length of its other dimensions."""
        sizes = ((dim, length) for dim, length in stored.sizes.items() if dim not in but_along)
        return all(len(range(n)[self._region.get(dim, slice(None))]) == n for dim, n in sizes)

    def _labels_any(self, dim: Hashable, names: Iterable[Hashable]) -> bool:
        """Whether the region of an index has been written, and so has one of these variables.

        Its zeros are then no placeholders, although they repeat.
        """

        def is_written(name: Hashable) -> bool:
            dims, whole = self._stored[name].dims, slice(None)
            index = tuple(self._region[dim] if each == dim else whole for each in dims)
            return self._array(name)._is_written(index)

        if not (is_written(dim) and any(map(is_written, names))):
            return False
        # The directory speaks of now, and another region may have filled them in since.
        index = self._region[dim]
        now = Array(self.pool, self._array(dim)._describe())[index]
        return bool(now.tobytes() == self._array(dim)[index].tobytes())

    def _array(self, name: Hashable) -> Array:
        array: Array = next(each.data for each in self._layout.variables if each.path == name)
        return array

    def _given(self, name: Any, variable: xr.Variable) -> Given:
        (source, index), array = self._fit(name, variable), self._array(name)
        place = Place(Array(self.pool, array._describe()), index, array.version or 0)
        return Given(place, source.variable, source.codec, self._stripes.get(name, ()))

    def _is_unwritten(self, dim: Hashable, given: xr.Variable) -> bool:
        """Whether the region's writers are to fill in this coordinate too."""
        labels, fill = self._stored[dim].values, self.pool.open(f"{self.name}/{dim}").fill_value
        is_fill = (labels == fill) | (labels != labels)
        if dim not in self._region or not is_fill[self._region[dim]].all():
            return False
        if is_fill.sum() > 1 or labels.dtype.kind not in "iuf" or fill != 0:
            return True
        # A lone zero is a label, unless it is out of order and the given one is not.
        source, index = self._fit(str(dim), given)
        filled = labels.copy()
        filled[index] = source.codec.encode(source.variable.values)
        return _is_monotonic(filled) and not _is_monotonic(labels)

    def _check_times(self, given: Mapping[str, xr.Variable]) -> None:
        """Numbers without units would be taken for counts of the stored ones."""
        for stored in (each for each in self._layout.variables if each.path in given):
            # Bounds have the units of their coordinate.
            path = (self._layout.bounded_by(stored) or stored).path
            parent = given.get(path, self._context.get(path))
            variable, attrs = given[stored.path], self._stored[stored.path].attrs
            has_units = any(it is not None and "units" in it.attrs for it in (variable, parent))
            holds_times = " since " in str(attrs.get("units")) or "timedelta" in str(
                attrs.get("dtype")
            )
            is_kept = self.mode == "a-" and self._append_dim not in (None, *variable.dims)
            if holds_times and variable.dtype.kind in "iuf" and not (has_units or is_kept):
                raise ValueError(
                    f"{stored.path!r} holds times, in {attrs.get('units')!r}; "
                    "give times, or numbers that have those `units`"
                )
            if not (is_kept or (parent is not None and "calendar" in parent.attrs)):
                _check_calendar(stored.path, variable, self._stored[stored.path])

    def _fit(self, name: str, variable: xr.Variable) -> tuple[Source, tuple[slice, ...]]:
        """A variable in the order of the stored one's axes, and its place there."""
        stored = self._stored[name]
        codec = Codec.between(variable, stored, name)
        dims = stored.dims if codec.characters is None else stored.dims[:-1]
        if variable.dims != dims:
            if sorted(map(str, variable.dims)) != sorted(map(str, dims)):
                raise ValueError(
                    f"variable {name!r} already exists with different dimension names, {dims}"
                )
            variable = variable.transpose(*dims)
        spans = [
            range(length)[self._region.get(dim, slice(None))]
            for dim, length in zip(dims, stored.shape, strict=False)
        ]
        for dim, span, length in zip(dims, spans, variable.shape, strict=True):
            if dim != self._append_dim and len(span) != length:
                raise ValueError(
                    f"variable {name!r} has shape {variable.shape}, but its place has different "
                    f"dimension sizes, {tuple(map(len, spans))}; see `region` and `append_dim`"
                )
        return Source(variable, codec), tuple(slice(s.start, s.start + len(s)) for s in spans)

    def _check_sizes(
        self, new: Mapping[str, xr.Variable], given: Mapping[str, xr.Variable]
    ) -> None:
        sizes = {dim: n for each in self._stored.values() for dim, n in each.sizes.items()}
        if (along := self._append_dim) is not None:
            grown = {n: each.sizes[along] for n, each in self._stored.items() if along in each.dims}
            if not grown:
                raise ValueError(
                    f"append_dim={along!r} does not match any existing dataset dimensions"
                )
            if twice := [name for name, each in given.items() if each.dims.count(along) > 1]:
                raise ValueError(f"{twice} have {along!r} twice, so they cannot be appended to")
            if absent := sorted(grown.keys() - given.keys()):
                raise ValueError(f"to append along {along!r}, the dataset also needs {absent}")
            if extra := [name for name, each in new.items() if along in each.dims]:
                raise ValueError(f"{extra} cannot be appended to; write them whole with mode='a'")
        for name, variable in new.items():
            for dim, length in variable.sizes.items():
                if sizes.get(dim, length) != length:
                    raise ValueError(
                        f"Unable to update size for existing dimension {dim!r}: it is "
                        f"{sizes[dim]}, and {length} in {name!r}"
                    )

    def _create(self, variables: Mapping[str, xr.Variable], asked: Any, plan: Writer) -> None:
        given = {name: _without_objects(each, name) for name, each in variables.items()}
        for name, each in given.items():
            if each.dtype.kind in "SU" and variables[name].encoding.get("dtype") == "S1":
                given[name] = _spelled_out(each.copy(deep=False), name)
        # Only times need their values to choose an encoding. The others may be too large to copy.
        samples = {name: each if is_time(each) else _corner(each) for name, each in given.items()}
        try:
            encoded, _ = self.encode(samples, {})  # type: ignore[no-untyped-call]
        except (KeyError, OverflowError) as error:
            raise ValueError(f"xarray cannot encode the dataset: {error!r}") from error
        bounded = {name: each.copy(deep=False) for name, each in encoded.items()}
        conventions._update_bounds_attributes(bounded)
        for name, variable in given.items():
            raw = encoded[name]
            if name in asked and (unknown := raw.encoding.keys() - _FILE_ENCODING):
                raise ValueError(f"unexpected encoding parameters for {name!r}: {sorted(unknown)}")
            if raw.attrs.get("dtype") == "bool":
                for each in (raw, bounded[name]):
                    each.attrs.pop("_FillValue", None)  # xarray would read what it masks as True.
            # A variable's own encoding may be left over from the file that it was computed from.
            codec = Codec.between(variable, bounded[name], name, may_round=name in asked)
            dims = tuple(map(str, variable.dims))
            fill = raw.encoding.get("fill_value") if name in asked else None
            fill = missing_element(raw.dtype, bounded[name].attrs) if fill is None else fill
            described = _dataset.Variable(
                name, dims, variable.shape, raw.dtype, raw.attrs, Source(variable, codec), {}, fill
            )
            plan.additions.add_variable(self.name, described)

    def _change(self, name: str, variable: xr.Variable, plan: Writer) -> None:
        source, index = self._fit(name, variable)
        stored = next(each for each in self._layout.variables if each.path == name)
        if self._append_dim in variable.dims:
            _check_units(name, variable, self._stored[name])
            plan.append(stored, source, source.variable.dims.index(self._append_dim))
        elif self.mode != "a-" or self._append_dim is None:
            _check_units(name, variable, self._stored[name])
            if self.mode != "r+" and self._append_dim is None and not self._region:
                _access.check_recipient(self.pool, stored.data._describe())
            plan.overwrite(stored, source, index)
            if use := self._uses.get(name):
                labels = plan.labels.filled if use == "fill" else plan.labels.replaced
                labels.append(self._given(name, variable))


def _as_dataset(variables: Mapping[str, xr.Variable], attrs: Mapping[str, Any]) -> xr.Dataset:
    """A store is given the names of the coordinates as attributes."""
    holders = [attrs, *(each.attrs for each in variables.values())]
    listed = " ".join(str(each.get("coordinates", "")) for each in holders)
    return xr.Dataset(variables).set_coords(variables.keys() & listed.split())


def _having(dims: set[Hashable], variables: _Variables) -> set[Hashable]:
    return {name for name, each in variables.items() if dims <= set(each.dims)}


def _is_alone(dataset: xr.Dataset, below: _Variables, index: Hashable) -> bool:
    """Whether the write is meant to relabel. Beside any values, an index may be a leftover."""
    return not (dataset.data_vars or below) and _having({index}, dataset.variables) == {index}


def _is_monotonic(labels: Any) -> bool:
    return bool((labels[1:] > labels[:-1]).all() or (labels[1:] < labels[:-1]).all())


def _check_calendar(name: Hashable, given: xr.Variable, stored: xr.Variable) -> None:
    """Numbers that name no calendar count days of the standard one."""
    since = re.search(r" since\s+(-?\d+)", str(given.attrs.get("units")))
    calendar = str(stored.attrs.get("calendar", "standard")).lower()
    if since is None or "calendar" in given.attrs or calendar in ("standard", "gregorian"):
        return
    if calendar != "proleptic_gregorian" or int(since[1]) <= _LAST_JULIAN_YEAR:
        raise ValueError(
            f"{name!r} is stored in the calendar {calendar!r}; "
            "give times, or numbers that have that `calendar`"
        )


def _check_units(name: Hashable, given: xr.Variable, stored: xr.Variable) -> None:
    """A stored variable keeps its attributes, so values in other units would be mislabelled."""
    new, old = given.attrs.get("units"), stored.attrs.get("units")
    if isinstance(new, str) and isinstance(old, str) and _spelled(new) != _spelled(old):
        raise ValueError(
            f"{name!r} is stored in units of {old!r}, not {new!r}; convert the values and their "
            "`units`, or delete the stored variable first"
        )


def _spelled(units: str) -> str:
    degrees = _DEGREES.fullmatch(units)
    return f"degrees_{''.join(degrees.groups('')).upper()}" if degrees else units


def _array_name(name: object) -> str:
    if not isinstance(name, str | None):
        raise TypeError(f"a variable's name must be a string or None, not {name!r}")
    if name == "":
        raise ValueError("a variable cannot be called '': the string must be length 1 or greater")
    return NONE_VAR_NAME if name is None else name


def _merged_group(
    attrs: Mapping[str, Any], unlimited: Any, old: _dataset.GroupMetadata
) -> _dataset.GroupMetadata:
    merged = {**old.attrs, **attrs}
    if "coordinates" in old.attrs and "coordinates" in attrs:
        names = f"{old.attrs['coordinates']} {attrs['coordinates']}".split()
        merged["coordinates"] = " ".join(sorted(set(names)))
    return replace(old, attrs=merged, unlimited=sorted({*old.unlimited, *(unlimited or ())}))


def _unlimited(dataset: xr.Dataset, asked: Any) -> set[Hashable]:
    """The dimensions that an export to netCDF is to make unlimited."""
    dims = dataset.encoding.get("unlimited_dims") or () if asked is None else asked
    dims = {dims} if isinstance(dims, str) else set(dims)
    if unknown := dims - set(dataset.dims):
        source = "dataset.encoding" if asked is None else "unlimited_dims-kwarg"
        problem = f"Unlimited dimension(s) {unknown} declared in {source!r} are not the dataset's"
        if asked is not None:
            raise ValueError(problem)
        warnings.warn(problem, stacklevel=4)
    return dims - unknown


def _spelled_out(variable: xr.Variable, name: str) -> xr.Variable:
    """Strings as characters along one more axis, as in a classic netCDF file."""
    if (fill := variable.encoding.pop("_FillValue", None)) is not None:
        variable.attrs["_FillValue"] = fill
    coders: Any = strings
    for coder in (coders.EncodedStringCoder(False), coders.CharacterArrayCoder()):
        variable = coder.encode(variable, name)
    return variable


def _corner(variable: xr.Variable) -> xr.Variable:
    """A variable of the same type, attributes and encoding, with no values to speak of."""
    values = np.zeros((0,) * variable.ndim, variable.dtype)
    corner = xr.Variable(variable.dims, values, variable.attrs, variable.encoding)
    fill, missing = (corner.encoding.get(key) for key in ("_FillValue", "missing_value"))
    # xarray reads both marks as missing, and refuses to write them unless they are equal.
    if fill is not None and missing is not None and not _coding._same(fill, missing):
        corner.attrs["missing_value"] = corner.encoding.pop("missing_value")
    return corner


def _without_objects(variable: xr.Variable, name: str) -> xr.Variable:
    conventions.ensure_not_multiindex(variable, name=name)
    if variable.dtype.kind not in "OT" or is_time(variable):
        return variable
    if variable.chunks is not None:
        warnings.warn(
            f"variable {name} has data in the form of a dask array with dtype=object, so it is "
            "loaded into memory to find its width; use astype() to avoid that",
            xr.SerializationWarning,
            stacklevel=2,
        )
    return _coding.fixed_width(variable, name)
