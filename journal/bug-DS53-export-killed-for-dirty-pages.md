# DS53: an export was killed for its own dirty pages

**Found by** the project's own test suite.

**How it showed.** On a crowded machine, `test_a_dataset_larger_than_memory_goes_in_and_out_within_the_cap` now and then lost its export to the OOM killer. The kernel's report showed 208 MiB
for the node, its cache and the program, 46 MiB of dirty file pages, and none being written back.

**Cause.** An export synced its files only at the end. [The budget](memory-budget.md) takes the pages of files for ones that the kernel can drop, so they have only the slack of 32 MiB.
Version 1 of cgroups does not slow a writer whose dirty pages fill that, and may kill it before they are written.

**Fix.** An export syncs each Zarr chunk, and a netCDF file after each tile. So it has at most one dirty for each job.

**Tests.** `test_files.py::an_export_writes_back_as_it_goes`.

**Cost.** One more sync for each chunk or tile. A job waits for the disk before it copies its next one.

**What is left.** Any program that writes files faster than its disk under a version 1 cap runs the same risk, unless it syncs as it goes. Eight runs of one that saved 300 MiB saw no kill. That is [CL45](bug-CL45-other-dirty-pages.md).
