"""C and Fortran save only some steps, and are told which."""

import subprocess

import pytest

from jobs.launching import restartable
from standins import COMMAND

C = """
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#define OK(call) if ((call) != SALTPAN_OK) return puts(saltpan_last_error()), 1
int main(void) {
    saltpan_pool *pool; saltpan_team *team; saltpan_array *sums; saltpan_txn *txn;
    int64_t step, *x;
    OK(saltpan_connect(&pool));
    OK(saltpan_team_join(pool, &team));
    OK(saltpan_declare_restartable(team));
    OK(saltpan_create(pool, "sums", "i8", 1, (int64_t[]){2}, 0, &sums));
    saltpan_range own = saltpan_update(sums, saltpan_team_rank(team), saltpan_team_rank(team) + 1);
    if (saltpan_steps_saving(team, 5, "0") != SALTPAN_BAD_VALUE) return 2;
    for (int loop = 0; loop < 2; loop++) {
        OK(saltpan_steps_saving(team, 5, loop ? "1h" : "2"));
        for (;;) {
            OK(saltpan_next_step(team, &step));
            if (step < 0) break;
            OK(saltpan_begin_part(pool, saltpan_step_id(team), &own, 1, NULL, &txn));
            OK(saltpan_view(txn, 0, (void **)&x, NULL));
            *x = 2 * *x + saltpan_step_saves(team);
            OK(saltpan_end(txn));
        }
    }
}
"""
FORTRAN = """
use, intrinsic :: iso_fortran_env, only: int64
use saltpan
type(saltpan_pool) :: pool
type(saltpan_team) :: team
type(saltpan_array) :: sums
type(saltpan_txn) :: txn
integer(int64), pointer, contiguous :: x(:)
integer :: loop, stat
call saltpan_connect(pool)
call saltpan_team_join(pool, team)
call saltpan_declare_restartable(team)
call saltpan_create(pool, "sums", "i8", [2_int64], sums)
call saltpan_steps(team, 5, stat, save_every=1.5)
if (stat /= saltpan_bad_value) error stop "a real number"
do loop = 1, 2
  if (loop == 1) call saltpan_steps(team, 5, save_every=2)
  if (loop == 2) call saltpan_steps(team, 5, save_every="1h")
  do while (saltpan_next_step(team))
    call saltpan_begin(pool, [saltpan_update(sums, team%rank + 1_int64, team%rank + 1_int64)], &
                       txn, batch=saltpan_step_id(team))
    call saltpan_view(txn, 1, x)
    x = 2*x + merge(1, 0, saltpan_step_saves(team))
    call saltpan_end(txn)
  end do
end do
end
"""


@pytest.mark.parametrize(
    ("compiler", "name", "source", "options"),
    [("cc", "job.c", C, []), ("gfortran", "job.f90", FORTRAN, ["--fortran"])],
    ids=["c", "fortran"],
)
def test_each_step_sees_the_last_and_knows_whether_it_saves(
    stand_ins, pool, tmp_path, compiler, name, source, options
):
    (tmp_path / name).write_text(source)
    flags = subprocess.check_output([COMMAND, "flags", *options], text=True).split()
    words = [*flags, name] if options else [name, *flags]
    subprocess.run([compiler, *words, "-o", "job"], cwd=tmp_path, check=True)
    with restartable(stand_ins, 2, [tmp_path / "job"], "--restart-every", 2) as job:
        job.finish()
    assert pool.open("sums")[:].tolist() == [0b01011_00001] * 2
