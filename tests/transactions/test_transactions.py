"""Atomicity, locks, timeouts and waiting, from several nodes."""

import ctypes
import itertools
import os
import pickle
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import wait_until


def test_several_ranges_commit_together_or_not_at_all(stand_ins, pool):
    u, v, log = (pool.create(name, n, "i4") for name, n in [("u", 4), ("v", 4), ("log", 0)])
    u[:] = 5
    step = pool.transaction(u.read(), v.write(np.s_[:2]), v.update(np.s_[2:]), log.append(1))
    assert step.id is None

    def run(fail):
        with step as (x, y, z, row):
            y[:], z[:], row[:] = x[:2], z + 1, 9
            if fail:
                raise KeyError

    with pytest.raises(KeyError):
        run(fail=True)
    aborted = pickle.loads(pickle.dumps(step.id))
    assert (v[:].tolist(), log.shape) == ([0, 0, 0, 0], (0,))
    run(fail=False)
    assert (v[:].tolist(), log[:].tolist(), step.appended_at) == ([5, 5, 1, 1], [9], (0,))
    other = stand_ins.connect(1)
    assert (other.outcome(aborted), other.outcome(step.id)) == ("refused", "committed")
    with pytest.raises(ValueError, match="not a transaction id"):
        other.outcome("nonsense")


def test_overlapping_writes_and_too_many_runs_are_turned_down(pool):
    array = pool.create("a", 1 << 18, "u1")
    with pytest.raises(ValueError, match="overlap"):
        pool.transaction(array.write(np.s_[:5]), array.update(np.s_[4:9])).__enter__()
    with pytest.raises(ValueError, match="runs"):
        array[::2] = 1
    assert not array[::2].any()


def test_hazard_6_asking_for_an_outcome_decides_it(stand_ins, pool):
    transaction = pool.create("a", 1).update()
    view = transaction.__enter__()
    view[:] = 1
    assert stand_ins.connect(1).outcome(transaction.id) == "refused"
    with pytest.raises(saltpan.Refused):
        transaction.__exit__(None, None, None)
    assert pool.open("a")[0] == 0


def test_a_lock_holds_up_only_overlapping_writers(stand_ins, pool):
    array = pool.create("a", (4, 4), "i4")
    theirs = stand_ins.connect(1).open("a")
    with array.update(np.s_[:, :2]) as y, ThreadPoolExecutor() as threads:
        y[:] = 1
        with theirs.write(np.s_[:, 2:], timeout=30) as tile:
            tile[:] = 2
        assert theirs[0].tolist() == [0, 0, 2, 2]
        for blocked in (
            theirs.write(0, timeout=0.3),
            theirs.update((3, 1), timeout=0.3),
            theirs.pool.transaction(theirs.update(), timeout=0.3),
        ):
            started = time.monotonic()
            with pytest.raises(saltpan.Unavailable):
                threads.submit(blocked.__enter__).result()
            assert 0.3 <= time.monotonic() - started < 5
    with theirs.update(timeout=30) as y:  # Those that gave up left nothing in the queue.
        assert y[0].tolist() == [1, 1, 2, 2]


def test_a_timeout_of_zero_takes_a_free_lock(pool):
    with pool.create("a", 1).update(timeout=0) as y:
        y += 1
    with pytest.raises(ValueError, match="timeout"), pool.open("a").update(timeout=-1):
        pass


def test_hazard_12_a_cycle_raises_deadlock(stand_ins, pool):
    array = pool.create("a", 2, "i4")
    with array.update(0), pytest.raises(saltpan.Deadlock), array.update():
        pass

    code = """
        a, first = pool.open("a"), int(sys.argv[1])
        try:
            with a.update(first):
                print("holding"); input()
                with a.update(1 - first):
                    pass
            print("through")
        except saltpan.Deadlock:
            print("deadlock")
    """
    programs = [stand_ins.start(node, code, node) for node in (0, 1)]
    assert [program.hear() for program in programs] == ["holding"] * 2
    for program in programs:
        program.tell()
    assert sorted(program.finish() for program in programs) == ["deadlock", "through"]


def test_hazard_8_waiting_releases_the_gil(pool):
    array = pool.create("a", 1, "i8")

    def increment():
        for _ in range(25):
            with array.update() as y:
                time.sleep(0.001)
                y += 1

    with ThreadPoolExecutor(4) as threads:
        for done in [threads.submit(increment) for _ in range(4)]:
            done.result()
    assert array[0] == 100


