"""A view can be handed to anything, and any large allocation can spill.

`SALTPAN_FAULTS=user` leaves a program without kernel faults, as a user without privilege is.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from standins import COMMAND, MIB, noise

BIN = Path(sys.executable).parent


@pytest.fixture(params=["preloaded", "kernel faults"])
def run(request, monkeypatch, stand_ins, public_dir):
    """Runs code in `public_dir`, in a process that has only one of the two ways."""
    if request.param == "preloaded":
        monkeypatch.setenv("SALTPAN_FAULTS", "user")
    elif os.geteuid() == 0:
        monkeypatch.setenv("SALTPAN_PRELOAD", "none")
    else:
        pytest.skip("only root is sure to have kernel faults")

    def run(code):
        printed = stand_ins.run(1, f"os.chdir(sys.argv[1])\nif True:{code}", public_dir)
        assert stand_ins.total("oom_kills") == 0
        return printed

    return run


def test_a_view_larger_than_memory_goes_to_a_file_and_back(run, pool, public_dir):
    data = noise(0, 300 * MIB + 12345)
    pool.create("a", len(data), "u1")[:] = data
    run("""
        with pool.open("a").read() as x:
            x.tofile("raw")
        with pool.create("b", x.shape, "u1").write() as y, open("raw", "rb", buffering=0) as file:
            assert file.readinto(y) == y.nbytes
    """)
    assert np.array_equal(np.fromfile(public_dir / "raw", "u1"), data)
    assert np.array_equal(pool.open("b")[:], data)


def test_a_stream_knows_its_place_after_a_large_write(run, pool, public_dir):
    data = noise(0, 40 * MIB)
    pool.create("a", len(data), "u1")[:] = data
    run("""
        with pool.open("a").read() as x, open("raw", "wb") as file:
            for _ in range(2):
                file.write(b"head")
                x.tofile(file)
            assert file.tell() == 2 * (4 + len(x))
    """)
    assert (public_dir / "raw").read_bytes() == 2 * (b"head" + data.tobytes())


def test_every_kind_of_read_and_write_works_on_views(run, pool):
    data = noise(0, 24 * MIB + 3)
    pool.create("a", len(data), "u1")[:] = data
    ways = run("""
        import socket, threading
        def halves(x):
            return [x[:5], bytearray(), x[5 : 3 << 20], x[3 << 20 :]]
        def through_file(write, read):
            def way(x, y):
                file = os.open("file", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
                assert write(file, x) == len(x)
                os.lseek(file, 0, os.SEEK_SET)
                assert read(file, y) == len(y)
            return way
        def through_socket(send, receive):
            def way(x, y):
                ours, theirs = socket.socketpair()
                threading.Thread(target=send, args=[ours, x]).start()
                while len(y):
                    y = y[receive(theirs, y) :]
            return way
        def read_at_7(file, y):
            return os.preadv(file, halves(y), 7)
        WAIT = socket.MSG_WAITALL
        ways = [
            through_file(os.write, lambda f, y: os.readv(f, halves(y))),
            through_file(lambda f, x: os.writev(f, halves(x)), lambda f, y: os.preadv(f, [y], 0)),
            through_file(lambda f, x: os.pwrite(f, x, 7), read_at_7),
            through_file(lambda f, x: os.pwritev(f, halves(x), 7), read_at_7),
            through_socket(socket.socket.sendall, socket.socket.recv_into),
            through_socket(socket.socket.sendall, lambda s, y: s.recv_into(y, 0, WAIT)),
            through_socket(lambda s, x: s.sendmsg(halves(x)), lambda s, y: s.recvmsg_into([y])[0]),
            through_socket(socket.socket.sendall, lambda s, y: s.recvfrom_into(y)[0]),
            through_socket(socket.socket.sendall, lambda s, y: os.readv(s.fileno(), [y])),
        ]
        a = pool.open("a")
        for number, way in enumerate(ways):
            out = pool.create(f"out/{number}", a.shape, "u1")
            with pool.transaction(a.read(), out.write()) as (x, y):
                way(x, y)
        print(len(ways))
    """)
    assert [np.array_equal(pool.open(name)[:], data) for name in pool.list("out")] == [True] * int(
        ways
    )


def test_netcdf_and_hdf5_write_views_and_read_into_them(run, pool):
    data = noise(0, 64 * MIB).view("i4").reshape(16, 1024, 1024)
    pool.create("a", data.shape, "i4")[:] = data
    run("""
        import h5py
        a = pool.open("a")
        with a.read() as x, h5py.File("a.h5", "w") as file:
            file["a"] = x
        with pool.create("from-hdf5", a.shape, "i4").write() as y, h5py.File("a.h5") as file:
            file["a"].read_direct(y)
    """)
    run("""
        import netCDF4, xarray
        a = pool.open("a")
        with a.read() as x:
            xarray.DataArray(x, dims=["t", "y", "x"], name="a").to_netcdf("a.nc")
        with pool.create("from-netcdf", a.shape, "i4").write() as y, netCDF4.Dataset("a.nc") as f:
            y[:] = f["a"][:]
    """)
    assert np.array_equal(pool.open("from-hdf5")[:], data)
    assert np.array_equal(pool.open("from-netcdf")[:], data)


DIRECT_IO = """
    with pool.create("b", 64 << 20, "u1").write() as y:
        assert os.readv(os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), [y]) == len(y)
