import numpy as np

from . import program


@program
def extremes(temp):
    return np.nanmin(temp), np.nanmax(temp)


@program
def nanmean(temp):
    return np.nanmean(temp, axis=(2, 3))


@program
def time_mean(temp):
    return temp.mean(axis=0)


@program
def time_std(temp):
    return temp.std(axis=0)


@program
def anomaly(temp, out):
    out[:] = temp - temp.mean(axis=0)


@program
def percentile(temp):
    return np.percentile(temp, [10, 50, 90], axis=0)


@program
def sort(temp):
    return np.sort(temp, axis=0)


@program
def cumsum(temp, out):
    np.cumsum(temp, axis=0, out=out)


@program
def warmest_day(temp):
    return temp.argmax(axis=0)


@program
def spectrum(temp):
    return np.abs(np.fft.rfft(temp, axis=0)).mean(axis=1)


@program(out=lambda shape: (*shape[1:], shape[0]))
def time_last(temp, out):
    out[:] = temp.transpose(1, 2, 3, 0)


@program(out=lambda shape: shape[::-1])
def transpose(temp, out):
    out[:] = temp.T


@program
def histogram(temp):
    return np.histogram(temp, bins=100, range=(-5, 35))[0]


@program
def tendency(temp):
    return np.gradient(temp, axis=0)


@program
def laplacian(temp, out):
    out[..., 1:-1, 1:-1] = (
        temp[..., 2:, 1:-1]
        + temp[..., :-2, 1:-1]
        + temp[..., 1:-1, 2:]
        + temp[..., 1:-1, :-2]
        - 4 * temp[..., 1:-1, 1:-1]
    )


@program
def boolean_mask(temp):
    return temp[temp > 20]


@program
def masked_array(temp):
    return np.ma.masked_invalid(temp).mean(axis=(2, 3))


@program
def to_kelvin(state):
    state += 273.15


@program
def gather(temp):
    """The model at the places and times of 100,000 observations."""
    rng = np.random.default_rng(0)
    return temp[tuple(rng.integers(length, size=100_000) for length in temp.shape)]


@program
def scatter(state):
    rng = np.random.default_rng(0)
    np.add.at(state, tuple(rng.integers(length, size=100_000) for length in state.shape), 0.5)


@program
def stations(temp):
    """The surface time series at 1,000 places, one after another."""
    rng = np.random.default_rng(0)
    places = rng.integers(temp.shape[2:], size=(1000, 2))
    return np.array(
        [np.polyfit(np.arange(len(temp)), np.nan_to_num(temp[:, 0, j, i]), 1) for j, i in places]
    )


@program
def tiles(temp, out):
    for j in range(0, temp.shape[2], 32):
        for i in range(0, temp.shape[3], 32):
            tile = temp[:, :, j : j + 32, i : i + 32]
            out[:, :, j : j + 32, i : i + 32] = (tile - tile.mean(axis=0)) / tile.std(axis=0)


@program
def heat_content(temp):
    thickness = np.geomspace(2, 700, temp.shape[1], dtype="f4")
    return np.einsum("tzyx,z->tyx", temp, thickness)


@program(tolerance=1e-6)
def correlation(profiles):
    return np.corrcoef(profiles.reshape(len(profiles), -1))


@program(tolerance=1e-4)
def trend(profiles):
    return np.polyfit(np.arange(len(profiles)), profiles.reshape(len(profiles), -1), 1)
