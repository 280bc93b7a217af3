# The cache in a program's resident size

**Problem.** A view that fits stays wholly mapped. Its blocks are the node's, and no cgroup charges the program for them, but the kernel counts them in its resident size.
Dask's nanny killed a worker with a limit of 400 MiB that swept 481 MiB four times. Slurm's `OverMemoryKill` goes by the same count.

| Option | Verdict |
|---|---|
| Keep the mappings, and empty their page tables on a timer | A wholly mapped view gives no faults, so the pager would have to poll. A sweep on huge pages touches 100 MB in 10 ms, so that is a race, and a loaded machine loses it. |
| Never keep a view wholly mapped | Every program would pay for the few that are counted this way. |
| Have users count proportional or private memory | Neither is the default, and the node maps the cache too, which only halves the proportional size. |
| **Bound what views hold by the limit that the program is under** | Built. It holds at every moment, whatever the load. |

The pager needs to know the limit:

- **Dask** has it on the worker. The Python package passes it on when a process that is only a worker connects, or unpickles a pool.
- **Slurm** puts a step's memory in `RLIMIT_RSS`, which Linux ignores, for programs to ask. It is for all the step's tasks on the node, so it is divided by the number of programs that stream there.
  It is set under cgroups too, where nothing polls, and there a small job must go on mapping a large cached array. So it counts only if the node has found no cgroup limit on the job, and it is less than the node's memory.

Views get a fifth, and at least 48 MiB. Dask starts to spill its own data at three fifths of the limit and pauses at four. The fifth was not tuned.

Such a program sweeps a large cached view by windows, and its random reads are copied in pages. A site that uses both cgroups and `OverMemoryKill` is not covered.
`tests/views/test_resident_size.py` has a real nanny. For Slurm it sets `RLIMIT_RSS` itself, and `tests/slurm/memory_scenarios.py` has a real `OverMemoryKill` (Slurm 22.05), with a control that is killed.
