"""The copies that MPI is given lose no message, and undo no store."""

import subprocess
import sys

import pytest

from mpi_jobs import DEBIAN_MPICH, HERE, MPICH, OPEN_MPI, STANDARD_ABI, spy
from standins import COMMAND


@pytest.fixture(params=[MPICH, OPEN_MPI], ids=str)
def run_threads(request, stand_ins, public_dir):
    library, program = request.param, public_dir / "threads"
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "threads.c", *flags, "-pthread", "-o", program]
    subprocess.run(command, check=True)

    def run(case):
        settings = {"SALTPAN_HEAP": "0", "OMPI_MCA_osc": "sm"}
        job = library.run(stand_ins, public_dir, program, case, ranks=1, settings=settings)
        return job.returncode, job.stdout

    return run


@pytest.mark.parametrize("case", ["short", "many"])
def test_a_short_message_undoes_no_store_of_another_thread(run_threads, case):
    assert run_threads(case) == (0, "0 wrong\n")


@pytest.mark.parametrize("case", ["item", "wall", "gather"])
def test_what_a_call_leaves_alone_keeps_the_stores_of_another_thread(run_threads, case):
    assert run_threads(case) == (0, "0 wrong\n")


def test_a_message_with_the_old_values_of_a_cleared_buffer_is_stored(run_threads):
    assert run_threads("again") == (0, "0 wrong\n")


def test_a_receive_with_gaps_may_have_a_count_that_runs_past_the_end(run_threads):
    assert run_threads("past") == (0, "0 wrong\n")


@pytest.mark.parametrize("case", ["part", "apart"])
def test_items_beyond_the_end_of_a_view_get_what_the_message_has(run_threads, case):
    assert run_threads(case) == (0, "0 wrong\n")


def test_items_beyond_the_end_of_a_view_are_stored_whatever_their_bytes(run_threads):
    assert run_threads("filler") == (0, "0 wrong\n")


def test_a_failed_receive_with_items_beyond_the_end_of_a_view_stops_the_program(run_threads):
    status, printed = run_threads("truncated")
    assert status != 0 and "MPI gave no length" in printed


@pytest.mark.parametrize("run_threads", [MPICH], ids=str, indirect=True)
def test_a_count_past_the_end_stops_a_receive_that_keeps_its_gaps(run_threads):
    status, printed = run_threads("far")
    assert status != 0 and "runs past the end" in printed


@pytest.mark.parametrize(
    "run_threads", [MPICH, DEBIAN_MPICH, OPEN_MPI, STANDARD_ABI], ids=str, indirect=True
)
def test_the_first_item_of_a_receive_may_run_past_the_end(run_threads):
    assert run_threads("first") == (0, "0 wrong\n")


def test_each_thread_has_what_it_got_when_its_flush_returns(run_threads):
    assert run_threads("flush") == (0, "0 wrong\n")


def test_a_request_that_another_thread_starts_loses_no_message(run_threads):
    assert run_threads("reuse") == (0, "0 wrong\n")


# A copy that spilled would take the place of the array that has just been freed.
_SMALL_HALO = """
import ctypes, os
import numpy as np
import saltpan
from mpi4py import MPI
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=0)
maps = [np.ones(256 << 10, "u1") for _ in range(48)]  # After 8 MiB, small arrays spill too.
start = maps.pop().ctypes.data
for name, address in ("spy_start", start), ("spy_end", start + (256 << 10)):
    ctypes.c_void_p.in_dll(ctypes.CDLL(None), name).value = address
MPI.COMM_WORLD.Sendrecv_replace(maps[-1], 0)
"""


def test_the_copy_of_a_small_halo_does_not_spill(stand_ins, public_dir):
    spied = f'LD_PRELOAD=$LD_PRELOAD:{spy.build(MPICH, public_dir / "spy.so")} exec "$@"'
    program = ["sh", "-c", spied, "-", sys.executable, "-c", _SMALL_HALO]
    job = MPICH.run(stand_ins, public_dir, *program, ranks=1, settings={"SALTPAN_HEAP": "0"})
    assert (job.returncode, job.stdout) == (0, "")


