import numpy as np
from scipy import fft, interpolate, ndimage, signal, stats
from scipy.sparse.linalg import svds

from . import program


@program
def gaussian_filter(temp, out):
    ndimage.gaussian_filter(temp, sigma=(0, 0, 2, 2), output=out)


@program
def running_mean(temp, out):
    ndimage.uniform_filter1d(temp, size=30, axis=0, output=out)


@program
def low_pass(profiles):
    return signal.sosfilt(signal.butter(4, 1 / 15, output="sos"), profiles, axis=0)


@program(tolerance=1e-5)
def detrend(profiles):
    return signal.detrend(profiles, axis=0)


@program
def zonal_spectrum(temp):
    return np.abs(fft.rfft(np.nan_to_num(temp), axis=-1)).mean(axis=0)


@program
def zscore(temp):
    return stats.zscore(temp, axis=0)


@program
def heat_waves(temp):
    labels, count = ndimage.label(temp > temp.mean(axis=0) + 2)
    return labels, count


@program
def interpolate_track(temp):
    """The model along the track of a glider."""
    along = np.linspace(0, 1, 100_000)
    track = [along, np.abs(np.sin(300 * along)), 0.5 + 0.3 * np.sin(5 * along), 0.2 + 0.5 * along]
    grid = [np.linspace(0, 1, length) for length in temp.shape]
    return interpolate.RegularGridInterpolator(grid, temp)(np.column_stack(track))


@program(tolerance=1e-4)
def singular_values(profiles):
    return svds(profiles.reshape(len(profiles), -1), k=3, rng=0)[1]
