! Fills an ocean field that need not fit in memory, takes its mean profile with whole-array
! expressions, and appends that to a shared log. Any number of these can append at once.
!
!     gfortran -O2 $(saltpan flags --fortran) profile.f90 -o profile
!     saltpan exec --node 0 -- ./profile
program profile
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use saltpan
  implicit none

  integer(int64), parameter :: nx = 1024, ny = 1024, nz = 80
  type(saltpan_pool) :: pool
  type(saltpan_array) :: temperature, profiles
  type(saltpan_txn) :: txn
  real(real32), pointer :: t(:, :, :)
  real(real64), pointer :: means(:, :)
  integer(int64), allocatable :: place(:)
  integer(int64) :: j, k

  call saltpan_connect(pool)
  call saltpan_create(pool, "profile/temperature", "f4", [nx, ny, nz], temperature, exist_ok=.true.)
  call saltpan_create(pool, "profile/means", "f8", [nz, 0_int64], profiles, exist_ok=.true.)

  call saltpan_begin(pool, [saltpan_write(temperature)], txn)
  call saltpan_view(txn, 1, t)
  do k = 1, nz
    do j = 1, ny
      t(:, j, k) = real(nz - k) / 4 + real(j) / ny
    end do
  end do
  call saltpan_end(txn)

  ! Only every eighth latitude is declared, so only those are fetched.
  call saltpan_begin(pool, [saltpan_narrow(saltpan_read(temperature), dim=2, step=8_int64), &
                            saltpan_append(profiles, 1_int64)], txn)
  call saltpan_view(txn, 1, t)
  call saltpan_view(txn, 2, means)
  do k = 1, nz
    means(k, 1) = sum(real(t(:, :, k), real64)) / size(t(:, :, k))
  end do
  call saltpan_commit(txn, appended_at=place)
  print "(a, i0, 2(a, f8.4))", "profile ", place(1), ": surface", means(1, 1), ", floor", means(nz, 1)
  call saltpan_release(txn)

  call saltpan_close(temperature)
  call saltpan_close(profiles)
  call saltpan_disconnect(pool)
end program
