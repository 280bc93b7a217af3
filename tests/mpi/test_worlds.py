"""`saltpan run --mpi`: at every attempt, the ranks are one MPI world in the team's order."""

import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

import standins
from jobs.launching import failure, launched, python, report, restartable, wait_until_gone
from mpi_jobs import DEBIAN_MPICH, MPICH, OPEN_MPI, worlds
from standins import COMMAND

FORTRAN = pytest.mark.parametrize("library", [DEBIAN_MPICH, OPEN_MPI], ids=str)
ALL = pytest.mark.parametrize("library", [MPICH, DEBIAN_MPICH, OPEN_MPI], ids=str)
PROGRAM = """
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {{
    int rank, size;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    {body};
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}}
"""


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch) -> Path:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    for name, value in (worlds.AS_ROOT | {"OMPI_MCA_hwloc_base_binding_policy": "none"}).items():
        monkeypatch.setenv(name, value)
    return tmp_path


def built(library, body: str, *flags: str) -> list[str]:
    Path("job.c").write_text(PROGRAM.format(body=body))
    subprocess.run([library.cc, "job.c", *flags, "-o", "job"], check=True)
    return ["./job"]


def by(library) -> list[str]:
    return ["--mpi", "--mpiexec", library.mpiexec]


@ALL
def test_the_world_is_the_team_and_arguments_stay_text(stand_ins, library):
    shown = 'getenv("SALTPAN_RANK"), getenv("SALTPAN_NODE"), argv[1], argv[2]'
    program = built(library, f'printf("%d/%d %s %s %s %s\\n", rank, size, {shown})')
    with launched(stand_ins, 4, [*program, ":", "-n $0"], *by(library)) as job:
        lines = sorted(job.finish().splitlines())
    assert lines == [f"{rank}/4 {rank} {node} : -n $0" for rank, node in enumerate([0, 0, 1, 2])]


@pytest.mark.parametrize(("library", "other"), [(DEBIAN_MPICH, OPEN_MPI), (OPEN_MPI, DEBIAN_MPICH)])
def test_another_librarys_launcher_makes_no_worlds_of_one(stand_ins, library, other):
    with launched(stand_ins, 2, built(library, 'puts("ran")'), *by(other)) as job:
        printed, errors = job.communicate(timeout=120)
    assert (job.returncode != 0, printed) == (True, ""), errors


@ALL
@pytest.mark.parametrize(
    ("fault", "status"),
    [("exit(7)", 7), ("raise(SIGKILL)", 137), ("MPI_Abort(MPI_COMM_WORLD, 9)", 9)],
)
def test_a_ranks_own_failure_ends_the_job_with_its_status(stand_ins, library, fault, status):
    program = built(library, f"if (rank == 2) {fault}")
    with restartable(stand_ins, 3, program, *by(library)) as job:
        errors = job.communicate(timeout=120)[1]
    assert (job.returncode, "restarting" in errors) == (status, False), errors


@pytest.mark.parametrize(
    ("launcher", "said"),
    [("no-such-launcher", "--mpiexec"), ("true", "did not start"), ("false", "false exited")],
)
def test_a_launcher_that_starts_nothing_fails_the_job(stand_ins, launcher, said):
    with launched(stand_ins, 3, ["true"], "--mpi", "--mpiexec", launcher) as job:
        status, line = failure(job)
    assert (status, said in line) == (1, True), line


@FORTRAN
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_no_rank_outlives_its_launcher(stand_ins, library, number):
    program = built(library, 'printf("%d\\n", getpid()); fflush(stdout); if (!rank) pause()')
    with launched(stand_ins, 2, ["sh", "-c", '"$0"; true', *program], *by(library)) as job:
        pids = [int(job.hear()) for _ in range(2)]
        job.send_signal(number)
        wait_until_gone(pids)


@pytest.mark.parametrize("every", [1, 2])
def test_a_python_model_is_restarted_as_one_world(stand_ins, pool, every):
    code = """
        from mpi4py import MPI
        for step in team.steps(3 * int(sys.argv[1]), save_every=int(sys.argv[1])):
            step.log(str(MPI.COMM_WORLD.allgather(team.rank)))
    """
    options = "--name", (name := f"python-{every}"), "--restart-every", 1, *by(MPICH)
    with restartable(stand_ins, 2, [*python(code), every], *options) as job:
        assert failure(job)[0] == 0
    assert stand_ins.command("job", name, "--log").stdout == "[0, 1]\n" * 6 * every
    assert len(report(stand_ins, name)["latest_restarts"]) == 2