"""


def test_direct_io_is_right_with_the_library(stand_ins, pool, public_dir):
    noise(0, 64 * MIB).tofile(public_dir / "raw")
    stand_ins.run(0, DIRECT_IO, public_dir / "raw")
    assert np.array_equal(pool.open("b")[:], noise(0, 64 * MIB))


def test_direct_io_is_loud_with_kernel_faults_alone(
    stand_ins, second_user, public_dir, monkeypatch
):
    """The disk would fill pages that the pager has already saved, and given to other bytes."""
    monkeypatch.setenv("SALTPAN_PRELOAD", "none")
    noise(0, 64 * MIB).tofile(public_dir / "raw")
    program = stand_ins.start(0, DIRECT_IO, public_dir / "raw")
    assert program.wait() == -signal.SIGBUS
    assert "saltpan exec" in program.stderr.read()


@pytest.mark.parametrize(
    "call",
    [
        "x.tofile('raw')",
        "open('raw', 'wb', buffering=0).write(x[1 << 24 :])",
        "import h5py; h5py.File('a.h5', 'w')['a'] = x",
        "import netCDF4; (f := netCDF4.Dataset('a.nc', 'w')).createDimension('x', len(x)); "
        "f.createVariable('a', 'u1', 'x', fill_value=False)[:] = x",
    ],
)
def test_with_neither_the_failure_names_saltpan_and_the_remedy(
    stand_ins, pool, public_dir, monkeypatch, call
):
    monkeypatch.setenv("SALTPAN_PRELOAD", "none")
    monkeypatch.setenv("SALTPAN_FAULTS", "user")
    pool.create("a", 200 * MIB, "u1")[:] = 1
    code = f"os.chdir(sys.argv[1])\nwith pool.open('a').read() as x: {call}"
    program = stand_ins.start(0, code, public_dir)
    assert program.wait() != 0
    assert "saltpan exec -- PROGRAM" in program.stderr.read()


@pytest.mark.parametrize(
    ("faults", "preload", "prefix", "words"),
    [
        ("user", "", [COMMAND, "exec", "--"], "works through the preloaded library"),
        ("user", "", [], "start programs with `saltpan exec`"),
        ("user", "none", [], "fails unless they are pinned"),
        ("", "", [], "through kernel faults"),
    ],
)
def test_doctor_says_which_is_in_force(stand_ins, faults, preload, prefix, words):
    if not faults and os.geteuid() != 0:
        pytest.skip("only root is sure to have kernel faults")
    env = stand_ins.env | {"SALTPAN_FAULTS": faults, "SALTPAN_PRELOAD": preload}
    done = subprocess.run([*prefix, COMMAND, "doctor"], env=env, capture_output=True, text=True)
    assert words in done.stdout


def test_the_library_works_for_a_user_without_privilege(stand_ins, pool, unprivileged, public_dir):
    pool.create("a", 64 * MIB, "u1", mode=0o644)[:] = noise(0, 64 * MIB)
    code = """
        import ctypes
        with pool.open("a").read() as x:
            x.tofile(sys.argv[1])
            # The same call, behind the library's back, shows that the kernel does not wait.
            file = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        with pool.open("a").read() as x:
            libc = ctypes.CDLL("libc.so.6")
            print(libc.write(file, ctypes.c_void_p(x[40 << 20 :].ctypes.data), 4096))
    """
    written = stand_ins.run(0, code, public_dir / "raw", uid=unprivileged)
    assert np.array_equal(np.fromfile(public_dir / "raw", "u1", 64 * MIB), noise(0, 64 * MIB))
    assert written == "-1" or Path("/proc/sys/vm/unprivileged_userfaultfd").read_text() == "1\n"


def test_numba_spills_and_a_forked_child_can_too(stand_ins, pool):
    code = """
        import numba
        @numba.njit
        def total(count):
            made = np.ones(count)
            return (made + 1).sum()
        assert total(40 << 20) == 80 << 20
        if (child := os.fork()) == 0:
            os._exit(int(total(40 << 20) != 80 << 20))
        assert os.waitpid(child, 0)[1] == 0
    """
    stand_ins.run(0, code)
    assert stand_ins.total("oom_kills") == 0


def test_python_objects_spill_and_grow(stand_ins, pool, unprivileged):
    code = """
        grown, kept = bytearray(), [bytes([n]) * (20 << 20) for n in range(15)]
        for n in range(300):
            grown += bytes([n % 256]) * (1 << 20)
        assert all(grown.count(n % 256, n << 20, (n + 1) << 20) == 1 << 20 for n in range(300))
        del grown[1000:]
        assert grown == bytes(1000)
        assert all(each.count(n) == 20 << 20 for n, each in enumerate(kept))
    """
    stand_ins.run(0, code, uid=unprivileged)
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.usefixtures("all_spilled")
def test_a_spill_that_is_freed_in_time_is_never_written(start_pool, unprivileged):
    stand_ins = start_pool(3)  # A node that has just had a large program holds memory back.
    code = """
        block = np.random.default_rng(0).bytes(1 << 20)
        for turn in range(20):
            assert len(block * 48) == 48 << 20
    """
    before = stand_ins.counters("flash_written_bytes")[0]
    stand_ins.run(0, code, uid=unprivileged)
    assert stand_ins.counters("flash_written_bytes")[0] - before < 8 * MIB


@pytest.mark.parametrize(("mode", "mib"), [("ab", 3), ("wb", 3), ("wb", 20)])
def test_records_that_are_written_to_one_file_stay_whole(
    stand_ins, pool, unprivileged, public_dir, mode, mib
):
    records = np.repeat(np.arange(4, dtype="u1"), mib * MIB).reshape(4, -1)
    pool.create("records", records.shape, "u1", mode=0o644)[:] = records
    code = """
        import threading
        def write(record):
            for _ in range(3):
                assert os.write(file.fileno(), record) == len(record)
        with pool.open("records").read() as x, open(sys.argv[1], sys.argv[2]) as file:
            threads = [threading.Thread(target=write, args=[record]) for record in x]
            [thread.start() for thread in threads]
            [thread.join() for thread in threads]
    """
    stand_ins.run(0, code, public_dir / "log", mode, uid=unprivileged)
    written = np.fromfile(public_dir / "log", "u1").reshape(12, -1)
    assert (written == written[:, :1]).all()
    assert sorted(written[:, 0]) == sorted([0, 1, 2, 3] * 3)


@pytest.mark.parametrize(
    "call",
    [
        "c.setvbuf(file, at(y), 0, len(y)); assert c.fread(few, 1, 9, file) == 9; c.fclose(file)",
        "c.fseek(file, 0, 0); assert c.fputs(at(x), file) >= 0; assert c.ftell(file) == len(x) - 1",
        "assert c.fprintf(file, b'%s', at(x)) == len(x) - 1",
        "assert c.getrandom(at(y), len(y), 0) == len(y) and y[-99:].any()",
    ],
    ids=["setvbuf", "fputs", "fprintf", "getrandom"],
)
def test_the_c_librarys_own_system_calls_work(stand_ins, pool, unprivileged, public_dir, call):
    text = np.append(np.full(40 * MIB, ord("a"), "u1"), np.uint8(0))
    pool.create("text", text.shape, "u1", mode=0o644)[:] = text
    text.tofile(public_dir / "text")
    (public_dir / "text").chmod(0o666)
    code = f"""
        import ctypes
        c, few = ctypes.CDLL(None), ctypes.create_string_buffer(9)
        c.fopen.restype = ctypes.c_void_p
        file = ctypes.c_void_p(c.fopen(sys.argv[1].encode(), b"r+"))
        def at(array):
            return ctypes.c_void_p(array.ctypes.data)
        with pool.open("text").read() as x, pool.create("y", 30 << 20, "u1").write() as y:
            {call}
    """
    stand_ins.run(0, code, public_dir / "text", uid=unprivileged)


PASS_ROWS = """
import sys, numpy as np, saltpan
from mpi4py import MPI
comm, pool = MPI.COMM_WORLD, saltpan.connect()
first = comm.rank == 0
def halves(row):
    return np.split(row, 2)
