"""`saltpan job` and `saltpan wear`: what a job cost, and what it did to the drives."""

import json
import os
import shutil
import subprocess

from standins import COMMAND, MIB, wait_until

RANK = """
    os.environ["SLURM_JOB_ID"] = sys.argv[1]
    pool = saltpan.connect()
    with pool.transaction(pool.open("in").read(), pool.open("out").write(pool.node)) as (x, y):
        y[:] = x[::-1]
"""


def test_a_job_that_has_ended_is_reported_over_all_its_nodes(stand_ins, pool, tmp_path):
    pool.create("in", 8 * MIB, "u1")[:] = bytearray(os.urandom(8 * MIB))
    pool.create("out", (3, 8 * MIB), "u1")
    for node in 1, 2:
        stand_ins.run(node, RANK, "<b>77")

    def report():
        return json.loads(stand_ins.command("job", "<b>77", "--json").stdout)

    wait_until(lambda: len(report()["nodes"]) == 2, "both nodes to have counted")
    wait_until(lambda: not report()["is_running"], "the node to see the program end")
    job = report()
    assert job["arrays"] == {"in": [16 * MIB, 0], "out": [0, 16 * MIB]}
    assert sorted(job["nodes"]) == ["1", "2"]
    assert (job["totals"]["commits"], job["totals"]["connections"]) == (2, 2)
    assert job["totals"]["program_written_bytes"] == 16 * MIB
    assert sum(step["written_bytes"] for step in job["timeline"].values()) == 16 * MIB
    assert all(sum(node["read_bytes"][1:]) >= 8 * MIB for node in job["nodes"].values())
    assert job["totals"]["end_us"] > 0
    text = stand_ins.command("job", "<b>77", "--html", tmp_path / "job.html").stdout
    assert "on 2 nodes" in text
    assert "What would help" in text
    page = (tmp_path / "job.html").read_text()
    assert page.count("<svg") == 4
    assert "<b>" not in page
    assert "<b>77" in stand_ins.command("job").stdout


def test_a_user_sees_no_job_of_another(stand_ins, pool, second_user, public_dir):
    pool.create("in", 10, "u1", mode=0o666)
    pool.create("out", (3, 10), "u1", mode=0o666)
    stand_ins.run(1, RANK, "roots")
    stand_ins.run(1, RANK, "theirs", uid=second_user)
    wait_until(lambda: "theirs" in stand_ins.command("job").stdout, "both jobs")
    command = [shutil.copy(COMMAND, public_dir), "job", "--pool", stand_ins.dir]
    listed = subprocess.check_output(command, user=second_user, cwd="/", text=True)
    assert "theirs" in listed
    assert "roots" not in listed
    assert subprocess.run([*command, "roots"], user=second_user, cwd="/").returncode == 1


def test_wear_is_kept_across_restarts_and_crashes_by_user(start_pool, second_user):
    stand_ins = start_pool(3)
    write = 'pool.create(sys.argv[1], 8 << 20, "u1")[:] = bytearray(os.urandom(8 << 20))'

    def written_for_the_user():
        rows = [line.split() for line in stand_ins.command("wear").stdout.splitlines()]
        return next(" ".join(row[1:3]) for row in rows if row[:1] == ["nobody"])

    stand_ins.run(0, write, "a", uid=second_user)
    stand_ins.command("down")
    stand_ins.up()
    assert written_for_the_user() == "24 MiB"
    assert min(stand_ins.counters("wear_written_bytes")) >= 8 * MIB
    stand_ins.run(0, write, "b", uid=second_user)
    files = [stand_ins.dir / f"node-{node}/wear" for node in range(3)]
    wait_until(lambda: all(str(16 * MIB) in it.read_text() for it in files), "the nodes to save")
    stand_ins.kill(0, 1, 2)
    stand_ins.up()
    assert written_for_the_user() == "48 MiB"
