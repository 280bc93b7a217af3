"""MPI does to views and spilled arrays what it does to ordinary memory.

`make test-mpi` runs mpi4py's suite in more ways than CI has time for.
"""

import importlib.metadata
import os
import re
import subprocess
import sys
import tarfile
import tempfile

import numpy as np
import pytest

from mpi_jobs import DEBIAN_MPICH, HERE, MPICH, OPEN_MPI, PREFIX, SINGLE_COPY, STANDARD_ABI, spy
from standins import COMMAND

# Runs mpi4py's own suite on every MPI library. It is off to keep CI short; the gain was not
# measured. Set it, as `make test-mpi` does, after changing MPI's wrappers. See
# journal/mpi-on-views.md.
IS_THOROUGH = "SALTPAN_TEST_ALL_MPI" in os.environ
SPILL_ALL = {"SALTPAN_HEAP": "0"}


def libraries(*chosen):
    def skip(library):
        return pytest.mark.skipif(not library.is_installed, reason=f"{library} is not installed")

    cases = [pytest.param(library, id=library.name, marks=skip(library)) for library in chosen]
    return pytest.mark.parametrize("library", cases)


def flags(*options):
    return subprocess.check_output([COMMAND, "flags", *options], text=True).split()


@libraries(MPICH, OPEN_MPI)
@pytest.mark.parametrize(
    ("memory", "order", "preload", "settings"),
    [
        ("view", "mpi-first", True, {}),
        ("view", "mpi-first", True, SINGLE_COPY),
        ("spill", "pool-first", True, SINGLE_COPY | SPILL_ALL),
        ("view", "mpi-first", False, {}),
        ("spill", "pool-first", False, SINGLE_COPY | SPILL_ALL),
    ],
    ids=["views", "single copy", "spills", "views without exec", "spills without exec"],
)
@pytest.mark.parametrize("through", ["c", "ctypes"])
def test_exchanges(library, stand_ins, public_dir, memory, order, preload, settings, through):
    settings = settings | {"RECEIVE_THROUGH": through}
    command = [library.cc, "-shared", "-fPIC", HERE / "receive.c", "-o", public_dir / "receive.so"]
    subprocess.run(command, check=True)
    program = [sys.executable, HERE / "exchanges.py", memory, order]
    job = library.run(stand_ins, public_dir, *program, preload=preload, settings=settings)
    assert (job.returncode, job.stdout) == (0, "wrong:\n")


@libraries(MPICH, STANDARD_ABI, DEBIAN_MPICH, OPEN_MPI)
def test_halos_from_c(library, stand_ins, public_dir):
    program = public_dir / "halos"
    subprocess.run([library.cc, "-O2", HERE / "halos.c", *flags(), "-o", program], check=True)
    for preload in (True, False):
        settings = SINGLE_COPY | SPILL_ALL
        job = library.run(
            stand_ins, public_dir, program, preload, preload=preload, settings=settings
        )
        assert (job.returncode, job.stdout) == (0, "")


@libraries(DEBIAN_MPICH, OPEN_MPI)
@pytest.mark.parametrize("binding", ["MPIF_H", "USE_MPI", "USE_MPI_F08"])
def test_halos_from_fortran(library, stand_ins, public_dir, binding):
    program = public_dir / "halos"
    options = [f"-D{binding}", "-fallow-argument-mismatch", "-w", *flags("--fortran")]
    command = [library.fc, *options, HERE / "halos.F90", "-o", program]
    subprocess.run(command, check=True, cwd=public_dir)
    for preload in (True, False):
        settings = SINGLE_COPY | SPILL_ALL
        job = library.run(
            stand_ins, public_dir, program, preload, preload=preload, settings=settings
        )
        assert (job.returncode, job.stdout) == (0, "")


@libraries(MPICH, STANDARD_ABI, DEBIAN_MPICH, OPEN_MPI)
def test_every_call_that_takes_a_buffer_is_wrapped(library):
    [preloaded] = PREFIX.glob("lib/python*/site-packages/saltpan/_preload*.so")
    exported = subprocess.check_output(
        ["nm", "-Dj", "--defined-only", preloaded], text=True
    ).split()
    calls = spy.calls_with_buffers(library)
    assert len(calls) > 130
    assert {*calls, *(f"P{name}" for name in calls)} - set(exported) == set()


@pytest.fixture(scope="session")
def mpi4py_tests():
    """The tests in mpi4py's source distribution, which is fetched once."""
    version = importlib.metadata.version("mpi4py")
    source = PREFIX / f"mpi4py-{version}"
    if not source.exists():
        with tempfile.TemporaryDirectory(dir=PREFIX) as dir:
            options = ["--quiet", "--no-deps", "--no-binary=mpi4py", "--no-build-isolation"]
            download = [sys.executable, "-m", "pip", "download", *options, f"mpi4py=={version}"]
            subprocess.run(download, check=True, cwd=dir)
            with tarfile.open(f"{dir}/{source.name}.tar.gz") as archive:
                archive.extractall(dir, filter="data")
            if not source.exists():  # Another worker may have been quicker.
                os.rename(f"{dir}/{source.name}", source)
    return source / "test"


