! team.c, in Fortran.
program team_calls
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_team) :: team
  type(saltpan_array) :: sums
  type(saltpan_range) :: own(1)
  type(saltpan_txn) :: txn
  integer(int64), pointer, contiguous :: x(:)
  integer(int64) :: total, more
  integer :: ranks(3), too_few(2), step, stat
  real(real32) :: word
  real(real64) :: most(2, 2)
  character(1024) :: path
  logical :: may_pass

  call saltpan_connect(pool)
  call saltpan_team_join(pool, team)
  call saltpan_barrier(team)
  call saltpan_allgather(team, team%rank, ranks)
  word = 10*team%rank
  call saltpan_broadcast(team, word, root=2)
  most = team%rank
  call saltpan_allreduce(team, most(1, :), "max")
  if (any(ranks /= [0, 1, 2]) .or. nint(word) /= 20) error stop "gather or broadcast"
  if (any(nint(most(1, :)) /= 2) .or. any(nint(most(2, :)) /= team%rank)) error stop "reduction"
  call saltpan_allreduce(team, most, "mean", stat)
  if (stat /= saltpan_bad_value) error stop "a bad op"
  call saltpan_allgather(team, team%rank, too_few, stat)
  if (stat /= saltpan_bad_value) error stop "too little room"

  call get_command_argument(1, path)
  inquire (file=path, exist=may_pass)
  call saltpan_create(pool, "sums", "i8", [3_int64], sums)
  own = saltpan_update(sums, team%rank + 1_int64, team%rank + 1_int64)
  total = 0
  call saltpan_get_state(team, "total", total)
  call get_environment_variable("UNDECLARED", status=stat)
  if (stat == 1) call saltpan_declare_restartable(team)
  call saltpan_steps(team, 10)
  do while (saltpan_next_step(team, step))
    more = step
    call saltpan_allreduce(team, more)
    total = total + more
    call saltpan_begin(pool, own, txn, batch=saltpan_step_id(team))
    call saltpan_view(txn, 1, x)
    x = x + total
    call saltpan_end(txn)
    call saltpan_set_state(team, "total", total)
    if (step == 3 .and. team%rank == 1 .and. .not. may_pass) stop 9
    if (step == 4) call saltpan_finish(team)
  end do
  call saltpan_begin(pool, own, txn, stat=stat)
  if (stat /= saltpan_not_repeatable) error stop "a write outside the steps"
  call saltpan_begin_repeatable(team)
  if (team%rank == 0) call saltpan_set_attr(pool, "sums", "done", 1)
  call saltpan_end_repeatable(team)
end program
