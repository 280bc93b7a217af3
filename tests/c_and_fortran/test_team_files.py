"""A Fortran job's output files (PRG4, PRG5, PRG8, RST5, RST6), and its long messages (LNC8)."""

import secrets
import subprocess

import pytest

from jobs.launching import failure, launched, report, restartable
from standins import COMMAND

PROGRAM = """
use saltpan
type(saltpan_pool) :: pool
type(saltpan_team) :: team
integer, allocatable :: a(:), b(:)
integer :: step
logical :: may_go_on
call saltpan_connect(pool)
call saltpan_team_join(pool, team)
call saltpan_declare_restartable(team)
call chdir("{folder}")
{body}
end
"""


def built(folder, body: str) -> list[str]:
    (folder / "job.f90").write_text(PROGRAM.format(folder=folder, body=body))
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    command = ["gfortran", "-ffree-line-length-none", *flags, "job.f90", "-o", "job"]
    subprocess.run(command, cwd=folder, check=True)
    return [str(folder / "job")]


@pytest.mark.parametrize(
    ("before", "record"),
    [
        ("open (10, file='fort.10', status='replace')", "write (10, *) step"),
        ("open (10, file='fort.10', position='append')", "write (10, *) step"),
        ("open (10, file='link/fort.10')", "write (10, *) step"),
        ("open (10, file='fort.10', access='stream')", "write (10) step"),
        ("", "write (10, *) step"),
        ("open (10, file='fort.10')", "rewind (10); write (10, *) step"),
    ],
    ids=["replaced", "appended to", "linked", "stream", "never opened", "rewound"],
)
def test_a_unit_that_stays_open_is_refused_before_a_step_commits(
    stand_ins, pool, public_dir, before, record
):
    (public_dir / "link").symlink_to(".")
    body = f"""
        {before}
        call saltpan_steps(team, 4)
        do while (saltpan_next_step(team, step))
          {record}
        end do
    """
    assert_refused_at_once(stand_ins, built(public_dir, body), "fort.10")


def assert_refused_at_once(stand_ins, program: list[str], said: str) -> None:
    with restartable(stand_ins, 1, program, "--name", name := secrets.token_hex(4)) as job:
        errors = job.communicate(timeout=120)[1]
    assert (job.returncode != 0, said in errors) == (True, True), errors
    assert report(stand_ins, name)["steps"] == 0


def test_a_unit_that_each_step_closes_and_the_log_keep_the_steps_lines(stand_ins, pool, public_dir):
    body = """
        inquire (file="go", exist=may_go_on)
        call saltpan_steps(team, 4)
        do while (saltpan_next_step(team, step))
          call saltpan_step_log(team, "step " // achar(48 + step) // "   ")
          if (step == 3 .and. .not. may_go_on) call kill(getpid(), 9)
          open (10, file="rows", position="append")
          write (10, *) step
          close (10)
        end do
    """
    program = built(public_dir, body)
    for status in 137, 0:
        with restartable(stand_ins, 1, program, "--name", "rows") as job:
            assert failure(job)[0] == status
        (public_dir / "go").touch()
    assert (public_dir / "rows").read_text().split() == [*"1234"]
    assert stand_ins.command("job", "rows", "--log").stdout == "step 1\nstep 2\nstep 3\nstep 4\n"


@pytest.mark.parametrize("action", ["", ", action='read'"], ids=["by default", "only to read"])
@pytest.mark.parametrize("saved", ["2", "1"], ids=["edited", "control"])
def test_a_file_that_is_read_before_the_loop_is_an_input(stand_ins, public_dir, action, saved):
    body = f"""
        open (10, file="rate"{action})
        read (10, *) step
        close (10)
        inquire (file="go", exist=may_go_on)
        call saltpan_steps(team, 2)
        do while (saltpan_next_step(team, step))
          open (10, file="forcing", action="read")
          close (10)
          print *, step
          if (step == 2 .and. .not. may_go_on) call kill(getpid(), 9)
        end do
        call saltpan_once(team)
        do while (saltpan_next_step(team, step))
        end do
    """
    command = ["sh", "-c", 'exec "$1" >>"$0"', public_dir / "log", *built(public_dir, body)]
    name, endings = secrets.token_hex(4), []
    for run, rate in enumerate(["1", saved]):
        (public_dir / "rate").write_text(rate + "\n")
        (public_dir / "forcing").write_text(str(run))
        with restartable(stand_ins, 1, command, "--name", name) as job:
            errors = job.communicate(timeout=120)[1]
        endings.append((job.returncode == 0, '/rate" outside its steps' in errors))
        (public_dir / "go").touch()
    assert endings == [(False, False), (saved == "1", saved != "1")], errors


CXX = """
#include <filesystem>
#include <fstream>
#include <saltpan.h>
int main(int, char **words) {
    saltpan_pool *pool; saltpan_team *team; int64_t step;
    std::filesystem::current_path(words[1]);
    saltpan_connect(&pool), saltpan_team_join(pool, &team), saltpan_declare_restartable(team);
    if (saltpan_steps(team, 3)) return 1;
    std::ofstream rows;
    while (!saltpan_next_step(team, &step)) {
        if (step < 0) return 0;
        if (!rows.is_open()) rows.open("rows", std::ios::app);
        rows << step << ' ';
    }
    return std::fputs(saltpan_last_error(), stderr), 1;
}
"""


def test_a_cxx_stream_that_stays_open_is_refused_before_a_step_commits(stand_ins, pool, public_dir):
    (public_dir / "job.cc").write_text(CXX)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["c++", "-std=c++17", "job.cc", *flags, "-o", "job"], cwd=public_dir, check=True)
    assert_refused_at_once(
        stand_ins, [str(public_dir / "job"), str(public_dir)], "open for writing"
    )


def test_long_messages_arrive_whole_within_a_nodes_memory(start_pool, public_dir):
    body = """
        allocate (a(135 * 2**18), b(4 * 2**20))
        a = team%rank
        call saltpan_allgather(team, a(:2**20), b)
        if (sum(b) /= 6 * 2**20 .or. b(2**20 + 1) /= 1) error stop "allgather"
        call saltpan_broadcast(team, a, root=2)
        if (any(a /= 2)) error stop "broadcast"
    """
    with launched(start_pool(5), 4, built(public_dir, body)) as job:
        job.finish()


def test_an_input_that_a_step_died_of_can_be_corrected(stand_ins, public_dir):
    """UND7. Fortran opens it to read and write."""
    body = """
        call saltpan_once(team)
        do while (saltpan_next_step(team, step))
          open (10, file="table")
          read (10, *) step
          close (10)
        end do
    """
    program, name, statuses = built(public_dir, body), secrets.token_hex(4), []
    for text in "a mistake\n", "7\n":
        (public_dir / "table").write_text(text)
        with restartable(stand_ins, 1, program, "--name", name) as job:
            statuses.append(failure(job)[0])
    assert statuses == [2, 0]


def test_a_step_may_not_make_the_restart_file_that_was_inquired_for(stand_ins, public_dir):
    """RUN21."""
    body = """
        inquire (file="restart", exist=may_go_on)
        call saltpan_once(team)
        do while (saltpan_next_step(team, step))
          open (10, file="restart")
          close (10)
        end do
    """
    assert_refused_at_once(stand_ins, built(public_dir, body), "has looked for")
