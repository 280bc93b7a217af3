"""Flat views where NumPy, the kernel and fork could make them lie."""

import signal

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from standins import MIB, wait_until


def test_a_read_view_cannot_be_made_writable(pool):
    with pool.create("a", 4).read() as x:
        with pytest.raises(ValueError, match="read-only"):
            x[0] = 1
        with pytest.raises(ValueError, match="WRITEABLE"):
            x.flags.writeable = True


@pytest.mark.parametrize("commit", [True, False])
def test_hazard_13_a_view_outlives_its_transaction(start_pool, commit):
    # `status` lists all old versions, so in the shared pool it would list other tests' too.
    pool = (stand_ins := start_pool(3)).connect()
    array = pool.create("a", 8 * MIB, "u1")
    array[:] = 1
    with array.read() as x:
        untouched = x[5:]
    transaction = array.update()
    y = transaction.__enter__()
    y[: 3 * MIB] = 2
    transaction.__exit__(*[None if commit else KeyError] * 3)
    with pytest.raises(ValueError, match="read-only"):
        y[0] = 3
    with pytest.raises(ValueError, match="WRITEABLE"):
        y.flags.writeable = True

    del x
    for value in (4, 5):
        stand_ins.connect(1).open("a")[:] = value  # Its locks are gone.
    pool.delete("a")
    wait_until(lambda: "'a'" in repr(stand_ins.status()["old_versions"]), "status to show it")
    assert (untouched == 1).all()
    assert_array_equal(y, np.repeat([2, 1], [3 * MIB, 5 * MIB]))
    del untouched, y
    wait_until(lambda: not stand_ins.status()["old_versions"], "the old versions to go")


def test_hazard_13_writing_through_a_stale_slice_is_fatal(stand_ins, pool):
    array = pool.create("a", 100, "u1")
    code = """
        with pool.open("a").update() as y:
            stale = y[10:]
            stale[0] = 1
        stale[1] = 2
    """
    assert stand_ins.start(0, code).wait() in (-signal.SIGSEGV, -signal.SIGBUS)
    assert array[10:12].tolist() == [1, 0]


def test_lingering_views_hold_no_memory(stand_ins, pool):
    pool.create("a", (40, 24 * MIB), "u1")
    code = """
        def resident_mib():
            return int(open("/proc/self/statm").read().split()[1]) >> 8
        a, kept, before = pool.open("a"), [], resident_mib()
        for row in range(20):
            with a.write(row) as y:
                y[:] = row + 1
            with a.read(row) as x:
                assert x.min() == row + 1
            kept += [x, y]
        assert resident_mib() - before < 64, resident_mib() - before
        assert [view[-1] for view in kept] == [row // 2 + 1 for row in range(40)]
    """
    stand_ins.run(0, code)


def test_hazard_8_a_forked_child_sees_no_zeros_and_keeps_no_locks(stand_ins, pool, unprivileged):
    array = pool.create("a", 64 * MIB, "u1", mode=0o666)
    array[:] = 1
    code = """
        def in_child(action):
            if (pid := os.fork()) == 0:
                os._exit(action())
            return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        a = pool.open("a")
        with a.update() as y:
            y[0] = 2
            assert in_child(lambda: int(y[-1])) in (1, -7, -11)
            assert in_child(lambda: int(a[5])) == 1  # It connects for itself.
            assert in_child(lambda: int(np.ones(100 << 20, "u1")[-1])) == 1
            if os.fork() == 0:
                sys.exit()  # Unwinds through the `with`, which must not end the parent's.
            os.wait()
        with a.update() as y:
            y[0] = 3
            if os.fork() == 0:
                input()
                os._exit(0)
            os.kill(os.getpid(), 9)
    """
    program = stand_ins.start(1, code, uid=unprivileged)
    assert program.wait() == -signal.SIGKILL, program.stderr.read()
    with array.update(0, timeout=5) as y:
        assert y == 2
    program.tell()