def send(row):
    comm.Send(row, 1) if first else comm.Recv(row, 0)
def short_message(row):
    comm.Ssend(halves(row)[1], 1) if first else comm.Recv(halves(row)[1], 0)
    comm.Send(halves(row)[0], 1) if first else comm.Recv(row, 0)
def requests(row):
    start = comm.Isend if first else comm.Irecv
    return [start(half, int(first), tag) for tag, half in enumerate(halves(row))]
def wait_all(row):
    MPI.Request.Waitall(requests(row))
def test_and_wait(row):
    one, other = requests(row)
    while not other.Test():
        pass
    one.Wait()
def interleaved(row):
    comb = MPI.BYTE.Create_vector(len(row) // 256, 128, 256).Commit()
    start = comm.Isend if first else comm.Irecv
    MPI.Request.Waitall([start([row[128 * odd :], 1, comb], int(first), odd) for odd in (0, 1)])
def broadcast(row):
    comm.Bcast(row, 0)
def reduce(row):
    comm.Reduce(row if first else MPI.IN_PLACE, None if first else row, MPI.BOR, 1)
def gather(row):
    comm.Gather(halves(row)[0] if first else MPI.IN_PLACE, None if first else row, 1)
    comm.Scatter(row if first else None, MPI.IN_PLACE if first else halves(row)[1], 0)
def lists(row):
    part = len(row) // 4
    parts = [row, [part, 3 * part]]
    comm.Gatherv(row[:part] if first else MPI.IN_PLACE, None if first else parts, 1)
    comm.Scatterv(parts if first else None, MPI.IN_PLACE if first else row[part:], 0)
ways = [send, short_message, wait_all, test_and_wait, interleaved, broadcast, reduce, gather, lists]
with pool.open("in").read() if first else pool.open("out").write() as rows:
    for way, row in zip(ways, rows):
        way(row)
"""


def pass_rows(stand_ins, pool, shape, check=True, **settings):
    """Rank 0 sends each row of a view into a view of rank 1's, each by another call."""
    data = noise(0, shape[0] * shape[1]).reshape(shape)
    pool.create("in", shape, "u1")[:] = data
    out = pool.create("out", shape, "u1")

    def rank(node):
        return ["-n", "1", COMMAND, "exec", f"--node={node}", "--", sys.executable, "-c", PASS_ROWS]

    command = [BIN / "mpiexec", *rank(0), ":", *rank(1)]
    env = stand_ins.env | {"SALTPAN_FAULTS": "user"} | settings
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=400)
    if check:
        assert done.returncode == 0, done.stdout + done.stderr
        assert (out[:] == data).all(axis=1).tolist() == [True] * len(data)
        assert stand_ins.total("oom_kills") == 0
    return done


