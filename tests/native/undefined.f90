! A thread's private pointer starts as whatever its stack held.
program undefined
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: grid
  type(saltpan_txn) :: txn
  real(real64), pointer :: x(:, :)
  integer :: pass

  call saltpan_connect(pool)
  call saltpan_create(pool, "grid", "f8", [3_int64, 10_int64], grid)
  call saltpan_begin(pool, [saltpan_read(grid, 1_int64, 10_int64)], txn)
  do pass = 1, 2
    !$omp parallel num_threads(2)
    call soil_stack()
    !$omp end parallel
    !$omp parallel private(x) num_threads(2)
    call saltpan_view(txn, 1, x)
    if (any(shape(x) /= [3, 10]) .or. sum(x) /= 0) error stop "the view is wrong"
    !$omp end parallel
  end do
  print "(a)", "ok"

contains

  subroutine soil_stack()
    integer(int64), volatile :: words(512)
    words = -1
  end subroutine
end program
