# Ending an attempt

The pool refused an earlier attempt's commits, but its processes could still run (ADT4) and change files (K115, ADT3).

## Finding a rank's descendants

| Option | Why not |
|---|---|
| A cgroup for each rank | Most users cannot make one. |
| The launcher as a subreaper | Orphans of two attempts look alike, and all go to `init` if the launcher is killed. |
| A keeper process above each rank | It costs a process for each rank, and a `SIGKILL` of it frees the rest. |
| Searching `/proc/PID/environ` for the launcher's secret | `env -i` sheds it, and a job that a rank has submitted to the same machine has it. |
| **A random soft `RLIMIT_LOCKS`** | Chosen. |

Linux ignores that limit, every child inherits it, Slurm does not pass it on, and `prlimit` reads it without touching the process's memory.
A site that sets a hard limit on locks leaves no room for a number that nobody else has, and there only the process group is killed.
So is a child that has become another user.

## Fencing files

| Option | Why not |
|---|---|
| A lease from the pool | A stalled pool would stop writes to files, and a restart would wait for the lease. |
| A file for each live attempt, which the next removes | A job that tidies its folder would fence itself, and under a plain `srun` no process knows when to remove the last. |
| **A file whose length is the latest attempt's number** | Chosen. |

With no such file nobody is fenced, so no first run and no deletion can be refused by mistake. A write can only lengthen it, so a late
attempt cannot lower it. It must outlast the job, since a frozen machine may.

A look for each `write` would be a call to the file server. So a look is a lease of 0.1 s, on a clock that counts suspension, and a restart waits that long
before its last rollback. Stores through a mapping make no call, so the rollback gives a mapped file's name a new file.

The first build passed `mmap` a 32-bit zero for its offset, through the variadic `syscall`. Every shell of a job died of SIGBUS.

## What no process can do

A machine that freezes between a look and its call, or with written pages that it has yet to send to the file server, completes those when it
wakes. Only the file system can refuse them, as Lustre does by evicting the client. Replacing every output at each restart would also do, but copies
files of any size, and parts them from their hard links and from the scripts that have them open.
