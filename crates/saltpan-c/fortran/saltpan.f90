! saltpan for Fortran 2018: arrays far larger than memory, behind ordinary array pointers.
!
! Everything is in Fortran's own terms. Dimensions are in Fortran order, the reverse of what C and
! Python see for the same array; indices and range numbers count from 1; `first` and `last` are
! inclusive. A failure stops the program with a message, unless the call has a `stat`.
! saltpan.h describes each call in full.
module saltpan
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64, compiler_version
  use saltpan_c
  implicit none
  private

  public :: saltpan_connect, saltpan_disconnect, saltpan_last_error
  public :: saltpan_create, saltpan_open, saltpan_close, saltpan_delete, saltpan_shape
  public :: saltpan_create_group, saltpan_move, saltpan_chmod, saltpan_chown, saltpan_set_dims
  public :: saltpan_set_attr, saltpan_get_attr, saltpan_delete_attr
  public :: saltpan_read, saltpan_write, saltpan_update, saltpan_append, saltpan_narrow
  public :: saltpan_begin, saltpan_view, saltpan_end, saltpan_commit, saltpan_release
  public :: saltpan_copy_out, saltpan_copy_in, saltpan_pin, saltpan_unpin, saltpan_locate
  public :: saltpan_assign
  public :: saltpan_begin_batch
  public :: saltpan_version, saltpan_id, saltpan_outcome, saltpan_wait_for_change
  public :: saltpan_team_join, saltpan_barrier, saltpan_broadcast, saltpan_allreduce
  public :: saltpan_allgather, saltpan_steps, saltpan_once, saltpan_next_step, saltpan_step_id
  public :: saltpan_step_saves, saltpan_step_log, saltpan_finish, saltpan_set_state, saltpan_get_state
  public :: saltpan_begin_repeatable, saltpan_end_repeatable, saltpan_declare_restartable

  integer, parameter, public :: saltpan_ok = 0, saltpan_range_lost = 1, saltpan_unavailable = 2, &
    saltpan_refused = 3, saltpan_no_space = 4, saltpan_outcome_unknown = 5, &
    saltpan_not_found = 6, saltpan_already_exists = 7, saltpan_permission_denied = 8, &
    saltpan_deadlock = 9, saltpan_bad_index = 10, saltpan_bad_value = 11, &
    saltpan_team_broken = 12, saltpan_not_repeatable = 13, saltpan_in_doubt = 14

  ! The length of a string that can hold any id.
  integer, parameter, public :: saltpan_id_length = 64

  type, public :: saltpan_pool
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, public :: saltpan_array
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, public :: saltpan_team
    type(c_ptr) :: handle = c_null_ptr
    integer :: rank = -1, size = -1
  end type

  type, public :: saltpan_span
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, public :: saltpan_range
    private
    type(c_range) :: c
  end type

  type, public :: saltpan_txn
    type(c_ptr) :: handle = c_null_ptr
    character(8), allocatable, private :: dtypes(:)
    integer, private :: appends = 0
  end type

  ! Points `x` at a range. Its type and rank must be the array's, and its bounds start at 1.
  interface saltpan_view
    module procedure view_f4_1, view_f4_2, view_f4_3, view_f4_4, view_f4_5, view_f4_6, view_f4_7
    module procedure view_f8_1, view_f8_2, view_f8_3, view_f8_4, view_f8_5, view_f8_6, view_f8_7
    module procedure view_i1_1, view_i1_2, view_i1_3, view_i1_4, view_i1_5, view_i1_6, view_i1_7
    module procedure view_i4_1, view_i4_2, view_i4_3, view_i4_4, view_i4_5, view_i4_6, view_i4_7
    module procedure view_i8_1, view_i8_2, view_i8_3, view_i8_4, view_i8_5, view_i8_6, view_i8_7
  end interface

  ! These take a scalar, or an array of any rank, of reals or integers of 4 or 8 bytes. The `op` of
  ! a reduction is "sum", which is the default, "prod", "min" or "max".
  interface saltpan_broadcast
    module procedure broadcast_f4, broadcast_f8, broadcast_i4, broadcast_i8
  end interface

  interface saltpan_allreduce
    module procedure allreduce_f4, allreduce_f8, allreduce_i4, allreduce_i8
  end interface

  interface saltpan_allgather
    module procedure allgather_f4, allgather_f8, allgather_i4, allgather_i8
  end interface

  interface saltpan_set_state
    module procedure set_state_f4, set_state_f8, set_state_i4, set_state_i8
  end interface

  interface saltpan_get_state
    module procedure get_state_f4, get_state_f8, get_state_i4, get_state_i8
  end interface

  integer, parameter :: reading = 0, writing = 1, updating = 2, appending = 3

  ! Why the last call that had a `stat` failed, on any thread.
  character(1024) :: last_message = ""

