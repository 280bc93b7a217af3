! Holds a spilled array and a view of "a", whose bytes count up, while its node restarts.
program restart
  use, intrinsic :: iso_fortran_env, only: int8, int64, output_unit
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: array
  type(saltpan_txn) :: txn
  integer(int64), allocatable, volatile :: spilled(:)
  integer(int8), pointer :: view(:)
  integer :: i

  call saltpan_connect(pool)
  call saltpan_open(pool, "a", array)
  allocate (spilled(32 * 1024 * 1024))
  do i = 1, size(spilled)
    spilled(i) = i
  end do
  call saltpan_begin(pool, [saltpan_read(array)], txn)
  call saltpan_view(txn, 1, view)
  print "(a)", "ready"
  flush (output_unit)
  read *
  do i = 1, size(spilled)
    if (spilled(i) /= i) error stop "the spilled array differs"
  end do
  do i = 1, size(view)
    if (view(i) /= mod(i - 1, 101)) error stop "the view differs"
  end do
  call saltpan_end(txn)
end program
