! saltpan.h, as Fortran sees it. Programs use the module `saltpan` instead.
module saltpan_c
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: max_axes = 32, indexed_axes = 8

  type, bind(c) :: c_slice
    integer(c_int64_t) :: start = 0, stop = 0, step = 0
  end type

  type, bind(c) :: c_range
    type(c_ptr) :: array = c_null_ptr
    integer(c_int32_t) :: intent = 0, sweeps = 0, random = 0
    integer(c_int64_t) :: rows = 0
    type(c_slice) :: index(indexed_axes)
  end type

  type, bind(c) :: c_options
    real(c_double) :: timeout_s = -1
    integer(c_int64_t) :: version = 0
  end type

  interface
    type(c_ptr) function c_last_error() &
        bind(c, name="saltpan_last_error")
      import
    end function

    pure integer(c_size_t) function c_strlen(text) &
        bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function

    integer(c_int) function c_connect(pool) &
        bind(c, name="saltpan_connect")
      import
      type(c_ptr) :: pool
    end function

    integer(c_int) function c_connect_to(dir, node, pool) &
        bind(c, name="saltpan_connect_to")
      import
      character(kind=c_char), intent(in) :: dir(*)
      integer(c_int), value :: node
      type(c_ptr) :: pool
    end function

    subroutine c_disconnect(pool) &
        bind(c, name="saltpan_disconnect")
      import
      type(c_ptr), value :: pool
    end subroutine

    integer(c_int) function c_create(pool, name, dtype, axes, shape, fill, flags, array) &
        bind(c, name="saltpan_create_filled")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*), dtype(*)
      integer(c_int), value :: axes
      integer(c_int64_t), intent(in) :: shape(*)
      integer(c_int8_t), intent(in) :: fill(*)
      integer(c_int), value :: flags
      type(c_ptr) :: array
    end function

    integer(c_int) function c_open(pool, name, array) &
        bind(c, name="saltpan_open")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr) :: array
    end function

    subroutine c_close(array) &
        bind(c, name="saltpan_close")
      import
      type(c_ptr), value :: array
    end subroutine

    integer(c_int) function c_delete(pool, name) &
        bind(c, name="saltpan_delete")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_create_group(pool, name, flags) &
        bind(c, name="saltpan_create_group")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: flags
    end function

    integer(c_int) function c_delete_tree(pool, name) &
        bind(c, name="saltpan_delete_tree")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_move(pool, from, to) &
        bind(c, name="saltpan_move")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: from(*), to(*)
    end function

    integer(c_int) function c_chmod(pool, name, mode) &
        bind(c, name="saltpan_chmod")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: mode
    end function

    integer(c_int) function c_chown(pool, name, owner, group) &
        bind(c, name="saltpan_chown")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: owner, group
    end function

    integer(c_int) function c_set_dims(pool, name, axes, dims) &
        bind(c, name="saltpan_set_dims")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: axes
      type(c_ptr), intent(in) :: dims(*)
    end function

    integer(c_int) function c_set_attr(pool, name, key, json) &
        bind(c, name="saltpan_set_attr")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*), key(*)
      character(kind=c_char), intent(in), optional :: json(*)
    end function

    integer(c_int) function c_set_attr_text(pool, name, key, text) &
        bind(c, name="saltpan_set_attr_text")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*), key(*), text(*)
    end function

    integer(c_int) function c_get_attr(pool, name, key, json, room_bytes, length) &
        bind(c, name="saltpan_get_attr")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: name(*), key(*)
      character(kind=c_char) :: json(*)
      integer(c_size_t), value :: room_bytes
      integer(c_size_t) :: length
    end function

    integer(c_int) function c_shape(array, axes, shape) &
        bind(c, name="saltpan_shape")
      import
      type(c_ptr), value :: array
      integer(c_int) :: axes
      integer(c_int64_t), optional :: shape(*)
    end function

    type(c_ptr) function c_dtype(array) &
        bind(c, name="saltpan_dtype")
      import
      type(c_ptr), value :: array
    end function

    integer(c_int) function c_wait_for_change(pool, range, since, timeout_s, version) &
        bind(c, name="saltpan_wait_for_change")
      import
      type(c_ptr), value :: pool
      type(c_range), intent(in) :: range
      integer(c_int64_t), value :: since
      real(c_double), value :: timeout_s
      integer(c_int64_t), optional :: version
    end function

    integer(c_int) function c_locate(pool, range, most, nodes, bytes, count) &
        bind(c, name="saltpan_locate")
      import
      type(c_ptr), value :: pool
      type(c_range), intent(in) :: range
      integer(c_int), value :: most
      integer(c_int64_t) :: nodes(*), bytes(*)
      integer(c_int) :: count
    end function

    integer(c_int) function c_assign(pool, range, from, bytes) bind(c, name="saltpan_assign")
      import
      type(c_ptr), value :: pool, from
      type(c_range), intent(in) :: range
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_begin(pool, ranges, count, options, txn) &
        bind(c, name="saltpan_begin")
      import
      type(c_ptr), value :: pool
      type(c_range), intent(in) :: ranges(*)
      integer(c_int), value :: count
      type(c_options), intent(in) :: options
      type(c_ptr) :: txn
    end function

    integer(c_int) function c_begin_part(pool, batch_id, ranges, count, options, txn) &
        bind(c, name="saltpan_begin_part")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: batch_id(*)
      type(c_range), intent(in) :: ranges(*)
      integer(c_int), value :: count
      type(c_options), intent(in) :: options
      type(c_ptr) :: txn
    end function

    integer(c_int) function c_begin_batch(pool, batch) &
        bind(c, name="saltpan_begin_batch")
      import
      type(c_ptr), value :: pool
      type(c_ptr) :: batch
    end function

    integer(c_int) function c_view(txn, range, data, bytes) &
        bind(c, name="saltpan_view")
      import
      type(c_ptr), value :: txn
      integer(c_int), value :: range
      type(c_ptr) :: data
      integer(c_size_t), optional :: bytes
    end function

    subroutine c_explain_stores() bind(c, name="saltpan_fortran_explain_stores")
    end subroutine

    integer(c_int) function c_view_shape(txn, range, axes, shape) &
        bind(c, name="saltpan_view_shape")
      import
      type(c_ptr), value :: txn
      integer(c_int), value :: range
      integer(c_int) :: axes
      integer(c_int64_t) :: shape(*)
    end function

    integer(c_int) function c_copy_out(txn, range, offset, to, bytes) &
        bind(c, name="saltpan_copy_out")
      import
      type(c_ptr), value :: txn
      integer(c_int), value :: range
      integer(c_int64_t), value :: offset
      type(c_ptr), value :: to
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_copy_in(txn, range, offset, from, bytes) &
        bind(c, name="saltpan_copy_in")
      import
      type(c_ptr), value :: txn
      integer(c_int), value :: range
      integer(c_int64_t), value :: offset
      type(c_ptr), value :: from
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_pin(txn, range, offset, bytes, span) &
        bind(c, name="saltpan_pin")
      import
      type(c_ptr), value :: txn
      integer(c_int), value :: range
      integer(c_int64_t), value :: offset
      integer(c_size_t), value :: bytes
      type(c_ptr) :: span
    end function

    subroutine c_unpin(span) &
        bind(c, name="saltpan_unpin")
      import
      type(c_ptr), value :: span
    end subroutine

    integer(c_int64_t) function c_version(txn) &
        bind(c, name="saltpan_version")
      import
      type(c_ptr), value :: txn
    end function

    pure type(c_ptr) function c_id(txn) &
        bind(c, name="saltpan_id")
      import
      type(c_ptr), value :: txn
    end function

    integer(c_int) function c_commit(txn, version, appended_at) &
        bind(c, name="saltpan_commit")
      import
      type(c_ptr), value :: txn
      integer(c_int64_t), optional :: version, appended_at(*)
    end function

    subroutine c_release(txn) &
        bind(c, name="saltpan_release")
      import
      type(c_ptr), value :: txn
    end subroutine

    integer(c_int) function c_outcome(pool, id, committed) &
        bind(c, name="saltpan_outcome")
      import
      type(c_ptr), value :: pool
      character(kind=c_char), intent(in) :: id(*)
      integer(c_int) :: committed
    end function

    integer(c_int) function c_team_join(pool, team) &
        bind(c, name="saltpan_team_join")
      import
      type(c_ptr), value :: pool
      type(c_ptr) :: team
    end function

    integer(c_int) function c_team_rank(team) &
        bind(c, name="saltpan_team_rank")
      import
      type(c_ptr), value :: team
    end function

    integer(c_int) function c_team_size(team) &
        bind(c, name="saltpan_team_size")
      import
      type(c_ptr), value :: team
    end function

    integer(c_int) function c_barrier(team) &
        bind(c, name="saltpan_barrier")
      import
      type(c_ptr), value :: team
    end function

    integer(c_int) function c_step_log(team, text) &
        bind(c, name="saltpan_step_log")
      import
      type(c_ptr), value :: team
      character(kind=c_char), intent(in) :: text(*)
    end function

    integer(c_int) function c_finish(team) &
        bind(c, name="saltpan_finish")
      import
      type(c_ptr), value :: team
    end function

    integer(c_int) function c_broadcast(team, data, bytes, root) &
        bind(c, name="saltpan_broadcast")
      import
      type(c_ptr), value :: team, data
      integer(c_size_t), value :: bytes
      integer(c_int), value :: root
    end function

    integer(c_int) function c_allreduce(team, values, count, dtype, op) &
        bind(c, name="saltpan_allreduce")
      import
      type(c_ptr), value :: team, values
      integer(c_size_t), value :: count
      character(kind=c_char), intent(in) :: dtype(*)
      integer(c_int), value :: op
    end function

    integer(c_int) function c_allgather(team, own, bytes, all) &
        bind(c, name="saltpan_allgather")
      import
      type(c_ptr), value :: team, own, all
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_steps_saving(team, count, save_every) &
        bind(c, name="saltpan_steps_saving")
      import
      type(c_ptr), value :: team
      integer(c_int64_t), value :: count
      character(kind=c_char), intent(in) :: save_every(*)
    end function

    integer(c_int) function c_step_saves(team) &
        bind(c, name="saltpan_step_saves")
      import
      type(c_ptr), value :: team
    end function

    integer(c_int) function c_steps(team, count) &
        bind(c, name="saltpan_steps")
      import
      type(c_ptr), value :: team
      integer(c_int64_t), value :: count
    end function

    integer(c_int) function c_next_step(team, number) &
        bind(c, name="saltpan_next_step")
      import
      type(c_ptr), value :: team
      integer(c_int64_t) :: number
    end function

    type(c_ptr) function c_step_id(team) &
        bind(c, name="saltpan_step_id")
      import
      type(c_ptr), value :: team
    end function

    integer(c_int) function c_set_state(team, key, data, bytes) &
        bind(c, name="saltpan_set_state")
      import
      type(c_ptr), value :: team, data
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_get_state(team, key, data, bytes, found) &
        bind(c, name="saltpan_get_state")
      import
      type(c_ptr), value :: team, data
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: bytes
      integer(c_int) :: found
    end function

    integer(c_int) function c_declare_restartable(team) &
        bind(c, name="saltpan_declare_restartable")
      import
      type(c_ptr), value :: team
    end function

    subroutine c_begin_repeatable(team) &
        bind(c, name="saltpan_begin_repeatable")
      import
      type(c_ptr), value :: team
    end subroutine

    subroutine c_end_repeatable(team) &
        bind(c, name="saltpan_end_repeatable")
      import
      type(c_ptr), value :: team
    end subroutine

    logical(c_bool) function c_is_packed(values) &
        bind(c, name="saltpan_gfortran_is_packed")
      import
      type(*), intent(in) :: values(..)
    end function
  end interface

contains

  function to_c(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, c_char) :: to_c
    to_c = trim(text)//c_null_char
  end function

  ! The length is not deferred: gfortran keeps such a length in a static, which threads race for.
  function from_c(text)
    type(c_ptr), intent(in) :: text
    character(c_strlen(text)) :: from_c
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(text, letters, [len(from_c)])
    from_c = transfer(letters, from_c)
  end function
end module
