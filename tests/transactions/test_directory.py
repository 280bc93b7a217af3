"""The directory and the node's side of the map, against real processes."""

import contextlib
import pickle
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import saltpan
from saltpan.housekeeping import restore_snapshot
from standins import MIB, noise, wait_until

# Old versions that are let go under a reader

_READER = """
    import pickle
    if sys.argv[1:]:
        array = pickle.loads(bytes.fromhex(sys.argv[1]))
    else:
        pool.create_snapshot("s", "a")
        array = pool.open_snapshot("s")["a"]
    expected = np.frombuffer(np.random.default_rng(1).bytes(32 << 20), "u1")
    print("ready")
    input()
    with array.read() as x:
        print("open")
        input()
        print((x == expected).all())
"""


@pytest.mark.parametrize("pause_s", [0, 2], ids=["at_once", "control_after_a_heartbeat"])
@pytest.mark.parametrize("how", ["deleted", "purged", "closed"])
def test_an_open_view_stays_readable_when_its_snapshot_goes(start_pool, request, how, pause_s):
    """The version is collected without waiting for the readers' next heartbeats. So a view that is
    less than 0.4 s old loses its bytes, and its program dies of SIGBUS, with no fault anywhere."""
    stand_ins = start_pool(3)
    pool = stand_ins.connect(0)
    a = pool.create("a", 32 * MIB, "u1", mode=0o644)
    a[:] = noise(1, 32 * MIB)
    if how == "closed":
        nameless, scratch = pool.snapshot("a"), pool.create("scratch", MIB, "u1", scratch=True)
        args, uid = [pickle.dumps(nameless["a"]).hex()], None
    else:
        args, uid = [], request.getfixturevalue("second_user") if how == "purged" else None
    # Two readers, since the heartbeat of one's node may happen to come just in time.
    readers = [stand_ins.start(1, _READER, *args, uid=uid)]
    assert readers[0].hear() == "ready"
    a[:] = noise(2, 32 * MIB)
    args = args or [pickle.dumps(pool.open_snapshot("s")["a"]).hex()]
    readers.append(stand_ins.start(2, _READER, *args, uid=uid))
    assert readers[1].hear() == "ready"
    time.sleep(2)  # The nodes stop hurrying.

    for reader in readers:
        reader.tell()
    assert [reader.hear() for reader in readers] == ["open", "open"]
    time.sleep(pause_s)
    if how == "closed":
        nameless.close()
        scratch[:] = noise(3, MIB)  # Makes this node, and no other, send a heartbeat now.
    else:
        pool.purge("a") if how == "purged" else pool.delete_snapshot("s")
    time.sleep(2)
    for reader in readers:
        reader.tell()
    assert [reader.finish() for reader in readers] == ["True", "True"]


# An overlay that cannot be merged


def _stations_over_days(pool, stations):
    """Two years of daily maps (46 MiB), in which the series of some points are then corrected,
    while somebody else has a lock on the array."""
    draw = np.random.default_rng(0)
    a = pool.create("a", (0, 128, 128), "f4")
    for _ in range(730):
        with a.append(1) as day:
            day[:] = draw.random((128, 128), "f4")
    with a.update(np.s_[0, 0, 0]).copying():
        for point in (draw.permutation(128 * 128 - 1)[:stations] + 1).tolist():
            with contextlib.suppress(saltpan.NoSpace):
                a[:, *divmod(point, 128)] = draw.random(730, "f4")
    return a


@pytest.mark.parametrize("stations", [400, 50], ids=["many", "control_few"])
@pytest.mark.parametrize("remedy", ["truncate", "overwrite"])
def test_an_array_can_be_emptied_or_overwritten_whatever_was_committed(
    start_pool, remedy, stations
):
    """The directory accepts an overlay that it has no room to merge. From then on, for good,
    writing the array raises NoSpace, and truncating it raises OutcomeUnknown although no contact is
    lost."""
    pool = start_pool(3).connect(0)
    a = _stations_over_days(pool, stations)
    deadline = time.monotonic() + 45
    while True:
        try:
            a.truncate(0) if remedy == "truncate" else a.__setitem__(..., 1)
            break
        except (saltpan.Refused, saltpan.Unavailable, saltpan.OutcomeUnknown) as error:
            assert time.monotonic() < deadline, f"45 s later it still raises {error!r}"
    assert a.shape[0] == 0 or (a[:] == 1).all()


