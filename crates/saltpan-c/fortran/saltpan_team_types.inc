  ! The calls of a team that take values, once for each type.

  subroutine broadcast_f4(team, values, root, stat)
    type(saltpan_team), intent(in) :: team
    real(real32), intent(inout), contiguous, target :: values(..)
    integer, intent(in), optional :: root
    integer, intent(out), optional :: stat
    call check(c_broadcast(team%handle, address_of(values), 4*size(values, kind=c_size_t), &
                           root_number(root)), stat)
  end subroutine

  subroutine broadcast_f8(team, values, root, stat)
    type(saltpan_team), intent(in) :: team
    real(real64), intent(inout), contiguous, target :: values(..)
    integer, intent(in), optional :: root
    integer, intent(out), optional :: stat
    call check(c_broadcast(team%handle, address_of(values), 8*size(values, kind=c_size_t), &
                           root_number(root)), stat)
  end subroutine

  subroutine broadcast_i4(team, values, root, stat)
    type(saltpan_team), intent(in) :: team
    integer(int32), intent(inout), contiguous, target :: values(..)
    integer, intent(in), optional :: root
    integer, intent(out), optional :: stat
    call check(c_broadcast(team%handle, address_of(values), 4*size(values, kind=c_size_t), &
                           root_number(root)), stat)
  end subroutine

  subroutine broadcast_i8(team, values, root, stat)
    type(saltpan_team), intent(in) :: team
    integer(int64), intent(inout), contiguous, target :: values(..)
    integer, intent(in), optional :: root
    integer, intent(out), optional :: stat
    call check(c_broadcast(team%handle, address_of(values), 8*size(values, kind=c_size_t), &
                           root_number(root)), stat)
  end subroutine

  subroutine allreduce_f4(team, values, op, stat)
    type(saltpan_team), intent(in) :: team
    real(real32), intent(inout), contiguous, target :: values(..)
    character(*), intent(in), optional :: op
    integer, intent(out), optional :: stat
    call check(c_allreduce(team%handle, address_of(values), size(values, kind=c_size_t), &
                           to_c("f4"), op_number(op)), stat)
  end subroutine

  subroutine allreduce_f8(team, values, op, stat)
    type(saltpan_team), intent(in) :: team
    real(real64), intent(inout), contiguous, target :: values(..)
    character(*), intent(in), optional :: op
    integer, intent(out), optional :: stat
    call check(c_allreduce(team%handle, address_of(values), size(values, kind=c_size_t), &
                           to_c("f8"), op_number(op)), stat)
  end subroutine

  subroutine allreduce_i4(team, values, op, stat)
    type(saltpan_team), intent(in) :: team
    integer(int32), intent(inout), contiguous, target :: values(..)
    character(*), intent(in), optional :: op
    integer, intent(out), optional :: stat
    call check(c_allreduce(team%handle, address_of(values), size(values, kind=c_size_t), &
                           to_c("i4"), op_number(op)), stat)
  end subroutine

  subroutine allreduce_i8(team, values, op, stat)
    type(saltpan_team), intent(in) :: team
    integer(int64), intent(inout), contiguous, target :: values(..)
    character(*), intent(in), optional :: op
    integer, intent(out), optional :: stat
    call check(c_allreduce(team%handle, address_of(values), size(values, kind=c_size_t), &
                           to_c("i8"), op_number(op)), stat)
  end subroutine

  subroutine allgather_f4(team, values, all, stat)
    type(saltpan_team), intent(in) :: team
    real(real32), intent(in), contiguous, target :: values(..)
    real(real32), intent(out), contiguous, target :: all(..)
    integer, intent(out), optional :: stat
    if (has_room(team, size(values), size(all), stat)) &
      call check(c_allgather(team%handle, address_of(values), 4*size(values, kind=c_size_t), &
                             address_of(all)), stat)
  end subroutine

  subroutine allgather_f8(team, values, all, stat)
    type(saltpan_team), intent(in) :: team
    real(real64), intent(in), contiguous, target :: values(..)
    real(real64), intent(out), contiguous, target :: all(..)
    integer, intent(out), optional :: stat
    if (has_room(team, size(values), size(all), stat)) &
      call check(c_allgather(team%handle, address_of(values), 8*size(values, kind=c_size_t), &
                             address_of(all)), stat)
  end subroutine

  subroutine allgather_i4(team, values, all, stat)
    type(saltpan_team), intent(in) :: team
    integer(int32), intent(in), contiguous, target :: values(..)
    integer(int32), intent(out), contiguous, target :: all(..)
    integer, intent(out), optional :: stat
    if (has_room(team, size(values), size(all), stat)) &
      call check(c_allgather(team%handle, address_of(values), 4*size(values, kind=c_size_t), &
                             address_of(all)), stat)
  end subroutine

  subroutine allgather_i8(team, values, all, stat)
    type(saltpan_team), intent(in) :: team
    integer(int64), intent(in), contiguous, target :: values(..)
    integer(int64), intent(out), contiguous, target :: all(..)
    integer, intent(out), optional :: stat
    if (has_room(team, size(values), size(all), stat)) &
      call check(c_allgather(team%handle, address_of(values), 8*size(values, kind=c_size_t), &
                             address_of(all)), stat)
  end subroutine

  subroutine set_state_f4(team, key, values, stat)
    type(saltpan_team), intent(in) :: team
    real(real32), intent(in), contiguous, target :: values(..)
    character(*), intent(in) :: key
    integer, intent(out), optional :: stat
    call check(c_set_state(team%handle, to_c(key), address_of(values), &
                           4*size(values, kind=c_size_t)), stat)
  end subroutine

  subroutine set_state_f8(team, key, values, stat)
    type(saltpan_team), intent(in) :: team
    real(real64), intent(in), contiguous, target :: values(..)
    character(*), intent(in) :: key
    integer, intent(out), optional :: stat
    call check(c_set_state(team%handle, to_c(key), address_of(values), &
                           8*size(values, kind=c_size_t)), stat)
  end subroutine

  subroutine set_state_i4(team, key, values, stat)
    type(saltpan_team), intent(in) :: team
    integer(int32), intent(in), contiguous, target :: values(..)
    character(*), intent(in) :: key
    integer, intent(out), optional :: stat
    call check(c_set_state(team%handle, to_c(key), address_of(values), &
                           4*size(values, kind=c_size_t)), stat)
  end subroutine

  subroutine set_state_i8(team, key, values, stat)
    type(saltpan_team), intent(in) :: team
    integer(int64), intent(in), contiguous, target :: values(..)
    character(*), intent(in) :: key
    integer, intent(out), optional :: stat
    call check(c_set_state(team%handle, to_c(key), address_of(values), &
                           8*size(values, kind=c_size_t)), stat)
  end subroutine

  subroutine get_state_f4(team, key, values, found, stat)
    type(saltpan_team), intent(in) :: team
    real(real32), intent(inout), contiguous, target :: values(..)
    character(*), intent(in) :: key
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    call get_state(team, key, address_of(values), 4*size(values, kind=c_size_t), found, stat)
  end subroutine

  subroutine get_state_f8(team, key, values, found, stat)
    type(saltpan_team), intent(in) :: team
    real(real64), intent(inout), contiguous, target :: values(..)
    character(*), intent(in) :: key
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    call get_state(team, key, address_of(values), 8*size(values, kind=c_size_t), found, stat)
  end subroutine

  subroutine get_state_i4(team, key, values, found, stat)
    type(saltpan_team), intent(in) :: team
    integer(int32), intent(inout), contiguous, target :: values(..)
    character(*), intent(in) :: key
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    call get_state(team, key, address_of(values), 4*size(values, kind=c_size_t), found, stat)
  end subroutine

  subroutine get_state_i8(team, key, values, found, stat)
    type(saltpan_team), intent(in) :: team
    integer(int64), intent(inout), contiguous, target :: values(..)
    character(*), intent(in) :: key
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    call get_state(team, key, address_of(values), 8*size(values, kind=c_size_t), found, stat)
  end subroutine
