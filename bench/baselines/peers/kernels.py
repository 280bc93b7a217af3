"""The campaign's C kernels over NumPy blocks. They release the GIL, as Dask's threads need."""

import ctypes
import functools
from ctypes import c_int64, c_uint64, c_void_p
from dataclasses import dataclass

import numpy as np

LEVELS = 256
WATER_MASSES = 8
SECTION_STRIDE = 32

_load = functools.cache(ctypes.CDLL)


@dataclass(frozen=True)
class Kernels:
    """Each method is its namesake in kernels.h or analysis.h."""

    library: str
    rows: int
    columns: int
    seed: int

    def _call(self, name: str, *arguments: object, returns: type | None = None):
        def convert(argument):
            if isinstance(argument, np.ndarray):
                assert argument.flags.c_contiguous
                return c_void_p(argument.ctypes.data)
            return c_int64(argument)

        function = _load(self.library)[name]
        function.restype = returns
        return function(*map(convert, arguments))

    @property
    def _ocean(self) -> np.ndarray:
        return np.array([self.rows, self.columns, self.seed], "u8")

    def generate(self, variable: int, lo: int, hi: int) -> np.ndarray:
        out = np.empty((hi - lo, self.columns, LEVELS), "f4")
        self._call("generate", self._ocean, variable, lo, hi, out)
        return out

    def diffuse(self, with_halo: np.ndarray, lo: int, hi: int) -> np.ndarray:
        out = np.empty((hi - lo, self.columns, LEVELS), "f4")
        self._call("diffuse", self._ocean, lo, hi, with_halo[int(lo > 0) :], out)
        return out

    def first_water_masses(self) -> np.ndarray:
        masses = np.empty((WATER_MASSES, 3))
        self._call("first_water_masses", self._ocean, masses)
        return masses

    def assign(self, temperature: np.ndarray, salinity: np.ndarray, masses: np.ndarray):
        sums = np.zeros((1, WATER_MASSES, 3), "i8")
        self._call("assign", masses, temperature, salinity, temperature.size, sums)
        return sums

    def recentre(self, sums: np.ndarray, masses: np.ndarray) -> np.ndarray:
        moved = masses.copy()
        self._call("recentre", sums, moved)
        return moved

    def find_anomalies(self, temperature: np.ndarray, lo: int) -> np.ndarray:
        room, found = np.empty(self.columns * LEVELS, "i8"), []
        for y, row in enumerate(temperature, lo):
            count = self._call("find_anomalies", self._ocean, y, row, room, returns=c_int64)
            found.append(room[:count].copy())
        return np.concatenate(found)

    def label_all_cells(self, *parts: np.ndarray) -> np.ndarray:
        cells = np.concatenate(parts)
        points = np.empty((len(cells), 2), "i8")
        self._call("label_all_cells", self._ocean, cells, len(cells), points)
        return points

    def cut_sections(self, temperature: np.ndarray, salinity: np.ndarray) -> np.ndarray:
        out = np.empty_like(temperature[:, ::SECTION_STRIDE], order="C")
        self._call("cut_sections", self._ocean, len(out), temperature, salinity, out)
        return out

    def digest(self, block: np.ndarray, lo: int = 0) -> int:
        return self._call("digest", block, lo * block[0].nbytes, block.nbytes, returns=c_uint64)

    def count_points(self, points: np.ndarray) -> dict:
        answers = np.zeros(8, "u8")
        self._call("count_points", points, len(points), answers)
        digest, cells, clusters, noise = map(int, answers[4:])
        counts = {"anomalous_cells": cells, "clusters": clusters, "noise_cells": noise}
        return {"points": f"{digest:016x}"} | counts
