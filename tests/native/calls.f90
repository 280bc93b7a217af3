! What the Fortran module adds to C: its order and origin of indices, typed pointers and `stat`.
program calls
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: grid
  type(saltpan_txn) :: txn
  type(saltpan_span) :: span
  integer(int32), pointer :: x(:, :), flat(:)
  real(real32), pointer :: wrong(:, :)
  integer(int32) :: copy(3, 2)
  integer(int64) :: written, changed
  integer :: stat, i
  logical :: committed

  call saltpan_connect(pool)
  call saltpan_open(pool, "absent", grid, stat)
  if (stat /= saltpan_not_found .or. index(saltpan_last_error(), "absent") == 0) error stop 1
  call saltpan_create(pool, "filled", "f8", [3_int64], grid, stat=stat, fill_value=-9.0_real32)
  if (stat /= saltpan_bad_value .or. index(saltpan_last_error(), "fill_value") == 0) error stop 20
  call saltpan_create(pool, "filled", "i4", [3_int64, 2_int64], grid, fill_value=-9_int32)
  call saltpan_begin(pool, [saltpan_read(grid)], txn)
  call saltpan_view(txn, 1, x)
  if (any(x /= -9)) error stop 21
  call saltpan_end(txn)
  call saltpan_begin(pool, [saltpan_write(grid)], txn)
  call saltpan_view(txn, 1, x)
  if (any(x /= -9)) error stop 121
  x(2, 1) = 0
  call saltpan_end(txn)
  call saltpan_begin(pool, [saltpan_read(grid)], txn)
  call saltpan_view(txn, 1, x)
  if (count(x == -9) /= 5 .or. x(2, 1) /= 0) error stop 122
  call saltpan_end(txn)
  call saltpan_close(grid)
  call saltpan_delete(pool, "filled")
  call saltpan_create(pool, "grid", "i4", [10_int64, 6_int64], grid)
  if (any(saltpan_shape(grid) /= [10, 6])) error stop 2

  call saltpan_assign(pool, saltpan_write(grid), [(-i, i=1, 60)], 240_int64)
  call saltpan_begin(pool, [saltpan_read(grid)], txn)
  call saltpan_view(txn, 1, x)
  if (x(10, 6) /= -60) error stop 123
  call saltpan_end(txn)

  call saltpan_begin(pool, [saltpan_write(grid)], txn)
  call saltpan_copy_in(txn, 1, 0_int64, [(i, i=1, 60)], 240_int64)
  call saltpan_commit(txn, version=written)
  call saltpan_outcome(pool, saltpan_id(txn), committed)
  if (.not. committed) error stop 3
  call saltpan_release(txn)

  call saltpan_begin(pool, [saltpan_narrow(saltpan_update(grid, 5_int64, 7_int64), 1, 2_int64, &
                                           step=4_int64)], txn)
  if (saltpan_version(txn) < written) error stop 4
  call saltpan_copy_out(txn, 1, 0_int64, copy, 24_int64)
  call saltpan_view(txn, 1, wrong, stat)
  if (stat /= saltpan_bad_value .or. index(saltpan_last_error(), "f4") == 0) error stop 5
  call saltpan_view(txn, 1, flat, stat)
  if (stat /= saltpan_bad_value) error stop 6
  call saltpan_view(txn, 1, x)
  if (any(x /= reshape([42, 46, 50, 52, 56, 60], [3, 2])) .or. any(x /= copy)) error stop 7
  call saltpan_pin(txn, 1, 0_int64, 24_int64, span)
  x = -x
  call saltpan_unpin(span)
  call saltpan_end(txn)

  call saltpan_wait_for_change(pool, saltpan_read(grid), written, changed)
  if (changed <= written) error stop 8
  block
    integer(int64) :: nodes(8), held(8)
    integer :: holders
    call saltpan_locate(pool, saltpan_read(grid), nodes, held, holders)
    if (holders /= 3 .or. any(held(:3) <= 0)) error stop 80
  end block
  call saltpan_begin(pool, [saltpan_read(grid, 0_int64, 5_int64, sweeps=2)], txn)
  call saltpan_view(txn, 1, x)
  if (any(shape(x) /= [10, 5]) .or. any(x(1:3, 5) /= [41, -42, 43])) error stop 9
  call saltpan_release(txn)

  ! Clipping keeps a stride's phase: 0:10:4 is 4 and 8.
  call saltpan_begin(pool, [saltpan_narrow(saltpan_read(grid), 1, 0_int64, step=4_int64)], txn)
  call saltpan_view(txn, 1, x)
  if (size(x, 1) /= 2) error stop 10
  if (any(x(:, 1) /= [4, 8])) error stop 11
  call saltpan_release(txn)

  block
    type(saltpan_txn) :: batch
    character(saltpan_id_length) :: id
    integer(int64) :: column
    integer :: code
    call saltpan_begin_batch(pool, batch)
    id = saltpan_id(batch)
    do column = 1, 2
      call saltpan_begin(pool, [saltpan_write(grid, column, column)], txn, batch=id)
      call saltpan_view(txn, 1, x)
      x = 99
      call saltpan_end(txn)
    end do
    call saltpan_begin(pool, [saltpan_read(grid, 1_int64, 2_int64)], txn)
    call saltpan_view(txn, 1, x)
    if (any(x == 99)) error stop 90
    call saltpan_release(txn)
    call saltpan_end(batch)
    call saltpan_begin(pool, [saltpan_read(grid, 1_int64, 2_int64)], txn)
    call saltpan_view(txn, 1, x)
    if (any(x /= 99)) error stop 91
    call saltpan_release(txn)
    call saltpan_begin(pool, [saltpan_write(grid)], txn, stat=code, batch=id)
    if (code /= saltpan_not_found) error stop 92
  end block

  call saltpan_delete(pool, "grid")
  call saltpan_close(grid)
  call saltpan_disconnect(pool)
  print "(a)", "ok"
end program