def test_a_batch_updates_the_right_bytes_while_an_overlay_waits_for_room(start_pool):
    """An update of both staged and overlaid bytes works while compaction and the merge go on."""
    pool = start_pool(3, memory="64MiB").connect(0)
    a = _stations_over_days(pool, 100)
    expected = a[:]

    def is_written():
        with contextlib.suppress(saltpan.NoSpace), pool.batch() as batch:
            with pool.transaction(a.write(5), batch=batch) as (y,):
                y[:] = expected[5] = 1
            with pool.transaction(a.update(np.s_[5:7]), batch=batch) as (y,):
                assert np.array_equal(y, expected[5:7])
        return (a[5] == 1).all()

    wait_until(is_written, "the batch", 120)
    assert np.array_equal(a[:], expected)


def test_a_batch_commits_under_an_overlay_that_cannot_be_merged(start_pool):
    """The snapshot keeps the entries that compaction replaces."""
    pool = start_pool(3, memory="64MiB").connect(0)
    a = _stations_over_days(pool, 100)
    pool.create_snapshot("s", "a")
    before, expected = a[:], a[:]
    with pool.batch() as batch:
        for day in (5, 9, 5):
            with pool.transaction(a.update(day), batch=batch) as (y,):
                y += 1
            expected[day] += 1
    assert np.array_equal(a[:], expected)
    assert np.array_equal(pool.open_snapshot("s")["a"][:], before)


def test_a_part_updates_staged_bytes_together_with_an_overlay_that_cannot_be_merged(start_pool):
    pool, draw = start_pool(3, memory="64MiB").connect(0), np.random.default_rng(0)
    a = _stations_over_days(pool, 100)
    pool.create_snapshot("s", "a")
    expected = a[:]
    with pool.batch() as batch:
        for index in np.s_[5, 5:7, (slice(4, 9), slice(10, 90)), 3:10:2, (8, slice(50, 200)), 2:12]:
            with pool.transaction(a.update(index), batch=batch) as (y,):
                assert np.array_equal(y, expected[index])
                y[:] = expected[index] = draw.integers(2, size=y.shape) * draw.integers(100)
    assert np.array_equal(a[:], expected)


@pytest.mark.parametrize("rows_are_tiles", [False, True], ids=["over_runs", "over_tiles"])
def test_a_snapshot_reads_what_lies_over_lost_bytes(start_pool, rows_are_tiles):
    """A scratch array's rows are lost with their node. A column from another node lies over them in
    the overlay, which the snapshot keeps."""
    stand_ins = start_pool(5)
    doomed = (stand_ins.leader() + 1) % 5
    pool = stand_ins.connect((doomed + 1) % 5)
    a = pool.create("a", (400, 256), "u4", scratch=True)
    there = stand_ins.connect(doomed).open("a")
    for row in range(0, 400, 20):
        there[row : row + 20, : 255 if rows_are_tiles else 256] = row + 1
    column = np.arange(1, 401, dtype="u4")
    with a.update(np.s_[0, 0]).copying():
        a[:, 7] = column
        pool.create_snapshot("s", "a")
    stand_ins.kill(doomed)
    wait_until(lambda: stand_ins.status()["nodes"][doomed]["state"] == "down", "the node's loss")
    kept = pool.open_snapshot("s")["a"]
    assert np.array_equal(kept[:, 7], column)
    with pytest.raises(saltpan.RangeLost):
        kept[:, 7:9]


