"""The pool beside the hardware's limits and its peers. See bench/README.md."""
