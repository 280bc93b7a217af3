"""Batches: the transactions of many processes, published as one."""

import pickle
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import MIB, noise, wait_until


def stage(array, index, values, batch, **options):
    with array.pool.transaction(array.write(index), batch=batch, **options) as (y,):
        y[...] = values


def locks(stand_ins):
    return stand_ins.status()["locks"]


def test_readers_never_see_half_a_sweep(stand_ins, pool):
    u, v = (pool.create(name, (8, 4096), "i4") for name in "uv")
    ranks = [stand_ins.connect(rank % 3) for rank in range(8)]
    seen, done = set(), threading.Event()

    def sweep(rank, batch):
        u, v = (ranks[rank].open(name) for name in "uv")
        ranges = u.read(), u.write(rank), v.write(rank)
        with ranks[rank].transaction(*ranges, batch=batch) as (old, x, y):
            x[:] = y[:] = old.max() + 1  # Which would be too high if it saw another part.

    def watch():
        while not done.is_set():
            with pool.transaction(u.read(), v.read()) as (x, y):
                seen.add((x.min(), x.max(), y.min(), y.max()))

    with ThreadPoolExecutor(9) as threads:
        watcher = threads.submit(watch)
        try:
            for _ in range(20):
                with pool.batch() as batch:
                    list(threads.map(sweep, range(8), [batch, str(batch.id)] * 4))
        finally:
            done.set()
        watcher.result()
    assert len(seen) > 2
    assert all(len(set(values)) == 1 for values in seen)
    assert (u[:] == 20).all()
    assert pool.outcome(batch.id) == "committed"


def test_a_staged_part_is_invisible_and_locked_until_the_batch_ends(stand_ins, pool):
    array = pool.create("a", 4 * MIB, "u1")
    code = """
        import pickle
        batch, array = pickle.loads(bytes.fromhex(input())), pool.open("a")
        with pool.transaction(array.write(np.s_[1:]), batch=batch) as (y,):
            y[:] = 5
    """
    with pool.batch() as batch:
        worker = stand_ins.start(1, code)
        worker.tell(pickle.dumps(batch).hex())
        worker.finish()
        assert not array[:].any()
        assert pool.list() == ["a"]
        assert [lock["txn"] for lock in locks(stand_ins)] != []
        with ThreadPoolExecutor() as threads, pytest.raises(saltpan.Unavailable):
            threads.submit(stage, array, 7, 1, None, timeout=0.1).result()
        with pytest.raises(saltpan.Deadlock):
            array[7] = 1  # This thread would wait for its own batch.
        array[0] = 9
    assert (array[0], array[1:].min(), array[1:].max()) == (9, 5, 5)
    assert array.wait_for_change(np.s_[1:], since=batch.version, timeout=0) >= batch.version
    array[7] = 1


def test_an_exception_aborts_every_part_and_frees_the_flash(start_pool):
    stand_ins = start_pool(3)  # In a shared pool, other tests may still pin extents.
    pool = stand_ins.connect()
    array = pool.create("a", 8 * MIB, "u1")
    with pytest.raises(KeyError), pool.batch() as batch:  # noqa: PT012
        with pool.transaction(array.write(), batch=batch) as (kept,):
            kept[:] = noise(1, 8 * MIB)
        raise KeyError
    assert pool.outcome(batch.id) == "refused"
    assert not array[:].any()
    time.sleep(1)  # Time for a collection, which must spare what the view still needs.
    np.testing.assert_array_equal(kept, noise(1, 8 * MIB))
    del kept
    wait_until(lambda: stand_ins.status()["extents"] == 0, "the staged extents to go")
    array[:] = 1


