"""Views on a node that is large enough for huge pages."""

import contextlib
import ctypes
import mmap
import os
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from standins import MIB, StandIns, noise, running, wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000

PRELUDE = """
from concurrent.futures import ThreadPoolExecutor
ROW = (1 << 17) + 3  # Rows and blocks are out of step.
def row(at, salt=0):
    return np.arange(at * ROW, (at + 1) * ROW, dtype="u8") * np.uint64(0x9E3779B97F4A7C15 + salt)
def in_threads(rows, work):
    with ThreadPoolExecutor(6) as threads:
        assert all(threads.map(lambda part: all(map(work, part)), np.array_split(rows, 6)))
def fill(name, rows, salt=0):
    array = pool.open(name) if salt else pool.create(name, (rows, ROW), "u8")
    with array.write() as y:
        in_threads(range(rows), lambda at: np.copyto(y[at], row(at, salt)) is None)
    return array
def mappings_and_huge_mib(view):
    start, count, kib = view.ctypes.data, 0, 0
    for line in open("/proc/self/smaps"):
        if not line[0].isupper():
            low, high = (int(it, 16) for it in line.split()[0].split("-"))
            count += (is_inside := low < start + view.nbytes and start < high)
        elif is_inside and line.startswith("ShmemPmdMapped"):
            kib += int(line.split()[1])
    return count, kib >> 10
"""


def can_collapse() -> bool:
    with open(os.memfd_create("probe"), "r+b") as file:
        file.truncate(8 * MIB)
        with mmap.mmap(file.fileno(), 0) as memory:
            memory.write(b"1" * 8 * MIB)
            try:
                memory.madvise(25)  # MADV_COLLAPSE
            except OSError:
                return False
    return True


@pytest.fixture(scope="module")
def large() -> Iterator[StandIns]:
    with running(1, "--flash", "4GiB", memory="4GiB") as stand_ins:
        yield stand_ins


@pytest.mark.parametrize("faults", ["userfaultfd", "signal"])
def test_a_cached_view_takes_few_faults_and_mappings(large, unprivileged, monkeypatch, faults):
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    code = """
array = fill(sys.argv[1], 300)
with array.read(sweeps=2) as x:
    in_threads(range(300), lambda at: (x[at] == row(at)).all())
assert array[:].any()  # Views go through some blocks in pieces, which leaves those uncached.
before = pool.account()["faults"]
with array.read(np.s_[7:], sweeps=2) as x:
    in_threads(range(293), lambda at: (x[at] == row(7 + at)).all())
    print(pool.account()["faults"] - before, *mappings_and_huge_mib(x))
"""
    printed = large.run(0, PRELUDE + code, faults, uid=unprivileged)
    fault_count, mappings, huge_mib = map(int, printed.split())
    assert fault_count < 150
    assert mappings < 100
    assert huge_mib > 200 or not can_collapse()


def test_blocks_that_share_a_huge_page_are_stored_and_blanked_apart(large, unprivileged):
    code = """
fill("used", 100)
array = pool.create("sparse", (200, ROW), "u8")
expected = np.zeros(200, "u8")
for step, declare in ((3, array.write), (2, array.update), (1, array.update)):
    with declare(np.s_[1:]) as y:
        in_threads(range(0, 199, step), lambda at: np.add(y[at], step, out=y[at]) is not None)
        expected[1::step] += np.uint64(step)
        if not (child := os.fork()):
            os._exit(int((y[:, -1] != expected[1:]).any()))
        assert os.waitpid(child, 0)[1] == 0
        y[1] += np.uint64(5)
        expected[2] += np.uint64(5)
    with array.read() as x:
        assert (x.min(1) == expected).all() and (x.max(1) == expected).all()
"""
    large.run(0, PRELUDE + code, uid=unprivileged)


def test_hazard_1_a_mapped_version_outlasts_the_reuse_and_freeing_of_all_other_slots(
    start_pool, unprivileged
):
    stand_ins = start_pool(1, "--flash", "4GiB", memory="1GiB")
    code = """
array = fill("a", 300)
with array.read(np.s_[33:90], sweeps=2) as x:
    is_right = lambda at: (x[at] == row(33 + at)).all()
    in_threads(range(57), is_right)
    for salt in (2, 4, 6):
        fill("a", 300, salt)
    assert np.ones(600 << 20, "u1").all()  # The cache has to make way.
    in_threads(range(57), is_right)
with array.read() as x:
    in_threads(range(300), lambda at: (x[at] == row(at, 6)).all())
"""
    stand_ins.run(0, PRELUDE + code, uid=unprivileged)
    assert stand_ins.total("oom_kills") == 0


