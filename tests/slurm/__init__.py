"""The Slurm files under a real Slurm. test_slurm.py runs this in a network namespace."""
