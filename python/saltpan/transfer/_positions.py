"""What joins and exports need to know of variables that hold positions or counts."""

from saltpan._dataset import Dataset, Variable
from saltpan._pointers import Pointer, declared
from saltpan.transfer._copying import read_tile, tile_shape, tiles

_SUMMED_BYTES = 1 << 20


def pointers(dataset: Dataset, source: str) -> dict[str, Pointer]:
    """Those of a dataset's variables, by path."""
    found = {}
    for variable, pointer in declared(dataset):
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
    for variable, pointer in declared(whole) if cut else ():
        own = (variable.dims or ()) if pointer.is_count else ()
        for dim in sorted(cut & {*pointer.dims, *own}):
            raise ValueError(
                f"{variable.path!r} holds counts or positions, which would be wrong for a "
                f"part of {dim!r}; export all of that dimension"
            )


def _counts_all(counts: Variable, pointer: Pointer, dataset: Dataset, source: str) -> bool:
    """A file may keep spare room after its last row."""
    if len(pointer.dims) != 1 or len(counts.dims or ()) != 1 or counts.dtype.kind not in "iuf":
        return False
    axes = ((each, each.axis(*pointer.dims)) for each in dataset.variables)
    lengths = {each.shape[axis] for each, axis in axes if axis is not None}
    shape = tile_shape(counts.shape, counts.dtype.itemsize, None, _SUMMED_BYTES)
    parts = (read_tile(counts, tile, source) for tile in tiles(counts.shape, shape))
    return lengths <= {sum(part[part > 0].sum(dtype="f8") for part in parts)}