@pytest.mark.parametrize("fill_value", [0, 3])
def test_reads_are_of_the_beginning_and_updates_of_the_newest_bytes(stand_ins, pool, fill_value):
    array = pool.create("a", (6, MIB), "u1", fill_value=fill_value)
    array[:4] = 1
    with pool.batch() as batch:
        array[0] = 2  # Committed outside the batch, after it began.
        stage(array, 1, 7, batch)
        stage(array, 2, 0, batch)
        stage(array, np.s_[1, : MIB // 2], 8, batch)  # A later part overwrites an earlier one.
        other = stand_ins.connect(2).open("a")
        with other.pool.transaction(other.read(), other.update(), batch=batch) as (old, new):
            assert old[:, 0].tolist() == [1, 1, 1, 1, fill_value, fill_value]
            assert new[:, 0].tolist() == [2, 8, 0, 1, fill_value, fill_value]
            assert new[1, -1] == 7
            new[:5, -1] += 10
        with pool.transaction(array.read(), batch=batch) as (old,):
            assert old[:4].max() == 1
    assert array[:, 0].tolist() == [2, 8, 0, 1, fill_value, fill_value]
    assert array[:, -1].tolist() == [12, 17, 10, 11, fill_value + 10, fill_value]


def test_parts_take_turns_on_a_counter(stand_ins, pool):
    counter = pool.create("n", 1, "i8")

    def count(node, batch):
        connection = stand_ins.connect(node)
        for _ in range(50):
            with connection.transaction(connection.open("n").update(), batch=batch) as (n,):
                n += 1

    with pool.batch() as batch, ThreadPoolExecutor() as threads:
        list(threads.map(count, [0, 1, 2, 0], [batch] * 4))
        assert len(locks(stand_ins)) == 1  # A range that is staged again is locked only once.
    assert counter[0] == 200


def test_appends_are_placed_when_the_batch_ends(pool):
    log = pool.create("log", (0, 2), "i4", fill_value=-1)
    with pool.batch() as batch:
        for value in (1, 2):
            part = pool.transaction(log.append(2), batch=batch)
            with part.copying():
                part.write_from([value, value])
            assert part.appended_at == (2 * value - 2,)
        with log.append(1) as rows:
            rows[:] = 9
        assert log.shape == (1, 2)
    assert batch.appended_at == (1,)
    assert log[:, 0].tolist() == [9, 1, -1, 2, -1]


@pytest.mark.parametrize("intent", ["write", "append"])
def test_a_part_that_is_still_open_is_refused(pool, intent):
    array = pool.create("a", 2, "i4")
    with pool.batch() as batch:
        stage(array, 0, 1, batch)
        late = array.write(np.s_[1:]) if intent == "write" else array.append(1)
        late = pool.transaction(late, batch=batch)
        late.__enter__()[0][:] = 2
    stage(array, 1, 3, None, timeout=10)  # Its locks went with the batch.
    with pytest.raises(saltpan.Refused, match="batch"):
        late.__exit__(None, None, None)
    assert array[:].tolist() == [1, 3]


def test_an_ended_unknown_or_foreign_batch_is_a_clear_error(stand_ins, pool, second_user):
    array = pool.create("a", 1, "i4", mode=0o666)
    code = """
        array = pool.open("a")
        for range in [array.read(), array.write(), array.append(1)]:
            try:
                pool.transaction(range, batch=sys.argv[1]).__enter__()
            except saltpan.PermissionDenied as error:
                print(error)
    """
    with pool.batch() as batch:
        assert stand_ins.run(1, code, batch.id, uid=second_user).count("belongs to user 0") == 3
        with pytest.raises(ValueError, match="not open in this process"):
            pickle.loads(pickle.dumps(batch)).__exit__(None, None, None)
        with pytest.raises(saltpan.NotFound, match="when the batch began"):
            pool.transaction(pool.create("new", 1).read(), batch=batch).__enter__()
    for declared in [array.read(), array.write(), array.append(1)]:
        for id, error, words in [
            (batch, saltpan.NotFound, "has ended"),
            ("1.999999.1", saltpan.NotFound, "no open batch"),
            ("nonsense", ValueError, "not a transaction id"),
            (7, TypeError, "expected a batch"),
        ]:
            with pytest.raises(error, match=words):
                pool.transaction(declared, batch=id).__enter__()
    with pytest.raises(ValueError, match="not open yet"):
        pool.transaction(array.write(), batch=pool.batch())


def test_a_batch_is_refused_whole_if_an_array_goes(pool):
    a, b = (pool.create(name, 1, "i4") for name in "ab")
    with pytest.raises(saltpan.Refused, match="deleted"), pool.batch() as batch:  # noqa: PT012
        stage(a, 0, 1, batch)
        stage(b, 0, 1, batch)
        pool.delete("b")
    assert a[0] == 0
    a[0] = 2


def test_two_batches_that_wait_for_each_other_are_a_deadlock(pool):
    array = pool.create("a", 2, "i4")
    with pool.batch() as one, pool.batch() as other, ThreadPoolExecutor() as threads:
        stage(array, 0, 1, one)
        stage(array, 1, 2, other)
        first = threads.submit(stage, array, 1, 1, one, timeout=2)
        second = threads.submit(stage, array, 0, 2, other, timeout=2)
        errors = {type(first.exception()), type(second.exception())}
    assert errors == {saltpan.Deadlock, saltpan.Unavailable}


def test_staged_bytes_count_against_their_users_quota(stand_ins, second_user):
    stand_ins.command("quota", second_user, "6MiB")
    code = """
        array = pool.create("a", (4, 2 << 20), "u1")
        array[:2] = 1
        with pool.batch() as batch:
            for row in range(4):  # Replacing a row takes no more of the quota.
                try:
                    with pool.transaction(array.write(row), batch=batch) as (y,):
                        y[:] = 2
                except saltpan.NoSpace:
                    print(row)
        print(array[:, 0])
    """
    try:
        assert stand_ins.run(1, code, uid=second_user) == "3\n[2 2 2 0]"
    finally:
        stand_ins.command("quota", second_user, "none")


@pytest.mark.parametrize("victim", ["process", "node"])
def test_nothing_appears_if_the_opener_dies(start_pool, victim):
    stand_ins = start_pool(5)
    array = stand_ins.connect(0).create("a", 2, "i4")
    opener = stand_ins.start(4, "with pool.batch() as batch: print(batch.id); input()")
    id = opener.hear()
    stage(array, 0, 1, id)
    unfinished = array.pool.transaction(array.write(1), batch=id)
    unfinished.__enter__()
    opener.kill() if victim == "process" else stand_ins.signal(signal.SIGSTOP, 4)
    with ThreadPoolExecutor() as threads:
        threads.submit(lambda: array.update(timeout=10).copying().__enter__()._end(False)).result()
    assert not array[:].any()
    assert array.pool.outcome(id) == "refused"


def test_a_staged_part_outlives_its_node_and_is_repaired_and_drained(start_pool):
    stand_ins = start_pool(8)
    pool, data = stand_ins.connect(0), noise(1, 24 * MIB)
    array = pool.create("a", data.size, "u1")
    with pool.batch() as batch:
        stage(stand_ins.connect(7).open("a"), ..., data, batch)
        stand_ins.command("drain", 7)
        stand_ins.kill(5, 6, 7, wipe=True)

        def is_repaired():
            status = stand_ins.status()
            return status["under_protected_bytes"] == 0 and sum(stand_ins.counters("voter")) == 5

        wait_until(is_repaired, "repair")
        stand_ins.kill(3, 4, wipe=True)
    np.testing.assert_array_equal(array[:], data)


def test_a_transaction_too_large_for_one_record_is_staged_and_appears_whole(start_pool):
    stand_ins = start_pool(3, memory="4GiB")
    pool = stand_ins.connect()
    array, log = pool.create("a", (12, 2 * 65536), "u1"), pool.create("log", 0, "u1")
    values = noise(1, 12 * 65536).reshape(12, 65536) | 1
    columns = [array.write(np.s_[plane, ::2]) for plane in range(12)]
    transaction = pool.transaction(log.append(2), *columns, log.append(3))
    with transaction as (first, *views, second):
        first[:], second[:] = 1, 2
        for view, plane in zip(views, values, strict=True):
            view[:] = plane
    assert transaction.appended_at == (0, 2)
    np.testing.assert_array_equal(array[:][:, ::2], values)
    assert log[:].tolist() == [1, 1, 2, 2, 2]
