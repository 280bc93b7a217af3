"""Saved, visible whole, serialized and loud: eight nodes, each a process."""

import collections
import itertools
import json
import time

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import saltpan
from standins import MIB, noise, wait_until

NODES = 8
PAIRS = list(itertools.combinations(range(NODES), 2))


def test_overlapping_unaligned_increments_total_exactly(start_pool):
    stand_ins = start_pool(NODES)
    length = 300_001
    counts = stand_ins.connect().create("counts", length, "u4")
    neighbours = stand_ins.connect().create("neighbours", 3 * NODES, "u1")
    code = """
        counts, neighbours, me = pool.open("counts"), pool.open("neighbours"), pool.node
        rng = np.random.default_rng(me)
        for _ in range(40):
            lo, hi = sorted(rng.integers(0, len(counts), 2))
            with counts.update(np.s_[lo:hi]) as y:
                y += me + 1
            with neighbours.update(np.s_[3 * me : 3 * me + 3]) as y:
                y += 1
            print(lo, hi)
    """
    expected = np.zeros(length, "u4")
    for node, program in enumerate([stand_ins.start(node, code) for node in range(NODES)]):
        for line in program.finish().splitlines():
            expected[slice(*map(int, line.split()))] += node + 1
    assert_array_equal(counts[:], expected)
    assert neighbours[:].tolist() == [40] * 3 * NODES


def test_a_begin_sees_every_returned_commit_and_nothing_else(start_pool):
    stand_ins = start_pool(NODES)
    for name in "uv":
        stand_ins.connect().create(name, 2 * MIB, "i4")
    pools = [stand_ins.connect(node) for node in range(NODES)]

    def assert_everyone_sees(value):
        for pool in pools:
            with pool.transaction(pool.open("u").read(), pool.open("v").read()) as (x, y):
                assert x.min() == x.max() == y.min() == y.max() == value

    writer = """
        with pool.transaction(pool.open("u").write(), pool.open("v").update()) as (x, y):
            x[:] = y[:] = int(sys.argv[1])
            print("written")
            assert input() == "commit"
    """
    committed = 0
    for value, ending in enumerate(["commit", "abort", "kill"] * 3, start=1):
        program = stand_ins.start(value % NODES, writer, value)
        program.hear()
        assert_everyone_sees(committed)
        program.kill() if ending == "kill" else program.tell(ending)
        assert (program.wait() == 0) == (ending == "commit")
        committed = value if ending == "commit" else committed
        assert_everyone_sees(committed)

    # With no pause between a commit's return and the next begin, on a node that has it cached.
    flags = [pool.open("u") for pool in pools]
    for value in range(200):
        flags[value % NODES][0] = value
        assert flags[(value * 3 + 1) % NODES][0] == value


def test_readers_never_see_half_of_a_running_writers_commit(start_pool):
    stand_ins = start_pool(NODES)
    for name in "uv":
        stand_ins.connect().create(name, 700_001, "i4")
    readers = """
        u, v, last = pool.open("u"), pool.open("v"), 0
        print("ready")
        while last < 40:
            with pool.transaction(u.read(), v.read()) as (x, y):
                assert last <= x.min() == x.max() == y.min() == y.max()
                last = x[0]
    """
    writers = """
        for _ in range(20):
            with pool.transaction(pool.open("u").update(), pool.open("v").update()) as (x, y):
                x += 1
                y += 1
    """
    programs = [stand_ins.start(node, readers) for node in (2, 4, 7)]
    for program in programs:
        program.hear()
    for program in [stand_ins.start(node, writers) for node in (0, 1)] + programs:
        program.finish()


