"""Promises that the documents make in passing. tests/promises.toml lists them all."""

import re
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

import saltpan
from standins import COMMAND, MIB, noise, wait_until


@pytest.mark.parametrize("racks", [(0, 1), (2, 4)])
def test_two_whole_failure_domains_may_be_lost(start_pool, racks):
    stand_ins = start_pool(10)
    stand_ins.command("down")
    for node in range(10):
        with (stand_ins.dir / "conf" / f"node-{node}.toml").open("a") as config:
            config.write(f'domain = "rack{node // 2}"\n')
    stand_ins.up()
    stand_ins.wait_for_health()

    def votes_are_spread():
        return len({node["domain"] for node in stand_ins.status()["nodes"] if node["voter"]}) == 5

    wait_until(votes_are_spread, "a voter in each rack")
    values = noise(1, 10 * 3 * MIB).reshape(10, -1)
    stand_ins.connect().create("a", values.shape, "u1")
    for node, row in enumerate(values):
        array = stand_ins.connect(node).open("a")
        array[node, :1000] = row[:1000]  # Copied,
        array[node, 1000:] = row[1000:]  # and erasure coded.
    stand_ins.kill(*(2 * rack + nth for rack in racks for nth in (0, 1)), wipe=True)
    array = stand_ins.connect(6).open("a")
    assert np.array_equal(array[:], values)
    array[0] = 1


def test_the_end_call_of_a_large_transaction_is_bounded_as_two_nodes_freeze(start_pool):
    stand_ins = start_pool(8)
    size = 512 * MIB  # Twice its node's memory.
    array = stand_ins.connect(7).create("a", size, "u1")
    leader = stand_ins.leader()
    program = stand_ins.start(
        7,
        """
        transaction = pool.open("a").write()
        block = np.frombuffer(np.random.default_rng(7).bytes(1 << 20), "u1")
        try:
            with transaction as y:
                y.reshape(-1, block.size)[:] = block
                print(transaction.id)
                input()
                called = time.monotonic()
        except (saltpan.Refused, saltpan.OutcomeUnknown):
            pass
        print(time.monotonic() - called)
        """,
    )
    id = program.hear()
    stand_ins.signal(signal.SIGSTOP, leader, (leader + 1) % 5)
    program.tell()
    assert float(program.finish()) < 10
    expected = {"committed": noise(7, MIB), "refused": 0}[array.pool.outcome(id)]
    with array.read() as x:
        assert all((block == expected).all() for block in x.reshape(-1, MIB))


def test_a_user_who_may_only_write_sees_none_of_the_bytes(stand_ins, pool, second_user):
    pool.create("drop", 2 * MIB, "u1", mode=0o602)[:] = 7
    code = """
        drop = pool.open("drop")
        for declared in (drop.read, drop.update):
            try:
                declared().__enter__()
            except saltpan.PermissionDenied:
                print("denied")
        with drop.write().copying() as transaction:
            transaction.write_from([1])
            try:
                transaction.read_into(np.empty(2, "u1"))
            except ValueError:
                print("declined")
        try:
            with drop.write() as y:
                print(y.max())
                raise KeyError
        except KeyError:
            print(y.max())
    """
    assert stand_ins.run(0, code, uid=second_user).split() == [
        *["denied"] * 2,
        "declined",
        "0",
        "0",
    ]
    assert pool.open("drop")[:2].tolist() == [1, 7]


def test_an_open_view_outlasts_a_chmod_and_the_arrays_deletion(stand_ins, pool, second_user):
    array = pool.create("a", 64 * MIB, "u1", mode=0o644)
    array[:] = 7
    code = """
        with pool.open("a").read(pattern="random") as x:
            print("open")
            input()
            print(x.min(), x.max())
    """
    program = stand_ins.start(1, code, uid=second_user)
    program.hear()
    array.chmod(0o600)
    pool.delete("a")
    time.sleep(3)  # Time enough to collect it.
    program.tell()
    assert program.finish() == "7 7"


def test_a_strided_read_fetches_only_the_blocks_that_it_needs(stand_ins, pool):
    values = noise(7, 64 * MIB).reshape(64, MIB)
    pool.create("a", values.shape, "u1")[:] = values
    before = stand_ins.total("flash_read_bytes")
    with stand_ins.connect(1).open("a").read(np.s_[::16]) as x:
        assert np.array_equal(x, values[::16])
    assert stand_ins.total("flash_read_bytes") - before < 16 * MIB


def test_reading_writes_nothing_to_the_directorys_log(stand_ins, pool):
    array = pool.create("a", 8, "u1")
    versions = set()
    for _ in range(300):
        transaction = array.read()
        with transaction:
            versions.add(transaction.version)
    assert len(versions) < 30  # Maintenance makes a few.


def test_a_snapshot_that_was_made_is_never_reported_as_unavailable(pool, monkeypatch):
    def cut_off(name):
        raise saltpan.Unavailable("as if the node had died between the two calls")

    pool.create("a", 1)
    monkeypatch.setattr(pool, "open_snapshot", cut_off)
    with pytest.raises(saltpan.OutcomeUnknown) as raised:
        pool.create_snapshot("kept")
    assert (pool.outcome(raised.value.id), pool.list_snapshots()) == ("committed", ["kept"])


