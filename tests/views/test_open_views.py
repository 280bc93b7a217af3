"""Programs whose open views or spilled arrays meet a limit, a pause or another library."""

import contextlib
import itertools
import os
import signal
import sys
import time

import numpy as np
import pytest

import saltpan
from mpi_jobs import MPICH
from standins import MIB, noise
from support import as_user, ends_within

# ---- Dead bytes of an open transaction


@pytest.mark.parametrize(
    ("array", "flash"),
    [
        ("pool.create('a', SHAPE, 'u8').update()", "1200MiB"),
        ("nullcontext(np.empty(SHAPE, 'u8'))", "2400MiB"),  # Temporaries may take half.
    ],
    ids=["update", "spilled"],
)
@pytest.mark.parametrize("step", [512, 0], ids=["shrinking", "control"])
def test_passes_over_a_shrinking_part_of_an_array_take_bounded_flash(
    start_pool, unprivileged, array, flash, step
):
    """As in an elimination, each pass leaves one more page of every row alone. That page keeps its
    whole extent, so flash grows by the array with every pass, and the program dies of SIGBUS with
    room for four of it."""
    stand_ins = start_pool(3, "--flash", flash)
    code = f"""
        from contextlib import nullcontext
        SHAPE, dice = (1024, 32768), np.random.default_rng(0)
        with {array} as y:
            for row in y:
                row[:] = dice.integers(1 << 63, size=len(row))
            before = y[:, -1].copy()
            for k in range(12):
                y[:, {step} * k :] += 1
            assert (y[:, -1] == before + 12).all()
    """
    ends_within(stand_ins.start(0, code, uid=unprivileged), 200)


# ---- A transaction of many separate pages

_ONE_COLUMN = """
    a = pool.create("a", (int(sys.argv[1]), 2048), "f4")
    try:
        with a.update() as y:
            y[:, 0] = 1
    except (saltpan.Error, ValueError) as error:
        print(repr(error))
    else:
        assert (a[::1000, :2] == [1, 0]).all()
"""


def test_setting_a_column_of_300000_rows_ends(start_pool, second_user):
    """After about 260,000 rows the user's share of the node's memory is full, and the transaction
    is doomed. The program is not told: it goes on at one page in 8 s, for two days, and holds its
    lock meanwhile."""
    ends_within(start_pool(8).start(0, _ONE_COLUMN, 300_000, uid=second_user), 120)


@pytest.mark.parametrize("rows", [270_000, 100_000], ids=["270000", "control"])
def test_setting_a_long_column_commits(start_pool, rows):
    """An operator has a larger share, and does all the work. Its end call then raises
    ValueError."""
    assert ends_within(start_pool(8).start(0, _ONE_COLUMN, rows), 200) == ""


# ---- A short silence of a reader's own node


@pytest.mark.parametrize("pause_s", [5, 0], ids=["5 s", "control"])
@pytest.mark.parametrize("intent", ["read", "update"])
def test_a_pause_of_its_node_does_not_kill_a_program(start_pool, intent, pause_s):
    """The node's lease ends after 2.5 s, and the bytes under its open views are collected at once.
    No data was lost and the pool is healthy again, but the program dies of SIGBUS."""
    stand_ins = start_pool(5)
    node = (stand_ins.leader() + 1) % 5
    array = stand_ins.connect((node + 1) % 5).create("a", 300 * MIB, "u1")
    array[:] = noise(0, 300 * MIB)
    code = f"""
        try:
            with pool.open("a").{intent}() as x:
                if x.flags.writeable:
                    x += 1
                input("open\\n")
                print(x.sum(dtype="u8"))
        except saltpan.Refused:  # An update has lost its lock, and is told so.
            pass
    """
    program = stand_ins.start(node, code)
    program.hear()
    if intent == "read":
        array[:] = 1  # The next sweep of another job.
    time.sleep(1)
    stand_ins.signal(signal.SIGSTOP, node)
    time.sleep(pause_s)
    stand_ins.signal(signal.SIGCONT, node)
    stand_ins.wait_for_health()
    time.sleep(5)
    program.tell()
    expected = (noise(0, 300 * MIB) + np.uint8(intent == "update")).sum(dtype="u8")
    assert ends_within(program, 150) == str(expected)


