"""Transactions that cannot commit, or that only just can."""

import subprocess

import pytest

from regressions.support import ends_within
from regressions.test_programs import STEPS, at_one_gigabit  # noqa: F401 (a fixture)

_PASSES = """
    rows, dice = int(sys.argv[2]), np.random.default_rng(0)
    base = dice.integers(1 << 63, size=1 << 17, dtype="u8")
    arrays = [pool.create(sys.argv[1] + name, (rows, 1 << 17), "u8") for name in "uv"]
    input("created\\n")
    def check(views):
        for view in views:
            for at, row in enumerate(view):
                expected = base * np.uint64(2 * at + 1) + np.uint64(1)
                expected[5::8192] = at
                assert (row == expected).all(), at
    try:
        with pool.transaction(*[array.write() for array in arrays]) as views:
            for at in range(rows):
                for view in views:
                    view[at] = base * np.uint64(2 * at + 1)
            for view in views:
                view += 1
                for column in range(5, 1 << 17, 8192):
                    view[:, column] = np.arange(rows)
            check(views)
    except saltpan.Refused as error:
        print(type(error).__name__)
    check(views)
"""


@pytest.mark.parametrize("cause", ["NoSpace", "Refused"], ids=["full", "lost"])
def test_doomed_writers_read_back_what_they_stored(start_pool, unprivileged, cause):
    """Their bytes are then in the pool, on their node's flash, in its memory and in their files."""
    stand_ins = start_pool(3, *(["--flash", "100MiB"] if cause == "NoSpace" else []))
    programs = [stand_ins.start(0, _PASSES, name, 80, uid=unprivileged) for name in "ab"]
    for program in programs:
        program.hear()
    if cause == "Refused":
        stand_ins.kill(2)
    for program in programs:
        program.tell()
    assert [ends_within(program, 200) for program in programs] == [cause] * 2


def test_a_retry_does_not_deadlock_after_the_network_has_made_an_end_call_too_slow(
    at_one_gigabit,  # noqa: F811
    second_user,
):
    """The network is then so full that the voters may not hear each other, which is `Unavailable`."""
    code = f"""{STEPS}
    import contextlib
    try:
        with fields[0].write(np.s_[:100]) as view:
            for step in range(3):
                for row in view:
                    row += np.random.random(len(row))
            input("written\\n")
    except (saltpan.Refused, saltpan.Unavailable):
        with contextlib.suppress(saltpan.Unavailable), fields[0].update(0):
            pass
        print("no deadlock")
    """
    program = at_one_gigabit.start(0, code, uid=second_user)
    assert program.hear() == "written"
    slower = "tc qdisc change dev lo root tbf rate 20mbit burst 1mb latency 50ms"
    network = f"--net=/proc/{at_one_gigabit.counters('pid')[0]}/ns/net"
    subprocess.run(["nsenter", network, *slower.split()], check=True)
    program.tell()
    assert ends_within(program, 120) == "no deadlock"


@pytest.mark.parametrize("intent", ["update", "write"])
def test_a_long_column_leaves_the_bytes_between_as_they_were(start_pool, second_user, intent):
    """Its blocks are written whole, with what lies between its pages."""
    code = f"""
        a = pool.create("a", (120_000, 2048), "f4")
        a[:] = 7
        with a.{intent}() as y:
            y[:, 0] = 1
        expected = np.full(2048, {7 if intent == "update" else 0}, "f4")
        expected[0] = 1
        with a.read() as x:
            for start in range(0, len(x), 1000):
                assert (x[start : start + 1000] == expected).all(), start
    """
    ends_within(start_pool(8).start(0, code, uid=second_user), 200)


def test_a_column_of_too_many_long_rows_raises_soon(start_pool, second_user):
    """Its pages are too far apart to be joined, and a node of this size cannot keep track of all."""
    code = """
        a = pool.create("a", (140_000, 1 << 17), "f4")
        try:
            with a.update() as y:
                y[:, 0] = 1
                assert y[::100, 0].sum() == 1400
        except (saltpan.NoSpace, saltpan.Unavailable):
            with a.update(0):
                print("free")
    """
    program = start_pool(3, memory="128MiB").start(0, code, uid=second_user)
    assert ends_within(program, 120) == "free"