@pytest.mark.parametrize("call", ["a[0] = 1", "a.wait_for_change()"])
def test_ctrl_c_interrupts_a_waiting_call(stand_ins, pool, call):
    array = pool.create("a", 1)
    code = f"""
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        a = pool.open("a")
        try:
            print("waiting")
            {call}
        except KeyboardInterrupt:
            print("interrupted"); input()
            a[0] = 2
    """
    with array.update():
        program = stand_ins.start(1, code)
        program.hear()
        time.sleep(0.5)
        program.send_signal(signal.SIGINT)
        assert program.hear() == "interrupted"
    with array.update(timeout=30) as y:
        assert y[0] == 0
    program.tell()
    program.finish()
    assert array[0] == 2


@pytest.mark.parametrize("copying", [False, True])
def test_ctrl_c_in_the_last_statement_of_a_block_aborts_and_frees_the_locks(pool, copying):
    class Interrupt:
        # Like a long `y += 1`, this leaves the signal for the next Python function to notice.
        __setitem__ = staticmethod(ctypes.CDLL(None).kill)

    array = pool.create("a", 1)
    transaction, interrupt, pid = array.update(), Interrupt(), os.getpid()
    assert pickle.loads(pickle.dumps(transaction)).id is None
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with (  # noqa: PT012
            pytest.raises(KeyboardInterrupt) as _kept_as_by_a_notebook,
            transaction.copying() if copying else transaction,
        ):
            transaction.write_from([1])
            interrupt[pid] = int(signal.SIGINT)
    finally:
        signal.signal(signal.SIGINT, before)
    with array.update(timeout=5) as y:
        assert y[0] == 0


def test_a_consumer_wakes_for_its_range_only(stand_ins, pool):
    array = pool.create("a", 10, "i4")
    theirs = stand_ins.connect(1).open("a")
    reading = theirs.read()
    with reading:
        array[7] = 1
    with pytest.raises(saltpan.Unavailable):
        theirs.wait_for_change(np.s_[:5], since=reading.version, timeout=0.5)
    seen = theirs.wait_for_change(np.s_[5:], since=reading.version, timeout=30)

    producer = threading.Timer(0.3, array.__setitem__, (2, 9))
    producer.start()
    assert theirs.wait_for_change(np.s_[:5], since=seen, timeout=30) > seen
    assert theirs[2] == 9
    producer.join()


def test_a_timeout_of_zero_finds_a_change_that_has_happened(stand_ins, pool):
    array = pool.create("a", 10, "i4")
    theirs, seen = stand_ins.connect(1).open("a"), 0
    for value in range(1, 50):
        array[7] = value
        seen = theirs.wait_for_change(since=seen, timeout=0)
        with pytest.raises(saltpan.Unavailable):
            theirs.wait_for_change(since=seen, timeout=0)


def test_copy_calls_leave_unwritten_bytes_alone(pool):
    array = pool.create("a", 8, "i4")
    array[:] = 1
    with pool.transaction(array.read(), array.write(np.s_[2:6])).copying() as transaction:
        out = np.empty(3, "i4")
        transaction.write_from([7, 8], start=1, range=1)
        transaction.read_into(out, start=3)
        assert out.tolist() == [1, 1, 1]
        transaction.read_into(out[:2], start=1, range=1)
        assert out.tolist() == [7, 8, 1]
        with pytest.raises(ValueError, match="has not been written"):
            transaction.read_into(out, range=1)
        with pytest.raises(IndexError):
            transaction.write_from([1, 2], start=3, range=1)
    assert array[:].tolist() == [1, 1, 1, 7, 8, 1, 1, 1]


def test_a_killed_program_frees_its_locks_at_once(stand_ins, pool):
    array = pool.create("a", 1)
    program = stand_ins.start(1, "with pool.open('a').update() as y: y += 1; print(); input()")
    program.hear()
    program.kill()
    with array.update(timeout=3) as y:
        assert y[0] == 0


def test_a_program_that_is_stopped_in_its_end_call_commits_when_it_goes_on(start_pool):
    stand_ins = start_pool(3)
    array = stand_ins.connect(0).create("a", 24 << 20, "u1")
    code = """
        import os, signal, threading
        with pool.open("a").write() as y:
            y[:] = 1
            print()
            input()
            threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGSTOP]).start()
    """
    program = stand_ins.start(1, code)
    program.hear()
    stand_ins.signal(signal.SIGSTOP, 1)  # So that the end call is still waiting.
    program.tell()
    os.waitpid(program.pid, os.WUNTRACED)
    stand_ins.signal(signal.SIGCONT, 1)
    time.sleep(10)
    program.send_signal(signal.SIGCONT)
    program.finish()
    assert array[-1] == 1


def test_a_frozen_nodes_locks_are_freed_and_its_commit_is_fenced(start_pool):
    stand_ins = start_pool(5)
    array = stand_ins.connect(0).create("a", 1, "i4")
    holder = stand_ins.connect(4).open("a").update()
    holder.__enter__()[:] = 1
    stand_ins.signal(signal.SIGSTOP, 4)
    with array.update(timeout=10) as y:
        y += 10
    stand_ins.signal(signal.SIGCONT, 4)
    with pytest.raises(saltpan.Refused):
        holder.__exit__(None, None, None)
    assert array[0] == 10


