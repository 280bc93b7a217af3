"""The answer to a part's end call is lost with its node (SVT6)."""

import contextlib
import pickle
import signal
import time

import pytest

import saltpan

PROGRAM = """
    a = pool.create("a", 1, "i8")
    try:
        with saltpan.connect(sys.argv[1], node=0).batch() as batch:
            try:
                with (part := pool.transaction(a.update(), batch=batch)).copying():
                    input("written\\n")
            except saltpan.OutcomeUnknown as error:
                print(error.batch == batch.id, error.id == part.id, end=" ")
                raise
    except saltpan.Refused as error:
        print(type(error.__cause__).__name__, pool.outcome(batch.id), a[0])
"""


def test_a_batch_that_a_parts_doubt_aborts_is_refused(start_pool, monkeypatch) -> None:
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5)
    program = stand_ins.start(3, PROGRAM, stand_ins.dir)
    program.hear()
    stand_ins.signal(signal.SIGSTOP, 3)
    program.tell()
    time.sleep(1)
    stand_ins.kill(3)
    stand_ins.up()
    assert program.finish().endswith("True True OutcomeUnknown refused 0")


@pytest.mark.parametrize("whose", ["own", "another batch's", "no batch's"])
def test_only_the_doubt_of_its_own_part_is_a_refusal_from_any_process(pool, whose: str) -> None:
    a, error = pool.create("a", 1, "i8"), saltpan.OutcomeUnknown()
    expected = saltpan.Refused if whose == "own" else saltpan.OutcomeUnknown
    with pytest.raises(expected), pool.batch() as batch:  # noqa: PT012
        with pool.transaction(a.update(), batch=batch) as (n,):
            n += 1
        error.batch = {"own": batch.id, "another batch's": "1-1-1"}.get(whose)
        raise pickle.loads(pickle.dumps(error))
    assert a[0] == 0


@pytest.mark.parametrize("outcome", ["committed", "refused"])
def test_a_part_shares_the_outcome_of_its_batch(pool, outcome: str) -> None:
    """K125."""
    a = pool.create("a", 1, "i8")
    with contextlib.suppress(KeyError), pool.batch() as batch:
        with (part := pool.transaction(a.update(), batch=batch)) as (n,):
            n += 1
        assert pool.outcome(part.id) == "committed"
        if outcome == "refused":
            raise KeyError
    assert (pool.outcome(part.id), a[0]) == (outcome, outcome == "committed")
