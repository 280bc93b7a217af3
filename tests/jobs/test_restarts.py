"""`saltpan run` through crashes, pauses and drains: the answer is that of an undisturbed job."""

import os
import secrets
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from history.network import isolating_command
from jobs.launching import failure, launched, python, report, restartable, wait_until_gone
from standins import wait_until

ANALYSIS = [sys.executable, Path(__file__).with_name("analysis.py")]
COUNTING = """
    counts = pool.create("counts", team.size, "i8")
    for step in team.steps(4):
        with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
            y += 1
        team.barrier()
        print(step.number, team.rank, pool.node, os.getpid())
        if step.number == 1:
            wait_for(sys.argv[1])
"""


def until_step_1(job, ranks):
    """Reads what COUNTING prints until all ranks wait in step 1. Gives each one's node and pid."""
    found = {}
    while len(found) < ranks:
        step, rank, node, pid = map(int, job.hear().split())
        if step == 1:
            found[rank] = node, pid
    return zip(*(found[rank] for rank in range(ranks)), strict=True)


def test_a_kill_at_every_point_changes_no_answer(start_pool, tmp_path):
    stand_ins = start_pool(5)
    with restartable(stand_ins, 4, [*ANALYSIS, "calm"]) as job:
        job.finish()
    with restartable(stand_ins, 4, [*ANALYSIS, "rough", tmp_path], "--name", "rough") as job:
        while job.poll() is None:
            # It fails if the next kill comes while it waits.
            stand_ins.command("up", check=False)
            time.sleep(0.2)
        job.finish()
    stand_ins.up()
    pool = stand_ins.connect()
    for name in "points", "field", "results":
        assert pool.open(f"rough/{name}")[:].tobytes() == pool.open(f"calm/{name}")[:].tobytes()
    rough, calm = (sorted(pool.open(f"{it}/log")[:].tolist()) for it in ("rough", "calm"))
    assert rough == calm
    assert len(calm) == 24
    np.testing.assert_array_equal(pool.open("calm/results")[:, 8:12], [[1, 7, 1, 4]] * 4)
    assert len(list(tmp_path.iterdir())) >= 19
    told = report(stand_ins, "rough")
    assert (told["steps"], told["state"]) == (15, "finished")
    assert told["restarts"] >= 10


def test_a_job_outlives_the_leader_and_the_node_of_rank_0(start_pool, tmp_path):
    stand_ins = start_pool(6)
    with restartable(stand_ins, 6, [*python(COUNTING), tmp_path / "go"], "--name", "two") as job:
        _, pids = until_step_1(job, 6)
        dead = {0, stand_ins.leader() or 1}
        stand_ins.kill(*dead)
        nodes, _ = until_step_1(job, 6)
        wait_until_gone(pids)
        assert all(nodes[rank] == rank for rank in set(range(6)) - dead)
        (tmp_path / "go").touch()
        job.finish()
    assert stand_ins.connect(nodes[0]).open("counts")[:].tolist() == [4] * 6
    text = stand_ins.command("job", "two").stdout
    assert "committed 4 steps, with 1 restart." in text
    assert f"after 1 step: nodes 0, {max(dead)} were lost" in text


def test_a_node_that_is_back_soon_after_a_crash_gets_its_ranks_again(start_pool, tmp_path):
    code = """
        last = None
        team.transient("last")
        for step in team.steps(10**6):
            nodes = len(set(team.allgather(pool.node)))
            if team.rank == 0 and nodes != last:
                print(last := nodes)
            if Path(sys.argv[1]).exists():
                step.finish()
            time.sleep(0.05)
    """
    stand_ins = start_pool(4)
    with restartable(stand_ins, 4, [*python(code), tmp_path / "end"]) as job:
        assert job.hear() == "4"
        killed = time.monotonic()
        stand_ins.kill(2 if stand_ins.leader() == 3 else 3)
        assert job.hear() == "3"
        stand_ins.up()
        if time.monotonic() - killed > 4.5:
            pytest.skip("this machine is too crowded to bring a node back in time")
        assert job.hear() == "4"
        (tmp_path / "end").touch()
        job.finish()


def test_a_frozen_node_is_lost_to_the_job(start_pool, tmp_path):
    stand_ins = start_pool(5)
    with restartable(stand_ins, 3, [*python(COUNTING), tmp_path / "go"]) as job:
        until_step_1(job, 3)
        stand_ins.signal(signal.SIGSTOP, 0)
        nodes, _ = until_step_1(job, 3)
        assert 0 not in nodes
        stand_ins.signal(signal.SIGCONT, 0)
        (tmp_path / "go").touch()
        job.finish()
    assert stand_ins.connect(1).open("counts")[:].tolist() == [4] * 3


def test_a_drain_waits_for_the_step_and_repeats_nothing(start_pool, tmp_path):
    stand_ins = start_pool(5)
    with restartable(stand_ins, 3, [*python(COUNTING), tmp_path / "go"], "--name", "moved") as job:
        until_step_1(job, 3)
        stand_ins.command("drain", 0, "--no-wait")
        wait_until(lambda: refuses_writes(stand_ins, 0), "node 0 to hear of its drain")
        (tmp_path / "go").touch()
        lines = [job.hear().split()[:3] for _ in range(6)]
        assert job.finish() == ""
    assert sorted(lines) == [[step, *it] for step in "23" for it in ("03", "11", "22")]
    assert stand_ins.connect(1).open("counts")[:].tolist() == [4] * 3
    [restart] = report(stand_ins, "moved")["latest_restarts"]
    assert (restart["after_steps"], restart["why"]) == (2, "node 0 was drained")


