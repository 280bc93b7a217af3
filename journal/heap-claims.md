# Spilling only what would break the cap

**Problem.** Spilling had two mechanisms, NumPy's and `malloc`'s, with three fixed shares between them, each counted by the process. A share
is too small for one program and too large for four. With 64 MiB of idle buffers, the table of a `dict` went to a view, on a node with
room for it. Four workers, each within its share, were killed together. Nothing knew how much memory there really was, except the node.

## Options

| | Why not, or why |
|---|---|
| Larger shares | They move the cliff, and kill more workers. Not built. |
| Each process reads its cgroup | The kernel counts a page when it is written. Ranks that allocate at one moment all see the same room. Writing the pages at once would cure that, but would spoil sparse arrays and first-touch placement. Not built. |
| A counter in shared memory | Any user could corrupt it, and the cache would still have to notice by polling. Not built. |
| Spill later, when memory runs out, as swap does | The only design that needs no guess. But by then the array may be in a `read` on another thread, or registered with a network card, and taking its pages away would give wrong answers in silence. Not built. |
| **Ask the node** | Built. |

## Claims

Before a process grows, it *claims* its whole private memory: what is resident, plus the pages of its large allocations that `mincore` says are
missing, plus the new one. The node counts each claim, less that process's resident size, as memory in use. So an allocation is counted once,
however much of it has been written. The thread that sizes the cache decides claims one at a time, and answers once the cache and the
windows have made way. The limit is the tightest that the process is under: the node's budget, a job's own cgroup, or the machine.

A grant comes with some spare. Allocating uses that up and freeing gives none back, since glibc may keep the memory; then the process
measures itself again, and asks only if it has grown. Every 200 ms it gives back what it did not need. A steady loop sends no messages.

Since the cache now shrinks first, a connected program on a stand-in gets its huge pages back, which `saltpan exec` had turned off.

## Programs that fit

`python bench/fits.py` gives each program's time with saltpan ÷ without; 1.2 was asked. The machine (32 cores, AMD EPYC) was busy, at a load of 30 to 90,
and a ratio moved by 0.3 or more from run to run. So the tests check the cause instead: that these programs spill nothing.

| On a node of 256 MiB | Shares, one run | Claims, three sets of runs |
|---|--:|--:|
| A `dict` of a million keys beside four idle arrays; idle buffers | 1.39; 1.26 | 1.17, 1.30, 1.20; 0.95, 1.07, 0.87 |
| A 16 MiB array in each step, under a view | 1.24 | 0.96, 0.42, 1.10 |
| A 16 MiB buffer of `malloc` in each step | 7.7 | 1.28, 1.06, 1.32 |
| A 64 MiB array in each step | 3.3 | 0.79, 0.86, 0.80 |
| `Pool(8)` over 1,500 arrays made under a view (4 GiB) | over 4 | 0.91, not run, 1.01 |

The third row looked like a real cost. But its 800 steps take the same page faults with saltpan as without, wait at most three times, and spend
35 µs more each in the kernel, of 1,200. The report of 25 s for the `dict` was not reproduced with these keys.

## Programs that do not

`python bench/advection.py 12` advects months of 33 MB with `np.roll`. It wrote 6.2 and 7.2 times its input to flash, with three and four temporaries
alive. Now it writes 2.2 to 2.3, and 4.0 to 5.0; the result itself is 1.3 of that. Python, the node and the windows leave room for two or three months.

These are not the heap's to cure. `eofs` and `singular_values` read and write about the same with `SALTPAN_HEAP=0`, which spills everything.

| Program | What holds it back |
|---|---|
| `sklearn.eofs` is still killed with the default threads | Its imports take 99 MiB, the buffers of OpenBLAS's 32 threads 135 (measured in RAM), and the node 40. Those buffers are mapped before the program connects. With four threads it was alive after 45 s. Setting that for the user would slow every program that fits, and no real node has 8 MiB for each core. |
| `scipy.singular_values` was not killed in four runs, nor did it finish | It had read its input 44 times in 200 s, and written nothing. |
| The campaign's clustering, 512 MiB: over 150 s, and Dask 72 | Each of 30 sweeps reads 2 GiB of temporaries from one node's flash, and writes 0.5: half for the sweep, half for comparing and copying its labels. That is 75 GiB, at 4 to 5 s a sweep with 4 threads or 32. Dask is given 2 GiB, and reads its page cache. Keeping spills in the memory of idle nodes is the next thing to try. |

