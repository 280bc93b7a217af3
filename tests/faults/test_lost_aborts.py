"""A batch's end or abort that is lost with its node, or with the whole pool (FIN3, RCK9)."""

import signal
import time

import pytest

PROGRAM = """
    a = pool.create("a", 100, "i8")
    try:
        with pool.batch() as batch:
            with pool.transaction(a.write(np.s_[:50]), batch=batch) as (view,):
                view[:] = 1
            del view
            input("staged\\n")
            raise KeyError
    except KeyError:
        pass
    errors = set()
    while True:
        try:
            a[10:20] = 2
            break
        except saltpan.Error as error:
            errors.add(type(error).__name__)
            time.sleep(0.1)
    print(errors, set(a[:].tolist()))
"""


@pytest.mark.parametrize("case", ["crash", "control"])
def test_an_aborted_batch_gives_its_thread_no_deadlock(start_pool, monkeypatch, case: str) -> None:
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(6)
    stand_ins.wait_for_health()
    own, *others = sorted(range(6), key=stand_ins.counters("voter").__getitem__)
    program = stand_ins.start(own, PROGRAM)
    program.hear()
    if case == "crash":
        stand_ins.signal(signal.SIGSTOP, *others)
    program.tell()
    if case == "crash":
        time.sleep(0.3)
        stand_ins.kill(own, *others)
        stand_ins.up()
    printed = program.finish()
    assert printed.endswith("{0, 2}")
    assert "Deadlock" not in printed


def test_a_batch_whose_end_call_died_with_its_node_can_be_run_again(
    start_pool, monkeypatch
) -> None:
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    program = stand_ins.start(
        3,
        """
        a = pool.create("a", 8, "u1")
        try:
            with pool.batch() as batch:
                with pool.transaction(a.write(np.s_[:6]), batch=batch) as (view,):
                    view[:] = 1
                input("staged\\n")
        except saltpan.OutcomeUnknown as error:
            with a.write(np.s_[:4]) as view:
                view[:] = 2
            print(pool.outcome(error.id), *a[:])
        """,
    )
    program.hear()
    stand_ins.signal(signal.SIGSTOP, 3)
    program.tell()
    time.sleep(1)
    stand_ins.kill(3)
    stand_ins.up()
    assert program.finish().endswith("refused 2 2 2 2 0 0 0 0")


@pytest.mark.parametrize(
    "retry",
    ["saltpan.connect().open('a')[:4] = 2", "a.truncate(4); a[:] = 2"],
    ids=["another connection", "the catalog"],
)
def test_a_cut_off_batch_holds_up_no_other_call_of_its_thread(
    start_pool, monkeypatch, retry: str
) -> None:
    """SVT1."""
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    program = stand_ins.start(
        3,
        f"""
        a = pool.create("a", 8, "u1")
        try:
            with pool.batch() as batch:
                with pool.transaction(a.write(np.s_[:6]), batch=batch) as (view,):
                    view[:] = 1
                input("staged\\n")
        except saltpan.OutcomeUnknown:
            pool.list()  # It waits for the node.
            {retry}
            print(*a[:4])
        """,
    )
    program.hear()
    stand_ins.signal(signal.SIGSTOP, 3)
    program.tell()
    time.sleep(1)
    stand_ins.kill(3)
    stand_ins.up()
    assert program.finish().endswith("2 2 2 2")