def test_a_commit_to_a_node_that_dies_has_an_outcome_elsewhere(start_pool):
    stand_ins = start_pool(5)
    array = stand_ins.connect(4).create("a", 1, "i4")
    holder = array.update()
    holder.__enter__()
    stand_ins.signal(signal.SIGSTOP, 4)
    killer = threading.Timer(1, stand_ins.kill, (4,))
    killer.start()
    with pytest.raises(saltpan.OutcomeUnknown) as raised:
        holder.__exit__(None, None, None)
    killer.join()
    assert raised.value.id == holder.id
    assert stand_ins.connect(0).outcome(raised.value.id) == "refused"

    with pytest.raises(saltpan.Unavailable):
        array[0]
    stand_ins.up()
    wait_until(lambda: stand_ins.status()["nodes"][4]["state"] == "up", "node 4")
    assert array[0] == 0  # The same objects work again.


def test_a_second_user_cannot_refuse_a_transaction_by_guessing_its_id(stand_ins, pool, second_user):
    array = pool.create("a", 1, "i4", mode=0o666)
    code = """
        node, life, sequence = input().split(".")
        for guess in (int(sequence), int(sequence) + 1):
            try:
                print(pool.outcome(f"{node}.{life}.{guess}"))
            except saltpan.Error as error:
                print(type(error).__name__)
        print(pool.outcome(input()))
        own = pool.open("a").append(1)
        own.__enter__()
        print(pool.outcome(own.id))
    """
    program = stand_ins.start(1, code, uid=second_user)
    transaction = array.update()
    with transaction as y:
        y[0] = 1
        program.tell(transaction.id)
        assert (program.hear(), program.hear()) == ("PermissionDenied", "NotFound")
    array[0] = 2
    program.tell(transaction.id)
    assert program.finish().split() == ["committed", "refused"]


def test_a_silent_node_is_no_licence_to_refuse_another_users_transaction(start_pool, second_user):
    stand_ins = start_pool(5)
    array = stand_ins.connect(4).create("a", 1, "i4", mode=0o666)
    code = """
        print("ready")
        try:
            print(pool.outcome(input()))
        except saltpan.Error as error:
            print(type(error).__name__)
    """
    program = stand_ins.start(1, code, uid=second_user)
    transaction = array.update()
    with transaction as y:
        y[0] = 1
        program.hear()
        # Longer than the node is given to say whose the id is, and shorter than its lease.
        stand_ins.signal(signal.SIGSTOP, 4)
        program.tell(transaction.id)
        time.sleep(1.3)
        stand_ins.signal(signal.SIGCONT, 4)
        assert program.hear() == "PermissionDenied"
    assert array[0] == 1


def test_a_user_gets_the_outcome_once_a_silent_nodes_lease_has_ended(start_pool, second_user):
    stand_ins = start_pool(5)
    stand_ins.connect().create("a", 1, "i4", mode=0o666)
    code = "t = pool.open('a').update(); t.__enter__(); print(t.id); input()"
    id = stand_ins.start(4, code, uid=second_user).hear()
    stand_ins.signal(signal.SIGSTOP, 4)
    assert stand_ins.run(1, "print(pool.outcome(sys.argv[1]))", id, uid=second_user) == "refused"


def test_catalog_changes_cut_short_by_their_nodes_death_have_outcomes(start_pool):
    stand_ins = start_pool(5)
    pool, other = stand_ins.connect(4), stand_ins.connect(0)
    made, failures = [], {}

    def create_until_it_fails(thread):
        for name in (f"{thread}/{count}" for count in itertools.count()):
            try:
                made.append(pool.create(name, 1).name)
            except saltpan.Error as error:
                failures[name] = error
                return

    with ThreadPoolExecutor(16) as threads:
        creators = threads.map(create_until_it_fails, range(16))
        wait_until(lambda: len(made) > 100, "some arrays")
        stand_ins.kill(4)
        list(creators)
    unknown = {name for name in failures if isinstance(failures[name], saltpan.OutcomeUnknown)}
    assert unknown
    made += [name for name in unknown if other.outcome(failures[name].id) == "committed"]
    assert other.list() == sorted(made)


@pytest.mark.parametrize("intent", ["write", "update"])
def test_a_transaction_may_have_thousands_of_ranges(pool, intent):
    array = pool.create("a", (3000, 2), "i8")
    with pool.transaction(*(getattr(array, intent)((row, 0)) for row in range(3000))) as views:
        for row, view in enumerate(views):
            view[...] = row
    assert array[:].tolist() == [[row, 0] for row in range(3000)]
