"""Only a job that was started as restartable is run again. Its log, and its test of restarts."""

import json
import os
import secrets
import subprocess
import sys
from pathlib import Path

import pytest

from jobs.launching import as_by_srun, failure, launched, python, report, restartable
from jobs.test_identity import COUNTING, srun
from jobs.test_restarts import COUNTING as WAITING
from jobs.test_restarts import refuses_writes, until_step_1
from standins import COMMAND, wait_until


def test_a_crash_fails_a_job_without_the_flag_and_leaves_its_steps(start_pool, tmp_path):
    stand_ins, command = start_pool(4), [*python(WAITING), tmp_path / "go"]
    with launched(stand_ins, 2, command, "--name", "plain") as job:
        until_step_1(job, 2)
        stand_ins.kill(1)
        wait_until(lambda: stand_ins.counters("state")[1] == "down", "the node's lease to end")
        (tmp_path / "go").touch()
        assert failure(job) == (
            1,
            "saltpan: node 1 was lost, and the job was started without --restartable",
        )
    for flag in [], ["--restartable"]:
        with launched(stand_ins, 2, command, "--name", "plain", *flag) as job:
            assert "is not run again" in failure(job)[1]
    assert stand_ins.connect().open("counts")[:].tolist() == [1, 1]
    assert report(stand_ins, "plain")["restarts"] == 0


def test_a_drain_waits_for_a_job_without_the_flag(start_pool, tmp_path):
    stand_ins = start_pool(4)
    with launched(stand_ins, 2, [*python(WAITING), tmp_path / "go"], "--name", "stays") as job:
        until_step_1(job, 2)
        stand_ins.command("drain", 0, "--no-wait")
        wait_until(lambda: refuses_writes(stand_ins, 0), "node 0 to hear of its drain")
        (tmp_path / "go").touch()
        job.finish()
    assert stand_ins.connect(1).open("counts")[:].tolist() == [4, 4]
    assert report(stand_ins, "stays")["restarts"] == 0


def test_a_job_without_the_flag_may_keep_files_open_and_have_any_workers(stand_ins, pool, tmp_path):
    code = """
        out, u = open(sys.argv[1], "w"), pool.create("u", 1)
        for step in team.steps(2):
            out.write("row")
            if not (pid := os.fork()):
                saltpan.connect().open("u")[0] += 1
                os._exit(0)
            os.waitpid(pid, 0)
    """
    with launched(stand_ins, 1, [*python(code), tmp_path / "out"]) as job:
        assert job.communicate(timeout=120) == ("", "")
    assert ((tmp_path / "out").read_text(), pool.open("u")[0]) == ("rowrow", 2)


def test_a_name_carries_a_job_on_only_with_the_flag_or_the_variable(stand_ins, pool):
    u, name = pool.create("u", 1, "i8"), ["--name", secrets.token_hex(4)]

    def run(**variables: str) -> tuple[int, str]:
        with launched(stand_ins, 1, python(COUNTING), *name, **variables) as job:
            return failure(job)

    assert "give 1 or 0" in run(SALTPAN_RESTARTABLE="yes")[1]
    assert run(SALTPAN_RESTARTABLE="1", DIES_IN="2")[0] == 9
    assert "add --restartable" in run()[1]
    assert "checks off" in run(SALTPAN_RESTARTABLE="1", SALTPAN_REPEATABLE="1")[1]
    assert (run(SALTPAN_RESTARTABLE="1")[0], u[0]) == (0, 5)


@pytest.mark.parametrize("flag", [0, 1], ids=["never", "only now"])
def test_a_requeued_job_that_had_no_flag_makes_no_step(stand_ins, pool, flag):
    u, job = pool.create("u", 1, "i8"), secrets.randbits(31)
    assert srun(stand_ins, job, SALTPAN_RESTARTABLE=0, DIES_IN=2)[0] == 9
    assert (
        "not run again" in srun(stand_ins, job, SALTPAN_RESTARTABLE=flag, SLURM_RESTART_COUNT=1)[1]
    )
    assert u[0] == 2


