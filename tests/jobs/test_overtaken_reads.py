"""A restart never gives a program, in silence, a later value than the one that it read at first."""

import secrets
import textwrap
from pathlib import Path

import pytest

from jobs.launching import failure, python, restartable
from standins import StandIns

JOB = """
u, log = pool.create("u", (2, team.size), "i8"), pool.create("log", 0, "i8")
for step in team.once():
    with step.transaction(u.write(np.s_[:, team.rank]), log.append(1)) as (y, row):
        y[:] = row[:] = team.state["x"] = team.state["fixed"] = team.state["gone"] = 1
    team.state["list"] = [1]
first = 1
if team.rank == 1:
{read}
for step in team.steps(3):
    if step.number == 2 and not Path({mark!r}).exists():
        sys.exit(9)
    if team.rank == 0:
        with step.transaction(u.update(np.s_[1]), log.append(1)) as (y, row):
            y += 1
            row[:] = 5
    team.state["x"] += 1
    team.state["list"][0] += 1
    team.state["new"] = step.number + 2
    team.state.pop("gone", None)
if team.rank == 1:
    print("first", first)
"""


def run_twice(stand_ins: StandIns, folder: Path, read: str) -> tuple[str, int, str, str]:
    """The errors of a run that fails in its third step, and all that the next run gives."""
    mark = folder / "mark"
    command = python(JOB.format(read=textwrap.indent(read, "    "), mark=str(mark)))
    name = ["--name", secrets.token_hex(4)]
    with restartable(stand_ins, 2, command, *name) as job:
        warnings = job.communicate(timeout=120)[1]
        assert job.returncode == 9, warnings
    mark.touch()
    with restartable(stand_ins, 2, command, *name) as job:
        output, errors = job.communicate(timeout=120)
    return warnings, job.returncode, output, errors


@pytest.mark.parametrize(
    ("read", "named"),
    [
        ("first = u[1, 0]", 'the array "u"'),
        ("first = log[-1]", 'the array "log"'),
        ("first = len(log) - 1", 'the array "log"'),
        ("with pool.snapshot() as then: first = then['u'][1, 0]", 'the array "u"'),
        ("first = team.state['x']", "the state's key 'x'"),
        ("first = team.state['list'][0]", "the state's key 'list'"),
        ("first = team.state.get('gone')", "the state's key 'gone'"),
        ("first = team.state.copy()['x']", "the state's key 'x'"),
    ],
)
def test_a_read_that_a_later_step_overtakes_is_refused_after_a_restart(
    stand_ins, pool, tmp_path, read, named
):
    warnings, status, output, errors = run_twice(stand_ins, tmp_path, read)
    assert f"saltpan: the job cannot be restarted, because it reads {named}" in warnings
    assert (status, output) == (1, "")
    assert f"NotRepeatable: the job cannot be restarted, because it reads {named}" in errors


@pytest.mark.parametrize(
    ("read", "value"),
    [
        ("first = u[0].sum() + log[0] + log[:2].sum() + len(u) + team.state['fixed']", 8),
        ("first = team.state.get('new', 1)", 3),
        ("with team.repeatable(): first = u[1, 0] + team.state['x'] + len(log)", 10),
    ],
    ids=["unchanged", "set by no earlier step", "repeatable"],
)
def test_other_reads_are_repeated(stand_ins, pool, tmp_path, read, value):
    warnings, status, output, errors = run_twice(stand_ins, tmp_path, read)
    assert "cannot be restarted" not in warnings
    assert (status, output) == (0, f"first {value}\n"), errors


def test_a_restartable_job_is_refused_a_read_from_before_it_joined(stand_ins, pool, monkeypatch):
    pool.create("u", 1, "i8")
    code = """
        u = pool.open("u")
        first = u[0]
        for step in saltpan.team().steps(2):
            assert step.number == 0
            with step.transaction(u.update()) as (y,):
                y += 1
    """
    monkeypatch.setenv("SALTPAN_RESTARTABLE", "1")
    monkeypatch.setenv("SLURM_JOB_ID", str(secrets.randbits(31)))
    assert "has not joined the team" in failure(stand_ins.start(0, code))[1]
