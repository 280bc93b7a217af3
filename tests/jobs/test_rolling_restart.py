"""A team outlives a clean restart of each of its nodes, and no rank is started again."""

import time

import pytest

from jobs.launching import as_by_srun, failure, python, report, restartable
from standins import wait_until

NODES = 5
# A node that is away for longer may lose its lease, and with that the step.
BRIEF_S = 3


def restart_in_turn(stand_ins):
    """Gives how many of the nodes were away for long, as they may be on a crowded machine."""
    slow = 0
    for node in range(NODES):
        started = time.monotonic()
        stand_ins.stop(node)
        stopping_s = time.monotonic() - started
        stand_ins.up()
        # A stop waits at least 2 s for the step.
        slow += stopping_s > 2 or time.monotonic() - started > BRIEF_S
    return slow


def test_a_rolling_restart_repeats_no_step(start_pool, tmp_path):
    code = """
        counts = pool.create("counts", team.size, "i8")
        for step in team.steps(10**6):
            with step.transaction(counts.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += team.allreduce(step.number)
                time.sleep(0.1)
            if (team.rank, step.number) == (0, 1):
                print("runs")
            if Path(sys.argv[1]).exists():
                step.finish()
    """
    stand_ins = start_pool(NODES)
    with restartable(stand_ins, 6, [*python(code), tmp_path / "end"], "--name", "rolled") as job:
        job.hear()
        slow = restart_in_turn(stand_ins)
        (tmp_path / "end").touch()
        job.finish()
    told = report(stand_ins, "rolled")
    assert told["restarts"] <= 2 * slow, told["latest_restarts"]
    assert stand_ins.connect().open("counts")[:].tolist() == [6 * sum(range(told["steps"]))] * 6


def test_collective_calls_go_on_through_restarts_at_any_point(start_pool, tmp_path):
    code = f"""
        team.barrier()
        print("runs", flush=True)
        n, ramp = 0, np.arange(100_000.0)
        while not team.broadcast(os.path.exists({str(tmp_path / "end")!r}), n % team.size):
            n += 1
            assert team.allgather((n, team.rank)) == [(n, rank) for rank in range(6)]
            assert np.array_equal(team.allreduce(ramp + n * team.rank), 6 * ramp + 15 * n)
    """
    stand_ins = start_pool(NODES)
    ranks = as_by_srun(stand_ins, [0, 0, 1, 2, 3, 4], code, SALTPAN_RESTART_WAIT=60)
    assert [rank.hear() for rank in ranks] == ["runs"] * 6
    slow = restart_in_turn(stand_ins)
    (tmp_path / "end").touch()
    for status, said in map(failure, ranks):
        assert status == 0 or (slow and "TeamBroken" in said)


@pytest.mark.parametrize("what", ["rank", "node"])
def test_nobody_waits_for_a_seat_that_did_not_come_back(start_pool, what):
    stand_ins = start_pool(4)
    code = "team.barrier(); print('runs', flush=True); team.rank and input(); team.barrier()"
    waiting, other = as_by_srun(stand_ins, [0, 1], code, SALTPAN_RESTART_WAIT=60)
    assert [waiting.hear(), other.hear()] == ["runs"] * 2
    if what == "rank":
        stand_ins.stop(1)
        other.kill()
        wait_until(lambda: other.poll() is not None, "the rank to die")
    else:
        stand_ins.kill(1)
        other.tell()
    stand_ins.up()
    assert "TeamBroken" in failure(waiting)[1]
    assert what == "rank" or "TeamBroken" in failure(other)[1]