def test_a_write_over_its_quota_costs_a_paused_node_nothing(start_pool, second_user):
    """Any shard that was turned down ended the keeping, even if no room would have let it in.
    The array is larger than the node's memory, or it would have been read ahead."""
    stand_ins = start_pool(5)
    stand_ins.command("quota", second_user, "1MiB")
    node = (stand_ins.leader() + 1) % 5
    array = stand_ins.connect((node + 1) % 5).create("a", 300 * MIB, "u1")
    array[:] = noise(0, 300 * MIB)
    with as_user(second_user):
        other = stand_ins.connect((node + 1) % 5).create("b", 400 * MIB, "u1")
    code = """
        with pool.open("a").read() as x:
            input("open\\n")
            print(x.sum(dtype="u8"))
    """
    program = stand_ins.start(node, code)
    program.hear()
    stand_ins.signal(signal.SIGSTOP, node)
    array[:] = 1
    time.sleep(5)
    with pytest.raises(saltpan.NoSpace):
        other[:] = noise(1, 400 * MIB)
    stand_ins.signal(signal.SIGCONT, node)
    stand_ins.wait_for_health()
    program.tell()
    assert ends_within(program, 150) == str(noise(0, 300 * MIB).sum(dtype="u8"))


def test_a_write_over_its_quota_takes_nothing_from_another_users_paused_writer(
    start_pool, second_user
):
    """Anyone's uncommitted shards counted as if their release would make room in the quota."""
    stand_ins = start_pool(5)
    stand_ins.command("quota", second_user, "1MiB")
    node = (stand_ins.leader() + 1) % 5
    with as_user(second_user):
        other = stand_ins.connect((node + 1) % 5).create("b", 400 * MIB, "u1")
    code = """
        try:
            with pool.create("a", (300, 1 << 17), "u8").write() as y:
                dice = np.random.default_rng(0)
                for row in y:
                    row[:] = dice.integers(1 << 63, size=len(row))
                input("open\\n")
                dice = np.random.default_rng(0)
                print(all((row == dice.integers(1 << 63, size=len(row))).all() for row in y))
        except saltpan.Refused:  # It has lost its lock, and is told so.
            pass
    """
    program = stand_ins.start(node, code, uid=second_user - 1)
    program.hear()
    stand_ins.signal(signal.SIGSTOP, node)
    time.sleep(5)
    with pytest.raises(saltpan.NoSpace):
        other[:] = noise(1, 400 * MIB)
    stand_ins.signal(signal.SIGCONT, node)
    stand_ins.wait_for_health()
    program.tell()
    assert ends_within(program, 150) == "True"


def _store_to_a_view(array, values):
    with array.write() as y:
        y[:] = values


@pytest.mark.parametrize(
    "assign",
    [
        pytest.param(lambda array, values: array.__setitem__(..., values), id="whole"),
        pytest.param(lambda array, values: array.__setitem__(..., values[::-1]), id="in slabs"),
        pytest.param(
            _store_to_a_view,
            id="to a view",
            marks=pytest.mark.open_bug(
                "K20", raises=(AssertionError, saltpan.Unavailable), shows="often"
            ),
        ),
    ],
)
def test_a_write_that_cannot_fit_in_any_case_costs_a_paused_node_nothing(start_pool, assign):
    """Nobody knew what the rest of a write would take, so 64 MiB were given up for one of 400.
    Values that are not contiguous are copied in slabs, each of which would fit."""
    stand_ins = start_pool(5, "--flash", "64MiB", memory="64MiB")
    node = (stand_ins.leader() + 1) % 5
    pool = stand_ins.connect((node + 1) % 5)
    array, other = pool.create("a", 64 * MIB, "u1"), pool.create("b", 400 * MIB, "u1")
    array[:] = noise(0, 64 * MIB)
    code = """
        with pool.open("a").read() as x:
            input("open\\n")
            print(x.sum(dtype="u8"))
    """
    program = stand_ins.start(node, code)
    program.hear()
    stand_ins.signal(signal.SIGSTOP, node)
    array[:] = 1
    time.sleep(5)
    with pytest.raises(saltpan.NoSpace):
        assign(other, noise(1, 400 * MIB))
    stand_ins.signal(signal.SIGCONT, node)
    stand_ins.wait_for_health()
    program.tell()
    assert ends_within(program, 150) == str(noise(0, 64 * MIB).sum(dtype="u8"))