@pytest.mark.parametrize(
    "settings",
    [
        {"MPIR_CVAR_CH4_CMA_ENABLE": "1"},
        {"MPIR_CVAR_CH4_CMA_ENABLE": "1", "SALTPAN_FAULTS": ""},
        {
            "MPIR_CVAR_CH4_CMA_ENABLE": "0",
            "SALTPAN_FAULTS": "",
            "SALTPAN_PRELOAD": "none",
            "UCX_TLS": "tcp",
            "MPIR_CVAR_NOLOCAL": "1",
        },
    ],
    ids=["preloaded", "both", "kernel faults over TCP"],
)
def test_mpi_passes_views(stand_ins, pool, settings):
    if "SALTPAN_PRELOAD" in settings and os.geteuid() != 0:
        pytest.skip("only root is sure to have kernel faults")
    pass_rows(stand_ins, pool, (9, 12 * MIB), **settings)


def test_mpi_passes_a_view_larger_than_memory(stand_ins, pool):
    pass_rows(stand_ins, pool, (1, 300 * MIB))


@pytest.mark.usefixtures("all_spilled")
def test_a_librarys_constructor_may_make_the_first_large_allocation(stand_ins, pool, public_dir):
    """The loader holds a lock meanwhile, which the threads that serve a spill need to start."""
    source = """
        #include <stdlib.h>
        #include <string.h>
        char *kept;
        __attribute__((constructor)) static void start(void) {
            memset(kept = malloc(40 << 20), 1, 40 << 20);
        }
    """
    library = public_dir / "greedy.so"
    compile = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compile, input=source, text=True, check=True)
    assert stand_ins.start(0, "import ctypes; ctypes.CDLL(sys.argv[1])", library).wait(60) == 0