_TRANSPOSING = """
import os, sys
import numpy as np
import saltpan
from mpi4py import MPI
world, (call, columns) = MPI.COMM_WORLD, (sys.argv[1], int(sys.argv[2]))
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=world.rank)
message = np.arange(1.0, 512 * columns + 1)
# The textbook transposition: a matrix, column by column.
by_columns = MPI.DOUBLE.Create_vector(512, 1, 256).Create_hvector(256, 1, 8).Commit()
def receive(x):
    if call == "Recv":
        world.Recv([x, 1, by_columns], 0)
    else:
        world.Sendrecv(message, MPI.PROC_NULL, recvbuf=[x, 1, by_columns], source=0)
if world.rank == 0:
    world.Send(message, 1)
    world.Send(message, 1)
else:
    receive(plain := np.zeros((512, 256)))
    assert (plain.T.ravel()[: message.size] == message).all()
    array = pool.create("matrix", (512, 256), "f8")
    with array.write() as x:
        receive(x)
    print((array[:] != plain).sum(), "wrong")
"""


@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
@pytest.mark.parametrize(
    ("call", "columns"),
    [
        ("Recv", 10),
        ("Sendrecv", 255),
        pytest.param("Recv", 256, id="control-whole"),
    ],
)
def test_a_short_message_is_stored_by_a_type_that_transposes(
    stand_ins, public_dir, library, call, columns
):
    job = library.run(
        stand_ins, public_dir, sys.executable, "-c", _TRANSPOSING, call, columns, ranks=2
    )
    assert (job.returncode, job.stdout) == (0, "0 wrong\n")


def test_each_receive_stores_just_its_message_by_a_type_that_transposes(run_threads):
    assert run_threads("transposed") == (0, "0 wrong\n")


@pytest.fixture(params=[MPICH, OPEN_MPI], ids=str)
def run_neighbours(request, stand_ins, public_dir):
    library, program = request.param, public_dir / "neighbours"
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "neighbours.c", *flags, "-o", program]
    subprocess.run(command, check=True)

    def run(*args):
        (public_dir / "fields").unlink(missing_ok=True)
        job = library.run(stand_ins, public_dir, program, *args, ranks=2)
        if "old kernel" in job.stdout or "apart" in job.stdout:
            pytest.skip("this needs Linux 6.3, and views that lie end to end")
        return job.stdout

    return run


def test_a_datatype_may_cover_two_views(run_neighbours):
    calls = ["send", "recv", "irecv", "root", "member", "read", "write"]
    assert [call for call in calls if run_neighbours(call).splitlines().count("0 wrong") != 2] == []


def test_both_views_of_a_datatype_are_lent_where_code_is_fixed(run_neighbours):
    assert run_neighbours("irecv", "fixed").splitlines().count("0 wrong") == 2
    assert "the upper view was refused" in run_neighbours("unwaited", "fixed")


@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_tiles_are_gathered_into_a_view_and_scattered_from_it(stand_ins, public_dir, library):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "tiles.c", *flags, "-o", "tiles"]
    subprocess.run(command, cwd=public_dir, check=True)
    job = library.run(stand_ins, public_dir, public_dir / "tiles", ranks=4)
    assert job.stdout.splitlines().count("0 wrong") == 4, job.stdout


@pytest.mark.parametrize("library", [MPICH, STANDARD_ABI, OPEN_MPI], ids=str)
def test_a_receive_refuses_the_commits_of_its_own_views_alone(stand_ins, public_dir, library):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "between.c", *flags, "-o", "between"]
    subprocess.run(command, cwd=public_dir, check=True)
    for args in [(), ("fixed",)]:
        job = library.run(stand_ins, public_dir, public_dir / "between", *args, ranks=1)
        assert "0 wrong" in job.stdout.splitlines(), job.stdout


