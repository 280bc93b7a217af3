# Where NumPy's temporaries go

`x.std()` on a 2 GiB view allocates 2 GiB. Under a 256 MiB cap that kills the program, however small the view's window is
(hazard 9). NEP 49 lets us supply the allocator (`crates/saltpan-python/src/allocator.rs`). Three things had to be decided.

**Which arrays spill.** A size threshold alone is not enough: twenty temporaries of 20 MiB are each harmless and together
fatal. Spilling everything makes small arrays slow, and a spilled array cannot be handed to a system call. So arrays of 1 MiB
or more are counted, and get the heap until together they hold an eighth of the node's memory. Copies such as `temp[:]` have a
share of their own, three eighths of the *process's* limit. With one shared count, a program outside any cap that held a few
large copies would have spilled every later temporary. These shares were reasoned, not tuned.

**How it is switched on.** NumPy's switch is a context variable, which a new thread does not inherit: a thread pool working on
a view would get the default allocator. It also has to be unwound in order, which overlapping transactions in generators are
not. We put our functions inside the default handler instead, and they spill while any transaction with views is open in the
process. The price: an unrelated thread's large array may spill too.

**System calls.** For an unprivileged user the kernel does not wait for userfaultfd, so `np.save(view)` would raise `OSError`.
NumPy has a path that copies in small pieces, for files with no descriptor, but no hook to choose it for a plain ndarray, and a
view must be a plain ndarray. So `numpy.lib.format.write_array` is wrapped. If NumPy stops calling it, the result is an
`OSError`, not a wrong file. `np.fromfile` was worse, and returned zeros: see [audit.md](audit.md).

## Threads kept what they had freed

The count is of live arrays, but glibc keeps a freed one in the arena of its thread. Eight threads that took turns, with one
30 MiB temporary alive at a time, were killed on a stand-in. Eight with 16 MiB each held 146 MiB. `MALLOC_MMAP_THRESHOLD_`
cured it, which showed the cause, but would make every program's temporaries take fresh pages. So only worker threads hand
their pages back, and only when their arenas could keep over an eighth of the node (`arenas.rs`): 48 and 34 MiB now.
Copies such as `temp[:]` did the same, and go by an eighth of the process's limit.

**Left.** When the kernel kills a program for memory, its node can be killed a few milliseconds later, before the program's
pages are free: 2 of 6 such kills, on Linux 6.18. The pool takes it as any other loss. Making the node immune
(`oom_score_adj` of -1000) takes a privilege that users lack, and would turn a node's own overrun into a hang. It was not tried.

## What scikit-learn showed

The tutorial runs k-means on 307 MiB inside a 256 MiB node. Python with scikit-learn holds 135 MiB of that itself, so little
is left for windows: only about 600 of 5,000 blocks were fetched ahead. With one thread it works. With OpenMP's default of 32
threads, each walking several arrays, it did not end: every thread pushed out the others' blocks and fetched 1 MiB for each
few rows. The pager guaranteed progress by the instruction, which is not the same as useful progress.

The cure is the old one for thrashing, load control (`crates/saltpan-client/src/pager/turns.rs`): a thread that faults again
on one of its last four blocks needs a seat, there is one seat for every six slots, and a turn lasts up to a second.

| Threads | Pager | `KMeans.fit` | Flash read |
|---|---|---|---|
| 1 | without turns | 25 s | 5.0 GiB |
| 32 | without turns | stopped after more than 140 s | not known |
| 32 | with turns | 63 s | 7.5 GiB |

One run each, on 32 cores (AMD EPYC, virtio SSD) shared with other work at a load of 80 to 200, so trust the bytes more than
the times. To repeat: `OMP_NUM_THREADS=N pytest tests/documents/test_documents.py -k tutorial`.

## Outside transactions (0.2)

`open_dataset(..., engine="saltpan").mean("time")` was killed. The copy of the variable spilled, but xarray then made temporaries of
the same size with no transaction open, and those went to the heap. Now a connection installs a standing rule for the whole process.

- We first meant to tie the rule to the life of the `Pool` object. But `ds.load()` drops the last reference to it just before the
  arithmetic starts. So the rule keeps the newest connection open.
- The small share that applies under views would make any connected script spill arrays that fit with ease. The standing rule uses
  the share for copies instead, which follows the process's own limit.
- That share alone is too much for a stand-in: 96 MiB of arrays, an interpreter with xarray and the node do not fit in 256 MiB. So
  an array also spills if the process's private memory would pass five eighths of the limit. These fractions were reasoned, not tuned.
- Handing xarray the view itself would save the copy, but `ds["temp"] -= 273.15` would then fail for large variables only. It gets a
  view only when the variable is larger than the machine's memory, where a copy was a `MemoryError`.
