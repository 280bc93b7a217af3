# CL71: an `mprotect` during an eviction was lost in silence (narrowed; the rest is CL51)

**How it showed.** Now and then, the case `evicted-user-new` of `test_mprotect_behind_the_librarys_back_lasts_or_stops_the_program` stored to its read-only page, got no signal, and was not stopped.
On five busy cores that was 19 runs of 1,020, and 5 of 1,020 with faults by signal.

**Found by** a run of CI.

**Cause.** The program writes 4 MiB and then protects a page of the first. A sweep keeps 2 MiB behind it, so the pager evicts that block at about the same moment. A trace of a failing run shows the order:
the pager asks for the rights, the program's `mprotect` succeeds, and the pager replaces the mapping. That is the gap which [CL51](bug-CL51-mprotect-does-not-last.md) leaves, but it was far wider than it had to be.
With userfaultfd the pager asked first, and then made, registered and opened the new mapping. Those are six system calls, each of which takes the lock that `mprotect` waits for.

**Fix.** The pager prepares the new mapping first, and asks last (`client/trap/span.rs`). It does likewise for a private copy with faults by signal, which has no test of its own.
The old case then failed in 1 run of 2,040. With faults by signal an eviction had nothing to prepare, and it failed in 5 of 2,040.

**What is left** is in CL51's entry of the known issues. The question and the replacement are two system calls, and another thread's `mprotect` can run between them. Neighbouring blocks that are mapped together share one question.
To close the gap, one call must replace a mapping and either keep its rights or report them. In a small C program, 10,000 calls of `mprotect`, as many stores and as many `mmap`s raced each of these ways:

| Way | Protections lost | Why it was not kept |
|---|---|---|
| Ask, then replace, as now | 1,859 | |
| Move the old mapping away, and ask about it there | 0 | It leaves a hole for a moment. 604 ordinary stores got SIGSEGV, and 3,334 `mmap`s were given the hole's addresses. |
| Likewise with `MREMAP_DONTUNMAP`, which leaves no hole | 3,862 | What stays behind must still be replaced, and takes the `mprotect` with it. |
| `remap_file_pages`, which keeps the rights | 0 | It only goes from one part of a shared file to another part of the same, and the result is not registered with the userfaultfd. So it cannot make addresses trap, nor map a block where they do. Spans would have to be one file throughout, without private copies. |

Nor can the pager hold the call off: `mseal` stops its own calls too, and [catching system calls harms ordinary programs](dropped-pages.md).
To evict only while a thread waits in a fault would hide the gap from a program with one thread, but not from any other. That was not built.

**Tests.** New cases of the same test make the call on the pager's own thread, at a fixed point of the eviction. `preparing-user-new` failed 102 times of 102 without the fix.
The `before` cases make it just before the question, and must be stopped. The `after` cases make it just after, and are expected to fail.
The `evicted` cases, and one of another test that raced an eviction too, [were replaced](loosened-tests.md#two-tests-that-raced-an-eviction).

**Cost.** None: the same calls are made in another order.