def test_a_snapshot_shows_the_right_bytes_around_a_box_that_hides_lost_ones(start_pool):
    """The box also hides parts of intact tiles, so those are read in pieces."""
    stand_ins, draw = start_pool(5), np.random.default_rng(0)
    doomed = (stand_ins.leader() + 1) % 5
    pool = stand_ins.connect((doomed + 1) % 5)
    a = pool.create("a", (60, 70, 64), "u4", scratch=True, fill_value=7)
    expected = np.full(a.shape, 7, "u4")

    def write(array, index):
        array[index] = expected[index] = draw.integers(1 << 32, size=expected[index].shape)

    for row in range(0, 58, 2):
        write(a, np.s_[row : row + 2, :, : 63 if row % 4 else 64])
    write(stand_ins.connect(doomed).open("a"), np.s_[5:55, 25:30, 10:17])
    with a.update(np.s_[0, 0, 0]).copying():
        write(a, np.s_[3:59, 24:32, 8:18])
        pool.create_snapshot("s", "a")
    stand_ins.kill(doomed)
    wait_until(lambda: stand_ins.status()["nodes"][doomed]["state"] == "down", "the node's loss")
    kept = stand_ins.connect((doomed + 2) % 5).open_snapshot("s")["a"]
    for index in (np.s_[:], np.s_[1::3, 20:40:2, 9:], np.s_[7:9, 27]):
        assert np.array_equal(kept[index], expected[index])


def test_a_range_that_steps_over_very_many_lost_tiles_is_checked_in_pages(start_pool):
    """One answer cannot look through so many losses, so the node has to go on asking."""
    stand_ins = start_pool(5, memory="1GiB")
    doomed = (stand_ins.leader() + 1) % 5
    a = stand_ins.connect((doomed + 1) % 5).create("a", (64, 80_000), "u1", scratch=True)
    there = stand_ins.connect(doomed)
    lossy = there.open("a")
    for start in range(0, 80_000, 1000):
        columns = [lossy.write(np.s_[:, at]) for at in range(start, start + 1000, 2)]
        with there.transaction(*columns) as views:
            for view in views:
                view[:] = 1
    a[:, 79_997] = 2
    stand_ins.kill(doomed)
    wait_until(lambda: stand_ins.status()["nodes"][doomed]["state"] == "down", "the node's loss")
    assert a[:, 1::2].sum() == 2 * 64
    with pytest.raises(saltpan.RangeLost), a.read(np.s_[:, 1::79_997]):
        pass


# Cycles of locks that go through a batch


def _waiters(stand_ins):
    return sum(not lock["held"] for lock in stand_ins.status()["locks"])


class _Holder(threading.Thread):
    """A transaction in a thread of its own, which ends when it is told to."""

    def __init__(self, transaction, then=None):
        super().__init__(daemon=True)
        self.transaction, self.then = transaction, then
        self.has_locks, self.may_end, self.error = threading.Event(), threading.Event(), None
        self.start()

    def run(self):
        try:
            with self.transaction.copying():
                self.has_locks.set()
                self.may_end.wait(60)
                if self.then:
                    self.then()
        except saltpan.Error as error:
            self.error = error

    def end(self):
        self.may_end.set()
        self.join(30)


@pytest.mark.parametrize("stranger", [True, False], ids=["behind_a_stranger", "control"])
def test_two_batches_that_wait_for_each_other_raise_deadlock(stand_ins, stranger):
    """The cycle is found while the parts that hold the locks are still open."""
    pool = stand_ins.connect()
    a = pool.create("a", 2, "i8")

    def part(batch, at):
        return _Holder(pool.transaction(a.update(np.s_[at : at + 1]), batch=batch, timeout=20))

    def queued(holder, waiters):
        wait_until(lambda: _waiters(stand_ins) == waiters, "it to queue")
        holder.may_end.set()
        return holder

    with contextlib.ExitStack() as stack:
        one, two = stack.enter_context(pool.batch()), stack.enter_context(pool.batch())
        two_has_1 = part(two, 1)
        assert two_has_1.has_locks.wait(10)
        if stranger:
            queued(_Holder(a.update(np.s_[1:], timeout=20)), 1)
        one_wants_1 = queued(part(one, 1), stranger + 1)
        one_has_0 = part(one, 0)
        assert one_has_0.has_locks.wait(10)
        two_wants_0 = part(two, 0)
        wait_until(lambda: two_wants_0.error, "the part to raise Deadlock", 10)
        assert isinstance(two_wants_0.error, saltpan.Deadlock)
        assert one_wants_1.error is None
        one_has_0.end()
        two_has_1.end()


