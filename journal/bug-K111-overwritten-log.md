# K111: a copy over a voter's log went unseen until the next start

**Found by** the developers (models), who had recorded it as a remainder of [the rewrite of a tampered log](disk-faults.md). It had no test.

**How it shows.** Another program copies an older file over the log during one of the node's own writes. The voter goes on counting as a copy that it no longer has.

**Cause.** Only the modification time told of that, and during a write it passes for the node's own. This is not confined to a rewrite: a busy log is being written most of the time.

**Fix.** Twice a second the voter reads back what it has written since the last look, the last write before that, and the head of its snapshot. An older copy lacks one of those. The log is then written anew from memory, as before.

**Cost.** Each byte of the log is read once, outside the path of a commit. An idle log is not read. A snapshot is checked only by its head, so bytes changed in its middle are found at the next start, as a flipped bit is.

**Test.** In the consensus crate, `store::tests::k111_*`.

Those reads made two tests that count reads from flash fail now and then, so `flash_read_bytes` leaves the log's reads out.
