# How is every MPI call made right on a view?

[The first wrappers](system-calls-on-views.md) covered 23 calls, and we wrote that the rest "work if they copy in user space, and
otherwise fail loudly". That was wrong. MPICH drops the `EFAULT` of `process_vm_readv` on some paths, so a job committed zeros.

We wrote 16 exchanges, ran each on ordinary memory and on a view, and compared the results: three ranks, as an unprivileged user.

| At `8be4673` | MPICH 5.0 | Open MPI 4.1 |
|---|---|---|
| Silently wrong | receives from `MPI_PROC_NULL` (2), neighbourhood collectives (2), `MPI_Iallreduce` | receives from `MPI_PROC_NULL` (2) |
| Aborted or hung | persistent requests (2), vectors, a transpose | none; it prints the error and falls back |

Two more, with a window and with a buffered send, had mistakes of their own in that run, and are not counted.

## The rule: MPI never sees a view's address

| Option | Why not, or why |
|---|---|
| Only turn off the transports that reach into a peer | It cures one machine. A network card also reaches in, and cannot be turned off. |
| Pin every buffer | No copy, but a message or a column's array may be larger than memory. Kept for windows, which peers reach at any time. |
| Wrap the calls that people report | That was the first design. |
| **Mirror the buffers of every call** | It does not depend on the transport, so one machine can test it. |

`mpi/calls.rs` lists each call with the standard's names for its parameters, and `mpi/signature.rs` derives the rest from those names:
`recvcounts` with `rdispls` is a list, `root` makes a buffer matter at one rank, `_init` makes it persistent. A buffer that no rule covers
stops the program. A test compares the list with the header of each library.

**Datatypes with gaps** were passed on untouched. A mirror with the same gaps is simple, but a face of a 3-D array touches every page, so four
halos would take four arrays. So the mirror is packed, and MPI gets a datatype of the same size without gaps, which keeps every count and
status as it was. Reductions and files need the real type, and get a mirror with gaps.

**Only the bytes that MPI changed are stored**, found against a twin of the mirror. We first meant to skip `MPI_PROC_NULL`. But programs also
set a wall while its receive is pending, and give counts that overlap the next buffer. The standard forbids both, and both work without saltpan.

**Without `saltpan exec`,** NumPy's arrays still spill and views still reach MPI. Refusing to connect would break jobs that use MPI only for
barriers. So the client loads the library itself, and that repoints the MPI entries in the offset tables of what is loaded, as LLNL's GOTCHA does. It does so again when a view is
opened after more libraries were loaded: Open MPI makes itself global, so a later module would bind to it first. The same code
clears the weak references by which mpi4py asks whether a call exists, which replaced our own emulation of the calls with 64-bit counts.

**The C library's streams** call the kernel through two entries in glibc's tables. Replacing those, instead of wrapping `fread` and `fwrite`, also
mended `fputs`, `fprintf` and `setvbuf`. A `write` to a regular file is one call again, or first takes its place in the file with one `lseek`.

## What mpi4py's suite found

Its 824 tests that use arrays run with those arrays, and their windows, carved out of a view or a spill. They are tiny, so they would pass on resident pages with no
wrappers at all. A spy, generated from the library's header, therefore stands behind our library and aborts if it is given a view.

| Library | Pass | Skipped by the suite |
|---|--:|--:|
| MPICH 5.0.2 | 788 | 36 |
| MPICH 4.0.2 | 758 | 66 |
| Open MPI 4.1.4 | 614 | 209, mostly calls of MPI 4 |

One more test crashes Open MPI without saltpan too, and is left out there. Our own 16 exchanges had passed, and the suite still found three bugs:

- We asked `MPI_Request_get_status` which persistent requests were complete. MPICH then takes them for inactive, and the next `MPI_Waitany` skips them.
  We now read the answer from the call's own results.
- MPICH 4 does a persistent gather's local copy at `MPI_Gather_init`, not at `MPI_Start`. Mirrors are now loaded at both.
- MPICH 4 cannot pack from `MPI_BOTTOM`.

## Turning single copy off is not free

It remains as a second defence, for a static MPI library, and lets a window be larger than memory on a machine without RDMA.

We first turned it off in UCX too, with `UCX_TLS=^cma`. One run of the suite then hung in `MPI_Finalize`. A plain C program without saltpan showed why:
UCX falls back on TCP within the machine, and MPICH 4.0 then hung in 10 runs of 25 and took 52 to 95 ms for what took 12 to 24. That setting is gone.

Two ranks exchange a message, on a quiet AMD EPYC: medians of [three runs](../bench/results/mpi-messages.txt) of `bench/mpi_messages.py`, in
microseconds, for MPICH 5.0 / Open MPI 4.1.

| | 1 KiB | 32 KiB | 1 MiB | 8 MiB | A column of 16 KiB |
|---|--:|--:|--:|--:|--:|
| Without saltpan | 4.4 / 3.2 | 12 / 8 | 106 / 71 | 590 / 460 | 421 / 18 |
| Ordinary memory, single copy on | 4.3 / 3.2 | 12 / 9 | 76 / 79 | 470 / 530 | 413 / 18 |
| Ordinary memory, as `saltpan exec` leaves it | 4.4 / 3.2 | 19 / 13 | **386 / 279** | **3,100 / 2,700** | 53 / 20 |
| A view | 5.9 / 4.8 | 26 / 20 | 582 / 500 | 6,400 / 5,700 | 57 / 44 |

So the wrappers cost a program that fits nothing, but the setting makes its large messages within a machine four to six times slower.
**A program that does little else misses the goal of 1.2 times.** We kept the setting, since without it a window over a slab larger than memory
stops the program, and one variable undoes it. Where there is an RDMA device such a window stops anyway, so there it should probably be
dropped; we had no such machine to try.

A mirror was at first a new mapping each time, and 1 MiB took 3,600 µs, nearly all in page faults (on a busy machine). A few are now kept.
