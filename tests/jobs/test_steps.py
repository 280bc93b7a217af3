"""What a step commits, and what a job that uses steps may not do."""

import secrets

import numpy as np
import pytest

from jobs.launching import as_by_srun, failure, launched, python


def test_a_step_is_one_commit_and_reads_the_version_at_which_it_began(stand_ins, pool):
    code = """
        a = pool.create("a", team.size, "i8")
        for step in team.steps(3):
            with step.transaction(a.write(np.s_[team.rank : team.rank + 1])) as (y,):
                y[:] = step.number + 1
            team.barrier()
            with step.transaction(a.read()) as (x,):
                assert (x == step.number).all() and (a[:] == step.number).all()
        assert (a[:] == 3).all()
    """
    with launched(stand_ins, 4, python(code)) as job:
        job.finish()
    assert (pool.list(), pool.list_groups()) == (["a"], [])


def test_one_ranks_finish_commits_and_ends_the_loop_for_all(stand_ins, pool):
    code = """
        a = pool.create("a", 0, "i8")
        for step in team.steps(10):
            with step.transaction(a.append(1)) as (y,):
                y[:] = step.number
            if (team.rank, step.number) == (1, 1):
                step.finish()
                break
        assert not list(team.steps(0))
        assert [step.number for step in team.steps(2)] == [0, 1]
    """
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()
    assert pool.open("a")[:].tolist() == [0, 0, 1, 1]


@pytest.mark.parametrize("leave", ["break", "sys.exit(0)", "os._exit(0)"])
def test_leaving_a_loop_aborts_the_step_and_fails_the_job(stand_ins, pool, leave):
    code = f"""
        a = pool.create("a", 0, "i8")
        for step in team.steps(3):
            with step.transaction(a.append(1)) as (y,):
                y[:] = step.number
            team.barrier()
            if step.number == 1:
                {leave}
    """
    with launched(stand_ins, 2, python(code)) as job:
        status, line = failure(job)
    assert status == 1
    assert "step 1 was aborted" in line
    assert pool.open("a")[:].tolist() == [0, 0]


def test_a_team_of_one_fails_too_if_it_breaks_out_of_a_step(stand_ins):
    status, line = failure(stand_ins.start(0, "for step in saltpan.team().steps(2): break"))
    assert status == 1
    assert "step 0 was aborted" in line


def test_at_a_prompt_a_team_of_one_goes_on_after_an_exception_in_a_step(stand_ins, pool):
    cell = """for step in team.steps(3):
        with step.transaction(a.update()) as (y,):
            y += 1
        team.state["seen"].append(step.number)
        1 / (bad - step.number)
    """
    start = "team, a = saltpan.team(), pool.create('a', 1, 'i8'); team.state['seen'] = []"
    cells = [start, "bad = 0", cell, "bad = 2", cell, "bad = 9", cell, "team.state['seen']"]
    code = f"""
        import code, io
        sys.stdin = io.StringIO({(chr(10) * 2).join(cells)!r})
        code.interact(local=globals())
    """
    assert "[0, 1, 0, 1, 2]" in stand_ins.run(0, code)
    assert pool.open("a")[0] == 5


def test_changes_outside_a_step_raise_unless_they_are_repeatable(stand_ins, pool, unprivileged):
    code = """
        a = pool.create("a", 4, "i8")
        def refused(error, change):
            try:
                change()
            except error:
                return
            raise AssertionError("it was allowed")
        def in_own_batch():
            with pool.batch() as batch, pool.transaction(a.update(), batch=batch) as (y,):
                y += 1
        changes = [
            lambda: a.__setitem__(0, 7), a.append(1).__enter__, in_own_batch,
            lambda: a.attrs.update(done=True), lambda: pool.delete("a"),
            lambda: pool.move("a", "b"), lambda: pool.create_snapshot("s"),
        ]
        with team.repeatable():
            a[1] = 1
        for step in team.once():
            for change in changes:
                refused(saltpan.NotRepeatable, change)
            with step.transaction(a.write(np.s_[2:3])) as (y,):
                y[:] = 2
                refused(ValueError, step.finish)
            refused(ValueError, lambda: next(team.once()))
        for change in changes:
            refused(saltpan.NotRepeatable, change)
        pool.create("a", 4, "i8"), pool.snapshot()
        refused(saltpan.AlreadyExists, lambda: pool.create("a", 4, "f8"))
        refused(saltpan.AlreadyExists, lambda: pool.create("a", 3, "i8"))
        with team.repeatable():
            a[3] = 3
        def change_state_late():
            for step in team.once():
                step.finish()
                team.state["late"] = True
        refused(saltpan.NotRepeatable, change_state_late)
    """
    as_by_srun(stand_ins, [1], code, uid=unprivileged)[0].finish()
    assert pool.open("a")[:].tolist() == [0, 1, 2, 3]


def test_the_first_step_raises_after_a_write_before_it(stand_ins):
    code = "pool.create('a', 1)[0] = 1\nfor step in saltpan.team().once(): print('ran')"
    assert (
        "NotRepeatable: this program changed the pool before"
        in failure(stand_ins.start(0, code))[1]
    )


def test_a_requeued_job_carries_on_each_of_its_runs(stand_ins, pool, unprivileged):
    code = """
        a = pool.create("a", 0, "i8")
        for step in team.steps(3):
            team.state["sum"] = team.state.get("sum", 0) + team.allreduce(step.number + 1)
            with step.transaction(a.append(1)) as (y,):
                y[:] = team.state["sum"]
            assert a.shape != (8,) or os.environ["SLURM_RESTART_COUNT"] == "1"
    """
    job = secrets.randbits(31)
    runs = [("first", 0, 0), ("second", 0, 1), ("first", 1, 1), ("second", 1, 0)]
    for step, (name, requeues, status) in enumerate(runs):
        slurm = {"SLURM_JOB_ID": job, "SLURM_STEP_ID": step, "SLURM_RESTART_COUNT": requeues}
        slurm["SALTPAN_RESTARTABLE"] = 1
        ranks = as_by_srun(stand_ins, [0, 1], code, uid=unprivileged, SALTPAN_JOB=name, **slurm)
        assert [failure(rank)[0] for rank in ranks] == [status] * 2
    np.testing.assert_array_equal(pool.open("a")[:], [2, 2, 6, 6, 12, 12] * 2)


@pytest.mark.parametrize("earlier", [[0], [3, 3]], ids=["finished", "several"])
def test_a_requeued_script_never_gets_another_runs_steps(stand_ins, earlier):
    """It may have skipped the first run of the command, as a loop over an ensemble would."""
    code = """
        for step in team.steps(2):
            pass
        sys.exit(int(os.environ["STATUS"]))
    """
    job = secrets.randbits(31)

    def run(step: int, requeues: int, status: int) -> tuple[int, str]:
        slurm = {"SLURM_JOB_ID": job, "SLURM_STEP_ID": step, "SLURM_RESTART_COUNT": requeues}
        slurm["SALTPAN_RESTARTABLE"] = 1
        return failure(*as_by_srun(stand_ins, [0], code, STATUS=status, **slurm))

    assert [run(step, 0, status)[0] for step, status in enumerate(earlier)] == earlier
    status, message = run(9, 1, 0)
    assert status == 1
    assert "not clear which run" in message
