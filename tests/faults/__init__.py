"""Failing nodes, disks and networks, recovery, and runs of the checkers."""
