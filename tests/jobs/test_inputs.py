"""What a job reads outside its steps is the same after a restart, or the restart is refused."""

import pytest

from jobs.restarting import trials
from jobs.test_variables import GROW, adding

# Another process sets the inputs up before the first run, and makes a change before the second.
OTHER = """
import xarray
name = home + "/in/rate"
if not (pid := os.fork()):
    pool = saltpan.connect()
    if os.environ["SLURM_RESTART_COUNT"] == "0":
        pool.create(name, 2**18, attrs={{"scale": 1}}, dims=["x"])[:] = 1
        pool.create_snapshot(home, name)
        np.savetxt("rate", [1])
    elif os.environ["SLURM_RESTART_COUNT"] == "1":
        rate = pool.open(name)
        {change}
    os._exit(0)
assert os.waitpid(pid, 0)[1] == 0
rate, u = pool.open(name), pool.create(home + "/u", 2)
"""
WRITE = "rate[0] = 5"
REPLACE = "pool.delete(name); pool.create(name, 2**18, dims=['x'])[:] = "
DATASET = "xarray.open_dataset(home + '/in', engine='saltpan')"
MANY = "list(map(rate.attrs.get, map(str, range(300))))\nfor step in team.once(): pass\n"


def job(change: str, read: str, use: str = "x") -> str:
    return adding(OTHER.format(change=change) + read, GROW, use)


CHANGED = {
    "element": ("in/rate", job(WRITE, "x = rate[0]")),
    "large range": ("in/rate", job(WRITE, "x = rate[:].sum()")),
    "replaced": ("in/rate", job(REPLACE + "2", "x = rate[:].sum()")),
    "length": ("the length", job("with rate.append(1) as y: y[:] = 1", "x = len(rate)")),
    "attribute": ("'scale'", job("rate.attrs['scale'] = 2", "x = rate.attrs.copy()['scale']")),
    "attributes that are kept": (
        "'scale'",
        job("rate.attrs['scale'] = 2", "x = rate.attrs", "x['scale']"),
    ),
    "snapshot": ("in/rate", job(WRITE, "x = pool.snapshot(name)[name]", "x[0]")),
    "snapshot, read late": (
        "in/rate",
        job(WRITE, "x = pool.snapshot(name)[name]", "(x[0] if step.number == 2 else 0)"),
    ),
    "dataset": ("in/rate", job(WRITE, f"x = {DATASET}", "float(x['rate'][0])")),
    "named snapshot": (
        "the snapshot",
        job(
            WRITE + "; pool.delete_snapshot(home); pool.create_snapshot(home, name)",
            "x = pool.open_snapshot(home)[name][0]",
        ),
    ),
    "after many others": ("in/rate", job(WRITE, MANY + "x = rate[0]")),
    "file after many others": (
        "one of many",
        job("np.savetxt('rate', [2])", MANY + "x = np.loadtxt('rate')"),
    ),
    "file": ("/rate'", job("np.savetxt('rate', [2])", "x = np.loadtxt('rate')")),
}
SAME = {
    "control": job("pass", "x = rate[:].sum() + len(rate) + rate.attrs['scale']"),
    "another element": job("rate[1] = 5", "x = rate[0]"),
    "appended to": job("with rate.append(1) as y: y[:] = 1", "x = rate[0]"),
    "replaced by the same": job(REPLACE + "1", "x = rate[0]"),
    "another attribute": job("rate.attrs['history'] = 'a'", "x = rate.attrs['scale']"),
    "file saved again": job("np.savetxt('rate', [1])", "x = np.loadtxt('rate')"),
    "many": job("pass", MANY + "x = rate[0] + np.loadtxt('rate')"),
    "repeatable": job(WRITE, "with team.repeatable(): x = min(rate[0], 1.0)"),
    "written by the job": job("pass", "with team.repeatable(): rate[:] = 2\nx = rate[:].sum()"),
    "set if missing": job(
        "pass", "x = 1\nif 'units' not in u.attrs:\n with team.repeatable(): u.attrs['units'] = 'K'"
    ),
}


@pytest.mark.parametrize("case", CHANGED)
def test_an_input_that_has_changed_since_a_committed_step_is_named(stand_ins, pool, case):
    named, program = CHANGED[case]
    [trial] = trials(stand_ins, program)
    unbegun, *begun = trial.endings
    # With no step committed the job takes the new input, unless its own step may have changed that.
    assert bool(unbegun[0]) == case.startswith("attribute")
    refusals = trial._replace(endings=begun).refusals()
    assert len(refusals) >= len(begun) - 1  # After its last step, a job reads no snapshot again.
    assert all(named in it and "has changed since" in it for it in refusals), refusals


@pytest.mark.parametrize("case", SAME)
def test_a_job_whose_inputs_are_the_same_is_carried_on(stand_ins, pool, case):
    [trial] = trials(stand_ins, SAME[case])
    assert trial.refusals() == []
    assert "cannot be restarted" not in trial.warnings


@pytest.mark.open_bug("KN47")
@pytest.mark.parametrize("saved", [2, 1], ids=["edited", "control"])
def test_what_another_program_reads_for_the_job_gives_no_mixed_answer(stand_ins, pool, saved):
    program = job(f"np.savetxt('rate', [{saved}])", "x = float(os.popen('cat rate').read())")
    [trial] = trials(stand_ins, program)
    trial._replace(endings=trial.endings[1:]).refusals()
