"""The three jobs on Dask arrays, which here come from Zarr."""

import dask.array as da
import numpy as np
from dask import compute, delayed
from sklearn.metrics import pairwise_distances_argmin

from . import science


def _sums(temperature, salinity, masses):
    """For each water mass, the sums of its cells' two properties, and their count."""
    cells = np.column_stack([temperature.ravel(), science.SALINITY_WEIGHT * salinity.ravel()])
    nearest = pairwise_distances_argmin(cells, masses.astype("f4"))
    sums = [np.bincount(nearest, weights, len(masses)) for weights in (*cells.T, None)]
    return np.column_stack(sums)[None]


def clustering(temperature, salinity, first_masses):
    """Lloyd's iteration, one pass over the chunks each, as dask-ml does it."""
    masses = first_masses
    for _ in range(science.SWEEPS):
        shape = {"chunks": (1, len(masses), 3), "meta": np.empty((0, 0, 0))}
        sums = da.map_blocks(_sums, temperature, salinity, masses=masses, **shape).sum(0).compute()
        masses = sums[:, :2] / sums[:, 2:]
    return masses.astype("f4")


def density_scan(temperature, salinity, first_masses):
    is_anomalous = abs(temperature - science.climatology(len(temperature))) > 1
    chunks = zip(
        is_anomalous.to_delayed().flat, np.cumsum([0, *temperature.chunks[0]]), strict=False
    )
    # `da.argwhere` would build the index of every cell, six times the size of the field.
    places = [delayed(np.argwhere)(chunk) + np.array([start, 0, 0]) for chunk, start in chunks]
    return science.eddies(np.concatenate(compute(*places)))


def sections(temperature, salinity, first_masses):
    along = np.s_[:, :: science.SECTION_STRIDE]
    return science.density(temperature[along], salinity[along]).compute()
