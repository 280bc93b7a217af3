"""A job's record says where it starts, whatever variables it has inherited."""

import json
import os
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from jobs.launching import as_by_srun, failure, launched, python, restartable
from standins import COMMAND, StandIns

COUNTING = """
    u = pool.open("u")
    for step in team.steps(5):
        if str(step.number) == os.environ.get("DIES_IN"):
            sys.exit(9)
        if team.rank == 0:
            with step.transaction(u.update()) as (y,):
                y += 1
"""


def srun(stand_ins: StandIns, job: int, ranks: int = 1, **variables: object) -> tuple[int, str]:
    variables = {"SALTPAN_RESTARTABLE": 1} | variables
    variables |= {"SLURM_JOB_ID": job, "SLURM_SRUN_COMM_PORT": secrets.randbits(16)}
    first, *_ = map(failure, as_by_srun(stand_ins, [0] * ranks, COUNTING, **variables))
    return first


@pytest.mark.parametrize("inherited", [0, 1, 3], ids=["control", "equal", "larger"])
def test_an_inherited_count_of_requeues_makes_no_step_twice(stand_ins, pool, inherited):
    u, job = pool.create("u", 1, "i8"), secrets.randbits(31)
    assert srun(stand_ins, job, SLURM_RESTART_COUNT=inherited, REQUEUES=0, DIES_IN=2)[0] == 9
    assert srun(stand_ins, job, SLURM_RESTART_COUNT=1)[0] == 0
    assert u[0] == 5


def test_a_count_that_slurm_does_not_confirm_is_not_relied_on(stand_ins, pool):
    u, job = pool.create("u", 1, "i8"), secrets.randbits(31)
    assert srun(stand_ins, job, SLURM_RESTART_COUNT=1, REQUEUES="none", DIES_IN=2)[0] == 9
    assert "put scontrol on" in srun(stand_ins, job, SLURM_RESTART_COUNT=1, REQUEUES="none")[1]
    assert srun(stand_ins, job, SLURM_RESTART_COUNT=2, REQUEUES="none")[0] == 0
    assert u[0] == 5


def test_a_requeued_run_of_another_size_or_folder_is_refused(
    stand_ins, pool, monkeypatch, tmp_path
):
    u, job = pool.create("u", 1, "i8"), secrets.randbits(31)
    assert srun(stand_ins, job, DIES_IN=2)[0] == 9
    assert "had 1 ranks, not 2" in srun(stand_ins, job, ranks=2, SLURM_RESTART_COUNT=1)[1]
    with monkeypatch.context() as elsewhere:
        elsewhere.chdir(tmp_path)
        assert "had another folder" in srun(stand_ins, job, SLURM_RESTART_COUNT=2)[1]
    assert u[0] == 2
    assert srun(stand_ins, job, SLURM_RESTART_COUNT=3)[0] == 0
    assert u[0] == 5
    assert srun(stand_ins, job, SLURM_RESTART_COUNT=3)[0] == 0
    assert u[0] == 10


def test_launchers_that_get_the_same_id_again_carry_the_job_on(
    stand_ins, pool, monkeypatch, tmp_path
):
    u = pool.create("u", 1, "i8")
    code = COUNTING + "        if step.number == 2: print('waits'); wait_for(sys.argv[1])"
    slurm = {"JOB_ID": secrets.randbits(31), "STEP_ID": 0, "NTASKS": 2, "PROCID": 0}
    for name, value in slurm.items():
        monkeypatch.setenv(f"SLURM_{name}", str(value))
    for is_last in False, True:
        with restartable(stand_ins, 1, [*python(code), tmp_path / "go"]) as job:
            assert job.hear() == "waits"
            if is_last:
                (tmp_path / "go").touch()
                job.finish()
    assert u[0] == 5


def test_a_name_does_not_carry_on_another_folders_job(stand_ins, pool, monkeypatch, tmp_path):
    u, name = pool.create("u", 1, "i8"), secrets.token_hex(4)

    def run(folder: Path, dies_in: str = "") -> tuple[int, str]:
        monkeypatch.chdir(folder)
        monkeypatch.setenv("DIES_IN", dies_in)
        with restartable(stand_ins, 1, python(COUNTING), "--name", name) as job:
            return failure(job)

    assert run(tmp_path, dies_in="2")[0] == 9
    assert "was started in another folder" in run(tmp_path.parent)[1]
    assert (u[0], run(tmp_path)[0], u[0]) == (2, 0, 5)


