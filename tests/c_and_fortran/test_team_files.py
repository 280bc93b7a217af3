"""A Fortran job's output files (LNC2, PRG4, PRG5, PRG8), and its long messages (LNC8)."""

import subprocess

import pytest

from jobs.launching import launched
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


@pytest.mark.parametrize("how", ["status='replace'", "status='unknown'", "position='append'"])
def test_a_restart_keeps_the_steps_lines_or_is_refused(stand_ins, pool, public_dir, how):
    body = f"""
        open (10, file="rows", {how})
        inquire (file="go", exist=may_go_on)
        call saltpan_steps(team, 4)
        do while (saltpan_next_step(team, step))
          if (step == 3 .and. .not. may_go_on) call kill(getpid(), 9)
          write (10, *) step
        end do
    """
    program, name = built(public_dir, body), "rows-" + how.split("'")[1]
    for _ in range(2):
        with launched(stand_ins, 1, program, "--name", name) as job:
            errors = job.communicate(timeout=120)[1]
        (public_dir / "go").touch()
    if "append" in how:
        assert (job.returncode, (public_dir / "rows").read_text().split()) == (0, [*"1234"]), errors
    else:
        assert job.returncode
        assert "its steps write" in errors


def carried_on(stand_ins, folder, program: list[str]) -> tuple[int, str]:
    """How a job ends that dies once, and goes on when there is a file `go`."""
    for _ in range(2):
        with launched(stand_ins, 1, program, "--name", "files-" + folder.name) as job:
            errors = job.communicate(timeout=120)[1]
        (folder / "go").touch()
    return job.returncode, errors


@pytest.mark.parametrize(
    ("before", "record"),
    [
        ("open (10, file='link/fort.10')", "write (10, *) step"),
        ("open (10, file='fort.10', access='stream')", "write (10) step"),
        ("", "write (10, *) step"),
        ("open (10, file='fort.10')", "rewind (10); write (10, *) step"),
    ],
    ids=["linked", "stream", "never opened", "rewound"],
)
def test_a_restart_is_refused_only_if_it_overwrites_the_steps_records(
    stand_ins, pool, public_dir, before, record
):
    (public_dir / "link").symlink_to(".")
    body = f"""
        {before}
        inquire (file="go", exist=may_go_on)
        call saltpan_steps(team, 4)
        do while (saltpan_next_step(team, step))
          if (step == 3 .and. .not. may_go_on) call kill(getpid(), 9)
          {record}
        end do
    """
    status, errors = carried_on(stand_ins, public_dir, built(public_dir, body))
    assert ("its steps write" in errors) == bool(status) == ("rewind" not in record), errors


CXX = """
#include <filesystem>
#include <fstream>
#include <saltpan.h>
int main(int, char **words) {
    saltpan_pool *pool; saltpan_team *team; int64_t step;
    std::filesystem::current_path(words[1]);
    saltpan_connect(&pool), saltpan_team_join(pool, &team), saltpan_declare_restartable(team);
    std::ofstream rows("rows", std::ios::app);
    if (saltpan_steps(team, 3)) return 1;
    while (!saltpan_next_step(team, &step) && step >= 0) {
        if (step == 2 && !std::filesystem::exists("go")) std::_Exit(9);
        rows << step << END;
    }
}
"""


@pytest.mark.open_bug("PRG5")
@pytest.mark.parametrize("end", ["' '", "std::endl"], ids=["buffered", "control"])
def test_a_cxx_stream_keeps_the_steps_lines(stand_ins, pool, public_dir, end):
    (public_dir / "job.cc").write_text(CXX.replace("END", end))
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["c++", "-std=c++17", "job.cc", *flags, "-o", "job"], cwd=public_dir, check=True)
    status, errors = carried_on(stand_ins, public_dir, [str(public_dir / "job"), str(public_dir)])
    assert (status, (public_dir / "rows").read_text().split()) == (0, [*"012"]), errors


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
