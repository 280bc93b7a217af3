"""How well ocean fields compress, real ones and the campaign's, by each codec that was considered.

Usage: python -m bench.compression. Needs Debian's ferret-datasets, pcodec, cargo and cc.

Each codec compresses the first 96 frames of 64 KiB one by one, as in an extent. The last
columns are pco at two levels and the pool's own codec, with rates of
encoding and decoding on one core.
"""

import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import netCDF4
import numcodecs
import numpy as np
from pcodec import ChunkConfig, standalone

from .baselines.peers.build import compiled
from .baselines.peers.kernels import Kernels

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


def real_fields() -> Iterator[tuple[str, np.ndarray]]:
    for file, variables in FIELDS.items():
        dataset = netCDF4.Dataset(f"{DATA}/{file}")
        dataset.set_auto_mask(False)
        for variable in variables:
            yield f"{file} {variable}", np.asarray(dataset[variable][:], "f4")


def campaign_fields(work: Path) -> Iterator[tuple[str, np.ndarray]]:
    kernels = Kernels(str(compiled("alone.c", work, "-shared", "-fPIC")), 4096, 512, seed=1)
    for variable, name in enumerate(["temperature", "salinity"]):
        lo, hi = 1200 - 30, 1212 + 30
        rows = kernels.generate(variable, lo, hi)
        for sweep in range(1, 31):
            lo, hi = lo + 1, hi - 1
            rows = kernels.diffuse(rows, lo, hi)
            if sweep in (1, 15, 30):
                yield f"campaign {name}, sweep {sweep}", rows[1200 - lo : 1212 - lo]


def residues(frame: np.ndarray, *lags: int) -> np.ndarray:
    words = frame.view("i4").copy()
    for lag in lags:
        words[lag:] = words[lag:] - words[:-lag]
    return ((words << 1) ^ (words >> 31)).view("u4")


def packed(words: np.ndarray, group: int) -> int:
    widest = np.bitwise_or.reduce(words.reshape(-1, group), axis=1)
    return int((np.ceil(np.log2(widest + 1.0)) * group / 8 + 1).sum())


def blosc(words: np.ndarray, name: str) -> int:
    return len(numcodecs.Blosc(name, clevel=1, shuffle=1).encode(words))


CODECS = {
    "shuffle+lz4": lambda frame, row: blosc(frame, "lz4"),
    "shuffle+zstd": lambda frame, row: blosc(frame, "zstd"),
    "delta+lz4": lambda frame, row: blosc(residues(frame, 1), "lz4"),
    "delta+pack32": lambda frame, row: packed(residues(frame, 1), 32),
    "2-D+lz4": lambda frame, row: blosc(residues(frame, 1, row), "lz4"),
    "2-D+pack128": lambda frame, row: packed(residues(frame, 1, row), 128),
    "2-D+pack32": lambda frame, row: packed(residues(frame, 1, row), 32),
    "twice+pack32": lambda frame, row: packed(residues(frame, 1, 1, row, row), 32),
}


def pco(frames: np.ndarray, level: int) -> str:
    config, encode_s, decode_s = ChunkConfig(compression_level=level), [], []
    for _ in range(8):
        started = time.process_time()
        encoded = [standalone.simple_compress(frame, config) for frame in frames]
        encode_s.append(time.process_time() - started)
        decoded = [standalone.simple_decompress(frame) for frame in encoded]
        decode_s.append(time.process_time() - started - encode_s[-1])
    assert np.array(decoded).tobytes() == frames.tobytes()
    ratio, gb = frames.nbytes / sum(map(len, encoded)), frames.nbytes / 1e9
    return f"{ratio:.2f}x, {gb / min(encode_s):.2f} and {gb / min(decode_s):.1f} GB/s"


def own_codec(frames: np.ndarray, row: int, work: Path) -> str:
    frames.tofile(work / "field")
    example = ["cargo", "run", "-q", "--release", "-p", "saltpan-codec", "--example", "codec_speed"]
    command = [*example, work / "field", str(4 * row)]
    return subprocess.check_output(command, text=True).strip()


def main() -> None:
    print(f"{'':32}", *(f"{name:>12}" for name in CODECS), " pco 1; pco 8; saltpan")
    with tempfile.TemporaryDirectory() as work:
        for name, field in [*real_fields(), *campaign_fields(Path(work))]:
            count = min(field.size // FRAME_WORDS, FRAMES_PER_EXTENT)
            frames = field.ravel()[: count * FRAME_WORDS].reshape(count, FRAME_WORDS)
            sizes = [sum(codec(f, field.shape[-1]) for f in frames) for codec in CODECS.values()]
            ratios = (f"{max(frames.nbytes / size, 1):12.2f}" for size in sizes)
            timed = [pco(frames, 1), pco(frames, 8), own_codec(frames, field.shape[-1], Path(work))]
            print(f"{name:32}", *ratios, "", "; ".join(timed))


if __name__ == "__main__":
    main()
