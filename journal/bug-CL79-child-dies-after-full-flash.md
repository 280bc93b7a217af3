# CL79: a forked child dies after a time of full flash (open)

**Found by** an independent tester of [CL74](bug-CL74-forks-hold-stranded-temporaries.md)'s fix.

**How it shows.** A user's share of flash is full for a while after a fork. Later, in an empty pool, the child gets SIGBUS from an inherited temporary, or from a new small array that shares its view. It reads no wrong bytes.

**Cause.** A fork loses a stranded extent when its user is over the bound. It failed so before [CL70](bug-CL70-temporaries-on-full-flash.md) too, whose fix had mended it at the price of CL74.

**Why it is open.** CL74's fix is kept, since without it idle workers stop all of their user's writers. To have both, forks must take stranded extents into files of their own. That was not built.

**Test.** `test_a_child_outlives_a_time_of_full_flash`, in `tests/views/test_stranded_forks.py`, is expected to fail.

**Since then** a child puts no new array in a view that it inherited, so its own arrays are safe (the case `own`). That costs it one more view. The inherited ones can still be lost.
