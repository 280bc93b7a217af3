"""A launcher that takes the place of a dead one starts none of that one's ranks (JOB11)."""

import contextlib
import secrets

import pytest

from jobs.launching import failure, launched, python, report, wait_until_gone

STEPS = """
    for step in team.steps(3):
        team.state["sum"] = team.state.get("sum", 0) + team.allreduce(step.number)
        if step.number == 1:
            print(os.getpid(), flush=True)
            wait_for(sys.argv[1])
    assert team.state["sum"] == 6
"""
NO_STEPS = """
    print(os.getpid(), flush=True)
    wait_for(sys.argv[1])
"""


@pytest.mark.parametrize("code", [STEPS, NO_STEPS], ids=["steps", "no steps"])
def test_a_job_is_restarted_whole_or_not_at_all(stand_ins, tmp_path, code):
    name, go, starts = str(secrets.randbits(31)), tmp_path / "go", tmp_path / "starts"
    note = f"SALTPAN_REPEATABLE=1 sh -c 'echo $SALTPAN_RANK >> {starts}'"
    command = ["sh", "-c", f'{note}; exec "$@"', "-", *python(code), go]
    flag = ["--restartable"] * (code == STEPS)
    with contextlib.ExitStack() as stack:

        def launch(node):
            slurm = {"SLURM_JOB_ID": name, "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2"}
            own = {"SLURM_PROCID": str(node), "SALTPAN_NODE": str(node)}
            return stack.enter_context(launched(stand_ins, 2, command, *flag, **slurm, **own))

        first, second = launch(0), launch(1)
        pids = [int(each.stdout.readline()) for each in (first, second)]
        second.kill()
        second.wait()
        wait_until_gone(pids[1:])
        go.touch()
        wait_until_gone(pids)
        ends = [failure(each) for each in (launch(1), first)]
    if code == STEPS:
        assert [status for status, _ in ends] == [0, 0]
        assert report(stand_ins, name)["restarts"] == 1
    else:
        assert all(status == 1 and "without --restartable" in line for status, line in ends)
    assert sorted(starts.read_text().split()) == sorted("01" * (2 if code == STEPS else 1))
