"""What operators do to a pool, and what befalls its disks, against real processes."""

import contextlib
import itertools
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import COMMAND, MIB, NOBODY, noise, wait_until

# Writes of these sizes give coded extents, copied ones, and a tail of each.
WRITES = [13 * MIB, 5, 200_000, 3 * MIB + 1, 4096]
EAGER_SCRUB = ["--set", "scrub_rest_s=1", "--set", "scrub_rate=200MiB"]


def fill(stand_ins, name, writers, seed=0):
    """Write an array from several nodes, and return what it must hold."""
    sizes = WRITES * len(writers)
    data = np.random.default_rng(seed).integers(1, 256, sum(sizes), dtype="u1")
    with contextlib.suppress(saltpan.AlreadyExists):
        stand_ins.connect(writers[0]).create(name, data.shape, "u1")
    arrays = itertools.cycle([stand_ins.connect(node).open(name) for node in writers])
    for start, stop in itertools.pairwise([0, *itertools.accumulate(sizes)]):
        next(arrays)[start:stop] = data[start:stop]
    return data


def check(stand_ins, node, name, data):
    array = stand_ins.connect(node).open(name)
    for start in range(0, len(data), 16 * MIB):
        assert np.array_equal(array[start : start + 16 * MIB], data[start : start + 16 * MIB])


def nodes_where(stand_ins, field, value=True):
    return [node["id"] for node in stand_ins.status()["nodes"] if node[field] == value]


def wait_for_repair(stand_ins):
    """Wait for full protection and five voters, among the nodes that are left."""

    def repaired():
        status = stand_ins.status()
        voters = sum(node["voter"] for node in status["nodes"])
        return status["under_protected_bytes"] == status["lost_bytes"] == 0 and voters == 5

    wait_until(repaired, "repair", 120)


