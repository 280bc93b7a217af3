"""Only what would break the cap is spilled, by one account for all the programs of a node."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.baselines.peers.caps import capped
from standins import MIB, noise, wait_until

# A process starts its pager for its first spill or large view.
NOTHING_SPILLED = """
for thread in os.listdir("/proc/self/task"):
    assert "pager" not in open(f"/proc/self/task/{thread}/comm").read()
"""

PROGRAMS_THAT_FIT = {
    "idle arrays and a dict": """
idle = [np.ones(16 << 20, "u1") for _ in range(4)]
assert len({key: None for key in range(1_000_000)}) == 1_000_000
""",
    "idle buffers of malloc": """
idle = [bytes([n]) * (16 << 20) for n in range(8)]
""",
    "a work array in each step": """
state = [np.ones(16 << 20, "u1") for _ in range(3)]
with pool.create("small", 8, "u1").write():
    for step in range(50):
        state[0] = state[1] + state[2]
        assert bytes([step]) * (16 << 20)
""",
    "one large array after another": """
for step in range(10):
    assert np.ones(130 << 20, "u1").all()
""",
    "an array that grows": """
grown = bytearray()
for step in range(120):
    grown += bytes([step]) * (1 << 20)
""",
}


@pytest.mark.parametrize("program", PROGRAMS_THAT_FIT)
def test_a_program_that_fits_spills_nothing(start_pool, unprivileged, program):
    stand_ins = start_pool(1)
    # The cache is full, and has to make way.
    array = stand_ins.connect().create("a", 200 * MIB, "u1")
    array[:] = noise(0, 200 * MIB)
    with array.read() as x:
        wait_until(lambda: x.sum() and stand_ins.total("cache_bytes") > 160 * MIB, "a full cache")
    x = None
    stand_ins.run(0, PROGRAMS_THAT_FIT[program] + NOTHING_SPILLED, uid=unprivileged)
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.parametrize("mib", [145, 155])
def test_the_buffers_that_traffic_has_left_in_the_node_make_nothing_spill(
    start_pool, unprivileged, mib
):
    """The larger does not fit if room is kept for the windows of copy calls that have ended."""
    stand_ins = start_pool(1)
    code = f"print('ready')\ninput()\nassert np.ones({mib} << 20, 'u1').all()"
    program = stand_ins.start(0, code + NOTHING_SPILLED, uid=unprivileged)
    assert program.hear() == "ready"
    array, part = stand_ins.connect().create("a", (8, 24 * MIB), "u1"), noise(0, 24 * MIB)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(array.__setitem__, range(8), [part] * 8))
    program.tell()
    program.finish()
    assert stand_ins.total("oom_kills") == 0


def test_a_program_outside_the_cap_keeps_its_arrays_under_a_view(stand_ins, pool):
    pool.create("a", 8 * MIB, "u1")
    code = """
import numpy as np, saltpan
with saltpan.connect().open("a").read() as x:
    kept = [x[: 1 << 20] + 1 for _ in range(400)]
