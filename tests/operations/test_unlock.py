"""`saltpan unlock` says that a transaction is refused only if its writes will not appear."""

import pytest

from standins import wait_until

WRITER = """
try:
    with pool.open("a").update() as view:
        view[:] = 5
        input()
except saltpan.Error:
    pass
"""


@pytest.mark.parametrize("state", ["waits", "holds"], ids=["waiter", "control"])
def test_a_transaction_that_unlock_refuses_writes_nothing(stand_ins, pool, state):
    array, other = pool.create("a", 1), pool.create("other", 1)

    def ids() -> list[str]:
        rows = map(str.split, stand_ins.command("locks", "a").stdout.splitlines())
        return [row[0] for row in rows if row[1] == state]

    with (array if state == "waits" else other).update():
        writer = stand_ins.start(1, WRITER)
        wait_until(ids, "the writer to be listed")
        said = stand_ins.command("unlock", *ids(), check=state == "holds").stdout
    writer.tell()
    writer.finish()
    assert array[0] == (0 if "is refused" in said else 5), said
