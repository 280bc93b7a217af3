# SCI5: a restart forgot shared windows, figures and tables

**Found by** an independent tester (a model).

**How it showed.** Steps added to an array over an MPI window, to a Matplotlib axes, or to an SQLite table in memory. One crash gave 136 for 220, or 4 curves for 10.

**Cause.** As SCI7. An array over the memory of such a module was also taken by its identity.

**Fix.** Their contents are digested. Only an array over the pool's own memory is taken by its identity. See [what the check cannot see](what-the-check-cannot-see.md).

**Cost.** A figure or window that steps reuse as a work buffer must be named in `team.transient`.

**Tests.** `jobs/test_handles.py`.
