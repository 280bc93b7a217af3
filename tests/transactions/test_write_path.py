"""Transactions that cannot commit, or that only just can."""

import contextlib
import signal
import time

import numpy as np
import pytest

import saltpan
from standins import MIB, noise
from support import ends_within
from views.test_programs import at_one_gigabit  # noqa: F401 (a fixture)

_PASSES = """
    rows, dice = int(sys.argv[2]), np.random.default_rng(0)
    base = dice.integers(1 << 63, size=1 << 17, dtype="u8")
    arrays = [pool.create(sys.argv[1] + name, (rows, 1 << 17), "u8") for name in "uv"]
    input("created\\n")
    def check(views):
        for view in views:
            for at, row in enumerate(view):
                expected = base * np.uint64(2 * at + 1) + np.uint64(1)
                expected[5::8192] = at
                assert (row == expected).all(), at
    try:
        with pool.transaction(*[array.write() for array in arrays]) as views:
            for at in range(rows):
                for view in views:
                    view[at] = base * np.uint64(2 * at + 1)
            for view in views:
                view += 1
                for column in range(5, 1 << 17, 8192):
                    view[:, column] = np.arange(rows)
            check(views)
    except saltpan.Refused as error:
        print(type(error).__name__)
    check(views)
"""


@pytest.mark.parametrize("cause", ["NoSpace", "Refused"], ids=["full", "lost"])
def test_doomed_writers_read_back_what_they_stored(start_pool, unprivileged, cause):
    """Their bytes are then in the pool, on their node's flash, in its memory and in their files."""
    stand_ins = start_pool(3, *(["--flash", "100MiB"] if cause == "NoSpace" else []))
    programs = [stand_ins.start(0, _PASSES, name, 80, uid=unprivileged) for name in "ab"]
    for program in programs:
        program.hear()
    if cause == "Refused":
        stand_ins.kill(2)
    for program in programs:
        program.tell()
    assert [ends_within(program, 200) for program in programs] == [cause] * 2


_IDLE_RANK = """
    array = pool.create(sys.argv[1], (10, 1 << 17), "u8")
    # Row by row, since a larger temporary could spill, and there is no flash for that.
    def row(at):
        return np.random.default_rng(at).integers(1 << 63, size=1 << 17, dtype="u8")
    input("created\\n")
    try:
        with array.write() as y:
            for at in range(len(y)):
                y[at] = row(at)
            input("written\\n")
            assert all((y[at] == row(at)).all() for at in range(len(y)))
    except saltpan.NoSpace:
        print("no space")
"""


@pytest.mark.parametrize("how", ["waiting", "stopped"])
def test_ranks_that_wait_at_a_barrier_keep_what_no_flash_has_taken(start_pool, unprivileged, how):
    """Their stores were all answered, so no failed store tells them to take their bytes back."""
    stand_ins = start_pool(1, "--flash", "64MiB", memory="256MiB")
    ranks = [stand_ins.start(0, _IDLE_RANK, rank, uid=unprivileged) for rank in range(6)]
    for rank in ranks:
        rank.hear()
    filler = stand_ins.connect().create("filler", (100, 1 << 17), "f8")
    with contextlib.suppress(saltpan.NoSpace):
        for row in range(100):
            filler[row] = np.random.default_rng(row).random(1 << 17)
    for rank in ranks:
        rank.tell()
        rank.hear()
        if how == "stopped":
            rank.send_signal(signal.SIGSTOP)
    time.sleep(10)  # An extent waits 6 s for flash, and then 2 s for memory.
    for rank in ranks:
        rank.send_signal(signal.SIGCONT)
        rank.tell()
    assert [ends_within(rank, 120) for rank in ranks] == ["no space"] * len(ranks)


