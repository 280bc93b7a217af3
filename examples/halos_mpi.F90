! An MPI model of heat flow, which keeps its slab in its own memory and exchanges halos by MPI. The lines
! under `#ifdef SALTPAN` are all that make it outlive a node. They take the place of its restart files.
!
!     mpifort -O2 -DSALTPAN $(saltpan flags --fortran) halos_mpi.F90 -o halos
!     saltpan run --restartable --mpi --ranks 8 -- ./halos 1024 100
program halos
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
#ifdef SALTPAN
  use saltpan
#endif
  implicit none

  integer, parameter :: sweeps_a_day = 10
  real(real64), allocatable :: t(:, :)
  integer(int64) :: n, lo, hi, i, j, digest
  integer :: rank, ranks, days, day, sweep
  character(20) :: word
#ifdef SALTPAN
  type(saltpan_pool) :: pool
  type(saltpan_team) :: team
  type(saltpan_array) :: plate
  type(saltpan_txn) :: txn
  real(real64), pointer :: saved(:, :)
  logical :: is_loaded = .false.
#endif

  if (command_argument_count() /= 2) error stop "usage: halos SIDE DAYS"
  call get_command_argument(1, word)
  read (word, *) n
  call get_command_argument(2, word)
  read (word, *) days

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  lo = n*rank/ranks + 1
  hi = n*(rank + 1)/ranks
  allocate (t(n, lo - 1:hi + 1), source=0.0_real64)
  do j = lo, hi
    t(2:n - 1, j) = mod(7*j, 11_int64)
  end do

#ifdef SALTPAN
  call saltpan_connect(pool)
  call saltpan_team_join(pool, team)
  call saltpan_create(pool, "halos/plate", "f8", [n, n], plate)
  call saltpan_declare_restartable(team)  ! One day passes only the plate to the next.
  call saltpan_steps(team, days)
#endif

  day = 0
  do
    day = day + 1
#ifdef SALTPAN
    if (.not. saltpan_next_step(team, day)) exit  ! After a restart, it skips the saved days.
#endif
    if (day > days) exit
#ifdef SALTPAN
    if (day > 1 .and. .not. is_loaded) call load_slab()
#endif
    do sweep = 1, sweeps_a_day
      call exchange_halos()
      t(2:n - 1, lo:hi) = 0.2_real64*(t(2:n - 1, lo:hi) + t(1:n - 2, lo:hi) + t(3:n, lo:hi) &
                                      + t(2:n - 1, lo - 1:hi - 1) + t(2:n - 1, lo + 1:hi + 1))
    end do
#ifdef SALTPAN
    call save_slab()
#endif
    if (day == days) then
      digest = iparity([((ishftc(transfer(t(i, j), digest), mod(i + j, 64_int64)), i=1, n), j=lo, hi)])
      call MPI_Allreduce(MPI_IN_PLACE, digest, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD)
      if (rank == 0) print "(a, z16.16)", "digest ", digest
    end if
  end do
  call MPI_Finalize()

contains

  subroutine exchange_halos()
    integer :: south, north
    south = merge(MPI_PROC_NULL, rank - 1, rank == 0)
    north = merge(MPI_PROC_NULL, rank + 1, rank == ranks - 1)
    call MPI_Sendrecv(t(:, hi), int(n), MPI_REAL8, north, 0, t(:, lo - 1), int(n), MPI_REAL8, south, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(t(:, lo), int(n), MPI_REAL8, south, 1, t(:, hi + 1), int(n), MPI_REAL8, north, 1, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

#ifdef SALTPAN
  subroutine load_slab()
    call saltpan_begin(pool, [saltpan_read(plate, lo, hi)], txn, batch=saltpan_step_id(team))
    call saltpan_view(txn, 1, saved)
    t(:, lo:hi) = saved
    call saltpan_end(txn)
  end subroutine

  subroutine save_slab()
    call saltpan_begin(pool, [saltpan_write(plate, lo, hi)], txn, batch=saltpan_step_id(team))
    call saltpan_view(txn, 1, saved)
    saved = t(:, lo:hi)
    call saltpan_end(txn)
    is_loaded = .true.
  end subroutine
#endif
end program
