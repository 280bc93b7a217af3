"""A quick subset of the benchmark of ordinary programs, for its answers."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from bench.programs import digest, suite

ROOT = Path(__file__).parents[2]
SUBSETS = {
    "numpy": ["anomaly", "percentile", "time_last", "scatter", "masked_array"],
    "scipy": ["running_mean", "interpolate_track"],
    "sklearn": ["pca"],
    "xarray": ["monthly_anomaly", "moorings"],
    "numba": ["parallel_stencil"],
    "files": ["save", "tofile", "h5py_read", "netcdf_write"],
    "mpi": ["allreduce", "send_recv"],
}


@pytest.mark.parametrize(
    "modules", [["numpy", "files", "mpi"], ["scipy", "sklearn", "xarray", "numba"]], ids=" ".join
)
def test_programs_give_on_views_what_they_give_in_ram(modules, tmp_path):
    names = [f"{module}.{name}" for module in modules for name in SUBSETS[module]]
    # Each input is larger than its node's memory. No limit on time: this is not about speed.
    options = ["--size-mib=288", "--memory-mib=256", "--steps=70", "--nodes=3", "--jobs=2"]
    options += ["--modes=views", "--limit=2000"]
    threads = {f"{library}_NUM_THREADS": "3" for library in ("OMP", "OPENBLAS", "NUMBA")}
    command = [sys.executable, "-m", "bench.programs", *options, f"--out={tmp_path}/rows"]
    subprocess.run([*command, "--only", *names], cwd=ROOT, env=os.environ | threads, check=True)
    rows = [json.loads(line) for line in (tmp_path / "rows").read_text().splitlines()]
    outcomes = {row["program"]: row["views"]["outcome"] for row in rows}
    assert outcomes == dict.fromkeys(names, "right")


def test_there_are_forty_programs_and_one_wrong_bit_is_noticed():
    assert sum(len(suite.load(module)) for module in suite.MODULES) >= 40
    right = np.random.default_rng(0).random((300, 1000), "f4")
    wrong = right.copy()
    wrong.view("u4")[123, 456] ^= 1
    assert digest.agree(digest.digest(np.asfortranarray(right)), digest.digest(right), 0)
    assert not digest.agree(digest.digest(wrong), digest.digest(right), 0)
    wrong[123] = 0
    assert not digest.agree(digest.digest(wrong), digest.digest(right), 1e-3)
