"""Variables whose values are positions along a dimension, or counts of its elements. No I/O.

CF has them for ragged arrays, gathering, geometries and tie points, and UGRID for meshes. They
count within their own file, so they are right only while that file's elements keep their places.
"""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from saltpan._dataset import Dataset, Variable, resolve


class Pointer(NamedTuple):
    """What such a variable refers to."""

    dims: tuple[str, ...]
    is_count: bool = False
    """Whether it cuts all of one dimension into rows, so that whole files may follow each other."""


def declared(dataset: Dataset) -> Iterator[tuple[Variable, Pointer]]:
    """A dataset's. Leaving out a variable that describes one changes nothing about its numbers."""
    variables = {each.path: each for each in (*dataset.dropped, *dataset.variables)}
    kept = {each.path for each in dataset.variables}
    for owner in variables.values():
        yield from (each for each in _declared(owner, variables) if each[0].path in kept)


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
