"""`saltpan snapshot schedule`."""

import json
import os
import subprocess

import pytest

from standins import COMMAND, MIB, noise, wait_until


def schedules(stand_ins):
    return json.loads(stand_ins.command("snapshot", "schedule", "--json").stdout)


def wait_for_new_snapshots(stand_ins, count):
    seen = {schedules(stand_ins)[0]["newest"]}
    wait_until(
        lambda: seen.add(schedules(stand_ins)[0]["newest"]) or len(seen) > count, "snapshots"
    )


def test_the_pool_takes_and_deletes_snapshots_through_a_new_leader_and_a_restart(start_pool):
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    pool.create("ocean/temp", (8,), "u1")[:] = 1
    pool.create_snapshot("ocean@mine", "ocean")
    stand_ins.command("snapshot", "schedule", "ocean", "--every", "1s", "--keep", 2)
    wait_for_new_snapshots(stand_ins, 3)
    stand_ins.kill(stand_ins.leader())
    stand_ins.up()
    wait_for_new_snapshots(stand_ins, 1)
    stand_ins.command("down")
    stand_ins.up()
    wait_for_new_snapshots(stand_ins, 1)

    pool = stand_ins.connect()
    pool.open("ocean/temp")[:] = 2
    stand_ins.command("snapshot", "schedule", "ocean", "--every", "1d", "--keep", 2)

    def has_settled():
        [it] = schedules(stand_ins)
        return it["next_s"] and it["kept"] == 2

    wait_until(has_settled, "the first daily snapshot")
    newest = schedules(stand_ins)[0]["newest"]
    stand_ins.command("snapshot", "schedule", "ocean", "--cancel")
    assert schedules(stand_ins) == []
    names = pool.list_snapshots()
    assert len(names) == 3
    assert {"ocean@mine", newest} < set(names)
    assert pool.open_snapshot(newest)["ocean/temp"][0] == 2
    assert pool.open_snapshot("ocean@mine")["ocean/temp"][0] == 1


def test_a_schedule_has_its_makers_rights_and_quota_and_its_failure_is_seen(
    start_pool, second_user, public_dir
):
    stand_ins = start_pool(3)
    pool, command = stand_ins.connect(), public_dir / "saltpan"
    command.write_bytes(open(COMMAND, "rb").read())  # noqa: SIM115
    command.chmod(0o755)

    def as_user(*words):
        options = {"env": stand_ins.env, "user": second_user, "group": second_user}
        return subprocess.run([command, *words], capture_output=True, text=True, **options)

    def failure():
        return (schedules(stand_ins)[0]["failure"] or {}).get("why", "")

    pool.create_group("g", mode=0o755)
    shared = pool.create("g/shared", (2 * MIB,), "u1", mode=0o644)
    shared[:] = noise(0, 2 * MIB)
    pool.create("g/secret", (8,), "u1", mode=0o600)
    terms = "--every", "1s", "--keep", "1000"
    assert "may not read" in as_user("snapshot", "schedule", "g/secret", *terms).stderr
    assert as_user("snapshot", "schedule", "g", *terms).returncode == 0
    wait_until(lambda: schedules(stand_ins)[0]["kept"], "the first snapshot")
    first = pool.list_snapshots()[0]
    assert [*pool.open_snapshot(first)] == ["g/shared"]

    stand_ins.command("quota", second_user, "1MiB")
    shared[:] = noise(1, 2 * MIB)
    wait_until(lambda: "quota" in failure(), "the quota to stop it")
    assert first in pool.list_snapshots()
    assert "failing since" in as_user("snapshot", "ls").stderr
    assert "failing since" in as_user("snapshot", "schedule").stdout
    assert any("failing since" in note for note in stand_ins.status()["notes"])

    stand_ins.command("quota", second_user, "none")
    wait_until(lambda: not failure(), "it to recover")
    assert stand_ins.command("snapshot", "schedule", "g", "--cancel", check=False).returncode
    stand_ins.command("snapshot", "schedule", "g", "--cancel", "--user", second_user)
    assert as_user("snapshot", "rm", first).returncode == 0, "the snapshots are the user's"


@pytest.mark.parametrize(
    ("words", "said"),
    [
        ("nothing --every 1d --keep 7", "there is no array or group"),
        ("a --every 1d", "--keep"),
        ("a", "--every"),
        ("--every 1d --keep 7", "NAME"),
        ("a --every 0 --keep 7", "at least a second"),
        ("a --every 1d --keep 0", "keeps 1 to 1000"),
        ("a --every 1d --keep 7 --cancel", "cannot be used with"),
        (".staging --every 1d --keep 7", "unfinished writes"),
        ("a --cancel", f"user {os.geteuid()} has no schedule"),
    ],
)
def test_a_bad_schedule_is_refused(stand_ins, pool, words, said):
    pool.create("a", (8,), "u1")
    done = stand_ins.command("snapshot", "schedule", *words.split(), check=False)
    assert done.returncode
    assert said in done.stderr
    assert schedules(stand_ins) == []


def test_the_whole_pool_can_have_a_schedule(stand_ins, pool):
    """SHA8."""
    pool.create("ocean/temp", (8,), "u1")[:] = 1
    terms = "--every", "1s", "--keep", "1"
    assert stand_ins.command("snapshot", "schedule", "", *terms, check=False).returncode
    stand_ins.command("snapshot", "schedule", "/", *terms)
    wait_until(lambda: schedules(stand_ins)[0]["kept"], "the first snapshot")
    first = schedules(stand_ins)[0]["newest"]
    wait_until(lambda: first not in pool.list_snapshots(), "it to be deleted")
    assert schedules(stand_ins)[0]["name"] == "/"
    stand_ins.command("snapshot", "schedule", "/", "--cancel")
    assert pool.open_snapshot(pool.list_snapshots()[-1])["ocean/temp"][0] == 1
