"""MPI is wrapped however and whenever a program finds its calls."""

import subprocess
import sys

import pytest

from mpi_jobs import HERE, MPICH, OPEN_MPI, SINGLE_COPY

_START = """
import ctypes, os, sys
import numpy as np
import saltpan

COUNT = 1 << 19
rank = int(os.environ.get("PMI_RANK") or os.environ["OMPI_COMM_WORLD_RANK"])

def connect():
    pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=rank)
    array = pool.create(f"rank/{rank}", (16, COUNT), "i8")
    array[:] = rank + 1
    return array

def call(function, *words):
    assert function(*map(ctypes.c_ssize_t, words)) == 0

def by_address(function):  # As a C program would keep it.
    return ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.cast(function, ctypes.c_void_p).value)

def report(array):
    os.write(1, b"right\\n" if (array[10] == (rank - 1) % 3 + 1).all() else b"wrong\\n")
"""

# MPICH's handles are constants.
_RING = """
WORLD, LONG = 0x44000000, 0x4C000807
def start():
    global ring, exchange, mpi
    mpi = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"])
    call(mpi.MPI_Init, 0, 0)
    size, is_periodic, ring = ctypes.c_int(3), ctypes.c_int(1), ctypes.c_int()
    at = ctypes.addressof
    call(mpi.MPI_Cart_create, WORLD, 1, at(size), at(is_periodic), 0, at(ring))
    exchange = mpi.MPI_Neighbor_alltoall
    if sys.argv[1] == "first address":
        exchange = by_address(exchange)
if sys.argv[1].startswith("first"):
    start()
array = connect()
with array.update() as x:
    if sys.argv[1] == "last":
        start()
    call(exchange, x[2].ctypes.data, COUNT, LONG, x[10].ctypes.data, COUNT, LONG, ring.value)
report(array)
call(mpi.MPI_Finalize)
"""


def run(library, stand_ins, dir, code, *args, preload=False, settings=SINGLE_COPY):
    program = [sys.executable, "-c", _START + code, *args]
    return library.run(stand_ins, dir, *program, preload=preload, settings=settings, timeout=60)


@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
def test_mpi_may_be_loaded_through_ctypes_under_an_open_view(stand_ins, public_dir, preload):
    job = run(MPICH, stand_ins, public_dir, _RING, "last", preload=preload)
    assert (job.returncode, job.stdout) == (0, "right\n" * 3)


@pytest.mark.parametrize("when", ["first", "first address"])
def test_a_call_that_was_looked_up_before_connecting_is_right_or_stops(stand_ins, public_dir, when):
    job = run(MPICH, stand_ins, public_dir, _RING, when)
    assert "wrong" not in job.stdout
    assert job.stdout == "right\n" * 3 or "connect first" in job.stdout


# The receive is looked up after the program has connected, and the wait before.
_EARLY_WAIT = """
WORLD, LONG = 0x44000000, 0x4C000807
mpi = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"])
call(mpi.MPI_Init, 0, 0)
wait = by_address(mpi.MPI_Wait) if sys.argv[1] == "address" else mpi.MPI_Wait
array = connect()
def exchange(x):
    request = ctypes.addressof(kept := ctypes.c_int())
    call(mpi.MPI_Irecv, x[10].ctypes.data, COUNT, LONG, (rank - 1) % 3, 0, WORLD, request)
    call(mpi.MPI_Send, x[2].ctypes.data, COUNT, LONG, (rank + 1) % 3, 0, WORLD)
    call(wait, request, 1)
    return x
try:
    if sys.argv[2] == "view":
        with array.update() as x:
            exchange(x)
        report(array)
    else:
        report(exchange(np.full(array.shape, rank + 1)))
except saltpan.Refused:
    os.write(1, b"refused\\n")
call(mpi.MPI_Finalize)
"""


@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
def test_a_wait_of_ctypes_from_before_connecting_stores_the_message(stand_ins, public_dir, preload):
    job = run(MPICH, stand_ins, public_dir, _EARLY_WAIT, "ctypes", "view", preload=preload)
    assert (job.returncode, job.stdout) == (0, "right\n" * 3)


def test_a_view_is_not_committed_without_the_message_that_it_was_to_receive(stand_ins, public_dir):
    job = run(MPICH, stand_ins, public_dir, _EARLY_WAIT, "address", "view")
    assert job.stdout in ("right\n" * 3, "refused\n" * 3)


@pytest.mark.usefixtures("all_spilled")
def test_a_wait_by_an_address_from_before_connecting_loses_no_message(stand_ins, public_dir):
    """The message stays in the wrapper's copy, and a spilled array has no commit to refuse."""
    job = run(MPICH, stand_ins, public_dir, _EARLY_WAIT, "address", "spill")
    assert "wrong" not in job.stdout


def run_with_fixed_code(stand_ins, dir, *args, code=_EARLY_WAIT, library=MPICH, **options):
    """The process may make no memory executable, so MPI's functions stay as they are."""
    forbid = """
if ctypes.CDLL(None).prctl(65, *map(ctypes.c_long, (1, 0, 0, 0))):  # PR_SET_MDWE
    sys.exit("old kernel")
"""
    job = run(library, stand_ins, dir, forbid + code, *args, **options)
    if "old kernel" in job.stdout:
        pytest.skip("this needs Linux 6.3")
    return job


