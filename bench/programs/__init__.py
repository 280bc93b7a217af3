"""Ordinary scientific programs, run in RAM, on numpy.memmap and on views."""
