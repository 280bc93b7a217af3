"""What the two versions share. Fields are (latitude, longitude, level)."""

import numpy as np

SALINITY_WEIGHT = np.float32(4)
SWEEPS = 30
SECTION_STRIDE = 32


def climatology(rows: int) -> np.ndarray:
    latitude = (2 * np.arange(rows, dtype="f4") + 1) / rows - 1
    thermocline = 1 / (1 + (np.arange(256, dtype="f4") / 40) ** 2)
    return 1.5 + 26 * (1 - latitude**2)[:, None, None] * thermocline


def density(temperature, salinity):
    return 27 - 0.2 * (temperature - 10) + 0.8 * (salinity - 35)


def eddies(places: np.ndarray) -> np.ndarray:
    """The anomalous cells are few, so both versions label them in one process."""
    from sklearn.cluster import DBSCAN

    return DBSCAN(eps=1, min_samples=5).fit_predict(places)
