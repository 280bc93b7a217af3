"""One user of a pool cannot read, change or stop what belongs to another (docs/security.md)."""

import contextlib
import ctypes
import errno
import functools
import os
import re
import resource
import shutil
import socket
import stat
import struct
import subprocess
import sys
import textwrap
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import saltpan
import standins
from standins import COMMAND, MIB, Program, noise, wait_until

VICTIM = 65533
_LOCAL_RS = Path(standins.__file__).parent.parent / "crates/saltpan-proto/src/local.rs"
PROTOCOL = int(re.search(r"PROTOCOL: u32 = (\d+)", _LOCAL_RS.read_text())[1])

# The interpreter may live where only root can look, so the user changes after the imports.
_CONSOLE = r"""
import ctypes, mmap, os, resource, socket, struct, sys, threading, time, traceback
import concurrent.futures.thread, encodings.idna, hashlib, json, select
import numpy as np, numpy.ma, saltpan, saltpan.housekeeping
{imports}
os.setgroups([]); os.setgid({uid}); os.setuid({uid}); os.umask({umask})
ctypes.CDLL(None).prctl(4, 1)

def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)

def frame(*numbers):
    body = b"".join(map(varint, numbers))
    return struct.pack("<I", len(body)) + body

HELLO, BEGIN, SPILL, LOAD, PROTOCOL = 0, 5, 7, 9, {protocol}

class Raw:
    "A connection that speaks proto/local.rs by itself."
    def __init__(self, path={socket!r}):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(15)
        self.socket.connect(path)
        self.post(HELLO, PROTOCOL)
        _, (self.cache, self.workspace), _, _ = socket.recv_fds(self.socket, 4096, 2)
    def post(self, *call):
        self.socket.sendall(frame(0, 1, *call))
    def call(self, *call):
        "Whether it succeeded."
        self.post(*call)
        while True:
            (length,) = struct.unpack("<I", self.socket.recv(4, socket.MSG_WAITALL))
            answer = self.socket.recv(length, socket.MSG_WAITALL)
            if answer[0] == 0:
                return answer[2] == 0

pool = saltpan.connect({dir!r}, node={node}) if {dir!r} else None
while line := sys.stdin.readline():
    *statements, last = eval(line).strip().splitlines()
    try:
        try:
            last = compile(last, "", "eval")
        except SyntaxError:
            statements, last = [*statements, last], "None"
        exec("\n".join(statements))
        print(repr(str(eval(last))))
    except Exception as error:
        traceback.print_exc()
        print(repr(type(error).__name__))
"""
_SLIPS = ("AttributeError", "ImportError", "KeyError", "LookupError", "NameError", "SyntaxError")
XARRAY = "import xarray as xr, dask.array, saltpan.xarray; xr.backends.list_engines()"


class User:
    """Runs code as an unprivileged user, outside the node's memory cap as on a real machine.

    Gives the value of the last line, or the name of an error.
    """

    def __init__(self, uid, dir, node, socket, imports, umask):
        source = _CONSOLE.format(
            uid=uid,
            dir=dir,
            node=node,
            socket=socket,
            imports=imports,
            umask=umask,
            protocol=PROTOCOL,
        )
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.program = Program([sys.executable, "-u", "-c", source], **pipes)

    def tell(self, code):
        self.program.tell(repr(textwrap.dedent(code)))

    def hear(self):
        heard = eval(self.program.stdout.readline() or "'(the program ended)'")
        assert heard not in _SLIPS, "the test's own code is wrong"
        return heard

    def __call__(self, code):
        self.tell(code)
        return self.hear()


@pytest.fixture
def as_user(second_user):
    """`as_user(stand_ins, uid)` gives a `User`."""
    with contextlib.ExitStack() as users:

        def start(stand_ins, uid=second_user, node=0, imports="", umask=0o022, socket=None):
            dir = str(stand_ins.dir) if stand_ins else ""
            user = User(uid, dir, node, socket or f"{dir}/run/node-{node}.sock", imports, umask)
            users.enter_context(user.program)
            users.callback(user.program.kill)
            return user

        yield start


def within(seconds, work):
    """The result of `work`, its error, or "no answer"."""
    results = []

    def run():
        try:
            results.append(work())
        except Exception as error:
            results.append(error)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return results[0] if results else "no answer"


def capped(stand_ins):
    if "cgroup" not in (stand_ins.dir / "conf/node-0.toml").read_text():
        pytest.skip("the kernel does not enforce the memory cap here")
    return stand_ins


def is_running(stand_ins, node=0):
    return stand_ins.status()["nodes"][node]["answering"]


# Stopping a node, or filling the pool.

SEND_LINGERING_SOCKETS = """
    kept, listener = [], socket.create_server(("127.0.0.1", 0))
    def send_one(path):
        tcp = socket.create_connection(listener.getsockname())
        kept.append(listener.accept())
        tcp.setblocking(False)
        try:
            while tcp.send(bytes(1 << 16)): pass
        except BlockingIOError:
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", LINGERS, 60))
        kept.append(node := socket.socket(socket.AF_UNIX))
        node.connect(path)
        # The node has these to read first, and meanwhile its copy becomes the last one.
        node.sendall(frame(0, 1, HELLO, PROTOCOL) + frame(1, 0) * 20_000)
        try:
            socket.send_fds(node, [frame(1, 0)], [tcp.fileno()])
        except OSError:
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 0, 0))
        tcp.close()
    for _ in range(12):
        for path in PATHS:
            threading.Thread(target=send_one, args=[path], daemon=True).start()
        time.sleep(0.15)
"""


@pytest.mark.parametrize("lingers", [False, True], ids=["control", "lingering"])
def test_a_descriptor_that_a_program_sends_does_not_stop_its_node(start_pool, as_user, lingers):
    """The kernel closes a descriptor that came with a message in the thread that reads the message.
    Closing a TCP socket with SO_LINGER waits as long as its sender likes, so a few stop the
    node."""
    stand_ins = start_pool(3)
    array = stand_ins.connect(0).create("a", 4, "u1", mode=0o600)
    hostile = as_user(stand_ins)
    hostile(f"LINGERS, PATHS = {int(lingers)}, ['{stand_ins.dir}/run/node-0.sock']")
    assert hostile(SEND_LINGERING_SOCKETS) == "None"
    time.sleep(6)  # Longer than a lease.
    state = stand_ins.status()["nodes"][0]["state"]
    assert (state, within(12, lambda: array.__setitem__(0, 1))) == ("up", None)


