"""Two threads that enter one declared transaction: the second raises, or each has its own."""

import json

import pytest

_PROGRAM = """
import json, threading
log = pool.create("log", (0, 2), "i8")
row, confirmed = log.append(1), []
def add(value, start):
    start.wait()
    try:
        declared = log.append(1) if sys.argv[1] == "control" else row
        with declared if sys.argv[1] == "view" else declared.copying() as new:
            new.fill(value) if sys.argv[1] == "view" else new.write_from([value, value])
            time.sleep(0.05 + 0.02 * (value % 2))
        confirmed.append(value)
    except ValueError:  # "this transaction is already open"
        pass
for step in range(30):
    start = threading.Barrier(2)
    threads = [threading.Thread(target=add, args=(2 * step + it, start)) for it in (1, 2)]
    [it.start() for it in threads], [it.join() for it in threads]
print(json.dumps(confirmed))
"""


@pytest.mark.parametrize("case", ["copying", "view", "control"])
def test_a_block_that_returns_has_saved_its_own_rows(stand_ins, pool, case):
    confirmed = json.loads(stand_ins.run(0, _PROGRAM, case))
    assert sorted(pool.open("log")[:, 0].tolist()) == sorted(confirmed)
