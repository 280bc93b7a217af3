"""What the history checker does not use, while nodes fail: quotas, modes, waiting, files, spills.

A fault strikes at a point that the test has seen the program reach, never after a guess at a time.
"""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan
from saltpan.pool import STAGING_PREFIX
from standins import COMMAND, MIB, NOBODY, noise, wait_until

dead_or_frozen = pytest.mark.parametrize(
    "fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "frozen"]
)
ROWS = 48  # Of 4 MiB, in a dataset that takes long enough to be caught halfway.


def bystanders(stand_ins):
    """The nodes with no vote."""
    return [node for node, voter in enumerate(stand_ins.counters("voter")) if not voter]


def leader_and_voter(stand_ins):
    leader, voters = stand_ins.leader(), stand_ins.counters("voter")
    return leader, next(node for node, voter in enumerate(voters) if voter and node != leader)


def restart_all(stand_ins):
    stand_ins.kill(*range(len(stand_ins.status()["nodes"])))
    stand_ins.up()


def test_writers_racing_for_a_quota_get_exactly_it_through_a_failover(start_pool, second_user):
    stand_ins = start_pool(8)
    stand_ins.command("quota", NOBODY, "60MiB")
    code = """
        import itertools
        array, saved = pool.create(sys.argv[1], (100, 1 << 20), "u1"), 0
        for turn in itertools.count():
            if turn == 5:
                print("under way"); input()
            try:
                array[saved] = 1
                saved += 1
            except saltpan.NoSpace:
                break
            except saltpan.OutcomeUnknown as error:
                saved += pool.outcome(error.id) == "committed"
            except (saltpan.Refused, saltpan.Unavailable):
                pass
        assert array[:, 0].tolist() == [1] * saved + [0] * (100 - saved)
        print(saved)
    """
    nodes, victims = bystanders(stand_ins), leader_and_voter(stand_ins)
    writers = [stand_ins.start(node, code, f"a{node}", uid=second_user) for node in nodes]
    assert [writer.hear() for writer in writers] == ["under way"] * 3
    for writer in writers:
        writer.tell()
    stand_ins.kill(*victims, wipe=True)
    saved = [int(writer.finish()) for writer in writers]
    assert sum(saved) == 60

    # The limit and the count are both on flash, and a delete gives back exactly its own.
    stand_ins.up()
    restart_all(stand_ins)
    stand_ins.connect().delete(f"a{nodes[0]}")
    writer = stand_ins.start(victims[0], code, "again", uid=second_user)
    writer.tell()
    assert writer.finish().splitlines()[-1] == str(saved[0])


def test_a_chmod_holds_on_a_node_that_slept_through_it_and_after_a_restart(start_pool, second_user):
    stand_ins = start_pool(7)
    sleeper, other = bystanders(stand_ins)
    array = stand_ins.connect(other).create("a", MIB, "u1", mode=0o666)
    array[:] = 7
    code = """
        a = pool.open("a")
        def can(action):
            while True:
                try:
                    exec(action)
                    return "y"
                except saltpan.PermissionDenied:
                    return "-"
                except (saltpan.Unavailable, saltpan.Refused):
                    time.sleep(0.05)
        while True:
            input()
            print(can("a[0] = 7") + can("a[:]"))
    """
    program = stand_ins.start(sleeper, code, uid=second_user)
    program.tell()
    assert program.hear() == "yy"  # Its node now has the array, its mode and its bytes.
    leader = stand_ins.leader()
    stand_ins.signal(signal.SIGSTOP, sleeper)
    array.chmod(0o600)
    stand_ins.kill(leader, wipe=True)
    program.tell()
    stand_ins.signal(signal.SIGCONT, sleeper)
    assert program.hear() == "--"

    stand_ins.up()
    restart_all(stand_ins)
    program.tell()
    assert program.hear() == "--"
    stand_ins.connect(leader).open("a").chmod(0o604)
    program.tell()
    assert program.hear() == "-y"


