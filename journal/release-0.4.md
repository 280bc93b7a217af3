# Rehearsing release 0.4

An independent tester (a model), who wrote none of the code, followed the manual as an operator. The machine had 32 cores under a load of 100 to 190, so no time here is a measurement.

## What it found

| Id | What |
|---|---|
| [RLS1](bug-RLS1-another-release-was-taken-for-a-bad-name.md) | A wrong answer. Beside an upgraded node, `in` said that an array was not there, and a restartable job ended. |
| [RLS3](bug-RLS3-the-demo-lacked-a-library.md) | `make demo` failed in a fresh clone. |
| [RLS6](bug-RLS6-old-programs-could-not-read-their-refusal.md) | Programs of 0.3 could not decode their refusal. |
| [RLS2](bug-RLS2-commands-without-the-python-package.md), [RLS4](bug-RLS4-wheels-of-two-releases.md), [RLS5](bug-RLS5-login-machines-in-the-dashboard.md), [RLS7](bug-RLS7-the-deb-asked-for-too-new-a-glibc.md) | A message, the wheel's trial, a panel and a dependency. |

All are fixed. The three worst had one cause: a test used something that only stood for the real thing. The planted release had the same number, the demo ran from the wheel, and the old library was a socket that looked for a text.

## Old pools

Each commit was built from its own source, unoptimised, and filled eight stand-ins with 72 MiB: noise, smooth fields, a batch of tiles with a hole, 60 overlapping writes, appends from four nodes, eight types,
an import, three users' datasets and private arrays, a quota, a scratch array and two snapshots. Those that have jobs also ran one to its end, and one halfway. A model in NumPy was kept apart.

| Written by | Way | Compared with the model |
|---|---|---|
| `1b35f8d7` | Started and stopped by 0.2, then `saltpan upgrade` | 229 MB with the snapshots, all equal |
| `bfc7fe74` | Each node by itself. Two voters refused, and took the others' checkpoints, though those were converted already. | The same |
| `668aae01` | Stopped, and killed | The same |

Attributes, owners, modes and `pool.outcome` were equal too, and private arrays stayed closed. The live arrays were compared again after two nodes were wiped, and after each commit's own backup was restored into a new pool.
The halfway job is shown, and not carried on, as the changelog says. `1b35f8d7` calls a converted directory one of 0.1, but leaves it alone.

A first workload, with steps along the last axis, was too much for the unoptimised old nodes on that machine, and was made lighter.

## Old programs

- The 57 tests that run `668aae01`'s documents and examples pass on the new wheel. Its tests of links and of its own tree were left out.
- Its three C examples and the Fortran one run recompiled, and as old binaries once the package is upgraded under them. With the old library they are refused.
- Of its commands, options, public Python names and C symbols, only `run --uses-steps` is gone. The changelog has that step.

## Installing

| What | Result |
|---|---|
| `make demo` in a fresh clone | Right to the bit, after RLS3. |
| The manylinux wheel, and `pip install git+file://…` | Each installed outside the checkout as a user without privilege, and ran a campaign of 128 MiB through two kills, right to the bit. |
| The `.rpm` | Installed, verified and erased with `rpm --root`. Its scripts ran only as the `.deb`'s. |
| The `.deb`, in the emulated guest | Three nodes under copies of the unit, one with two drives. An import in place and an archiving worked, the latter once `ReadWritePaths` had the folder. Removing and installing again kept the data. A missing configuration, a key of root's and a read-only drive are each named in the log. |
| Stand-ins under cgroup v2 | Capped for an ordinary user: two pools at once, growth from a second session, a restart with no session, a changed cap and a reload of systemd. `down` left no cgroup. Another ordinary user's `exec` is refused. |

## Rolling upgrades

Eight stand-ins went up, back and up again with kills, under four writers and a job with unsaved steps. They were finalized with one node away and one frozen.
None of 922 confirmed commits was lost, doubled or torn, and the job's sum was right after 11 restarts. Each of these was refused with its reason, or did no harm:

- finalizing too early, as a user, beside an old login node, or beside a node that went back and was killed;
- starting the old release afterwards: on the node that was away, on a new node, and on all;
- rebuilding the directory before finalizing, after which the pool could still go back, and after it, with each release.

With a planted release of another number, a job under one launcher for each node outlived a drained and a held node's upgrade, and one started on both kinds of node. Dask's work left an upgraded node.

## Freezing format 10

`schema.lock` fixes the tags, but not the files on flash, the codecs, an archive's store or a job's checkpoint. So `tests/formats/0.4-killed.tar.xz` is a pool that was written once a store's record had its seed (AVT1), and that was killed at work,
with clones, histories, a schedule, a group's quota, archived arrays, a stopped job and a backup. Every later release must start it, carry the job on and restore the backup.

## What is left

- **The dashboard has never been opened in Grafana.** No build was to be had here. Only its queries are tested.
- **No real next release exists**, so both sides of every rolling upgrade were the same code.
- **An environment on a shared file system has one release.** During a rolling upgrade its jobs can use only the nodes of that release.
- With stand-ins of another release, `status` gives the reason, and then says that they are still joining.