_THREE_VIEWS = """
import time, numpy as np, saltpan
from mpi4py import MPI
comm, array = MPI.COMM_SELF, saltpan.connect().create("a", (3, 1 << 20), "f8")
writes = [array.write(row) for row in range(3)]
(low, x), (middle, y), (high, z) = sorted(
    [(write, write.__enter__()) for write in writes], key=lambda each: each[1].ctypes.data
)
def struct(*views):
    at = [view.ctypes.data - x.ctypes.data for view in views]
    return MPI.Datatype.Create_struct([1] * len(at), at, [MPI.DOUBLE] * len(at))
"""
_CASES = {
    "many blocks": """
chosen = struct(x, y, z).Create_hindexed_block(1, range(0, 320_000, 80)).Commit()
began = time.thread_time()
request = comm.Irecv([x, 1, chosen], 0)
assert time.thread_time() - began < 1
comm.Send(np.ones(12_000), 0)
request.Wait()
assert x.sum() + y.sum() + z.sum() == 12_000
""",
    "between": """
request = comm.Irecv([x, 1, struct(x, z).Commit()], 0)
middle.__exit__(None, None, None)
try:
    high.__exit__(None, None, None)
    raise AssertionError("committed too early")
except saltpan.Refused:
    request.Cancel(), request.Wait()
""",
}


@pytest.mark.parametrize("case", _CASES)
@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_buffers_from_python_may_reach_beyond_a_view(stand_ins, public_dir, library, case):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    code = _THREE_VIEWS + _CASES[case] + "print('done')"
    job = library.run(stand_ins, public_dir, sys.executable, "-c", code, ranks=1)
    assert "done" in job.stdout.splitlines(), job.stdout


@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_a_send_to_nobody_may_lie_past_the_end(stand_ins, public_dir, library):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "nobody.c", *flags, "-o", "nobody"]
    subprocess.run(command, cwd=public_dir, check=True)
    job = library.run(stand_ins, public_dir, public_dir / "nobody", ranks=1)
    assert "done" in job.stdout.splitlines(), job.stdout


@pytest.mark.parametrize("case", ["ranks", "neighbours"])
@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
def test_items_with_gaps_for_nobody_may_lie_nowhere(stand_ins, public_dir, library, case):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "nowhere.c", *flags, "-o", "nowhere"]
    subprocess.run(command, cwd=public_dir, check=True)
    settings = {"OMPI_MCA_osc": "sm"}
    program = public_dir / "nowhere"
    job = library.run(stand_ins, public_dir, program, case, ranks=1, settings=settings)
    assert "done" in job.stdout.splitlines(), job.stdout


@pytest.fixture(params=[DEBIAN_MPICH, MPICH, OPEN_MPI], ids=str)
def check_many_types(request, stand_ins, public_dir):
    library = request.param
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    command = [library.cc, "-O1", "-w", HERE / "many_types.c", *flags, "-o", "many_types"]
    subprocess.run(command, cwd=public_dir, check=True)

    def check(*case):
        job = library.run(stand_ins, public_dir, public_dir / "many_types", *case, ranks=2)
        assert job.stdout.count("done") == 2 and "wrong" not in job.stdout, job.stdout

    return check


@pytest.mark.parametrize("cause", ["types", "derived"])
def test_a_view_is_sent_whole_with_many_datatypes_alive(check_many_types, cause):
    check_many_types(cause, "view")


def test_plain_memory_is_sent_whole_with_many_datatypes_alive(check_many_types):
    check_many_types("types", "plain")


def test_pending_receives_of_a_built_in_type_spoil_no_other_call(check_many_types):
    check_many_types("built-in", "plain")


def test_pending_receives_of_a_derived_type_spoil_no_other_call(check_many_types):
    check_many_types("derived", "plain")


@pytest.fixture
def run_c(stand_ins, public_dir):
    def run(library, name, *case, ranks, options=(), settings=None):
        if not library.is_installed:
            pytest.skip(f"{library} is not installed")
        flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
        command = [library.cc, "-O1", "-w", *options, HERE / f"{name}.c", *flags, "-o", name]
        subprocess.run(command, cwd=public_dir, check=True)
        program = [public_dir / name, *case]
        return library.run(stand_ins, public_dir, *program, ranks=ranks, settings=settings).stdout

    return run


@pytest.mark.parametrize("call", ["iscatterv", "isend", "pairs", "short-pairs", "replace"])
@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH, OPEN_MPI], ids=str)
def test_records_from_a_view_arrive_whole(run_c, library, call):
    printed = run_c(library, "records", call, "view", ranks=2)
    assert printed.count("all right") == 2, printed