## The guess that remains

An array on the heap stays there. A program that fills the heap and then spills still needs windows, the node's buffers, and room for its
small objects. So a sixteenth of the cap is kept back, up to a quarter while views are open, beside the slack of an eighth.

That was not enough for 1,600 arrays of 1 MiB under `Pool(8)`. The heap was full to within 48 MiB, and each worker needs 10: it was killed,
with a quarter kept back too. Now each live allocation keeps back one more MiB, up to three eighths in all. A program of a few large arrays can
use 208 MiB of 256; one of very many, 128. Between its limit and the cap a program that would have fitted spills a part. A program that fills
the heap and then imports a large library can be killed, where the old shares would have saved it. So would it be without saltpan.
That is K12. A larger reserve is no cure: with the process held to 140 MiB of 256 the import succeeds, but four of the five programs that fit then spill.
In its test the process holds 176 MiB when it starts to import, the node about 40, and the imports need 99 more: 51 in Python's arenas, and 48 in small `malloc`s.

| Tried for K12 | Outcome |
|---|---|
| Have the node give memory back | Its cache and the windows are under 10 MiB by then. Even with no node at all, 275 MiB would not fit in 256. |
| Spill Python's arenas, through `PyObject_SetArenaAllocator` | The program is no longer killed at once. But the small `malloc`s leave its objects a window of 1 MiB, and in three runs of three it had not imported SciPy after 60 s. The kill is the better end. |
| Spill arrays that are on the heap already | Not built, for the reason above: nothing tells whether a device, direct I/O or another thread's system call has their pages. |

## What else it took

- **Forks.** Each view costs a fork two calls, and 1,100 spills took 16 s. Beyond 32 spills, those of up to 16 MiB now share views, first fit.
  They do not from the start, because freeing a view of its own drops its bytes before they are written.
- **A job's cgroup.** The first test of it was killed with a small heap: the node had allowed a window by its own budget, and the kernel charges
  that to the job. A claim now bounds the allowance too.
- **Other allocators.** mimalloc frees through functions of its own, and would be handed a spill, so `malloc` spills only in front of glibc's.
  The sanitizers call `malloc` while they start, when neither `malloc_usable_size` nor a thread-local variable works. The compiler had moved our
  read of one above the test that guarded it. LeakSanitizer also needs a tail call, or it blames us for the loader's allocations.
  At first we asked `dlsym` whose `free` the program has. A program at a fixed address that takes `&free`, as Debian's Python does, answers with
  a stub of its own, so its `malloc` never spilled and it was killed. Now we look for the first object that *defines* the function.
- **`fork` in `atexit`** found a thread-local variable already destroyed. It now has no destructor.
- **A dead node's cache** is one file, and one descriptor keeps all of it. A program now closes that when its node goes. It copies the blocks of small
  views and pins. It drops those of large views, since a copy could not fit beside the original.

## Claims that are never used

A hostile user claimed all of a machine's free memory, used none, and so made other users' arrays spill. A limit on each user's claims would
make a lone user spill an array that fits, and a claim that lapses can be renewed. So anyone may still claim everything, but other users' unwritten
claims count for at most half of the room. Two users who really allocate at one moment can then be granted one and a half times what is free, as
they could take without saltpan.

## Many arrays of just under a block

A list of 365 maps of half a degree, each of 0.99 MiB, was killed. Allocations now count from 128 KiB, and such small ones always share a view. The first 8 MiB of them
are left to the slack, or a program near its cap would spill every small temporary of its loops. Arrays of under 128 KiB can still fill the memory.

On the quiet machine, all nine programs of `bench/fits.py` now take 0.93 to 1.06 times as long as without saltpan (1.2 was asked; the best of three runs of each).
