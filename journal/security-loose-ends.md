# Loose ends of security: suspicions, the libraries, and two promises

| Suspicion | Verdict |
|---|---|
| Millions of pins unseat the leader | [SEC24](bug-SEC24-millions-of-pins.md) |
| A restore trusts a user's manifest | [SEC20](bug-SEC20-a-restore-trusted-its-manifest.md) |
| A user takes a node's port while it restarts | Real, and open: SEC29. A port below 1024 is safe, but needs a privilege that stand-ins and the shipped unit lack. If systemd held the port, a dead node would look frozen, and not gone. |
| Anyone may enter a stand-in's cap under cgroup v1 | Real, and open: SEC30. Files in memory fill the cap, and the kernel kills the node. But `saltpan exec` promises every user that cap, and a lower one inside it would not bound what the node needs. |

## Suspicions about the directory

| Suspicion | Verdict |
|---|---|
| A page that is cached between two looks makes a node ask for no bytes | Gone: `gap_around` now always has the bytes that are wanted. |
| A collected version of a staging array is taken for nothing staged | [DIR17](bug-DIR17-a-part-without-its-batch.md) |
| A late repeat is given the present version | [DIR18](bug-DIR18-a-late-repeat.md) |
| A batch's tiles are outlined in one entry | [SEC39](bug-SEC39-outline-in-one-entry.md) |

## The preloaded library and the C interface

Read for what another user controls: files, environment variables, and arrays' descriptions. That found [SEC25](bug-SEC25-planted-libraries.md), [SEC26](bug-SEC26-set-user-id-programs.md),
[SEC27](bug-SEC27-a-dtype-that-lies.md) and [SEC28](bug-SEC28-discarded-bytes.md).

Sound, by reading: the bounds on axes and ids; null pointers and negative counts; staging files, which are nameless and mode 600; the `_chk` wrappers; overflow in `calloc`; the protection of patched pages;
MPI's mirrors, which are loaded before they receive. `SALTPAN_EXIST_OK` opens a like array whoever owns it, as `O_CREAT` does a file. MPI's other wrappers, the waits and most of `aio` were not read.

## Two promises that are not kept

- **A quota bounds a user's flash** (SEC31). Dead bytes may take as much again, and twice the quota or 64 MiB more until they are compacted. To charge them all would refuse an append after any partial
  overwrite near the quota. It needs compaction on demand, of extents that are more than half live.
- **A reader over its limit may keep two versions, and its other reads work** (SEC32). Where the flash has no room for the second and the owner's next rewrite, one of the two must be refused,
  and [K10](bug-K10-assured-versions.md) chose the reader. A short read could be allowed only if it could be revoked.

## What was tried on those that stay open

- **SEC29.** The shipped configuration now has port 461, and the shipped unit may bind it (`test_no_user_can_take_the_port_of_a_node_that_is_installed_as_shipped`). That costs the node one capability.
  NFS and `bindresvport` take higher ports. A port from 1024 up goes to whoever binds it first, and a node that moved would be outside its firewall's rules, so that case stays open.
  The port of the metrics was [SEC35](bug-SEC35-the-port-of-the-metrics.md).
- **SEC30.** A lower cap for other users, inside the stand-in's, was tried by hand. At 3/8 and at 3/4 of it the node outlived the filled file, and spilling went on. But either killed a program with 800 MiB
  of small objects, which runs in a cap of 1 GiB. Nor does 3/4 leave room for the 3/8 that the same user may map from outside. So any cap that is safe kills ordinary programs.
- **SEC31.** Compaction now also takes extents of which an eighth is dead, while their owner's quota has no room for all their dead bytes (`is_due_for_quota`). Runs, tiles and ranges with steps came to rest within the
  quota in about 10 s, and were not rewritten again. That costs up to seven bytes of writes for each that is freed, for such owners alone, and one more index, which is not saved. It cannot help where a snapshot
  or a batch has the array, since the old extent would stay, nor while the owner goes on overwriting. Only a charge would bound those.
- **SEC32.** Without the refusal its test passes, and K10's fails: the owner gets `NoSpace`. The flash cannot hold both, so it needs reads that can be revoked.
- **SEC33.** With a node that never unmapped part of a workspace, the test passed: 4 ms for a read, against 129 ms. But a program that names a new part each time still made that 88 ms. Mapping a whole
  workspace before the program has it takes too much address space, and it must still be unmapped.
