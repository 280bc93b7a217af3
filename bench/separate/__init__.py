"""Benchmarks of a pool on separate machines. Start the same command on each of them."""