@contextlib.contextmanager
def load(stand_ins, nodes):
    """Count up in a large range on each of `nodes`. Nothing may fail, stall for 10 s or be lost."""
    stop = threading.Event()

    def count(node):
        array = stand_ins.connect(node).create(f"load/{node}-{time.time_ns()}", MIB // 4, "i8")
        step = noise(node, 2 * MIB).view("i8") | 1
        for commits in itertools.count(1):
            with array.update() as x:
                assert (x == (commits - 1) * step).all()
                x += step
                started = time.monotonic()
            assert time.monotonic() - started < 10
            if stop.wait(0.02):
                assert (array[:] == commits * step).all()
                return

    with ThreadPoolExecutor() as threads:
        counters = [threads.submit(count, node) for node in nodes]
        try:
            yield
        finally:
            stop.set()
        for counter in counters:
            counter.result()


def flip_bits(stand_ins, node, pattern, every_bytes):
    chance = random.Random(node)
    for path in filter(
        lambda path: path.is_file(), (stand_ins.dir / f"node-{node}").rglob(pattern)
    ):
        with path.open("r+b", buffering=0) as file:
            for start in range(0, min(path.stat().st_size, 256 * MIB), every_bytes):
                file.seek(start)
                piece = file.read(every_bytes).rstrip(b"\0")
                if piece:
                    at = chance.randrange(len(piece))
                    file.seek(start + at)
                    file.write(bytes([piece[at] ^ 1 << chance.randrange(8)]))


def test_a_drained_leader_can_be_switched_off_and_two_more_lost(start_pool):
    stand_ins = start_pool(8)
    data = fill(stand_ins, "a", range(8))
    leader = stand_ins.leader()
    stand_ins.connect(leader).create("tmp", MIB, "u1", scratch=True)[:] = 9
    others = [node for node in range(8) if node != leader]
    with load(stand_ins, others[:2]):
        stand_ins.command("drain", leader)
    node = stand_ins.status()["nodes"][leader]
    assert (node["state"], node["voter"]) == ("drained", False)
    stand_ins.kill(leader, wipe=True)
    assert stand_ins.status()["under_protected_bytes"] == 0
    assert (stand_ins.connect(others[0]).open("tmp")[:] == 9).all()
    lost = nodes_where(stand_ins, "voter")[:2]
    stand_ins.kill(*lost, wipe=True)
    check(stand_ins, next(node for node in others if node not in lost), "a", data)


def test_hazard_4_a_drain_waits_for_open_transactions_and_strands_none_of_their_copies(start_pool):
    stand_ins = start_pool(6)
    stand_ins.connect().create("a", (2, 48 * MIB), "u1")
    code = """
        with pool.open("a").write(int(sys.argv[1])) as y:
            y[:] = np.frombuffer(np.random.default_rng(7).bytes(y.size), "u1")
            print("written")
            input()
        """
    here, elsewhere = stand_ins.start(5, code, 0), stand_ins.start(0, code, 1)
    assert here.hear() == elsewhere.hear() == "written"
    with subprocess.Popen([COMMAND, "drain", "5"], env=stand_ins.env) as drain:
        wait_until(lambda: stand_ins.counters("state")[5] == "draining", "the drain to start")
        with pytest.raises(subprocess.TimeoutExpired):
            drain.wait(3)
        here.tell()
        here.finish()
    assert drain.returncode == 0
    stand_ins.kill(5, wipe=True)
    elsewhere.tell()
    elsewhere.finish()
    stand_ins.kill(3, 4, wipe=True)
    with stand_ins.connect(1).open("a").read() as x:
        assert (x == noise(7, 48 * MIB)).all()


def test_up_puts_a_drained_node_back_in_service_running_or_not(start_pool):
    stand_ins = start_pool(5)
    data = fill(stand_ins, "a", [0, 4])
    for switched_off in [False, True]:
        stand_ins.command("drain", 4)
        with pytest.raises(saltpan.Unavailable, match="drain"):
            stand_ins.connect(4).open("a")[:1] = data[0]
        if switched_off:
            stand_ins.kill(4, wipe=True)
        stand_ins.up("--node", 4)
        assert nodes_where(stand_ins, "state", "up") == nodes_where(stand_ins, "voter")
        stand_ins.connect(4).open("a")[:1] = data[0]
    check(stand_ins, 4, "a", data)


def test_up_puts_a_drained_node_back_whenever_it_was_killed(start_pool):
    stand_ins = start_pool(5)
    # Its lease ends within about a second, and `up` may come before that, after it, or across it.
    for pause_s in [0, 0.4, 0.7, 1.5] * 2:
        stand_ins.command("drain", 4)
        stand_ins.kill(4)
        time.sleep(pause_s)
        stand_ins.up("--node", 4)
        assert stand_ins.counters("state")[4] == "up"


def test_an_operator_lists_locks_and_breaks_one(stand_ins, pool, second_user):
    array = pool.create("ocean/temp", 100, "u1", mode=0o666)
    code = """
        try:
            with (txn := pool.open("ocean/temp").write(np.s_[10:20])) as y:
                y[:] = 1
                print(txn.id, os.getpid())
                input()
        except saltpan.Refused as error:
            print(error)
    """
    holder = stand_ins.start(1, code, uid=second_user)
    id, pid = holder.hear().split()
    with ThreadPoolExecutor() as threads:
        waiter = threads.submit(array.__setitem__, np.s_[:], 2)
        wait_until(lambda: "waits" in stand_ins.command("locks").stdout, "the waiter")
        rows = [line.split() for line in stand_ins.command("locks", "ocean").stdout.splitlines()]
        assert rows[1][:8] == [id, "holds", "ocean/temp", "10..20", "1", "nobody", pid, f"1:{pid}"]
        assert rows[1][8].removesuffix("s").isdigit()
        assert rows[1][9].startswith("python")
        assert stand_ins.command("locks", "other").stdout == ""
        stand_ins.command("unlock", id)
        waiter.result()
    holder.tell()
    assert "saltpan unlock" in holder.finish()
    assert (array[:] == 2).all()
    again = stand_ins.command("unlock", id, check=False)
    assert again.returncode == 1
    assert "holds no lock" in again.stderr


def test_draining_a_dead_node_retires_it(start_pool):
    stand_ins = start_pool(6)
    fill(stand_ins, "a", range(3))
    stand_ins.kill(2, wipe=True)
    stand_ins.command("drain", 2)
    assert stand_ins.counters("state")[2] == "drained"
    assert stand_ins.status()["health"] == "healthy"


def test_drains_that_would_leave_too_little_are_turned_down(start_pool):
    stand_ins = start_pool(4, "--flash", "64MiB")
    array = stand_ins.connect().create("a", (10, 9 * MIB), "u1")
    for row in range(10):
        array[row] = noise(row, 9 * MIB)
    assert "flash" in stand_ins.command("drain", 3, check=False).stderr
    stand_ins.command("rm", "a")
    wait_until(lambda: stand_ins.total("flash_used_bytes") < MIB, "collection")
    stand_ins.command("drain", 3)
    assert "2 nodes" in stand_ins.command("drain", 2, check=False).stderr
    assert stand_ins.counters("state") == ["up", "up", "up", "drained"]


def test_only_an_operator_drains(start_pool, second_user, public_dir):
    stand_ins = start_pool(4)
    command = [shutil.copy(COMMAND, public_dir), "--pool", stand_ins.dir, "drain", "3"]
    done = subprocess.run(command, user=second_user, cwd="/", capture_output=True, text=True)
    assert "operator" in done.stderr
    assert stand_ins.counters("state") == ["up"] * 4


def test_new_nodes_take_votes_and_a_share_of_the_data(start_pool):
    stand_ins = start_pool(3)
    data = fill(stand_ins, "a", [0, 1, 2] * 2)
    with load(stand_ins, [0]):
        stand_ins.up("--nodes", 6)
    assert len(nodes_where(stand_ins, "voter")) == 5

    def shared():
        used = stand_ins.counters("flash_used_bytes")
        return min(used) > 0.6 * sum(used) / len(used)

    wait_until(shared, "the new nodes to take their share", 120)
    stand_ins.kill(0, 1, wipe=True)
    check(stand_ins, 5, "a", data)


def test_a_rolling_restart_fails_nothing_on_other_nodes(start_pool):
    stand_ins = start_pool(7)
    data = fill(stand_ins, "a", range(3))
    for node in range(7):
        with load(stand_ins, [(node + step) % 7 for step in (1, 3, 5)]):
            time.sleep(0.3)
            stand_ins.kill(node)
            check(stand_ins, (node + 2) % 7, "a", data)
            stand_ins.up("--node", node)


def test_a_quick_restart_sets_off_no_copy(start_pool):
    stand_ins = start_pool(8)
    array = stand_ins.connect().create("a", (8, 12 * MIB), "u1")
    for row in range(8):
        array[row] = noise(row, 12 * MIB)
    stand_ins.kill(6)
    time.sleep(3)
    stand_ins.up()
    time.sleep(12)  # Longer than repair waits for a node.
    assert stand_ins.status()["health"] == "healthy"
    assert stand_ins.total("repaired_bytes") == stand_ins.total("compacted_bytes") == 0


def test_after_repair_the_pool_survives_two_more_losses(start_pool):
    stand_ins = start_pool(9)
    data = fill(stand_ins, "a", range(9))
    for _ in range(2):
        leader = stand_ins.leader()
        lost = [leader, next(node for node in nodes_where(stand_ins, "voter") if node != leader)]
        left = [node for node in nodes_where(stand_ins, "state", "up") if node not in lost]
        with load(stand_ins, left[:2]):
            stand_ins.kill(*lost, wipe=True)
            assert stand_ins.status()["under_protected_bytes"] != 0
            check(stand_ins, left[-1], "a", data)
            wait_for_repair(stand_ins)
    stand_ins.kill(*left[:2], wipe=True)
    check(stand_ins, left[2], "a", data)


@contextlib.contextmanager
def no_repair_until_restarted(stand_ins, nodes):
    """Hold the other nodes still until the dead `nodes` run again, which they do at the end.

    Repair would begin after 3 s, and their shards be deleted before the scrub has read them.
    """
    others = [node for node in range(6) if node not in nodes]
    stand_ins.signal(signal.SIGSTOP, *others)

    def starts():
        logs = (log for node in nodes for log in stand_ins.dir.rglob(f"node-{node}.log"))
        return sum(log.read_text().count("daemon: started") for log in logs)

    expected = starts() + len(nodes)
    with ThreadPoolExecutor() as threads:
        try:
            yield
            commands = [threads.submit(stand_ins.command, "up", "--node", node) for node in nodes]
            wait_until(lambda: starts() == expected, "the nodes to start")
        finally:
            stand_ins.signal(signal.SIGCONT, *others)
        for command in commands:
            command.result()


@pytest.mark.parametrize("disk", ["old", "empty", "gone", "flipped", "flipped late", "cut short"])
def test_two_voters_return_with_bad_disks_and_then_two_others_are_lost(start_pool, disk):
    stand_ins = start_pool(6, *EAGER_SCRUB)
    fill(stand_ins, "a", range(3), seed=1)
    voters = nodes_where(stand_ins, "voter")
    returning, lost = voters[:2], voters[2:4]
    stand_ins.kill(*returning)
    for node in returning:
        flash = stand_ins.dir / f"node-{node}"
        subprocess.run(["cp", "-a", "--sparse=always", flash, f"{flash}.old"], check=True)
    stand_ins.up()
    data = fill(stand_ins, "a", range(3), seed=2)
    stand_ins.wait_for_health()
    stand_ins.kill(*returning, wipe=disk in ("old", "empty", "gone"))
    for node in returning:
        flash = stand_ins.dir / f"node-{node}"
        if disk == "old":
            shutil.move(f"{flash}.old", flash)
        elif disk == "empty":
            flash.mkdir()
        elif disk == "flipped late":
            flip_bits(stand_ins, node, "*", 20_000)
        elif disk == "cut short":
            for path in filter(lambda path: path.is_file(), flash.rglob("*")):
                with path.open("r+b") as file:
                    file.truncate(min(path.stat().st_size // 2, 5 * MIB + 1))
    if disk == "flipped":
        with no_repair_until_restarted(stand_ins, returning):
            for node in returning:
                flip_bits(stand_ins, node, "*", 20_000)
    elif disk == "flipped late":
        wait_until(lambda: len(nodes_where(stand_ins, "state", "down")) == 2, "the losses to show")
        wait_until(lambda: stand_ins.status()["under_protected_bytes"] == 0, "repair", 120)
    stand_ins.up()
    check(stand_ins, returning[0], "a", data)
    if disk == "flipped":
        wait_for_scrub(stand_ins, returning)
    stand_ins.wait_for_health()
    stand_ins.kill(*lost, wipe=True)
    check(stand_ins, returning[1], "a", data)


def wait_for_scrub(stand_ins, nodes):
    """Wait until `nodes` have found damage, and then read all they hold and found no more."""
    for node in nodes:
        wait_until(lambda k=node: stand_ins.counters("damaged_shards")[k], "damage to be found", 90)
    marks = {}

    def clean():
        done = True
        for node in (stand_ins.status()["nodes"][k] for k in nodes):
            scrubbed = node.get("scrubbed_bytes", 0)
            since = marks.setdefault((node["id"], node["damaged_shards"]), scrubbed)
            done &= scrubbed - since > 2 * node["flash_used_bytes"]
        return done

    wait_until(clean, "a clean scrub", 120)


def test_the_scrub_finds_rot_that_nobody_reads_and_it_is_repaired(start_pool):
    stand_ins = start_pool(5, *EAGER_SCRUB)
    data = fill(stand_ins, "a", range(3))
    for node in (3, 4):
        flip_bits(stand_ins, node, "*.slab", 100_000)
    wait_for_scrub(stand_ins, [3, 4])
    stand_ins.wait_for_health()
    stand_ins.kill(0, 1, wipe=True)
    check(stand_ins, 4, "a", data)


def write_until_full(array):
    """Write row after row, and return how many were saved."""
    for row in range(len(array)):
        try:
            array[row] = noise(row, array.shape[1])
        except saltpan.NoSpace:
            return row
    return len(array)


def check_rows(array, saved):
    for row in range(saved):
        assert np.array_equal(array[row], noise(row, array.shape[1]))
    assert not array[saved].any()


def test_full_flash_refuses_writes_while_reads_and_deletes_work(start_pool):
    stand_ins = start_pool(5, "--flash", "64MiB")
    pool = stand_ins.connect()
    rows = write_until_full(pool.create("a", (100, 4 * MIB), "u1"))
    assert 35 <= rows <= 48, "five times 64 MiB hold 48 rows of 4 MiB, coded 3 + 2"
    assert max(stand_ins.counters("flash_used_bytes")) <= 64 * MIB
    check_rows(stand_ins.connect(3).open("a"), rows)
    pool.delete("a")
    wait_until(lambda: stand_ins.total("flash_used_bytes") < MIB, "collection")
    pool.create("b", 32 * MIB, "u1")[:] = noise(0, 32 * MIB)


def test_hazard_10_a_disk_that_really_fills_keeps_room_for_the_directory(start_pool):
    stand_ins = start_pool(3)
    stand_ins.command("down")
    with contextlib.ExitStack() as mounts:
        for flash in (stand_ins.dir / f"node-{node}" for node in range(3)):
            subprocess.run(["mv", flash, f"{flash}.old"], check=True)
            mount = ["mount", "--mkdir", "-t", "tmpfs", "-o", "size=160M", "tmpfs", flash]
            if subprocess.run(mount, capture_output=True).returncode != 0:
                pytest.skip("this user may not mount a small file system")
            mounts.callback(subprocess.run, ["umount", "--lazy", flash])
            subprocess.run(["cp", "-a", f"{flash}.old/.", flash], check=True)
        # The nodes are told that they have far more than there is.
        stand_ins.up("--flash", "10GiB", "--memory", "1GiB")
        pool = stand_ins.connect()
        array = pool.create("a", (100, 4 * MIB), "u1")
        rows = write_until_full(array)
        assert 10 <= rows < 40
        check_rows(array, rows)
        for number in range(300):
            pool.create(f"empty/{number}", 1, "u1")
        pool.delete("a")
        wait_until(lambda: stand_ins.total("flash_used_bytes") < MIB, "collection")
        pool.create("b", 8 * MIB, "u1")[:] = noise(0, 8 * MIB)


def test_nothing_is_trusted_to_disks_whose_writes_fail(start_pool):
    stand_ins = start_pool(7)
    fill(stand_ins, "a", range(3), seed=1)
    leader = stand_ins.leader()
    failing = [leader, next(node for node in nodes_where(stand_ins, "voter") if node != leader)]
    sound = [node for node in range(7) if node not in failing]
    with load(stand_ins, sound[:2]):
        for node in failing:
            resource.prlimit(stand_ins.counters("pid")[node], resource.RLIMIT_FSIZE, (0, 0))
        data = fill(stand_ins, "a", sound[:3], seed=2)
    stand_ins.command("down")
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.kill(*sound[:2], wipe=True)
    check(stand_ins, leader, "a", data)


def test_a_quota_stops_one_user_only(start_pool, second_user):
    stand_ins = start_pool(3)
    stand_ins.command("quota", NOBODY, "3MiB")
    code = """
        array = pool.create(sys.argv[1], (4, 1 << 20), "u1")
        for row in [0, 1, 2, 2, 3]:
            try:
                array[row] = 1
                print("saved")
            except saltpan.NoSpace:
                print("refused")
        """
    assert stand_ins.run(0, code, "a", uid=second_user).split() == ["saved"] * 4 + ["refused"]
    assert "nobody 3 MiB 3 MiB" in " ".join(stand_ins.command("quota").stdout.split())
    assert "refused" not in stand_ins.run(0, code, "b")
    stand_ins.command("quota", NOBODY, "none")
    assert "refused" not in stand_ins.run(0, code, "c", uid=second_user)


def lost_mask(stand_ins, data):
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss to be known")
    status, mask = stand_ins.status(), np.zeros(len(data), bool)
    for _, run in status["lost"]:
        mask[run["start"] : run["end"]] = True
    assert mask.sum() == status["lost_bytes"]
    return mask


def runs(mask):
    return np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2)


def test_lost_ranges_are_exact_and_heal_by_overwriting(start_pool):
    stand_ins = start_pool(8)
    data = fill(stand_ins, "a", range(3))
    victims, reader = nodes_where(stand_ins, "voter", False), stand_ins.leader()
    stand_ins.kill(*victims, wipe=True)
    stand_ins.up()
    lost = lost_mask(stand_ins, data)
    assert 0 < lost.sum() < len(data)
    assert "LOST FROM" in stand_ins.command("status").stdout
    array = stand_ins.connect(reader).open("a")
    for start, stop in runs(~lost):
        assert np.array_equal(array[start:stop], data[start:stop])
    for start, stop in runs(lost):
        for byte in (start, stop - 1):
            with pytest.raises(saltpan.RangeLost, match='"a"'):
                array[byte]
        array[start:stop] = data[start:stop]
    stand_ins.wait_for_health()
    stand_ins.kill(*nodes_where(stand_ins, "voter")[:2], wipe=True)
    check(stand_ins, victims[0], "a", data)


def test_lost_ranges_heal_when_a_copy_returns(start_pool):
    stand_ins = start_pool(8)
    data = fill(stand_ins, "a", range(3))
    victims, reader = nodes_where(stand_ins, "voter", False), stand_ins.leader()
    stand_ins.kill(*victims)
    with pytest.raises(saltpan.RangeLost):
        check(stand_ins, reader, "a", data)
    time.sleep(15)  # Long enough for the pool to have salvaged the rest.
    assert stand_ins.status()["lost_bytes"] > 0
    stand_ins.up()
    stand_ins.wait_for_health()
    check(stand_ins, victims[0], "a", data)


def test_lost_ranges_heal_when_a_disk_returns_to_a_node_that_started_without_it(start_pool):
    stand_ins = start_pool(8)
    data = fill(stand_ins, "a", range(8))
    victims, reader = nodes_where(stand_ins, "voter", False), stand_ins.leader()
    disks = [stand_ins.dir / f"node-{node}" for node in victims]
    stand_ins.kill(*victims)
    for disk in disks:
        disk.rename(disk.with_suffix(".unmounted"))
    stand_ins.up()
    with pytest.raises(saltpan.RangeLost):
        check(stand_ins, reader, "a", data)

    stand_ins.kill(victims[0], wipe=True)
    disks[0].with_suffix(".unmounted").rename(disks[0])
    stand_ins.up()
    check(stand_ins, reader, "a", data)
    stand_ins.wait_for_health()
    stand_ins.kill(victims[0], reader, wipe=True)
    check(stand_ins, victims[1], "a", data)


def test_hazard_2_three_wiped_voters_stop_the_pool_until_it_is_rebuilt(start_pool):
    stand_ins = start_pool(8)
    data = fill(stand_ins, "a", range(3))
    voters = nodes_where(stand_ins, "voter")
    held = stand_ins.counters("flash_used_bytes")
    stand_ins.kill(*voters[:3], wipe=True)
    assert "rebuild-directory" in stand_ins.command("up", check=False).stderr
    assert stand_ins.status()["health"] == "unavailable"
    with pytest.raises(saltpan.Unavailable):
        check(stand_ins, voters[4], "a", data)
    stand_ins.command("down")
    assert "nothing was changed" in stand_ins.command("rebuild-directory", check=False).stderr
    assert "missing" in stand_ins.command("rebuild-directory", "--yes").stdout
    stand_ins.up()
    stand_ins.command("doubts", "accept")
    stand_ins.command("doubts", "keep", "--all")
    assert stand_ins.counters("flash_used_bytes")[voters[4]] >= held[voters[4]]
    array, lost = stand_ins.connect(voters[0]).open("a"), lost_mask(stand_ins, data)
    assert lost.sum() < len(data)
    for start, stop in runs(~lost):
        assert np.array_equal(array[start:stop], data[start:stop])
    array[:] = data
    stand_ins.wait_for_health()


def test_hazard_7_small_writes_are_compacted_under_a_writer(start_pool):
    stand_ins = start_pool(5)
    data, chance = noise(1, 8 * MIB).copy(), random.Random(1)
    array = stand_ins.connect().create("a", data.shape, "u1")
    array[:] = data
    for step in range(3000):
        start = chance.randrange(len(data) - 2000)
        array[start : start + 2000] = data[start : start + 2000] = noise(step, 2000)
    assert stand_ins.total("compacted_bytes") > 0
    wait_until(lambda: stand_ins.status()["map_entries"] < 200, "a small map")
    wait_until(lambda: stand_ins.total("flash_used_bytes") < 3 * len(data), "dead flash to go")
    check(stand_ins, 3, "a", data)


def test_a_mostly_overwritten_extent_does_not_pin_its_flash(start_pool):
    stand_ins = start_pool(5)
    array = stand_ins.connect().create("a", (16, 3 * MIB), "u1")
    old, new = noise(1, 2 * 48 * MIB).reshape(2, *array.shape)
    array[:] = old
    array[:, 100:] = new[:, 100:]
    wait_until(lambda: stand_ins.total("flash_used_bytes") < 48 * MIB * 2, "dead flash to go")
    assert np.array_equal(array[:, :100], old[:, :100])
    assert np.array_equal(array[:, 100:], new[:, 100:])


@pytest.mark.parametrize("overwrite_half", [False, True])
def test_hazard_7_compacting_65536_single_bytes_kills_no_node(start_pool, overwrite_half):
    stand_ins = start_pool(5)
    array = stand_ins.connect().create("a", (32_768, 8), "u1")
    expected = np.zeros(array.shape, "u1")
    # With a step, since a range without one would be a single tile.
    array[:, 1::4] = expected[:, 1::4] = (np.arange(65_536) % 251 + 1).reshape(-1, 2)
    if overwrite_half:  # No two neighbours in an extent are then both alive.
        for first in (0, 1):  # With steps again, so that these are 32,768 pieces too.
            array[first::2, :3] = expected[first::2, :3] = 7
    wait_until(lambda: stand_ins.total("compacted_bytes") or stand_ins.total("oom_kills"), "either")
    assert stand_ins.total("oom_kills") == 0
    assert max(stand_ins.counters("memory_peak_bytes")) < 128 * MIB
    assert np.array_equal(array[:], expected)


def test_a_node_whose_directory_is_deleted_under_it_stops_counting_as_a_copy(start_pool):
    stand_ins = start_pool(6)
    data = fill(stand_ins, "a", [0])
    for node in (1, 2):
        shutil.rmtree(stand_ins.dir / f"node-{node}")
    wait_until(lambda: nodes_where(stand_ins, "state", "down") == [1, 2], "both to stop", 20)
    assert "was deleted or replaced" in stand_ins.log_tails()
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.kill(3, 4, wipe=True)
    check(stand_ins, 5, "a", data)
