"""A step that is undone takes its arrays and its checkpoint back together, so the job goes on."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from standins import COMMAND

JOB = """
import os, signal, time, saltpan
pool, team = saltpan.connect(), saltpan.team()
u = pool.create("run/u", 1)
for step in team.steps(5):
    with step.transaction(u.update()) as (x,):
        x += 1
if "LEADER" in os.environ:
    os.kill(int(os.environ["LEADER"]), signal.SIGSTOP)
    print(os.getpid(), flush=True)
    time.sleep(60)
for step in team.steps(5):
    with step.transaction(u.update()) as (x,):
        x += 1
"""
RUN = ["run", "--restartable", "--name", "spinup", "--ranks", "1", "--", sys.executable, "-c", JOB]


def rebuilt_with_a_step_in_doubt(start_pool):
    for _ in range(20):  # Sometimes a later entry shows that it was committed.
        stand_ins = start_pool(3)
        stand_ins.wait_for_health()
        leader = stand_ins.leader()
        env = stand_ins.env | {"LEADER": str(stand_ins.counters("pid")[leader])}
        with subprocess.Popen([COMMAND, *RUN], env=env, stdout=subprocess.PIPE) as launcher:
            rank = int(launcher.stdout.readline().split()[-1])
            os.kill(rank, signal.SIGKILL)
            launcher.kill()
        stand_ins.kill(0, 1, 2)
        for node in {0, 1, 2} - {leader}:
            shutil.rmtree(stand_ins.dir / f"node-{node}")
        stand_ins.command("rebuild-directory", "--yes")
        stand_ins.up()
        stand_ins.command("doubts", "accept")
        if '"run/u"' in stand_ins.command("doubts").stdout:
            return stand_ins
        stand_ins.command("down")
    raise RuntimeError("the step was never in doubt")


@pytest.mark.waits
@pytest.mark.parametrize("decision", ["keep", "undo"], ids=["control", "undo"])
def test_a_job_goes_on_after_its_step_in_doubt_is_settled(start_pool, decision):
    stand_ins = rebuilt_with_a_step_in_doubt(start_pool)
    stand_ins.command("doubts", decision, "--all")
    stand_ins.command(*RUN)
    assert stand_ins.connect().open("run/u")[0] == 10
