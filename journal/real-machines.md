# Real machines must not kill jobs

Everything had been tuned on stand-ins, where the node and its programs share one cgroup. On a cluster they do not. The tests are in
`tests/operations/test_real_machines.py`, on a node of 128 GiB with no cgroup.

## A full cache was dumped

Twelve writers that started on a full cache of 12 GiB made the governor drop 4 to 8 GiB for a need of one, and a writer was killed in 2 of 6 trials.
The cache's size was the kernel's count, but at most what the index charged, since a program can add pages to its arena by reading holes. An evicted block leaves
the index long before its pages are freed. In between they looked like a program's growth, which the governor expects to continue, so it evicted twice as much again.

| Option | Verdict |
|---|---|
| Drop the bound | A user who reads holes then hides the node's and the programs' memory. |
| Count evicted blocks until they are dropped | Four places evict. |
| **Each arena counts the memory that the node gave it**, before it is taken and until it is freed | Built. The bound no longer depends on the index. |

With twelve writers on a full cache of 5.5 GiB, the cache now dips by 390 to 670 MiB, where it dipped by 1,300 to 1,880 (three runs each).

That did not end the kills. On a quiet machine, twelve processes that started together under a cap of 12 GiB were still killed in 2 of 3 runs with small pages, and under 8 GiB in 2 of 7 with huge ones.
The governor assumed growth of 10 MiB in a millisecond, so it looked at such a node only every 28 to 40 ms, and each writer had a whole queue of stores. Now it looks at any full cache
within 4 ms, and many writers share four queues. None of 24 starts was then killed, but neither were 24 without the change in that trial, so **the cure is reasoned and not shown**.
It is still a race. To end it, a program would have to be granted slots only out of memory that is free already.

## A job's limit

The limit was read only for a heap claim, so a program with a small heap and a large writable view was killed. The governor now looks when a program
first wants slots, and every 100 ms while it does. Until the first look a program may hold 64 MiB.

Applying the old bound to everyone would have been a trap: it cut the whole allowance, but the kernel charges the job only for the workspace and private copies. A job of
4 GB could not have kept 50 GB of cached data mapped. So there are two figures. The second binds only once a program's views have taken half of it, and is shared
among those of the job's programs that have views.

The heap is what the cgroup uses less what views hold. But a program reports its copies before it has made them, so its heap could seem to vanish: a walk down columns peaked at 170 to 192 MiB of 192, where 168 was meant,
and was now and then killed. Each measurement now gives two bounds, with and without the copies, and the room moves only to stay between them.

Slurm gives each step its job's limit. The lowest limit was taken for the tightest, and of equal ones the innermost, which does not see the other steps. Now every level counts.

With `hidepid=2` the node cannot read `/proc/PID/cgroup`. It could search the tree for the pid, but users can make any number of cgroups. So the program says where it is,
and the node believes that if `cgroup.procs` there lists it. The size of its heap is then its own last word, which counts its newest allocation twice.

## Strict overcommit

What a view does not show was a private writable mapping, which mode 2 counts in full whatever its flags.

| Option | Verdict |
|---|---|
| Faults by signal for such views, whose reserve has no rights | System calls on the view would fail, in a process that was told that they work. |
| A shared file, with pieces copied into it | Write-protection of shared memory needs Linux 5.19, and pieces would no longer count as private memory. |
| **A shared file of holes, and a private mapping for each piece** | Built, for writable views of 64 MiB or more under such a limit. A piece costs one more `mremap`. |

A spill must be one private mapping, so it still counts. Its error now names the limit, where it blamed address space.

## Pages of 64 KiB

Refused. The page is the unit of pieces, of change detection and of the local protocol, and there was no such machine to test on.
