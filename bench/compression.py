"""How well real ocean fields compress, in frames of 64 KiB. Needs Debian's ferret-datasets.

"mean" lets every frame take what it needs. "slot" gives every frame of an extent as much as its
worst one, so that a frame's place needs no index.
"""

import netCDF4
import numcodecs
import numpy as np

DATA = "/usr/share/ferret-vis/data"
FIELDS = {
    "levitus_climatology.cdf": ["TEMP", "SALT"],
    "ocean_atlas_subset.nc": ["TEMP"],
    "coads_climatology.cdf": ["SST"],
    "monthly_navy_winds.cdf": ["UWND"],
    "etopo5.cdf": ["ROSE"],
}
FRAME_WORDS = 16384
FRAMES_PER_EXTENT = 96


def zigzag_deltas(frame: np.ndarray) -> np.ndarray:
    deltas = np.diff(frame.view("i4"), prepend=frame.view("i4")[:1])
    return ((deltas << 1) ^ (deltas >> 31)).view("u4")


def bit_packed(frame: np.ndarray, group: int) -> int:
    widest = np.bitwise_or.reduce(zigzag_deltas(frame).reshape(-1, group), axis=1)
    return int((np.ceil(np.log2(widest + 1.0)) * group / 8 + 1).sum())


def blosc(frame: np.ndarray, name: str, shuffle: int) -> int:
    return len(numcodecs.Blosc(name, clevel=1, shuffle=shuffle).encode(frame))


CODECS = {
    "lz4": lambda frame: blosc(frame, "lz4", 0),
    "shuffle+lz4": lambda frame: blosc(frame, "lz4", 1),
    "shuffle+zstd": lambda frame: blosc(frame, "zstd", 1),
    "delta+shuffle+lz4": lambda frame: blosc(zigzag_deltas(frame), "lz4", 1),
    "delta+pack 256": lambda frame: bit_packed(frame, 256),
    "delta+pack 32": lambda frame: bit_packed(frame, 32),
}


def main() -> None:
    print(f"{'ratio, mean / slot':32}", *(f"{name:>18}" for name in CODECS))
    for file, variables in FIELDS.items():
        dataset = netCDF4.Dataset(f"{DATA}/{file}")
        dataset.set_auto_mask(False)
        for variable in variables:
            words = np.asarray(dataset[variable][:], "f4").ravel()
            frames = words[: len(words) // FRAME_WORDS * FRAME_WORDS].reshape(-1, FRAME_WORDS)
            cells = []
            for codec in CODECS.values():
                sizes = np.minimum([codec(frame) for frame in frames], 4 * FRAME_WORDS)
                extents = np.split(sizes, range(FRAMES_PER_EXTENT, len(sizes), FRAMES_PER_EXTENT))
                slots = sum(extent.max() * len(extent) for extent in extents)
                cells.append(f"{frames.nbytes / sizes.sum():11.2f} / {frames.nbytes / slots:.2f}")
            print(f"{file + ' ' + variable:32}", *cells)


if __name__ == "__main__":
    main()