@dead_or_frozen
def test_a_wait_for_change_outlasts_the_voters_that_held_it(start_pool, fault):
    stand_ins = start_pool(8)
    nodes, victims = bystanders(stand_ins), leader_and_voter(stand_ins)
    array = stand_ins.connect(nodes[0]).create("a", 2, "i4")
    code = """
        a = pool.open("a")
        look = a.read()
        with look:
            print("waiting")
        a.wait_for_change(int(sys.argv[1]), since=look.version, timeout=60)
        print(*a[:])
    """
    waiters = [[stand_ins.start(node, code, cell) for node in nodes] for cell in (0, 1)]
    assert [waiter.hear() for group in waiters for waiter in group] == ["waiting"] * 6
    stand_ins.signal(fault, *victims)
    array[0] = 5
    assert [waiter.finish() for waiter in waiters[0]] == ["5 0"] * 3
    # Neither the failover nor the other cell's commit wakes these.
    wait_until(lambda: stand_ins.total("voter") == 5, "new voters")
    array[1] = 6
    assert [waiter.finish() for waiter in waiters[1]] == ["5 6"] * 3


def test_a_consumer_misses_no_commit_while_its_own_node_is_dead(start_pool):
    stand_ins = start_pool(5)
    array = stand_ins.connect(0).create("a", 2, "i4")
    theirs = stand_ins.connect(4).open("a")
    look = theirs.read()
    with look:
        pass
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(theirs.wait_for_change, 0, since=look.version, timeout=60)
        stand_ins.kill(4)
        assert isinstance(waiting.exception(10), saltpan.Unavailable)
    array[0] = 1
    for value in range(50):  # So that the version that it missed is long gone.
        array[1] = value
    stand_ins.up()
    restart_all(stand_ins)
    assert theirs.wait_for_change(0, since=look.version, timeout=30) > look.version


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    path = tmp_path_factory.mktemp("source") / "in.zarr"
    shape = ROWS, 4 * MIB
    rows = zarr.open_group(path).create_array(
        "v", shape=shape, dtype="u1", chunks=(1, 4 * MIB), compressors=None
    )
    for row in range(ROWS):
        rows[row] = noise(row, 4 * MIB)
    return path


def is_the_source(rows):
    return all(np.array_equal(rows[row], noise(row, 4 * MIB)) for row in range(ROWS))


def caught_halfway(stand_ins, node, *args, once):
    """Start a command on a node, and freeze it as soon as `once()` shows that it is under way."""
    env = stand_ins.env | {"SALTPAN_NODE": str(node)}
    command = subprocess.Popen([COMMAND, *args], env=env, stderr=subprocess.PIPE, text=True)
    try:
        # It runs only in short turns, so that it cannot end while the test is looking.
        while not once():
            assert command.poll() is None, command.stderr.read()
            command.send_signal(signal.SIGCONT)
            time.sleep(0.02)
            command.send_signal(signal.SIGSTOP)
    except BaseException:
        command.kill()
        raise
    return command


def let_go(command):
    command.send_signal(signal.SIGCONT)
    complaint = command.communicate(timeout=120)[1]
    assert len(complaint.splitlines()) == (command.returncode != 0), complaint
    return complaint


def importing(stand_ins, node, source):
    def has_saved_some():
        return stand_ins.total("flash_used_bytes") > 16 * MIB

    return caught_halfway(stand_ins, node, "import", source, "d", once=has_saved_some)


def exporting(stand_ins, node, target):
    def has_written_some():
        return any(target.parent.glob(".*/**/c/*/0"))

    return caught_halfway(stand_ins, node, "export", "d", target, once=has_written_some)


@dead_or_frozen
def test_an_import_goes_through_the_loss_of_two_other_nodes(start_pool, source, fault):
    stand_ins = start_pool(8)
    nodes, victims = bystanders(stand_ins), leader_and_voter(stand_ins)
    pool = stand_ins.connect(nodes[1])
    importer = importing(stand_ins, nodes[0], source)
    listed = pool.list()
    stand_ins.signal(fault, *victims)
    assert (listed, let_go(importer)) == ([], "")
    assert (pool.list(), pool.list(STAGING_PREFIX)) == (["d/v"], [])
    assert is_the_source(pool.open("d/v"))


