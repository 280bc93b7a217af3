"""Requests that were refused although the pool had room for them."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from limits.test_ordinary_requests import Mix, connect_all
from standins import MIB, noise, wait_until
from support import as_user, machines

# ---- A slow disk


@pytest.mark.parametrize("delay_ms", [750, 0], ids=["slow", "control"])
def test_one_slow_disk_does_not_make_a_pool_that_is_40_percent_full_refuse_a_rewrite(delay_ms):
    """If stripes went round the slow node, it would stay 39% full while the others ran out."""
    with machines(8, "128MiB") as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        with as_user():
            pool = saltpan.connect(cluster.dir, node=0)
        array = pool.create("field", (8 * 38, MIB), "u1")

        def sweep(number):
            with array.write() as y:
                for row, block in enumerate(y):
                    block[:] = noise([number, row], MIB)

        sweep(0)
        slow = max(node["id"] for node in cluster.status(0)["nodes"] if not node["voter"])
        cluster.turn(slow, "delay_ms", delay_ms)
        if delay_ms:
            pool.create("other", 24 * MIB, "u1")[:] = noise(1, 24 * MIB)
            pool.delete("other")
            is_named = lambda: cluster.status(0)["nodes"][slow].get("flash_slow")  # noqa: E731
            wait_until(is_named, "the disk to be named", 30)
        sweep(1)
        assert np.array_equal(array[5], noise([1, 5], MIB))


def test_a_long_reader_on_tight_flash_does_not_hold_up_every_batch(start_pool):
    """It stops the rewrite of its array, for which each batch waited 4 s, whatever that wrote."""
    pool = start_pool(8, "--flash", 128 * MIB).connect()
    filler, days = pool.create("f", (86, 6 * MIB), "u1"), pool.create("a", (160, MIB // 4), "u1")
    other, seconds = pool.create("b", 10, "u1"), []
    for row in range(len(filler)):
        filler[row] = noise(row, 6 * MIB)
    days[0] = 1
    with days.read(0):
        for day in range(len(days)):
            days[day] = noise(day, MIB // 4)
        time.sleep(2)  # The directory learns of the reader.
        for _ in range(6):
            started = time.monotonic()
            with pool.batch() as batch:
                seconds.append(time.monotonic() - started)
                with pool.transaction(other.write(), batch=batch) as (y,):
                    y[:] = 1
    assert min(seconds[2:]) < 3, seconds


def test_the_mix_of_requests_with_its_first_numbers(start_pool):
    """Seed 8 as it was before 9b4c788. Two versions would fill 76% of the pool, but a part of a
    batch raised NoSpace: the array took five times its size, and an open batch stops compaction."""
    stand_ins, dice = start_pool(8, "--flash", 128 * MIB), np.random.default_rng(8)
    pools = connect_all(stand_ins)
    filler = pools[0].create("filler", (86, 6 * MIB), "u1")
    for row in range(len(filler)):
        filler[row] = noise(row, 6 * MIB)
    mix = Mix(pools, dice, 48 * MIB)
    for _ in range(24):
        dice.choice([mix.slabs, mix.tiles, mix.tiles, mix.steps, mix.appends, mix.update])()
        mix.read()


# ---- Appends


def test_days_that_are_appended_one_by_one_do_not_fill_the_directory(start_pool):
    """Each day keeps a series of 800 bytes for ever, however well it compresses. On nodes of 64 MiB
    day 13,657 raises NoSpace, with 53 MiB of flash in use."""
    stand_ins = start_pool(3, memory="64MiB")
    with as_user():
        pool = stand_ins.connect()
    array, day = pool.create("sst", (0, 256, 512), "f4"), np.ones((256, 512), "f4")
    for _ in range(15_000):
        with array.append(1).copying() as transaction:
            transaction.write_from(day.reshape(-1))


@pytest.mark.parametrize("order", [-1, 1], ids=["backwards", "control"])
def test_a_sweep_commits_in_either_direction(start_pool, order):
    """Backwards, each MiB is an entry of the map. On nodes of 64 MiB, 40 GiB of ones
    raise NoSpace at the end call."""
    stand_ins = start_pool(3, memory="64MiB")
    with as_user():
        pool = stand_ins.connect()
    array, row = pool.create("a", (40 << 10, MIB), "u1"), np.ones(MIB, "u1")
    with array.write().copying() as transaction:
        for number in range(len(array))[::order]:
            transaction.write_from(row, start=number * MIB)

    def check(reader):  # Two on each node, since one would take minutes.
        rows = np.empty(4 * MIB, "u1")
        with stand_ins.connect(reader % 3).open("a").read().copying() as transaction:
            for start in np.array_split(range(0, array.size, rows.size), 6)[reader]:
                rows.fill(0)
                transaction.read_into(rows, start=start)
                assert rows.min() == rows.max() == 1, start

    with ThreadPoolExecutor(6) as readers:
        list(readers.map(check, range(6)))


def test_rows_that_are_put_in_order_keep_their_values(start_pool):
    """As many rows as above, but short ones."""
    stand_ins = start_pool(3, memory="64MiB")
    with as_user():
        pool = stand_ins.connect()
    array = pool.create("a", (40 << 10, 16 << 10), "u4")
    with array.write().copying() as transaction:
        for number in reversed(range(len(array))):
            row = np.full(array.shape[1], number + 1, "u4")
            transaction.write_from(row, start=number * row.size)
    for start in range(0, len(array), 256):
        assert (array[start : start + 256] == np.arange(start + 1, start + 257)[:, None]).all()


def test_compressed_rows_that_are_put_in_order_keep_their_values(start_pool):
    """Their frames move as they are. With so many ranges, each may leave few rows backwards."""
    pool = start_pool(3, memory="64MiB").connect()
    array = pool.create("a", (32, 640, 32 << 10), "u4")

    def row(number):  # One frame of each is verbatim, and every seventh row has no other.
        values = np.arange(array.shape[2], dtype="u4") + number
        count = values.size if number % 7 == 0 else values.size // 2
        values[:count] = noise(number, 4 * count).view("u4")
        return values

    with pool.transaction(*map(array.write, range(32))).copying() as transaction:
        for number in reversed(range(640)):
            transaction.write_from(row(number), start=number * array.shape[2])
    assert all(np.array_equal(it, row(number)) for number, it in enumerate(array[0]))


def test_backward_sweeps_of_several_ranges_commit(start_pool):
    """No one range has enough rows to have them put in order, but together they are too many."""
    stand_ins = start_pool(3, memory="64MiB")
    with as_user():
        pool = stand_ins.connect()
    array, row = pool.create("a", (4, 10 << 10, 64 << 10), "u1"), np.ones(64 << 10, "u1")
    with pool.transaction(*map(array.write, range(4))).copying() as transaction:
        for part in range(4):
            for number in reversed(range(array.shape[1])):
                transaction.write_from(row, start=number * row.size, range=part)


# ---- Old versions that another user keeps


def test_a_reader_with_a_small_quota_cannot_stop_an_owner_from_rewriting(start_pool, second_user):
    """With a quota of 1 MiB it keeps four versions of 150 MiB, by two views and two batches, which
    `purge` cannot reach. The owner stores 20% of the pool, and is told that it has reached its own
    share."""
    stand_ins, size = start_pool(8, "--flash", "128MiB"), 150 * MIB
    stand_ins.command("quota", second_user, "1MiB")
    with as_user(second_user - 1):
        owner = stand_ins.connect()
    with as_user(second_user):
        reader = stand_ins.connect()
    array = owner.create("a", size, "u1")
    array.chmod(0o644)
    with contextlib.ExitStack() as held:
        for sweep in range(6):
            array[:] = noise(sweep, size)
            time.sleep(2)
            for keep in (lambda: reader.open("a").read(), reader.batch):
                with contextlib.suppress(saltpan.NoSpace):
                    held.enter_context(keep())
                    break


@pytest.mark.open_bug("SEC32", raises=saltpan.NoSpace)
def test_a_reader_over_its_limit_can_still_read_a_second_version(start_pool, second_user):
    """The read would end at once, but nothing makes it, and the flash has no room to keep it."""
    stand_ins, size = start_pool(8, "--flash", "128MiB"), 200 * MIB
    stand_ins.command("quota", second_user, "1MiB")
    array = stand_ins.connect().create("a", size, "u1", mode=0o644)
    array[:] = noise(0, size)
    with as_user(second_user):
        opened = stand_ins.connect().open("a")
    with opened.read():
        array[:] = noise(1, size)
        kept = lambda: stand_ins.status()["users"][str(second_user)]["old_version_bytes"]  # noqa: E731
        wait_until(lambda: kept() >= size, "the old version to be charged")
        assert opened[0] == array[0]


@pytest.mark.parametrize("in_batch", [False, True], ids=["alone", "batch"])
def test_a_reader_is_not_refused_for_a_version_that_it_has_let_go(
    start_pool, second_user, in_batch
):
    """The flash has no room for it to keep two, and the directory hears of the first one's end only
    from a later heartbeat."""
    stand_ins, size = start_pool(8, "--flash", "128MiB"), 200 * MIB
    stand_ins.command("quota", second_user, "1MiB")
    array = stand_ins.connect().create("a", size, "u1")
    array.chmod(0o644)
    array[:] = noise(0, size)
    with as_user(second_user):
        reader = stand_ins.connect()
    opened = reader.open("a")

    def kept_bytes():
        return stand_ins.status()["users"][str(second_user)]["old_version_bytes"]

    def sweep(meanwhile):
        with (
            reader.batch() if in_batch else contextlib.nullcontext() as batch,
            reader.transaction(opened.read(), batch=batch),
        ):
            meanwhile()

    def rewrite():
        array[:] = noise(1, size)
        wait_until(lambda: kept_bytes() >= size, "the old version to be charged")

    sweep(rewrite)
    sweep(lambda: None)


# ---- SEC43


@pytest.mark.usefixtures("second_user")
def test_a_kept_version_that_an_operator_rewrites_leaves_flash_for_a_small_user(start_pool):
    """It takes the flash past the users' 88%, where anyone who held a byte was refused."""
    stand_ins = start_pool(6, "--flash", "64MiB")
    with as_user(60004):
        hog = stand_ins.connect(0)
        hoard = hog.create("hoard", (400, MIB), "u1")
    with as_user(60005):
        small = stand_ins.connect(0)
        small.create("small/0", 1 << 16, "u1")[:] = noise(0, 1 << 16)
    results = stand_ins.connect(0).create("results", (32, MIB), "u1", mode=0o644)
    results[:] = noise(1, 32 * MIB).reshape(32, MIB)
    with contextlib.suppress(saltpan.NoSpace):
        for row in range(len(hoard)):
            hoard[row] = noise(100 + row, MIB)
    with hog.snapshot("results"):
        with contextlib.suppress(saltpan.NoSpace):
            for row in range(len(results)):
                results[row] = noise(1000 + row, MIB)
        small.create("small/1", 1 << 16, "u1")[:] = noise(2, 1 << 16)
        assert np.array_equal(small.open("small/1")[:], noise(2, 1 << 16))


def test_a_commit_that_replaces_a_dead_holder_takes_room_that_is_freed_meanwhile():
    with machines(6, "64MiB") as cluster:
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        dead = next(n["id"] for n in cluster.status(0)["nodes"] if not n["leader"])
        pool, other = (saltpan.connect(cluster.dir, node=(dead + n) % 6) for n in (1, 2))
        array, data, names = pool.create("a", 24 * MIB, "u1"), noise(99, 24 * MIB), []
        freeing = threading.Timer(1.5, lambda: [other.delete(name) for name in names])
        with pool.transaction(array.write(slice(None))).copying() as txn:
            txn.write_from(data)
            time.sleep(1)  # Until its extents are placed.
            with contextlib.suppress(saltpan.NoSpace):
                while True:
                    ballast = other.create(name := f"ballast/{len(names)}", 4 * MIB, "u1")
                    names.append(name)
                    ballast[:] = noise(len(names), 4 * MIB)
            cluster.kill(dead)
            time.sleep(6)  # Until it has lost its lease.
            freeing.start()
        freeing.join()
        assert (array[:] == data).all()
