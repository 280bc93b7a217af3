! Allocates more than its node's memory, and passes it through an unformatted file.
program spill
  use, intrinsic :: iso_fortran_env, only: int32
  use saltpan
  implicit none
  integer, parameter :: n = 40 * 1024 * 1024
  type(saltpan_pool) :: pool
  integer(int32), allocatable :: first(:), second(:)
  character(4096) :: path
  integer :: i, unit

  call get_command_argument(1, path)
  call saltpan_connect(pool)
  allocate (first(n), second(n))
  do i = 1, n
    first(i) = i
  end do
  open (newunit=unit, file=path, form="unformatted", access="stream")
  write (unit) first
  rewind (unit)
  read (unit) second
  if (any(first /= second) .or. second(n) /= n) error stop "the copy differs"
end program
