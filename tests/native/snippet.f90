! All that the snippet in docs/c-and-fortran.md takes for granted.
module given
  use, intrinsic :: iso_fortran_env, only: int64, real32
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: u, v
  type(saltpan_txn) :: txn
  integer(int64), parameter :: lo = 3, hi = 5
contains
  subroutine diffuse(old, new)
    real(real32), intent(in) :: old(:, :, :)
    real(real32), intent(out) :: new(:, :, :)
    new = old(:, :, :size(new, 3)) + old(:, :, 3:)
  end subroutine
end module

program snippet
  use given
  call saltpan_connect(pool)
  call saltpan_open(pool, "u", u)
  call saltpan_open(pool, "v", v)
  call sweep()
contains
  subroutine sweep()
    include "snippet.inc"
  end subroutine
end program
