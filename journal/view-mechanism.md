# How a flat view gets and loses its blocks

A view is one span of addresses, of which a few blocks are mapped at a time. It must work for an
unprivileged user on RHEL 9 (no `UFFDIO_MOVE`, no poison, no write-protection of shared memory),
and no thread may ever read zeros where the array has data. The code is `saltpan-client/src/trap`.

## Bringing a block in: map, not copy

`cargo run --release -p saltpan-client --example mechanisms` has both ways. One thread sums 2 GiB
that is already in shared memory, faulting on every block. Quiet 32-core EPYC virtual machine,
medians of 18 rounds in GB/s (all in `bench/results/view-mechanisms.txt`); a plain array gave 12.2.

| Block | `UFFDIO_COPY` | Mapping the shared slot |
|---|---|---|
| 64 KiB | 0.5 | 0.45 |
| 256 KiB | 1.2 | 1.3 |
| 1 MiB | 1.75 | 2.75 |
| 2 MiB | 1.75 | 2.8 |
| 4 MiB | 1.8 | 3.7 |

At 1 MiB mapping won every round. It also holds each byte once where copying holds it twice, which
matters more than the speed under a 256 MiB cap. Sweeps are never copied. Other orders of access are, in small pieces: see
[any-order.md](any-order.md).

Both are under half of the 6 to 7 GB/s that the design's first trial saw for mapping from a signal
handler. The 64 KiB row shows why: a fault costs over 100 µs whatever is in it, mostly in waking
threads. So the pager avoids faults (see [view-window.md](view-window.md)) and wakes a thread before
it fills in the page tables. The gain from that last step is not measured: the machine was too busy.

**Block size: 1 MiB.** Below it the fault dominates. 2 MiB gains nothing, and 4 MiB gains a third
in this worst case, but the least window (four blocks, for one instruction) and a stencil's dozen
streams on a node would then take most of a stand-in's memory.

## Taking a block out: the hard part

With copying, `MADV_DONTNEED` makes a block trap again in one step. A mapped slot has to be replaced,
and each obvious way has a bad instant:

| Way | What another thread can see |
|---|---|
| `mmap` anonymous memory over it, then register that | Zeros. Tried on purpose: all three reading threads of `hazard_1_no_store_is_lost…` read 0 within 5 s. |
| `mmap` with no rights, register, `mprotect` | SIGSEGV, unless we own that handler; Python, MPI and Fortran runtimes take it. Not built. |
| Register the slot for minor faults, then `MADV_DONTNEED` | Nothing wrong, but the mapping stays, and a sweep runs into `vm.max_map_count`. Not built. |
| **Register a fresh mapping elsewhere, and `mremap` it over the block** | Nothing: the move is one step. |

The registration survives the move only with `UFFD_FEATURE_EVENT_REMAP`, and then `mremap` waits
until somebody reads the event. That is why there are two threads: a listener that only reads the
userfaultfd, and a pager that does the work. The fresh mapping is registered before it is given any
rights, or `mlockall` would fill it with zeros first.

The replacement covers the whole gap around the block, up to 1 GiB, because Linux frees a page table
only when all of it is unmapped at once. Replacing just the block, touching 500 places of a 60 TB
view grew the page tables from 100 KiB to 5,504 KiB; the test now holds the growth under 500 KiB.

That test later failed once, at exactly 500. It had always been near: a 60 TB view also has 110 tables one level further
up, and all of those stayed. Replacing 512 GiB at once in such views cured only the fallback. `mremap` makes a table at the
target for each that it finds at the source, and the fresh mapping lay beside others. With a margin around it, the growth is 44
to 64 KiB in 24 runs of each mechanism.

## The fallback: a SIGSEGV handler

Where userfaultfd is forbidden (or with `SALTPAN_FAULTS=signal`) absent blocks have no rights, and a
handler passes the address to the same listener through a list and a futex. Every view test runs under both.

It is not the slower one: it needs no remap event, and swept 64 MiB from the node's cache at
3.95 GB/s against 2.56 (`examples/rates.rs`, one run each on a machine with a load of 45, so only a
hint). It is still the fallback, because a program that installs its own SIGSEGV handler while it
uses a view, or blocks the signal, needs [the preloaded library's help](bug-CL11-the-fallback.md).

The handler also sees stores to read-only views, and cannot portably tell them from loads. A second
fault at the same address on the same mapping is taken for one. The first version did not ask for
the same *view*: temporaries reuse addresses, and a benchmark that made a hundred was killed.

## Finding what changed

An update view stores only the pages that changed. Write-protection would cost a fault for each page
and is missing on RHEL 9, so pages are hashed (XXH3, 128 bits, random seed) when loaded and again
after the program has lost access. A write-only block is only checked for being all zeros.

## Fork

`MADV_DONTFORK` keeps a child from reading zeros through the view, but leaves a hole where its next
allocation can land, and then the old pointer reads zeros after all. A fork handler therefore fences
those addresses off, and closes the child's copies of the socket. The first test for this relied on
`malloc` to fill the hole and passed without the fence; it now maps at the view's address. Since 0.2 the child then takes
the views over: see [views-and-the-process.md](views-and-the-process.md).

## Small views

Up to 256 KiB a view is a private copy: no faults, no pager, and its store travels with the commit,
so a small write is two round trips to the node. Up to 8 MiB it is mapped before it is returned, so
that system calls work on it.

## A limit

With 47-bit addresses a position-independent executable sits two thirds of the way up, so the largest
free run is about 90 TB. One 60 TB view fits and two do not: the first must be dropped, and the error
says so.

## Pages that were counted twice

The pager reads and clears a workspace slot through a mapping of its own, beside the view's. The cgroup charges such a
page once, but the resident size counts it twice: a program with 270 spilled temporaries showed 270 to 289 MiB while
it and its node together used at most 219. A scheduler that polls the resident size would kill it. Once a program
holds more than a sixth of the node's slots, the pager's own page tables are emptied after each use, and the same
program shows 175 to 193 MiB. Below that they are kept, so that a stream does not pay for it. The sixth is not tuned.
