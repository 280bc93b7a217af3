"""A job is not run again from its start over the results that a backup has of it."""

import os
import sys

import pytest

from saltpan.housekeeping import back_up, restore_backup
from security.users import ALICE, BOB, acting
from support import editing_manifest

JOB = """
import saltpan
pool, team = saltpan.connect(), saltpan.team()
for step in team.steps(3):
    with step.transaction(pool.open("u").update()) as (y,):
        y += 1
"""


def test_a_job_of_a_restored_pool_is_refused_until_its_name_is_freed(start_pool, tmp_path):
    old, new = start_pool(1), start_pool(1)
    job = ["run", "--ranks", 1, "--name", "j", "--", sys.executable, "-c", JOB]
    old.connect().create("u", 1)
    old.command(*job)
    old.command("backup", "/", tmp_path / "all")
    for stand_ins in (old, new, new):
        stand_ins.command("restore", "--backup", tmp_path / "all", "--overwrite")
    assert "has finished" in old.command(*job, check=False).stderr
    refusal = new.command(*job, check=False).stderr
    assert "restored from a backup" in refusal
    assert (new.connect().list(), new.connect().open("u")[0]) == (["u"], 3)
    new.command(*refusal.split("`")[1].split()[1:])
    new.command(*job)
    assert new.connect().open("u")[0] == 6


@pytest.mark.usefixtures("second_user")
def test_each_marker_is_its_users_and_a_users_backup_marks_no_others(start_pool, public_dir):
    old, new = start_pool(1), start_pool(3)
    record = f".jobs-{ALICE}/runs/j"
    old.connect().create(record, 1).chown(ALICE)
    old.connect().create("u", 1)
    back_up(old.connect(), "", public_dir / "all")
    restore_backup(pool := new.connect(), public_dir / "all")
    with acting(new, ALICE) as alice:
        alice.delete(record)
        alice.create("hers", 1)
    back_up(pool, "hers", public_dir / "hers")
    with editing_manifest(public_dir / "hers") as manifest:
        manifest["jobs"] = [record, f".jobs-{BOB}/j", "ocean/j"]
    for path in (public_dir / "hers", *(public_dir / "hers").iterdir()):
        os.chown(path, ALICE, ALICE)
    restore_backup(pool, public_dir / "hers", overwrite=True)
    assert [it in pool for it in manifest["jobs"]] == [True, False, False]
