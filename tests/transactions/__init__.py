"""Reading and writing arrays: ranges, locks, commits, batches and tiles."""
