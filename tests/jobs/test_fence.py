"""A rank of an old attempt changes nothing, wherever it was frozen."""

import os
import signal
import time

import pytest

from jobs.launching import python, restartable, wait_until_gone

CODE = """
    u = pool.create("u", 1, "i8")
    for step in team.steps(3):
        with step.transaction(u.update()) as (x,):
            x += 1
    with team.repeatable():
        if "latest" in pool.list_snapshots():
            print(os.getpid())
            wait_for(sys.argv[1])
            pool.delete_snapshot("latest")
        pool.create_snapshot("latest", "u")
"""


@pytest.mark.parametrize("frozen", ["in_the_call", "control"])
def test_an_old_rank_does_not_delete_the_finished_jobs_snapshot(start_pool, tmp_path, frozen):
    """KN4. The other voters pause only to keep the call waiting. The control freezes before it."""
    stand_ins = start_pool(3)
    pool, command = stand_ins.connect(), [*python(CODE), go := tmp_path / "go"]
    pool.create("u", 1, "i8")
    pool.create_snapshot("latest", "u")
    with restartable(stand_ins, 1, command, "--name", "job") as old:
        rank = int(old.hear())
        if frozen == "in_the_call":
            stand_ins.signal(signal.SIGSTOP, 1, 2)
            go.touch()
            time.sleep(0.15)
        os.kill(rank, signal.SIGSTOP), os.kill(old.pid, signal.SIGSTOP)
        time.sleep(0.05)
        stand_ins.signal(signal.SIGCONT, 1, 2)
        go.touch()
        stand_ins.wait_for_health()
        with restartable(stand_ins, 1, command, "--name", "job") as new:
            new.finish()
        pool.open("u")[:] = 0
        os.kill(rank, signal.SIGCONT)
        wait_until_gone([rank])
    assert pool.open_snapshot("latest")["u"][0] == 3
