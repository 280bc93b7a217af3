"""A clean restart under a user whose temporaries have filled their share of the node's flash."""

import pytest

PROGRAM = """
    def row(array, at):
        return np.random.default_rng([array, at]).integers(1, 2**62, 1 << 13)

    arrays = []
    for number, rows in enumerate([330, 70 * 16, 90 * 16]):
        arrays.append(np.zeros((rows, 1 << 13), "i8"))
        for at in range(rows):
            arrays[-1][at] = row(number, at)
    input("ready\\n")
    print(all((it == row(n, at)).all() for n, x in enumerate(arrays) for at, it in enumerate(x)))
"""


@pytest.mark.parametrize("quota", ["32MiB", "1GiB"], ids=["full", "control"])
def test_spilled_arrays_survive_a_restart_at_their_users_share(
    start_pool, second_user, monkeypatch, quota: str
) -> None:
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    monkeypatch.setenv("SALTPAN_HEAP", "0")
    stand_ins = start_pool(5)
    stand_ins.command("quota", second_user, quota)
    program = stand_ins.start(4, PROGRAM, uid=second_user)
    program.hear()
    stand_ins.stop(4)
    stand_ins.up()
    program.tell()
    assert program.finish() == "True"