@pytest.mark.parametrize("limit", ["quota", "attributes"])
def test_a_change_that_is_refused_in_any_case_takes_no_directory_memory_from_a_paused_node(
    start_pool, second_user, limit
):
    """The user is at their share of that memory. A release gives them a little more of it, but no
    larger quota (DIR26), and not enough for these attributes (DIR27)."""
    stand_ins = start_pool(5, memory="64MiB")
    node = (stand_ins.leader() + 1) % 5
    comb = stand_ins.connect((node + 1) % 5).create("comb", 6000, "u1")
    comb[::2] = 1
    with as_user(second_user):
        hog = stand_ins.connect((node + 1) % 5)
    array = hog.create("b", 100_000, "u1")
    for size in (200_000, 20_000, 2000):
        with contextlib.suppress(saltpan.NoSpace):
            for turn in itertools.count():
                hog.create(f"hog/{size}/{turn}", 1, "u1", attrs={"text": "x" * size})
    if limit == "quota":
        stand_ins.command("quota", second_user, "1KiB")
    with stand_ins.connect(node).snapshot("comb") as kept:
        stand_ins.signal(signal.SIGSTOP, node)
        try:
            time.sleep(5)
            comb[:] = 2
            time.sleep(2)  # Until the old version is charged to the silent node.
            if limit == "quota":
                with pytest.raises(saltpan.NoSpace, match="their quota"):
                    array[:] = 1
            else:
                with pytest.raises(saltpan.NoSpace):
                    hog.create("more", 1, "u1", attrs={"text": "x" * 1_000_000})
        finally:
            stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()
        assert kept["comb"][:].sum() == 3000


def test_a_change_that_waits_in_vain_for_a_paused_nodes_room_raises_no_space(
    start_pool, second_user
):
    """A reader on a running node keeps the same old version, so a release frees nothing (DIR30)."""
    stand_ins = start_pool(5, memory="64MiB")
    node = (stand_ins.leader() + 1) % 5
    operator = stand_ins.connect((node + 1) % 5)
    (comb := operator.create("comb", 6000, "u1"))[::2] = 1
    with as_user(second_user):
        hog = stand_ins.connect((node + 1) % 5)
    names = []

    def fill():
        for turn in itertools.count():
            names.append(f"hog/{turn}")
            hog.create(names[-1], 1, "u1", attrs={"text": "x" * 50_000})

    with operator.snapshot("comb"), stand_ins.connect(node).snapshot("comb") as kept:
        stand_ins.signal(signal.SIGSTOP, node)
        try:
            time.sleep(5)
            with operator.snapshot("comb"):  # Compaction may have made another version by now.
                comb[:] = 2
                time.sleep(2)  # Until the old version is charged to the silent node.
                with pytest.raises(saltpan.NoSpace, match="directory's memory"):
                    fill()
        finally:
            stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()
        assert kept["comb"][:].sum() == 3000
    assert names[-1] not in hog


@pytest.mark.parametrize("step", [1, -1], ids=["whole", "in slabs"])
def test_a_write_that_needs_the_flash_gets_what_is_kept_for_a_silent_node(start_pool, step):
    """Two versions fit, and three do not."""
    stand_ins, size = start_pool(6, "--flash", "64MiB"), 64 * MIB
    node = (stand_ins.leader() + 1) % 6
    with as_user():
        array = stand_ins.connect((node + 1) % 6).create("a", size, "u1")
    array[:] = noise(0, size)
    stand_ins.signal(signal.SIGSTOP, node)
    time.sleep(5)
    for sweep in (1, 2):
        array[:] = noise(sweep, size)[::step]
    stand_ins.signal(signal.SIGCONT, node)
    assert np.array_equal(array[:], noise(2, size)[::step])


# ---- An end call that is cut short


def test_a_childs_view_outlasts_a_parent_that_is_killed_in_its_end_call(start_pool):
    stand_ins = start_pool(5, memory="128MiB")
    leader = stand_ins.leader()
    node, pool = (leader + 1) % 5, stand_ins.connect((leader + 2) % 5)
    array = pool.create("a", (150, MIB), "u1")
    code = """
        with pool.open("a").write() as y:
            for i, row in enumerate(y):
                row[:] = np.frombuffer(np.random.default_rng(i).bytes(len(row)), "u1")
            gone, here = os.pipe()
            if not os.fork():
                os.close(here)
                os.read(gone, 1)
                input("orphaned\\n")
                print(y.sum(dtype="u8"))
                os._exit(0)
            input(f"{os.getpid()}\\n")
            print("ending")
        time.sleep(1000)
    """
    program = stand_ins.start(node, code)
    parent = int(program.hear())
    time.sleep(2)  # So that the end call has only its record to send. Any other order is right too.
    followers = set(range(5)) - {leader, node}
    stand_ins.signal(signal.SIGSTOP, *followers)  # To keep the answer back.
    program.tell()
    assert program.hear() == "ending"  # Or the child would take that line for its own.
    time.sleep(0.3)
    os.kill(parent, signal.SIGKILL)
    time.sleep(0.2)
    stand_ins.signal(signal.SIGCONT, *followers)
    assert program.hear() == "orphaned"
    stand_ins.wait_for_health()
    array[:] = 1
    time.sleep(3)  # For the collection.
    program.tell()
    assert program.hear() == str(sum(int(noise(i, MIB).sum(dtype="u8")) for i in range(150)))


