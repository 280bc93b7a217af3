"""One group of a dataset as a place to write: what a write means for each of its variables."""

from __future__ import annotations

import contextlib
import warnings
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import product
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
from saltpan.xarray import _coding, _meaning, _repeats, _time_bounds
from saltpan.xarray._backend import flat_variables
from saltpan.xarray._coding import Codec, is_time
from saltpan.xarray._labels import Given, Labels, Place, refusing_if_replaced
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


class SaltpanStore(WritableCFDataStore):
    """The arrays under a name, for `Dataset.dump_to_store`. See `write_dataset` for the rest."""

    def __init__(
        self,
        pool: Pool,
        name: str,
        mode: Mode | None = None,
        append_dim: Hashable | None = None,
        region: Region | None = None,
        *,
        key: str | int | None = None,
        allow_repeats: bool = False,
    ) -> None:
        mode = mode or ("a" if append_dim is not None else "w-" if region is None else "r+")
        if mode not in get_args(Mode):
            raise ValueError(f"mode must be one of {get_args(Mode)}, not {mode!r}")
        if append_dim is not None and mode not in ("a", "a-"):
            raise ValueError("cannot set append_dim unless mode is 'a', 'a-' or None")
        if region is not None and (mode in ("w", "w-") or append_dim is not None):
            raise ValueError("cannot set region together with append_dim, or mode 'w' or 'w-'")
        if append_dim is None and (key is not None or allow_repeats):
            raise ValueError("key and allow_repeats are for an append, so they need append_dim")
        self.pool, self.name, self.mode = pool, name, mode
        self._key, self._allow_repeats = key, allow_repeats
        self._append_dim, self._asked_region = append_dim, region
        self._region: dict[Hashable, slice] = {}
        self._stored: dict[Any, xr.Variable] = {}
        self._visible: dict[Any, tuple[_dataset.Variable, xr.Variable]] = {}
        """The stored variables, and those of the groups above that label them."""
        self._coords: set[Hashable] = set()
        self._context: dict[Hashable, xr.Variable] = {}
        self._uses: dict[Hashable, _Use | None] = {}
        self._stripes: dict[Hashable, list[Place]] = {}
        self._shapes: dict[int, Sequence[int]] = {}
        self._exists = self._is_outdated = False
        self._layout = _dataset.Dataset([], {"": _dataset.GroupMetadata()})
        self._inherited = _dataset.Dataset([], {})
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
        with refusing_if_replaced(self.pool, self.name, self._shapes):
            dataset = self._without_context(dataset, below or {}, writer.labels, encoding or {})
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
            dataset = self._without_context(_as_dataset(variables, attributes), {}, plan.labels, {})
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
        if self._key is not None:
            stored, dim = self._layout.variables, self._append_dim
            along = ((it.data, self._raw(it.path).dims) for it in stored)
            grown = [(array, dims.index(dim)) for array, dims in along if dim in dims]
            plan.key = _repeats.checked_key(self.pool, grown, self._key, plan.is_rewrite)
        if self.mode != "r+":
            merge = partial(_merged_group, attributes, unlimited_dims)
            plan.additions.set_group(self.name, merge, self._layout if self._exists else None)
        if plan is not writer:
            revision, is_exempt = Revision(self.pool), self._allow_repeats or plan.key is not None
            revision.is_repeat_harmless = self._append_dim is None or is_exempt
            revision.is_anonymous = not plan.has_new_labels
            plan.commit(revision, compute=True)
            self._is_outdated = True
            with contextlib.suppress(Error):  # It has been written, so this must not raise.
                self._read_layout()

    def _read_layout(self) -> None:
        self._layout, self._exists = _dataset.read(self.pool.snapshot(self.name), self.name), True
        self._shapes = {each.data._id: each.shape for each in self._layout.variables}
        self._visible, self._is_outdated = _as_read(self._layout), False
        self._stored = {path: raw for path, (_, raw) in self._visible.items()}

    def _read_inherited(self, dataset: xr.Dataset) -> None:
        """Find those of the given labels that the stored variables have from a group above."""
        wanted = (self._coords & dataset.variables.keys()) - self._stored.keys()
        if not (wanted and self._stored):
            return
        root = _dataset.root_of(self.pool, self.name)
        found: dict[str, tuple[_dataset.Variable, xr.Variable]] = {}
        for group, name in product(_dataset.lineage(self.name)[root.count("/") : -1], wanted):
            with contextlib.suppress(NotFound, PermissionDenied):
                if (path := f"{group}/{name}") in self.pool:
                    found |= _as_read(_dataset.read(self.pool.snapshot(path), path))
        sizes = {size for each in self._stored.values() for size in each.sizes.items()}
        own_dims = self._layout.groups[""].dims
        used = [name for each in self._stored.values() for name in _cf.named(each.attrs)]
        for name, (_, raw) in found.items():
            used += [name] * ((name, raw.sizes.get(name)) in sizes and name not in own_dims)
        inherited = []
        for name in used:  # It grows, as by the bounds of a coordinate.
            if name in wanted and name in found:
                inherited.append(found.pop(name)[0])
                used += _cf.named(inherited[-1].attrs)
        self._inherited = _dataset.Dataset(inherited, {})
        self._visible |= _as_read(self._inherited)

    def _without_context(
        self, dataset: xr.Dataset, below: _Variables, labels: Labels, encoding: Mapping[Any, Any]
    ) -> xr.Dataset:
        self._check_counts(dataset)
        self._coords = self._find_labels(dataset)
        self._read_inherited(dataset)
        self._region = self._find_region(dataset)
        dataset = dataset.assign(self._fitted_bounds(dataset, encoding))
        context = self._check_context(dataset, below, labels)
        self._context = {name: dataset.variables[name] for name in context}
        if any(name in dataset.coords and name not in dataset.dims for name in context):
            dataset = self._naming_coordinates(dataset)
        return dataset.drop_vars(context)

    def _check_counts(self, dataset: xr.Dataset) -> None:
        """A contiguous ragged array grows along two dimensions, and an append has only one."""
        for name in dataset.variables.keys() & self._stored.keys():
            counts = self._stored[name]
            samples = _cf.named(counts.attrs, ["sample_dimension"])
            if {*samples} & {*dataset.dims} and self._append_dim in (*samples, *counts.dims):
                raise ValueError(
                    f"{name!r} counts the rows along {samples[0]!r}, so both must grow; append the "
                    f"variables that have {samples[0]!r}, and then those like {name!r}"
                )

    def _find_labels(self, dataset: xr.Dataset) -> set[Hashable]:
        """The names of the variables that say where the values of others lie.

        Some, such as a surface pressure, are fields as well. They may be overwritten as such, by a
        write that has nothing which names them.
        """
        spared = _cf.NAMING_FIELDS if self._append_dim is None else ()
        keys = [key for key in _cf.NAMING_LABELS if key not in spared]
        given = [_meaning.naming(each) for each in dataset.variables.values()]
        given += [self._stored[name].attrs for name in dataset.variables.keys() & self._stored]
        stored = [self.get_attrs(), *(each.attrs for each in self._stored.values())]
        # These say of themselves what they are, as stations' ids and a ragged array's counts do.
        own_keys = ("cf_role", *_cf.HOLDING_POSITIONS)
        return {
            *dataset.coords,
            *(name for name, each in self._stored.items() if each.attrs.keys() & own_keys),
            *(name for each in stored for name in _cf.named(each, keys)),
            *(name for each in given for name in _cf.named(each)),
        }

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

    def _fitted_bounds(
        self, dataset: xr.Dataset, encoding: Mapping[Hashable, Any]
    ) -> dict[Any, xr.Variable]:
        """The undecoded bounds of times, in a form that keeps their meaning once stored."""
        fitted = {}
        for time_name, name in _time_bounds.undecoded(dataset):
            time, bounds = dataset.variables[time_name], dataset.variables[name]
            if name in self._visible:
                if (times := _time_bounds.decoded(name, bounds, time.encoding)) is not None:
                    fitted[name] = times
                continue
            if time_name in self._visible:
                raw = self._raw(time_name)
            else:
                asked = xr.Variable(
                    time.dims, time.data, None, encoding.get(time_name, time.encoding)
                )
                raw = conventions.encode_cf_variable(asked, name=time_name)
            fitted[name] = _time_bounds.recounted(name, bounds, time, raw.attrs)
        return fitted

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
        if dim not in self._visible:
            raise KeyError(f"coordinate {dim!r} is not stored, so give its region as a slice")
        wanted = dataset.indexes[dim]
        is_encoded = wanted.dtype.kind in "iuf"
        stored = conventions.decode_cf_variable(dim, self._raw(dim), decode_times=not is_encoded)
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
        context, coords = [], self._coords
        labels.coordinates |= {f"{self.name}/{name}" for name in coords}
        labels.seen |= self._shapes
        self._uses = {
            name: self._use_of(dataset, below, name)
            for name, variable in dataset.variables.items()
            if name in self._stored and name in coords and not self._is_outside(variable)
        }
        for name, variable in dataset.variables.items():
            if name in self._stored:
                if self._is_outside(variable) or self._uses.get(name) == "keep":
                    context.append(name)
                    self._keep(name, variable, labels)
            elif name in self._visible:
                context += [name] * bool(self._region)
                if self._may_hide(dataset, below, name):
                    labels.replaced.append(self._given(name, variable))
                else:
                    self._keep(name, variable, labels)
            else:
                context += [name] * (self._is_outside(variable) and name in dataset.coords)
                self._keep_hidden(str(name), variable, labels)
                self._keep_indexes_of_group(dataset, str(name), variable, labels)
        return context

    def _keep(self, name: Hashable, variable: xr.Variable, labels: Labels) -> None:
        """Raise unless it is as stored. A coordinate must also stay so."""
        given, is_label = self._given(name, variable), name in (*self._coords, *variable.dims)
        self._check_meaning(name, variable, labels)
        if variable.dims == (name,):
            _meaning.check_calendar(name, variable, self._raw(name))
        if not variable.ndim and "grid_mapping_name" in variable.attrs:
            return  # Its value means nothing.

        def compared() -> Iterator[Any]:
            for piece in given.pieces():
                raw = self._raw(name)[piece.place.index].values
                if not piece.codec.matches(piece.variable.values, raw):
                    advice = ", or write it alone to relabel what is stored" * is_label
                    raise ValueError(
                        f"{'coordinate' if is_label else 'variable'} {name!r} differs from the "
                        "stored one, in its values or its shape, and this write would not change "
                        f"it; reindex the dataset, or drop it{advice}"
                    )
                yield np.asarray(raw, self._array(name).dtype)

        (labels if is_label else Labels()).keep(given.place, compared())

    def _keep_hidden(self, name: str, variable: xr.Variable, labels: Labels) -> None:
        """A new `group/lat` takes the place of the `lat` that the group's variables inherit."""
        group, _, leaf = name.rpartition("/")
        outer = _dataset.resolve(leaf, group, self._visible)
        inside = (each for path, each in self._stored.items() if path.startswith(f"{group}/"))
        if outer in self._visible and any(
            outer in (*it.dims, *_cf.named(it.attrs)) for it in inside
        ):
            theirs = {str(dim).rpartition("/")[2]: dim for dim in self._raw(outer).dims}
            dims = [theirs.get(str(dim).rpartition("/")[2], dim) for dim in variable.dims]
            self._keep(outer, xr.Variable(dims, variable.data, variable.attrs), labels)

    def _check_meaning(self, name: Hashable, variable: xr.Variable, labels: Labels) -> None:
        """Raise unless it means what the stored one does. That must also stay so."""
        stored, _ = self._visible[name]
        _meaning.check_given(name, variable, stored)
        for each in filter(None, (stored, self._bounded_by(name))):
            labels.rely_on(each.data)

    def _keep_indexes_of_group(
        self, dataset: xr.Dataset, name: str, variable: xr.Variable, labels: Labels
    ) -> None:
        """A new variable `group/name` will be read at that group's own indexes, if it has any."""
        for dim in (dim for dim in variable.dims if dim in dataset.indexes):
            own = _dataset.resolve(str(dim), name.rpartition("/")[0], self._stored)
            if own != dim and own in self._stored and self._stored[own].dims == (own,):
                index = dataset[dim]
                self._keep(own, xr.Variable(own, index.values, index.attrs), labels)

    def _may_hide(self, dataset: xr.Dataset, below: _Variables, name: Hashable) -> bool:
        """Whether the group may get other labels than it inherits, as if it replaced its own."""
        if self._append_dim in dataset[name].dims:
            raise ValueError(
                f"{self.name!r} has {name!r} from a group above it, so that cannot be appended to "
                "from here; append to the whole dataset"
            )
        if self._region or self._append_dim is not None:
            return False
        dims = {*dataset[name].dims} - self._corners(name)
        is_whole = _having(dims, self._stored) <= {*dataset.variables, *below}
        return is_whole or self._is_alone(dataset, below, name)

    def _bounded_by(self, name: Hashable) -> _dataset.Variable | None:
        stored, _ = self._visible[name]
        return self._layout.bounded_by(stored) or self._inherited.bounded_by(stored)

    def _corners(self, name: Hashable) -> set[Hashable]:
        """The dimension that bounds or characters have, and the values which they label lack."""
        if self._raw(name).dtype == "S1":
            others = (each.dims for each in self._stored.values() if each.dtype != "S1")
            return {*self._raw(name).dims[-1:]}.difference(*others)
        parent = self._bounded_by(name)
        return {*self._raw(name).dims} - {*self._raw(parent.path).dims} if parent else set()

    def _is_outside(self, variable: xr.Variable) -> bool:
        return bool(self._region) and self._region.keys().isdisjoint(variable.dims)

    def _use_of(self, dataset: xr.Dataset, below: _Variables, name: Hashable) -> _Use | None:
        """A coordinate is kept if changing it would put old or new values in the wrong places."""
        if self._append_dim is not None:
            is_appended = self._append_dim in dataset[name].dims
            return None if is_appended else self._keep_or_fill(dataset, name)
        is_index, dims = name in dataset.indexes, {*dataset[name].dims} - self._corners(name)
        given, stored = {*dataset.variables, *below}, self._labelled(name)
        if self._region and is_index:
            is_blank = self._is_unwritten(name, dataset[name].variable)
            return "fill" if is_blank and not self._labels_any(name, stored - given) else "keep"
        if self._is_alone(dataset, below, name):
            return None
        in_part = {each for each in stored if not self._spans(self._stored[each], dims)}
        is_whole = stored <= given and not in_part
        if not self._region:
            return "replace" if is_whole else self._keep_or_fill(dataset, name)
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

    def _labelled(self, name: Hashable) -> set[Hashable]:
        """A label, and the stored variables that it labels.

        A coordinate labels all that have its dimensions. Any label labels those that name it, and
        all that those label.
        """
        namers: dict[Hashable, list[Hashable]] = {}
        for at, raw in self._stored.items():
            for label in _cf.named(raw.attrs):
                namers.setdefault(label, []).append(at)
        holders = [self.get_attrs(), *(each.attrs for each in self._stored.values())]
        listed = {it for attrs in holders for it in _cf.named(attrs, ["coordinates"])}
        labelled, chain = set(), [name]
        for each in chain:  # It grows.
            chain += {*namers.get(each, ())} - {*chain}
            dims = self._stored[each].dims
            if each in (*listed, *dims) or (each == name and name not in namers):
                labelled |= _having({*dims} - self._corners(each), self._stored)
        # In a ragged array, what labels an instance labels its samples.
        for at, raw in self._stored.items():
            for dim in _cf.named(raw.attrs, ["sample_dimension"]) if at in labelled else ():
                labelled |= _having({dim}, self._stored)
            if {*_cf.named(raw.attrs, ["instance_dimension"])} & {*self._stored[name].dims}:
                labelled |= _having({*raw.dims}, self._stored)
        indexes = {at for at, raw in self._stored.items() if raw.dims == (at,) and at != name}
        return labelled.union(chain) - indexes

    def _is_alone(self, dataset: xr.Dataset, below: _Variables, name: Hashable) -> bool:
        """Whether the write is meant to relabel.

        Beside any values a coordinate may be a leftover, and xarray takes it along with any other
        coordinate that has all its dimensions. A data variable is never taken along.
        """
        if values := {*dataset.data_vars, *below}:
            return name in values and values <= self._coords & self._visible.keys()
        return _having({*dataset[name].dims}, dataset.variables) == {name}

    def _keep_or_fill(self, dataset: xr.Dataset, name: Hashable) -> _Use:
        """A template or a delayed write may have left it unwritten."""
        if name not in dataset.indexes:
            with contextlib.suppress(ValueError):  # `_keep` says what does not fit.
                if self._given(name, dataset[name].variable).fills_gaps():
                    # Values that are stored already may belong to any labels.
                    values = self._labelled(name)
                    if not any(self._array(it)._is_written(()) for it in values - self._coords):
                        return "fill"
        return "keep"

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
        array: Array = self._visible[name][0].data
        return array

    def _raw(self, name: Hashable) -> xr.Variable:
        return self._visible[name][1]

    def _given(self, name: Any, variable: xr.Variable) -> Given:
        (source, index), array = self._fit(name, variable), self._array(name)
        place = Place(Array(self.pool, array._describe()), index, array.version or 0)
        stripes = self._stripes.get(name, ())
        return Given(place, source.variable, source.codec, stripes, self._corners(name))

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
                _meaning.check_calendar(stored.path, variable, self._stored[stored.path])

    def _fit(self, name: str, variable: xr.Variable) -> tuple[Source, tuple[slice, ...]]:
        """A variable in the order of the stored one's axes, and its place there."""
        stored = self._raw(name)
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
            self._check_none_longer(grown, given[next(iter(grown))].sizes.get(along, 0))
        for name, variable in new.items():
            for dim, length in variable.sizes.items():
                if sizes.get(dim, length) != length:
                    raise ValueError(
                        f"Unable to update size for existing dimension {dim!r}: it is "
                        f"{sizes[dim]}, and {length} in {name!r}"
                    )

    def _check_none_longer(self, grown: Mapping[str, int], rows: int) -> None:
        """A longer variable is read along a dimension of its own, but only until the rest catch up.

        In a subgroup, an axis of another length is usually meant to be another dimension.
        """
        length, variables = max(grown.values()), self._layout.variables
        homes = {each.group for each in variables if each.path in grown}
        for each in variables:
            sizes = zip(each.dims or (), self._stored[each.path].sizes.items(), strict=False)
            for own, (dim, n) in sizes:
                is_renamed = str(dim).rpartition("/")[2] != own
                is_reached = n > length and (each.group in homes or n == length + rows)
                if is_renamed and is_reached and own == str(self._append_dim).rpartition("/")[2]:
                    raise ValueError(
                        f"{each.path!r} has {n} steps along {own!r} where others have {length}, "
                        "so this append would give its values new labels; truncate it, move it, or "
                        "give its axis another name in `dims`"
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
            origin: Any = "asked" if name in asked else "leftover"
            codec = Codec.between(variable, bounded[name], name, origin)
            if variable.dims == (name,) and name not in asked:
                codec.check_distinct(variable.values)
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
        if variable.dims == (name,):
            last = self._raw(name)[-1:].values if name == self._append_dim else None
            source.codec.check_distinct(variable.values, last)
        if self._append_dim in variable.dims:
            self._check_meaning(name, variable, plan.labels)
            if variable.dims == (name,) and not self._allow_repeats:
                plan.has_new_labels = _repeats.check_labels(self.name, stored, source)
            plan.append(stored, source, source.variable.dims.index(self._append_dim))
        elif self.mode != "a-" or self._append_dim is None:
            self._check_meaning(name, variable, plan.labels)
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


def _as_read(dataset: _dataset.Dataset) -> dict[str, tuple[_dataset.Variable, xr.Variable]]:
    """Each variable with the attributes that are in force, and as xarray has it undecoded."""
    raws = flat_variables(dataset)
    for each in dataset.variables:
        coordinate = dataset.bounded_by(each)
        raws[each.path].attrs |= _cf.units_and_calendar(each.attrs, (coordinate or each).attrs)
    return {
        it.path: (replace(it, attrs=raws[it.path].attrs), raws[it.path]) for it in dataset.variables
    }


def _is_monotonic(labels: Any) -> bool:
    return bool((labels[1:] > labels[:-1]).all() or (labels[1:] < labels[:-1]).all())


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
