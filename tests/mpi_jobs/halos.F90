! Halo exchanges from Fortran. They must leave a view, and a spilled array, as they leave a static one.
! Define MPIF_H, USE_MPI or USE_MPI_F08.
#ifdef USE_MPI_F08
#define HANDLE(kind) type(kind)
#else
#define HANDLE(kind) integer
#endif
program halos
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use saltpan
#ifdef USE_MPI_F08
  use mpi_f08
#elif defined USE_MPI
  use mpi
#endif
  implicit none
#ifdef MPIF_H
  include "mpif.h"
#endif
  integer, parameter :: nx = 16384, ny = 96, width = 64
  HANDLE(MPI_Comm) :: line
  HANDLE(MPI_Datatype) :: face
  integer :: rank, ranks, left, right, error, i, j, nth
  character(len=256) :: dir, name
  type(saltpan_pool) :: pool
  type(saltpan_array) :: array
  type(saltpan_txn) :: txn
  real(real64), save :: expected(nx, ny)
  real(real64), pointer, contiguous :: x(:, :)
  real(real64), pointer :: view(:, :)

  call MPI_Init(error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call MPI_Cart_create(MPI_COMM_WORLD, 1, [ranks], [.false.], .false., line, error)
  call MPI_Comm_rank(line, rank, error)
  call MPI_Cart_shift(line, 0, 1, left, right, error)
  call MPI_Type_vector(ny, width, nx, MPI_DOUBLE_PRECISION, face, error)
  call MPI_Type_commit(face, error)

  call get_environment_variable("SALTPAN_POOL", dir)
  call get_command_argument(1, name)
  call saltpan_connect(pool, dir=trim(dir), node=rank)
  call saltpan_create(pool, trim(name)//"/"//achar(48 + rank), "f8", int([nx, ny], int64), array)

  do nth = 1, 5
    do concurrent (i = 1:nx, j = 1:ny)
      expected(i, j) = (rank + 1) * 1d8 + j * 1d5 + i
    end do
    call saltpan_begin(pool, [saltpan_write(array)], txn)
    call saltpan_view(txn, 1, view)
    view = expected
    call saltpan_end(txn)
    allocate (x, source=expected)
    call exchange(expected)

    call exchange(x)
    if (any(x /= expected)) error stop "a spilled array is wrong"
    deallocate (x)

    call saltpan_begin(pool, [saltpan_update(array)], txn)
    call saltpan_view(txn, 1, view)
    call exchange(view)
    call saltpan_end(txn)
    call saltpan_begin(pool, [saltpan_read(array)], txn)
    call saltpan_view(txn, 1, view)
    if (any(view /= expected)) error stop "a view is wrong"
    call saltpan_release(txn)
  end do
  call MPI_Type_free(face, error)
  call MPI_Comm_free(line, error)
  call MPI_Finalize(error)

contains

  subroutine exchange(u)
    real(real64), asynchronous :: u(nx, ny)
    HANDLE(MPI_Request) :: requests(4)
    HANDLE(MPI_Win) :: window
    integer :: step

    select case (nth)
    case (1)
      call MPI_Irecv(u(1, 1), nx, MPI_DOUBLE_PRECISION, left, 0, line, requests(1), error)
      call MPI_Irecv(u(1, ny), nx, MPI_DOUBLE_PRECISION, right, 0, line, requests(2), error)
      call MPI_Isend(u(1, 2), nx, MPI_DOUBLE_PRECISION, left, 0, line, requests(3), error)
      call MPI_Isend(u(1, ny - 1), nx, MPI_DOUBLE_PRECISION, right, 0, line, requests(4), error)
      call MPI_Wait(requests(2), MPI_STATUS_IGNORE, error)
      u(5, ny) = -1
      call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, error)
    case (2)
      call MPI_Recv_init(u(1, 1), 1, face, left, 0, line, requests(1), error)
      call MPI_Send_init(u(width + 1, 1), 1, face, right, 0, line, requests(2), error)
      do step = 1, 3
        call MPI_Startall(2, requests, error)
        call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
        u(width + 1, :) = u(width + 1, :) + u(1, :)
      end do
      call MPI_Request_free(requests(1), error)
      call MPI_Request_free(requests(2), error)
    case (3)
      call MPI_Neighbor_alltoall(u(1, 10), nx, MPI_DOUBLE_PRECISION, &
                                 u(1, 20), nx, MPI_DOUBLE_PRECISION, line, error)
      call MPI_Allreduce(MPI_IN_PLACE, u(1, 30), 60 * nx, MPI_DOUBLE_PRECISION, MPI_SUM, line, error)
    case (4)
      call MPI_Win_create(u, int(8 * nx * ny, MPI_ADDRESS_KIND), 8, MPI_INFO_NULL, line, window, error)
      call MPI_Win_fence(0, window, error)
      call MPI_Get(u(1, 1), 1, face, left, 1000_MPI_ADDRESS_KIND, 1, face, window, error)
      call MPI_Put(u(2001, 1), 1, face, right, 3000_MPI_ADDRESS_KIND, 1, face, window, error)
      call MPI_Win_fence(0, window, error)
      call MPI_Win_free(window, error)
    case (5) ! Sections with a stride, which the compiler copies or the library describes.
      call MPI_Sendrecv(u(1:width, :), width * ny, MPI_DOUBLE_PRECISION, right, 0, &
                        u(nx - width + 1:, :), width * ny, MPI_DOUBLE_PRECISION, left, 0, &
                        line, MPI_STATUS_IGNORE, error)
    end select
  end subroutine
end program