def test_concurrent_appends_land_once_each_with_no_holes(start_pool):
    stand_ins = start_pool(NODES)
    hits = stand_ins.connect().create("hits", (0, 3), "i4")
    code = """
        hits, rng = pool.open("hits"), np.random.default_rng(pool.node)
        for turn in range(30):
            count, abort = int(rng.choice([0, 1, 7, 30_000])), rng.random() < 0.3
            append = hits.append(count)
            try:
                with append as rows:
                    rows[:] = pool.node + 1, turn, 0
                    rows[:, 2] = np.arange(count)
                    if abort:
                        raise KeyError
                print([append.appended_at[0], count, pool.node + 1, turn])
            except KeyError:
                pass
    """
    programs = [stand_ins.start(node, code) for node in range(NODES)]
    appends = sorted(json.loads(line) for p in programs for line in p.finish().splitlines())
    assert 100 < len(appends) < 30 * NODES
    rows, end = hits[:], 0
    for start, count, writer, turn in (append for append in appends if append[1]):
        assert start == end
        end += count
        assert (rows[start:end, :2] == (writer, turn)).all()
        assert_array_equal(rows[start:end, 2], np.arange(count))
    assert end == len(rows) == hits.shape[0]


@pytest.mark.parametrize("pair", PAIRS, ids=str)
def test_every_byte_survives_the_loss_of_any_two_nodes(start_pool, pair):
    stand_ins = start_pool(NODES)
    # From each node, one range small enough to be copied and one large enough to be coded.
    cuts = [0, *itertools.accumulate([1001, 3 * MIB + 7] * NODES)]
    expected = noise(pair, cuts[-1])
    stand_ins.connect().create("data", cuts[-1], "u1")
    spans = list(enumerate(itertools.pairwise(cuts)))
    # The doomed nodes write last, and die as soon as their commits have returned.
    for number, (start, stop) in sorted(spans, key=lambda span: span[0] // 2 in pair):
        with stand_ins.connect(number // 2).open("data").write(np.s_[start:stop]) as y:
            y[:] = expected[start:stop]
    stand_ins.kill(*pair, wipe=True)

    survivors = [node for node in range(NODES) if node not in pair]
    with stand_ins.connect(survivors[0]).open("data").read() as x:
        assert_array_equal(x, expected)
    data = stand_ins.connect(survivors[-1]).open("data")
    assert_array_equal(data[:], expected)
    data[:5] = 1  # And the others go on committing.


def test_every_acknowledged_commit_survives_killing_all_nodes(start_pool):
    stand_ins = start_pool(NODES)
    stand_ins.connect().create("slabs", (NODES, 300_000), "i4")
    stand_ins.connect().create("log", (0, 2), "i4")
    code = """
        slabs, log = pool.open("slabs"), pool.open("log")
        for turn in range(1, 10_000):
            with pool.transaction(slabs.write(pool.node), log.append(1)) as (slab, row):
                slab[:], row[:] = turn, (pool.node, turn)
            print(turn)
    """
    programs = [stand_ins.start(node, code) for node in range(NODES)]
    for program in programs:
        while program.hear() != "10":
            pass
    stand_ins.kill(*range(NODES))
    acknowledged = [int(["10", *program.stdout.read().split()][-1]) for program in programs]
    stand_ins.up()

    pool = stand_ins.connect(3)
    logged = collections.defaultdict(list)
    for node, turn in pool.open("log")[:].tolist():
        logged[node].append(turn)
    for node, slab in enumerate(pool.open("slabs")[:]):
        # One more may have committed without being acknowledged.
        assert slab.min() == slab.max() in (acknowledged[node], acknowledged[node] + 1)
        assert logged[node] == list(range(1, slab[0] + 1))


def test_a_cached_range_costs_no_traffic_to_reread_or_to_overwrite(start_pool):
    stand_ins = start_pool(NODES)
    expected = noise(0, 24 * MIB)
    array = stand_ins.connect(0).create("a", expected.size, "u1")
    array[:] = expected
    cached = [stand_ins.connect(node).open("a") for node in range(1, NODES)]

    def data_sent_by(action):
        before = stand_ins.total("data_sent_bytes")
        action()
        return stand_ins.total("data_sent_bytes") - before

    def read_everywhere():
        for copy in cached:
            with copy.read() as x:
                assert np.array_equal(x, expected)

    sent_with_no_caches = data_sent_by(lambda: array.__setitem__(..., expected))
    assert data_sent_by(read_everywhere) > expected.size
    assert data_sent_by(read_everywhere) == 0
    # Coding and placement vary a little; pushing it to even one cache would add its whole size.
    sent = data_sent_by(lambda: array.__setitem__(..., expected[::-1]))
    assert sent < sent_with_no_caches + expected.size / 4

    # Nor is anything invalidated: a commit to a scratch array concerns only its node and the
    # voters. Heartbeats quicken while anything commits, so the control is an array nobody caches.
    flags = [array.pool.create(name, 8, "u1", scratch=True) for name in ("cached", "control")]
    bystanders = [node for node, voter in enumerate(stand_ins.counters("voter")) if not voter]
    rounds = [], []
    for side in [0, 1, 1, 0] * 2:
        flags[0][:] = 1
        assert all(copy.pool.open("cached")[:].all() for copy in cached)
        before, started = stand_ins.counters("control_messages_sent"), time.monotonic()
        for value in range(50):
            flags[side][:] = value
        after = stand_ins.counters("control_messages_sent")
        messages = sum(after[node] - before[node] for node in bystanders)
        rounds[side].append((messages, time.monotonic() - started))
    usual_per_s = np.divide(*np.sum(rounds[1], axis=0))
    # One message for each commit, to even one bystander, would add 50 to every round.
    assert min(messages - usual_per_s * seconds for messages, seconds in rounds[0]) < 25, rounds
    # The control would hide a broadcast of every commit. A node beats at most once in 30 ms.
    most_per_s = len(bystanders) / 0.030
    assert min(messages - most_per_s * seconds for messages, seconds in rounds[0]) < 25, rounds


def test_rewriting_thirty_times_holds_about_two_versions(start_pool):
    stand_ins = start_pool(NODES)
    array = stand_ins.connect().create("a", 32 * MIB, "u1")
    empty = stand_ins.total("flash_used_bytes")

    def rewrite(seed):
        with array.write() as y:
            y[:] = noise(seed, y.size)
        return stand_ins.total("flash_used_bytes") - empty

    one_version = rewrite(0)
    held = [rewrite(seed) / one_version for seed in range(1, 30)]
    print(np.round(held, 1))
    assert np.median(held) <= 2.5
    assert max(held) <= 4
    wait_until(
        lambda: stand_ins.total("flash_used_bytes") - empty < 1.2 * one_version, "collection"
    )

    # A long reader holds its own version, not every later one.
    with array.read() as x:
        for seed in range(30, 36):
            rewrite(seed)
        wait_until(
            lambda: stand_ins.total("flash_used_bytes") - empty < 2.2 * one_version, "collection"
        )
        assert_array_equal(x, noise(29, x.size))


def test_lost_bytes_are_named_and_the_rest_stays_readable(start_pool):
    stand_ins = start_pool(5)
    work = stand_ins.connect(0).create("work", (2, MIB), "u1", scratch=True)
    work[0] = 1
    stand_ins.connect(4).open("work")[1] = 2
    stand_ins.kill(4)

    with pytest.raises(saltpan.RangeLost, match="work") as raised:
        work[:]
    assert raised.value.array == "work"
    assert MIB <= raised.value.bytes.start < raised.value.bytes.stop <= 2 * MIB
    assert work[0].all()
    wait_until(lambda: stand_ins.status()["lost_bytes"] == MIB, "the pool to know of the loss")
    with pytest.raises(saltpan.RangeLost), work.read():
        pass

    stand_ins.up()
    wait_until(lambda: stand_ins.status()["lost_bytes"] == 0, "the copy to return")
    assert (work[1] == 2).all()