def test_a_commit_whose_record_is_too_large_is_turned_down_and_changes_nothing(start_pool):
    stand_ins = start_pool(3, memory="1GiB")
    pool = stand_ins.connect()
    array = pool.create("combs", (20, 120_000), "u1")
    transaction = pool.transaction(*(array.write(np.s_[row, ::2]) for row in range(20)))

    def fill():
        with transaction as views:
            for view in views:
                view[:] = 1

    with pytest.raises(ValueError, match="split it"):
        fill()
    assert (pool.outcome(transaction.id), array[:].any()) == ("refused", False)
    array[0, ::2] = 1


def test_a_drain_goes_on_when_its_command_is_interrupted(start_pool):
    stand_ins = start_pool(4)
    with stand_ins.connect(3).create("a", 1).write() as y:  # Holds the drain up.
        y[:] = 1
        with subprocess.Popen([COMMAND, "drain", "3"], env=stand_ins.env) as drain:
            wait_until(lambda: stand_ins.counters("state")[3] == "draining", "the drain to start")
            drain.send_signal(signal.SIGINT)
    wait_until(lambda: stand_ins.counters("state")[3] == "drained", "the drain to end")


def test_nodes_that_speak_different_protocols_turn_each_other_away(start_pool, public_dir):
    stand_ins = start_pool(4)
    stand_ins.connect(3).create("a", 1000, "u1")[:] = 7
    # Another release, as far as the network can tell: it has the key, and all else is the same.
    binary, found = re.subn(rb"(saltpan node protocol )\d", rb"\1?", Path(COMMAND).read_bytes())
    assert found
    other = public_dir / "saltpan"
    other.write_bytes(binary)
    other.chmod(0o755)

    stand_ins.kill(3)
    wait_until(lambda: stand_ins.counters("state")[3] == "down", "its lease to end")
    command = [other, "node", "--config", stand_ins.dir / "conf/node-3.toml"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
        try:
            wait_until(lambda: sum(stand_ins.counters("rejected_connections")[:3]) > 5, "refusals")
            assert stand_ins.counters("state")[:3] == ["up"] * 3
            assert stand_ins.counters("state")[3] != "up"
            with pytest.raises(saltpan.Unavailable):
                stand_ins.connect(3).open("a")
            stand_ins.connect(0).open("a")[0] = 8
        finally:
            node.kill()
    assert "protocol version" in stand_ins.log_tails(200)

    # The runbook's way to such a release: stop them all, and start them all.
    stand_ins.command("down")
    subprocess.run([other, "up"], env=stand_ins.env, check=True)
    assert stand_ins.connect(3).open("a")[:2].tolist() == [8, 7]


def test_a_drain_can_be_cancelled(start_pool):
    stand_ins = start_pool(4)
    array = stand_ins.connect(3).create("a", 2)
    with array.write(0), subprocess.Popen([COMMAND, "drain", "3"], env=stand_ins.env) as drain:
        wait_until(lambda: stand_ins.counters("state")[3] == "draining", "the drain to start")
        stand_ins.command("drain", "--cancel", 3)
        assert drain.wait(60) != 0, "it must not say that the node can be switched off"
    stand_ins.wait_for_health()
    array[1] = 1


def test_status_names_each_state_of_health_and_exits_with_0(start_pool):
    stand_ins = start_pool(5)
    stand_ins.connect(3).create("tmp", 1, scratch=True)[:] = 1

    def first_line():
        return stand_ins.command("status").stdout.partition("\n")[0]

    assert "healthy" in first_line()
    for node, health in [(4, "degraded"), (3, "data lost"), (2, "unavailable")]:
        stand_ins.kill(node)
        wait_until(lambda health=health: stand_ins.status()["health"] == health, health)
        assert health in first_line()


@pytest.mark.parametrize(
    ("size", "scratch", "flash_per_byte"),
    [(12 * MIB, False, 8 / 6), (MIB // 4, False, 3), (12 * MIB, True, 1)],
    ids=["coded", "copied", "scratch"],
)
def test_an_array_takes_the_flash_of_its_layout_and_none_until_written(
    start_pool, size, scratch, flash_per_byte
):
    stand_ins = start_pool(8)
    array = stand_ins.connect().create("a", (1000, size), "u1", scratch=scratch)
    assert stand_ins.total("flash_used_bytes") == 0
    array[7] = noise(7, size)
    assert stand_ins.total("flash_used_bytes") / size == pytest.approx(flash_per_byte, rel=0.05)


def test_appenders_wait_for_nobody_and_land_in_the_order_of_their_commits(stand_ins, pool):
    log = pool.create("log", 1, "i4")
    with log.update(), log.append(1) as first:
        first[:] = 1
        with stand_ins.connect(1).open("log").append(1, timeout=30) as second:
            second[:] = 2
    assert log[:].tolist() == [0, 2, 1]


def test_a_read_only_transaction_counts_as_committed(stand_ins, pool):
    reading = pool.create("a", 1).read()
    with reading:
        pass
    assert stand_ins.connect(1).outcome(reading.id) == "committed"


def test_waiting_for_a_change_takes_the_read_bit(stand_ins, pool, second_user):
    pool.create("drop", 1, mode=0o602)[:] = 1
    code = """
        for since in (None, 0):
            try:
                pool.open("drop").wait_for_change(since=since, timeout=5)
            except saltpan.PermissionDenied:
                print("denied")
    """
    assert stand_ins.run(1, code, uid=second_user).split() == ["denied"] * 2
