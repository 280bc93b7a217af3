# CL85: a guard left a spill's old bytes (fixed)

**Found by** a model that [tried to break spills](trial-of-memory.md).

**How it showed.** With `SALTPAN_SPILL=always`, a guard was put on an evicted page and removed, and the page came back with its bytes.

**Cause.** That setting left out [the filter](guards.md).

**Fix.** Every process that spills takes the filter.

**Tests.** `test_a_guard_that_is_removed_leaves_no_old_bytes`, and for the remainder `test_advice_through_io_uring_leaves_no_old_bytes`, which was expected to fail.

**Cost.** A program that runs set-user-id programs after a large allocation needs `SALTPAN_HEAP=all`.

**What is left.** `IORING_OP_MADVISE` passes no filter, and the kernel sends no event for a guard. A fix must notice the guard or make it fail.

| Way | Why it does not serve |
|---|---|
| Notice it by a marker, or by `smaps` | Each leaves a gap in which a guard can come and go: see [guards](guards.md). |
| Lock the spill, so that the call fails | A user may lock 8 MiB. |
| Refuse `io_uring_setup` and `io_uring_enter` after the first spill | It stops every program that does its I/O so, and misses a ring that the kernel polls. |
| Refuse `io_uring_setup`, and do not spill in a process that has a ring | This would close it, but for rings without a descriptor. It breaks programs that follow the guide, which has them pin a view for `io_uring`. The filter outlasts `exec`, so it would reach all their descendants too. |
| Refuse only `IORING_OP_MADVISE`, by `IORING_REGISTER_BPF_FILTER` on the open rings and the spilling thread | Built, and removed. Our Linux 7.3 answered `EINVAL` to every such registration, also from a C program of ten lines, and we did not find out why. Even so it would miss rings that older threads make later, and kernels that have guards but no such filters. |

So we know of no fix that keeps `io_uring` for programs that spill.

## The rule that ended it: a process spills or uses `io_uring`

We gave up keeping both. At its first spill, a process with a ring's descriptor or a polling thread (`iou-sqp`) is refused the spill, and told of `SALTPAN_IO_URING=1`. Any other takes a filter that answers
`ENOSYS` to all three calls, and then looks again, for a ring that another thread made meanwhile.

| Choice | Why |
|---|---|
| All three calls, not only `io_uring_setup` | A registered ring has no descriptor, and goes on working. Now its next call fails. |
| The look comes before the filter | A program that has a ring keeps it, and loses only an allocation that would not have fitted without saltpan either. |
| `ENOSYS` | It is what a kernel without `io_uring` says, for which libraries have a fallback. |
| Only where a drop could go unreported | With `userfaultfd` before Linux 6.13 there are no guards, so a ring is harmless and no filter is taken. |
| Not by the kernel's worker threads | One of them may outlive a ring that has been closed. |

The same rule ends `MADV_DONTNEED` through a ring under `SALTPAN_SPILL=always` with no `userfaultfd`. The cost is that children inherit the filter, and that a library which keeps a ring unasked, as an event loop may, stops spills until the variable is set.
Tests: `advice_through_io_uring_leaves_no_old_bytes` and `a_process_spills_or_uses_io_uring`, in `tests/views/test_bare_calls.py`.