contains

  function saltpan_last_error() result(message)
    character(:), allocatable :: message
    message = trim(last_message)
  end function

  subroutine fail(message, stat, code)
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: code
    if (.not. present(stat)) error stop "saltpan: "//message
    last_message = message
    stat = saltpan_bad_value
    if (present(code)) stat = code
  end subroutine

  subroutine check(code, stat)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: stat
    if (present(stat)) stat = saltpan_ok
    if (code /= saltpan_ok) call fail(from_c(c_last_error()), stat, code)
  end subroutine

  logical function is_set(flag)
    logical, intent(in), optional :: flag
    is_set = .false.
    if (present(flag)) is_set = flag
  end function

  ! Where an argument's values lie. gfortran fails to pack an associate name, or a component of an
  ! array of structures, even for an argument that is declared contiguous.
  type(c_ptr) function address_of(values)
    type(*), target, intent(in) :: values(..)
    if (index(compiler_version(), "GCC") == 1) then
      if (.not. c_is_packed(values)) call fail("the values are not contiguous; pass a copy")
    end if
    address_of = c_loc(values)
  end function

  ! Connects to the node that this program is attached to, or to a stand-in of the pool in `dir`.
  subroutine saltpan_connect(pool, dir, node, stat)
    type(saltpan_pool), intent(out) :: pool
    character(*), intent(in), optional :: dir
    integer, intent(in), optional :: node
    integer, intent(out), optional :: stat
    if (.not. present(dir)) then
      call check(c_connect(pool%handle), stat)
    else if (present(node)) then
      call check(c_connect_to(to_c(dir), node, pool%handle), stat)
    else
      call check(c_connect_to(to_c(dir), -1, pool%handle), stat)
    end if
  end subroutine

  subroutine saltpan_disconnect(pool)
    type(saltpan_pool), intent(inout) :: pool
    call c_disconnect(pool%handle)
    pool%handle = c_null_ptr
  end subroutine

  ! Makes an array. `dtype` is "f4", "f8", "i1", "i4" or "i8". Appends grow the last dimension.
  ! Until they are written, elements read as zero, or as `fill_value`, which must be of that type.
  subroutine saltpan_create(pool, name, dtype, extents, array, scratch, exist_ok, stat, fill_value)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name, dtype
    integer(int64), intent(in) :: extents(:)
    type(saltpan_array), intent(out) :: array
    ! Both are off by default: see SALTPAN_SCRATCH and SALTPAN_EXIST_OK in saltpan.h.
    logical, intent(in), optional :: scratch, exist_ok
    integer, intent(out), optional :: stat
    class(*), intent(in), optional :: fill_value
    integer(c_int64_t) :: c_order(size(extents))
    integer(int8) :: fill(16)
    character(:), allocatable :: checked
    c_order = extents(size(extents):1:-1)
    fill = 0
    checked = dtype
    if (present(fill_value)) then
      ! The library rejects this dtype, and so reports it like any other error.
      if (dtype_of(fill_value, fill) /= dtype) checked = dtype//" with a fill_value of another type"
    end if
    call check(c_create(pool%handle, to_c(name), to_c(checked), size(extents), c_order, fill, &
                        merge(1, 0, is_set(scratch)) + merge(2, 0, is_set(exist_ok)), &
                        array%handle), stat)
  end subroutine

  ! The dtype of a number, whose bytes are put at the start of `bytes`.
  character(2) function dtype_of(value, bytes)
    class(*), intent(in) :: value
    integer(int8), intent(inout) :: bytes(:)
    dtype_of = "??"
    select type (value)
    type is (real(real32))
      dtype_of = "f4"; bytes(:4) = transfer(value, bytes)
    type is (real(real64))
      dtype_of = "f8"; bytes(:8) = transfer(value, bytes)
    type is (integer(int8))
      dtype_of = "i1"; bytes(1) = value
    type is (integer(int32))
      dtype_of = "i4"; bytes(:4) = transfer(value, bytes)
    type is (integer(int64))
      dtype_of = "i8"; bytes(:8) = transfer(value, bytes)
    end select
  end function

  subroutine saltpan_open(pool, name, array, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name
    type(saltpan_array), intent(out) :: array
    integer, intent(out), optional :: stat
    call check(c_open(pool%handle, to_c(name), array%handle), stat)
  end subroutine

  subroutine saltpan_close(array)
    type(saltpan_array), intent(inout) :: array
    call c_close(array%handle)
    array%handle = c_null_ptr
  end subroutine

  ! Deletes an array or an empty group, or if `recursive` a group with all that is in it.
  subroutine saltpan_delete(pool, name, stat, recursive)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: recursive
    if (is_set(recursive)) then
      call check(c_delete_tree(pool%handle, to_c(name)), stat)
    else
      call check(c_delete(pool%handle, to_c(name)), stat)
    end if
  end subroutine

  subroutine saltpan_create_group(pool, name, exist_ok, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name
    logical, intent(in), optional :: exist_ok
    integer, intent(out), optional :: stat
    call check(c_create_group(pool%handle, to_c(name), merge(2, 0, is_set(exist_ok))), stat)
  end subroutine

  subroutine saltpan_move(pool, from, to, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: from, to
    integer, intent(out), optional :: stat
    call check(c_move(pool%handle, to_c(from), to_c(to)), stat)
  end subroutine

  ! Write the mode in octal, as in int(o"660").
  subroutine saltpan_chmod(pool, name, mode, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name
    integer, intent(in) :: mode
    integer, intent(out), optional :: stat
    call check(c_chmod(pool%handle, to_c(name), mode), stat)
  end subroutine

  subroutine saltpan_chown(pool, name, owner, group, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name
    integer(int64), intent(in), optional :: owner, group
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: ids(2)
    ids = -1
    if (present(owner)) ids(1) = owner
    if (present(group)) ids(2) = group
    call check(c_chown(pool%handle, to_c(name), ids(1), ids(2)), stat)
  end subroutine

  ! Names every dimension of an array, in Fortran order.
  subroutine saltpan_set_dims(pool, name, dims, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name, dims(:)
    integer, intent(out), optional :: stat
    character(len(dims) + 1, c_char), target :: texts(size(dims))
    type(c_ptr) :: c_order(size(dims))
    integer :: i
    do i = 1, size(dims)
      texts(i) = to_c(dims(i))
      c_order(size(dims) + 1 - i) = c_loc(texts(i))
    end do
    call check(c_set_dims(pool%handle, to_c(name), size(dims), c_order), stat)
  end subroutine

  ! Sets an attribute of an array or a group to a string, an integer or a finite real.
  subroutine saltpan_set_attr(pool, name, key, value, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name, key
    class(*), intent(in) :: value
    integer, intent(out), optional :: stat
    character(32) :: json
    select type (value)
    type is (character(*))
      call check(c_set_attr_text(pool%handle, to_c(name), to_c(key), to_c(value)), stat)
      return
    type is (integer(int32))
      write (json, "(i0)") value
    type is (integer(int64))
      write (json, "(i0)") value
    type is (real(real32))
      write (json, "(es25.16e3)") real(value, real64)
    type is (real(real64))
      write (json, "(es25.16e3)") value
    class default
      call fail("an attribute is a string, an integer or a real", stat)
      return
    end select
    call check(c_set_attr(pool%handle, to_c(name), to_c(key), to_c(json)), stat)
  end subroutine

  ! Gives an attribute as JSON, from which a list-directed `read` takes a number or a plain string.
  subroutine saltpan_get_attr(pool, name, key, json, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name, key
    character(*), intent(out) :: json
    integer, intent(out), optional :: stat
    character(len(json) + 1, c_char) :: text
    integer(c_size_t) :: length
    length = 0
    call check(c_get_attr(pool%handle, to_c(name), to_c(key), text, len(text, c_size_t), length), &
               stat)
    json = text(:length)
  end subroutine

  subroutine saltpan_delete_attr(pool, name, key, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: name, key
    integer, intent(out), optional :: stat
    call check(c_set_attr(pool%handle, to_c(name), to_c(key)), stat)
  end subroutine

  ! The extents when the array was opened.
  function saltpan_shape(array) result(extents)
    type(saltpan_array), intent(in) :: array
    integer(int64), allocatable :: extents(:)
    integer(c_int64_t) :: c_order(max_axes)
    integer(c_int) :: axes
    call check(c_shape(array%handle, axes, c_order))
    extents = c_order(axes:1:-1)
  end function

  ! An index below 1 is clipped, as one beyond the end is: a halo may be asked for at either edge.
  type(c_slice) function slice_of(first, last, step) result(slice)
    integer(int64), intent(in), optional :: first, last, step
    slice = c_slice(0, huge(0_int64), 1)
    if (present(last)) slice%stop = max(last, 0_int64)
    if (present(step)) slice%step = step
    if (present(first)) slice%start = first - 1
    ! Whole steps are dropped, so that the elements that remain are those asked for.
    if (slice%start < 0) slice%start = modulo(slice%start, max(slice%step, 1_int64))
  end function

  ! Those of first:last:step that `outer` has too. An argument that is left out is `outer`'s.
  type(c_slice) function within(outer, first, last, step) result(slice)
    type(c_slice), intent(in) :: outer
    integer(int64), intent(in), optional :: first, last, step
    slice = slice_of(first, last, step)
    if (outer%step == 0) return  ! The whole dimension.
    if (.not. present(first)) slice%start = outer%start
    if (outer%step /= 1) then
      if (slice%step /= 1) call fail("a dimension can be given a step only once")
      slice%step = outer%step
      slice%start = slice%start + modulo(outer%start - slice%start, max(slice%step, 1_int64))
    end if
    if (slice%start < outer%start) &
      slice%start = outer%start + modulo(slice%start - outer%start, max(slice%step, 1_int64))
    slice%stop = min(slice%stop, outer%stop)
  end function

  type(saltpan_range) function range_of(array, purpose, first, last, sweeps, random) result(range)
    type(saltpan_array), intent(in) :: array
    integer, intent(in) :: purpose
    integer(int64), intent(in), optional :: first, last
    integer, intent(in), optional :: sweeps
    logical, intent(in), optional :: random
    range%c = c_range(array%handle, 0, 0, 0, 0, c_slice())
    range%c%intent = purpose
    if (present(first) .or. present(last)) range%c%index(1) = slice_of(first, last)
    range%c%random = merge(1, 0, is_set(random))
    if (present(sweeps)) range%c%sweeps = sweeps
  end function

  ! These three declare (:, ..., first:last) of an array. `sweeps` and `random` are hints.
  type(saltpan_range) function saltpan_read(array, first, last, sweeps, random)
    type(saltpan_array), intent(in) :: array
    integer(int64), intent(in), optional :: first, last
    integer, intent(in), optional :: sweeps
    logical, intent(in), optional :: random
    saltpan_read = range_of(array, reading, first, last, sweeps, random)
  end function

  type(saltpan_range) function saltpan_write(array, first, last)
    type(saltpan_array), intent(in) :: array
    integer(int64), intent(in), optional :: first, last
    saltpan_write = range_of(array, writing, first, last)
  end function

  type(saltpan_range) function saltpan_update(array, first, last, sweeps, random)
    type(saltpan_array), intent(in) :: array
    integer(int64), intent(in), optional :: first, last
    integer, intent(in), optional :: sweeps
    logical, intent(in), optional :: random
    saltpan_update = range_of(array, updating, first, last, sweeps, random)
  end function

  ! Declares `count` new positions of the last dimension, which the commit places.
  type(saltpan_range) function saltpan_append(array, count)
    type(saltpan_array), intent(in) :: array
    integer(int64), intent(in) :: count
    saltpan_append = range_of(array, appending)
    saltpan_append%c%rows = count
  end function

  ! A range with dimension `dim` cut down to first:last:step, in the array's indices. It never grows.
  type(saltpan_range) function saltpan_narrow(range, dim, first, last, step) result(narrowed)
    type(saltpan_range), intent(in) :: range
    integer, intent(in) :: dim
    integer(int64), intent(in), optional :: first, last, step
    integer(c_int) :: axes, axis
    call check(c_shape(range%c%array, axes))
    axis = axes + 1 - dim
    if (dim < 1 .or. axis < 1 .or. axis > indexed_axes) &
      call fail("only one of an array's last 8 dimensions can be narrowed")
    if (present(step)) then
      if (step == 0) call fail("a step cannot be zero")
    end if
    narrowed = range
    narrowed%c%index(axis) = within(range%c%index(axis), first, last, step)
  end function

  ! Opens a batch. Give its saltpan_id to the other processes, and end it as a transaction.
  subroutine saltpan_begin_batch(pool, batch, stat)
    type(saltpan_pool), intent(in) :: pool
    type(saltpan_txn), intent(out) :: batch
    integer, intent(out), optional :: stat
    allocate (batch%dtypes(0))
    call check(c_begin_batch(pool%handle, batch%handle), stat)
  end subroutine

  ! With `batch`, the id of an open batch, the transaction is a part of that batch.
  subroutine saltpan_begin(pool, ranges, txn, timeout_s, version, stat, batch)
    type(saltpan_pool), intent(in) :: pool
    type(saltpan_range), intent(in) :: ranges(:)
    type(saltpan_txn), intent(out) :: txn
    real(real64), intent(in), optional :: timeout_s
    integer(int64), intent(in), optional :: version
    integer, intent(out), optional :: stat
    character(*), intent(in), optional :: batch
    type(c_range) :: declared(size(ranges))
    type(c_options) :: options
    integer :: i
    options = c_options()  ! With -fno-automatic, it would have the last call's values.
    if (present(timeout_s)) options%timeout_s = timeout_s
    if (present(version)) options%version = version
    allocate (txn%dtypes(size(ranges)))
    do i = 1, size(ranges)
      declared(i) = ranges(i)%c
      txn%dtypes(i) = from_c(c_dtype(declared(i)%array))
      if (declared(i)%intent == appending) txn%appends = txn%appends + 1
    end do
    if (present(batch)) then
      call check(c_begin_part(pool%handle, to_c(batch), declared, size(ranges), options, &
                              txn%handle), stat)
    else
      call check(c_begin(pool%handle, declared, size(ranges), options, txn%handle), stat)
    end if
  end subroutine

  ! Makes a view, if a pointer of this type and rank suits the range.
  logical function viewed(txn, range, dtype, dimensions, data, extents, stat)
    type(saltpan_txn), intent(in) :: txn
    integer, intent(in) :: range, dimensions
    character(*), intent(in) :: dtype
    type(c_ptr), intent(out) :: data
    integer(int64), intent(out) :: extents(max_axes)
    integer, intent(out), optional :: stat
    character(*), parameter :: native = merge("<", ">", transfer(1_int32, 0_int8) == 1)
    character(100) :: message
    integer(c_int) :: code, axes
    viewed = .false.
    code = c_view_shape(txn%handle, range - 1, axes, extents)
    if (code == saltpan_ok) then
      if (axes /= dimensions .or. all(txn%dtypes(range) /= [native//dtype, "|"//dtype])) then
        write (message, "(2(a, i0, 2a))") "the array has rank ", axes, " and dtype ", &
          trim(txn%dtypes(range)), ", but the pointer has rank ", dimensions, " and dtype ", dtype
        call fail(trim(message), stat)
        return
      end if
      extents(:axes) = extents(axes:1:-1)
      code = c_view(txn%handle, range - 1, data)
      call c_explain_stores()
    end if
    call check(code, stat)
    viewed = code == saltpan_ok
  end function

  include "saltpan_ranks.inc"

  ! Copies and pins take an offset and a length in bytes, within the packed range.
  subroutine saltpan_copy_out(txn, range, offset, to, bytes, stat)
    type(saltpan_txn), intent(in) :: txn
    integer, intent(in) :: range
    integer(int64), intent(in) :: offset, bytes
    type(*), target, contiguous, intent(inout) :: to(..)
    integer, intent(out), optional :: stat
    call check(c_copy_out(txn%handle, range - 1, offset, address_of(to), bytes), stat)
  end subroutine

  subroutine saltpan_copy_in(txn, range, offset, from, bytes, stat)
    type(saltpan_txn), intent(in) :: txn
    integer, intent(in) :: range
    integer(int64), intent(in) :: offset, bytes
    type(*), target, contiguous, intent(in) :: from(..)
    integer, intent(out), optional :: stat
    call check(c_copy_in(txn%handle, range - 1, offset, address_of(from), bytes), stat)
  end subroutine

  subroutine saltpan_assign(pool, range, from, bytes, stat)
    type(saltpan_pool), intent(in) :: pool
    type(saltpan_range), intent(in) :: range
    type(*), target, contiguous, intent(in) :: from(..)
    integer(int64), intent(in) :: bytes
    integer, intent(out), optional :: stat
    call check(c_assign(pool%handle, range%c, address_of(from), bytes), stat)
  end subroutine

  subroutine saltpan_pin(txn, range, offset, bytes, span, stat)
    type(saltpan_txn), intent(in) :: txn
    integer, intent(in) :: range
    integer(int64), intent(in) :: offset, bytes
    type(saltpan_span), intent(out) :: span
    integer, intent(out), optional :: stat
    call check(c_pin(txn%handle, range - 1, offset, bytes, span%handle), stat)
  end subroutine

  subroutine saltpan_unpin(span)
    type(saltpan_span), intent(inout) :: span
    call c_unpin(span%handle)
    span%handle = c_null_ptr
  end subroutine

  ! Commits, and leaves the views readable. `appended_at` gets the first index of each append.
  subroutine saltpan_commit(txn, version, appended_at, stat)
    type(saltpan_txn), intent(in) :: txn
    integer(int64), intent(out), optional :: version
    integer(int64), allocatable, intent(out), optional :: appended_at(:)
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: rows(txn%appends)
    integer(c_int) :: code
    code = c_commit(txn%handle, version, rows)
    if (code == saltpan_ok .and. present(appended_at)) appended_at = rows + 1
    call check(code, stat)
  end subroutine

  ! Aborts the transaction if it has not committed. Its pointers must not be used again.
  subroutine saltpan_release(txn)
    type(saltpan_txn), intent(inout) :: txn
    call c_release(txn%handle)
    txn%handle = c_null_ptr
  end subroutine

  ! Commits and releases.
  subroutine saltpan_end(txn, stat)
    type(saltpan_txn), intent(inout) :: txn
    integer, intent(out), optional :: stat
    call saltpan_commit(txn, stat=stat)
    call saltpan_release(txn)
  end subroutine

  integer(int64) function saltpan_version(txn)
    type(saltpan_txn), intent(in) :: txn
    saltpan_version = c_version(txn%handle)
  end function

  function saltpan_id(txn) result(id)
    type(saltpan_txn), intent(in) :: txn
    character(c_strlen(c_id(txn%handle))) :: id
    id = from_c(c_id(txn%handle))
  end function

  subroutine saltpan_outcome(pool, id, committed, stat)
    type(saltpan_pool), intent(in) :: pool
    character(*), intent(in) :: id
    logical, intent(out) :: committed
    integer, intent(out), optional :: stat
    integer(c_int) :: answer
    answer = 0
    call check(c_outcome(pool%handle, to_c(id), answer), stat)
    committed = answer /= 0
  end subroutine

  subroutine saltpan_wait_for_change(pool, range, since, version, timeout_s, stat)
    type(saltpan_pool), intent(in) :: pool
    type(saltpan_range), intent(in) :: range
    integer(int64), intent(in) :: since
    integer(int64), intent(out), optional :: version
    real(real64), intent(in), optional :: timeout_s
    integer, intent(out), optional :: stat
    type(c_options) :: options
    options = c_options()
    if (present(timeout_s)) options%timeout_s = timeout_s
    call check(c_wait_for_change(pool%handle, range%c, since, options%timeout_s, version), stat)
  end subroutine

  ! The nodes that hold a range, the one with the most first, and about how many bytes each holds.
  subroutine saltpan_locate(pool, range, nodes, bytes, count, stat)
    type(saltpan_pool), intent(in) :: pool
    type(saltpan_range), intent(in) :: range
    integer(int64), intent(out) :: nodes(:), bytes(:)
    integer, intent(out) :: count
    integer, intent(out), optional :: stat
    count = 0
    call check(c_locate(pool%handle, range%c, min(size(nodes), size(bytes)), nodes, bytes, count), &
      stat)
  end subroutine

  include "saltpan_team.inc"
  include "saltpan_team_types.inc"
end module
