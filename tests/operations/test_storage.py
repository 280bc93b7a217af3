"""Repair, drain and status keep their promises, against real processes."""

import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import COMMAND, MIB, noise, wait_until
from support import ends_within


def comes_true(holds, seconds):
    with contextlib.suppress(AssertionError):
        wait_until(holds, "", seconds)
        return True
    return False


def fill(stand_ins, name, mib, node=0, seed=0):
    """Write noise in commits of 12 MiB, and return it."""
    data = noise(seed, mib * MIB)
    array = stand_ins.connect(node).create(name, data.shape, "u1")
    for start in range(0, data.size, 12 * MIB):
        array[start : start + 12 * MIB] = data[start : start + 12 * MIB]
    return data


def percent_full(stand_ins):
    nodes = stand_ins.status()["nodes"]
    return [100 * it["flash_used_bytes"] // it.get("flash_capacity_bytes", 1) for it in nodes]


def add_settings(stand_ins, settings):
    """Restart every node with more lines in its configuration. A line replaces one of its key."""
    stand_ins.command("down")
    for node, line in settings.items():
        path = stand_ins.dir / "conf" / f"node-{node}.toml"
        key = line.split()[0]
        kept = [it for it in path.read_text().splitlines() if it.split()[:1] != [key]]
        path.write_text("\n".join([*kept, line, ""]))
    stand_ins.up()
    stand_ins.wait_for_health()


@pytest.mark.parametrize("silent_s", [0, 7], ids=["control", "silent"])
def test_drained_nodes_stay_drained_through_a_silence_and_can_be_switched_off(start_pool, silent_s):
    """A drained node that is silent for 4 s joins again, with no restart. If it came back as `up`
    and took shards, switching off the three that `drain` had released would lose data."""
    stand_ins = start_pool(8)
    for node in (5, 6, 7):
        assert "can be switched off" in stand_ins.command("drain", node).stdout
    stand_ins.signal(signal.SIGSTOP, 5, 6, 7)  # As when their rack's switch restarts.
    time.sleep(silent_s)
    stand_ins.signal(signal.SIGCONT, 5, 6, 7)
    comes_true(lambda: stand_ins.counters("state")[5:] == ["up"] * 3, 5)
    print("states:", stand_ins.counters("state"))
    data = fill(stand_ins, "a", 48)
    stand_ins.kill(5, 6, 7, wipe=True)
    assert np.array_equal(stand_ins.connect(1).open("a")[:], data)


@pytest.mark.parametrize("case", ["drained-before", "drained-before-no-wait", "in-service-before"])
def test_a_node_that_is_drained_while_it_starts_stays_drained(start_pool, case):
    """ST33. `systemctl restart` returns before the process has joined. If that join put the node back
    in service, it would take shards after `drain` had said that it can be switched off."""
    stand_ins = start_pool(4)
    if case != "in-service-before":
        stand_ins.command("drain", 3)
    stand_ins.kill(3)
    config = stand_ins.dir / "conf" / "node-3.toml"
    start = ["sh", "-c", 'read go && exec "$@"', "sh", COMMAND, "node", "--config", config]
    with subprocess.Popen(start, stdin=subprocess.PIPE) as process:
        try:
            words = ["--no-wait"] * case.endswith("no-wait")
            wait_until(
                lambda: "can be switched off" in stand_ins.command("drain", *words, 3).stdout,
                "the drain to end",
            )
            process.stdin.write(b"\n")
            process.stdin.flush()
            wait_until(lambda: stand_ins.status()["nodes"][3].get("ready"), "it to join")
            assert stand_ins.counters("state")[3] == "drained"
            stand_ins.command("drain", "--cancel", 3)
            assert stand_ins.counters("state")[3] == "up"
        finally:
            process.kill()


@pytest.mark.parametrize(
    ("nodes", "mib", "rebooted", "away_s"),
    [(8, 600, [7], 0), (8, 600, [7], 25), (5, 168, [3, 4], 15)],
    ids=["control", "one-of-8-at-78-percent", "two-of-5-at-44-percent"],
)
def test_a_pool_takes_writes_again_after_nodes_have_rebooted(
    start_pool, unprivileged, nodes, mib, rebooted, away_s
):
    """Repair cuts every stripe narrower to fit the others, which fills them. Unless that is undone,
    every write raises NoSpace with all nodes up and `healthy`."""
    stand_ins = start_pool(nodes, "--flash", "128MiB")
    fill(stand_ins, "a", mib)
    stand_ins.connect().create("b", 2 * MIB, "u1", mode=0o666)
    write = 'pool.open("b")[:] = np.frombuffer(os.urandom(2 << 20), "u1")'
    stand_ins.run(0, write, uid=unprivileged)
    before = percent_full(stand_ins)
    stand_ins.kill(*rebooted)
    time.sleep(away_s)
    stand_ins.up()
    stand_ins.wait_for_health()
    comes_true(lambda: max(percent_full(stand_ins)) < 88, 45)
    print("percent full:", before, "then", percent_full(stand_ins), stand_ins.status()["health"])
    stand_ins.run(0, write, uid=unprivileged)


@pytest.mark.parametrize("mib", [168, 24], ids=["44-percent", "control"])
def test_a_small_write_commits_while_two_of_five_nodes_are_down(start_pool, unprivileged, mib):
    """Repair cuts every stripe as three copies, which do not fit. It goes on beyond the share that
    users may fill, so their writes raise NoSpace until a node is back."""
    stand_ins = start_pool(5, "--flash", "128MiB")
    fill(stand_ins, "a", mib)
    stand_ins.connect().create("b", 1 << 16, "u1", mode=0o666)
    stand_ins.kill(3, 4)
    wait_until(lambda: stand_ins.counters("state")[3:] == ["down"] * 2, "the loss to be known")

    def has_repair_ended():
        is_full = max(percent_full(stand_ins)) > 92
        return is_full or stand_ins.status()["under_protected_bytes"] == 0

    comes_true(has_repair_ended, 40)
    print("percent full:", percent_full(stand_ins))
    stand_ins.run(
        0, 'pool.open("b")[:] = np.frombuffer(os.urandom(1 << 16), "u1")', uid=unprivileged
    )


def test_a_drain_that_would_leave_the_others_over_90_percent_full_is_turned_down(start_pool):
    """Stripes are cut narrower for fewer nodes. This drain would fill the other three to the brim,
    and never end."""
    stand_ins = start_pool(4, "--flash", "128MiB")
    fill(stand_ins, "a", 156)  # As 2+2 it is 61% of four nodes; as three copies, 122% of three.
    before = percent_full(stand_ins)
    if stand_ins.command("drain", "--no-wait", 3, check=False).returncode == 0:
        comes_true(lambda: max(percent_full(stand_ins)) > 95, 20)
    after = percent_full(stand_ins)
    assert max(after) <= 90, f"percent full: {before}, then {after}"


def test_a_drain_whose_copies_do_not_fit_one_of_the_others_ends_or_fails(start_pool):
    """The totals fit, but each of the three that are left needs a whole copy."""
    stand_ins = start_pool(4, "--flash", "1GiB")
    add_settings(stand_ins, {0: 'flash = "100MiB"'})
    fill(stand_ins, "a", 132)
    with subprocess.Popen([COMMAND, "drain", "3"], env=stand_ins.env) as drain:
        ended = comes_true(lambda: drain.poll() is not None, 100)
        drain.kill()
    assert ended, f"it has waited 100 s; percent full: {percent_full(stand_ins)}"


@pytest.mark.parametrize("wait_s", [15, 0], ids=["control", "at-once"])
def test_drained_nodes_can_be_switched_off_under_a_transaction_of_another_node(start_pool, wait_s):
    """The directory does not list the shards of open transactions. If `drain` returned before they
    had moved, the job, which ran on none of the drained nodes, would lose all that it wrote."""
    stand_ins = start_pool(8)
    stand_ins.connect().create("a", 960 * MIB, "u1")
    job = stand_ins.start(
        0,
        """
        block = np.frombuffer(np.random.default_rng(7).bytes(1 << 20), "u1")
        with pool.open("a").write() as y:
            y.reshape(-1, block.size)[:] = block
            print("written")
            input()
        """,
    )
    assert job.hear() == "written"
    started = time.monotonic()
    drains = [subprocess.Popen([COMMAND, "drain", it], env=stand_ins.env) for it in "567"]
    assert [drain.wait(120) for drain in drains] == [0, 0, 0]
    print(f"drained in {time.monotonic() - started:.1f} s")
    time.sleep(wait_s)
    stand_ins.kill(5, 6, 7, wipe=True)
    job.tell()
    job.finish()


@pytest.mark.parametrize("written", ["after", "before"], ids=["control", "before"])
def test_a_healthy_pool_with_enough_failure_domains_survives_the_loss_of_one(start_pool, written):
    """What was written before a pool had its racks must be spread before `status` says healthy."""
    stand_ins = start_pool(15)
    if written == "before":
        data = fill(stand_ins, "a", 96)
    add_settings(stand_ins, {node: f'domain = "rack{node // 3}"' for node in range(15)})
    if written == "after":
        data = fill(stand_ins, "a", 96)

    def is_healthy():
        status = stand_ins.status()
        racks = {node["domain"] for node in status["nodes"] if node["voter"]}
        return status["health"] == "healthy" and len(racks) == 5

    time.sleep(15)
    wait_until(is_healthy, "health, with a voter in each rack", 120)
    for rack in range(5):
        stand_ins.kill(*range(3 * rack, 3 * rack + 3))
        assert np.array_equal(stand_ins.connect((3 * rack + 3) % 15).open("a")[:], data)
        stand_ins.up()
        wait_until(is_healthy, "health", 120)


def test_status_is_not_healthy_while_bytes_of_a_snapshot_are_lost(start_pool):
    """The runbook gives `healthy` as the sign that old disks may be thrown away."""
    stand_ins = start_pool(8)
    pool = stand_ins.connect()
    array = pool.create("a", 16 * MIB, "i4")
    array[:] = np.random.default_rng(0).integers(0, 1000, 16 * MIB)  # It is stored compressed.
    pool.create_snapshot("nightly")
    spared = [node["id"] for node in stand_ins.status()["nodes"] if node["voter"]]
    lost = [node for node in range(8) if node not in spared]
    stand_ins.kill(*lost, wipe=True)
    stand_ins.up()
    wait_until(lambda: stand_ins.status()["health"] == "data lost", "the loss to be known")
    pool = stand_ins.connect(spared[0])
    pool.open("a")[:] = 1  # The runbook's cure.
    with pytest.raises(saltpan.RangeLost):
        pool.open_snapshot("nightly")["a"][:]
    assert not comes_true(lambda: stand_ins.status()["health"] == "healthy", 10)
    assert 'snapshot "nightly"' in stand_ins.command("status", check=False).stdout
    pool.delete_snapshot("nightly")
    stand_ins.wait_for_health()


TIMED_WRITE = """
    values, started = np.frombuffer(os.urandom(12 << 20), "u1"), time.monotonic()
    try:
        pool.open("b")[:] = values
        print("committed", end=" ")
    except saltpan.Error as error:
        print(repr(error), end=" ")
    print(f"after {time.monotonic() - started:.1f}")
    """


def check_that_a_write_commits_in_time(stand_ins, node):
    result = stand_ins.run(node, TIMED_WRITE)
    assert result.startswith("committed") and float(result.split()[-1]) < 10, result


@pytest.mark.parametrize("writers", [2, 3], ids=["control", "three"])
def test_slow_writers_do_not_hold_up_another_commit_of_their_user(start_pool, writers):
    """If an extent kept its room in the outbox for as long as it grew, three such writers would
    stop every other large write of their user on that node."""
    stand_ins = start_pool(8)
    stand_ins.connect().create("a", (writers, 64 * MIB), "u1")
    stand_ins.connect().create("b", 12 * MIB, "u1")
    code = """
        with pool.open("a").write(int(sys.argv[1])).copying() as transaction:
            for step in range(1500):  # A record of 1 kB at each step of 20 ms.
                transaction.write_from(np.full(1000, 1 + step % 255), start=1000 * step)
                time.sleep(0.02)
                if step == 10:
                    print("under way")
        """
    slow = [stand_ins.start(0, code, row) for row in range(writers)]
    assert all(program.hear() == "under way" for program in slow)
    check_that_a_write_commits_in_time(stand_ins, 0)


@pytest.mark.parametrize("retired", [False, True], ids=["control", "retired"])
def test_a_transaction_that_has_lost_its_shards_does_not_hold_up_its_nodes_other_commits(
    start_pool, retired
):
    """Its top-up tries for a minute, again and again, to read from drained nodes that are switched
    off. It must not keep the node's outbox meanwhile."""
    stand_ins = start_pool(8)
    stand_ins.connect().create("a", 480 * MIB, "u1")
    stand_ins.connect().create("b", 12 * MIB, "u1")
    doomed = stand_ins.start(
        0,
        """
        block = np.frombuffer(np.random.default_rng(7).bytes(1 << 20), "u1")
        with pool.open("a").write().copying() as transaction:
            for at in range(480):
                transaction.write_from(block, start=at << 20)
            time.sleep(1)
            print("written")
            input()
        """,
    )
    assert doomed.hear() == "written"
    lost = [node["id"] for node in stand_ins.status()["nodes"] if not node["voter"]]
    assert len(lost) == 3 and 0 not in lost
    stand_ins.kill(*lost, wipe=True)
    for node in lost if retired else ():
        stand_ins.command("drain", "--no-wait", node)
    time.sleep(3)
    check_that_a_write_commits_in_time(stand_ins, 0)


@pytest.mark.parametrize("domain", ["rack9", "rack0"], ids=["control", "same-rack"])
def test_rebalancing_comes_to_an_end_after_a_node_is_added_to_a_rack(start_pool, domain):
    """If it ignored domains, a shard that the new node may not take would go to a neighbour of its
    old holder, and back, for ever."""
    stand_ins = start_pool(9)
    domains = [*(f"rack{node // 2}" for node in range(8)), domain]
    add_settings(stand_ins, {node: f'domain = "{it}"' for node, it in enumerate(domains)})
    stand_ins.command("drain", 8)
    for node in range(8):
        fill(stand_ins, f"a{node}", 24, node)
    stand_ins.command("drain", "--cancel", 8)  # It comes into service empty, as a new node does.
    moved = []

    def has_ended():
        time.sleep(5)
        moved.append(stand_ins.total("repaired_bytes") // MIB)
        return len(moved) > 3 and moved[-1] == moved[-2]

    assert comes_true(has_ended, 50), f"MiB moved, of 192 in the pool, every 5 s: {moved}"


def test_damage_to_a_cached_shard_does_not_leave_the_pool_degraded(start_pool):
    """Nothing repairs a shard of the shard cache, so a damaged one must be dropped."""
    eager_scrub = ["--set", "scrub_rest_s=1", "--set", "scrub_rate=200MiB"]
    stand_ins = start_pool(8, "--set", "layout=local", *eager_scrub)
    fill(stand_ins, "a", 24)
    slab = stand_ins.dir / "node-0" / "shards" / "bulk-00000.slab"
    with slab.open("r+b") as file:
        for mib in (3, 4, 5):  # Five of every six shards here are cached ones.
            file.seek(mib * MIB + MIB // 2)
            file.write(b"rot")
    wait_until(lambda: stand_ins.total("damaged_shards") > 0, "the damage to be found")
    healed = comes_true(lambda: stand_ins.status()["health"] == "healthy", 40)
    assert healed, stand_ins.status()["problems"]


def test_data_is_spread_over_the_domains_that_a_pool_of_two_racks_grows_to(start_pool):
    """As above, with no setting changed: the pool only gets more machines, in domains of their
    own."""
    stand_ins = start_pool(8)
    add_settings(stand_ins, {node: f'domain = "rack{node // 4}"' for node in range(8)})
    data = fill(stand_ins, "a", 96)
    stand_ins.up("--nodes", 11)

    def is_healthy():
        status = stand_ins.status()
        domains = {node["domain"] for node in status["nodes"] if node["voter"]}
        return status["health"] == "healthy" and len(domains) == 5

    time.sleep(25)  # Rebalancing is over by then.
    wait_until(is_healthy, "health, with a voter in each domain", 120)
    for rack in (range(4), range(4, 8)):
        stand_ins.kill(*rack)
        assert np.array_equal(stand_ins.connect(10).open("a")[:], data)
        stand_ins.up()
        wait_until(is_healthy, "health", 120)


def test_jobs_go_on_when_the_only_node_of_a_third_domain_is_lost(start_pool):
    """Every extent has a copy on that one node. Without it the other eight must take commits, and
    `drain` must retire it."""
    stand_ins = start_pool(8)
    add_settings(stand_ins, {node: f'domain = "rack{node // 4}"' for node in range(8)})
    array = stand_ins.connect().create("a", 1000, "u1")
    array[:] = 1
    stand_ins.up("--nodes", 9)
    stand_ins.wait_for_health()
    array[:] = 2
    stand_ins.kill(8, wipe=True)
    time.sleep(15)
    print(stand_ins.command("drain", "--no-wait", 8, check=False).stderr)
    array[:] = 3
    stand_ins.command("drain", 8)
    wait_until(lambda: stand_ins.status()["health"] == "healthy", "health without that node")


@pytest.mark.parametrize("has_snapshot", [False, True], ids=["control", "snapshot"])
def test_retiring_a_dead_node_whose_scratch_array_is_in_a_snapshot_ends_or_fails(
    start_pool, has_snapshot
):
    """The snapshot keeps bytes that cannot be moved, so `drain` must not wait for them."""
    stand_ins = start_pool(6)
    stand_ins.connect(5).create("work", 4 * MIB, "u1", scratch=True)[:] = noise(0, 4 * MIB)
    pool = stand_ins.connect()
    if has_snapshot:
        pool.create_snapshot("nightly")
    stand_ins.kill(5, wipe=True)
    wait_until(lambda: stand_ins.status()["health"] == "data lost", "the loss to be known")
    pool.delete("work")  # The runbook's cure.
    with subprocess.Popen([COMMAND, "drain", "5"], env=stand_ins.env) as drain:
        ended = comes_true(lambda: drain.poll() is not None, 80)
        drain.kill()
    assert ended, f"it has waited 80 s; status says {stand_ins.status()['problems']}"


@pytest.mark.parametrize("memory", ["256MiB", "64MiB"], ids=["control", "small"])
def test_repair_does_not_kill_small_nodes_with_the_extents_of_a_large_one(start_pool, memory):
    """A node repairs an extent whole in memory. If the small nodes took the task for a large one
    in turn, the kernel would kill each."""
    stand_ins = start_pool(7, memory=memory)
    if "cgroup" not in (stand_ins.dir / "conf" / "node-1.toml").read_text():
        pytest.skip("the memory cap is not enforced here")
    add_settings(stand_ins, {0: 'memory = "10GiB"'})
    data = noise(0, 300 * MIB)
    stand_ins.connect().create("a", data.shape, "u1")[:] = data
    stand_ins.kill(6, wipe=True)
    comes_true(lambda: stand_ins.counters("state").count("down") > 2, 30)
    assert stand_ins.counters("state")[:6] == ["up"] * 6


@pytest.mark.parametrize(
    ("nodes", "left", "mib"), [(6, 5, 64), (8, 4, 240)], ids=["extents", "shards"]
)
def test_a_drain_does_not_kill_small_nodes_with_pieces_of_half_their_memory(
    start_pool, nodes, left, mib
):
    """An extent of 32 MiB and its parity are more than a node has. So are two shards of 30 MiB, one
    that it makes and one that it is sent."""
    stand_ins = start_pool(nodes, memory="10GiB")
    if "cgroup" not in (stand_ins.dir / "conf" / "node-1.toml").read_text():
        pytest.skip("the memory cap is not enforced here")
    halves = noise(0, mib * MIB).reshape(2, -1)
    for name, half in zip("ab", halves, strict=True):
        stand_ins.connect().create(name, half.shape, "u1")[:] = half
    for node in range(left + 1, nodes):
        stand_ins.command("drain", node)
    stand_ins.command("down")
    # A plain `up` would put the drained ones back in service.
    with ThreadPoolExecutor(nodes) as threads:
        starts = [("up", "--node", node, "--memory", "64MiB") for node in range(left + 1)]
        list(threads.map(lambda args: stand_ins.command(*args), starts))
    wait_until(lambda: stand_ins.counters("state")[: left + 1] == ["up"] * (left + 1), "the nodes")
    with subprocess.Popen([COMMAND, "drain", str(left)], env=stand_ins.env) as drain:
        try:
            wait_until(
                lambda: drain.poll() is not None or "down" in stand_ins.counters("state")[:left],
                "the drain to end",
            )
        finally:
            drain.kill()
    assert stand_ins.counters("state") == ["up"] * left + ["drained"] * (nodes - left)
    assert np.array_equal([stand_ins.connect().open(name)[:] for name in "ab"], halves)


@pytest.mark.parametrize("cause", ["none", "flash is full", "one of three nodes is lost"])
def test_a_view_whose_writes_cannot_be_placed_raises_and_does_not_kill_its_program(
    start_pool, cause
):
    """Today an extent that cannot be placed is dropped, so the program's next load of bytes that it
    has itself just stored is SIGBUS. The documents promise NoSpace or Refused."""
    stand_ins = start_pool(3, *(["--flash", "200MiB"] if cause == "flash is full" else []))
    stand_ins.connect().create("a", (300, MIB), "u1")
    if cause.startswith("one"):
        stand_ins.kill(2)
        wait_until(lambda: stand_ins.counters("state")[2] == "down", "the loss to be known")
    code = """
        try:
            with pool.open("a").write() as y:
                y[:] = np.frombuffer(os.urandom(1 << 20), "u1")
                y += 1
            print("committed")
        except (saltpan.Refused, saltpan.Unavailable) as error:
            print(repr(error))
        """
    print(stand_ins.run(0, code))


@pytest.mark.parametrize("flash", ["100MiB", "8MiB"], ids=["control", "one-is-full"])
def test_a_transaction_frees_what_it_overwrites_when_one_holder_is_full(start_pool, flash):
    """Each extent is first sent as 6+2, and cut anew when the full node says no. If the first seven
    shards stayed, a transaction that needs a tenth of the pool would fill all of it."""
    stand_ins = start_pool(8, "--flash", "100MiB")
    add_settings(stand_ins, {7: f'flash = "{flash}"'})
    data = fill(stand_ins, "old", 48)
    with stand_ins.connect().create("a", data.shape, "u1").write().copying() as transaction:
        for turn in range(1, 16):
            transaction.write_from(data ^ turn)
            print(percent_full(stand_ins))
    reader = stand_ins.connect(1)
    assert np.array_equal(reader.open("a")[:], data ^ 15)
    assert np.array_equal(reader.open("old")[:], data)


@pytest.mark.parametrize("away_s", [0, 15], ids=["control", "away"])
def test_repair_ends_soon_after_two_lost_nodes_are_replaced(start_pool, away_s):
    """Each task cuts its extent ever narrower. If it left every attempt on flash, that would fill
    even the new, empty nodes, and repair would crawl for minutes."""
    stand_ins = start_pool(10, "--flash", "40MiB")
    stand_ins.connect().create("a", (39, 6 * MIB), "u1")  # 78% of the flash.
    for row in range(39):
        with contextlib.suppress(saltpan.NoSpace):  # The last may not fit.
            stand_ins.connect(row % 10).open("a")[row] = noise(row, 6 * MIB)
    stand_ins.kill(2, 6, wipe=True)
    time.sleep(away_s)
    stand_ins.up()
    repaired = comes_true(lambda: stand_ins.status()["under_protected_bytes"] == 0, 50)
    held = [it // MIB for it in stand_ins.status()["held_bytes"].values()]
    assert repaired, f"percent full: {percent_full(stand_ins)}; MiB of 40 that are needed: {held}"


def test_the_view_of_an_aborted_write_outlives_drains(start_pool):
    """ST32. The directory does not list its shards, so only its own node can move them. The view is
    too large to stay in memory."""
    stand_ins = start_pool(8)
    program = stand_ins.start(
        7,
        """
        want = np.frombuffer(np.random.default_rng(1).bytes(1 << 20), "u4")
        try:
            with pool.create("a", (320, want.size), "u4").write() as y:
                for i, row in enumerate(y):
                    row[:] = want ^ i
                raise KeyError
        except KeyError:
            print("ended")
        input()
        print(all((row == want ^ i).all() for i, row in enumerate(y)))
        """,
    )
    assert program.hear() == "ended"
    for node in range(3):
        assert "can be switched off" in stand_ins.command("drain", node).stdout
        stand_ins.kill(node)
    wait_until(lambda: stand_ins.status()["health"] == "healthy", "the pool to be healthy")
    program.tell()
    assert program.finish() == "True"


def test_lost_scratch_bytes_do_not_cost_an_aborted_transaction_its_other_view(start_pool):
    """ST37. The drain of the writer's node sends the scratch bytes to others, of which one is lost."""
    stand_ins = start_pool(8, memory="128MiB")
    program = stand_ins.start(
        7,
        """
        want = np.frombuffer(np.random.default_rng(1).bytes(1 << 20), "u4")
        scratch = pool.create("scratch", (160, want.size), "u4", scratch=True)
        saved = pool.create("saved", (160, want.size), "u4")
        try:
            with pool.transaction(scratch.write(), saved.write()) as (x, y):
                x[:] = want
                for i, row in enumerate(y):
                    row[:] = want ^ i
                raise KeyError
        except KeyError:
            print("ended")
        input()
        print(all((row == want ^ i).all() for i, row in enumerate(y)))
        """,
    )
    assert program.hear() == "ended"
    stand_ins.command("drain", "--force", 7)
    used = stand_ins.counters("flash_used_bytes")
    *_, first, second, fullest = sorted(range(7), key=used.__getitem__)
    stand_ins.kill(fullest)
    wait_until(lambda: stand_ins.counters("state")[fullest] == "down", "the loss to be seen")
    for node in (first, second):
        assert "can be switched off" in stand_ins.command("drain", node).stdout
        stand_ins.kill(node)
    program.tell()
    assert program.finish() == "True"


@pytest.mark.parametrize("switched_off", [False, True], ids=["control", "off"])
def test_switching_a_drained_node_off_does_not_refuse_an_open_update(start_pool, switched_off):
    """The update looks for its scratch array on the drained node. It must ask where the bytes are
    now before it gives its locks up."""
    stand_ins = start_pool(8)
    with stand_ins.connect(7).create("a", (400, MIB), "u1", scratch=True).write() as y:
        y[:] = noise(0, MIB)
    del y  # The drain would wait for this view.
    row = np.empty(MIB, "u1")
    with stand_ins.connect(0).open("a").update().copying() as transaction:
        transaction.read_into(row)
        stand_ins.command("drain", 7)
        if switched_off:
            stand_ins.signal(signal.SIGSTOP, 7)  # A machine that is off answers nothing.
        transaction.read_into(row, start=200 * MIB)
        transaction.write_from(row)


@pytest.mark.parametrize("is_damaged", [False, True], ids=["control", "damaged"])
def test_damaged_scratch_bytes_do_not_cost_an_aborted_transaction_its_other_view(
    start_pool, is_damaged
):
    """One disk damages scratch bytes alone. Its node is drained together with two others."""
    stand_ins = start_pool(8, memory="128MiB")
    program = stand_ins.start(
        7,
        """
        want = np.frombuffer(np.random.default_rng(1).bytes(1 << 20), "u4")
        scratch = pool.create("scratch", (160, want.size), "u4", scratch=True)
        saved = pool.create("saved", (160, want.size), "u4")
        try:
            with pool.transaction(scratch.write(), saved.write()) as (x, y):
                x[:] = np.frombuffer(np.random.default_rng(2).bytes(1 << 20), "u4")
                for i, row in enumerate(y):
                    row[:] = want ^ i
                raise KeyError
        except KeyError:
            print("ended")
        input()
        print(all((row == want ^ i).all() for i, row in enumerate(y)))
        """,
    )
    assert program.hear() == "ended"
    stand_ins.command("drain", "--force", 7)
    used = stand_ins.counters("flash_used_bytes")
    leaving = sorted(range(7), key=used.__getitem__, reverse=True)[:3]
    if is_damaged:
        of_scratch = noise(2, MIB)[1000:1032].tobytes()
        for path in (stand_ins.dir / f"node-{leaving[0]}").rglob("*.slab"):
            with path.open("r+b") as file:
                held, at = file.read(256 * MIB), -1
                while (at := held.find(of_scratch, at + 1)) >= 0:
                    file.seek(at)
                    file.write(bytes(len(of_scratch)))
    for node in leaving:
        stand_ins.command("drain", "--no-wait", node, check=False)
    for node in leaving:
        assert "can be switched off" in stand_ins.command("drain", node).stdout
    stand_ins.kill(*leaving)
    program.tell()
    assert ends_within(program, 60) == "True"


@pytest.mark.parametrize("is_cancelled", [True, False], ids=["control", "started"])
def test_starting_a_retired_node_heals_the_lost_bytes_that_it_holds(start_pool, is_cancelled):
    """Its disk still has the shards from before its retirement."""
    stand_ins = start_pool(9)
    voters = stand_ins.counters("voter")
    retired, *others = (node for node in range(9) if not voters[node])
    fill(stand_ins, "a", 48, node=voters.index(True))
    before = stand_ins.counters("flash_used_bytes")
    stand_ins.kill(retired)
    stand_ins.command("drain", retired)
    # It has something to give only if a node that took its shards over is lost.
    after = stand_ins.counters("flash_used_bytes")
    heirs = [node for node in range(9) if after[node] - before[node] >= MIB]
    if not set(heirs) & set(others):
        others[0] = heirs[0]
    stand_ins.kill(*others)
    wait_until(lambda: stand_ins.counters("state").count("down") == 3, "the losses to be seen")
    wait_until(lambda: stand_ins.status()["health"] == "data lost", "bytes to be lost")
    lost_bytes = stand_ins.status()["lost_bytes"]
    config = stand_ins.dir / "conf" / f"node-{retired}.toml"
    with subprocess.Popen([COMMAND, "node", "--config", config]) as process:
        try:
            wait_until(lambda: stand_ins.status()["nodes"][retired].get("ready"), "it to join")
            if is_cancelled:
                stand_ins.command("drain", "--cancel", retired)
            wait_until(lambda: stand_ins.status()["lost_bytes"] < lost_bytes, "some to heal", 20)
        finally:
            process.kill()