def test_hazard_8_the_nodes_death_under_a_view_is_loud(start_pool, unprivileged):
    stand_ins = start_pool(3)
    stand_ins.connect(0).create("ocean/temp", 64 * MIB, "u1", mode=0o644)[:] = 1
    code = """
        with pool.open("ocean/temp").read(pattern="random") as x:
            print(x[0]); input()
            print(x.min())
    """
    program = stand_ins.start(2, code, uid=unprivileged)
    assert program.hear() == "1"
    stand_ins.kill(2)
    program.tell()
    assert program.wait() == -signal.SIGBUS
    assert program.stdout.read() == ""
    assert "ocean/temp" in program.stderr.read()


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("preload", [True, False])
def test_views_and_copies_work_in_system_calls(stand_ins, pool, unprivileged, public_dir, preload):
    expected = np.arange(12 * MIB, dtype="i4").reshape(12, MIB)
    pool.create("a", expected.shape, "i4", mode=0o666)[:] = expected
    code = """
        os.chdir(sys.argv[1])
        a = pool.open("a")
        with a.read() as x:
            np.save("view.npy", x)
            np.save("spilled.npy", x + 0)
            assert np.array_equal(np.load("view.npy"), x)
            a[:].tofile("copy.raw")
        with a.read() as x:
            try:
                x.tofile("unpinned.raw")
            except OSError:
                os.remove("unpinned.raw")
        with a.read() as x, open("pinned.raw", "wb", buffering=0) as file:
            for row in x:
                with saltpan.pinned(row):
                    assert file.write(row) == row.nbytes
        with a.write(0) as y, open("pinned.raw", "rb", buffering=0) as file, saltpan.pinned(y):
            file.seek(y.nbytes)
            assert file.readinto(y) == y.nbytes
    """
    stand_ins.start(1, code, public_dir, uid=unprivileged, preload=preload).finish()
    for path in public_dir.iterdir():
        saved = np.load(path) if path.suffix == ".npy" else np.fromfile(path, "i4")
        assert np.array_equal(saved.ravel(), expected.ravel()), path.name
    assert_array_equal(pool.open("a")[0], expected[1])


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("preload", [True, False])
def test_a_large_file_is_read_whole_inside_a_transaction(
    stand_ins, pool, unprivileged, public_dir, preload
):
    pool.create("a", 4, mode=0o666)
    np.arange(12 * MIB, dtype="i4").tofile(public_dir / "raw")
    (public_dir / "raw").chmod(0o666)
    np.save(public_dir / "saved.npy", np.arange(12 * MIB, dtype="i4"))
    code = """
        os.chdir(sys.argv[1])
        def counts_up(x, start, stop):
            return np.array_equal(x.ravel(), np.arange(start, stop, dtype="i4"))
        with pool.open("a").read(), open("raw", "rb") as file:
            assert counts_up(np.fromfile("raw", "i4"), 0, 12 << 20)
            assert counts_up(np.fromfile("raw", "i4", 13 << 20, offset=8), 2, 12 << 20)
            assert counts_up(np.fromfile(file, "(2,)i4", 5 << 20), 0, 10 << 20)
            assert counts_up(np.fromfile(file, "i4", offset=4), (10 << 20) + 1, 12 << 20)
            assert counts_up(np.load("saved.npy", allow_pickle=True), 0, 12 << 20)
            os.truncate("raw", 400 << 20)  # More than the node's memory.
            assert np.count_nonzero(np.fromfile("raw", "i4")) == (12 << 20) - 1
    """
    stand_ins.start(1, code, public_dir, uid=unprivileged, preload=preload).finish()


@pytest.mark.usefixtures("all_spilled")
def test_a_file_is_not_read_as_zeros_with_no_library_at_all(stand_ins, public_dir, monkeypatch):
    monkeypatch.setenv("SALTPAN_PRELOAD", "none")
    monkeypatch.setenv("SALTPAN_FAULTS", "user")
    np.ones(48 * MIB, "u1").tofile(public_dir / "raw")
    assert (
        stand_ins.run(1, "print(np.fromfile(sys.argv[1], 'u1').all())", public_dir / "raw")
        == "True"
    )