@FORTRAN
def test_the_example_gives_the_plain_models_bits(stand_ins, pool, library):
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    for name, more in ("plain", []), ("pooled", ["-DSALTPAN", *flags]):
        subprocess.run([library.fc, "-O2", *more, worlds.SOURCE, "-o", name], check=True)
    plain = subprocess.check_output([library.mpiexec, "-n", "1", "./plain", "64", "3"], text=True)
    with restartable(stand_ins, 3, ["./pooled", 64, 3], "--restart-every", 1, *by(library)) as job:
        assert job.communicate(timeout=240)[0].splitlines()[-1:] == plain.splitlines()
    assert job.returncode == 0


@FORTRAN
def test_a_model_outlives_a_drain_and_two_kills_to_the_bit(here, library):
    model = worlds.build(library, here)
    with (
        standins.running(6) as stand_ins,
        restartable(stand_ins, worlds.RANKS, model, "--name", "halos", *by(library)) as job,
    ):

        def hold_at(day: int) -> None:
            worlds.let_pass(here, day - 1)
            while job.hear() != f"day {day}":
                pass

        hold_at(2)
        with subprocess.Popen([COMMAND, "drain", "1"], env=stand_ins.env) as drain:
            worlds.await_drain(stand_ins, "halos", here, 1)
            assert drain.wait() == 0
        # The first has rank 0, and so the MPI launcher.
        for node, day in (0, worlds.DAYS - 3), (3, worlds.DAYS - 1):
            hold_at(day)
            stand_ins.kill(node)
            worlds.await_loss(stand_ins, "halos", node)
        worlds.let_pass(here, worlds.DAYS)
        assert failure(job)[0] == 0
        worlds.assert_is_right(stand_ins.connect(2))


def test_veros_restarts_to_the_bit(stand_ins, pool):
    pytest.importorskip("veros")
    model = [sys.executable, worlds.SOURCE.with_name("veros") / "acc.py", 3]
    for options in [], ["--restart-every", 1]:
        with restartable(stand_ins, 2, model, *by(MPICH), *options) as job:
            assert failure(job)[0] == 0
        pool.move("veros", "restarted" if options else "straight")
    assert pool.open("straight/u")[:].any()
    stand_ins.command("diff", "straight", "restarted")


@FORTRAN
def test_what_mpi_io_wrote_in_place_is_undone(stand_ins, here, library):
    """It opens the file to read and write, and each library has its own way to write."""
    (here / "counts").write_bytes(bytes(2))
    body = """
        saltpan_pool *pool; saltpan_team *team; int64_t step; MPI_File f; MPI_Request r; char n;
        if (saltpan_connect(&pool) || saltpan_team_join(pool, &team)) return 3;
        if (saltpan_declare_restartable(team) || saltpan_steps(team, 3)) return 3;
        while (saltpan_next_step(team, &step) ? exit(3), 0 : step >= 0) {
            MPI_File_open(MPI_COMM_WORLD, "counts", MPI_MODE_RDWR, MPI_INFO_NULL, &f);
            MPI_File_read_at(f, rank, &n, 1, MPI_CHAR, MPI_STATUS_IGNORE);
            n++;
            MPI_File_iwrite_at(f, rank, &n, 1, MPI_CHAR, &r);
            MPI_Wait(&r, MPI_STATUS_IGNORE);
            MPI_File_close(&f);
        }
    """
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    program = built(library, body, "-include", "saltpan.h", *flags)
    with restartable(stand_ins, 2, program, "--restart-every", 1, *by(library)) as job:
        assert failure(job)[0] == 0
    assert (here / "counts").read_bytes() == b"\3\3"


def test_a_socket_that_is_taken_first_does_not_stop_a_world(stand_ins):
    """GRD6. The MPI launcher is given the world's name, which anyone can work out from the plan."""
    Path("launcher").write_text('#!/bin/sh\nfor last; do :; done\necho "$last"\nsleep 600\n')
    Path("launcher").chmod(0o755)
    with launched(stand_ins, 1, ["true"], "--mpi", "--mpiexec", "./launcher") as job:
        guess = f"saltpan-rank-{job.hear()}-0"
        with socket.socket(socket.AF_UNIX) as taken:
            taken.bind(f"\0{guess}")
            task = [COMMAND, "mpi-task", guess.split("-")[2]]
            subprocess.run(task, env=stand_ins.env | {"PMI_RANK": "0"}, check=True, timeout=60)
        job.terminate()
        job.wait(60)
