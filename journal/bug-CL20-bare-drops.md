# CL20: without userfaultfd, a bare drop left a spill's old bytes

**Found by** the trials in [dropped-pages](dropped-pages.md).

**How it showed.** With `SALTPAN_SPILL=always`, which an error advised, a bare `MADV_DONTNEED` succeeded and the page kept its bytes.

**Cause.** Such a spill is shared memory, and nothing reports the call. See [dropped-pages](dropped-pages.md).

**Fix.** Those spills lie in a zone of addresses, and a seccomp filter answers `EINVAL` to every advice that drops pages there (`client/trap/advice_filter.rs`). Where no filter can be had, nothing spills. The error no longer advises the setting.

**Tests.** `tests/views/test_bare_calls.py`.

**Cost.** Such a process takes `no_new_privs`, and a spill has 15 TiB at most. The filter outlasts `exec`, so a descendant that maps memory between 65 and 80 TiB cannot drop it. The kernel gives those addresses out only after tens of TiB of others.

| Option | Why not |
|---|---|
| Remove the setting | Containers that forbid `userfaultfd` could not spill at all. |
| A filter for each spill's own addresses | Filters cannot be removed, and a descendant's heap would get the same addresses. |
| Refuse the advice everywhere | Every allocator needs it. |

A drop through `io_uring` passes any filter. That is [CL85](bug-CL85-guards.md)'s remainder.