def test_an_export_keeps_its_version_through_the_loss_of_two_other_nodes(
    start_pool, source, tmp_path
):
    stand_ins = start_pool(8)
    stand_ins.command("import", source, "d")
    nodes, victims = bystanders(stand_ins), leader_and_voter(stand_ins)
    exporter = exporting(stand_ins, nodes[0], tmp_path / "out.zarr")
    appeared = (tmp_path / "out.zarr").exists()
    stand_ins.connect(nodes[1]).open("d/v")[:] = 0
    stand_ins.kill(*victims, wipe=True)
    stand_ins.connect(nodes[1]).delete("d/v")
    time.sleep(3)  # Long enough for a new leader to collect what is not pinned.
    assert (appeared, let_go(exporter)) == (False, "")
    assert is_the_source(zarr.open_group(tmp_path / "out.zarr")["v"])


def test_an_import_or_export_whose_own_node_dies_leaves_nothing(start_pool, source, tmp_path):
    stand_ins = start_pool(5)
    pool = stand_ins.connect(0)
    importer = importing(stand_ins, 4, source)
    stand_ins.kill(4)
    assert let_go(importer).startswith("saltpan: ")
    assert pool.list() == []
    stand_ins.up()
    stand_ins.command("import", source, "d")
    assert (pool.list(), pool.list(STAGING_PREFIX)) == (["d/v"], [])

    exporter = exporting(stand_ins, 4, tmp_path / "out.zarr")
    stand_ins.kill(4)
    assert let_go(exporter).startswith("saltpan: ")
    assert list(tmp_path.iterdir()) == []


def test_an_export_of_lost_bytes_fails_and_leaves_no_file(start_pool, source, tmp_path):
    stand_ins = start_pool(8)
    stand_ins.command("import", source, "d")
    node, victims = stand_ins.leader(), bystanders(stand_ins)
    exporter = exporting(stand_ins, node, tmp_path / "out.zarr")
    stand_ins.kill(*victims, wipe=True)
    stand_ins.up()
    assert "d/v" in let_go(exporter)
    assert list(tmp_path.iterdir()) == []


SPILLING = """
    with pool.open("x").read() as x:
        spilled = x[:, None] + np.arange(1, 17, dtype="u1")  # 320 MiB, on a node of 256.
        print("spilled"); input()
        for start in range(0, len(x), 1 << 16):
            rows = slice(start, start + (1 << 16))
            noise = np.frombuffer(np.random.default_rng(start).bytes(1 << 16), "u1")
            if not (spilled[rows] - noise[:, None] == np.arange(1, 17)).all():
                sys.exit("wrong")
        print(int((spilled - x[:, None]).sum(dtype="u8")) / len(x))
"""


def start_spilling(stand_ins, node, uid):
    values = np.concatenate([noise(start, 1 << 16) for start in range(0, 20 * MIB, 1 << 16)])
    stand_ins.connect().create("x", values.shape, "u1", mode=0o644)[:] = values
    program = stand_ins.start(node, SPILLING, uid=uid)
    assert program.hear() == "spilled"
    return program


@dead_or_frozen
def test_spilled_temporaries_outlast_two_other_nodes_within_the_cap(
    start_pool, unprivileged, fault
):
    stand_ins = start_pool(8)
    program = start_spilling(stand_ins, bystanders(stand_ins)[0], unprivileged)
    stand_ins.signal(fault, *leader_and_voter(stand_ins))
    program.tell()
    assert program.finish() == "136.0"
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.parametrize("fault", ["restart", "lost lease"])
def test_a_temporary_lost_with_its_node_is_never_read_as_zeros(start_pool, unprivileged, fault):
    stand_ins = start_pool(6)
    [node] = bystanders(stand_ins)
    program = start_spilling(stand_ins, node, unprivileged)
    if fault == "restart":
        stand_ins.kill(node)
        stand_ins.up()
    else:
        stand_ins.signal(signal.SIGSTOP, node)
        wait_until(lambda: stand_ins.counters("state")[node] == "down", "its lease to end")
        stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()
    program.tell()
    ending = program.wait(), program.stdout.read().strip()
    assert ending == (-signal.SIGBUS, "") or (fault, ending) == ("lost lease", (0, "136.0"))


