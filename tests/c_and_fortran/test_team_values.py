"""C and Fortran copy the values that they give to a team, and those that they get from it."""

import subprocess

import pytest

from mpi_jobs import MPICH
from standins import COMMAND

ASSIGN = 'call saltpan_set_state(team, "total", 0)'
TOTAL = """
use saltpan
type(saltpan_pool) :: pool
type(saltpan_team) :: team
integer :: total, step
logical :: may_go_on
call saltpan_connect(pool)
call saltpan_team_join(pool, team)
call saltpan_declare_restartable(team)
total = 0
{start}
call saltpan_get_state(team, "total", total)
call saltpan_steps(team, 30)
do while (saltpan_next_step(team, step))
  if (step == 11 .and. team%rank == 0) print *, "waiting"
  do while (step == 11)
    inquire (file="go", exist=may_go_on)
    if (may_go_on) exit
    call sleep(1)
  end do
  total = total + 1
  call saltpan_set_state(team, "total", total)
end do
call saltpan_get_state(team, "total", total)
if (team%rank == 0) print *, total
end
"""


@pytest.mark.parametrize(
    "start",
    [ASSIGN, f"{ASSIGN}; call saltpan_begin_repeatable(team)", ""],
    ids=["assigned", "repeatable", "control"],
)
def test_a_first_value_resets_no_total(start_pool, public_dir, start):
    stand_ins = start_pool(5)
    (public_dir / "job.f90").write_text(TOTAL.format(start=start))
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)
    command = [COMMAND, "run", "--restartable", "--ranks", "5", "--", "./job"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=public_dir, env=stand_ins.env, **pipes) as job:
        job.stdout.readline()
        stand_ins.kill(4)
        (public_dir / "go").touch()
        printed, errors = job.communicate()
    if not (start == ASSIGN and job.returncode and "restart" in errors and "state" in errors):
        assert (job.returncode, printed.split()[-1:]) == (0, ["30"]), errors


BROADCAST = r"""
#include <assert.h>
#include <saltpan.h>
int main(int argc, char **argv) {
    saltpan_pool *pool; saltpan_team *team; saltpan_array *a; saltpan_txn *txn;
    double own[100] = {0};
    void *data = own;
    assert(!saltpan_connect(&pool) && !saltpan_team_join(pool, &team));
    if (saltpan_team_rank(team) == 0) {
        assert(!saltpan_open(pool, "a", &a));
        saltpan_range range = saltpan_read(a, 0, 100);
        assert(!saltpan_begin(pool, &range, 1, NULL, &txn));
        if (argv[1][0] == 'v') assert(!saltpan_view(txn, 0, &data, NULL));
        else assert(!saltpan_copy_out(txn, 0, 0, own, sizeof own));
    }
    assert(!saltpan_broadcast(team, data, sizeof own, 0));
    return ((double *)data)[99] != 7;
}
"""


@pytest.mark.parametrize("source", ["view", "control"])
def test_the_root_may_broadcast_a_read_view(stand_ins, pool, public_dir, source):
    pool.create("a", 100, "f8")[:] = 7
    (public_dir / "job.c").write_text(BROADCAST)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["cc", "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    stand_ins.command("run", "--ranks", 2, "--", public_dir / "job", source)


TINY_SUM = """
use saltpan
type(saltpan_pool) :: pool
type(saltpan_team) :: team
call saltpan_connect(pool)
call saltpan_team_join(pool, team)
x = merge(3e-38, -2.5e-38, team%rank == 0)
call saltpan_allreduce(team, x)
if (team%rank == 0) print *, transfer(x, 0)
end
"""


@pytest.mark.parametrize("flag", ["-Ofast", "-O3"], ids=["fast", "control"])
def test_a_sum_has_the_same_bits_on_one_node_and_on_two(stand_ins, public_dir, flag):
    (public_dir / "job.f90").write_text(TINY_SUM)
    flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
    subprocess.run(["gfortran", flag, *flags, "job.f90", "-o", "job"], cwd=public_dir, check=True)

    def bits(*nodes):
        first, second = (["-n", "1", COMMAND, "exec", "--node", it, "--", "./job"] for it in nodes)
        command = [MPICH.mpiexec, *first, ":", *second]
        return int(subprocess.check_output(command, cwd=public_dir, env=stand_ins.env))

    assert bits("0", "0") == bits("0", "1")
