"""The pool beside the hardware's limits and its peers. See docs/benchmarks.md."""