@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH, STANDARD_ABI, OPEN_MPI], ids=str)
def test_each_kind_of_datatype_goes_between_a_view_and_ordinary_memory(run_c, library):
    # This broadcast of Open MPI's fails if the ranks' items differ in size.
    by_items = {
        "OMPI_MCA_coll_tuned_use_dynamic_rules": "1",
        "OMPI_MCA_coll_tuned_bcast_algorithm": "scatter_allgather",
    }
    printed = run_c(library, "kinds", ranks=3, settings=by_items)
    assert printed.count("all right") == 3, printed


@pytest.mark.parametrize(
    ("calls", "many"), [("receives", 500), ("persistent", 500), ("sends", 2000)]
)
@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH, STANDARD_ABI, OPEN_MPI], ids=str)
def test_a_datatype_may_be_freed_while_its_call_is_pending(run_c, library, calls, many):
    printed = run_c(library, "holds", calls, many, ranks=1)
    assert printed == "all right\n"  # MPICH 4.0 would also report a datatype that was never freed.


@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH, OPEN_MPI], ids=str)
def test_thousands_of_pending_receives_may_each_have_a_datatype(run_c, library):
    assert run_c(library, "holds", "receives", 2000, ranks=1) == "all right\n"


@pytest.mark.parametrize("case", ["arrived 500 600 0", "nested 500 0 0", "arrived 30 0 760"])
@pytest.mark.parametrize("memory", [[], ["plain"]], ids=["view", "control"])
def test_pending_receives_take_none_of_mpich_4s_good_handles(run_c, case, memory):
    """On ordinary memory it lets go of each type as the message arrives."""
    assert run_c(DEBIAN_MPICH, "holds", *case.split(), *memory, ranks=1) == "all right\n"


@pytest.mark.parametrize("memory", [[], ["plain"]], ids=["view", "control"])
def test_types_that_are_made_beside_held_ones_are_packed_whole(run_c, memory):
    assert run_c(DEBIAN_MPICH, "holds", "arrived", 500, 0, 600, *memory, ranks=1) == "all right\n"


@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH], ids=str)
def test_pending_calls_move_the_bytes_that_mpi_packs_for_any_datatype(run_c, library):
    assert run_c(library, "typemaps", "random", ranks=1) == "all right\n"


@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH], ids=str)
def test_a_freed_request_that_would_keep_a_datatype_stops_only_mpich_4(run_c, library):
    printed = run_c(library, "typemaps", "freed", ranks=1)
    assert ("call MPI_Wait first" if library is DEBIAN_MPICH else "all right") in printed, printed


_MEMORIES = ["view", pytest.param("plain", id="control")]


@pytest.mark.parametrize("memory", _MEMORIES)
@pytest.mark.parametrize("call", ["read", "isendrecv"])
@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH], ids=str)
def test_records_are_read_into_a_view(run_c, library, call, memory):
    printed = run_c(library, "cells", call, memory, ranks=1)
    assert "0 wrong." in printed.splitlines(), printed


@pytest.mark.parametrize("memory", _MEMORIES)
@pytest.mark.parametrize("library", [DEBIAN_MPICH, MPICH], ids=str)
def test_one_rank_gathers_into_a_view(run_c, library, memory):
    printed = run_c(library, "spaced", "blocking", memory, ranks=3)
    assert printed.count("all right") == 3, printed


@pytest.mark.parametrize("memory", _MEMORIES)
def test_pending_receives_spoil_no_one_sided_call(run_c, memory):
    printed = run_c(DEBIAN_MPICH, "fetch", memory, ranks=2)
    assert printed.count("all right") == 2, printed


@pytest.mark.parametrize(
    ("library", "linking"), [(MPICH, "-no-pie"), (DEBIAN_MPICH, "-pie")], ids=str
)
def test_a_pair_and_a_view_that_lie_far_apart_are_sent_together(run_c, library, linking):
    printed = run_c(library, "apart", ranks=2, options=[linking])
    assert printed.count("all right") == 2, printed


def test_nested_types_keep_their_own_layouts_although_open_mpi_reuses_handles(run_c):
    assert "all right" in run_c(OPEN_MPI, "faces", ranks=1)
