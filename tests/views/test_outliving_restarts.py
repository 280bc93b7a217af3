"""A program whose node has restarted cleanly finds all its views and spilled arrays."""

import os
import re
import signal
import time

import numpy as np
import pytest

pytestmark = pytest.mark.usefixtures("usual_restart_wait")


@pytest.mark.parametrize("restarts", [2, 0], ids=["restarted", "control"])
def test_a_child_can_read_a_spill_that_was_written_during_a_restart(
    start_pool, restarts: int
) -> None:
    stand_ins = start_pool(5)
    code = """
        import select
        x = np.ones(40 << 20, "u8")
        print("working")
        sweeps = 1
        while not select.select([sys.stdin], [], [], 0)[0]:
            x += 1
            sweeps += 1
        if (child := os.fork()) == 0:
            os._exit(0 if x.min() == x.max() == sweeps else 9)
        print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    """
    program = stand_ins.start(0, code)
    program.hear()
    for _ in range(restarts):
        time.sleep(1)
        stand_ins.stop(0)
        stand_ins.up()
    time.sleep(3)
    program.tell()
    assert program.hear() == "0"


@pytest.mark.waits
@pytest.mark.parametrize("stop_s", [63, 20], ids=["over a minute", "control"])
def test_an_idle_program_has_its_spill_as_soon_as_its_node_is_back(start_pool, stop_s: int) -> None:
    stand_ins = start_pool(5)
    code = """
        x = np.ones(40 << 20, "u8")
        print(x.sum() == len(x))
        input()
        pool.list()
        print(x.sum() == len(x))
    """
    programs = [stand_ins.start(node, code) for node in (0, 1)]
    for program in programs:
        program.hear()
    time.sleep(2)
    for node in (0, 1):
        stand_ins.stop(node)
    time.sleep(stop_s)
    for node, program in enumerate(programs):
        stand_ins.command("up", "--node", node)
        program.tell()
        assert program.finish() == "True"


@pytest.mark.parametrize("case", ["restarted", "control"])
def test_as_many_views_as_fitted_come_back(start_pool, case: str) -> None:
    stand_ins = start_pool(5)
    stand_ins.connect(1).create("rows", (2000, 400_000), "u8")[:, 0] = np.arange(2000) + 1
    code = """
        rows = pool.open("rows")
        with pool.transaction(*map(rows.read, range(2000))) as views:
            print("open")
            input()
            print(all(views[row][0] == row + 1 for row in range(1999, 0, -50)))
            input()
    """
    programs = []
    for _ in range(4):
        programs.append(stand_ins.start(0, code))
        programs[-1].hear()
    if case == "restarted":
        stand_ins.stop(0)
        stand_ins.up()
        time.sleep(5)
    for program in programs:
        program.tell()
        assert program.hear() == "True"


def test_a_second_handover_is_about_as_small_as_the_first(start_pool) -> None:
    stand_ins = start_pool(5)
    code = """
        arrays = [pool.create(f"a{nth}", 400_000, "u8", fill_value=nth) for nth in range(300)]
        with pool.transaction(*(array.read() for array in arrays)) as views:
            while input("open\\n"):
                assert [view[0] for view in views] == list(range(300))
    """
    program, sizes = stand_ins.start(4, code), []
    program.hear()
    for _ in range(2):
        stand_ins.stop(4)
        sizes.append((stand_ins.dir / "node-4/handover").stat().st_size)
        stand_ins.up()
        program.tell("read")
        program.hear()
    assert sizes[1] < 3 * sizes[0]


