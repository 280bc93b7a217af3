"""A clean restart under a user whose temporaries have filled their share of the node's flash."""

import signal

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


_WRITER = """
    with pool.create("a", (600, 1 << 14), "i8").write() as view:
        for at in range(len(view)):
            view[at] = np.random.default_rng(at).integers(1, 2**62, 1 << 14)
        input("ready\\n")
        rows = (np.random.default_rng(at).integers(1, 2**62, 1 << 14) for at in range(len(view)))
        print(all((row == view[at]).all() for at, row in enumerate(rows)), flush=True)
        os._exit(0)
"""


def test_written_bytes_that_no_flash_takes_at_a_clean_stop_are_kept_or_lost_loudly(
    start_pool, monkeypatch
) -> None:
    """LOG2. The view is larger than all the flash, so its end is only in the node's memory."""
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(1, "--flash", "64MiB")
    program = stand_ins.start(0, _WRITER)
    program.hear()
    stand_ins.stop(0)
    stand_ins.up()
    out, err = program.communicate("\n")
    is_loud = program.returncode == -signal.SIGBUS and "had reached no flash" in err
    assert (out, is_loud) in [("True\n", False), ("", True)], err
