# CL75: each temporary that goes to a file takes a descriptor

**Found by** an independent tester of the fix of [CL70](bug-CL70-temporaries-on-full-flash.md).

**How it shows.** With the usual `ulimit -n` of 1024 and full flash, a program with 1,600 sparse arrays of 17 MiB is killed, although the disk of `TMPDIR` has room. With a limit of 4096 it reads them all back.
The message says "Too many open files", but may advise checking `vm.max_map_count` and `ulimit -v`, which do not help. No wrong bytes are shown, and nothing that was committed is lost. Before CL70 such a program died at any limit.

**Cause.** Each view has its own file for the stores that its node would not take, and the pager keeps it open. When no more can be opened, the stores are discarded.
An array of over 16 MiB has a view to itself. Smaller ones share views, but leave one that has failed: 2,000 rows of 1 MiB took about 210 files.

**Why it is open.** No fix was tried. It needs one file for each pager, with places handed out to views and holes punched when a view ends.
A mistake there would show one array's bytes in another, which is worse than this bug.

**Test.** `test_more_temporaries_than_descriptors_are_read_back`, in `tests/transactions/test_write_path.py`, which is expected to fail.

## Fixed since

**Fix.** A pager's views share one file. A view reads only places that it has written itself, so reusing a place shows nobody another's bytes.

**Tests.** The one above, and `views_that_share_a_file_see_only_their_own_bytes`.

**Cost.** An error of that disk now fails every view that has bytes in the file.
