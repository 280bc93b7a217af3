"""What a drain does about the programs on its node."""

import subprocess
from collections.abc import Callable

import pytest

import saltpan
from standins import COMMAND, MIB, StandIns, noise, wait_until

NEEDS = {
    "open transactions": "x = (txn := pool.open('a').read()).__enter__()",
    "kept views": "with pool.open('a').read() as x: pass",
    "1 spilled array": "x = np.ones(300 << 20, 'u1')",
}


def test_a_drain_names_and_waits_for_each_program_that_needs_its_node(
    start_pool: Callable[..., StandIns],
) -> None:
    stand_ins = start_pool(5)
    idle = stand_ins.connect(4)
    idle.create("a", 80 * MIB, "u1")[: 8 * MIB] = noise(1, 8 * MIB)
    rest = "input('ready\\n')\nprint(x[-1] < 2)\nx = txn = None\ninput()"
    programs = {need: stand_ins.start(4, f"{code}\n{rest}") for need, code in NEEDS.items()}
    assert [program.hear() for program in programs.values()] == ["ready"] * 3

    def progress() -> str:
        return stand_ins.command("drain", "--no-wait", 4).stdout

    with subprocess.Popen([COMMAND, "drain", "4"], env=stand_ins.env) as drain:
        try:
            for left, (need, program) in zip((3, 2, 1), programs.items(), strict=True):
                wait_until(lambda left=left: f"for {left} program" in progress(), "the programs")
                assert need in progress()
                assert len(stand_ins.status()["nodes"][4]["dependants"]) == left
                with pytest.raises(subprocess.TimeoutExpired):
                    drain.wait(1)
                program.tell()
                assert program.hear() == "True"
            assert drain.wait(60) == 0
        finally:
            drain.kill()
    for program in programs.values():
        program.tell()
        program.finish()


def test_a_prepared_drain_lets_programs_write_and_a_forced_one_waits_for_none(
    start_pool: Callable[..., StandIns],
) -> None:
    stand_ins, data = start_pool(5), noise(2, 8 * MIB)
    array = stand_ins.connect(4).create("a", data.size, "u1")
    array[:] = 1

    def prepare() -> str:
        return stand_ins.command("drain", "--prepare", 4).stdout

    wait_until(lambda: "holds no data" in prepare(), "the data to move")
    array[:] = data
    with array.update(slice(1)):
        stand_ins.command("drain", "--no-wait", 4)
        prepare()  # It must not loosen the drain.
        with pytest.raises(saltpan.Unavailable, match="drained"):
            array[1] = 0
        assert stand_ins.counters("state")[4] == "draining"
        assert "can be switched off" in stand_ins.command("drain", "--force", 4).stdout
    stand_ins.kill(3, 4, wipe=True)
    assert (stand_ins.connect(0).open("a")[:] == data).all()