@pytest.mark.parametrize("part_first", [False, True], ids=["part_later", "control_part_first"])
def test_a_cycle_through_the_thread_that_has_a_batch_open_raises_deadlock(stand_ins, part_first):
    """A staged part counts as its batch's thread's newest lock, so that thread's earlier wait is
    taken to have been given up. The cycle is never found, and both threads wait for ever."""
    pool = stand_ins.connect()
    field, log = pool.create("field", 1, "i8"), pool.create("log", 1, "i8")

    def nested():
        with field.update(timeout=10).copying():
            pass

    def stage():
        _Holder(pool.transaction(field.update(), batch=batch)).end()

    def meanwhile():
        wait_until(lambda: _waiters(stand_ins) == 1, "the batch's thread to queue")
        if not part_first:
            stage()
        other.end()

    other = _Holder(log.update(), then=nested)
    assert other.has_locks.wait(10)
    with ThreadPoolExecutor(1) as thread, pool.batch() as batch:
        if part_first:
            stage()
        done = thread.submit(meanwhile)
        try:
            with log.update(timeout=20).copying():
                pass
        except saltpan.Deadlock:
            return
        done.result()
    assert isinstance(other.error, saltpan.Deadlock), (
        f"it waited until its timeout: {other.error!r}"
    )


# Work in a log entry that no budget counts

_NEIGHBOUR = """
    os.set_blocking(0, False)
    array = pool.create("neighbour", 4096, "u1")
    print("ready")
    longest, last = 0, time.monotonic()
    while sys.stdin.buffer.read() is None:
        time.sleep(0.01)
        try:
            with array.update() as x:
                x += 1
        except saltpan.Error as error:
            print(repr(error), file=sys.stderr)
        else:
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
    print(max(longest, time.monotonic() - last))
"""
_WRITE_ZEROS = """
    def write_zeros(array, indexes):
        with pool.transaction(*map(array.write, indexes)).copying() as transaction:
            for number, shape in enumerate(transaction.shapes):
                transaction.write_from(np.zeros(shape, "u1"), range=number)
"""


def _longest_gap_s(stand_ins, program):
    """The longest time from one of a neighbour's commits to the next, while a program goes on."""
    assert program.hear() == "ready"
    neighbour = stand_ins.start(1, _NEIGHBOUR)
    assert neighbour.hear() == "ready"
    program.tell()
    print("the program said:", program.hear())
    time.sleep(1)
    return float(neighbour.finish())


@pytest.mark.parametrize("quota", ["10GiB", "none"], ids=["with_a_quota", "control_without"])
def test_the_commit_of_a_user_with_a_quota_stops_nobody(start_pool, second_user, quota):
    """To check a quota, every voter compares each written range with each entry under it, outside
    the entry's budget. 8,192 rows over 8,192 columns then stop every commit in the pool for many
    seconds."""
    stand_ins = start_pool(3)
    stand_ins.command("quota", second_user, quota)
    program = """
    a = pool.create("a", (8192, 16384), "u1", fill_value=7)
    for first in range(0, 16384, 2048):
        write_zeros(a, [np.s_[:, column] for column in range(first, first + 2048, 2)])
    print("ready")
    input()
    try:
        write_zeros(a, range(8192))
        print("committed")
    except saltpan.Error as error:
        print(repr(error))
    """
    gap_s = _longest_gap_s(stand_ins, stand_ins.start(0, _WRITE_ZEROS + program, uid=second_user))
    assert gap_s < 3, f"another user could commit nothing for {gap_s:.1f} s"


