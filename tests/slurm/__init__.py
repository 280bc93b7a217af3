"""The Slurm files under a real Slurm. tests/test_slurm.py runs this in a network namespace."""
