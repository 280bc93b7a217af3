"""All that grows between two saves has a step save early, and never gets a later step refused."""

import numpy as np
import pytest

from jobs.launching import launched, python


def saving_steps(stand_ins, ranks, count, setup, work):
    """Runs a loop that asks to save only its last step, and gives the steps that did save."""
    code = f"""
        {setup}
        for step in team.steps({count}, save_every="1h"):
            if step.saves and team.rank == 0:
                print(step.number)
{work}"""
    with launched(stand_ins, ranks, python(code)) as job:
        return [int(it) for it in job.finish().split() if it.isdigit()]


def test_appends_count(stand_ins, pool):
    """STP3. No node by itself makes as many as it may."""
    work = """
            with step.transaction(*[rows.append(1) for _ in range(300)]) as views:
                views[0][:] = step.number
    """
    saved = saving_steps(stand_ins, 3, 14, 'rows = pool.create("rows", 0, "i8")', work)
    assert len(saved) == 2
    assert (pool.open("rows")[::300] == np.arange(14).repeat(3)).all()


def test_overwritten_bytes_count(stand_ins, pool):
    """STP6. The last level is never changed, so no layer hides the one before it."""
    work = """
            with step.transaction(u.update()) as (y,):
                y[:7] += 1
            with step.transaction(u.update(0)) as (y,):
                y += 1
    """
    saved = saving_steps(stand_ins, 1, 12, 'u = pool.create("u", (8, 1 << 18), "i4")', work)
    assert saved[0] < 11
    assert (pool.open("u")[:] == np.array([24, *[12] * 6, 0])[:, None]).all()


def test_a_sweep_in_place_does_not(stand_ins, pool):
    work = """
            with step.transaction(u.update()) as (y,):
                y += 1
    """
    assert saving_steps(stand_ins, 1, 6, 'u = pool.create("u", 10 << 20, "i4")', work) == [5]


def test_lines_of_the_log_count(stand_ins, pool):
    """STP14."""
    work = """
            step.log("x" * 900_000 * team.rank)
    """
    assert saving_steps(stand_ins, 2, 6, "", work) == [3, 5]


def test_earlier_steps_ranges_get_no_step_refused(stand_ins, pool):
    """STP16."""
    work = """
            for first in range(team.rank * 1200, (team.rank + 1) * 1200, 200):
                ranges = [series.write(np.s_[at, step.number]) for at in range(first, first + 200)]
                with step.transaction(*ranges) as cells:
                    for cell in cells:
                        cell[...] = step.number
    """
    saved = saving_steps(stand_ins, 3, 4, 'series = pool.create("series", (3600, 4), "i8")', work)
    assert saved[0] < 3
    assert (pool.open("series")[:] == np.arange(4)).all()


def test_a_save_rewrites_the_tiles_that_its_strides_would_cut(stand_ins, pool):
    """STP4."""
    u = pool.create("u", (30, 200, 640), "f4")
    values = np.random.default_rng(0).integers(0, 1 << 20, u.shape).astype("f4")
    for start in range(0, 640, 40):
        u[:, :, start : start + 40] = values[:, :, start : start + 40]
    work = """
            if step.number == 0:
                with step.transaction(u.update(np.s_[:, :, ::64])) as (y,):
                    y += 1
    """
    saving_steps(stand_ins, 1, 2, 'u = pool.open("u")', work)
    values[:, :, ::64] += 1
    assert (u[:] == values).all()


@pytest.mark.parametrize("order", ["ts", "st", "tst", "sts-"])
def test_tiles_and_strides_of_different_steps_are_saved_together(stand_ins, pool, order):
    """STP4. A step writes tiles, adds to every 64th column, or does nothing."""
    work = f"""
            for start in range(team.rank * 40, 640, 160) if {order!r}[step.number] == "t" else ():
                with step.transaction(u.write(np.s_[:, :, start : start + 40])) as (y,):
                    y[:] = np.arange(start, start + 40) + 1
            if ({order!r}[step.number], team.rank) == ("s", 0):
                with step.transaction(u.update(np.s_[:, :, ::64])) as (y,):
                    y += 1000
    """
    saving_steps(stand_ins, 4, len(order), 'u = pool.create("u", (30, 200, 640), "i4")', work)
    expected = np.arange(640) + 1
    expected[::64] += 1000 * ("s" in order.rpartition("t")[2])
    assert (pool.open("u")[:] == expected).all()
