"""Variables whose values are positions along a dimension, or counts of its elements.

CF has them for ragged arrays, gathering, geometries and tie points, and UGRID for meshes. They
count within their own file, so they are right only while that file's elements keep their places.
"""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from saltpan._dataset import Dataset, Variable, resolve
from saltpan.transfer._copying import read_tile, tile_shape, tiles

_SUMMED_BYTES = 1 << 20


class Pointer(NamedTuple):
    """What such a variable refers to."""

    dims: tuple[str, ...]
    is_count: bool = False
    """Whether it cuts all of one dimension into rows, so that whole files may follow each other."""


def pointers(dataset: Dataset, source: str) -> dict[str, Pointer]:
    """Those of a dataset's variables, by path."""
    variables = {each.path: each for each in dataset.variables}
    found = {}
    for owner in dataset.variables:
        for variable, pointer in _declared(owner, variables):
            if pointer.is_count and not _counts_all(variable, pointer, dataset, source):
                pointer = Pointer((*pointer.dims, *(variable.dims or ())))
            found[variable.path] = pointer
    return found


def check_cut(whole: Dataset, part: Dataset) -> None:
    """Raises `ValueError` if a part of each variable would leave such a variable wrong."""
    cut = {
        dim
        for old, new in zip(whole.variables, part.variables, strict=True)
        for dim, before, after in zip(old.dims or (), old.shape, new.shape, strict=False)
        if before != after
    }
    variables = {each.path: each for each in whole.variables}
    for owner in whole.variables if cut else ():
        for variable, pointer in _declared(owner, variables):
            own = (variable.dims or ()) if pointer.is_count else ()
            for dim in sorted(cut & {*pointer.dims, *own}):
                raise ValueError(
                    f"{variable.path!r} holds counts or positions, which would be wrong for a "
                    f"part of {dim!r}; export all of that dimension"
                )


def _declared(
    owner: Variable, variables: Mapping[str, Variable]
) -> Iterator[tuple[Variable, Pointer]]:
    """What one variable's attributes say of itself, and of those that it names."""
    words = {key: text.split() for key, text in owner.attrs.items() if isinstance(text, str)}

    def named(*endings: str) -> list[Variable]:
        names = (name for key in words if key.endswith(endings) for name in words[key])
        paths = (resolve(name, owner.group, variables).lstrip("/") for name in names)
        return [variables[path] for path in paths if path in variables]

    def dims(*keys: str) -> tuple[str, ...]:
        return tuple(it.rstrip(":").rpartition("/")[2] for key in keys for it in words.get(key, ()))

    if "sample_dimension" in words:
        yield owner, Pointer(dims("sample_dimension"), is_count=True)
    if indexed := dims("instance_dimension", "compress"):
        yield owner, Pointer(indexed)
    for each in named("tie_point_mapping"):
        yield each, Pointer(dims("tie_point_mapping"))
    for each in named("node_count") if "geometry_type" in words else ():
        yield each, Pointer(_dims_of(named("node_coordinates")), is_count=True)
    if words.get("cf_role") == ["mesh_topology"]:
        mesh = Pointer(_dims_of(named("_coordinates", "_connectivity")))
        subsets = [it for it in variables.values() if _is_subset_of(it.attrs, owner)]
        yield from ((each, mesh) for each in (*named("_connectivity"), *subsets))


def _is_subset_of(attrs: Mapping[str, Any], mesh: Variable) -> bool:
    return (str(attrs.get("cf_role")), str(attrs.get("mesh"))) == ("location_index_set", mesh.name)


def _dims_of(variables: list[Variable]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(dim for each in variables for dim in each.dims or ()))


def _counts_all(counts: Variable, pointer: Pointer, dataset: Dataset, source: str) -> bool:
    """A file may keep spare room after its last row."""
    if len(pointer.dims) != 1 or len(counts.dims or ()) != 1 or counts.dtype.kind not in "iuf":
        return False
    axes = ((each, each.axis(*pointer.dims)) for each in dataset.variables)
    lengths = {each.shape[axis] for each, axis in axes if axis is not None}
    shape = tile_shape(counts.shape, counts.dtype.itemsize, None, _SUMMED_BYTES)
    parts = (read_tile(counts, tile, source) for tile in tiles(counts.shape, shape))
    return lengths <= {sum(part[part > 0].sum(dtype="f8") for part in parts)}
