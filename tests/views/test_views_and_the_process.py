"""Views beside what else a process does: registering memory, closing descriptors and forking."""

import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from standins import MIB, noise

MECHANISMS = pytest.mark.parametrize("mechanism", ["userfaultfd", "signal"])


@MECHANISMS
@pytest.mark.parametrize("hooks", ["bistro", "reloc"])
def test_ucx_hears_whenever_a_views_pages_go(stand_ins, pool, tmp_path, mechanism, hooks):
    library = tmp_path / "ucm_events.so"
    source = Path(__file__).parents[1] / "native/ucm_events.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-lucm", "-lucs", "-o", library], check=True)
    pool.create("a", 300 * MIB, "u1")[:] = 1
    code = """
        import ctypes
        os.environ["SALTPAN_FAULTS"], os.environ["UCX_MEM_MMAP_HOOK_MODE"] = sys.argv[2:]
        ucm = ctypes.CDLL(sys.argv[1])
        assert ucm.listen_to_ucm() == 0
        def heard(address, within_s=0):
            deadline = time.monotonic() + within_s
            while not ucm.was_unmapped(ctypes.c_size_t(address)) and time.monotonic() < deadline:
                time.sleep(0.01)
            return ucm.was_unmapped(ctypes.c_size_t(address))
        a = pool.open("a")
        for begin in (a.read, a.update):
            with begin() as x:
                with saltpan.pinned(x[:4096]):
                    ucm.forget_events()
                assert x[1 << 20 :].min() == 1
                assert heard(x.ctypes.data), "an evicted block"
        for size in (100, 4 << 20, 40 << 20):
            with a.update(np.s_[:size]) as x, saltpan.pinned(x[:100]):
                address = x.ctypes.data
                ucm.forget_events()
            assert heard(address), "a view that can no longer be written"
            with a.read(np.s_[:size]) as x, saltpan.pinned(x[:100]):
                address = x.ctypes.data
                ucm.forget_events()
            del x
            assert heard(address, within_s=20), "a dropped view"
    """
    stand_ins.run(0, code, library, mechanism, hooks)


@MECHANISMS
def test_views_survive_the_closing_of_every_descriptor(
    stand_ins, pool, unprivileged, public_dir, mechanism
):
    pool.create("from", 300 * MIB, "u1", mode=0o666)[:] = 1
    target = pool.create("to", 300 * MIB, "u1", mode=0o666)
    code = """
        os.environ["SALTPAN_FAULTS"] = sys.argv[2]
        os.chdir(sys.argv[1])
        with pool.transaction(pool.open("from").read(), pool.open("to").write()) as (x, y):
            y[0] = x[0] + 1
            os.closerange(3, 1 << 16)
            # These take the numbers that were closed.
            files = [open(f"file-{number}", "w+b", buffering=0) for number in range(20)]
            for file in files:
                file.write(b"own bytes")
            np.add(x[1:], 1, out=y[1:])
        with pool.open("to").read() as z:
            assert z.min() == z.max() == 2
        del x, y, z
        if (pid := os.fork()) == 0:
            os._exit(sum(os.pread(file.fileno(), 99, 0) != b"own bytes" for file in files))
        assert os.waitpid(pid, 0)[1] == 0
        time.sleep(0.5)
        assert all(os.pread(file.fileno(), 99, 0) == b"own bytes" for file in files)
    """
    stand_ins.run(1, code, public_dir, mechanism, uid=unprivileged)
    with target.read() as y:
        assert y.min() == y.max() == 2


def test_the_library_keeps_none_of_the_programs_descriptors_open(stand_ins, pool):
    pool.create("a", 20 * MIB, "u1")[:] = 1
    code = """
        reader, writer = os.pipe()
        with saltpan.connect().open("a").read() as x:
            assert x.min() == 1
            os.close(writer)
            os.set_blocking(reader, False)
            assert os.read(reader, 1) == b""
        del x
        before = len(os.listdir("/proc/self/fd"))
        for _ in range(20):
            with saltpan.connect().open("a").read() as x:
                assert x.min() == 1
        del x
        deadline = time.monotonic() + 20
        while len(os.listdir("/proc/self/fd")) > before:
            assert time.monotonic() < deadline, "descriptors leak"
            time.sleep(0.01)
    """
    stand_ins.run(0, code)


@pytest.mark.parametrize("size", [100, 4 * MIB, 40 * MIB])
def test_a_forked_childs_store_to_a_view_is_loud(stand_ins, pool, size):
    array = pool.create("a", size, "u1")
    code = """
        with pool.open("a").update() as y:
            part = y[1:]
            if (pid := os.fork()) == 0:
                part[0] = 1
                os._exit(0)
            print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
    """
    assert int(stand_ins.run(0, code)) == -signal.SIGSEGV
    assert not np.any(array[:])


