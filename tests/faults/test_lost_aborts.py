"""A batch's abort that is lost with the whole pool."""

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


@pytest.mark.open_bug("FIN3", shows="often")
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