# ---- MPI that the wrappers do not see

_EXCHANGE = """
import ctypes, os
import numpy as np
from mpi4py import MPI
import saltpan

world, count, long = MPI.COMM_WORLD, 1 << 19, MPI.LONG.handle
mpi = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"])
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=world.rank)
array = pool.create(f"rank/{world.rank}", (16, count), "i8")
array[:] = world.rank + 1
ring = world.Create_cart([world.size], periods=[True])
with array.update() as x:
    words = [x[2].ctypes.data, count, long, x[10].ctypes.data, count, long, ring.handle]
    assert mpi.MPI_Neighbor_alltoall(*map(ctypes.c_ssize_t, words)) == 0
if (array[10] != (world.rank - 1) % world.size + 1).any():
    print("committed a halo that never arrived", flush=True)
"""


@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "control"])
def test_mpi_called_through_ctypes_is_right_or_stops(stand_ins, public_dir, preload):
    """MPI_Neighbor_alltoall returns success, no halo has arrived, and the commit goes through."""
    job = MPICH.run(
        stand_ins, public_dir, sys.executable, "-c", _EXCHANGE, preload=preload, timeout=60
    )
    assert "never arrived" not in job.stdout
    assert job.returncode == 0 or "saltpan" in job.stdout


# ---- A heap that has filled the node


@pytest.mark.parametrize("first", ["arrays", "imports"], ids=["arrays first", "control"])
@pytest.mark.open_bug("K12", raises=AssertionError, shows="often")
def test_a_program_whose_arrays_spill_may_import_afterwards(start_pool, first):
    """The arrays that came first were given 160 MiB of heap, which cannot be spilled later, so the
    kernel kills the program at its import. In the other order it runs."""
    steps = {
        "arrays": "arrays = [np.ones(20 << 20, 'u1') for _ in range(12)]",
        "imports": "import xarray, scipy.stats, sklearn.cluster",
    }
    code = "\n".join(sorted(steps.values(), key=lambda step: step != steps[first]))
    ends_within(start_pool(3).start(0, code), 120)


# ---- The fallback without userfaultfd


def test_a_signal_handler_that_is_installed_under_an_open_view_kills_nothing(
    stand_ins, monkeypatch
):
    """The next access to the view is taken for a crash."""
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    code = """
        import faulthandler
        a = pool.create("a", 64 << 20, "u1")
        a[:] = 1
        with a.read() as x:
            faulthandler.enable()
            print(x.sum())
    """
    assert stand_ins.run(0, code) == str(64 << 20)


_READER_OF_A_STOPPED_POOL = """
    with pool.open("a").read() as x:
        input("open\\n")
        x.sum()
"""


@pytest.mark.slow
def test_a_view_waits_about_a_minute_for_a_pool_that_has_stopped(start_pool):
    stand_ins = start_pool(5, memory="128MiB")
    stand_ins.connect(1).create("a", 300 * MIB, "u1")[:] = noise(0, 300 * MIB)
    program = stand_ins.start(0, _READER_OF_A_STOPPED_POOL)
    program.hear()
    stand_ins.kill(2, 3, 4)
    program.tell()
    assert program.wait(100) == -signal.SIGBUS


def test_a_copy_in_too_many_pieces_in_any_case_costs_a_paused_node_nothing(start_pool):
    """It is staged in several records. A release makes room for the next one, but not for all."""
    stand_ins = start_pool(5, memory="140MiB")
    node = (stand_ins.leader() + 1) % 5
    pool = stand_ins.connect((node + 1) % 5)
    (comb := pool.create("comb", 40_000, "u1"))[::2] = 1
    for n in range(6):
        pool.create(f"filler/{n}", 40_000, "u1")[::2] = 1
    rows = pool.create("rows", (130_000, 16), "u1")
    with stand_ins.connect(node).snapshot("comb") as kept:
        stand_ins.signal(signal.SIGSTOP, node)
        try:
            time.sleep(5)
            comb[:] = 2
            time.sleep(2)  # Until the old version is charged to the silent node.
            with (
                pytest.raises(saltpan.NoSpace),
                pool.transaction(rows.write(np.s_[::2])).copying() as txn,
            ):
                txn.write_from(np.full((65_000, 16), 7, "u1"))
        finally:
            stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()
        assert kept["comb"][:].sum() == 20_000