def forget_so_passrights():
    """Makes that socket option unknown to this process and its children, as before Linux 6.16."""
    setsockopt = {"x86_64": 54, "aarch64": 208}[os.uname().machine]
    load, skip_unless, give = 0x20, 0x15, 0x06
    rules = [
        (load, 0, 0, 0),
        (skip_unless, 0, 3, setsockopt),
        (load, 0, 0, 32),
        (skip_unless, 0, 1, 83),
        (give, 0, 0, 0x50000 | errno.ENOPROTOOPT),
        (give, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    program = struct.pack("HP", len(rules), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), program) == 0  # A seccomp filter.


def test_nor_does_it_where_the_kernel_cannot_refuse_descriptors(start_pool, as_user):
    stand_ins = start_pool(3)
    stand_ins.command("down")
    subprocess.run([COMMAND, "up"], env=stand_ins.env, preexec_fn=forget_so_passrights, check=True)
    stand_ins.up()
    array = stand_ins.connect(0).create("a", 4, "u1", mode=0o600)
    hostile = as_user(stand_ins)
    assert hostile("socket.send_fds(Raw().socket, [b'x'], [2])") == "1"
    hostile(f"LINGERS, PATHS = 1, ['{stand_ins.dir}/run/node-0.sock']")
    assert hostile(SEND_LINGERING_SOCKETS) == "None"
    time.sleep(6)  # Longer than a lease.
    state = stand_ins.status()["nodes"][0]["state"]
    assert (state, within(12, lambda: array.__setitem__(0, 1))) == ("up", None)


@pytest.mark.parametrize("keeps", [False, True], ids=["control", "kept"])
def test_workspaces_that_outlive_their_connections_do_not_kill_the_node(start_pool, as_user, keeps):
    """Pages that the node has written in a workspace are charged to the node for as long as the
    program keeps the descriptor, but stop counting against its user when it hangs up."""
    stand_ins = capped(start_pool(1))
    as_user(stand_ins)(f"""
        for _ in range(50):
            node = Raw()
            node.call(SPILL, 1, 1 << 20)
            for slot in range(8):
                node.call(LOAD, 1, 0, 0, 1 << 20, slot)
            node.socket.close()
            if not {keeps}:
                os.close(node.workspace)
    """)
    assert stand_ins.counters("oom_kills") == [0] and is_running(stand_ins)


@pytest.mark.parametrize("touched_mib", [0, 256], ids=["control", "touched"])
def test_touching_the_holes_of_the_cache_does_not_kill_others(start_pool, as_user, touched_mib):
    """Reading a hole of the read-only cache gives it a page. The governor takes those for the
    cache's part of its cgroup, so it no longer sees the node's or the programs' memory, and
    overfills it."""
    stand_ins = capped(start_pool(1))
    array = stand_ins.connect().create("a", (400, MIB), "u1")
    for row in range(400):
        array[row] = noise(row, MIB)
    as_user(stand_ins)(f"""
        node = Raw()
        holes = mmap.mmap(node.cache, 256 << 20, prot=mmap.PROT_READ, offset=1 << 39)
        sum(holes[at] for at in range(0, {touched_mib} << 20, 4096))
    """)
    job = stand_ins.start(0, """
        own, array = np.ones(60 << 20, "u1"), pool.open("a")
        for _ in range(2):
            with array.read() as x:
                x.max()
    """)  # fmt: skip
    assert (job.wait(120), stand_ins.counters("oom_kills")) == (0, [0])


@pytest.mark.parametrize("hoarded", [0, 600], ids=["control", "hoarded"])
def test_unread_welcomes_do_not_keep_others_from_connecting(public_dir, as_user, hoarded):
    """Descriptors that the node has sent count against its RLIMIT_NOFILE until they are read, even
    after it has hung up. Beyond that limit it can welcome nobody, unless it runs as root."""
    command = shutil.copy(COMMAND, public_dir)
    (dir := public_dir / "pool").mkdir(0o755)
    os.chown(dir, VICTIM, VICTIM)

    def as_operator(*args):
        return subprocess.run(
            [command, "--pool", dir, *args],
            **{"user": VICTIM, "group": VICTIM, "extra_groups": [], "cwd": "/", "timeout": 60},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
            capture_output=True,
            text=True,
        )

    try:
        assert as_operator("up", "--nodes", "1").returncode == 0
        as_user(None)(f"""
            kept = [socket.socket(socket.AF_UNIX) for _ in range({hoarded})]
            for each in kept:
                each.connect("{dir}/run/node-0.sock")
                each.sendall(frame(0, 1, HELLO, PROTOCOL))
                each.shutdown(socket.SHUT_WR)
                (hung_up := select.poll()).register(each, select.POLLRDHUP)
                hung_up.poll(50)
        """)
        ping = as_operator("ping")
        assert ping.returncode == 0, ping.stderr
    finally:
        as_operator("down")


KEEP_PAGES = """
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    kept, (out, into) = [], os.pipe()
    def take(descriptor, most, offset=None):
        "Moves bytes into a socket that nobody reads, which keeps their pages if KEEPS."
        count = os.splice(descriptor, into, min(most, 1 << 16), offset)
        if not KEEPS:
            return len(os.read(out, count))
        if not kept or kept[-1][2] > 1 << 16:
            kept.append([*socket.socketpair(), 0])
        kept[-1][2] += os.splice(out, kept[-1][0].fileno(), count)
        return count
    node = Raw()
    node.socket.setblocking(True)
"""


@pytest.mark.parametrize("keeps", [False, True], ids=["control", "spliced"])
def test_answers_that_are_spliced_and_kept_do_not_kill_the_node(start_pool, as_user, keeps):
    """The pages of an answer are charged to the node until they are freed, but count against the
    user only until they have left the socket."""
    stand_ins = capped(start_pool(1))
    stand_ins.connect().create("a", 1, attrs={"text": "x" * 900_000})
    hostile = as_user(stand_ins)
    hostile(f"KEEPS = {keeps}")
    assert hostile(KEEP_PAGES) == "None"
    hostile("""
        for _ in range(350):
            node.post(2, 1, ord("a"))
            left = 0
            while left < 900_000:
                (left,) = struct.unpack("<I", node.socket.recv(4, socket.MSG_WAITALL))
                if left < 900_000:
                    node.socket.recv(left, socket.MSG_WAITALL)
            while left and (count := take(node.socket.fileno(), left)):
                left -= count
        None
    """)
    assert stand_ins.counters("oom_kills") == [0] and is_running(stand_ins)


@pytest.mark.parametrize("keeps", [False, True], ids=["control", "spliced"])
def test_a_workspace_that_is_spliced_and_kept_does_not_stop_others(start_pool, as_user, keeps):
    """The kernel does not say who keeps such pages, and the node is charged for them."""
    stand_ins = capped(start_pool(1))
    stand_ins.connect().create("a", 8 * MIB, "u1", mode=0o644)[:] = 1
    hostile = as_user(stand_ins)
    hostile(f"KEEPS = {keeps}")
    assert hostile(KEEP_PAGES) == "None"
    hostile("""
        node.call(SPILL, 1, 1 << 20)
        for _ in range(120):
            if not node.call(LOAD, 1, 0, 0, 1 << 20, 0):
                break
            for at in range(0, 1 << 20, 1 << 16):
                take(node.workspace, 1 << 16, at)
            mmap.mmap(node.workspace, 1 << 20).madvise(mmap.MADV_REMOVE)
        time.sleep(1)
    """)
    assert as_user(stand_ins, VICTIM)("pool.open('a')[:].sum()") == str(8 * MIB)


def test_a_cache_that_is_spliced_and_kept_does_not_stop_others(start_pool, as_user):
    """The pages stay charged to the node once they are evicted, even for another user's read."""
    stand_ins = capped(start_pool(1))
    for name in "ab":
        stand_ins.connect().create(name, 200 * MIB, "u1", mode=0o644)[:] = noise(1, 200 * MIB)
    hostile, victim = as_user(stand_ins), as_user(stand_ins, VICTIM)
    sweep = """
        with pool.open({!r}).read(sweeps=2) as x:
            total = x[::4096].sum()
        del x
        total
    """
    hostile("KEEPS = True")
    assert hostile(KEEP_PAGES) == "None"
    total = hostile(sweep.format("a"))
    assert hostile("""
        for at in range(0, 256 << 20, 1 << 16):
            take(node.cache, 1 << 16, at)
        None
    """) == "None"  # fmt: skip
    assert [victim(sweep.format(name)) for name in "bab"] == [total] * 3
    assert stand_ins.counters("oom_kills") == [0] and is_running(stand_ins)


def test_a_user_is_not_refused_for_pages_that_another_keeps(start_pool, as_user):
    """A busy user is blamed alike for what another keeps, and alone for any later rise while the
    other is idle, as for answers that the other leaves unread."""
    stand_ins = capped(start_pool(1))
    stand_ins.connect().create("a", 8 * MIB, "u1", mode=0o644)[:] = 1
    stand_ins.connect().create("b", 1, attrs={"text": "x" * 200_000})
    hostile, victim = as_user(stand_ins), as_user(stand_ins, VICTIM)
    victim("""
        own, done = pool.create("own", 32 << 20, "u1"), threading.Event()
        def work():
            while not done.is_set():
                own[:] = 1
                own[:]
        threading.Thread(target=work, daemon=True).start()
    """)
    hostile("KEEPS = True")
    hostile(KEEP_PAGES)
    hostile("""
        node.call(SPILL, 1, 1 << 20)
        for _ in range(70):
            node.call(LOAD, 1, 0, 0, 1 << 20, 0)
            for at in range(0, 1 << 20, 1 << 16):
                take(node.workspace, 1 << 16, at)
            mmap.mmap(node.workspace, 1 << 20).madvise(mmap.MADV_REMOVE)
            time.sleep(0.05)
        time.sleep(1)
        unread = []
        for _ in range(180):
            try: unread.append(Raw())
            except ValueError: break  # It may have no more connections.
            unread[-1].post(2, 1, ord("b"))
            time.sleep(0.01)
        time.sleep(1)
    """)
    assert victim("done.set()\npool.open('a')[:].sum()") == str(8 * MIB)


@contextlib.contextmanager
def unaccounted(stand_ins, mib):
    """Memory that the node is charged for, and that none of its programs is seen to hold."""
    grow = f"kept = [time.sleep(0.02) or b'x' * 2**20 for _ in range({mib})]"
    code = f"import time; {grow}; print(flush=True); input()"
    python = ["env", "-u", "LD_PRELOAD", sys.executable, "-S", "-c", code]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = [COMMAND, "exec", "--node", "0", "--", *python]
    with subprocess.Popen(command, env=stand_ins.env, **pipes) as process:
        try:
            assert process.stdout.readline()
            time.sleep(1)
            yield
        finally:
            process.kill()


# The node is then always at work for the user, so no moment has to be met.
LEAVE_UNREAD = """
    unread = [Raw() for _ in range(30)]
    for each in unread:
        each.post(2, 1, ord("b"))
    [each.socket.recv(1) for each in unread] and None
"""


def pool_with_a_long_answer(start_pool):
    stand_ins = capped(start_pool(1))
    stand_ins.connect().create("a", 8 * MIB, "u1", mode=0o644)[:] = 1
    stand_ins.connect().create("b", 1, attrs={"text": "x" * 100_000})
    return stand_ins


def test_a_rise_is_blamed_on_the_user_who_leaves_answers_unread(start_pool, as_user):
    stand_ins = pool_with_a_long_answer(start_pool)
    hostile, victim = as_user(stand_ins), as_user(stand_ins, VICTIM)
    assert [hostile(LEAVE_UNREAD), victim("None")] == ["None"] * 2
    with unaccounted(stand_ins, 80):
        assert victim("pool.open('a')[:].sum()") == str(8 * MIB)


@pytest.mark.parametrize(
    "when",
    [
        "before",
        pytest.param(
            "after", marks=pytest.mark.open_bug("SEC36", raises=AssertionError, shows="often")
        ),
    ],
)
def test_a_small_rise_of_another_cause_does_not_shift_the_blame(start_pool, as_user, when):
    """Both users are blamed for a large rise, and only the victim for a small one."""
    stand_ins = pool_with_a_long_answer(start_pool)
    hostile, victim = as_user(stand_ins), as_user(stand_ins, VICTIM)
    assert victim(LEAVE_UNREAD) == "None"
    with contextlib.ExitStack() as rises:
        if when == "before":
            rises.enter_context(unaccounted(stand_ins, 12))
        assert hostile(LEAVE_UNREAD) == "None"
        rises.enter_context(unaccounted(stand_ins, 70))
        if when == "after":
            hostile("unread.clear()\ntime.sleep(1)")
            rises.enter_context(unaccounted(stand_ins, 12))
        assert victim("pool.open('a')[:].sum()") == str(8 * MIB)


def test_many_mappings_of_one_users_cache_do_not_stall_others(start_pool, as_user):
    """Freeing a block visits every mapping of it, on the thread of whoever needs the room."""
    stand_ins = start_pool(1)
    for name in "ab":
        stand_ins.connect().create(name, 200 * MIB, "u1", mode=0o644)[:] = noise(1, 200 * MIB)
    hostile, victim = as_user(stand_ins), as_user(stand_ins, VICTIM)
    sweep = """
        started = time.monotonic()
        with pool.open({!r}).read(sweeps=2) as x:
            x[::4096].sum()
        del x
        time.monotonic() - started
    """
    hostile("""
        node, (mapped, done), (lives, end) = Raw(), os.pipe(), os.pipe()
        c_mmap = ctypes.CDLL(None).mmap
        for child in range(4):
            if os.fork() == 0:
                os.close(end)
                for nth in range(60_000):
                    c_mmap(None, ctypes.c_size_t(256 << 20), 1, 1, node.cache, ctypes.c_long(0))
                os.write(done, b"x")
                os._exit(len(os.read(lives, 1)))
        [os.read(mapped, 1) for child in range(4)]
    """)
    hostile(sweep.format("a"))
    beside = float(victim(sweep.format("b")))
    alone = max(float(victim(sweep.format(name))) for name in "ab")
    assert beside < 3 * alone + 3, (beside, alone)


def test_many_mappings_of_one_users_workspace_do_not_stall_others(start_pool, as_user):
    """The node maps 16 chunks of a workspace at most. To map another it waits for the file's lock,
    which a program holds while it frees pages, and holds the lock on its own mappings meanwhile."""
    stand_ins = start_pool(1)
    stand_ins.connect().create("a", MIB, "u1")[:] = 1
    hostile = as_user(stand_ins)

    def first_read_seconds():
        array, started = stand_ins.connect().open("a"), time.monotonic()
        array[:]
        return time.monotonic() - started

    alone = np.median([first_read_seconds() for _ in range(21)])
    hostile("""
        node, (mapped, done), (lives, end) = Raw(), os.pipe(), os.pipe()
        c_mmap, size = ctypes.CDLL(None).mmap, ctypes.c_size_t(1 << 20)
        for child in range(4):
            if os.fork() == 0:
                os.close(end)
                for nth in range(60_000):
                    c_mmap(None, size, 1, 1, node.workspace, ctypes.c_long(0))
                os.write(done, b"x")
                while not select.select([lives], [], [], 0)[0]:
                    mmap.mmap(node.workspace, 1 << 20).madvise(mmap.MADV_REMOVE)
                os._exit(0)
        [os.read(mapped, 1) for child in range(4)], node.call(SPILL, 1, 1 << 20)
        def load():
            for nth in range(1 << 30):
                node.call(LOAD, 1, 0, 0, 4096, 1 + 256 * (nth % 20))
        threading.Thread(target=load, daemon=True).start()
    """)
    beside = np.median([first_read_seconds() for _ in range(21)])
    assert beside < 3 * alone + 0.01, (beside, alone)


@contextlib.contextmanager
def running_node(stand_ins, *wrapper):
    """Starts node 0 as a machine's service does. `up` would move a stand-in to another port."""
    config = stand_ins.dir / "conf/node-0.toml"

    def answers():
        # A stopped pool of one node waits for its operator.
        stand_ins.command("resume", check=False)
        stand_ins.command("doubts", "accept", check=False)
        with contextlib.suppress(saltpan.Error):
            return stand_ins.connect().list() == []

    with subprocess.Popen([*wrapper, COMMAND, "node", "--config", config]) as node:
        try:
            wait_until(lambda: node.poll() is not None or answers(), "the node")
            assert node.poll() is None
            yield
        finally:
            node.kill()


@pytest.mark.open_bug("SEC29", raises=AssertionError)
def test_a_user_who_takes_a_nodes_port_does_not_keep_it_from_starting(start_pool, as_user):
    stand_ins = start_pool(3)
    config = stand_ins.dir / "conf/node-0.toml"
    port = re.search(r'address = ".*:(\d+)"', config.read_text())[1]
    hostile = as_user(stand_ins, node=1)
    stand_ins.kill(0)
    hostile(f"taken = socket.create_server(('127.0.0.1', {port}))")
    # As a machine's service starts it. `up` would move a stand-in to another port.
    with subprocess.Popen([COMMAND, "node", "--config", config]) as node:
        try:
            wait_until(lambda: node.poll() is not None or is_running(stand_ins), "the node")
            assert node.poll() is None
        finally:
            node.kill()


def test_no_user_can_take_the_port_of_a_node_that_is_installed_as_shipped(start_pool, as_user):
    deploy = Path(standins.__file__).parent.parent / "deploy"
    port = int(re.search(r'address = ".*:(\d+)"', (deploy / "node.toml").read_text())[1])
    if Path("/proc/sys/net/ipv4/ip_unprivileged_port_start").read_text() != "1024\n":
        pytest.skip("this machine does not keep the usual ports from its users")
    if not shutil.which("setpriv"):
        pytest.skip("needs setpriv")
    stand_ins, host = (
        start_pool(1),
        "127.{}.{}.{}".format(*np.random.default_rng().integers(1, 255, 3)),
    )
    config = stand_ins.dir / "conf/node-0.toml"
    stand_ins.kill(0)
    config.write_text(re.sub(r"127\.0\.0\.1:\d+", f"{host}:{port}", config.read_text()))
    stand_ins.command("renumber", "--new-key", "--config", config, f"0={host}:{port}")
    assert as_user(None)(f"socket.create_server({host, port})") == "PermissionError"

    def granted(setting):
        unit = (deploy / "systemd/saltpan.service").read_text()
        names = "".join(re.findall(f"^{setting}=(.*)", unit, re.MULTILINE)).split()
        return ",".join(["-all", *(name.replace("CAP_", "+").lower() for name in names)])

    ambient, bounding = granted("AmbientCapabilities"), granted("CapabilityBoundingSet")
    as_the_unit = ["setpriv", "--securebits=+noroot", "--no-new-privs", f"--inh-caps={ambient}"]
    as_the_unit += [f"--ambient-caps={ambient}", f"--bounding-set={bounding}"]
    with running_node(stand_ins, *as_the_unit):
        assert stand_ins.connect().create("a", 4).shape == (4,)


def test_a_user_who_takes_the_port_of_the_metrics_does_not_keep_a_node_from_starting(
    start_pool, as_user
):
    stand_ins, hostile = start_pool(1), as_user(None)
    stand_ins.kill(0)
    host = "127.{}.{}.{}".format(*np.random.default_rng().integers(1, 255, 3))
    port = int(hostile(f"(taken := socket.create_server({host, 0})).getsockname()[1]"))
    config = stand_ins.dir / "conf/node-0.toml"
    config.write_text(f'metrics = "{host}:{port}"\n{config.read_text()}')

    def is_served():
        with socket.socket() as scraper:
            return scraper.connect_ex((host, port)) == 0

    with running_node(stand_ins):
        hostile("taken.close()")
        wait_until(is_served, "the metrics")


@pytest.mark.parametrize("filled_mib", [1, 300], ids=["control", "filled"])
@pytest.mark.open_bug("SEC30", raises=AssertionError, shows="often")
def test_a_user_who_enters_a_stand_ins_cap_cannot_get_it_killed(start_pool, as_user, filled_mib):
    """Under cgroup v1 anyone may enter, for `saltpan exec`. The kernel kills the process with the
    most memory, and the pages of a file in memory count for no process."""
    stand_ins = capped(start_pool(1))
    cgroup = re.search(r'cgroup = "(.*)"', (stand_ins.dir / "conf/node-0.toml").read_text())[1]
    as_user(stand_ins)(f"""
        file = os.memfd_create("filled")
        enter = "echo 0 > {cgroup}/cgroup.procs && exec head -c {filled_mib}M /dev/zero"
        os.system(f"{{enter}} >&{{os.dup2(file, 9)}}")
    """)
    assert is_running(stand_ins)


@pytest.mark.parametrize("call", ["read", "locate"])
@pytest.mark.parametrize("written", ["slab", "tile"])
def test_steps_through_a_tile_do_not_kill_the_node(start_pool, as_user, written, call):
    """For a range with steps, the node lists every run that it takes from a tile, at 32 bytes each
    and outside any budget: 32 MiB for a block of bytes, and 128 MiB to locate. "slab" is the
    control."""
    stand_ins = capped(start_pool(3))
    array = stand_ins.connect().create("a", (16384, 8192), "u1", mode=0o644)
    index = {"slab": np.s_[:, :], "tile": np.s_[:, 1:]}[written]
    array[index] = noise(1, 128 * MIB).reshape(array.shape)[index]
    work = {"read": "array[rows, first::2].shape", "locate": "array.locate(np.s_[:, ::2])"}[call]
    as_user(stand_ins)(f"""
        array, parts = pool.open("a"), [np.s_[at : at + 1024] for at in range(0, 16384, 1024)]
        with concurrent.futures.ThreadPoolExecutor(16) as threads:
            for first in range({8 if call == "read" else 1}):
                list(threads.map(lambda rows: {work}, parts))
    """)
    assert stand_ins.counters("oom_kills") == [0, 0, 0] and is_running(stand_ins)


@pytest.mark.parametrize("tiles", [0, 4], ids=["control", "tiles"])
def test_a_write_with_steps_on_a_vast_array_does_not_stop_the_node(start_pool, as_user, tiles):
    """Before such a write over tiles, `flatten` looks at every 4 MiB of the range in a loop that
    never yields. A few begins take all the node's threads for hours, even once their program has
    gone."""
    stand_ins = start_pool(3)
    hostile = as_user(stand_ins)
    hostile(f"""
        arrays = [pool.create(f"vast/{{n}}", (1 << 17, 1 << 21, 1 << 21), "u1") for n in range(8)]
        for array in arrays:
            for n in range({tiles}):
                array[0, :512, 1024 * n : 1024 * n + 512] = 1
        time.sleep(1.5)
        for array in arrays:
            begin = array.write(np.s_[::2]).copying().__enter__
            threading.Thread(target=begin, daemon=True).start()
        time.sleep(2)
    """)
    hostile.program.kill()
    time.sleep(6)  # Longer than a lease.
    state = stand_ins.status()["nodes"][0]["state"]
    assert (state, within(12, lambda: stand_ins.connect(0).create("a", 4).shape)) == ("up", (4,))


@pytest.mark.parametrize("columns", [4, 4000], ids=["control", "columns"])
def test_a_read_with_steps_across_many_tiles_does_not_stop_the_node(start_pool, as_user, columns):
    """For each block, every tile in the range's box is walked run by run, with no yield, even if
    the steps miss it. Tiles of zeros cost nothing, so a few reads take all the threads for
    minutes."""
    stand_ins = start_pool(3)
    hostile = as_user(stand_ins)
    hostile(f"""
        array = pool.create("a", (1 << 22, 8192), "u1", fill_value=1)
        zeros = np.zeros(1 << 22, "u1")
        for at in range(0, {columns}, 500):
            odd = range(2 * at + 1, 2 * min(at + 500, {columns}), 2)
            with pool.transaction(*(array.write(np.s_[:, it]) for it in odd)).copying() as txn:
                for number in range(len(odd)):
                    txn.write_from(zeros, range=number)
        time.sleep(1.5)
        for at in range(0, 1 << 22, 1 << 19):
            index = np.s_[at : at + (1 << 19), ::8190]
            threading.Thread(target=array.__getitem__, args=[index], daemon=True).start()
            time.sleep(0.5)
    """)
    hostile.program.kill()
    time.sleep(6)  # Longer than a lease.
    state = stand_ins.status()["nodes"][0]["state"]
    assert (state, within(12, lambda: stand_ins.connect(0).create("b", 4).shape)) == ("up", (4,))


@pytest.mark.parametrize("case", ["control", "quota", "overlay"])
def test_one_commit_does_not_stall_the_directory_beyond_its_budget(start_pool, as_user, case):
    """`growth_bytes`, for a user with a quota, and `put_on_top` compare each of a commit's tiles
    with every run in its span, outside the entry's budget. All voters then stop for 8 to 20 s."""
    stand_ins = start_pool(5)
    hostile, array = as_user(stand_ins), stand_ins.connect(1).create("a", 4, "u1")
    if case == "quota":
        stand_ins.command("quota", hostile("os.getuid()"), "1GiB")
    assert (
        hostile(f"""
        array = pool.create("b", (2, *[3] * 16, 2048), "u1")
        for row in range(2):
            array[(row, *[np.s_[::2]] * 16, np.s_[:2])] = 1
        first, count = (1, 250) if {case == "overlay"} else (8, 1000)
        tiles = [(np.s_[:], *[np.s_[:2]] * 16, first + n) for n in range(count)]
        if {case == "overlay"}:
            for corner in np.ndindex(*[2] * 5):
                array[(0, *corner, *[0] * 11, np.s_[:1000])] = 1
            (other := array.write((0, *[0] * 16, 2047))).__enter__()
    """)
        == "None"
    )
    hostile.tell("with pool.transaction(*map(array.write, tiles)): pass")
    longest, until = 0, time.monotonic() + 8
    while (started := time.monotonic()) < until:
        while within(45, lambda: array.__setitem__(0, 1)) and time.monotonic() < started + 45:
            pass
        longest = max(longest, time.monotonic() - started)
    assert longest < 4, f"the voters worked for {stand_ins.counters('directory_cpu_us')} µs"


@pytest.mark.parametrize("keeps_a_byte", [False, True], ids=["control", "snapshot"])
def test_a_user_within_a_quota_cannot_fill_the_pool(start_pool, as_user, keeps_a_byte):
    """A user pays for the bytes that are mapped, but one byte keeps its whole extent, and an extent
    is not rewritten while a snapshot has a byte of its series. The pool fills, and blames another
    user."""
    stand_ins = start_pool(3, "--flash", "160MiB")
    victim, hostile = as_user(stand_ins, VICTIM, node=1), as_user(stand_ins)
    stand_ins.command("quota", hostile("os.getuid()"), "16MiB")
    write = "pool.create('{}', 8 << 20, 'u1').__setitem__(..., np.frombuffer(os.urandom(8 << 20), 'u1'))"
    assert victim(write.format("first")) == "None"
    hostile(f"""
        for n in range(30):
            {write.replace("'{}'", "str(n)")}
            array = pool.open(str(n))
            gaps = [np.s_[at + 1 : at + (1 << 19)] for at in range(0, 8 << 20, 1 << 19)]
            with pool.transaction(*map(array.write, gaps)):
                pass
            if {keeps_a_byte}:
                pool.create_snapshot(str(n), str(n))
            with array.write(np.s_[:1]):
                pass
            time.sleep(0.3)
    """)
    deadline = time.monotonic() + 30  # For compaction.
    while max(stand_ins.status()["held_bytes"].values()) > 48 * MIB and time.monotonic() < deadline:
        time.sleep(1)
    assert victim(write.format("second")) == "None", stand_ins.command("quota").stdout


def test_a_user_who_keeps_compaction_waiting_cannot_fill_the_pool(start_pool, as_user):
    """An extent is not rewritten while it goes on losing bytes, nor on a full pool while its owner
    has a batch open. So its dead bytes must count although no old version keeps them."""
    stand_ins = start_pool(3, "--flash", "160MiB")
    victim, hostile = as_user(stand_ins, VICTIM, node=1), as_user(stand_ins)
    stand_ins.command("quota", hostile("os.getuid()"), "16MiB")
    write = "pool.create('{}', 8 << 20, 'u1').__setitem__(..., np.frombuffer(os.urandom(8 << 20), 'u1'))"
    assert victim(write.format("first")) == "None"
    hostile(f"""
        (batch := pool.batch()).__enter__()
        arrays, starts = [], range(0, 8 << 20, 1 << 19)
        for n in range(30):
            {write.replace("'{}'", "str(n)")}
            arrays.append(pool.open(str(n)))
            kept = [(array, at + 30 - n) for array in arrays for at in starts]
            gaps = [array.write(np.s_[at : (at | (1 << 19) - 1) + 1]) for array, at in kept]
            with pool.transaction(*gaps):
                pass
            time.sleep(0.7)
    """)
    assert victim(write.format("second")) == "None", stand_ins.command("quota").stdout


@pytest.mark.parametrize("has_snapshot", [False, True], ids=["alone", "snapshot"])
@pytest.mark.open_bug("SEC31", cases=["snapshot"], raises=AssertionError)
def test_dead_bytes_do_not_take_a_user_past_their_quota(start_pool, as_user, has_snapshot):
    """The dead bytes of an extent that is over half live are not charged, and compaction cannot free
    them while a snapshot has that extent."""
    stand_ins = start_pool(3)
    hostile = as_user(stand_ins)
    stand_ins.command("quota", hostile("os.getuid()"), "16MiB")
    hostile(f"""
        for n in range(24):
            array = pool.create(str(n), (16, 1 << 16), "u1")
            array[:] = np.frombuffer(os.urandom(1 << 20), "u1").reshape(array.shape)
            with pool.transaction(array.write(np.s_[9:])):
                pass
            if {has_snapshot}:
                pool.create_snapshot(str(n), str(n))
        None
    """)
    with_copies = 3 * 17 * MIB
    wait_until(lambda: stand_ins.total("flash_used_bytes") <= with_copies, "compaction", 8)


# Hashes that are shared between users, of what a user chooses.

XXH3_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221"
    "b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
)
P1, P2, P4, WORD = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x85EBCA77C2B2AE63, 1 << 64


