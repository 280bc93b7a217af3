"""A short form of an answer of any size, to compare it with the one computed in RAM."""

import zlib

import numpy as np

_PIECE = 1 << 16
_SAMPLES = 64
_MOST_REORDERED = 1 << 21


def digest(answer) -> list[dict]:
    parts = answer if isinstance(answer, tuple | list) else [answer]
    return [_of_array(np.ma.filled(part, np.nan)) for part in map(np.asanyarray, parts)]


def _of_array(array: np.ndarray) -> dict:
    """Every byte goes into the checksum, and every value into one of the sums."""
    shape, checksum, sums, done = array.shape, 0, np.zeros(_SAMPLES), 0
    # The layout of a small answer may depend on its source. A large one is too slow to reorder.
    if array.size > _MOST_REORDERED:
        array = array.transpose(np.argsort([-abs(step) for step in array.strides], stable=True))
    flags = ["external_loop", "buffered", "zerosize_ok"]
    size = max(min(_PIECE, array.size // _SAMPLES), 1)
    for run in np.nditer(array, flags, order="C", buffersize=size):
        values = np.array(run)
        if values.dtype.kind in "fc":
            values[np.isnan(values)] = -999  # Not all NaNs have the same bits.
        checksum = zlib.crc32(values, checksum)
        sums[done * _SAMPLES // array.size] += np.abs(values).sum(dtype=float)
        done += values.size
    return {"shape": list(shape), "dtype": array.dtype.name, "crc": checksum, "sums": sums.tolist()}


def agree(one: list[dict], other: list[dict], tolerance: float) -> bool:
    """Bit for bit, unless the program has a tolerance because its threads add up in any order."""

    def close(a: dict, b: dict) -> bool:
        if (a["shape"], a["dtype"]) != (b["shape"], b["dtype"]):
            return False
        margin = tolerance * max(b["sums"])
        return a["crc"] == b["crc"] or (
            tolerance > 0 and np.allclose(a["sums"], b["sums"], 0, margin)
        )

    return len(one) == len(other) and all(map(close, one, other))
