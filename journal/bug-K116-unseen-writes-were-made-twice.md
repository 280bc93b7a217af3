# K116: writes that the library did not see were made twice

**Found by** an independent tester (a model).

**How it showed.** A child with its own environment, a static program and a bare `write` each left the lines `0 1 2 2 3`.

**Cause.** Only processes that had kept `LD_PRELOAD` were followed, and a restart only warned of an output that had grown.

**Fix.** In a step, `exec` and `posix_spawn` put the library back. A step that starts a static program, or opens an output to read and write, leaves a hint, and then a restart refuses an output that has grown. Files that only such programs write stay open. See [following files](following-files.md).

**Cost.** A read of the ELF header at each `exec` in a step.

**Tests.** `jobs/test_followed_files.py`.