def test_a_written_view_outlives_restarts_and_then_drains(start_pool) -> None:
    stand_ins = start_pool(8, memory="128MiB")
    code = """
        want = np.frombuffer(np.random.default_rng(1).bytes(1 << 20), "u4")
        with pool.create("a", (160, want.size), "u4").write() as y:
            for i, row in enumerate(y):
                row[:] = want ^ i
            while True:
                print(all((row == want ^ i).all() for i, row in enumerate(y)))
                input()
    """
    program = stand_ins.start(7, code)
    program.hear()
    for _ in range(2):
        stand_ins.stop(7)
        stand_ins.up()
        program.tell()
        assert program.hear() == "True"
    for node in range(3):
        assert "can be switched off" in stand_ins.command("drain", node).stdout
        stand_ins.kill(node)
    program.tell()
    assert program.hear() == "True"


def test_children_forked_during_restarts_have_the_views_of_every_connection(start_pool) -> None:
    stand_ins = start_pool(5)
    code = """
        import contextlib, select
        stack, views, ends = contextlib.ExitStack(), [], set()
        for nth in range(4):
            array = saltpan.connect().create(f"a{nth}", 2 << 20, "i8", fill_value=1)
            views.append(stack.enter_context(array.update() if nth == 1 else array.read()))
        print("forking")
        while not select.select([sys.stdin], [], [], 0)[0]:
            views[1][1:] += 1
            if (child := os.fork()) == 0:
                os._exit(0 if all(view[0] == 1 for view in views) else 9)
            ends.add(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
        print(ends)
        os._exit(0)
    """
    program = stand_ins.start(4, code)
    program.hear()
    for _ in range(10):
        time.sleep(0.5)
        stand_ins.stop(4)
        stand_ins.up()
    program.tell()
    assert program.hear() == "{0}"


def test_a_drive_that_takes_no_handover_loses_no_spill(start_pool) -> None:
    stand_ins = start_pool(5)
    code = """
        x = np.arange(40 << 20)
        input("spilled\\n")
        print(x.sum() == len(x) * (len(x) - 1) // 2)
    """
    program = stand_ins.start(4, code)
    program.hear()
    (stand_ins.dir / "node-4/handover").mkdir()  # No file can be made there, as on a full drive.
    stand_ins.stop(4)
    stand_ins.up()
    program.tell()
    assert program.finish() == "True"
    assert not list(stand_ins.dir.rglob("*.handover-*"))


def test_a_start_that_fails_loses_no_spill(start_pool, tmp_path) -> None:
    stand_ins = start_pool(5)
    code = """
        x = np.arange(40 << 20)
        input("spilled\\n")
        print(x.sum() == len(x) * (len(x) - 1) // 2)
    """
    program = stand_ins.start(4, code)
    program.hear()
    stand_ins.stop(4)
    settings = (stand_ins.dir / "conf/node-4.toml").read_text()
    mistyped = stand_ins.dir / "conf/mistyped"
    mistyped.write_text(f'cgroup = "{tmp_path}"\n' + re.sub(r"(?m)^cgroup =.*", "", settings))
    failed = stand_ins.command("node", "--config", mistyped, check=False)
    assert "is not a memory cgroup" in failed.stderr
    stand_ins.up()
    program.tell()
    assert program.finish() == "True"


@pytest.mark.waits
@pytest.mark.parametrize("case", ["alone", "control"])
def test_a_child_that_is_suspended_over_a_restart_keeps_its_spill(start_pool, case: str) -> None:
    stand_ins = start_pool(5)
    code = """
        x = np.ones(40 << 20, "u8")
        if (child := os.fork()) == 0:
            print(os.getpid(), os.getppid())
            input()
            os._exit(0 if x.sum() == len(x) else 9)
        print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    """
    program = stand_ins.start(0, code)
    child, parent = map(int, program.hear().split())
    suspended = [child] if case == "alone" else [child, parent]
    time.sleep(1)
    for pid in suspended:
        os.kill(pid, signal.SIGSTOP)
    stand_ins.stop(0)
    stand_ins.up()
    time.sleep(16)
    for pid in suspended:
        os.kill(pid, signal.SIGCONT)
    program.tell()
    assert program.hear() == "0"
