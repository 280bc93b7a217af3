"""Clusters the ocean's cells by their time series, from a transposed view on a node of 256 MiB.

    python bench/regions.py [MIB]

The same program runs in RAM first. The series that it picks must be equal, and the inertia close.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from standins import MIB, running

STEPS = 365

PROGRAM = """
import json, time, zlib
import numpy as np
from sklearn.cluster import KMeans
started = time.perf_counter()
with {source} as sst:
    series = sst.reshape(len(sst), -1).T
    ocean = ~np.isnan(series[:, 0])
    wet = series[ocean]
    picked = time.perf_counter() - started
    inertia = KMeans(6, random_state=0).fit(wet).inertia_
seconds = time.perf_counter() - started
print(json.dumps([picked, seconds, zlib.crc32(wet), float(inertia)]))
"""


def field(size_bytes: int) -> np.ndarray:
    """A year of daily surface temperatures, with noise, of which about a third is land."""
    lats = round((size_bytes / 8 / STEPS) ** 0.5)
    day, lat, lon = np.ix_(
        np.arange(STEPS), np.linspace(-1.4, 1.4, lats), np.linspace(0, 2 * np.pi, 2 * lats)
    )
    sst = np.random.default_rng(0).standard_normal((STEPS, lats, 2 * lats), "f4") / 20
    sst += 2 + 26 * np.cos(lat) ** 2 + 4 * np.sin(lat) * np.sin(2 * np.pi * day / STEPS)
    relief = np.sin(2 * lon + 1) * np.cos(2 * lat) + 0.6 * np.sin(3 * lon + 5 * lat)
    sst[:, relief[0] > 0.3] = np.nan
    return sst


def main(size_bytes: int) -> None:
    sst = field(size_bytes)
    with tempfile.TemporaryDirectory() as scratch, running(8) as stand_ins:
        np.save(f"{scratch}/sst.npy", sst)
        stand_ins.connect(1).create("sst", sst.shape, "f4")[:] = sst

        def run(launcher: list[str], before: str, source: str) -> list:
            program = before + PROGRAM.format(source=source)
            command = [*launcher, sys.executable, "-c", program]
            return json.loads(subprocess.check_output(command, env=stand_ins.env))

        load = f"import contextlib, numpy; sst = numpy.load('{scratch}/sst.npy')"
        in_ram = run([], load, "contextlib.nullcontext(sst)")
        launcher = ["saltpan", "exec", "--node", "0", "--"]
        on_views = run(launcher, "import saltpan", "saltpan.connect().open('sst').read()")
    assert on_views[2] == in_ram[2], "the series are wrong"
    assert np.isclose(on_views[3], in_ram[3], rtol=1e-3), "the clusters are wrong"
    t = in_ram[1] + sst.nbytes / 1e9
    print(
        f"{sst.nbytes // MIB} MiB: series[ocean] {on_views[0]:.1f} s, with KMeans "
        f"{on_views[1]:.1f} s, which is {on_views[1] / t:.1f} T; in RAM {in_ram[1]:.1f} s"
    )


if __name__ == "__main__":
    main(int(sys.argv[1]) * MIB if sys.argv[1:] else 1024 * MIB)
