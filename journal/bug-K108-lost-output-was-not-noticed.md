# K108: a restart did not notice that committed output was lost

**Found by** an independent tester (a model).

**How it showed.** A job was carried on with status 0 after an output had been replaced by one as long, or the oldest of 135 had been emptied or removed.

**Cause.** The checkpoint kept only lengths, of each rank's latest 128 outputs.

**Fix.** Rank 0 keeps a ledger of all outputs, with a digest of up to 64 KiB of each. A change between a larger file's samples stays open. See [following files](following-files.md).

**Cost.** A step that writes files costs rank 0 a read of up to 64 KiB of each, and one sync. Every step looks at 128 older ones, or more for 2% of its time.

**Tests.** `jobs/test_followed_files.py`.