def test_a_ranks_variables_are_no_other_jobs(stand_ins, pool, monkeypatch):
    u, name = pool.create("u", 1, "i8"), ["--name", secrets.token_hex(4)]
    code = COUNTING + "    import json; print(json.dumps(dict(os.environ)))"
    monkeypatch.setenv("SLURM_JOB_ID", "1")
    for dies_in in "2", "":
        monkeypatch.setenv("DIES_IN", dies_in)
        with restartable(stand_ins, 1, python(code), *name) as job:
            printed = job.communicate(timeout=120)[0]
    inherited = json.loads(printed)
    late = subprocess.run(python(COUNTING), env=inherited, capture_output=True, text=True)
    assert "TeamBroken" in late.stderr
    submitted = inherited | {"SLURM_JOB_ID": str(secrets.randbits(31))}
    subprocess.run(python(COUNTING), env=submitted, check=True)
    assert u[0] == 10


@pytest.mark.parametrize("allocations", ["12", "11"], ids=["control", "one allocation"])
def test_two_runs_of_mpich_over_several_machines_are_two_teams(stand_ins, tmp_path, allocations):
    mpiexec = Path(sys.executable).with_name("mpiexec")
    if not mpiexec.exists():
        pytest.skip("needs MPICH")
    # Rank 0 of one run and rank 1 of the other join first.
    code = """if True:
        import os, sys, time, saltpan
        value, late = sys.argv[1:]
        while os.environ["PMI_RANK"] == late and len(os.listdir()) < 2:
            time.sleep(0.01)
        team = saltpan.team()
        open(value, "w").close()
        assert team.allgather(value) == [value] * 2
    """
    command = [mpiexec, "-launcher", "fork", "-hosts", "localhost,127.0.0.1", "-n", "2"]
    command += [COMMAND, "exec", "--node", "0", "--", sys.executable, "-c", code]
    env = stand_ins.env | {"SALTPAN_JOIN_WAIT": "100"}
    runs = [
        subprocess.Popen(
            [*command, value, late], env=env | {"PBS_JOBID": f"{job}{tmp_path.name}"}, cwd=tmp_path
        )
        for value, late, job in zip("ab", "01", allocations, strict=True)
    ]
    assert [run.wait(120) for run in runs] == [0, 0]


@pytest.mark.parametrize(
    ("array", "requeued"), [("", "7"), ("5", "7"), ("7", "7_2")], ids=["control", "first", "last"]
)
def test_the_script_requeues_only_its_own_task_of_an_array(tmp_path, array, requeued):
    tools = {"srun": "exit 1", "scontrol": 'echo " Restarts=0 "; echo "$@" >said'}
    for name, text in tools.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "sed").symlink_to(shutil.which("sed"))
    slurm = {"JOB_ID": "7", "ARRAY_JOB_ID": array, "ARRAY_TASK_ID": "2"}
    env = {f"SLURM_{name}": value for name, value in slurm.items()} | {"PATH": os.fspath(tmp_path)}
    script = Path(__file__).parents[2] / "deploy/slurm/job.sbatch"
    subprocess.run(
        ["/bin/sh", script],
        env=env | {"SLURM_JOB_NUM_NODES": "1", "SALTPAN_RESTARTABLE": "1"},
        cwd=tmp_path,
    )
    assert (tmp_path / "said").read_text() == f"requeue {requeued}\n"


def test_a_record_quotes_nothing_that_a_rank_printed(stand_ins, pool):
    name = secrets.token_hex(4)
    with launched(stand_ins, 2, python("sys.exit('hunter2')"), "--name", name) as job:
        assert failure(job)[1].endswith("exited with status 1: hunter2")
    public = str(pool.open(f".jobs-{os.geteuid()}/{name}").attrs)
    assert "exited with status 1" in public
    assert "hunter2" not in public