def run_mpi4py_suite(library, stand_ins, dir, tests, memory, *modules, ranks=3, settings=None):
    spied = ["sh", "-c", f'LD_PRELOAD=$LD_PRELOAD:{spy.build(library, dir / "spy.so")} exec "$@"']
    program = [*spied, "-", sys.executable, HERE / "mpi4py_suite.py", memory, tests, *modules]
    settings = (settings or {}) | (SPILL_ALL if memory == "spill" else {})
    return library.run(stand_ins, dir, *program, ranks=ranks, settings=settings)


@libraries(MPICH, OPEN_MPI, *[DEBIAN_MPICH] * IS_THOROUGH)
@pytest.mark.parametrize(
    ("memory", "settings"),
    [("view", SINGLE_COPY), *[("view", {}), ("spill", {}), ("spill", SINGLE_COPY)] * IS_THOROUGH],
    ids=lambda it: it if isinstance(it, str) else "single copy" if it else "defaults",
)
def test_mpi4pys_own_suite(library, stand_ins, public_dir, mpi4py_tests, memory, settings):
    sources = sorted(mpi4py_tests.glob("test_*.py"))
    modules = [source.stem for source in sources if "arrayimpl" in source.read_text()]
    if library is OPEN_MPI:  # It crashes there without saltpan too.
        modules = ["-x", "test_rma.TestRMAWorld.testCompareAndSwap", *modules]
    # Ranks that outnumber the cores spin through their time slices.
    ranks = 3 if IS_THOROUGH else 2
    job = run_mpi4py_suite(
        library,
        stand_ins,
        public_dir,
        mpi4py_tests,
        memory,
        *modules,
        ranks=ranks,
        settings=settings,
    )
    print(job.stdout)
    assert job.returncode == 0
    ran = int(re.search(r"Ran (\d+) tests", job.stdout)[1])
    assert ran - max(map(int, re.findall(r"skipped=(\d+)", job.stdout)), default=0) > 600


def test_the_suite_fails_without_the_wrappers(stand_ins, public_dir, mpi4py_tests):
    settings = {"SALTPAN_PRELOAD": "none"}
    job = run_mpi4py_suite(
        MPICH, stand_ins, public_dir, mpi4py_tests, "view", "test_cco_buf", settings=settings
    )
    assert job.returncode != 0
    assert "was given a view" in job.stdout


ON_A_VIEW = """
import ctypes, os, saltpan
from mpi4py import MPI
world = MPI.COMM_WORLD
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=world.rank)
with pool.create(str(world.rank), (300, 1 << 20), "u1", mode=0o644).write() as x:
"""
WINDOW = """
    window = MPI.Win.Create(x, 1 << 20, comm=world)
    x[0] = world.rank + 1
    window.Fence()
    window.Put(x[0], 1 - world.rank, (299, 1 << 20, MPI.UNSIGNED_CHAR))
    window.Get(x[150], 1 - world.rank)
    window.Fence()
    window.Free()
"""


@libraries(MPICH, DEBIAN_MPICH, OPEN_MPI)
def test_a_window_may_be_larger_than_memory(library, stand_ins, pool, public_dir):
    job = library.run(stand_ins, public_dir, sys.executable, "-c", ON_A_VIEW + WINDOW, ranks=2)
    if os.path.exists("/dev/infiniband"):
        assert "make the window over the halos only" in job.stdout
    else:
        assert (job.returncode, job.stdout) == (0, "")
        assert np.all(pool.open("0")[150::149] == 2)
        assert np.all(pool.open("1")[150::149] == 1)


@pytest.mark.parametrize(
    ("code", "remedy"),
    [
        (WINDOW, "make the window over the halos only"),
        ("    world.Irecv(x[0]).Free()", "call MPI_Wait on it instead"),
        (
            "    ctypes.CDLL(None).MPIX_Send_enqueue(ctypes.c_void_p(x.ctypes.data))",
            "give it memory from MPI_Alloc_mem",
        ),
    ],
    ids=["window", "freed receive", "no rule"],
)
def test_what_cannot_be_right_stops_the_program(stand_ins, public_dir, code, remedy):
    program = [sys.executable, "-c", ON_A_VIEW + code]
    job = MPICH.run(stand_ins, public_dir, *program, ranks=2, settings=SINGLE_COPY)
    assert job.returncode != 0
    assert remedy in job.stdout