@pytest.mark.parametrize("start", [["exec", "--node", "0"], ["run", "--ranks", "1"]], ids=min)
@pytest.mark.parametrize(
    ("variable", "runs"),
    [("REQUEUES=1", False), ("REQUEUES=0", True), ("SALTPAN_REPEATABLE=1", True)],
)
def test_a_requeued_program_is_refused_before_it_starts(stand_ins, start, variable, runs):
    slurm = [f"SLURM_JOB_ID={secrets.randbits(31)}", "SLURM_RESTART_COUNT=1", variable]
    command = ["env", *slurm, COMMAND, *start, "--", "echo", "ran"]
    done = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True)
    assert (done.stdout == "ran\n", "not run again" in done.stderr) == (runs, not runs)


@pytest.mark.parametrize("start", [["exec", "--node", "0"], ["run", "--ranks", "1"]], ids=min)
def test_a_job_that_a_rank_submits_does_not_inherit_the_flag(stand_ins, start):
    env = stand_ins.env | {"SALTPAN_RESTARTABLE": "1", "SLURM_JOB_ID": str(secrets.randbits(31))}
    shown = [COMMAND, *start, "--", *python("import json; print(json.dumps(dict(os.environ)))")]
    submitted = json.loads(subprocess.check_output(shown, env=env)) | {"SLURM_JOB_ID": "2"}
    asking = [sys.executable, "-c", "import saltpan; print(saltpan._native.may_restart())"]
    assert subprocess.check_output(asking, env=submitted) == b"False\n"
    submitted["SALTPAN_RESTARTABLE"] = "1"
    assert subprocess.check_output(asking, env=submitted) == b"True\n"


def test_a_restartable_rank_does_not_write_before_its_first_step(stand_ins, pool):
    with restartable(stand_ins, 1, python("pool.create('u', 1)[0] = 1")) as job:
        assert "no part of a step" in failure(job)[1]
    assert pool.open("u")[0] == 0


def test_a_job_that_has_warned_of_its_restart_is_not_started_again(start_pool, tmp_path):
    code = """
        with team.repeatable():
            out = open(f"{sys.argv[1]}/{team.rank}", "w", buffering=1)
        day = 0
        for step in team.steps(10**6):
            day += 1
            print(day, file=out)
            time.sleep(0.01)
    """
    stand_ins, out = start_pool(4), tmp_path / "0"
    with restartable(stand_ins, 2, [*python(code), tmp_path], "--name", "doomed") as job:
        wait_until(lambda: out.exists() and out.read_text().count("\n") > 3, "three steps")
        before = out.read_text()
        stand_ins.kill(1)
        assert "the job has warned that it cannot be restarted" in failure(job)[1]
    assert out.read_text().startswith(before)
    assert report(stand_ins, "doomed")["restarts"] == 0


LOGGING = """
    u = pool.create("u", team.size, "i8")
    for step in team.steps(5):
        with step.transaction(u.update(team.rank)) as (y,):
            y += 1
        step.log(f"{step.number} \\N{DEGREE SIGN} {team.rank}")
        team.rank or print(step.number)
"""
LOGGED = [f"{step} \N{DEGREE SIGN} {rank}" for step in range(5) for rank in range(2)]


@pytest.mark.parametrize(("every", "begun"), [(1, "011223344"), (2, "0122344")])
def test_a_tested_restart_repeats_a_step_but_no_line_of_the_log(stand_ins, pool, every, begun):
    name = secrets.token_hex(4)
    options = "--restart-every", every, "--name", name
    with restartable(stand_ins, 2, python(LOGGING), *options) as job:
        assert job.finish().split() == [*begun]
    assert pool.open("u")[:].tolist() == [5, 5]
    assert stand_ins.command("job", name, "--log").stdout.splitlines() == LOGGED
    restarts = report(stand_ins, name)["latest_restarts"]
    assert [it["after_steps"] for it in restarts] == [*range(every, 5, every)]
    assert {it["why"] for it in restarts} == {"--restart-every was due"}


def test_a_tested_restart_shows_what_the_pool_cannot_see(stand_ins, pool):
    """KN47."""
    code = """
        u, seed = pool.create("u", 2, "i8"), os.getpid()
        for step in team.steps(2):
            with step.transaction(u.write(step.number)) as (y,):
                y[...] = seed
    """
    for options, values in ([], 1), (["--restart-every", 1], 2):
        with restartable(stand_ins, 1, python(code), *options) as job:
            job.finish()
        assert len(set(pool.open("u")[:])) == values


