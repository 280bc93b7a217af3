# SCI6: a restart forgot locked arrays and netCDF attributes

**Found by** an independent tester (a model).

**How it showed.** Steps unlocked a read-only array of over 64 KiB to add to it, or changed an attribute of a netCDF dataset in memory. One crash gave 136 for 220.

**Cause.** A read-only array was believed to stay so. Of a dataset in memory, only one group's variables were digested.

**Fix.** An array that could be unlocked is hashed, up to 256 MiB or a sixteenth of the process's memory. A dataset's attributes, dimensions and groups are digested. Larger arrays stay open. See [what the check cannot see](what-the-check-cannot-see.md).

**Cost.** Such an array is hashed at each save, unless `team.transient` names it.

**Tests.** `jobs/test_handles.py`, with an expected failure for the largest arrays.