_ROW = """
    def row(at):
        return np.random.default_rng(at).integers(1 << 63, size=1 << 17, dtype="u8")
"""
_TEMPORARIES = {
    # Each has one store, which is answered before the flash turns it down.
    "rows": """
    rows = [row(at) for at in range(32)]
    """,
    "whole": """
    rows = np.empty((32, 1 << 17), "u8")
    for at in range(32):
        rows[at] = row(at)
    """,
    # The parent's zeros take no flash, and the child's stores are its own.
    "forked": """
    rows = np.zeros((32, 1 << 17), "u8")
    if os.fork():
        sys.exit(os.wait()[1] != 0)
    for at in range(32):
        rows[at] = row(at)
    """,
}


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("kind", _TEMPORARIES)
def test_temporaries_that_no_flash_takes_are_read_back(start_pool, unprivileged, kind):
    """The node dropped them. A rank's row spills whenever the other ranks have the memory."""
    stand_ins = start_pool(1, "--flash", "40MiB", memory="256MiB")
    check = """
    # More than the flash and the node's memory for views, so the rows cannot stay in either.
    other = np.empty((160, 1 << 17), "u8")
    for turn in range(2):
        other[:] = row(99 + turn)
        for at in range(32):
            assert (rows[at] == row(at) + np.uint64(turn)).all(), at
            rows[at] += np.uint64(1)
    assert (other[::40] == row(100)).all()
    print("right")
    """
    filler = stand_ins.connect().create("filler", 24 * MIB, "u1")
    filler[:] = noise(0, 24 * MIB)
    program = stand_ins.start(0, _ROW + _TEMPORARIES[kind] + check, uid=unprivileged)
    assert ends_within(program, 120) == "right"


@pytest.mark.usefixtures("all_spilled")
def test_more_temporaries_than_descriptors_are_read_back(start_pool, unprivileged):
    """They share one file. The usual limit of 1024 only takes longer."""
    stand_ins = start_pool(1, "--flash", "40MiB", memory="256MiB")
    code = """
    import resource
    resource.setrlimit(resource.RLIMIT_NOFILE, (40, 40))
    base = row(0)
    # Each is too large to share a view, and too many fit in neither flash nor memory.
    rows = [np.zeros(17 << 17, "u8") for _ in range(260)]
    for at, it in enumerate(rows):
        it[: base.size] = base + np.uint64(at)
    for at, it in enumerate(rows):
        assert (it[: base.size] == base + np.uint64(at)).all(), at
    print("right")
    """
    assert ends_within(stand_ins.start(0, _ROW + code, uid=unprivileged), 120) == "right"


def test_a_transaction_of_hundreds_of_small_views_commits(at_one_gigabit, second_user):  # noqa: F811
    """Each view keeps all of its 2 MiB for the end call, which cannot send 800 MiB in time."""
    code = """
        fields = [pool.create(f"f{nth}", 1 << 18, "f8") for nth in range(400)]
        with pool.transaction(*[field.write() for field in fields]) as views:
            for view in views:
                view[:] = np.random.random(len(view))
    """
    ends_within(at_one_gigabit.start(0, code, uid=second_user), 120)


def test_a_transaction_of_thousands_of_tiny_views_commits(at_one_gigabit, second_user):  # noqa: F811
    """A private copy takes no faults, so all of it is left to the end call."""
    code = """
        a, row = pool.create("a", (2600, 1 << 15), "f8"), np.random.random(1 << 15)
        with pool.transaction(*[a.write(at) for at in range(2600)]) as views:
            for at, view in enumerate(views):
                view[:] = np.random.random(len(view)) if at % 50 else row + at
        assert all((a[at] == row + at).all() for at in range(0, 2600, 50))
    """
    ends_within(at_one_gigabit.start(0, code, uid=second_user), 200)


def test_ranks_that_end_transactions_of_tiny_views_together_commit(at_one_gigabit, second_user):  # noqa: F811
    """Each kept 96 MiB of private copies, whatever the node's other programs kept."""
    code = """
        a = pool.create(sys.argv[1], (360, 1 << 15), "f8")
        with pool.transaction(*[a.write(at) for at in range(360)]) as views:
            for view in views:
                view[:] = np.random.random(len(view))
            input("written\\n")
    """
    ranks = [at_one_gigabit.start(0, code, rank, uid=second_user) for rank in range(16)]
    for rank in ranks:
        rank.hear()
    for rank in ranks:
        rank.tell()
    for rank in ranks:
        ends_within(rank, 120)


@pytest.mark.open_bug("CL50", raises=AssertionError, shows="often")
def test_ranks_that_end_thousands_of_views_of_a_few_pages_commit(at_one_gigabit, second_user):  # noqa: F811
    """Views of up to 16 KiB are always private copies."""
    code = """
        a = pool.create(sys.argv[1], (4000, 2048), "f8")
        with pool.transaction(*[a.write(at) for at in range(4000)]) as views:
            for view in views:
                view[:] = np.random.random(len(view))
            input("written\\n")
    """
    ranks = [at_one_gigabit.start(0, code, rank, uid=second_user) for rank in range(16)]
    for rank in ranks:
        rank.hear()
    for rank in ranks:
        rank.tell()
    for rank in ranks:
        ends_within(rank, 120)


