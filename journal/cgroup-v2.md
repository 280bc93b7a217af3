# Capped stand-ins for an ordinary user, under cgroup v2 and systemd

## Problem

Every current distribution has cgroup v2 and systemd, and neither had been tried. In an emulated guest, a model found that after the advised `systemd-run --user --scope -p Delegate=yes saltpan up`:

- `exec` and `run` failed with "Permission denied", and a plain `up` could not restart a crashed node. A move between cgroups takes the right to write to their common ancestor, and a session's is root's.
- `down` could not remove a cgroup that held a program. It moved programs to the parent, which under v2 may have no processes.
- The pool died at logout, with the user's manager.

## The caps

| Option | Verdict |
|---|---|
| Advise `systemd-run` before each command | More to type, and `saltpan run` starts `exec` itself. |
| A slice with `MemoryMax=` for each node, and a scope for each program | Reasoned, not built. It is a second way to cap, beside the files that v1 and containers need, and makes a unit for each rank. |
| **One delegated scope, divided as before** | `up` asks for it by `StartTransientUnit`. A process that may not move itself asks by `AttachProcessesToUnit`, which the user's manager passes to the system's. |

The calls go through `busctl`, which comes with systemd, and not through a D-Bus library, for two calls. `up` asks only from under `user.slice`: a batch job's processes must not leave the job's limits and accounting.
`down` moves programs to an uncapped leaf of the scope, which ends with the last of them.

## The logout

| Option | Verdict |
|---|---|
| `loginctl enable-linger` | It changes a lasting setting of the account, and a site may forbid it. |
| **A process that stays in the session** | logind keeps a closing session, and so the manager, while that has a process. It is a shell that reads a pipe, whose other end is the nodes' standard input. |

So a pool lives where `nohup` would, as an uncapped one always did, and a site that kills processes at logout still does. A desktop's terminal is in no session, so there it takes lingering. Only systemd 252 was tried.

## Memory

`slab_reclaimable` counted as memory that cannot be dropped. After many look-ups of names, an array of 100 MiB spilled on a node of 256 MiB. It now counts with the pages of files. A little of it is pinned, such as the index of the
node's own cache, at 576 bytes for 64 pages. v1 has no such figure. The guest's check of this, and that of `memory.high`, failed on the build before the fix.

Apptainer does not bind `/run`, so the error for a missing socket and the runbook now say what to bind. That is from reading: Apptainer 1.4.5 did not start on our machine, where root lacks a capability.

## The guest

`tests/guest` boots Debian under QEMU's software emulation, beside the other tests. A first trial had a commit refused only because the emulated machine was slow.

| Option | Verdict |
|---|---|
| Four emulated cores, on the host's clock | It boots in 20 s, but every timeout of the pool, systemd and Slurm then depends on the host's load. |
| `-icount sleep=off` | Reasoned, not tried: the clock leaps to the next timer whenever the guest waits for its disk. |
| **`-icount shift=0,sleep=on`, one core** | The guest sees a steady 1 GHz, however little of the host it gets. Only while it is idle does it follow the host's clock. |

With a load of 130 on 32 cores, a boot took under 40 CPU-seconds, the unit's script 70 in all (103 s of wall time), and the user's 125 (162 s). The image took 95 CPU-seconds and 157 s to build.
QEMU is unpacked and not installed, since Debian's can remove a newer `qemu-utils`. One core shows no race between threads; the other suites are for that.
