"""Where a processor's tile lies in its model's domain, by the attributes of its file. No I/O.

These are the attributes that `mppnccombine` (FMS, MOM, SIS), `rebuild_nemo` (NEMO, XIOS, IOIPSL)
and `ncjoin` (ROMS, CROCO) go by. All count from 1, and include their last position.
"""

import math
import re
import warnings
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from saltpan._advice import option
from saltpan._dataset import Dataset

_FMS, _NEMO, _ROMS = "domain_decomposition", "DOMAIN_position_first", "partition"
_ROMS_AXES = {"xi_rho": 0, "xi_u": 0, "eta_rho": 1, "eta_v": 1}
_OF_ONE_TILE = re.compile(rf"{_FMS}|NumFilesInSet|DOMAIN_.*|[ij]begin|n[ij]|{_ROMS}")


class Extent(NamedTuple):
    """A tile's place along one dimension."""

    start: int
    """The position of the file's first element, halo included."""
    length: int
    total: int | None
    """The domain's length. ROMS does not record it."""
    halo: tuple[int, int] = (0, 0)
    """How many elements at each end belong to a neighbour."""


class Cell(NamedTuple):
    """A `partition` in its other form: a column and a row, from 0, and the numbers of those."""

    place: tuple[int, int]
    layout: tuple[int, int]
    sizes: tuple[tuple[str, int], ...]


class Decomposition(NamedTuple):
    """What a file says of its place. That of a file which is no tile is empty."""

    extents: Mapping[str, Extent]
    files: int | None = None
    """How many tiles the model wrote."""
    problem: str | None = None
    """Why the attributes cannot be right, as when a tool has cut the file and kept them."""
    cell: Cell | None = None
    """Only the other tiles can say whether this is meant, and where it begins. See `settled`."""

    def warn_if_a_tile(self, source: str) -> None:
        """For a file that is imported without any other tile."""
        if any(
            each.length < each.total if each.total else self.files != 1
            for each in self.extents.values()
        ):
            problem = f"{source} has only one tile of its model's domain"
            warnings.warn(f"{problem}; for the whole, give the other tiles too", stacklevel=1)


class _MisfitError(Exception):
    def __init__(self, owner: str, name: str, value: Any) -> None:
        super().__init__(
            f"its attribute {owner}:{name}, {np.ravel(value).tolist()}, and those beside it do not "
            f"match its dimensions; pass {option('--attr', f'{owner}:{name}=')} to place the files "
            "without it"
        )


def of(dataset: Dataset) -> Decomposition:
    """That of an open file."""
    root = dataset.groups.get("")
    attrs = root.attrs if root else {}
    sizes = dict(root.dims) if root else {}
    for each in (it for it in dataset.variables if not it.group):
        sizes.update(zip(each.dims or (), each.shape, strict=False))
    try:
        if _NEMO in attrs:
            return _of_nemo(attrs, sizes)
        if _ROMS in attrs and sizes.keys() & {"xi_rho", "eta_rho"}:
            return _of_roms(attrs, sizes)
        return _of_fms(dataset, attrs)
    except _MisfitError as error:
        return Decomposition({}, problem=str(error), cell=_cell(attrs, sizes))


def settled(tiles: Sequence[Decomposition]) -> Sequence[Decomposition]:
    """Those of all the files. Tiles that give a column and a row begin where their neighbours end.

    In the usual form of `partition`, the last two numbers are a start, which no two tiles share.
    """
    cells = {each.cell for each in tiles if each.cell}
    is_usual = len({it.layout for it in cells}) == len({(it.layout, it.place) for it in cells})
    if is_usual or any(each.extents and not each.cell for each in tiles):
        return tiles
    lengths: dict[tuple[Any, ...], int] = {}
    for cell in cells:
        for dim, length in cell.sizes:
            if (
                lengths.setdefault((cell.layout, dim, cell.place[_ROMS_AXES[dim]]), length)
                != length
            ):
                raise ValueError(
                    f"tiles that `{_ROMS}` puts in one column or row differ in the length of "
                    f"{dim!r}; import each domain under a name of its own"
                )

    def placed(cell: Cell) -> Decomposition:
        extents = {}
        for dim, length in cell.sizes:
            axis, line = _ROMS_AXES[dim], []
            for number in range(cell.layout[axis]):
                if (cell.layout, dim, number) not in lengths:
                    raise ValueError(
                        f"no tile has the {('column', 'row')[axis]} {number} in its `{_ROMS}`, so "
                        f"the places along {dim!r} are unknown; give all the tiles"
                    )
                line.append(lengths[cell.layout, dim, number])
            extents[dim] = Extent(sum(line[: cell.place[axis]]), length, sum(line))
        return Decomposition(extents, math.prod(cell.layout))

    found = {cell: placed(cell) for cell in cells}
    return [found[each.cell] if each.cell else each for each in tiles]


