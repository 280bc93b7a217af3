"""A job is carried on only in the arrays that have its committed steps."""

import os
import sys

import numpy as np
import pytest

from jobs.launching import report
from jobs.restarting import trials

JOB = """
import os, sys, saltpan
pool, team = saltpan.connect(), saltpan.team()
u = pool.open("rod/u")
for step in team.steps(30):
    if step.number == 20 and not os.path.exists(sys.argv[1]):
        with team.repeatable():
            os.mkdir(sys.argv[1])
        os._exit(3)
    with step.transaction(u.update()) as (y,):
        y += 1
"""


@pytest.mark.parametrize("source", ["snapshot", "backup", "control"])
def test_a_job_is_not_carried_on_over_restored_arrays(start_pool, tmp_path, source):
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    pool.create("rod/u", 4)[:] = 100
    stand_ins.command("snapshot", "create", "nightly", "/")
    stand_ins.command("backup", "/", tmp_path / "nightly")
    job = [
        "run",
        "--restartable",
        "--ranks",
        1,
        "--name",
        "j",
        "--",
        sys.executable,
        "-c",
        JOB,
        tmp_path / "once",
    ]
    assert stand_ins.command(*job, check=False).returncode == 3
    if source == "snapshot":
        stand_ins.command("restore", "--snapshot", "nightly")
    elif source == "backup":
        stand_ins.command("restore", "--backup", tmp_path / "nightly", "--overwrite")
    again = stand_ins.command(*job, check=False)
    ending = again.returncode, "has been restored" in again.stderr, pool.open("rod/u")[0]
    assert ending == ((0, False, 130) if source == "control" else (1, True, 100))


def test_a_job_of_an_old_release_is_shown_but_not_carried_on(stand_ins, pool, tmp_path):
    """OPR2. The record is as release 0.3 left it, after 20 steps of one rank."""
    pool.create("rod/u", 4)
    program = [sys.executable, "-c", JOB, tmp_path / "once"]
    job = ["run", "--restartable", "--ranks", 1, "--name", "old", "--", *program]
    stand_ins.command(*job, check=False)
    record = pool.open(f".jobs-{os.geteuid()}/old")
    plan = {**record.attrs, "uses_steps": True}
    del plan["is_restartable"]
    pool.delete(record.name)
    old = pool.create(record.name, 24 + 2 * (16 + 2**20), "u1", attrs=plan)
    old[:24] = np.array([0, 20, 20], "<u8").view("u1")
    assert report(stand_ins, "old")["steps"] == 20
    assert stand_ins.command("job", "old", "--log").stdout == ""
    assert "is not run again" in stand_ins.command(*job, check=False).stderr
    assert pool.open("rod/u")[0] == 20


RENEWING = """
    def renewed():
        with team.repeatable():
            pool.delete(pool.create(home + "/u", 1).name)
        return pool.create(home + "/u", 1)
    u = renewed()
    for step in team.steps(3):
        moment()
        with step.transaction(u.update()) as (y,):
            y += 1
    moment()
    result(u[0])
"""


def test_a_job_that_makes_its_array_anew_at_each_start_is_refused(stand_ins, pool):
    assert len(trials(stand_ins, RENEWING)[0].refusals()) == 4
