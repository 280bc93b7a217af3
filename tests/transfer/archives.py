"""A known run of an ocean model, and that run cut into files as the models write it."""

import itertools
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import saltpan

DAYS = {"units": "days since 2000-01-01", "calendar": "noleap"}


def ocean(steps: int = 4, ny: int = 6, nx: int = 8, seed: int = 0) -> xr.Dataset:
    """Times are left as numbers. Every value can be packed in quarters."""
    draw, time = np.random.default_rng(seed), np.arange(steps, dtype="f8")

    def field(*shape: int) -> np.ndarray:
        return (draw.integers(-4000, 4000, shape) / 4).astype("f4")

    temp = field(steps, 2, ny, nx)
    temp[draw.random(temp.shape) < 0.1] = np.nan
    return xr.Dataset(
        {
            "temp": (("time", "z", "y", "x"), temp, {"units": "degC"}),
            "ssh": (("time", "y", "x"), field(steps, ny, nx)),
            "depth": (("y", "x"), field(ny, nx)),
            "heat": ("time", field(steps)),
            "time_bnds": (("time", "nv"), np.column_stack([time, time + 1])),
        },
        {
            "time": ("time", time + 0.5, DAYS | {"bounds": "time_bnds"}),
            "z": [5.0, 15.0],
            "y": np.linspace(-60.1, 70.3, ny),
            "x": np.linspace(0.1, 350.7, nx),
            "lat": (("y", "x"), field(ny, nx)),
        },
        {"title": "ocean"},
    )


def spans(cuts: Sequence[int]) -> list[slice]:
    return [slice(*pair) for pair in itertools.pairwise(cuts)]


def tile(
    whole: xr.Dataset, model: str, y: slice, x: slice, count: int, halo: int = 0
) -> xr.Dataset:
    """One of `count`. NEMO's halos hold rubbish, as they may; the others' hold the neighbour's."""
    own = {"x": x, "y": y}
    # No real halo reaches across its neighbour to the domain's edge.
    wide = {
        dim: slice(
            min(it.start, max(it.start - halo, 1)),
            max(it.stop, min(it.stop + halo, whole.sizes[dim] - 1)),
        )
        for dim, it in own.items()
    }
    part = whole.isel(wide).copy(deep=True)
    if model == "fms":
        part.attrs["NumFilesInSet"] = np.int32(count)
        for dim, it in wide.items():
            place = [1, whole.sizes[dim], it.start + 1, it.stop]
            part[dim].attrs["domain_decomposition"] = np.array(place, "i4")
    elif model == "nemo":
        inner = {
            d: slice(it.start - wide[d].start, it.stop - wide[d].start) for d, it in own.items()
        }
        for each in (it for it in part.variables.values() if {"x", "y"} <= {*it.dims}):
            kept = each[inner].copy()
            each[...] = 77
            each[inner] = kept
        part.attrs |= {
            "DOMAIN_number_total": count,
            "DOMAIN_dimensions_ids": [1, 2],
            "DOMAIN_size_global": [whole.sizes[dim] for dim in own],
            "DOMAIN_size_local": [part.sizes[dim] for dim in own],
            "DOMAIN_position_first": [it.start + 1 for it in wide.values()],
            "DOMAIN_position_last": [it.stop for it in wide.values()],
            "DOMAIN_halo_size_start": [inner[dim].start for dim in own],
            "DOMAIN_halo_size_end": [wide[dim].stop - own[dim].stop for dim in own],
        }
    return part


def tiles(
    whole: xr.Dataset,
    model: str,
    ys: Sequence[int] = (0, 3, 6),
    xs: Sequence[int] = (0, 3, 8),
    halo: int = 0,
    land: Sequence[int] = (),
) -> list[xr.Dataset]:
    """Row by row, but for those whose numbers are in `land`."""
    boxes = [it for n, it in enumerate(itertools.product(spans(ys), spans(xs))) if n not in land]
    return [tile(whole, model, y, x, len(boxes), halo) for y, x in boxes]


def without(whole: xr.Dataset, **box: slice) -> xr.Dataset:
    """Missing in a box, in the variables that have all its dimensions."""
    whole = whole.copy(deep=True)
    for each in (it for it in whole.variables.values() if box.keys() <= {*it.dims}):
        each[box] = np.nan
    return whole


def save(folder: Path, *parts: xr.Dataset, name: str = "part", **options: Any) -> list[Path]:
    paths = [folder / f"{name}-{number:04}.nc" for number in range(len(parts))]
    for part, path in zip(parts, paths, strict=True):
        part.to_netcdf(path, **options)
    return paths


def stored(pool: saltpan.Pool, name: str = "run") -> xr.Dataset:
    return xr.load_dataset(name, engine="saltpan", pool=pool, decode_times=False)
