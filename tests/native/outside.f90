! As outside.c.
program outside
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: temp
  type(saltpan_txn) :: txn
  real(real32), pointer :: values(:, :, :)
  integer(int64) :: total

  call saltpan_connect(pool)
  call saltpan_open(pool, "d/temp", temp)
  call saltpan_begin(pool, [saltpan_update(temp, 1_int64, 8_int64)], txn)
  call saltpan_view(txn, 1, values)
  total = nint(sum(real(values, real64)), int64)
  values(:, :, 8) = values(:, :, 8) + values(:, :, 1)
  call saltpan_end(txn)
  print "(i0)", total
end program