@pytest.mark.parametrize("columns", [6144, 256], ids=["many_columns", "control_few"])
def test_restoring_a_snapshot_stops_nobody(start_pool, second_user, columns):
    """Restoring a version that has an overlay compares each of the overlay's tiles with each entry
    under it, outside the entry's budget. That stops every commit in the pool for many seconds."""
    stand_ins = start_pool(3)
    program = """
    from saltpan import housekeeping
    a = pool.create("a", (1 << 17, 6200), "u1", fill_value=7)
    a[::2, :4] = 1
    for row in range(1, 80, 2):
        a[row] = 1
    with a.update(np.s_[0, -1]).copying():
        for first in range(8, 8 + int(sys.argv[1]), 128):
            write_zeros(a, [np.s_[:, column] for column in range(first, first + 128)])
        pool.create_snapshot("s", "a")
    pool.delete("a")
    print("ready")
    input()
    try:
        print(housekeeping.restore_snapshot(pool, "s"))
    except saltpan.Error as error:
        print(repr(error))
    """
    imports = "import saltpan.housekeeping"
    program = stand_ins.start(0, _WRITE_ZEROS + program, columns, uid=second_user, imports=imports)
    gap_s = _longest_gap_s(stand_ins, program)
    assert gap_s < 3, f"another user could commit nothing for {gap_s:.1f} s"


# What `update` holds


def test_transactions_that_update_all_that_they_depend_on_are_serializable(pool):
    """An `update` range locks only the rows that exist at its begin, and the commit does not look
    at the length again. So a row that is computed from `a[-1:]` can land after another's, as in no
    serial order."""
    totals = pool.create("totals", 1, "i8")

    def add_a_row():
        with pool.open("totals").append(1, timeout=5) as row:
            row[:] = 100

    with ThreadPoolExecutor(1) as other, contextlib.suppress(saltpan.Refused):
        with pool.transaction(totals.update(np.s_[-1:]), totals.append(1)) as (last, row):
            row[:] = last + 1
            appending = other.submit(add_a_row)
            wait([appending], 2)
    appending.result()
    assert totals[:].tolist() in ([0, 1, 100], [0, 100, 101], [0, 100])


def _grow(pool, name):
    with pool.open(name).append(1) as row:
        row[:] = 100


def test_two_appends_that_each_depend_on_the_others_array_do_not_both_commit(pool):
    """Each appends the other array's length. Both are empty, so there is no row to lock."""
    a, b = (pool.create(name, 0, "i8") for name in "ab")
    with pytest.raises(saltpan.Refused, match="from 0 to 1 rows"):  # noqa: PT012
        with pool.transaction(a.update(), b.append(1)) as (seen, row):
            row[:] = len(seen)
            with pool.transaction(b.update(), a.append(1)) as (other_seen, other_row):
                other_row[:] = len(other_seen)
    assert (len(a), len(b)) == (1, 0)


def test_a_total_of_an_array_that_has_grown_since_is_refused(pool):
    a, total = pool.create("a", 3, "i8"), pool.create("total", 1, "i8")
    with pytest.raises(saltpan.Refused):  # noqa: PT012
        with pool.transaction(a.update(), total.update()) as (rows, sum):
            _grow(pool, "a")
            sum[:] = rows.sum() + 1
    assert total[0] == 0


@pytest.mark.parametrize("in_one_part", [True, False])
def test_a_batch_is_refused_if_its_last_row_is_no_longer_the_last(pool, in_one_part):
    totals = pool.create("totals", 1, "i8")
    with pytest.raises(saltpan.Refused), pool.batch() as batch:  # noqa: PT012
        if in_one_part:
            with pool.transaction(totals.update(-1), totals.append(1), batch=batch) as (last, row):
                row[:] = last + 1
        else:
            with pool.transaction(totals.update(), batch=batch) as (rows,):
                rows += 1
            with pool.transaction(totals.append(1), batch=batch) as (row,):
                row[:] = 2
        _grow(pool, "totals")
    assert totals[:].tolist() == [0, 100]


@pytest.mark.parametrize("in_batch", [False, True])
@pytest.mark.parametrize("index", [np.s_[:2], np.s_[0:2]], ids=str)
def test_an_update_in_place_commits_beside_an_append(pool, index, in_batch):
    a = pool.create("a", 2, "i8")
    with pool.batch() if in_batch else contextlib.nullcontext() as batch:
        with pool.transaction(a.update(index), batch=batch) as (y,):
            y += 1
            _grow(pool, "a")
    assert a[:].tolist() == [1, 1, 100]