def test_the_fallback_survives_a_handler_that_comes_after_it(stand_ins, pool):
    pool.create("a", 32 * MIB, "u1")[:] = 1
    code = """
        import ctypes, faulthandler
        os.environ["SALTPAN_FAULTS"] = "signal"
        for switch in (faulthandler.enable, faulthandler.disable, faulthandler.enable, int):
            with pool.open("a").read() as x:
                print(x.min())
            switch()
        ctypes.string_at(8)
    """
    program = stand_ins.start(0, code)
    assert program.wait() == -signal.SIGSEGV
    assert program.stdout.read().split() == ["1"] * 4
    assert program.stderr.read().count("Fatal Python error") == 1


def test_a_view_can_be_assigned_to_another_array(stand_ins, pool):
    pool.create("from", 300 * MIB, "u1")[:] = 3
    target = pool.create("to", 300 * MIB, "u1")
    stand_ins.run(1, "with pool.open('from').read() as x: pool.open('to')[:] = x")
    with target.read() as x:
        assert x.min() == x.max() == 3


def test_a_60_tb_array_is_quick_and_small_to_touch(stand_ins, unprivileged):
    code = """
        started = time.monotonic()
        a = pool.create("huge", (15_000, 1_000, 1_000, 1_000), "f4")
        places = [(0, 0, 0, 0), (7_000, 500, 1, 2), (14_999, 999, 999, 999)]
        a[places[0]] = 1
        with a.update() as y:
            y[places[1]], y[places[2]] = 2, 3
        del y  # A process has addresses for one view of this size.
        with a.read() as x:
            assert x.nbytes == 60e12
            assert [x[place] for place in places] == [1, 2, 3]
            assert x[9_000, 3, :4].sum() == 0
        assert a[:, 500, 1, 2].sum() == 2
        print(time.monotonic() - started, peak_mib())
    """
    seconds, peak_mib = map(float, stand_ins.run(0, code, uid=unprivileged).split())
    assert seconds < 10
    assert peak_mib < 128


def test_a_copy_of_60_tb_is_turned_down(pool):
    with pytest.raises(MemoryError, match="open a view"):
        pool.create("huge", 60 * 10**12, "u1")[:]


def test_a_view_outlasts_a_crowd_of_threads_that_all_finish_together(stand_ins, pool):
    pool.create("crowded", (4000, 64 << 10), "u1")
    code = """
        from concurrent.futures import ThreadPoolExecutor
        def walk(column):
            y[:, column] += 1
        for _ in range(2):
            with pool.open("crowded").update() as y:
                with ThreadPoolExecutor(32) as threads:
                    list(threads.map(walk, range(0, 64_000, 2000)))
                time.sleep(1.2)  # The pager forgets a thread after a second.
    """
    stand_ins.run(1, code)
    assert pool.open("crowded")[-1, :2].tolist() == [2, 0]


def test_patches_of_a_view_that_fits_soon_take_no_faults(start_pool, unprivileged):
    # What fits depends on how much of the node's memory is free, so the pool is its own.
    pool = (stand_ins := start_pool(8)).connect()
    values = np.arange(12 << 20, dtype="u4").reshape(12, 1024, 1024)
    pool.create("a", values.shape, "u4", mode=0o644)[:] = values
    code = """
        with pool.open("a").read(pattern="random") as x:
            for k, j, i in np.random.default_rng(0).integers((5, 961, 961), size=(200, 3)):
                levels, rows, columns = np.ogrid[k : k + 8, j : j + 64, i : i + 64]
                expected = levels << 20 | rows << 10 | columns
                assert (x[k : k + 8, j : j + 64, i : i + 64] == expected).all()
        print(pool.account()["faults"])
    """
    assert int(stand_ins.run(0, code, uid=unprivileged)) < 120
