  ! Teams. Ranks count from 0, as in MPI, and steps from 1.

  subroutine saltpan_team_join(pool, team, stat)
    type(saltpan_pool), intent(in) :: pool
    type(saltpan_team), intent(out) :: team
    integer, intent(out), optional :: stat
    call check(c_team_join(pool%handle, team%handle), stat)
    team%rank = c_team_rank(team%handle)
    team%size = c_team_size(team%handle)
  end subroutine

  subroutine saltpan_barrier(team, stat)
    type(saltpan_team), intent(in) :: team
    integer, intent(out), optional :: stat
    call check(c_barrier(team%handle), stat)
  end subroutine

  ! A restartable job must call this. saltpan.h says what this promises.
  subroutine saltpan_declare_restartable(team, stat)
    type(saltpan_team), intent(in) :: team
    integer, intent(out), optional :: stat
    call check(c_declare_restartable(team%handle), stat)
  end subroutine

  ! Enters a loop: `do while (saltpan_next_step(team))`. `save_every` is a number of steps, or a
  ! time such as "60s": see saltpan_steps_saving in saltpan.h.
  subroutine saltpan_steps(team, count, stat, save_every)
    type(saltpan_team), intent(in) :: team
    integer, intent(in) :: count
    integer, intent(out), optional :: stat
    class(*), intent(in), optional :: save_every
    character(64) :: text
    text = "1"
    if (present(save_every)) then
      select type (save_every)
      type is (integer(c_int32_t))
        write (text, "(i0)") save_every
      type is (integer(c_int64_t))
        write (text, "(i0)") save_every
      type is (character(*))
        text = save_every
      class default
        text = "a value of another type"
      end select
    end if
    call check(c_steps_saving(team%handle, int(count, c_int64_t), to_c(text)), stat)
  end subroutine

  ! Whether the open step will be saved when it ends.
  logical function saltpan_step_saves(team)
    type(saltpan_team), intent(in) :: team
    saltpan_step_saves = c_step_saves(team%handle) /= 0
  end function

  subroutine saltpan_once(team, stat)
    type(saltpan_team), intent(in) :: team
    integer, intent(out), optional :: stat
    call saltpan_steps(team, 1, stat)
  end subroutine

  ! Commits the open step, if any, and begins the next. False once the loop is over, or on a failure.
  logical function saltpan_next_step(team, number, stat)
    type(saltpan_team), intent(in) :: team
    integer, intent(out), optional :: number, stat
    integer(c_int64_t) :: begun
    begun = -1
    call check(c_next_step(team%handle, begun), stat)
    if (present(number)) number = int(begun) + 1
    saltpan_next_step = begun >= 0
  end function

  ! For the `batch` of saltpan_begin.
  function saltpan_step_id(team) result(id)
    type(saltpan_team), intent(in) :: team
    character(saltpan_id_length) :: id
    id = from_c(c_step_id(team%handle))
  end function

  ! Adds a line, without its trailing blanks, to the job's log. It is committed with the step.
  subroutine saltpan_step_log(team, text, stat)
    type(saltpan_team), intent(in) :: team
    character(*), intent(in) :: text
    integer, intent(out), optional :: stat
    call check(c_step_log(team%handle, to_c(text)), stat)
  end subroutine

  subroutine saltpan_finish(team, stat)
    type(saltpan_team), intent(in) :: team
    integer, intent(out), optional :: stat
    call check(c_finish(team%handle), stat)
  end subroutine

  subroutine saltpan_begin_repeatable(team)
    type(saltpan_team), intent(in) :: team
    call c_begin_repeatable(team%handle)
  end subroutine

  subroutine saltpan_end_repeatable(team)
    type(saltpan_team), intent(in) :: team
    call c_end_repeatable(team%handle)
  end subroutine

  integer(c_int) function op_number(op)
    character(*), intent(in), optional :: op
    character(4), parameter :: names(4) = ["sum ", "prod", "min ", "max "]
    op_number = 0
    if (present(op)) op_number = findloc(names == op, .true., 1) - 1
  end function

  integer(c_int) function root_number(root)
    integer, intent(in), optional :: root
    root_number = 0
    if (present(root)) root_number = root
  end function

  subroutine get_state(team, key, data, bytes, found, stat)
    type(saltpan_team), intent(in) :: team
    character(*), intent(in) :: key
    type(c_ptr), intent(in) :: data
    integer(c_size_t), intent(in) :: bytes
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    integer(c_int) :: answer
    answer = 0
    call check(c_get_state(team%handle, to_c(key), data, bytes, answer), stat)
    if (present(found)) found = answer /= 0
  end subroutine

  logical function has_room(team, each, all, stat)
    type(saltpan_team), intent(in) :: team
    integer, intent(in) :: each, all
    integer, intent(out), optional :: stat
    has_room = all == each*team%size
    if (.not. has_room) call fail("`all` must be as large as all ranks' values together", stat)
  end function
