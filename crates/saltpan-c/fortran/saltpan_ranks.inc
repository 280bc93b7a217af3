! saltpan_view for each type and rank. An assumed rank would be shorter, but gfortran leaves garbage
! in the rank of a pointer that is undefined, as one is that is private to an OpenMP thread.

subroutine view_f4_1(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f4_2(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:, :)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f4_3(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:, :, :)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f4_4(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:, :, :, :)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f4_5(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:, :, :, :, :)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f4_6(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:, :, :, :, :, :)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f4_7(txn, range, x, stat)
  real(real32), pointer, intent(out) :: x(:, :, :, :, :, :, :)
  character(*), parameter :: dtype = "f4"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_1(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_2(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:, :)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_3(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:, :, :)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_4(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:, :, :, :)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_5(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:, :, :, :, :)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_6(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:, :, :, :, :, :)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_f8_7(txn, range, x, stat)
  real(real64), pointer, intent(out) :: x(:, :, :, :, :, :, :)
  character(*), parameter :: dtype = "f8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_1(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_2(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:, :)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_3(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:, :, :)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_4(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:, :, :, :)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_5(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:, :, :, :, :)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_6(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:, :, :, :, :, :)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i1_7(txn, range, x, stat)
  integer(int8), pointer, intent(out) :: x(:, :, :, :, :, :, :)
  character(*), parameter :: dtype = "i1"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_1(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_2(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:, :)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_3(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:, :, :)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_4(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:, :, :, :)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_5(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:, :, :, :, :)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_6(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:, :, :, :, :, :)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i4_7(txn, range, x, stat)
  integer(int32), pointer, intent(out) :: x(:, :, :, :, :, :, :)
  character(*), parameter :: dtype = "i4"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_1(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_2(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:, :)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_3(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:, :, :)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_4(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:, :, :, :)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_5(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:, :, :, :, :)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_6(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:, :, :, :, :, :)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine

subroutine view_i8_7(txn, range, x, stat)
  integer(int64), pointer, intent(out) :: x(:, :, :, :, :, :, :)
  character(*), parameter :: dtype = "i8"
  include "saltpan_view.inc"
end subroutine