def reports(job):
    return [line for line in job.stdout.splitlines() if " UCX " not in line]  # It changes code too.


@pytest.mark.parametrize(("kept", "outcome"), [("ctypes", "right"), ("address", "refused")])
def test_an_early_wait_spoils_no_commit_where_code_is_fixed(stand_ins, public_dir, kept, outcome):
    assert reports(run_with_fixed_code(stand_ins, public_dir, kept, "view")) == [outcome] * 3


@pytest.mark.open_bug("CL31", raises=AssertionError)
def test_a_program_that_waits_through_an_early_address_commits_where_code_is_fixed(
    stand_ins, public_dir
):
    """Nothing tells its wait from one that was forgotten."""
    assert reports(run_with_fixed_code(stand_ins, public_dir, "address", "view")) == ["right"] * 3


_NO_WAIT = """
from mpi4py import MPI
world, array = MPI.COMM_WORLD, connect()
try:
    with array.update() as x:
        if sys.argv[1] == "persistent":
            (request := world.Recv_init(x[10], (rank - 1) % 3)).Start()
        else:
            request = world.Irecv(x[10], (rank - 1) % 3)
    report(array)
except saltpan.Refused:
    os.write(1, b"refused\\n")
request.Cancel()
world.Barrier()
"""


@pytest.mark.parametrize("kind", ["plain", "persistent"])
@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed code", "control"])
def test_a_commit_is_refused_while_a_receive_is_under_way(stand_ins, public_dir, is_fixed, kind):
    if is_fixed:
        job = run_with_fixed_code(stand_ins, public_dir, kind, code=_NO_WAIT)
    else:
        job = run(MPICH, stand_ins, public_dir, _NO_WAIT, kind)
    assert [line for line in reports(job) if line in ("wrong", "refused")] == ["refused"] * 3


@pytest.mark.usefixtures("all_spilled")
def test_an_early_wait_loses_no_message_where_code_is_fixed(stand_ins, public_dir):
    assert reports(run_with_fixed_code(stand_ins, public_dir, "address", "spill")) == ["right"] * 3


_COLUMN = """
from mpi4py import MPI
mpi, world = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"]), MPI.COMM_WORLD
wait, status = by_address(mpi.MPI_Wait), MPI.Status()
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=rank)
x = np.zeros((100, COUNT), "i8")
column = MPI.LONG.Create_vector(100, 1000, COUNT).Commit()
request = world.Irecv([x, 1, column], (rank - 1) % 3)
world.Send(np.full(100 * 1000, rank + 1), (rank + 1) % 3)
call(wait, MPI._addressof(request), MPI._addressof(status))
report(x[:, :1000].T)
"""


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
def test_a_column_beyond_memory_is_received_where_code_is_fixed(stand_ins, public_dir, preload):
    """It spans too much to be pinned, so a single copy cannot reach it."""
    job = run_with_fixed_code(stand_ins, public_dir, code=_COLUMN, preload=preload)
    assert "wrong" not in job.stdout
    if "use a blocking call" in job.stdout:
        pytest.skip("this machine has RDMA")
    assert reports(job) == ["right"] * 3 or "leave single copy off" in job.stdout
    job = run_with_fixed_code(stand_ins, public_dir, code=_COLUMN, preload=True, settings={})
    assert reports(job) == ["right"] * 3


@pytest.mark.usefixtures("all_spilled")
def test_a_column_beyond_memory_is_received_by_single_copy_where_code_is_fixed(
    stand_ins, public_dir
):
    """The program keeps no early address, so a mirror would serve it."""
    code = _COLUMN.replace(
        "call(wait, MPI._addressof(request), MPI._addressof(status))", "request.Wait()"
    )
    assert reports(run_with_fixed_code(stand_ins, public_dir, code=code)) == ["right"] * 3


