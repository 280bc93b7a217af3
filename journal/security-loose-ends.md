# Loose ends of security: suspicions, the libraries, and two promises

| Suspicion | Verdict |
|---|---|
| Millions of pins unseat the leader | [SEC24](bug-SEC24-millions-of-pins.md) |
| A restore trusts a user's manifest | [SEC20](bug-SEC20-a-restore-trusted-its-manifest.md) |
| A user takes a node's port while it restarts | Real, and open: SEC29. A port below 1024 is safe, but needs a privilege that stand-ins and the shipped unit lack. If systemd held the port, a dead node would look frozen, and not gone. |
| Anyone may enter a stand-in's cap under cgroup v1 | Real, and open: SEC30. Files in memory fill the cap, and the kernel kills the node. But `saltpan exec` promises every user that cap, and a lower one inside it would not bound what the node needs. |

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