assert not any(map(saltpan.views.view_behind, kept))
"""
    subprocess.run([sys.executable, "-c", code], env=stand_ins.env, check=True)


@pytest.mark.parametrize("allocate", ["np.empty(size, 'u1')", "np.frombuffer(malloc(size), 'u1')"])
def test_four_workers_share_one_account(start_pool, unprivileged, allocate):
    """Each would fit alone. None writes its arrays until all have allocated."""
    stand_ins = start_pool(1)
    code = f"""
        import ctypes
        from multiprocessing import Barrier, Process
        libc, everyone, size = ctypes.CDLL(None), Barrier(4, timeout=60), 15 << 20
        libc.malloc.restype = ctypes.POINTER(ctypes.c_char * size)
        def malloc(size):
            return libc.malloc(size).contents
        def work():
            arrays = [{allocate} for _ in range(6)]
            everyone.wait()
            for n, array in enumerate(arrays):
                array[:] = n + 1
            everyone.wait()
            assert [array.min() for array in arrays] == [1, 2, 3, 4, 5, 6]
        workers = [Process(target=work) for _ in range(4)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        assert [worker.exitcode for worker in workers] == [0] * 4
    """
    stand_ins.run(0, code, uid=unprivileged)
    assert stand_ins.total("oom_kills") == 0


def test_memory_that_one_program_frees_goes_to_the_next(start_pool, unprivileged):
    stand_ins = start_pool(1)
    code = """
        while size := int(input()):
            kept = None
            kept = np.ones(size, "u1")
            print(saltpan.views.view_behind(kept) is None)
    """
    first, second = (stand_ins.start(0, code, uid=unprivileged) for _ in range(2))

    def is_on_heap(program, size):
        program.tell(str(size))
        return program.hear() == "True"

    assert is_on_heap(first, 100 * MIB)
    assert not is_on_heap(second, 100 * MIB)
    assert is_on_heap(second, 1)
    assert is_on_heap(first, 1)
    wait_until(lambda: is_on_heap(second, 100 * MIB), "the memory to be granted")
    assert stand_ins.total("oom_kills") == 0


def test_a_jobs_own_memory_limit_is_kept_too(stand_ins, pool):
    """As under Slurm, where the job's cgroup is not its node's."""
    code = """
import numpy as np, saltpan
saltpan.connect()
kept = [np.full(20 << 20, n, "u1") for n in range(20)]
assert [array.max() for array in kept] == list(range(20))
assert saltpan.views.view_behind(kept[0]) is None
"""
    with capped(1, 256 * MIB) as caps:
        subprocess.run(
            [*caps.on_node(0), sys.executable, "-c", code], env=stand_ins.env, check=True
        )


@pytest.mark.usefixtures("all_spilled")
def test_what_mpi_and_libc_allocate_is_never_spilled(stand_ins):
    code = """
        import ctypes
        from mpi4py import MPI
        libc, text = ctypes.CDLL(None), ctypes.create_string_buffer(b"x" * (12 << 20))
        libc.malloc.restype = libc.strdup.restype = ctypes.c_void_p
        def is_spilled(address):
            ctypes.memset(address, 1, 1)
            for line in open("/proc/self/smaps"):
                if not line[0].isupper():
                    start, end = (int(it, 16) for it in line.split()[0].split("-"))
                elif line.startswith("VmFlags") and start <= address < end:
                    return "dc" in line.split()  # Forked children get views in another way.
        # Behind the back of any wrapper, as MPI's own Fortran bindings call it.
        [path] = {line.split()[-1] for line in open("/proc/self/maps") if "/libmpi.so" in line}
        by_mpi, size = ctypes.c_void_p(), ctypes.c_long(12 << 20)
        mpi = ctypes.CDLL(path)
        assert mpi.PMPI_Alloc_mem(size, MPI.INFO_NULL.handle, ctypes.byref(by_mpi)) == 0
        print(*map(is_spilled, [libc.malloc(12 << 20), libc.strdup(text), by_mpi.value]))
    """
    assert stand_ins.run(0, code) == "True False False"


def test_workers_are_forked_over_1500_spilled_arrays(start_pool, unprivileged):
    stand_ins = start_pool(1)
    code = """
        import multiprocessing
        arrays = [np.full(1 << 20, n % 251, "u1") for n in range(1600)]
        views = [saltpan.views.view_behind(array) for array in arrays]
        assert sum(view is not None for view in views) >= 1450
        assert len({view.address for view in views if view}) < 50, "each view costs every fork"
        def ends(n):
            return int(arrays[n][0]), int(arrays[n][-1])
        with multiprocessing.Pool(8) as workers:
            assert workers.map(ends, range(1600)) == [(n % 251, n % 251) for n in range(1600)]
    """
    stand_ins.run(0, code, uid=unprivileged)
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.usefixtures("all_spilled")
def test_spills_that_share_a_view_start_as_zeros_and_keep_their_bytes(stand_ins, unprivileged):
    code = """
        rng, kept = np.random.default_rng(0), {}
        for turn in range(1, 256):
            slot, size = rng.integers(50), rng.integers(1 << 20, 2 << 20)
            value, old = kept.pop(slot, (0, b""))
            assert bytes(old).count(value) == len(old)
            if turn % 3 == 0 and isinstance(old, bytearray):
                old += bytes([value]) * size
                kept[slot] = value, old
                continue
            new = np.zeros(size, "u1") if turn % 2 else bytearray(bytes(size))
            assert not np.frombuffer(new, "u1").any()
            np.frombuffer(new, "u1")[:] = turn
            kept[slot] = turn, new
        assert all(bytes(array).count(value) == len(array) for value, array in kept.values())
    """
    stand_ins.run(0, code, uid=unprivileged)


@pytest.mark.parametrize(
    "allocate", ["np.full(size, nth % 251, 'u1')", "bytes([nth % 251]) * size"]
)
def test_many_arrays_of_less_than_a_block_spill_too(start_pool, unprivileged, allocate):
    stand_ins = start_pool(1)
    code = f"""
        size = 180 * 360 * 4
        kept = [{allocate} for nth in range(1300)]
        assert all(bytes(array).count(nth % 251) == size for nth, array in enumerate(kept))
    """
    stand_ins.run(0, code, uid=unprivileged)
    assert stand_ins.total("oom_kills") == 0


def test_pieces_of_a_spill_are_evicted_whole_beside_dropped_and_protected_pages(
    stand_ins, unprivileged
):
    code = """
        import ctypes, mmap
        libc = ctypes.CDLL(None)
        whole = np.empty(512 * 2**17 + 512, "u8")
        pages = whole[-whole.ctypes.data % 4096 // 8 :][: 512 * 2**17].reshape(512, 256, 512)
        marks = np.arange(1, 512 * 256 + 1, dtype="u8").reshape(512, 256)
        address = lambda row, column: ctypes.c_void_p(pages[row, column].ctypes.data)
        for column in range(128):
            pages[:, column, 7] = marks[:, column]
            if column % 16 == 9:
                assert libc.madvise(address(column, column - 1), 4096, mmap.MADV_DONTNEED) == 0
                marks[column, column - 1] = 0
                assert libc.mprotect(address(column + 1, column - 1), 4096, mmap.PROT_READ) == 0
        assert pool.account()["program_written_bytes"] > 100 << 20
        assert all((pages[:, it, 7] == marks[:, it]).all() for it in range(128))
    """
    stand_ins.run(0, code, uid=unprivileged)