_UNPINNED = """
from mpi4py import MPI
mpi, world, Request = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"]), MPI.COMM_WORLD, MPI.Request
early = {name: by_address(mpi["MPI_" + name]) for name in ("Test", "Request_free")}
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=rank)
x, small = np.zeros((100, COUNT), "i8"), np.zeros(1, "i8")
column = [x, 1, MPI.LONG.Create_vector(2, 10000, 99 * COUNT).Commit()]
left, right = (rank - 1) % 3, (rank + 1) % 3
def wait_for_any(requests):
    while Request.Waitany(requests) != MPI.UNDEFINED:
        pass
def look(requests):
    while not requests[1].Get_status():
        pass
def exchange(request, complete):
    x[::99, :10000] = 0
    requests = [world.Irecv(small, left, 1), request()]
    world.Send(np.ones(1, "i8"), right, 1)
    world.Send(np.full(20000, rank + 1), right)
    complete(requests)
    report(np.broadcast_to(x[::99, :10000], (11, 2, 10000)))
    Request.Waitall(requests)
    assert not requests[0] and bool(requests[1]) == (requests[1] is kept)
kept = world.Recv_init(column, left, 0)
if name := sys.argv[1]:
    flag, status, request = ctypes.c_int(), MPI.Status(), world.Irecv(column, left)
    call(early[name], MPI._addressof(request), ctypes.addressof(flag), MPI._addressof(status))
    sys.exit("wrong")
for complete in Request.Waitall, wait_for_any, look:
    exchange(lambda: world.Irecv(column, left, 0), complete)
exchange(lambda: kept.Start() or kept, Request.Waitall)
kept.Free()
(unmet := world.Irecv(column, left, 2)).Cancel()
unmet.Wait(status := MPI.Status())
assert status.Is_cancelled() and not (unmet or kept)
"""


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("early", ["", "Test", "Request_free"])
@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_a_request_beyond_memory_is_right_or_stops_where_code_is_fixed(
    library, stand_ins, public_dir, early
):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    job = run_with_fixed_code(stand_ins, public_dir, early, code=_UNPINNED, library=library)
    if early:
        assert "connect first" in job.stdout
        assert "wrong" not in job.stdout
    else:
        assert (job.returncode, reports(job)) == (0, ["right"] * 12)


# Only the calls that are given a buffer are looked up after the program has connected.
_EARLY_ADDRESSES = """
from mpi4py import MPI
mpi, world = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"]), MPI.COMM_WORLD
start, test, fence = map(by_address, (mpi.MPI_Start, mpi.PMPI_Test, mpi.MPI_Win_fence))
window = MPI.Win.Allocate(8 * COUNT, comm=world)
np.frombuffer(window.tomemory(), "i8")[:] = rank + 1
array = connect()
def exchange(x):
    x[2] = 0
    requests = world.Recv_init(x[10], (rank - 1) % 3), world.Send_init(x[2], (rank + 1) % 3)
    x[2] = rank + 1
    for request in requests:
        call(start, MPI._addressof(request))
    for request in requests:
        is_done = ctypes.c_int()
        while not is_done:
            call(test, MPI._addressof(request), ctypes.addressof(is_done), MPI._addressof(status))
        request.Free()
    report(x)
    x[10] = 0
    call(fence, 0, window.handle)
    window.Get(x[10], (rank - 1) % 3)
    call(fence, 0, window.handle)
    report(x)
status = MPI.Status()
exchange(np.ones(array.shape, "i8"))
with array.update() as x:
    exchange(x)
window.Free()
"""


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_early_addresses_start_and_complete_operations(library, stand_ins, public_dir, preload):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    job = run(library, stand_ins, public_dir, _EARLY_ADDRESSES, preload=preload)
    assert (job.returncode, job.stdout) == (0, "right\n" * 12)


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
def test_early_addresses_work_where_code_is_fixed(stand_ins, public_dir, preload):
    job = run_with_fixed_code(stand_ins, public_dir, code=_EARLY_ADDRESSES, preload=preload)
    assert (job.returncode, reports(job)) == (0, ["right"] * 12)


@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_a_library_may_be_loaded_under_an_open_view(library, stand_ins, public_dir):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    command = [library.cc, "-shared", "-fPIC", HERE / "receive.c", "-o", public_dir / "receive.so"]
    subprocess.run(command, check=True)
    code = """
from mpi4py import MPI
ctypes.CDLL(os.environ["MPI4PY_LIBMPI"], ctypes.RTLD_GLOBAL)
array = connect()
with array.update() as x:
    receive = ctypes.CDLL("./receive.so").receive
    request = receive(ctypes.c_void_p(x[10].ctypes.data), COUNT, (rank - 1) % 3)
    MPI.COMM_WORLD.Send(x[2], (rank + 1) % 3, 0)
    MPI.Request.f2py(request).Wait()
report(array)
"""
    job = run(library, stand_ins, public_dir, code)
    assert (job.returncode, job.stdout) == (0, "right\n" * 3)


_PLUGIN = """
#include <mpi.h>
int exchange(long *from, long *to, int count) {
    MPI_Comm ring;
    MPI_Init(0, 0);
    MPI_Cart_create(MPI_COMM_WORLD, 1, (int[]){3}, (int[]){1}, 0, &ring);
    MPI_Neighbor_alltoall(from, count, MPI_LONG, to, count, MPI_LONG, ring);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
def test_a_library_that_binds_deeply_may_bring_mpi_along(stand_ins, public_dir, preload):
    """The loader prefers its own MPI to the wrappers."""
    command = [MPICH.cc, "-shared", "-fPIC", "-xc", "/dev/stdin", "-o", public_dir / "plugin.so"]
    subprocess.run(command, input=_PLUGIN, text=True, check=True)
    code = """
array = connect()
with array.update() as x:
    plugin = ctypes.CDLL("./plugin.so", os.RTLD_DEEPBIND)
    call(plugin.exchange, x[2].ctypes.data, x[10].ctypes.data, COUNT)
report(array)
"""
    job = run(MPICH, stand_ins, public_dir, code, preload=preload)
    assert (job.returncode, job.stdout) == (0, "right\n" * 3)
