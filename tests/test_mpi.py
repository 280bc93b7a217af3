"""MPI does to views and spilled arrays what it does to ordinary memory."""

import sys

import pytest

from mpi_jobs import HERE, MPICH, OPEN_MPI, SINGLE_COPY


@pytest.fixture(params=[MPICH, OPEN_MPI], ids=str)
def library(request):
    if not request.param.is_installed:
        pytest.skip(f"{request.param} is not installed")
    return request.param


@pytest.mark.parametrize(
    ("memory", "order", "preload", "settings"),
    [
        ("view", "mpi-first", True, {}),
        ("view", "mpi-first", True, SINGLE_COPY),
        ("spill", "pool-first", True, SINGLE_COPY),
        ("view", "mpi-first", False, {}),
        ("spill", "pool-first", False, SINGLE_COPY),
    ],
    ids=["views", "single copy", "spills", "views without exec", "spills without exec"],
)
def test_exchanges(library, stand_ins, public_dir, memory, order, preload, settings):
    program = [sys.executable, HERE / "exchanges.py", memory, order]
    job = library.run(stand_ins, public_dir, *program, preload=preload, settings=settings)
    assert (job.returncode, job.stdout) == (0, "wrong:\n")
