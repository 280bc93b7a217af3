"""A job with `save_every`, and its views of unsaved steps, outlive a node's clean restart."""

import time

import pytest

from jobs.launching import launched, python
from jobs.test_rolling_restart import BRIEF_S

pytestmark = pytest.mark.usefixtures("usual_restart_wait")


def start_again(stand_ins):
    stopped = time.monotonic()
    stand_ins.up()
    return time.monotonic() - stopped


def finish(job, away_s):
    """A team does not outlive a node that is away for long, as on a crowded machine."""
    errors = job.communicate()[1]
    if job.returncode and away_s > BRIEF_S and "AssertionError" not in errors:
        pytest.skip(f"the node took {away_s:.1f} s to start")
    assert job.returncode == 0, errors


def test_views_of_unsaved_steps_outlive_restarts(start_pool, tmp_path):
    """STP11. Each rank keeps views of all rows, which it first touches after the restarts."""
    code = """
        u, views = pool.create("u", (team.size + 1, 1 << 19), "i4"), []
        with team.repeatable():
            u[-1] = 7
        for step in team.steps(4, save_every=4):
            with step.transaction(u.read(), u.write(team.rank)) as (x, y):
                y[:] = np.arange(1 << 19) + step.number
            views.append((x, y))
        with team.repeatable():
            u[:] = -1
        print("saved", flush=True)
        wait_for(sys.argv[1])
        for number, (x, y) in enumerate(views):
            assert (x[:-1] == (np.arange(1 << 19) + number - 1) * (number > 0)).all()
            assert (x[-1] == 7).all() and (y == np.arange(1 << 19) + number).all()
        Path(f"{sys.argv[1]}-{team.rank}").touch()
        for rank in range(team.size):
            wait_for(f"{sys.argv[1]}-{rank}")
    """
    stand_ins = start_pool(5)
    with launched(stand_ins, 5, [*python(code), tmp_path / "go"]) as job:
        assert [job.hear() for _ in range(5)] == ["saved"] * 5
        away_s = 0.0
        for node in 2, 2, 0:
            stand_ins.stop(node)
            away_s = max(away_s, start_again(stand_ins))
        (tmp_path / "go").touch()
        finish(job, away_s)


def test_a_node_that_stops_waits_for_two_steps_and_a_save(start_pool):
    """STP2. Before the first save, it knew of no step's length, and waited 2 s."""
    code = """
        u = pool.create("u", (team.size, 1000), "f8")
        for step in team.steps(4, save_every="1h"):
            with step.transaction(u.update(team.rank)) as (y,):
                if (team.rank, step.number) == (0, 1):
                    print("runs", flush=True)
                time.sleep(2.5 * (step.number in (1, 2)))
                y += 1
    """
    stand_ins = start_pool(5)
    with launched(stand_ins, 5, python(code)) as job:
        job.hear()
        stand_ins.stop(2)
        finish(job, start_again(stand_ins))
    assert (stand_ins.connect().open("u")[:] == 4).all()


def test_steps_that_cannot_be_saved_in_time_are_handed_over(start_pool, tmp_path):
    """STP2. The nodes of rank 0 and another stop in the middle of a step, which then goes on."""
    code = """
        u, count = pool.create("u", (team.size, 1 << 19), "i4"), pool.create("count", 1, "i8")
        rows, steer = pool.create("rows", 0, "i8"), pool.open("steer")
        for step in team.steps(5, save_every="1h"):
            def count_up():
                with (part := step.transaction(count.update(), rows.append(1))) as (y, row):
                    y += 1
                    row[:] = y
                assert part.appended_at[0] == (y[0] - 1) % (2 * team.size)
            count_up()
            team.barrier()
            if step.number == 2:
                print("waits", flush=True)
                wait_for(sys.argv[1])
            with step.transaction(steer.read(), u.read(), u.write(team.rank)) as (s, x, y):
                assert s[0] == (step.number > 2) and (x == step.number).all()
                y[:] = step.number + 1
            count_up()
    """
    stand_ins = start_pool(5)
    pool = stand_ins.connect(4)
    steer = pool.create("steer", 1, "i8")
    with launched(stand_ins, 5, [*python(code), tmp_path / "go"]) as job:
        assert [job.hear() for _ in range(5)] == ["waits"] * 5
        steer[0] = 1
        stand_ins.stop(0, 2)
        away_s = start_again(stand_ins)
        (tmp_path / "go").touch()
        finish(job, away_s)
    assert (pool.open("u")[:] == 5).all()
    assert pool.open("rows")[:].tolist() == [*range(1, 51)]