@pytest.mark.parametrize("in_batch", [False, True])
@pytest.mark.parametrize("index", [np.s_[...], np.s_[0:], np.s_[:9]], ids=str)
def test_an_update_that_is_open_at_the_end_is_refused_beside_an_append(pool, index, in_batch):
    a = pool.create("a", 2, "i8")
    with pytest.raises(saltpan.Refused, match="a stop"):  # noqa: PT012
        with pool.batch() if in_batch else contextlib.nullcontext() as batch:
            with pool.transaction(a.update(index), batch=batch) as (y,):
                y += 1
                _grow(pool, "a")
    assert a[:].tolist() == [0, 0, 100]
    with a.update(index) as y:
        y += 1
    assert a[:].tolist() == [1, 1, 101]


def test_a_batch_does_not_come_both_before_an_append_and_after_it(pool):
    """Its first part misses the new row, and its second sees what was committed with that."""
    a, b = (pool.create(name, 1, "i8") for name in "ab")
    with pytest.raises(saltpan.Refused), pool.batch() as batch:  # noqa: PT012
        with pool.transaction(a.update(), batch=batch) as (rows,):
            rows += 1
        with pool.transaction(a.append(1), b.update()) as (row, other):
            row[:] = other[:] = 100
        with pool.transaction(b.update(), batch=batch) as (other,):
            other *= 2
    assert (a[:].tolist(), b[0]) == ([0, 100], 100)


def test_a_batch_that_has_all_its_locks_commits_beside_an_append(pool):
    a = pool.create("a", (1, 2), "i8")
    with pool.batch() as batch:
        for column in range(2):
            with pool.transaction(a.update(np.s_[:1, column]), batch=batch) as (y,):
                y += 1
        _grow(pool, "a")
    assert a[:].tolist() == [[1, 1], [100, 100]]


def test_a_reader_agrees_with_the_order_of_an_update_in_place_and_an_append(pool):
    """The update leaves the new row alone, so it came first. Yet a reader saw the row without it."""
    a = pool.create("a", 1, "i8")
    with contextlib.suppress(saltpan.Refused), a.update() as y:
        y += 1
        _grow(pool, "a")
        between = a[:].tolist()
    assert (between, a[:].tolist()) != ([0, 100], [1, 100])


def test_an_update_with_a_start_and_a_stop_does_not_depend_on_the_length(pool):
    a = pool.create("a", 2, "i8")
    with pool.transaction(a.update(np.s_[1:2]), a.append(1)) as (last, row):
        _grow(pool, "a")
        row[:] = last + 1
    assert a[:].tolist() == [0, 0, 100, 1]


# Purging


@pytest.mark.parametrize("how", ["write_dataset", "restore", "control_in_place"])
def test_purging_a_name_takes_back_an_array_that_was_replaced(stand_ins, pool, second_user, how):
    """An array that is replaced is renamed to `.staging/ID/old/N` and deleted there. `purge` looks
    for deleted arrays by their last name, so it succeeds, and the other user still reads the old
    bytes."""
    import xarray as xr

    from saltpan import housekeeping
    from saltpan.xarray import write_dataset

    def publish(value):
        write_dataset(xr.Dataset({"v": ("x", np.full(4, value))}), "run", mode="w", pool=pool)
        pool.chmod("run/v", 0o644)

    publish(0)
    pool.create_snapshot("harmless", "run")
    pool.open("run/v")[:] = 42  # This should not have been shared.
    stand_ins.run(1, 'pool.create_snapshot("theirs", "run")', uid=second_user)

    if how == "write_dataset":
        publish(0)
    elif how == "restore":
        housekeeping.restore_snapshot(pool, "harmless")
    else:
        pool.open("run/v")[:] = 0
    pool.purge("run/v")

    peek = """
        try:
            print(pool.open_snapshot("theirs")["run/v"][0])
        except (saltpan.NotFound, saltpan.PermissionDenied):
            print("gone")
    """
    assert stand_ins.run(1, peek, uid=second_user) == "gone"