def test_a_test_of_restarts_needs_the_flag(stand_ins):
    with launched(stand_ins, 1, ["true"], "--restart-every", 1) as job:
        assert "needs --restartable" in failure(job)[1]


def test_a_run_of_srun_has_a_log_and_a_team_of_one_prints_its(stand_ins, pool, unprivileged):
    job = secrets.randbits(31)
    for rank in as_by_srun(stand_ins, [0, 1], LOGGING, SLURM_JOB_ID=job):
        rank.finish()
    assert stand_ins.command("job", job, "--log").stdout.splitlines() == LOGGED
    assert "no record" in stand_ins.command("job", job + 1, "--log", check=False).stderr
    alone = """
        for step in saltpan.team().once():
            step.log("kept")
            for bad in "x" * 2**20, 7:
                try:
                    step.log(bad)
                except (TypeError, ValueError):
                    step.log("refused")
        for step in saltpan.team().once():
            step.log("aborted")
            break
    """
    printed = stand_ins.start(0, alone, uid=unprivileged).communicate(timeout=120)[0]
    assert printed.split() == ["kept", "refused", "refused"]


@pytest.mark.parametrize(
    ("ranks", "start", "runs"), [(3, [], False), (1, [], True), (2, ["mpiexec", "-n", "1"], True)]
)
def test_an_mpi_program_is_not_given_worlds_of_one(stand_ins, monkeypatch, ranks, start, runs):
    pytest.importorskip("mpi4py")
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    command = [*start, sys.executable, "-c", "from mpi4py import MPI; print(MPI.COMM_WORLD.size)"]
    with launched(stand_ins, ranks, command) as job:
        printed, errors = job.communicate(timeout=120)
    assert (job.returncode, printed.split()) == ((0, ["1"] * ranks) if runs else (1, [])), errors
    assert ("cannot start an MPI program" in errors) != runs


@pytest.mark.parametrize("family", ["mpich", "openmpi"])
@pytest.mark.parametrize("has_mpiexec", [False, True])
def test_mpi_makes_no_world_of_one_without_the_preloaded_library(
    stand_ins, tmp_path, family, has_mpiexec
):
    """RUN28."""
    source, program = tmp_path / "job.c", tmp_path / "job"
    source.write_text('int main() { MPI_Init(0, 0); puts("ran"); return MPI_Finalize(); }')
    headers = ["-include", "mpi.h", "-include", "stdio.h"]
    subprocess.run([f"mpicc.{family}", *headers, source, "-o", program], check=True)
    start = [f"mpiexec.{family}", "-n", 1] * has_mpiexec
    # Two of Open MPI's launchers that start at once can fail to make their common folder.
    script = 'export TMPDIR="$0/$SALTPAN_RANK" LD_PRELOAD=; mkdir "$TMPDIR"; exec "$@"'
    as_root = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    with launched(stand_ins, 2, ["sh", "-c", script, tmp_path, *start, program], **as_root) as job:
        printed, errors = job.communicate(timeout=120)
    assert (job.returncode == 0, printed.count("ran")) == (has_mpiexec, 2 * has_mpiexec), errors


def test_an_mpi_program_under_slurm_may_be_restartable(stand_ins, pool):
    pytest.importorskip("mpi4py")
    code = "from mpi4py import MPI\n"
    code += "for step in team.steps(2): step.log(str(MPI.COMM_WORLD.allreduce(1)))"
    job = {"SLURM_JOB_ID": str(secrets.randbits(31)), "SALTPAN_RESTARTABLE": "1"}
    command = [
        Path(sys.executable).with_name("mpiexec"),
        "-launcher",
        "fork",
        "-hosts",
        "localhost",
    ]
    command += ["-n", "2", COMMAND, "exec", "--node", "0", "--", *python(code)]
    subprocess.run(command, env=stand_ins.env | job | {"SALTPAN_JOIN_WAIT": "100"}, check=True)
    assert stand_ins.command("job", job["SLURM_JOB_ID"], "--log").stdout == "2\n" * 4
