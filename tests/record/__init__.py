"""The record checker. `python -m tests.record --help` says how it works."""

import os

# Before NumPy is imported: there are dozens of clients.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
