"""The three jobs on ordinary arrays, which here are views."""

import numpy as np
from sklearn.cluster import KMeans

from . import science


def clustering(temperature, salinity, first_masses):
    cells = np.column_stack([temperature.ravel(), science.SALINITY_WEIGHT * salinity.ravel()])
    kmeans = KMeans(len(first_masses), init=first_masses, max_iter=science.SWEEPS, tol=0)
    return kmeans.fit(cells).cluster_centers_


def density_scan(temperature, salinity, first_masses):
    is_anomalous = np.abs(temperature - science.climatology(len(temperature))) > 1
    return science.eddies(np.argwhere(is_anomalous))


def sections(temperature, salinity, first_masses):
    along = np.s_[:, :: science.SECTION_STRIDE]
    return science.density(temperature[along], salinity[along])
