! Many OpenMP threads begin transactions through one handle.
program threads
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: grid
  type(saltpan_txn) :: txn
  real(real64), pointer :: x(:)
  integer :: i, j

  call saltpan_connect(pool)
  call saltpan_create(pool, "grid", "f8", [10_int64], grid)
  !$omp parallel do private(txn, x, j) num_threads(8)
  do i = 1, 200
    call saltpan_begin(pool, [(saltpan_read(grid, 1_int64, 0_int64), j=1, 20)], txn)
    do j = 1, 20
      call saltpan_view(txn, j, x)
    end do
    call check_id(txn, saltpan_id(txn))
    call saltpan_end(txn)
  end do
  print "(a)", "ok"

contains

  subroutine check_id(txn, id)
    type(saltpan_txn), intent(in) :: txn
    character(*), intent(in) :: id
    integer :: i
    do i = 1, 2000
      if (saltpan_id(txn) /= id) error stop "an id was cut short"
    end do
  end subroutine
end program
