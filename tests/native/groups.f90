! The same dataset as groups.c leaves, made from Fortran.
program groups
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use saltpan
  implicit none
  type(saltpan_pool) :: pool
  type(saltpan_array) :: temp
  type(saltpan_txn) :: txn
  character(32) :: json
  integer :: stat, step

  call saltpan_connect(pool)
  call saltpan_create_group(pool, "ocean")
  call saltpan_create_group(pool, "ocean", stat=stat)
  if (stat /= saltpan_already_exists) error stop 1
  call saltpan_create_group(pool, "ocean", exist_ok=.true.)
  call saltpan_chmod(pool, "ocean", int(o"770"))
  call saltpan_chown(pool, "ocean")

  call saltpan_create(pool, "ocean/temp", "f4", [2_int64, 1_int64], temp)
  call saltpan_set_dims(pool, "ocean/temp", [character(8) :: "x", "y"])
  call saltpan_set_attr(pool, "ocean/temp", "units", "K")
  call saltpan_set_attr(pool, "ocean", "title", 'a "run"')
  call saltpan_set_attr(pool, "ocean", "gone", -1.5_real32)
  call saltpan_set_attr(pool, "ocean", "step", 30)
  call saltpan_set_attr(pool, "ocean", "dt", 0.1_real64)
  call saltpan_delete_attr(pool, "ocean", "gone")
  call saltpan_set_attr(pool, "ocean", "bad", (1.0, 2.0), stat)
  if (stat /= saltpan_bad_value) error stop 2
  call saltpan_get_attr(pool, "ocean", "step", json)
  read (json, *) step
  if (step /= 30) error stop 3
  call saltpan_get_attr(pool, "ocean", "title", json(:4), stat)
  if (stat /= saltpan_bad_value) error stop 4

  call saltpan_move(pool, "ocean", "sea")
  call saltpan_begin(pool, [saltpan_write(temp)], txn)
  call saltpan_copy_in(txn, 1, 0_int64, [3.0_real32, 4.0_real32], 8_int64)
  call saltpan_end(txn)

  call saltpan_create_group(pool, "old/a/b")
  call saltpan_delete(pool, "old", stat)
  if (stat /= saltpan_bad_value) error stop 5
  call saltpan_delete(pool, "old", recursive=.true.)
  call saltpan_close(temp)
  call saltpan_disconnect(pool)
end program
