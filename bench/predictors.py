"""Bits for each value under predictors that the codec does not use. See journal/rice-coding.md.

python bench/predictors.py FILE ROW_BYTES

The file is raw float32. Each figure is for packed groups, and after the slash for a Rice code.
"""

import itertools
import sys

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.int64]
FRAME_WORDS, GROUP, LANE_WORDS = 16384, 32, 256
SHIPPED = [(1, 0), (2, 0), (0, 1), (1, 1), (2, 2)]


def earlier(words: Words, lag: int) -> Words:
    return np.pad(words, ((0, 0), (lag, 0)))[:, :FRAME_WORDS]


def wrapped(words: Words) -> Words:
    return words.astype(np.int32).astype(np.int64)


def differences(words: Words, along: int, across: int, row: int) -> Words:
    for lag in [row] * across + [1] * along:
        words = words - earlier(words, lag)
    return wrapped(words)


def bits(residues: Words) -> tuple[float, float]:
    groups = ((residues << 1) ^ (residues >> 63)).reshape(-1, GROUP)
    widths = np.ceil(np.log2(groups.max(1, keepdims=True) + 1.0)).astype(int)
    tried = (np.maximum(widths - less, 0) for less in range(1, 7))
    rice = np.min([((groups >> low) + 1 + low).mean(1) for low in tried], 0)
    return widths.mean() + 0.25, np.minimum(rice, widths[:, 0]).mean() + 0.25


def fitted(residues: Words, sources: list[Words]) -> Words:
    """What is left after a least-squares filter with weights in 32nds. Outliers count little."""
    inputs = np.stack([each.ravel() for each in sources], 1)[::7].astype(float)
    wanted = residues.ravel()[::7]
    sizes = np.abs(inputs).sum(1) + np.abs(wanted)
    trust = (sizes <= 2**24) / (sizes + np.median(sizes) + 1)
    weights = np.linalg.lstsq(inputs * trust[:, None], wanted * trust)[0]
    weights = np.round(weights * 32).clip(-128, 127).astype(np.int64)
    return wrapped(residues - ((wrapped(np.tensordot(weights, sources, 1)) + 16) >> 5))


def fitted_along(residues: Words) -> Words:
    """It starts anew in each lane, so that a vector could decode many lanes at once."""
    place = np.arange(FRAME_WORDS) % LANE_WORDS
    return fitted(residues, [earlier(residues, lag) * (place >= lag) for lag in (1, 2, 3)])


def fitted_across(residues: Words, row: int) -> Words:
    later_rows = residues * (np.arange(FRAME_WORDS) >= row)
    return fitted(residues, [earlier(later_rows, rows * row) for rows in (1, 2, 3)])


def main() -> None:
    flat, row = np.fromfile(sys.argv[1], np.int32), int(sys.argv[2]) // 4
    frames = flat[: flat.size // FRAME_WORDS * FRAME_WORDS].reshape(-1, FRAME_WORDS)
    words = frames[:: max(1, len(frames) // 8)].astype(np.int64)
    orders = itertools.product(range(5), repeat=2)
    results = {
        "shipped": min(bits(differences(words, *each, row)) for each in SHIPPED),
        "orders to 4": min(bits(differences(words, *each, row)) for each in orders),
        "fitted across": min(
            bits(fitted_across(differences(words, along, 1, row), row)) for along in (1, 2, 3, 4)
        ),
        "fitted both": bits(fitted_across(fitted_along(differences(words, 1, 1, row)), row)),
    }
    print("  ".join(f"{name} {pair[0]:.1f}/{pair[1]:.1f}" for name, pair in results.items()))


if __name__ == "__main__":
    main()
