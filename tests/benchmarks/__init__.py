"""The benchmarks at small size, for their answers."""