def test_a_column_that_fits_in_one_commit_writes_only_its_pages(start_pool, second_user):
    """Whole blocks would take several times the flash, which its user may not have."""
    code = """
        with pool.create("a", (80_000, 4096), "f4").update() as y:
            y[:, 0] = 1
    """
    stand_ins = start_pool(1)
    ends_within(stand_ins.start(0, code, uid=second_user), 200)
    assert stand_ins.counters("extents_plain_bytes")[0] < 1.1 * 80_000 * 4096


@pytest.mark.parametrize("intent", ["update", "write"])
def test_a_long_column_leaves_the_bytes_between_as_they_were(start_pool, second_user, intent):
    """Its blocks are written whole, with what lies between its pages."""
    code = f"""
        a = pool.create("a", (160_000, 2048), "f4")
        a[:] = 7
        with a.{intent}() as y:
            y[:, 0] = 1
        expected = np.full(2048, {7 if intent == "update" else 0}, "f4")
        expected[0] = 1
        with a.read() as x:
            for start in range(0, len(x), 1000):
                assert (x[start : start + 1000] == expected).all(), start
    """
    ends_within(start_pool(8).start(0, code, uid=second_user), 200)


def test_a_column_of_too_many_long_rows_raises_soon(start_pool, second_user):
    """Its pages are too far apart to be joined, and a node of this size cannot keep track of all."""
    code = """
        a = pool.create("a", (140_000, 1 << 17), "f4")
        try:
            with a.update() as y:
                y[:, 0] = 1
                assert y[::100, 0].sum() == 1400
        except (saltpan.NoSpace, saltpan.Unavailable):
            with a.update(0):
                print("free")
    """
    program = start_pool(3, memory="128MiB").start(0, code, uid=second_user)
    assert ends_within(program, 120) == "free"


@pytest.mark.parametrize("column", ["5:-7", "5:6"], ids=["interior", "control"])
def test_a_long_column_of_a_tile_commits(start_pool, second_user, column):
    """The pages of a range that is not contiguous take more of the directory than a slab's do, so
    it is full before blocks are written whole."""
    code = f"""
        a = pool.create("a", (50_000, 2303), "u4")
        a[:] = 7
        with a.update(np.s_[3:-3, {column}]) as y:
            y[:, 0] = 1
    """
    ends_within(start_pool(3).start(0, code, uid=second_user), 200)


@pytest.mark.parametrize(
    ("count", "shape", "first", "declared", "column"),
    [
        (3, (25_000, 2304), ":", ":", ":, 0"),
        (1, (35_000, 2303), "3:-3, 5:-7", ":", ":, 1100"),
        (1, (12_000, 40, 64), ":, 2:-2, 2:-2", ":, 2:-2, 2:-2", ":, 0, 0"),
    ],
    ids=["several", "over_a_tile", "three_axes"],
)
def test_long_columns_commit(start_pool, second_user, count, shape, first, declared, column):
    """Page by page, each of these would take more than the directory has."""
    code = f"""
        arrays = [pool.create(f"a{{nth}}", {shape}, "u4") for nth in range({count})]
        for a in arrays:
            a[{first}] = 7
        with pool.transaction(*[a.update(np.s_[{declared}]) for a in arrays]) as views:
            for y in views:
                y[{column}] = 1
        expected = np.zeros((1, *a.shape[1:]), "u4")
        expected[(0, *np.index_exp[{first}][1:])] = 7
        expected[{declared}][{column}] = 1
        for a in arrays:
            for start in range(3, a.shape[0] - 3, 500):
                assert (a[start : min(start + 500, a.shape[0] - 3)] == expected).all(), start
    """
    ends_within(start_pool(3, memory="128MiB").start(0, code, uid=second_user), 200)


def test_a_long_column_of_a_tile_that_was_just_written_commits(start_pool, second_user):
    """Its pages cut the copies of the tile's edges too."""
    code = """
        a = pool.create("a", (100_000, 1100), "u4")
        with a.write(np.s_[:, 3:-1]) as y:
            y[::2, ::600] = 5
            y[:, 0] = 0
        expected = np.zeros((500, 1100), "u4")
        expected[::2, 603] = 5
        for start in range(0, 100_000, 500):
            assert (a[start : start + 500] == expected).all(), start
    """
    ends_within(start_pool(3).start(0, code, uid=second_user), 200)
