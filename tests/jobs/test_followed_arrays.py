"""A restart follows an array by its bytes and its identity, whoever in the job has touched it."""

import pytest

from jobs.test_followed_files import here, stepping, stopped  # noqa: F401

STEPS = {
    "write": "with step.transaction(u.write(np.s_[2 * (n % 2), :9])) as (y,): y[:] = n",
    "append": "with step.transaction(u.append(1)) as (y,): y[0, 0] = n",
}


@pytest.mark.parametrize("is_corrected", [True, False], ids=["corrected", "control"])
@pytest.mark.parametrize("mib", [2, 17], ids=["by bytes", "by version"])
@pytest.mark.parametrize("how", STEPS)
def test_an_input_beside_the_rows_that_steps_write_is_followed(
    stand_ins, pool, how, mib, is_corrected
):
    """STP8."""
    u = pool.create("u", (3, mib << 17), "f8")
    u[1, :9] = 1
    carry_on = stopped(stand_ins, stepping(STEPS[how], "u = pool.open('u'); u[1]"))
    if is_corrected:
        u[1, :9] = 100
    status, words = carry_on()
    assert (bool(status), "has changed" in words) == (is_corrected, is_corrected)


WORKER = """
import sys, saltpan
pool = saltpan.connect()
with pool.transaction(pool.open("u").update(), batch=sys.argv[1]) as (y,):
    y += 1
"""


@pytest.mark.parametrize("is_made_anew", [True, False], ids=["made anew", "control"])
def test_an_array_that_only_workers_write_must_stay_the_same_array(stand_ins, pool, is_made_anew):
    """STP9."""
    pool.create("u", 1, "i8")
    body = f"subprocess.run([sys.executable, '-c', {WORKER!r}, str(step.batch)], check=True)"
    carry_on = stopped(stand_ins, stepping(body))
    if is_made_anew:
        pool.delete("u")
        pool.create("u", 1, "i8")
    words = carry_on()[1]
    assert ("made anew" in words, pool.open("u")[0]) == (is_made_anew, 0 if is_made_anew else 4)


@pytest.mark.open_bug("STP9", raises=AssertionError)
def test_an_array_that_workers_elsewhere_write_must_stay_the_same_array(stand_ins, pool):
    """A worker on another machine cannot reach its rank's log."""
    pool.create("u", 1, "i8")
    words = f"['env', '-u', 'SALTPAN_FILE_LOG', sys.executable, '-c', {WORKER!r}, str(step.batch)]"
    carry_on = stopped(stand_ins, stepping(f"subprocess.run({words}, check=True)"))
    pool.delete("u")
    pool.create("u", 1, "i8")
    assert carry_on()[0]
