"""Each step between two saves reads the pool as it was when that step began."""

import numpy as np
import pytest

from formats.releases import old_pool
from jobs.launching import launched, python

EVERY = pytest.mark.parametrize("every", [1, 10], ids=["control", "unsaved"])
# The test commits while all ranks wait in a step.
PAUSE = """
        def pause():
            team.barrier()
            if team.rank == 0:
                print("waits", flush=True)
                wait_for(sys.argv[2])
            team.barrier()
"""


@EVERY
def test_a_step_sees_a_commit_that_returned_before_it_began(stand_ins, pool, tmp_path, every):
    """K113. The step during which it is made does not see it."""
    code = """
        steer, total = pool.open("steer"), pool.open("total")
        for step in team.steps(4, save_every=int(sys.argv[1])):
            if step.number == 1:
                pause()
            with step.transaction(steer.read()) as (s,):
                assert s[0] == (7 if step.number > 1 else 0)
            if (step.number, team.rank) == (2, 1):
                with step.transaction(total.read(), total.write()) as (x, y):
                    y[:] = x + 1
    """
    steer, total = pool.create("steer", 1, "i8"), pool.create("total", 1, "i8")
    with launched(stand_ins, 3, [*python(PAUSE + code), every, tmp_path / "go"]) as job:
        job.hear()
        with pool.transaction(steer.write(), total.update()) as (s, t):
            s[:], t[:] = 7, t + 100
        (tmp_path / "go").touch()
        job.finish()
    assert total[0] == 101


@EVERY
def test_no_step_reads_part_of_a_commit(stand_ins, pool, tmp_path, every):
    """STP1. The update's one page has the commit, since it is made before the job's lock."""
    code = """
        salt = pool.open("salt")
        for step in team.steps(3, save_every=int(sys.argv[1])):
            if step.number == 0:
                pause()
            with step.transaction(salt.read(), salt.update()) as (x, y):
                assert x[1] == x[-1] == (36 if step.number else 0)
                y[0] += 1
    """
    salt = pool.create("salt", 1 << 18, "f8")
    with launched(stand_ins, 1, [*python(PAUSE + code), every, tmp_path / "go"]) as job:
        job.hear()
        salt[1:] = 36
        (tmp_path / "go").touch()
        job.finish()
    assert salt[0] == 3


@EVERY
def test_a_step_sees_what_its_job_has_written_and_made_outside_the_steps(stand_ins, pool, every):
    """SIB1."""
    code = """
        forcing = pool.create("forcing", 1, "i8")
        for step in team.steps(4, save_every=int(sys.argv[1])):
            if step.number > 0:
                new = pool.open(f"made-in-{step.number - 1}")
                with step.transaction(forcing.read(), new.read()) as (x, y):
                    assert x[0] == y[0] == step.number
            with team.repeatable():
                forcing[0] = pool.create(f"made-in-{step.number}", 1, "i8")[0] = step.number + 1
    """
    with launched(stand_ins, 1, [*python(code), every]) as job:
        job.finish()


@pytest.mark.parametrize("is_first_stored", [True, False])
def test_a_write_of_the_last_row_is_refused_if_rows_are_appended(
    stand_ins, pool, tmp_path, is_first_stored
):
    """STP10."""
    code = f"""
        table = pool.open("table")
        for step in team.steps(4, save_every=int(sys.argv[1])):
            if step.number == 1:
                pause()
            elif step.number < 3:
                with step.transaction(table.write(np.s_[-1:])) as (y,):
                    if step.number or {is_first_stored}:
                        y[:] = step.number + 1
    """
    table = pool.create("table", 2, "i8")
    with launched(stand_ins, 1, [*python(PAUSE + code), 10, tmp_path / "go"]) as job:
        job.hear()
        with table.append(1) as row:
            row[:] = -1
        (tmp_path / "go").touch()
        assert "Refused" in job.communicate()[1]
    assert table[:].tolist() == [0, 0, -1]


@EVERY
def test_the_places_of_appends_count_from_their_step(stand_ins, pool, every):
    """EXT8."""
    code = """
        hits = pool.create("hits", 0, "i8")
        for step in team.steps(6, save_every=int(sys.argv[1])):
            with (part := step.transaction(hits.append(1), hits.append(2))) as (one, two):
                one[:], two[:] = 100 * step.number + team.rank, -1
            step.log(f"{one[0]} {step.number * team.size * 3 + part.appended_at[0]}")
            assert part.appended_at[1] == part.appended_at[0] + 1
    """
    with launched(stand_ins, 2, [*python(code), every], "--name", f"places-{every}") as job:
        job.finish()
    log = stand_ins.command("job", f"places-{every}", "--log").stdout
    values, places = np.array(log.split(), int).reshape(12, 2).T
    assert (pool.open("hits")[:][places] == values).all()


def test_until_an_upgrade_is_finalized_steps_keep_to_the_version_of_the_last_save():
    """So do the nodes of release 0.4, and all ranks of a step must read the same."""
    code = """
        a = pool.create(sys.argv[1], 1, "i8")
        for step in team.steps(2, save_every=2):
            with step.transaction(a.read()) as (x,):
                seen = team.allgather(int(x[0]))
            with team.repeatable():
                a[0] = 1
        assert seen == [int(sys.argv[1] == "after")] * 3
    """
    with old_pool("0.4-killed") as old:
        old.up("--archive", f"cold=file://{old.dir}/cold")
        with launched(old, 3, [*python(code), "before"]) as job:
            job.finish()
        old.command("upgrade", "finalize")
        with launched(old, 3, [*python(code), "after"]) as job:
            job.finish()