def words(data, at):
    return struct.unpack_from("<QQ", data, at)


def mix(data, at, key):
    (a, b), (c, d) = words(data, at), words(XXH3_SECRET, key)
    high, low = divmod((a ^ c) * (b ^ d), WORD)
    return high ^ low


def colliding_fill(fill, item_bytes, length):
    """An element of 80 bytes for which `Plan::key` of `length` unwritten bytes is that of
    `fill`."""

    def hashed(fill, item_bytes):
        return (
            struct.pack("<4Q", length, 0, length, len(fill))
            + fill
            + struct.pack("<QQ", item_bytes, 0)
        )

    def rounds(data):  # XXH3-128 of 17 to 128 bytes: what each round adds, and then flips.
        for n in reversed(range((len(data) - 1) // 32 + 1)):
            a, b = 16 * n, len(data) - 16 * (n + 1)
            adds = mix(data, a, 32 * n), mix(data, b, 32 * n + 16)
            yield adds, (sum(words(data, b)) % WORD, sum(words(data, a)) % WORD)

    theirs, ours = hashed(fill, item_bytes), hashed(b"\x42" * 80, 80)
    state = [len(theirs) * P1 % WORD, 0]
    for adds, flips in rounds(theirs):
        state = [(each + add) % WORD ^ flip for each, add, flip in zip(state, adds, flips)]
    # The digest depends on low + high, and on low * P1 + high * P4 + the length * P2.
    shift = (len(theirs) - len(ours)) * P2 // 4 * pow((P1 - P4) // 4, -1, WORD)
    state = [(state[0] + shift) % WORD, (state[1] - shift) % WORD]
    for adds, flips in reversed(list(rounds(ours))[1:]):
        state = [((each ^ flip) - add) % WORD for each, add, flip in zip(state, adds, flips)]
    # In the first round, a word that equals the secret's cancels its product.
    (a, _), (b, _) = words(XXH3_SECRET, 96), words(XXH3_SECRET, 112)
    first = a, (state[1] - a) % WORD, b, ((state[0] ^ len(ours) * P1 % WORD) - b) % WORD
    return ours[32:48] + struct.pack("<4Q", *first) + ours[80:112]


def test_another_users_fill_value_does_not_show_in_an_array(stand_ins, as_user):
    """The node's copies are shared by all users under an unkeyed XXH3 of the plan, which has the
    fill value in it. So a user can choose one that makes a private array's unwritten NaNs read as
    numbers."""
    victim, hostile = as_user(stand_ins, VICTIM), as_user(stand_ins)
    victim("array = pool.create('a', 80, 'f4', fill_value=np.nan, mode=0o600)")
    fill = colliding_fill(np.float32("nan").tobytes(), 4, 320)
    hostile(f"pool.create('b', 4, 'V80', fill_value=np.void({fill!r}))[:].shape")
    assert victim("np.unique(array[:])") == "[nan]"


@functools.cache
def log_header(magic, pool_id, offset):
    """That of an empty batch of the last generation there can be, at this offset of a file of the
    log."""
    fields = struct.pack("<4sHH5Q", magic, 3, 3, pool_id, WORD - 1, offset, 0, 0x2D06800538D394C2)
    sum_ = (48 * P1 + sum(mix(fields, *at) for at in [(0, 0), (32, 16), (16, 32), (16, 48)])) % WORD
    sum_ = (sum_ ^ sum_ >> 37) * 0x165667919E3779F9 % WORD
    return fields + struct.pack("<Q", sum_ ^ sum_ >> 32)


@pytest.mark.parametrize("magic", [b"spdr", b"SPDR"], ids=["control", "forged"])
def test_fill_values_are_not_taken_for_frames_of_the_directorys_log(start_pool, as_user, magic):
    """The log's files are reused, and a start looks for frames on every page that is left in them.
    Fill values that passed for frames would make every voter think its log damaged, so that the
    pool never started again."""
    stand_ins = start_pool(5)
    stand_ins.connect().create("saved", 4, "u1")[:] = 7
    hostile = as_user(stand_ins)

    # Where each fill value will lie in a Raft snapshot follows, within a page, from what is public.
    pool_id, count = int(hostile("pool.id"), 16), 250
    for n in range(count):
        start = 3 * 4096 + 500 + 17 * count + int(4143.5 * n) + n % 8
        places = (round((start + at) / 4096) * 4096 for at in range(0, 4088, 56))
        fill = bytes(n % 8) + b"".join(log_header(magic, pool_id, place) for place in places)
        hostile(f"pool.create('f/{n:04}', 0, 'V4096', fill_value=np.void({fill.ljust(4096)!r}))")
    hostile("pool.create_snapshot('s', 'f'), (filler := pool.create('filler', 0))")

    def generations():  # Only to stop at the same point in every run.
        files = [stand_ins.dir.glob(f"node-{node}/directory/directory-log-*") for node in range(5)]
        return [max(words(file.open("rb").read(32), 16)[0] for file in both) for both in files]

    def fill_the_log():
        before = generations()
        while any(now == then for now, then in zip(generations(), before)):
            hostile("filler.attrs['x'] = os.urandom(4000).hex()")

    fill_the_log()
    hostile("pool.delete_snapshot('s'), [pool.delete(name) for name in pool.list('f')]")
    fill_the_log()
    fill_the_log()
    hostile("pool.delete('filler')")

    stand_ins.command("down")
    up = stand_ins.command("up", check=False)
    assert up.returncode == 0, up.stderr
    assert (stand_ins.connect().open("saved")[:] == 7).all()


@pytest.mark.parametrize("is_forged", [False, True], ids=["control", "forged"])
def test_another_user_cannot_make_a_writer_raise_deadlock(stand_ins, as_user, is_forged):
    """A lock's owner is an invertible hash of a pid and of a number that the program chooses. So a
    user can hold and await their own array in the names of another's threads, and close a false
    cycle."""
    holder, waiter = as_user(stand_ins, VICTIM), as_user(stand_ins, VICTIM)
    hostile = as_user(stand_ins)

    def posing_as(user):
        def key(pid):
            seed = pid ^ int.from_bytes(pid.to_bytes(4, "little"), "big") << 32
            return ((words(XXH3_SECRET, 8)[0] ^ words(XXH3_SECRET, 8)[1]) - seed) % WORD

        pid = user.program.pid
        high, low = divmod(pid << 32 ^ key(pid) ^ key(hostile.program.pid), 1 << 32)
        return (low << 32 | high) + (not is_forged)

    holder("(held := pool.create('private', 4, mode=0o600).update()).__enter__()")
    hostile(f"""
        node, own = Raw(), pool.create('own', 4)._id
        write = lambda txn, thread: (BEGIN, txn, 1, own, 1, 0, 1, 0, 0, 0, thread, 0, 0, 0, 0, 0)
        node.call(*write(1, {posing_as(waiter)}))
        node.post(*write(2, {posing_as(holder)}))
    """)
    wait_until(lambda: len(stand_ins.status()["locks"]) == 3, "the locks")
    assert waiter("pool.open('private').update(timeout=1).__enter__()") == "Unavailable"


# Permissions that come from another user's array.

DATASET = "xr.Dataset({'temp': ('time', np.arange(4.0))})"


def test_a_name_taken_while_a_dataset_is_written_does_not_open_it_to_the_taker(stand_ins, as_user):
    """A new dataset takes its mode from whatever lies under its name when it is published, whoever
    owns that. So under umask 077 it comes out as 666, and the other user leaves no trace."""
    victim = as_user(stand_ins, VICTIM, imports=XARRAY, umask=0o077)
    hostile = as_user(stand_ins, node=1)
    victim.tell("""
        def slowly(values):
            while "go" not in pool: time.sleep(0.05)
            return values
        values = dask.array.arange(4.0, chunks=4).map_blocks(slowly, meta=np.empty(0))
        saltpan.xarray.write_dataset(xr.Dataset({'temp': ('time', values)}), 'results', pool=pool)
    """)
    wait_until(lambda: stand_ins.connect().list(".staging"), "the write to begin")
    hostile("pool.create('results/x', 0, 'u1', mode=0o666)")
    hostile("pool.create('go', 0)")
    victim.hear()
    hostile("pool.delete('results/x')")
    assert hostile("pool.open('results/temp')[:]") in ("PermissionDenied", "NotFound")


@pytest.mark.parametrize("planted", ["x", "temp"])
def test_adding_variables_does_not_hand_them_to_another_user(stand_ins, as_user, planted):
    """With mode="a", an array that another user has put under the name either gives the new
    variables its mode, or, if it has the variable's name, receives the values."""
    victim = as_user(stand_ins, VICTIM, imports=XARRAY, umask=0o077)
    hostile = as_user(stand_ins, node=1)
    hostile(f"pool.create('results/{planted}', 4, 'f8', dims=['time'], mode=0o666)")
    victim(f"saltpan.xarray.write_dataset({DATASET}, 'results', mode='a', pool=pool)")
    assert hostile("pool.open('results/temp')[:].tolist()") != "[0.0, 1.0, 2.0, 3.0]"


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_an_operators_restore_does_not_give_private_bytes_to_whoever_took_the_name(
    stand_ins, as_user, public_dir, source
):
    """The restored array gets the owner and the mode of the array that has its name now, and anyone
    can take the name of one that was deleted by mistake."""
    victim, hostile = as_user(stand_ins, VICTIM), as_user(stand_ins, node=1)
    victim("pool.create('mine/secret', 4, 'u1', mode=0o600).__setitem__(..., 7)")
    stand_ins.command("snapshot", "create", "nightly", "/")
    stand_ins.command("backup", "/", public_dir / "backup", "--snapshot", "nightly")
    victim("pool.delete('mine/secret')")
    hostile("pool.create('mine/secret', 1, 'u1')")
    options = {"snapshot": ["nightly"], "backup": [public_dir / "backup", "--overwrite"]}[source]
    stand_ins.command("restore", f"--{source}", *options, check=False)
    assert hostile("pool.open('mine/secret')[:].max()") != "7"


@pytest.mark.parametrize("how", ["deleted", "rewritten", "appended", "restored"])
def test_purge_reaches_an_array_that_was_replaced(stand_ins, as_user, how):
    """An array that a write or a restore replaces is renamed to `.staging/ID/old/0` and deleted, so
    `purge` no longer finds it by its name. It succeeds, and others go on reading the old bytes.
    "deleted" is the control."""
    owner, other = as_user(stand_ins, VICTIM, imports=XARRAY), as_user(stand_ins, node=1)
    owner("""
        def write(value, **options):
            dataset = xr.Dataset({'a': (('y', 'time'), np.full((2, 2), value, 'u1'))})
            saltpan.xarray.write_dataset(dataset, 'd', pool=pool, **options)
        write(1)
        pool.create_snapshot('clean', 'd')
        pool.open('d/a')[:] = 7
    """)
    assert other("pool.create_snapshot('theirs', 'd')['d/a'][:].max()") == "7"
    replace = {
        "deleted": "pool.delete('d/a')",
        "rewritten": "write(1, mode='w')",
        "appended": "write(1, append_dim='time'), pool.open('d/a').__setitem__(..., 1)",
        "restored": "saltpan.housekeeping.restore_snapshot(pool, 'clean')",
    }[how]
    assert owner(f"{replace}\npool.purge('d/a')") == "None"
    assert other("pool.open_snapshot('theirs')['d/a'][:].max()") != "7"


# Arrays under another user's prefix.


@pytest.mark.parametrize(
    "planted",
    [
        "pool.create('ocean/depth', 4, 'i8', dims=['depth']).__setitem__(..., [3, 2, 1, 0])",
        "pool.create('ocean/z', 0, attrs={'bounds': 'temp', 'units': 'days since 2000-01-01'})",
    ],
    ids=["coordinate", "bounds"],
)
def test_another_users_array_does_not_change_the_values_of_a_dataset(stand_ins, as_user, planted):
    """`open_dataset` takes in every array under the name, whoever owns it. So a user who may not
    write a dataset can give it a coordinate, or have its numbers decoded as dates."""
    victim, hostile = as_user(stand_ins, VICTIM, imports=XARRAY), as_user(stand_ins, node=1)
    victim("""
        dataset = xr.Dataset({'temp': ('depth', [20.0, 15.0, 10.0, 4.0])})
        saltpan.xarray.write_dataset(dataset, 'ocean', pool=pool)
    """)
    surface = "xr.open_dataset('ocean', engine='saltpan', pool=pool).temp.sel(depth=0).values"
    assert victim(surface) == "20.0"
    hostile(planted)
    assert victim(surface) in ("20.0", "PermissionDenied")


@pytest.mark.parametrize("call", ["open", "rewrite"])
def test_another_users_array_does_not_lock_an_owner_out_of_a_dataset(stand_ins, as_user, call):
    """One unreadable array under a dataset's name keeps its owner from opening, exporting,
    replacing or moving it, and only an operator can delete that array."""
    victim, hostile = as_user(stand_ins, VICTIM, imports=XARRAY), as_user(stand_ins, node=1)
    write = f"saltpan.xarray.write_dataset({DATASET}, 'ocean', mode='w', pool=pool)"
    assert victim(write) == "None"
    hostile("pool.create('ocean/x', 0, mode=0o600)")
    read = "xr.open_dataset('ocean', engine='saltpan', pool=pool).temp.values.tolist() and None"
    assert victim(read if call == "open" else write) == "None"


def test_a_user_who_may_not_write_a_dataset_cannot_stop_its_appends(stand_ins, as_user):
    """Appends take turns on a lock, which such a user would keep."""
    victim, hostile = as_user(stand_ins, VICTIM, imports=XARRAY), as_user(stand_ins, node=1)
    append = f"saltpan.xarray.write_dataset({DATASET}, 'ocean', pool=pool, append_dim='time')"
    assert victim(append.replace(", append_dim='time'", "")) == victim(append) == "None"
    hold = "(held := saltpan._locks.append_lock(pool, 'ocean')).__enter__()"
    assert hostile(hold) == "PermissionDenied"
    assert within(20, lambda: victim(append)) == "None"


POISONED = (
    "pool._connection().create(json.dumps({{'name': '{}', 'shape': [1], 'item_bytes': 1, 'fill': [], "
    "'dtype': '[' + '-' * 4000 + '1]', 'scratch': False, 'attrs': ''}}), 0o600)"
)


def test_one_users_staged_array_does_not_stop_everyones_imports(stand_ins, as_user):
    """Every import, dataset write and restore first opens all users' lockfiles. One with a dtype
    that Python's parser chokes on makes them all raise `RecursionError`, for a day."""
    victim, hostile = as_user(stand_ins, VICTIM, imports=XARRAY), as_user(stand_ins, node=1)
    hostile(POISONED.format(".staging/import-x"))
    assert victim(f"saltpan.xarray.write_dataset({DATASET}, 'ocean', pool=pool)") == "None"


@pytest.mark.parametrize("name", ["staging", ".staging"], ids=["control", "planted"])
@pytest.mark.parametrize("uid", [VICTIM, 0], ids=["same-user", "operator"])
def test_a_dataset_write_does_not_delete_those_that_are_under_way(stand_ins, as_user, uid, name):
    """`remove_abandoned` takes an array called `.staging`, which anyone can make, for a free
    lockfile, and deletes everything under it that its caller may: for an operator, every user's
    imports."""
    victim, hostile = as_user(stand_ins, VICTIM, imports=XARRAY), as_user(stand_ins, node=1)
    victim.tell("""
        def slowly(values):
            while "go" not in pool: time.sleep(0.05)
            return values
        values = dask.array.arange(4.0, chunks=4).map_blocks(slowly, meta=np.empty(0))
        saltpan.xarray.write_dataset(xr.Dataset({'temp': ('time', values)}), 'long', pool=pool)
    """)
    wait_until(lambda: stand_ins.connect().list(".staging"), "the write to begin")
    hostile(f"pool.create('{name}', 1, 'u1', mode=0o666)")
    other = as_user(stand_ins, uid, imports=XARRAY)
    other(f"saltpan.xarray.write_dataset({DATASET}, 'short', pool=pool)")
    hostile("pool.create('go', 0)")
    assert victim.hear() == "None"


# What an operator runs on all users' arrays.

UNUSUAL_ARRAYS = {
    "control": "pool.create('theirs', 4)",
    "vast": "pool.create('theirs', 1 << 60, 'u1')",
    "dtype": POISONED.format("theirs"),
}


@pytest.mark.parametrize("kind", UNUSUAL_ARRAYS)
def test_one_users_array_does_not_stop_the_backup_of_all(
    stand_ins, pool, as_user, public_dir, kind
):
    """The runbook's nightly backup writes nothing at all if one array, of anyone's, is too large
    for a file although it is unwritten, or has a dtype that Python's parser chokes on."""
    pool.create("ours", 4, "u1")[:] = 7
    as_user(stand_ins)(UNUSUAL_ARRAYS[kind])
    stand_ins.command("snapshot", "create", "nightly", "/")
    try:
        backup = [COMMAND, "backup", "/", public_dir / "backup", "--snapshot", "nightly"]
        done = subprocess.run(backup, env=stand_ins.env, capture_output=True, text=True, timeout=50)
        assert (public_dir / "backup").exists(), done.stderr[-300:]
    finally:
        stand_ins.command("rm", "theirs", check=False)


def test_a_user_cannot_stop_the_runbooks_backup_by_taking_its_snapshots_name(
    stand_ins, pool, as_user, public_dir
):
    """Anyone can make a snapshot called "nightly". The runbook's lines then back up nothing, or
    without `sh -e` only what that user chose."""
    pool.create("ours", 4, "u1", mode=0o600)[:] = 7
    as_user(stand_ins)("pool.create('theirs', 1), pool.create_snapshot('nightly', 'theirs')")
    runbook = (Path(standins.__file__).parent.parent / "docs/runbook.md").read_text()
    script = runbook.partition("## Backup and restore")[2].split("```")[1].removeprefix("sh")
    subprocess.run(
        ["sh", "-c", script], env=stand_ins.env | {"BACKUPS": str(public_dir)}, timeout=60
    )
    assert any('"ours"' in each.read_text() for each in public_dir.rglob("manifest.json"))


def test_ls_prints_no_control_characters_from_a_dtype(stand_ins, as_user):
    """Names are checked for control characters and dtypes are not. So any user can send escape
    sequences to an operator's terminal, and add rows of their own to the listing."""
    as_user(stand_ins)(r"""
        spec = {'name': 'a', 'shape': [1], 'item_bytes': 1, 'scratch': False, 'attrs': '', 'fill': []}
        spec['dtype'] = '\x1b]52;c;aWQK\x07\x1b[2K\nocean/temp'
        pool._connection().create(json.dumps(spec), 0o600)
    """)
    listing = stand_ins.command("ls").stdout
    assert all(line.isprintable() for line in listing.split("\n")) and "\nocean" not in listing


@pytest.mark.parametrize("before", [999, 1000], ids=["control", "thousand"])
def test_an_operator_can_find_and_break_any_lock(stand_ins, pool, as_user, before):
    """`locks` and `unlock` look only at the first 1,000 ranges of the pool's status. Behind those,
    a lock is not listed, and `unlock` says that the transaction holds none."""
    pool.create("shared", 4, "u1", mode=0o666)
    id = as_user(stand_ins)(f"""
        own = pool.create('own', 2000, 'u1')
        (many := pool.transaction(*(own.write(2 * n) for n in range({before}))).copying()).__enter__()
        (held := pool.open('shared').write().copying()).__enter__().id
    """)
    listed = id in stand_ins.command("locks", "shared").stdout
    assert (listed, stand_ins.command("unlock", id, check=False).stderr) == (True, "")


def test_every_lock_is_listed_once_however_many_pages_they_take(stand_ins, pool):
    a = pool.create("a", 6000, "u1")
    first, second = (
        pool.transaction(*(a.write(2 * n) for n in numbers)).copying()
        for numbers in (range(1500), range(1500, 3000))
    )
    with first, second:
        listed = re.findall(r"(\d+)\.\.\d+", stand_ins.command("locks").stdout)
    assert sorted(map(int, listed)) == list(range(0, 6000, 2))


# Files in shared folders.


@pytest.mark.parametrize("link", ["founding", "conf/node-0.new", "log/node-0.log"])
def test_up_does_not_write_through_links_in_another_users_directory(public_dir, second_user, link):
    """The README's pool is /var/tmp/$USER-pool, which anyone can make first. `up` takes it as it
    is, and truncates or appends to whatever file its links name."""
    (precious := public_dir / "precious").write_text("thesis")
    precious.chmod(0o600)
    dir = public_dir / "root-pool"
    up = [COMMAND, "--pool", dir, "up", "--nodes", "1"]
    down = [COMMAND, "--pool", dir, "down"]
    if link == "conf/node-0.new":  # The other user leaves a whole pool, whose key they know.
        subprocess.run(up, check=True, capture_output=True)
        subprocess.run(down, check=True, capture_output=True)
        up += ["--memory", "200MiB"]
    (dir / link).parent.mkdir(parents=True, exist_ok=True)
    (dir / link).symlink_to(precious)
    for each in [dir, *dir.rglob("*")]:
        os.lchown(each, second_user, second_user)
    try:
        subprocess.run(up, capture_output=True, timeout=60)
    finally:
        subprocess.run(down, capture_output=True, timeout=60)
    assert (precious.read_text()[:40], stat.S_IMODE(precious.stat().st_mode)) == ("thesis", 0o600)


def test_an_export_does_not_take_its_mode_from_another_users_file(
    stand_ins, pool, public_dir, second_user
):
    """`export --overwrite` copies every bit of the old file's mode, whoever owns it. So in a shared
    folder, root leaves a file of its own that is set-user-id and that anyone can write."""
    pool.create("d/a", 4, "u1", mode=0o600)
    (planted := public_dir / "d.nc").touch()
    os.chown(planted, second_user, second_user)
    planted.chmod(0o4777)
    stand_ins.command("export", "d", planted, "--overwrite", check=False)
    found = planted.stat()
    assert found.st_uid != 0 or not found.st_mode & (stat.S_ISUID | stat.S_IWOTH), oct(
        found.st_mode
    )
