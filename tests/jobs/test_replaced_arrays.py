"""A job is carried on only in the arrays that have its committed steps."""

import os
import sys

import pytest

from jobs.restarting import trials

JOB = """
import os, sys, saltpan
pool, team = saltpan.connect(), saltpan.team()
u = pool.open("rod/u")
for step in team.steps(30):
    if step.number == 20 and not os.path.exists(sys.argv[1]):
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
    job = ["run", "--ranks", 1, "--name", "j", "--", sys.executable, "-c", JOB, tmp_path / "once"]
    assert stand_ins.command(*job, check=False).returncode == 3
    if source == "snapshot":
        stand_ins.command("restore", "--snapshot", "nightly")
    elif source == "backup":
        stand_ins.command("restore", "--backup", tmp_path / "nightly", "--overwrite")
    again = stand_ins.command(*job, check=False)
    ending = again.returncode, "has been restored" in again.stderr, pool.open("rod/u")[0]
    assert ending == ((0, False, 130) if source == "control" else (1, True, 100))


@pytest.mark.open_bug("OPR2")
@pytest.mark.parametrize("record", ["old", "control"])
def test_a_job_of_an_old_release_is_not_carried_on_in_a_new_array(
    stand_ins, pool, tmp_path, record
):
    pool.create("rod/u", 4)
    name, program = "began-" + record, [sys.executable, "-c", JOB, tmp_path / "once"]
    job = ["run", "--ranks", 1, "--name", name, "--", *program]
    stand_ins.command(*job, check=False)
    if record == "old":
        # 0.3.0 did not note which arrays steps wrote. This is the length of the part that has them.
        pool.open(f".jobs-{os.geteuid()}/{name}")[32:40] = 0
    pool.delete("rod/u")
    pool.create("rod/u", 4)
    assert "has been restored" in stand_ins.command(*job, check=False).stderr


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
