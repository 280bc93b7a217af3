# DS21: A flipped bit in a backup's manifest restored other values

**Found by** the independent review of `817c83f`.

**Seen.** `<f4` became `>f4`, and 20 read as 9e-43.

**Cause.** The checksums covered the bytes, and nothing that says what they mean.

**Fix.** The manifest has a SHA-256 of its entries. No single bit turns format 2 into format 1 and removes that too.

**Tests.** `test_datasets.py`: `a_backup_with_a_flipped_bit_*`. `test_files.py`: `a_backup_from_before_*`,
`a_backup_that_release_0_1_wrote_*`.

**Cost.** Backups are format 2, which older releases refuse. Format 1 is restored, with its manifest unchecked.
