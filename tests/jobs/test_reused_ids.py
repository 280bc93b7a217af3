"""Slurm's ids come round again. A job with an earlier one's id is a new job (EXT3)."""

import secrets
import subprocess

import pytest

from jobs.launching import failure, python, restartable
from jobs.test_identity import COUNTING, srun
from standins import COMMAND


@pytest.fixture
def job():
    return str(secrets.randbits(31))


def slurm(job: str, submitted: int, requeues: int = 0, cluster: str = "a") -> dict[str, str]:
    variables = {"SLURM_JOB_ID": job, "SLURM_CLUSTER_NAME": cluster, "SUBMITTED": str(submitted)}
    return variables | {"SLURM_RESTART_COUNT": str(requeues)}


def run(stand_ins, variables, *words, dies_in=""):
    with restartable(stand_ins, 1, [*python(COUNTING), *words], DIES_IN=dies_in, **variables) as it:
        return failure(it)


@pytest.mark.parametrize("dies_in", ["", "2"], ids=["finished", "stopped"])
@pytest.mark.parametrize("words", [[], ["other"]], ids=["same command", "another"])
def test_a_later_job_with_the_same_id_makes_all_its_steps(stand_ins, pool, job, dies_in, words):
    u = pool.create("u", 1, "i8")
    run(stand_ins, slurm(job, 100), dies_in=dies_in)
    u[0] = 0
    assert run(stand_ins, slurm(job, 200), *words)[0] == 0
    assert u[0] == 5


def test_a_requeue_carries_on_only_its_own_clusters_job(stand_ins, pool, job):
    u = pool.create("u", 1, "i8")
    run(stand_ins, slurm(job, 100), dies_in="2")
    assert (run(stand_ins, slurm(job, 200, requeues=1), dies_in="3")[0], u[0]) == (9, 3)
    assert (run(stand_ins, slurm(job, 300, requeues=2, cluster="b"))[0], u[0]) == (0, 8)


def test_a_job_that_is_requeued_after_its_end_succeeds_once(stand_ins, pool, job):
    u = pool.create("u", 1, "i8")
    assert run(stand_ins, slurm(job, 100))[0] == 0
    assert "has finished" in run(stand_ins, slurm(job, 100))[1]
    assert run(stand_ins, slurm(job, 200, requeues=1))[0] == 0
    assert "has finished" in run(stand_ins, slurm(job, 200, requeues=1))[1]
    assert u[0] == 5


def test_the_check_does_not_take_an_earlier_jobs_end_for_its_own(stand_ins, pool, job):
    pool.create("u", 1, "i8")
    assert run(stand_ins, slurm(job, 100))[0] == 0
    for submitted, status in (100, 0), (200, 1):
        env = stand_ins.env | slurm(job, submitted)
        assert subprocess.run([COMMAND, "job", "--check", job], env=env).returncode == status


def test_a_requeued_srun_carries_on_its_own_run_and_no_earlier_jobs(stand_ins, pool, job):
    u = pool.create("u", 1, "i8")
    assert srun(stand_ins, job, **slurm(job, 100), DIES_IN=1)[0] == 9
    u[0] = 0
    assert srun(stand_ins, job, **slurm(job, 200), DIES_IN=3)[0] == 9
    assert srun(stand_ins, job, **slurm(job, 300, requeues=1))[0] == 0
    assert u[0] == 5