def test_repair_and_jobs_do_not_starve_each_other(start_pool):
    stand_ins = start_pool(8)
    nodes, victims = bystanders(stand_ins), leader_and_voter(stand_ins)
    for node in range(8):
        cold = stand_ins.connect(node).create(f"cold/{node}", 96 * MIB, "u1")
        cold[:] = noise(node, 96 * MIB)
    stop, steps = threading.Event(), dict.fromkeys(nodes, 0)

    def job(node):
        pool = stand_ins.connect(node)
        cold, hot = pool.open(f"cold/{node}"), pool.create(f"hot/{node}", 2 * MIB, "u1")
        expected = noise(node, 96 * MIB)
        while not stop.is_set():
            start = steps[node] % 48 * 2 * MIB
            hot[:] = part = cold[start : start + 2 * MIB]
            assert np.array_equal(part, expected[start : start + 2 * MIB])
            steps[node] += 1

    stand_ins.kill(*victims, wipe=True)
    wait_until(lambda: all(stand_ins.counters("state")[k] == "down" for k in victims), "the news")
    before = dict(steps)

    def is_repaired():
        so_far, backlog = dict(steps), stand_ins.status()["under_protected_bytes"]
        if backlog is None or backlog >= 8 * 96 * MIB:
            before.update(so_far)
        return backlog == 0

    with ThreadPoolExecutor() as threads:
        jobs = [threads.submit(job, node) for node in nodes]  # They never rest.
        try:
            wait_until(is_repaired, "repair", 120)
            meanwhile = [steps[node] - before[node] for node in nodes]
        finally:
            stop.set()
        for each in jobs:
            each.result()
    # Repair itself is the clock, so that a slow machine changes nothing. A dozen is usual.
    print(meanwhile)
    assert min(meanwhile) >= 3


def test_a_node_still_serves_after_a_reader_died_with_its_reads_in_flight(start_pool):
    stand_ins = start_pool(7, memory="2GiB")
    holder, reader = bystanders(stand_ins)
    # The reader may then ask for more at once than the holder serves at once.
    stand_ins.kill(holder)
    stand_ins.up("--node", holder, "--memory", "128MiB")
    # One copy, so that nobody can work round its holder.
    array = stand_ins.connect(holder).create("a", (32, 2 * MIB), "u1", scratch=True)
    for row in range(32):
        array[row] = noise(row, 2 * MIB)
    code = """
        from concurrent.futures import ThreadPoolExecutor
        a = pool.open("a")
        a[0]  # Its node now has a connection to the holder.
        print("ready"); input()
        list(ThreadPoolExecutor(31).map(a.__getitem__, range(1, 32)))
    """
    for turn, frozen_s in enumerate([0.9, 1.3, 2]):  # When its reads are sent varies.
        program = stand_ins.start(reader, code)
        program.hear()
        stand_ins.signal(signal.SIGSTOP, holder)
        program.tell()
        time.sleep(frozen_s)  # Its requests pile up in the holder's socket.
        stand_ins.kill(reader)
        stand_ins.signal(signal.SIGCONT, holder)
        stand_ins.up()
        theirs = stand_ins.connect(stand_ins.leader()).open("a")
        assert np.array_equal(theirs[turn], noise(turn, 2 * MIB))


@pytest.mark.parametrize("loss", ["two other nodes", "a process"])
def test_an_import_of_many_files_outlives_or_resumes_after(start_pool, tmp_path, loss):
    stand_ins, field = start_pool(8), noise(0, 96 * 4 * MIB).reshape(96, 1, -1)
    for day, step in enumerate(field):
        xr.Dataset({"v": (("t", "x"), step)}, {"t": [day]}).to_netcdf(tmp_path / f"{day:02}.nc")
    nodes, victims = bystanders(stand_ins), leader_and_voter(stand_ins)
    pool, args = stand_ins.connect(nodes[1]), ("import", tmp_path / "*.nc", "d", "--along=t")

    def has_saved_some():
        return stand_ins.total("flash_used_bytes") > 16 * MIB

    importer = caught_halfway(stand_ins, nodes[0], *args, once=has_saved_some)
    if loss == "two other nodes":
        stand_ins.kill(*victims)
        assert let_go(importer) == ""
    else:
        workers = Path(f"/proc/{importer.pid}/task/{importer.pid}/children").read_text().split()
        os.kill(int(workers[0]), signal.SIGKILL)
        assert let_go(importer).startswith("saltpan: ")
        assert (pool.list(), bool(pool.list(STAGING_PREFIX))) == ([], True)
        stand_ins.command(*args)
    assert np.array_equal(pool.open("d/v")[:], field[:, 0])
    assert pool.list(STAGING_PREFIX) == []
