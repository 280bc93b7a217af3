! Adds 1 to every element of an array, ten times, and says what it saw and how each commit ended.
! Its arguments are the pool's directory, a node and the array's name.
program counter
  use, intrinsic :: iso_fortran_env, only: int64, real64, output_unit
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: array
  type(saltpan_txn) :: txn
  integer(int64), pointer :: x(:, :)
  character(500) :: dir, word, name
  integer :: node, step, stat

  call get_command_argument(1, dir)
  call get_command_argument(2, word)
  call get_command_argument(3, name)
  read (word, *) node
  call saltpan_connect(pool, trim(dir), node, stat)
  if (stat == saltpan_ok) call saltpan_open(pool, trim(name), array, stat)
  if (stat /= saltpan_ok) then
    print '(a, i0)', "failed ", stat
    stop
  end if
  do step = 1, 10
    call saltpan_begin(pool, [saltpan_update(array, random=mod(step, 2) == 0)], txn, &
                       timeout_s=20.0_real64, stat=stat)
    if (stat == saltpan_ok) call saltpan_view(txn, 1, x, stat)
    if (stat /= saltpan_ok) then
      print '(a, i0)', "failed ", stat
      stop
    end if
    print '(2a, 2(1x, i0))', "saw ", saltpan_id(txn), minval(x), maxval(x)
    flush (output_unit)
    x = x + 1
    call saltpan_commit(txn, stat=stat)
    print '(3a, i0)', "ended ", saltpan_id(txn), " ", stat
    flush (output_unit)
    call saltpan_release(txn)
  end do
end program