@contextlib.contextmanager
def stopped_thread(pid: int, name: str) -> Iterator[None]:
    """Keep one thread of a process from running, as a crowded machine may."""
    (task,) = (it for it in Path(f"/proc/{pid}/task").glob("*") if name_of(it) == name)
    ptrace, thread = ctypes.CDLL(None).ptrace, int(task.name)
    if ptrace(PTRACE_SEIZE, thread, None, None):
        pytest.skip("it needs the right to trace the node")
    ptrace(PTRACE_INTERRUPT, thread, None, None)
    os.waitpid(thread, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        if ptrace(PTRACE_DETACH, thread, None, None):
            os.waitpid(thread, WAIT_FOR_THREADS)  # It was killed.


def name_of(task: Path) -> str:
    with contextlib.suppress(OSError):
        return (task / "comm").read_text().strip()
    return ""


@pytest.mark.parametrize(
    "work",
    [
        "with array.write(np.s_[at]) as y: y[:] = part",
        "with array.update(np.s_[at], sweeps=2) as y: y += part",
    ],
    ids=["the node's buffers grow", "the views grow"],
)
def test_writers_that_start_on_a_full_cache_wait_for_a_late_governor(
    start_pool, unprivileged, work
):
    stand_ins = start_pool(1, "--flash", "4GiB", memory="1GiB")
    code = f"""
        from concurrent.futures import ThreadPoolExecutor
        part = np.random.default_rng(0).integers(1 << 62, size=1 << 17)
        pool.create("a", (12, 24, len(part)), "i8")
        arrays = [saltpan.connect().open("a") for _ in range(12)]
        def write(at, array):
            {work}
        print("ready")
        input()
        with ThreadPoolExecutor(12) as threads:
            list(threads.map(write, range(12), arrays))
        assert all((arrays[0][at] == part).all() for at in range(12))
    """
    writers = stand_ins.start(0, code, uid=unprivileged)
    assert writers.hear() == "ready"
    filler = stand_ins.connect().create("filler", (1000, MIB // 8), "i8")
    with filler.write() as y:
        y[:] = noise(0, MIB).view("i8")
    y = None

    def is_full() -> bool:
        assert all(filler[at : at + 50].any() for at in range(0, 1000, 50))
        return stand_ins.total("memory_used_bytes") > 920 * MIB

    wait_until(is_full, "a full cache")
    time.sleep(2.5)  # The node frees the buffers that this took.
    with stopped_thread(stand_ins.status()["nodes"][0]["pid"], "memory-governor"):
        writers.tell()
        time.sleep(1.5)
    writers.finish()
    assert stand_ins.total("oom_kills") == 0


def test_a_user_keeps_a_view_of_most_of_the_node_mapped(start_pool, unprivileged):
    stand_ins = start_pool(1, "--flash", "4GiB", memory="1GiB")
    code = """
with fill("a", 560).read(sweeps=3) as x:
    for sweep in range(3):
        before = pool.account()["faults"]
        in_threads(range(560), lambda at: (x[at] == row(at)).all())
    assert pool.account()["faults"] == before
"""
    stand_ins.run(0, PRELUDE + code, uid=unprivileged)


def test_a_spill_lies_on_huge_pages_and_is_still_ordinary_memory(large, unprivileged, monkeypatch):
    monkeypatch.setenv("SALTPAN_HEAP", "0")
    code = """
import ctypes
spill = np.empty((64, ROW), "u8")
for at in range(64):
    spill[at] = at + 1
print(open("/proc/self/smaps_rollup").read().partition("AnonHugePages:")[2].split()[0])
page = spill[33, (-spill[33].ctypes.data % 4096) // 8 :][:512]
madvise = {"x86_64": 28, "aarch64": 233}[os.uname().machine]
assert ctypes.CDLL(None).syscall(madvise, ctypes.c_void_p(page.ctypes.data), 4096, 4) == 0
for step in range(3):
    lost = [ROW - np.count_nonzero(spill[at] == at + 1 + step) for at in range(64)]
    assert lost == [512 * (at == 33) for at in range(64)] and (page == step).all()
    if not (child := os.fork()):
        os._exit(int((page != step).any() or spill[40, 7] != 41 + step))
    spill += np.uint64(1)
    assert os.waitpid(child, 0)[1] == 0
"""
    huge_kib = int(large.run(0, PRELUDE + code, uid=unprivileged))
    can_move = tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 8)
    setting = Path("/sys/kernel/mm/transparent_hugepage/enabled")
    assert (
        huge_kib > 40 << 10 or not (can_move and can_collapse()) or "[never]" in setting.read_text()
    )