def without_places(attrs: Mapping[str, Any]) -> dict[str, Any]:
    """Those attributes that still hold once the tiles are joined."""
    return {key: value for key, value in attrs.items() if not _OF_ONE_TILE.fullmatch(key)}


def _integers(value: Any) -> list[int]:
    values = np.ravel(value)
    is_whole = values.dtype.kind in "iuf" and bool(np.all(values % 1 == 0))
    return [int(each) for each in values] if is_whole else []


def _count(value: Any) -> int | None:
    """FMS writes 0 for a region, whose tiles it has not counted."""
    return next((each for each in _integers(value) if each > 0), None)


def _of_fms(dataset: Dataset, attrs: Mapping[str, Any]) -> Decomposition:
    extents = {}
    for each in (it for it in dataset.variables if _FMS in it.attrs and it.dims == (it.path,)):
        match _integers(each.attrs[_FMS]):
            case [low, high, first, last] if (
                low <= first <= last <= high and last - first + 1 == each.shape[0]
            ):
                extents[each.path] = Extent(first - low, each.shape[0], high - low + 1)
            case [low, high, _, _] if high - low + 1 == each.shape[0]:
                pass  # It has been joined already, by a tool that kept the first tile's attribute.
            case _:
                raise _MisfitError(each.path, _FMS, each.attrs[_FMS])
    return Decomposition(extents, _count(attrs.get("NumFilesInSet")) if extents else None)


def _of_nemo(attrs: Mapping[str, Any], sizes: Mapping[str, int]) -> Decomposition:
    firsts = _integers(attrs[_NEMO])
    totals, lengths, before, after, ids = (
        _integers(attrs.get(f"DOMAIN_{key}", [0] * len(firsts)))
        for key in (
            *("size_global", "size_local"),
            *("halo_size_start", "halo_size_end", "dimensions_ids"),
        )
    )
    if not any(lengths):
        lasts = _integers(attrs.get("DOMAIN_position_last"))
        lengths = [last - first + 1 for first, last in zip(firsts, lasts, strict=False)]
    misfit = _MisfitError("", _NEMO, attrs[_NEMO])
    if {*map(len, (firsts, totals, lengths, before, after, ids))} not in ({1}, {2}):
        raise misfit
    extents: dict[str, Extent] = {}
    for axis, (first, length, total) in enumerate(zip(firsts, lengths, totals, strict=True)):
        # Names come before ids, which tools that rewrite a file leave behind as they were.
        named = [dim for dim in sizes if re.fullmatch(rf"{'xy'[axis]}(_grid_.*)?", dim)]
        dims = named or ([*sizes][ids[axis] - 1 : ids[axis]] if ids[axis] > 0 else [])
        halo = before[axis], after[axis]
        if dims and all(sizes[dim] == total for dim in dims):
            continue
        is_inside = 1 <= first <= total - length + 1 and min(halo) >= 0 and sum(halo) < length
        if not (dims and is_inside) or any(sizes[it] != length or it in extents for it in dims):
            raise misfit
        # At the domain's edge there is no neighbour, so only this file has those elements.
        halo = halo[0] * (first > 1), halo[1] * (first + length <= total)
        extents |= dict.fromkeys(dims, Extent(first - 1, length, total, halo))
    return Decomposition(extents, _count(attrs.get("DOMAIN_number_total")) if extents else None)


def _of_roms(attrs: Mapping[str, Any], sizes: Mapping[str, int]) -> Decomposition:
    if len(numbers := _integers(attrs[_ROMS])) != 4 or min(numbers[1:]) < 1:
        raise _MisfitError("", _ROMS, attrs[_ROMS])
    _, files, xi, eta = numbers
    # The first tile has one velocity point fewer than it has cells.
    starts = {
        "xi_rho": xi - 1,
        "xi_u": max(xi - 2, 0),
        "eta_rho": eta - 1,
        "eta_v": max(eta - 2, 0),
    }
    extents = {dim: Extent(at, sizes[dim], None) for dim, at in starts.items() if dim in sizes}
    return Decomposition(extents, files, cell=_cell(attrs, sizes))


def _cell(attrs: Mapping[str, Any], sizes: Mapping[str, int]) -> Cell | None:
    own = tuple((dim, sizes[dim]) for dim in _ROMS_AXES if dim in sizes)
    match _integers(attrs.get(_ROMS)):
        case [column, row, columns, rows] if own and 0 <= column < columns and 0 <= row < rows:
            return Cell((column, row), (columns, rows), own)
    return None
