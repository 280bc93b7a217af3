# K122: a file in place that was damaged under its fingerprint gave wrong values

**Found** by an independent tester (a model). One flipped bit in a netCDF-3 file changed a sum, and `stage` ended with 0.

**Cause.** An import in place does not read the values, so its tables have no checksums.

**Fix.** A node keeps a checksum of each chunk that it has decoded (`engine/external/seen.rs`), and raises `SourceChanged` if a later read differs.

**What remains.** Damage before the first read cannot be told from the file's true content, unless the import reads every byte, which is what `--in-place` exists to avoid. The checksums are also only in memory, at the chunk's home, so a restart forgets them. To keep them takes new tables in a new format, written by a commit that a reader may have no right to make. That was not built.

**Cost.** One XXH3 pass over each decoded chunk, and up to 0.15% of a node's memory.

**Test.** `a_chunk_that_changes_under_its_fingerprint_fails_once_it_has_been_read` in the engine's `staging.rs`. `s3/test_archives.py::test_damage_before_the_first_read_gives_no_wrong_value` is expected to fail.
