# CL79: a forked child died after a time of full flash

**Found by** an independent tester of [CL74](bug-CL74-forks-hold-stranded-temporaries.md)'s fix.

**How it shows.** A user's share of flash is full for a while after a fork. Later, in an empty pool, the child gets SIGBUS from an inherited temporary, or from a new small array that shares its view. It reads no wrong bytes.

**Cause.** A fork loses a stranded extent when its user is over the bound. It failed so before [CL70](bug-CL70-temporaries-on-full-flash.md) too, whose fix had mended it at the price of CL74.

**Fix.** When a stranded extent stops its user's writers and only forks have it, those forks fail as its writer did, and their programs are told. Their pagers take the bytes into files of their own.
A fork of a temporary still loses the extent if a second passes in which its user's excess does not fall, as when the child is suspended or has no disk. Otherwise it would stop all its user's writers.

**Test.** `test_a_child_outlives_a_time_of_full_flash`, in `tests/views/test_stranded_forks.py`.

**Cost.** Such a child keeps its later stores to that array in its file, and cannot pass the array to children of its own. A writer may wait a second longer. A child that is linked with `406616a7` takes nothing back until it stores.

**Since then** a child puts no new array in a view that it inherited, so its own arrays are safe (the case `own`). That costs it one more view.