@MECHANISMS
@pytest.mark.usefixtures("all_spilled")
@pytest.mark.usefixtures("spills_by_signal")
def test_forked_workers_read_views_and_spilled_arrays(stand_ins, pool, unprivileged, mechanism):
    pool.create("a", (100, MIB), "u1", mode=0o666)[:] = np.arange(100, dtype="u1")[:, None]
    code = """
        import multiprocessing.pool
        from multiprocessing import popen_fork, queues, synchronize  # While they can be read.
        os.environ["SALTPAN_FAULTS"] = sys.argv[1]
        if sys.argv[2] != "None":
            os.setuid(int(sys.argv[2]))
        a = saltpan.connect().open("a")
        with a.read() as x:
            kept = x + 1
        assert saltpan.views.view_behind(kept) is not None
        def look(row):
            with saltpan.pinned(kept[row]):
                return int(x[row].max()), int(kept[row].min()), int(y[row, 0])
        def store(row):
            y[row] = 0
        with a.update() as y:
            y[:, 0] += 2
            with multiprocessing.get_context("fork").Pool(2) as workers:
                seen = workers.map_async(look, range(100)).get(timeout=100)
                assert seen == [(row, row + 1, row + 2) for row in range(100)]
                try:
                    workers.apply_async(store, [0]).get(timeout=100)
                except ValueError as error:
                    print(error)
    """
    assert "read-only" in stand_ins.run(0, code, mechanism, unprivileged)


@pytest.mark.usefixtures("all_spilled")
def test_after_a_fork_each_process_has_its_own_spilled_array(stand_ins, pool):
    pool.create("a", 60 * MIB, "u1")[:] = 1
    code = """
        with pool.open("a").read() as x:
            kept = x + 1
        del x
        def in_child(action):
            if (pid := os.fork()) == 0:
                os._exit(action())
            return lambda: os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        def is_all(value):
            return kept.min() == kept.max() == value
        def child():
            os.read(reader, 1)
            unchanged = is_all(2)
            kept[:] += 10
            return 0 if unchanged and is_all(12) and in_child(lambda: int(is_all(12)))() else 1
        reader, writer = os.pipe()
        wait = in_child(child)
        kept[::2] += 1
        kept[::2] -= 1
        assert is_all(2)
        kept[:] = 7
        del kept
        os.write(writer, b"x")
        assert wait() == 0
    """
    stand_ins.run(0, code)


@pytest.mark.parametrize("fate", ["commit", "abort", "die"])
def test_a_child_keeps_its_parents_writes_after_the_transaction_is_gone(stand_ins, pool, fate):
    array = pool.create("a", (300, MIB), "u1")
    code = """
        row = lambda number: np.frombuffer(np.random.default_rng(number).bytes(1 << 20), "u1")
        try:
            with pool.open("a").write() as y:
                for number in range(len(y)):
                    y[number] = row(number)
                if os.fork() == 0:
                    input()
                    print(all(np.array_equal(y[number], row(number)) for number in range(len(y))))
                    os._exit(0)
                if sys.argv[1] == "die":
                    os._exit(0)
                if sys.argv[1] == "abort":
                    raise KeyError
        except KeyError:
            pass
    """
    program = stand_ins.start(0, code, fate)
    assert program.wait() == 0
    with array.write(timeout=10):  # The child holds none of its parent's locks.
        pass
    time.sleep(8)  # Bytes that nothing holds are freed by then.
    program.tell()
    assert program.hear() == "True"


@pytest.mark.parametrize("parent", ["commits", "is a part of a batch"])
def test_a_child_keeps_the_bytes_that_its_parent_overwrites(stand_ins, pool, unprivileged, parent):
    array = pool.create("a", (100, MIB), "u1", mode=0o666)
    code = """
        import contextlib
        def row(age, number):
            return np.frombuffer(np.random.default_rng([age, number]).bytes(1 << 20), "u1")
        def has(age):
            return all(np.array_equal(y[number], row(age, number)) for number in range(len(y)))
        def in_child(action):
            if os.fork() == 0:
                action()
                os._exit(0)
        def check_later(age):
            in_child(lambda: (os.read(0, 1), os.write(1, f"{age} {has(age)}\\n".encode())))
        with contextlib.nullcontext() if sys.argv[1] == "commits" else pool.batch() as batch:
            with pool.transaction(pool.open("a").write(), batch=batch) as (y,):
                for age in range(3):
                    for number in range(len(y)):
                        y[number] = row(age, number)
                    if age == 0:
                        check_later(age)
                    elif age == 1:  # A grandchild, whose parent is gone.
                        in_child(lambda: check_later(age))
                        os.wait()
    """
    program = stand_ins.start(0, code, parent, uid=unprivileged)
    assert program.wait() == 0
    assert np.array_equal(array[99], noise([2, 99], MIB))
    time.sleep(8)  # Bytes that nothing holds are freed by then.
    program.tell("x")
    assert sorted([program.hear(), program.hear()]) == ["0 True", "1 True"]