def test_a_drain_waits_for_a_job_that_a_restart_would_end(start_pool, tmp_path):
    stand_ins = start_pool(5)
    code = "\n    day = 0" + COUNTING.replace("y += 1", "day += team.rank; y += day")
    with restartable(stand_ins, 3, [*python(code), tmp_path / "go"], "--name", "stays") as job:
        until_step_1(job, 3)
        stand_ins.command("drain", 0, "--no-wait")
        wait_until(lambda: refuses_writes(stand_ins, 0), "node 0 to hear of its drain")
        (tmp_path / "go").touch()
        errors = job.communicate(timeout=120)[1]
    assert (job.returncode, errors.count("because steps change `day`")) == (0, 1), errors
    assert stand_ins.connect(1).open("counts")[:].tolist() == [0, 10, 20]
    assert report(stand_ins, "stays")["restarts"] == 0


def refuses_writes(stand_ins, node):
    code = "saltpan.team(); pool.create('probe', 1)[0] = 1"
    return "drain" in failure(stand_ins.start(node, code))[1]


def test_paused_ranks_commit_nothing_once_the_job_has_gone_on(stand_ins, pool, tmp_path):
    code = """
        import socket
        a = pool.create("a", 2, "i8")
        def refused(change):
            try:
                with team.repeatable():
                    change()
            except saltpan.TeamBroken:
                return True
        is_first = not Path(sys.argv[1]).exists()
        try:
            for step in team.steps(3):
                if is_first and step.number == 1:
                    print(os.getpid())
                    wait_for(sys.argv[2])
                with step.transaction(a.update(np.s_[:1])) as (y,):
                    y += 1
        except saltpan.Error:
            changes = [lambda: a.__setitem__(1, 9), lambda: pool.delete("a")]
            changes.append(lambda: pool.create_snapshot("s"))
            verdict = str([refused(change) for change in changes]).encode()
            socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(verdict, "\\0" + sys.argv[3])
    """
    second, wake, verdict = tmp_path / "second", tmp_path / "wake", secrets.token_hex(8)
    # Such a rank can write no file either.
    ear = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    ear.bind(f"\0{verdict}")
    command, name = [*python(code), second, wake, verdict], ["--name", "paused"]
    with ear, restartable(stand_ins, 1, command, *name) as paused:
        rank = int(paused.hear())
        os.kill(paused.pid, signal.SIGSTOP)
        second.touch()
        with restartable(stand_ins, 1, command, *name) as job:
            job.finish()
        wake.touch()
        wait_until_gone([rank])
        os.kill(paused.pid, signal.SIGCONT)
        assert "has taken job paused over" in failure(paused)[1]
        assert ear.recv(100, socket.MSG_DONTWAIT) == b"[True, True, True]"
    assert pool.open("a")[:].tolist() == [3, 0]


def test_a_paused_launchers_locks_do_not_hold_up_the_next(stand_ins, pool, tmp_path):
    command, name = [*python(COUNTING), tmp_path / "go"], ["--name", "locked"]
    with restartable(stand_ins, 2, command, *name) as paused:
        _, pids = until_step_1(paused, 2)
        for pid in paused.pid, *pids:
            os.kill(pid, signal.SIGSTOP)
        (tmp_path / "go").touch()
        with restartable(stand_ins, 2, command, *name) as job:
            job.finish()
    wait_until_gone(pids)
    assert pool.open("counts")[:].tolist() == [4, 4]


def test_restarts_are_bounded_and_a_job_without_the_flag_has_none(start_pool, tmp_path):
    stand_ins = start_pool(4)
    bounded = [*python(COUNTING), tmp_path / "never"]
    plain = python("print('started')\nwhile True: team.barrier(); time.sleep(0.05)")
    with (
        restartable(stand_ins, 2, bounded, "--max-restarts", 0) as with_steps,
        launched(stand_ins, 2, plain) as without,
    ):
        until_step_1(with_steps, 2)
        assert [without.hear(), without.hear()] == ["started"] * 2
        stand_ins.kill(1)
        assert "node 1 was lost, and --max-restarts is 0" in failure(with_steps)[1]
        assert failure(without) == (
            1,
            "saltpan: node 1 was lost, and the job was started without --restartable",
        )


def test_a_restartable_job_is_restarted_before_its_first_step(start_pool, tmp_path):
    stand_ins = start_pool(4)
    code = "\n    print('started'); wait_for(sys.argv[1]); team.barrier()" + COUNTING
    with restartable(stand_ins, 2, [*python(code), tmp_path / "go"]) as job:
        assert [job.hear(), job.hear()] == ["started"] * 2
        stand_ins.kill(1)
        assert [job.hear(), job.hear()] == ["started"] * 2
        (tmp_path / "go").touch()
        job.finish()
    assert stand_ins.connect().open("counts")[:].tolist() == [4] * 2


@pytest.mark.skipif(not isolating_command(), reason="needs network namespaces and nftables")
def test_a_job_leaves_a_node_that_is_cut_off_from_all_or_from_one(public_dir):
    command = [*isolating_command(), sys.executable, "-m", "jobs.partitions", public_dir]
    assert subprocess.run(command, cwd=Path(__file__).parents[1]).returncode == 0
