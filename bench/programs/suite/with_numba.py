import numpy as np
from numba import njit, prange

from . import program


@njit
def _longest_spells(temp, limit):
    longest = np.zeros(temp.shape[1:], np.int32)
    for k, j, i in np.ndindex(longest.shape):
        spell = 0
        for t in range(temp.shape[0]):
            spell = spell + 1 if temp[t, k, j, i] > limit else 0
            longest[k, j, i] = max(longest[k, j, i], spell)
    return longest


@program
def longest_spell(temp):
    return _longest_spells(np.asarray(temp), 20.0)


@njit(parallel=True)
def _diffuse(temp, out):
    for t in prange(temp.shape[0]):
        for k in range(temp.shape[1]):
            for j in range(1, temp.shape[2] - 1):
                for i in range(1, temp.shape[3] - 1):
                    across = temp[t, k, j, i - 1] + temp[t, k, j, i + 1]
                    along = temp[t, k, j - 1, i] + temp[t, k, j + 1, i]
                    out[t, k, j, i] = 0.6 * temp[t, k, j, i] + 0.1 * (across + along)


@program
def parallel_stencil(temp, out):
    _diffuse(np.asarray(temp), np.asarray(out))


@njit
def _smooth(temp, weight):
    smooth = np.empty_like(temp)
    smooth[0] = temp[0]
    for t in range(1, len(temp)):
        smooth[t] = weight * temp[t] + (1 - weight) * smooth[t - 1]
    return smooth


@program
def allocates(temp):
    return _smooth(np.asarray(temp), 0.1)
