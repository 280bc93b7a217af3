"""A node's restart kills no program, and a program that returns gets only what it had."""

import contextlib
import os
import signal
import subprocess
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import saltpan
from standins import MIB, Program, StandIns, noise, running, wait_until

NODE = 4


@pytest.fixture(autouse=True)
def _default_wait(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")


@pytest.fixture(scope="module")
def _shared_five() -> Iterator[StandIns]:
    with running(5, memory="192MiB") as stand_ins:
        yield stand_ins


@pytest.fixture
def five(_shared_five: StandIns) -> Iterator[StandIns]:
    """Five nodes with no arrays. A test may leave some stopped."""
    yield _shared_five
    print(_shared_five.log_tails(10))
    _shared_five.end_programs()
    _shared_five.up()
    pool = _shared_five.connect()
    for name in pool.list():
        pool.delete(name)


def end(stand_ins: StandIns, how: str, node: int = NODE) -> None:
    (stand_ins.stop if how == "clean" else stand_ins.kill)(node)


def restart(stand_ins: StandIns, how: str = "clean", node: int = NODE) -> None:
    end(stand_ins, how, node)
    stand_ins.up()


def overwrite(stand_ins: StandIns, name: str, node: int = 0) -> None:
    """Replaces an array's bytes, and gives the pool time to collect the old ones if it may."""
    stand_ins.connect(node).open(name)[:] = 7
    time.sleep(1.5)


def assert_dies_loudly(program: Program, words: str) -> None:
    assert program.wait(60) == -signal.SIGBUS
    assert program.stdout.read() == ""
    assert words in program.stderr.read()


_SPILLER = """
    t = np.arange(32 << 20)
    def check():
        for start in range(0, len(t), 1 << 16):
            assert (t[start : start + (1 << 16)] == np.arange(start, start + (1 << 16))).all()
    print("spilled"); input()
"""


@pytest.mark.parametrize("as_root", [True, False], ids=["root", "unprivileged"])
def test_a_spilled_array_survives_clean_restarts(five, as_root, unprivileged):
    code = _SPILLER + "    check(); t += 1; print('read'); input(); t -= 1; check(); print('right')"
    program = five.start(NODE, code, uid=None if as_root else unprivileged)
    program.hear()
    restart(five)
    program.tell()
    program.hear()
    five.stop(NODE)
    program.tell()  # Its loads must wait.
    time.sleep(0.3)
    five.up()
    assert program.finish() == "right"


def test_a_spill_that_was_lost_in_a_crash_is_loud(five):
    program = five.start(NODE, _SPILLER + "    print(t.sum())")
    program.hear()
    restart(five, "crash")
    program.tell()
    assert_dies_loudly(program, "of a temporary")


def test_a_damaged_handover_is_as_loud_as_a_crash(five):
    program = five.start(NODE, _SPILLER + "    print(t.sum())")
    program.hear()
    five.stop(NODE)
    handover = five.dir / f"node-{NODE}" / "handover"
    damaged = bytearray(handover.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    handover.write_bytes(damaged)
    five.up()
    program.tell()
    assert_dies_loudly(program, "of a temporary")


_BUSY_THREADS = """
    import threading
    parts = np.zeros((3, 8 << 20), "u8")
    steps = np.random.default_rng(0).integers(1 << 40, size=1 << 14, dtype="u8")
    is_over, sweeps = threading.Event(), [0] * 3
    def work(n):
        rows = parts[n].reshape(-1, len(steps))
        while not is_over.is_set():
            for row in np.random.default_rng(n).permutation(len(rows)) if n else range(len(rows)):
                rows[row] += steps
            sweeps[n] += 1
    threads = [threading.Thread(target=work, args=[n]) for n in range(3)]
    [thread.start() for thread in threads]
    print("working"); input()
    is_over.set(); [thread.join() for thread in threads]
    for part, count in zip(parts, sweeps):
        assert all((row == steps * count).all() for row in part.reshape(-1, len(steps)))
    print("right")
"""


def test_threads_that_store_to_a_spill_lose_no_store_in_restarts(five):
    program = five.start(NODE, _BUSY_THREADS)
    program.hear()
    for _ in range(4):
        time.sleep(0.4)
        restart(five)
    program.tell()
    assert program.finish() == "right"


_READER = """
    import zlib
    with pool.open("a").read() as x:
        print(int(x[0])); input()
        print(zlib.crc32(x))
"""


def _crc(data: np.ndarray) -> str:
    return str(zlib.crc32(data))


@pytest.mark.parametrize("how", ["clean", "crash"])
@pytest.mark.parametrize("of_leader", [False, True], ids=["follower", "leader"])
def test_an_open_read_view_keeps_its_version_across_a_restart(five, how, of_leader, unprivileged):
    node = (five.leader() + (not of_leader)) % 5
    other, data = (node + 1) % 5, noise(0, 96 * MIB)
    five.connect(other).create("a", len(data), "u1", mode=0o644)[:] = data
    program = five.start(node, _READER, uid=unprivileged)
    program.hear()
    end(five, how, node)
    wait_until(lambda: five.status()["nodes"][node]["state"] == "down", "the node to be missed")
    overwrite(five, "a", other)
    program.tell()
    five.up()
    assert program.finish() == _crc(data)


@pytest.mark.parametrize("how", ["clean", "crash"])
def test_an_idle_snapshot_is_pinned_again_without_being_used(five, how):
    pool, data = five.connect(NODE), noise(1, 2 * MIB)
    pool.create("a", len(data), "u1")[:] = data
    with pool.snapshot("a") as snapshot:
        restart(five, how)
        five.connect(0).open("a")[:] = 7
        holder = f"process {os.getpid()} on node {NODE}"
        wait_until(lambda: holder in str(five.status()), "the pin to be reported", 9)
        wait_until(lambda: not five.total("unclaimed_ranges"), "the range to be claimed", 9)
        assert np.array_equal(snapshot["a"][:], data)


_KEEPER = """
    import zlib
    a = pool.open("a")
    with a.read() as read:
        pass
    with a.update() as committed:
        committed[::3] += 1
    try:
        with a.update() as aborted:
            aborted[: len(aborted) // 2] += 1
            raise KeyError
    except KeyError:
        pass
    print("kept"); input()
    print(*map(zlib.crc32, [read, committed, aborted]))
"""


def test_kept_views_survive_a_clean_restart(five):
    data = noise(2, 64 * MIB).copy()
    five.connect(0).create("a", len(data), "u1")[:] = data
    program, expected = five.start(NODE, _KEEPER), [_crc(data)]
    for changed in (data[::3], data[: len(data) // 2]):
        changed += 1
        expected.append(_crc(data))
    program.hear()
    five.stop(NODE)
    overwrite(five, "a")
    five.up()
    time.sleep(3)  # Holders ask again about uncommitted shards every two seconds.
    program.tell()
    assert program.finish().split() == expected


def test_hundreds_of_views_survive_where_faults_come_by_a_signal(five, monkeypatch):
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    code = """
    a, rows = pool.create("a", (300, 1 << 19), "u2"), []
    for n in range(len(a)):
        with a.write(n) as row:
            row[:] = n + 1
        rows.append(row)
    print("kept"); input()
    print(all(row.min() == row.max() == n + 1 for n, row in enumerate(rows)))
    """
    program = five.start(NODE, code)
    program.hear()
    restart(five)
    restart(five)
    program.tell()
    assert program.finish() == "True"


_STEPPER = """
    import select
    arrays, step, repeats = [pool.open("even"), pool.open("odd")], 0, 0
    print("stepping")
    while not select.select([sys.stdin], [], [], 0)[0]:
        old, new = arrays[step % 2], arrays[1 - step % 2]
        try:
            with pool.transaction(old.read(), new.write()) as (x, y):
                np.add(x, 2, out=y)
                y -= 1
            step += 1
        except (saltpan.Unavailable, saltpan.Refused):
            repeats += 1
        except saltpan.OutcomeUnknown as doubt:
            has_committed = pool.outcome(doubt.id) == "committed"
            step, repeats = step + has_committed, repeats + (not has_committed)
    print(step, repeats)
"""


def test_a_rolling_restart_costs_a_job_at_most_a_step(five):
    pool, data = five.connect(0), noise(3, 96 * MIB)
    pool.create("even", len(data), "u1")[:] = data
    pool.create("odd", len(data), "u1")
    program = five.start(2, _STEPPER)
    program.hear()
    for node in range(5):
        restart(five, node=node)
    program.tell()
    steps, repeats = map(int, program.finish().split())
    assert repeats <= 1
    assert np.array_equal(pool.open(["even", "odd"][steps % 2])[:], data + np.uint8(steps))


_FORKER = (
    _SPILLER
    + """
    def child(wait):
        if (pid := os.fork()) == 0:
            wait(); check(); t[:] = 0; pool.list(); os._exit(0)
        return pid
    go, said = os.pipe()
    early = child(lambda: os.read(go, 1))
    print("forked"); input()
    print(os.waitpid(child(lambda: 0), 0)[1])
    os.write(said, b"x")
    print(os.waitpid(early, 0)[1])
    check()
"""
)


def test_children_forked_before_and_during_a_restart_have_their_spills(five):
    program = five.start(NODE, _FORKER)
    program.hear()
    program.tell()
    program.hear()
    five.stop(NODE)
    program.tell()
    time.sleep(0.3)
    five.up()
    assert program.finish().split() == ["0", "0"]


def test_a_child_that_first_runs_after_its_node_has_stopped_has_its_spills(five):
    code = """
    import signal
    children = []
    for _ in range(4):
        if (pid := os.fork()) == 0:
            check(); os._exit(0)
        os.kill(pid, signal.SIGSTOP)  # Nearly always, it has not yet taken over its views.
        children.append(pid)
    print("forked"); input()
    for pid in children:
        os.kill(pid, signal.SIGCONT)
    print("continued")
    print([os.waitpid(pid, 0)[1] for pid in children])
    """
    program = five.start(NODE, _SPILLER + code)
    program.hear()
    program.tell()
    program.hear()
    five.stop(NODE)
    program.tell()
    program.hear()
    time.sleep(0.3)
    five.up()
    assert program.finish() == "[0, 0, 0, 0]"


@pytest.mark.parametrize("how", ["clean", "crash"])
def test_a_batch_outlives_a_restart_of_its_openers_node(five, how):
    opener, other = five.connect(NODE), five.connect(0)
    array = other.create("a", 8, "u1")
    with opener.batch() as batch:
        with other.transaction(array.write(slice(0, 4)), batch=batch.id) as (x,):
            x[:] = 1
        restart(five, how)
        with pytest.raises(saltpan.Unavailable), array.write(slice(0, 1), timeout=0):
            pass
        with other.transaction(array.write(slice(4, 8)), batch=batch.id) as (x,):
            x[:] = 2
        assert not array[:].any()
    assert list(array[:]) == [1] * 4 + [2] * 4
    assert other.outcome(batch.id) == "committed"


def test_a_program_that_never_returns_leaves_no_lock_pin_or_spill(five):
    array = five.connect(0).create("a", 32 * MIB, "u1")
    array[:] = noise(4, 32 * MIB)
    code = """
    with pool.batch() as batch, pool.open("a").read() as x:
        with pool.transaction(pool.open("a").write(slice(0, 4)), batch=batch.id) as (y,):
            y[:] = 1
        t = np.random.default_rng(0).random(24 << 20)
        print(batch.id); input()
    """
    batch = five.start(NODE, code).hear()
    five.stop(NODE)
    five.end_programs()
    five.up()
    assert five.total("unclaimed_ranges") >= 2
    with array.write(timeout=30):
        pass
    assert five.connect(0).outcome(batch) == "refused"
    wait_until(lambda: five.total("flash_used_bytes") < MIB, "its flash to be freed")


def test_a_version_that_was_closed_to_a_user_is_not_given_back_after_a_crash(five, second_user):
    pool = five.connect(0)
    pool.create("a", 96 * MIB, "u1", mode=0o644)[:] = noise(5, 96 * MIB)
    program = five.start(NODE, _READER, uid=second_user)
    program.hear()
    five.kill(NODE)
    pool.chmod("a", 0o600)
    five.up()
    program.tell()
    assert_dies_loudly(program, "may not read")


def _files_of(pid: int, name: str) -> set[int]:
    """The files of shared memory of this name that any thread of a process has open or mapped."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    files = {int(line.split()[4]) for line in lines if name in line}
    for link in Path(f"/proc/{pid}/task").glob("*/fd/*"):
        with contextlib.suppress(OSError):
            files |= {link.stat().st_ino} if name in str(link.readlink()) else set()
    return files


def test_restarts_leave_a_program_no_memory_of_earlier_processes(five):
    data = noise(6, 32 * MIB)
    five.connect(0).create("a", len(data), "u1")[:] = data
    code = """
    import zlib
    with pool.open("a").read() as x:
        while input():
            print(zlib.crc32(x))
    """
    program = five.start(NODE, code)
    for how in ("clean", "crash", "clean", None):
        program.tell("read")
        assert program.hear() == _crc(data)
        if how:
            restart(five, how)
    assert len(_files_of(program.pid, "saltpan-cache")) == 1
    assert len(_files_of(program.pid, "saltpan-workspace")) <= 3


def test_a_begin_waits_for_its_node_but_an_account_a_timeout_and_ctrl_c_do_not(five):
    pool = five.connect(NODE)
    array = pool.create("a", 4, "u1")
    code = """
    a = pool.open("a"); print("ready"); input()
    try:
        print("waiting"); a[:]
    except KeyboardInterrupt:
        print("interrupted")
    """
    program = five.start(NODE, code)
    program.hear()
    five.kill(NODE)
    began = time.monotonic()
    for call in (pool.account, array.write(timeout=0.2).__enter__, lambda: five.connect(NODE)):
        with pytest.raises(saltpan.Unavailable):
            call()
    program.tell()
    program.hear()
    time.sleep(0.2)
    program.send_signal(signal.SIGINT)
    assert program.finish() == "interrupted"
    assert time.monotonic() - began < 30
    starter = threading.Thread(target=five.up)
    starter.start()
    array[:] = 3
    starter.join()
    assert list(array[:]) == [3] * 4


@pytest.mark.slow
def test_by_default_a_node_is_waited_for_one_minute(start_pool):
    five = start_pool(5)
    array = five.connect(NODE).create("a", 96 * MIB, "u1")
    five.connect(0).open("a")[:] = noise(7, 96 * MIB)
    program = five.start(NODE, _READER)
    program.hear()
    began = time.monotonic()
    five.kill(NODE)
    five.connect(0).open("a")[:] = 0
    program.tell()
    with pytest.raises(subprocess.TimeoutExpired):
        program.wait(began + 55 - time.monotonic())
    with pytest.raises(saltpan.Unavailable, match="cannot reach the node"):
        array[0]
    assert 60 <= time.monotonic() - began < 90
    assert_dies_loudly(program, "is gone")
    wait_until(lambda: five.total("flash_used_bytes") < MIB, "its version to be collected")


def test_a_bad_wait_is_refused(five, monkeypatch):
    monkeypatch.setenv("SALTPAN_RESTART_WAIT", "-1")
    with pytest.raises(ValueError, match="SALTPAN_RESTART_WAIT"):
        five.connect()
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")


def test_a_begin_waits_for_a_node_that_answers_but_is_slow_to_join(five):
    pool = five.connect(NODE)
    array = pool.create("slow", 4, "i8")
    five.stop(NODE)
    others = range(NODE)
    five.signal(signal.SIGSTOP, *others)
    starting = threading.Thread(target=five.command, args=["up"], kwargs={"check": False})
    # A node turns a begin down after 8 s without a lease.
    waking = threading.Timer(11, five.signal, [signal.SIGCONT, *others])
    starting.start()
    waking.start()
    try:
        with pytest.raises(saltpan.Unavailable), pool.transaction(array.read(), timeout=1):
            pass
        with array.update() as y:
            y += 5
    finally:
        waking.join()
        starting.join()
    assert array[:].tolist() == [5] * 4
