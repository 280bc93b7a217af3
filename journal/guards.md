# A process that spills is refused guards

`MADV_GUARD_INSTALL` drops a page's bytes, and the kernel tells nobody. If the page was evicted, its old bytes came back where zeros were due (CL85).
[The first trial](trial-of-memory.md) looked for a way to notice the guard, and left the fault open. This time we asked what can make the call fail.

| Option | Complete? | Cost |
|---|---|---|
| A write-protection marker in each evicted page | No. We had called it a cure, and that was wrong: moving a page out and marking it are two calls, and so are reading the marker and filling the page. A guard can come and go between either pair. | 2 MiB of page tables for each GiB |
| The flag `gu` of `smaps`, read cheaply by moving one empty page to the lowest address, so that its mapping is listed first. Reasoned, not built. | No. It needs a missing page, so it can be read before a block is filled, and not after. The first kernels with guards lack the flag, to our knowledge. | Four system calls for each block or piece that returns |
| `mlock` | No: the limit is 8 MiB | |
| No spills on Linux 6.13 or later | Yes | Every program with a large temporary fails |
| **A seccomp filter, from the first spill on** | For `madvise` and `process_madvise` | `no_new_privs`; no guards in the process's other memory either |

We chose the filter. It answers `EINVAL`, as every kernel before 6.13 does, so a program that uses guards already has a way to do without. It is eleven instructions, and keeps no state:
before each spill, a guard of no bytes tells whether the call is still offered. A program that fits in memory never spills, so it never gets the filter.

The price is that a set-user-id program which is started after a spill gains no privilege. It fails aloud, and `SALTPAN_SPILL=always` leaves the filter out.
A filter that looked at the address would spare other memory, but filters cannot be changed or removed, and spills come and go anywhere.

No filter sees `IORING_OP_MADVISE`. Only forbidding `io_uring` would stop that, and not on a ring that the kernel already polls. The guide puts it outside the contract.
