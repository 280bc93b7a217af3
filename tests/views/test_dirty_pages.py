"""Under cgroup v1, a program can be killed for dirty pages beyond the budget's slack of 32 MiB."""

import subprocess

import pytest

from standins import MIB

_DIRTY_MIB = """
        import ctypes, threading
        c = ctypes.CDLL(None)
        def dirty_mib(path):
            whole, pages, cachestat = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)(), 451
            with open(path) as file:
                failed = c.syscall(cachestat, file.fileno(), whole, pages, 0)
            return -1 if failed else pages[1] * os.sysconf("SC_PAGE_SIZE") >> 20
"""

_CALLS = {
    "write": "os.write(file.fileno(), x)",
    "writev": "os.writev(file.fileno(), [x[:999], x[999:]])",
    "pwrite": "os.pwrite(file.fileno(), x, 0)",
    "pwritev": "os.pwritev(file.fileno(), [x[:999], x[999:]], 0)",
    "pwritev2": "os.pwritev(file.fileno(), [x[:999], x[999:]], -1)",
    "fwrite": "x.tofile(file)",
}


def check_dirty(printed):
    if int(printed) < 0:
        pytest.skip("this kernel does not count a file's dirty pages")
    assert int(printed) <= 16


@pytest.fixture(params=["plain", "overlay"])
def folders(request, public_dir):
    """A folder to write in, and the one whose files have the pages."""
    if request.param == "plain":
        yield public_dir, public_dir
        return
    layers = {name: public_dir / name for name in ("lowerdir", "upperdir", "workdir")}
    for folder in layers.values():
        folder.mkdir()
    merged, options = public_dir / "merged", ",".join(f"{k}={v}" for k, v in layers.items())
    mount = ["mount", "--mkdir", "-t", "overlay", "-o", options, "overlay", merged]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount an overlay here")
    yield merged, layers["upperdir"]
    subprocess.run(["umount", "--lazy", merged], check=True)


@pytest.mark.parametrize("call", _CALLS)
def test_each_call_writes_a_large_view_back_as_it_goes(stand_ins, pool, folders, call):
    content = bytes(range(251)) * (24 * MIB // 251)
    pool.create("a", len(content), "u1")[:] = memoryview(content)
    code = f"""{_DIRTY_MIB}
        with pool.open("a").read() as x, open(sys.argv[1], "wb") as file:
            {_CALLS[call]}
            print(dirty_mib(sys.argv[2]))
    """
    printed = stand_ins.run(0, code, *(folder / "log" for folder in folders))
    assert (folders[0] / "log").read_bytes() == content
    check_dirty(printed)


def test_the_copy_of_an_append_is_written_back_as_it_fills(stand_ins, pool, folders):
    """A pipe holds the call still, at the moment when the copy is complete."""
    content = bytes(range(251)) * (28 * MIB // 251)
    pool.create("a", len(content), "u1")[:] = memoryview(content)
    code = f"""{_DIRTY_MIB}
        os.environ["TMPDIR"], (source, sink) = sys.argv[1], os.pipe()
        with pool.open("a").read() as x, open(source, "rb") as pipe:
            threading.Thread(target=os.pwritev, args=[sink, [x], -1, os.RWF_APPEND]).start()
            pipe.peek()
            with open("/proc/self/smaps") as maps:
                copy = maps.read().split(sys.argv[1] + "/#")[1].partition("VmFlags")[0]
            dirty_kib = [line.split()[1] for line in copy.splitlines() if "_Dirty" in line[6:]]
            print(sum(map(int, dirty_kib)) >> 10)
            assert all(pipe.read(251 << 10) == bytes(x[at : at + (251 << 10)])
                       for at in range(0, len(x) - (251 << 10), 251 << 10))
            pipe.read(len(x) % (251 << 10))
    """
    check_dirty(stand_ins.run(0, code, folders[0]))


@pytest.mark.open_bug("CL45", cases=["append"], raises=AssertionError, shows="often")
@pytest.mark.parametrize(
    "work",
    ["os.write(file.fileno(), x)", "[os.write(file.fileno(), row) for row in x]"],
    ids=["append", "rows"],
)
def test_a_file_never_has_many_dirty_pages(start_pool, public_dir, work):
    """The node is large, so that nothing is killed."""
    code = f"""{_DIRTY_MIB}
        array, most = pool.create("a", (48, 1 << 20), "u1"), -1
        array[:] = 7
        with array.read() as x, open(sys.argv[1], "ab") as file:
            (writer := threading.Thread(target=lambda: {work})).start()
            while writer.is_alive():
                most = max(most, dirty_mib(sys.argv[1]))
        print(most)
    """
    check_dirty(start_pool(1, memory="1GiB").run(0, code, public_dir / "log"))