# Looking for a change


@pytest.mark.parametrize("target", ["a", "other"], ids=["same_array", "control_another_array"])
def test_a_look_for_a_change_finds_a_commit_that_has_returned(pool, target):
    """While any batch is being published to an array, the directory says that none of it has
    changed. `wait_for_change(timeout=0)` takes that for the answer, although the commit returned
    long ago."""
    a = pool.create("a", (2, 8000), "u1")
    pool.create("other", a.shape, "u1")
    with (look := a.read(0)):
        pass
    a[0] = 1

    def publish():
        for _ in range(30):
            with pool.batch() as batch:
                part = pool.transaction(pool.open(target).write(np.s_[1, ::2]), batch=batch)
                with part as (y,):
                    y[:] = 1

    looks = missed = 0
    with ThreadPoolExecutor(1) as thread:
        publishing = thread.submit(publish)
        while not publishing.done():
            looks += 1
            try:
                a.wait_for_change(0, since=look.version, timeout=0)
            except saltpan.Unavailable:
                missed += 1
    publishing.result()
    assert not missed, f"{missed} of {looks} looks found no change"


# Waiting for an overlay to be merged

_COLUMNS = """
    a, first = pool.open("a"), int(sys.argv[1])
    for column in range(2 * first, 20_000, 16):
        with a.write(np.s_[:1000, column : column + 2]) as y:
            y[:] = 5
            time.sleep(0.02)
        if column == 2 * first + 160:
            print("under way")
"""


@pytest.mark.parametrize("as_batch", [True, False], ids=["in_a_batch", "control_by_itself"])
def test_a_commit_is_not_refused_because_others_write_other_bytes(start_pool, as_batch):
    """A part merges the array's overlay and is sent again, but by then other ranks have started a
    new overlay. So it gets nowhere while their sweep lasts, and is refused after 8.6 s in a sound
    pool."""
    stand_ins = start_pool(3, memory="2GiB")
    pool = stand_ins.connect()
    a = pool.create("a", (0, 20_000), "f4")
    for day in range(1001):
        with a.append(1) as y:
            y[:] = day + 1
    ranks = [stand_ins.start(rank % 3, _COLUMNS, rank) for rank in range(8)]
    assert [rank.hear() for rank in ranks] == ["under way"] * 8
    for _ in range(6):
        time.sleep(2)
        with pool.batch() if as_batch else contextlib.nullcontext() as batch:
            with pool.transaction(a.write(1000), batch=batch) as (y,):
                y[:] = 9


# Arrays that change while a batch is open


def test_a_batch_is_refused_if_an_earlier_part_saw_a_longer_array(pool):
    a = pool.create("a", 12, "i8")
    a[:] = np.arange(12)

    def add_at_two_lengths():
        with pool.batch() as batch:
            for rows in (12, 10):
                a.truncate(rows)
                with pool.transaction(a.update(np.s_[-4:-2]), batch=batch) as (x,):
                    x += 100

    with pytest.raises(saltpan.Refused, match="another length"):
        add_at_two_lengths()
    assert a[:].tolist() == list(range(10))


@pytest.mark.parametrize("change", ["truncate", "delete", "restore"])
def test_a_part_reads_the_batchs_version_whatever_became_of_the_array(stand_ins, pool, change):
    a, out = pool.create("a", 12, "i8"), pool.create("out", (), "i8")
    a[:] = np.arange(12)
    pool.create_snapshot("s", "a")
    other = stand_ins.connect(1)
    with pool.batch() as batch:
        if change == "truncate":
            other.open("a").truncate(5)
        elif change == "delete":
            other.delete("a")
        else:
            restore_snapshot(other, "s")
        with pool.transaction(a.read(np.s_[11, ...]), batch=batch) as (x,):
            assert x == 11
        beyond = a.read(np.s_[12, ...])
        with pytest.raises(IndexError), pool.transaction(beyond, out.write(), batch=batch):
            pass
        with pool.transaction(a.read(np.s_[10, ...]), out.write(), batch=batch) as (x, y):
            y[...] = x
    assert out[()] == 10
