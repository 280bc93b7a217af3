# DS15: Dask workers with threads crashed in an import

**Found by** the independent review of `817c83f`.

**Seen.** `KilledWorker`, SIGSEGV or SIGBUS.

**Cause.** libnetcdf is not thread-safe, and only reads and writes of values held its lock.

**Fix.** Opening, describing, laying out and closing a file hold it too.

**Tests.** `test_datasets.py`: `files_are_imported_by_dask_workers_that_have_threads`.

**Cost.** A process opens one file at a time.
