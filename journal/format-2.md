# Refusing the pools of 0.1

**The problem.** 0.2 changes nearly every record: extents have a frame index and an arrangement, maps have tiles and fill values, the directory
charges users and holds batches, and shards have other checksums. A pool that 0.1 wrote must either open with all its data, or be refused untouched.

**Reading the old format** would keep a second decoder for compressed extents, shards and the directory's log, each under the fault tests, for as long as any old
extent lived. **Converting in place** would need a tool that is itself safe against power cuts on 512 nodes. Neither was built.

**The choice** is to refuse. 0.1 has never run in production, so no site has 60 TB to move. A node checks the mark in its directory before it changes anything,
and says how to export and import. If the mark is damaged, the shard files and the log refuse by their own format numbers. `tests/operations/test_old_formats.py` checks both on a pool that 0.1
wrote. Once a site depends on a format, the next change must be read or converted instead.
